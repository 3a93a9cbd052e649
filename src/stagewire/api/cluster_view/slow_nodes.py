"""Finds and names the nodes that are much slower than their peers.

The planner judges stages under real traffic. This module adds what it cannot see: an entry node that stutters, and a
link so slow that its pipeline gets no traffic.
"""

import itertools
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from statistics import median_low

from stagewire.api.cluster_view.events import MAX_RECENT_EVENTS, Event
from stagewire.api.cluster_view.members import label_member
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.snapshot import ClusterSnapshot, Problem, Severity
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.timeline_report import format_duration
from stagewire.membership import Membership
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE
from stagewire.placement.advertisement import SLOWNESS_TAG
from stagewire.placement.outliers import CONFIRMATION_COUNT, SLOW_RATIO
from stagewire.transport.interface import NodeId

MIN_STALL_SHARE = 0.25  # Of an entry node's time.

_REMEDIES: dict[str, tuple[Severity, str]] = {
    "entry": (
        "warning",
        "The streams of such a node stutter. Give it more CPU time, add entry nodes, or drain it.",
    ),
    "holder": (
        "warning",
        "Repair its machine or network, or replace it: start a spare, and run `stagewire drain` if it keeps its name.",
    ),
    "spare": (
        "notice",
        "Check its machine and network. It serves again when no other spare fits, or once the verdict expires.",
    ),
}


class SlowNodeMonitor:
    def __init__(self, membership: Membership) -> None:
        self.events: deque[Event] = deque(maxlen=MAX_RECENT_EVENTS)
        self.reasons: dict[NodeId, str] = {}  # Why each slow node is slow.
        self._membership = membership
        self._samples: deque[dict[NodeId, str]] = deque(maxlen=CONFIRMATION_COUNT)
        self._confirmed: dict[NodeId, str] = {}
        self._round_trips: dict[NodeId, float] = {}  # To the members of network-bound rings.
        self._ring_indexes = itertools.count()

    def review_nodes(self, views: Sequence[PipelineView], stall_shares: Mapping[NodeId, float]) -> None:
        """Call it once a second, with the ready pipelines, and the share of each entry node's time in stalls."""
        sample = dict(self._iterate_slow_hops(views))
        for node_id, share in stall_shares.items():
            if share >= MIN_STALL_SHARE:
                sample[node_id] = f"it is paused or short of CPU for {min(share, 1):.0%} of the time"
        self._samples.append(sample)
        is_complete = len(self._samples) == CONFIRMATION_COUNT
        started = {key for key in sample if is_complete and all(key in each for each in self._samples)}
        latest = {key: reason for each in self._samples for key, reason in each.items()}
        self._confirmed = {key: reason for key, reason in latest.items() if key in started or key in self._confirmed}
        stages = self._membership.get_members(STAGE_ROLE)
        verdicts = {record.node_id: record.tags[SLOWNESS_TAG] for record in stages if SLOWNESS_TAG in record.tags}
        self._replace_reasons(self._confirmed | verdicts)

    def _replace_reasons(self, reasons: dict[NodeId, str]) -> None:
        environment, old_reasons, self.reasons = self._membership.environment, self.reasons, {}
        for node_id in old_reasons | reasons:
            if (record := self._membership.get_member(node_id)) is None or not record.is_live:
                continue
            if reason := reasons.get(node_id):
                self.reasons[node_id] = reason
            if bool(reason) != (node_id in old_reasons):
                subject = record.claims[0].name if record.claims else f"The {record.role} node"
                change = f"is slow: {reason}" if reason else "is no longer slow"
                self.events.append(Event(environment.clock.get_unix_time(), f"{subject} at {record.address} {change}"))
                if record.role == ENTRY_ROLE and node_id == environment.node_id:
                    name = "member_slow" if reason else "member_speed_restored"
                    environment.log.write_event(
                        name, member_id=node_id, address=record.address, name=None, reason=reason
                    )

    def _iterate_slow_hops(self, views: Sequence[PipelineView]) -> Iterator[tuple[NodeId, str]]:
        """Name the hop that stands out in a ring whose network takes most of each token's time."""
        slow_views = list(filter(_is_network_bound, views))
        self._ping_next_ring(slow_views)
        all_times = [speed.link_s for view in views for speed in view.status.stage_speeds[:-1]] if slow_views else []
        usual_link_s = median_low(all_times or [0.0])
        for view in slow_views:
            token_s, link_times = view.predict_token_time(1), [speed.link_s for speed in view.status.stage_speeds[:-1]]
            round_trips = [self._round_trips[node_id] for node_id in view.location if node_id in self._round_trips]
            if len(round_trips) < len(view.location):
                continue
            if (stage := _find_outlier(round_trips, usual_s := median_low(round_trips), token_s)) is not None:
                delay = f"{format_duration(round_trips[stage])}, and its peers' {format_duration(usual_s)}"
                yield view.location[stage], f"its network round trip takes {delay}"
            elif (stage := _find_outlier(link_times, usual_link_s, token_s)) is not None:
                delay = f"{format_duration(link_times[stage])} for each activation"
                yield view.location[stage], f"its link to stage {stage + 1} takes {delay}"

    def _ping_next_ring(self, views: Sequence[PipelineView]) -> None:
        """Membership probes each member too rarely. One ring a second bounds the cost where all rings are long."""
        node_ids = {node_id for view in views for node_id in view.location}
        self._round_trips = {key: time_s for key, time_s in self._round_trips.items() if key in node_ids}
        if views and not self._membership.local_record.stall_s:
            for node_id in views[next(self._ring_indexes) % len(views)].location:
                self._membership.measure_round_trip(node_id, partial(self._record_round_trip, node_id))

    def _record_round_trip(self, node_id: NodeId, round_trip_s: float) -> None:
        self._round_trips[node_id] = round_trip_s


def _is_network_bound(view: PipelineView) -> bool:
    compute_s = view.status.cost.total.fixed_s + view.status.cost.total.token_s
    is_slow = view.predict_token_time(1) > max(SLOW_RATIO * compute_s, compute_s + NOTICEABLE_DELAY_S)
    return is_slow and len(view.status.stage_speeds) > 1


def _find_outlier(times: Sequence[float], usual_s: float, token_s: float) -> int | None:
    """Return the index of the longest time, if it stands out and makes up much of `token_s`."""
    longest_s = max(times)
    return times.index(longest_s) if longest_s > max(SLOW_RATIO * usual_s, token_s / SLOW_RATIO) else None


def find_slow_node_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    labels: dict[str, list[str]] = {}
    for member in snapshot.members:
        if member.slowness:
            kind = "entry" if member.role == ENTRY_ROLE else "holder" if member.name else "spare"
            labels.setdefault(kind, []).append(f"{label_member(member)} ({member.slowness})")
    for kind, items in labels.items():
        severity, remedy = _REMEDIES[kind]
        yield Problem(severity, f"{format_count(len(items), 'slow node')}: {format_list(items)}.", remedy)
