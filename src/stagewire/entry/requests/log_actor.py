"""The actor through which an entry node holds, repairs and takes over requests together with its peers."""

import dataclasses
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.config import EntryConfig
from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.batching import Batcher
from stagewire.entry.request_log.copies import (
    RequestCopy,
    compact_logprobs,
    compute_content_hash,
    create_mismatch_copy,
    decode_record,
    is_stall_failure,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.disk import Disk, DiskError
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
    LOG_ACTOR_ID,
    FetchCopies,
    LookupReplies,
    LookupReply,
    LookupRequests,
    ProgressBatch,
    ResendTokens,
    StoreCopies,
    StoreReplies,
    SyncNotice,
    SyncRequest,
)
from stagewire.entry.request_log.lookup import Lookup, LookupMode, LookupResult
from stagewire.entry.request_log.maintenance import Maintenance
from stagewire.entry.request_log.repair import Repairer
from stagewire.entry.request_log.replication import Replicator
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.request_log.stores import Peer, StoreDirectory
from stagewire.entry.request_log.synchronizer import Synchronizer
from stagewire.entry.requests.driver import Driver
from stagewire.entry.requests.driver_table import DriverTable
from stagewire.entry.requests.replicas import Replica, ReplicaTable
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.routing.dispatcher import Dispatcher
from stagewire.entry.stall_timer import advance_checkpoint

MAX_LOOKUP_BYTES = 8 * 2**20
TICK_INTERVAL_S = 0.25
STARTUP_SYNC_TIMEOUT_S = 10.0  # Then a restarted node serves unfinished requests once any other holder has answered.


class LogActor(Actor):
    message_types = (
        ProgressBatch,
        ResendTokens,
        SyncNotice,
        StoreCopies,
        LookupRequests,
        SyncRequest,
        FetchCopies,
    )

    def __init__(
        self, system: ActorSystem, dispatcher: Dispatcher, state_factory: StateFactory, disk: Disk, config: EntryConfig
    ) -> None:
        super().__init__(system, LOG_ACTOR_ID)
        environment = system.environment
        self.log = RequestLog(disk, environment, config.retention_s)
        self.stores = StoreDirectory(system.membership, self.log)
        self.context = LogContext(
            self,
            environment,
            environment.clock,
            self.log,
            self.stores,
            self._handle_copy,
            self._handle_unstored_copy,
            self._discard_stale_failure,
        )
        self.replicator = Replicator(self.context)
        self.synchronizer = Synchronizer(self.context)
        self.repairer = Repairer(self.context, config.retention_s + config.stall_timeout_s)
        self.maintenance = Maintenance(self.context, self._ask_stores)
        self.replica_table = ReplicaTable(self.context, config.stall_timeout_s)
        self.driver_table = DriverTable(
            self.context, dispatcher, self.replicator, self.replica_table.add_released_request
        )
        self.takeover_count = 0
        self._drivers = self.driver_table.drivers
        self._lookup_batcher = Batcher(self, self._send_lookups)
        self._state_factory = state_factory
        self._retention_s = config.retention_s
        self._clock = environment.clock
        self._started_at = self._ticked_at = self._clock.now()

    async def start(self) -> None:
        await self.log.open()
        await self._load_replicas()
        self.synchronizer.start()
        self.repairer.check_stores()
        self.call_every(TICK_INTERVAL_S, self._handle_tick)
        self.maintenance.start(self._save_state, self._load_replicas)

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case ProgressBatch():
                self._handle_progress(sender, message)
            case ResendTokens():
                for driver in filter(None, map(self._drivers.get, message.request_ids)):
                    driver.schedule_heartbeat(resend_tokens=True)
            case SyncNotice():
                self.synchronizer.request_sync(sender.node_id)

    async def handle_call(self, sender: ActorAddress, message: Any) -> Message:
        match message:
            case StoreCopies():
                return StoreReplies(await self.replicator.store_local_copies(message.copies))
            case LookupRequests():
                return LookupReplies(await self._answer_lookups(message.request_ids))
            case SyncRequest():
                return await self.synchronizer.answer_sync(sender.node_id, message, self.repairer.get_status())
            case _:
                return await self.synchronizer.answer_fetch(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        peer = self.stores.peers.get(address.node_id)
        if peer is not None and self.stores.responsive_peers.get(peer.store_id) is peer:
            self.replica_table.handle_driver_loss(address.node_id, self.replica_table.replicas)
            peer.sync_requested.set()

    async def look_up_request(self, request_id: str, mode: LookupMode) -> LookupResult:
        """Raise `UnavailableError` if the result may lack a cancel or a tombstone that a restarted store missed."""
        result = await self._ask_stores(request_id, mode)
        if mode is not LookupMode.SUBMIT and result.copy is None and result.is_complete:
            result = await self._confirm_absence(request_id, mode)
        is_starting = not self.log.is_new and self._clock.now() - self._started_at < STARTUP_SYNC_TIMEOUT_S
        is_unconfirmed = result.copy and not (result.copy.outcome or result.driver or result.is_conclusive)
        if result.is_unsynced or (is_starting and is_unconfirmed and self.stores.list_unsynced_stores()):
            raise UnavailableError("entry_node_syncing", "an entry node restarted and has not synced its request log")
        return result

    def take_over_request(self, record: RequestRecord, result: LookupResult, reason: str) -> Driver:
        """Start driving at once. The write that makes this node a holder follows in the background."""
        assert result.copy is not None
        self.replica_table.replicas.pop(record.request_id, None)
        copy = replace(result.copy, holders=merge_store_sets(result.copy.holders, [self.log.store_id]))
        state = self._state_factory.create_state(record)
        state.append_tokens(copy.token_ids, copy.logprobs)
        driver = self.driver_table.start_driver(state, copy, result.checkpoint)
        driver.schedule_heartbeat()
        self.replicator.replicate_in_background(copy)
        self.takeover_count += 1
        self.context.environment.log.write_event(
            "request_taken_over", request_id=record.request_id, token_count=len(copy.token_ids), reason=reason
        )
        return driver

    async def _ask_stores(self, request_id: str, mode: LookupMode = LookupMode.INSPECT) -> LookupResult:
        return await Lookup(self.context, self._lookup_batcher, request_id).wait_for_result(mode)

    async def _confirm_absence(self, request_id: str, mode: LookupMode) -> LookupResult:
        """Repeat a lookup after asking the seeds, because stores outside the roster may have accepted the request."""
        is_confirmed = await self.system.membership.confirm_view(self._retention_s)
        result = await self._ask_stores(request_id, mode)
        return dataclasses.replace(result, is_complete=result.is_complete and is_confirmed)

    def _handle_copy(self, copy: RequestCopy) -> None:
        self._drivers.get(copy.request_id, self.replica_table).handle_copy(copy)

    def _handle_unstored_copy(self, copy: RequestCopy) -> None:
        """A cancel stops the driver. A replica stays, because possibly no store has recorded the outcome."""
        if copy.is_tombstone:
            self.log.unwritten_tombstones[copy.request_id] = copy
        if driver := self._drivers.get(copy.request_id):
            driver.handle_copy(copy)

    def _discard_stale_failure(self, copy: RequestCopy) -> RequestCopy:
        return self._merge_unstored_progress(copy) if is_stall_failure(copy.outcome) else copy

    def _merge_unstored_progress(self, copy: RequestCopy) -> RequestCopy:
        """Add the tokens and the completion that this node has only in memory."""
        if copy.is_tombstone:
            return copy
        if driver := self._drivers.get(copy.request_id):
            progress = driver.build_copy()
        elif replica := self.replica_table.replicas.get(copy.request_id):
            if replica.content_hash not in (0, compute_content_hash(copy.record)):
                return create_mismatch_copy(copy, self._clock.get_unix_time())
            progress = replace(
                copy,
                recorded_on=replica.recorded_on,
                token_ids=list(replica.token_ids),
                outcome=replica.completion,
                logprobs=compact_logprobs(replica.logprobs),
            )
        else:
            return copy
        return merge_copies(copy, progress, self._clock.get_unix_time())

    def _handle_progress(self, sender: ActorAddress, batch: ProgressBatch) -> None:
        if peer := self.stores.peers.get(sender.node_id):
            latency_s = self.stores.get_latency_s(peer.store_id)
            for progress in batch.items:
                progress.checkpoint = advance_checkpoint(progress.checkpoint, latency_s)
        incomplete_ids = [
            progress.request_id
            for progress in batch.items
            if not self._drivers.get(progress.request_id, self.replica_table).handle_progress(sender.node_id, progress)
        ]
        if batch.is_release:
            self.replica_table.handle_driver_loss(sender.node_id, [progress.request_id for progress in batch.items])
        elif incomplete_ids:
            self.send(sender, ResendTokens(incomplete_ids))

    async def _send_lookups(self, peer: Peer | None, request_ids: list[str]) -> list[LookupReply | None]:
        if peer is None:
            return await self._answer_lookups(request_ids)
        timeout_s = self.stores.get_call_timeout_s(peer)
        return (await self.call(peer.address, LookupRequests(request_ids), LookupReplies, timeout_s)).replies

    async def _answer_lookups(self, request_ids: list[str]) -> list[LookupReply | None]:
        try:
            copies, unread_ids, damaged_ids = await self.log.read_copies(request_ids, MAX_LOOKUP_BYTES)
        except DiskError:
            return []  # A failed read is not a denial.
        stored = {copy.request_id: copy for copy in copies}
        read_ids = request_ids[: len(request_ids) - len(unread_ids)]
        return [
            None if request_id in damaged_ids else self._build_lookup_reply(request_id, stored.get(request_id))
            for request_id in read_ids
        ]

    def _build_lookup_reply(self, request_id: str, copy: RequestCopy | None) -> LookupReply:
        stores = self.stores
        reply = LookupReply(
            self.log.store_id,
            stores.roster.active_stores,
            stores.list_unsynced_stores(),
            stores.list_lost_stores(),
            stores.is_roster_complete(),
            copy,
            can_have_expired_requests=self.log.can_have_expired_requests,
        )
        if driver := self._drivers.get(request_id):
            reply.copy = copy if copy and copy.is_tombstone else driver.build_copy(driver.outcome)
            if driver.outcome is None:
                reply.checkpoint, reply.driver = driver.update_state(), driver.get_status()
        elif copy and not copy.is_dormant and (replica := self.replica_table.replicas.get(request_id)):
            reply.copy, reply.checkpoint = self._merge_unstored_progress(copy), replica.get_checkpoint()
        return reply

    def _handle_tick(self) -> None:
        now = self._clock.now()
        elapsed_s = min(now - self._ticked_at, 2 * TICK_INTERVAL_S)  # Time spent suspended does not count.
        self._ticked_at = now
        self.repairer.check_stores()
        if not self.stores.is_draining and self.replica_table.replicas:
            for replica in self.replica_table.find_orphans(elapsed_s, self.driver_table.can_advance_requests()):
                replica.is_takeover_pending = True
                self.spawn_task(self._recover_orphan(replica))

    async def _recover_orphan(self, replica: Replica) -> None:
        try:
            result = await self.look_up_request(replica.request_id, LookupMode.INSPECT)
        except UnavailableError:
            return
        finally:
            replica.is_takeover_pending = False
        if not self.replica_table.is_orphan(replica):  # Its driver was only late, or this node is cut off.
            return
        is_stalled, replica.silence_s, replica.avoidable_stall_s = replica.avoidable_stall_s > 0, 0.0, 0.0
        if self.replica_table.replicas.get(replica.request_id) is not replica or self.stores.is_draining:
            return
        copy = result.copy and self._merge_unstored_progress(result.copy)
        if copy and replica.has_mismatch:
            copy = create_mismatch_copy(copy, self._clock.get_unix_time())
        if copy is None:
            if result.is_conclusive:
                del self.replica_table.replicas[replica.request_id]
                with suppress(DiskError):
                    await self.log.delete_dormant_request(replica.request_id)
        elif copy.outcome is not None:
            self.replicator.replicate_in_background(copy)  # The first acknowledgement removes the replica.
        elif result.driver is None or (result.driver.is_stalled and is_stalled):
            self.take_over_request(decode_record(copy.record), result, "driver_stalled" if result.driver else "orphan")

    async def _load_replicas(self) -> None:
        """A log that was not writable may have missed outcomes that have since expired elsewhere."""
        await self.replica_table.load_replicas(self._drivers)

    async def _save_state(self) -> None:
        await self.synchronizer.save_metadata()
        await self.replica_table.save_checkpoints(self._drivers.values())
