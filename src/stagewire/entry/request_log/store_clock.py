"""The time by which a store retains its rows: its run time, plus the downtimes that outlast a tombstone."""

import math

import msgspec

from stagewire.transport.interface import Clock


class ClockState(msgspec.Struct, frozen=True, array_like=True):
    offset_s: float = 0.0  # Store time minus Unix time.
    store_time: float = -math.inf
    initial_offset_s: float = 0.0  # At the start of the run that saved this state.


def _estimate_downtime_s(unix_time: float, saved: ClockState, stopped_at: float) -> float:
    """A step of the wall clock in the previous run may have been reverted since. Assume the shorter downtime."""
    downtimes_s = (unix_time + offset_s - stopped_at for offset_s in (saved.offset_s, saved.initial_offset_s))
    return max(min(downtimes_s), 0.0)


class StoreClock:
    """It follows the monotonic clock while the node runs, and stands still for a downtime of up to `max_downtime_s`.

    Only the wall clock can measure a downtime, and one that is ahead would expire requests early.
    """

    def __init__(
        self, clock: Clock, saved: ClockState, last_write_time: float = -math.inf, max_downtime_s: float = math.inf
    ) -> None:
        stopped_at = max(saved.store_time, last_write_time)
        if stopped_at == -math.inf:
            stopped_at = clock.get_unix_time()
        self.downtime_s = downtime_s = _estimate_downtime_s(clock.get_unix_time(), saved, stopped_at)
        self.has_long_downtime = downtime_s > max_downtime_s
        self.skipped_s = 0.0 if self.has_long_downtime else downtime_s
        self._clock = clock
        self._origin = stopped_at + (downtime_s - self.skipped_s) - clock.now()
        self._initial_offset_s = self.now() - clock.get_unix_time()

    def now(self) -> float:
        return self._origin + self._clock.now()

    def get_state(self) -> ClockState:
        return ClockState(self.now() - self._clock.get_unix_time(), self.now(), self._initial_offset_s)
