"""Gives each stream an attempt, and a hedge while its pipeline is silent (I8, S6)."""

from collections.abc import Iterable

from stagewire.config import EntryConfig
from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.deadlines import compute_token_interval
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.reasons import AttemptReason
from stagewire.entry.routing.router import Router
from stagewire.entry.routing.stream import Attempt, Stream
from stagewire.transport.interface import Clock

HEDGE_BURST = 3  # For each stream: its pipeline and both standbys can fail together.
HEDGES_PER_TOKEN = 1 / 200  # A hedge that fails costs a few tokens' work, so hedges add at most 2%.
ABANDON_FACTOR = 8  # After this multiple of its silence timeout, a pipeline's streams leave even without a budget.


class FailoverPolicy:
    def __init__(self, router: Router, table: AttemptTable, config: EntryConfig, clock: Clock) -> None:
        self._router = router
        self._table = table
        self._config = config
        self._clock = clock

    def route_stream(self, stream: Stream, target: PipelineView | None = None) -> None:
        """Give `stream` an attempt if it has none and a pipeline is usable."""
        if stream.attempt or stream.is_stopped or stream.is_parked:
            return
        if stream.hedge is not None:
            self._table.promote_attempt(stream.hedge)
            return
        self._table.update_demand(stream)
        views = self._router.list_alternatives(stream)
        view = target if target in views else self._router.choose_pipeline(stream, views, self._clock.now())
        if view is not None:
            # An interrupted stream gets its standbys later, so that their copies do not compete with its replay.
            standbys = None if stream.token_ids else self._router.choose_standbys(stream, view, [])
            self._table.promote_attempt(self._table.open_attempt(stream, view, stream.reason, standbys))

    def route_streams(self, streams: Iterable[Stream]) -> None:
        waiting = (stream for stream in streams if stream.attempt is None)
        for stream in sorted(waiting, key=lambda stream: stream.demand.due_at):
            self.route_stream(stream)

    def replace_attempts(
        self, attempts: list[Attempt], reason: AttemptReason, target: PipelineView | None = None
    ) -> None:
        for attempt in attempts:
            self._table.close_attempt(attempt)
            attempt.stream.reason = reason
        if target is not None:
            self.route_stream(attempts[0].stream, target)
        self.route_streams([attempt.stream for attempt in attempts])

    def hedge_attempts(self, view: PipelineView, now: float) -> None:
        """Hedge each overdue attempt on the silent `view`. The first new token decides which attempt continues."""
        silence_ratio = (now - view.progress_at) / view.get_silence_timeout(now)
        for attempt in self._table.list_attempts(view):
            stream = attempt.stream
            # The request may itself hang each pipeline. It stays ever longer, until a stage has time to report that.
            is_abandoned = silence_ratio > ABANDON_FACTOR * 2**stream.move_count
            if attempt is stream.hedge:
                self._table.close_attempt(attempt)
                attempt = stream.attempt or attempt
            elif attempt.has_token and now < stream.waiting_since + compute_token_interval(self._config, view):
                continue
            if stream.hedge is not None or attempt is not stream.attempt:
                if is_abandoned and attempt is stream.attempt:
                    stream.move_count += 1
                    self.replace_attempts([attempt], AttemptReason.SILENCE)
                continue
            hedge_credit = HEDGE_BURST + HEDGES_PER_TOKEN * len(stream.token_ids) - stream.hedge_count
            if (hedge_credit >= 1 and not stream.failed_views) or is_abandoned:
                self._open_hedge(stream, now)

    def _open_hedge(self, stream: Stream, now: float) -> None:
        self._table.update_demand(stream)
        if view := self._router.choose_pipeline(stream, self._router.list_alternatives(stream), now):
            stream.hedge = self._table.open_attempt(stream, view, AttemptReason.SILENCE, None)
            stream.hedge_count += 1
            self._table.counters["hedges_total"] += 1
