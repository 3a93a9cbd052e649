"""A wait that each further event prolongs, up to a limit."""

import math

from stagewire.transport.interface import Clock


class QuietPeriod:
    """Once a period has reached its limit, no event starts another until `rearm` is called."""

    def __init__(self, clock: Clock, quiet_s: float, max_duration_s: float) -> None:
        self._clock = clock
        self._quiet_s = quiet_s
        self._max_duration_s = max_duration_s
        self._ends_at = -math.inf
        self._deadline: float | None = None

    @property
    def is_active(self) -> bool:
        return self.remaining_s > 0

    @property
    def remaining_s(self) -> float:
        return max(0.0, self._ends_at - self._clock.now())

    def record_event(self, *, may_prolong: bool = True) -> None:
        now = self._clock.now()
        if self._deadline is None:
            self._deadline = now + self._max_duration_s
        elif not may_prolong:
            return
        self._ends_at = min(now + self._quiet_s, self._deadline)

    def rearm(self) -> None:
        """Call this after the work that the period defers has had its turn."""
        if not self.is_active:
            self._deadline = None
