"""Anti-entropy: each entry node follows the change feed of every other, and fetches the copies that it lacks.

The same exchange carries the roster, and tells which stores are responsive and writable.
"""

import asyncio
import math
from contextlib import suppress

from msgspec.structs import replace

from stagewire.actor import ActorAddress, CallError
from stagewire.entry.request_log.copies import StoreId
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.fetcher import Fetcher, FetchResult
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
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
from stagewire.entry.request_log.rows import has_dormant_outcome
from stagewire.entry.request_log.stores import CALL_TIMEOUT_S, STORE_TAG, Peer
from stagewire.errors import UsageError
from stagewire.membership import MemberRecord
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.transport.interface import NodeId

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
        self._started_at = self._checked_at = 0.0
        self._clone_ids: set[NodeId] = set()  # Other processes with this store's id.

    def start(self) -> None:
        self._started_at = self._checked_at = self._context.clock.now()
        if not self._log.has_long_downtime:  # Otherwise it reads the feeds again, and replaces its dormant outcomes.
            self._cursors = self._log.pop_metadata("cursors", dict[StoreId, ChangeCursor])
        self._stores.addresses = self._log.pop_metadata("addresses", dict[StoreId, str])
        self._stores.saved_outlived_stores = self._log.pop_metadata("outlived_stores", set[StoreId])
        store_id, local_record = self._log.store_id, self._membership.local_record
        has_new_address = self._stores.addresses.get(store_id, local_record.address) != local_record.address
        self._stores.has_moved = self._log.pop_metadata("has_moved", bool) or has_new_address
        self._stores.addresses[store_id], self._stores.sites[store_id] = local_record.address, local_record.site
        self._actor.call_every(SYNC_INTERVAL_S, self._detect_pause)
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
        change_number = self._log.resolve_cursor(request.read_cursor or request.cursor, request.store_id)
        if peer := self._stores.peers.get(node_id):
            peer.acknowledged_cursor, peer.verified_cursor = request.cursor, request.read_cursor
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
            result = await self._log.read_copies(request.request_ids, request.max_bytes)
        except DiskError:
            return FetchReply(None, request.request_ids, [])
        copies = [copy for copy in result.copies if not has_dormant_outcome(copy)]  # A lookup must confirm them first.
        merge_progress = self._context.merge_unstored_progress
        copies = [
            copy if copy.is_accepted else replace(copy, recorded_on=merge_progress(copy).recorded_on) for copy in copies
        ]
        return FetchReply(copies, result.unread_ids, result.damaged_ids)

    async def save_metadata(self) -> None:
        """Persist the roster, cursors and addresses if they changed, and forget the stores that were retired."""
        stores = self._stores
        retained_stores = stores.roster.get_versions()
        if not self._log.has_dormant_outcomes:  # The feed omits those, so a later cursor says nothing about them.
            for peer in stores.responsive_peers.values():
                if peer.acknowledged_cursor.run_id:
                    self._log.acknowledged_cursors[peer.store_id] = peer.acknowledged_cursor
        for table in (
            self._cursors,
            self._log.acknowledged_cursors,
            stores.synced_stores,
            stores.stale_since,
            stores.last_reply_times,
            stores.addresses,
        ):
            for store_id in [store_id for store_id in table if store_id not in retained_stores]:
                del table[store_id]
        stores.outlived_stores.intersection_update(stores.roster.active_stores)
        stores.saved_outlived_stores.intersection_update(stores.roster.active_stores)
        stores.replicated_stores.intersection_update(retained_stores)
        stores.forgotten_stores.intersection_update(retained_stores)
        stores.sites = {key: site for key, site in stores.sites.items() if key in stores.roster.versions}
        values = {
            "roster": dict(stores.roster.versions),
            "cursors": dict(self._cursors),
            "acknowledged_cursors": dict(self._log.acknowledged_cursors),
            "addresses": dict(stores.addresses),
            "has_moved": stores.has_moved,
            "outlived_stores": stores.list_outlived_stores_to_save(),
        }
        for key, value in values.items():
            if value != self._saved_metadata.get(key):
                await self._log.write_metadata(key, value)
                self._saved_metadata[key] = value

    async def _save_roster(self) -> None:
        with suppress(DiskError):
            await self.save_metadata()

    def _count_copies(self, copy_count: int) -> None:
        self.fetched_copy_count += copy_count

    def _detect_pause(self) -> None:
        """After a pause that outlasts a call, the peers may have recorded changes without this store."""
        previous, self._checked_at = self._checked_at, self._context.clock.now()
        if self._checked_at - previous > SYNC_INTERVAL_S + CALL_TIMEOUT_S:
            self._stores.mark_stale(self._stores.responsive_peers)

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
            if new is None and STORE_TAG in old.tags:
                self._stores.forgotten_stores.add(old.tags[STORE_TAG].partition(":")[0])
        if new is None or new.role != ENTRY_ROLE:
            return
        self._stores.entry_records[new.node_id] = new
        if STORE_TAG not in new.tags:
            return
        store_id, version = new.tags[STORE_TAG].split(":")
        self._stores.sites[store_id] = new.site
        self._stores.addresses.setdefault(store_id, new.address)
        # A disk from a backup lacks the copies of a later drain, so only a witness of the drain may report it.
        is_witness = new.node_id in self._stores.peers or store_id in self._stores.synced_stores
        if is_witness or get_store_state(int(version)) is StoreState.ACTIVE:
            self._merge_roster({store_id: int(version)})
        if is_witness and store_id not in self._stores.roster.active_stores:
            self._actor.spawn_task(self._save_roster())
        peer = self._stores.peers.get(new.node_id)
        if peer and peer.status.is_draining and get_store_state(int(version)) is StoreState.LOST:
            self._stores.drained_stores[store_id] = peer.status.unsynced_stores
        has_successor = bool(set(self._stores.list_writable_stores()) - {store_id, self._log.store_id})
        if peer and has_successor and get_store_state(int(version)) is StoreState.RETIRED:
            self._stores.covered_stores.add(store_id)
        is_clone = store_id == self._log.store_id and new.node_id != self._context.environment.node_id
        if is_clone and new.is_live and new.node_id not in self._clone_ids:
            self._clone_ids.add(new.node_id)
            self._actor.spawn_task(self._check_clone(new.node_id))
        if new.is_live and store_id != self._log.store_id and new.node_id not in self._stores.peers:
            if get_store_state(int(version)) is StoreState.ACTIVE:  # Its disk may not have its latest version.
                self._stores.roster.set_state(store_id, StoreState.ACTIVE)
            peer = self._stores.peers[new.node_id] = Peer(ActorAddress(new.node_id, LOG_ACTOR_ID), store_id)
            self._actor.spawn_task(self._follow_peer(peer))

    async def _check_clone(self, node_id: NodeId) -> None:
        """Fail this node if an earlier process with its store id answers. After a restart, the earlier one is gone."""
        address, store_id = ActorAddress(node_id, LOG_ACTOR_ID), self._log.store_id
        while (record := self._membership.get_member(node_id)) and record.is_live:
            with suppress(CallError):
                request, sent_at = SyncRequest(store_id, ChangeCursor(), {}), self._context.clock.now()
                reply = await self._actor.call(address, request, SyncReply, REPLACEMENT_TIMEOUT_S)
                if self._has_started_later(node_id, reply.status, sent_at) and not self._actor.system.failure.done():
                    message = (
                        f"the data directory is a copy of store {store_id}, which runs at {record.address}; "
                        "use an empty --data-dir, or stop that node first"
                    )
                    self._actor.system.failure.set_exception(UsageError(message))
            await asyncio.sleep(SYNC_INTERVAL_S)
        self._clone_ids.remove(node_id)

    def _has_started_later(self, node_id: NodeId, status: StoreStatus, requested_at: float) -> bool:
        """The wall clocks decide only if the two uptimes differ by less than the round trip."""
        stores = self._stores
        equal_uptime_at = stores.monotonic_started_at + status.uptime_s
        if requested_at <= equal_uptime_at <= self._context.clock.now():
            return (stores.started_at, self._context.environment.node_id) > (status.started_at, node_id)
        return equal_uptime_at > requested_at

    async def _follow_peer(self, peer: Peer) -> None:
        """Runs until the peer is both unresponsive and dead, so a false death interrupts nothing."""
        node_id, fetcher = peer.address.node_id, Fetcher(self._context, peer, self._count_copies)
        self._actor.monitor(peer.address)
        self._membership.push_local_record([node_id])
        try:
            while True:
                try:
                    while await self._sync_page(peer, fetcher):
                        pass
                    is_urgent = peer.status.is_draining or peer.status.is_repairing or peer.status.awaits_syncs
                except DiskError:
                    self._stores.mark_stale([peer.store_id])
                    peer.backlog_started_at, is_urgent = math.inf, False
                except CallError:
                    peer.backlog_started_at = math.inf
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

    async def _sync_page(self, peer: Peer, fetcher: Fetcher) -> bool:
        """Apply the next page of the peer's feed, and return whether more pages follow."""
        stores, clock = self._stores, self._context.clock
        cursor = self._cursors.get(peer.store_id, ChangeCursor())
        if self._log.is_writable and not stores.is_draining:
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
        peer.status, peer.status_requested_at, peer.is_synced = reply.status, sent_at, False
        peer.record_round_trip(clock.now() - sent_at)
        if stores.is_isolated:  # That time says nothing about the other stores, so their repair delay restarts.
            stores.last_reply_times.clear()
        if stores.responsive_peers.get(peer.store_id) is not peer:
            stores.responsive_peers[peer.store_id] = peer
            if record := stores.entry_records.get(peer.address.node_id):
                stores.addresses[peer.store_id] = record.address
            self._actor.send(peer.address, SyncNotice())
        stores.last_reply_times[peer.store_id] = clock.now()
        stores.record_replication(peer)
        stores.outlived_stores.discard(peer.store_id)
        stores.saved_outlived_stores.discard(peer.store_id)
        self._merge_roster(reply.roster)
        if reply.addresses:
            stores.addresses = reply.addresses | stores.addresses
        return await self._apply_page(peer, fetcher, reply)

    async def _apply_page(self, peer: Peer, fetcher: Fetcher, reply: SyncReply) -> bool:
        """A full or draining store only updates its existing rows, under a cursor that acknowledges nothing."""
        stores, summaries = self._stores, reply.summaries
        if summaries is None:
            self._skip_unreadable_peer(peer)
            return False
        takes_rows = not peer.read_cursor and not stores.is_draining and (self._log.is_writable or summaries == "[]")
        find_requests = self._log.find_outdated_requests if takes_rows else self._log.find_outdated_rows
        request_ids = await find_requests(summaries)
        if reply.status.is_draining and not stores.is_draining:  # The peer may have the only intact copy.
            request_ids += await self._log.find_damaged_rows(summaries)
        result = await fetcher.fetch_copies(request_ids)
        if result is FetchResult.UNREADABLE:
            self._skip_unreadable_peer(peer)
            return False
        if result is FetchResult.COMPLETE and takes_rows:
            self._cursors[peer.store_id] = reply.cursor
        elif result is FetchResult.COMPLETE:
            peer.read_cursor = reply.cursor
        if reply.has_more or result is not FetchResult.COMPLETE:
            peer.backlog_started_at = min(peer.backlog_started_at, self._context.clock.now())
            return result is not FetchResult.FAILED
        peer.backlog_started_at = math.inf
        if takes_rows:
            stores.synced_stores[peer.store_id] = None
        stores.outlived_stores |= set(reply.status.outlived_stores).difference(stores.responsive_peers)
        if stores.saved_outlived_stores:
            stores.confirm_outlived_stores()
        if fetcher.damaged_ids:
            stores.mark_stale([peer.store_id])
        elif stores.stale_since.get(peer.store_id, math.inf) <= peer.status_requested_at:
            del stores.stale_since[peer.store_id]
        is_repaired = self._log.store_id in reply.status.writable_stores and not reply.status.is_repairing
        if takes_rows and (is_repaired or not self._log.is_new):
            self._mark_peer_synced(peer)
        return False

    def _skip_unreadable_peer(self, peer: Peer) -> None:
        """The peer's disk failed, so this node's health does not wait for it. It does not count as synced."""
        peer.backlog_started_at = math.inf
        self._mark_peer_synced(peer)
