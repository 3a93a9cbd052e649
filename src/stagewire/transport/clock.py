"""The clock and timers of a real process."""

import asyncio
import ctypes
import math
import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from typing import Any

from stagewire.transport.interface import Clock, PreciseTimer, Timer

MIN_POLLING_UTILIZATION = 0.5  # Of one core, without the polling. A process that shares its core stays below it.
UTILIZATION_WINDOW_S = 0.02
MAX_POLLING_S = 600e-6

# Linux's CLOCK_MONOTONIC stops while the machine is suspended, so a lease would outlast the suspension.
_CLOCK_ID: int = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
_read_clock = partial(time.clock_gettime, _CLOCK_ID)

_TFD_TIMER_ABSTIME = 1
_ROUNDING_MARGIN_NS = 1000  # The clock's float then never reads less than the deadline after the expiration.
_TimerSpecification = ctypes.c_long * 4  # struct itimerspec: interval, then expiration, in seconds and nanoseconds.


class SystemClock:
    now = staticmethod(_read_clock)
    get_unix_time = staticmethod(time.time)

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.request_polling = BusyPoller().request_polling

    def call_soon(self, callback: Callable[..., object], /, *arguments: Any) -> Timer:
        return self._loop.call_soon(callback, *arguments)

    def call_later(self, delay_s: float, callback: Callable[..., object], /, *arguments: Any) -> Timer:
        # uvloop rounds the delay to the nearest millisecond and truncates the current time, which together would be
        # up to 1.5 ms early. The offset makes it round up.
        return self._loop.call_later(delay_s + 0.000499, callback, *arguments)

    def create_precise_timer(self, callback: Callable[[], None]) -> PreciseTimer:
        return DescriptorTimer(callback) if sys.platform == "linux" else RearmingTimer(self, callback)


class BusyPoller:
    """Keeps a busy event loop from sleeping in short gaps, because waking takes longer than one hop."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._window_started_at = self._requested_at = _read_clock()
        self._excluded_cpu_s = time.thread_time()  # Spent before the current window, or on polling.
        self._is_busy = False  # In the previous window.
        self._is_polling = False

    def request_polling(self) -> None:
        now = self._requested_at = _read_clock()
        if (elapsed_s := now - self._window_started_at) >= UTILIZATION_WINDOW_S:
            cpu_s = time.thread_time()
            self._is_busy = cpu_s - self._excluded_cpu_s >= MIN_POLLING_UTILIZATION * elapsed_s
            self._window_started_at, self._excluded_cpu_s = now, cpu_s
        if self._is_busy and not self._is_polling:
            self._is_polling = True
            self._loop.call_soon(self._continue_polling, now)

    def _continue_polling(self, scheduled_at: float) -> None:
        """While this callback is pending, the event loop polls its descriptors without blocking."""
        now = _read_clock()
        if self._requested_at < scheduled_at:
            self._excluded_cpu_s += now - scheduled_at
        self._is_polling = self._is_busy and now - self._requested_at < MAX_POLLING_S
        if self._is_polling:
            self._loop.call_soon(self._continue_polling, now)


@cache
def _load_libc() -> ctypes.PyDLL:
    return ctypes.PyDLL(None, use_errno=True)  # PyDLL keeps the GIL, since the timerfd calls never block.


def _create_error() -> OSError:
    error_number = ctypes.get_errno()
    return OSError(error_number, os.strerror(error_number))


class DescriptorTimer:
    """A precise timer on Linux's timerfd."""

    def __init__(self, callback: Callable[[], None]) -> None:
        libc = _load_libc()
        self._callback = callback
        self._loop = asyncio.get_running_loop()
        self._set_time = libc.timerfd_settime
        self._specification = _TimerSpecification()
        self._descriptor = libc.timerfd_create(_CLOCK_ID, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor < 0:
            raise _create_error()
        self._is_closed = False
        self._deadline = math.inf  # While the descriptor is set and the callback has not run.
        self._overdue_call: Timer | None = None
        self._loop.add_reader(self._descriptor, self._handle_expiration)

    def start(self, deadline: float) -> None:
        if self._is_closed:
            return
        if self._overdue_call is not None:
            self._overdue_call.cancel()
        if deadline > _read_clock():
            self._deadline, specification = deadline, self._specification
            specification[2], specification[3] = divmod(int(deadline * 1e9) + _ROUNDING_MARGIN_NS, 10**9)
            if self._set_time(self._descriptor, _TFD_TIMER_ABSTIME, specification, None):
                raise _create_error()
        else:  # A timerfd would cost two system calls and an interrupt even for a past deadline.
            self._deadline, self._overdue_call = math.inf, self._loop.call_soon(self._run_overdue_call)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            if self._overdue_call is not None:
                self._overdue_call.cancel()
            self._loop.remove_reader(self._descriptor)
            os.close(self._descriptor)

    def _handle_expiration(self) -> None:
        """Setting the descriptor also clears its expiration, so it is read only if the callback sets no deadline."""
        if self._deadline <= _read_clock():
            self._deadline = math.inf
            self._callback()
        if self._deadline == math.inf and not self._is_closed:
            with suppress(BlockingIOError):
                os.read(self._descriptor, 8)

    def _run_overdue_call(self) -> None:
        self._overdue_call = None
        self._callback()


class RearmingTimer:
    """The portable precise timer. It re-arms an event loop timer that fired early, so it can be 2 ms late."""

    def __init__(self, clock: Clock, callback: Callable[[], None]) -> None:
        self._clock = clock
        self._callback = callback
        self._timer: Timer | None = None
        self._is_closed = False

    def start(self, deadline: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if not self._is_closed:
            self._timer = self._clock.call_later(deadline - self._clock.now(), self._check_deadline, deadline)

    def close(self) -> None:
        self._is_closed = True
        if self._timer is not None:
            self._timer.cancel()

    def _check_deadline(self, deadline: float) -> None:
        if self._clock.now() < deadline:
            self.start(deadline)
        else:
            self._callback()
