"""Runs the probes that `LinkClassifier` asks for. A grouped host is never probed again for its own sake."""

import asyncio
import math
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.placement.link_groups import MAX_GROUP_COUNT, Link, LinkClassifier, RateScale, choose_test_link
from stagewire.placement.link_prober import probe_link
from stagewire.placement.messages import LINK_SURVEY_ACTOR_ID, SiteLinkGroups
from stagewire.transport.address import parse_address
from stagewire.transport.interface import NodeId

MAX_CONCURRENT_PROBE_COUNT = 64  # In one site. Each host takes part in one probe at a time.
BATCH_INTERVAL_S = 0.05  # The probes that end within it are evaluated together.
MIN_GROUP_NODE_COUNT = 4  # A cluster with fewer nodes may be noise, and is a group only if it fills a pipeline.
# Busy CPUs also make links slow, at random. So a new group counts only if fresh probes agree with the classification.
MAX_CONFIRMATION_PROBE_COUNT = 48
CONFIRMATION_BATCH_SIZE = 6  # Probes that run at once, on different hosts.
CONFIRMATION_SCORE = 12  # An agreement adds 1, and a disagreement subtracts 2. Random groups reach it in 0.3% of tests.
RETRY_INTERVAL_S = 60.0  # After a rejection, or if load left hosts ungrouped. The retry also awaits an idle cluster.


@dataclass(slots=True)
class _Site:
    node_ids: dict[str, list[NodeId]] = field(default_factory=dict)  # By host.
    groups: dict[str, int | None] = field(default_factory=dict)  # None for a host that fits no group.
    rates: list[float] = field(default_factory=list)
    is_surveying: bool = False
    retry_at: float = math.inf


class LinkSurvey(Actor):
    """Calls `handle_change(node_id)` when a node's group changes. Nodes on one host share a group without a probe."""

    message_types = (SiteLinkGroups,)

    def __init__(self, system: ActorSystem, stage_count: int, handle_change: Callable[[NodeId], None]) -> None:
        super().__init__(system, LINK_SURVEY_ACTOR_ID)
        self.probe_count = 0
        self._environment = system.environment
        self._min_node_count = min(stage_count, MIN_GROUP_NODE_COUNT)
        self._handle_change = handle_change
        self._sites: dict[str, _Site] = {}
        self._is_leader = self._is_idle = False
        self._informed_ids: set[NodeId] = set()

    def get_group(self, record: MemberRecord) -> int | None:
        site = self._sites.get(record.site)
        return site.groups.get(parse_address(record.address)[0]) if site else None

    def survey_nodes(self, records: list[MemberRecord], *, is_idle: bool) -> None:
        """Classify the hosts of `records`, and forget all others. Only the leader calls this."""
        self._is_leader, self._is_idle = True, is_idle
        for site in self._sites.values():
            site.node_ids = {}
        for record in records:
            site = self._sites.setdefault(record.site, _Site())
            site.node_ids.setdefault(parse_address(record.address)[0], []).append(record.node_id)
        for name, site in self._sites.items():
            if site.is_surveying:
                continue
            self._publish_groups(name, {host: group for host, group in site.groups.items() if host in site.node_ids})
            new_count = len(site.node_ids) - len(site.groups)
            is_retry = is_idle and self._environment.clock.now() >= site.retry_at
            if new_count or is_retry:
                # Ungrouped hosts may form a group with new ones, but the work stays in proportion to the new ones.
                skipped_hosts = {host for host, group in site.groups.items() if group is None}
                if is_retry or len(skipped_hosts) <= MAX_GROUP_COUNT * new_count:
                    skipped_hosts, site.retry_at = set(), math.inf
                site.is_surveying = True
                self.spawn_task(self._survey_site(name, site, skipped_hosts), partial(self._abort_survey, site))
        self._inform_planners()

    def pause(self) -> None:
        self._is_leader = False
        self._informed_ids.clear()

    def receive(self, sender: ActorAddress, message: SiteLinkGroups, payload: memoryview | None) -> None:
        if not self._is_leader:
            site = self._sites.setdefault(message.site, _Site())
            site.rates = message.recent_rates
            if None in message.groups.values():  # The leader may die before its retry.
                site.retry_at = self._environment.clock.now() + RETRY_INTERVAL_S
            self._publish_groups(message.site, message.groups)

    def _abort_survey(self, site: _Site, error: Exception) -> None:
        site.is_surveying, site.retry_at = False, self._environment.clock.now() + RETRY_INTERVAL_S

    async def _survey_site(self, name: str, site: _Site, skipped_hosts: set[str]) -> None:
        classifier, busy_hosts = LinkClassifier(site.groups, site.rates), set[str]()

        async def record_probe(link: Link) -> None:
            rate = None
            try:
                rate = await self._measure_rate(site, link)
            finally:
                classifier.probes.append((*link, rate))
                busy_hosts.difference_update(link)

        while True:
            node_counts = {host: len(ids) for host, ids in site.node_ids.items() if host not in skipped_hosts}
            links = classifier.choose_links(node_counts, busy_hosts, self._environment.random)
            if not self._is_leader or not (links or busy_hosts):
                break
            for link in links[: MAX_CONCURRENT_PROBE_COUNT - len(busy_hosts) // 2]:
                busy_hosts.update(link)
                self.spawn_task(record_probe(link))
            probe_count = len(classifier.probes)
            while len(classifier.probes) == probe_count:
                await asyncio.sleep(BATCH_INTERVAL_S)
        groups = dict.fromkeys(skipped_hosts) | classifier.find_groups(node_counts, self._min_node_count)
        is_confirmed = self._is_leader and await self._confirm_groups(site, classifier, groups)
        site.is_surveying = False
        if not self._is_leader:
            return
        if is_confirmed:
            site.rates = classifier.list_rates()
            self._log_rates(name, classifier, groups)
        else:
            self._environment.log.write_event("link_groups_rejected", site=name, group_count=len(_count_hosts(groups)))
            groups = dict.fromkeys(groups) | site.groups
        if not is_confirmed or (None in groups.values() and not self._is_idle):
            site.retry_at = self._environment.clock.now() + RETRY_INTERVAL_S
        self._publish_groups(name, groups)

    async def _confirm_groups(self, site: _Site, classifier: LinkClassifier, groups: dict[str, int | None]) -> bool:
        """Return whether `groups` has no new division, or fresh probes of random links agree with it."""
        numbers, threshold, score = _count_hosts(groups).keys(), RateScale(classifier.list_rates()).threshold, 0
        if len(numbers) < 2 or numbers <= set(classifier.known_groups.values()):
            return True
        for _ in range(MAX_CONFIRMATION_PROBE_COUNT // CONFIRMATION_BATCH_SIZE):
            if abs(score) >= CONFIRMATION_SCORE:
                break
            idle_hosts, links = dict(groups), []
            for is_inside in (True, False) * (CONFIRMATION_BATCH_SIZE // 2):
                if link := choose_test_link(idle_hosts, self._environment.random, is_inside):
                    links.append(link)
                    idle_hosts |= dict.fromkeys(link)
            rates = await asyncio.gather(*(self._measure_rate(site, link) for link in classifier.orient_links(links)))
            for (host, other), rate in zip(links, rates, strict=True):
                score += 1 if rate is not None and (rate >= threshold) == (groups[host] == groups[other]) else -2
        return score >= CONFIRMATION_SCORE

    async def _measure_rate(self, site: _Site, link: Link) -> float | None:
        self.probe_count += 1
        source_id, target_id = (site.node_ids.get(host, [""])[-1] for host in link)
        result = await probe_link(self, source_id, target_id, is_rate_needed=True)
        return result.bytes_per_s if result else None

    def _publish_groups(self, site_name: str, groups: dict[str, int | None]) -> None:
        site = self._sites[site_name]
        if groups != site.groups:
            old_groups, site.groups = site.groups, groups
            self._informed_ids.clear()
            for record in self.system.membership.get_members():
                host = parse_address(record.address)[0]
                if record.site == site_name and old_groups.get(host) != groups.get(host):
                    self._handle_change(record.node_id)

    def _inform_planners(self) -> None:
        members = self.system.membership.get_members()
        node_ids = [record.node_id for record in members if record.role == ENTRY_ROLE and record.is_live]
        for node_id in node_ids:
            if node_id not in self._informed_ids and node_id != self.address.node_id:
                for name, site in self._sites.items():
                    message = SiteLinkGroups(name, site.groups, site.rates)
                    self.send(ActorAddress(node_id, LINK_SURVEY_ACTOR_ID), message)
        self._informed_ids = set(node_ids)

    def _log_rates(self, site_name: str, classifier: LinkClassifier, groups: dict[str, int | None]) -> None:
        if probes := [(groups.get(a) == groups.get(b), rate) for a, b, rate in classifier.probes if rate]:
            sizes = _count_hosts(groups)
            self._environment.log.write_event(
                "link_rates_measured",
                site=site_name,
                probe_count=len(probes),
                group_sizes=sorted(sizes.values(), reverse=True),
                ungrouped_count=len(groups) - sizes.total(),
                inside_bytes_per_s=_summarize_rates([rate for is_inside, rate in probes if is_inside]),
                between_bytes_per_s=_summarize_rates([rate for is_inside, rate in probes if not is_inside]),
            )


def _count_hosts(groups: dict[str, int | None]) -> Counter[int]:
    return Counter(group for group in groups.values() if group is not None)


def _summarize_rates(rates: list[float]) -> dict[str, int] | None:
    if not rates:
        return None
    return {"min": round(min(rates)), "median": round(statistics.median(rates)), "max": round(max(rates))}
