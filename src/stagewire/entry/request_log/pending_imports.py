"""Which groups may still lack rows that a store has from another history."""

from stagewire.entry.request_log.groups import GroupMonitor
from stagewire.entry.request_log.local_rows import LocalRows
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.tables import Segment
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import View
from stagewire.transport.interface import Clock, NodeId

DISCOVERY_TIME_S = 2.0  # In which the members of a view that has lost learn of that, and announce their imports.


class PendingImports:
    def __init__(self, clock: Clock, store: Store, views: ViewTable, rows: LocalRows, groups: GroupMonitor) -> None:
        self.offered_segments: dict[str, tuple[int, int]] = {}  # The history that has each one's importable rows.
        self._clock, self._store, self._views, self._rows, self._groups = clock, store, views, rows, groups
        self._deadlines: dict[str, dict[NodeId | None, float]] = {}  # By group, and then by the announcing node.
        self._previous_views: dict[str, View] = {}
        views.subscribers.append(self._handle_view)

    def list_local_segments(self, group_id: str) -> list[Segment]:
        """Return this store's segments whose rows it has not yet offered to the group's present history."""
        state, history_id = self._rows.groups.get(group_id), self._views.views[group_id].history_id
        segments = state.old_segments if state else ()
        return [each for each in segments if self.offered_segments.get(each.segment_id) != history_id]

    def has_local_rows(self, group_id: str) -> bool:
        """Return whether this store has rows to import, or may have some once it has saved the group's view."""
        state, view = self._rows.groups.get(group_id), self._views.views[group_id]
        if state is not None and state.installed_id and not view.continues_history(state.view):
            return True
        return bool(self.list_local_segments(group_id))

    def is_pending(self, group_id: str) -> bool:
        """Return whether a store that can import, including this one, has not finished."""
        if max(self._deadlines.get(group_id, {}).values(), default=0.0) > self._clock.now():
            return True
        self._deadlines.pop(group_id, None)
        return self._store.is_writable and self.has_local_rows(group_id)

    def expect_import(self, group_id: str, node_id: NodeId | None, duration_s: float) -> None:
        self._deadlines.setdefault(group_id, {})[node_id] = self._clock.now() + duration_s

    def _handle_view(self, view: View) -> None:
        previous, self._previous_views[view.group_id] = self._previous_views.get(view.group_id, view), view
        if not view.continues_history(previous) and self._groups.has_majority(previous):
            self.expect_import(view.group_id, None, DISCOVERY_TIME_S)
