"""Chooses the pipeline for an attempt, and the standby for its KV copies."""

import statistics
from random import Random
from typing import NamedTuple

from stagewire.actor import ActorAddress
from stagewire.config import Config
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.prefix_index import PrefixIndex, hash_prefixes
from stagewire.entry.routing.stream import Stream
from stagewire.pipeline.head.sequencer import MAX_RUNNING_ATTEMPTS
from stagewire.pipeline.timing import predict_token_time

MAX_TOKEN_TIME_S = 0.165  # By default a pipeline admits streams until the predicted token time reaches this value.
STANDBY_COUNT = 5  # The streams of one pipeline are spread over this many others.
STANDBY_LOAD_MARGIN = 3  # A standby whose stream count exceeds the mean of those by more is skipped.
SPREAD_WEIGHT = 0.02  # Cost of each stream on a pipeline, so that load spreads before token times differ.
AFFINITY_WEIGHT = 0.2  # Discount for a pipeline that has the whole prompt cached.
SLOWDOWN_NOISE = 1.5  # Link latency and prefill alone cause slowdowns up to this value, so routing ignores them.
PREFILL_WEIGHT = 0.004  # For the squared seconds until the first token: 5 s cost as much as 100 ms on every token.
MIN_ALLOWED_WAIT_S = 1.5  # A prompt goes to a pipeline only if the work before it there takes less.
ALLOWED_WAIT_GROWTH = 0.2  # For each second that the request has waited, or that its own prefill takes.
RESUME_PRIORITY_S = 10.0  # An interrupted stream counts as having waited this much longer.
COST_TOLERANCE = 1.25  # A new request waits for the best pipeline if the others cost more than this multiple.


class Route(NamedTuple):
    view: PipelineView
    max_backlog_positions: int | None = None  # The pipeline declines the attempt if its backlog is larger.


def get_priority(stream: Stream) -> float:
    return stream.waited_s + (RESUME_PRIORITY_S if stream.token_ids else 0.0)


def compute_stream_limit(config: Config) -> int:
    """Return the number of streams to admit for each pipeline."""
    if config.entry.max_streams_per_pipeline is not None:
        return config.entry.max_streams_per_pipeline
    max_token_time_s = max(MAX_TOKEN_TIME_S, 2 * predict_token_time(config, 1, 0.0))
    counts = range(1, MAX_RUNNING_ATTEMPTS + 1)
    return max(count for count in counts if predict_token_time(config, count, 0.0) <= max_token_time_s)


class Router:
    def __init__(self, config: Config, random: Random) -> None:
        # Keyed by first stage, because two chains that cannot reach each other may share a number.
        self.views: dict[ActorAddress, PipelineView] = {}
        self._config = config
        self._random = random
        self._prefixes = PrefixIndex()
        self._rotation_offset = random.getrandbits(16)  # Keeps entry nodes from choosing standbys in step.

    def update_typical_position_time(self) -> None:
        if views := [view for view in self.views.values() if view.is_ready]:
            median_s = statistics.median_high(view.status.position_time_s for view in views)
            for view in self.views.values():
                view.typical_position_time_s = median_s

    def estimate_token_time(self, view: PipelineView, added_count: int = 0) -> float:
        status = view.status
        return status.slowdown * predict_token_time(self._config, view.sequence_count + added_count, status.ring_time_s)

    @staticmethod
    def is_much_slower(token_time_s: float, other_token_time_s: float) -> bool:
        return token_time_s > 2 * other_token_time_s + 0.05

    def find_usable(self, pipeline: int | None, fingerprint: str) -> PipelineView | None:
        matches = (view for view in self.views.values() if view.status.pipeline == pipeline)
        return next((view for view in matches if view.is_usable(fingerprint)), None)

    def find_draining(self, pipeline: int | None) -> PipelineView | None:
        matches = (view for view in self.views.values() if view.status.pipeline == pipeline)
        return next((view for view in matches if view.status.is_draining and view.is_ready and not view.is_late), None)

    def choose_route(
        self, stream: Stream, *, preferred: PipelineView | None = None, position_count: int | None = None
    ) -> Route | None:
        """Return the best usable pipeline with a short backlog, other than the current attempt's, or None.

        Other requests wait on their entry nodes, where a slow or failed pipeline cannot delay them. The allowed
        backlog grows with a request's wait, so as a backlog shrinks, the oldest request of all entry nodes gets it.
        """
        views = self.list_usable(stream.spec.fingerprint, stream.attempt.view if stream.attempt else None)
        if not views:
            return None
        position_count = position_count or stream.position_count
        prefill_s = position_count * min(view.position_time_s for view in views)
        allowed_s = MIN_ALLOWED_WAIT_S + ALLOWED_WAIT_GROWTH * (get_priority(stream) + prefill_s)
        allowed_s += min(view.estimate_overtaking_delay(position_count) for view in views)
        free_counts = {
            view: allowed_s / view.max_position_time_s - view.count_preceding_positions(position_count)
            for view in views
        }
        candidates = [view for view, free_count in free_counts.items() if free_count >= 0]
        if not candidates:
            return None
        hashes = hash_prefixes(stream.cache_namespace, stream.packed_prompt)
        cached_pipeline, cached_share = self._prefixes.find_pipeline(hashes)
        costs = {
            view: self._compute_cost(view, position_count, cached_share * (view.status.pipeline == cached_pipeline))
            for view in views
        }
        max_cost = COST_TOLERANCE * min(costs.values()) + PREFILL_WEIGHT * stream.waited_s**2
        candidates = [view for view in candidates if costs[view] <= max_cost]
        if not candidates:
            return None
        chosen = min(candidates, key=lambda view: (view is not preferred, costs[view]))
        self._prefixes.record_pipeline(hashes, chosen.status.pipeline)
        return Route(chosen, chosen.status.backlog_positions + int(free_counts[chosen]))

    def estimate_first_token(self, fingerprint: str, position_count: int, queued_count: int) -> tuple[float, float]:
        """Return a new prompt's queue time and prefill time, if `queued_count` positions wait on entry nodes."""
        views = self.list_usable(fingerprint, None)
        if not views:
            return 0.0, 0.0
        positions_per_s = sum(1 / view.max_position_time_s for view in views)
        queued_s = queued_count / positions_per_s
        preceding_count = sum(
            view.count_preceding_positions(position_count, queued_s / view.max_position_time_s) for view in views
        )
        return preceding_count / positions_per_s, min(view.estimate_prefill_time(position_count) for view in views)

    def choose_standby(self, primary: PipelineView) -> PipelineView | None:
        """Rotate among the fast pipelines that follow `primary` by number, those at another site first.

        A fixed set keeps the connections of each stage bounded, whatever the size of the cluster.
        """
        lap_times = {
            view: view.status.slowdown * predict_token_time(self._config, 1, view.status.ring_time_s)
            for view in self.list_usable(primary.wiring.fingerprint, primary)
        }
        if not lap_times:
            return None
        best_s = min(lap_times.values())
        fast = [view for view, lap_time_s in lap_times.items() if not self.is_much_slower(lap_time_s, best_s)]
        remote = [view for view in fast if view.wiring.site != primary.wiring.site]
        candidates = sorted(remote if len(remote) > 1 else fast, key=lambda view: view.status.pipeline)
        offsets = range(min(STANDBY_COUNT, len(candidates)))
        standbys = [candidates[(primary.status.pipeline + offset) % len(candidates)] for offset in offsets]
        max_count = sum(view.sequence_count for view in standbys) / len(standbys) + STANDBY_LOAD_MARGIN
        standbys = [view for view in standbys if view.sequence_count <= max_count]
        primary.standby_counter += 1
        return standbys[(self._rotation_offset + primary.standby_counter) % len(standbys)]

    def list_usable(self, fingerprint: str, excluded: PipelineView | None) -> list[PipelineView]:
        return [view for view in self.views.values() if view is not excluded and view.is_usable(fingerprint)]

    def _compute_cost(self, view: PipelineView, position_count: int, cached_share: float) -> float:
        # The random term keeps entry nodes with equal views from all choosing one pipeline.
        spread_factor = 1 + SPREAD_WEIGHT * (view.sequence_count + self._random.random())
        prefill_cost = PREFILL_WEIGHT * view.estimate_prefill_time(position_count) ** 2
        token_time_s = self.estimate_token_time(view, 1) * max(1.0, SLOWDOWN_NOISE / view.status.slowdown)
        return (token_time_s * spread_factor + prefill_cost) * (1 - AFFINITY_WEIGHT * cached_share)
