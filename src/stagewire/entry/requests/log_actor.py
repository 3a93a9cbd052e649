"""The actor through which an entry node holds, repairs and takes over requests together with its peers."""

import asyncio
import dataclasses
from typing import Any

from msgspec.structs import replace

from stagewire.actor import ActorAddress, ActorSystem, Message
from stagewire.config import Config
from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.request_log.agreement import Agreement
from stagewire.entry.request_log.batching import MAX_MESSAGE_BYTES, Batcher, split_items
from stagewire.entry.request_log.copies import (
    INVALID_FINGERPRINT,
    QUORUM_SIZE,
    REQUEST_EXPIRED,
    RequestCopy,
    compact_logprobs,
    compute_content_hash,
    create_mismatch_outcome,
    load_record,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.disk import Disk, DiskError
from stagewire.entry.request_log.large_calls import LargeCallActor
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
    LOG_ACTOR_ID,
    FetchCopies,
    LookupReplies,
    LookupReply,
    LookupRequests,
    Progress,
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
from stagewire.entry.request_log.resume_lease import ResumeLease
from stagewire.entry.request_log.stores import MAX_STALL_ALLOWANCE_S, Peer, StoreDirectory
from stagewire.entry.request_log.synchronizer import Synchronizer
from stagewire.entry.requests.driver import Driver
from stagewire.entry.requests.driver_table import DriverTable
from stagewire.entry.requests.replicas import Replica, ReplicaTable
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.requests.unreachable_stages import UnreachableStages
from stagewire.entry.scheduler import Dispatcher
from stagewire.entry.stall_timer import advance_checkpoint
from stagewire.entry.tenancy.attached_clients import AttachedClients

TICK_INTERVAL_S = 0.25
STARTUP_SYNC_TIMEOUT_S = 10.0  # Then a restarted node serves unfinished requests once any other holder has answered.


class LogActor(LargeCallActor):
    message_types = (
        *LargeCallActor.message_types,
        ProgressBatch,
        ResendTokens,
        SyncNotice,
        StoreCopies,
        LookupRequests,
        SyncRequest,
        FetchCopies,
    )

    def __init__(
        self, system: ActorSystem, dispatcher: Dispatcher, state_factory: StateFactory, disk: Disk, config: Config
    ) -> None:
        super().__init__(system, LOG_ACTOR_ID)
        environment = system.environment
        self.log = RequestLog(disk, environment, config.entry.retention_s)
        self.stores = StoreDirectory(system.membership, self.log)
        self.context = LogContext(
            self,
            environment,
            environment.clock,
            self.log,
            self.stores,
            self._handle_copy,
            self._handle_peer_copy,
            self._merge_unstored_progress,
        )
        self.replicator = Replicator(self.context)
        self.synchronizer = Synchronizer(self.context)
        self.repairer = Repairer(self.context, config.entry.retention_s + config.entry.stall_timeout_s)
        self.maintenance = Maintenance(self.context, self._ask_stores)
        self.replica_table = ReplicaTable(self.context, config.entry.stall_timeout_s)
        self.driver_table = DriverTable(
            self.context,
            dispatcher,
            self.replicator,
            UnreachableStages(system.membership, config.model.stage_count),
            self._ask_stores,
            self.replica_table.add_released_request,
        )
        self.attached_clients = AttachedClients()
        self.takeover_count = 0
        self._drivers = self.driver_table.drivers
        self._lookup_batcher = Batcher(self, self._send_lookups)
        self._state_factory = state_factory
        self._retention_s = config.entry.retention_s
        self._clock = environment.clock
        self._lease = ResumeLease(self.context)
        self._started_at = self._ticked_at = self._stalled_at = self._clock.now()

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

    async def answer_call(self, sender: ActorAddress, message: Any) -> Message:
        match message:
            case StoreCopies():
                return StoreReplies(await self.replicator.store_local_copies(message.copies))
            case LookupRequests():
                return LookupReplies(await self._answer_lookups(message.request_ids))
            case SyncRequest():
                received_at = self._clock.now()
                reply = await self.synchronizer.answer_sync(sender.node_id, message, self.repairer.get_status())
                self._lease.record_sync(sender.node_id, received_at)
                return reply
            case _:
                return await self.synchronizer.answer_fetch(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        peer = self.stores.peers.get(address.node_id)
        if peer is not None and self.stores.responsive_peers.get(peer.store_id) is peer:
            self.replica_table.handle_driver_loss(address.node_id, self.replica_table.replicas)
            peer.sync_requested.set()

    async def look_up_request(self, request_id: str, mode: LookupMode) -> LookupResult:
        """Raise `UnavailableError` if the result may lack the request, its outcome or its tombstone."""
        started_at = self._clock.now()
        deadline = started_at + MAX_STALL_ALLOWANCE_S
        result = await self._ask_synced_stores(request_id, mode)
        while (
            result.may_be_stale and self._has_stalled_since(started_at) and (started_at := self._clock.now()) < deadline
        ):
            result = await self._ask_synced_stores(request_id, mode)
        if result.may_be_stale:
            message = f"too few entry nodes answered to tell the state of request {request_id!r}"
            raise UnavailableError("insufficient_entry_nodes", message)
        return result

    def _has_stalled_since(self, time: float) -> bool:
        """Return whether this node's own event loop was late, so that replies may have been unread."""
        return self._stalled_at > time or self._clock.now() - max(self._ticked_at, time) > 2 * TICK_INTERVAL_S

    async def _ask_synced_stores(self, request_id: str, mode: LookupMode) -> LookupResult:
        result = await self._ask_stores(request_id, mode)
        if mode is not LookupMode.SUBMIT and result.copy is None and result.is_complete:
            result = await self._confirm_absence(request_id, mode)
        is_starting = not self.log.is_new and self._clock.now() - self._started_at < STARTUP_SYNC_TIMEOUT_S
        is_unconfirmed = result.copy and not (result.copy.outcome or result.driver or result.is_conclusive)
        if result.is_unsynced or (is_starting and is_unconfirmed and self.stores.list_unsynced_stores()):
            raise UnavailableError("entry_node_syncing", "an entry node restarted and has not synced its request log")
        if result.awaits_holder and not (result.copy and (result.copy.outcome or result.driver)):
            message = f"after a long downtime, the outcome of request {request_id!r} needs another of its entry nodes"
            raise UnavailableError("insufficient_entry_nodes", message)
        if result.copy is not None:
            self._handle_peer_copy(result.copy)
        return result

    async def decide_outcome(
        self, record: RequestRecord, copy: RequestCopy, outcome: Outcome | None = None
    ) -> RequestCopy:
        """Complete a pending decision, or else propose `outcome`, or the failure of a request that cannot run."""
        if copy.outcome is not None or not (outcome or copy.proposal or self._find_failure(record, copy)):
            return copy

        def choose_outcome(merged: RequestCopy) -> Outcome | None:
            chosen = outcome or self._find_failure(record, merged)  # Another holder's copy may not be dormant.
            return chosen and self.register_outcome(record, merged, chosen)

        return await Agreement(self.context, self.replicator, copy, asks_all=copy.is_dormant).decide_outcome(
            choose_outcome
        )

    def register_outcome(self, record: RequestRecord, copy: RequestCopy, outcome: Outcome) -> Outcome:
        """Return `outcome` with the id by which this node reports it, once it is final."""
        reporter = self.driver_table.finish_reporter
        finished = replace(copy, outcome=outcome)
        return reporter.register_outcome(
            copy.request_id,
            outcome,
            lambda _: reporter.report_request(self._state_factory.create_snapshot(record, finished)),
        )

    async def check_duplicates(self, driver: Driver, write_ended: asyncio.Event) -> None:
        """Of two nodes that accept one id at once, at least one finds the other's copies after writing its own."""
        await write_ended.wait()
        result = await self._ask_stores(driver.request_id, LookupMode.SUBMIT)
        if result.has_duplicate or not result.is_conclusive:
            driver.first_holders = ()
        if result.copy is not None:
            self._handle_peer_copy(result.copy)

    def _find_failure(self, record: RequestRecord, copy: RequestCopy) -> Outcome | None:
        unix_time = self._clock.get_unix_time()
        if record.fingerprint == INVALID_FINGERPRINT:
            message = 'the stored request has a parameter of the wrong type, such as the string "null"; send it again'
            return Outcome("failed", None, "generation_failed", message, unix_time)
        if copy.is_dormant:
            message = "the request's entry nodes were down for too long to tell whether it had ended; send it again"
            return Outcome("failed", None, REQUEST_EXPIRED, message, unix_time)
        return create_mismatch_outcome(unix_time) if copy.has_conflict else None

    def take_over_request(self, record: RequestRecord, result: LookupResult, reason: str) -> Driver:
        """Start driving at once. The write that makes this node a holder follows in the background."""
        assert result.copy is not None
        replica = self.replica_table.replicas.pop(record.request_id, None)
        copy = replace(result.copy, holders=merge_store_sets(result.copy.holders, [self.log.store_id]))
        state = self._state_factory.create_state(record)
        state.append_tokens(copy.token_ids, copy.logprobs)
        driver = self.driver_table.start_driver(state, copy, result.checkpoint)
        driver.is_takeover_unconfirmed = not (replica and replica.is_driver_lost)
        driver.schedule_heartbeat()
        self.replicator.replicate_in_background(copy)
        self.takeover_count += 1
        self.context.environment.log.write_event(
            "request_taken_over", request_id=record.request_id, token_count=len(copy.token_ids), reason=reason
        )
        return driver

    async def _ask_stores(self, request_id: str, mode: LookupMode = LookupMode.INSPECT) -> LookupResult:
        return await Lookup(self.context, self._lookup_batcher, request_id).wait_for_result(mode, self._lease.is_valid)

    async def _confirm_absence(self, request_id: str, mode: LookupMode) -> LookupResult:
        """Repeat a lookup after asking the seeds, because stores outside the roster may have accepted the request."""
        is_confirmed = await self.system.membership.confirm_view(self._retention_s)
        result = await self._ask_stores(request_id, mode)
        return dataclasses.replace(result, is_complete=result.is_complete and is_confirmed)

    def _handle_copy(self, copy: RequestCopy) -> None:
        self._drivers.get(copy.request_id, self.replica_table).handle_copy(copy)
        self.driver_table.finish_reporter.handle_copy(copy)

    def _handle_peer_copy(self, copy: RequestCopy) -> None:
        if copy.outcome or copy.request_id in self._drivers or copy.request_id in self.replica_table.replicas:
            self._handle_copy(copy)

    def _merge_unstored_progress(self, copy: RequestCopy) -> RequestCopy:
        """Add the tokens and the completion that this node has only in memory."""
        if copy.outcome is not None:
            return copy
        if driver := self._drivers.get(copy.request_id):
            progress = driver.build_copy()
        elif replica := self.replica_table.replicas.get(copy.request_id):
            if replica.has_mismatch or replica.content_hash not in (0, compute_content_hash(copy.record)):
                return merge_copies(copy, replace(copy, has_conflict=True))
            progress = replace(
                copy,
                recorded_on=replica.recorded_on,
                token_ids=list(replica.token_ids),
                proposal=replica.completion,
                logprobs=compact_logprobs(replica.logprobs),
            )
        else:
            return copy
        return merge_copies(copy, progress)

    def _handle_progress(self, sender: ActorAddress, batch: ProgressBatch) -> None:
        if peer := self.stores.peers.get(sender.node_id):
            latency_s = self.stores.get_latency_s(peer.store_id)
            for progress in batch.items:
                progress.checkpoint = advance_checkpoint(progress.checkpoint, latency_s)
        incomplete_ids, newer_items = [], []
        for progress in batch.items:
            if newer := self.replica_table.find_newer_progress(sender.node_id, progress):
                newer_items.append(newer)
                self._forward_client_status(progress)
            elif not self._drivers.get(progress.request_id, self.replica_table).handle_progress(
                sender.node_id, progress
            ):
                incomplete_ids.append(progress.request_id)
        if peer and newer_items and not batch.is_release:
            self.driver_table.send_batch(peer.store_id, newer_items, is_release=False)
        if batch.is_release:
            self.replica_table.handle_driver_loss(sender.node_id, [progress.request_id for progress in batch.items])
        elif incomplete_ids:
            self.send(sender, ResendTokens(incomplete_ids))

    def _forward_client_status(self, progress: Progress) -> None:
        """The advancing driver may not reach the client's node, and would then give the request no priority."""
        peer = self.stores.peers.get(self.replica_table.replicas[progress.request_id].driver_id or "")
        if peer and progress.driver and progress.driver.has_client:
            self.driver_table.send_batch(peer.store_id, [progress], is_release=False)

    async def _send_lookups(self, peer: Peer | None, request_ids: list[str]) -> list[LookupReply]:
        if peer is None:
            return await self._answer_lookups(request_ids)
        timeout_s = self.stores.get_call_timeout_s(peer)
        return (await self.call(peer.address, LookupRequests(request_ids), LookupReplies, timeout_s)).replies

    async def _answer_lookups(self, request_ids: list[str]) -> list[LookupReply]:
        try:
            copies, unread_ids, damaged_ids = await self.log.read_copies(request_ids, MAX_MESSAGE_BYTES)
        except DiskError:
            return []  # A failed read is not a denial.
        stored = {copy.request_id: copy for copy in copies}
        read_ids = request_ids[: len(request_ids) - len(unread_ids)]
        replies = (
            self._build_lookup_reply(request_id, stored.get(request_id), request_id in damaged_ids)
            for request_id in read_ids
        )
        return next(split_items(replies, lambda reply: reply.copy.byte_count if reply.copy else 0))

    def _build_lookup_reply(self, request_id: str, copy: RequestCopy | None, is_damaged: bool) -> LookupReply:
        stores = self.stores
        reply = LookupReply(
            self.log.store_id,
            stores.roster.active_stores,
            stores.list_unsynced_stores(),
            stores.list_lost_stores(),
            stores.is_roster_complete(),
            copy and self._merge_unstored_progress(copy),
            is_damaged=is_damaged,
            downtime=self.log.get_downtime(),
        )
        if driver := self._drivers.get(request_id):
            reply.copy = reply.copy or driver.build_copy()
            reply.checkpoint = driver.update_state()
            if driver.outcome is None:
                reply.driver = driver.get_status()
                reply.client_node_ids = [self.address.node_id] if reply.driver.has_client else []
        elif copy and (replica := self.replica_table.replicas.get(request_id)):
            reply.checkpoint = replica.get_checkpoint()
            reply.client_node_ids = replica.list_client_nodes(self._clock.now())
            reply.advancing_node_id = replica.get_advancing_driver(self._clock.now()) or ""
        reply.client_owners = sorted(set(self.attached_clients.get_owners(request_id)))
        return reply

    def _handle_tick(self) -> None:
        now = self._clock.now()
        elapsed_s = min(now - self._ticked_at, 2 * TICK_INTERVAL_S)  # Time spent suspended does not count.
        if self._has_stalled_since(self._ticked_at):
            self._stalled_at = now
        self._ticked_at = now
        self.repairer.check_stores()
        if self.replica_table.replicas:
            for replica in self.replica_table.find_orphans(elapsed_s, self.driver_table.list_advancing_models()):
                is_confirmed = len(replica.recorded_on) >= QUORUM_SIZE and not replica.is_undecided
                if self.stores.responsive_peers or is_confirmed:
                    replica.is_takeover_pending = True
                    self.spawn_task(self._recover_orphan(replica))

    async def _recover_orphan(self, replica: Replica) -> None:
        """A node that reaches no other store may run a request, because it cannot make an outcome final."""
        try:
            await self._resolve_orphan(replica, await self._ask_synced_stores(replica.request_id, LookupMode.INSPECT))
        except UnavailableError:
            replica.silence_s = 0.0
        finally:
            replica.is_takeover_pending = False

    async def _resolve_orphan(self, replica: Replica, result: LookupResult) -> None:
        if result.copy is not None and result.copy.outcome is not None:
            self.replicator.replicate_in_background(result.copy)
            return
        if not self.replica_table.is_orphan(replica):  # Its driver was only late, or this node is cut off.
            return
        is_stalled, replica.silence_s, replica.avoidable_stall_s = replica.avoidable_stall_s > 0, 0.0, 0.0
        if self.replica_table.replicas.get(replica.request_id) is not replica:
            return
        if result.copy is None:
            if result.is_conclusive:
                del self.replica_table.replicas[replica.request_id]
            return
        if self.stores.is_draining:
            return
        record = load_record(result.copy.record)
        copy = await self.decide_outcome(record, self._merge_unstored_progress(result.copy))
        if copy.outcome is None and (result.driver is None or (result.driver.is_stalled and is_stalled)):
            self.take_over_request(record, result, "driver_stalled" if result.driver else "orphan")

    async def _load_replicas(self) -> None:
        """A log that was not writable may have missed outcomes that have since expired elsewhere."""
        await self.replica_table.load_replicas(self._drivers)

    async def _save_state(self) -> None:
        await self.synchronizer.save_metadata()
        await self.replica_table.save_checkpoints(self._drivers.values())
