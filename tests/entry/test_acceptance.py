"""I7: a request is accepted only after two distinct stores have fsynced it."""

import asyncio

import pytest

from stagewire.entry.errors import OverloadedError, UnavailableError
from stagewire.entry.scheduler.admission import create_refusal
from stagewire.testing.simulation.storage_checks import count_durable_copies
from tests.support.entry import EntryCluster, create_record
from tests.support.known_bugs import KnownBugError, expect_symptom


def assert_refused(cluster, entry, request_id, max_duration_s, **options):
    started_at = cluster.world.now
    with pytest.raises(UnavailableError) as error:
        cluster.accept_request(entry, request_id, **options)
    assert error.value.code == "insufficient_entry_nodes"
    assert cluster.world.now - started_at <= max_duration_s


@pytest.mark.parametrize(("entry_count", "expected_copy_count"), [(2, 2), (3, 3), (4, 3), (6, 5)])
def test_request_is_accepted_after_two_fsyncs_and_written_to_its_whole_group(entry_count, expected_copy_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        state = cluster.accept_request(cluster.entries[0], "request")
        assert cluster.count_copies()["request"] >= len(state.recorded_on) >= 2
        cluster.world.run_for(3)
        assert cluster.count_copies()["request"] == expected_copy_count
        for entry in cluster.entries:
            cluster.verify_request(entry, "request")


def test_acceptance_waits_for_the_second_fsync():
    with EntryCluster().start() as cluster:
        for entry in cluster.entries[1:]:
            entry.disk.fsync_latency_s = 0.5
        cluster.accept_request(cluster.entries[0], "request")
        assert cluster.count_copies()["request"] >= 2


def test_single_entry_node_refuses_at_once():
    with EntryCluster() as cluster:
        entry = cluster.start_entry()
        cluster.world.run_for(3)
        assert_refused(cluster, entry, "request", 0.01)
        assert entry.node.service.check_health() == "insufficient_entry_nodes"


def test_two_processes_with_a_cloned_data_directory_count_as_one_store():
    with EntryCluster() as cluster:
        entry = cluster.start_entry()
        cluster.world.run_for(1)
        cluster.start_entry(entry.disk.create_snapshot())
        cluster.world.run_for(3)
        assert_refused(cluster, entry, "request", 0.3)


def test_isolated_entry_node_accepts_nothing_also_on_a_retry():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        cluster.isolate_machines(entry)
        assert_refused(cluster, entry, "request", 3, is_idempotent=True)
        cluster.world.run_for(1)
        assert_refused(cluster, entry, "request", 0.4, is_idempotent=True)
        assert_refused(cluster, entry, "other", 0.4)
        cluster.network.heal()
        cluster.wait_until(lambda: cluster.is_ready(1))
        cluster.accept_request(entry, "request", is_idempotent=True)
        assert cluster.count_copies()["request"] >= 2


def test_stall_timer_does_not_run_before_acceptance():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        entry = cluster.entries[0]
        cluster.isolate_machines(entry)
        assert_refused(cluster, entry, "request", 3, is_idempotent=True)
        cluster.world.run_for(15)
        assert not cluster.world.get_events("request_finished")
        assert cluster.sum_statistic("requests_failed_total") == 0
        with pytest.raises(UnavailableError):
            cluster.find_request(entry, "request")
        cluster.network.heal()
        cluster.wait_until(lambda: cluster.is_ready(1))
        cluster.accept_request(entry, "request", is_idempotent=True)
        cluster.world.run_for(5)
        cluster.verify_request(entry, "request")


def test_retry_of_a_request_that_finished_on_one_store_is_refused():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        for other in others:
            other.process.kill(silent=True)
        assert_refused(cluster, entry, "request", 3, is_idempotent=True)
        cluster.world.run_for(10)
        assert_refused(cluster, entry, "request", 0.4, is_idempotent=True)


@pytest.mark.parametrize("entry_count", [3, 8])
@pytest.mark.parametrize("fault", ["silent_peer", "full_peer", "full_local_disk"])
@pytest.mark.parametrize("has_groups", [False, True])
def test_one_faulty_store_does_not_delay_acceptance(has_groups, fault, entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        entry, peer, *_ = cluster.entries
        cluster.create_groups(entry, [f"request-{index}" for index in range(12 * has_groups)])
        if fault == "silent_peer":
            peer.process.kill(silent=True)
        else:
            (peer if fault == "full_peer" else entry).disk.is_full = True
        for index in range(12):
            started_at = cluster.world.now
            cluster.accept_request(entry, f"request-{index}", is_idempotent=bool(index % 2), max_tokens=3)
            assert cluster.world.now - started_at < 0.05
            assert cluster.count_copies()[f"request-{index}"] >= 2
            cluster.world.run_for(0.3)
            cluster.verify_request(entry, f"request-{index}")


FAILED_FIRST_WRITE = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a prompt without a key gets 503 if its write meets a silent majority"
)


@pytest.mark.parametrize("is_idempotent", [pytest.param(False, marks=FAILED_FIRST_WRITE), True])
def test_two_stores_accept_requests_when_the_other_three_are_silent(is_idempotent):
    with EntryCluster().start(entry_count=5) as cluster:
        for peer in cluster.entries[2:]:
            peer.process.kill(silent=True)
        for index in range(4):
            started_at = cluster.world.now
            with expect_symptom(UnavailableError):
                state = cluster.accept_request(cluster.entries[0], f"request-{index}", is_idempotent=is_idempotent)
            assert cluster.world.now - started_at < (0.5 if index else 4.1)
            assert count_durable_copies(entry.disk for entry in cluster.entries)[state.record.request_id] == 2
        cluster.world.run_for(3)
        for index in range(4):
            cluster.verify_request(cluster.entries[1], f"request-{index}")
        assert len(cluster.world.get_events("request_finished")) == 4


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="prompts wait for the timeouts of a silent majority")
def test_first_prompt_does_not_wait_for_a_silent_majority():
    with EntryCluster().start(entry_count=5) as cluster:
        for peer in cluster.entries[2:]:
            peer.process.kill(silent=True)
        started_at = cluster.world.now
        cluster.accept_request(cluster.entries[0], "request", is_idempotent=True)
        with expect_symptom():
            assert cluster.world.now - started_at < 0.5


def test_prompt_without_a_key_is_written_to_only_one_group():
    with EntryCluster().start(entry_count=5) as cluster:
        cluster.create_groups(cluster.entries[0], ["request", "retry"])
        for peer in cluster.entries[2:]:
            peer.process.pause()
        with pytest.raises(UnavailableError) as raised:
            cluster.accept_request(cluster.entries[0], "request")
        assert raised.value.may_exist
        state = cluster.accept_request(cluster.entries[0], "retry")
        for peer in cluster.entries[2:]:
            peer.process.resume()
        cluster.world.run_for(10)
        for entry in cluster.entries:
            cluster.verify_request(entry, "retry")
        events = cluster.world.get_events("request_finished", status="completed")
        assert [event["request_id"] for event in events] == [state.record.request_id]
        assert cluster.count_drivers() == cluster.sum_statistic("requests_followed") == 0


def test_full_disks_refuse_new_requests_and_lose_no_accepted_one():
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "accepted")
        for entry in cluster.entries:
            entry.disk.is_full = True
        assert_refused(cluster, cluster.entries[0], "refused", 0.1)
        cluster.world.run_for(6)
        for entry in cluster.entries:
            entry.disk.is_full = False
        cluster.world.run_for(8)
        cluster.verify_request(cluster.entries[1], "accepted")
        cluster.accept_request(cluster.entries[0], "later")


def test_outcome_that_no_disk_recorded_is_recomputed_after_the_driver_dies():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=3)
        for entry in cluster.entries:
            entry.disk.is_full = True
        cluster.wait_until(lambda: state.outcome)
        cluster.entries[0].process.kill()
        cluster.world.run_for(1)
        for entry in cluster.entries:
            entry.disk.is_full = False
        cluster.world.run_for(8)
        cluster.verify_request(cluster.entries[0], "request")


def test_overload_is_refused_before_recording_and_a_retry_of_an_accepted_request_is_not():
    with EntryCluster(max_streams_per_pipeline=3).start() as cluster:
        for index in range(3):
            state = cluster.accept_request(cluster.entries[0], f"request-{index}", is_idempotent=True, max_tokens=400)
            state.subscribe(lambda: None)
        cluster.world.run_for(2)
        for entry in cluster.entries:
            with pytest.raises(OverloadedError):
                cluster.accept_request(entry, "refused", is_idempotent=True)
            assert cluster.accept_request(entry, "request-0", is_idempotent=True, max_tokens=400).texts
        assert cluster.count_copies()["refused"] == 0


def test_copies_span_two_sites():
    with EntryCluster() as cluster:
        entries = [cluster.start_entry(site=site) for site in ("east", "east", "east", "east", "west", "west")]
        cluster.start(entry_count=0)
        for request_id in cluster.complete_requests(len(entries)):
            assert {holder.site for holder in cluster.list_holders(request_id)} == {"east", "west"}


def test_lookup_on_the_driver_shows_an_acknowledged_cancel():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        cluster.accept_request(entry, "request", max_tokens=400)
        assert cluster.cancel_request(entry, "request").status == "cancelled"
        assert cluster.find_request(entry, "request").status == "cancelled"


def test_lookup_during_acceptance_waits_for_two_stores():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        record = create_record("request", fingerprint=cluster.reference.backend.fingerprint)
        for each in cluster.entries:
            each.disk.fsync_latency_s = 0.002 if each is entry else 0.1
        entry.process.spawn(entry.node.service.submit_request(record, is_idempotent=False))
        assert cluster.world.run_until(lambda: cluster.count_copies([entry]), 5, interval_s=0)
        assert len(cluster.find_request(entry, "request").recorded_on) >= 2
        assert cluster.count_copies()["request"] >= 2


def test_node_that_is_cut_off_while_it_waits_for_admission_names_the_missing_stores():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]

        async def refuse_after_timeout(record, entry_count):
            await asyncio.sleep(5)
            raise create_refusal("stage 0 did not acknowledge the prompt")

        entry.node.dispatcher.reserve_capacity = refuse_after_timeout
        cluster.isolate_machines(entry)
        assert_refused(cluster, entry, "request", 5.5)


@pytest.mark.parametrize("is_isolated", [False, True])
def test_refusal_in_an_outage_is_429_only_if_a_majority_answers(is_isolated):
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]

        async def refuse_in_outage(record, entry_count):
            if is_isolated:
                cluster.isolate_machines(entry)
            await asyncio.sleep(0.2)
            raise create_refusal("no pipeline is ready", is_outage=True)

        entry.node.dispatcher.reserve_capacity = refuse_in_outage
        if is_isolated:
            assert_refused(cluster, entry, "request", 5.5)
        else:
            with pytest.raises(OverloadedError):
                cluster.accept_request(entry, "request")


@pytest.mark.parametrize(("lost_count", "may_exist"), [(0, False), (1, False), (2, False), (3, True)])
def test_429_reports_whether_lost_stores_may_have_the_request(lost_count, may_exist):
    def refuse_request(record):
        raise OverloadedError("rate_limit_exceeded", "the key is at its limit")

    with EntryCluster().start(entry_count=5) as cluster:
        entry, *others = cluster.entries
        cluster.create_groups(entry, ["request"])
        for other in others[:lost_count]:
            other.process.kill()
        for delay_s in (0.1, 10):
            cluster.world.run_for(delay_s)
            with pytest.raises(OverloadedError) as error:
                cluster.submit_record(entry, cluster.create_record("request"), check_quota=refuse_request)
            assert error.value.may_exist == may_exist
