"""The peers that most recently exchanged a periodic probe with this node.

They form a symmetric random graph that the probes renew continuously. Its edges are known to work, and need no path
setup (ARP, NAT or tunnel state), so gossip, indirect probes and anti-entropy prefer them to random members.
"""

from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import NodeId


class RecentContacts:
    def __init__(self, table: MemberTable, capacity: int) -> None:
        self._table = table
        self._capacity = capacity
        self._node_ids: dict[NodeId, None] = {}  # Oldest first.

    def add_contact(self, node_id: NodeId) -> None:
        self._node_ids.pop(node_id, None)
        self._node_ids[node_id] = None
        if len(self._node_ids) > self._capacity:
            del self._node_ids[next(iter(self._node_ids))]

    def select_peers(self, count: int) -> list[MemberRecord]:
        """Return up to `count` live peers: the newest unsuspected contacts, then random members."""
        peers: dict[NodeId, MemberRecord] = {}
        for node_id in reversed(self._node_ids):
            record = self._table.get_live_peer(node_id)
            if record and record.status is MemberStatus.ALIVE:
                peers[node_id] = record
        if len(peers) < count:
            peers.update((record.node_id, record) for record in self._table.sample_live_peers(count))
        return list(peers.values())[:count]
