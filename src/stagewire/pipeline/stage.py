"""The stage actor: follows the node's name in the registry, and passes each message to the part that handles it."""

import asyncio
from collections.abc import Callable
from typing import Any

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.config import Config
from stagewire.membership.records import MemberRecord
from stagewire.model.interface import BLOCK_POSITIONS, ModelBackend
from stagewire.pipeline import messages, stage_messages
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.health import StageHealth
from stagewire.pipeline.execution.sequence_table import SequenceTable
from stagewire.pipeline.execution.stage_report import StageReporter
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.head.attempt_table import HeadAttemptTable
from stagewire.pipeline.head.head import PipelineHead
from stagewire.pipeline.host import Host
from stagewire.pipeline.links.bulk import BulkLinks
from stagewire.pipeline.links.ring_links import RingLinks
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID, ENTRY_ROLE, STAGE_ACTOR_ID, StageName, parse_stage_name
from stagewire.pipeline.neighbors import open_neighbor_lanes
from stagewire.pipeline.stage_messages import Batch, BulkFrame, LinkProbe
from stagewire.pipeline.wiring import messages as wiring_messages
from stagewire.pipeline.wiring.fence import Fence
from stagewire.pipeline.wiring.participant import WiringParticipant
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId

DRAIN_TIMEOUT_S = 20.0
DRAIN_POLL_INTERVAL_S = 0.02
SUCCESSOR_TIMEOUT_S = 2.0  # For a loaded spare to claim a released name.

Handlers = dict[type[Message], Callable[[ActorAddress, Any], None]]

_TABLE_HANDLERS: dict[type[Message], Callable[[HeadAttemptTable, ActorAddress, Any], None]] = {
    stage_messages.BatchFinished: HeadAttemptTable.handle_batch,
    stage_messages.SequenceOpened: HeadAttemptTable.handle_opened,
    stage_messages.FetchProgress: HeadAttemptTable.handle_fetch_progress,
    stage_messages.SequenceFailed: HeadAttemptTable.handle_failed,
    messages.Credits: HeadAttemptTable.grant_credits,
    messages.SetStandbys: HeadAttemptTable.set_standbys,
}


class StageActor(Actor):
    message_types = (
        Batch,
        BulkFrame,
        LinkProbe,
        *_TABLE_HANDLERS,
        wiring_messages.Prepare,
        wiring_messages.Prepared,
        wiring_messages.Refused,
        wiring_messages.Commit,
        wiring_messages.Heartbeat,
        wiring_messages.EpochLeft,
        messages.OpenAttempt,
        messages.CloseAttempt,
        messages.FindTokens,
        messages.RequestStatus,
        stage_messages.OpenSequence,
        stage_messages.CloseSequence,
        stage_messages.SetCopyTargets,
        stage_messages.StageFailed,
        stage_messages.FindBlocks,
        stage_messages.BlocksFound,
        stage_messages.FetchBlocks,
        stage_messages.ConversationHeld,
        stage_messages.BulkAcknowledgement,
    )

    def __init__(
        self, system: ActorSystem, registry: Registry, backend: ModelBackend, config: Config, host: Host
    ) -> None:
        super().__init__(system, STAGE_ACTOR_ID)
        self.fence = Fence(system.environment)
        self.failure: str | None = None  # Why this node cannot compute.
        self.head: PipelineHead | None = None
        context = StageContext(self, system.environment, system.membership, registry, backend, config, self.fence, host)
        self._context = context
        self._bulk_links = BulkLinks(context, lambda address: self.handle_loss(address, "timeout"))
        self._ring_links = RingLinks(context, self._bulk_links)
        self._table = SequenceTable(context, self._bulk_links)
        self.worker = Worker(context, self._table, self._ring_links, lambda work: self._health.handle_error(work))
        self._health: StageHealth = StageHealth(context, self.worker, self.set_failure)
        self.reporter = StageReporter(self.worker, self._health, self._bulk_links, self._ring_links)
        self.participant = WiringParticipant(context, self._handle_epoch_end)
        self._failure_callbacks: list[Callable[[], None]] = []
        self._is_retired = False
        self._dispatchers: dict[NodeId, ActorAddress] = {}
        self._handlers = self._build_handlers()
        for record in system.membership.get_members():
            self._handle_member_change(None, record)
        system.membership.subscribe(self._handle_member_change)
        registry.subscribe(self._handle_name_change)

    async def load_model(self, stage_index: int) -> None:
        """Load the weights of `stage_index`. Call this before claiming a name, while holding none."""
        await self._health.load_model(stage_index)

    async def release_streams(self) -> None:
        """Let entry nodes move every stream that has a standby. The pipeline gets no new one until a name changes."""
        self.participant.is_draining = True
        clock = self._context.environment.clock
        deadline = clock.now() + DRAIN_TIMEOUT_S
        while self._table.has_movable_sequences() and self.fence.check_lease() and clock.now() < deadline:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def cancel_release(self) -> None:
        self.participant.is_draining = False

    async def drain(self, release_name: Callable[[], None] = lambda: None) -> None:
        """Release the streams, then leave the pipeline and release the lease and the name.

        If another node claims the name or fetches from this one, stay until the KV blocks that need a long replay have
        other copies. Idle conversations are handed over meanwhile.
        """
        await self.release_streams()
        name, link_s = self.participant.name, self._ring_links.get_activation_time()
        self._retire()
        release_name()
        clock = self._context.environment.clock
        released_at = clock.now()
        self._table.conversations.start_handover()
        while name and self._estimate_replay(released_at - DRAIN_TIMEOUT_S, link_s) > messages.MAX_QUEUE_TIME_S:
            has_successor = self._context.registry.resolve_name(str(name)) not in (None, self.address)
            is_needed = has_successor or self._table.sender.has_fetches
            if clock.now() - released_at > (DRAIN_TIMEOUT_S if is_needed else SUCCESSOR_TIMEOUT_S):
                break
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        while self._table.conversations.continue_handover() and clock.now() - released_at < DRAIN_TIMEOUT_S:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def subscribe_failure(self, callback: Callable[[], None]) -> None:
        """Call `callback` after each change of `failure`."""
        self._failure_callbacks.append(callback)

    def set_failure(self, failure: str | None) -> None:
        if failure == self.failure:
            return
        self.failure = self.reporter.failure = failure
        self._context.environment.log.write_event("stage_failed" if failure else "stage_recovered", reason=failure)
        if failure and (wiring := self.fence.wiring):
            self.send(
                wiring.members[0], stage_messages.StageFailed(wiring.pipeline, wiring.epoch, wiring.stage, failure)
            )
        for callback in self._failure_callbacks:
            callback()

    def stop(self) -> None:
        self._retire()
        self.worker.stop()
        super().stop()

    def get_statistics(self) -> dict[str, float]:
        return {
            **self._table.get_statistics(),
            "positions_processed_total": self.worker.processed_count,
            "decode_seconds_total": self.worker.statistics.decode_time_s,
            "prefill_seconds_total": self.worker.statistics.prefill_time_s,
            "link_backlog_seconds_total": self._ring_links.backlog_time_s,
            "activations_rejected_total": self.worker.rejected_count,
            "num_requests_running": len(self.worker.sequences),
            "has_lease": float(self.fence.check_lease() is not None),
            **self.worker.statistics.speed_meter.get_statistics(),
        }

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        message_type = type(message)
        if message_type is Batch:
            self._ring_links.record_arrival(message.epoch, False)
            self.worker.accept_batch(sender, message, payload)
        elif message_type is BulkFrame:
            self._receive_bulk_frame(sender, message, payload)
        elif table_handler := _TABLE_HANDLERS.get(message_type):
            if self.head and self.head.table:
                was_busy = bool(self.head.table.attempts)
                table_handler(self.head.table, sender, message)
                if was_busy and not self.head.table.attempts:  # Its client may send the next prompt at once.
                    self.head.schedule_status()
        elif handler := self._handlers.get(message_type):
            handler(sender, message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if address.actor_id == STAGE_ACTOR_ID:
            self._bulk_links.restart_link(address.node_id)
            self._table.handle_loss(address)
        self.participant.handle_loss(address)
        if self.head:
            self.head.handle_loss(address)

    def handle_failure(self, error: Exception) -> None:
        self._serve_name(self.participant.name)

    def _estimate_replay(self, retained_after: float, link_s: float) -> float:
        """Return the seconds to compute the recently retained blocks again. An activation takes `link_s` to send."""
        cost = self.worker.cost
        counts = (count * BLOCK_POSITIONS for count in self._table.manager.count_retained_blocks(retained_after))
        return sum(count * max(cost.position_s + count / 2 * cost.context_s, link_s) for count in counts)

    def _build_handlers(self) -> Handlers:
        table = self._table
        handlers: Handlers = {
            wiring_messages.Prepare: self.participant.handle_prepare,
            wiring_messages.Commit: self.participant.handle_commit,
            wiring_messages.Heartbeat: self._handle_heartbeat,
            wiring_messages.EpochLeft: self._handle_epoch_left,
            LinkProbe: lambda _, probe: self._ring_links.record_arrival(probe.epoch, False),
            stage_messages.OpenSequence: self.worker.open_sequence,
            stage_messages.CloseSequence: self.worker.close_sequence,
            stage_messages.SetCopyTargets: table.set_copy_targets,
            messages.FindTokens: table.find_tokens,
            stage_messages.FindBlocks: table.finder.answer_query,
            stage_messages.BlocksFound: table.finder.handle_answer,
            stage_messages.FetchBlocks: table.sender.answer_fetch,
            stage_messages.ConversationHeld: table.conversations.handle_answer,
            stage_messages.BulkAcknowledgement: self._handle_acknowledgement,
        }
        if self.head:
            handlers |= {
                wiring_messages.Prepared: self.head.coordinator.handle_prepared,
                wiring_messages.Refused: self.head.coordinator.handle_refused,
                messages.OpenAttempt: self.head.open_attempt,
                messages.CloseAttempt: self.head.close_attempt,
                messages.FindTokens: self.head.find_tokens,
                messages.RequestStatus: self.head.request_status,
                stage_messages.StageFailed: self.head.handle_stage_failure,
            }
        return handlers

    def _receive_bulk_frame(self, sender: ActorAddress, frame: BulkFrame, frame_payload: memoryview | None) -> None:
        if (wiring := self.fence.wiring) and sender == wiring.predecessor:
            self._ring_links.record_bulk_progress()
        for body, payload in self._bulk_links.receive_frame(sender, frame, frame_payload):
            if isinstance(body, stage_messages.StoreBlocks):
                self._table.store_blocks(sender, body, payload)
                continue
            self._ring_links.record_arrival(body.epoch, True)
            if isinstance(body, Batch):
                self.worker.accept_batch(sender, body, payload)

    def _handle_acknowledgement(self, sender: ActorAddress, message: stage_messages.BulkAcknowledgement) -> None:
        self._bulk_links.handle_acknowledgement(sender, message)
        self._table.sender.handle_room(sender.node_id)
        self._ring_links.send_probes()

    def _handle_heartbeat(self, sender: ActorAddress, heartbeat: wiring_messages.Heartbeat) -> None:
        wiring = self.fence.check_epoch(heartbeat)
        if wiring is None or sender != wiring.predecessor:
            return
        self.participant.accept_heartbeat(wiring, heartbeat)
        if self.head:
            self.head.handle_heartbeat(wiring, heartbeat)
        else:
            self.reporter.update_report(wiring, heartbeat.report, heartbeat.interval_s)
            self.participant.forward_heartbeat(wiring, heartbeat)
        self.worker.run_passes()

    def _handle_epoch_left(self, sender: ActorAddress, message: wiring_messages.EpochLeft) -> None:
        self.participant.endorsements.record_release(sender.node_id, message.epoch)
        if self.head:
            self.head.coordinator.handle_epoch_left(sender, message)

    def _handle_epoch_end(self) -> None:
        if self.head:
            self.head.handle_epoch_end()
        self.worker.discard_sequences()
        self._ring_links.end_epoch()

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is not None and new.role == ENTRY_ROLE and new.is_live:
            self._dispatchers[new.node_id] = ActorAddress(new.node_id, DISPATCHER_ACTOR_ID)
        elif old is not None:
            self._dispatchers.pop(old.node_id, None)
            if old.is_live and new is not None and not new.is_live:  # Its connections may stay open for seconds.
                self.call_later(0, self._table.finder.handle_loss, ActorAddress(old.node_id, STAGE_ACTOR_ID))
            if new is None:
                actor_id = DISPATCHER_ACTOR_ID if old.role == ENTRY_ROLE else STAGE_ACTOR_ID
                self._table.handle_loss(address := ActorAddress(old.node_id, actor_id))
                self._bulk_links.remove_peer(old.node_id)
                self.demonitor(address)
                if self.head:
                    self.head.remove_entry(old.node_id)

    def _handle_name_change(self, changed_name: str) -> None:
        name, own_name = parse_stage_name(changed_name), self.participant.name
        if name is None or self._is_retired:
            return
        if self._context.registry.resolve_name(changed_name) == self.address:
            if name != own_name and name.stage == self._health.stage_index:
                self._serve_name(name)
        elif name == own_name:
            self._serve_name(None)
        elif self.head and own_name and name.pipeline == own_name.pipeline:
            self.head.coordinator.handle_name_change()
        if (own_name := self.participant.name) and name.pipeline == own_name.pipeline:
            open_neighbor_lanes(self._context, self._bulk_links, own_name, name.stage)

    def _retire(self) -> None:
        self._is_retired = True
        self._serve_name(None)

    def _serve_name(self, name: StageName | None) -> None:
        self.participant.leave_epoch()
        self.cancel_release()
        if self.head:
            self.head.stop()
        self.participant.name, self.head = name, None
        if name is not None and name.stage == 0:
            self.head = PipelineHead(self._context, self.participant, self.reporter, name.pipeline, self._dispatchers)
        self._handlers = self._build_handlers()
