"""I8 and I9: an accepted request reaches its outcome, whichever entry node ends up driving it."""

import itertools

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster

LONG_OUTPUT = SamplingParams(max_tokens=400, ignore_eos=True)


def get_position_count(stage):
    return stage.node.get_statistics()["positions_processed_total"]


def get_longest_gap_s(client):
    return max(later - earlier for earlier, later in itertools.pairwise(client.stream.token_times))


@pytest.mark.parametrize("silent", [False, True])
def test_request_completes_when_its_entry_node_dies_just_after_acceptance(silent):
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request")
        cluster.entries[0].process.kill(silent=silent)
        cluster.world.run_for(6)
        assert len(cluster.world.get_events("request_taken_over")) == 1
        for entry in cluster.entries:
            cluster.verify_request(entry, "request")


@pytest.mark.parametrize("silent", [False, True])
def test_resume_at_a_non_holder_does_not_wait_for_the_lost_driver(silent):
    with EntryCluster().start(entry_count=8) as cluster:
        client = cluster.submit_request()
        cluster.wait_until(lambda: len(client.stream.texts) >= 70)
        holders = cluster.list_holders(client.record.request_id)
        client.entry.process.kill(silent=silent)
        client.connect(next(entry for entry in cluster.entries if entry not in holders))
        cluster.verify_completion()
        assert get_longest_gap_s(client) < 0.15


@pytest.mark.parametrize("entry_count", [3, 8])
def test_resume_and_acceptance_do_not_wait_for_a_silent_peer(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(1)
        cluster.entries[0].process.kill(silent=True)
        for index, entry in enumerate(cluster.entries):
            started_at = cluster.world.now
            cluster.resume_request(entry, "request")
            cluster.accept_request(entry, f"new-{index}", is_idempotent=True)
            assert cluster.world.now - started_at < 0.05


@pytest.mark.parametrize("token_count", range(20, 23))
def test_takeover_recomputes_no_token_that_is_15_ms_old(token_count):
    with EntryCluster().start() as cluster:
        client = cluster.submit_request()
        cluster.world.run_until(lambda: len(client.stream.texts) >= token_count, 10, interval_s=0)
        cluster.world.run_for(0.015)
        client.entry.process.kill(silent=True)
        client.connect()
        cluster.verify_completion()
        assert cluster.world.get_events("request_taken_over")[0]["token_count"] >= token_count


def test_drain_leaves_the_kv_blocks_to_the_next_driver():
    """The KV budget has room for the requests, but the prefix cache, which takes finished ones, does not."""
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, max_context_tokens=1000))
    with EntryCluster(config=config).start() as cluster:
        entry = cluster.entries[0]
        states = [cluster.accept_request(entry, str(index), prompt_length=900, max_tokens=90) for index in range(12)]
        cluster.wait_until(lambda: all(state.texts for state in states))
        entry.drain()
        position_counts = {stage: get_position_count(stage) for stage in cluster.stages}
        cluster.world.run_for(10)
        for state in states:
            cluster.verify_request(cluster.entries[0], state.record.request_id)
        assert max(get_position_count(stage) - count for stage, count in position_counts.items()) < len(states) * 100


@pytest.mark.parametrize("has_same_disk", [False, True])
def test_tokens_reach_the_replacements_of_both_other_holders(has_same_disk):
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        client = cluster.submit_request(sampling=LONG_OUTPUT, entry=entry)
        for other in others:
            cluster.world.run_for(1)
            other.process.kill()
            cluster.start_entry(other.disk if has_same_disk else None)
        cluster.world.run_for(1)
        entry.process.kill()
        client.connect()
        cluster.verify_completion()
        assert get_longest_gap_s(client) < 0.15


def test_last_entry_node_resumes_an_accepted_request():
    with EntryCluster().start() as cluster:
        client = cluster.submit_request(entry=cluster.entries[0])
        cluster.wait_until(lambda: client.stream.texts)
        for entry in cluster.entries[:2]:
            entry.process.kill(silent=True)
        client.connect()
        cluster.verify_completion()
        assert not client.error_codes
        assert get_longest_gap_s(client) < 0.3


def test_previous_driver_stops_once_its_client_resumes_elsewhere():
    with EntryCluster().start() as cluster:
        client = cluster.submit_request(sampling=LONG_OUTPUT)
        for _ in range(3):
            cluster.world.run_for(1.2)
            client.connect()
            cluster.world.run_for(0.2)
            assert cluster.count_drivers() == 1
        cluster.verify_completion()


def test_two_clients_read_one_request_at_two_entry_nodes():
    with EntryCluster().start() as cluster:
        states = [
            cluster.accept_request(entry, "request", is_idempotent=True, max_tokens=200)
            for entry in cluster.entries[:2]
        ]
        for state in states:
            state.subscribe(lambda: None)
        cluster.wait_until(lambda: all(state.outcome for state in states))
        assert states[0].texts == states[1].texts
        cluster.verify_request(cluster.entries[2], "request")


@pytest.mark.parametrize("run_time_s", [0, 2.5])
def test_requests_survive_a_power_loss_of_all_entry_nodes(run_time_s):
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        request_ids = [*cluster.complete_requests(3), "unfinished"]
        cluster.accept_request(entries[0], "unfinished", max_tokens=300)
        cluster.world.run_for(run_time_s)
        for entry in entries:
            entry.lose_power()
        for entry in entries:
            cluster.restart_entry(entry)
        cluster.world.run_for(20)
        for request_id in request_ids:
            cluster.verify_request(cluster.entries[1], request_id)
        (takeover,) = cluster.world.get_events("request_taken_over")
        assert (takeover["token_count"] > 50) == bool(run_time_s)


@pytest.mark.parametrize("has_client", [False, True])
def test_holder_finishes_the_request_of_a_driver_that_reaches_no_pipeline(has_client):
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        state = cluster.accept_request(entry, "request", max_tokens=200)
        if has_client:
            state.subscribe(lambda: None)
        cluster.world.run_for(0.5)
        cluster.network.partition([entry.host], [stage.host for stage in cluster.stages])
        if has_client:
            cluster.wait_until(lambda: len(state.texts) > 100, 20)
            assert state.outcome is None
        cluster.world.run_for(20)
        assert (state.status == "completed", state.is_detached) == (has_client, not has_client)
        cluster.verify_request(entry, "request")


def test_completion_on_one_side_of_a_partition_supersedes_the_failure_on_the_other():
    with EntryCluster(stall_timeout_s=5).start() as cluster:
        entry = cluster.entries[0]
        state = cluster.accept_request(entry, "request")
        cluster.isolate_machines(entry)
        cluster.wait_until(lambda: state.outcome)
        assert state.outcome.error_code == "stage_unavailable"
        cluster.network.heal()
        cluster.world.run_for(30)
        cluster.verify_stored_request(entry, "request")


def test_acknowledged_cancel_outlasts_a_completion_that_no_store_could_record():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        client = cluster.submit_request(sampling=LONG_OUTPUT, entry=entry)
        cluster.wait_until(lambda: client.stream.texts)
        cluster.isolate_machines(*cluster.entries[1:])
        entry.disk.is_full = True
        assert cluster.cancel_request(cluster.entries[1], client.record.request_id).status == "cancelled"
        cluster.verify_completion()
        cluster.network.heal()
        cluster.world.run_for(20)
        entry.disk.is_full = False
        for entry in cluster.entries:
            assert cluster.find_request(entry, client.record.request_id).status == "cancelled"


def test_tokens_relayed_from_a_stalled_driver_restart_the_stall_timer():
    with EntryCluster(stall_timeout_s=30).start() as cluster:
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=4000, ignore_eos=True))
        cluster.wait_until(lambda: client.stream.texts)
        cluster.isolate_machines(client.entry)
        cluster.world.run_for(8)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(5)
        healed_at = cluster.world.now
        cluster.network.heal()
        cluster.wait_until(lambda: client.is_finished)
        assert client.stream.token_times[-1] > healed_at
        assert client.stream.error_code == "stage_unavailable"
        assert 30 <= client.stream.ended_at - client.stream.token_times[-1] < 32


def test_takeover_inherits_the_stall_timer():
    with EntryCluster(stall_timeout_s=20) as cluster:
        entries = [cluster.start_entry() for _ in range(3)]
        cluster.world.run_for(3)
        cluster.accept_request(entries[0], "request")
        cluster.world.run_for(10)
        entries[0].process.kill(silent=True)
        cluster.world.run_for(9.8)
        assert cluster.find_request(entries[1], "request").status == "paused"
        cluster.world.run_for(2)
        assert cluster.find_request(entries[1], "request").outcome.error_code == "stage_unavailable"


@pytest.mark.parametrize("round_trip_s", [0, 0.3])
@pytest.mark.parametrize("interval_s", [0.1, 0.9, 3])
def test_stall_timer_survives_any_number_of_takeovers(interval_s, round_trip_s):
    with EntryCluster() as cluster:
        entries = [cluster.start_entry() for _ in range(2)]
        cluster.network.add_conditions(LinkConditions(delay_s=round_trip_s / 2))
        cluster.world.run_for(8)
        state, accepted_at = cluster.accept_request(entries[0], "request"), cluster.world.now
        for entry in itertools.cycle(entries[::-1]):
            state.subscribe(callback := lambda: None)
            if cluster.world.run_until(lambda state=state: state.outcome, interval_s):
                break
            cluster.world.call_later(0, state.unsubscribe, callback)
            state = cluster.resume_request(entry, "request")
        assert state.outcome.error_code == "stage_unavailable"
        assert 60 <= cluster.world.now - accepted_at <= 62


def test_client_that_is_ahead_of_a_cut_off_holder_gets_the_whole_stall_timeout():
    with EntryCluster(stall_timeout_s=20).start() as cluster:
        entry, cut_off_entry, _ = cluster.entries
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=1500, ignore_eos=True), entry=entry)
        cluster.wait_until(lambda: client.stream.texts)
        cluster.isolate_machines(*cluster.entries[1:])  # A single store answers no resume.
        cluster.world.run_for(15)
        client.connect(cut_off_entry)
        cluster.wait_until(lambda: client.is_finished)
        assert client.stream.error_code == "stage_unavailable"
        assert 20 <= client.stream.ended_at - client.stream.token_times[-1] <= 22


def stream_past_cut_off_holders(cluster, holder_count, has_expired=True):
    """Return a client that is still streaming, and a cut-off holder whose stall timer has expired, or is about to."""
    entry = cluster.entries[0]
    client = cluster.submit_request(sampling=SamplingParams(max_tokens=1800, ignore_eos=True), entry=entry)
    cluster.wait_until(lambda: client.stream.texts)
    cut_off_entries = [each for each in cluster.entries if each is not entry][:holder_count]
    cluster.isolate_machines(*cut_off_entries)
    cut_off_entry, state = cut_off_entries[0], cluster.get_driver(entry).state

    async def rebuild_record():
        return state.record

    resumed = cluster.resume_request(
        cut_off_entry, client.request_id, digest=state.digest, rebuild_record=rebuild_record
    )
    resumed.subscribe(lambda: None)  # Without a client, a node that reaches no majority takes nothing over.
    driver = cluster.get_driver(cut_off_entry)
    assert cluster.world.run_until(lambda: driver.update_state().stalled_s > 5.2, 60, interval_s=0)
    cluster.world.run_for(0.5 if has_expired else 0)
    return client, cut_off_entry


@pytest.mark.parametrize("sync_time_s", [0, 8])
@pytest.mark.parametrize("holder_count", [1, 2])
def test_failure_of_a_cut_off_holder_does_not_end_a_request_that_has_later_tokens(holder_count, sync_time_s):
    with EntryCluster(stall_timeout_s=5).start(entry_count=1 + 2 * holder_count) as cluster:
        client, cut_off_entry = stream_past_cut_off_holders(cluster, holder_count)
        cluster.network.heal()
        cut_off_entry = cluster.restart_entry(cut_off_entry)
        cluster.world.run_for(sync_time_s)
        assert not client.is_finished
        client.disconnect()
        client.entry.process.kill()
        cluster.world.run_for(35)
        cluster.verify_stored_request(cut_off_entry, client.record.request_id)


@pytest.mark.parametrize("has_failed", [False, True])
def test_client_that_is_ahead_of_a_failure_gets_the_stall_timeout_once(has_failed):
    with EntryCluster(stall_timeout_s=5).start(entry_count=5) as cluster:
        client, cut_off_entry = stream_past_cut_off_holders(cluster, 2, has_failed)
        client.connect(cut_off_entry)
        cluster.wait_until(lambda: client.is_finished)
        stream = client.stream
        assert stream.error_code == "stage_unavailable"
        assert 5 <= stream.ended_at - stream.token_times[-1] <= 7
        assert client.is_provisional
        with pytest.raises(UnavailableError):
            cluster.resume_request(cut_off_entry, client.request_id, last_event_id=stream.token_indexes[-1])


@pytest.mark.parametrize("entry_index", range(5))
def test_cancel_at_any_entry_node_stops_the_driver(entry_index):
    with EntryCluster().start(entry_count=5) as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(0.3)
        assert cluster.cancel_request(cluster.entries[entry_index], "request").status == "cancelled"
        cluster.wait_until(lambda: state.status == "cancelled", 0.1)
        assert all(cluster.find_request(entry, "request").texts == state.texts for entry in cluster.entries)


def test_acknowledged_cancel_survives_a_power_loss():
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        cluster.accept_request(entries[0], "request", max_tokens=400)
        cluster.cancel_request(entries[1], "request")
        for entry in entries:
            entry.lose_power()
        for entry in (entries[0], entries[2]):
            cluster.restart_entry(entry)
        cluster.world.run_for(20)
        cluster.assert_unavailable_until_forgotten(cluster.entries[0], "request", [entries[1]])
        assert cluster.resume_request(cluster.entries[0], "request").status == "cancelled"
        assert not cluster.world.get_events("request_taken_over")


def test_node_with_an_old_disk_does_not_run_a_cancelled_request_before_it_has_synced():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.accept_request(entry, "request")
        old_disk = entry.disk.create_snapshot()
        assert cluster.cancel_request(entry, "request").status == "cancelled"
        cluster.isolate_machines(*others)
        entry = cluster.restart_entry(entry, old_disk)
        cluster.world.run_for(90)
        with pytest.raises(UnavailableError):
            cluster.resume_request(entry, "request")
        cluster.network.heal()
        cluster.world.run_for(30)
        assert [cluster.find_request(entry, "request").status for entry in cluster.entries] == ["cancelled"] * 3
        assert not cluster.world.get_events("request_taken_over")


@pytest.mark.parametrize("down_count", [1, 3])
def test_request_that_a_store_missed_the_end_of_runs_again_only_if_it_never_ended(down_count):
    with EntryCluster(retention_s=20).start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(0.1)
        stopped_entries = cluster.entries[:down_count]
        for entry in stopped_entries:
            entry.lose_power()
        if cluster.entries:
            cluster.cancel_request(cluster.entries[0], "request")
        cluster.world.run_for(90)
        for entry in stopped_entries:
            cluster.restart_entry(entry)
        cluster.world.run_for(15)
        if down_count == 3:
            cluster.verify_request(cluster.entries[0], "request")
        else:
            assert not cluster.world.get_events("request_taken_over")
            assert not cluster.count_copies()


def test_cancel_needs_two_stores_and_leaves_a_completed_request_unchanged():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        (finished_id,) = cluster.complete_requests(1)
        assert cluster.cancel_request(entry, finished_id).status == "completed"
        cluster.accept_request(entry, "request")
        cluster.isolate_machines(entry)
        with pytest.raises(UnavailableError):
            cluster.cancel_request(entry, "request")


@pytest.mark.parametrize("kill_index", [5, 20, 21])
def test_stop_string_that_spans_tokens_ends_the_request_also_after_a_takeover(kill_index):
    with EntryCluster().start() as cluster:
        texts = cluster.reference.generate([1, 2, 3], LONG_OUTPUT).texts
        sampling = SamplingParams(max_tokens=400, ignore_eos=True, stop=("".join(texts[19:23])[1:],))
        client = cluster.submit_request([1, 2, 3], sampling)
        cluster.wait_until(lambda: len(client.stream.texts) >= kill_index)
        client.entry.process.kill()
        cluster.verify_completion()
        assert client.stream.finish_reason == "stop"


def test_token_mismatch_between_two_drivers_fails_the_request():
    with EntryCluster().start() as cluster:
        states = [cluster.accept_request(cluster.entries[0], "request", max_tokens=100)]
        cluster.world.run_for(0.3)
        states.append(cluster.resume_request(cluster.entries[1], "request"))
        states[1].token_ids[3] += 1
        cluster.entries[1].process.run(cluster.get_driver(cluster.entries[1]).resend_tokens)
        for state in states:
            state.subscribe(lambda: None)
        cluster.wait_until(lambda: all(state.outcome for state in states))
        states.append(cluster.find_request(cluster.entries[2], "request"))
        assert [state.outcome.error_code for state in states] == ["token_mismatch"] * 3


def test_token_mismatch_that_only_the_decided_outcome_shows_is_a_provisional_end():
    with EntryCluster().start() as cluster:
        states = [cluster.accept_request(cluster.entries[0], "request")]
        cluster.world.run_for(0.3)
        states.append(cluster.resume_request(cluster.entries[1], "request"))
        states[1].token_ids[3] += 1
        for state in states:
            state.subscribe(lambda: None)
        cluster.wait_until(lambda: all(state.outcome for state in states))
        stored = cluster.find_request(cluster.entries[2], "request")
        ends = {
            (state.token_ids == stored.token_ids, state.outcome.error_code, state.is_provisional) for state in states
        }
        assert (stored.status, ends) == ("completed", {(True, None, False), (False, "token_mismatch", True)})


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("sampling", [SamplingParams(max_tokens=60, ignore_eos=True), SamplingParams(max_tokens=4000)])
def test_completion_that_no_disk_could_record_needs_neither_its_driver_nor_a_pipeline(sampling, is_cancelled):
    with EntryCluster(stall_timeout_s=5).start() as cluster:
        entry, *others = cluster.entries
        client = cluster.submit_request(sampling=sampling, entry=entry)
        cluster.wait_until(lambda: client.is_accepted)
        for each in cluster.entries:
            each.disk.failing_fsync_count = 10**6
        cluster.verify_completion()
        assert client.is_provisional
        cluster.world.run_for(0.01)
        for machine in (entry, *cluster.stages):
            machine.process.kill()
        for other in others:
            other.disk.failing_fsync_count = 0
        if is_cancelled:
            cluster.wait_until(lambda: len(others[0].node.service.log.stores.list_writable_stores()) == 2)
            cluster.cancel_request(others[0], client.request_id)
        cluster.world.run_for(15)
        cluster.verify_request(others[0], client.request_id)
