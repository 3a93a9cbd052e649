"""Sorts hosts into groups whose internal links are fast, with a few probes for each host. It performs no I/O.

A host joins the first group to which its link is fast, and founds a group if there is none. "Fast" is relative to
the faster of the recent probes, so no rate is built in.
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from random import Random

# Links inside a group differ by up to 2 times, because of their hosts' CPUs.
SLOW_LINK_RATIO = 2.2
REFERENCE_QUANTILE = 0.9  # At least 1 in MAX_GROUP_COUNT random links lies inside a group.
MAX_GROUP_COUNT = 8  # Bounds the probes of one host.
ATTEMPT_COUNT = 2  # Slow probes, each to a random member, that exclude a host from a group.
RATE_HISTORY_LENGTH = 256
THRESHOLD_TOLERANCE = 1.25  # The classification restarts if the threshold has passed an earlier result by this factor.


class LinkClassifier:
    """A group of `min_group_size` hosts or more is large enough for a pipeline."""

    def __init__(self, min_group_size: int) -> None:
        self.groups: dict[str, int | None] = {}  # None if the host's links could not be measured or fit no group.
        self.recent_rates: deque[float] = deque(maxlen=RATE_HISTORY_LENGTH)
        self._min_group_size = min_group_size
        self.restart()

    @property
    def threshold(self) -> float:
        """The lowest rate of a fast link."""
        rates = sorted(self.recent_rates)
        return rates[int(REFERENCE_QUANTILE * len(rates))] / SLOW_LINK_RATIO if rates else 0.0

    @property
    def needs_confirmation(self) -> bool:
        return len(self._sizes) > 1 and not self._sizes.keys() <= self.confirmed_groups

    def choose_test_link(self, random: Random, is_inside: bool) -> tuple[str, str] | None:
        """Return two hosts of one group, or of two. Each host is equally likely, since a small group may be noise."""
        min_size = 2 if is_inside else 1
        options = [group for group in self._sizes.elements() if self._sizes[group] >= min_size]
        if not options or (len(self._sizes) < 2 and not is_inside):
            return None
        group = random.choice(options)
        members = [host for host in self.groups if self.groups[host] == group]
        if is_inside:
            host, other = random.sample(members, 2)
            return host, other
        others = [host for host in self.groups if self.groups[host] not in (group, None)]
        return random.choice(members), random.choice(others)

    def restart(self, groups: Mapping[str, int | None] = {}, recent_rates: Iterable[float] = ()) -> None:
        self.groups = dict(groups)
        self.recent_rates = deque(recent_rates, maxlen=RATE_HISTORY_LENGTH)
        self._results: dict[str, list[tuple[int, float | None]]] = {}  # The probes of each unclassified host.
        self._sizes = Counter(group for group in groups.values() if group is not None)
        self._slowest_accepted_rate, self._fastest_rejected_rate = math.inf, 0.0
        self.confirmed_groups = set(self._sizes)  # Those that fresh probes have reproduced.

    def remove_host(self, host: str) -> None:
        self._results.pop(host, None)
        if (group := self.groups.pop(host, None)) is not None:
            self._sizes -= Counter([group])

    def choose_group(self, host: str) -> int | None:
        """Return the group that the unclassified `host` probes next. With none left, classify it and return None."""
        results = self._results.get(host, [])
        attempt_counts = Counter(group for group, _ in results)
        if options := [group for group in self._sizes if attempt_counts[group] < ATTEMPT_COUNT]:
            # A small group may be the result of noise, so it grows only by hosts that every large group excludes.
            sizes = self._sizes
            return min(
                options, key=lambda group: (sizes[group] < self._min_group_size, attempt_counts[group], -sizes[group])
            )
        rates = [rate for _, rate in results if rate is not None]
        if (results and not rates) or len(self._sizes) >= MAX_GROUP_COUNT:
            self._classify_host(host, None)
        else:
            self._fastest_rejected_rate = max([self._fastest_rejected_rate, *rates])
            self._classify_host(host, max(self._sizes, default=-1) + 1)
        return None

    def record_probe(self, host: str, member_host: str, rate: float | None) -> None:
        """Record the `rate` from `host` to the classified `member_host`, or None if the probe gave no rate."""
        if rate is not None and not self._is_surplus_slow_rate(rate):
            self.recent_rates.append(rate)
        threshold, group = self.threshold, self.groups.get(member_host)
        if not (
            self._fastest_rejected_rate / THRESHOLD_TOLERANCE
            <= threshold
            <= self._slowest_accepted_rate * THRESHOLD_TOLERANCE
        ):
            self.restart(recent_rates=self.recent_rates)
        elif group is None or host in self.groups:
            return  # The probe began before a restart.
        elif rate is not None and rate >= threshold:
            self._slowest_accepted_rate = min(self._slowest_accepted_rate, rate)
            self._classify_host(host, group)
        else:
            self._results.setdefault(host, []).append((group, rate))

    def _is_surplus_slow_rate(self, rate: float) -> bool:
        """Hosts that fit no group yield many slow rates, which would lower the threshold and force endless restarts."""
        rates = self.recent_rates
        return len(rates) == RATE_HISTORY_LENGTH and max(rate, statistics.median(rates)) < self.threshold

    def _classify_host(self, host: str, group: int | None) -> None:
        self._results.pop(host, None)
        self.groups[host] = group
        if group is not None:
            self._sizes[group] += 1
