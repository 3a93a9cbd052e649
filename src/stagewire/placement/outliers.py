"""Finds the members that stay much slower than their peers under real traffic (S9). It performs no I/O.

One comparison applies to two times: what a member adds to each token by computing, stopping and being distant, and
what a link takes for each activation.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from statistics import median_low

from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.damping import FaultHistory
from stagewire.transport.interface import NodeId

SLOW_RATIO = 3.0  # Equal machines, and the layer counts of a model's stages, differ by up to 2 times.
SAMPLING_RATIO = 2.0  # A further allowance for the last stage, which also samples, if no other pipeline shows its cost.
CONFIRMATION_COUNT = 5  # Consecutive samples that give or end a verdict.
# A delay counts only above this share of the median pass, and above MIN_DELAY_S.
MIN_DELAY_SHARE = 0.2
MIN_DELAY_S = 0.001

Subject = tuple[NodeId, ...]  # A member, or the sender and the receiver of a link.
Sample = tuple[Subject, float, float]  # With its seconds, and those of its peers.


class OutlierDetector:
    def __init__(self, get_round_trip_s: Callable[[NodeId], float | None], link_faults: FaultHistory) -> None:
        self._get_round_trip_s = get_round_trip_s
        self._link_faults = link_faults
        self._streaks: dict[Subject, int] = {}  # The number of consecutive slow samples, or minus that of normal ones.

    def review_pipelines(
        self, summaries: Sequence[PipelineSummary], slow_ids: Collection[NodeId]
    ) -> dict[NodeId, str | None]:
        """Return why each newly slow member is slow, and None for each of `slow_ids` that has measured well."""
        subjects = {subject for ring in summaries for subject in (*zip(ring.stages), *itertools.pairwise(ring.stages))}
        self._streaks = {subject: streak for subject, streak in self._streaks.items() if subject in subjects}
        verdicts: dict[NodeId, str | None] = {}
        for fingerprint in dict.fromkeys(ring.fingerprint for ring in summaries):
            rings = [ring for ring in summaries if ring.fingerprint == fingerprint and ring.ready and ring.stage_speeds]
            for (subject, time_s, peer_s), link_times in self._confirm_samples(rings):
                # A slow member also delays the frames of its links, and is reported first.
                if not any(node_id in slow_ids or node_id in verdicts for node_id in subject):
                    node_id = subject[0] if len(subject) == 1 else self._choose_end(subject, link_times)
                    action = "it adds {} to each token" if len(subject) == 1 else "its link takes {} per activation"
                    verdicts[node_id] = f"{action.format(_format_time(time_s))}, and its peers {_format_time(peer_s)}"
        for node_id in slow_ids:
            streaks = [streak for subject, streak in self._streaks.items() if node_id in subject]
            if self._streaks.get((node_id,), 0) <= -CONFIRMATION_COUNT and max(streaks) <= -CONFIRMATION_COUNT:
                verdicts[node_id] = None
        return verdicts

    def compute_delays(self, summaries: Sequence[PipelineSummary]) -> dict[NodeId, float]:
        """Return the seconds that each member adds to a token, beyond the median member of its pipeline."""
        delays = {}
        for ring in summaries:
            if ring.ready and ring.stage_speeds:
                times = self._compute_member_times(ring)
                for node_id, time_s in zip(filter(None, ring.stages), times, strict=True):
                    delays[node_id] = time_s - median_low(times)
        return delays

    def _confirm_samples(self, rings: Sequence[PipelineSummary]) -> Iterator[tuple[Sample, dict[Subject, float]]]:
        if not (speeds := [speed for ring in rings for speed in ring.stage_speeds if speed.mean_token_s]):
            return
        min_delay_s = max(MIN_DELAY_S, MIN_DELAY_SHARE * median_low(speed.mean_token_s for speed in speeds))
        if median_low(speed.wait_s for speed in speeds) > MIN_DELAY_S:  # Most members wait for a CPU.
            self._streaks = {subject: min(streak, 0) for subject, streak in self._streaks.items()}
            return
        links = list(_sample_links(rings))
        link_times = {subject: time_s for subject, time_s, _ in links}
        for subject, time_s, peer_s in (*self._sample_members(rings), *links):
            streak = self._streaks.get(subject, 0)
            is_slow = time_s > max(SLOW_RATIO * peer_s, peer_s + min_delay_s)
            self._streaks[subject] = max(streak, 0) + 1 if is_slow else min(streak, 0) - 1
            if self._streaks[subject] >= CONFIRMATION_COUNT:
                yield (subject, time_s, peer_s), link_times

    def _sample_members(self, rings: Sequence[PipelineSummary]) -> Iterator[Sample]:
        """Stage indexes differ in their work and pipelines in their load, so a member must be slow beside both."""
        rows = [self._compute_member_times(ring) for ring in rings]
        for ring, row in zip(rings, rows, strict=True):
            for stage, (node_id, speed) in enumerate(zip(ring.stages, ring.stage_speeds, strict=True)):
                ring_times = row[:stage] + row[stage + 1 :]
                if index_times := [other[stage] for other in rows if other is not row]:
                    peer_s = max(median_low(index_times), median_low(ring_times or [0.0]))
                else:
                    peer_s = max(ring_times, default=math.inf) * (SAMPLING_RATIO if stage == len(row) - 1 else 1)
                if node_id and speed.mean_token_s:
                    yield (node_id,), row[stage], peer_s

    def _compute_member_times(self, ring: PipelineSummary) -> list[float]:
        round_trips = [self._get_round_trip_s(node_id or "") or 0.0 for node_id in ring.stages]
        usual_s = sorted(round_trips)[len(round_trips) // 2]
        return [
            (speed.mean_token_s or speed.token_s) + speed.wait_s + max(0.0, round_trip_s - usual_s)
            for speed, round_trip_s in zip(ring.stage_speeds, round_trips, strict=True)
        ]

    def _choose_end(self, link: Subject, link_times: dict[Subject, float]) -> NodeId:
        """Return the end that remained after a wrong guess, or else the one whose other link is slower or unknown."""
        other_times: dict[NodeId, float] = defaultdict(lambda: math.inf)
        other_times |= {end: time_s for other, time_s in link_times.items() if other != link for end in other}
        node_id = max(link, key=lambda end: (self._link_faults.count_faults(end), other_times[end]))
        for end in link:
            if end != node_id:
                self._link_faults.record_fault(end)
        return node_id


def _sample_links(rings: Sequence[PipelineSummary]) -> Iterator[Sample]:
    """The last stage sends no activations. A link must be slow beside the cluster's links and its pipeline's."""
    cluster_s = median_low([speed.link_s for ring in rings for speed in ring.stage_speeds[:-1]] or [0.0])
    for ring in rings:
        speeds = ring.stage_speeds[:-1]
        for link, speed in zip(itertools.pairwise(ring.stages), speeds, strict=True):
            if speed.has_prefill:
                yield tuple(filter(None, link)), speed.link_s, max(cluster_s, median_low(s.link_s for s in speeds))


def _format_time(time_s: float) -> str:
    return f"{1000 * time_s:.1f} ms"
