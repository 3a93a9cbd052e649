"""Tells when a resume need not wait for other stores, because this node can have missed no delete."""

import math

from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.stores import CALL_TIMEOUT_S
from stagewire.transport.interface import NodeId


class ResumeLease:
    """A peer's delete waits for each holder that has answered that peer's sync within a call timeout."""

    def __init__(self, context: LogContext) -> None:
        self._context = context
        self._started_at = -math.inf
        self._expiry_times: dict[NodeId, float] = {}
        self._has_synced = False  # With the changes from before `_started_at`.

    @property
    def is_valid(self) -> bool:
        times = (self._expiry_times.get(node_id, -math.inf) for node_id in self._context.stores.peers)
        return self._has_synced and self._context.clock.now() < min(times, default=-math.inf)

    def record_sync(self, node_id: NodeId, received_at: float) -> None:
        """Call this after answering a peer's sync request."""
        stores, now = self._context.stores, self._context.clock.now()
        if node_id not in self._expiry_times or now >= min(self._expiry_times.values()):
            self._started_at, self._has_synced = now, False
        self._expiry_times = {each: time for each, time in self._expiry_times.items() if time > now}
        expires_at = received_at + CALL_TIMEOUT_S + stores.get_stall_allowance_s(())
        self._expiry_times[node_id] = max(self._expiry_times.get(node_id, -math.inf), expires_at)
        if not self._has_synced and stores.responsive_peers and not self._context.find_hidden_stores():
            peers = stores.responsive_peers.values()
            self._has_synced = all(peer.is_synced and peer.status_requested_at > self._started_at for peer in peers)
