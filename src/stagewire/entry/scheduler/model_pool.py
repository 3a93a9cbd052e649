"""The state that policies read: each model's pipelines and totals, and what all models share on this entry node."""

import itertools
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from operator import add, sub
from random import Random
from typing import NamedTuple, TypeVar, cast

from stagewire.actor import ActorAddress
from stagewire.config import ComputeConfig, EntryConfig
from stagewire.entry.scheduler.backpressure import Backpressure
from stagewire.entry.scheduler.locations import LocationIndex
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import (
    CHECK_INTERVAL_S,
    MIN_SLOT_TOKENS,
    MIN_UNMEASURED_BLOCKING_COST,
    MIN_UNMEASURED_COST,
    RECOVERY_TIME_S,
    RETIREMENT_TIME_S,
    SAMPLE_SIZE,
)
from stagewire.entry.scheduler.view_index import ViewIndex
from stagewire.entry.tenancy.fair_share import UsageTable
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.cost import PipelineCost
from stagewire.pipeline.messages import TOKEN_SLOT_S, Location, PipelineStatus, StatusIntervals, can_admit_blocks
from stagewire.pipeline.priority import Priority

T = TypeVar("T")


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
    index: ViewIndex[PipelineView] = field(default_factory=ViewIndex)
    intervals: StatusIntervals = field(default_factory=StatusIntervals)  # That it requests from every pipeline.
    rank: tuple[int, int] = (0, 1)  # Its index among the live entry nodes of its site, and their number.
    backpressure: Backpressure = field(default_factory=Backpressure)
    first_view_at: float = math.inf
    _prefers_slots: bool = False

    @property
    def is_starved(self) -> bool:
        return self.backpressure.is_starved

    def set_rank(self, index: int, count: int) -> None:
        if (index, count) != self.rank:
            self.rank = index, count
            self.index.record_state_change()

    def record_token_rate(self, tokens_per_s: float) -> None:
        """The lower threshold for the end keeps the preference from oscillating."""
        self._prefers_slots = tokens_per_s * TOKEN_SLOT_S * (2 if self._prefers_slots else 1) >= MIN_SLOT_TOKENS

    def record_tick(self, elapsed_s: float, late_s: float, iteration_s: float) -> None:
        self.backpressure.record_tick(elapsed_s, late_s, iteration_s)
        self.index.record_lateness(late_s)
        # The pipelines without attempts of this node share `SAMPLE_SIZE` statuses for each tick.
        other_s = CHECK_INTERVAL_S * len(self.views) / SAMPLE_SIZE if len(self.views) > SAMPLE_SIZE else 0.0
        self.intervals = StatusIntervals(
            self.backpressure.interval_s, other_s + self.backpressure.interval_s, self._prefers_slots
        )


class QueueRefusal(NamedTuple):
    refused_at: float = -math.inf
    position_count: int = 0  # Of the prompt, without its cached prefix.


class StreamTotals(NamedTuple):
    other_counts: tuple[int, ...]  # For each class, the other entry nodes' streams of that class and the higher ones.
    limit: int


_NO_STREAMS = StreamTotals((0,) * len(Priority), 0)


@dataclass(eq=False)
class ModelPool:
    """Everything that belongs to one fingerprint. A request runs only in the pool that accepted it."""

    fingerprint: str
    node: NodeState
    locations: LocationIndex
    outage_costs: OutageCostTable
    usage: UsageTable
    views: Sequence[PipelineView] = ()  # Of all its pipelines. No path that runs for each request or tick scans them.
    peak_ratio: float = 1.0  # Of the usable pipelines within `RECOVERY_TIME_S` to the present ones.
    refused_at: float = -math.inf  # The last prompt of a class above batch.
    interactive_refusal: QueueRefusal = field(default_factory=QueueRefusal)  # The last for a full queue.
    _peak_count: int = 0
    _peak_at: float = -math.inf
    _by_location: dict[Location, PipelineView] = field(default_factory=dict)
    _home: dict[PipelineView, None] = field(default_factory=dict)
    _home_version: int = -1
    _cache: dict[Hashable, object] = field(default_factory=dict)
    _cache_version: int = -1
    _summed_views: Sequence[PipelineView] = ()
    _terms: dict[PipelineView, StreamTotals] = field(default_factory=dict)  # Of `_totals`.
    _totals: StreamTotals = _NO_STREAMS

    @property
    def version(self) -> int:
        """It changes with the wiring of any pipeline, and with `list_usable`."""
        return self.node.index.version

    def update_views(self) -> None:
        self.views = [view for view in self.node.views.values() if view.wiring.fingerprint == self.fingerprint]
        self._by_location = {view.location: view for view in self.views}
        self.node.index.record_state_change()

    def get_view(self, location: Location) -> PipelineView | None:
        return self._by_location.get(location)

    def list_located(self, locations: Iterable[Location]) -> list[PipelineView]:
        return [view for location in locations if (view := self._by_location.get(location))]

    def get_cached(self, key: Hashable, compute_value: Callable[[], T]) -> T:
        """The caller must not change the result, which is shared until `version` changes."""
        if self._cache_version != self.version:
            self._cache, self._cache_version = {}, self.version
        if key not in self._cache:
            self._cache[key] = compute_value()
        return cast(T, self._cache[key])

    def list_usable(self, sampling_fields: frozenset[str] = frozenset()) -> list[PipelineView]:
        """The result is shared, as that of `get_cached`."""

        def select_views() -> list[PipelineView]:
            if not sampling_fields:
                return [view for view in self.views if not view.is_unresponsive and view.accepts(sampling_fields)]
            views = [view for view in self.list_usable() if view.accepts(sampling_fields)]
            return self.list_usable() if len(views) == len(self.list_usable()) else views

        return self.get_cached(sampling_fields, select_views)

    def get_home_views(self) -> Collection[PipelineView]:
        """Return the pipelines that this node prefers, so that its attempts share few subscriptions.

        The entry nodes of a site cover its pipelines with overlapping ranges, so equal traffic loads them equally.
        """
        if self._home_version != self.version:
            views = [view for view in self.views if view.accepts(frozenset())]
            if len(views) > SAMPLE_SIZE:
                views = [view for view in views if view.wiring.site == self.node.site] or views
                views.sort(key=lambda view: view.status.pipeline)
                index, count = self.node.rank
                share_count = min(count, max(2, math.ceil(SAMPLE_SIZE * count / len(views))))
                views = (2 * views)[index * len(views) // count : (index + share_count) * len(views) // count]
            self._home, self._home_version = dict.fromkeys(views), self.version
        return self._home

    def sample_views(self, views: list[PipelineView], locations: Iterable[Location]) -> list[PipelineView]:
        """Return those of `views` that are at one of `locations`, and `SAMPLE_SIZE` more.

        Half are home pipelines. The others have a recent status: this node uses them, or they have just reported.
        """
        if len(views) <= SAMPLE_SIZE:
            return views
        index, members, sample = self.node.index, set(views), list[PipelineView]()
        for group, size in ((self.get_home_views(), SAMPLE_SIZE // 2), (index.used, 3 * SAMPLE_SIZE // 4)):
            candidates = [view for view in group if view in members and view not in sample]
            sample += self.node.random.sample(candidates, min(len(candidates), size - len(sample)))
        others = (view for view in itertools.chain(reversed(index.unused), index.used) if view in members)
        sample += list(itertools.islice((view for view in others if view not in sample), SAMPLE_SIZE - len(sample)))
        return list(dict.fromkeys((*filter(members.__contains__, self.list_located(locations)), *sample)))

    def record_refusal(self, priority: Priority, position_count: int, now: float, *, is_queue_full: bool) -> None:
        if priority is not Priority.BATCH:
            self.refused_at = now
        if priority is Priority.INTERACTIVE and is_queue_full:
            self.interactive_refusal = QueueRefusal(now, position_count)

    def update_peak(self, now: float) -> None:
        count = len(self.list_usable())
        if count >= self._peak_count or now - self._peak_at > RECOVERY_TIME_S:
            self._peak_count, self._peak_at = count, now
        self.peak_ratio = self._peak_count / count if count else 1.0

    def sample_recent_views(self) -> list[PipelineView]:
        """Return up to `SAMPLE_SIZE` usable pipelines that are typical of all, and whose statuses are recent."""
        if len(views := self.list_usable()) <= SAMPLE_SIZE:
            return views
        index, members = self.node.index, self.get_cached("usable_set", lambda: set(views))
        used = [view for view in index.used if view in members]
        sample = self.node.random.sample(used, round(SAMPLE_SIZE * len(used) / len(views)))
        return sample + list(
            itertools.islice(filter(members.__contains__, reversed(index.unused)), SAMPLE_SIZE - len(sample))
        )

    def sum_streams(self, views: Sequence[PipelineView]) -> StreamTotals:
        """If `views` is the same object as in the last call, only the pipelines with a new status are read."""
        changed = self.node.index.pop_changed(self.fingerprint)
        if views is not self._summed_views:
            self._summed_views, self._totals, changed = views, _NO_STREAMS, views
            self._terms = dict.fromkeys(views, self._totals)
        counts, limit = self._totals
        for view in filter(self._terms.__contains__, changed):
            new = StreamTotals(
                tuple(map(view.status.count_other_sequences, Priority)), view.get_stream_limit(self.node.config)
            )
            old, self._terms[view] = self._terms[view], new
            if new != old:
                counts = tuple(map(sub, map(add, counts, new.other_counts), old.other_counts))
                limit += new.limit - old.limit
        self._totals = StreamTotals(counts, limit)
        return self._totals
