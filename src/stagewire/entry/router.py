"""Chooses the pipeline for an attempt."""

from random import Random

from stagewire.actor import ActorAddress
from stagewire.config import Config
from stagewire.entry.pipeline_view import PipelineView
from stagewire.pipeline.sequencer import MAX_RUNNING_ATTEMPTS
from stagewire.pipeline.timing import predict_token_time

MAX_TOKEN_TIME_S = 0.165  # By default a pipeline admits streams until the predicted token time reaches this value.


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

    def estimate_token_time(self, view: PipelineView, added_count: int = 0) -> float:
        status = view.status
        return status.slowdown * predict_token_time(self._config, view.sequence_count + added_count, status.ring_time_s)

    def choose_pipeline(self, fingerprint: str) -> PipelineView | None:
        candidates = (view for view in self.views.values() if view.can_serve(fingerprint))
        return min(candidates, key=lambda view: (view.sequence_count, self._random.random()), default=None)
