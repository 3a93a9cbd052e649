"""Sorts hosts into groups whose internal links are fast, with a few probes for each host. It performs no I/O.

Each probe is a vote, from -1 for a typical slow link to 1 for a typical fast one, so no rate is built in. Each host
starts as its own cluster. Two clusters are probed until the sum of their votes merges or separates them.
"""

import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sized
from random import Random

MIN_RATE_RATIO = 2.0  # A link is fully slow only at this factor below a typical fast one.
MAX_GROUP_COUNT = 8  # A cluster chooses among this many others, the largest that are not separated from it.
MERGE_VOTES = 1.75  # Two clearly fast probes.
CLEAR_MERGE_VOTES = 0.5  # If slow rates are rare, or stay far from the threshold, one fast probe suffices.
SEPARATION_VOTES = -2.5  # Competing work only lowers a rate, so a slow probe proves less than a fast one.
MAX_HOST_PROBE_COUNT = 32  # As sender or receiver.
MAX_FAILURE_COUNT = 3  # The limit of a host whose probes all fail, since each may last seconds.
REFERENCE_RATE_COUNT = 256
THRESHOLD_TOLERANCE = 1.25  # A single group is classified again if the threshold has risen by this factor.

Link = tuple[str, str]  # The sending and the receiving host.


class RateScale:
    """Splits `rates` into slow and fast ones, by k-medians with k = 2."""

    def __init__(self, rates: Iterable[float]) -> None:
        rates = sorted(rates) or [1.0]
        # At least 1 in MAX_GROUP_COUNT random links lies inside a group.
        self.threshold = rates[-1 - len(rates) // (2 * MAX_GROUP_COUNT)] / math.sqrt(MIN_RATE_RATIO)
        for _ in range(5):
            self._fast_rate = statistics.median(rate for rate in rates if rate >= self.threshold)
            slow_rates = [rate for rate in rates if rate < self.threshold] or [self._fast_rate]
            slow_rate = min(statistics.median(slow_rates), self._fast_rate / MIN_RATE_RATIO)
            self.threshold = math.sqrt(self._fast_rate * slow_rate)
        is_clear = len(slow_rates) < len(rates) / 4 or self.get_vote(slow_rates[-1 - len(slow_rates) // 10]) < -2 / 3
        self.merge_votes = CLEAR_MERGE_VOTES if is_clear else MERGE_VOTES

    def get_vote(self, rate: float | None) -> float:
        return max(-1, min(1, math.log(rate / self.threshold, self._fast_rate / self.threshold))) if rate else -1


class LinkClassifier:
    """One survey. The hosts of `known_groups` keep their group. `known_rates` is a sample of their probes."""

    def __init__(self, known_groups: Mapping[str, int | None] = {}, known_rates: Iterable[float] = ()) -> None:
        self.known_groups = {host: group for host, group in known_groups.items() if group is not None}
        self.probes: list[tuple[str, str, float | None]] = []  # The rate is None if the probe failed.
        self._known_rates = list(known_rates)

    def list_rates(self) -> list[float]:
        """Return a sample of the rates. Several known groups make it final, so that load cannot move the threshold."""
        if len(set(self.known_groups.values())) > 1:
            return self._known_rates
        rates = sorted(self._known_rates + [rate for _, _, rate in self.probes if rate])
        return rates[:: len(rates) // REFERENCE_RATE_COUNT + 1]

    def choose_links(self, hosts: Collection[str], busy_hosts: Collection[str], random: Random) -> list[Link]:
        """Return the next probes, at most one for each host. With no `busy_hosts`, none means that all are done."""
        known_threshold = RateScale(self._known_rates).threshold if self._known_rates else math.inf
        if RateScale(self.list_rates()).threshold > THRESHOLD_TOLERANCE * known_threshold:
            self.known_groups, self._known_rates = {}, []
        clusters, votes = self._merge_clusters(hosts)
        counts = Counter(host for probe in self.probes for host in probe[:2])
        limits = {host: MAX_HOST_PROBE_COUNT for probe in self.probes if probe[2] for host in probe[:2]}
        fast_senders = self._find_fast_senders(RateScale(self.list_rates()))
        idle_hosts = {}  # Of the clusters that have probes left, largest first.
        for root, members in sorted(clusters.items(), key=lambda item: -len(item[1])):
            if members := [host for host in members if counts[host] < limits.get(host, MAX_FAILURE_COUNT)]:
                idle_hosts[root] = [host for host in random.sample(members, len(members)) if host not in busy_hosts]
                idle_hosts[root].sort(key=fast_senders.__contains__)  # The last one is probed first.
        large_roots = [root for root in idle_hosts if len(clusters[root]) * 2 * MAX_GROUP_COUNT >= len(hosts)]
        links = []
        for root in sorted(idle_hosts, key=lambda root: -max([0, *votes[root].values()])):
            if root in self.known_groups or not idle_hosts[root]:
                continue
            sums = {other: total / _get_weight(clusters[root], clusters[other]) for other, total in votes[root].items()}
            others = (other for other in idle_hosts if other != root and sums.get(other, 0) > SEPARATION_VOTES)
            if large_roots and all(sums.get(other, 0) <= SEPARATION_VOTES for other in large_roots):
                # It is probably slow to every host. One single host without votes is then like any other.
                others = (other for other in others if idle_hosts[other] or other in sums or len(clusters[other]) > 1)
            options = list(itertools.islice(others, MAX_GROUP_COUNT))
            # A large cluster is more likely to be the right one. If it is busy, only one with as many votes will do.
            options.sort(key=lambda other: -sums.get(other, 0) - math.log10(len(clusters[other])))
            for other in options:
                if idle_hosts[other] and sums.get(other, 0) >= sums.get(options[0], 0):
                    link_count = int(_get_weight(idle_hosts[root], idle_hosts[other]))
                    links += [(idle_hosts[root].pop(), idle_hosts[other].pop()) for _ in range(link_count)]
                    break
        return self.orient_links(links)

    def orient_links(self, links: Iterable[Link]) -> list[Link]:
        """Some hosts send slowly to every peer, so the sender is the one that has sent faster, or has not sent yet."""
        best_rates = {host: rate for rate, host in sorted((rate or 0, host) for host, _, rate in self.probes)}
        return [(a, b) if best_rates.get(a, math.inf) >= best_rates.get(b, math.inf) else (b, a) for a, b in links]

    def find_groups(self, node_counts: Mapping[str, int], min_node_count: int) -> dict[str, int | None]:
        """Return the group of each host, or None if its cluster is new and has fewer than `min_node_count` nodes."""
        groups: dict[str, int | None] = {}
        numbers = (number for number in itertools.count() if number not in self.known_groups.values())
        for root, members in self._merge_clusters(node_counts)[0].items():
            is_large = sum(node_counts[host] for host in members) >= min_node_count
            groups |= dict.fromkeys(members, self.known_groups.get(root, next(numbers) if is_large else None))
        return groups | self._correct_groups(groups)

    def _correct_groups(self, groups: Mapping[str, int | None]) -> dict[str, int | None]:
        """Return a better group, or None, for each new host whose votes for its group are negative and not its best.

        A merge counts only the votes between two clusters. The probes of a host that never sent fast prove nothing.
        """
        if len(set(groups.values()) - {None}) < 2:
            return {}
        scale, votes = RateScale(self.list_rates()), defaultdict[str, dict[int, float]](dict)
        fast_senders = self._find_fast_senders(scale)
        for sender, receiver, rate in self.probes:
            for host, other in ((sender, receiver), (receiver, sender)):
                if (
                    sender in fast_senders
                    and host not in self.known_groups
                    and (group := groups.get(other)) is not None
                ):
                    votes[host][group] = votes[host].get(group, 0) + scale.get_vote(rate)
        return {
            host: max(sums, key=sums.__getitem__) if max(sums.values()) > MERGE_VOTES else None
            for host, sums in votes.items()
            if (group := groups.get(host)) is not None and sums.get(group, 0) < min(0, max(sums.values()))
        }

    def _find_fast_senders(self, scale: RateScale) -> set[str]:
        return {host for host, _, rate in self.probes if scale.get_vote(rate) > CLEAR_MERGE_VOTES}

    def _merge_clusters(self, hosts: Collection[str]) -> tuple[dict[str, list[str]], dict[str, dict[str, float]]]:
        """Return the members of each cluster, and the votes between clusters. One member, the root, names each.

        All probes are counted again with the current scale, since the first ones may all have crossed groups.
        """
        scale, known_groups = RateScale(self.list_rates()), self.known_groups
        group_roots = {known_groups[host]: host for host in hosts if host in known_groups}
        roots = {host: group_roots[known_groups[host]] if host in known_groups else host for host in hosts}
        clusters, votes = defaultdict[str, list[str]](list), defaultdict[str, dict[str, float]](dict)
        for host, root in roots.items():
            clusters[root].append(host)
        for sender, receiver, rate in self.probes:
            if sender not in roots or receiver not in roots or roots[sender] == roots[receiver]:
                continue
            pair = roots[sender], roots[receiver]
            root, other = sorted(pair, key=lambda root: (root not in known_groups, -len(clusters[root])))
            votes[root][other] = votes[other][root] = total = votes[root].get(other, 0) + scale.get_vote(rate)
            if total > scale.merge_votes * _get_weight(clusters[root], clusters[other]) and other not in known_groups:
                roots |= dict.fromkeys(clusters[other], root)
                clusters[root] += clusters.pop(other)
                # Its votes are biased: a host that joined this cluster probably had a slow probe to the others.
                for third in votes.pop(other):
                    del votes[third][other]
        return clusters, votes


def choose_test_link(groups: Mapping[str, int | None], random: Random, is_inside: bool) -> Link | None:
    """Return two hosts of one group, or of two. Each host is equally likely, since a small group may be noise."""
    hosts = [host for host, group in groups.items() if group is not None]
    for host in random.sample(hosts, len(hosts)):
        if others := [other for other in hosts if other != host and (groups[other] == groups[host]) == is_inside]:
            return host, random.choice(others)
    return None


def _get_weight(members: Sized, other_members: Sized) -> float:
    """A decision on two large clusters needs more votes, because an error affects more hosts."""
    return 1 + math.log(min(len(members), len(other_members)))
