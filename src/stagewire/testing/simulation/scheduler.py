"""Virtual time: one global event queue, and one asyncio event loop on top of it for each process."""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from contextvars import Context
from heapq import heappop, heappush
from typing import Any

# Added to each timer, so that rounding never leaves a local clock short of the timer's deadline.
_ROUNDING_MARGIN_S = 1e-9
_MAX_CALLBACKS_PER_MILLISECOND = 2_000_000


class LivelockError(Exception):
    """Callbacks keep scheduling each other while virtual time does not advance."""


class Handle:
    """A scheduled callback. It runs inside `loop`, or outside every process if `loop` is None."""

    __slots__ = ("arguments", "callback", "loop")

    def __init__(
        self, loop: "VirtualEventLoop | None", callback: Callable[..., object], arguments: tuple[Any, ...]
    ) -> None:
        self.loop = loop
        self.callback: Callable[..., object] | None = callback
        self.arguments = arguments

    def cancel(self) -> None:
        self.callback = None
        self.arguments = ()

    def cancelled(self) -> bool:
        return self.callback is None


class Scheduler:
    """Runs callbacks in order of time, and at equal times in the order in which they were scheduled."""

    def __init__(self) -> None:
        self.now = 0.0
        self.ready: deque[Handle] = deque()
        self.failed_tasks: list[asyncio.Task[Any]] = []
        self._timers: list[tuple[float, int, Handle]] = []
        self._sequence_numbers = itertools.count()

    def schedule(
        self, time: float, loop: "VirtualEventLoop | None", callback: Callable[..., object], arguments: tuple[Any, ...]
    ) -> Handle:
        handle = Handle(loop, callback, arguments)
        heappush(self._timers, (time, next(self._sequence_numbers), handle))
        return handle

    def run(self, end_time: float, predicate: Callable[[], object] | None = None) -> bool:
        """Run until `end_time`, or return True once `predicate` holds. It is evaluated before time advances."""
        ready, timers, set_running_loop = self.ready, self._timers, asyncio._set_running_loop
        running_loop = None
        window_end, window_count = self.now + 0.001, 0
        with use_event_loop(None):
            while True:
                if ready:
                    handle = ready.popleft()
                else:
                    if self.failed_tasks:
                        self._raise_unhandled_exception()
                    if predicate is not None and predicate():
                        return True
                    if not timers or timers[0][0] > end_time:
                        self.now = max(self.now, end_time)
                        return predicate is not None and bool(predicate())
                    time, _, handle = heappop(timers)
                    if time > self.now:
                        self.now = time
                        if time > window_end:
                            window_end, window_count = time + 0.001, 0
                callback, loop = handle.callback, handle.loop
                if callback is None:
                    continue
                if loop is not None and not loop.is_runnable:
                    loop.defer_handle(handle)
                    continue
                if loop is not running_loop:
                    set_running_loop(loop)
                    running_loop = loop
                window_count += 1
                if window_count > _MAX_CALLBACKS_PER_MILLISECOND:
                    raise LivelockError(f"time does not advance from {self.now:.6f} s; the next callback is {callback}")
                callback(*handle.arguments)

    def _raise_unhandled_exception(self) -> None:
        while self.failed_tasks:
            task = self.failed_tasks.pop(0)
            if task._log_traceback:  # asyncio clears this flag when the exception is retrieved.
                task.result()


@contextlib.contextmanager
def use_event_loop(loop: asyncio.AbstractEventLoop | None) -> Iterator[None]:
    previous_loop = asyncio._get_running_loop()
    asyncio._set_running_loop(loop)
    try:
        yield
    finally:
        asyncio._set_running_loop(previous_loop)


class VirtualEventLoop(asyncio.BaseEventLoop):
    """One process's tasks and timers. Its clock reads `offset_s + rate * scheduler.now`."""

    def __init__(self, scheduler: Scheduler, offset_s: float, rate: float) -> None:
        # The base constructor is skipped: it creates queues that the scheduler replaces.
        self.is_runnable = True
        self._is_killed = False
        self._scheduler = scheduler
        self._offset_s = offset_s
        self._rate = rate
        self._deferred_handles: list[Handle] = []
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def __del__(self) -> None:
        """Unlike the base class, this loop holds no operating system resource."""

    def time(self) -> float:
        return self._offset_s + self._rate * self._scheduler.now

    def call_soon(self, callback: Callable[..., object], *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        handle = Handle(self, callback, args)
        self._scheduler.ready.append(handle)
        return handle

    def call_later(  # type: ignore[override]
        self, delay: float, callback: Callable[..., object], *args: Any, context: Context | None = None
    ) -> Any:
        scheduler = self._scheduler
        return scheduler.schedule(scheduler.now + delay / self._rate + _ROUNDING_MARGIN_S, self, callback, args)

    def call_at(self, when: float, callback: Callable[..., object], *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        return self.call_later(when - self.time(), callback, *args)

    def create_task(self, coro: Coroutine[Any, Any, Any], **options: Any) -> asyncio.Task[Any]:  # type: ignore[override]
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._handle_task_done)
        return task

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return not self._is_killed

    def is_closed(self) -> bool:
        return self._is_killed

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Ignore reports from finalizers, whose timing is not deterministic. The scheduler reports failed tasks."""

    def defer_handle(self, handle: Handle) -> None:
        if not self._is_killed:
            self._deferred_handles.append(handle)

    def pause(self) -> None:
        self.is_runnable = False

    def resume(self, get_priority: Callable[[Handle], int]) -> None:
        """Run the deferred callbacks in order of priority, and in their original order within one priority."""
        self.is_runnable = not self._is_killed
        self._deferred_handles.sort(key=get_priority)
        self._scheduler.ready.extendleft(reversed(self._deferred_handles))
        self._deferred_handles.clear()

    def kill(self) -> None:
        self.is_runnable = False
        self._is_killed = True
        self._deferred_handles.clear()

    def discard_tasks(self) -> None:
        """Finalize the coroutines of a killed loop now, so that the garbage collector never runs their code."""
        with use_event_loop(self):
            while self._tasks:
                coroutine = self._tasks.popitem()[0].get_coro()
                with contextlib.suppress(Exception, asyncio.CancelledError):
                    coroutine.close()

    def _handle_task_done(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if task._log_traceback:
            self._scheduler.failed_tasks.append(task)
