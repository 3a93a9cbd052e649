"""Finds the nodes behind long links, from round trips that the planner's node measures."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from stagewire.actor import Actor
from stagewire.transport.interface import NodeId, Timer

DISTANT_ROUND_TRIP_S = 0.1  # Above the shortest round trip to the node's site.
SAMPLE_COUNT = 10  # The estimate is the minimum of this many samples, which removes queueing delay.
FAST_INTERVAL_S = 0.5  # While a node's classification may be changing.
SLOW_INTERVAL_S = 10.0
RETRY_INTERVAL_S = 2.5  # After a ping with no reply.
PING_SPACING_S = 0.001  # Keeps the replies to a new planner's first pings within the socket buffer.
FIRST_SAMPLE_PING_COUNT = 2  # A node that answers none of its first pings is planned without an estimate.


@dataclass(slots=True)
class _Target:
    site: str
    timer: Timer
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLE_COUNT))
    ping_count: int = 0
    is_distant: bool = False
    is_changing: bool = False  # The last sample contradicts `is_distant`.


class LatencyMonitor:
    """Calls `handle_change(node_id)` when a node gets its first estimate, or moves between near and distant."""

    def __init__(self, actor: Actor, handle_change: Callable[[NodeId], None]) -> None:
        self._actor = actor
        self._environment = actor.system.environment
        self._handle_change = handle_change
        self._targets: dict[NodeId, _Target] = {}
        self._baselines: dict[str, float] = {}  # The shortest estimate of each site.
        self._next_ping_at = self._next_survey_at = float("-inf")

    def add_node(self, node_id: NodeId, site: str) -> None:
        if node_id not in self._targets:
            self._targets[node_id] = _Target(site, self._schedule_paced_ping(node_id))

    def remove_node(self, node_id: NodeId) -> None:
        if target := self._targets.pop(node_id, None):
            target.timer.cancel()

    def is_distant(self, node_id: NodeId) -> bool:
        return node_id in self._targets and self._targets[node_id].is_distant

    def is_awaiting_sample(self, node_id: NodeId) -> bool:
        target = self._targets.get(node_id)
        return target is not None and not target.samples and target.ping_count <= FIRST_SAMPLE_PING_COUNT

    def is_confirmed(self, node_id: NodeId) -> bool:
        """One short sample proves a node near. Only a full window proves it distant."""
        if (target := self._targets.get(node_id)) is None:
            return True
        return len(target.samples) == SAMPLE_COUNT if target.is_distant else not target.is_changing

    def update_baselines(self) -> None:
        """Recompute each site's shortest round trip, which rises when its nearest node leaves or slows down."""
        self._baselines = {}
        measured = {node_id: target for node_id, target in self._targets.items() if target.samples}
        for target in measured.values():
            self._lower_baseline(target.site, min(target.samples))
        for node_id, target in measured.items():
            self._classify_node(node_id, target)

    def _schedule_paced_ping(self, node_id: NodeId) -> Timer:
        now = self._environment.clock.now()
        self._next_ping_at = max(now, self._next_ping_at + PING_SPACING_S)
        return self._actor.call_later(self._next_ping_at - now, self._ping_node, node_id)

    def _survey_nodes(self) -> None:
        """Ping every node soon. Links often change together, and a plan from a partial picture rewires in vain."""
        now = self._environment.clock.now()
        if now >= self._next_survey_at:
            self._next_survey_at = now + SLOW_INTERVAL_S
            for node_id, target in self._targets.items():
                target.timer.cancel()
                target.timer = self._schedule_paced_ping(node_id)

    def _ping_node(self, node_id: NodeId) -> None:
        target = self._targets[node_id]
        target.ping_count += 1
        interval_s = FAST_INTERVAL_S if target.ping_count <= SAMPLE_COUNT else RETRY_INTERVAL_S
        target.timer = self._actor.call_later(interval_s, self._ping_node, node_id)
        self._actor.system.membership.measure_round_trip(node_id, partial(self._record_sample, node_id))
        if not target.samples and target.ping_count == FIRST_SAMPLE_PING_COUNT + 1:
            self._handle_change(node_id)

    def _record_sample(self, node_id: NodeId, round_trip_s: float) -> None:
        if (target := self._targets.get(node_id)) is None:
            return
        target.samples.append(round_trip_s)
        self._lower_baseline(target.site, round_trip_s)
        self._classify_node(node_id, target)
        if len(target.samples) == 1:
            self._handle_change(node_id)
        is_long = round_trip_s > self._baselines[target.site] + DISTANT_ROUND_TRIP_S
        if target.is_changing and is_long != target.is_distant:
            self._survey_nodes()
        target.is_changing = is_long != target.is_distant
        is_stable = self.is_confirmed(node_id)
        interval_s = SLOW_INTERVAL_S * self._environment.random.uniform(0.5, 1.5) if is_stable else FAST_INTERVAL_S
        target.timer.cancel()
        target.timer = self._actor.call_later(interval_s, self._ping_node, node_id)

    def _lower_baseline(self, site: str, round_trip_s: float) -> None:
        self._baselines[site] = min(round_trip_s, self._baselines.get(site, round_trip_s))

    def _classify_node(self, node_id: NodeId, target: _Target) -> None:
        # The lower threshold for a distant node is hysteresis.
        threshold_s = DISTANT_ROUND_TRIP_S * (0.7 if target.is_distant else 1.0)
        is_distant = min(target.samples) > self._baselines[target.site] + threshold_s
        if is_distant != target.is_distant:
            target.is_distant = is_distant
            self._handle_change(node_id)
