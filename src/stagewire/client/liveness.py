"""Timeouts for waits that may be long, as long as the entry nodes answer probes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from time import monotonic
from typing import Any

from stagewire.client.entry_monitor import Entry, EntryMonitor, Health
from stagewire.client.entry_pool import EntryPool

LIVENESS_INTERVAL_S = 1.0  # Between the probes of a node that is working on a request.
# A probe waits once for an entry node's event loop. A response waits about this often, in its lookup and its writes.
RESPONSE_DELAY_FACTOR = 20
# After a pause of this process, an overdue timer fires before the sockets are polled.
POLL_DELAY_S = 0.005


class ResponseTimeout:
    """Like `asyncio.timeout`, but longer while most entry nodes answer late.

    Another node would then respond no sooner, and each repeated request would delay all of them further (S8).
    It expires only after the sockets have been polled past the deadline, so bytes that have arrived are read.
    """

    _timer: asyncio.TimerHandle

    def __init__(self, monitor: EntryMonitor, timeout_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._monitor = monitor
        self._timeout_s = timeout_s
        self._timeout = asyncio.timeout(None)

    @property
    def has_expired(self) -> bool:
        return self._timeout.expired()

    async def __aenter__(self) -> None:
        await self._timeout.__aenter__()
        self._start_timer(self._timeout_s)

    async def __aexit__(self, *exception_info: Any) -> None:
        self._timer.cancel()
        await self._timeout.__aexit__(*exception_info)

    def restart_timer(self, timeout_s: float) -> None:
        self._timer.cancel()
        self._start_timer(timeout_s)

    def _start_timer(self, timeout_s: float) -> None:
        self._timer = self._loop.call_later(timeout_s, self._check_deadline, self._loop.time() + timeout_s)

    def _check_deadline(self, deadline: float) -> None:
        allowance_s = RESPONSE_DELAY_FACTOR * self._monitor.get_shared_delay_s()
        if allowance_s and (remaining_s := deadline + allowance_s - self._loop.time()) > 0:
            self._timer = self._loop.call_later(min(remaining_s, LIVENESS_INTERVAL_S), self._check_deadline, deadline)
        else:
            self._timer = self._loop.call_later(POLL_DELAY_S, self._timeout.reschedule, 0)


@contextlib.asynccontextmanager
async def renew_timeout(
    pool: EntryPool,
    entry: Entry,
    timeout: ResponseTimeout,
    timeout_s: float,
    handle_renewal: Callable[[], None] = lambda: None,
) -> AsyncIterator[None]:
    """Within the block, move the active `timeout` to `timeout_s` after each probe that `entry` answers."""

    async def probe_entry() -> None:
        while True:
            await asyncio.sleep(LIVENESS_INTERVAL_S)
            if monotonic() - entry.probed_at >= LIVENESS_INTERVAL_S and not pool.is_closed:
                await asyncio.wait([pool.monitor.start_probe(entry)])
            if entry.health != Health.UNREACHABLE and not timeout.has_expired:
                timeout.restart_timer(timeout_s)
                handle_renewal()

    task = asyncio.create_task(probe_entry())
    try:
        yield
    finally:
        task.cancel()
