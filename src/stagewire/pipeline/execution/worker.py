"""A stage's data path: check an activation, queue it, transform it and pass it on (I4, I5)."""

from collections import deque

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS, SamplingState, StageModel
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.device import Device, InlineDevice, ThreadDevice
from stagewire.pipeline.execution.scheduler import Scheduler
from stagewire.pipeline.execution.sequence import Sequence, WorkItem
from stagewire.pipeline.execution.sequence_table import SequenceTable
from stagewire.pipeline.head.prefill_queue import compute_max_window
from stagewire.pipeline.messages import (
    Activation,
    ChunkProcessed,
    EndReason,
    RestoreSequence,
    SequenceFailed,
    TokenSampled,
)
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.event_log import RateLimitedLog

PASS_TIMEOUT_S = 15.0  # A longer forward pass no longer counts as progress.


class Worker:
    model: StageModel  # Set before the stage claims a name.

    def __init__(self, context: StageContext) -> None:
        self.table = SequenceTable(context)
        self.sequences = self.table.sequences
        self.processed_count = 0
        self.rejected_count = 0
        self._context = context
        self._actor = context.actor
        self._fence = context.fence
        self._clock = context.environment.clock
        self._activation_bytes = context.backend.activation_bytes
        self._window_positions = compute_max_window(self._activation_bytes)
        self._is_last_stage = False
        self._log = RateLimitedLog(context.environment)
        self._scheduler = Scheduler(context.config, self.sequences)
        self._running: list[WorkItem] | None = None
        self._pass_started_at = 0.0
        self._outputs: deque[WorkItem] = deque()
        spins = context.config.compute.mode == "spin"
        self._device: Device
        if spins or context.backend.is_blocking:
            self._device = ThreadDevice(self._clock, self._compute_batch, self._handle_pass_end, spins=spins)
        else:
            self._device = InlineDevice(self._clock, self._compute_batch, self._handle_pass_end)

    def set_model(self, model: StageModel, stage_index: int) -> None:
        self.model = model
        self._is_last_stage = stage_index == self._context.config.model.stage_count - 1

    def stop(self) -> None:
        self._device.close()
        self._log.flush()

    def is_computing(self) -> bool:
        return self._running is not None and self._clock.now() - self._pass_started_at < PASS_TIMEOUT_S

    def restore_sequence(self, sender: ActorAddress, message: RestoreSequence) -> None:
        sequence = self.sequences.get(message.attempt_id)
        if sequence is not None and not sequence.is_started:
            self.table.start_sequence(sequence, message.block_count)
            if not self._context.backend.is_blocking:
                sequence.restore_cache(self.model)

    def discard_sequences(self) -> None:
        """Reject all unfinished work at the end of the epoch."""
        for item in (*self._outputs, *(self._running or ()), *self._scheduler.take_all()):
            self._reject_activation(item.activation, "stale_epoch")
        self._outputs.clear()
        for attempt_id, sequence in list(self.sequences.items()):
            for activation, _ in sequence.early_chunks.values():
                self._reject_activation(activation, "stale_epoch")
            self.table.remove_sequence(attempt_id)

    def accept_activation(self, sender: ActorAddress, activation: Activation, payload: memoryview | None) -> None:
        wiring = self._fence.check_epoch(activation)
        sequence = self.sequences.get(activation.attempt_id)
        if wiring is None:
            self._reject_activation(activation, "stale_epoch")
        elif sender != wiring.predecessor:
            self._reject_activation(activation, "wrong_sender")
        elif sequence is None:
            self._reject_activation(activation, "unknown_attempt")
            self._fail_sequence(wiring, activation.attempt_id, EndReason.UNKNOWN_ATTEMPT)
        else:
            if not sequence.is_started:
                self.table.start_sequence(sequence, activation.reused_block_count)
            if self._check_position(wiring, sequence, activation, payload):
                self._queue_activation(sequence, activation, payload)
                while sequence.next_position in sequence.early_chunks:
                    self._queue_activation(sequence, *sequence.early_chunks.pop(sequence.next_position))
                if self._running is None:
                    self.run_passes()

    def _check_position(
        self, wiring: Wiring, sequence: Sequence, activation: Activation, payload: memoryview | None
    ) -> bool:
        """Return whether `activation` is the sequence's next. Hold a prefill chunk that has overtaken another."""
        position = activation.position
        if position == sequence.next_position:
            return True
        if position < sequence.next_position or position in sequence.early_chunks:
            self._reject_activation(activation, "duplicate")
        elif position < min(sequence.input_count, sequence.next_position + self._window_positions):
            sequence.early_chunks[position] = activation, payload
        else:
            self._reject_activation(activation, "gap")
            self._fail_sequence(wiring, activation.attempt_id, EndReason.GAP)
        return False

    def _queue_activation(self, sequence: Sequence, activation: Activation, payload: memoryview | None) -> None:
        sequence.next_position += len(activation.token_ids)
        is_decode = activation.position >= sequence.input_count
        self._scheduler.add_item(WorkItem(sequence, activation, payload, sequence.next_position, is_decode))

    def run_passes(self) -> None:
        """Release finished outputs and keep the device busy, while the lease holds. A lapsed lease discards nothing."""
        while True:
            started_at = self._clock.now()  # The device is free while the previous outputs are sent.
            if self._outputs and not self._release_outputs():
                return
            if self._running is not None or not self._scheduler.has_work() or self._fence.check_lease() is None:
                return
            batch, duration_s = self._scheduler.take_batch()
            self._running, self._pass_started_at = batch, started_at
            if not self._device.start_pass(batch, started_at + duration_s, self._scheduler.has_work()):
                return
            self._collect_outputs(batch)

    def _handle_pass_end(self) -> None:
        if self._running is not None:
            self._collect_outputs(self._running)
            self.run_passes()

    def _compute_batch(self, batch: list[WorkItem]) -> None:
        """Run the model. This may be on the device's thread, so it touches only `batch`."""
        model = self.model
        for item in batch:
            sequence = item.sequence
            if sequence.is_closed:
                continue
            try:
                cache = sequence.restore_cache(model) if sequence.cache is None else sequence.cache
                if item.payload is None:
                    item.payload = model.embed_tokens(item.activation.token_ids)
                model.forward([cache], [len(item.activation.token_ids)], item.payload)
                if self._is_last_stage and item.next_position >= sequence.input_count:
                    spec, activation = sequence.spec, item.payload[-self._activation_bytes :]
                    state = SamplingState(spec.sampling, [0] * item.next_position, spec.prompt_count)
                    item.token_id = model.sample_tokens([state], [activation])[0].token_id
            except Exception as error:
                item.error = error

    def _collect_outputs(self, batch: list[WorkItem]) -> None:
        self._running = None
        self._scheduler.charge_pass(batch[0].is_decode, self._pass_started_at, self._clock.now())
        self._outputs.extend(batch)

    def _release_outputs(self) -> bool:
        """Return False if a lapsed lease holds outputs back."""
        outputs = self._outputs
        while outputs:
            item = outputs[0]
            if not item.sequence.is_closed:
                position_count = len(item.activation.token_ids)
                wiring = self._fence.admit_output(position_count)
                if wiring is None:
                    return False
                self.processed_count += position_count
                self._send_output(wiring, item)
            outputs.popleft()
        return True

    def _send_output(self, wiring: Wiring, item: WorkItem) -> None:
        pipeline, epoch, attempt_id = wiring.pipeline, wiring.epoch, item.activation.attempt_id
        if item.error is not None:
            self._log.count_event("model_failed", error=type(item.error).__name__)
            self._fail_sequence(wiring, attempt_id, EndReason.MODEL_ERROR)
            return
        if not self._is_last_stage:
            self._actor.send(wiring.successor, item.activation, item.payload, item.activation.lane)
        elif item.next_position >= item.sequence.input_count:
            self._actor.send(
                wiring.successor, TokenSampled(pipeline, epoch, attempt_id, item.next_position, item.token_id)
            )
        else:
            self._actor.send(wiring.successor, ChunkProcessed(pipeline, epoch, attempt_id, item.next_position))
        unsealed_token_ids = item.sequence.unsealed_token_ids
        unsealed_token_ids += item.activation.token_ids
        while len(unsealed_token_ids) >= BLOCK_POSITIONS:
            self.table.seal_block(item.sequence)

    def _fail_sequence(self, wiring: Wiring, attempt_id: str, reason: EndReason) -> None:
        self.table.remove_sequence(attempt_id)
        self._actor.send(wiring.members[0], SequenceFailed(wiring.pipeline, wiring.epoch, attempt_id, reason))

    def _reject_activation(self, activation: Activation, reason: str) -> None:
        count = len(activation.token_ids)
        self.rejected_count += count
        self._log.count_event(
            "activation_rejected", count, pipeline=activation.pipeline, epoch=activation.epoch, reason=reason
        )
