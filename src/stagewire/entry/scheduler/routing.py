"""When a request would get its next token on each pipeline. Admission, hedges and moves all ask here (S3)."""

import math
from operator import attrgetter
from typing import NamedTuple

from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import (
    GUEST_STREAM_COUNT,
    HORIZON_TOKENS,
    LONG_WAIT_S,
    MAX_HOME_SLOWDOWN,
    MAX_SHARED_OWN_TIME_S,
    PREFERRED_WAIT_FACTOR,
    REMOTE_COST_FACTOR,
)
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, SETUP_ROUND_TRIPS
from stagewire.pipeline.messages import (
    MAX_QUEUE_TIME_S,
    MAX_STALL_FACTOR,
    MAX_TOKEN_WAIT_S,
    PROMISED_WAIT_S,
    Prefill,
    compute_queue_offset,
)
from stagewire.pipeline.priority import Priority


class Estimate(NamedTuple):
    queue_s: float  # For the inputs that precede it, and for KV capacity.
    service_s: float  # For the request's own fetch, replay and pass.
    imposed_s: float  # The sum of its delays to the inputs that it overtakes.
    slack_s: float  # What those inputs could wait in addition, and still be in time.
    position_time_s: float

    @property
    def total_s(self) -> float:
        return self.queue_s + self.service_s


class SharedLoad(NamedTuple):
    """What an input of `input_count` positions would meet, if the busy pipelines shared one resource equally."""

    input_count: int
    cluster_count: int  # The other positions that finish with the input, on all pipelines.
    cluster_rate: float  # In positions per second.
    busy_count: int  # Pipelines with an unfinished input.
    priority: Priority  # Of the input. Those of lower classes yield to it.

    @property
    def cluster_wait_s(self) -> float:
        return self.cluster_count / self.cluster_rate

    def get_pipeline_rate(self, target: PipelineView) -> float:
        return self.cluster_rate / (self.busy_count + (not target.status.prefills))

    def estimate_pipeline_wait(self, target: PipelineView) -> float:
        """Return the time for the other positions on `target` that finish with the input, and for the input itself."""
        rate = self.get_pipeline_rate(target)
        inputs = (item for item in target.status.prefills if item.priority >= self.priority)
        target_count = sum(min(item.position_count, self.input_count) for item in inputs)
        return target_count / rate + min(self.input_count / rate, MAX_SHARED_OWN_TIME_S)


def estimate_next_token(
    view: PipelineView, stream: Stream, now: float, attempt: Attempt | None = None, stored_count: int | None = None
) -> Estimate:
    """`attempt` is the request's attempt on `view`, if it has one. `stored_count` replaces that of `stream`."""
    stored_count = stream.get_stored_count(view) if stored_count is None else stored_count
    status, cost, own_count = view.status, view.status.cost, stream.position_count - stored_count
    priority = stream.priority
    stream_count = max(0, view.count_sequences(priority) - sum(item.priority >= priority for item in status.prefills))
    position_time_s = cost.estimate_position_time(stream_count, stream.position_count / 2)
    offset_s = compute_queue_offset(own_count * position_time_s, stream.is_replay, stream.was_interrupted, priority)
    due_in_s = stream.due_at + offset_s - view.received_at
    restore_s = _estimate_restore(view, stream, stored_count, position_time_s)
    has_capacity = stream.count_new_blocks(view) <= stream.count_free_blocks(view) or not view.sequence_count
    if own := attempt and attempt.prefill:
        due_in_s, has_capacity = own.due_in_s, not own.is_waiting_for_kv
        restore_s = own.fetch_s or restore_s
        if own.is_opened:
            own_count, restore_s = own.position_count, 0.0
    own_s, queue_s, finish_s, imposed_s, slack_s = own_count * position_time_s, 0.0, 0.0, 0.0, math.inf
    for prefill in sorted(status.prefills, key=attrgetter("due_in_s")):
        if attempt and prefill.attempt_id == attempt.running_id:
            continue
        finish_s += (prefill.position_count - prefill.deferred_count) * position_time_s
        if prefill.deferred_count and not prefill.is_detached:
            backlog_s = view.backlog_count * position_time_s
            slack_s = min(slack_s, _get_remaining_wait(prefill, position_time_s) - backlog_s - own_s)
        if prefill.due_in_s <= due_in_s:
            queue_s = finish_s
        elif not prefill.is_detached:
            imposed_s += own_s
            if prefill.is_replay and stream.is_reserving and prefill.priority is not Priority.BATCH:
                slack_s = min(slack_s, -finish_s)  # A late replay yields only to requests that cannot be refused.
            elif (
                prefill.is_replay or not stream.is_replay
            ):  # A replay delays the prompts of whichever pipeline runs it.
                slack_s = min(slack_s, _get_remaining_wait(prefill, position_time_s) - finish_s - own_s)
    # The last chunk of a long input, or all of a short one, passes the stages one after another.
    last_count = min(own_count, BLOCK_POSITIONS)
    pass_s = cost.predict_round_trip(0, last_count) - last_count * position_time_s
    queue_s += 0.0 if has_capacity else MAX_QUEUE_TIME_S
    return Estimate(queue_s, restore_s + own_s + pass_s, imposed_s, slack_s, position_time_s)


def measure_shared_load(stream: Stream, assumed_rate: float, now: float) -> SharedLoad:
    """Pipelines may share cores or links, which none of them can measure while it is idle.

    So together they count as no faster than they have recently been, or than `assumed_rate`, of one unmeasured link.
    """
    index, max_count, priority = stream.pool.node.index, stream.uncached_count, stream.priority
    # An input that has started counts whole, because under a steady load another like it takes its share afterwards.
    inputs = (prefill for view in index.busy for prefill in view.status.prefills if prefill.priority >= priority)
    cluster_count = sum(min(max(item.total_count, item.position_count), max_count) for item in inputs)
    return SharedLoad(
        max_count, cluster_count, max(index.get_prefill_rate(now), assumed_rate), len(index.busy), priority
    )


def compute_allowed_wait(own_s: float) -> float:
    """An input that would be in time alone gives at most half of its margin to those that overtake it."""
    limit_s = (own_s + PROMISED_WAIT_S) / 2 if own_s < PROMISED_WAIT_S else math.inf
    return max(MAX_TOKEN_WAIT_S, min(MAX_STALL_FACTOR * own_s, limit_s))


def _get_remaining_wait(prefill: Prefill, position_time_s: float) -> float:
    return compute_allowed_wait(prefill.total_count * position_time_s) - prefill.waited_s


def _estimate_restore(view: PipelineView, stream: Stream, stored_count: int, position_time_s: float) -> float:
    """Return the time for the cheaper of fetching and replaying the stored positions that `view` lacks."""
    is_complete = stream.locations.get(view.location)
    if is_complete or not stored_count:
        return 0.0
    cost, missing_share = view.status.cost, 1 if is_complete is None else 1 / 2
    # A fetch lasts as long as that of its slowest stage, so a site that has only part of the blocks shortens none.
    holders = stream.pool.list_located(stream.locations)
    complete = [holder for holder in holders if holder.is_responsive and stream.locations[holder.location]]
    sites = {holder.wiring.site for holder in complete or holders}
    # The ring's own links say nothing about a link from another site.
    slowdown = 1.0
    if sites and view.wiring.site not in sites and cost.slowest_link_s:
        slowdown = max(slowdown, 1 / (cost.get_assumed_rate() * cost.slowest_link_s))
    # A fetch may need new connections, and its messages wait for busy stages as a token does.
    fetch_s = stored_count * cost.row_copy_s * slowdown + SETUP_ROUND_TRIPS * cost.predict_round_trip()
    return missing_share * min(fetch_s, stored_count * position_time_s)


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
    horizon = 1 if stream.token_ids else min(HORIZON_TOKENS, stream.record.sampling.max_tokens)
    home, locations = stream.pool.get_home_views(), [*stream.locations, stream.preferred_location or ()]
    for view in stream.pool.sample_views(views, locations):
        estimate = estimate_next_token(view, stream, now)
        count = _weigh_sequences(view, stream.priority)
        count += 0 if view in home or view.location in locations else _count_guest_streams(view)
        token_s = _sum_token_times(view, count + 1) - _sum_token_times(view, count)
        # The random term keeps entry nodes with equal views from all choosing one pipeline.
        noise_s = random.random() * view.status.cost.predict_occupancy(1)
        wait_s = estimate.total_s * (PREFERRED_WAIT_FACTOR if view.location == stream.preferred_location else 1.0)
        wait_s *= 1.0 if stream.token_ids else max(1.0, wait_s / LONG_WAIT_S)
        routes.append(Route(view, estimate, wait_s + estimate.imposed_s + horizon * token_s + noise_s))
    routes = _add_site_costs(stream, routes)
    return sorted(routes, key=lambda route: (stream.history.count_failures(route.view), route.cost_s))


def _count_guest_streams(view: PipelineView) -> float:
    """Return the streams by which a home pipeline may exceed `view`: as many as leave the token time nearly equal."""
    max_s = MAX_HOME_SLOWDOWN * view.next_token_time_s
    counts = range(GUEST_STREAM_COUNT, 0, -1)
    return next((count for count in counts if view.predict_token_time(view.sequence_count + 1 + count) <= max_s), 1 / 2)


def _add_site_costs(stream: Stream, routes: list[Route]) -> list[Route]:
    """A request at another site breaks when either site is lost or cut off, and its tokens cross the long link.

    It follows its KV blocks there for free, if they cover most of it and no pipeline of its own site has them.
    """
    site = stream.pool.node.site
    if all(route.view.wiring.site != site for route in routes):
        return routes
    holders = [route.view for route in routes if stream.locations.get(route.view.location)]
    if stream.stored_count < stream.uncached_count or any(view.wiring.site == site for view in holders):
        holders = []
    return [
        route
        if route.view.wiring.site == site or route.view in holders
        else route._replace(cost_s=REMOTE_COST_FACTOR * route.cost_s + NOTICEABLE_DELAY_S)
        for route in routes
    ]


def select_pipeline(stream: Stream, views: list[PipelineView], now: float) -> PipelineView | None:
    return next((route.view for route in rank_pipelines(stream, views, now)), None)


def _weigh_sequences(view: PipelineView, priority: Priority) -> float:
    """The attempts of lower classes yield, so all of them together count as less than one."""
    lower_count = view.sequence_count - (count := view.count_sequences(priority))
    return count + lower_count / (lower_count + max(1, view.status.cost.stage_count))


def _sum_token_times(view: PipelineView, stream_count: float) -> float:
    """Unlike the true token time, this one rises with every stream, so load spreads before a pipeline is saturated."""
    cost = view.status.cost
    load_s = stream_count * max(cost.slowest.token_s, cost.slowest_link_s)
    return stream_count * math.hypot(view.predict_token_time(1), load_s)
