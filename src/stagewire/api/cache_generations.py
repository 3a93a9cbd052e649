"""Makes the cached KV blocks of a deleted request unreachable, by moving its scope to a new cache namespace.

A namespace is an id in the request log. A DELETE gives it a tombstone, and a new request may use only a namespace of
which a majority has none. Stages need no message, so none can miss one. The tombstone outlasts the blocks.
"""

import asyncio
import math
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.tenancy.peer_exchange import PeerExchange
from stagewire.pipeline.messages import is_private_namespace

MAX_SCOPE_COUNT = 4096  # Beyond it, every scope moves to a new generation.
CONFIRMATION_TIMEOUT_S = 2.0  # Then a request gets a private namespace.
_SCOPE_KEY_CHARACTERS = 12  # A collision only costs another scope its cached prefixes.


class GenerationReport(msgspec.Struct, array_like=True):
    generations: dict[str, int]  # By scope key.
    min_generation: int = 0


class CacheGenerations:
    """The entry nodes share each scope's latest generation, so that they try the same namespace, and try it first."""

    def __init__(self, exchange: PeerExchange, log: RequestLog) -> None:
        self._log = log
        self._generations: dict[str, int] = {}
        self._min_generation = 0
        self._topic = exchange.register_topic("cache_generations", GenerationReport, self._build_report)
        self._topic.subscribers.append(self._merge_report)

    async def assign_namespace(self, record: RequestRecord) -> RequestRecord:
        """Return `record`, whose `cache_namespace` is its scope, with the current namespace of that scope."""
        return replace(record, cache_namespace=await self.resolve_scope(record.cache_namespace, record.request_id))

    async def resolve_scope(self, scope: str, request_id: str) -> str:
        """Return the current namespace of `scope`, or `request_id` for a private one."""
        if scope != request_id:  # Otherwise no other request has this scope.
            with suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(CONFIRMATION_TIMEOUT_S + self._log.stores.get_stall_allowance_s()):
                    return await self._find_namespace(scope)
        return request_id

    async def retire_namespace(self, record: RequestRecord) -> str:
        """Return the namespace that may have the blocks of `record`, once no new request can get it.

        Raises `UnavailableError`.
        """
        namespace = record.cache_namespace
        if record.cache_scope and not record.has_random_id and is_private_namespace(namespace, record.request_id):
            # An earlier try of its key may have computed the prompt during a write that then failed.
            namespace = await self._find_namespace(record.cache_scope)
        key, group_id = parse_request_id(namespace)
        if group_id is not None:  # Otherwise it is private, or from a release whose namespaces no node assigns.
            # The blocks have the retention of the node that accepted the request, which may exceed this node's.
            lifetime_s = record.min_retention_s if record.min_retention_s < math.inf else 0.0
            await self._log.write_tombstone(namespace, lifetime_s)
            scope, _, generation = key.rpartition(".")
            self._skip_generation(scope, int(generation))
        return namespace

    async def _find_namespace(self, scope: str) -> str:
        while True:
            generation = self._generations.get(scope[:_SCOPE_KEY_CHARACTERS], self._min_generation)
            location = await self._log.locate_request(f"{scope}.{generation}", is_idempotent=False)
            if await self._log.read_request(location.request_id) is None:
                return location.request_id
            self._skip_generation(scope, generation)

    def _skip_generation(self, scope: str, generation: int) -> None:
        self._merge_report(GenerationReport({scope[:_SCOPE_KEY_CHARACTERS]: generation + 1}))

    def _build_report(self) -> GenerationReport:
        return GenerationReport(self._generations, self._min_generation)

    def _merge_report(self, report: GenerationReport) -> None:
        self._raise_min_generation(report.min_generation)
        for scope_key, generation in report.generations.items():
            if generation > self._generations.get(scope_key, self._min_generation):
                self._generations[scope_key] = generation
        if len(self._generations) > MAX_SCOPE_COUNT:
            self._raise_min_generation(max(self._generations.values()))

    def _raise_min_generation(self, generation: int) -> None:
        if generation > self._min_generation:
            self._generations = {key: value for key, value in self._generations.items() if value > generation}
            self._min_generation = generation
