"""This node's view of the other entry nodes and their stores."""

import asyncio
import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from stagewire.actor import ActorAddress
from stagewire.entry.request_log.copies import QUORUM_SIZE, REPLICA_COUNT, StoreId, StoreSet, merge_store_sets
from stagewire.entry.request_log.log_messages import ChangeCursor, StoreStatus
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.request_log.roster import Roster
from stagewire.membership import MemberRecord, Membership, MemberStatus
from stagewire.transport.interface import NodeId

STORE_TAG = "store"  # "STORE_ID:ROSTER_VERSION" in an entry node's member record.
CALL_TIMEOUT_S = 2.0  # Plus four round trips.
MAX_ROUND_TRIP_S = 1.0
MAX_STALL_ALLOWANCE_S = 20.0
MIN_BACKLOG_DURATION_S = 1.0  # A burst of ordinary writes causes a shorter one.


@dataclass(slots=True, eq=False)
class Peer:
    """One entry process. After a restart, the old and the new process of one store are both peers for a while."""

    address: ActorAddress
    store_id: StoreId
    status: StoreStatus = field(default_factory=StoreStatus)
    round_trip_s: float = MAX_ROUND_TRIP_S
    status_requested_at: float = -math.inf
    acknowledged_cursor: ChangeCursor = field(default_factory=ChangeCursor)  # In this node's feed.
    rewound_cursor: ChangeCursor | None = None  # What it had acknowledged before `Repairer.request_verification`.
    verified_cursor: ChangeCursor | None = None  # Its last `SyncRequest.read_cursor`.
    backlog_started_at: float = math.inf  # Since then, the peer's feed has had more than one message could carry.
    read_cursor: ChangeCursor | None = None  # See `SyncRequest`.
    is_synced: bool = False  # The last sync left nothing to fetch, or failed, so there is nothing to wait for.
    sync_requested: asyncio.Event = field(default_factory=asyncio.Event)

    def record_round_trip(self, duration_s: float) -> None:
        """Track the minimum, since a sample includes disk time. The estimate rises slowly if the link slows down."""
        self.round_trip_s = min(duration_s, 2 * self.round_trip_s + 0.02, MAX_ROUND_TRIP_S)


class StoreDirectory:
    def __init__(self, membership: Membership, log: RequestLog) -> None:
        self.roster = Roster()
        self.peers: dict[NodeId, Peer] = {}
        self.responsive_peers: dict[StoreId, Peer] = {}  # Those that answered their last `SyncRequest`.
        self.entry_records: dict[NodeId, MemberRecord] = {}  # Including this node and the tombstones.
        self.addresses: dict[StoreId, str] = {}  # Where each store last ran.
        self.last_reply_times: dict[StoreId, float] = {}
        self.synced_stores: dict[StoreId, None] = {}  # This run has read their feeds to the end.
        self.stale_since: dict[StoreId, float] = {}  # This store may have missed their changes before that time.
        self.outlived_stores: set[StoreId] = set()  # From the peers whose feeds this run has read to the end.
        self.saved_outlived_stores: set[StoreId] = set()  # From the previous run. They have not answered since.
        self.replicated_stores: set[StoreId] = set()  # See `record_replication`.
        self.drained_stores: dict[StoreId, StoreSet] = {}  # Lost after a complete drain, with their unsynced stores.
        self.covered_stores: set[StoreId] = set()  # Inactive holders whose requests have had another copy since.
        self.forgotten_stores: set[StoreId] = set()  # Membership has dropped the record of one of their processes.
        self.sites: dict[StoreId, str] = {}
        self.has_moved = False  # This store has run at another address.
        self.started_at = membership.environment.clock.get_unix_time()
        self.monotonic_started_at = membership.environment.clock.now()
        self.drain_started_at = math.inf
        self._log = log
        self._membership = membership
        self._clock = membership.environment.clock

    @property
    def is_draining(self) -> bool:
        return self.drain_started_at < math.inf

    @property
    def has_backlog(self) -> bool:
        """Whether this store is still fetching copies that were assigned to it."""
        started_at = min((peer.backlog_started_at for peer in self.peers.values()), default=math.inf)
        return self._clock.now() - started_at > MIN_BACKLOG_DURATION_S

    @property
    def is_isolated(self) -> bool:
        """Whether several peers are silent and none answers. This node is then the likelier cause."""
        return len(self.peers) > 1 and not self.responsive_peers

    def should_report_backlog(self) -> bool:
        """Only one node fails its health check for a backlog, or one crash would take all out of a load balancer."""
        other_stores = set(self.list_writable_stores()) - {self._log.store_id}
        return (
            self.has_backlog
            and len(other_stores) >= QUORUM_SIZE
            and not any(
                self.responsive_peers[each].status.has_backlog for each in other_stores if each < self._log.store_id
            )
        )

    def mark_stale(self, store_ids: Iterable[StoreId]) -> None:
        """Count `store_ids` as unsynced until their next sync, if other stores can form a quorum without this one."""
        if len(self.roster.active_stores) > QUORUM_SIZE:
            self.stale_since |= dict.fromkeys(store_ids, self._clock.now())

    def get_stall_allowance_s(self, node_ids: Iterable[NodeId] | None = None) -> float:
        """Return what to add to a timeout on `node_ids`, by default on all responsive peers.

        It is 0 unless this node or one of those reports repeated stalls, so it does not delay a lost node's detection.
        """
        if node_ids is None:
            node_ids = (peer.address.node_id for peer in self.responsive_peers.values())
        records = self._membership.local_record, *filter(None, map(self._membership.get_member, node_ids))
        return min(2 * max(record.stall_s for record in records), MAX_STALL_ALLOWANCE_S)

    def get_call_timeout_s(self, peer: Peer) -> float:
        return CALL_TIMEOUT_S + 4 * peer.round_trip_s + self.get_stall_allowance_s([peer.address.node_id])

    def mark_unresponsive(self, peer: Peer) -> None:
        if self.responsive_peers.get(peer.store_id) is peer:
            del self.responsive_peers[peer.store_id]

    def list_writable_stores(self) -> list[StoreId]:
        """Return the stores that can record a copy now, in sorted order."""
        store_ids = [
            peer.store_id for peer in self.responsive_peers.values() if peer.store_id in peer.status.writable_stores
        ]
        if self._log.is_writable and not self.is_draining:
            store_ids.append(self._log.store_id)
        return sorted(store_ids)

    def list_unsynced_stores(self, *, includes_stale: bool = True) -> StoreSet:
        """Return the stores that may have requests which this store lost with an old disk, or changes that it missed.

        Replaced stores can never be synced with, so they are omitted once no other store is unsynced.
        """
        has_lost_nothing = self._log.is_new and bool(self.synced_stores)
        store_ids = tuple(
            store_id
            for store_id in self.roster.active_stores
            if store_id != self._log.store_id
            and (
                not (has_lost_nothing or store_id in self.synced_stores)
                or (includes_stale and store_id in self.stale_since)
            )
        )
        if includes_stale and len(self.outlived_stores.intersection(store_ids)) >= QUORUM_SIZE:
            # Two silent stores make a lookup inconclusive anyway, so this cannot hide a request.
            store_ids = tuple(store_id for store_id in store_ids if store_id not in self.outlived_stores)
        return () if all(map(self._is_replaced, store_ids)) else store_ids

    def list_outlived_stores(self) -> StoreSet:
        """Return the silent stores that a running store was synced with when they fell silent.

        The peers pass these on, so that a rolling restart does not make their copies unsynced.
        """
        store_ids = (self.synced_stores.keys() - self.stale_since.keys()) | self.outlived_stores
        return tuple(
            each for each in self.roster.active_stores if each in store_ids and each not in self.responsive_peers
        )

    def list_outlived_stores_to_save(self) -> StoreSet:
        dead_stores = set(self.list_outlived_stores()).difference(peer.store_id for peer in self.peers.values())
        return tuple(sorted(dead_stores | self.saved_outlived_stores))

    def confirm_outlived_stores(self) -> None:
        """Adopt the saved outlived stores once every other store has synced, and has not seen them return either.

        One store alone may have been cut off, so a second one must have saved them.
        """
        peers = [peer for peer in self.responsive_peers.values() if peer.store_id in self.synced_stores]
        saved_sets = [saved for peer in peers if (saved := peer.status.saved_outlived_stores) is not None]
        store_ids = self.saved_outlived_stores.intersection(*saved_sets)
        known_stores = {self._log.store_id, *store_ids, *(peer.store_id for peer in peers)}
        if saved_sets and known_stores.issuperset(self.roster.active_stores):
            self.outlived_stores |= store_ids

    def list_awaited_addresses(self) -> list[str]:
        """Return the last addresses of the dead stores without which this store serves none of their requests."""
        live_stores = {peer.store_id for peer in self.peers.values()}
        store_ids = [store_id for store_id in self.list_unsynced_stores() if store_id not in live_stores]
        if len(store_ids) < QUORUM_SIZE or all(set(store_ids).isdisjoint(holders) for holders in self._log.holder_sets):
            return []
        return self._list_unreplaced_addresses(store_ids)

    def list_silent_holder_addresses(self) -> list[str]:
        """Return the last addresses of the silent stores, if they may be all of some request's holders.

        The requests of two stores have a third holder, if another store was synced with them when they fell silent.
        """
        store_ids = set(self.roster.active_stores) - {self._log.store_id, *self.responsive_peers}
        holder_count = REPLICA_COUNT if store_ids.issubset(self.list_outlived_stores()) else QUORUM_SIZE
        return self._list_unreplaced_addresses(sorted(store_ids)) if len(store_ids) >= holder_count else []

    def record_replication(self, peer: Peer) -> None:
        """Note that each request of `peer` has had a second copy, or that its store was created while this one ran."""
        status, uptime_s = peer.status, self._clock.now() - self.monotonic_started_at
        is_later_store = status.saved_outlived_stores is None and status.uptime_s < uptime_s
        if is_later_store or len(status.replicated_on) >= QUORUM_SIZE:
            self.replicated_stores.add(peer.store_id)

    def may_have_last_copies(self, store_id: StoreId) -> bool:
        """Return whether drains before this run may have left requests on that store alone."""
        return store_id not in self.replicated_stores and not self._is_replaced(store_id)

    def have_all_answered(self, answering_stores: StoreSet) -> bool:
        """Return whether every other active store is in `answering_stores`, or was replaced."""
        return all(map(self._is_replaced, set(self.roster.active_stores) - {self._log.store_id, *answering_stores}))

    def is_roster_complete(self) -> bool:
        """Return whether membership has synced, and the store id of each live entry node is known."""
        records = self.entry_records.values()
        return self._membership.is_synced and all(STORE_TAG in record.tags for record in records if record.is_live)

    def list_lost_stores(self) -> StoreSet:
        """Return the inactive stores that may be alive. A store whose id is unknown is named by its node's address."""
        addresses = {
            record.address
            for record in self.entry_records.values()
            if STORE_TAG not in record.tags and not record.is_live and not self._has_process_exited(record)
        }
        return merge_store_sets(self.roster.lost_stores, addresses)

    def list_lost_addresses(self) -> list[str]:
        """Return the last addresses of the stores that may be alive, if enough are lost to make unknown ids 503."""
        if len(store_ids := self.list_lost_stores()) < QUORUM_SIZE:
            return []
        return [self.addresses.get(each, each) for each in store_ids if not self.has_store_stopped(each)]

    def list_unrepaired_addresses(self) -> list[str]:
        """Return the addresses of replaced stores that stay active, as they may have had a request's only copies."""
        live_stores = {self._log.store_id, *(peer.store_id for peer in self.peers.values())}
        if len(store_ids := set(self.roster.active_stores) - live_stores) < QUORUM_SIZE:
            return []
        return [self.addresses[store_id] for store_id in filter(self._is_replaced, store_ids)]

    def has_store_handed_over(self, store_id: StoreId) -> bool:
        """Return whether the store has drained, and no store that it had not synced with is absent."""
        if (unsynced_stores := self.drained_stores.get(store_id)) is None:
            return False
        absent_stores = self.roster.get_versions().keys() - {
            self._log.store_id,
            *self.responsive_peers,
            *self.drained_stores,
        }
        return absent_stores.isdisjoint(unsynced_stores)

    def list_outdated_addresses(self, change_number: int) -> list[str]:
        """Return the last addresses of the stores that may serve later, and lack a row up to `change_number`."""
        log, store_ids = self._log, self.roster.get_versions().keys() - {self._log.store_id}
        store_ids -= {peer.store_id for peer in self.responsive_peers.values() if peer.status.is_draining}
        store_ids -= {
            store_id
            for store_id in self.roster.lost_stores
            if self._has_lost_store_drained(store_id)
            or log.resolve_cursor(log.acknowledged_cursors.get(store_id, ChangeCursor())) >= change_number
        }
        return self._list_unreplaced_addresses(sorted(store_ids))

    def _has_lost_store_drained(self, store_id: StoreId) -> bool:
        """A process publishes its own store as lost only at the end of a complete drain."""
        tags = [record.tags[STORE_TAG] for record in self._list_records(store_id)]
        return store_id in self.drained_stores or f"{store_id}:{self.roster.versions[store_id]}" in tags

    def _list_unreplaced_addresses(self, store_ids: Iterable[StoreId]) -> list[str]:
        return [self.addresses.get(store_id, store_id) for store_id in store_ids if not self._is_replaced(store_id)]

    def has_store_stopped(self, store_id: StoreId) -> bool:
        """Return whether every known process of the store has exited. A timeout is no evidence of that."""
        records = self._list_records(store_id)
        return all(map(self._has_process_exited, records)) if records else self._is_replaced(store_id)

    def is_store_dead(self, store_id: StoreId) -> bool:
        """Return whether membership has declared the store's process dead, so that no member reaches it."""
        records = self._list_records(store_id)
        return (bool(records) or store_id in self.forgotten_stores) and not any(record.is_live for record in records)

    def _list_records(self, store_id: StoreId) -> list[MemberRecord]:
        return [record for record in self.entry_records.values() if record.tags.get(STORE_TAG, "").startswith(store_id)]

    def _is_replaced(self, store_id: StoreId) -> bool:
        """Return whether the store has no live process, and a store that was created at its last address answers."""
        address = self.addresses.get(store_id)
        has_moved = {peer.store_id: peer.status.has_moved for peer in self.responsive_peers.values()}
        has_moved[self._log.store_id] = self.has_moved
        return (
            address is not None
            and store_id not in has_moved
            and any(self.addresses.get(other) == address and not has_moved[other] for other in has_moved)
            and not any(record.is_live for record in self._list_records(store_id))
        )

    def _has_process_exited(self, record: MemberRecord) -> bool:
        """Return whether the process announced its exit, or another entry node answers at its address."""
        node_ids = (
            self._membership.local_record.node_id,
            *(peer.address.node_id for peer in self.responsive_peers.values()),
        )
        return record.status is MemberStatus.LEFT or any(
            other.address == record.address and other.is_live and not record.is_live
            for other in filter(None, map(self.entry_records.get, node_ids))
        )

    def get_site(self, store_id: StoreId) -> str | None:
        return self.sites.get(store_id)

    def get_latency_s(self, store_id: StoreId) -> float:
        """Return the time that a message from the store takes, or 0 if that is unknown."""
        return self.get_max_round_trip_s([store_id]) / 2

    def get_max_round_trip_s(self, store_ids: Iterable[StoreId]) -> float:
        peers = filter(None, map(self.responsive_peers.get, store_ids))
        return max((peer.round_trip_s for peer in peers), default=0.0)
