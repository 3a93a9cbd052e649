"""Limits each tenant's concurrent lookups, because a response's size is unknown until its request is in memory."""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator, Callable

MAX_CONCURRENT_LOOKUPS = 32
SLOW_LOOKUP_S = 0.25  # Such a lookup waits for a slow or absent member. It then stops counting, so that others pass it.


class LookupLimiter:
    def __init__(self) -> None:
        self._semaphores = weakref.WeakValueDictionary[str, asyncio.Semaphore]()

    @contextlib.asynccontextmanager
    async def hold_slot(self, tenant: str) -> AsyncIterator[Callable[[], None]]:
        """Yield a function to call when the lookup has returned. Unless that was slow, the rest of the block counts."""
        semaphore = self._semaphores.setdefault(tenant, asyncio.Semaphore(MAX_CONCURRENT_LOOKUPS))
        await semaphore.acquire()
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(semaphore.release)
            timer = asyncio.get_running_loop().call_later(SLOW_LOOKUP_S, cleanup.close)
            cleanup.callback(timer.cancel)
            yield timer.cancel
