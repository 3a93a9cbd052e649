"""The state that policies read: each model's pipelines and totals, and what all models share on this entry node."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from stagewire.actor import ActorAddress
from stagewire.config import ComputeConfig, EntryConfig
from stagewire.entry.scheduler.locations import LocationIndex
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import (
    CHECK_INTERVAL_S,
    MIN_UNMEASURED_BLOCKING_COST,
    MIN_UNMEASURED_COST,
    RETIREMENT_TIME_S,
    TICK_DELAY_WEIGHT,
)
from stagewire.entry.tenancy.fair_share import UsageTable
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.cost import PipelineCost
from stagewire.pipeline.messages import PipelineStatus, can_admit_blocks


class OutageCost(NamedTuple):
    position_s: float  # Beside a full ring of streams.
    token_s: float  # That each stream adds to the token time of a saturated pipeline.


class _Measurement(NamedTuple):
    cost: PipelineCost
    reserved_count: int  # KV blocks of all entry nodes' requests.
    ready_s: float  # `OutageCostTable._ready_s` at that time.


class OutageCostTable:
    """The costs that admission assumes while no pipeline is ready: those of the slowest that may return (S3)."""

    def __init__(self, backend: ModelBackend, compute: ComputeConfig) -> None:
        link_s = 1 / PipelineCost(activation_bytes=backend.activation_bytes).get_assumed_rate()
        position_s, token_s = MIN_UNMEASURED_BLOCKING_COST if backend.is_blocking else MIN_UNMEASURED_COST
        self._unmeasured = OutageCost(
            max(position_s, link_s, compute.prefill_delay_ms / 1000),
            max(token_s, link_s, compute.delay_ms / 1000),
        )
        self._measured: dict[int, _Measurement] = {}  # By pipeline, as it was last ready. The oldest is first.
        self._ready_s = 0.0  # The total time for which a pipeline was ready.
        self._recorded_at = 0.0

    def record_status(self, status: PipelineStatus, now: float) -> None:
        self._ready_s += min(now - self._recorded_at, status.interval_s + status.ring_time_s)
        measured, self._recorded_at = self._measured, now
        reserved_count = status.cost.kv_capacity - status.free_block_count
        measured.pop(status.pipeline, None)
        measured[status.pipeline] = _Measurement(status.cost, reserved_count, self._ready_s)
        while self._ready_s - measured[oldest := next(iter(measured))].ready_s > RETIREMENT_TIME_S:
            del measured[oldest]

    def get_worst_cost(self) -> OutageCost:
        if not (costs := [item.cost for item in self._measured.values()]):
            return self._unmeasured
        return OutageCost(
            max(cost.estimate_position_time(cost.stage_count) for cost in costs),
            max(max(cost.slowest.token_s, cost.slowest_link_s) for cost in costs),
        )

    def estimate_used_blocks(self, started_count: int, unstarted_count: int, entry_count: int) -> int:
        """Return the KV blocks of the waiting requests of `entry_count` entry nodes, from the counts of this one.

        Each node is assumed to have as many, but the requests that ran have no more than the pipelines last reported.
        """
        reported_count = max(started_count, sum(item.reserved_count for item in self._measured.values()))
        return min(entry_count * started_count, reported_count) + entry_count * unstarted_count

    def has_blocks(self, used_count: int, block_count: int) -> bool:
        """Return whether each pipeline would admit a request of `block_count` KV blocks beside `used_count` others."""
        costs = (item.cost for item in self._measured.values())
        return all(can_admit_blocks(cost, cost.kv_capacity - used_count, block_count) for cost in costs)


@dataclass(eq=False)
class NodeState:
    config: EntryConfig
    site: str
    random: Random
    # Keyed by first stage, because two chains that cannot reach each other may share a number.
    views: dict[ActorAddress, PipelineView] = field(default_factory=dict)
    usage: UsageTable = field(default_factory=UsageTable)  # Of all models.
    _tick_delay_s: float = 0.0  # The recent mean time for which this node's timers waited for a core.

    @property
    def is_starved(self) -> bool:
        """Whether this node is short of CPU time, so that it reads requests and statuses late (S8)."""
        return self._tick_delay_s > CHECK_INTERVAL_S / 2

    def record_tick(self, late_s: float) -> None:
        """The cap keeps a single pause from counting as starvation."""
        self._tick_delay_s += (min(late_s, 2 * CHECK_INTERVAL_S) - self._tick_delay_s) * TICK_DELAY_WEIGHT


@dataclass(eq=False)
class ModelPool:
    """Everything that belongs to one fingerprint. A request runs only in the pool that accepted it."""

    fingerprint: str
    node: NodeState
    locations: LocationIndex
    outage_costs: OutageCostTable
    usage: UsageTable
    views: Sequence[PipelineView] = ()

    def update_views(self) -> None:
        self.views = [view for view in self.node.views.values() if view.wiring.fingerprint == self.fingerprint]

    def list_usable(self, sampling_fields: frozenset[str] = frozenset()) -> list[PipelineView]:
        return [view for view in self.views if not view.is_unresponsive and view.accepts(sampling_fields)]
