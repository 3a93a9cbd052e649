"""Keeps standbys for each running stream, and moves requests off draining and much slower pipelines."""

from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.estimate import estimate_next_token
from stagewire.entry.routing.failover import ABANDON_FACTOR, FailoverPolicy
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.reasons import AttemptReason
from stagewire.entry.routing.router import Router, is_much_slower
from stagewire.entry.routing.stream import Attempt, Stream

MIN_SLOW_DURATION_S = 1.0  # For which a pipeline or a prompt is much slower before a move, to outlast noise.


class MigrationPolicy:
    def __init__(self, router: Router, table: AttemptTable, failover: FailoverPolicy) -> None:
        self._router = router
        self._table = table
        self._failover = failover
        self._slow_since: dict[PipelineView, float] = {}

    def check_attempts(self, now: float) -> None:
        views = [view for view in self._router.views.values() if view.attempt_ids and not view.is_late]
        for view in views:
            for attempt in self._table.list_attempts(view):
                if attempt is attempt.stream.attempt:
                    self._check_attempt(attempt, now)
        self._rebalance_streams(views, now)

    def handle_token(self, attempt: Attempt) -> None:
        """Move a stream just after a token, when it has the most time until the next one is due."""
        if attempt.move_reason is None or not attempt.has_complete_copies:
            return
        views, target = self._router.list_alternatives(attempt.stream), attempt.move_target
        if attempt.view.status.is_draining and views:
            self._failover.replace_attempts([attempt], AttemptReason.DRAIN)
        elif target in views and _is_much_faster(target, attempt.view):
            self._failover.replace_attempts([attempt], AttemptReason.REBALANCE, target)
        else:
            attempt.move_reason = attempt.move_target = None

    def _check_attempt(self, attempt: Attempt, now: float) -> None:
        stream, view = attempt.stream, attempt.view
        if attempt.has_token or not stream.token_ids:
            self._update_standbys(attempt, now)
        if not attempt.has_token and stream.hedge is not None:
            self._resolve_hedge(attempt, stream.hedge, now)
        elif not attempt.has_token:
            self._move_prefill(attempt, now)
        elif view.status.is_draining:
            attempt.move_reason = AttemptReason.DRAIN

    def _update_standbys(self, attempt: Attempt, now: float, first: PipelineView | None = None) -> None:
        stream, view = attempt.stream, attempt.view
        # After a failover, the stream keeps whichever of its former standbys survive.
        previous = attempt.standbys or {
            other: other.location
            for other in (self._router.views.values() if attempt.standbys_since < attempt.opened_at else ())
            if other is not view and stream.demand.locations.get(other.location)
        }
        kept = [
            other for other, location in previous.items() if _is_valid_standby(other, location == other.location, now)
        ]
        if first is not None:
            kept = list(dict.fromkeys([first, *kept]))
        self._table.set_standbys(attempt, self._router.choose_standbys(stream, view, kept))
        if attempt.standbys_since > attempt.checked_standbys_since and attempt.has_complete_copies:
            attempt.checked_standbys_since = attempt.standbys_since
            stream.demand.locations = dict.fromkeys((*attempt.copy_targets, view.location), True)

    def _resolve_hedge(self, attempt: Attempt, hedge: Attempt, now: float) -> None:
        """Both pipelines advance again, so keep one attempt, rather than compute a long input twice."""
        if now - hedge.opened_at < MIN_SLOW_DURATION_S or not attempt.is_confirmed or not hedge.is_confirmed:
            return
        stream = attempt.stream
        own_s = estimate_next_token(attempt.view, stream.demand, now, attempt_id=attempt.attempt_id).total_s
        if self._estimate_move(stream, hedge.view, now, hedge.attempt_id) < own_s:
            self._table.promote_attempt(hedge)
        else:
            self._table.close_attempt(hedge)

    def _move_prefill(self, attempt: Attempt, now: float) -> None:
        """Move a prompt or a replay with the blocks that it has. Each move doubles the time until the next."""
        stream, view = attempt.stream, attempt.view
        is_draining = view.status.is_draining
        if not is_draining and now - attempt.opened_at < MIN_SLOW_DURATION_S / 2:
            return
        self._table.update_demand(stream)
        remaining_s = estimate_next_token(view, stream.demand, now, attempt_id=attempt.attempt_id).total_s
        is_late = remaining_s > MIN_SLOW_DURATION_S and now + remaining_s > stream.demand.due_at
        views = self._router.list_alternatives(stream) if is_draining or is_late else []
        if not is_draining and _is_fetching(attempt):  # A new fetch would wait for the same sources.
            views = [other for other in views if stream.demand.locations.get(other.location)]
        target = self._router.choose_pipeline(stream, views, now)
        if target is not None and is_draining:
            self._failover.replace_attempts([attempt], AttemptReason.DRAIN, target)
        elif target is None or not is_much_slower(remaining_s, self._estimate_move(stream, target, now)):
            attempt.slow_since = None
        elif attempt.slow_since is None:
            attempt.slow_since = now
        elif now - attempt.slow_since > MIN_SLOW_DURATION_S / 2 * 2**stream.move_count:
            stream.move_count += 1
            self._failover.replace_attempts([attempt], AttemptReason.REBALANCE, target)

    def _estimate_move(self, stream: Stream, target: PipelineView, now: float, attempt_id: str | None = None) -> float:
        """A move must not gain its time from the prompts that it overtakes."""
        burst_factor = self._router.entry_count
        estimate = estimate_next_token(target, stream.demand, now, attempt_id=attempt_id, burst_factor=burst_factor)
        return estimate.total_s + estimate.overtaken_s

    def _rebalance_streams(self, views: list[PipelineView], now: float) -> None:
        """Prepare one move at a time from each slow pipeline, by making its target the stream's first standby."""
        slow_since, self._slow_since = self._slow_since, {}
        fastest: dict[str, PipelineView | None] = {}
        for view in views:
            if (fingerprint := view.wiring.fingerprint) not in fastest:
                fastest[fingerprint] = min(self._router.list_usable(fingerprint), key=_get_next_time, default=None)
            if (target := fastest[fingerprint]) is None or not _is_much_faster(target, view):
                continue
            self._slow_since[view] = slow_since.get(view, now)
            attempts = [item for item in self._table.list_attempts(view) if item.has_token]
            if now - self._slow_since[view] < MIN_SLOW_DURATION_S or any(item.move_reason for item in attempts):
                continue
            movable = [item for item in attempts if item.stream.sampling_fields <= target.wiring.sampling_fields]
            if attempt := min(
                movable, key=lambda item: (target not in item.standbys, item.stream.position_count), default=None
            ):
                attempt.move_reason, attempt.move_target = AttemptReason.REBALANCE, target
                if target not in attempt.standbys:
                    self._update_standbys(attempt, now, target)


def _is_fetching(attempt: Attempt) -> bool:
    if not attempt.stream.demand.stored_count:
        return False
    prefill = attempt.view.find_prefill(attempt.attempt_id)
    return prefill is not None and not (prefill.is_opened or prefill.is_waiting_for_kv)


def _get_next_time(view: PipelineView) -> float:
    return view.predict_token_time(view.sequence_count + 1)


def _is_much_faster(target: PipelineView, view: PipelineView) -> bool:
    return is_much_slower(view.token_time_s, _get_next_time(target))


def _is_valid_standby(view: PipelineView, has_same_members: bool, now: float) -> bool:
    """A standby that is briefly silent keeps its copies."""
    is_lost = view.is_late and now - view.progress_at > ABANDON_FACTOR / 2 * view.get_silence_timeout(now)
    return has_same_members and view.is_ready and not view.status.is_draining and not is_lost
