"""A resume with its prompt waits for no disk and no view change, unless its request may have an outcome."""

import asyncio
import math

import pytest

from stagewire.entry.errors import RequestErasedError
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.proposer import Proposer, Result
from stagewire.entry.request_log.view_change import ViewChanger
from stagewire.entry.request_log.view_table import ViewTable
from tests.support.entry import PRINCIPAL, EntryCluster


def start_request(cluster, max_tokens=400):
    state = cluster.accept_request(cluster.entries[0], "request", max_tokens=max_tokens)
    state.subscribe(lambda: None)
    cluster.wait_until(lambda: len(state.token_ids) >= 10)
    return state


def block_disks(cluster, duration_s):
    """Each later transaction waits behind an fsync of `duration_s`."""
    for entry in cluster.entries:
        entry.disk.fsync_latency_s = duration_s
        entry.process.spawn(entry.node.service.log.context.store.save_time())
    cluster.world.run_for(0.02)
    for entry in cluster.entries:
        entry.disk.fsync_latency_s = 0.002


def resume_promptly(cluster, entry, state):
    started_at = cluster.world.now
    resumed = cluster.resume_with_prompt(entry, state, len(state.token_ids) - 1)
    resumed.subscribe(lambda: None)
    cluster.wait_until(lambda: len(resumed.token_ids) > len(state.token_ids))
    assert cluster.world.now - started_at < 0.15
    return resumed


@pytest.mark.parametrize("max_tokens", [30, 200], ids=["ends-before-the-read", "ends-after-the-read"])
def test_resume_waits_for_no_disk_and_its_end_is_not_provisional(max_tokens):
    with EntryCluster().start() as cluster:
        state = start_request(cluster, max_tokens)
        cluster.entries[0].process.kill()
        block_disks(cluster, 1.0)
        resumed = resume_promptly(cluster, cluster.entries[0], state)
        cluster.wait_until(lambda: resumed.outcome)
        assert resumed.status == "completed" and not resumed.is_provisional
        cluster.verify_request(cluster.entries[1], "request")


def list_group_states(entries, state):
    _, group_id = parse_request_id(state.record.request_id)
    return [entry.node.service.log.context.rows.groups[group_id] for entry in entries]


def start_view_change(cluster, state):
    """Kill the driver, and return once the other two have sealed the view that its replacement will join."""
    cluster.entries[0].process.kill()
    members = list(cluster.entries)
    cluster.start_entry()
    assert cluster.world.run_until(lambda: all(each.is_sealed for each in list_group_states(members, state)), 10, 0)
    return members


@pytest.mark.extended
def test_resume_does_not_wait_for_a_sealed_view(monkeypatch):
    stage_successor = ViewChanger._stage_successor

    async def stage_slowly(*arguments):
        await asyncio.sleep(1)
        await stage_successor(*arguments)

    monkeypatch.setattr(ViewChanger, "_stage_successor", stage_slowly)
    with EntryCluster().start() as cluster:
        state = start_request(cluster, 600)
        resumed = resume_promptly(cluster, start_view_change(cluster, state)[0], state)
        cluster.wait_until(lambda: resumed.outcome)
        assert resumed.status == "completed" and not resumed.is_provisional


@pytest.mark.extended
def test_member_that_has_accepted_a_successor_does_not_report_a_running_request(monkeypatch):
    """The successor may have chosen an outcome that this member has not heard of."""
    with EntryCluster().start() as cluster:
        state = start_request(cluster, 600)
        members = start_view_change(cluster, state)
        logs = [entry.node.service.log for entry in members]
        assert all(log.find_running_view(state.record.request_id) for log in logs)
        monkeypatch.setattr(ViewTable, "learn_views", lambda *arguments: None)
        cluster.wait_until(lambda: all(each.successor for each in list_group_states(members, state)))
        assert not any(log.find_running_view(state.record.request_id) for log in logs)


@pytest.mark.parametrize("entry_index", [1, 2])
def test_resume_gets_no_token_after_a_cancel_that_the_members_have_only_accepted(monkeypatch, entry_index):
    async def skip_publication(proposer, view, key, value, store_ids):
        return Result(value)

    monkeypatch.setattr(Proposer, "_publish_value", skip_publication)
    with EntryCluster().start() as cluster:
        state = start_request(cluster)
        token_ids = cluster.cancel_request(cluster.entries[0], "request").token_ids
        for entry in cluster.entries:  # As after a restart, or once the announcement is old.
            entry.node.service.actor.follower_table.followers[state.record.request_id].cancelled_at = -math.inf
        block_disks(cluster, 0.5)
        resumed = cluster.resume_with_prompt(cluster.entries[entry_index], state)
        assert (resumed.status, resumed.token_ids) == ("cancelled", token_ids)


def test_resume_is_refused_after_a_delete_that_one_member_has_missed():
    with EntryCluster().start() as cluster:
        state, stale_entry = start_request(cluster), cluster.entries[2]
        stale_entry.disk.is_hung = True
        cluster.delete_request(cluster.entries[0], "request")
        cluster.world.run_for(2.2)
        block_disks(cluster, 1.0)
        with pytest.raises(RequestErasedError):
            cluster.resume_with_prompt(stale_entry, state)


@pytest.mark.parametrize("cancel_delay_s", [0.0, 0.02, 0.1])
def test_cancel_stops_a_resume_that_precedes_its_read(cancel_delay_s):
    with EntryCluster().start() as cluster:
        state = start_request(cluster)
        cluster.entries[0].process.kill()
        block_disks(cluster, 0.5)
        service, cancels = cluster.entries[1].node.service, []
        cancel = service.cancel_request(state.record.request_id, PRINCIPAL)
        cluster.world.call_later(cancel_delay_s, lambda: cancels.append(cluster.entries[1].process.spawn(cancel)))
        resumed = cluster.resume_with_prompt(cluster.entries[0], state)
        resumed.subscribe(lambda: None)
        cluster.wait_until(lambda: resumed.outcome and cancels and cancels[0].done())
        assert (resumed.status, resumed.token_ids) == ("cancelled", cancels[0].result().token_ids)
        assert not resumed.is_provisional
