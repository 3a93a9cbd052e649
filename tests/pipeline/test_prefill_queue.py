from collections import Counter, deque
from types import SimpleNamespace

import pytest

from stagewire.config import Config
from stagewire.pipeline.head.prefill_queue import MAX_WINDOW_BYTES, OLDEST_TURN_PERIOD, OVERDUE_AGE_S, PrefillQueue
from stagewire.pipeline.messages import DECODE_LANE


class Ring:
    """A `PrefillQueue` in front of one link, whose backlog waits in the sender and so delays no heartbeat."""

    def __init__(self, positions_per_s=20_000, latency_s=0.001, activation_bytes=65536):
        self.now = 0.0
        self.positions_per_s = positions_per_s
        self.latency_s = latency_s
        self.queue = PrefillQueue(SimpleNamespace(now=lambda: self.now), Config(), activation_bytes)
        self.processed = Counter()
        self._chunks = deque()
        self._link_free_at = 0.0

    def count_in_flight(self):
        return sum(count for _, count, _ in self._chunks)

    def fill_window(self):
        for attempt_id, count in iter(self.queue.take_chunk, None):
            self._link_free_at = max(self._link_free_at, self.now) + count / self.positions_per_s
            self._chunks.append((attempt_id, count, self._link_free_at + self.latency_s))

    def run_until_processed(self, attempt_id, position_count):
        """Return the seconds that it took."""
        started_at = self.now
        while self.processed[attempt_id] < position_count:
            self.fill_window()
            if not self._chunks:  # The queue waits for a heartbeat.
                self.now += 0.1 + self.latency_s
                self.queue.record_ring_time(self.latency_s)
                continue
            chunk_id, count, self.now = self._chunks.popleft()
            self.processed[chunk_id] += count
            self.queue.acknowledge_positions(chunk_id, self.processed[chunk_id])
            self.queue.record_ring_time(self.latency_s)
        return self.now - started_at


def test_resumed_attempts_precede_short_prompts_which_precede_long_ones():
    ring = Ring()
    for attempt_id, count in {"oldest": 9000, "long": 2000, "short": 100, "resumed": 500}.items():
        ring.queue.add_attempt(attempt_id, 0, count, is_resumed=attempt_id == "resumed")
    ring.run_until_processed("resumed", 500)
    assert ring.processed["short"] == 0
    ring.run_until_processed("short", 100)
    assert ring.processed["long"] == 0
    assert ring.processed["oldest"] == pytest.approx(ring.processed.total() / OLDEST_TURN_PERIOD, rel=0.05)


def test_overdue_prompt_gets_the_larger_share_except_against_a_resumed_stream():
    ring = Ring(positions_per_s=500)
    ring.queue.add_attempt("overdue", 0, 30_000, is_resumed=False)
    assert ring.run_until_processed("overdue", 3000) > OVERDUE_AGE_S
    for attempt_id, expected_share in {"new": 0.25, "resumed": 0.75}.items():
        ring.queue.add_attempt(attempt_id, 0, 2000, is_resumed=attempt_id == "resumed")
        assert ring.run_until_processed(attempt_id, 2000) == pytest.approx(4 / expected_share, rel=0.05)


@pytest.mark.parametrize("activation_bytes", [4, 65536, 2**20])
def test_window_is_bounded_in_bytes_and_a_removed_attempt_frees_it(activation_bytes):
    queue = Ring(activation_bytes=activation_bytes).queue
    counts = []
    for attempt_id in ("first", "second"):
        queue.add_attempt(attempt_id, 0, 30_000, is_resumed=False)
        counts.append(sum(count for _, count in iter(queue.take_chunk, None)))
        queue.remove_attempt(attempt_id)
    assert 0 < counts[0] == counts[1] <= MAX_WINDOW_BYTES // activation_bytes


@pytest.mark.parametrize(("latency_s", "expected_count"), [(0.002, 1), (0.05, 4), (0.3, 8)])
def test_distance_adds_lanes_and_queueing_does_not(latency_s, expected_count):
    ring = Ring(latency_s=latency_s)
    ring.queue.record_ring_time(0.002)
    ring.queue.add_attempt("long", 0, 30_000, is_resumed=False)
    ring.fill_window()
    for _ in range(10):
        ring.queue.record_ring_time(0.3)
    assert len({ring.queue.choose_lane() for _ in range(20)}) == 1
    ring.run_until_processed("long", 1000)
    assert len({ring.queue.choose_lane() for _ in range(20)}) == expected_count
    assert (ring.queue.choose_lane(is_urgent=True) == DECODE_LANE) == (expected_count < 8)


def test_slow_link_stays_busy_with_a_short_queue():
    ring = Ring(positions_per_s=500)
    ring.queue.add_attempt("long", 0, 30_000, is_resumed=False)
    assert ring.run_until_processed("long", 20_000) == pytest.approx(40, rel=0.01)
    ring.queue.add_attempt("resumed", 0, 8, is_resumed=True)
    assert ring.run_until_processed("resumed", 8) < 0.15


@pytest.mark.parametrize("latency_s", [0.001, 0.14, 0.4])
def test_window_recovers_on_a_fast_link_whatever_its_latency(latency_s):
    ring = Ring(positions_per_s=500)
    ring.queue.add_attempt("long", 0, 30_000, is_resumed=False)
    ring.run_until_processed("long", 2000)
    assert ring.count_in_flight() < 64
    ring.positions_per_s, ring.latency_s = 20_000, latency_s
    ring.run_until_processed("long", 6000)
    assert ring.count_in_flight() > 350


@pytest.mark.parametrize(("positions_per_s", "expected_size"), [(10_000, 8), (2000, 4)])
def test_chunks_double_only_in_a_measured_fast_ring_with_a_backlog(positions_per_s, expected_size):
    ring = Ring(positions_per_s)
    ring.queue.add_attempt("first", 0, 1000, is_resumed=False)
    ring.run_until_processed("first", 1)
    assert ring.processed["first"] == 4
    ring.run_until_processed("first", 1000)
    ring.queue.add_attempt("second", 0, 80, is_resumed=False)
    sizes = [count for _, count in iter(ring.queue.take_chunk, None)]
    assert (sizes[0], sizes[-1]) == (expected_size, 4)
