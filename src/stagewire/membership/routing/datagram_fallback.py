"""Copies datagrams to a direct link for each peer with which UDP fails in either direction, although TCP works."""

import math

from stagewire.membership.records import MemberRecord
from stagewire.membership.routing.link import IDLE_TIMEOUT_S, Link
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.table import MemberTable
from stagewire.transport.event_log import RateLimitedLog
from stagewire.transport.interface import NodeId

FILTER_MEMORY_S = 30.0
# A starved process explains a missing ack, and a handshake for each would starve it further.
STARVED_DIAL_INTERVAL_S = 30.0


class DatagramFallback:
    """Each datagram still goes by UDP too, so the first ack that arrives by UDP ends a peer's fallback."""

    def __init__(self, table: MemberTable, links: LinkTable) -> None:
        self.peer_ids: dict[NodeId, int] = {}  # With the number of acks that have arrived on a link since.
        self.log = RateLimitedLog(links.environment)
        self._table = table
        self._links = links
        self._clock = links.environment.clock
        self._filter_seen_at = self._starved_dial_at = -math.inf

    @property
    def has_seen_filter(self) -> bool:
        """Whether a peer has recently answered only on a link. The same filter probably affects other peers."""
        return self._clock.now() - self._filter_seen_at < FILTER_MEMORY_S

    def add_peer(self, peer: MemberRecord) -> bool:
        """Return whether the fallback to `peer` starts with this call."""
        if peer.node_id in self.peer_ids:
            return False
        if (peer.stall_s or self._table.local_record.stall_s) and not self.has_seen_filter:
            if self._clock.now() - self._starved_dial_at < STARVED_DIAL_INTERVAL_S:
                return False
            self._starved_dial_at = self._clock.now()
        self.peer_ids[peer.node_id] = 0
        return True

    def find_requested_link(self, node_id: NodeId) -> Link | None:
        """Return the link on which the peer has recently sent the copies of its own fallback."""
        link = self._links.get_link(node_id)
        return link if link and self._clock.now() - link.fallback_received_at < IDLE_TIMEOUT_S else None

    def record_ack(self, node_id: NodeId, is_from_link: bool) -> None:
        """An ack returns on the route of its ping, so one that arrives by UDP proves both directions."""
        if node_id not in self.peer_ids:
            return
        if not is_from_link:
            del self.peer_ids[node_id]
            return
        self.peer_ids[node_id] += 1
        self._filter_seen_at = self._clock.now()
        if self.peer_ids[node_id] == 2:  # The UDP copy of one ping may have been lost or overtaken.
            address = self._table.records[node_id].address
            detail = f"TCP passes between this node and {address} but UDP does not; their probes use a connection"
            self.log.count_event("datagrams_blocked", reason="udp_blocked", peer=address, detail=detail)
