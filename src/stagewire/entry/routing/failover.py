"""Decides when a generation gets an attempt, a hedge or another pipeline."""

from collections.abc import Collection, Iterable

from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.migration import LONG_BACKLOG_S, MigrationCheck
from stagewire.entry.routing.router import Route, Router, get_priority
from stagewire.entry.routing.stream import Attempt, Generation
from stagewire.pipeline.head.prefill_queue import OLDEST_TURN_PERIOD

HEDGE_TOKEN_TIMES = 2  # A stream with a more recent token is not hedged, even if its pipeline is late.
DEADLINE_TOKEN_TIMES = 5
MIN_DEADLINE_S = 1.0
MIN_HEDGE_BURST = 32
HEDGE_REFILL_TIME_S = 10.0  # In this time the budget grows by one hedge for each stream.
PREFILL_MOVE_DELAY_S = 1.0  # A prefill stays on a pipeline at least this long, and twice as long after each move.


class FailoverPolicy:
    def __init__(self, router: Router, table: AttemptTable, stall_timeout_s: float) -> None:
        self._router = router
        self._table = table
        self._stall_timeout_s = stall_timeout_s
        self._hedge_budget = float(MIN_HEDGE_BURST)

    def route_generation(self, generation: Generation) -> None:
        """Give `generation` an attempt if it has none and a pipeline is usable."""
        if generation.attempt or generation.is_stopped:
            return
        attempt = generation.hedge
        if generation.pipeline is not None:
            attempt = attempt or self._open_recovery(generation, generation.reason)
        elif route := self._router.choose_route(generation):
            standby = self._router.choose_standby(route.view)
            attempt = self._table.open_attempt(
                generation,
                route.view,
                generation.reason,
                copy_targets=standby.wiring.members if standby else [],
                max_backlog_positions=route.max_backlog_positions,
            )
            generation.standby = standby.status.pipeline if standby else None
        if attempt:
            self._table.promote_attempt(attempt)
        generation.is_queued = attempt is None and bool(self._router.list_usable(generation.spec.fingerprint, None))

    def route_generations(self, generations: Iterable[Generation]) -> None:
        waiting = (generation for generation in generations if generation.attempt is None)
        for generation in sorted(waiting, key=get_priority, reverse=True):
            self.route_generation(generation)

    def replace_attempt(self, attempt: Attempt, reason: str) -> None:
        self._table.close_attempt(attempt)
        attempt.generation.reason = reason
        self.route_generation(attempt.generation)

    def check_generations(self, generations: Collection[Generation], now: float, elapsed_s: float) -> None:
        """Apply every time-based rule. `elapsed_s` is the running time since the previous call."""
        self.route_generations(generations)
        burst = max(MIN_HEDGE_BURST, len(generations))
        self._hedge_budget = min(self._hedge_budget + burst * elapsed_s / HEDGE_REFILL_TIME_S, burst)
        token_times = {view: self._router.estimate_token_time(view) for view in self._router.views.values()}
        for view in token_times:
            if view.backlog_s > LONG_BACKLOG_S:
                for candidate in sorted(self._table.list_attempts(view), key=lambda item: -(item.remaining_count or 0)):
                    self._move_delayed_prefill(candidate, now)
        running_attempts = []
        for generation in list(generations):
            attempt, is_advancing = generation.attempt, generation.is_queued
            if generation.hedge and _find_hedge_reason(generation.hedge, now, token_times[generation.hedge.view]):
                self._table.close_attempt(generation.hedge)
            if attempt and (reason := _find_hedge_reason(attempt, now, token_times[attempt.view])):
                min_silence_s = HEDGE_TOKEN_TIMES * token_times[attempt.view]
                if now - attempt.progress_at > min_silence_s:
                    self._hedge_attempt(attempt, reason)
                is_advancing = generation.hedge is not None and generation.hedge.is_confirmed
            elif attempt and attempt.is_confirmed:
                is_advancing = True
                running_attempts.append(attempt)
            if not generation.is_stopped:
                generation.advance_timers(elapsed_s, not is_advancing, self._stall_timeout_s)
        migration = MigrationCheck(self._router, self._table, token_times, now)
        self._hedge_budget -= migration.plan_moves(running_attempts, max_slow_count=self._hedge_budget - burst / 2)

    def _move_delayed_prefill(self, attempt: Attempt, now: float) -> None:
        """Move a prompt or a replay to a pipeline that finishes it in half the time, and fetches its blocks."""
        generation, view, remaining_count = attempt.generation, attempt.view, attempt.remaining_count
        if attempt.has_token or generation.hedge or remaining_count is None:
            return
        remaining_s = view.backlog_s
        if not generation.token_ids:  # A pipeline has only a few prompts, but any number of replays.
            remaining_s = min(remaining_s, OLDEST_TURN_PERIOD * remaining_count * view.position_time_s)
        if remaining_s < LONG_BACKLOG_S or now - attempt.opened_at < PREFILL_MOVE_DELAY_S * 2**generation.move_count:
            return
        route = self._router.choose_route(generation, position_count=remaining_count)
        if route and 2 * route.view.estimate_prefill_time(remaining_count) < remaining_s:
            view.add_backlog(-remaining_count)
            route.view.add_backlog(remaining_count)
            generation.move_count += 1
            generation.standby = route.view.status.pipeline
            self.replace_attempt(attempt, "backlog")

    def _hedge_attempt(self, attempt: Attempt, reason: str) -> None:
        generation = attempt.generation
        if generation.hedge is None and self._hedge_budget >= 1:
            generation.hedge = self._open_recovery(generation, reason)
            if generation.hedge:
                self._hedge_budget -= 1
                self._table.counters["hedges_total"] += 1

    def _open_recovery(self, generation: Generation, reason: str) -> Attempt | None:
        """Open an attempt where the request's blocks are, or else where they can be fetched."""
        router, fingerprint = self._router, generation.spec.fingerprint
        standby = router.find_usable(generation.standby, fingerprint)
        other_standby = router.find_usable(generation.former_standby, fingerprint)
        if other_standby and reason not in ("slow_pipeline", "backlog"):
            standby, other_standby = other_standby, standby
        previous = None if generation.attempt else router.find_usable(generation.pipeline, fingerprint)
        block_holder = (previous if reason == "takeover" else None) or standby or previous
        if block_holder and (generation.token_ids or reason in ("takeover", "backlog")):
            route = Route(block_holder)
        elif chosen := router.choose_route(generation, preferred=block_holder):  # Most of its prefill may remain.
            route = chosen
        else:
            return None
        view = route.view
        source = (previous or router.find_draining(generation.pipeline)) if view is standby else standby
        source = source or other_standby
        sources = source.wiring.members if source else None if view is standby else []
        return self._table.open_attempt(
            generation, view, reason, fetch_sources=sources, max_backlog_positions=route.max_backlog_positions
        )


def _find_hedge_reason(attempt: Attempt, now: float, token_time_s: float) -> str | None:
    view, silent_s = attempt.view, now - attempt.progress_at
    if view.is_late:
        return "heartbeat_late"
    if silent_s > MIN_DEADLINE_S and silent_s > view.tolerance_s + DEADLINE_TOKEN_TIMES * token_time_s:
        return "progress_deadline"
    return None
