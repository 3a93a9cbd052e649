"""How full the cluster is: the work that callers ask for, over the work that the ready pipelines can do.

A pipeline's capacity is its throughput at admission's stream limit, by its measured costs. The busy time of its
devices would be no measure, because small micro-batches and drafts fill them at any load.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from statistics import fmean
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from stagewire.config import EntryConfig
from stagewire.entry.demand import WINDOW_S, DemandMeter, RefusalSample, Work, estimate_refused_rate, sum_work
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.pipeline.cost import remove_queueing
from stagewire.pipeline.messages import count_admissible_blocks
from stagewire.transport.interface import NodeId

TARGET_UTILIZATION = 0.8  # Above it, random arrivals queue, and a lost pipeline leaves too little.
MAX_PLANNED_SLOWDOWN = 2.0  # `pipelines_needed` keeps the token time within this multiple of an idle pipeline's.

Bottleneck = Literal["tokens", "prompts", "kv_memory"]


class Demand(msgspec.Struct, array_like=True):
    served: Work = msgspec.field(default_factory=Work)  # For each second.
    refusals: RefusalSample = {}

    def scale_work(self, factor: float) -> "Demand":
        refusals = {key: work and sum_work([work], factor) for key, work in self.refusals.items()}
        return Demand(sum_work([self.served], factor), refusals)


class LoadView(msgspec.Struct):
    utilization: float | None = None  # 1 is the capacity. Refused prompts count. None without a ready pipeline.
    pipelines_needed: int = 1
    bottleneck: Bottleneck | None = None  # The largest part of `utilization`.
    token_time_s: float | None = None  # The mean that the streams' counts cause, without prompts and faults.
    slowdown: float = 1.0  # `token_time_s` over that on idle pipelines.
    queue_s: float = 0.0  # The longest time for which a prompt that is behind others has waited.
    target_utilization: float = TARGET_UTILIZATION


class DemandSampler:
    def __init__(self, meter: DemandMeter) -> None:
        self._meter = meter
        self._samples: deque[tuple[float, Work]] = deque()

    def measure_demand(self, token_count: int, now: float) -> Demand:
        """`token_count` is the total that this node has received."""
        samples, total = self._samples, replace(self._meter.accepted, token_count=token_count)
        samples.append((now, total))
        while len(samples) > 1 and samples[1][0] <= now - WINDOW_S:
            samples.popleft()
        start_time, start_total = samples[0]
        rate = sum_work([total, sum_work([start_total], -1)], 1 / max(now - start_time, WINDOW_S))
        return Demand(rate, self._meter.sample_refusals())


class _Sample(NamedTuple):
    time: float
    tokens_per_s: float  # The capacity of the mean pipeline.
    positions_per_s: float
    stream_count: float  # In full pipelines, as is the next one.
    memory_count: float


class LoadEstimator:
    """Capacity is averaged over the window of the demand, or every brief stall would look like an overload."""

    def __init__(self, config: EntryConfig) -> None:
        self.view = LoadView()
        self._config = config
        self._samples: deque[_Sample] = deque()
        self._latest_demands: dict[NodeId, tuple[float, Demand]] = {}  # With the last time that each was current.

    def update_view(self, reports: Mapping[NodeId, Demand], views: Sequence[PipelineView], now: float) -> None:
        """`reports` has one element for each entry node that answers, and `views` one for each ready pipeline."""
        demands = self._collect_demands(reports, now)
        served = sum_work(item.served for item in demands)
        refused = estimate_refused_rate([item.refusals for item in demands])
        if not views:  # An autoscaler must not scale in during an outage.
            self.view = LoadView(pipelines_needed=self.view.pipelines_needed)
            return
        self._record_sample(views, sum_work([served, refused]), now)
        mean = _Sample(*map(fmean, zip(*self._samples, strict=True)))
        # Each count is in fully loaded pipelines.
        token_count, prompt_count = served.token_count / mean.tokens_per_s, served.position_count / mean.positions_per_s
        refused_count = refused.token_count / mean.tokens_per_s + refused.position_count / mean.positions_per_s
        work_count = token_count + prompt_count
        # Streams that shared cores or links slow down reach their limit with less work than the costs predict.
        used_count = max(work_count, mean.stream_count, mean.memory_count)
        # If memory or streams limit the cluster, refused requests need as much more of them.
        offered_count = used_count + refused_count * (used_count / work_count if work_count else 1.0)
        load = self.view = LoadView(offered_count / len(views), max(1, math.ceil(offered_count / TARGET_UTILIZATION)))
        if used_count:
            is_memory_bound = mean.memory_count == used_count
            load.bottleneck = "kv_memory" if is_memory_bound else "prompts" if prompt_count > token_count else "tokens"
        _add_delays(load, views)

    def _collect_demands(self, reports: Mapping[NodeId, Demand], now: float) -> list[Demand]:
        """A lost entry node's demand counts for the part of the window that precedes its last report."""
        latest = self._latest_demands | {node_id: (now, demand) for node_id, demand in reports.items()}
        self._latest_demands = {node_id: item for node_id, item in latest.items() if now - item[0] < WINDOW_S}
        lost = (item for node_id, item in self._latest_demands.items() if node_id not in reports)
        return [*(demand.scale_work(1 - (now - time) / WINDOW_S) for time, demand in lost), *reports.values()]

    def _record_sample(self, views: Sequence[PipelineView], offered: Work, now: float) -> None:
        context_count = offered.context_count / (offered.position_count or 1)
        limits = [(view, view.get_stream_limit(self._config)) for view in views]
        sample = _Sample(
            now,
            fmean(limit / view.predict_token_time(limit) for view, limit in limits),
            fmean(1 / view.status.cost.predict_position_time(0, context_count) for view in views),
            sum(min(1.0, view.sequence_count / limit) for view, limit in limits),
            sum(map(_measure_memory_share, views)),
        )
        self._samples.append(sample)
        while self._samples[0].time <= now - WINDOW_S:
            self._samples.popleft()


def _add_delays(load: LoadView, views: Sequence[PipelineView]) -> None:
    """Clients that wait for each answer ask for no more than the capacity. Only their slowdown shows what they need."""
    prefills = (item for view in views for item in view.status.prefills)
    load.queue_s = max((item.waited_s for item in prefills if item.preceding_count), default=0.0)
    counts = [
        (remove_queueing(view.status.cost), max(0, view.sequence_count - len(view.status.prefills))) for view in views
    ]
    if stream_count := sum(count for _, count in counts):
        load.token_time_s = sum(count * cost.plan_decode(count)[1] for cost, count in counts) / stream_count
        idle_s = sum(count * cost.predict_round_trip() for cost, count in counts) / stream_count
        load.slowdown = load.token_time_s / idle_s
    if load.slowdown > MAX_PLANNED_SLOWDOWN:
        load.pipelines_needed = max(load.pipelines_needed, math.ceil(len(views) * load.slowdown / MAX_PLANNED_SLOWDOWN))


def _measure_memory_share(view: PipelineView) -> float:
    cost = view.status.cost
    if (reserved_count := cost.kv_capacity - view.status.free_block_count) <= 0 or not view.sequence_count:
        return 0.0
    return min(1.0, reserved_count / count_admissible_blocks(cost, reserved_count // view.sequence_count))
