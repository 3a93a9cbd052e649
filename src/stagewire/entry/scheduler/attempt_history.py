"""What became of a request's attempts since its last token, and whether the request itself is the cause (S6).

Output is a function of the request, so a fault that the request causes recurs at the same position. Others do not.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Self

from stagewire.entry.checkpoint import AttemptSummary
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import (
    CRASH_DETECTION_TIME_S,
    ISOLATION_CRASH_COUNT,
    MASS_LOSS_COUNT,
    MAX_CRASH_COUNT,
)
from stagewire.membership import Membership
from stagewire.membership.records import MemberStatus
from stagewire.pipeline.messages import Location, PositionRange, intersect_ranges
from stagewire.transport.interface import NodeId


class RecurringFault(NamedTuple):
    """Consecutive faults, each of which may have occurred at one of `positions`."""

    fault_count: int = 0
    positions: PositionRange = (0, 0)

    def add_fault(self, positions: PositionRange) -> "RecurringFault":
        common = intersect_ranges(self.positions, positions)
        return RecurringFault(self.fault_count + 1, common) if common else RecurringFault(1, positions)


class PipelineLoss(NamedTuple):
    location: Location
    positions: PositionRange
    lost_at: float
    pipeline: int


@dataclass(slots=True)
class AttemptHistory:
    start_position: int = -1  # Of the latest attempt.
    attempt_s: float = 0.0  # For which attempts have queued or run since then. The next start shows what remains of it.
    failures: RecurringFault = field(default_factory=RecurringFault)  # Of forward passes.
    failed_views: list[PipelineView] = field(default_factory=list)  # One for each failure since the latest progress.
    is_isolated: bool = False  # An attempt has failed, so the next one shares no forward pass.
    crashes: RecurringFault = field(default_factory=RecurringFault)
    losses: list[PipelineLoss] = field(default_factory=list)  # These may yet prove to be crashes.
    crashed_pipelines: set[int] = field(default_factory=set)
    crashed_stages: dict[NodeId, int] = field(default_factory=dict)  # The stage indexes of `crashes` since a takeover.

    @classmethod
    def from_summary(cls, summary: AttemptSummary | None, token_count: int) -> Self:
        if summary is None or summary.token_count != token_count:
            return cls()
        return cls(summary.start_position, crashes=RecurringFault(summary.crash_count, summary.crash_range))

    def create_summary(self, token_count: int) -> AttemptSummary | None:
        if self.start_position < 0 and not self.crashes.fault_count:
            return None
        return AttemptSummary(token_count, self.start_position, self.stage_crash_count, self.crashes.positions)

    def record_token(self) -> Self:
        """Return the history that follows a new token. Most tokens follow no fault, and allocate nothing."""
        if self.is_isolated or self.losses or self.crashes.fault_count or self.crashed_pipelines:
            return type(self)()
        self.start_position, self.attempt_s = -1, 0.0
        return self

    @property
    def stage_crash_count(self) -> int:
        """The most `crashes` that one stage index may have had."""
        indexes = list(self.crashed_stages.values())
        return self.crashes.fault_count - len(indexes) + max(map(indexes.count, indexes), default=0)

    @property
    def may_crash_stage(self) -> bool:
        crashes = self.crashes
        for loss in self.losses:
            crashes = crashes.add_fault(loss.positions)
        return crashes.fault_count >= ISOLATION_CRASH_COUNT

    @property
    def is_last_retry(self) -> bool:
        return self.stage_crash_count >= MAX_CRASH_COUNT - 1

    @property
    def is_suspended(self) -> bool:
        """Whether the next attempt must wait for `confirm_crashes`, because a retry is faster than a detection."""
        return bool(self.losses) and self.may_crash_stage

    def count_failures(self, view: PipelineView) -> int:
        """Pipelines with a low count are preferred. The last attempt must rule out machines that always crash."""
        return self.failed_views.count(view) + (self.is_last_retry and view.status.pipeline in self.crashed_pipelines)

    def confirm_crashes(self, membership: Membership, mass_loss_times: Sequence[float], now: float) -> None:
        """A request ends one process. If no member or several have gone, the cause was a link, a site or a host.

        So it was if other pipelines lost several members at that time. `mass_loss_times` is from `list_mass_losses`.
        """
        self.losses = [
            loss
            for loss in self.losses
            if sum(abs(time - loss.lost_at) < CRASH_DETECTION_TIME_S for time in mass_loss_times) < MASS_LOSS_COUNT
        ]
        for node_id in list(self.crashed_stages):
            if (record := membership.get_member(node_id)) and record.status is MemberStatus.ALIVE:
                del self.crashed_stages[node_id]  # It was only unreachable: a restarted process has another id.
                self.crashes = self.crashes._replace(fault_count=self.crashes.fault_count - 1)
        while self.losses and now - self.losses[0].lost_at >= CRASH_DETECTION_TIME_S:
            loss = self.losses.pop(0)
            indexes = _list_failed_stages(membership, loss.location)
            if len(indexes) == 1 and (node_id := loss.location[indexes[0]]) not in self.crashed_stages:
                self.crashes = self.crashes.add_fault(loss.positions)
                if self.crashes.fault_count == 1:  # The earlier ones were at another position.
                    self.crashed_stages.clear()
                self.crashed_stages[node_id] = indexes[0]
                self.crashed_pipelines.add(loss.pipeline)


def list_mass_losses(membership: Membership, views: Iterable[PipelineView]) -> list[float]:
    """Return the time of the last progress of each of `views` that has lost several members."""
    stopped = (view for view in views if not view.is_responsive)
    return [view.progress_at for view in stopped if len(_list_failed_stages(membership, view.location)) > 1]


def _list_failed_stages(membership: Membership, location: Location) -> list[int]:
    statuses = (item.status if item else MemberStatus.DEAD for item in map(membership.get_member, location))
    return [index for index, item in enumerate(statuses) if item in (MemberStatus.SUSPECT, MemberStatus.DEAD)]
