"""Decides on a new request: the first of `RULES` that applies refuses it, makes it wait or admits it (S3)."""

import heapq
import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from operator import attrgetter, itemgetter
from typing import NamedTuple

from stagewire.entry.errors import OutageError, OverloadedError
from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.routing import (
    Estimate,
    Route,
    SharedLoad,
    compute_allowed_wait,
    estimate_next_token,
    measure_shared_load,
    rank_pipelines,
)
from stagewire.entry.scheduler.stream import Stream
from stagewire.pipeline.messages import (
    MAX_QUEUE_TIME_S,
    MAX_RUNNING_ATTEMPTS,
    MAX_TOKEN_WAIT_S,
    PROMISED_WAIT_S,
    AdmissionLimits,
    can_admit_blocks,
)
from stagewire.pipeline.priority import BATCH_MEMORY_FRACTION, Priority


class Admit(NamedTuple):
    view: PipelineView | None = None  # None during an outage.
    limits: AdmissionLimits | None = None
    min_stored_count: float = 0  # The prompt is in time only if the stages confirm this many cached positions.


class Wait(NamedTuple):
    delay_s: float


class Refuse(NamedTuple):
    reason: str
    retry_after_s: float = 1.0


class RefuseForQueue(Refuse):
    """The pipelines have too many prompts already."""


def create_refusal(reason: str, retry_after_s: float = 1.0, *, is_outage: bool = False) -> OverloadedError:
    return (OutageError if is_outage else OverloadedError)("overloaded", reason, max(1.0, retry_after_s))


@dataclass
class Arrival:
    """A new request at one moment. The usage tables do not include it."""

    stream: Stream
    views: list[PipelineView]  # Those that could run it.
    accepted: Iterable[Stream]  # On this entry node.
    entry_count: int
    remote_count: int  # Waiting positions on the other entry nodes, as far as they are known.
    now: float

    @property
    def waited_s(self) -> float:
        return self.now - self.stream.waiting_since

    @property
    def remaining_s(self) -> float:
        return self.stream.admission_deadline - self.now

    @cached_property
    def shared_load(self) -> SharedLoad:
        return measure_shared_load(self.stream, self.views[0].status.cost.get_assumed_rate(), self.now)

    def estimate_shared_wait(self, view: PipelineView) -> float:
        """Return the prompt's wait on `view` at the rate that recently finished work confirms."""
        # A starved node learns late what the others admit. It keeps a margin, which grows with the prompt's wait.
        margin_s = MAX_QUEUE_TIME_S / 4 + self.waited_s if self.stream.pool.node.is_starved else 0.0
        return max(self.shared_load.cluster_wait_s + margin_s, self.shared_load.estimate_pipeline_wait(view))

    def count_free_positions(self, view: PipelineView) -> float:
        """Return the further backlog that `view` may have at that rate. It is negative if the prompt would be late."""
        count, cost = self.stream.uncached_count, view.status.cost
        own_s, link_s = count * cost.slowest.position_s, count * cost.slowest_link_s
        if link_s > PROMISED_WAIT_S and self._may_fill_links:
            own_s = max(own_s, link_s)
        free_s = max(MAX_QUEUE_TIME_S, 2 * own_s) - self.estimate_shared_wait(view)
        return free_s * self.shared_load.get_pipeline_rate(view)

    @cached_property
    def _may_fill_links(self) -> bool:
        """Whether the prompt is late on every pipeline's links, and most pipelines have no such prompt.

        Shared cores also slow a link, so its time counts as the prompt's own only if waiting could not help.
        """
        max_count = PROMISED_WAIT_S / max(min(view.status.cost.slowest_link_s for view in self.views), 1e-9)
        filled_count = sum(any(item.total_count > max_count for item in view.status.prefills) for view in self.views)
        return self.stream.uncached_count > max_count and filled_count < settings.MAX_FILLED_SHARE * len(self.views)

    @cached_property
    def choice(self) -> tuple[Route, float] | None:
        """The best pipeline that has the KV blocks, and its headroom: the further queue that it may have.

        A longer queue would make the prompt late, or another pipeline better by a token time. If none is in time, the
        headroom or `count_free_positions` is negative. A prompt that only a much slower pipeline could start at once is
        better refused.
        """
        choice = self._choose_route(self.views)
        if len(self.views) <= settings.SAMPLE_SIZE or (choice and self._is_feasible(*choice)):
            return choice
        # No prompt waits or is refused for the load of a sample.
        roomiest = heapq.nlargest(settings.SAMPLE_SIZE // 2, self.views, attrgetter("status.free_block_count"))
        idlest = heapq.nsmallest(settings.SAMPLE_SIZE // 2, self.views, attrgetter("backlog_count"))
        choices = choice, self._choose_route(list(dict.fromkeys(roomiest + idlest)))
        return max(filter(None, choices), key=lambda item: (self._is_feasible(*item), item[1]), default=None)

    def _is_feasible(self, route: Route, headroom_s: float) -> bool:
        return headroom_s >= 0 and self.count_free_positions(route.view) >= 0

    def _choose_route(self, views: list[PipelineView]) -> tuple[Route, float] | None:
        stream, routes = self.stream, rank_pipelines(self.stream, views, self.now)
        max_s = compute_allowed_wait(min(item.estimate.service_s for item in routes))
        headrooms = [
            (route, _compute_headroom(stream, route.view, route.estimate))
            for route in routes
            if route.estimate.service_s <= max_s
            and can_admit_blocks(
                route.view.status.cost,
                stream.count_free_blocks(route.view),
                stream.count_new_blocks(route.view),
                stream.priority,
            )
        ]
        feasible = [item for item in headrooms if self._is_feasible(*item)]
        if len(feasible) < 2:
            return max(feasible or headrooms, key=itemgetter(1), default=None)
        (best, headroom_s), (second, _), *_ = feasible
        return best, min(headroom_s, max(0.0, second.cost_s - best.cost_s) + best.view.token_time_s)


def check_class(arrival: Arrival) -> Refuse | None:
    """An accepted prompt must be in time, so the room that refusals of a higher class have made is not for it.

    Most traffic has the default class, so that yields only to a full queue, and only prompts that are no shorter do.
    """
    stream, pool = arrival.stream, arrival.stream.pool
    refused_at = pool.refused_at if stream.priority is Priority.BATCH else -math.inf
    if stream.priority is Priority.DEFAULT and stream.uncached_count >= pool.interactive_refusal.position_count:
        refused_at = pool.interactive_refusal.refused_at
    if (remaining_s := refused_at + MAX_QUEUE_TIME_S - arrival.now) > 0:
        return Refuse("the cluster is refusing prompts of a higher priority class", remaining_s)
    return None


def check_memory(arrival: Arrival) -> Refuse | None:
    record, usage = arrival.stream.record, arrival.stream.pool.node.usage
    limit = settings.MAX_PROMPT_TOKENS * (1 - settings.RESERVE_FRACTION * any(usage.get_user_usage(record)))
    limit *= BATCH_MEMORY_FRACTION if record.priority is Priority.BATCH else 1.0
    if usage.total.prompt_count and usage.total.prompt_count + len(record.prompt_ids) > limit:
        return Refuse(f"this entry node holds {usage.total.prompt_count} prompt tokens of unfinished requests")
    return None


def check_outage(arrival: Arrival) -> Admit | Refuse | None:
    """The pipeline that returns may be the slowest, and may have lost every block.

    The other entry nodes are assumed to be at least as busy as this one.
    """
    if arrival.views:
        return None
    stream, entry_count, costs = arrival.stream, arrival.entry_count, arrival.stream.pool.outage_costs
    paused = [other for other in arrival.accepted if other.pool is stream.pool and not other.is_detached]
    local_count, cost = sum(other.position_count for other in paused), costs.get_worst_cost()
    waiting_count = max(entry_count * local_count, local_count + arrival.remote_count)
    replay_s = (waiting_count + stream.position_count) * cost.position_s
    token_s = (entry_count * len(paused) + 1) * cost.token_s
    is_full = len(paused) >= (stream.pool.node.config.max_streams_per_pipeline or MAX_RUNNING_ATTEMPTS)
    if waiting_count and (is_full or replay_s > MAX_TOKEN_WAIT_S or token_s > settings.MAX_PAUSED_TOKEN_TIME_S):
        reason = f"no pipeline is ready, and the waiting requests will need {replay_s + token_s:.0f} s"
        return Refuse(reason, MAX_QUEUE_TIME_S)
    started_count = sum(other.block_count for other in paused if other.pipeline is not None)
    unstarted_count = sum(other.block_count for other in paused) - started_count
    if costs.has_blocks(costs.estimate_used_blocks(started_count, unstarted_count, entry_count), stream.block_count):
        return Admit()
    return Refuse(f"no pipeline is ready, and the waiting requests leave no {stream.block_count} free KV blocks")


class StreamLoad(NamedTuple):
    stream_count: int  # Of the new request's class and the higher ones.
    higher_count: int
    capacity: int
    reserve: int


def measure_streams(arrival: Arrival) -> StreamLoad:
    pool, priority = arrival.stream.pool, arrival.stream.record.priority
    other_counts, capacity = pool.sum_streams(arrival.views)
    if not pool.node.config.max_streams_per_pipeline:
        capacity = round(capacity * min(pool.peak_ratio, settings.MAX_RECOVERY_LOAD))
    counts = [count + sum(pool.usage.stream_counts[index:]) for index, count in enumerate((*other_counts, 0))]
    return StreamLoad(counts[priority], counts[priority + 1], capacity, round(capacity * settings.RESERVE_FRACTION))


def check_streams(arrival: Arrival) -> Refuse | None:
    """Lower classes do not count, and the callers of one class share what the higher ones leave."""
    pool, (stream_count, higher_count, capacity, reserve) = arrival.stream.pool, measure_streams(arrival)
    if not stream_count:
        return None
    if stream_count >= capacity:
        return Refuse(f"the cluster is at its limit of {capacity} streams")
    if stream_count < capacity - reserve or stream_count <= higher_count:
        return None
    shared_count = max(0, capacity - reserve - higher_count)
    shares = pool.usage.compute_shares(arrival.stream.record, stream_count - higher_count, shared_count)
    # Half of the reserve lets a key's light users in while its heavy users hold all of its share.
    if shares.key_count and shares.key_count >= shares.key_share + reserve / 2 * shares.known_fraction:
        return Refuse(f"the cluster is near its limit of {capacity} streams, and this caller uses its fair share")
    if shares.user_count and shares.user_count + 1 > shares.user_share:
        return Refuse(f"the cluster is near its limit of {capacity} streams, and this user uses their fair share")
    return None


def check_blocks(arrival: Arrival) -> Wait | Refuse | None:
    if arrival.choice:
        return None
    is_current = all(view.received_at > arrival.stream.waiting_since for view in arrival.views if view.is_subscribed)
    if is_current or arrival.waited_s >= settings.MAX_RELEASE_WAIT_S:
        return Refuse(f"no pipeline has {arrival.stream.block_count} free KV blocks for the prompt and its output")
    return Wait(settings.CHECK_INTERVAL_S / 2)


def check_queue(arrival: Arrival) -> Admit | Wait | Refuse:
    assert arrival.choice
    stream, ((view, estimate, _), headroom_s) = arrival.stream, arrival.choice
    if headroom_s < min(-arrival.remaining_s / 2, 0.0):
        reason = f"the queue is full: the prompt would wait {estimate.queue_s:.1f} s, or make earlier prompts late"
        return RefuseForQueue(reason, -headroom_s)
    if arrival.remaining_s <= 0:
        shared_s = arrival.estimate_shared_wait(view)
        return RefuseForQueue(f"at the cluster's recent rate, the prompt would wait {shared_s:.1f} s for others")
    free_count = arrival.count_free_positions(view)
    if min(free_count, headroom_s) < 0:  # Finished work may yet make room, or confirm a higher rate.
        return Wait(max(min(arrival.waited_s, arrival.remaining_s) / 2, settings.CHECK_INTERVAL_S, -headroom_s))
    min_stored_count = 0.0
    if stored_count := stream.get_stored_count(view):  # The index learns of no eviction, so only a pin is certain.
        uncached = estimate_next_token(view, stream, arrival.now, stored_count=0)
        uncached_headroom_s = _compute_headroom(stream, view, uncached)
        if uncached_headroom_s >= 0:
            headroom_s = min(headroom_s, uncached_headroom_s)
        else:
            max_missing_count = _compute_headroom(stream, view, estimate) / estimate.position_time_s
            min_stored_count = max(1, stored_count - max_missing_count)
    free_count = min(free_count, headroom_s / estimate.position_time_s)
    limits = AdmissionLimits(view.backlog_count + int(free_count), _compute_sequence_limit(arrival, view))
    return Admit(view, limits, min_stored_count)


def _compute_sequence_limit(arrival: Arrival, view: PipelineView) -> int:
    """Other entry nodes may add only this pipeline's part of the free streams, so a burst on all keeps the limit."""
    stream_count, _, capacity, reserve = measure_streams(arrival)
    free_count = capacity - stream_count - (reserve if stream_count < capacity - reserve else 0)
    return view.count_sequences(arrival.stream.priority) + max(0, free_count - 1) // len(arrival.views)


RULES = (check_class, check_memory, check_outage, check_streams, check_blocks, check_queue)


def decide_admission(arrival: Arrival) -> Admit | Wait | Refuse:
    return next(decision for rule in RULES if (decision := rule(arrival)))


def compute_postponement(stream: Stream, views: list[PipelineView]) -> float:
    """Return the time that fair queueing needs for the user's other prompts, as in VTC (arXiv 2401.00588).

    So a burst waits behind the prompts of all lighter users, although each pipeline only compares deadlines.
    """
    usage = stream.pool.usage
    if not views or not (preceding_count := usage.count_preceding_positions(stream.record)):
        return 0.0
    sample = views[:: -(-len(views) // settings.SAMPLE_SIZE)]
    rate = sum(1 / view.position_time_s for view in sample) * len(views) / len(sample)
    backlog_count = sum(
        view.backlog_count for view in stream.pool.node.index.busy if view.wiring.fingerprint == stream.pool.fingerprint
    )
    # The user's share of this entry node's waiting positions is taken as their share of the cluster's.
    scale = max(1.0, backlog_count / (usage.total.waiting_count + stream.uncached_count))
    return min(2 * preceding_count * scale / rate, MAX_TOKEN_WAIT_S)


def _compute_headroom(stream: Stream, view: PipelineView, estimate: Estimate) -> float:
    """A postponed prompt leaves room for those that will overtake it, unless its user is alone.

    The lowest class queues only enough to keep a pipeline busy, so that it stays in time if it must yield. Its wait
    for a shared prefix replaces its own work, so that comes in addition.
    """
    usage, max_target_s = stream.pool.usage, settings.MAX_FIRST_TOKEN_TARGET_S
    is_alone = usage.get_user_usage(stream.record).stream_count == usage.total.stream_count
    limit_s = MAX_QUEUE_TIME_S - (0.0 if is_alone else stream.postponement_s / 2)
    if stream.priority is Priority.BATCH:
        shared = stream.shared_prefix
        limit_s = min(limit_s, shared.position_count * estimate.position_time_s * (view.location in shared.locations))
    target_s = min(stream.pool.node.config.first_token_target_s or max_target_s, max_target_s)
    limit_s = max(min(limit_s, target_s - estimate.service_s), settings.MIN_QUEUE_SHARE * target_s)
    return min(limit_s - estimate.queue_s, estimate.slack_s)
