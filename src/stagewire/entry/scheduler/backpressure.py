"""How an entry node that is short of CPU time keeps the iterations of its event loop short (S8).

An acceptance or an outcome needs tens of iterations. If each one also handles the tokens, statuses and timers that have
accumulated, it takes longer than its timeouts. So the node does that work in batches, and the stages wait for it.
"""

import math

from stagewire.entry.scheduler.settings import (
    BATCH_ITERATION_COUNT,
    CHECK_INTERVAL_S,
    CREDIT_TOKENS,
    MAX_BATCH_INTERVAL_S,
    STARVED_LAG_S,
    TICK_DELAY_WEIGHT,
)
from stagewire.transport.interface import Clock

_PROBE_ITERATION_COUNT = 3  # The first may not include a poll of the sockets.
_MIN_INTERVAL_S = BATCH_ITERATION_COUNT * STARVED_LAG_S


class IterationProbe:
    """Times iterations of the event loop. Timers are late after a pause too, although less work would not help then."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._started_at = self._ended_at = 0.0
        self._count = _PROBE_ITERATION_COUNT

    def measure_iteration_time(self) -> float:
        """Return the mean time of an iteration since the last probe began, and begin the next if that has ended."""
        now, is_running = self._clock.now(), self._count < _PROBE_ITERATION_COUNT
        time_s = ((now if is_running else self._ended_at) - self._started_at) / max(1, self._count)
        if not is_running:
            self._started_at, self._count = now, 0
            self._clock.call_soon(self._count_iteration)
        return time_s

    def _count_iteration(self) -> None:
        self._count, self._ended_at = self._count + 1, self._clock.now()
        if self._count < _PROBE_ITERATION_COUNT:
            self._clock.call_soon(self._count_iteration)


class Backpressure:
    def __init__(self) -> None:
        self.interval_s = 0.0  # Between two batches. It is 0 unless the iterations have been long for seconds.
        self.credit_count = CREDIT_TOKENS  # For each stream.
        self._level_s = CHECK_INTERVAL_S
        self._tick_delay_s = 0.0  # The recent mean time for which this node's timers waited for a core.

    @property
    def is_starved(self) -> bool:
        """Whether this node reads requests and statuses late."""
        return self._tick_delay_s > STARVED_LAG_S or self.interval_s > 0

    def record_tick(self, elapsed_s: float, late_s: float, iteration_s: float) -> None:
        """The interval doubles in a second of long iterations, and halves twice as fast. The caps discount a pause."""
        self._tick_delay_s += (min(late_s, 2 * CHECK_INTERVAL_S) - self._tick_delay_s) * TICK_DELAY_WEIGHT
        is_slow = BATCH_ITERATION_COUNT * iteration_s > max(self._level_s, _MIN_INTERVAL_S)
        level_s = self._level_s * 2 ** (min(elapsed_s, 1.0) if is_slow else -2 * min(elapsed_s, CHECK_INTERVAL_S))
        self._level_s = min(max(level_s, CHECK_INTERVAL_S), MAX_BATCH_INTERVAL_S)
        self.interval_s = self._level_s if self._level_s >= _MIN_INTERVAL_S else 0.0
        self.credit_count = math.ceil(CREDIT_TOKENS * (_MIN_INTERVAL_S / max(self.interval_s, _MIN_INTERVAL_S)) ** 2)
