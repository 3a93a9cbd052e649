"""Ranks the links that lead to a peer: a direct one, then those to the relays of either end."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import xxhash

from stagewire.membership.records import RELAY_ROLE, MemberRecord
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import Clock, NodeId

FAILURE_PENALTY_S = 3.0
RETENTION_S = 30.0
DISTANT_FACTOR = 1.5
DISTANT_MARGIN_S = 0.1


@dataclass(slots=True)
class _Path:
    updated_at: float
    failed_at: float = -math.inf
    has_delivered: bool = False
    reports_reset: bool = False  # The relay's link to the peer was reset.


def compute_pair_hash(first_id: NodeId, second_id: NodeId) -> int:
    return xxhash.xxh3_64_intdigest(f"{first_id}{second_id}".encode())


class PathTable:
    """A path is named by its first hop: the id of a relay, or that of the peer itself."""

    def __init__(self, clock: Clock, table: MemberTable, links: LinkTable, seed_role: str) -> None:
        self._clock = clock
        self._table = table
        self._links = links
        self._seed_role = seed_role
        self._paths: dict[NodeId, dict[NodeId, _Path]] = {}  # By peer and first hop.

    def get_relay_cost(self, relay: MemberRecord | None) -> int:
        """Nodes that only relay come first, and seed nodes, which serve the clients, last."""
        return {RELAY_ROLE: 0, self._seed_role: 2}.get(relay.role if relay else "", 1)

    def find_distant_relays(self, relay_ids: Iterable[NodeId]) -> set[NodeId]:
        """Return those that are clearly farther than the nearest. The others share the load."""
        samples = {each: sample_s for each in relay_ids if (sample_s := self._links.get_history(each).min_round_trip_s)}
        limit_s = DISTANT_FACTOR * min(samples.values(), default=0.0) + DISTANT_MARGIN_S
        return {each for each, sample_s in samples.items() if sample_s > limit_s}

    def list_relay_ids(self, peer_id: NodeId) -> list[NodeId]:
        """Return the relays that the peer and this node have published."""
        record = self._table.records.get(peer_id)
        relay_ids = *(record.routes.relay_ids if record else ()), *self._table.local_record.routes.relay_ids
        return [each for each in dict.fromkeys(relay_ids) if each != peer_id]

    def list_hops(self, peer_id: NodeId) -> list[NodeId]:
        """Return the first hops that have a link, best first."""
        paths, relay_ids = self._paths.get(peer_id, {}), self.list_relay_ids(peer_id)
        # A relay that has delivered the peer's packets bridges the time in which the records change.
        hop_ids = dict.fromkeys((peer_id, *relay_ids, *(each for each, path in paths.items() if path.has_delivered)))
        peer_relay_ids = record.routes.relay_ids if (record := self._table.records.get(peer_id)) else ()
        ranks, distant_ids = {}, self.find_distant_relays(relay_ids)
        for hop_id in hop_ids:
            if link := self._links.get_link(hop_id):
                ranks[hop_id] = (
                    not link.is_responsive,
                    hop_id != peer_id and self._links.get_history(hop_id).drops_large_packets,
                    paths[hop_id].failed_at if self.is_failing(peer_id, hop_id) else -math.inf,
                    hop_id != peer_id,
                    hop_id not in peer_relay_ids,  # The peer may have no link yet to a new relay of this node.
                    hop_id not in relay_ids,
                    hop_id in distant_ids,
                    self.get_relay_cost(self._table.records.get(hop_id)),
                    compute_pair_hash(self._table.local_record.node_id + peer_id, hop_id),
                )
        return sorted(ranks, key=ranks.__getitem__)

    def is_failing(self, peer_id: NodeId, hop_id: NodeId) -> bool:
        path = self._paths.get(peer_id, {}).get(hop_id)
        return path is not None and self._clock.now() - path.failed_at < FAILURE_PENALTY_S

    def has_exited(self, peer_id: NodeId) -> bool:
        """Return whether each relay of the peer reports that its link was reset. A silent relay proves nothing."""
        record, paths = self._table.records.get(peer_id), self._paths.get(peer_id, {})
        relay_ids = (record and record.routes.relay_ids) or self.list_relay_ids(peer_id)
        local_id, was_reset = self._table.local_record.node_id, self._links.get_history(peer_id).was_reset
        reports = [was_reset if each == local_id else each in paths and paths[each].reports_reset for each in relay_ids]
        return bool(reports) and all(reports) and self._links.get_link(peer_id) is None

    def record_delivery(self, peer_id: NodeId, hop_id: NodeId) -> None:
        path = self._update_path(peer_id, hop_id)
        path.has_delivered, path.reports_reset = True, False

    def record_failure(self, peer_id: NodeId, hop_id: NodeId, reports_reset: bool | None = None) -> None:
        path = self._update_path(peer_id, hop_id)
        path.failed_at = path.updated_at
        if reports_reset is not None:
            path.reports_reset = reports_reset

    def expire_paths(self) -> None:
        oldest_time = self._clock.now() - RETENTION_S
        self._paths = {
            peer_id: recent
            for peer_id, paths in self._paths.items()
            if (recent := {hop_id: path for hop_id, path in paths.items() if path.updated_at > oldest_time})
        }

    def _update_path(self, peer_id: NodeId, hop_id: NodeId) -> _Path:
        now, paths = self._clock.now(), self._paths.setdefault(peer_id, {})
        path = paths.get(hop_id) or paths.setdefault(hop_id, _Path(now))
        path.updated_at = now
        return path
