"""Shares the parser's thread. Classes divide its time by weight. In a class, tenants take turns, as do their users."""

import functools
import threading
from collections import OrderedDict, deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from dataclasses import dataclass
from time import monotonic
from typing import Any, TypeVar

from stagewire.api.sender import Sender, get_class_weight
from stagewire.pipeline.priority import Priority

T = TypeVar("T")


@dataclass
class _Job:
    sender: Sender
    future: Future[Any]
    function: Callable[[], object] | None  # It refers to the body, so a cancellation clears it.

    def clear_function(self, future: Future[Any]) -> None:
        self.function = None


class ParserQueue:
    """`executor` has one thread. That selects each next job, so it does not wait for a busy event loop in between."""

    def __init__(self, executor: Executor) -> None:
        self._executor = executor
        self._lock = threading.Lock()
        self._jobs: dict[Priority, OrderedDict[str, OrderedDict[str | None, deque[_Job]]]] = {}  # With the running one.
        self._weighted_times_s: dict[Priority, float] = {}  # Of the classes in `_jobs`.

    def create_executor(self, sender: Sender) -> Executor:
        return _SenderExecutor(functools.partial(self._submit_job, sender))

    def _submit_job(self, sender: Sender, function: Callable[[], object]) -> Future[Any]:
        future: Future[Any] = Future()
        job = _Job(sender, future, function)
        future.add_done_callback(job.clear_function)
        with self._lock:
            self._weighted_times_s.setdefault(sender.priority, min(self._weighted_times_s.values(), default=0.0))
            users = self._jobs.setdefault(sender.priority, OrderedDict()).setdefault(sender.tenant, OrderedDict())
            users.setdefault(sender.user, deque()).append(job)
        self._executor.submit(self._run_next_job)
        return future

    def _run_next_job(self) -> None:
        with self._lock:
            priority = min(self._jobs, key=lambda priority: (self._weighted_times_s[priority], -priority))
            users = next(iter(self._jobs[priority].values()))
            job = next(iter(users.values()))[0]
        started_at, function = monotonic(), job.function
        if function is not None and job.future.set_running_or_notify_cancel():
            try:
                job.future.set_result(function())
            except BaseException as error:
                job.future.set_exception(error)
        with self._lock:
            self._remove_job(job.sender, monotonic() - started_at)
        del job.future  # It forms cycles with its callback and its exception, which would keep the result or the body.

    def _remove_job(self, sender: Sender, duration_s: float) -> None:
        """Remove the first job of `sender`, and move its user and its tenant to the ends of their queues."""
        tenants = self._jobs[sender.priority]
        users = tenants.pop(sender.tenant)
        jobs = users.pop(sender.user)
        jobs.popleft()
        if jobs:
            users[sender.user] = jobs
        if users:
            tenants[sender.tenant] = users
        self._weighted_times_s[sender.priority] += duration_s / get_class_weight(sender.priority)
        if not tenants:
            del self._jobs[sender.priority], self._weighted_times_s[sender.priority]


class _SenderExecutor(Executor):
    def __init__(self, submit_job: Callable[[Callable[[], object]], Future[Any]]) -> None:
        self._submit_job = submit_job

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        return self._submit_job(functools.partial(function, *arguments, **options))
