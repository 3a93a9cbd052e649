"""Assigns hosts to two sites, and keeps the delay between the sites in force for new hosts."""

from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions, LinkRule


class SiteTable:
    def __init__(self, cluster: SimulatedCluster, delay_s: float | None) -> None:
        """`delay_s` is the one-way delay between the two sites, or None for a single unnamed site."""
        self.hosts: dict[str, list[str]] = {"": []} if delay_s is None else {"east": [], "west": []}
        self._cluster = cluster
        self._delay_s = delay_s
        self._rule: LinkRule | None = None

    def add_host(self, role: str, site: str) -> str:
        host, network = self._cluster.allocate_host(role), self._cluster.network
        self.hosts[site].append(host)
        if self._rule is not None:
            network.remove_rule(self._rule)
        if self._delay_s is not None:
            conditions = LinkConditions(self._delay_s, jitter_s=self._delay_s / 10)
            self._rule = network.add_conditions(conditions, self.hosts["east"], self.hosts["west"])
        return host
