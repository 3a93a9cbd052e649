"""Chooses the pipeline for an attempt, and the standby for its KV copies."""

from random import Random

from stagewire.actor import ActorAddress
from stagewire.config import Config
from stagewire.entry.generation import Generation
from stagewire.entry.pipeline_view import PipelineView
from stagewire.entry.prefix_index import PrefixIndex, hash_prefixes
from stagewire.pipeline.sequencer import MAX_RUNNING_ATTEMPTS
from stagewire.pipeline.timing import predict_token_time

MAX_TOKEN_TIME_S = 0.165  # By default a pipeline admits streams until the predicted token time reaches this value.
STANDBY_COUNT = 5  # The streams of one pipeline are spread over this many others.
STANDBY_LOAD_MARGIN = 3  # A standby whose stream count exceeds the mean of those by more is skipped.
SPREAD_WEIGHT = 0.02  # Cost of each stream on a pipeline, so that load spreads before token times differ.
AFFINITY_WEIGHT = 0.2  # Discount for a pipeline that has the whole prompt cached.
SLOWDOWN_NOISE = 1.5  # Link latency and prefill alone cause slowdowns up to this value, so routing ignores them.
PREFILL_WEIGHT = 0.004  # For the squared seconds until the first token: 5 s cost as much as 100 ms on every token.
REPLAY_WINDOW_POSITIONS = 1024  # For one entry node on one pipeline. More than a pipeline has in flight.
REPLAY_WINDOW_ATTEMPTS = 16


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

    def choose_pipeline(self, generation: Generation, *, is_replay: bool) -> PipelineView | None:
        """Return the usable pipeline with the lowest expected token time, other than the current attempt's.

        A replay needs room in a fast pipeline's window. Otherwise the first pipeline to recover from an outage would
        receive every stream of the cluster.
        """
        candidates = self._list_usable(
            generation.spec.fingerprint, generation.attempt.view if generation.attempt else None
        )
        if is_replay and candidates:
            best_s = min(self.estimate_token_time(view, 1) for view in candidates)
            candidates = [
                view
                for view in candidates
                if _has_replay_room(view) and not self.is_much_slower(self.estimate_token_time(view, 1), best_s)
            ]
        if not candidates:
            return None
        hashes = hash_prefixes(generation.cache_namespace, generation.packed_prompt)
        cached_pipeline, cached_share = self._prefixes.find_pipeline(hashes)

        def compute_cost(view: PipelineView) -> float:
            # The random term keeps entry nodes with equal views from all choosing one pipeline.
            spread_factor = 1 + SPREAD_WEIGHT * (view.sequence_count + self._random.random())
            discount = AFFINITY_WEIGHT * cached_share if view.status.pipeline == cached_pipeline else 0.0
            prefill_cost = PREFILL_WEIGHT * view.estimate_prefill_time(len(generation.spec.prompt_ids)) ** 2
            token_time_s = self.estimate_token_time(view, 1) * max(1.0, SLOWDOWN_NOISE / view.status.slowdown)
            return (token_time_s * spread_factor + prefill_cost) * (1 - discount)

        chosen = min(candidates, key=compute_cost)
        self._prefixes.record_pipeline(hashes, chosen.status.pipeline)
        return chosen

    def choose_standby(self, primary: PipelineView) -> PipelineView | None:
        """Rotate among the fast pipelines that follow `primary` by number, those at another site first.

        A fixed set keeps the connections of each stage bounded, whatever the size of the cluster.
        """
        lap_times = {
            view: view.status.slowdown * predict_token_time(self._config, 1, view.status.ring_time_s)
            for view in self._list_usable(primary.wiring.fingerprint, primary)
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

    def _list_usable(self, fingerprint: str, excluded: PipelineView | None) -> list[PipelineView]:
        return [view for view in self.views.values() if view is not excluded and view.is_usable(fingerprint)]


def _has_replay_room(view: PipelineView) -> bool:
    sizes = view.replay_sizes.values()
    return len(sizes) < REPLAY_WINDOW_ATTEMPTS and sum(sizes) < REPLAY_WINDOW_POSITIONS
