"""Finds the nodes behind long links, from round trips that the planner's node measures at a fixed rate."""

import itertools
from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from stagewire.membership import Membership
from stagewire.transport.interface import NodeId

DISTANT_ROUND_TRIP_S = 0.1  # Above the shortest round trip to the node's site.
SAMPLE_COUNT = 8  # The estimate is the minimum of this many samples.
MAX_PINGS_PER_REVIEW = 100


@dataclass(slots=True)
class _Target:
    site: str
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLE_COUNT))
    review_count: int = 0
    is_distant: bool = False


class LatencyMonitor:
    """Calls `handle_change(node_id)` when a node gets its first estimate, or moves between near and distant."""

    def __init__(self, membership: Membership, handle_change: Callable[[NodeId], None]) -> None:
        self._membership = membership
        self._handle_change = handle_change
        self._targets: OrderedDict[NodeId, _Target] = OrderedDict()  # In the order of their next pings.
        self._baselines: dict[str, float] = {}  # The shortest estimate of each site.

    def add_node(self, node_id: NodeId, site: str) -> None:
        if node_id not in self._targets:
            self._targets[node_id] = _Target(site)
            self._ping_node(node_id)

    def remove_node(self, node_id: NodeId) -> None:
        self._targets.pop(node_id, None)

    def is_distant(self, node_id: NodeId) -> bool:
        return node_id in self._targets and self._targets[node_id].is_distant

    def get_round_trip_s(self, node_id: NodeId) -> float | None:
        return min(self._targets[node_id].samples, default=None) if node_id in self._targets else None

    def is_awaiting_sample(self, node_id: NodeId) -> bool:
        """A node that does not answer within a whole review interval is planned without an estimate."""
        target = self._targets.get(node_id)
        return target is not None and not target.samples and target.review_count < 2

    def is_confirmed(self, node_id: NodeId) -> bool:
        """One short sample proves a node near. Only a full window proves it distant."""
        if (target := self._targets.get(node_id)) is None or not target.samples:
            return True
        if target.is_distant:
            return len(target.samples) == SAMPLE_COUNT
        return target.samples[-1] <= self._baselines[target.site] + DISTANT_ROUND_TRIP_S

    def review_nodes(self) -> None:
        """Ping the next nodes, and recompute the baselines, which rise when a site's nearest node leaves."""
        self._baselines = {}
        for target in self._targets.values():
            self._lower_baseline(target)
        for node_id, target in self._targets.items():
            if target.samples:
                self._classify_node(node_id, target)
            elif self.is_awaiting_sample(node_id):
                target.review_count += 1
                self._handle_change(node_id)
        if self._membership.local_record.stall_s:  # Pings would starve this node further (S8).
            return
        for node_id in list(itertools.islice(self._targets, MAX_PINGS_PER_REVIEW)):
            self._targets.move_to_end(node_id)
            self._ping_node(node_id)

    def _ping_node(self, node_id: NodeId) -> None:
        self._membership.measure_round_trip(node_id, partial(self._record_sample, node_id), sample_count=1)

    def _record_sample(self, node_id: NodeId, round_trip_s: float) -> None:
        if target := self._targets.get(node_id):
            target.samples.append(round_trip_s)
            self._lower_baseline(target)
            self._classify_node(node_id, target)
            if len(target.samples) == 1:
                self._handle_change(node_id)

    def _lower_baseline(self, target: _Target) -> None:
        self._baselines[target.site] = min((*target.samples, self._baselines.get(target.site, float("inf"))))

    def _classify_node(self, node_id: NodeId, target: _Target) -> None:
        # The lower threshold for a distant node is hysteresis.
        threshold_s = DISTANT_ROUND_TRIP_S * (0.7 if target.is_distant else 1.0)
        is_distant = min(target.samples) > self._baselines[target.site] + threshold_s
        if is_distant != target.is_distant:
            target.is_distant = is_distant
            self._handle_change(node_id)
