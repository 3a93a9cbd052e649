"""Pure checks over recorded streams and events. Each `find_*` function returns one message for each violation."""

import itertools
import math
from collections import defaultdict
from collections.abc import Container, Iterable, Sequence

from stagewire.entry.errors import ABANDONED, STAGE_UNAVAILABLE, TOKEN_MISMATCH
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.launcher.event_logs import Event, select_events
from stagewire.model.reference import ReferenceOutput
from stagewire.testing.history import FINAL_STATUSES, UNAVAILABLE_STATUS, FaultRecord, StreamRecord, ToolCall

Interval = tuple[float, float]

REQUIRED_COPY_COUNT = 2
STABLE_PERIOD_S = 10.0  # Once all stages have been reachable for this long, a stall may last `MAX_STALL_S`.
MAX_STALL_S = 30.0
RESUME_DEADLINE_S = STABLE_PERIOD_S + MAX_STALL_S
EARLY_REFUSAL_TOLERANCE_S = 0.5  # The client receives the last token later than the entry node starts its timer.
LATE_REFUSAL_TOLERANCE_S = 2.0
FAULT_ERROR_CODES = (ABANDONED, "generation_failed")  # A fault can cause only these, and `STAGE_UNAVAILABLE`.


def find_durability_violations(streams: Iterable[StreamRecord]) -> list[str]:
    """Find accepted requests that have too few copies, vanished, or reached no outcome."""
    messages = []
    for stream in streams:
        if stream.accepted_at is None:
            continue
        if stream.recorded_on is not None and len(set(stream.recorded_on)) < REQUIRED_COPY_COUNT:
            messages.append(f"{stream.request_id} was accepted, but recorded only on {stream.recorded_on}")
        if stream.not_found_at is not None:
            messages.append(
                f"{stream.request_id} was 404 {stream.not_found_at - stream.accepted_at:.1f} s after its 200"
            )
        if stream.status_after_delete is not None:
            messages.append(f"{stream.request_id} was served as {stream.status_after_delete} after its DELETE")
        if stream.outcome not in ("completed", "failed"):
            cause = f": {stream.error_message}" if stream.error_message else ""
            messages.append(f"{stream.request_id} is {stream.outcome} after {len(stream.texts)} tokens{cause}")
        elif any(connection.is_truncated for connection in stream.connections):
            messages.append(f"{stream.request_id}: a response ended cleanly without an outcome")
    return messages


def find_outcome_violations(streams: Iterable[StreamRecord], faulty: Sequence[Interval]) -> list[str]:
    """Find errors that nothing explains, and statuses that contradict their streams. `faulty` has the faults' times."""
    messages = []
    for stream in streams:
        if stream.outcome not in ("completed", "failed"):
            continue
        has_fault = _has_fault(faulty, stream.sent_at, stream.ended_at)
        allowed_codes = {None, STAGE_UNAVAILABLE, TOKEN_MISMATCH}  # Other promises cover these two.
        allowed_codes |= set(FAULT_ERROR_CODES if has_fault else ())
        allowed_codes |= {"cancelled"} if stream.is_cancel_requested else set()
        for code in sorted(filter(None, {stream.error_code, stream.final_error_code} - allowed_codes)):
            messages.append(f"{stream.request_id} ended with {code}, which no fault and no cancel explains")
        if stream.final_status in (None, UNAVAILABLE_STATUS):
            continue
        status = "cancelled" if stream.error_code == "cancelled" else stream.outcome
        is_equal = stream.final_status == status and stream.final_error_code in (None, stream.error_code)
        may_differ = stream.is_provisional and has_fault and stream.final_status in FINAL_STATUSES
        if not (is_equal or may_differ):
            messages.append(
                f"{stream.request_id} was streamed as {stream.error_code or status}, "
                f"but is now {stream.final_error_code or stream.final_status}"
            )
    return messages


def find_unavailable_requests(streams: Iterable[StreamRecord], faulty: Sequence[Interval]) -> list[str]:
    """Find those of `streams` whose failed last lookup no fault explains."""
    messages = []
    for stream in streams:
        period = (stream.audited_at, stream.audited_at) if stream.audited_at else (stream.ended_at, math.inf)
        if stream.not_found_at is None and not _has_fault(faulty, *period):
            messages.append(f"no entry node could report {stream.request_id} at the end, which no fault explains")
    return messages


def find_mismatch_errors(streams: Iterable[StreamRecord]) -> list[str]:
    return [
        f"{stream.request_id} ended with {TOKEN_MISMATCH}: two runs of it gave different tokens"
        for stream in streams
        if TOKEN_MISMATCH in (stream.error_code, stream.final_error_code)
    ]


def find_repeated_runs(
    streams: Iterable[StreamRecord], events: Sequence[Event], faults: Sequence[FaultRecord]
) -> list[str]:
    """Find idempotency keys that ran under several ids.

    Any two entry nodes must accept the client's prompt, even if they reach neither of the two that have accepted it.
    That takes a partition, or two faults. An attempt starts during its request's write, and is no run if that fails.
    """
    runs: set[tuple[str, str]] = set()  # The id of a node whose acceptance may still fail, and that of the request.
    for event in events:
        if event["event"] == "attempt_started":
            runs.add((event["node_id"], event["request_id"]))
        elif event["event"] == "acceptance_failed":
            runs.discard((event["node_id"], event["request_id"]))
        elif event["event"] in ("request_taken_over", "request_finished"):
            runs.add(("", event["request_id"]))
    request_ids: dict[str, set[str]] = defaultdict(set)
    for _, request_id in runs:
        request_ids[parse_request_id(request_id)[0]].add(request_id)
    messages = []
    for stream in streams:
        run_ids = {stream.request_id or "", *request_ids.get(parse_request_id(stream.request_id or "")[0], ())}
        if len(run_ids) > 1:
            period = stream.sent_at, stream.accepted_at or stream.ended_at
            kinds = [fault.kind for fault in faults if _has_fault([fault.interval], *period)]
            if len(kinds) < REQUIRED_COPY_COUNT and not any("partition" in kind for kind in kinds):
                messages.append(f"one idempotency key ran as {' and as '.join(sorted(run_ids))}")
    return messages


def _has_fault(faulty: Iterable[Interval], started_at: float, ended_at: float) -> bool:
    """Return whether a fault, or the recovery from it, overlaps the period."""
    return any(start <= ended_at and started_at <= end + RESUME_DEADLINE_S for start, end in faulty)


def find_order_violations(streams: Iterable[StreamRecord]) -> list[str]:
    """Find the first gap or duplicate in each stream."""
    messages = []
    for stream in streams:
        if stream.outcome == "protocol_error":
            messages.append(f"{stream.request_id}: {stream.error_message}")
        for expected_index, token_index in enumerate(stream.token_indexes):
            if token_index != expected_index:
                messages.append(f"{stream.request_id}: received token {token_index}, expected {expected_index}")
                break
    return messages


def describe_mismatch(stream: StreamRecord, expected: ReferenceOutput) -> str | None:
    """Compare a completed stream with the reference, and any other with a prefix of it."""
    for index, (text, expected_text) in enumerate(zip(stream.texts, expected.texts, strict=False)):
        if text != expected_text:
            return f"{stream.request_id}: token {index} is {text!r}, expected {expected_text!r}"
    is_completed = stream.outcome == "completed"
    if len(stream.texts) > len(expected.texts) or (is_completed and len(stream.texts) < len(expected.texts)):
        return f"{stream.request_id}: {len(stream.texts)} tokens, expected {len(expected.texts)}"
    if is_completed and "".join(stream.texts) + stream.final_text != expected.text:
        return f"{stream.request_id}: the text after the last token, {stream.final_text!r}, differs from the reference"
    if is_completed and stream.finish_reason != expected.finish_reason:
        return f"{stream.request_id}: finish_reason is {stream.finish_reason!r}, expected {expected.finish_reason!r}"
    if stream.stored_text not in (None, expected.text):
        return f"{stream.request_id}: the text in the request log differs from the reference"
    return None


def describe_item_mismatch(stream: StreamRecord, reasoning: str, tool_calls: Sequence[ToolCall]) -> str | None:
    """As `describe_mismatch`, for the reference's `reasoning` and `tool_calls`."""
    if (calls := stream.tool_calls) is None:
        return None
    if stream.outcome != "completed":
        reasoning, tool_calls = reasoning[: len(stream.reasoning)], list(tool_calls[: len(calls)])
        if tool_calls:
            tool_calls[-1] = ToolCall(tool_calls[-1].name, tool_calls[-1].arguments[: len(calls[-1].arguments)])
    if stream.reasoning != reasoning:
        return f"{stream.request_id}: the reasoning differs from the reference"
    if calls != list(tool_calls):
        return f"{stream.request_id}: the tool calls are {calls}, expected {tool_calls}"
    return None


def find_epoch_violations(events: Sequence[Event], clock_skew_s: float = 0.0) -> list[str]:
    """Find processing outside a started epoch, or after a higher epoch with a common member started.

    A log without `node_started` may begin inside an epoch. Its wiring is then taken from another member's log.
    """
    messages = {}
    first_starts: dict[int, dict[int, Event]] = defaultdict(dict)  # By pipeline and epoch.
    joined_members: dict[tuple[str, int, int], set[str]] = {}
    for start in sorted(select_events(events, "epoch_started"), key=lambda event: event["time"]):
        key = start["node_id"], start["pipeline"], start["epoch"]
        joined_members[key] = set(start["members"])
        if first_starts[start["pipeline"]].setdefault(start["epoch"], start)["members"] != start["members"]:
            messages[key] = f"pipeline {start['pipeline']} epoch {start['epoch']} has two different wirings"
    complete_since: dict[str, float] = {}  # By node id. From then on, its log has every `epoch_started`.
    for event in select_events(events, "node_started", "epoch_started"):
        complete_since[event["node_id"]] = min(event["time"], complete_since.get(event["node_id"], math.inf))
    for report in select_events(events, "epoch_progress", "epoch_ended"):
        if not report["processed_count"]:
            continue
        key = report["node_id"], report["pipeline"], report["epoch"]
        subject = f"pipeline {report['pipeline']} stage {report['stage']} processed in epoch {report['epoch']}"
        if key not in joined_members and report["time"] <= complete_since.get(report["node_id"], math.inf):
            other_start = first_starts[report["pipeline"]].get(report["epoch"], {})
            joined_members[key] = {report["node_id"], *other_start.get("members", ())}
        if key not in joined_members or report["last_processed_at"] is None:
            messages[key] = f"{subject}, but logged no epoch_started or no last_processed_at"
            continue
        for epoch, start in first_starts[report["pipeline"]].items():
            lateness_s = report["last_processed_at"] - start["time"]
            if epoch > report["epoch"] and lateness_s > clock_skew_s and joined_members[key] & set(start["members"]):
                messages[key] = f"{subject} {lateness_s:.6f} s after epoch {epoch} superseded it"
                break
    return list(messages.values())


def find_refusal_violations(
    streams: Iterable[StreamRecord],
    outages: Sequence[Interval],
    stall_timeout_s: float,
    failing_ids: Container[str | None] = (),
) -> list[str]:
    """Find refusals before or after the stall timeout. In `outages`, no pipeline was ready.

    The requests in `failing_ids` made a ready pipeline raise. A client may receive that failure in a later outage.
    """
    messages = []
    long_outages = _select_longer(outages, stall_timeout_s)
    for stream in streams:
        waited_s = stream.ended_at - (stream.token_times[-1] if stream.token_times else stream.sent_at)
        is_in_outage = any(start <= stream.ended_at <= end for start, end in outages)
        own_codes = ("cancelled", "generation_failed") if stream.request_id in failing_ids else ("cancelled",)
        is_refused = stream.error_code == "stage_unavailable" or (is_in_outage and stream.error_code not in own_codes)
        if stream.outcome == "failed" and is_refused and waited_s < stall_timeout_s - EARLY_REFUSAL_TOLERANCE_S:
            messages.append(
                f"{stream.request_id} failed with {stream.error_code} after a pause of only {waited_s:.1f} s"
            )
        if (paused_s := get_longest_wait(stream, long_outages)) > stall_timeout_s + LATE_REFUSAL_TOLERANCE_S:
            messages.append(f"{stream.request_id} was not refused after {paused_s:.1f} s without a pipeline")
    return messages


def find_unexplained_refusals(streams: Iterable[StreamRecord], faulty: Sequence[Interval]) -> list[str]:
    return [
        f"{stream.request_id} ended with {STAGE_UNAVAILABLE}, which no fault explains"
        for stream in streams
        if stream.error_code == STAGE_UNAVAILABLE and not _has_fault(faulty, stream.sent_at, stream.ended_at)
    ]


def find_deferred_refusals(
    streams: Iterable[StreamRecord], outages: Sequence[Interval], stall_timeout_s: float
) -> list[str]:
    """Find waits that several `outages` fill beyond the stall timeout, as with a pipeline that flaps."""
    messages, limit_s = [], stall_timeout_s + LATE_REFUSAL_TOLERANCE_S
    for stream in streams:
        for wait in _select_longer(stream.get_waits(), limit_s):
            durations_s = [max(min(end, wait[1]) - max(start, wait[0]), 0.0) for start, end in outages]
            if max(durations_s, default=0.0) <= limit_s < (total_s := sum(durations_s)):
                messages.append(f"{stream.request_id} was not refused after outages of {total_s:.1f} s in one pause")
    return messages


def find_resume_violations(streams: Iterable[StreamRecord], available: Sequence[Interval]) -> list[str]:
    """Find streams that stayed stalled. In `available`, all stages of some pipeline were alive and reachable."""
    stable = _select_longer([(start + STABLE_PERIOD_S, end) for start, end in available], MAX_STALL_S)
    return [
        f"{stream.request_id} received nothing for {stalled_s:.1f} s with all stages reachable for over 10 s"
        for stream in streams
        if stream.ended_at - stream.sent_at > MAX_STALL_S
        and (stalled_s := get_longest_wait(stream, stable)) > MAX_STALL_S
    ]


def get_longest_wait(stream: StreamRecord, intervals: Sequence[Interval]) -> float:
    """Return the longest time inside one of `intervals` for which `stream` was open and received nothing."""
    overlapping = [(start, end) for start, end in intervals if start < stream.ended_at and stream.sent_at < end]
    pairs = itertools.product(overlapping, stream.get_waits() if overlapping else ())
    return max([0.0, *(min(interval[1], wait[1]) - max(interval[0], wait[0]) for interval, wait in pairs)])


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def _select_longer(intervals: Iterable[Interval], duration_s: float) -> list[Interval]:
    return [(start, end) for start, end in intervals if end - start > duration_s]
