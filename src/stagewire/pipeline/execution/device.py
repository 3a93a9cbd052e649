"""The serial device that runs forward passes. A pass occupies it until its deadline at least."""

import asyncio
import hashlib
import queue
import threading
import time
from collections.abc import Callable
from typing import Protocol

from stagewire.pipeline.execution.sequence import WorkItem
from stagewire.transport.interface import Clock

ComputeBatch = Callable[[list[WorkItem]], None]
SPIN_INPUT = bytes(32 * 1024)  # Hashing this much releases the GIL for some tens of microseconds.


class Device(Protocol):
    def start_pass(self, batch: list[WorkItem], deadline: float, has_backlog: bool) -> bool:
        """Return True if the pass has already ended. Otherwise the device calls `handle_end` later."""

    def close(self) -> None: ...


class InlineDevice:
    """Computes on the event loop, then waits on a timer. For transforms that take microseconds."""

    def __init__(self, clock: Clock, compute_batch: ComputeBatch, handle_end: Callable[[], None]) -> None:
        self._clock = clock
        self._compute_batch = compute_batch
        self._timer = clock.create_precise_timer(handle_end)

    def start_pass(self, batch: list[WorkItem], deadline: float, has_backlog: bool) -> bool:
        self._compute_batch(batch)
        is_overdue = self._clock.now() >= deadline
        if is_overdue and batch[0].is_decode:
            self._clock.request_polling()
            return True
        # Even an overdue prefill pass ends from the event loop, which first reads any decode work that has arrived.
        self._timer.start(deadline, is_urgent=has_backlog and not is_overdue)
        return False

    def close(self) -> None:
        self._timer.close()


class ThreadDevice:
    """Computes on its own thread, so that the event loop keeps answering probes and heartbeats."""

    def __init__(
        self, clock: Clock, compute_batch: ComputeBatch, handle_end: Callable[[], None], *, spins: bool
    ) -> None:
        self._clock = clock
        self._compute_batch = compute_batch
        self._handle_end = handle_end
        self._spins = spins
        self._loop = asyncio.get_running_loop()
        self._passes: queue.SimpleQueue[tuple[list[WorkItem], float] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run_passes, name="device", daemon=True)
        self._thread.start()

    def start_pass(self, batch: list[WorkItem], deadline: float, has_backlog: bool) -> bool:
        self._passes.put((batch, deadline))
        return False

    def close(self) -> None:
        self._passes.put(None)
        self._thread.join()

    def _run_passes(self) -> None:
        for batch, deadline in iter(self._passes.get, None):
            self._compute_batch(batch)
            while (remaining_s := deadline - self._clock.now()) > 0:
                if self._spins:
                    hashlib.sha256(SPIN_INPUT)
                else:
                    time.sleep(remaining_s)
            self._loop.call_soon_threadsafe(self._handle_end)
