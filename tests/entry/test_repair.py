"""Copies are restored, and 404 is answered only when the absence of a request is proven."""

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.model.interface import SamplingParams
from tests.support.entry import MEMBER_DEATH_S, EntryCluster, create_key_in_shard


@pytest.mark.parametrize("entry_count", [2, 3, 5])
@pytest.mark.parametrize("fault", ["kill", "silent", "drain"])
def test_replacing_every_entry_node_with_an_empty_disk_loses_nothing(fault, entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        request_ids = [*cluster.complete_requests(10), "unfinished"]
        cluster.accept_request(cluster.entries[0], "unfinished", max_tokens=100)
        for entry in cluster.entries:
            entry.drain() if fault == "drain" else entry.process.kill(silent=fault == "silent")
            cluster.wait_until(lambda entry=entry: not entry.process.is_alive, 2)
            cluster.start_entry()
            cluster.wait_until(lambda: cluster.is_ready(1))
            if entry_count == 2 and fault != "drain":
                cluster.assert_unavailable_until_forgotten(cluster.entries[0], "unfinished", [entry])
        cluster.world.run_for(8)
        assert min(cluster.count_copies()[request_id] for request_id in request_ids) >= min(3, entry_count)
        for request_id in request_ids:
            cluster.verify_request(cluster.entries[0], request_id)


def test_lost_stores_are_replaced_and_block_no_denial():
    with EntryCluster().start(entry_count=7) as cluster:
        request_ids = cluster.complete_requests(20)
        for _ in range(2):
            cluster.entries[-1].process.kill(silent=True)
            cluster.world.run_for(6)
            assert cluster.count_copies() == dict.fromkeys(request_ids, 5)
            cluster.world.run_for(MEMBER_DEATH_S)
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(cluster.entries[0], create_key_in_shard(request_ids[0]))
        store_ids = {entry.node.service.store_id for entry in cluster.entries}
        recorded_on = cluster.find_request(cluster.entries[0], request_ids[0]).recorded_on
        assert len(recorded_on) >= 3 and store_ids.issuperset(recorded_on)
        for entry in cluster.entries:
            cluster.verify_stored_request(entry, request_ids[0])


def test_drain_waits_for_the_repair():
    with EntryCluster().start(entry_count=5) as cluster:
        request_ids = cluster.complete_requests(20)
        for entry in cluster.entries[:3]:
            entry.drain()
        cluster.wait_until(lambda: len(cluster.entries) == 2, 1.5)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 2)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(cluster.entries[0], "unknown")


@pytest.mark.parametrize(("max_tokens", "is_moved"), [(100, False), (1500, True)])
def test_drain_finishes_a_short_stream_and_hands_a_long_one_over(max_tokens, is_moved):
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        client = cluster.submit_request(sampling=SamplingParams(max_tokens, ignore_eos=True), entry=entry)
        cluster.wait_until(lambda: client.stream.texts)
        entry.drain()
        cluster.wait_until(lambda: not entry.process.is_alive, 22)
        cluster.verify_completion()
        assert (client.entry is not entry) == is_moved


def test_drain_of_all_entry_nodes_at_once_ends_within_a_second_if_no_client_is_attached():
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(1.1)
        for entry in cluster.entries:
            entry.drain()
        cluster.wait_until(lambda: not cluster.entries, 1)


def test_drain_of_all_entry_nodes_at_once_ends_within_a_second_of_an_attached_stream():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        state.subscribe(lambda: None)
        for entry in cluster.entries:
            entry.drain()
        cluster.wait_until(lambda: state.status == "completed", 18)
        cluster.wait_until(lambda: not cluster.entries, 1)
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["completed"]


def test_old_disk_denies_nothing_until_it_has_synced():
    with EntryCluster().start(entry_count=2) as cluster:
        cluster.world.run_for(2)
        entry, peer = cluster.entries
        old_disk = entry.disk.create_snapshot()
        request_ids = cluster.complete_requests(4)
        peer.process.pause()
        entry = cluster.restart_entry(entry, old_disk)
        cluster.world.run_for(15)
        with pytest.raises(UnavailableError):
            cluster.find_request(entry, request_ids[0])
        peer.process.resume()
        cluster.wait_until(lambda: cluster.is_ready(1))
        peer.process.kill()
        for request_id in request_ids:
            cluster.verify_request(entry, request_id)


def test_old_disk_does_not_revive_a_cancelled_request():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        cluster.accept_request(entry, "request", max_tokens=400)
        cluster.world.run_for(0.1)
        old_disk = entry.disk.create_snapshot()
        cluster.cancel_request(entry, "request")
        cluster.isolate_machines(entry)
        entry = cluster.restart_entry(entry, old_disk)
        with pytest.raises(UnavailableError, match="no majority without"):
            cluster.resume_request(entry, "request")
        cluster.network.heal()
        cluster.world.run_for(15)
        assert cluster.resume_request(entry, "request").status == "cancelled"
        assert not cluster.world.get_events("request_taken_over")


def test_restart_with_the_same_disk_fetches_nothing():
    with EntryCluster().start(entry_count=5) as cluster:
        request_ids = cluster.complete_requests(20)
        cluster.world.run_for(2)
        cluster.restart_entry(cluster.entries[0])
        cluster.world.run_for(5)
        assert cluster.sum_statistic("request_copies_fetched_total") == 0
        assert cluster.count_copies() == dict.fromkeys(request_ids, 5)


def test_request_behind_a_long_partition_is_unavailable_and_never_absent():
    with EntryCluster().start(entry_count=6) as cluster:
        (request_id,) = cluster.complete_requests(1)
        holders = cluster.list_holders(request_id)
        entry = next(entry for entry in cluster.entries if entry not in holders)
        cluster.isolate_machines(*holders)
        cluster.world.run_for(60)
        for _ in range(2):
            with pytest.raises(UnavailableError):
                cluster.find_request(entry, request_id)
            entry = cluster.restart_entry(entry)
            cluster.world.run_for(5)
        cluster.network.heal()
        cluster.world.run_for(20)
        cluster.verify_request(entry, request_id)


@pytest.mark.parametrize(("silent_count", "expected_error"), [(1, RequestNotFoundError), (2, UnavailableError)])
def test_unknown_id_is_denied_only_by_a_majority_of_its_group(silent_count, expected_error):
    with EntryCluster().start(entry_count=4) as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(1)
        entry, *others = cluster.list_holders(request_id)
        for other in others[:silent_count]:
            other.process.pause()
        for _ in range(2):
            with pytest.raises(expected_error):
                cluster.find_request(entry, create_key_in_shard(request_id))
            cluster.world.run_for(MEMBER_DEATH_S)


def test_request_on_a_silent_store_and_an_unknown_one_is_not_denied():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.isolate_machines(entry, cluster.start_entry())
        cluster.world.run_for(0.3)
        cluster.accept_request(entry, "request")
        with pytest.raises(UnavailableError):
            cluster.find_request(others[0], "request")


def test_request_of_another_api_key_is_not_found():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request")
        for entry in cluster.entries[:2]:
            for operation in (cluster.find_request, cluster.resume_request, cluster.cancel_request):
                with pytest.raises(RequestNotFoundError):
                    operation(entry, "request", "other principal")
        cluster.wait_until(lambda: state.status == "completed")


def test_finished_requests_expire_and_the_log_levels_off():
    with EntryCluster(retention_s=3).start() as cluster:
        for round_index in range(6):
            request_ids = cluster.complete_requests(20, f"round-{round_index}")
            cluster.world.run_for(2)
            cluster.verify_request(cluster.entries[0], request_ids[0])
            cluster.world.run_for(3)
            assert set(cluster.count_copies()) <= set(request_ids)
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(cluster.entries[0], request_ids[0])
        assert cluster.sum_statistic("requests_followed") == cluster.count_drivers() == 0


def test_replacement_becomes_healthy_while_requests_of_the_lost_store_keep_finishing():
    with EntryCluster().start(pipeline_count=3) as cluster:
        *survivors, lost = cluster.entries
        for index in range(40):
            state = cluster.accept_request(survivors[index % 2], str(index), max_tokens=60 + 4 * index)
            state.subscribe(lambda: None)
        cluster.wait_until(lambda: cluster.count_drivers() < 40)
        lost.process.kill()
        cluster.world.run_for(2)
        cluster.start_entry(host=lost.host)
        cluster.wait_until(lambda: cluster.is_ready(3), 2)
        assert cluster.count_drivers() > 10
        assert cluster.sum_statistic("stores_writable") == 9
