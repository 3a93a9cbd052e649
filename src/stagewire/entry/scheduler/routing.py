"""Chooses the pipeline for an attempt (S3)."""

import math
from typing import NamedTuple

from stagewire.entry.scheduler.estimate import Estimate, estimate_next_token
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import HORIZON_TOKENS, LONG_WAIT_S, SAMPLE_SIZE
from stagewire.entry.scheduler.stream import Stream
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S


def is_much_slower(time_s: float, other_time_s: float) -> bool:
    """A move costs a pause and a copy, and estimates are noisy, so a smaller gain does not justify one."""
    return time_s > 2 * other_time_s + NOTICEABLE_DELAY_S / 2


class Route(NamedTuple):
    view: PipelineView
    estimate: Estimate
    cost_s: float


def rank_pipelines(stream: Stream, views: list[PipelineView], now: float) -> list[Route]:
    """Order `views` by the delays of this request, and those that it causes to the other requests there."""
    random, routes = stream.pool.node.random, []
    if len(views) > SAMPLE_SIZE:
        sample = random.sample(views, SAMPLE_SIZE)
        views = [view for view in views if view.location in stream.locations or view in sample]
    horizon = 1 if stream.token_ids else min(HORIZON_TOKENS, stream.record.sampling.max_tokens)
    for view in views:
        estimate, count = estimate_next_token(view, stream, now), view.sequence_count
        token_s = _sum_token_times(view, count + 1) - _sum_token_times(view, count)
        # The random term keeps entry nodes with equal views from all choosing one pipeline.
        noise_s = random.random() * view.status.cost.predict_occupancy(1)
        wait_s = estimate.total_s * (1.0 if stream.token_ids else max(1.0, estimate.total_s / LONG_WAIT_S))
        routes.append(Route(view, estimate, wait_s + estimate.imposed_s + horizon * token_s + noise_s))
    return sorted(routes, key=lambda route: (stream.count_failures(route.view), route.cost_s))


def select_pipeline(stream: Stream, views: list[PipelineView], now: float) -> PipelineView | None:
    return next((route.view for route in rank_pipelines(stream, views, now)), None)


def _sum_token_times(view: PipelineView, stream_count: int) -> float:
    """Unlike the true token time, this one rises with every stream, so load spreads before a pipeline is saturated."""
    cost = view.status.cost
    load_s = stream_count * max(cost.slowest.token_s, cost.slowest_link_s)
    return stream_count * math.hypot(view.predict_token_time(1), load_s)
