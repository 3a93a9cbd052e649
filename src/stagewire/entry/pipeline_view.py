"""An entry node's view of one pipeline, from the statuses that its first stage sends."""

from dataclasses import dataclass, field

from stagewire.actor import ActorAddress
from stagewire.pipeline.fence import LEASE_DURATION_S
from stagewire.pipeline.messages import PipelineStatus, WiringAnnouncement


@dataclass(slots=True, eq=False)
class PipelineView:
    head: ActorAddress
    status: PipelineStatus
    received_at: float
    wiring: WiringAnnouncement | None = None
    attempt_ids: dict[str, None] = field(default_factory=dict)  # Of this entry node.

    @property
    def is_ready(self) -> bool:
        return self.status.is_ready and self.wiring is not None and self.wiring.epoch == self.status.epoch

    @property
    def sequence_count(self) -> int:
        return self.status.other_sequence_count + len(self.attempt_ids)

    def can_serve(self, fingerprint: str) -> bool:
        return self.is_ready and self.wiring is not None and self.wiring.fingerprint == fingerprint

    def has_expired(self, now: float) -> bool:
        return now - self.received_at > LEASE_DURATION_S
