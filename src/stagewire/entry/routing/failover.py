"""Decides when a stream gets an attempt, a hedge or another pipeline."""

from collections.abc import Collection, Iterable

from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.migration import LONG_BACKLOG_S, MigrationCheck
from stagewire.entry.routing.router import Route, Router, get_priority
from stagewire.entry.routing.stream import Attempt, Stream
from stagewire.pipeline.head.prefill_queue import OLDEST_TURN_PERIOD

HEDGE_TOKEN_TIMES = 2  # A stream with a more recent token is not hedged, even if its pipeline is late.
DEADLINE_TOKEN_TIMES = 5
MIN_DEADLINE_S = 1.0
MIN_HEDGE_BURST = 32
HEDGE_REFILL_TIME_S = 10.0  # In this time the budget grows by one hedge for each stream.
PREFILL_MOVE_DELAY_S = 1.0  # A prefill stays on a pipeline at least this long, and twice as long after each move.


class FailoverPolicy:
    def __init__(self, router: Router, table: AttemptTable) -> None:
        self._router = router
        self._table = table
        self._hedge_budget = float(MIN_HEDGE_BURST)

    def route_stream(self, stream: Stream) -> None:
        """Give `stream` an attempt if it has none and a pipeline is usable."""
        if stream.attempt or stream.is_stopped:
            return
        attempt = stream.hedge
        if stream.pipeline is not None:
            attempt = attempt or self._open_recovery(stream, stream.reason)
        elif route := self._router.choose_route(stream):
            standby = self._router.choose_standby(route.view)
            attempt = self._table.open_attempt(
                stream,
                route.view,
                stream.reason,
                copy_targets=standby.wiring.members if standby else [],
                max_backlog_positions=route.max_backlog_positions,
            )
            stream.standby = standby.status.pipeline if standby else None
        if attempt:
            self._table.promote_attempt(attempt)
        stream.is_queued = attempt is None and bool(self._router.list_usable(stream.spec.fingerprint, None))

    def route_streams(self, streams: Iterable[Stream]) -> None:
        waiting = (stream for stream in streams if stream.attempt is None)
        for stream in sorted(waiting, key=get_priority, reverse=True):
            self.route_stream(stream)

    def replace_attempt(self, attempt: Attempt, reason: str) -> None:
        self._table.close_attempt(attempt)
        attempt.stream.reason = reason
        self.route_stream(attempt.stream)

    def check_streams(self, streams: Collection[Stream], now: float, elapsed_s: float) -> None:
        """Apply every time-based rule. `elapsed_s` is the running time since the previous call."""
        self.route_streams(streams)
        burst = max(MIN_HEDGE_BURST, len(streams))
        self._hedge_budget = min(self._hedge_budget + burst * elapsed_s / HEDGE_REFILL_TIME_S, burst)
        token_times = {view: self._router.estimate_token_time(view) for view in self._router.views.values()}
        for view in token_times:
            if view.backlog_s > LONG_BACKLOG_S:
                for candidate in sorted(self._table.list_attempts(view), key=lambda item: -(item.remaining_count or 0)):
                    self._move_delayed_prefill(candidate, now)
        running_attempts = []
        for stream in list(streams):
            attempt, is_advancing = stream.attempt, stream.is_queued
            if stream.hedge and _find_hedge_reason(stream.hedge, now, token_times[stream.hedge.view]):
                self._table.close_attempt(stream.hedge)
            if attempt and (reason := _find_hedge_reason(attempt, now, token_times[attempt.view])):
                min_silence_s = HEDGE_TOKEN_TIMES * token_times[attempt.view]
                if now - attempt.progress_at > min_silence_s:
                    self._hedge_attempt(attempt, reason)
                is_advancing = stream.hedge is not None and stream.hedge.is_confirmed
            elif attempt and attempt.is_confirmed:
                is_advancing = True
                running_attempts.append(attempt)
            if not stream.is_stopped:
                stream.advance_timers(elapsed_s, not is_advancing)
        migration = MigrationCheck(self._router, self._table, token_times, now)
        self._hedge_budget -= migration.plan_moves(running_attempts, max_slow_count=self._hedge_budget - burst / 2)

    def _move_delayed_prefill(self, attempt: Attempt, now: float) -> None:
        """Move a prompt or a replay to a pipeline that finishes it in half the time, and fetches its blocks."""
        stream, view, remaining_count = attempt.stream, attempt.view, attempt.remaining_count
        if attempt.has_token or stream.hedge or remaining_count is None:
            return
        remaining_s = view.backlog_s
        if not stream.token_ids:  # A pipeline has only a few prompts, but any number of replays.
            remaining_s = min(remaining_s, OLDEST_TURN_PERIOD * remaining_count * view.position_time_s)
        if remaining_s < LONG_BACKLOG_S or now - attempt.opened_at < PREFILL_MOVE_DELAY_S * 2**stream.move_count:
            return
        route = self._router.choose_route(stream, position_count=remaining_count)
        if route and 2 * route.view.estimate_prefill_time(remaining_count) < remaining_s:
            view.add_backlog(-remaining_count)
            route.view.add_backlog(remaining_count)
            stream.move_count += 1
            stream.standby = route.view.status.pipeline
            self.replace_attempt(attempt, "backlog")

    def _hedge_attempt(self, attempt: Attempt, reason: str) -> None:
        stream = attempt.stream
        if stream.hedge is None and self._hedge_budget >= 1:
            stream.hedge = self._open_recovery(stream, reason)
            if stream.hedge:
                self._hedge_budget -= 1
                self._table.counters["hedges_total"] += 1

    def _open_recovery(self, stream: Stream, reason: str) -> Attempt | None:
        """Open an attempt where the request's blocks are, or else where they can be fetched."""
        router, fingerprint = self._router, stream.spec.fingerprint
        standby = router.find_usable(stream.standby, fingerprint)
        other_standby = router.find_usable(stream.former_standby, fingerprint)
        if other_standby and reason not in ("slow_pipeline", "backlog"):
            standby, other_standby = other_standby, standby
        previous = None if stream.attempt else router.find_usable(stream.pipeline, fingerprint)
        block_holder = (previous if reason == "takeover" else None) or standby or previous
        if block_holder and (stream.token_ids or reason in ("takeover", "backlog")):
            route = Route(block_holder)
        elif chosen := router.choose_route(stream, preferred=block_holder):  # Most of its prefill may remain.
            route = chosen
        else:
            return None
        view = route.view
        source = (previous or router.find_draining(stream.pipeline)) if view is standby else standby
        source = source or other_standby
        sources = source.wiring.members if source else None if view is standby else []
        return self._table.open_attempt(
            stream, view, reason, fetch_sources=sources, max_backlog_positions=route.max_backlog_positions
        )


def _find_hedge_reason(attempt: Attempt, now: float, token_time_s: float) -> str | None:
    view, silent_s = attempt.view, now - attempt.progress_at
    if view.is_late:
        return "heartbeat_late"
    if silent_s > MIN_DEADLINE_S and silent_s > view.tolerance_s + DEADLINE_TOKEN_TIMES * token_time_s:
        return "progress_deadline"
    return None
