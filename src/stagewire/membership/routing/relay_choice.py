"""Chooses this node's relays, and keeps a link to every relay that any member uses."""

import math
from collections import Counter

from stagewire.membership.records import MemberRecord
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.paths import PathTable, compute_pair_hash
from stagewire.membership.routing.topology import is_behind_same_router, list_link_addresses
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import NodeId

RELAY_COUNT = 2
# Every member has a link to every relay in use, so all nodes choose from one pool, which grows with its users.
MIN_POOL_SIZE = 4
USERS_PER_RELAY = 16
MAX_REDIAL_INTERVAL_S = 2.0
RETRY_DELAY_S = 10.0  # For which a relay that could not be dialed leaves the pool.


class RelayChooser:
    def __init__(self, table: MemberTable, links: LinkTable, paths: PathTable) -> None:
        self.user_counts: Counter[NodeId] = Counter()  # Of each relay that a live member has published.
        self._table = table
        self._links = links
        self._paths = paths
        self._neighbor_ids: set[NodeId] = set()  # The live peers behind this node's router.
        self._preferred_ids: list[NodeId] = []
        self._impaired_ids: list[NodeId] = []  # The relays that drop large packets. They are tested until they pass.

    @property
    def needs_relays(self) -> bool:
        return not self._table.local_record.routes.accepts_datagrams or bool(self._neighbor_ids)

    def handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old and old.is_live:
            self._neighbor_ids.discard(old.node_id)
            if old.routes.relay_ids:
                self.user_counts -= Counter(old.routes.relay_ids)
        if new and new.is_live:
            if new.routes.relay_ids:
                self.user_counts.update(new.routes.relay_ids)
            local_record = self._table.local_record
            if new is not local_record:
                if is_behind_same_router(local_record, new):
                    self._neighbor_ids.add(new.node_id)
            elif old and old.routes.gateway_host != new.routes.gateway_host:
                peers = filter(None, map(self._table.get_live_peer, self._table.live_ids))
                self._neighbor_ids = {peer.node_id for peer in peers if is_behind_same_router(new, peer)}

    def update_preferences(self) -> None:
        """Rendezvous hashing spreads the nodes over the nearest and cheapest relays of the pool."""
        if not self.needs_relays:
            self._preferred_ids, self._impaired_ids = [], []
            return
        local_record, paths = self._table.local_record, self._paths
        candidates = [peer for each in self._table.live_ids if (peer := self._table.get_live_peer(each))]
        candidates = [peer for peer in candidates if self._can_relay(peer)]
        candidates = [peer for peer in candidates if peer.node_id not in self._neighbor_ids] or candidates
        impaired = [peer for peer in candidates if self._links.get_history(peer.node_id).drops_large_packets]
        self._impaired_ids = [peer.node_id for peer in impaired]
        candidates = [peer for peer in candidates if peer.node_id not in self._impaired_ids] or impaired
        candidates.sort(key=lambda peer: (paths.get_relay_cost(peer), peer.site != local_record.site, peer.node_id))
        pool = candidates[: max(MIN_POOL_SIZE, math.ceil(self.user_counts.total() / USERS_PER_RELAY))]
        distant_ids = paths.find_distant_relays(peer.node_id for peer in pool)
        pool.sort(
            key=lambda peer: (
                paths.get_relay_cost(peer),
                peer.node_id in distant_ids,
                compute_pair_hash(local_record.node_id, peer.node_id),
            )
        )
        self._preferred_ids = [peer.node_id for peer in pool[:RELAY_COUNT]]

    def choose_relay_ids(self) -> tuple[NodeId, ...]:
        """Return the relays to publish. A previous one stays until its replacement has a link."""
        if not self.needs_relays:
            return ()
        relay_ids = dict.fromkeys((*self._preferred_ids, *self._table.local_record.routes.relay_ids))
        return tuple(sorted([each for each in relay_ids if self._links.get_link(each)][:RELAY_COUNT]))

    def keep_links(self, relay_ids: tuple[NodeId, ...] = ()) -> None:
        """`relay_ids` defaults to all that are in use or preferred."""
        for relay_id in relay_ids or (*self.user_counts, *self._preferred_ids, *self._impaired_ids):
            if relay := self._table.get_live_peer(relay_id):
                addresses = list_link_addresses(self._table.local_record, relay)
                self._links.dial_peer(relay_id, addresses, MAX_REDIAL_INTERVAL_S)
            if link := self._links.get_link(relay_id):
                link.keep_open()
                if relay_id in self._preferred_ids or relay_id in self._impaired_ids:
                    link.check_large_packets()

    def _can_relay(self, peer: MemberRecord) -> bool:
        if not (peer.routes.is_relay and peer.routes.accepts_connections):
            return False
        history = self._links.get_history(peer.node_id)
        return history.failure is None or self._links.environment.clock.now() > history.next_dial_at + RETRY_DELAY_S
