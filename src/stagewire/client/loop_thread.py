"""An event loop in a background thread, on which other threads run coroutines."""

import asyncio
import concurrent.futures
import os
import threading
from collections.abc import Awaitable, Callable
from typing import TypeVar

from stagewire.client.errors import ClientClosedError

T = TypeVar("T")


class LoopThread:
    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._lock = threading.RLock()  # No call is scheduled after the one that stops the loop.
        self._is_closed = False
        self._process_id = os.getpid()  # A forked process lacks the thread, and shares the loop's sockets.
        self._thread = threading.Thread(target=self._loop.run_forever, name="stagewire-client", daemon=True)
        self._thread.start()

    def run_function(self, function: Callable[[], Awaitable[T]]) -> T:
        """Return the result of `function`, or raise `ClientClosedError` if `close` comes first."""

        async def call_function() -> T:
            return await function()

        if os.getpid() != self._process_id:
            raise ClientClosedError("the client belongs to the parent process; create a Client after the fork")
        with self._lock:
            if self._is_closed:
                raise ClientClosedError
            future = asyncio.run_coroutine_threadsafe(call_function(), self._loop)
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise ClientClosedError from None
        finally:
            future.cancel()  # After KeyboardInterrupt.

    def close(self, release_resources: Callable[[], Awaitable[None]]) -> None:
        """Cancel every call in progress, run `release_resources`, and end the thread."""

        async def finish_tasks() -> None:
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await release_resources()
            await asyncio.gather(*tasks, return_exceptions=True)
            await self._loop.shutdown_asyncgens()

        if os.getpid() != self._process_id:
            return
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = True
        asyncio.run_coroutine_threadsafe(finish_tasks(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
