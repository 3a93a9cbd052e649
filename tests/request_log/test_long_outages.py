"""Groups after an outage in which stores were replaced or forgotten, or which outlasted the tombstones."""

import asyncio

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import view_change, views
from stagewire.entry.request_log.registers import RowState
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.links import LinkConditions
from tests.support.request_log import LogCluster, generate_keys


def test_replaced_member_of_two_does_not_serve_a_deleted_request_when_it_returns():
    with LogCluster() as cluster:
        first, second = cluster.start(2).nodes
        request = first.complete_request("key")
        cluster.world.run_for(1)
        replacement = cluster.restart_node(first, SimulatedDisk(cluster.world))  # As if its volume was not mounted.
        cluster.wait_until_stable()
        second.run(second.log.erase_request(request))
        second.process.kill()
        first = cluster.restart_node(replacement, first.disk)
        cluster.world.run_for(5)
        with pytest.raises(UnavailableError):
            first.read_request(request)
        cluster.restart_node(second)
        cluster.wait_until_stable()
        assert first.read_request(request).status == "erased"


def test_outcome_that_stays_proposed_until_the_horizon_passes_it_is_reported_and_then_erased(monkeypatch):
    for name in ("MAX_VIEW_AGE_S", "TOMBSTONE_MARGIN_S"):
        monkeypatch.setattr(view_change, name, 10.0)
    monkeypatch.setattr(views, "MIN_BUCKET_S", 1.0)
    with LogCluster(retention_s=10) as cluster:
        first, *others = cluster.start().nodes
        request = first.create_request("key")
        cluster.world.run_for(1)
        for node in others:
            node.lose_power()
        with pytest.raises(UnavailableError):
            first.decide_request(request, lifetime_s=10)
        assert first.list_row_states(request) == [RowState.PROPOSED]
        cluster.world.run_for(40)
        for node in others:
            cluster.restart_node(node)
        cluster.wait_until_stable()
        assert first.read_request(request).status == "decided"
        cluster.world.run_for(15)
        assert not any(node.log.unfinished_ids for node in cluster.nodes)
        assert not any(b"decided record" in node.disk.durable_image for node in cluster.nodes)


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(1, 4))])
def test_forgetting_every_member_causes_no_fork(seed):
    with LogCluster(seed) as cluster:
        nodes = cluster.start(8).nodes
        for shard in range(64):
            nodes[0].create_request(next(generate_keys(shard)))
        cluster.world.run_for(2)
        survivors = [cluster.start_node() for _ in range(3)]
        cluster.wait_until(lambda: all(len(node.log.context.views.views) == 64 for node in survivors))
        for node in nodes:
            node.lose_power()
        cluster.world.run_for(30)
        cluster.network.add_conditions(LinkConditions(delay_s=0.15, jitter_s=0.05))
        for task in [survivors[0].process.spawn(survivors[0].log.forget_store(node.address)) for node in nodes]:
            cluster.wait_until(task.done)
        cluster.world.run_for(40)
        assert [group.message for node in survivors for group in node.log.list_blocked_groups()] == []


def test_staged_rows_restore_a_request_whose_members_were_all_lost_during_a_view_change(monkeypatch):
    collect_votes = view_change.ViewChanger._collect_votes

    async def stop_after_staging(changer, view, vote, *arguments):
        if vote.successor is not None and changer._context.store.store_id in old_store_ids:
            staged_views.append(vote.successor)
            await asyncio.Event().wait()
        return await collect_votes(changer, view, vote, *arguments)

    monkeypatch.setattr(view_change.ViewChanger, "_collect_votes", stop_after_staging)
    with LogCluster() as cluster:
        old_nodes = cluster.start(2).nodes
        old_store_ids, staged_views = {node.log.store_id for node in old_nodes}, []
        request = old_nodes[0].create_request("key")
        node = cluster.start_node()
        cluster.wait_until(lambda: staged_views)
        assert node.list_row_states(request) == [RowState.RUNNING] * 2  # The body, and the staged row.
        for old_node in old_nodes:
            old_node.lose_power()
        cluster.start_node()
        cluster.world.run_for(30)
        for old_node in old_nodes:
            node.run(node.log.forget_store(old_node.address))
        assert node.read_request(request).content.record == b"secret prompt"
