"""Chooses the pipeline for an attempt, and the standbys for its KV copies."""

import math
import statistics
from collections.abc import Iterable
from random import Random

from stagewire.actor import ActorAddress
from stagewire.entry.routing.estimate import estimate_next_token
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.stream import Stream
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S

# A new request is placed for its first token and this many more. A move can correct the choice for later ones.
HORIZON_TOKENS = 32
STANDBY_CANDIDATE_COUNT = 5  # Bounds each stage's connections, whatever the size of the cluster.
MAX_COPY_COST_SHARE = 1 / 16  # A second copy is kept if it costs less than this share of a replay.


def is_much_slower(time_s: float, other_time_s: float) -> bool:
    """A move costs a pause and a copy, and estimates are noisy, so a smaller gain does not justify one."""
    return time_s > 2 * other_time_s + NOTICEABLE_DELAY_S / 2


class Router:
    def __init__(self, random: Random, site: str) -> None:
        # Keyed by first stage, because two chains that cannot reach each other may share a number.
        self.views: dict[ActorAddress, PipelineView] = {}
        self.entry_count = 1  # Whatever this entry node has just done, each of the others is assumed to do too.
        self._random = random
        self._site = site
        self._rotation_offset = random.getrandbits(16)  # Keeps entry nodes from choosing standbys in step.

    def list_usable(self, fingerprint: str, sampling_fields: frozenset[str] = frozenset()) -> list[PipelineView]:
        return [
            view
            for view in self.views.values()
            if view.is_usable(fingerprint) and sampling_fields <= view.wiring.sampling_fields
        ]

    def list_alternatives(self, stream: Stream) -> list[PipelineView]:
        """Return the usable pipelines other than that of the stream's attempt."""
        current = stream.attempt.view if stream.attempt else None
        views = self.list_usable(stream.record.fingerprint, stream.sampling_fields)
        return [view for view in views if view is not current]

    def choose_pipeline(self, stream: Stream, views: Iterable[PipelineView], now: float) -> PipelineView | None:
        """Return the view with the least delay for this request and for those that it would overtake."""
        horizon = 1 if stream.token_ids else min(HORIZON_TOKENS, stream.record.sampling.max_tokens)

        token_times = {view: self._predict_token_time(view) for view in views}
        # A nearly idle pipeline gets requests first, but not so many at once that their prompts queue there.
        min_token_s = statistics.median(token_times.values() or [0.0]) * 3 / 4

        def compute_cost(view: PipelineView) -> tuple[int, float]:
            estimate = estimate_next_token(view, stream.demand, now, burst_factor=self.entry_count)
            delay_s = estimate.total_s + min(estimate.service_s, estimate.overtaken_s)
            delay_s += token_times[view] + (horizon - 1) * max(token_times[view], min_token_s)
            # The random term keeps entry nodes with equal views from all choosing one pipeline.
            delay_s += self._random.random() * view.status.cost.predict_occupancy(1)
            return stream.failed_views.count(view), delay_s

        return min(token_times, key=compute_cost, default=None)

    def choose_standbys(self, stream: Stream, primary: PipelineView, kept: list[PipelineView]) -> list[PipelineView]:
        """Extend `kept` from a fixed set of the fast pipelines, at another site than `primary` if there is one (S7).

        This entry node's site comes first, because it is the one that remains reachable in a partition.
        """
        cost = primary.status.cost
        copy_count = 2 if cost.row_copy_s < MAX_COPY_COST_SHARE * cost.predict_position_time() else 1
        if len(kept) >= copy_count:
            return kept[:copy_count]
        views = self.list_usable(primary.wiring.fingerprint, stream.sampling_fields)
        times = {view: view.predict_token_time(1) for view in views if view is not primary}
        best_s = min(times.values(), default=0.0)
        fast = [view for view, time_s in times.items() if not is_much_slower(time_s, best_s)]
        remote = [view for view in fast if view.wiring.site != primary.wiring.site]
        local = [view for view in remote if view.wiring.site == self._site]
        group = next((group for group in (local, remote) if len(group) > 1), fast)
        ordered = sorted(group, key=lambda view: view.status.pipeline)
        # Pipelines with neighbouring numbers were formed together, so they are the likeliest to fail together.
        count, start = min(STANDBY_CANDIDATE_COUNT, len(ordered)), primary.status.pipeline
        candidates = [ordered[(start + (2 * i + 1) * len(ordered) // (2 * count)) % len(ordered)] for i in range(count)]
        primary.standby_counter += 1
        offset = self._rotation_offset + primary.standby_counter
        rotated = [candidates[(offset + index) % count] for index in range(count)]
        return list(dict.fromkeys([*kept, *rotated]))[:copy_count]

    def _predict_token_time(self, view: PipelineView) -> float:
        """Unlike the true token time, this rises with every stream, so load spreads before a pipeline is saturated."""
        cost, stream_count = view.status.cost, view.sequence_count + (self.entry_count - 1) * len(view.unreported)
        load_s = stream_count * max(cost.slowest.token_s, cost.slowest_link_s)
        return math.hypot(view.predict_token_time(stream_count + 1), load_s)
