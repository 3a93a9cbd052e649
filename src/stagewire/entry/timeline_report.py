"""Turns a stored timeline into the spans and the summary that the API, the event log and the trace exporter show."""

from collections.abc import Iterator

import msgspec

from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.timeline import Cause, Gap, TimedAttempt, Timeline, decode_timeline
from stagewire.transport.interface import Address, NodeId

MIN_SHARED_SLOWDOWN = 1.5  # Of the token time. From there on, the summary compares it with that of an idle pipeline.

_CAUSE_PHRASES = {
    "stage_unreachable": "stopped answering",
    "stage_failed": "could not compute",
    "stage_paused": "was paused or got no CPU time",
    "stage_draining": "was drained or replaced",
    "stage_slow": "was much slower than its peers",
    "link_blocked": "received nothing from the previous stage",
    "entry_paused": "was paused or got no CPU time",
    "entry_left": "was lost or drained, or the client left it",
    "other_prompts": "the pipeline also had other requests' prompts",
    "no_pipeline": "no pipeline could continue the request",
    # The reasons of an attempt, for a cause that names no node.
    "takeover": "another entry node took the request over",
    "silence": "the pipeline showed no progress",
    "drain": "a stage was draining",
    "rebalance": "another pipeline was much faster",
    "preempted": "the request had yielded its capacity to others",
    "attempt_failed": "a forward pass failed",
    "expired": "the entry node was silent",
}
_DEFAULT_PHRASE = "the pipeline was interrupted"


class Span(msgspec.Struct, omit_defaults=True):
    name: str  # admission, queue, prefill, replay, decode, failover or gap.
    start_s: float  # Since `created_at`.
    duration_s: float
    description: str
    pipeline: int | None = None
    epoch: int | None = None
    cause: str | None = None
    node_id: NodeId | None = None  # That `cause` refers to.
    address: Address | None = None
    stage: int | None = None


class TimelineReport(msgspec.Struct):
    summary: str
    duration_s: float
    recorded_s: float | None
    first_token_s: float | None
    longest_gap_s: float
    prompt_tokens: int
    cached_tokens: int
    failover_count: int
    trace_id: str | None
    spans: list[Span]  # By start. A gap overlaps the spans during which no token arrived.


def build_report(
    record: RequestRecord,
    data: bytes,
    token_count: int,
    cached_count: int,
    outcome: Outcome | None,
    unix_time: float = 0.0,
) -> TimelineReport | None:
    """`data` is an encoded timeline, which ends at `outcome`, or else at `unix_time`."""
    if (timeline := decode_timeline(data)) is None:
        return None
    end_s = max(0.0, (outcome.finished_at if outcome else unix_time) - record.created_at)
    prompt_count = record.count_prompt_tokens()
    prefill = f"prefill of {prompt_count} prompt tokens, {cached_count} of them cached"
    spans = list(_iterate_attempt_spans(timeline, prefill, end_s))
    gaps = [_describe_gap(gap, timeline) for gap in timeline.gaps]
    first_token_s = timeline.first_token_s
    return TimelineReport(
        _summarize_spans(timeline, spans, gaps, token_count, end_s),
        _round_time(end_s),
        None if timeline.recorded_s is None else _round_time(timeline.recorded_s),
        None if first_token_s is None else _round_time(first_token_s),
        _round_time(timeline.longest_gap_s),
        prompt_count,
        cached_count,
        max(0, len(timeline.attempts) - 1) + timeline.omitted_attempt_count,
        record.trace_id,
        sorted(spans + gaps, key=lambda span: span.start_s),
    )


def _iterate_attempt_spans(timeline: Timeline, prefill: str, end_s: float) -> Iterator[Span]:
    attempts = timeline.attempts
    if not attempts or attempts[0].reason != "takeover":
        description = "parsing, admission and any wait for a ready pipeline"
        if (outage := timeline.outage) is not None:
            description = "waiting while no pipeline was ready"
            if outage.stage is not None:
                description += f", because pipeline/{outage.pipeline}/stage/{outage.stage} was lost"
        yield _create_span("admission", 0.0, attempts[0].start_s if attempts else end_s, description, cause=outage)
    for index, attempt in enumerate(attempts):
        start_s, stop_s = attempt.start_s, attempts[index + 1].start_s if index + 1 < len(attempts) else end_s
        token_s = stop_s if attempt.first_token_s is None else attempt.first_token_s
        input_s, on_pipeline = min(start_s + attempt.queue_s, token_s), f"on pipeline {attempt.pipeline}"
        if index or attempt.reason == "takeover":
            cause = _get_attempt_cause(attempt)
            description = f"continued {on_pipeline}, because {_describe_cause(cause)}"
            yield _create_span("failover", start_s, start_s, description, attempt, cause)
        if attempt.queue_s:
            yield _create_span("queue", start_s, input_s, f"waiting behind other prompts {on_pipeline}", attempt)
        if timeline.first_token_s is not None and timeline.first_token_s < start_s:
            yield _create_span("replay", input_s, token_s, f"restoring its state {on_pipeline}", attempt)
        else:
            yield _create_span("prefill", input_s, token_s, f"{prefill}, {on_pipeline}", attempt)
        if attempt.first_token_s is not None:
            description = f"generating {on_pipeline}, whose stream count was {attempt.stream_count}"
            yield _create_span("decode", token_s, stop_s, description, attempt)


def _describe_gap(gap: Gap, timeline: Timeline) -> Span:
    """A failover within the gap explains it, unless only the gap's own cause names a node."""
    earlier = [attempt for attempt in timeline.attempts if attempt.start_s <= gap.start_s]
    within = [attempt for attempt in timeline.attempts if gap.start_s < attempt.start_s <= gap.end_s]
    attempt, cause = earlier[-1] if earlier else None, gap.cause
    if within and (within[0].cause or not (cause and cause.node_id)):
        cause = _get_attempt_cause(within[0])
    description = f"no token after token {gap.token_index}" if gap.token_index else "no progress"
    if cause is not None:
        conjunction = "while" if cause.code == "other_prompts" else "because"  # Nothing proves that they caused it.
        description += f", {conjunction} {_describe_cause(cause)}"
    return _create_span("gap", gap.start_s, gap.end_s, description, attempt, cause)


def _summarize_spans(timeline: Timeline, spans: list[Span], gaps: list[Span], token_count: int, end_s: float) -> str:
    """State the longest part of the wait for the first token, the longest gap, and the pace of the other tokens."""
    first_token_s, sentences = timeline.first_token_s, []
    decode_start_s = _round_time(end_s if first_token_s is None else first_token_s)
    waits = [
        item for item in spans if item.name in ("admission", "queue", "prefill") and item.start_s <= decode_start_s
    ]
    if waits and (first_token_s is not None or not token_count):
        longest = max(waits, key=lambda span: span.duration_s)
        opening = "No token after" if first_token_s is None else "First token after"
        wait = format_duration(decode_start_s)
        sentences.append(f"{opening} {wait}, with {format_duration(longest.duration_s)} for {longest.description}.")
    if longest_gap := max(gaps, key=lambda span: span.duration_s, default=None):
        sentences.append(f"For {format_duration(longest_gap.duration_s)} there was {longest_gap.description}.")
    failover = next((span for span in spans if span.name == "failover"), None)
    if failover and not (longest_gap and longest_gap.cause == failover.cause):
        sentences.append(f"It {failover.description}.")
    if first_token_s is not None and token_count > 1 and timeline.attempts:
        gap_s = sum(gap.duration_s for gap in timeline.gaps if gap.token_index) + timeline.omitted_gap_s
        token_s, attempt = max(0.0, end_s - first_token_s - gap_s) / (token_count - 1), timeline.attempts[-1]
        sentence = f"{'Other' if gaps else 'Later'} tokens took {format_duration(token_s)} each"
        if timeline.slow_stage is not None:
            sentence += f", because {_describe_cause(timeline.slow_stage)}"
        elif token_s > MIN_SHARED_SLOWDOWN * attempt.idle_token_s:
            sentence += f", against {format_duration(attempt.idle_token_s)} on an idle pipeline"
        sentences.append(f"{sentence}.")
    return " ".join(sentences)


def _get_attempt_cause(attempt: TimedAttempt) -> Cause:
    return attempt.cause or Cause(attempt.reason)


def _describe_cause(cause: Cause) -> str:
    phrase = _CAUSE_PHRASES.get(cause.code, _DEFAULT_PHRASE)
    if cause.node_id is None:
        return phrase
    name = "the entry node" if cause.stage is None else f"pipeline/{cause.pipeline}/stage/{cause.stage}"
    return f"{name}{f' at {cause.address}' if cause.address else ''} (node {cause.node_id}) {phrase}"


def _create_span(
    name: str,
    start_s: float,
    end_s: float,
    description: str,
    attempt: TimedAttempt | None = None,
    cause: Cause | None = None,
) -> Span:
    span = Span(name, _round_time(start_s), _round_time(end_s - start_s), description)
    if attempt is not None:
        span.pipeline, span.epoch = attempt.pipeline, attempt.epoch
    if cause is not None:
        span.cause, span.node_id, span.address, span.stage = cause.code, cause.node_id, cause.address, cause.stage
    return span


def format_duration(duration_s: float) -> str:
    return f"{1000 * max(0.0, duration_s):.0f} ms" if duration_s < 1 else f"{duration_s:.1f} s"


def _round_time(time_s: float) -> float:
    """Two entry nodes' clocks may disagree, so a time may seem negative."""
    return round(max(0.0, time_s), 4)
