"""Spreads a burst of work over iterations of the event loop, so that tokens and health probes pass in between."""

import asyncio

from stagewire.transport.interface import Clock

MIN_SLICE_S = 0.01  # Below the shortest silence after which a client probes its entry node.
MAX_SLICE_S = 0.1  # Below the stall after which a client leaves it.
MAX_POLLING_COUNT = 64  # More than fit into a slice. The other waiters cost no time in an iteration.


class TimeSlice:
    """A backlog gets half of the event loop's time, because its streams have waited longer than any other."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._started_at: float | None = None  # Of the first turn in this iteration.
        self._overrun_started_at: float | None = None  # Of the last slice, if it left a backlog.
        self._duration_s = MIN_SLICE_S
        self._pollers = asyncio.Semaphore(MAX_POLLING_COUNT)

    async def wait_for_turn(self) -> None:
        """Return at once, unless this iteration's slice is over."""
        async with self._pollers:
            while self._started_at is not None and self._clock.now() - self._started_at > self._duration_s:
                self._overrun_started_at = self._started_at
                await asyncio.sleep(0)
        if self._started_at is None:
            self._started_at = now = self._clock.now()
            iteration_s = 0.0 if self._overrun_started_at is None else now - self._overrun_started_at
            self._duration_s, self._overrun_started_at = min(max(iteration_s / 2, MIN_SLICE_S), MAX_SLICE_S), None
            self._clock.call_soon(self._end_slice)

    def _end_slice(self) -> None:
        self._started_at = None
