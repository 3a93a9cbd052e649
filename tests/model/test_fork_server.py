"""A job that crashes or exhausts its process affects neither the caller nor other jobs."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from stagewire.model import fork_server
from stagewire.model.fork_server import MAX_MEMORY_MIB, ForkServer, JobAbortedError

MODULE_SOURCE = """
import ctypes, os
from stagewire.model import fork_server

fork_server.MAX_CPU_TIME_S = 1
fork_server.serve_jobs(lambda setup: lambda job: setup + str(eval(job)).encode())
"""


@pytest.fixture
def server(tmp_path, monkeypatch):
    (tmp_path / "evaluator.py").write_text(MODULE_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return ForkServer("evaluator", lambda: b" ")


@pytest.mark.parametrize(
    "job",
    [
        "ctypes.string_at(0)",
        f"len(bytes({MAX_MEMORY_MIB + 1} * 2**20))",
        pytest.param("sum(range(10**15))", marks=pytest.mark.extended),
    ],
)
def test_crash_or_exceeded_limit_aborts_only_its_job(server, job):
    with pytest.raises(JobAbortedError):
        server.run_job(job.encode())
    assert server.run_job(b"6 * 7") == b" 42"


def test_killed_job_is_not_blamed(server):
    with pytest.raises(ChildProcessError):
        server.run_job(b"os.kill(os.getpid(), 9)")


def test_job_does_not_wait_for_another(server, tmp_path):
    os.mkfifo(path := tmp_path / "fifo")
    with ThreadPoolExecutor(1) as executor:
        blocked_job = executor.submit(server.run_job, f"open({str(path)!r}).read()".encode())
        with path.open("w") as fifo:
            assert server.run_job(b"1") == b" 1"
            fifo.write("released")
    assert blocked_job.result() == b" released"


def test_killed_server_is_replaced(server):
    os.kill(server_id := int(server.run_job(b"os.getpgrp()")), signal.SIGKILL)
    os.waitid(os.P_PID, server_id, os.WEXITED | os.WNOWAIT)
    assert int(server.run_job(b"os.getpgrp()")) != server_id


def test_frozen_server_times_out_and_is_replaced(server, monkeypatch):
    os.kill(server_id := int(server.run_job(b"os.getpgrp()")), signal.SIGSTOP)
    os.waitid(os.P_PID, server_id, os.WSTOPPED)
    with monkeypatch.context() as patch, pytest.raises(TimeoutError):
        patch.setattr(fork_server, "_SOCKET_TIMEOUT_S", 0.05)
        server.run_job(b"1")
    assert server.run_job(b"1") == b" 1"


def test_job_with_its_own_cpu_time_limit_is_aborted_at_that_limit(server):
    job = b"any(sum(os.times()[:2]) > 0.5 for _ in iter(int, 1))"
    with pytest.raises(JobAbortedError):
        server.run_job(job, 0.02)


@pytest.mark.extended
def test_job_is_repeated_after_the_timeout_of_another(server, tmp_path, monkeypatch):
    os.mkfifo(path := tmp_path / "fifo")
    with ThreadPoolExecutor(1) as executor:
        blocked_job = executor.submit(server.run_job, f"open({str(path)!r}).read()".encode())
        with path.open("w"):
            path.unlink()
            path.write_text("repeated")
            kill_group = os.killpg
            with monkeypatch.context() as patch, pytest.raises(TimeoutError):
                patch.setattr(fork_server, "_SOCKET_TIMEOUT_S", 0.05)
                patch.setattr(os, "killpg", lambda *arguments: patch.undo() or kill_group(*arguments))
                server.run_job(b"os.kill(os.getpid(), %d)" % signal.SIGSTOP)
    assert blocked_job.result() == b" repeated"
