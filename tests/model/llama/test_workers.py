"""The threads that run kernels."""

import os
import queue
import sys

import pytest

from stagewire.model.llama.kernels import workers


@pytest.mark.skipif(sys.platform != "linux", reason="uses affinity masks")
@pytest.mark.parametrize(
    ("job_count", "expected_sets"),
    [(1, [[7, 3]]), (3, [[7], [2], [3]]), (5, [[7], [2], [3]])],
)
def test_threads_wake_on_disjoint_cores_and_then_may_use_all(monkeypatch, job_count, expected_sets):
    masks, finished = [], queue.SimpleQueue()
    monkeypatch.setattr(workers, "_get_current_core", lambda: 5)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {2, 3, 5, 7})
    monkeypatch.setattr(os, "sched_setaffinity", lambda thread_id, cores: masks.append((thread_id, cores)))
    workers.start_jobs([lambda: finished.put(None)] * job_count)
    for _ in range(job_count):
        finished.get(timeout=30)
    assert [cores for _, cores in masks if len(cores) < 4] == expected_sets
    assert [sorted(cores) for cores in dict(masks).values()] == [[2, 3, 5, 7]] * job_count


def test_jobs_run_although_the_affinity_is_refused(monkeypatch):
    def refuse_affinity(*_):
        raise PermissionError

    finished = queue.SimpleQueue()
    monkeypatch.setattr(os, "sched_setaffinity", refuse_affinity, raising=False)
    workers.start_jobs([lambda: finished.put("finished")])
    assert finished.get(timeout=30) == "finished"
