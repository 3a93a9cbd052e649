"""The time by which a store retains its rows: Unix time, without the steps that the wall clock makes."""

import math

import msgspec

from stagewire.transport.interface import Clock

MAX_OFFSET_ERROR_S = 1.0
SAVE_INTERVAL_S = 60.0


class ClockState(msgspec.Struct, frozen=True, array_like=True):
    offset_s: float = 0.0  # Store time minus Unix time.
    store_time: float = -math.inf


class StoreClock:
    """It follows the monotonic clock while the node runs. The wall clock measures only the time between two runs."""

    def __init__(self, clock: Clock, saved_state: ClockState) -> None:
        self.saved_state = saved_state
        self._clock = clock
        self._origin = max(clock.get_unix_time() + saved_state.offset_s, saved_state.store_time) - clock.now()

    def now(self) -> float:
        return self._origin + self._clock.now()

    def get_unsaved_state(self) -> ClockState | None:
        """Return the current state if it differs enough from `saved_state` to be written."""
        state, saved = ClockState(self.now() - self._clock.get_unix_time(), self.now()), self.saved_state
        has_stepped = abs(state.offset_s - saved.offset_s) > MAX_OFFSET_ERROR_S
        return state if has_stepped or state.store_time > saved.store_time + SAVE_INTERVAL_S else None
