"""The stage actor: follows the node's name in the registry, and passes each message to the part that handles it."""

import asyncio
from collections.abc import Callable
from typing import Any

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.config import Config
from stagewire.membership.records import MemberRecord
from stagewire.model.interface import ModelBackend
from stagewire.pipeline import messages
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.head.head import PipelineHead
from stagewire.pipeline.kv_cache import block_messages
from stagewire.pipeline.messages import Activation
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID, ENTRY_ROLE, STAGE_ACTOR_ID, StageName, parse_stage_name
from stagewire.pipeline.neighbors import open_neighbor_lanes
from stagewire.pipeline.wiring import messages as wiring_messages
from stagewire.pipeline.wiring.fence import Fence
from stagewire.pipeline.wiring.participant import WiringParticipant
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId

DRAIN_TIMEOUT_S = 20.0
DRAIN_POLL_INTERVAL_S = 0.02

Handlers = dict[type[Message], Callable[[ActorAddress, Any], None]]


class StageActor(Actor):
    message_types = (
        Activation,
        messages.TokenSampled,
        messages.ChunkProcessed,
        wiring_messages.Prepare,
        wiring_messages.Prepared,
        wiring_messages.Refused,
        wiring_messages.Commit,
        wiring_messages.Heartbeat,
        wiring_messages.EpochLeft,
        messages.OpenSequence,
        messages.SequenceOpened,
        messages.FetchAdvanced,
        messages.CloseSequence,
        messages.SequenceFailed,
        messages.OpenAttempt,
        messages.Credits,
        messages.CloseAttempt,
        messages.SetStandby,
        messages.SetCopyTargets,
        messages.RestoreSequence,
        block_messages.StoreBlocks,
        block_messages.RequestBlocks,
    )

    def __init__(self, system: ActorSystem, registry: Registry, backend: ModelBackend, config: Config) -> None:
        super().__init__(system, STAGE_ACTOR_ID)
        self.fence = Fence(system.environment)
        self._context = StageContext(self, system.environment, system.membership, registry, backend, config, self.fence)
        self.worker = Worker(self._context)
        self.participant = WiringParticipant(self._context, self._handle_epoch_end)
        self.head: PipelineHead | None = None
        self._loaded_stage_index: int | None = None
        self._is_retired = False
        self.failure: str | None = None  # Why this node cannot compute.
        self._failure_callbacks: list[Callable[[], None]] = []
        self.link_rates: dict[NodeId, float] = {}  # Bytes per second to each peer, as traffic has measured them.
        self._dispatchers: dict[NodeId, ActorAddress] = {}
        self._handlers = self._build_handlers()
        for record in system.membership.get_members():
            self._handle_member_change(None, record)
        system.membership.subscribe(self._handle_member_change)
        registry.subscribe(self._handle_name_change)

    async def load_model(self, stage_index: int) -> None:
        """Load the weights of `stage_index`. Call this before claiming a name, while holding none."""
        if stage_index == self._loaded_stage_index:
            return
        backend = self._context.backend
        if backend.is_blocking:
            model = await asyncio.to_thread(backend.load_stage, stage_index)
        else:
            model = backend.load_stage(stage_index)
        self.worker.set_model(model, stage_index)
        self._loaded_stage_index = stage_index

    async def release_streams(self) -> None:
        """Let entry nodes move every stream that has a standby. The pipeline gets no new one until a name changes."""
        self.participant.is_draining = True
        clock = self._context.environment.clock
        deadline = clock.now() + DRAIN_TIMEOUT_S
        while self.worker.table.has_movable_sequences() and self.fence.check_lease() and clock.now() < deadline:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def cancel_release(self) -> None:
        self.participant.is_draining = False

    async def drain(self) -> None:
        """Release the streams, then leave the pipeline and release the lease."""
        await self.release_streams()
        self._retire()

    def subscribe_failure(self, callback: Callable[[], None]) -> None:
        """Call `callback` after each change of `failure`."""
        self._failure_callbacks.append(callback)

    def set_failure(self, failure: str | None) -> None:
        if failure != self.failure:
            self.failure = failure
            for callback in self._failure_callbacks:
                callback()

    def stop(self) -> None:
        self._retire()
        self.worker.stop()
        super().stop()

    def get_statistics(self) -> dict[str, float]:
        table = self.worker.table
        return {
            "kv_cache_usage_perc": table.manager.reserved_count / table.manager.capacity,
            "kv_blocks_stored": len(table.manager.blocks),
            "kv_blocks_pinned": sum(block.pin_count != 0 for block in table.manager.blocks.values()),
            "kv_blocks_above_budget": max(0, len(table.manager.blocks) - table.manager.capacity),
            "kv_copied_bytes_total": table.transfer.copied_bytes,
            "positions_processed_total": self.worker.processed_count,
            "activations_rejected_total": self.worker.rejected_count,
            "num_requests_running": len(self.worker.sequences),
            "has_lease": float(self.fence.check_lease() is not None),
        }

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        if type(message) is Activation:
            self.worker.accept_activation(sender, message, payload)
        elif handler := self._handlers.get(type(message)):
            handler(sender, message)
        elif type(message) is block_messages.StoreBlocks:
            self.worker.table.store_blocks(sender, message, payload)

    async def handle_call(self, sender: ActorAddress, message: Any) -> Message:
        return self.worker.table.transfer.answer_request(sender, message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        self.worker.table.handle_loss(address)
        self.participant.handle_loss(address)
        if self.head:
            self.head.handle_loss(address)

    def handle_failure(self, error: Exception) -> None:
        self._serve_name(self.participant.name)

    def _build_handlers(self) -> Handlers:
        table = self.worker.table
        handlers: Handlers = {
            wiring_messages.Prepare: self.participant.handle_prepare,
            wiring_messages.Commit: self.participant.handle_commit,
            wiring_messages.Heartbeat: self._handle_heartbeat,
            wiring_messages.EpochLeft: self._handle_epoch_left,
            messages.OpenSequence: table.open_sequence,
            messages.CloseSequence: table.close_sequence,
            messages.RestoreSequence: self.worker.restore_sequence,
            messages.SetCopyTargets: table.set_copy_targets,
        }
        if self.head:
            coordinator, sequencer = self.head.coordinator, self.head.sequencer
            handlers |= {
                wiring_messages.Prepared: coordinator.handle_prepared,
                wiring_messages.Refused: coordinator.handle_refused,
                messages.OpenAttempt: sequencer.open_attempt,
                messages.Credits: sequencer.grant_credits,
                messages.CloseAttempt: sequencer.close_attempt,
                messages.SetStandby: sequencer.set_standby,
                messages.SequenceOpened: sequencer.handle_opened,
                messages.FetchAdvanced: sequencer.handle_fetch_progress,
                messages.SequenceFailed: sequencer.handle_failed,
                messages.ChunkProcessed: sequencer.handle_chunk,
                messages.TokenSampled: sequencer.handle_token,
            }
        return handlers

    def _handle_heartbeat(self, sender: ActorAddress, heartbeat: wiring_messages.Heartbeat) -> None:
        wiring = self.fence.check_epoch(heartbeat)
        if wiring is None or sender != wiring.predecessor:
            return
        self.participant.accept_heartbeat(wiring, heartbeat)
        heartbeat.report.is_computing |= self.worker.is_computing()
        if request_ids := self.worker.table.transfer.list_uncopied_requests():
            heartbeat.report.uncopied_request_ids = list(
                dict.fromkeys(heartbeat.report.uncopied_request_ids + request_ids)
            )
        if self.head:
            self.head.handle_heartbeat(wiring, heartbeat)
        else:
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

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is not None and new.role == ENTRY_ROLE and new.is_live:
            self._dispatchers[new.node_id] = ActorAddress(new.node_id, DISPATCHER_ACTOR_ID)
        elif old is not None:
            self._dispatchers.pop(old.node_id, None)
            if new is None:
                self.demonitor(
                    ActorAddress(old.node_id, DISPATCHER_ACTOR_ID if old.role == ENTRY_ROLE else STAGE_ACTOR_ID)
                )

    def _handle_name_change(self, changed_name: str) -> None:
        name, own_name = parse_stage_name(changed_name), self.participant.name
        if name is None or self._is_retired:
            return
        if self._context.registry.resolve_name(changed_name) == self.address:
            if name != own_name and name.stage == self._loaded_stage_index:
                self._serve_name(name)
        elif name == own_name:
            self._serve_name(None)
        elif self.head and own_name and name.pipeline == own_name.pipeline:
            self.head.coordinator.handle_name_change()
        if (own_name := self.participant.name) and name.pipeline == own_name.pipeline:
            open_neighbor_lanes(self._context, self.worker.table, own_name, name.stage)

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
            self.head = PipelineHead(self._context, self.participant, self.worker, name.pipeline, self._dispatchers)
        self._handlers = self._build_handlers()
