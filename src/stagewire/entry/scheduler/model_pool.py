"""The state that policies read: each model's pipelines and totals, and what all models share on this entry node."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random

from stagewire.actor import ActorAddress
from stagewire.config import EntryConfig
from stagewire.entry.scheduler.locations import LocationIndex
from stagewire.entry.scheduler.outage_cost import OutageCostTable
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import CHECK_INTERVAL_S, TICK_DELAY_WEIGHT
from stagewire.entry.tenancy.fair_share import UsageTable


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
