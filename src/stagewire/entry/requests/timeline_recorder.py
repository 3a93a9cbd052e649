"""Records the timeline of one request on the node that drives it. An ordinary token costs one comparison."""

from collections.abc import Callable

from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.timeline_causes import (
    Ring,
    explains_gap,
    find_failover_cause,
    find_outage_cause,
    find_paused_stage,
    find_slow_stage,
)
from stagewire.entry.scheduler.stream import Attempt, AttemptReason
from stagewire.entry.timeline import Cause, Gap, TimedAttempt, Timeline, decode_timeline, encode_timeline
from stagewire.membership import Membership
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, remove_queueing
from stagewire.pipeline.summary import PipelineSummary

GAP_FACTOR = 2  # A wait is a gap if it exceeds this many token times by `NOTICEABLE_DELAY_S`.
# The evidence for a cause arrives after its effect: with the next status, or once membership suspects the node.
GAP_EVIDENCE_TIMEOUT_S = 2.0
FAILOVER_EVIDENCE_TIMEOUT_S = 10.0


class TimelineRecorder:
    """The driver calls `record_token` only for a token that arrives over `max_wait_s` after `token_at`."""

    def __init__(self, membership: Membership, record: RequestRecord, inherited: bytes) -> None:
        self._membership, self._clock = membership, membership.environment.clock
        self.token_at = self._clock.now()
        self.max_wait_s = -1.0
        self._origin = self.token_at - (self._clock.get_unix_time() - record.created_at)  # `created_at` on `_clock`.
        self._timeline = decode_timeline(inherited) or Timeline()
        self._encoded = b""  # Empty after a change.
        self._attempt: Attempt | None = None
        self._ring: Ring | None = None
        self._late_s = 0.0  # This node's total lateness at the last `update_timeline`.
        self._searches: list[tuple[float, Callable[[], bool]]] = []  # For causes: the deadline, and one try.

    def record_acceptance(self) -> None:
        self._timeline.recorded_s, self._encoded = self._get_offset_s(self._clock.now()), b""

    def record_outage(self, describe_pipelines: Callable[[], list[PipelineSummary]]) -> None:
        """Call it if no pipeline takes the request at once."""
        if not self._timeline.attempts and self._timeline.outage is None:
            self._timeline.outage, self._encoded = find_outage_cause(self._membership, describe_pipelines()), b""

    def record_takeover(self, silence_s: float, later_count: int) -> None:
        """`silence_s` is the time since the previous driver's last reported token. It had `later_count` more."""
        attempts = self._timeline.attempts
        self.token_at -= max(0.0, silence_s - (later_count * attempts[-1].idle_token_s if attempts else 0.0))

    def record_attempt(self, attempt: Attempt) -> None:
        if attempt is self._attempt:
            return
        self._copy_queue_time()
        view, local, attempts = attempt.view, self._membership.local_record, self._timeline.attempts
        timed = TimedAttempt(
            self._get_offset_s(attempt.opened_at),
            attempt.reason.value,
            view.status.pipeline,
            view.status.epoch,
            local.node_id,
            local.qualified_address,
            view.sequence_count,
            remove_queueing(view.status.cost).predict_round_trip(),
        )
        if attempts and attempts[-1].entry_id != local.node_id:
            timed.reason, timed.cause = (
                "takeover",
                Cause("entry_left", attempts[-1].entry_id, attempts[-1].entry_address),
            )
        elif (ring := self._ring) is not None:
            reason = attempt.reason

            def search_cause() -> bool:
                timed.cause = find_failover_cause(self._membership, ring, reason)
                return timed.cause is not None

            self._start_search(search_cause, FAILOVER_EVIDENCE_TIMEOUT_S)
        if self._attempt is None:
            self._late_s = view.index.late_s
        self._attempt, self._ring = attempt, Ring(view, view.status.pipeline, view.status.epoch, view.location)
        self._timeline.add_attempt(timed)
        self.max_wait_s, self._encoded = -1.0, b""

    def record_token(self, index: int, now: float) -> bool:
        """Return whether the token ends the longest gap so far."""
        timeline, longest_gap_s = self._timeline, self._timeline.longest_gap_s
        if index:
            self._record_wait(index, now)
        else:
            timeline.first_token_s = self._get_offset_s(now)
        if self._attempt is not None and timeline.attempts[-1].first_token_s is None:
            self._copy_queue_time()
            timeline.attempts[-1].first_token_s = self._get_offset_s(now)
            self._continue_searches(now)
        self.max_wait_s, self._encoded = min(timeline.longest_gap_s, self._get_min_gap_s()), b""
        return timeline.longest_gap_s > max(longest_gap_s, self._get_min_gap_s())

    def record_adoption(self, index: int) -> None:
        """The tokens from `index` on have come from another driver or from the client."""
        self.record_token(index, now := self._clock.now())
        self.token_at = now

    def update_timeline(self, token_count: int) -> None:
        """Call it periodically. It adds the wait for the next token, and the causes that have become known."""
        now = self._clock.now()
        if not token_count and self._get_interruption() is None:  # Prefill is no gap.
            self.token_at = now
        elif now - self.token_at > self._get_min_gap_s():
            self._record_wait(token_count, now)
        self._copy_queue_time()
        self._continue_searches(now)
        if self._ring is not None:
            self._late_s = self._ring.view.index.late_s

    def finish_timeline(self, token_count: int, *, is_completed: bool) -> None:
        if is_completed:  # No token was awaited, although a takeover may follow the last one by seconds.
            self.token_at = self._clock.now()
        self.update_timeline(token_count)
        if self._ring is not None:
            self._timeline.slow_stage, self._encoded = find_slow_stage(self._membership, self._ring), b""

    def release_attempt(self) -> None:
        """The attempt refers to its stream, which holds the prompt."""
        self._attempt, self._searches = None, []

    def encode_timeline(self) -> bytes:
        self._encoded = self._encoded or encode_timeline(self._timeline)
        return self._encoded

    def _record_wait(self, index: int, now: float) -> None:
        timeline, gaps = self._timeline, self._timeline.gaps
        if gaps and gaps[-1].token_index == index:  # `update_timeline` has added it, here or on the previous driver.
            wait_s = gaps[-1].duration_s = max(gaps[-1].duration_s, self._get_offset_s(now) - gaps[-1].start_s)
            self._explain_gap(gaps[-1])
        elif (wait_s := now - self.token_at) > self._get_min_gap_s():
            timeline.add_gap(Gap(self._get_offset_s(self.token_at), wait_s, index))
            self._explain_gap(gaps[-1])
        timeline.longest_gap_s, self._encoded = max(timeline.longest_gap_s, wait_s), b""

    def _explain_gap(self, gap: Gap) -> None:
        if (ring := self._ring) is None or (gap.cause and gap.cause.node_id):
            return
        late_s, local = self._late_s, self._membership.local_record
        if ring.view.status.is_ready and ring.view.status.prefills:
            gap.cause = Cause("other_prompts")

        def search_cause() -> bool:
            cause = find_paused_stage(self._membership, ring, gap.duration_s)
            if explains_gap(ring.view.index.late_s - late_s, gap.duration_s):
                cause = Cause("entry_paused", local.node_id, local.qualified_address)
            elif gap is self._timeline.gaps[-1] and (reason := self._get_interruption()):
                cause = find_failover_cause(self._membership, ring, reason)
                gap.cause = Cause("no_pipeline")
            gap.cause = cause or gap.cause
            return cause is not None

        self._start_search(search_cause, GAP_EVIDENCE_TIMEOUT_S)

    def _get_interruption(self) -> AttemptReason | None:
        """Return why the latest attempt ended, while the request waits for another."""
        stream = self._attempt and self._attempt.stream
        return stream.reason if stream and stream.attempt is None and not stream.is_stopped else None

    def _start_search(self, search_cause: Callable[[], bool], timeout_s: float) -> None:
        if not search_cause():
            self._searches.append((self._clock.now() + timeout_s, search_cause))

    def _continue_searches(self, now: float) -> None:
        if self._searches:
            self._searches = [item for item in self._searches if not item[1]() and now < item[0]]
            self._encoded = b""

    def _copy_queue_time(self) -> None:
        if self._attempt is not None and self._timeline.attempts[-1].queue_s != self._attempt.queued_s:
            self._timeline.attempts[-1].queue_s, self._encoded = self._attempt.queued_s, b""

    def _get_min_gap_s(self) -> float:
        return NOTICEABLE_DELAY_S + (GAP_FACTOR * self._ring.view.token_time_s if self._ring else 0.0)

    def _get_offset_s(self, time: float) -> float:
        return time - self._origin
