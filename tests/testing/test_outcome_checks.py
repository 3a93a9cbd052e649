"""`verify` fails unexplained errors, contradicting statuses, served deletions, second runs and wrong items."""

import json
import multiprocessing
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from stagewire.client import StatusError, TokenStream
from stagewire.client.events import ServerEvent
from stagewire.entry.request_log.ids import GROUP_ID_LENGTH, format_request_id
from stagewire.testing import load_worker, recording, reference_comparison
from stagewire.testing.checks import describe_item_mismatch
from stagewire.testing.history import FaultRecord, HistoryWriter, StreamRecord, ToolCall, load_history
from stagewire.testing.promises import verify_promises
from stagewire.testing.workloads import WorkloadSpec
from tests.support.histories import CONFIG, build_attempt_event, build_history, build_stream

KILL, PARTITION = FaultRecord(0.5, "kill", "a", 2.0), FaultRecord(0.5, "partition", "a", 2.0)
LATER_KILL = FaultRecord(100, "kill", "a", 101)
CALLS = [ToolCall("first", '{"a":1}'), ToolCall("second", "{}")]


def list_failures(*streams, events=(), **options):
    verdicts = verify_promises(build_history(*streams, **options), events)
    return [verdict.promise for verdict in verdicts if verdict.status == "fail"]


@pytest.mark.parametrize(
    ("code", "faults", "expected"),
    [
        ("token_mismatch", [KILL], ["output"]),
        ("internal_error", [KILL], ["durability"]),
        ("request_not_found", [KILL], ["durability"]),
        ("cancelled", [KILL], ["durability"]),
        ("generation_failed", [KILL], []),
        ("generation_failed", [LATER_KILL], ["durability"]),
        ("abandoned", [], ["durability"]),
    ],
)
def test_error_needs_an_explanation(code, faults, expected):
    assert list_failures(build_stream(outcome="failed", error_code=code), faults=faults) == expected


def test_refusal_needs_an_explanation():
    stream = build_stream(outcome="failed", error_code="stage_unavailable", ended_at=61.5)
    assert "refusal" in list_failures(stream)
    assert "refusal" not in list_failures(stream, faults=[KILL])


def test_flapping_pipeline_does_not_defer_a_refusal():
    stream, outage = build_stream(token_times=(1, 2, 100)), [*range(2, 50), *range(52, 100)]
    assert list_failures(stream, outage=outage) == ["refusal"]


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"is_provisional": True, "final_status": "running"}, "durability"),
        ({"is_provisional": True, "final_status": "cancelled", "final_error_code": "cancelled"}, "durability"),
        ({"is_provisional": True, "final_status": "failed", "final_error_code": "token_mismatch"}, "output"),
        (
            {"outcome": "failed", "error_code": "abandoned", "final_status": "failed"}
            | {"final_error_code": "generation_failed"},
            "durability",
        ),
        ({"is_deleted": True, "status_after_delete": "completed"}, "durability"),
        ({"tool_calls": [], "reasoning": "invented"}, "output"),
    ],
)
def test_no_fault_excuses_a_contradiction(changes, expected):
    assert list_failures(build_stream(**changes), faults=[PARTITION]) == [expected]


def test_every_request_needs_a_count_of_its_copies():
    history = build_history(build_stream(), build_stream("other", recorded_on=None))
    assert verify_promises(history, [])[0].status == "untested"


@pytest.mark.parametrize(("faults", "expected"), [([], ["durability"]), ([KILL], ["durability"]), ([PARTITION], [])])
def test_key_runs_once(faults, expected):
    request_ids = [format_request_id("key", digit * GROUP_ID_LENGTH) for digit in "01"]
    events = list(map(build_attempt_event, request_ids))
    assert list_failures(build_stream(request_ids[0]), events=events, faults=faults) == expected


@pytest.mark.parametrize("is_served", [False, True])
async def test_deleted_request_is_read_on_every_entry_node(is_served):
    not_found = StatusError(404, {}, b"")
    replies = [not_found, {"status": "completed"} if is_served else not_found]
    readers = [SimpleNamespace(get_request=AsyncMock(side_effect=[reply])) for reply in replies]
    await recording.audit_deletion(SimpleNamespace(delete_request=AsyncMock()), readers, stream := build_stream())
    assert stream.is_deleted and list_failures(stream) == ["durability"] * is_served


async def test_reasoning_and_calls_are_recorded():
    deltas = [
        {"reasoning_content": "a"},
        {"reasoning_content": "b", "content": "text"},
        {"tool_calls": [{"index": 0, "function": {"name": "first", "arguments": '{"a"'}}]},
        {"tool_calls": [{"index": 0, "function": {"arguments": ":1}"}}]},
        {"tool_calls": [{"index": 1, "function": {"name": "second", "arguments": "{}"}}]},
    ]
    chunks = [json.dumps({"choices": [{"delta": delta, "finish_reason": "stop"}]}).encode() for delta in deltas]
    events = AsyncMock(connections=[], not_found_times={}, close=lambda: None)
    events.read_events.side_effect = [[ServerEvent(b"", index, b"", data) for index, data in enumerate(chunks)], []]
    client = SimpleNamespace(stream_tokens=lambda body: TokenStream(events))
    await recording.record_stream(client, record := StreamRecord({}, 0.0))
    assert (record.reasoning, record.tool_calls, "".join(record.texts)) == ("ab", CALLS, "text")


@pytest.mark.parametrize(
    ("outcome", "reasoning", "calls", "is_equal"),
    [
        ("completed", "ab", CALLS, True),
        ("completed", "a", CALLS, False),
        ("completed", "ab", CALLS[:1], False),
        ("failed", "a", [], True),
        ("failed", "ab", [ToolCall("first", '{"a')], True),
        ("failed", "ab", [ToolCall("first", '{"b')], False),
        ("failed", "ab", [*CALLS, CALLS[0]], False),
    ],
)
def test_items_equal_the_reference_or_a_prefix_of_it(outcome, reasoning, calls, is_equal):
    stream = build_stream(outcome=outcome, reasoning=reasoning, tool_calls=calls)
    assert (describe_item_mismatch(stream, "ab", CALLS) is None) == is_equal


@pytest.mark.extended
@pytest.mark.timeout(60)
def test_comparison_survives_the_loss_of_its_workers(monkeypatch):
    monkeypatch.setattr(reference_comparison, "_BYTES_PER_PROCESS", 1)
    monkeypatch.setattr(reference_comparison, "get_core_count", lambda: 2)
    streams = [build_stream(token_times=range(1, 100))] * 200 + [build_stream(texts=["wrong"])]
    other_children = set(multiprocessing.active_children())
    mismatches = reference_comparison.compare_streams(streams, CONFIG)
    assert next(mismatches) is None
    for worker in set(multiprocessing.active_children()) - other_children:
        worker.kill()
    assert [mismatch is None for mismatch in mismatches] == [True] * 199 + [False]


@pytest.mark.parametrize(("faults", "expected"), [([], False), ([KILL], False), ([LATER_KILL], True)])
def test_outage_explains_an_error_only_without_a_fault_list(faults, expected):
    stream = build_stream(outcome="failed", error_code="generation_failed")
    assert ("durability" in list_failures(stream, faults=faults, outage=range(1, 3))) == expected


def test_empty_fault_list_excuses_nothing(tmp_path):
    history = build_history(build_stream(outcome="failed", error_code="generation_failed"), outage=range(1, 3))
    with closing(HistoryWriter(path := tmp_path / "history.jsonl")) as writer:
        for record in (*history.starts, *history.streams, *history.cluster_samples, *history.ends):
            writer.write_record(record)
    (fault_path := tmp_path / "faults.jsonl").touch()
    assert verify_promises(load_history([path], [fault_path]), [])[0].status == "fail"


async def test_request_is_audited_before_it_may_expire(monkeypatch):
    plan = load_worker.WorkerPlan(
        ["localhost:1"], None, WorkloadSpec(stream_count=1), CONFIG, "", 0, 1, 0, False, False
    )
    worker, audited = load_worker.LoadWorker(plan), []

    async def audit_request(client, record, *deadlines):
        audited.append(record.request_id)
        worker._stop_requested.set()

    monkeypatch.setattr(load_worker, "audit_request", audit_request)
    monkeypatch.setattr(load_worker, "_write_line", lambda record: None)
    ages = {"recent": 0, "old": 0.4 * CONFIG.entry.retention_s}
    worker._unaudited += (build_stream(name, sent_at=time.time() - age_s) for name, age_s in ages.items())
    await worker._audit_old_streams()
    assert audited == ["old"] and len(worker._unaudited) == 1
