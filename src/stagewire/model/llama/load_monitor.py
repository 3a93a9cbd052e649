"""The state that the threads of one load share: its progress, and whether the node still needs it."""

import contextlib
import contextvars
import os
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import TypeVar

from stagewire.model.cgroups import limit_core_count
from stagewire.model.weight_sharing import LoadPhase, LoadProgress
from stagewire.transport.event_log import StderrEventLog

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class LoadSupersededError(Exception):
    """The node needs the weights of another stage."""


class LoadMonitor:
    def __init__(self) -> None:
        self.superseded = threading.Event()
        self._lock = threading.Lock()
        self._counts: dict[LoadPhase, tuple[int, int]] = {}  # The finished and the total bytes.

    def begin_phase(self, phase: LoadPhase, total_bytes: int = 0) -> None:
        """End the earlier phases."""
        with self._lock:
            self._counts = {phase: (0, total_bytes)}

    def add_bytes(self, phase: LoadPhase, *, finished_bytes: int = 0, total_bytes: int = 0) -> None:
        with self._lock:
            previous_finished, previous_total = self._counts.get(phase, (0, 0))
            self._counts[phase] = previous_finished + finished_bytes, previous_total + total_bytes

    def get_progress(self) -> LoadProgress | None:
        """Phases can overlap. Return the first that is unfinished, or else the last."""
        with self._lock:
            progresses = [
                (LoadProgress(phase, finished / (total or 1)), finished < total)
                for phase, (finished, total) in self._counts.items()
            ]
        return next((item for item, is_open in progresses if is_open), progresses[-1][0] if progresses else None)

    def sleep(self, delay_s: float) -> None:
        if self.superseded.wait(delay_s):
            raise LoadSupersededError

    def check_superseded(self) -> None:
        if self.superseded.is_set():
            raise LoadSupersededError


current_monitor = contextvars.ContextVar("load_monitor", default=LoadMonitor())  # noqa: B039


def write_event(event: str, **fields: object) -> None:
    with contextlib.closing(StderrEventLog(node_id="")) as log:  # A node gets its id after its first requests.
        log.write_event(event, **fields)


def start_thread(function: Callable[[], _Result]) -> Future[_Result]:
    """The thread inherits `current_monitor`. An executor's thread would keep the process alive while a disk hangs."""
    future: Future[_Result] = Future()

    def run_function() -> None:
        nonlocal future
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)
        del future  # The error's traceback refers to this frame, and that cycle would keep weights in memory.

    result = future
    threading.Thread(target=contextvars.copy_context().run, args=[run_function], name="load-model", daemon=True).start()
    return result


def map_parallel(function: Callable[[_Item], _Result], items: Iterable[_Item], thread_count: int = 0) -> list[_Result]:
    """By default, use all cores. After an error, start no further call, and raise it once the others have ended."""
    indexed_items, monitor = list(enumerate(items)), current_monitor.get()
    pending, results, errors = iter(indexed_items), dict[int, _Result](), list[Exception]()

    def process_items() -> None:
        try:
            while not errors and (entry := next(pending, None)):
                monitor.check_superseded()
                results[entry[0]] = function(entry[1])
        except Exception as error:
            errors.append(error)

    futures = [start_thread(process_items) for _ in range(min(thread_count or count_cores(), len(indexed_items)) - 1)]
    process_items()
    for future in futures:
        future.result()
    try:
        if errors:
            raise errors[0]
    finally:
        errors.clear()
    return [results[index] for index, _ in indexed_items]


def count_cores() -> int:
    return limit_core_count(len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1)
