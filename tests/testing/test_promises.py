import gzip
import json
import math
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from stagewire.client.event_stream import ConnectionRecord
from stagewire.errors import UsageError
from stagewire.launcher.event_logs import load_event_logs
from stagewire.testing import recording
from stagewire.testing.history import FaultRecord, HistoryWriter, load_history
from stagewire.testing.promises import is_verified, verify_promises
from tests.support.histories import build_attempt_event, build_epoch_events, build_history, build_stream

EVENTS = [*build_epoch_events("ab"), build_attempt_event()]
REFUSED = {"outcome": "failed", "error_code": "stage_unavailable"}


def select_promises(status, history, events=EVENTS):
    return {verdict.promise for verdict in verify_promises(history, events) if verdict.status == status}


def test_run_with_a_resume_and_a_refusal_passes_every_promise():
    history = build_history(
        build_stream(token_times=(1, 2, 45)),
        build_stream("refused", token_times=(99, 100), ended_at=160.5, **REFUSED),
        faults=[FaultRecord(2.5, "kill", "a", ended_at=42.5), FaultRecord(100, "kill", "b")],
        outage=[*range(3, 44), *range(101, 200)],
    )
    assert is_verified(verify_promises(history, EVENTS), is_strict=True)


def test_promises_without_evidence_do_not_pass():
    assert len(select_promises("untested", build_history())) == 5
    history = build_history(build_stream())
    assert select_promises("untested", history) == {"refusal", "resume"}
    assert is_verified(verify_promises(history, EVENTS))
    assert not is_verified(verify_promises(history, EVENTS), is_strict=True)
    assert not is_verified(verify_promises(history, []))
    assert "epochs" in select_promises("untested", build_history(build_stream("from another run")))
    assert "durability" in select_promises("untested", build_history(build_stream(recorded_on=None)))
    history.ends[0].request_count = 2
    assert "durability" in select_promises("untested", history)


@pytest.mark.parametrize(
    ("changes", "promise"),
    [
        ({"recorded_on": ["store-1", "store-1"]}, "durability"),
        ({"not_found_at": 5.0}, "durability"),
        ({"outcome": "unfinished"}, "durability"),
        ({"final_status": "failed"}, "durability"),
        ({"final_status": "running"}, "durability"),
        ({"outcome": "lost"}, "durability"),
        ({"connections": [ConnectionRecord("http://entry", 0.6, is_truncated=True)]}, "durability"),
        ({"token_indexes": [0, 1, 1]}, "output"),
        ({"token_indexes": [0, 2, 3]}, "output"),
        ({"texts": build_stream().texts[::-1]}, "output"),
        ({"texts": build_stream().texts[:2]}, "output"),
        ({"texts": [" wrong"], "outcome": "failed"}, "output"),
        ({"final_text": " extra"}, "output"),
        ({"finish_reason": "stop"}, "output"),
        ({"stored_text": " wrong"}, "output"),
        ({"ended_at": 31.0, **REFUSED}, "refusal"),
        ({"token_times": (19, 20, 50.5)}, "resume"),
    ],
)
def test_each_stream_violation_fails_its_promise(changes, promise):
    assert select_promises("fail", build_history(build_stream(**changes))) == {promise}


@pytest.mark.parametrize(("resumed_at", "expected_failures"), [(59.5, set()), (60.5, {"resume"})])
def test_resume_deadline_starts_ten_seconds_after_the_fault_ends(resumed_at, expected_failures):
    fault = FaultRecord(2.5, "kill", "a", ended_at=20.0)
    history = build_history(build_stream(token_times=(1, 2, resumed_at)), faults=[fault], outage=range(3, 22))
    assert select_promises("fail", history) == expected_failures


@pytest.mark.parametrize(
    ("url", "partitioned_at", "healed_at", "expected_failures"),
    [
        ("inside", 15, 60, set()),
        ("outside", 15, 60, {"resume"}),
        ("inside", 22, 60, {"resume"}),
        ("inside", 15, 25, {"resume"}),
    ],
)
def test_only_a_request_accepted_inside_a_partition_may_wait_for_its_end(
    url, partitioned_at, healed_at, expected_failures
):
    stream = build_stream(token_times=(20, 70), connections=[ConnectionRecord(url, 19.6)])
    history = build_history(stream, faults=[FaultRecord(partitioned_at, "partition", "inside", healed_at)])
    assert select_promises("fail", history) == expected_failures


def test_only_a_provisional_end_may_differ_from_the_status():
    stream = build_stream(final_status="failed", is_provisional=True)
    assert "durability" in select_promises("pass", build_history(stream, faults=[FaultRecord(1, "partition", "a", 2)]))
    assert "durability" in select_promises("fail", build_history(stream))


def test_request_that_is_unavailable_at_the_end_fails_durability_unless_a_fault_lasts():
    streams = build_stream(final_status="completed"), build_stream("other", final_status="unavailable", audited_at=200)
    assert "durability" in select_promises("untested", build_history(*streams, faults=[FaultRecord(1, "kill", "e")]))
    assert "durability" in select_promises("fail", build_history(*streams, faults=[FaultRecord(1, "kill", "e", 2)]))


@pytest.mark.parametrize(("failure_count", "deadline", "expected"), [(1, 0, "unavailable"), (2, math.inf, "completed")])
async def test_final_lookup_is_repeated_until_its_deadline(monkeypatch, failure_count, deadline, expected):
    monkeypatch.setattr(recording, "AUDIT_RETRY_INTERVAL_S", 0)
    state = {"status": "completed", "text": "text", "pipeline": None}
    client = SimpleNamespace(get_request=AsyncMock(side_effect=[*[TimeoutError] * failure_count, state]))
    await recording.audit_request(client, stream := build_stream(), deadline)
    assert stream.final_status == expected


@pytest.mark.parametrize(
    ("is_provisional", "age_s", "expected"), [(True, 0, "completed"), (True, 31, "running"), (False, 0, "running")]
)
async def test_final_lookup_awaits_the_outcome_only_of_a_recent_provisional_end(
    monkeypatch, is_provisional, age_s, expected
):
    monkeypatch.setattr(recording, "AUDIT_RETRY_INTERVAL_S", 0)
    states = [{"status": status, "text": "text", "pipeline": None} for status in ("running", "completed")]
    stream = build_stream()
    stream.is_provisional, stream.ended_at = is_provisional, time.time() - age_s
    await recording.audit_request(SimpleNamespace(get_request=AsyncMock(side_effect=states)), stream, 0)
    assert stream.final_status == expected


@pytest.mark.parametrize(
    ("omitted_events", "later_events", "status"),
    [
        (("node_started", "epoch_started"), [], "pass"),
        (("epoch_started",), [], "fail"),
        (("node_started", "epoch_started"), build_epoch_events("ca", 2, started_at=1.9)[:2], "fail"),
    ],
)
def test_logs_may_begin_inside_an_epoch(omitted_events, later_events, status):
    events = [event for event in EVENTS if event["event"] not in omitted_events] + later_events
    assert "epochs" in select_promises(status, build_history(build_stream()), events)


def test_late_refusal_fails():
    history = build_history(build_stream(ended_at=70.0, **REFUSED), outage=range(2, 200))
    assert select_promises("fail", history) == {"refusal"}


def test_resume_is_judged_by_the_injector_when_the_cluster_never_reports_ready():
    fault = FaultRecord(1.5, "pause", "a", ended_at=5.0)
    history = build_history(build_stream(ended_at=61.5, **REFUSED), faults=[fault], outage=range(2, 200))
    assert select_promises("fail", history) == {"resume"}


@pytest.mark.parametrize(
    ("members", "epoch", "started_at", "expected_failures"),
    [
        ("ac", 2, 1.9, {"epochs"}),
        ("ac", 2, 2.1, set()),
        ("cd", 2, 1.9, set()),  # Without a common member, it does not supersede epoch 1.
        ("cd", 1, 2.1, {"epochs"}),  # One epoch with two wirings.
    ],
)
def test_processing_in_a_superseded_epoch_fails(members, epoch, started_at, expected_failures):
    events = EVENTS + build_epoch_events(members, epoch, started_at=started_at, last_processed_at=3.0)
    assert select_promises("fail", build_history(build_stream()), events) == expected_failures


def test_histories_merge_with_an_external_fault_list(tmp_path):
    paths = [tmp_path / "first.jsonl", tmp_path / "second.jsonl.gz"]
    for path in paths:
        history, writer = build_history(build_stream(path.name)), HistoryWriter(path)
        for record in (*history.starts, *history.streams, *history.ends):
            writer.write_record(record)
        writer.close()
    (fault_path := tmp_path / "faults").write_bytes(b'\xef\xbb\xbf{"time": 1, "kind": "kill", "node": "a"}\r\n\r\n')
    merged = load_history(paths, [fault_path])
    assert merged.is_complete and merged.streams == [build_stream(path.name) for path in paths]
    assert merged.faults == [FaultRecord(1, "kill", "a")]
    with pytest.raises(UsageError, match="File exists"):
        HistoryWriter(paths[0])
    fault_path.write_text('\n{"time": 1, "kind": "kill"}\n')
    with pytest.raises(UsageError, match=r"faults:2: .*`node`"):
        load_history(paths, [fault_path])


def test_event_logs_may_be_gzipped_and_cut_off(tmp_path):
    lines = ["Traceback", "[1]", *map(json.dumps, EVENTS), '{"event": "epo']
    (tmp_path / "stage.log.gz").write_bytes(gzip.compress("\n".join(lines).encode()))
    assert load_event_logs([tmp_path]) == sorted(EVENTS, key=lambda event: event["time"])


def test_event_without_a_required_field_is_refused(tmp_path):
    (path := tmp_path / "stage.log").write_text('{"event": "member_dead", "time": 1.0, "node_id": "a"}\n')
    with pytest.raises(UsageError, match=":1: member_dead lacks member_id"):
        load_event_logs([path])
