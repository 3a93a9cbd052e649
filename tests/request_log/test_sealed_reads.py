"""Reads during a view change."""

import asyncio

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.request_log.view_change import ViewChanger
from tests.support.request_log import LogCluster


@pytest.mark.parametrize("is_accepted", [False, True])
def test_sealed_view_answers_reads_until_its_members_accept_a_successor(monkeypatch, is_accepted):
    """An accepted successor may have been chosen, and may have erased the request."""

    async def stop_after_vote(changer, view, vote, members, collect_votes=ViewChanger._collect_votes):
        votes = await collect_votes(changer, view, vote, members)
        if (vote.successor is not None) == is_accepted:
            stopped_votes.append(vote)
            await asyncio.Event().wait()
        return votes

    with LogCluster().start(4) as cluster:
        node, stopped_votes = cluster.nodes[0], []
        running = node.create_request("key")
        monkeypatch.setattr(ViewChanger, "_collect_votes", stop_after_vote)
        cluster.start_node()
        cluster.wait_until(lambda: stopped_votes)
        cluster.world.run_for(0.1)
        if is_accepted:
            with pytest.raises(UnavailableError):
                node.read_request(running)
        else:
            assert node.read_request(running).status == "running"
        with pytest.raises(UnavailableError):
            node.decide_request(running)


def test_sealed_view_reports_no_erasure_that_its_successor_may_lack(monkeypatch):
    """The members merge the tombstone after their votes, from which the successor takes its rows."""

    async def stop_after_promise(changer, view, vote, members, collect_votes=ViewChanger._collect_votes):
        await collect_votes(changer, view, vote, members)
        stopped_votes.append(vote)
        await asyncio.Event().wait()

    with LogCluster().start(4) as cluster:
        node, stopped_votes = cluster.nodes[0], []
        request = node.complete_request("key")
        members = cluster.list_members(request)
        monkeypatch.setattr(ViewChanger, "_collect_votes", stop_after_promise)
        cluster.start_node()
        cluster.wait_until(lambda: stopped_votes)
        cluster.world.run_for(0.1)
        assert node.read_request(request).content == request.content
        with pytest.raises(UnavailableError):
            node.run(node.log.erase_request(request))
        assert all(RowState.ERASED in each.list_row_states(request) for each in members)
        with pytest.raises(UnavailableError):
            node.read_request(request)
