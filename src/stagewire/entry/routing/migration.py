"""Keeps a standby for each running stream, and moves streams off draining and slow pipelines."""

import statistics
from collections.abc import Iterable

from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.router import Router
from stagewire.entry.routing.stream import Attempt
from stagewire.model.interface import BLOCK_POSITIONS

STANDBY_GRACE_S = 0.75  # A standby that is late by less keeps its copies.
MIN_SLOW_DURATION_S = 2.0
LONG_BACKLOG_S = 5.0  # A pipeline with a longer prefill backlog receives no stream from a slow one.
DRAIN_LOAD_MARGIN = 6  # A drain avoids a standby whose stream count exceeds the mean by more.


class MigrationCheck:
    """One pass over the running attempts, with the pipelines as they were at its start."""

    def __init__(self, router: Router, table: AttemptTable, token_times: dict[PipelineView, float], now: float) -> None:
        self._router = router
        self._table = table
        self._token_times = token_times
        self._standbys: dict[int | None, PipelineView] = {
            view.status.pipeline: view
            for view in token_times
            if view.is_ready
            and not view.status.is_draining
            and not (view.is_late and view.get_lateness(now) > STANDBY_GRACE_S)
        }

    def plan_moves(self, attempts: Iterable[Attempt], max_slow_count: float) -> int:
        """Set each attempt's `move_reason`. Return the new moves off slow pipelines, at most one from each."""
        best_s = min((self._token_times[view] for view in self._standbys.values()), default=float("inf"))
        for view, token_time_s in self._token_times.items():
            if self._router.is_much_slower(token_time_s, best_s):
                self._assign_faster_standby(view)
        slow_views: list[PipelineView] = []
        new_move_count = 0
        for attempt in attempts:
            standby = self._update_standby(attempt)
            if not self._is_much_faster(standby, attempt.view):
                attempt.slow_since = None
            elif attempt.slow_since is None:
                attempt.slow_since = attempt.view.received_at
            if standby is None or standby.is_late or not _is_copy_complete(attempt):
                attempt.move_reason = None
            elif attempt.view.status.is_draining:
                attempt.move_reason = "drain"
            elif (
                attempt.slow_since is not None
                and attempt.view.received_at - attempt.slow_since >= MIN_SLOW_DURATION_S
                and standby.backlog_s <= LONG_BACKLOG_S
                and attempt.view not in slow_views
                and new_move_count < max_slow_count
            ):
                slow_views.append(attempt.view)
                new_move_count += attempt.move_reason is None
                attempt.move_reason = "slow_pipeline"
        return new_move_count

    def _is_much_faster(self, standby: PipelineView | None, view: PipelineView) -> bool:
        return standby is not None and self._router.is_much_slower(self._token_times[view], self._token_times[standby])

    def _is_overloaded(self, standby: PipelineView) -> bool:
        mean_count = statistics.fmean(view.sequence_count for view in self._standbys.values())
        return standby.sequence_count > mean_count + DRAIN_LOAD_MARGIN

    def _assign_faster_standby(self, view: PipelineView) -> None:
        """Give one stream on the slow `view` a standby that is worth moving to, unless one has such a standby."""
        streams = [attempt.stream for attempt in self._table.list_attempts(view) if attempt.has_token]
        standbys = (self._standbys.get(stream.standby) for stream in streams)
        if not streams or any(self._is_much_faster(standby, view) for standby in standbys):
            return
        route = self._router.choose_route(streams[-1], position_count=BLOCK_POSITIONS)
        if route and self._is_much_faster(route.view, view):
            streams[-1].set_standby(route.view.status.pipeline)

    def _update_standby(self, attempt: Attempt) -> PipelineView | None:
        stream = attempt.stream
        standby = None if stream.standby == stream.pipeline else self._standbys.get(stream.standby)
        if attempt.copy_targets is None or standby is None or not standby.can_serve(stream.spec.fingerprint):
            standby, attempt.slow_since = self._router.choose_standby(attempt.view), None
        elif attempt.view.status.is_draining and not attempt.has_changed_standby and self._is_overloaded(standby):
            standby, attempt.has_changed_standby = self._router.choose_standby(attempt.view), True
        stream.set_standby(standby.status.pipeline if standby else None)
        self._table.set_copy_targets(attempt, standby.wiring.members if standby else [])
        if _is_copy_complete(attempt):
            stream.former_standby = None
        return standby


def _is_copy_complete(attempt: Attempt) -> bool:
    status = attempt.view.status
    is_current = attempt.view.received_at - attempt.copy_started_at > status.interval_s + 2 * status.ring_time_s
    return is_current and attempt.stream.spec.request_id not in status.uncopied_request_ids
