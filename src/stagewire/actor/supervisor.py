"""Runs the callbacks, timers and tasks of one actor, and handles their exceptions."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

from stagewire.transport.event_log import list_error_locations
from stagewire.transport.interface import Environment, Timer

MAX_FAILURE_COUNT = 20  # Within FAILURE_WINDOW_S.
FAILURE_WINDOW_S = 10.0

T = TypeVar("T")


class ActorFailureError(Exception):
    """An actor failed repeatedly, lost a critical task, or could not reset its state. The node should exit."""


class Supervisor:
    def __init__(
        self,
        environment: Environment,
        actor_id: str,
        reset_state: Callable[[Exception], None],
        failure: "asyncio.Future[None]",
    ) -> None:
        self.is_stopped = False
        self._environment = environment
        self._actor_id = actor_id
        self._reset_state = reset_state
        self._failure = failure
        self._failure_times: deque[float] = deque(maxlen=MAX_FAILURE_COUNT)
        self._tasks: dict[asyncio.Task[Any], Callable[[Exception], object] | None] = {}

    def run_callback(self, callback: Callable[..., object], *arguments: Any) -> None:
        if self.is_stopped:
            return
        try:
            callback(*arguments)
        except Exception as error:
            self.handle_error(error)

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> Timer:
        return self._environment.clock.call_later(delay_s, self.run_callback, callback, *arguments)

    def spawn_task(
        self, coroutine: Coroutine[Any, Any, T], clean_up: Callable[[Exception], object] | None = None
    ) -> "asyncio.Task[T]":
        task = self._failure.get_loop().create_task(coroutine)
        self._tasks[task] = clean_up
        task.add_done_callback(self._handle_task_exit)
        if self.is_stopped:
            task.cancel()
        return task

    def spawn_critical_task(self, coroutine: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        return self.spawn_task(coroutine, partial(self._escalate_failure, "failed in a critical task"))

    def handle_error(self, error: Exception) -> None:
        self._log_error(error)
        if self.is_stopped:
            return
        now = self._environment.clock.now()
        self._failure_times.append(now)
        if len(self._failure_times) == MAX_FAILURE_COUNT and now - self._failure_times[0] <= FAILURE_WINDOW_S:
            self._escalate_failure(f"failed {MAX_FAILURE_COUNT} times in {FAILURE_WINDOW_S:g} s", error)
        try:
            self._reset_state(error)
        except Exception as reset_error:
            self._log_error(reset_error)
            self._escalate_failure("failed in handle_failure", reset_error)

    def stop(self) -> None:
        self.is_stopped = True
        for task in list(self._tasks):
            task.cancel()

    def _handle_task_exit(self, task: "asyncio.Task[Any]") -> None:
        clean_up = self._tasks.pop(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            if clean_up is not None:
                self.run_callback(clean_up, error)
            self.handle_error(error)

    def _log_error(self, error: Exception) -> None:
        self._environment.log.write_event(
            "actor_failed",
            actor_id=self._actor_id,
            error_type=type(error).__name__,
            traceback=list_error_locations(error),
        )

    def _escalate_failure(self, description: str, error: Exception) -> None:
        if not self._failure.done():
            message = f"actor {self._actor_id!r} {description} ({type(error).__name__})"
            self._failure.set_exception(ActorFailureError(message))


class PeriodicTimer:
    """Calls `callback` every `interval_s`, also after it raised. Ticks that a pause skipped are not repeated."""

    def __init__(
        self,
        supervisor: Supervisor,
        interval_s: float,
        callback: Callable[[], object],
        get_delay_s: Callable[[], float],
    ) -> None:
        if interval_s <= 0:
            raise ValueError(f"interval_s must be positive, got {interval_s}")
        self._supervisor = supervisor
        self._interval_s = interval_s
        self._callback = callback
        self._get_delay_s = get_delay_s
        self._timer = supervisor.call_later(interval_s, self._handle_tick)

    def cancel(self) -> None:
        self._timer.cancel()

    def _handle_tick(self) -> None:
        self._timer = self._supervisor.call_later(self._interval_s + self._get_delay_s(), self._handle_tick)
        self._callback()
