"""One verdict for each of the five promises. A promise passes only if the run exercised it."""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from stagewire.launcher.event_logs import Event, select_events
from stagewire.testing import checks
from stagewire.testing.attribution import FaultAttribution, list_url_labels
from stagewire.testing.checks import Interval, merge_intervals
from stagewire.testing.history import UNAVAILABLE_STATUS, History, StreamRecord
from stagewire.testing.reference_comparison import compare_streams

MAX_SAMPLE_SPACING_S = 2.0  # Nothing is assumed about a longer time between two cluster samples.
_PARTITION_KINDS = ("partition", "pipeline-partition", "random-partition")
FAULT_PROMISES = ("refusal", "resume")  # Only a run with faults can exercise these.


class PromiseResult(msgspec.Struct):
    promise: str
    status: Literal["pass", "fail", "untested"]
    evidence: str
    violations: list[str]


def verify_promises(
    history: History,
    events: Sequence[Event],
    *,
    clock_skew_s: float = 0.0,
    mismatches: Iterable[str | None] | None = None,
) -> list[PromiseResult]:
    """`mismatches` is the result of `compare_streams` for the accepted streams, which is computed by default."""
    differences = list(compare_streams(history.accepted_streams, history.config) if mismatches is None else mismatches)
    outages = _find_sampled_intervals(history, is_ready=False)
    # A run without a fault list may still have faults, which only the nodes' logs and the cluster samples show.
    deaths = [(event["time"] - checks.MAX_STALL_S, event["time"]) for event in select_events(events, "member_dead")]
    faulty = _list_fault_intervals(history) if _has_fault_list(history) else merge_intervals([*outages, *deaths])
    return [
        _verify_durability(history, events, faulty),
        _verify_output(history, differences),
        _verify_epochs(history, events, clock_skew_s),
        _verify_refusal(history, outages, faulty, differences),
        _verify_resume(history, events, outages),
    ]


def is_verified(verdicts: Iterable[PromiseResult], *, is_strict: bool = False) -> bool:
    """Whether every promise passed. Unless `is_strict`, those that need a fault may be untested."""
    return all(
        verdict.status == "pass"
        or (verdict.status == "untested" and verdict.promise in FAULT_PROMISES and not is_strict)
        for verdict in verdicts
    )


def _create_result(promise: str, violations: list[str], is_exercised: bool, evidence: str) -> PromiseResult:
    return PromiseResult(
        promise, "fail" if violations else "pass" if is_exercised else "untested", evidence, violations
    )


def _verify_durability(history: History, events: Sequence[Event], faulty: Sequence[Interval]) -> PromiseResult:
    streams = history.accepted_streams
    lookup_count = sum(stream.recorded_on is not None for stream in streams)
    failed_count = sum(stream.outcome == "failed" for stream in streams)
    evidence = f"{len(streams)} accepted, {failed_count} explicit errors, copies counted for {lookup_count}"
    if deleted_count := sum(stream.is_deleted for stream in streams):
        evidence += f", {deleted_count} deleted"
    if not history.is_complete:
        evidence += "; the history lacks some of the requests that were sent"
    violations = [
        *checks.find_durability_violations(streams),
        *checks.find_outcome_violations(streams, faulty),
        *checks.find_repeated_runs(streams, events, history.faults),
    ]
    if unavailable_streams := [stream for stream in streams if stream.final_status == UNAVAILABLE_STATUS]:
        evidence += f"; no entry node could report {len(unavailable_streams)} of them at the end"
        violations += checks.find_unavailable_requests(unavailable_streams, faulty)
    is_exercised = history.is_complete and 0 < lookup_count == len(streams) and not unavailable_streams
    return _create_result("durability", violations, is_exercised, evidence)


def _verify_output(history: History, differences: Sequence[str | None]) -> PromiseResult:
    streams = history.accepted_streams
    token_count = sum(len(stream.texts) for stream in streams)
    violations = [
        *checks.find_order_violations(streams),
        *checks.find_mismatch_errors(streams),
        *filter(None, differences),
    ]
    evidence = f"{token_count} tokens in {len(streams)} streams compared with the reference"
    return _create_result("output", violations, token_count > 0, evidence)


def _verify_epochs(history: History, events: Sequence[Event], clock_skew_s: float) -> PromiseResult:
    request_ids = {stream.request_id for stream in history.accepted_streams}
    attempts = [event for event in select_events(events, "attempt_started") if event["request_id"] in request_ids]
    used_epochs = {(attempt["pipeline"], attempt["epoch"]) for attempt in attempts}
    active_indexes = {
        report["stage"]
        for report in select_events(events, "epoch_progress", "epoch_ended")
        if report["processed_count"] and (report["pipeline"], report["epoch"]) in used_epochs
    }
    starts = select_events(events, "epoch_started")
    epochs = {(start["pipeline"], start["epoch"]) for start in starts}
    evidence = f"{len(epochs)} epochs, {len(epochs) - len({pipeline for pipeline, _ in epochs})} of them superseded"
    if unlogged := {member for start in starts for member in start["members"]} - {event["node_id"] for event in events}:
        evidence += f"; {len(unlogged)} of their members have no log and were not checked"
    if missing_indexes := sorted(set(range(history.config.model.stage_count)) - active_indexes):
        evidence = f"no event log shows this history's requests at stage indexes {missing_indexes}"
    return _create_result("epochs", checks.find_epoch_violations(events, clock_skew_s), not missing_indexes, evidence)


def _verify_refusal(
    history: History, outages: Sequence[Interval], faulty: Sequence[Interval], differences: Sequence[str | None]
) -> PromiseResult:
    streams = history.accepted_streams
    timeout_s = history.config.entry.stall_timeout_s
    violations = checks.find_refusal_violations(streams, outages, timeout_s)
    violations += checks.find_unexplained_refusals(streams, faulty)
    violations += checks.find_deferred_refusals(streams, outages, timeout_s)
    paused_differences = [
        difference
        for stream, difference in zip(streams, differences, strict=True)
        if stream.error_code == "stage_unavailable" or checks.get_longest_wait(stream, outages)
    ]
    violations += filter(None, paused_differences)
    refused_count = sum(stream.error_code == "stage_unavailable" for stream in streams)
    evidence = (
        f"{len(paused_differences)} streams paused with no pipeline, {refused_count} refused after {timeout_s:g} s"
    )
    return _create_result("refusal", violations, refused_count > 0, evidence)


def _verify_resume(history: History, events: Sequence[Event], outages: Sequence[Interval]) -> PromiseResult:
    streams = history.accepted_streams
    attribution = FaultAttribution(history, events)
    touched_ids = {
        stream.request_id for fault in history.faults for stream, _ in attribution.find_touched_streams(fault)
    }
    resumed = [
        stream
        for stream in streams
        if stream.outcome == "completed"
        and (stream.request_id in touched_ids or checks.get_longest_wait(stream, outages))
    ]
    available = merge_intervals(_find_sampled_intervals(history, is_ready=True) + _find_fault_free_intervals(history))
    longest_s = max((checks.get_longest_wait(stream, available) for stream in resumed), default=0.0)
    evidence = f"{len(resumed)} interrupted streams resumed"
    if resumed:
        evidence += f", after at most {longest_s:.2f} s with all stages reachable"
    violations = [
        violation
        for stream in streams
        for violation in checks.find_resume_violations([stream], _select_reachable(history, stream, available))
    ]
    return _create_result("resume", violations, bool(resumed and available), evidence)


def _select_reachable(history: History, stream: StreamRecord, available: Sequence[Interval]) -> Sequence[Interval]:
    """A request that was accepted inside a partition has no copy outside it, where the sampled pipeline may be."""
    for fault, connection in itertools.product(history.faults, stream.connections[:1]):
        healed_at = fault.ended_at or math.inf
        is_inside = fault.kind in _PARTITION_KINDS and not list_url_labels(connection.url).isdisjoint(fault.nodes)
        if is_inside and fault.time < stream.sent_at < healed_at:
            return [(max(start, healed_at), end) for start, end in available if end > healed_at]
    return available


def _find_sampled_intervals(history: History, *, is_ready: bool) -> list[Interval]:
    return merge_intervals(
        (first.time, second.time)
        for first, second in itertools.pairwise(history.cluster_samples)
        if bool(first.ready_count) == bool(second.ready_count) == is_ready
        and second.time - first.time <= MAX_SAMPLE_SPACING_S
    )


def _has_fault_list(history: History) -> bool:
    return bool(history.faults) or all(start.is_fault_list_complete for start in history.starts)


def _list_fault_intervals(history: History) -> list[Interval]:
    return merge_intervals(fault.interval for fault in history.faults)


def _find_fault_free_intervals(history: History) -> list[Interval]:
    """Return when the injector, and not the cluster's own view, says that every node was alive and reachable."""
    if not _has_fault_list(history):
        return []
    bounds = [-math.inf, *itertools.chain.from_iterable(_list_fault_intervals(history)), math.inf]
    return [(start, end) for start, end in zip(bounds[::2], bounds[1::2], strict=True) if start < end]
