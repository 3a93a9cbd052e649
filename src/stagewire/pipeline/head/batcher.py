"""Forms the micro-batches of a pipeline from measured costs, and bounds what is in flight (S2, S4)."""

import math
from collections import deque
from collections.abc import Callable
from itertools import accumulate

from stagewire.actor import MAILBOX_CAPACITY_BYTES, ActorAddress
from stagewire.pipeline.cost import FRAME_OVERHEAD_S, NOTICEABLE_DELAY_S, PipelineCost
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.draft_planner import DraftPlanner
from stagewire.pipeline.head.prompt_pacer import DecodePlan, PromptPacer
from stagewire.pipeline.head.sent_batch import SentBatch
from stagewire.pipeline.head.token_gate import ROUND_TIME_S, TokenGate
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_URGENT_POSITIONS
from stagewire.pipeline.stage_messages import Batch
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.interface import Clock

# The decode lane carries both windows, and cannot overflow its mailbox.
DECODE_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES // 2
URGENT_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES * 3 // 8  # For short replays. Drafts may use half of it.


class MicroBatcher:
    def __init__(
        self,
        clock: Clock,
        wiring: Wiring,
        cost: PipelineCost,
        accept_batch: Callable[[ActorAddress, Batch, None], None],
        drafts: DraftPlanner,
    ) -> None:
        self.in_flight: dict[int, SentBatch] = {}  # By number, oldest first.
        self.cost = cost
        self.finished_count = 0  # Input positions. Short replays count, because they take the links from the others.
        self.token_time_s = 0.0  # Without prefill.
        self.prompts = PromptPacer(clock, cost)
        self.drafts, drafts.handle_drafts = drafts, self._send_drafted_tokens
        self._clock = clock
        self._wiring = wiring
        self._accept_batch = accept_batch
        self._ready: deque[HeadAttempt] = deque()  # Each has a short replay or, after those, a token to send.
        self._streams: set[HeadAttempt] = set()  # The attempts that use the decode lane.
        self._gate = TokenGate()
        self._batch_count = 0
        self._min_round_trip_s = math.inf
        self._decode_batch_count = 0  # In flight.
        self._urgent_count = 0  # Input positions in flight on the decode lane, which have a window of their own.
        self._batch_size = self._ring_batch_count = self._urgent_size = 1
        self._max_batch_size = 1  # With the tokens of minimum shares.
        self._due_sent_at = -math.inf  # When the last of those was sent.
        self._urgent_window = max(1, URGENT_WINDOW_BYTES // cost.activation_bytes)
        self._max_batch_count: float = math.inf
        self.update_plan()

    @property
    def stream_count(self) -> int:
        return self._gate.running_count

    @property
    def position_time_s(self) -> float:
        return self.prompts.position_time_s

    @property
    def oldest_chunk_size(self) -> int:
        """The positions of the chunk that finishes next, or 1 if none is in flight."""
        return next((sent.position_count for sent in self.in_flight.values() if sent.is_bulk), 1)

    def add_input(self, attempt: HeadAttempt) -> None:
        """A short replay travels with the tokens, ahead of them, unless some are of a higher class."""
        self.prompts.configured_interval_s = attempt.request.deadline.token_interval_s
        is_short_replay = attempt.is_replay and attempt.remaining_count <= MAX_URGENT_POSITIONS
        if is_short_replay and attempt.priority >= self._gate.top_priority:
            self._ready.insert(sum(not item.has_token for item in self._ready), attempt)
            self._streams.add(attempt)
        else:
            self.prompts.add_input(attempt)
        self.update_plan()
        self.drafts.add_input(attempt)

    def add_token(self, attempt: HeadAttempt) -> None:
        """Drafts lengthen every stream's lap, so only the highest class gets any."""
        if attempt not in self._streams:
            self._streams.add(attempt)
            self.update_plan()
        if self._gate.hold_token(attempt):
            return
        drafts = self.drafts
        if not drafts.is_active or attempt.priority < self._gate.top_priority or drafts.choose_drafts(attempt):
            self._ready.append(attempt)

    def remove_attempt(self, attempt: HeadAttempt) -> None:
        self.prompts.remove_attempt(attempt)
        self.drafts.remove_attempt(attempt)
        if attempt in self._ready:
            self._ready.remove(attempt)
        self._streams.discard(attempt)
        self.update_plan()

    def collect_active_attempts(self) -> set[HeadAttempt]:
        """Return the attempts that have a micro-batch in flight, or that wait behind one."""
        if not self.in_flight and not self.drafts.waiting:
            return set()
        waiting = {*self._ready, *self.prompts.attempts, *self._gate.list_attempts(), *self.drafts.waiting}
        return waiting.union(self._gate.due, *(sent.attempts for sent in self.in_flight.values()))

    def count_preceding_positions(self) -> dict[HeadAttempt, int]:
        """Return the unsent positions before each queued input that has no micro-batch in flight."""
        running = {attempt for sent in self.in_flight.values() if sent.is_bulk for attempt in sent.attempts}
        queued = self.prompts.attempts
        counts = accumulate((item.spec.input_count - item.sent_position for item in queued), initial=0)
        return {attempt: count for attempt, count in zip(queued, counts, strict=False) if attempt not in running}

    def has_overdue_tokens(self, now: float) -> bool:
        oldest = next((sent for sent in self.in_flight.values() if not sent.is_bulk), None)
        lap_s = self.token_time_s + self.drafts.threshold.predict_delay()
        return oldest is not None and now - oldest.sent_at > lap_s + NOTICEABLE_DELAY_S

    def finish_batch(self, number: int, now: float) -> None:
        if (sent := self.in_flight.pop(number, None)) is None:
            return
        self._decode_batch_count -= not (sent.is_bulk or sent.is_unplanned)
        if now - sent.sent_at < self._min_round_trip_s and not (sent.position_count or sent.draft_count):
            # A heartbeat takes each stage longer than a token does, so it overstates the latency between stages.
            cost, self._min_round_trip_s = self.cost, now - sent.sent_at
            latency_s = self._min_round_trip_s - cost.predict_round_trip(len(sent.segments)) + cost.ring_time_s
            cost.min_ring_time_s = min(cost.min_ring_time_s, max(latency_s, cost.stage_count * FRAME_OVERHEAD_S))
        if now - sent.sent_at > self.prompts.max_lap_s and any(attempt.has_token for attempt in sent.attempts):
            self.prompts.record_late_lap(now)
        if self.prompts.is_yielding and any(attempt.has_token for attempt in sent.attempts):
            round_trip_s = now - sent.sent_at - self.drafts.threshold.predict_delay()
            self.prompts.adapt_yielding_window(round_trip_s, self._min_round_trip_s)
        self.drafts.threshold.in_flight_count -= sent.draft_count
        if sent.position_count:
            self.finished_count += sent.position_count
            if sent.is_bulk:
                self.prompts.finish_chunk(sent)
            else:
                self._urgent_count -= sent.position_count
            for attempt, (_, position, count, _) in zip(sent.attempts, sent.segments, strict=True):
                attempt.processed_position = min(position + count, attempt.spec.input_count)

    def send_batches(self) -> None:
        if self._gate.queues:
            token_s = self.cost.predict_occupancy(self._batch_size) / self._batch_size
            self._ready += self._gate.release_tokens(token_s, self.token_time_s, self._clock.now())
        while self.prompts.can_send_chunk() and self._has_room_for_mixed_batch():
            self._send_chunk()
        while self._ready and self._decode_batch_count < self._max_batch_count:
            sent = SentBatch(self._clock.now(), [], [], 0, False)
            self._take_ready(sent)
            if not sent.attempts:
                break
            self._take_due_tokens(sent)
            self._start_batch(sent)
        if self._gate.due:
            self._send_due_tokens()

    def update_plan(self) -> None:
        """Derive the sizes, the windows and the shares from the costs and the present load."""
        cost, gate, count_drafts = self.cost, self._gate, self.drafts.count_mean_drafts
        self._ready = deque(gate.update_limits(cost, self._streams, self.prompts.attempts, self._ready, count_drafts))
        stream_count = self.stream_count
        self._batch_size, self.token_time_s = cost.plan_decode(stream_count)
        self._max_batch_size = cost.plan_decode(len(self._streams))[0] if gate.queues else self._batch_size
        # Tokens that wait here join one batch. That needs no limit if each travels alone.
        self._max_batch_count = -(-stream_count // self._batch_size) if self._batch_size > 1 else math.inf
        self._urgent_size = max(self._batch_size, cost.choose_chunk_size(MAX_URGENT_POSITIONS))
        self._ring_batch_count = max(1, round(cost.predict_round_trip() / cost.predict_occupancy(1)))
        decode = DecodePlan(stream_count, self._batch_size, self.token_time_s, self._gate.top_priority)
        self.prompts.update_plan(cost, decode)
        top_count = self._gate.top_count  # Lower classes yield to drafts, so their delay is no cost.
        top_size = self._batch_size if top_count == stream_count else cost.plan_decode(top_count)[0]
        self.drafts.update_plan(cost, top_count, top_size, self.token_time_s)

    def _send_drafted_tokens(self, attempts: list[HeadAttempt]) -> None:
        self._ready += (attempt for attempt in attempts if not self._gate.hold_token(attempt))
        self.send_batches()

    def _send_due_tokens(self) -> None:
        """Tokens of minimum shares get passes of their own only as often as their share pays the fixed cost."""
        now, due = self._clock.now(), self._gate.due
        interval_s = min(self.cost.slowest.fixed_s / due[0].priority.min_share, MAX_QUEUE_TIME_S - ROUND_TIME_S)
        if self._max_batch_size > 1 and self.in_flight and now - self._due_sent_at < interval_s:
            return
        while due:
            sent = SentBatch(now, [], [], 0, False, is_unplanned=True)
            self._take_due_tokens(sent)
            self._start_batch(sent)

    def _has_room_for_mixed_batch(self) -> bool:
        """A chunk that would add a pass to a full ring waits for the next tokens instead."""
        if not self.prompts.mixes_batches or len(self.in_flight) < self._ring_batch_count:
            return True
        return bool(self._ready) and self._ready[0].has_token

    def _send_chunk(self) -> None:
        sent, prompts = self.prompts.take_chunk(), self.prompts.attempts
        if self.prompts.mixes_batches:
            self._take_ready(sent)
            self._take_due_tokens(sent)
        self._start_batch(sent)
        if prompts and prompts[0].priority is not sent.attempts[0].priority:
            self.update_plan()

    def _take_ready(self, sent: SentBatch) -> None:
        ready = self._ready
        for _ in range(min(self._batch_size, len(ready))):
            attempt = ready[0]
            if attempt.has_token and sent.accepts_tokens:
                self._add_token(sent, ready.popleft())
                continue
            # All chunks of one input use one lane, which keeps them in order.
            free_count = min(self._urgent_size - sent.position_count, self._count_free_positions(sent))
            if sent.is_bulk or free_count <= 0 or not sent.can_add(attempt):
                return
            if not sent.add_input(attempt, free_count):
                return
            ready.popleft()

    def _take_due_tokens(self, sent: SentBatch) -> None:
        """They exceed `_batch_size`, so they displace no token of a higher class, and pay no fixed cost."""
        due = self._gate.due
        while due and sent.accepts_tokens and len(sent.attempts) < self._max_batch_size:
            self._add_token(sent, due.popleft())
            self._due_sent_at = self._due_sent_at if due else sent.sent_at

    def _add_token(self, sent: SentBatch, attempt: HeadAttempt) -> None:
        if attempt.draft_ids:
            del attempt.draft_ids[self._count_free_drafts(sent) :]
        sent.add_token(attempt)

    def _count_free_positions(self, sent: SentBatch) -> int:
        """Return what remains of the urgent window once `sent` is in flight."""
        used_count = self._urgent_count + self.drafts.threshold.in_flight_count
        return self._urgent_window - used_count - sent.draft_count - (0 if sent.is_bulk else sent.position_count)

    def _count_free_drafts(self, sent: SentBatch) -> int:
        return max(0, self._count_free_positions(sent) - self._urgent_window // 2)

    def _start_batch(self, sent: SentBatch) -> None:
        number, wiring = self._batch_count, self._wiring
        self._batch_count += 1
        if not sent.is_bulk:
            self._urgent_count += sent.position_count
            self._decode_batch_count += not sent.is_unplanned
        self.drafts.threshold.in_flight_count += sent.draft_count
        self.in_flight[number] = sent
        share = self.prompts.share if sent.is_bulk else 0.0
        batch = Batch(wiring.pipeline, wiring.epoch, number, sent.segments, prefill_share=share)
        self._accept_batch(wiring.predecessor, batch, None)
