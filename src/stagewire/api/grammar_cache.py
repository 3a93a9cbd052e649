"""Caches compiled grammars in the segment store, because an agent sends the same tools with each request.

A cache hit is faster than a compilation, so only requests that may share a cached prefix share a grammar. It expires
like a request that is not stored, and any DELETE of its API key erases it.
"""

import asyncio
import hashlib

from stagewire.api.compilation_queue import CompilationQueue
from stagewire.api.parsing import ParsedRequest
from stagewire.api.prompt_segments import MIN_LOOKUP_TIMEOUT_S
from stagewire.entry.records import RequestRecord, get_tenant
from stagewire.entry.request_log.interface import get_lifetime_s
from stagewire.entry.segment_store import SegmentStore
from stagewire.pipeline.messages import is_private_namespace


class GrammarCache:
    def __init__(self, store: SegmentStore, retention_s: float) -> None:
        self._store = store
        self._lifetime_s = get_lifetime_s(retention_s, is_stored=False)
        self._queue = CompilationQueue()

    async def get_grammar(self, record: RequestRecord, parsed: ParsedRequest, is_idempotent: bool) -> str:
        """Compile it after a miss. Until then, `parsed.sampling.grammar` is the digest of its source.

        `record.cache_namespace` is the result of `Caller.create_cache_namespace`.
        """
        if (compile_grammar := parsed.compile_grammar) is None:
            return parsed.sampling.grammar
        tenant = get_tenant(record.principal, record.key_name)
        if is_private_namespace(record.cache_namespace, record.request_id) and not is_idempotent:
            return await self._queue.run_compilation(tenant, parsed.user, compile_grammar)  # No request could reuse it.
        key = hashlib.sha256(
            repr((record.cache_namespace, record.fingerprint, parsed.sampling.grammar)).encode()
        ).digest()
        namespace, loop = _format_namespace(record.principal), asyncio.get_running_loop()

        async def find_grammar() -> str:
            return (await self._store.find_segments(namespace, [key], MIN_LOOKUP_TIMEOUT_S)).get(key, b"").decode()

        def find_or_compile(*trial_cpu_time_s: float | None) -> str:
            """An equal compilation may have ended while this one was queued."""
            try:  # The event loop may be waiting for this thread to end.
                grammar = asyncio.run_coroutine_threadsafe(find_grammar(), loop).result(2 * MIN_LOOKUP_TIMEOUT_S)
            except TimeoutError:
                grammar = ""
            return grammar or compile_grammar(*trial_cpu_time_s)

        cached = await find_grammar()
        grammar = cached or await self._queue.run_compilation(tenant, parsed.user, find_or_compile)
        self._store.store_segments(namespace, {key: None if cached else grammar.encode()}, self._lifetime_s)
        return grammar

    def erase_grammars(self, principal: str) -> None:
        """A node that misses this keeps them until they expire."""
        self._store.erase_namespace(_format_namespace(principal))


def _format_namespace(principal: str) -> str:
    return f"grammars:{principal}"
