"""Accumulates the request events and failovers of all entry nodes, so that they outlast the node that saw them."""

from collections.abc import Mapping

from msgspec.structs import replace

from stagewire.api.cluster_view.activity import NodeActivity
from stagewire.api.cluster_view.events import MAX_RECENT_EVENTS, RequestEvent, group_events
from stagewire.transport.interface import NodeId

MAX_REMEMBERED_NODES = 1024  # A silent node that is forgotten and then reports again is counted twice.


class RequestHistory:
    def __init__(self) -> None:
        self.events: list[RequestEvent] = []  # Oldest first.
        self.failover_count = 0
        self._counted_activities: dict[NodeId, NodeActivity] = {}  # The least recently reported first.

    def record_activities(self, activities: Mapping[NodeId, NodeActivity]) -> None:
        """Add what each node has counted since the last call that included it."""
        new_events = []
        for node_id, activity in activities.items():
            counted = self._counted_activities.pop(node_id, None) or NodeActivity()
            self._counted_activities[node_id] = activity
            self.failover_count += activity.failover_count - counted.failover_count
            counts = {(event.time, event.predicate): event.count for event in counted.events}
            for event in activity.events:
                if count := event.count - counts.get((event.time, event.predicate), 0):
                    new_events.append(replace(event, count=count))
        if new_events:
            self.events = group_events([*self.events, *new_events])[-MAX_RECENT_EVENTS:]
        for node_id in list(self._counted_activities)[:-MAX_REMEMBERED_NODES]:
            del self._counted_activities[node_id]
