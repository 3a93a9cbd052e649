"""A stage's data path: check a micro-batch, queue it, transform it and pass it on (I4, I5)."""

import asyncio
from collections import deque
from collections.abc import Callable

from stagewire.actor import ActorAddress
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import PassCost
from stagewire.pipeline.execution.cost_model import average_overhead
from stagewire.pipeline.execution.device import create_device
from stagewire.pipeline.execution.forward_pass import ForwardPass, LoadedModel, WorkItem
from stagewire.pipeline.execution.late_tokens import watch_late_samples
from stagewire.pipeline.execution.pass_statistics import PassStatistics
from stagewire.pipeline.execution.rewinds import accept_drafts
from stagewire.pipeline.execution.sequence import NOT_STARTED, Sequence
from stagewire.pipeline.execution.sequence_table import SequenceTable
from stagewire.pipeline.execution.work_queue import WorkQueue
from stagewire.pipeline.links.ring_links import RingLinks
from stagewire.pipeline.messages import EndReason, PositionRange
from stagewire.pipeline.stage_messages import (
    Batch,
    BatchFinished,
    CloseSequence,
    OpenSequence,
    SequenceFailed,
)
from stagewire.pipeline.token_archive import record_token
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.event_log import RateLimitedLog


class Worker:
    """`handle_error` receives each micro-batch whose pass raised, after its sequences have been closed."""

    def __init__(
        self, context: StageContext, table: SequenceTable, links: RingLinks, handle_error: Callable[[WorkItem], None]
    ) -> None:
        self.table = table
        self.sequences = table.sequences
        self.loaded: LoadedModel | None = None  # Set before the stage claims a name.
        self.cost = PassCost()
        self.statistics = PassStatistics(context.environment.clock)
        self.reads_rows = False
        # The attempts of failed passes. They are reported once it is known whether the stage is at fault.
        self.suspects: dict[str, tuple[EndReason, PositionRange]] = {}
        self.running: ForwardPass | None = None
        self.is_probing = False  # The running pass belongs to no request and no epoch.
        self.longest_abandoned_pass_s = 0.0  # Of those that returned after all.
        self.processed_count = 0
        self.rejected_count = 0
        self._actor = context.actor
        self._fence = context.fence
        self._clock = context.environment.clock
        self._links = links
        self._decode_input = links.decode_input
        self._handle_error = handle_error
        self._activation_bytes = context.backend.activation_bytes
        self._log = RateLimitedLog(context.environment)
        self._queue = WorkQueue()
        self._runnable_since: float | None = None  # None while queued work waits for the lease or the model.
        self._outputs: deque[WorkItem] = deque()
        self._closed_sequences: list[Sequence] = []  # Their caches are freed once no pass runs.
        self._probe: tuple[ForwardPass, asyncio.Future[float]] | None = None
        self.device = create_device(self._clock, context.backend, context.config.compute, self._handle_pass_end)

    def stop(self) -> None:
        self.device.close()
        self._log.flush()

    def accept_batch(self, sender: ActorAddress, batch: Batch, payload: memoryview | None) -> None:
        wiring = self._fence.check_epoch(batch)
        if wiring is None or sender != wiring.predecessor:
            self._reject_batch(batch, "stale_epoch" if wiring is None else "wrong_sender")
            return
        work = WorkItem(batch, [], payload, 0, 0, 0, self._clock.now() - self._decode_input.get_frame_wait())
        for attempt_id, position, count, tokens in batch.segments:
            sequence = self.sequences.get(attempt_id)
            if isinstance(tokens, int):
                if sequence is None or not sequence.is_next_position(position):
                    sequence = self._check_segment(wiring, attempt_id, position, count, has_drafts=False)
                    if sequence is None:
                        continue
                sequence.next_position = position + count
                if position >= sequence.input_count:
                    sequence.chain.token_ids.append(tokens)
                    work.token_count += 1
                else:
                    work.position_count += count
            elif sequence is not None and accept_drafts(sequence, position, tokens):
                work.token_count += count
                work.has_drafts = True
            else:
                self._check_segment(wiring, attempt_id, position, count, has_drafts=True)
                continue
            work.sequences.append(sequence)
            work.context_count += position * count
        if len(work.sequences) < len(batch.segments):
            self._keep_segments(work, work.sequences)
        self._queue.add_work(work)
        if self.running is None:
            self.run_passes()

    def open_sequence(self, sender: ActorAddress, message: OpenSequence) -> None:
        try:
            self.table.open_sequence(sender, message)
        except Exception as error:
            self._log.count_event("model_failed", error=type(error).__name__)
            self.fail_sequence(message.spec.attempt_id, EndReason.MODEL_ERROR)

    def close_sequence(self, sender: ActorAddress, message: CloseSequence) -> None:
        if message.is_finished and message.attempt_id not in self.sequences:  # Its entry node has closed it too.
            self.table.archive.remove_attempt(message.attempt_id)
        self._remove_sequence(message.attempt_id, is_finished=message.is_finished)

    def fail_sequence(self, attempt_id: str, reason: EndReason, positions: PositionRange | None = None) -> None:
        self._remove_sequence(attempt_id)
        if wiring := self._fence.wiring:
            message = SequenceFailed(wiring.pipeline, wiring.epoch, attempt_id, reason, positions)
            self._actor.send(wiring.members[0], message)

    def discard_sequences(self) -> None:
        """Reject all unfinished work at the end of the epoch."""
        running = self.running.items if self.running and not self.is_probing else ()
        for work in (*self._outputs, *running, *self._queue.take_all()):
            self._reject_batch(work.batch, "stale_epoch")
        self._outputs.clear()
        for attempt_id in list(self.sequences):
            self._remove_sequence(attempt_id)

    def unload_model(self) -> None:
        """Stop using the model, whose running pass may still change it, and end every sequence that it holds."""
        running, self.running, self.loaded, self._probe = self.running, None, None, None
        if running is not None:
            self.device.abandon_pass()
            self._decode_input.stop_pulls()
            for work in () if self.is_probing else running.items:
                self._outputs.append(WorkItem(_copy_without_segments(work.batch), [], None, 0, 0, 0))
        self.is_probing = False
        for attempt_id, sequence in list(self.sequences.items()):
            if running is None or not any(sequence in work.sequences for work in running.items):
                self.fail_sequence(attempt_id, EndReason.EXPIRED)
            else:
                self.table.remove_sequence(attempt_id)
        self._closed_sequences.clear()
        self.run_passes()

    async def run_probe(self, probe: ForwardPass) -> float:
        """Run `probe` as the next pass, outside the fence, and return its duration."""
        self._probe = probe, (future := asyncio.get_running_loop().create_future())
        self.run_passes()
        duration_s: float = await future
        return duration_s

    def free_cache(self, sequence: Sequence) -> None:
        self._closed_sequences.append(sequence)
        if self.running is None:
            self._free_caches()

    def run_passes(self) -> None:
        """Release finished outputs and keep the device busy, while the lease holds. A lapsed lease discards nothing."""
        device = self.device
        while self.running is None:
            if self._outputs and not device.is_concurrent:
                self._release_outputs()
            if (forward_pass := self._take_pass()) is None:
                break
            self.running = forward_pass
            if device.start_pass(forward_pass):
                self._collect_outputs(forward_pass)
        if self._outputs:
            self._release_outputs()

    def _check_segment(
        self, wiring: Wiring, attempt_id: str, position: int, count: int, *, has_drafts: bool
    ) -> Sequence | None:
        """Return the segment's sequence if the segment is its first, and else reject the segment."""
        sequence = self.sequences.get(attempt_id)
        if sequence is not None and sequence.next_position == NOT_STARTED and not has_drafts:
            self.table.start_sequence(sequence, position)
            if position == sequence.next_position:
                return sequence
        if sequence is not None and position < sequence.next_position:
            reason = "duplicate"
        else:
            reason = EndReason.UNKNOWN_ATTEMPT if sequence is None else EndReason.GAP
            if attempt_id not in self.suspects:
                self.fail_sequence(attempt_id, reason)
        if self._fence.check_lease() is None:  # Stage 0 ends an epoch by closing its sequences, on another lane.
            reason = "stale_epoch"
        self._count_rejection(wiring.pipeline, wiring.epoch, count, reason)
        return None

    def _keep_segments(self, work: WorkItem, sequences: list[Sequence]) -> None:
        """Remove the segments of all other sequences. Even an empty micro-batch goes on, to leave stage 0's window."""
        attempt_ids = {sequence.spec.attempt_id for sequence in sequences}
        segments, parts, offset = [], [], 0
        for segment in work.batch.segments:
            size = segment[2] * self._activation_bytes
            if segment[0] in attempt_ids:
                segments.append(segment)
                parts.append(work.payload[offset : offset + size] if work.payload else b"")
            offset += size
        work.batch.segments, work.sequences = segments, sequences
        work.payload = memoryview(bytearray().join(parts)) if work.payload and segments else None

    def _take_pass(self) -> ForwardPass | None:
        if self._probe is not None:
            self.is_probing, probe = True, self._probe[0]
            probe.queued_at = probe.started_at = self._clock.now()
            return probe
        while self._queue.work_count and self.loaded is not None and self._fence.check_lease() is not None:
            now = self._clock.now()
            if self._runnable_since is None:
                self._runnable_since = now
            items = self._queue.take_items(self.cost)
            token_count = position_count = context_count = 0
            for work in items:
                for sequence in work.sequences:
                    if sequence.is_closed:
                        self._keep_segments(work, [item for item in work.sequences if not item.is_closed])
                        break
                if not work.sequences:
                    self._outputs.append(work)
                    items = [other for other in items if other is not work]
                    continue
                token_count += work.token_count
                position_count += work.position_count
                context_count += work.context_count
            if items:
                if (queued_at := items[-1].queued_at) < self._runnable_since:
                    queued_at = self._runnable_since
                return ForwardPass(
                    self.loaded, items, token_count, position_count, context_count, self.reads_rows, queued_at, now
                )
        if self._queue.work_count:
            self._runnable_since = None
        return None

    def _handle_pass_end(self, forward_pass: ForwardPass) -> None:
        if forward_pass is not self.running:
            duration_s = self._clock.now() - forward_pass.started_at
            self.longest_abandoned_pass_s = max(self.longest_abandoned_pass_s, duration_s)
            return
        self._collect_outputs(forward_pass)
        decode_input = self._decode_input
        if decode_input.is_pulled:
            self._release_outputs()
            decode_input.pull_frames()
        if self.running is None:
            self.run_passes()
        # The event loop decrypts frames beside the passes of a concurrent device.
        if (running := self.running) is None or self.device.is_concurrent:
            decode_input.stop_pulls()
        else:
            decode_input.plan_pulls(running.token_count, running.ended_at - running.started_at)

    def _collect_outputs(self, forward_pass: ForwardPass) -> None:
        self.running = None
        if self.is_probing:
            self.is_probing = False
            if self._probe is not None and self._probe[0] is forward_pass:
                future, self._probe = self._probe[1], None
                if not future.done():
                    future.set_result(forward_pass.ended_at - forward_pass.started_at)
        else:
            has_error = False
            for work in forward_pass.items:
                if work.error is not None:
                    has_error = True
                    self._drop_failed_work(work)
                self._outputs.append(work)
            if not has_error:
                self.statistics.record_pass(self.cost, forward_pass, self._clock.now())
        if self._closed_sequences:
            self._free_caches()

    def _drop_failed_work(self, work: WorkItem) -> None:
        for sequence in work.sequences:
            self._remove_sequence(sequence.spec.attempt_id)
        self._handle_error(work)
        self._keep_segments(work, [])
        work.updates = work.tokens = None

    def _add_output(self, work: WorkItem) -> None:
        self._outputs.append(work)
        self._release_outputs()

    def _release_outputs(self) -> None:
        outputs = self._outputs
        while outputs:
            work = outputs.popleft()
            batch, position_count = work.batch, work.token_count + work.position_count if work.sequences else 0
            if self._fence.check_epoch(batch) is None:  # The epoch ended during the pass.
                continue
            if (wiring := self._fence.admit_output(position_count)) is None:
                outputs.appendleft(work)
                return
            self.processed_count += position_count
            released_at = self._clock.now()
            for active_sequence in work.sequences:
                active_sequence.active_at = released_at
            if wiring.stage + 1 == len(wiring.members):
                finished = BatchFinished(batch.pipeline, batch.epoch, batch.number, work.tokens or [])
                self._actor.send(wiring.successor, finished)
                for attempt_id, _, token_id, logprobs in finished.tokens:
                    if sequence := self.sequences.get(attempt_id):
                        record_token(sequence, token_id, logprobs)
                if work.late_samples:
                    watch_late_samples(work, self._add_output, self.fail_sequence)
            else:
                self._links.send_batch(wiring, batch, work.payload)
                if work.position_count:
                    sample_s = (self._clock.now() - released_at) / work.position_count
                    self._queue.sending_s = average_overhead(self._queue.sending_s, sample_s)
            work.payload = None  # The next frame reuses its buffer, which is in the CPU's cache now.
            if work.updates:
                for update in work.updates:
                    if not update.sequence.is_closed:
                        self.table.store_update(update)

    def _remove_sequence(self, attempt_id: str, *, is_finished: bool = False) -> None:
        if sequence := self.table.remove_sequence(attempt_id, is_finished=is_finished):
            self.free_cache(sequence)
            if sequence.late_sample is not None:
                sequence.late_sample.cancel()

    def _free_caches(self) -> None:
        while self._closed_sequences:
            sequence = self._closed_sequences.pop()
            # Timers and unanswered queries may still refer to the sequence, which would keep evicted blocks in memory.
            cache, sequence.cache, sequence.chain.blocks = sequence.cache, None, []
            if cache is not None:
                try:
                    cache.free()
                except Exception as error:  # A failed pass may have left the cache in any state.
                    self._log.count_event("model_failed", error=type(error).__name__)

    def _reject_batch(self, batch: Batch, reason: str) -> None:
        self._count_rejection(batch.pipeline, batch.epoch, sum(segment[2] for segment in batch.segments), reason)

    def _count_rejection(self, pipeline: int, epoch: int, count: int, reason: str) -> None:
        if count:
            self.rejected_count += count
            self._log.count_event("activation_rejected", count, pipeline=pipeline, epoch=epoch, reason=str(reason))


def _copy_without_segments(batch: Batch) -> Batch:
    return Batch(batch.pipeline, batch.epoch, batch.number, [], batch.due_in_s, batch.prefill_share)
