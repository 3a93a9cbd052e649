"""Accumulates the request events and failovers of all entry nodes, so that they outlast the node that saw them."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from stagewire.api.cluster_view.activity import NodeActivity
from stagewire.api.cluster_view.events import MAX_RECENT_EVENTS, MAX_REQUEST_EVENTS, RequestEvent, group_events
from stagewire.transport.interface import NodeId

MAX_REMEMBERED_NODES = 1024  # A silent node that is forgotten and then reports again is counted twice.


class RequestCounts(msgspec.Struct, array_like=True):
    """What one entry node has counted since its start."""

    failover_count: int = 0
    events: list[RequestEvent] = []  # Oldest first.


class RequestHistory:
    def __init__(self) -> None:
        self.events: list[RequestEvent] = []  # Oldest first.
        self.failover_count = 0
        self._node_counts: dict[NodeId, RequestCounts] = {}  # The least recently reported first.

    def record_activities(self, activities: Mapping[NodeId, NodeActivity | RequestCounts]) -> None:
        """Add what each node has counted since the last call that included it. An outdated item adds nothing."""
        new_events = []
        for node_id, activity in activities.items():
            counted = self._node_counts[node_id] = self._node_counts.pop(node_id, RequestCounts())
            self.failover_count += max(activity.failover_count - counted.failover_count, 0)
            counted.failover_count = max(activity.failover_count, counted.failover_count)
            known_events = {(event.time, event.predicate): event for event in counted.events}
            for event in activity.events:
                known = known_events.get(key := (event.time, event.predicate))
                if (count := event.count - (known.count if known else 0)) > 0:
                    new_events.append(replace(event, count=count))
                    known_events[key] = event
            counted.events = sorted(known_events.values(), key=lambda event: event.time)[-2 * MAX_REQUEST_EVENTS :]
        if new_events:
            self.events = group_events([*self.events, *new_events])[-MAX_RECENT_EVENTS:]
        for node_id in list(self._node_counts)[:-MAX_REMEMBERED_NODES]:
            del self._node_counts[node_id]

    def export_counts(self) -> dict[NodeId, RequestCounts]:
        """Return the argument of `record_activities` for a node that started later, without the events of no use."""
        min_time = self.events[0].time if self.events else 0.0
        return {
            node_id: replace(counts, events=[event for event in counts.events if event.time >= min_time])
            for node_id, counts in self._node_counts.items()
        }
