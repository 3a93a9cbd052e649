"""Orders the resumes of streams that lose their entry node together, so that the longest gap is shortest."""

import asyncio
import heapq
import itertools

# The backlog leaves in this many iterations of the event loop. Entry nodes then work on the first resumes while the
# client sends the later ones, and a busy loop delays the last by only a few iterations.
RELEASE_ITERATION_COUNT = 8


class ResumeQueue:
    def __init__(self) -> None:
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._numbers = itertools.count()
        self._peak_count = 0  # Since the queue was last empty.

    async def wait_for_turn(self, waiting_since: float) -> None:
        """Callers return in the order of `waiting_since`."""
        loop = asyncio.get_running_loop()
        if not self._waiters:
            loop.call_soon(self._release_waiters)
        heapq.heappush(self._waiters, (waiting_since, next(self._numbers), future := loop.create_future()))
        self._peak_count = max(self._peak_count, len(self._waiters))
        await future

    def _release_waiters(self) -> None:
        for _ in range(min(len(self._waiters), -(-self._peak_count // RELEASE_ITERATION_COUNT))):
            if not (future := heapq.heappop(self._waiters)[-1]).done():
                future.set_result(None)
        if self._waiters:
            asyncio.get_running_loop().call_soon(self._release_waiters)
        else:
            self._peak_count = 0
