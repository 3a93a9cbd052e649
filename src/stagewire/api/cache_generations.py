"""Makes the cached KV blocks of a deleted request unreachable, by moving its scope to a new cache namespace.

Stages need no message, so none can miss one. The entry nodes merge their states, in any order.
"""

import math
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from stagewire.entry.records import RequestRecord
from stagewire.entry.tenancy.peer_exchange import PeerExchange
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.transport.interface import Address, NodeId

MAX_SCOPE_COUNT = 4096  # Beyond it, every scope moves to a new generation.
_SCOPE_KEY_CHARACTERS = 12  # A collision only costs another scope its cached prefixes.


class Origin(NamedTuple):
    """Part of each namespace. The lowest applies, so a node that starts adopts that of the others."""

    rank: int  # 0 at a node's start, and lower by one after each discard of all namespaces.
    created_at: float  # Unix seconds.
    node_id: NodeId  # Random for each process, so no namespace recurs if all entry nodes lose their state.


class GenerationReport(msgspec.Struct, array_like=True):
    generations: dict[str, int]  # By scope key.
    min_generation: int = 0
    origin: Origin | None = None  # None in a report that has only a part of the state.
    sender_id: NodeId = ""
    entry_ids: list[NodeId] = []  # The live entry nodes, so the report was built after the start of each.
    is_final: bool = False  # The sender has left the cluster.
    retention_s: float = math.inf  # The sender's own setting.


class CacheGenerations:
    """Only two nodes may know of a DELETE, and only in memory.

    If a node starts, and a peer at another address never reports again, both may have lost a DELETE that this node
    missed. This node then discards all namespaces.

    The shortest `retention_s` among the entry nodes can erase any request, so it limits the lifetime of cached blocks.
    When it falls, the earlier blocks would outlast their requests, so all namespaces are discarded too. It is also
    part of each namespace, because a node of 0.4.2 reports no setting.
    """

    def __init__(self, exchange: PeerExchange, membership: Membership, retention_s: float) -> None:
        self._membership = membership
        self._retention_s = self._min_retention_s = retention_s
        self._origin = self._create_origin(0)
        self._peer_addresses: dict[NodeId, Address] = {}  # Of the nodes that have reported.
        self._awaited_ids: set[NodeId] = set()  # Those that have not reported since `_started_id` started.
        self._started_id: NodeId = ""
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
        if self._peer_addresses and not self._topic.get_peer_reports():  # This node may have missed a DELETE.
            return replace(record, cache_namespace=record.request_id)
        generation = self._generations.get(scope[:_SCOPE_KEY_CHARACTERS], self._min_generation)
        namespace = f"{scope}.{self._origin.node_id}{self._origin.rank}/{self._min_retention_s:g}.{generation}"
        return replace(record, cache_namespace=namespace, min_retention_s=self._min_retention_s)

    async def retire_namespace(self, record: RequestRecord) -> None:
        """Return once no reachable entry node assigns the namespace of `record` any more."""
        scope, separator, generation = record.cache_namespace.rpartition(".")
        if separator:
            report = GenerationReport(
                {scope[:_SCOPE_KEY_CHARACTERS]: int(generation) + 1}, retention_s=self._retention_s
            )
            self._merge_report(report)
            await self._topic.deliver_report(report)

    def _create_origin(self, rank: int) -> Origin:
        environment = self._membership.environment
        return Origin(rank, environment.clock.get_unix_time(), environment.node_id)

    def _build_report(self) -> GenerationReport:
        self._remove_peers(self._awaited_ids - self._topic.get_peer_reports().keys())
        self._update_retention()
        local = self._membership.local_record
        entry_ids = [
            item.node_id for item in self._membership.get_members() if item.role == ENTRY_ROLE and item.is_live
        ]
        is_final = local.status == MemberStatus.LEFT
        return GenerationReport(
            self._generations, self._min_generation, self._origin, local.node_id, entry_ids, is_final, self._retention_s
        )

    def _update_retention(self) -> None:
        retention_s = min([self._retention_s, *(item.retention_s for item in self._topic.get_peer_reports().values())])
        if retention_s < self._min_retention_s:
            self._discard_namespaces()
        self._min_retention_s = retention_s

    def _discard_namespaces(self) -> None:
        self._origin = self._create_origin(self._origin.rank - 1)

    def _remove_peers(self, node_ids: set[NodeId]) -> None:
        if node_ids & self._awaited_ids:
            self._discard_namespaces()
            self._awaited_ids -= node_ids
        for node_id in node_ids:
            self._peer_addresses.pop(node_id, None)

    def _merge_report(self, report: GenerationReport) -> None:
        self._raise_min_generation(report.min_generation)
        for scope_key, generation in report.generations.items():
            if generation > self._generations.get(scope_key, self._min_generation):
                self._generations[scope_key] = generation
        if len(self._generations) > MAX_SCOPE_COUNT:
            self._raise_min_generation(max(self._generations.values()))
        if report.origin is not None:
            if report.is_final or self._started_id in report.entry_ids:  # After a pause, old reports arrive too.
                self._awaited_ids.discard(report.sender_id)
            if report.is_final:
                self._remove_peers({report.sender_id})
            elif (sender := self._membership.get_member(report.sender_id)) and sender.is_live:
                self._peer_addresses[sender.node_id] = sender.address
            self._origin = min(self._origin, report.origin)
            self._update_retention()
            if report.origin != self._origin:  # The sender has just started.
                self._topic.send_report()

    def _raise_min_generation(self, generation: int) -> None:
        if generation > self._min_generation:
            self._generations = {key: value for key, value in self._generations.items() if value > generation}
            self._min_generation = generation

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is None or new.role != ENTRY_ROLE:
            return
        if new.status == MemberStatus.LEFT and new.node_id == self._membership.environment.node_id:
            self._topic.send_report()
        elif new.is_live and not (old and old.is_live):
            if new.node_id not in self._peer_addresses:
                self._remove_peers({peer for peer, address in self._peer_addresses.items() if address == new.address})
                self._awaited_ids, self._started_id = set(self._peer_addresses), new.node_id
            self._topic.send_report()
