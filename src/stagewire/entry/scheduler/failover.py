"""Gives each stream an attempt, and a hedge while its pipeline is silent (I8, S6)."""

import math
from collections.abc import Iterable

from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.estimate import estimate_next_token
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.reasons import AttemptReason
from stagewire.entry.scheduler.router import Router, is_much_slower
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.pipeline.messages import MAX_SEQUENCE_POSITIONS
from stagewire.transport.interface import Clock

HEDGE_BURST = 3  # For each stream: its pipeline and both standbys can fail together.
HEDGES_PER_TOKEN = 1 / 200  # A hedge that fails costs a few tokens' work, so hedges add at most 2%.
OVERDUE_TOKEN_FACTOR = 3 / 2  # Of the token time without prefill.
MIN_EVIDENCE_S = 1.0  # For which a pipeline is much slower before a move, to outlast noise.
MIN_DEFERRAL_S = 0.5  # For each rank, in which the other entry nodes open their attempts.
MAX_DEFERRAL_S = 2.0  # For each rank, while those attempts have no token.


def _must_defer_attempt(stream: Stream, view: PipelineView, now: float) -> bool:
    """After an outage, requests start in the order of their crashes, so that most get a token before the next one.

    At an equal count a stream precedes a prompt, because the stages have already computed earlier positions of it.
    """
    if not (crash_count := stream.history.stage_crash_count):
        return False
    rank = 2 * crash_count - 1 - stream.is_replay
    return now - view.ready_since < rank * (MAX_DEFERRAL_S if view.status.prefills else MIN_DEFERRAL_S)


class FailoverPolicy:
    def __init__(self, router: Router, table: AttemptTable, clock: Clock) -> None:
        self._router = router
        self._table = table
        self._clock = clock

    def route_stream(self, stream: Stream, target: PipelineView | None = None) -> None:
        """Give `stream` an attempt if it has none and a pipeline is usable."""
        if stream.attempt or stream.is_stopped or stream.is_parked or stream.is_reserving:
            return
        if stream.hedge is not None:
            self._table.promote_attempt(stream.hedge)
            return
        views = [] if stream.history.is_suspended else self._router.list_alternatives(stream)
        now = self._clock.now()
        stream.history.is_deferred = bool(views) and all(_must_defer_attempt(stream, view, now) for view in views)
        if stream.history.is_deferred:
            return
        view = target if target in views else self._router.choose_pipeline(stream, views, now)
        if view is None:
            return
        if stream.is_encodable:
            self._table.start_attempt(stream, view)
        else:
            reason = f"it has over {MAX_SEQUENCE_POSITIONS} tokens, or invalid sampling parameters"
            # Its driver may still be starting.
            self._clock.call_soon(stream.fail, "generation_failed", f"the request cannot be sent to a stage: {reason}")

    def route_streams(self, streams: Iterable[Stream]) -> None:
        waiting = (stream for stream in streams if stream.attempt is None)
        for stream in sorted(waiting, key=lambda stream: (not stream.is_replay, stream.due_at)):
            self.route_stream(stream)

    def replace_attempts(
        self, attempts: list[Attempt], reason: AttemptReason, target: PipelineView | None = None
    ) -> None:
        for attempt in attempts:
            self._table.close_attempt(attempt)
            if not attempt.stream.is_reserving:
                attempt.stream.reason = reason
        if target is not None:
            self.route_stream(attempts[0].stream, target)
        self.route_streams([attempt.stream for attempt in attempts])

    def hedge_attempts(self, view: PipelineView, now: float) -> None:
        """Hedge each overdue attempt on the silent `view`. The first new token decides which attempt continues."""
        # If several pipelines are silent, this node may be the cause. Only later progress of another refutes that (S8).
        is_alone = not any(
            other.is_late and other.is_ready for other in self._router.views.values() if other is not view
        )
        min_progress_at = -math.inf if is_alone else view.progress_at + view.get_silence_timeout(now) / 2
        for attempt in self._table.list_attempts(view):
            stream = attempt.stream
            if attempt is stream.hedge:
                stream.record_loss(attempt, now)
                self._table.close_attempt(attempt)
                continue
            is_overdue = not attempt.has_token or now - stream.waiting_since > OVERDUE_TOKEN_FACTOR * view.token_time_s
            if not stream.token_ids:  # No stream is interrupted, and the hedge would compute the whole prompt again.
                has_streams = view.sequence_count > len(view.status.prefills)  # They have calibrated its timeout.
                evidence_s = 0.0 if has_streams else MIN_EVIDENCE_S * 2**stream.hedge_count
                is_overdue = now - view.progress_at > evidence_s and not self._router.is_starved
            hedge_credit = HEDGE_BURST + HEDGES_PER_TOKEN * len(stream.token_ids) - stream.hedge_count
            may_fail = stream.failed_views or stream.history.may_crash_stage
            if is_overdue and hedge_credit >= 1 and not (stream.hedge or may_fail or stream.is_reserving):
                stream.update_stored_count()
                views = [item for item in self._router.list_alternatives(stream) if item.progress_at > min_progress_at]
                if (target := self._router.choose_pipeline(stream, views, now)) and stream.is_encodable:
                    self._table.start_hedge(stream, target)

    def resolve_hedge(self, attempt: Attempt, hedge: Attempt, now: float) -> None:
        """If both pipelines advance, keep the attempt that has got further, rather than compute an input twice.

        A hedge that only seems much faster continues beside it, because an idle pipeline always seems fast (S8).
        """
        if now - hedge.opened_at < MIN_EVIDENCE_S or not (attempt.is_advancing and hedge.is_advancing):
            return
        own, other = (item.view.find_prefill(item.attempt_id) for item in (attempt, hedge))
        own_s, other_s = (
            estimate_next_token(item.view, item.stream, now, item.attempt_id).total_s for item in (attempt, hedge)
        )
        if own and other and other.position_count < own.position_count:
            self._table.promote_attempt(hedge)
        elif attempt.has_token or not is_much_slower(own_s, other_s):
            self._table.close_attempt(hedge)
