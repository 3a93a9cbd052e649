"""What the components of the entry service share."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from stagewire.actor import Actor
from stagewire.entry.request_log.copies import RequestCopy
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.request_log.stores import StoreDirectory
from stagewire.transport.interface import Clock, Environment


@dataclass(frozen=True, slots=True)
class LogContext:
    actor: Actor
    environment: Environment
    clock: Clock
    log: RequestLog
    stores: StoreDirectory
    handle_copy: Callable[[RequestCopy], None]  # Applies a stored copy to the requests in memory.
    handle_unstored_copy: Callable[[RequestCopy], None]
    discard_stale_failure: Callable[[RequestCopy], RequestCopy]  # Compares a copy with the tokens in memory.

    async def write_copies(self, copies: list[RequestCopy]) -> list[RequestCopy]:
        """Merge `copies` into the log and into the requests in memory. Return the merged copies after an fsync."""
        merged_copies = await self.log.write_copies(list(map(self.discard_stale_failure, copies)))
        for copy in merged_copies:
            self.handle_copy(copy)
        return merged_copies

    async def wait_for_event(self, event: asyncio.Event, timeout_s: float) -> None:
        """Return once `event` is set or after `timeout_s`, and clear it."""
        timer = self.clock.call_later(timeout_s, event.set)
        try:
            await event.wait()
        finally:
            timer.cancel()
            event.clear()
