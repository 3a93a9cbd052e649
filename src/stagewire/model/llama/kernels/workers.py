"""Threads that sleep between the runs of programs, and wake on different cores."""

import contextlib
import ctypes
import functools
import os
import queue
import threading
from collections.abc import Callable, Sequence

_get_current_core = getattr(ctypes.PyDLL(None), "sched_getcpu", None)  # Only Linux has it.


class _Worker:
    def __init__(self, index: int) -> None:
        self.jobs: queue.SimpleQueue[tuple[Callable[[], None], list[int]]] = queue.SimpleQueue()
        self.thread = threading.Thread(target=self._run_jobs, name=f"kernel-{index}", daemon=True)
        self.thread.start()

    def restrict_cores(self, cores: list[int]) -> None:
        if cores:
            with contextlib.suppress(OSError):  # The cgroup's cores may have changed.
                os.sched_setaffinity(self.thread.native_id or 0, cores)

    def _run_jobs(self) -> None:
        while True:
            job, cores = self.jobs.get()
            self.restrict_cores(cores)
            job()
            del job  # It may refer to the weights of a stage.


_get_worker = functools.cache(_Worker)


def start_jobs(jobs: Sequence[Callable[[], None]]) -> None:
    """Start each job on its own thread, and return.

    Linux wakes a thread on a busy core if no other is idle at that instant, and then leaves it there for tens of
    milliseconds. So the threads get disjoint sets of cores, without the caller's, until they are awake.
    """
    cores = []
    if jobs and _get_current_core:
        current_core = _get_current_core()
        cores = sorted(os.sched_getaffinity(0), key=lambda core: (core < current_core, core))
    for index, job in enumerate(jobs, 1):
        worker = _get_worker(index)
        worker.restrict_cores(cores[index :: len(jobs) + 1])
        worker.jobs.put((job, cores))
