"""An acknowledged request, cancel or delete stays true through site losses, connection resets and returning disks."""

from contextlib import suppress

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import PRINCIPAL, EntryCluster, list_hosts


def accept_at_once(cluster, entry, token_counts):
    records = [cluster.create_record(str(index), max_tokens=count) for index, count in enumerate(token_counts)]
    calls = [entry.process.spawn(entry.node.service.submit_request(each, is_idempotent=False)) for each in records]
    cluster.wait_until(lambda: all(call.done() for call in calls))
    return [call.result() for call in calls]


async def read_cancel_status(entry, request_id):
    with suppress(UnavailableError):
        return (await entry.node.service.cancel_request(request_id, PRINCIPAL)).status


def assert_never_served(cluster, entries, request_ids, duration_s):
    ends_at = cluster.world.now + duration_s
    while cluster.world.now < ends_at:
        for entry in entries:
            for request_id in request_ids:
                with suppress(RequestNotFoundError, UnavailableError):
                    status = cluster.find_request(entry, request_id).status
                    raise AssertionError(f"{entry.host} served the deleted {request_id} as {status}")
        cluster.world.run_for(0.2)


def test_requests_survive_the_loss_of_their_site_directly_after_acceptance():
    with EntryCluster() as cluster:
        entries = [cluster.start_entry(site=site) for site in "bbccaa"]
        cluster.start(entry_count=0)
        *others, first, second = entries
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), list_hosts([first, second]), list_hosts(others))
        cluster.world.run_for(10)
        for entry in others:  # A write that is in flight at the loss is lost too.
            entry.disk.fsync_latency_s = 0.3
        request_ids = [state.record.request_id for state in accept_at_once(cluster, first, [30] * 8)]
        for entry in (first, second):
            entry.lose_power()
            for connection in [each for other in others for each in other.process.endpoint.connections]:
                if connection.peer_id == entry.node_id:
                    connection.reset()
        cluster.world.run_for(45)
        assert {event["request_id"] for event in cluster.world.get_events("request_finished")} == set(request_ids)
        for request_id in request_ids:
            cluster.verify_request(others[0], request_id)


def test_cancel_stays_although_the_connections_of_its_driver_are_reset():
    with EntryCluster(max_streams_per_pipeline=100).start(entry_count=5) as cluster:
        driver, *others = cluster.entries
        states = accept_at_once(cluster, driver, [60 + index // 2 for index in range(24)])
        for state in states:
            state.subscribe(lambda: None)
        cluster.wait_until(lambda: len(states[0].texts) >= 59)
        cluster.network.reject_connections(driver.host, list_hosts(others[:2]))
        request_ids = [state.record.request_id for state in states]
        calls = [others[0].process.spawn(read_cancel_status(others[0], each)) for each in request_ids]
        cluster.world.run_for(5)
        cluster.network.heal()
        cluster.world.run_for(10)
        cancelled_ids = [each for each, call in zip(request_ids, calls, strict=True) if call.result() == "cancelled"]
        statuses = {cluster.find_request(others[0], each).status for each in cancelled_ids}
        assert statuses == {"cancelled"}


def test_deleted_answer_is_not_served_by_a_node_whose_connections_are_reset():
    with EntryCluster().start(entry_count=5) as cluster:
        reader, deleter, *others = cluster.entries
        states = accept_at_once(cluster, reader, [3] * 12)
        cluster.world.run_for(1)
        cluster.network.reject_connections(reader.host, deleter.host)
        cluster.world.run_for(4)
        cluster.network.reject_connections(reader.host, list_hosts(others[:2]))
        request_ids = [state.record.request_id for state in states]
        for request_id in request_ids:
            cluster.delete_request(deleter, request_id)
        assert_never_served(cluster, [reader], request_ids, 4)


@pytest.mark.parametrize("mode", ["replaced", "retired", "lost_disk"])
def test_deleted_requests_stay_deleted_when_a_crashed_disk_returns_after_drains(mode):
    settings = {"retention_s": 20, "stall_timeout_s": 5} if mode == "retired" else {}
    with EntryCluster(**settings).start() as cluster:
        first, _, crashed = entries = cluster.entries
        states = [cluster.accept_request(first, str(count), max_tokens=count) for count in (4, 512)]
        request_ids = [state.record.request_id for state in states]
        cluster.world.run_for(1)
        crashed.process.kill()
        for request_id in request_ids:
            cluster.delete_request(first, request_id)
        if mode == "replaced":
            cluster.start_entry(host=crashed.host)
        cluster.world.run_for(32 if mode == "retired" else 8)
        for entry in cluster.entries[: 1 if mode == "lost_disk" else 3]:
            entry.drain(is_command=True)
            cluster.world.run_until(lambda entry=entry: not entry.process.is_alive, 30)
        is_refused = len(cluster.entries) > (mode == "lost_disk")  # A drain that waits keeps its tombstones.
        for entry in entries:
            if not (is_refused and entry.process.is_alive):
                cluster.restart_entry(entry, crashed.disk if entry is crashed else cluster.create_disk())
        assert_never_served(cluster, cluster.entries[-1:], request_ids, 20)
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["completed", "cancelled"]


@pytest.mark.parametrize("entry_index", [0, 1])
def test_token_count_of_a_cancel_is_final_and_equals_the_stream_and_the_usage(entry_index):
    with EntryCluster().start() as cluster:
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = 0.02
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        state.subscribe(lambda: None)
        cluster.world.run_for(0.5)
        token_count = len(cluster.cancel_request(cluster.entries[entry_index], state.record.request_id).texts)
        cluster.world.run_for(5)
        (event,) = cluster.world.get_events("request_finished")
        counts = [len(cluster.find_request(entry, state.record.request_id).texts) for entry in cluster.entries]
        assert {*counts, len(state.texts), event["completion_tokens"]} == {token_count}


def test_whole_answer_of_a_cancelled_request_is_marked_provisional():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=400, ignore_eos=True), entry=entry)
        cluster.wait_until(lambda: client.stream.texts)
        cluster.network.partition([entry.host], list_hosts(others))
        assert cluster.cancel_request(others[0], client.stream.request_id).status == "cancelled"
        cluster.verify_completion()
        cluster.network.heal()
        cluster.world.run_for(10)
        for entry in cluster.entries:
            assert cluster.find_request(entry, client.stream.request_id).status == "cancelled"
        assert client.is_provisional
