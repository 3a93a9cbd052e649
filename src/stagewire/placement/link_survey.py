"""Runs the probes that `LinkClassifier` asks for, and repeats them when real traffic contradicts the result."""

import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.placement.link_groups import ATTEMPT_COUNT, LinkClassifier
from stagewire.placement.link_prober import probe_link
from stagewire.placement.messages import LINK_SURVEY_ACTOR_ID, SiteLinkGroups, TrafficRates
from stagewire.transport.address import parse_address
from stagewire.transport.interface import NodeId

MAX_CONCURRENT_PROBE_COUNT = 64  # Each host takes part in one probe at a time.
# Busy CPUs also make links slow, at random. So a new group counts only if fresh probes agree with the classification.
CONFIRMATION_PROBE_COUNT = 32
MAX_DISAGREEMENT_COUNT = 10  # Random groups disagree with half of the probes, and real ones with far fewer.
MIN_RESURVEY_INTERVAL_S = 60.0  # Doubles after each repeated survey, so one slow link cannot keep the probes running.


@dataclass(slots=True)
class _Site:
    classifier: LinkClassifier
    node_ids: dict[str, NodeId] = field(default_factory=dict)  # One node of each host.
    published_groups: dict[str, int | None] = field(default_factory=dict)  # The last complete classification.
    probes: list[tuple[str, str, float]] = field(default_factory=list)  # The hosts and rates since then.
    is_confirming: bool = False
    needs_resurvey: bool = False


class LinkSurvey(Actor):
    """Calls `handle_change(node_id)` when a node's group changes. Nodes on one host share a group without a probe."""

    message_types = (TrafficRates, SiteLinkGroups)

    def __init__(self, system: ActorSystem, stage_count: int, handle_change: Callable[[NodeId], None]) -> None:
        super().__init__(system, LINK_SURVEY_ACTOR_ID)
        self.probe_count = 0
        self._environment = system.environment
        self._stage_count = stage_count
        self._handle_change = handle_change
        self._sites: dict[str, _Site] = {}
        self._locations: dict[NodeId, tuple[str, str]] = {}  # The site and host of each surveyed node.
        self._busy_hosts: set[str] = set()
        self._is_leader = False
        self._informed_ids: set[NodeId] = set()
        self._resurvey_at, self._resurvey_interval_s = float("-inf"), MIN_RESURVEY_INTERVAL_S

    def get_group(self, record: MemberRecord) -> int | None:
        site = self._sites.get(record.site)
        return site.published_groups.get(parse_address(record.address)[0]) if site else None

    def survey_nodes(self, records: list[MemberRecord]) -> None:
        """Classify the hosts of `records`, and forget all others. Only the leader calls this."""
        self._is_leader = True
        self._locations = {record.node_id: (record.site, parse_address(record.address)[0]) for record in records}
        for site in self._sites.values():
            site.node_ids = {}
        for node_id, (site_name, host) in self._locations.items():
            self._get_site(site_name).node_ids[host] = node_id
        for site in self._sites.values():
            if site.needs_resurvey and self._environment.clock.now() >= self._resurvey_at:
                site.needs_resurvey = False
                site.classifier.restart()
            for host in [host for host in site.classifier.groups if host not in site.node_ids]:
                site.classifier.remove_host(host)
        self._start_probes()
        self._inform_planners()

    def pause(self) -> None:
        self._is_leader = False
        self._informed_ids.clear()

    def receive(self, sender: ActorAddress, message: TrafficRates | SiteLinkGroups, payload: memoryview | None) -> None:
        if isinstance(message, TrafficRates):
            for peer_id, rate in message.bytes_per_s.items():
                self._check_traffic_rate(sender.node_id, peer_id, rate)
        elif not self._is_leader:
            self._get_site(message.site).classifier.restart(message.groups, message.recent_rates)
            self._publish_groups(message.site)

    def _get_site(self, name: str) -> _Site:
        if name not in self._sites:
            self._sites[name] = _Site(LinkClassifier(self._stage_count))
        return self._sites[name]

    def _start_probes(self) -> None:
        for name, site in self._sites.items():
            classifier = site.classifier
            idle_hosts: dict[int | None, list[str]] = {}
            for host, group in classifier.groups.items():
                if host in site.node_ids and host not in self._busy_hosts:
                    idle_hosts.setdefault(group, []).append(host)
            for host in site.node_ids:
                if len(self._busy_hosts) >= 2 * MAX_CONCURRENT_PROBE_COUNT:
                    break
                if host in classifier.groups or host in self._busy_hosts:
                    continue
                if (group := classifier.choose_group(host)) is None:
                    idle_hosts.setdefault(classifier.groups[host], []).append(host)
                elif members := idle_hosts.get(group):
                    member_host = members.pop(self._environment.random.randrange(len(members)))
                    self._busy_hosts |= {host, member_host}
                    self.spawn_task(self._probe_hosts(site, host, member_host))
            if site.is_confirming or not site.node_ids.keys() <= classifier.groups.keys():
                continue
            if classifier.needs_confirmation:
                site.is_confirming = True
                self.spawn_task(self._confirm_groups(name, site))
            elif classifier.groups != site.published_groups:
                self._log_rates(name)
                self._publish_groups(name)
                self._informed_ids.clear()

    async def _probe_hosts(self, site: _Site, host: str, member_host: str) -> None:
        rate = await self._measure_rate(site.node_ids.get(host, ""), site.node_ids.get(member_host, ""))
        self._busy_hosts -= {host, member_host}
        if host in site.node_ids:
            site.classifier.record_probe(host, member_host, rate)
        if rate is not None:
            site.probes.append((host, member_host, rate))
        if self._is_leader:
            self._start_probes()

    async def _check_groups(self, site: _Site, *, tests_crossing_links: bool) -> bool:
        """Return whether fresh probes of random links agree with the classification."""
        classifier, disagreement_count = site.classifier, 0
        for index in range(CONFIRMATION_PROBE_COUNT):
            is_inside = index % 2 == 0 or not tests_crossing_links
            link = classifier.choose_test_link(self._environment.random, is_inside)
            if link and disagreement_count <= MAX_DISAGREEMENT_COUNT:
                rate = await self._measure_rate(*(site.node_ids.get(host, "") for host in link))
                disagreement_count += rate is None or (rate >= classifier.threshold) != is_inside
        return disagreement_count <= MAX_DISAGREEMENT_COUNT

    async def _confirm_groups(self, site_name: str, site: _Site) -> None:
        classifier = site.classifier
        groups, tested_groups = classifier.groups, {group for group in classifier.groups.values() if group is not None}
        is_confirmed = await self._check_groups(site, tests_crossing_links=True)
        site.is_confirming = False
        if classifier.groups is not groups:  # The classification has restarted.
            return
        if is_confirmed:
            classifier.confirmed_groups |= tested_groups
            return
        self._environment.log.write_event("link_groups_rejected", site=site_name, group_count=len(tested_groups))
        classifier.restart(dict.fromkeys(groups) | site.published_groups, classifier.recent_rates)
        site.probes, site.needs_resurvey = [], True
        self._postpone_resurvey()

    def _postpone_resurvey(self) -> None:
        now = self._environment.clock.now()
        is_repeated = now < self._resurvey_at + self._resurvey_interval_s
        self._resurvey_interval_s = 2 * self._resurvey_interval_s if is_repeated else MIN_RESURVEY_INTERVAL_S
        self._resurvey_at = now + self._resurvey_interval_s

    async def _measure_rate(self, source_id: NodeId, target_id: NodeId) -> float | None:
        self.probe_count += 1
        result = await probe_link(self, source_id, target_id, is_rate_needed=True)
        return result.bytes_per_s if result else None

    def _publish_groups(self, site_name: str) -> None:
        site = self._sites[site_name]
        old_groups, site.published_groups = site.published_groups, dict(site.classifier.groups)
        for record in self.system.membership.get_members():
            host = parse_address(record.address)[0]
            if record.site == site_name and old_groups.get(host) != site.published_groups.get(host):
                self._handle_change(record.node_id)

    def _inform_planners(self) -> None:
        members = self.system.membership.get_members()
        node_ids = [record.node_id for record in members if record.role == ENTRY_ROLE and record.is_live]
        for node_id in node_ids:
            if node_id not in self._informed_ids and node_id != self.address.node_id:
                for name, site in self._sites.items():
                    message = SiteLinkGroups(name, site.published_groups, list(site.classifier.recent_rates))
                    self.send(ActorAddress(node_id, LINK_SURVEY_ACTOR_ID), message)
        self._informed_ids = set(node_ids)

    def _log_rates(self, site_name: str) -> None:
        site = self._sites[site_name]
        groups, probes, site.probes = site.classifier.groups, site.probes, []
        if probes:
            inside_rates = [rate for host, other, rate in probes if groups.get(host) == groups.get(other)]
            crossing_rates = [rate for host, other, rate in probes if groups.get(host) != groups.get(other)]
            sizes = Counter(group for group in groups.values() if group is not None)
            self._environment.log.write_event(
                "link_rates_measured",
                site=site_name,
                probe_count=len(probes),
                group_sizes=sorted(sizes.values(), reverse=True),
                ungrouped_count=len(groups) - sizes.total(),
                inside_bytes_per_s=_summarize_rates(inside_rates),
                between_bytes_per_s=_summarize_rates(crossing_rates),
            )

    def _check_traffic_rate(self, source_id: NodeId, target_id: NodeId, rate: float) -> None:
        source, target = self._locations.get(source_id), self._locations.get(target_id)
        if not self._is_leader or source is None or target is None or source == target or source[0] != target[0]:
            return
        site, hosts = self._sites[source[0]], {source[1], target[1]}
        is_inside_group = len({site.classifier.groups.get(host) for host in hosts}) == 1
        is_due = self._environment.clock.now() >= self._resurvey_at and not hosts & self._busy_hosts
        if is_inside_group and is_due and rate < site.classifier.threshold:
            self._busy_hosts |= hosts
            self.spawn_task(self._verify_slow_link(site, source_id, target_id, hosts))

    async def _verify_slow_link(self, site: _Site, source_id: NodeId, target_id: NodeId, hosts: set[str]) -> None:
        """A busy CPU also limits real traffic, so only probes can restart the survey."""
        rates = [await self._measure_rate(source_id, target_id) for _ in range(ATTEMPT_COUNT)]
        self._busy_hosts -= hosts
        now = self._environment.clock.now()
        if now >= self._resurvey_at and all(rate is not None and rate < site.classifier.threshold for rate in rates):
            self._postpone_resurvey()
            if not await self._check_groups(site, tests_crossing_links=False):  # A large site always has a slow link.
                site.classifier.restart()


def _summarize_rates(rates: list[float]) -> dict[str, int] | None:
    if not rates:
        return None
    return {"min": round(min(rates)), "median": round(statistics.median(rates)), "max": round(max(rates))}
