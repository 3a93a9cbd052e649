"""Shares the schema compilations of an entry node, so that no user or API key can occupy all of them."""

import asyncio
import contextlib
import weakref
from concurrent.futures import ThreadPoolExecutor

from stagewire.entry.errors import OverloadedError
from stagewire.model.chat import GrammarCompilation

MAX_COMPILATIONS = 4
MAX_COMPILATIONS_PER_KEY = 3
MAX_COMPILATIONS_PER_USER = 2  # The callers of a key that send no `user` count as one.
QUEUE_TIMEOUT_S = 40.0  # With the compilation and the admission, it stays below the 60 s that a streaming client waits.
QUEUE_MESSAGE = f"no schema compiler became free for this caller within {QUEUE_TIMEOUT_S:g} s"


class CompilationQueue:
    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(MAX_COMPILATIONS, "schema-compiler")
        self._semaphores = weakref.WeakValueDictionary[tuple[str, ...], asyncio.Semaphore]()

    async def run_compilation(self, principal: str, user: str, compile_grammar: GrammarCompilation) -> str:
        """A compilation that has started counts against the limits until it ends, also if the call is cancelled."""
        limits = {
            (principal, user): MAX_COMPILATIONS_PER_USER,
            (principal,): MAX_COMPILATIONS_PER_KEY,
            (): MAX_COMPILATIONS,
        }
        with contextlib.ExitStack() as cleanup:
            try:
                async with asyncio.timeout(QUEUE_TIMEOUT_S):
                    for owner, limit in limits.items():
                        semaphore = self._semaphores.setdefault(owner, asyncio.Semaphore(limit))
                        await semaphore.acquire()
                        cleanup.callback(semaphore.release)
            except TimeoutError:
                raise OverloadedError("overloaded", QUEUE_MESSAGE) from None
            future = asyncio.get_running_loop().run_in_executor(self._executor, compile_grammar)
            releases = cleanup.pop_all()

        def release_semaphores(future: asyncio.Future[str]) -> None:
            releases.close()
            future.exception()  # After a cancellation, nothing else retrieves it.

        future.add_done_callback(release_semaphores)
        await asyncio.wait([future])  # Unlike `await future`, this does not cancel it.
        return future.result()
