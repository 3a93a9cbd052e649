"""Measures how long a request has had no usable pipeline since its last new token (I9)."""

STALL_MARGIN_S = 0.5  # The timer can start before the fault, at a late heartbeat, and a takeover rounds it up.


class StallTimer:
    def __init__(self, timeout_s: float, stalled_s: float) -> None:
        self.timeout_s = timeout_s
        self.stalled_s = stalled_s
        self._was_stalled = False

    @property
    def has_expired(self) -> bool:
        return self.stalled_s >= self.timeout_s + STALL_MARGIN_S

    def record_interval(self, elapsed_s: float, is_stalled: bool) -> None:
        """Count `elapsed_s` if the request had no usable pipeline at both ends of the interval."""
        if is_stalled and self._was_stalled:
            self.stalled_s += elapsed_s
        self._was_stalled = is_stalled

    def reset(self) -> None:
        self.stalled_s, self._was_stalled = 0.0, False
