"""Tells when a resume need not wait for other stores, because this node can have missed no delete."""

import math

from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.stores import CALL_TIMEOUT_S


class ResumeLease:
    """A delete waits for each holder that has answered a sync within a call timeout."""

    def __init__(self, context: LogContext) -> None:
        self._context = context
        self._started_at = self._expires_at = -math.inf
        self._has_synced = False  # With the changes from before `_started_at`.

    @property
    def is_valid(self) -> bool:
        return self._has_synced and self._context.clock.now() < self._expires_at

    def record_sync(self, received_at: float) -> None:
        """Call this after answering a peer's sync request."""
        stores, now = self._context.stores, self._context.clock.now()
        if now >= self._expires_at:
            self._started_at, self._has_synced = now, False
        self._expires_at = max(self._expires_at, received_at + CALL_TIMEOUT_S + stores.get_stall_allowance_s(()))
        if not self._has_synced and stores.responsive_peers and not self._context.find_hidden_stores():
            peers = stores.responsive_peers.values()
            self._has_synced = all(peer.is_synced and peer.status_requested_at > self._started_at for peer in peers)
