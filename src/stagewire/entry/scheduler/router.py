"""Chooses the pipeline for an attempt (S3)."""

import math
from random import Random
from typing import NamedTuple

from stagewire.actor import ActorAddress
from stagewire.entry.scheduler.estimate import Estimate, estimate_next_token
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.stream import Stream
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S

# A user notices one wait more than the same time spread over an answer, so only this many later tokens are priced.
HORIZON_TOKENS = 32
LONG_WAIT_S = 1.0  # A prompt's longer wait is priced by its square, so long prompts get the fast links.
SAMPLE_SIZE = 12  # As in Sparrow, a choice compares a random sample, so its cost does not grow with the cluster.


def is_much_slower(time_s: float, other_time_s: float) -> bool:
    """A move costs a pause and a copy, and estimates are noisy, so a smaller gain does not justify one."""
    return time_s > 2 * other_time_s + NOTICEABLE_DELAY_S / 2


class Candidate(NamedTuple):
    view: PipelineView
    estimate: Estimate
    cost_s: float


class Router:
    def __init__(self, random: Random) -> None:
        # Keyed by first stage, because two chains that cannot reach each other may share a number.
        self.views: dict[ActorAddress, PipelineView] = {}
        self.rotation_offset = random.getrandbits(16)  # Keeps entry nodes from choosing standbys in step.
        self.tick_delay_s = 0.0  # The recent mean time for which this node's timers waited for a core.
        self._random = random

    @property
    def is_starved(self) -> bool:
        """Whether this node is short of CPU time, so that it reads requests and statuses late (S8)."""
        return self.tick_delay_s > NOTICEABLE_DELAY_S / 2

    def list_usable(self, fingerprint: str, sampling_fields: frozenset[str] = frozenset()) -> list[PipelineView]:
        return [view for view in self.views.values() if not view.is_late and view.accepts(fingerprint, sampling_fields)]

    def list_alternatives(self, stream: Stream) -> list[PipelineView]:
        """Return the usable pipelines other than that of the stream's attempt."""
        current = stream.attempt.view if stream.attempt else None
        views = self.list_usable(stream.record.fingerprint, stream.sampling_fields)
        return [view for view in views if view is not current]

    def rank_pipelines(self, stream: Stream, views: list[PipelineView], now: float) -> list[Candidate]:
        """Order `views` by the delays of this request, and those that it causes to the other requests there."""
        if len(views) > SAMPLE_SIZE:
            sample = self._random.sample(views, SAMPLE_SIZE)
            views = [view for view in views if view.location in stream.locations or view in sample]
        horizon = 1 if stream.token_ids else min(HORIZON_TOKENS, stream.record.sampling.max_tokens)
        candidates = []
        for view in views:
            estimate, count = estimate_next_token(view, stream, now), view.sequence_count
            token_s = _sum_token_times(view, count + 1) - _sum_token_times(view, count)
            # The random term keeps entry nodes with equal views from all choosing one pipeline.
            noise_s = self._random.random() * view.status.cost.predict_occupancy(1)
            wait_s = estimate.total_s * (1.0 if stream.token_ids else max(1.0, estimate.total_s / LONG_WAIT_S))
            cost_s = wait_s + estimate.imposed_s + horizon * token_s + noise_s
            candidates.append(Candidate(view, estimate, cost_s))
        return sorted(candidates, key=lambda candidate: (stream.count_failures(candidate.view), candidate.cost_s))

    def choose_pipeline(self, stream: Stream, views: list[PipelineView], now: float) -> PipelineView | None:
        return next((candidate.view for candidate in self.rank_pipelines(stream, views, now)), None)


def _sum_token_times(view: PipelineView, stream_count: int) -> float:
    """Unlike the true token time, this one rises with every stream, so load spreads before a pipeline is saturated."""
    cost = view.status.cost
    load_s = stream_count * max(cost.slowest.token_s, cost.slowest_link_s)
    return stream_count * math.hypot(view.predict_token_time(1), load_s)
