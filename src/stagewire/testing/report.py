"""Compute the figures of a run from its history and, where available, the nodes' event logs."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from stagewire.launcher.event_logs import Event, select_events
from stagewire.testing.attribution import FaultAttribution, Touch
from stagewire.testing.cache_reuse import compute_hit_share, count_reusable_positions
from stagewire.testing.history import FaultRecord, History, StreamRecord
from stagewire.testing.roofline import compute_bounds

# Faults that leave a node running and reachable, so that a declaration of its death is false.
_SURVIVABLE_FAULT_KINDS = (
    "delay",
    "cpu-saturation",
    "tcp-block",
    "large-packet-loss",
    "forward-error",
    "forward-hang",
    "slow",
    "stutter",
)
_MAX_SUSPICION_S = 30.0
RECOVERY_S = 5.0


class Distribution(msgspec.Struct):
    """Percentiles by nearest rank, in milliseconds. JSON has null for an infinite value."""

    count: int
    mean_ms: float
    p50_ms: float
    p90_ms: float
    p99_ms: float
    max_ms: float


class FaultSummary(msgspec.Struct):
    fault_count: int
    touched_count: int
    rewired_count: int  # Touched streams whose own wiring was intact, but was replaced, for example by a joiner.
    failed_count: int
    # Each touched stream's longest wait between two tokens, during the fault and its recovery. Infinite if it failed.
    gap: Distribution | None
    time_to_first_token: Distribution | None  # Of the streams that were touched before their first token.
    # Tokens in the second `RECOVERY_S` after a fault, divided by those in the last before it. The mean over faults.
    recovered_rate_share: float | None


class EventSummary(msgspec.Struct):
    attempts_by_reason: dict[str, int]
    rejected_activations: dict[str, int]
    rewiring_count: int
    false_death_count: int
    death_detection: Distribution | None  # From a fault to the first declaration of its node's death.
    extra_work_share: float | None  # Positions processed beyond those that the completed streams needed.


class Report(msgspec.Struct, kw_only=True):
    workload: str
    window_s: float  # After the warm-up, while every client machine was sending.
    outcomes: dict[str, int]
    error_codes: dict[str, int]
    rejected_share: float  # Of the requests sent in the window.
    time_to_rejection: Distribution | None
    cached_share: float
    cache_hit_share: float | None  # Of the prompt positions that an earlier request had already computed.
    tokens_per_s: float
    accepted_per_s: float
    overall_time_to_first_token: Distribution | None  # Infinite for an accepted stream that got no token.
    later_turn_first_token: Distribution | None  # The same, for the prompts that continue a conversation.
    time_to_first_token: Distribution | None  # This and the next three cover streams that no fault touched.
    token_time: Distribution | None  # The mean gap of each stream.
    token_gap: Distribution | None
    longest_gap: Distribution | None  # Of each stream.
    faults: dict[str, FaultSummary]
    other_gap: Distribution | None  # Each touched stream's longest gap that counts under no fault.
    ready_pipelines: float
    bounds_tokens_per_s: dict[str, float]
    binding_bound: str | None
    roofline_share: float | None
    cpu_us_per_hop: float | None
    max_stage_rss_mib: float | None
    max_entry_rss_mib: float | None
    max_worker_utilization: float
    events: EventSummary | None


def summarize_durations(durations_s: Iterable[float]) -> Distribution | None:
    values = np.sort(np.fromiter(durations_s, float)) * 1000
    if not len(values):
        return None
    ranked = (float(values[math.ceil(percent * len(values) / 100) - 1]) for percent in (50, 90, 99, 100))
    return Distribution(len(values), float(values.mean()), *ranked)


def summarize_first_tokens(streams: Iterable[StreamRecord]) -> Distribution | None:
    return summarize_durations(
        stream.token_times[0] - stream.sent_at if stream.token_times else math.inf
        for stream in streams
        if stream.accepted_at is not None
    )


def get_steady_window(history: History) -> tuple[float, float]:
    """Return the interval in which every load generator was warm and sending, or else the whole run."""
    start = max([*(run.time + run.warmup_s for run in history.starts), *(run.warmed_up_at for run in history.ends)])
    last_time = max((stream.ended_at for stream in history.streams), default=start + 1)
    end = min((run.time for run in history.ends), default=last_time)
    return (start, end) if start < end else (history.starts[0].time, last_time)


def build_report(history: History, events: Sequence[Event] = ()) -> Report:
    start, end = get_steady_window(history)
    streams = history.accepted_streams
    attribution = FaultAttribution(history, events)
    touched = attribution.find_touches()
    touched_ids = {stream.request_id for stream, _ in touched}
    untouched = [stream for stream in streams if stream.request_id not in touched_ids and stream.token_times]
    gap_arrays = [gaps for stream in untouched if len(gaps := _select_gaps(stream, start, end))]
    sent = [stream for stream in history.streams if start <= stream.sent_at < end]
    rejected = [stream for stream in sent if stream.accepted_at is None]
    completed = [stream for stream in streams if stream.outcome == "completed"]
    reusable_counts = count_reusable_positions(streams)
    token_count = sum(len(_select_times(stream, start, end)) for stream in streams)
    prefilled = [stream for stream in streams if stream.token_times and start <= stream.token_times[0] < end]
    prefill_count = _count_prefill_positions(prefilled, reusable_counts)
    ready_counts = [sample.ready_count for sample in history.cluster_samples if start <= sample.time < end]
    ready_pipelines = float(np.mean(ready_counts)) if ready_counts else 0.0
    bounds = {}
    if token_count and ready_pipelines:
        # A pipeline that becomes unready with no fault is a loss, and must not lower the roofline.
        pipeline_count = ready_pipelines if history.faults else max(ready_counts)
        stream_count = sum(run.workload.stream_count or 0 for run in history.starts)
        hardware = history.starts[0].hardware
        bounds = compute_bounds(history.config, hardware, pipeline_count, stream_count, prefill_count / token_count)
    hop_count = (token_count + prefill_count) * history.config.model.stage_count
    samples = history.resource_samples
    return Report(
        workload=history.starts[0].workload.name,
        window_s=end - start,
        outcomes=dict(Counter(map(_describe_outcome, history.streams))),
        error_codes=dict(Counter(stream.error_code for stream in history.streams if stream.error_code)),
        rejected_share=len(rejected) / max(1, len(sent)),
        time_to_rejection=summarize_durations(stream.ended_at - stream.sent_at for stream in rejected),
        cached_share=sum(item.cached_tokens for item in completed)
        / max(1, sum(item.prompt_tokens for item in completed)),
        cache_hit_share=compute_hit_share(completed, reusable_counts),
        tokens_per_s=token_count / (end - start),
        accepted_per_s=sum(start <= (stream.accepted_at or 0) < end for stream in streams) / (end - start),
        overall_time_to_first_token=summarize_first_tokens(sent),
        later_turn_first_token=summarize_first_tokens(
            stream
            for stream in sent
            if any(item.get("role") == "assistant" for item in stream.body.get("messages", ()))
        ),
        time_to_first_token=summarize_durations(
            stream.token_times[0] - stream.sent_at for stream in untouched if start <= stream.sent_at < end
        ),
        token_time=summarize_durations(gaps.mean() for gaps in gap_arrays),
        token_gap=summarize_durations(np.concatenate([np.empty(0), *gap_arrays])),
        longest_gap=summarize_durations(gaps.max() for gaps in gap_arrays),
        faults=_summarize_faults(history, touched),
        other_gap=summarize_durations(max(other_gaps) for item in touched if (other_gaps := _select_other_gaps(*item))),
        ready_pipelines=ready_pipelines,
        bounds_tokens_per_s=bounds,
        binding_bound=min(bounds, key=bounds.__getitem__, default=None),
        roofline_share=token_count / (end - start) / min(bounds.values()) if bounds else None,
        cpu_us_per_hop=1e6 * _get_cpu_seconds(history, start, end) / hop_count if samples and hop_count else None,
        max_stage_rss_mib=max((sample.max_stage_rss_bytes / 2**20 for sample in samples), default=None),
        max_entry_rss_mib=max((sample.max_entry_rss_bytes / 2**20 for sample in samples), default=None),
        max_worker_utilization=max((run.max_worker_utilization for run in history.ends), default=0.0),
        events=_summarize_events(history, events, attribution) if events else None,
    )


def _describe_outcome(stream: StreamRecord) -> str:
    return "cancelled" if stream.is_successful and stream.outcome == "failed" else stream.outcome


def _select_times(stream: StreamRecord, start: float, end: float) -> list[float]:
    return [time for time in stream.token_times if start <= time < end]


def _select_gaps(stream: StreamRecord, start: float, end: float) -> NDArray[np.float64]:
    """Return the gaps that begin in the window, wherever they end."""
    times = np.array(stream.token_times)
    gaps: NDArray[np.float64] = np.diff(times)[(start <= times[:-1]) & (times[:-1] < end)]
    return gaps


def _count_prefill_positions(streams: Iterable[StreamRecord], reusable_counts: Mapping[str | None, int]) -> int:
    """The last prompt position produces the first token, and is counted with the tokens.

    Only a completed stream reports its cached positions. For any other, all that are reusable are taken as cached.
    """
    total_count = 0
    for stream in streams:
        cached_count = stream.cached_tokens if stream.outcome == "completed" else reusable_counts[stream.request_id]
        total_count += max(0, stream.prompt_tokens - cached_count - 1)
    return total_count


def _get_cpu_seconds(history: History, start: float, end: float) -> float:
    samples = history.resource_samples
    first, last = np.interp([start, end], [item.time for item in samples], [item.cpu_seconds for item in samples])
    return float(last - first)


def _summarize_faults(history: History, touched: Sequence[tuple[StreamRecord, list[Touch]]]) -> dict[str, FaultSummary]:
    summaries = {}
    token_times = np.sort(np.concatenate([np.empty(0), *(stream.token_times for stream in history.streams)]))
    for kind, fault_count in sorted(Counter(fault.kind for fault in history.faults).items()):
        fault_times = [fault.time for fault in history.faults if fault.kind == kind]
        gaps, first_token_times = [], []
        touched_count = rewired_count = failed_count = 0
        for stream, touches in touched:
            if not (own_touches := [touch for touch in touches if touch.fault.kind == kind]):
                continue
            touched_count += 1
            rewired_count += any(touch.is_rewiring for touch in own_touches)
            if not stream.is_successful:
                failed_count += 1
                gaps.append(math.inf)
                continue
            if own_gaps := _select_gaps_of_kind(stream, touches, kind):
                gaps.append(max(own_gaps))
            if stream.token_times and own_touches[0].time < stream.token_times[0]:
                first_token_times.append(stream.token_times[0] - stream.sent_at)
        summaries[kind] = FaultSummary(
            fault_count,
            touched_count,
            rewired_count,
            failed_count,
            summarize_durations(gaps),
            summarize_durations(first_token_times),
            _compute_recovered_rate(token_times, fault_times, get_steady_window(history)[1]),
        )
    return summaries


def _compute_recovered_rate(token_times: NDArray[np.float64], fault_times: Sequence[float], end: float) -> float | None:
    shares = []
    for fault_time in fault_times:
        before, _, after = np.diff(np.searchsorted(token_times, fault_time + RECOVERY_S * np.arange(-1, 3)))
        if before and fault_time + 2 * RECOVERY_S <= end:
            shares.append(after / before)
    return float(np.mean(shares)) if shares else None


def _list_fault_periods(touches: Sequence[Touch]) -> list[tuple[float, float]]:
    """A touch lasts until `RECOVERY_S` after its fault has ended, or until the next touch."""
    next_times = [*(touch.time for touch in touches[1:]), math.inf]
    return [
        (touch.time, min(max(touch.ended_at, touch.fault.ended_at or 0.0) + RECOVERY_S, next_time))
        for touch, next_time in zip(touches, next_times, strict=True)
    ]


def _select_gaps_of_kind(stream: StreamRecord, touches: Sequence[Touch], kind: str) -> list[float]:
    """Return the gaps that overlap the periods of the touches of `kind`.

    A gap that spans two touches counts whole under both, unless the stream had already recovered from the first. Then
    the first is charged only the part before the second.
    """
    next_times = [*(touch.time for touch in touches[1:]), math.inf]
    return [
        (min(later, next_time) if earlier > touch.ended_at else later) - earlier
        for touch, (start, end), next_time in zip(touches, _list_fault_periods(touches), next_times, strict=True)
        if touch.fault.kind == kind
        for earlier, later in itertools.pairwise(stream.token_times)
        if start < later and earlier < end
    ]


def _select_other_gaps(stream: StreamRecord, touches: Sequence[Touch]) -> list[float]:
    periods = _list_fault_periods(touches)
    return [
        later - earlier
        for earlier, later in itertools.pairwise(stream.token_times)
        if not any(start < later and earlier < end for start, end in periods)
    ]


def _summarize_events(history: History, events: Sequence[Event], attribution: FaultAttribution) -> EventSummary:
    start, end = history.starts[0].time, max((stream.ended_at for stream in history.streams), default=0.0)
    during_run = [event for event in events if start <= event["time"] <= end]
    rejections: Counter[str] = Counter()
    for event in select_events(during_run, "activation_rejected"):
        rejections[event["reason"]] += event["count"]
    detection_times, false_death_count = _classify_deaths(history.faults, during_run, attribution)
    return EventSummary(
        attempts_by_reason=dict(Counter(event["reason"] for event in select_events(during_run, "attempt_started"))),
        rejected_activations=dict(rejections),
        rewiring_count=len({(item["pipeline"], item["epoch"]) for item in select_events(during_run, "epoch_started")}),
        false_death_count=false_death_count,
        death_detection=summarize_durations(detection_times),
        extra_work_share=_compute_extra_work(history, events),
    )


def _classify_deaths(
    faults: Sequence[FaultRecord], events: Sequence[Event], attribution: FaultAttribution
) -> tuple[list[float], int]:
    """Return the detection time of each death that a fault explains, and the number of other members declared dead."""
    faults_by_node = defaultdict(list)
    for fault in faults:
        if fault.kind not in _SURVIVABLE_FAULT_KINDS:
            for node_id in attribution.resolve_node_ids(fault):
                faults_by_node[node_id].append(fault)

    def find_fault(node_id: str, time: float) -> FaultRecord | None:
        recent = reversed(faults_by_node[node_id])
        return next((item for item in recent if item.time <= time <= (item.ended_at or time) + _MAX_SUSPICION_S), None)

    detection_times: dict[tuple[str, float], float] = {}
    false_deaths = set()
    for event in select_events(events, "member_dead"):
        if cause := find_fault(event["member_id"], event["time"]):
            detection_times.setdefault((event["member_id"], cause.time), event["time"] - cause.time)
        elif not find_fault(event["node_id"], event["time"]):  # A partitioned observer is right from its side.
            false_deaths.add(event["member_id"])
    return list(detection_times.values()), len(false_deaths)


def _compute_extra_work(history: History, events: Sequence[Event]) -> float | None:
    """Return None if the logs also cover other requests. A killed stage's last second is missing from them."""
    streams = history.accepted_streams
    request_ids = {stream.request_id for stream in streams}
    if any(event["request_id"] not in request_ids for event in select_events(events, "attempt_started")):
        return None
    processed_counts = {
        (event["node_id"], event["pipeline"], event["epoch"]): event["processed_count"]
        for event in select_events(events, "epoch_progress", "epoch_ended")
    }
    position_count = _count_prefill_positions(streams, count_reusable_positions(streams))
    position_count += sum(len(stream.texts) for stream in streams)
    if not position_count or not processed_counts:
        return None
    return float(sum(processed_counts.values()) / (position_count * history.config.model.stage_count) - 1)
