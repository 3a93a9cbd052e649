"""The timeline of a request, in the simulator."""

import itertools

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry import timeline as timeline_module
from stagewire.entry.errors import RequestNotFoundError
from stagewire.entry.records import Outcome
from stagewire.entry.requests import driver_table
from stagewire.entry.requests.timeline_recorder import TimelineRecorder
from stagewire.entry.timeline import Gap, TimedAttempt, Timeline, decode_timeline, encode_timeline
from stagewire.entry.timeline_report import build_report
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.support.entry import EntryCluster, create_record

SLOW = pytest.mark.extended, pytest.mark.simulations


def start_request(cluster, key="request", **fields):
    """Return the state of a request of `entries[0]` that has a client."""
    entry = cluster.entries[0]
    record = cluster.create_record(key, **{"max_tokens": 200} | fields)
    state = cluster.submit_record(entry, replace(record, created_at=get_unix_time(entry)), is_idempotent=False)
    state.subscribe(lambda: None)
    return state


def get_unix_time(entry):
    return entry.node.environment.clock.get_unix_time()


def read_report(cluster, key="request"):
    entry = cluster.entries[-1]
    state = cluster.find_request(entry, key)
    counts = len(state.token_ids), state.cached_token_count
    return build_report(state.record, state.timeline, *counts, state.outcome, get_unix_time(entry))


def list_spans(report, name):
    return [span for span in report.spans if span.name == name]


def test_an_undisturbed_request_has_contiguous_spans_and_few_recorder_calls(monkeypatch):
    calls, record_token = [], TimelineRecorder.record_token
    monkeypatch.setattr(TimelineRecorder, "record_token", lambda *items: calls.append(record_token(*items)))
    with EntryCluster().start() as cluster:
        state = start_request(cluster)
        cluster.wait_until(lambda: state.outcome)
        report = read_report(cluster)
        assert [span.name for span in report.spans] == ["admission", "prefill", "decode"]
        assert sum(span.duration_s for span in report.spans) == pytest.approx(report.duration_s, abs=0.001)
        assert report.first_token_s == report.spans[-1].start_s and report.recorded_s > 0
        assert 0.01 < report.longest_gap_s < 0.05 and report.failover_count == 0
        assert len(calls) < 20 and len(state.timeline) < 160
        assert cluster.get_finish_events("request")[0]["summary"] == report.summary


@pytest.mark.parametrize("stage_index", [pytest.param(0, marks=SLOW), 1, pytest.param(2, marks=SLOW)])
@pytest.mark.parametrize("fault", ["kill", "silent_kill", "drain"])
def test_a_failover_names_its_stage(fault, stage_index):
    with EntryCluster().start(pipeline_count=2) as cluster:
        state = start_request(cluster, max_tokens=400 if fault == "silent_kill" else 40)
        cluster.wait_until(lambda: len(state.token_ids) > 10)
        pipeline, stage = state.pipeline, cluster.find_holder(state.pipeline, stage_index)
        stage.drain() if fault == "drain" else stage.process.kill(silent=fault == "silent_kill")
        cluster.wait_until(lambda: state.outcome)
        report = read_report(cluster)
        [failover] = list_spans(report, "failover")
        assert (failover.node_id, failover.stage, failover.pipeline) == (stage.node_id, stage_index, 1 - pipeline)
        assert failover.cause == ("stage_draining" if fault == "drain" else "stage_unreachable")
        assert f"pipeline/{pipeline}/stage/{stage_index} at {stage.process.address}" in report.summary


@pytest.mark.parametrize("stage_index", [pytest.param(0, marks=SLOW), 1, pytest.param(2, marks=SLOW), None])
def test_a_gap_names_the_paused_process(stage_index):
    with EntryCluster().start() as cluster:
        state = start_request(cluster)
        cluster.wait_until(lambda: len(state.token_ids) > 50)
        machine = cluster.entries[0] if stage_index is None else cluster.find_holder(0, stage_index)
        machine.process.pause()
        cluster.world.run_for(1.2)
        machine.process.resume()
        cluster.wait_until(lambda: state.outcome)
        report = read_report(cluster)
        [gap] = list_spans(report, "gap")
        assert (gap.cause, gap.node_id) == ("entry_paused" if stage_index is None else "stage_paused", machine.node_id)
        assert gap.duration_s == report.longest_gap_s == pytest.approx(1.2, abs=0.05)


def test_a_takeover_continues_the_timeline():
    with EntryCluster().start() as cluster:
        state, lost_entry = start_request(cluster), cluster.entries[0]
        cluster.wait_until(lambda: len(state.token_ids) > 50)
        first_token_s = read_report(cluster).first_token_s
        lost_entry.process.kill()
        cluster.world.run_for(0.7)
        state = cluster.resume_request(cluster.entries[0], "request")
        state.subscribe(lambda: None)
        cluster.wait_until(lambda: state.outcome)
        report = read_report(cluster)
        assert report.first_token_s == first_token_s and report.failover_count == 1
        [failover], [gap] = list_spans(report, "failover"), list_spans(report, "gap")
        assert failover.node_id == gap.node_id == lost_entry.node_id
        assert gap.duration_s == pytest.approx(0.7, abs=0.1)


def assert_gap_matches_client(cluster, client):
    cluster.verify_completion()
    state = cluster.find_request(cluster.entries[-1], client.request_id, client.record.principal)
    client_gap_s = max(later - earlier for earlier, later in itertools.pairwise(client.stream.token_times))
    assert decode_timeline(state.timeline).longest_gap_s == pytest.approx(client_gap_s, abs=0.1)


def test_a_gap_survives_a_takeover_just_after_it():
    with EntryCluster().start() as cluster:
        client = cluster.submit_request()
        cluster.wait_until(lambda: len(client.stream.texts) > 10)
        stage = cluster.find_holder(0, 1)
        stage.process.pause()
        cluster.world.run_for(0.4)
        stage.process.resume()
        token_count = len(client.stream.texts)
        cluster.world.run_until(lambda: len(client.stream.texts) > token_count + 2, 10, interval_s=0)
        client.entry.process.kill(silent=True)
        client.connect()
        assert_gap_matches_client(cluster, client)


def test_the_wait_for_the_outcome_is_no_gap():
    with EntryCluster().start() as cluster:
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=20, ignore_eos=True))
        client.has_resume_state = True
        client.handle_tokens = lambda client: len(client.stream.texts) < 20 or cluster.isolate_machines(client.entry)
        cluster.wait_until(lambda: len(client.stream.texts) == 20)
        client.handle_tokens = lambda client: None
        client.entry.process.kill(silent=True)
        cluster.world.run_for(1)
        client.connect()
        assert_gap_matches_client(cluster, client)


def test_tokens_that_a_busy_driver_had_not_reported_are_no_gap(monkeypatch):
    monkeypatch.setattr(driver_table, "MAX_PROGRESS_INTERVAL_S", 0.0)  # As with 50 streams.
    with EntryCluster().start() as cluster:
        client = cluster.submit_request()
        client.has_resume_state = True
        cluster.wait_until(lambda: len(client.stream.texts) > 10)
        follower = client.entry.node.service.actor.follower_table.followers[client.request_id]
        cluster.world.run_until(lambda: len(client.stream.texts) > follower.tokens.end_index + 15, 10, interval_s=0)
        client.entry.process.kill(silent=True)
        client.connect()
        assert_gap_matches_client(cluster, client)


def test_an_open_gap_shows_before_and_after_a_cancel_and_not_after_a_delete():
    with EntryCluster().start() as cluster:
        state = start_request(cluster)
        cluster.wait_until(lambda: len(state.token_ids) > 10)
        stage = cluster.find_holder(0, 1)
        stage.process.kill()
        cluster.world.run_for(3)
        [gap] = list_spans(read_report(cluster), "gap")
        assert 2.4 < gap.duration_s < 3.1 and gap.node_id == stage.node_id
        cluster.cancel_request(cluster.entries[1], "request")
        assert read_report(cluster).longest_gap_s > 2.9
        cluster.delete_request(cluster.entries[1], "request")
        with pytest.raises(RequestNotFoundError):
            read_report(cluster)


def test_the_wait_behind_another_prompt_is_not_prefill():
    with EntryCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=2))).start() as cluster:
        states = [start_request(cluster, key, prompt_length=1000, max_tokens=1) for key in ("first", "second")]
        cluster.wait_until(lambda: all(state.outcome for state in states))
        first, second = read_report(cluster, "first"), read_report(cluster, "second")
        [queue], [prefill] = list_spans(second, "queue"), list_spans(second, "prefill")
        assert not list_spans(first, "queue")
        assert queue.duration_s == pytest.approx(first.first_token_s, rel=0.2)
        assert prefill.duration_s == pytest.approx(first.first_token_s, rel=0.2)


def test_a_timeline_is_bounded(monkeypatch):
    monkeypatch.setattr(timeline_module, "MAX_ATTEMPT_COUNT", 2)
    with EntryCluster().start() as cluster:
        state = start_request(cluster, max_tokens=300)
        cluster.wait_until(lambda: state.token_ids)
        stop_pauses = cluster.pause_repeatedly(cluster.find_holder(0, 1), itertools.cycle([0.3, 0.1]))
        cluster.world.run_for(4)
        stop_pauses()
        for _ in range(3):
            cluster.find_holder(0, 1).process.kill()
            cluster.start_stage(1, 0)
            token_count = len(state.token_ids)
            cluster.wait_until(lambda count=token_count: len(state.token_ids) > count + 5)
        cluster.wait_until(lambda: state.outcome)
        report = read_report(cluster)
        assert report.failover_count == 3 and len(list_spans(report, "failover")) == 1
        assert len(list_spans(report, "gap")) == timeline_module.MAX_GAP_COUNT
        assert max(gap.duration_s for gap in list_spans(report, "gap")) == report.longest_gap_s


def test_a_request_that_an_earlier_release_stored_has_no_timeline():
    with EntryCluster().start() as cluster:
        cluster.store_records(cluster.entries[0], [cluster.create_record("request")], token_ids=[1, 2])
        assert read_report(cluster) is None


def test_the_summary_separates_the_waits_before_and_after_the_first_token():
    attempts = [
        TimedAttempt(0.0, "new", 0, 1, "entry", "entry:1", 1, 0.1, 0.0, 3.0),
        TimedAttempt(4.0, "silence", 1, 1, "entry", "entry:1", 1, 0.1, 5.0, 9.0),
    ]
    timeline = Timeline(0.0, 3.0, 5.0, attempts, [Gap(0.5, 2.0, 0), Gap(4.0, 5.0, 10)])
    outcome = Outcome("completed", finished_at=10.0)
    summary = build_report(create_record("request"), encode_timeline(timeline), 21, 0, outcome).summary
    assert "after 3.0 s, with 3.0 s for prefill" in summary and "Other tokens took 100 ms each" in summary


@pytest.mark.extended
@pytest.mark.simulations
def test_a_prompt_that_arrives_during_an_outage_names_the_lost_stage():
    with EntryCluster().start() as cluster:
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(5)
        state = start_request(cluster, max_tokens=4)
        cluster.world.run_for(5)
        cluster.start_stage()
        cluster.wait_until(lambda: state.outcome)
        report = read_report(cluster)
        assert "no pipeline was ready, because pipeline/0/stage/1 was lost" in report.summary
        assert list_spans(report, "admission")[0].cause == "no_pipeline"
