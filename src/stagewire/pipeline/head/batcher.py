"""Forms the micro-batches of a pipeline from measured costs, and bounds what is in flight (S2, S4)."""

import math
from collections import deque
from collections.abc import Callable
from itertools import accumulate

import msgspec

from stagewire.actor import MAILBOX_CAPACITY_BYTES, ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.cost import FRAME_OVERHEAD_S, NOTICEABLE_DELAY_S, PROMPT_SHARE, REPLAY_SHARE, PipelineCost
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.token_gate import TokenGate
from stagewire.pipeline.links.window import MIN_FRAME_COUNT
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_TOKEN_WAIT_S
from stagewire.pipeline.stage_messages import Batch, Segment
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.interface import Clock

# The decode lane carries the first two windows, and the bulk lanes the third. Neither can overflow its mailbox.
DECODE_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES // 2
URGENT_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES * 3 // 8
PREFILL_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES * 3 // 4
# What a standby can lack while its copy counts as complete. A replay this short delays other tokens very little.
MAX_URGENT_POSITIONS = 3 * BLOCK_POSITIONS
MIN_PROMPT_SHARE = 1 / 10  # However short the configured token interval is.
# An input yields to a higher class only while it will finish this early, which leaves time for those that overtake it.
MAX_YIELDING_WAIT_S = (MAX_QUEUE_TIME_S + MAX_TOKEN_WAIT_S) / 2
YIELDING_DELAY_FACTOR = 5 / 4  # Its window shrinks while tokens take longer than this multiple of their least time.
YIELDING_WINDOW_STEP = 1 + 1 / 32


class SentBatch(msgspec.Struct, gc=False):
    sent_at: float
    attempts: list[HeadAttempt]
    segments: list[Segment]
    position_count: int  # Of prompts and replays.
    is_bulk: bool


class MicroBatcher:
    def __init__(
        self,
        clock: Clock,
        wiring: Wiring,
        cost: PipelineCost,
        accept_batch: Callable[[ActorAddress, Batch, None], None],
    ) -> None:
        self.in_flight: dict[int, SentBatch] = {}  # By number, oldest first.
        self.cost = cost
        self.finished_count = 0  # Input positions. Short replays count, because they take the links from the others.
        self.token_time_s = 0.0  # Without prefill.
        self.position_time_s = 0.0
        self._clock = clock
        self._wiring = wiring
        self._accept_batch = accept_batch
        self._ready: deque[HeadAttempt] = deque()  # Each has a short replay or, after those, a token to send.
        self._streams: set[HeadAttempt] = set()  # The attempts that use the decode lane.
        self._gate = TokenGate()
        self._prompts: list[HeadAttempt] = []  # With unsent input, by deadline.
        self._configured_interval_s: float | None = None
        self._batch_count = 0
        self._backlog_start_number = 0  # Of the first micro-batch since there were fewer chunks than stages.
        self._min_round_trip_s = math.inf
        self._decode_batch_count = 0  # In flight.
        self._position_count = 0  # In flight on the bulk lanes.
        self._urgent_count = 0  # Input positions in flight on the decode lane, which have a window of their own.
        self._batch_size = self._chunk_size = self._window_positions = self._ring_batch_count = self._urgent_size = 1
        self._urgent_window = max(1, URGENT_WINDOW_BYTES // cost.activation_bytes)
        self._max_window = max(1, PREFILL_WINDOW_BYTES // cost.activation_bytes)
        self._max_batch_count: float = math.inf
        self._prefill_share = 0.0
        self._yielding_window = 1.0  # In positions.
        self._mixes_batches = self._is_ring_full = self._is_input_yielding = False
        self.update_plan()

    @property
    def stream_count(self) -> int:
        return self._gate.running_count

    @property
    def has_backlog(self) -> bool:
        """Whether positions wait for the window, and the first ones have passed every stage."""
        return bool(self._prompts) and self._is_ring_full and not self._is_input_yielding

    @property
    def oldest_chunk_size(self) -> int:
        """The positions of the chunk that finishes next, or 1 if none is in flight."""
        return next((sent.position_count for sent in self.in_flight.values() if sent.is_bulk), 1)

    def add_input(self, attempt: HeadAttempt) -> None:
        """A short replay travels with the tokens, ahead of them, unless some are of a higher class."""
        self._configured_interval_s = attempt.request.deadline.token_interval_s
        is_short_replay = attempt.is_replay and attempt.remaining_count <= MAX_URGENT_POSITIONS
        if is_short_replay and attempt.priority >= self._gate.top_priority:
            self._ready.insert(sum(not item.has_token for item in self._ready), attempt)
            self._streams.add(attempt)
        else:
            if not self._prompts and sum(sent.is_bulk for sent in self.in_flight.values()) < self.cost.stage_count:
                self._is_ring_full, self._backlog_start_number = False, self._batch_count
            self._prompts.append(attempt)
        self.update_plan()

    def add_token(self, attempt: HeadAttempt) -> None:
        if attempt not in self._streams:
            self._streams.add(attempt)
            self.update_plan()
        if not self._gate.hold_token(attempt):
            self._ready.append(attempt)

    def remove_attempt(self, attempt: HeadAttempt) -> None:
        if attempt in self._prompts:
            self._prompts.remove(attempt)
        if attempt in self._ready:
            self._ready.remove(attempt)
        self._streams.discard(attempt)
        self.update_plan()

    def collect_active_attempts(self) -> set[HeadAttempt]:
        """Return the attempts that have a micro-batch in flight, or that wait behind one."""
        if not self.in_flight:
            return set()
        waiting = {*self._ready, *self._prompts, *self._gate.list_attempts()}
        return waiting.union(*(sent.attempts for sent in self.in_flight.values()))

    def count_preceding_positions(self) -> dict[HeadAttempt, int]:
        """Return the unsent positions before each queued input that has no micro-batch in flight."""
        running = {attempt for sent in self.in_flight.values() if sent.is_bulk for attempt in sent.attempts}
        counts = accumulate((item.spec.input_count - item.sent_position for item in self._prompts), initial=0)
        return {attempt: count for attempt, count in zip(self._prompts, counts, strict=False) if attempt not in running}

    def has_overdue_tokens(self, now: float) -> bool:
        oldest = next((sent for sent in self.in_flight.values() if not sent.is_bulk), None)
        return oldest is not None and now - oldest.sent_at > self.token_time_s + NOTICEABLE_DELAY_S

    def finish_batch(self, number: int, now: float) -> None:
        if (sent := self.in_flight.pop(number, None)) is None:
            return
        self._decode_batch_count -= not sent.is_bulk
        if now - sent.sent_at < self._min_round_trip_s and not sent.position_count:
            # A heartbeat takes each stage longer than a token does, so it overstates the latency between stages.
            cost, self._min_round_trip_s = self.cost, now - sent.sent_at
            latency_s = self._min_round_trip_s - cost.predict_round_trip(len(sent.segments)) + cost.ring_time_s
            cost.min_ring_time_s = min(cost.min_ring_time_s, max(latency_s, cost.stage_count * FRAME_OVERHEAD_S))
        if self._is_input_yielding and any(attempt.has_token for attempt in sent.attempts):
            self._adapt_yielding_window(now - sent.sent_at)
        if sent.position_count:
            self.finished_count += sent.position_count
            if sent.is_bulk:
                self._position_count -= sent.position_count
                self._is_ring_full = number >= self._backlog_start_number
            else:
                self._urgent_count -= sent.position_count
            for attempt, (_, position, count, _) in zip(sent.attempts, sent.segments, strict=True):
                attempt.processed_position = min(position + count, attempt.spec.input_count)

    def send_batches(self) -> None:
        if self._gate.queues:
            token_s = self.cost.predict_occupancy(self._batch_size) / self._batch_size
            self._ready += self._gate.release_tokens(token_s, self.token_time_s, self._clock.now())
        while self._prompts and self._position_count < self._get_window() and self._has_room_for_mixed_batch():
            self._send_chunk()
        while self._ready and self._decode_batch_count < self._max_batch_count:
            sent = SentBatch(self._clock.now(), [], [], 0, False)
            self._take_ready(sent)
            if not sent.attempts:
                return
            self._start_batch(sent)

    def update_plan(self) -> None:
        """Derive the sizes, the windows and the shares from the costs and the present load."""
        self._ready += self._gate.update_limits(self.cost, self._streams, self._prompts)
        cost, stream_count = self.cost, self.stream_count
        self._batch_size, self.token_time_s = cost.plan_decode(stream_count)
        # Tokens that wait here join one batch. That needs no limit if each travels alone.
        self._max_batch_count = -(-stream_count // self._batch_size) if self._batch_size > 1 else math.inf
        self.position_time_s = cost.estimate_position_time(stream_count)
        self._prefill_share = PROMPT_SHARE
        if self._configured_interval_s is not None:
            share = 1 - self.token_time_s / self._configured_interval_s
            self._prefill_share = min(max(share, MIN_PROMPT_SHARE), REPLAY_SHARE)
        self._urgent_size = max(self._batch_size, cost.choose_chunk_size(MAX_URGENT_POSITIONS))
        self._is_input_yielding = False
        if self._prompts:
            self._prompts.sort(key=lambda attempt: attempt.compute_deadline(self.position_time_s))
            first = self._prompts[0]
            self._is_input_yielding = first.input_priority < self._gate.top_priority and self._are_inputs_early()
            if self._is_input_yielding:
                self._prefill_share = min(self._prefill_share, first.priority.min_share)
            elif first.is_replay and first.input_priority >= self._gate.top_priority:
                self._prefill_share = REPLAY_SHARE
            self._plan_prefill()

    def get_token_slack(self) -> float:
        """Return the seconds by which bulk bytes may delay a token in all.

        The ring time does not count, because the slack would then grow with the queues that it allows.
        """
        if not self.stream_count:
            return NOTICEABLE_DELAY_S
        busy_s = -(-self.stream_count // self._batch_size) * self.cost.predict_occupancy(self._batch_size)
        token_time_s = max(busy_s, self.token_time_s - self.cost.ring_time_s)
        return max(token_time_s * self._prefill_share / (1 - self._prefill_share), NOTICEABLE_DELAY_S / 4)

    def _are_inputs_early(self) -> bool:
        """Return whether every queued input would finish within `MAX_YIELDING_WAIT_S` at the usual share."""
        now, counts = self._clock.now(), accumulate(attempt.remaining_count for attempt in self._prompts)
        waits_s = (
            now - item.waiting_since + count * self.position_time_s
            for item, count in zip(self._prompts, counts, strict=True)
        )
        return max(waits_s) < MAX_YIELDING_WAIT_S

    def _get_window(self) -> float:
        return self._yielding_window if self._is_input_yielding else self._window_positions

    def _adapt_yielding_window(self, round_trip_s: float) -> None:
        """As in LEDBAT (RFC 6817), delay is the signal, so it also covers the cores and links that stages share."""
        cost, size = self.cost, self._batch_size
        least_s = self._min_round_trip_s + cost.predict_round_trip(size) - cost.predict_round_trip()
        busy_s = -(-self.stream_count // size) * cost.predict_occupancy(size)
        is_delayed = round_trip_s > YIELDING_DELAY_FACTOR * max(least_s, busy_s)
        window = self._yielding_window * YIELDING_WINDOW_STEP ** (-1 if is_delayed else 1)
        self._yielding_window = min(max(window, 1.0), self._window_positions)

    def _plan_prefill(self) -> None:
        cost, slowest, stream_count = self.cost, self.cost.slowest, self.stream_count
        size = cost.choose_chunk_size(sum(item.spec.input_count - item.start_position for item in self._prompts))
        max_window = self._max_window
        size = min(size, max(1, max_window // cost.stage_count))
        # A token may wait for a whole chunk at one stage, or for two on every link. In its pass, it waits everywhere.
        slack_s = self.get_token_slack() if stream_count else math.inf
        apart_size = min(size, slack_s / max(slowest.position_s, MIN_FRAME_COUNT * cost.total_link_s))
        apart_size = max(apart_size, min(size, cost.get_min_chunk_size()))
        mixed_size = min(size, slack_s / (cost.total.position_s + cost.total_link_s))
        # Tokens join the chunks' passes only if the fixed cost would take over a third of a chunk's own pass.
        fixed_s = slowest.fixed_s + slowest.predict_expert_time(apart_size)
        self._mixes_batches = 2 * fixed_s > max(1, apart_size) * max(slowest.position_s, cost.slowest_link_s)
        self._chunk_size = size = 1 << int(max(1, mixed_size if self._mixes_batches else apart_size)).bit_length() >> 1
        self._ring_batch_count = max(1, round(cost.predict_round_trip() / cost.predict_occupancy(1)))
        # The window is the bandwidth-delay product of the ring, where an acknowledgement doubles each link's
        # latency. Positions in flight cannot be overtaken.
        waiting_s = cost.stage_count * cost.predict_occupancy(self._batch_size) if stream_count else 0.0
        retransmission_s = 2 * max(
            0.0, cost.ring_time_s - NOTICEABLE_DELAY_S
        )  # TCP fills a long link only from a backlog.
        lap_s = cost.predict_round_trip(0, size) + cost.ring_time_s + waiting_s + retransmission_s
        window = lap_s / cost.predict_position_time()
        self._window_positions = int(min(max(window, 2 * cost.stage_count * size), max_window))

    def _has_room_for_mixed_batch(self) -> bool:
        """A chunk that would add a pass to a full ring waits for the next tokens instead."""
        if not self._mixes_batches or len(self.in_flight) < self._ring_batch_count:
            return True
        return bool(self._ready) and self._ready[0].has_token

    def _send_chunk(self) -> None:
        sent, prompts = SentBatch(self._clock.now(), [], [], 0, True), self._prompts
        size = min(self._chunk_size, max(1, int(self._get_window())))
        while prompts and sent.position_count < size and _can_join(sent, prompts[0]):
            if _add_input(sent, prompts[0], size - sent.position_count):
                del prompts[0]
        if self._mixes_batches:
            self._take_ready(sent)
        self._start_batch(sent)
        if prompts and prompts[0].priority is not sent.attempts[0].priority:
            self.update_plan()

    def _take_ready(self, sent: SentBatch) -> None:
        ready = self._ready
        for _ in range(min(self._batch_size, len(ready))):
            attempt = ready[0]
            if attempt.has_token and not (sent.position_count and sent.attempts[0].spec.is_isolated):
                sent.attempts.append(ready.popleft())
                sent.segments.append((attempt.spec.attempt_id, attempt.sent_position, 1, attempt.next_token_id))
                attempt.sent_position += 1
                continue
            # All chunks of one input use one lane, which keeps them in order.
            free_count = min(self._urgent_size - sent.position_count, self._urgent_window - self._urgent_count)
            if sent.is_bulk or free_count <= 0 or not _can_join(sent, attempt):
                return
            if not _add_input(sent, attempt, free_count):
                return
            ready.popleft()

    def _start_batch(self, sent: SentBatch) -> None:
        number, wiring = self._batch_count, self._wiring
        self._batch_count += 1
        if sent.is_bulk:
            self._position_count += sent.position_count
        else:
            self._urgent_count += sent.position_count
            self._decode_batch_count += 1
        self.in_flight[number] = sent
        share = self._prefill_share if sent.is_bulk else 0.0
        batch = Batch(wiring.pipeline, wiring.epoch, number, sent.segments, prefill_share=share)
        self._accept_batch(wiring.predecessor, batch, None)


def _can_join(sent: SentBatch, attempt: HeadAttempt) -> bool:
    return not sent.attempts or not (attempt.spec.is_isolated or sent.attempts[0].spec.is_isolated)


def _add_input(sent: SentBatch, attempt: HeadAttempt, max_count: int) -> bool:
    """Add the attempt's next input positions, and return whether they are its last."""
    count = min(max_count, attempt.spec.input_count - attempt.sent_position)
    sent.attempts.append(attempt)
    sent.segments.append((attempt.spec.attempt_id, attempt.sent_position, count, 0))
    sent.position_count += count
    attempt.sent_position += count
    return attempt.sent_position == attempt.spec.input_count
