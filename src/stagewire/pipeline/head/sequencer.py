"""On the first stage: opens attempts on every stage, feeds their positions into the ring and returns their tokens."""

import math
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from stagewire.actor import MAILBOX_CAPACITY_BYTES, ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.head.prefill_queue import PrefillQueue
from stagewire.pipeline.head.token_outbox import TokenOutbox
from stagewire.pipeline.messages import (
    DECODE_LANE,
    Activation,
    AttemptEnded,
    ChunkProcessed,
    CloseAttempt,
    CloseSequence,
    Credits,
    EndReason,
    EpochMessage,
    FetchAdvanced,
    OpenAttempt,
    OpenSequence,
    PrefixReused,
    RestoreSequence,
    SequenceFailed,
    SequenceOpened,
    SequenceSpec,
    SetCopyTargets,
    SetStandby,
    TokenSampled,
    unpack_token_ids,
)
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.interface import NodeId

# With the prefill window, this stays below any one mailbox's capacity, so the ring cannot overflow or deadlock.
DECODE_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES // 2
MAX_RUNNING_ATTEMPTS = 512
ENTRY_TIMEOUT_S = 5.0
MAX_QUEUE_TIME_S = 10.0
ADVANCING_WINDOW_S = 2.0  # Waiting attempts count as advancing for this long after any output.
ADVANCING_LAP_COUNT = 12  # Also for this many ring times after their own last step, which covers TCP slow start.
RING_TIMEOUT_S = 15.0  # Without output for any attempt.
ATTEMPT_TIMEOUT_S = 60.0  # Without output for one attempt that has positions in flight.


@dataclass(slots=True, eq=False)
class Attempt:
    spec: SequenceSpec
    entry: ActorAddress
    wiring: Wiring
    token_limit: int
    renewed_at: float
    progress_at: float
    unopened_count: int | None = None  # Stages that have not opened the sequence. None while it is queued.
    common_block_count: int = 0  # Pinned on every stage that has opened the sequence.
    sent_position: int = 0
    processed_position: int = 0
    held_token_id: int | None = None  # Sampled, and waiting for credit.

    @property
    def remaining_count(self) -> int:
        """The positions whose prefill has not finished."""
        return self.spec.input_count - self.processed_position


class Sequencer:
    def __init__(self, context: StageContext, worker: Worker, handle_open: Callable[[], None]) -> None:
        self.attempts: dict[str, Attempt] = {}
        self.kv_capacity = worker.table.manager.capacity  # In blocks: the smallest of the pipeline's stages.
        self._reserved_count = 0
        self._context = context
        self._actor = context.actor
        self._clock = context.environment.clock
        self._worker = worker
        self._handle_open = handle_open
        self._queued: deque[Attempt] = deque()
        activation_bytes = context.backend.activation_bytes
        self._create_prefill_queue = partial(PrefillQueue, self._clock, context.config, activation_bytes)
        self.prefill_queue = self._create_prefill_queue()
        self._max_running_count = min(DECODE_WINDOW_BYTES // activation_bytes, MAX_RUNNING_ATTEMPTS)
        self._output_at = -math.inf
        self._outbox = TokenOutbox(context.actor)
        self._token_time_sum_s = 0.0
        self._token_count = 0

    def open_attempt(self, entry: ActorAddress, message: OpenAttempt) -> None:
        wiring = self._context.fence.check_epoch(message)
        if wiring is None or message.fingerprint != self._context.backend.fingerprint:
            self._actor.send(entry, AttemptEnded(message.spec.attempt_id, EndReason.NOT_READY))
            return
        if message.max_backlog_positions is not None and (
            (backlog_positions := sum(self.list_backlog())) > message.max_backlog_positions
        ):
            self._actor.send(entry, AttemptEnded(message.spec.attempt_id, EndReason.DECLINED, backlog_positions))
            return
        now = self._clock.now()
        attempt = self.attempts[message.spec.attempt_id] = Attempt(
            message.spec, entry, wiring, message.token_limit, now, now
        )
        self._queued.append(attempt)
        self._admit_attempts()
        self._handle_open()

    def grant_credits(self, entry: ActorAddress, credits: Credits) -> None:
        now = self._clock.now()
        for attempt_id, token_limit in credits.token_limits.items():
            attempt = self.attempts.get(attempt_id)
            if attempt is None:
                self._report_end(entry, attempt_id, EndReason.EXPIRED)
                continue
            attempt.renewed_at = now
            if token_limit > attempt.token_limit:
                attempt.token_limit = token_limit
                if attempt.held_token_id is not None:
                    token_id, attempt.held_token_id, attempt.progress_at = attempt.held_token_id, None, now
                    self._feed_positions(attempt, (token_id,))

    def close_attempt(self, entry: ActorAddress, message: CloseAttempt) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            self._remove_attempt(attempt, is_finished=message.is_finished)

    def set_standby(self, entry: ActorAddress, message: SetStandby) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            wiring, attempt.spec.copy_targets = attempt.wiring, message.copy_targets
            self._broadcast(
                wiring, SetCopyTargets(wiring.pipeline, wiring.epoch, message.attempt_id, message.copy_targets)
            )

    def handle_opened(self, sender: ActorAddress, message: SequenceOpened) -> None:
        attempt = self.attempts.get(message.attempt_id)
        if attempt is None or not attempt.unopened_count:
            return
        attempt.unopened_count -= 1
        attempt.progress_at = self._clock.now()
        attempt.common_block_count = min(attempt.common_block_count, message.block_count)
        if attempt.unopened_count == 0:
            self._start_prefill(attempt)

    def handle_fetch_progress(self, sender: ActorAddress, message: FetchAdvanced) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            attempt.progress_at = self._output_at = self._clock.now()

    def handle_failed(self, sender: ActorAddress, message: SequenceFailed) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            self._end_attempt(attempt, message.reason)

    def handle_chunk(self, sender: ActorAddress, message: ChunkProcessed) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            self._acknowledge_prefill(attempt, message.next_position)

    def handle_token(self, sender: ActorAddress, message: TokenSampled) -> None:
        attempt = self.attempts.get(message.attempt_id)
        if attempt is None:
            return
        spec, token_id = attempt.spec, message.token_id
        if message.next_position == spec.input_count:
            self._acknowledge_prefill(attempt, message.next_position)
        else:
            now = self._clock.now()
            self._token_time_sum_s += now - attempt.progress_at
            self._token_count += 1
            attempt.progress_at = self._output_at = now
        index = message.next_position - spec.prompt_count
        self._outbox.add_token(attempt.entry, spec.attempt_id, index, token_id)
        if token_id is None or index + 1 >= spec.sampling.max_tokens:
            self._remove_attempt(attempt, is_finished=True)
        elif index + 1 >= attempt.token_limit:
            attempt.held_token_id = token_id
        else:
            self._feed_positions(attempt, (token_id,))

    def record_ring_time(self, ring_time_s: float) -> None:
        self.prefill_queue.record_ring_time(ring_time_s)
        self._feed_chunks()  # Prefill may have paused for this heartbeat.

    def record_progress(self) -> None:
        """Count a forward pass like an output, because a slow model's outputs are many seconds apart."""
        self._output_at = self._clock.now()

    def check_deadlines(self) -> None:
        now = self._clock.now()
        for attempt in list(self.attempts.values()):
            if now - attempt.renewed_at > ENTRY_TIMEOUT_S:
                self._end_attempt(attempt, EndReason.EXPIRED)
            elif self._is_stalled(attempt, now):
                self._end_attempt(attempt, EndReason.STALLED)
        self._preempt_attempts(now)

    def _preempt_attempts(self, now: float) -> None:
        """Free KV for an attempt that has queued too long. The entry node reopens the preempted ones."""
        for attempt in list(self.attempts.values()):
            if not self._queued or now - self._queued[0].progress_at < MAX_QUEUE_TIME_S:
                return
            if not attempt.remaining_count:
                self._end_attempt(attempt, EndReason.EXPIRED)

    def expire_entry(self, entry: ActorAddress) -> None:
        for attempt in list(self.attempts.values()):
            if attempt.entry == entry:
                self._remove_attempt(attempt)

    def discard_attempts(self) -> None:
        """Forget every attempt at the end of the epoch. The next status tells the entry nodes."""
        self._outbox.flush_tokens()
        self._queued.clear()
        self.prefill_queue = self._create_prefill_queue()  # The next wiring has other links.
        for attempt in list(self.attempts.values()):
            self._remove_attempt(attempt)

    def summarize_attempts(self, ring_time_s: float) -> tuple[Counter[NodeId], dict[NodeId, dict[str, int]]]:
        """Return, by entry node, the number of attempts and the remaining positions of each advancing prefill."""
        remaining_counts: dict[NodeId, dict[str, int]] = {}
        now = self._clock.now()
        has_recent_output = now - self._output_at < ADVANCING_WINDOW_S
        for attempt_id, attempt in self.attempts.items():
            is_advancing = has_recent_output or now - attempt.progress_at < ADVANCING_LAP_COUNT * ring_time_s
            if is_advancing and attempt.remaining_count:
                remaining_counts.setdefault(attempt.entry.node_id, {})[attempt_id] = attempt.remaining_count
        return Counter(attempt.entry.node_id for attempt in self.attempts.values()), remaining_counts

    def list_backlog(self) -> list[int]:
        return [attempt.remaining_count for attempt in self.attempts.values()]

    def take_mean_token_time(self) -> float | None:
        """Return the mean seconds for one decode lap since the previous call."""
        mean_s = self._token_time_sum_s / self._token_count if self._token_count else None
        self._token_time_sum_s, self._token_count = 0.0, 0
        return mean_s

    def _is_stalled(self, attempt: Attempt, now: float) -> bool:
        if now - max(attempt.progress_at, self._output_at) > RING_TIMEOUT_S:
            return True
        is_in_flight = bool(attempt.unopened_count) or attempt.sent_position > attempt.processed_position
        return is_in_flight and now - attempt.progress_at > ATTEMPT_TIMEOUT_S

    def _admit_attempts(self) -> None:
        while self._queued and len(self.attempts) - len(self._queued) < self._max_running_count:
            block_count = self._queued[0].spec.max_block_count
            if self._reserved_count + block_count > self.kv_capacity and self._reserved_count:
                return
            attempt = self._queued.popleft()
            self._reserved_count += block_count
            attempt.common_block_count = block_count
            wiring = attempt.wiring
            attempt.unopened_count, attempt.progress_at = len(wiring.members), self._clock.now()
            self._broadcast(wiring, OpenSequence(wiring.pipeline, wiring.epoch, attempt.spec))

    def _start_prefill(self, attempt: Attempt) -> None:
        wiring, attempt_id, block_count = attempt.wiring, attempt.spec.attempt_id, attempt.common_block_count
        if block_count:
            attempt.sent_position = attempt.processed_position = block_count * BLOCK_POSITIONS
            self._broadcast(wiring, RestoreSequence(wiring.pipeline, wiring.epoch, attempt_id, block_count))
            self._actor.send(attempt.entry, PrefixReused(attempt_id, attempt.sent_position))
        spec = attempt.spec
        has_output = spec.input_count > spec.prompt_count
        self.prefill_queue.add_attempt(
            attempt_id, attempt.sent_position, spec.input_count, is_resumed=has_output, waited_s=spec.waited_s
        )
        self._feed_chunks()

    def _acknowledge_prefill(self, attempt: Attempt, next_position: int) -> None:
        self.prefill_queue.acknowledge_positions(attempt.spec.attempt_id, next_position)
        attempt.processed_position = next_position
        attempt.progress_at = self._output_at = self._clock.now()
        self._feed_chunks()

    def _feed_chunks(self) -> None:
        for attempt_id, count in iter(self.prefill_queue.take_chunk, None):
            attempt = self.attempts[attempt_id]
            if attempt.sent_position == attempt.processed_position:  # Its wait in the queue was not a stall.
                attempt.progress_at = self._clock.now()
            token_ids = unpack_token_ids(attempt.spec.packed_token_ids, attempt.sent_position, count)
            is_urgent = attempt.spec.is_short_replay(attempt.common_block_count)
            self._feed_positions(attempt, token_ids, self.prefill_queue.choose_lane(is_urgent=is_urgent))

    def _feed_positions(self, attempt: Attempt, token_ids: tuple[int, ...], lane: int = DECODE_LANE) -> None:
        spec, wiring, position = attempt.spec, attempt.wiring, attempt.sent_position
        attempt.sent_position += len(token_ids)
        activation = Activation(
            wiring.pipeline,
            wiring.epoch,
            spec.request_id,
            spec.attempt_id,
            position,
            token_ids,
            attempt.common_block_count,
            lane,
        )
        self._worker.accept_activation(wiring.predecessor, activation, None)

    def _end_attempt(self, attempt: Attempt, reason: EndReason) -> None:
        self._remove_attempt(attempt)
        self._report_end(attempt.entry, attempt.spec.attempt_id, reason)

    def _report_end(self, entry: ActorAddress, attempt_id: str, reason: EndReason) -> None:
        self._outbox.flush_tokens()
        self._actor.send(entry, AttemptEnded(attempt_id, reason))

    def _remove_attempt(self, attempt: Attempt, *, is_finished: bool = False) -> None:
        spec, wiring = attempt.spec, attempt.wiring
        del self.attempts[spec.attempt_id]
        if attempt in self._queued:
            self._queued.remove(attempt)
        self.prefill_queue.remove_attempt(spec.attempt_id)
        if attempt.unopened_count is not None:
            self._reserved_count -= spec.max_block_count
            self._broadcast(wiring, CloseSequence(wiring.pipeline, wiring.epoch, spec.attempt_id, is_finished))
        self._admit_attempts()
        self._feed_chunks()

    def _broadcast(self, wiring: Wiring, message: EpochMessage) -> None:
        for member in wiring.members:
            self._actor.send(member, message)
