"""Makes the cached KV blocks of a deleted request unreachable, by moving its scope to a new cache namespace.

Stages need no message, so none can miss one. The entry nodes merge their states, in any order.
"""

import msgspec
from msgspec.structs import replace

from stagewire.api.peer_exchange import PeerExchange
from stagewire.entry.records import RequestRecord
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.names import ENTRY_ROLE

MAX_SCOPE_COUNT = 4096  # Beyond it, every scope moves to a new generation.
_SCOPE_KEY_CHARACTERS = 12  # A collision only costs another scope its cached prefixes.

Origin = tuple[float, str]  # The Unix time at which an entry node started, and its random node id.


class GenerationReport(msgspec.Struct, array_like=True):
    generations: dict[str, int]  # By scope key.
    min_generation: int = 0
    origin: Origin | None = None  # None in a report that has only a part of the state.


class CacheGenerations:
    """The oldest origin is part of each namespace, so if all entry nodes lose their state, no namespace recurs."""

    def __init__(self, exchange: PeerExchange, membership: Membership) -> None:
        self._origin = membership.environment.clock.get_unix_time(), membership.environment.node_id
        self._generations: dict[str, int] = {}
        self._min_generation = 0
        self._topic = exchange.register_topic("cache_generations", GenerationReport, self._build_report)
        self._topic.subscribers.append(self._merge_report)
        membership.subscribe(self._handle_member_change)
        self._topic.send_report()

    def assign_namespace(self, record: RequestRecord) -> RequestRecord:
        """Return `record`, whose `cache_namespace` is its scope, with the current namespace of that scope."""
        if (scope := record.cache_namespace) == record.request_id:  # No other request has this scope.
            return record
        generation = self._generations.get(scope[:_SCOPE_KEY_CHARACTERS], self._min_generation)
        return replace(record, cache_namespace=f"{scope}.{self._origin[1]}.{generation}")

    async def retire_namespace(self, record: RequestRecord) -> None:
        """Return once no reachable entry node assigns the namespace of `record` any more."""
        scope, separator, generation = record.cache_namespace.rpartition(".")
        if separator:
            report = GenerationReport({scope[:_SCOPE_KEY_CHARACTERS]: int(generation) + 1})
            self._merge_report(report)
            await self._topic.deliver_report(report)

    def _build_report(self) -> GenerationReport:
        return GenerationReport(self._generations, self._min_generation, self._origin)

    def _merge_report(self, report: GenerationReport) -> None:
        self._raise_min_generation(report.min_generation)
        for scope_key, generation in report.generations.items():
            if generation > self._generations.get(scope_key, self._min_generation):
                self._generations[scope_key] = generation
        if len(self._generations) > MAX_SCOPE_COUNT:
            self._raise_min_generation(max(self._generations.values()))
        if report.origin is not None:
            self._origin = min(self._origin, report.origin)
            if report.origin != self._origin:  # The sender has just started.
                self._topic.send_report()

    def _raise_min_generation(self, generation: int) -> None:
        if generation > self._min_generation:
            self._generations = {key: value for key, value in self._generations.items() if value > generation}
            self._min_generation = generation

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new and new.role == ENTRY_ROLE and new.is_live and not (old and old.is_live):
            self._topic.send_report()
