"""Assigns hosts to sites, and keeps the delay between the sites in force for new hosts."""

from itertools import combinations

from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions, LinkRule

_SITE_NAMES = ("east", "west", "north")


class SiteTable:
    def __init__(self, cluster: SimulatedCluster, delay_s: float | None, site_count: int = 2) -> None:
        """`delay_s` is the one-way delay between any two of the `site_count` sites, or None for one unnamed site."""
        self.hosts: dict[str, list[str]] = {
            site: [] for site in ([""] if delay_s is None else _SITE_NAMES[:site_count])
        }
        self._cluster = cluster
        self._conditions = LinkConditions(delay_s or 0.0, jitter_s=(delay_s or 0.0) / 10)
        self._rules: list[LinkRule] = []

    def add_host(self, role: str, site: str) -> str:
        host, network = self._cluster.allocate_host(role), self._cluster.network
        self.hosts[site].append(host)
        for rule in self._rules:
            network.remove_rule(rule)
        self._rules = [network.add_conditions(self._conditions, *pair) for pair in combinations(self.hosts.values(), 2)]
        return host
