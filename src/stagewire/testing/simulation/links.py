"""The conditions between hosts: delay, jitter, loss, bandwidth and cuts."""

from collections.abc import Iterable
from dataclasses import dataclass

Hosts = str | Iterable[str]


@dataclass(frozen=True, slots=True)
class LinkConditions:
    """The conditions in one direction. Jitter reorders datagrams. Loss delays a TCP frame by a retransmission."""

    delay_s: float = 0.0
    jitter_s: float = 0.0
    loss_rate: float = 0.0
    duplication_rate: float = 0.0
    bytes_per_s: float = float("inf")  # For each connection.
    blocks_tcp: bool = False
    blocks_udp: bool = False
    # The next two concern frames with an attached buffer: activations and KV blocks, which are large in production.
    payload_bytes_per_s: float = float("inf")  # Shared by all of the sender's connections.
    blocks_payloads: bool = False  # As in a path MTU black hole. Later frames of that connection wait too.
    rejects_tcp: bool = False  # A firewall answers every segment with a reset.
    blocks_dials: bool = False  # A firewall drops each SYN. Established connections and the other direction work.

    @property
    def is_cut(self) -> bool:
        return self.blocks_tcp or self.blocks_udp or self.blocks_payloads or self.rejects_tcp or self.blocks_dials

    def combine_with(self, other: "LinkConditions") -> "LinkConditions":
        return LinkConditions(
            self.delay_s + other.delay_s,
            self.jitter_s + other.jitter_s,
            1 - (1 - self.loss_rate) * (1 - other.loss_rate),
            max(self.duplication_rate, other.duplication_rate),
            min(self.bytes_per_s, other.bytes_per_s),
            self.blocks_tcp or other.blocks_tcp,
            self.blocks_udp or other.blocks_udp,
            min(self.payload_bytes_per_s, other.payload_bytes_per_s),
            self.blocks_payloads or other.blocks_payloads,
            self.rejects_tcp or other.rejects_tcp,
            self.blocks_dials or other.blocks_dials,
        )


@dataclass(frozen=True, slots=True, eq=False)
class LinkRule:
    """Adds `conditions` to the traffic from `sources` to `destinations`. None stands for every host."""

    sources: frozenset[str] | None
    destinations: frozenset[str] | None
    is_one_way: bool
    conditions: LinkConditions

    def matches_link(self, source: str, destination: str) -> bool:
        return self._matches_direction(source, destination) or (
            not self.is_one_way and self._matches_direction(destination, source)
        )

    def _matches_direction(self, source: str, destination: str) -> bool:
        return (self.sources is None or source in self.sources) and (
            self.destinations is None or destination in self.destinations
        )


class LinkTable:
    """A list of rules whose conditions add up. No rule applies to traffic within one host."""

    BASE_CONDITIONS = LinkConditions(delay_s=0.00025, jitter_s=0.00005)
    _MAX_CACHED_LINKS = 100_000

    def __init__(self) -> None:
        self._rules: list[LinkRule] = []
        self._cache: dict[tuple[str, str], LinkConditions] = {}

    def get_conditions(self, source: str, destination: str) -> LinkConditions:
        if not self._rules or source == destination:
            return self.BASE_CONDITIONS
        conditions = self._cache.get((source, destination))
        if conditions is None:
            conditions = self.BASE_CONDITIONS
            for rule in self._rules:
                if rule.matches_link(source, destination):
                    conditions = conditions.combine_with(rule.conditions)
            if len(self._cache) < self._MAX_CACHED_LINKS:
                self._cache[source, destination] = conditions
        return conditions

    def add_conditions(
        self,
        conditions: LinkConditions,
        sources: Hosts | None = None,
        destinations: Hosts | None = None,
        *,
        one_way: bool = False,
    ) -> LinkRule:
        """Apply `conditions` in each direction between `sources` and `destinations` (by default every host)."""
        rule = LinkRule(_create_host_set(sources), _create_host_set(destinations), one_way, conditions)
        self._add_rule(rule)
        return rule

    def cut_links(
        self,
        sources: Hosts,
        destinations: Hosts | None = None,
        *,
        one_way: bool = False,
        tcp: bool = True,
        udp: bool = True,
    ) -> LinkRule:
        """Silently drop the traffic between `sources` and `destinations` (by default every other host)."""
        conditions = LinkConditions(blocks_tcp=tcp, blocks_udp=udp)
        return self.add_conditions(conditions, sources, destinations, one_way=one_way)

    def reject_connections(self, sources: Hosts, destinations: Hosts | None = None) -> LinkRule:
        """Answer the TCP traffic between `sources` and `destinations` with resets. Datagrams pass."""
        return self.add_conditions(LinkConditions(rejects_tcp=True), sources, destinations)

    def partition(self, *sides: Hosts) -> list[LinkRule]:
        """Cut every link between different `sides`. A host on no side reaches all."""
        host_sets = [_create_host_set(side) or frozenset() for side in sides]
        return [self.cut_links(side, other) for index, side in enumerate(host_sets) for other in host_sets[:index]]

    def remove_rule(self, rule: LinkRule) -> None:
        self._set_rules([other for other in self._rules if other is not rule])

    def heal(self) -> None:
        """Remove every cut. Delay, jitter and loss remain."""
        self._set_rules([rule for rule in self._rules if not rule.conditions.is_cut])

    def _add_rule(self, rule: LinkRule) -> None:
        self._set_rules([*self._rules, rule])

    def _set_rules(self, rules: list[LinkRule]) -> None:
        self._rules = rules
        self._cache.clear()


def _create_host_set(hosts: Hosts | None) -> frozenset[str] | None:
    if hosts is None:
        return None
    return frozenset([hosts] if isinstance(hosts, str) else hosts)
