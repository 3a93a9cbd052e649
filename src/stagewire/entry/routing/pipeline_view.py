"""An entry node's view of one pipeline, from the statuses that its first stage sends."""

from dataclasses import dataclass, field

from stagewire.actor import ActorAddress
from stagewire.pipeline.head.prefill_queue import OLDEST_TURN_PERIOD
from stagewire.pipeline.messages import PipelineStatus, WiringAnnouncement
from stagewire.pipeline.wiring.fence import LEASE_DURATION_S

MIN_TOLERANCE_S = 0.25
MAX_TOLERANCE_S = 3.0
PEAK_LATENESS_DECAY = 0.997  # For each status: a half-life of 23 s under load.


@dataclass(slots=True, eq=False)
class PipelineView:
    head: ActorAddress
    status: PipelineStatus
    wiring: WiringAnnouncement
    received_at: float
    peak_lateness_s: float = 0.0
    is_late: bool = False
    attempt_ids: dict[str, None] = field(default_factory=dict)  # Of this entry node.
    standby_counter: int = 0
    token_time_s: float = 0.0
    typical_position_time_s: float = 0.0  # The median of all pipelines.

    @property
    def is_ready(self) -> bool:
        return self.status.is_ready and self.wiring.epoch == self.status.epoch

    @property
    def sequence_count(self) -> int:
        return self.status.other_sequence_count + len(self.attempt_ids)

    @property
    def tolerance_s(self) -> float:
        """How late a status may be, by this pipeline's own history, before its streams are hedged."""
        return min(max(MIN_TOLERANCE_S + 2 * self.status.ring_time_s, 1.5 * self.peak_lateness_s), MAX_TOLERANCE_S)

    @property
    def position_time_s(self) -> float:
        """The expected prefill time of one position. An unmeasured pipeline is assumed to be like the others."""
        return max(self.status.position_time_s, min(self.max_position_time_s, self.typical_position_time_s))

    @property
    def backlog_s(self) -> float:
        return self.status.backlog_positions * self.position_time_s

    @property
    def max_position_time_s(self) -> float:
        return self.status.position_time_s + self.status.position_margin_s

    def count_preceding_positions(self, position_count: int, queued_count: float = 0) -> float:
        """Return the positions of other attempts that run before a new prompt of `position_count` is finished.

        `queued_count` positions reach the pipeline first. A short prompt overtakes a long one at a reduced rate.
        """
        backlog = self.status.backlog_positions + queued_count
        overtaking_count = backlog - self.status.longest_positions + position_count
        return min(backlog, OLDEST_TURN_PERIOD * overtaking_count - position_count)

    def estimate_overtaking_delay(self, position_count: int) -> float:
        """Return the time that a new prompt loses beside a much longer one. Waiting would not shorten it."""
        shared_count = (OLDEST_TURN_PERIOD - 1) * position_count
        return shared_count * self.max_position_time_s if self.status.longest_positions > shared_count else 0.0

    def estimate_prefill_time(self, position_count: int) -> float:
        return (self.count_preceding_positions(position_count) + position_count) * self.position_time_s

    def add_backlog(self, position_count: int) -> None:
        """Count a change until the next status includes it."""
        self.status.backlog_positions += position_count
        self.status.longest_positions = max(self.status.longest_positions, position_count)

    def can_serve(self, fingerprint: str) -> bool:
        return self.is_ready and self.wiring.fingerprint == fingerprint

    def is_usable(self, fingerprint: str) -> bool:
        return not self.is_late and not self.status.is_draining and self.can_serve(fingerprint)

    def get_lateness(self, now: float) -> float:
        return now - self.received_at - self.status.interval_s

    def has_expired(self, now: float) -> bool:
        return now - self.received_at > LEASE_DURATION_S

    def record_status(self, status: PipelineStatus, now: float) -> None:
        if status.epoch != self.status.epoch:
            self.peak_lateness_s = 0.0
        elif self.is_ready:
            lateness_s = min(self.get_lateness(now), self.tolerance_s)  # One long pause raises the tolerance by half.
            self.peak_lateness_s = max(self.peak_lateness_s * PEAK_LATENESS_DECAY, lateness_s)
        self.status, self.received_at, self.is_late = status, now, False
