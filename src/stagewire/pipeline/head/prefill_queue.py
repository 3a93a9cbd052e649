"""On the first stage: decides whose prompt positions enter the ring next, and how many may be in flight.

Positions in flight can no longer be overtaken, and on a slow link they delay decode. So the window shrinks while a
chunk's lap is much longer than the latency, and the backlog waits here. The latency is a heartbeat's lap with no
prefill in flight. So distance and busy CPUs never shrink the window, which would only lower the rate.
"""

import itertools
import math
from collections import deque
from dataclasses import dataclass, field

from stagewire.actor import MAILBOX_CAPACITY_BYTES
from stagewire.config import Config
from stagewire.pipeline.head.prefill_rate import PrefillRate
from stagewire.pipeline.messages import DECODE_LANE, PREFILL_LANES
from stagewire.pipeline.timing import predict_token_time
from stagewire.transport.interface import Clock

MAX_WINDOW_BYTES = MAILBOX_CAPACITY_BYTES * 3 // 8
MAX_WINDOW_POSITIONS = 384
MIN_CHUNKS_PER_STAGE = 1.5  # The smallest window that keeps every stage and link busy.
CHUNK_BYTES = 2**18
MAX_CHUNK_POSITIONS = 16
FAST_POSITION_TIME_S = 0.0003  # Below this the cores limit prefill, and chunks of twice the size cost them less.
LAP_ALLOWANCE_S = 0.02
OLDEST_TURN_PERIOD = 4  # The oldest attempt gets at least one chunk in this many, so a long prompt cannot starve.
OVERDUE_AGE_S = 5.0  # From this age, the oldest attempt gets all but one of those chunks.
RING_TIME_WEIGHT = 0.25
LATENCY_FACTOR = 3  # On a long link a chunk also waits for TCP's window, and for retransmissions of earlier chunks.
LATENCY_PER_LANE_S = 0.015  # The rate of one TCP connection falls with its round trip.
# If heartbeats take twice the latency plus this allowance, prefill pauses for one of them to measure the latency again.
PROBE_ALLOWANCE_S = 0.1
MIN_PROBE_INTERVAL_S = 5.0
MIN_BLOCKED_TIME_S = 2.0


def compute_max_window(activation_bytes: int) -> int:
    """Return the most prefill positions that a pipeline has in flight."""
    return min(MAX_WINDOW_BYTES // activation_bytes, MAX_WINDOW_POSITIONS)


@dataclass(slots=True)
class _Prefill:
    sent_position: int
    end_position: int
    is_resumed: bool
    waiting_since: float
    chunks: deque[tuple[int, int, float]] = field(default_factory=deque)  # In flight: position, count, time sent.

    def get_priority(self) -> tuple[bool, int]:
        """Return a key that is lowest for an interrupted stream, and then for the fewest remaining positions."""
        return not self.is_resumed, self.end_position - self.sent_position


class PrefillQueue:
    def __init__(self, clock: Clock, config: Config, activation_bytes: int) -> None:
        self.rate = PrefillRate(config, activation_bytes)
        self._clock = clock
        self._chunk_positions = max(1, min(CHUNK_BYTES // activation_bytes, MAX_CHUNK_POSITIONS))
        self._max_window = compute_max_window(activation_bytes)
        min_chunk_count = math.ceil(MIN_CHUNKS_PER_STAGE * config.model.stage_count)
        self._min_window = min(min_chunk_count * self._chunk_positions, self._max_window)
        self._window = float(self._max_window)  # In positions.
        self._in_flight_count = 0
        self._compute_time_s = predict_token_time(config, sequence_count=1, ring_time_s=0.0)
        self._ring_time_s = 0.0
        self._latency_s = 0.0  # The ring time without the queues that prefill builds, which more lanes would lengthen.
        self._acknowledged_at = -math.inf
        self._heartbeat_at = clock.now()
        self._probed_at = -math.inf
        self._is_probing = False
        self._prefills: dict[str, _Prefill] = {}
        self._priorities: dict[str, tuple[bool, int]] = {}  # Of attempts with unsent positions, oldest first.
        self._lane_index = 0
        self._turns = itertools.cycle(range(OLDEST_TURN_PERIOD))

    def add_attempt(
        self, attempt_id: str, position: int, end_position: int, *, is_resumed: bool, waited_s: float = 0.0
    ) -> None:
        prefill = self._prefills[attempt_id] = _Prefill(
            position, end_position, is_resumed, self._clock.now() - waited_s
        )
        self._priorities[attempt_id] = prefill.get_priority()
        self._is_probing &= not is_resumed

    def remove_attempt(self, attempt_id: str) -> None:
        self._priorities.pop(attempt_id, None)
        if prefill := self._prefills.pop(attempt_id, None):
            self._in_flight_count -= sum(count for _, count, _ in prefill.chunks)

    def take_chunk(self) -> tuple[str, int] | None:
        """Return an attempt id and the number of its positions to send now, or None."""
        priorities = self._priorities
        if not priorities or self._is_probing:
            return None
        chunk_positions = self._choose_chunk_size()
        if self._in_flight_count + chunk_positions > self._window:
            return None
        attempt_id = self._choose_attempt()
        prefill = self._prefills[attempt_id]
        count = min(chunk_positions, prefill.end_position - prefill.sent_position)
        prefill.chunks.append((prefill.sent_position, count, self._clock.now()))
        prefill.sent_position += count
        self._in_flight_count += count
        if prefill.sent_position < prefill.end_position:
            priorities[attempt_id] = prefill.get_priority()
        else:
            del priorities[attempt_id]
        return attempt_id, count

    def choose_lane(self, *, is_urgent: bool = False) -> int:
        """An urgent chunk overtakes the others on the decode lane, unless distance limits one connection's rate."""
        if is_urgent and self._count_lanes() < len(PREFILL_LANES):
            return DECODE_LANE
        self._lane_index = (self._lane_index + 1) % self._count_lanes()
        return PREFILL_LANES[self._lane_index]

    def acknowledge_positions(self, attempt_id: str, next_position: int) -> None:
        """Record that the last stage has processed the attempt's positions below `next_position`."""
        chunks = self._prefills[attempt_id].chunks
        now = self._clock.now()
        while chunks and chunks[0][0] < next_position:
            _, count, sent_at = chunks.popleft()
            self._in_flight_count -= count
            self._adjust_window(count, now - sent_at)
            if sent_at <= self._acknowledged_at:
                self.rate.record_chunk(count, now - self._acknowledged_at, self._ring_time_s)
            self._acknowledged_at = now

    def record_ring_time(self, ring_time_s: float) -> None:
        weight = RING_TIME_WEIGHT if self._ring_time_s else 1.0
        self._ring_time_s += (ring_time_s - self._ring_time_s) * weight
        now = self._clock.now()
        if not self._in_flight_count and self._acknowledged_at < now - ring_time_s:
            self._latency_s += (ring_time_s - self._latency_s) * (1.0 if self._is_probing else weight)
            self._is_probing = False
            self.rate.record_idle_time(now - self._heartbeat_at)
        elif ring_time_s < self._latency_s:
            self._latency_s += (ring_time_s - self._latency_s) * weight
        elif (
            self._ring_time_s > 2 * self._latency_s + PROBE_ALLOWANCE_S and now - self._probed_at > MIN_PROBE_INTERVAL_S
        ):
            self._is_probing, self._probed_at = True, now
        if self._is_blocked(now):  # No chunk reports that the rate has fallen.
            self.rate.record_chunk(0, now - self._heartbeat_at, ring_time_s)
        self._heartbeat_at = now

    def _is_blocked(self, now: float) -> bool:
        sent_at = min((prefill.chunks[0][2] for prefill in self._prefills.values() if prefill.chunks), default=now)
        return now - max(sent_at, self._acknowledged_at) > MIN_BLOCKED_TIME_S + LATENCY_FACTOR * self._ring_time_s

    def _count_lanes(self) -> int:
        return min(1 + int(self._latency_s / LATENCY_PER_LANE_S), len(PREFILL_LANES))

    def _choose_chunk_size(self) -> int:
        """The last chunks of a backlog stay small, so that they spread over all stages."""
        is_fast = self.rate.position_time_s + self.rate.margin_s < FAST_POSITION_TIME_S
        has_backlog = any(unsent_count > self._min_window for _, unsent_count in self._priorities.values())
        if is_fast and has_backlog and self._window >= 2 * self._min_window:
            return min(2 * self._chunk_positions, MAX_CHUNK_POSITIONS)
        return self._chunk_positions

    def _choose_attempt(self) -> str:
        first_id, second_id = min(self._priorities, key=self._priorities.__getitem__), next(iter(self._priorities))
        is_overdue = self._clock.now() - self._prefills[second_id].waiting_since > OVERDUE_AGE_S
        if is_overdue and not self._prefills[first_id].is_resumed:
            first_id, second_id = second_id, first_id
        return first_id if next(self._turns) else second_id

    def _adjust_window(self, count: int, lap_s: float) -> None:
        """Change the window by at most half of its size in one lap."""
        target_s = 2 * self._compute_time_s + LATENCY_FACTOR * self._latency_s + LAP_ALLOWANCE_S
        if self._count_lanes() == len(PREFILL_LANES):  # Over a long distance, TCP needs a backlog to raise its rate.
            self._window = self._max_window
        elif lap_s > target_s or self._priorities:  # A window that limits nothing does not grow.
            change = count * (target_s - lap_s) / max(target_s, lap_s) / 2
            self._window = min(max(self._window + change, self._min_window), self._max_window)
