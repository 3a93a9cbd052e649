"""Runs a list of kernels in one compiled call, without the GIL, on any number of threads.

Each step is divided into tasks. A thread claims those of its own range in order, which keeps its reads sequential, and
then what is left of the others'. It waits only for tasks that another has claimed, so a worker that gets no core delays
nobody. It yields its core while it waits, and between runs the workers sleep, so many stages can share a machine.
"""

import ctypes
import functools
import struct
import sys
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple

import numpy as np
from numba import types

from stagewire.model.llama.kernels.compiler import BytePointer, Int64Pointer, compile_function, inline, load_function
from stagewire.model.llama.kernels.intrinsics import Pointer, add_atomically, call_function, load_atomically
from stagewire.model.llama.kernels.workers import start_jobs

_yield_core = types.ExternalFunction("sched_yield", types.int32())


class Task(NamedTuple):
    number: int
    thread_index: int
    row_count: int  # Of the whole batch.
    segment_count: int


Kernel = Callable[[Any, Task], None]


class _Step(NamedTuple):
    kernel: int
    arguments: BytePointer
    fixed_tasks: int
    tasks_per_row: int
    tasks_per_segment: int
    max_tasks: int
    is_independent: int


class Program:
    """Only one thread at a time may call `run_steps`."""

    def __init__(self) -> None:
        self._steps = np.empty((0, len(_Step._fields)), np.int64)
        self._steps_address = 0
        self._referenced: list[object] = []
        self._run_steps = load_function(_run_steps)

    def add_step(
        self,
        kernel: Kernel,
        arguments: tuple[Any, ...],
        *,
        fixed_tasks: int = 0,
        tasks_per_row: int = 0,
        tasks_per_segment: int = 0,
        max_tasks: int = sys.maxsize,
        is_independent: bool = False,
    ) -> None:
        """An independent step may overlap the step before it."""
        counts = fixed_tasks, tasks_per_row, tasks_per_segment, max_tasks
        self._steps = np.vstack(
            [self._steps, _Step(compile_function(kernel), self.pack_arguments(arguments), *counts, is_independent)]
        )
        self._steps_address = self._steps.ctypes.data

    def pack_arguments(self, arguments: tuple[Any, ...]) -> int:
        """Return the address of a kernel's arguments, valid while the program exists. An array becomes a pointer."""
        packed = np.frombuffer(b"".join(map(_pack_argument, arguments)), np.int64)
        self._referenced += [arguments, packed]
        return packed.ctypes.data

    def run_steps(self, row_count: int, segment_count: int, thread_count: int) -> None:
        # A late worker may read the counters after this call has returned, so each run has its own.
        counters = (ctypes.c_int64 * (len(self._steps) * thread_count + 1))()
        arguments = self._steps_address, len(self._steps), counters, row_count, segment_count, thread_count

        def run_thread(thread_index: int) -> None:  # It also keeps the steps alive.
            self._run_steps(*arguments, thread_index)

        start_jobs([functools.partial(run_thread, thread_index) for thread_index in range(1, thread_count)])
        run_thread(0)


def _pack_argument(value: Any) -> bytes:
    if isinstance(value, tuple):
        return b"".join(map(_pack_argument, value))
    if isinstance(value, np.ndarray):
        value = value.ctypes.data
    return struct.pack("d" if isinstance(value, float) else "q", value)


@inline
def _wait_until_reached(counter: Pointer, value: int) -> None:
    while load_atomically(counter) < value:
        _yield_core()


def _run_steps(
    steps: Annotated[Pointer, _Step],
    step_count: int,
    counters: Int64Pointer,
    row_count: int,
    segment_count: int,
    thread_count: int,
    thread_index: int,
) -> None:
    """`counters` has the claimed tasks of each thread's range in each step, then the finished tasks of all steps."""
    finished_counter = counters + step_count * thread_count
    earlier_task_count = 0
    for step_index in range(step_count):
        step = steps[step_index]
        if not step.is_independent:
            _wait_until_reached(finished_counter, earlier_task_count)
        task_count = step.fixed_tasks + step.tasks_per_row * row_count + step.tasks_per_segment * segment_count
        task_count = min(task_count, step.max_tasks)
        for offset in range(thread_count):
            owner = (thread_index + offset) % thread_count
            start, stop = task_count * owner // thread_count, task_count * (owner + 1) // thread_count
            claimed_counter, finished_count = counters + (owner * step_count + step_index), 0
            while start + load_atomically(claimed_counter) < stop:
                number = start + add_atomically(claimed_counter, 1)
                if number < stop:
                    call_function(step.kernel, step.arguments, Task(number, thread_index, row_count, segment_count))
                    finished_count += 1
            if finished_count:
                add_atomically(finished_counter, finished_count)
        earlier_task_count += task_count
    if thread_index == 0:
        _wait_until_reached(finished_counter, earlier_task_count)
