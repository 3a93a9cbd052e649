import contextlib
import math

import pytest
from msgspec.structs import replace

from stagewire.client.event_stream import ConnectionRecord
from stagewire.config import Config
from stagewire.testing.history import (
    FaultRecord,
    Hardware,
    HistoryWriter,
    PipelineView,
    ResourceSample,
    StreamRecord,
    load_history,
)
from stagewire.testing.report import build_report, summarize_durations
from stagewire.testing.roofline import compute_bounds
from tests.support.histories import build_attempt_event, build_epoch_events, build_history, build_stream

WIRING_EVENTS = build_epoch_events("ab") + build_epoch_events("cd", pipeline=1)


def test_percentiles_use_the_nearest_rank():
    distribution = summarize_durations(range(1, 201))
    assert (distribution.p50_ms, distribution.p99_ms, distribution.max_ms) == (100_000, 198_000, 200_000)
    assert summarize_durations([]) is None


@pytest.mark.parametrize("node", ["b", "host-b:7000", "host-b"])
def test_touched_streams_are_selected_by_attempt_and_not_by_gap(node):
    history = build_history(
        build_stream("touched", token_times=(1.9, 2.1)),
        build_stream("slow elsewhere", token_times=(1, 9)),
        build_stream("moved earlier", token_times=(1, 8)),
        build_stream("ended earlier", token_times=(1, 1.9)),
        faults=[FaultRecord(2.0, "kill", node)],
    )
    attempts = [build_attempt_event(request_id) for request_id in ("touched", "moved earlier", "ended earlier")]
    attempts += [build_attempt_event("slow elsewhere", pipeline=1), build_attempt_event("moved earlier", 1.5, 1)]
    report = build_report(history, WIRING_EVENTS + attempts)
    assert report.faults["kill"].touched_count == 1
    assert report.faults["kill"].gap.p99_ms == pytest.approx(200)
    assert report.token_gap.max_ms == 8000


def test_failed_stream_has_an_infinite_gap_and_is_attributed_without_logs():
    stream = build_stream(outcome="failed", ended_at=62.0, pipelines=[(0.7, 0)])
    history = build_history(stream, faults=[FaultRecord(1.3, "kill", "b")])
    history.cluster_samples[0].pipelines = [PipelineView(0, True, ["a", "b"])]
    assert build_report(history).faults["kill"].gap.p99_ms == math.inf


def test_entry_fault_touches_the_streams_connected_to_it():
    streams = [build_stream(url, connections=[ConnectionRecord(url, 0.6)]) for url in ("http://e:1", "http://e:2")]
    history = build_history(*streams, faults=[FaultRecord(1.05, "entry-kill", "http://e:1")])
    assert build_report(history).faults["entry-kill"].touched_count == 1


@pytest.mark.parametrize(
    ("token_times", "expected_ms"),
    [
        ((1.0, 1.9, 2.1, 3.0, 3.4, 6.0), (900, 2600)),
        ((1.0, 1.9, 2.1, 2.2, 6.0), (1300, 3800)),  # It had already waited for 1.3 s at the pause.
        ((1.0, 1.9, 6.0), (4100, 4100)),  # It had not recovered from the kill.
    ],
)
def test_gap_counts_under_an_earlier_fault_only_until_the_stream_has_recovered(token_times, expected_ms):
    stream = build_stream(token_times=token_times)
    history = build_history(stream, faults=[FaultRecord(2.0, "kill", "b", 2.5), FaultRecord(3.5, "pause", "c", 5.0)])
    events = [*WIRING_EVENTS, build_attempt_event(), build_attempt_event(time=2.01, pipeline=1)]
    faults = build_report(history, events).faults
    assert (faults["kill"].gap.max_ms, faults["pause"].gap.max_ms) == pytest.approx(expected_ms)


@pytest.mark.parametrize(
    ("token_times", "expected_ms"),
    [((1, 9.9, 10.1), (200, 8900)), ((9.9, 10.1, 13, 16.1, 26), (3100, 9900)), ((9.8, 9.9, 15.9, 26), (10_100, 100))],
)
def test_gap_before_a_fault_or_after_its_recovery_is_reported_separately(token_times, expected_ms):
    history = build_history(build_stream(token_times=token_times), faults=[FaultRecord(10.0, "kill", "b", 11.0)])
    report = build_report(history, [*WIRING_EVENTS, build_attempt_event(), build_attempt_event(time=10.01, pipeline=1)])
    assert (report.faults["kill"].gap.max_ms, report.other_gap.max_ms) == pytest.approx(expected_ms)


def test_stream_that_a_joiner_interrupts_is_touched():
    """A spare has repaired the pipeline, and the replacement that starts at 40 s displaces it."""
    streams = [build_stream("running", token_times=(39, 40.9, 43)), build_stream("ended", token_times=(38, 39))]
    history = build_history(*streams, faults=[FaultRecord(2.0, "kill", "b", ended_at=40.0)])
    events = [*WIRING_EVENTS, *build_epoch_events("as", 2, started_at=5.0)]
    events += [build_attempt_event(stream.request_id, 37.6) | {"epoch": 2} for stream in streams]
    assert build_report(history, events).faults["kill"].touched_count == 0
    summary = build_report(history, events + build_epoch_events("aj", 3, started_at=41.0)).faults["kill"]
    assert (summary.touched_count, summary.rewired_count, round(summary.gap.max_ms)) == (1, 1, 2100)


@pytest.mark.parametrize(("is_cancel_requested", "expected_ms"), [(True, 100), (False, math.inf)])
def test_only_the_load_generators_own_cancel_is_no_failure(is_cancel_requested, expected_ms):
    stream = build_stream(outcome="failed", error_code="cancelled", is_cancel_requested=is_cancel_requested)
    history = build_history(stream, faults=[FaultRecord(1.05, "kill", "b")])
    summary = build_report(history, [*WIRING_EVENTS, build_attempt_event()]).faults["kill"]
    assert summary.gap.max_ms == pytest.approx(expected_ms)


def test_rate_after_a_fault_is_compared_with_the_rate_before():
    stream = build_stream(token_times=(16, 17, 18, 19, 21, 26, 27, 28, 31))
    history = build_history(stream, faults=[FaultRecord(20.0, "mass-loss", ["b", "c"])])
    assert build_report(history).faults["mass-loss"].recovered_rate_share == 3 / 4


def test_reusable_positions_are_those_of_the_same_users_earlier_turn():
    def build_turn(request_id, user, contents, time, **changes):
        body = {"user": user, "messages": [{"content": content} for content in contents]}
        return build_stream(request_id, (time, time + 1, time + 2), body=body, **changes)

    first = build_turn("first", "ann", ["question"], 1, prompt_tokens=98)
    contents = ["question", "".join(first.texts), "more"]
    second = build_turn("second", "ann", contents, 10, prompt_tokens=110, cached_tokens=96)
    other = build_turn("other user", "bob", contents, 10, prompt_tokens=110)
    assert build_report(build_history(first, second, other)).cache_hit_share == 96 / 100


@pytest.mark.parametrize(
    "changes",
    [{}, {"token_indexes": [0, 2, 2]}, {"stored_text": "differs"}, {"stored_text": "".join(build_stream().texts)}],
)
def test_compact_history_keeps_all_evidence(tmp_path, changes):
    history, path = build_history(build_stream(**changes)), tmp_path / "history.jsonl.gz"
    with contextlib.closing(HistoryWriter(path)) as writer:
        for record in history.starts + history.streams:
            writer.write_record(record)
    (loaded,), (expected,) = load_history([path]).streams, history.streams
    assert loaded.token_times == pytest.approx(expected.token_times, abs=5e-5)
    assert replace(loaded, token_times=expected.token_times) == expected


def test_throughput_and_cpu_cover_only_the_steady_window():
    history = build_history(
        build_stream("in warm-up", token_times=(50, 110)),
        build_stream("past the end", token_times=(150, 160, 250)),
        StreamRecord({}, 120.0, "rejected"),
    )
    history.starts[0].warmup_s = 100
    history.resource_samples = [ResourceSample(0, 0.0, 0, 0), ResourceSample(200, 0.0016, 0, 0)]
    report = build_report(history)
    assert (report.tokens_per_s, report.rejected_share) == (3 / 100, 1 / 2)
    assert report.cpu_us_per_hop == pytest.approx(100)  # 800 us for 4 positions on 2 stages.


def test_death_without_a_fault_is_false():
    deaths = [{"event": "member_dead", "time": 8.0, "node_id": "a", "member_id": member_id} for member_id in "bcd"]
    faults = [FaultRecord(2.0, "kill", "b"), FaultRecord(2.0, "delay", "c")]
    summary = build_report(build_history(build_stream(ended_at=9.0), faults=faults), WIRING_EVENTS + deaths).events
    assert (summary.false_death_count, summary.death_detection.max_ms) == (2, 6000)


def test_only_a_recorded_fault_lowers_the_roofline():
    history = build_history(build_stream(), outage=range(100, 200))
    full_bound = build_report(history).bounds_tokens_per_s["compute"]
    history.faults = [FaultRecord(100.0, "kill", "b")]
    assert build_report(history).bounds_tokens_per_s["compute"] == pytest.approx(full_bound / 2)


def test_roofline_bounds():
    hardware = Hardware(core_count=8, link_bytes_per_s=65536 * 1000, floor_cpu_s_per_hop=100e-6)
    assert compute_bounds(Config(), hardware, 60, 900, 0) == {"compute": 12_000, "link": 60_000, "cores": 10_000}
    assert compute_bounds(Config(), hardware, 1, 15, 99) == pytest.approx(
        {"compute": 1000 / 9.95, "link": 10, "cores": 100}
    )
    assert compute_bounds(Config(), Hardware(), 1, 1, 0) == {"compute": 25}
