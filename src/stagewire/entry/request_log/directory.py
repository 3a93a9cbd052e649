"""This node's knowledge of the other entry nodes and their stores. Asking for a status also exchanges the views."""

import asyncio
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from stagewire.actor import Actor, ActorAddress, CallError
from stagewire.entry.request_log.interface import StoreId
from stagewire.entry.request_log.large_calls import FETCH_LANE
from stagewire.entry.request_log.log_messages import (
    LOG_ACTOR_ID,
    Announcement,
    StatusReply,
    StatusRequest,
    StoreStatus,
)
from stagewire.entry.request_log.old_roster import OldRoster
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import Member, View, choose_members
from stagewire.errors import UsageError
from stagewire.membership import MemberRecord, MemberStatus
from stagewire.membership.awareness import TIMER_TOLERANCE_S
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.transport.interface import Clock, NodeId

CALL_TIMEOUT_S = 2.0  # Plus four round trips.
MAX_ROUND_TRIP_S = 1.0
MAX_STALL_ALLOWANCE_S = 20.0
TICK_INTERVAL_S = 0.25
MIN_STATUS_INTERVAL_S = 0.5
MAX_STATUS_CALLS_PER_S = 8.0  # To the peers that answer. Failed calls and membership report a loss sooner.


async def wait_for_event(clock: Clock, event: asyncio.Event, timeout_s: float) -> None:
    """Return once `event` is set or after `timeout_s`, and clear it."""
    timer = clock.call_later(timeout_s, event.set)
    try:
        await event.wait()
    finally:
        timer.cancel()
        event.clear()


@dataclass(slots=True, eq=False)
class Peer:
    """One entry process. After a restart, the old and the new process of one store are both peers for a while."""

    node_id: NodeId
    address: str
    site: str
    status: StoreStatus = field(default_factory=lambda: StoreStatus("", 0, False, False, ""))
    round_trip_s: float = MAX_ROUND_TRIP_S
    status_asked_at: float = 0.0  # `status` is no older than this.
    started_at: float = 0.0  # Unix seconds, by its own clock.
    unix_time: float = 0.0  # At its last reply, by its own clock.
    discovered_at: float = 0.0  # By this node's monotonic clock.
    reached_stores: frozenset[StoreId] = frozenset()  # The other stores that answer it.
    is_new: bool = True  # No call for its status has ended yet.
    status_requested: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def store_id(self) -> StoreId:
        """It is empty until the peer has answered."""
        return self.status.store_id

    @property
    def is_writable(self) -> bool:
        return self.status.is_writable

    @property
    def is_draining(self) -> bool:
        return self.status.is_draining

    @property
    def log_address(self) -> ActorAddress:
        return ActorAddress(self.node_id, LOG_ACTOR_ID)

    def create_member(self) -> Member:
        return Member(self.store_id, self.status.incarnation, self.address, self.site)


class StoreDirectory:
    def __init__(self, actor: Actor, store: Store, views: ViewTable, old_roster: OldRoster) -> None:
        self._membership = actor.system.membership
        record = self._membership.local_record
        self.local_peer = Peer(record.node_id, record.address, record.site, round_trip_s=0.0, is_new=False)
        self.peers: dict[NodeId, Peer] = {}  # The other entry processes, until they are both silent and dead.
        self.responsive_peers: dict[StoreId, Peer] = {}  # Those that answered their last call.
        self.forgotten_members: set[tuple[int, StoreId]] = set()  # With the id of their view.
        self.subscribers: list[Callable[[], None]] = []
        self._actor = actor
        self._store = store
        self._views = views
        self._old_roster = old_roster
        self._clock = actor.system.environment.clock
        self._started_at = self._clock.now()
        self.local_peer.started_at = self._clock.get_unix_time()
        self.drain_started_at = math.inf
        self.first_contact_at = math.inf  # When another store first answered.
        self._may_return = False
        self._ticked_at = self._delayed_at = self._stalled_at = self._changed_at = self._started_at
        self._failure_times: dict[StoreId, float] = {}  # When each store stopped answering or writing.
        self._chosen_members: dict[int, tuple[Member, ...]] = {}

    @property
    def is_isolated(self) -> bool:
        """Whether several peers are silent and none answers. This node is then the likelier cause."""
        return len(self.peers) > 1 and not self.responsive_peers

    @property
    def is_discovering(self) -> bool:
        """Whether a store that has not been asked yet may answer soon."""
        return not self._membership.is_synced or any(peer.is_new for peer in self.peers.values())

    @property
    def uptime_s(self) -> float:
        return self._clock.now() - self._started_at

    @property
    def stable_time_s(self) -> float:
        """For how long this node has run without a stall, and seen the same stores with the same statuses."""
        self._detect_stall()
        return self._clock.now() - max(self._changed_at, self._stalled_at)

    def start(self) -> None:
        self._started_at = self._ticked_at = self._clock.now()
        self._actor.call_every(TICK_INTERVAL_S, self._detect_stall)
        self._store.handle_status_change = self._update_local_status
        self._update_local_status()
        self._membership.subscribe(self._handle_member_change)
        for record in list(self._membership.get_members()):
            self._handle_member_change(None, record)

    def begin_drain(self, may_return: bool) -> None:
        self.drain_started_at, self._may_return = self._clock.now(), may_return
        self._update_local_status()
        for peer in self.peers.values():
            peer.status_requested.set()

    def get_peer(self, store_id: StoreId) -> Peer | None:
        """Return the store's process if it answers. It may be this one."""
        return self.local_peer if store_id == self.local_peer.store_id else self.responsive_peers.get(store_id)

    def get_store_id(self, node_id: NodeId) -> StoreId:
        return peer.store_id if (peer := self.peers.get(node_id)) else ""

    def get_latest_unix_time(self) -> float:
        """Return the maximum over this node and the responsive peers, so one clock that is behind has no effect."""
        return max([self._clock.get_unix_time(), *(peer.unix_time for peer in self.responsive_peers.values())])

    def list_writable_stores(self) -> list[Peer]:
        """Return the stores, including this one, that answer, can write and do not drain."""
        peers = self.local_peer, *self.responsive_peers.values()
        return [peer for peer in peers if peer.is_writable and not peer.is_draining]

    def choose_members(self, shard: int) -> tuple[Member, ...]:
        """Return the members that the shard's groups should have among the writable stores."""
        if shard not in self._chosen_members:
            self._chosen_members[shard] = choose_members(shard, map(Peer.create_member, self.list_writable_stores()))
        return self._chosen_members[shard]

    def get_failure_duration_s(self, store_id: StoreId) -> float:
        """Return for how long the store has not both answered and been writable."""
        if (peer := self.get_peer(store_id)) and peer.is_writable:
            return 0.0
        return self._clock.now() - self._failure_times.get(store_id, self._started_at)

    def has_lost_store(self, store_id: StoreId, before: float) -> bool:
        """Return whether the store has answered this process, and has not since a time `before`."""
        return self._failure_times.get(store_id, math.inf) < before and self.get_peer(store_id) is None

    def is_reported_alive(self, member: Member, *, must_stall: bool = False) -> bool:
        """Return whether membership sees a process of `member` alive, as when only this node cannot reach it.

        With `must_stall`, that process must also report repeated stalls.
        """
        return any(
            (peer.store_id == member.store_id if peer.store_id else peer.address == member.address)
            and (record := self._membership.get_member(peer.node_id)) is not None
            and record.status is MemberStatus.ALIVE
            and (record.stall_s > 0 or not must_stall)
            for peer in self.peers.values()
        )

    def is_replaced(self, view: View, member: Member) -> bool:
        """Return whether a store outside `view` answers at the address of `member`, and was created there.

        An address in a private network identifies no machine.
        """
        return any(
            peer.address == peer.status.first_address == member.address
            and view.get_member(peer.store_id) is None
            and (record := self._membership.get_member(peer.node_id)) is not None
            and record.qualified_address == record.address
            for peer in (self.local_peer, *self.responsive_peers.values())
        )

    def get_stall_allowance_s(self, node_ids: Iterable[NodeId] | None = None) -> float:
        """Return what to add to a timeout on `node_ids`, by default on all responsive peers.

        It is 0 unless one of those reports repeated stalls, or this node's continue, so it does not delay a lost
        node's detection. `report_failed_call` covers a call during which this node stalls again.
        """
        if node_ids is None:
            node_ids = (peer.node_id for peer in self.responsive_peers.values())
        records = [*filter(None, map(self._membership.get_member, node_ids))]
        now = self._clock.now()
        if now - self._delayed_at < CALL_TIMEOUT_S or now - self._ticked_at > TICK_INTERVAL_S + TIMER_TOLERANCE_S:
            records.append(self._membership.local_record)
        return min(2 * max((record.stall_s for record in records), default=0.0), MAX_STALL_ALLOWANCE_S)

    def get_distance_s(self, peer: Peer) -> float:
        """Return the network's round trip time, which unlike `Peer.round_trip_s` does not grow with the load, or 0."""
        return self._membership.get_round_trip_s(peer.node_id) or 0.0

    def get_call_timeout_s(self, peer: Peer) -> float:
        return CALL_TIMEOUT_S + 4 * peer.round_trip_s + self.get_stall_allowance_s([peer.node_id])

    def announce(self, announcement: Announcement) -> None:
        for peer in self.peers.values():
            self._actor.send(peer.log_address, announcement)

    def request_status(self, node_id: NodeId) -> None:
        if peer := self.peers.get(node_id):
            peer.status_requested.set()

    def answer_status_request(self, node_id: NodeId, request: StatusRequest) -> StatusReply:
        if (peer := self.peers.get(node_id)) and not (peer.store_id and self.get_peer(peer.store_id)):
            peer.status_requested.set()
        views = self._views.list_differing_views(request.shard_digests)
        old_roster = self._old_roster.get_differing_state(request.old_roster_digest)
        local_peer, reached_stores = self.local_peer, frozenset(self.responsive_peers)
        return StatusReply(local_peer.status, self.uptime_s, local_peer.started_at, views, old_roster, reached_stores)

    def report_failed_call(self, peer: Peer, sent_at: float) -> bool:
        """Return whether it counts. It does not if this node has stalled since, so that the reply may be unread."""
        self._detect_stall()
        record = self._membership.get_member(peer.node_id)
        if self._stalled_at > sent_at and record is not None and record.status is MemberStatus.ALIVE:
            peer.status_requested.set()
            return False
        self.mark_unresponsive(peer)
        return True

    def mark_unresponsive(self, peer: Peer) -> None:
        if self.responsive_peers.get(peer.store_id) is peer:
            del self.responsive_peers[peer.store_id]
            if peer.is_writable:
                self._failure_times[peer.store_id] = self._clock.now()
            for other in self.peers.values():  # The store may have restarted.
                if other.store_id == peer.store_id:
                    other.status_requested.set()
            self._notify_subscribers()

    def _detect_stall(self) -> None:
        previous, self._ticked_at = self._ticked_at, self._clock.now()
        if self._ticked_at - previous > TICK_INTERVAL_S + TIMER_TOLERANCE_S:
            self._delayed_at = self._ticked_at
        if self._ticked_at - previous > CALL_TIMEOUT_S / 2:
            self._stalled_at = self._ticked_at

    def _notify_subscribers(self) -> None:
        self._chosen_members.clear()
        self._changed_at = self._clock.now()
        for callback in self.subscribers:
            callback()

    def _set_status(self, peer: Peer, status: StoreStatus) -> None:
        if peer.is_writable and not status.is_writable:
            self._failure_times[status.store_id] = self._clock.now()
        peer.status = status
        self._notify_subscribers()

    def _update_local_status(self) -> None:
        store, is_draining = self._store, self.drain_started_at < math.inf
        status = StoreStatus(
            store.store_id, store.incarnation, store.is_writable, is_draining, store.first_address, self._may_return
        )
        if status != self.local_peer.status:
            self._set_status(self.local_peer, status)
            self.announce(Announcement(has_new_status=True))

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is None or new.role != ENTRY_ROLE or new.node_id == self.local_peer.node_id:
            return
        if peer := self.peers.get(new.node_id):
            if old is None or old.status != new.status:
                peer.status_requested.set()
        elif new.is_live:
            peer = self.peers[new.node_id] = Peer(new.node_id, new.address, new.site)
            peer.discovered_at = self._clock.now()
            self._actor.spawn_critical_task(self._follow_peer(peer))

    async def _follow_peer(self, peer: Peer) -> None:
        """Runs until the peer is both silent and dead, so a false death interrupts nothing."""
        self._actor.monitor(peer.log_address)
        self._membership.push_local_record([peer.node_id])
        self._membership.measure_round_trip(peer.node_id, lambda round_trip_s: None)
        self._actor.send(peer.log_address, Announcement(), lane=FETCH_LANE)  # A repair then waits for no handshake.
        try:
            while True:
                interval_s, sent_at = MIN_STATUS_INTERVAL_S, self._clock.now()
                try:
                    await self._request_status(peer)
                    interval_s = max(interval_s, len(self.responsive_peers) / MAX_STATUS_CALLS_PER_S)
                except CallError:
                    if self.report_failed_call(peer, sent_at):
                        self._actor.system.calls.fail_calls(peer.node_id, LOG_ACTOR_ID, "timeout")
                    if (record := self._membership.get_member(peer.node_id)) is None or not record.is_live:
                        return
                peer.is_new = False
                await wait_for_event(self._clock, peer.status_requested, interval_s)
        finally:
            del self.peers[peer.node_id]
            self._actor.demonitor(peer.log_address)

    async def _request_status(self, peer: Peer) -> None:
        request = StatusRequest(self._views.shard_digests if peer.store_id else [], self._old_roster.digest)
        sent_at = self._clock.now()
        reply = await self._actor.call(peer.log_address, request, StatusReply, self.get_call_timeout_s(peer))
        # The minimum, since a sample includes the peer's queue. The estimate rises slowly if the link slows down.
        peer.round_trip_s = min(self._clock.now() - sent_at, 2 * peer.round_trip_s + 0.02, MAX_ROUND_TRIP_S)
        store_id, peer.started_at, peer.reached_stores = reply.status.store_id, reply.started_at, reply.reached_stores
        peer.unix_time = reply.started_at + reply.uptime_s
        self._views.learn_views(reply.views, store_id)
        if reply.old_roster is not None:
            self._old_roster.merge_state(reply.old_roster)
        if store_id == self.local_peer.store_id:
            self._check_copy(peer, reply, sent_at)
        elif (other := self.responsive_peers.get(store_id)) is not None and other is not peer:
            other.status_requested.set()
        elif other is None or reply.status != peer.status:
            self.responsive_peers[store_id] = peer
            self.first_contact_at = min(self.first_contact_at, self._clock.now())
            self.forgotten_members = {each for each in self.forgotten_members if each[1] != store_id}
            self._set_status(peer, reply.status)
        peer.status, peer.status_asked_at = reply.status, sent_at

    def _check_copy(self, peer: Peer, reply: StatusReply, sent_at: float) -> None:
        """Of two processes of one store, the later one exits. Wall clocks decide if the uptimes are too close."""
        equal_uptime_at = self._started_at + reply.uptime_s
        is_later = equal_uptime_at > sent_at
        if sent_at <= equal_uptime_at <= self._clock.now():
            is_later = (self.local_peer.started_at, self.local_peer.node_id) > (reply.started_at, peer.node_id)
        if is_later and not (failure := self._actor.system.failure).done():
            message = (
                f"the data directory is a copy of store {reply.status.store_id}, which runs at {peer.address}; "
                "use an empty --data-dir, or stop that node first"
            )
            failure.set_exception(UsageError(message))
