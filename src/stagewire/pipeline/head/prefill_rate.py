"""Measures how long a pipeline takes for one prefill position."""

import math

from stagewire.config import Config
from stagewire.pipeline.timing import MIN_PASS_TIME_S

BUSY_DECAY_TIME_S = 2.0  # Time constant of the average during prefill.
SAMPLE_DECAY_TIME_S = 10.0  # Without prefill, samples lose their weight.
IDLE_DECAY_TIME_S = 30.0  # The estimate then falls too, so that a pipeline that was slow attracts a prompt again.
PRIOR_POSITIONS = 4  # Weight of an estimate without samples.
TRUSTED_POSITIONS = 128  # With fewer measured positions, the estimate has a margin.
SLOW_LINK_BYTES_PER_S = 16e6  # The margin without any measurement is the transfer time at this rate.
MAX_INTERVAL_EXCESS_S = 0.5  # One pause does not make a pipeline slow.


class PrefillRate:
    def __init__(self, config: Config, activation_bytes: int) -> None:
        self._configured_s = MIN_PASS_TIME_S + config.compute.prefill_delay_ms / 1000
        self._max_margin_s = activation_bytes / SLOW_LINK_BYTES_PER_S
        self._position_count = 0.0
        self.position_time_s = self._configured_s

    @property
    def margin_s(self) -> float:
        """By how much the true time for one position may exceed `position_time_s`."""
        return self._max_margin_s * max(0.0, 1 - self._position_count / TRUSTED_POSITIONS)

    def record_chunk(self, position_count: int, interval_s: float, ring_time_s: float) -> None:
        """Record a chunk that was in flight with its predecessor, and finished `interval_s` after it."""
        expected_s = position_count * self.position_time_s + ring_time_s
        interval_s = min(interval_s, 2 * expected_s + MAX_INTERVAL_EXCESS_S)
        factor = math.exp(-interval_s / BUSY_DECAY_TIME_S)
        weight = max(self._position_count * factor, PRIOR_POSITIONS)
        self._position_count = weight + position_count
        self.position_time_s = (weight * self.position_time_s + interval_s) / self._position_count

    def record_idle_time(self, idle_s: float) -> None:
        self._position_count *= math.exp(-idle_s / SAMPLE_DECAY_TIME_S)
        excess_s = self.position_time_s - self._configured_s
        self.position_time_s = self._configured_s + excess_s * math.exp(-idle_s / IDLE_DECAY_TIME_S)
