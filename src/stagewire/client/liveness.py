"""A timeout for waits that may be long, as long as the entry node answers probes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from time import monotonic

from stagewire.client.entry_monitor import Entry, Health
from stagewire.client.entry_pool import EntryPool

LIVENESS_INTERVAL_S = 1.0  # Between the probes of a node that is working on a request.


@contextlib.asynccontextmanager
async def renew_timeout(
    pool: EntryPool,
    entry: Entry,
    timeout: asyncio.Timeout,
    timeout_s: float,
    handle_renewal: Callable[[], None] = lambda: None,
) -> AsyncIterator[None]:
    """Within the block, move the active `timeout` to `timeout_s` after each probe that `entry` answers."""

    async def probe_entry() -> None:
        while True:
            await asyncio.sleep(LIVENESS_INTERVAL_S)
            if monotonic() - entry.probed_at >= LIVENESS_INTERVAL_S and not pool.is_closed:
                await asyncio.wait([pool.monitor.start_probe(entry)])
            if entry.health != Health.UNREACHABLE and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
                handle_renewal()

    task = asyncio.create_task(probe_entry())
    try:
        yield
    finally:
        task.cancel()
