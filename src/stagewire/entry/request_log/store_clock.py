"""The time by which a store retains its rows: Unix time, without the steps that the wall clock makes."""

import math

import msgspec

from stagewire.transport.interface import Clock

MAX_OFFSET_ERROR_S = 1.0
SAVE_INTERVAL_S = 60.0


class ClockState(msgspec.Struct, frozen=True, array_like=True):
    offset_s: float = 0.0  # Store time minus Unix time.
    store_time: float = -math.inf
    initial_offset_s: float = 0.0  # At the start of the run that saved this state.
    run_time_s: float = 0.0  # Of all runs.


def _estimate_store_time(unix_time: float, saved: ClockState) -> float:
    """A step of the wall clock in the previous run may have been reverted since. Assume the shorter downtime."""
    times = [unix_time + offset_s for offset_s in (saved.offset_s, saved.initial_offset_s)]
    plausible_times = (time for time in times if time > saved.store_time - SAVE_INTERVAL_S)
    return max(min(plausible_times, default=-math.inf), saved.store_time)


class StoreClock:
    """It follows the monotonic clock while the node runs. The wall clock measures only the time between two runs."""

    def __init__(self, clock: Clock, saved_state: ClockState) -> None:
        self.saved_state = saved_state
        self._clock = clock
        self._run_time_origin = clock.now() - saved_state.run_time_s
        self._origin = _estimate_store_time(clock.get_unix_time(), saved_state) - clock.now()
        self._initial_offset_s = self.now() - clock.get_unix_time()

    def now(self) -> float:
        return self._origin + self._clock.now()

    def get_run_time_s(self) -> float:
        return self._clock.now() - self._run_time_origin

    def get_unsaved_state(self) -> ClockState | None:
        """Return the current state if it differs enough from `saved_state` to be written."""
        now, saved = self.now(), self.saved_state
        state = ClockState(now - self._clock.get_unix_time(), now, self._initial_offset_s, self.get_run_time_s())
        has_stepped = abs(state.offset_s - saved.offset_s) > MAX_OFFSET_ERROR_S
        return state if has_stepped or state.store_time > saved.store_time + SAVE_INTERVAL_S else None
