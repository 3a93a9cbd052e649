"""The `Clock` of a simulated process."""

from collections.abc import Callable
from typing import Any

from stagewire.testing.simulation.scheduler import Scheduler, VirtualEventLoop
from stagewire.transport.interface import PreciseTimer, Timer

START_UNIX_TIME = 1_800_000_000.0


class SimulatedClock:
    def __init__(self, scheduler: Scheduler, loop: VirtualEventLoop) -> None:
        self.unix_offset_s = 0.0  # The error of this machine's wall clock.
        self.timer_error_s = 0.0  # How early `call_later` fires. The interface allows up to 1 ms.
        self._scheduler = scheduler
        self._loop = loop
        self.now = loop.time
        self.call_soon = loop.call_soon

    def get_unix_time(self) -> float:
        return START_UNIX_TIME + self.unix_offset_s + self._scheduler.now

    def call_later(self, delay_s: float, callback: Callable[..., object], /, *arguments: Any) -> Timer:
        if delay_s > 2 * self.timer_error_s:
            delay_s -= self.timer_error_s
        timer: Timer = self._loop.call_later(delay_s, callback, *arguments)
        return timer

    def request_polling(self) -> None:
        """A simulated process wakes without delay."""

    def create_precise_timer(self, callback: Callable[[], None]) -> PreciseTimer:
        return _SimulatedPreciseTimer(self._loop, callback)


class _SimulatedPreciseTimer:
    def __init__(self, loop: VirtualEventLoop, callback: Callable[[], None]) -> None:
        self._loop = loop
        self._callback = callback
        self._timer: Timer | None = None

    def start(self, deadline: float) -> None:
        self.close()
        self._timer = self._loop.call_at(deadline, self._callback)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
