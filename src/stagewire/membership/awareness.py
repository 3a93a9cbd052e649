"""Lifeguard's local health awareness: evidence that this node, and not its peer, is the faulty one."""

import math
from collections import deque
from collections.abc import Callable

from stagewire.membership.settings import MembershipSettings
from stagewire.transport.interface import Clock

TIMER_TOLERANCE_S = 0.2
STALL_MEMORY_S = 30.0
MIN_STALL_COUNT = 2  # One stall is a pause. Several are starvation, which predicts longer ones.


class Awareness:
    def __init__(self, clock: Clock, settings: MembershipSettings) -> None:
        self.clock = clock
        self._settings = settings
        self.local_health_multiplier = 1
        self._last_receive_time = clock.now()
        self._stalls: deque[tuple[float, float]] = deque()  # Time and duration, oldest first.

    @property
    def is_isolated(self) -> bool:
        return self.get_silence_s() > self._settings.isolation_timeout_s

    @property
    def has_stalled(self) -> bool:
        """Whether a timer of this node was late within `STALL_MEMORY_S`."""
        return bool(self._stalls)

    def get_silence_s(self) -> float:
        """Return the time since the last datagram from any peer."""
        return self.clock.now() - self._last_receive_time

    def record_traffic(self) -> None:
        self._last_receive_time = self.clock.now()

    def adjust_multiplier(self, change: int) -> None:
        multiplier = self.local_health_multiplier + change
        self.local_health_multiplier = max(1, min(multiplier, self._settings.max_local_health_multiplier))

    def record_stall(self, duration_s: float) -> None:
        if duration_s > TIMER_TOLERANCE_S:
            self._stalls.append((self.clock.now(), duration_s))

    def measure_stall_s(self, period_delay_s: float) -> float:
        """Record a period's delay. Return the longest recent stall, rounded up to a power of 2 to change rarely."""
        now = self.clock.now()
        self.record_stall(period_delay_s)
        while self._stalls and self._stalls[0][0] < now - STALL_MEMORY_S:
            self._stalls.popleft()
        if len(self._stalls) < MIN_STALL_COUNT:
            return 0.0
        return float(2.0 ** math.ceil(math.log2(max(duration_s for _, duration_s in self._stalls))))

    def record_timer_delay(self, delay_s: float) -> bool:
        """Return whether a timer that fired `delay_s` late makes this node doubt itself."""
        if delay_s <= TIMER_TOLERANCE_S:
            return False
        self.adjust_multiplier(math.ceil(delay_s))
        return self.local_health_multiplier > 1


class ReplyTimer:
    """A timeout that restarts once if it fires late: the reply may be unread, or the peer may have stalled too."""

    def __init__(self, awareness: Awareness, timeout_s: float, callback: Callable[[], None]) -> None:
        self._awareness = awareness
        self._timeout_s = timeout_s
        self._callback = callback
        self._deadline = awareness.clock.now() + timeout_s
        self._timer = awareness.clock.call_later(timeout_s, self._handle_deadline)

    def cancel(self) -> None:
        self._timer.cancel()

    def _handle_deadline(self) -> None:
        clock = self._awareness.clock
        if self._awareness.record_timer_delay(clock.now() - self._deadline):
            self._timer = clock.call_later(self._timeout_s, self._callback)
        else:
            self._callback()
