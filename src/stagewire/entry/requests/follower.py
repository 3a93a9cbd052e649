"""What a member of a request's group knows of its progress, and what follows from several members' knowledge."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.requests.messages import DriverReport, DriverStatus
from stagewire.entry.token_range import TokenRange
from stagewire.transport.interface import NodeId

HEARTBEAT_INTERVAL_S = 0.5
LIVE_DRIVER_TIMEOUT_S = 3 * HEARTBEAT_INTERVAL_S


@dataclass(slots=True)
class KnownDriver:
    status: DriverStatus
    checkpoint: Checkpoint
    token_count: int
    heard_at: float
    lost_at: float = math.inf  # When it reset its connection, or released the request.

    def is_live(self, now: float, allowance_s: float) -> bool:
        return self.lost_at == math.inf and now - self.heard_at < LIVE_DRIVER_TIMEOUT_S + allowance_s

    def build_report(self, now: float, allowance_s: float) -> DriverReport:
        report = DriverReport(self.status, self.checkpoint, self.token_count, 0.0, self.is_live(now, allowance_s))
        return age_report(report, now - self.heard_at)


@dataclass(slots=True, eq=False)
class Follower:
    request_id: str
    created_at: float
    heard_at: float  # From any driver, or else `created_at`.
    check_at: float = 0.0  # No check for a takeover starts earlier.
    tokens: TokenRange = field(default_factory=lambda: TokenRange(""))
    drivers: dict[NodeId, KnownDriver] = field(default_factory=dict)
    recorded_on: tuple[str, ...] = ()  # Empty until a driver has reported the acceptance.
    client_times: dict[tuple[NodeId, str], float] = field(default_factory=dict)  # When a query announced a resume.
    cancelled_at: float = -math.inf  # When a query announced a cancel.
    avoidable_stall_s: float = 0.0  # Every driver has been stalled for so long, while this node was not.
    has_mismatch: bool = False


def age_report(report: DriverReport, age_s: float) -> DriverReport:
    """A stall timer that was running continues until another driver inherits it."""
    checkpoint = report.checkpoint
    if checkpoint.is_stalled:
        checkpoint = replace(checkpoint, stalled_s=checkpoint.stalled_s + age_s)
    return replace(report, checkpoint=checkpoint, age_s=report.age_s + age_s)


def is_advancing(report: DriverReport) -> bool:
    return report.is_live and not report.driver.is_stalled


def choose_checkpoint(reports: Sequence[DriverReport], token_count: int) -> Checkpoint:
    """Return the checkpoint of the best driver, with the stall timer that started at the last token or delivery.

    The timer of a driver that reaches a pipeline applies if it is shorter, even if that driver lacks tokens.
    """
    if not reports:
        return Checkpoint()
    delivered_count = max(report.checkpoint.delivered_count for report in reports)
    ranked = sorted(reports, key=lambda report: (not is_advancing(report), -report.token_count, report.age_s))
    current = (
        report.checkpoint
        for report in ranked
        if report.token_count >= token_count and report.checkpoint.delivered_count == delivered_count
    )
    advancing = (report.checkpoint for report in ranked if is_advancing(report) and not report.checkpoint.is_stalled)
    timer = min([next(current, Checkpoint()), *advancing], key=lambda checkpoint: checkpoint.stalled_s)
    return replace(
        ranked[0].checkpoint, delivered_count=delivered_count, stalled_s=timer.stalled_s, is_stalled=timer.is_stalled
    )
