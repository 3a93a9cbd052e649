"""The one rule for planned moves: a request leaves a pipeline that drains, or that stays too slow for it (S9)."""

import math

from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.estimate import estimate_next_token, measure_shared_load
from stagewire.entry.scheduler.failover import MIN_EVIDENCE_S, FailoverPolicy
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.reasons import AttemptReason
from stagewire.entry.scheduler.router import Router, is_much_slower
from stagewire.entry.scheduler.stream import Attempt
from stagewire.pipeline.messages import MAX_STALL_FACTOR, MAX_TOKEN_WAIT_S

EVIDENCE_RING_TIMES = 10


class MigrationPolicy:
    def __init__(self, router: Router, table: AttemptTable, failover: FailoverPolicy) -> None:
        self._router = router
        self._table = table
        self._failover = failover

    def check_attempts(self, now: float) -> None:
        """Compare each attempt with the median of the other pipelines, because the fastest of many is an outlier.

        The evidence for a move grows with that pipeline's ring time, and doubles with each move of the request (S8).
        """
        views = [view for view in self._router.views.values() if view.is_ready and not view.is_late]
        targets = [view for view in views if not view.status.is_draining]
        targets.sort(key=lambda view: view.next_token_time_s + view.backlog_count * view.position_time_s)
        for view in [view for view in views if view.attempt_ids]:
            if not (
                others := [item for item in targets if item is not view and item.can_serve(view.wiring.fingerprint)]
            ):
                continue
            median, is_draining = others[(len(others) - 1) // 2], view.status.is_draining
            evidence_s = 0.0 if is_draining else MIN_EVIDENCE_S + EVIDENCE_RING_TIMES * median.status.ring_time_s
            attempts = [item for item in self._table.list_attempts(view) if item.stream.hedge is None]
            for attempt in attempts:
                if attempt.stream.is_reserving or not (is_draining or self._is_too_slow(attempt, median, now)):
                    attempt.stayed_at, attempt.move_target = now, None
                elif now - attempt.stayed_at >= evidence_s * 2**attempt.stream.move_count:
                    if attempt.has_token:
                        self._prepare_move(attempt, attempts, now)
                    else:
                        self._move_input(attempt, -math.inf if is_draining else evidence_s, now)

    def handle_token(self, attempt: Attempt) -> None:
        """Move a stream just after a token, when it has the most time until the next one is due."""
        view, target = attempt.view, attempt.move_target
        if attempt.has_complete_copies and (views := self._router.list_alternatives(attempt.stream)):
            if view.status.is_draining:
                self._move_attempt(attempt, None)
            elif target in views and _has_much_slower_tokens(view, target):
                self._move_attempt(attempt, target)

    def _is_too_slow(self, attempt: Attempt, median: PipelineView, now: float) -> bool:
        """Admission plans no wait over `MAX_TOKEN_WAIT_S`, so a longer one is evidence even if the median shares it."""
        stream, view = attempt.stream, attempt.view
        if attempt.has_token:
            return _has_much_slower_tokens(view, median)
        if now - attempt.opened_at < MIN_EVIDENCE_S / 2:
            return False
        stream.update_stored_count()
        own = estimate_next_token(view, stream, now, attempt.attempt_id)
        wait_s = now - stream.waiting_since + own.total_s
        if self._router.is_starved and not stream.token_ids and wait_s < MAX_STALL_FACTOR * MAX_TOKEN_WAIT_S:
            return False  # On shared cores, a pipeline only looks faster until it gets the prompt (S8).
        if own.queue_s and wait_s > MAX_TOKEN_WAIT_S:
            return True
        estimate = estimate_next_token(median, stream, now)
        if not is_much_slower(own.total_s, estimate.total_s + estimate.imposed_s):
            return False
        shared = measure_shared_load(self._router.views.values(), median, stream, now)
        return is_much_slower(own.total_s, shared.pipeline_wait_s)

    def _move_input(self, attempt: Attempt, min_gain_s: float, now: float) -> None:
        """Move an attempt that has no token, if that shortens the longest wait that it affects by `min_gain_s`."""
        stream, view, views = attempt.stream, attempt.view, self._router.list_alternatives(attempt.stream)
        stream.update_stored_count()
        if attempt.is_fetching and not view.status.is_draining:  # A new fetch would wait for the same sources.
            views = [other for other in views if stream.locations.get(other.location)]
        attempt.stayed_at, remaining_s = now, estimate_next_token(view, stream, now, attempt.attempt_id).total_s
        for target, estimate, _ in self._router.rank_pipelines(stream, views, now):
            overtaken_wait_s = MAX_TOKEN_WAIT_S - estimate.slack_s  # The longest of the inputs that it would delay.
            if remaining_s - max(estimate.total_s, overtaken_wait_s - (now - stream.waiting_since)) > min_gain_s:
                self._move_attempt(attempt, target)
                return

    def _prepare_move(self, attempt: Attempt, neighbors: list[Attempt], now: float) -> None:
        stream, view, is_draining = attempt.stream, attempt.view, attempt.view.status.is_draining
        stream.update_stored_count()
        views = self._router.list_alternatives(stream)
        views = [other for other in views if is_draining or _has_much_slower_tokens(view, other)]
        if (target := self._router.choose_pipeline(stream, views, now)) is None:
            return
        if is_draining or target in attempt.standbys:
            attempt.move_target = target
        elif not any(item.move_target and not item.has_complete_copies for item in neighbors):
            attempt.move_target = target  # One copy at a time, because the first moves may end the imbalance.
            self._table.update_standbys(attempt, target)

    def _move_attempt(self, attempt: Attempt, target: PipelineView | None) -> None:
        is_draining = attempt.view.status.is_draining
        attempt.stream.move_count += not is_draining
        reason = AttemptReason.DRAIN if is_draining else AttemptReason.REBALANCE
        self._failover.replace_attempts([attempt], reason, target)


def _has_much_slower_tokens(view: PipelineView, other: PipelineView) -> bool:
    """`view` is judged at no lighter a load than `other`, so streams leave a slow stage until the times are equal."""
    loaded_s = view.predict_token_time(max(view.sequence_count, other.sequence_count))
    return view.token_time_s > other.next_token_time_s and is_much_slower(loaded_s, other.next_token_time_s)
