"""The serial device that runs forward passes. For the synthetic model it also simulates the `[compute]` delays."""

import asyncio
import contextlib
import hashlib
import queue
import threading
import time
from collections.abc import Callable
from typing import Protocol

from stagewire.config import ComputeConfig
from stagewire.model.interface import ModelBackend
from stagewire.model.synthetic import SyntheticBackend
from stagewire.pipeline.execution.forward_pass import ForwardPass
from stagewire.transport.interface import Clock

SPIN_INPUT = bytes(32 * 1024)  # Hashing this much releases the GIL for some tens of microseconds.
NO_DELAYS = ComputeConfig(delay_ms=0.0, prefill_delay_ms=0.0, batch_delay_ms=0.0)

HandleEnd = Callable[[ForwardPass], None]
_Passes = queue.SimpleQueue[ForwardPass | None]


class Device(Protocol):
    is_concurrent: bool  # A pass runs beside the event loop.
    is_suspended: bool  # While it is set, no pass ends. The simulator models a hang with it.

    def start_pass(self, forward_pass: ForwardPass) -> bool:
        """Return True if the pass has already ended. Otherwise the device calls `handle_end` later."""

    def abandon_pass(self) -> None:
        """Accept another pass although the current one has not ended. That one may still call `handle_end`."""

    def close(self) -> None: ...


def create_device(clock: Clock, backend: ModelBackend, compute: ComputeConfig, handle_end: HandleEnd) -> Device:
    compute = compute if isinstance(backend, SyntheticBackend) else NO_DELAYS
    is_slow = backend.is_blocking or compute.mode == "spin"
    return (ThreadDevice if is_slow else InlineDevice)(clock, compute, handle_end)


def compute_deadline(compute: ComputeConfig, forward_pass: ForwardPass) -> float:
    delay_ms = (
        len(forward_pass.items) * compute.batch_delay_ms
        + forward_pass.token_count * compute.delay_ms
        + forward_pass.position_count * compute.prefill_delay_ms
    )
    return forward_pass.started_at + delay_ms / 1000


class InlineDevice:
    """Computes on the event loop, then waits on a timer. For transforms that take microseconds.

    Like a GPU, it starts a pass that was already queued when the previous one ends, so the event loop's delays do not
    leave it idle (S4).
    """

    is_concurrent = False

    def __init__(self, clock: Clock, compute: ComputeConfig, handle_end: HandleEnd) -> None:
        self._clock = clock
        self._compute = compute
        self._handle_end = handle_end
        self._timer = clock.create_precise_timer(self._end_pass)
        self._running: ForwardPass | None = None
        self._is_suspended = False
        self._available_at = 0.0  # The end of the previous pass.

    @property
    def is_suspended(self) -> bool:
        return self._is_suspended

    @is_suspended.setter
    def is_suspended(self, is_suspended: bool) -> None:
        self._is_suspended = is_suspended
        if self._running is not None and not is_suspended:
            self._timer.start(compute_deadline(self._compute, self._running))

    def start_pass(self, forward_pass: ForwardPass) -> bool:
        submitted_at, queued_at = self._clock.now(), forward_pass.queued_at
        started_at = forward_pass.started_at = queued_at if queued_at > self._available_at else self._available_at
        forward_pass.compute_outputs()
        deadline, now = compute_deadline(self._compute, forward_pass), self._clock.now()
        computed_at = started_at + now - submitted_at
        self._available_at = forward_pass.ended_at = deadline if deadline > computed_at else computed_at
        if now >= deadline and not forward_pass.position_count and not self._is_suspended:
            self._clock.request_polling()
            return True
        # Even an overdue prefill pass ends from the event loop, which first reads any decode work that has arrived.
        self._running = forward_pass
        self._timer.start(deadline)
        return False

    def abandon_pass(self) -> None:
        self._running = None

    def close(self) -> None:
        self._timer.close()

    def _end_pass(self) -> None:
        if self._running is not None and not self._is_suspended:
            forward_pass, self._running = self._running, None
            self._handle_end(forward_pass)


class ThreadDevice:
    """Computes on its own thread, so that the event loop keeps answering probes and heartbeats."""

    is_concurrent = True
    is_suspended = False

    def __init__(self, clock: Clock, compute: ComputeConfig, handle_end: HandleEnd) -> None:
        self._clock = clock
        self._compute = compute
        self._handle_end = handle_end
        self._loop = asyncio.get_running_loop()
        self._passes = self._start_thread()

    def start_pass(self, forward_pass: ForwardPass) -> bool:
        self._passes.put(forward_pass)
        return False

    def abandon_pass(self) -> None:
        self.close()
        self._passes = self._start_thread()

    def close(self) -> None:
        """The thread is not joined, because its pass may never return."""
        self._passes.put(None)

    def _start_thread(self) -> _Passes:
        passes = _Passes()
        threading.Thread(target=self._run_passes, args=(passes,), name="device", daemon=True).start()
        return passes

    def _run_passes(self, passes: _Passes) -> None:
        for forward_pass in iter(passes.get, None):
            forward_pass.compute_outputs()
            deadline = compute_deadline(self._compute, forward_pass)
            while (remaining_s := deadline - self._clock.now()) > 0:
                if self._compute.mode == "spin":
                    hashlib.sha256(SPIN_INPUT)
                else:
                    time.sleep(remaining_s)
            forward_pass.ended_at = self._clock.now()
            with contextlib.suppress(RuntimeError):  # The event loop has closed.
                self._loop.call_soon_threadsafe(self._handle_end, forward_pass)
