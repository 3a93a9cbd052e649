"""Anti-entropy: each entry node follows the change feed of every other, and fetches the copies that it lacks.

The same exchange carries the roster, and tells which stores are responsive and writable.
"""

from contextlib import suppress

from stagewire.actor import ActorAddress, CallError
from stagewire.entry.request_log.copies import StoreId
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
    FETCH_LANE,
    LOG_ACTOR_ID,
    ChangeCursor,
    FetchCopies,
    FetchReply,
    StoreStatus,
    SyncNotice,
    SyncReply,
    SyncRequest,
)
from stagewire.entry.request_log.roster import StoreState, get_store_state
from stagewire.entry.request_log.stores import STORE_TAG, Peer
from stagewire.membership import MemberRecord
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.transport.interface import NodeId

MAX_FETCH_BYTES = 256 * 1024
SYNC_INTERVAL_S = 0.5
FAST_SYNC_INTERVAL_S = 0.02  # While the peer drains or repairs.
REPLACEMENT_TIMEOUT_S = 6.0  # The longest call timeout without stalls: by then every peer has noticed a stopped store.


class Synchronizer:
    def __init__(self, context: LogContext) -> None:
        self.fetched_copy_count = 0
        self.has_caught_up = False  # This run has at some time held every copy that its peers had for it.
        self._context = context
        self._actor, self._log, self._stores = context.actor, context.log, context.stores
        self._membership = context.actor.system.membership
        self._cursors: dict[StoreId, ChangeCursor] = {}
        self._saved_metadata: dict[str, object] = {}
        self._started_at = 0.0

    def start(self) -> None:
        self._started_at = self._context.clock.now()
        if not self._log.has_long_downtime:  # Otherwise it reads the feeds again, and fetches what it expired early.
            self._cursors = self._log.pop_metadata("cursors", dict[StoreId, ChangeCursor])
        self._stores.addresses = self._log.pop_metadata("addresses", dict[StoreId, str])
        self._stores.addresses[self._log.store_id] = self._membership.local_record.address
        self._stores.roster.merge_versions(self._log.pop_metadata("roster", dict[StoreId, int]))
        self._stores.roster.set_state(self._log.store_id, StoreState.ACTIVE)
        self.publish_store()
        self._membership.subscribe(self._handle_member_change)
        for record in list(self._membership.get_members()):
            self._handle_member_change(None, record)

    def publish_store(self) -> None:
        tag = f"{self._log.store_id}:{self._stores.roster.versions[self._log.store_id]}"
        self._membership.update_local_record(tags={**self._membership.local_record.tags, STORE_TAG: tag})
        self._membership.push_local_record(list(self._stores.peers))

    def request_sync(self, node_id: NodeId) -> None:
        if peer := self._stores.peers.get(node_id):
            peer.sync_requested.set()

    async def answer_sync(self, node_id: NodeId, request: SyncRequest, status: StoreStatus) -> SyncReply:
        self._merge_roster(request.roster)
        change_number = self._log.resolve_cursor(request.read_cursor or request.cursor)
        if peer := self._stores.peers.get(node_id):
            peer.acknowledged_change_number = self._log.resolve_cursor(request.cursor)
            if self._stores.responsive_peers.get(peer.store_id) is not peer:
                peer.sync_requested.set()
        is_first_sync = request.cursor.run_id != self._context.environment.node_id
        roster = self._stores.roster.get_versions(self._stores.roster.versions if is_first_sync else request.roster)
        reply = SyncReply(status, roster, None, request.cursor, False, self._stores.addresses if is_first_sync else {})
        with suppress(DiskError):
            reply.summaries, reply.cursor, reply.has_more = await self._log.list_changes(
                request.store_id, change_number
            )
        return reply

    async def answer_fetch(self, request: FetchCopies) -> FetchReply:
        try:
            result = await self._log.read_copies(request.request_ids, MAX_FETCH_BYTES)
        except DiskError:
            return FetchReply(None, request.request_ids)
        return FetchReply([copy for copy in result.copies if not copy.is_dormant], result.unread_ids)

    async def save_metadata(self) -> None:
        """Persist the roster, cursors and addresses if they changed, and forget the stores that were retired."""
        stores = self._stores
        retained_stores = stores.roster.get_versions()
        for table in (self._cursors, stores.synced_stores, stores.last_reply_times, stores.addresses):
            for store_id in [store_id for store_id in table if store_id not in retained_stores]:
                del table[store_id]
        values = {
            "roster": dict(stores.roster.versions),
            "cursors": dict(self._cursors),
            "addresses": dict(stores.addresses),
        }
        for key, value in values.items():
            if value != self._saved_metadata.get(key):
                await self._log.write_metadata(key, value)
                self._saved_metadata[key] = value

    def _mark_peer_synced(self, peer: Peer) -> None:
        """A new store also waits for silent peers to time out, because it may have to replace one of them."""
        stores, peer.is_synced = self._stores, True
        if self.has_caught_up or self._is_replacing_store():
            return
        peers = stores.peers.values() if self._log.is_new else stores.responsive_peers.values()
        self.has_caught_up = bool(stores.responsive_peers) and all(
            other.is_synced for other in peers if other.store_id in stores.roster.active_stores
        )

    def _is_replacing_store(self) -> bool:
        """A stopped store is no peer of a new store, but the other stores may still count its copies."""
        if not self._log.is_new or self._context.clock.now() - self._started_at > REPLACEMENT_TIMEOUT_S:
            return False
        stores = self._stores
        return not self._membership.is_synced or any(map(stores.has_store_stopped, stores.roster.active_stores))

    def _merge_roster(self, versions: dict[StoreId, int]) -> None:
        self._stores.roster.merge_versions(versions)
        if not self._stores.is_draining and self._log.store_id not in self._stores.roster.active_stores:
            self._stores.roster.set_state(self._log.store_id, StoreState.ACTIVE)
            self._actor.call_later(0, self.publish_store)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old is not None:
            self._stores.entry_records.pop(old.node_id, None)
        if new is None or new.role != ENTRY_ROLE:
            return
        self._stores.entry_records[new.node_id] = new
        if STORE_TAG not in new.tags:
            return
        store_id, version = new.tags[STORE_TAG].split(":")
        self._merge_roster({store_id: int(version)})
        if new.is_live and store_id != self._log.store_id and new.node_id not in self._stores.peers:
            if get_store_state(int(version)) is StoreState.ACTIVE:  # Its disk may not have its latest version.
                self._stores.roster.set_state(store_id, StoreState.ACTIVE)
            self._stores.addresses.setdefault(store_id, new.address)
            peer = self._stores.peers[new.node_id] = Peer(ActorAddress(new.node_id, LOG_ACTOR_ID), store_id, new.site)
            self._actor.spawn_task(self._follow_peer(peer))

    async def _follow_peer(self, peer: Peer) -> None:
        """Runs until the peer is both unresponsive and dead, so a false death interrupts nothing."""
        node_id = peer.address.node_id
        self._actor.monitor(peer.address)
        self._membership.push_local_record([node_id])
        try:
            while True:
                try:
                    with suppress(DiskError):
                        while await self._sync_page(peer):
                            pass
                    is_urgent = peer.status.is_draining or peer.status.is_repairing or peer.status.awaits_syncs
                except CallError:
                    self._stores.mark_unresponsive(peer)
                    self._mark_peer_synced(peer)
                    record, is_urgent = self._membership.get_member(node_id), False
                    if record is None or not record.is_live:
                        return
                interval_s = FAST_SYNC_INTERVAL_S if is_urgent and self._log.is_writable else SYNC_INTERVAL_S
                await self._context.wait_for_event(peer.sync_requested, interval_s)
        finally:
            self._stores.mark_unresponsive(peer)
            self._actor.demonitor(peer.address)
            del self._stores.peers[node_id]

    async def _sync_page(self, peer: Peer) -> bool:
        """Apply the next page of the peer's feed, and return whether more pages follow."""
        stores, clock = self._stores, self._context.clock
        cursor = self._cursors.get(peer.store_id, ChangeCursor())
        if self._log.is_writable:
            peer.read_cursor = None
        request = SyncRequest(self._log.store_id, cursor, stores.roster.get_versions(), peer.read_cursor)
        sent_at, timeout_s = clock.now(), stores.get_call_timeout_s(peer)
        try:
            reply = await self._actor.call(peer.address, request, SyncReply, timeout_s)
        except CallError:
            if clock.now() - sent_at < timeout_s + SYNC_INTERVAL_S:
                raise
            # The timer was late, so this node was stalled, and the reply may be unread.
            reply = await self._actor.call(peer.address, request, SyncReply, stores.get_call_timeout_s(peer))
        peer.status, peer.is_synced = reply.status, False
        peer.record_round_trip(clock.now() - sent_at)
        if stores.is_isolated:  # That time says nothing about the other stores, so their repair delay restarts.
            stores.last_reply_times.clear()
        if stores.responsive_peers.get(peer.store_id) is not peer:
            stores.responsive_peers[peer.store_id] = peer
            if record := stores.entry_records.get(peer.address.node_id):
                stores.addresses[peer.store_id] = record.address
            self._actor.send(peer.address, SyncNotice())
        stores.last_reply_times[peer.store_id] = clock.now()
        self._merge_roster(reply.roster)
        if reply.addresses:
            stores.addresses = reply.addresses | stores.addresses
        if stores.is_draining or reply.summaries is None:
            return False
        if request.read_cursor or (reply.summaries != "[]" and not self._log.is_writable):
            await self._fetch_copies(peer, await self._log.find_erased_requests(reply.summaries))
            peer.read_cursor = reply.cursor
            return reply.has_more and reply.cursor != request.read_cursor  # A peer of 0.3.0 ignores `read_cursor`.
        await self._fetch_copies(peer, await self._log.find_outdated_requests(reply.summaries))
        self._cursors[peer.store_id] = reply.cursor
        if not reply.has_more:
            stores.synced_stores[peer.store_id] = None
            is_repaired = self._log.store_id in reply.status.writable_stores and not reply.status.is_repairing
            if is_repaired or not self._log.is_new:
                self._mark_peer_synced(peer)
        return reply.has_more

    async def _fetch_copies(self, peer: Peer, request_ids: list[str]) -> None:
        while request_ids:
            timeout_s = 2 * self._stores.get_call_timeout_s(peer)
            reply = await self._actor.call(peer.address, FetchCopies(request_ids), FetchReply, timeout_s, FETCH_LANE)
            if reply.copies is None:
                raise DiskError(f"store {peer.store_id} cannot read its request log")
            await self._context.write_copies(reply.copies)
            self.fetched_copy_count += len(reply.copies)
            request_ids = reply.remaining_ids
