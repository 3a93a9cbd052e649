"""Fails the transactions of a disk that hangs."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from stagewire.entry.request_log.disk import Disk, DiskError

DISK_TIMEOUT_S = 5.0
CHECK_INTERVAL_S = 0.5
_TIMEOUT_MESSAGE = f"the disk has finished no transaction for {DISK_TIMEOUT_S:g} s"


class DiskWatchdog:
    """It counts its own checks and not elapsed time, so a pause of the process causes no timeout."""

    def __init__(self, disk: Disk) -> None:
        self.is_hung = False
        self._disk = disk
        self._timeouts: dict[asyncio.Timeout, None] = {}
        self._pending_s = 0.0

    @asynccontextmanager
    async def limit_duration(self) -> AsyncIterator[None]:
        """Raise `DiskError` if the disk hangs. The transaction may still commit later."""
        if self.is_hung:
            raise DiskError(_TIMEOUT_MESSAGE)
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                self._timeouts[timeout] = None
                yield
        except TimeoutError:
            raise DiskError(_TIMEOUT_MESSAGE) from None
        finally:
            del self._timeouts[timeout]
            self._pending_s = 0.0

    async def monitor_disk(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            self._pending_s += CHECK_INTERVAL_S if self._timeouts else 0.0
            if self._pending_s > DISK_TIMEOUT_S:
                self.is_hung = True
                for timeout in self._timeouts:
                    timeout.reschedule(asyncio.get_running_loop().time())
                with suppress(DiskError):  # It ends after all earlier transactions.
                    await self._disk.run_transaction(lambda connection: None, durable=False)
                self.is_hung = False
