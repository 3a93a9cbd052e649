"""Paces prompts and long replays: their order, chunk size, window, and share of each stage (S2, S4)."""

import math
from itertools import accumulate
from typing import NamedTuple

from stagewire.actor import MAILBOX_CAPACITY_BYTES
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, PROMPT_SHARE, READING_TOKEN_TIME_S, REPLAY_SHARE, PipelineCost
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.sent_batch import SentBatch
from stagewire.pipeline.links.window import MIN_FRAME_COUNT, STALE_TIME_S
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_TOKEN_WAIT_S
from stagewire.pipeline.priority import Priority
from stagewire.transport.interface import Clock

PREFILL_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES * 3 // 4  # The bulk lanes cannot overflow their mailbox.
MIN_PROMPT_SHARE = 1 / 10  # However short the configured token interval is.
MAX_UNQUEUED_SHARE = 1 / 2  # It at most doubles the token time.
UNQUEUED_TOKEN_INTERVAL_S = 0.8 * READING_TOKEN_TIME_S  # The remainder is for jitter.
# A link's estimate falls at each stall of either machine, and a window that followed it would leave the link idle.
LINK_WINDOW_GAIN = 2
# An input yields to a higher class only while it will finish this early, which leaves time for those that overtake it.
MAX_YIELDING_WAIT_S = (MAX_QUEUE_TIME_S + MAX_TOKEN_WAIT_S) / 2
YIELDING_DELAY_FACTOR = 5 / 4  # Its window shrinks while tokens take longer than this multiple of their least time.
YIELDING_WINDOW_STEP = 1 + 1 / 32


class DecodePlan(NamedTuple):
    """The decode traffic with which the inputs share the pipeline."""

    stream_count: int = 0
    batch_size: int = 1  # Streams in one micro-batch.
    token_time_s: float = 0.0  # Without prefill.
    top_priority: Priority = Priority.BATCH


class PromptPacer:
    def __init__(self, clock: Clock, cost: PipelineCost) -> None:
        self.attempts: list[HeadAttempt] = []  # With unsent input, by deadline.
        self.configured_interval_s: float | None = None
        self.share = 0.0  # Of a stage, while tokens wait too.
        self.position_time_s = 0.0  # At the sustained share.
        self.mixes_batches = False  # Whether tokens join the chunks' passes.
        self.max_lap_s = math.inf  # A longer round trip of tokens is due to the links.
        self.is_yielding = False  # To the streams of a higher class.
        self._clock = clock
        self._cost = cost
        self._decode = DecodePlan()
        self._sustained_share = 0.0  # That of a standing queue.
        self._sent_chunk_count = self._finished_chunk_count = 0
        self._backlog_start_count = 0  # `_sent_chunk_count` when there last were fewer chunks in flight than stages.
        self._is_ring_full = False
        self._late_lap_at = -math.inf
        self._position_count = 0  # In flight.
        self._chunk_size = self._window_positions = 1
        self._max_window = max(1, PREFILL_WINDOW_BYTES // cost.activation_bytes)
        self._yielding_window = 1.0  # In positions.

    @property
    def has_backlog(self) -> bool:
        """Whether positions wait for the window, and the first ones have passed every stage."""
        return bool(self.attempts) and self._is_ring_full and not self.is_yielding

    def add_input(self, attempt: HeadAttempt) -> None:
        """`update_plan` must follow."""
        if not self.attempts and self._sent_chunk_count - self._finished_chunk_count < self._cost.stage_count:
            self._is_ring_full, self._backlog_start_count = False, self._sent_chunk_count
        self.attempts.append(attempt)

    def remove_attempt(self, attempt: HeadAttempt) -> None:
        if attempt in self.attempts:
            self.attempts.remove(attempt)

    def can_send_chunk(self) -> bool:
        return bool(self.attempts) and self._position_count < self._get_window()

    def take_chunk(self) -> SentBatch:
        sent, attempts = SentBatch(self._clock.now(), [], [], 0, True), self.attempts
        size = min(self._chunk_size, max(1, int(self._get_window())))
        while attempts and sent.position_count < size and sent.can_add(attempts[0]):
            if sent.add_input(attempts[0], size - sent.position_count):
                del attempts[0]
        self._position_count += sent.position_count
        self._sent_chunk_count += 1
        return sent

    def finish_chunk(self, sent: SentBatch) -> None:
        self._position_count -= sent.position_count
        self._finished_chunk_count += 1
        self._is_ring_full = self._finished_chunk_count > self._backlog_start_count

    def record_late_lap(self, now: float) -> None:
        """Tokens stop joining chunks, with which they would wait for the backlog of a slow or long link."""
        self._late_lap_at, self.mixes_batches = now, False

    def adapt_yielding_window(self, round_trip_s: float, min_round_trip_s: float) -> None:
        """As in LEDBAT (RFC 6817), delay is the signal, so it also covers the cores and links that stages share."""
        cost = self._cost
        least_s = min_round_trip_s + cost.predict_round_trip(self._decode.batch_size) - cost.predict_round_trip()
        is_delayed = round_trip_s > YIELDING_DELAY_FACTOR * max(least_s, self._predict_decode_occupancy())
        window = self._yielding_window * YIELDING_WINDOW_STEP ** (-1 if is_delayed else 1)
        self._yielding_window = min(max(window, 1.0), self._window_positions)

    def update_plan(self, cost: PipelineCost, decode: DecodePlan) -> None:
        self._cost, self._decode = cost, decode
        self.position_time_s = cost.estimate_position_time(decode.stream_count)
        share = PROMPT_SHARE
        if self.configured_interval_s is not None:
            share = min(max(1 - decode.token_time_s / self.configured_interval_s, MIN_PROMPT_SHARE), REPLAY_SHARE)
        self.is_yielding, unqueued_share = False, 0.0
        if self.attempts:
            self.attempts.sort(key=lambda attempt: attempt.compute_deadline(self.position_time_s))
            first = self.attempts[0]
            if first.input_priority < decode.top_priority:
                self.is_yielding = self._are_inputs_early()
                share = min(share, first.priority.min_share) if self.is_yielding else share
            elif first.is_replay:
                share = REPLAY_SHARE
            elif self.configured_interval_s is None and self._is_unqueued(first):
                unqueued_share = min(1 - decode.token_time_s / UNQUEUED_TOKEN_INTERVAL_S, MAX_UNQUEUED_SHARE)
        self.share, self._sustained_share = max(share, unqueued_share), share
        self.max_lap_s = 2 * (decode.token_time_s - cost.ring_time_s) / (1 - share) + NOTICEABLE_DELAY_S
        if self.attempts:
            self._plan_chunks()

    def get_token_slack(self) -> float:
        """Return the seconds by which bulk bytes may delay a token in all.

        The ring time does not count, because the slack would then grow with the queues that it allows.
        """
        if not self._decode.stream_count:
            return NOTICEABLE_DELAY_S
        token_time_s = max(self._predict_decode_occupancy(), self._decode.token_time_s - self._cost.ring_time_s)
        return max(token_time_s * self._sustained_share / (1 - self._sustained_share), NOTICEABLE_DELAY_S / 4)

    def _predict_decode_occupancy(self) -> float:
        """Return the seconds for which one token of every stream occupies the slowest stage or link."""
        decode = self._decode
        return -(-decode.stream_count // decode.batch_size) * self._cost.predict_occupancy(decode.batch_size)

    def _is_unqueued(self, attempt: HeadAttempt) -> bool:
        """Return whether `attempt` has waited no longer than it would need alone.

        A larger share then only concentrates a delay that the streams have anyway. For a standing queue, it would
        slow them permanently.
        """
        own_s = (attempt.spec.input_count - attempt.start_position) * self.position_time_s
        return self._clock.now() - attempt.opened_at < own_s + NOTICEABLE_DELAY_S

    def _are_inputs_early(self) -> bool:
        """Return whether every queued input would finish within `MAX_YIELDING_WAIT_S` at the usual share."""
        now, counts = self._clock.now(), accumulate(attempt.remaining_count for attempt in self.attempts)
        waits_s = (
            now - item.waiting_since + count * self.position_time_s
            for item, count in zip(self.attempts, counts, strict=True)
        )
        return max(waits_s) < MAX_YIELDING_WAIT_S

    def _get_window(self) -> float:
        return self._yielding_window if self.is_yielding else self._window_positions

    def _plan_chunks(self) -> None:
        cost, slowest, stream_count = self._cost, self._cost.slowest, self._decode.stream_count
        size = cost.choose_chunk_size(sum(item.spec.input_count - item.start_position for item in self.attempts))
        max_window = self._max_window
        size = min(size, max(1, max_window // cost.stage_count))
        # A token may wait for a whole chunk at one stage, or for two on every link. In its pass, it waits everywhere.
        slack_s = self.get_token_slack() if stream_count else math.inf
        apart_size = min(size, slack_s / max(slowest.position_s, MIN_FRAME_COUNT * cost.total_link_s))
        apart_size = max(apart_size, min(size, cost.get_min_chunk_size()))
        mixed_size = min(size, slack_s / (cost.total.position_s + cost.total_link_s))
        # Tokens join the chunks' passes only if the fixed cost would take over a third of a chunk's own pass.
        fixed_s = slowest.fixed_s + slowest.predict_expert_time(apart_size)
        self.mixes_batches = 2 * fixed_s > max(1, apart_size) * max(slowest.position_s, cost.slowest_link_s)
        self.mixes_batches &= self._clock.now() - self._late_lap_at > STALE_TIME_S + cost.ring_time_s
        self._chunk_size = size = 1 << int(max(1, mixed_size if self.mixes_batches else apart_size)).bit_length() >> 1
        # The window is the bandwidth-delay product of the ring, where an acknowledgement doubles each link's
        # latency. Positions in flight cannot be overtaken.
        waiting_s = cost.stage_count * cost.predict_occupancy(self._decode.batch_size) if stream_count else 0.0
        # TCP fills a long link only from a backlog.
        retransmission_s = 2 * max(0.0, cost.ring_time_s - NOTICEABLE_DELAY_S)
        lap_s = cost.predict_round_trip(0, size) + cost.ring_time_s + waiting_s + retransmission_s
        window = lap_s / max(cost.predict_device_position_time(), cost.slowest_link_s / LINK_WINDOW_GAIN)
        self._window_positions = int(min(max(window, 2 * cost.stage_count * size), max_window))
