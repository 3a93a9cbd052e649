"""Two nodes that prefer different groups of a shard, and reach both, do not both accept one idempotency key."""

import asyncio
import math
from contextlib import suppress

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import get_shard
from stagewire.entry.request_log.views import TimedView, create_first_view
from stagewire.testing.checks import find_repeated_runs
from tests.support.entry import EntryCluster, create_key_in_shard, list_hosts
from tests.support.histories import build_stream
from tests.support.request_log import RETENTION_S, LogCluster


def create_second_group(cluster, key):
    """Return two nodes. The second prefers another group, as after a call to the first group was slow."""
    first, second = cluster.nodes[:2]
    group_id = first.run(first.log.locate_request(key, is_idempotent=False)).group_id
    cluster.world.run_for(1)
    view = create_first_view(get_shard(key), 1, second.log.stores.choose_members(get_shard(key)), RETENTION_S)
    second.process.run(second.log.context.views.learn_views, [TimedView(view, 0.0)])
    second.log._proposer.failure_times[group_id] = math.inf
    return first, second


async def search_groups(unread_ids):
    return bool(unread_ids)


async def accept_key(node, key, delay_s):
    """Return the request's id, or None. `delay_s` is the wait for admission."""
    with suppress(UnavailableError):
        location = await node.log.locate_request(key, is_idempotent=True)
        await asyncio.sleep(delay_s)
        return (location.existing or await node.log.create_request(location, b"prompt", search_groups)).request_id


async def submit_own_key(entry, record):
    with suppress(UnavailableError):
        return await entry.node.service.submit_request(record, is_idempotent=True)


@pytest.mark.parametrize("delays_s", [(3, 0), (3, 1), (1, 3), (0, 0)])
@pytest.mark.parametrize("offset_s", [0, 0.001, 0.004, 0.5])
def test_key_is_accepted_once(delays_s, offset_s):
    with LogCluster().start() as cluster:
        tasks = []
        for node, delay_s in zip(create_second_group(cluster, "key"), delays_s, strict=True):
            tasks.append(node.process.spawn(accept_key(node, "key", delay_s)))
            cluster.world.run_for(offset_s)
        cluster.wait_until(lambda: all(task.done() for task in tasks))
        lookup = node.run(node.log.look_up_key("key"))
        assert {task.result() for task in tasks} - {None} == {each.request_id for each in lookup.requests}
        assert len(lookup.requests) == 1


@pytest.mark.parametrize("offset_s", [0, 0.001, 0.002, 0.004, 0.5])
def test_own_key_is_accepted_once_by_two_nodes_that_reach_only_a_third(offset_s):
    with EntryCluster().start() as cluster:
        first, _, last = cluster.entries
        cluster.network.partition([first.host], [last.host])
        cluster.world.run_for(10)
        tasks = []
        for index in range(8):
            record = cluster.create_record(f"key-{index}", max_tokens=1)
            for entry in (first, last):
                tasks.append(entry.process.spawn(submit_own_key(entry, record)))
                cluster.world.run_for(offset_s)
        cluster.wait_until(lambda: all(task.done() for task in tasks))
        cluster.world.run_for(10)
        assert any(task.result() for task in tasks)
        assert all(len(cluster.get_finish_events(f"key-{index}")) <= 1 for index in range(8))


def test_attempt_during_a_failed_acceptance_is_no_second_run():
    with EntryCluster().start(entry_count=5) as cluster:
        entry = cluster.entries[0]
        cluster.create_groups(entry, ["key"])

        async def fail_write(*arguments):
            await asyncio.sleep(0.5)
            raise UnavailableError("insufficient_entry_nodes", "no majority")

        entry.node.service.log.create_request = fail_write
        with pytest.raises(UnavailableError):
            cluster.accept_request(entry, "key", is_idempotent=True)
        (attempt,), (failure,) = map(cluster.world.get_events, ("attempt_started", "acceptance_failed"))
        stream = build_stream("key")
        assert find_repeated_runs([stream], [attempt], [])
        assert not find_repeated_runs([stream], [attempt, failure], [])
        for evidence in (
            attempt | {"time": failure["time"] + 1},
            attempt | {"node_id": "another node"},
            attempt | {"event": "request_finished"},
            attempt | {"event": "request_taken_over"},
        ):
            events = sorted([attempt, evidence, failure], key=lambda event: event["time"])
            assert find_repeated_runs([stream], events, [])


def test_best_effort_key_does_not_run_twice_beside_members_that_are_only_starved():
    with EntryCluster().start(entry_count=5) as cluster:
        first, *_, other = cluster.entries
        cluster.accept_request(first, "key", is_idempotent=True, max_tokens=1)
        cluster.world.run_for(2)
        sides = list_hosts(cluster.entries[:3]), list_hosts(cluster.entries[3:])
        cluster.network.partition(*sides)  # The stages still report all of them as alive.
        cluster.world.run_for(10)
        for entry in 2 * cluster.entries:
            entry.process.run(entry.node.service.actor.system.membership.report_stall, 1.0)
        cluster.world.run_for(5)
        key = create_key_in_shard("key")
        assert cluster.accept_request(first, key, is_idempotent=True, max_tokens=1)
        with pytest.raises(UnavailableError, match="cannot tell whether"):
            cluster.accept_request(other, key, is_idempotent=True, max_tokens=1)
        cluster.world.run_for(40)
        for _ in range(2):  # Its own stalls do not explain the silence.
            other.process.run(other.node.service.actor.system.membership.report_stall, 1.0)
        cluster.world.run_for(2)
        assert cluster.accept_request(other, create_key_in_shard(key), is_idempotent=True)
