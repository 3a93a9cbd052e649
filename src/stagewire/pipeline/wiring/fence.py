"""The epoch fence: the committed wiring and the lease that together permit a stage to process (I4)."""

import math
from dataclasses import dataclass

from stagewire.actor import ActorAddress
from stagewire.pipeline.messages import EpochMessage
from stagewire.transport.interface import Environment

PROGRESS_LOG_INTERVAL_S = 1.0


@dataclass(slots=True)
class Wiring:
    pipeline: int
    stage: int
    epoch: int
    members: list[ActorAddress]
    predecessor: ActorAddress
    successor: ActorAddress
    lease_expires_at: float = -math.inf
    processed_count: int = 0
    last_processed_at: float | None = None

    @property
    def has_started(self) -> bool:
        return self.lease_expires_at > -math.inf


class Fence:
    def __init__(self, environment: Environment) -> None:
        self.wiring: Wiring | None = None
        self._clock = environment.clock
        self._log = environment.log
        self._progress_logged_at = -math.inf

    def check_epoch(self, message: EpochMessage) -> Wiring | None:
        """Return the committed wiring if `message` belongs to it."""
        wiring = self.wiring
        if wiring is None or message.epoch != wiring.epoch or message.pipeline != wiring.pipeline:
            return None
        return wiring

    def check_lease(self) -> Wiring | None:
        """Return the committed wiring while its lease holds."""
        wiring = self.wiring
        return wiring if wiring is not None and self._clock.now() < wiring.lease_expires_at else None

    def admit_output(self, position_count: int) -> Wiring | None:
        """Check the lease before an output leaves, and count the output if it may."""
        checked_at = self._clock.get_unix_time()  # Read first: the process may be suspended between the two reads.
        wiring = self.check_lease()
        if wiring is not None:
            wiring.processed_count += position_count
            wiring.last_processed_at = checked_at
            if abs(checked_at - self._progress_logged_at) >= PROGRESS_LOG_INTERVAL_S:
                self._progress_logged_at = checked_at
                self._log_progress("epoch_progress", wiring)
        return wiring

    def commit_wiring(self, pipeline: int, stage: int, epoch: int, members: list[ActorAddress]) -> None:
        self.wiring = Wiring(pipeline, stage, epoch, members, members[stage - 1], members[(stage + 1) % len(members)])

    def renew_lease(self, wiring: Wiring, expires_at: float) -> None:
        """Extend the lease to the expiry of a local stamp that every other member has forwarded."""
        if expires_at <= max(self._clock.now(), wiring.lease_expires_at):
            return
        if not wiring.has_started:
            self._log_event("epoch_started", wiring, members=[member.node_id for member in wiring.members])
        wiring.lease_expires_at = expires_at

    def end_epoch(self) -> None:
        wiring, self.wiring = self.wiring, None
        if wiring is not None and wiring.has_started:
            self._log_progress("epoch_ended", wiring)

    def _log_progress(self, event: str, wiring: Wiring) -> None:
        self._log_event(
            event, wiring, processed_count=wiring.processed_count, last_processed_at=wiring.last_processed_at
        )

    def _log_event(self, event: str, wiring: Wiring, **fields: object) -> None:
        self._log.write_event(event, pipeline=wiring.pipeline, stage=wiring.stage, epoch=wiring.epoch, **fields)
