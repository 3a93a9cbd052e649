"""Shares the schema compilations of an entry node, so that no user or API key can occupy all of them."""

import asyncio
import contextlib
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from stagewire.entry.errors import OverloadedError
from stagewire.model.chat import GrammarCompilation, TrialAbortedError

MAX_COMPILATIONS = 4
MAX_COMPILATIONS_PER_KEY = 3
MAX_COMPILATIONS_PER_USER = 2  # The callers of a key that send no `user` count as one.
TRIAL_CPU_TIME_S = 0.5
QUEUE_TIMEOUT_S = 40.0  # With the compilation and the admission, it stays below the 60 s that a streaming client waits.
QUEUE_MESSAGE = f"no schema compiler became free for this caller within {QUEUE_TIMEOUT_S:g} s"


class CompilationQueue:
    """A schema's cost is unknown, so one that has to wait is also tried in a further compiler, with little CPU time."""

    def __init__(self) -> None:
        self._pool = _CompilerPool(MAX_COMPILATIONS_PER_USER, MAX_COMPILATIONS_PER_KEY, MAX_COMPILATIONS)
        self._trial_pool = _CompilerPool(1, 1, 1)  # Keys take turns, and so do the users of a key.

    async def run_compilation(self, tenant: str, user: str, compile_grammar: GrammarCompilation) -> str:
        """A compilation that has started counts against the limits until it ends, also if the call is cancelled."""
        if self._pool.has_free_compiler(tenant, user):
            return await self._pool.run_job(tenant, user, compile_grammar)
        full = asyncio.create_task(self._pool.run_job(tenant, user, compile_grammar))
        trial = asyncio.create_task(self._trial_pool.run_job(tenant, user, lambda: compile_grammar(TRIAL_CPU_TIME_S)))
        try:
            await asyncio.wait([full, trial], return_when=asyncio.FIRST_COMPLETED)
            if not full.done() or isinstance(full.exception(), OverloadedError):
                with contextlib.suppress(TrialAbortedError, OverloadedError):
                    return await trial
            return await full
        finally:
            for task in (full, trial):
                if not task.cancel() and not task.cancelled():
                    task.exception()  # Otherwise asyncio logs it.


class _CompilerPool:
    def __init__(self, max_per_user: int, max_per_key: int, max_count: int) -> None:
        self._limits = max_per_user, max_per_key, max_count
        self._executor = ThreadPoolExecutor(max_count, "schema-compiler")
        self._semaphores = weakref.WeakValueDictionary[tuple[str, ...], asyncio.Semaphore]()

    def has_free_compiler(self, tenant: str, user: str) -> bool:
        return not any(semaphore.locked() for semaphore in self._list_semaphores(tenant, user))

    async def run_job(self, tenant: str, user: str, job: Callable[[], str]) -> str:
        with contextlib.ExitStack() as cleanup:
            try:
                async with asyncio.timeout(QUEUE_TIMEOUT_S):
                    for semaphore in self._list_semaphores(tenant, user):
                        await semaphore.acquire()
                        cleanup.callback(semaphore.release)
            except TimeoutError:
                raise OverloadedError("overloaded", QUEUE_MESSAGE) from None
            future = asyncio.get_running_loop().run_in_executor(self._executor, job)
            releases = cleanup.pop_all()

        def release_semaphores(future: asyncio.Future[str]) -> None:
            releases.close()
            future.exception()  # After a cancellation, nothing else retrieves it.

        future.add_done_callback(release_semaphores)
        await asyncio.wait([future])  # Unlike `await future`, this does not cancel it.
        return future.result()

    def _list_semaphores(self, tenant: str, user: str) -> list[asyncio.Semaphore]:
        limits = zip([(tenant, user), (tenant,), ()], self._limits, strict=True)
        return [self._semaphores.setdefault(owner, asyncio.Semaphore(limit)) for owner, limit in limits]
