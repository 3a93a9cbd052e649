"""Spreads a burst of work over iterations of the event loop, so that tokens and health probes pass in between."""

import asyncio

from stagewire.transport.interface import Clock

MAX_SLICE_S = 0.01  # Below the shortest silence after which a client probes its entry node.
MAX_POLLING_COUNT = 64  # More than fit into a slice. The other waiters cost no time in an iteration.


class TimeSlice:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._started_at: float | None = None  # Of the first turn in this iteration.
        self._pollers = asyncio.Semaphore(MAX_POLLING_COUNT)

    async def wait_for_turn(self) -> None:
        """Return at once, unless this iteration's first turn began over `MAX_SLICE_S` ago."""
        async with self._pollers:
            while self._started_at is not None and self._clock.now() - self._started_at > MAX_SLICE_S:
                await asyncio.sleep(0)
        if self._started_at is None:
            self._started_at = self._clock.now()
            self._clock.call_soon(self._end_slice)

    def _end_slice(self) -> None:
        self._started_at = None
