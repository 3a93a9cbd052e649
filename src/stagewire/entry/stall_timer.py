"""Measures how long a request has made no progress since its last new token (I9)."""

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.transport.interface import Clock

STALL_MARGIN_S = 0.5  # The timer can start before the fault, at a late heartbeat.
MAX_OPEN_INTERVAL_S = 0.5  # A longer time without `record_interval` means that the node was suspended.


def advance_checkpoint(checkpoint: Checkpoint, age_s: float) -> Checkpoint:
    """Add the time since another node read its timer, if that timer was running."""
    if not checkpoint.is_stalled:
        return checkpoint
    return replace(checkpoint, stalled_s=checkpoint.stalled_s + min(age_s, MAX_OPEN_INTERVAL_S))


class StallTimer:
    """Its owner calls `record_interval` periodically. A reading includes the time since the last call.

    `recorded_s` is the time without a usable pipeline, which another entry node might avoid. `wasted_s` is the time in
    which a pipeline had the request and did not advance it. Both count towards the timeout.
    """

    def __init__(self, clock: Clock, timeout_s: float, checkpoint: Checkpoint) -> None:
        self.timeout_s = timeout_s
        self._clock = clock
        self._reset_at = clock.now()
        self.restore(checkpoint)

    @property
    def stalled_s(self) -> float:
        if not self.is_running:
            return self.recorded_s + self.wasted_s
        return self.recorded_s + self.wasted_s + min(self._clock.now() - self._recorded_at, MAX_OPEN_INTERVAL_S)

    @property
    def has_expired(self) -> bool:
        return self.recorded_s + self.wasted_s >= self.timeout_s + STALL_MARGIN_S

    def is_exceeded_by(self, checkpoint: Checkpoint) -> bool:
        """Return whether another node has counted a stall that this timer has not, as during a partition."""
        return checkpoint.stalled_s > self.stalled_s + STALL_MARGIN_S

    def restore(self, checkpoint: Checkpoint) -> None:
        self.recorded_s, self.is_running = checkpoint.stalled_s, checkpoint.is_stalled
        self.wasted_s, self._recorded_at = 0.0, self._clock.now()

    def record_interval(self, elapsed_s: float, is_stalled: bool) -> None:
        """Count the last `elapsed_s` if the request had no usable pipeline at both ends of that interval."""
        now = self._clock.now()
        if is_stalled and self.is_running:
            self.recorded_s += min(elapsed_s, now - self._recorded_at)  # The timer may be younger than the interval.
        self.is_running, self._recorded_at = is_stalled, now

    def backdate_stall(self, started_at: float) -> None:
        """Count the first stall since a reset from `started_at`, because noticing it can take seconds."""
        if not self.stalled_s:
            self.recorded_s = self._clock.now() - max(started_at, self._reset_at)

    def reset(self) -> None:
        self._reset_at = self._clock.now()
        self.recorded_s, self.wasted_s, self.is_running = 0.0, 0.0, False
