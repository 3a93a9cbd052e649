"""Runs each job in its own process with resource limits, so that no job can crash or exhaust the caller.

A server process builds the state that all jobs share, and forks for each job. It exits when its caller does.
"""

import contextlib
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

MAX_CPU_TIME_S = 10
MAX_MEMORY_MIB = 512  # Of address space, beyond the server's.
STACK_BYTES = 32 * 2**20
_SOCKET_TIMEOUT_S = 60.0  # For a process that is frozen or starved.
_NICENESS = 5
_JOB_HEADER = struct.Struct("d")  # The job's own limit of CPU time in seconds, or 0.
_END = b"\0"  # Follows a result, or stands alone if the job ended its own process.


class JobAbortedError(Exception):
    """The job's process exceeded a limit, crashed or raised an exception."""


class ForkServer:
    """Starts `python -m module_name`, which must call `serve_jobs`, at the first job. Thread-safe."""

    def __init__(self, module_name: str, encode_setup: Callable[[], bytes]) -> None:
        self._module_name = module_name
        self._encode_setup = encode_setup
        self._lock = threading.Lock()
        self._server: _ServerProcess | None = None

    def run_job(self, job: bytes, max_cpu_time_s: float | None = None) -> bytes:
        """Raises `JobAbortedError`, or `OSError` if the failure is not the job's."""
        with self._lock:
            if (server := self._server) is None or server.has_timed_out or server.process.poll() is not None:
                server = self._server = _ServerProcess(self._module_name, self._encode_setup())
        try:
            result = server.exchange_messages(_JOB_HEADER.pack(max_cpu_time_s or 0) + job)
        except OSError as error:
            if isinstance(error, TimeoutError) or not server.has_timed_out:
                raise
            return self.run_job(job, max_cpu_time_s)  # Another job's timeout killed the server's process group.
        if not result:
            raise JobAbortedError
        return result


class _ServerProcess:
    def __init__(self, module_name: str, setup: bytes) -> None:
        self.has_timed_out = False
        self._control_socket, server_socket = socket.socketpair()
        self._control_socket.settimeout(_SOCKET_TIMEOUT_S)
        with server_socket:
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", module_name],
                stdin=server_socket.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,  # The caller's is its event log, and a traceback may quote a job.
                env=os.environ | {"TOKENIZERS_PARALLELISM": "false", "OPENBLAS_NUM_THREADS": "1"},
                process_group=0,
            )
        self._stop = weakref.finalize(self, _stop_server, self.process, self._control_socket)
        self.exchange_messages(setup)

    def exchange_messages(self, message: bytes) -> bytes:
        local_socket, remote_socket = socket.socketpair()
        with local_socket, remote_socket:
            try:
                socket.send_fds(self._control_socket, [b"\0"], [remote_socket.fileno()])
                remote_socket.close()
                local_socket.settimeout(_SOCKET_TIMEOUT_S)
                local_socket.sendall(message)
                local_socket.shutdown(socket.SHUT_WR)
                reply = _read_message(local_socket)
            except TimeoutError:
                self.has_timed_out = True
                self._stop()
                raise
        if not reply.endswith(_END):
            raise ChildProcessError("the child process did not start, or was killed")
        return reply.removesuffix(_END)


def _stop_server(process: subprocess.Popen[bytes], control_socket: socket.socket) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    control_socket.close()


def _read_message(connection: socket.socket) -> bytes:
    with connection.makefile("rb") as file:
        return file.read()


def serve_jobs(create_handler: Callable[[bytes], Callable[[bytes], bytes]]) -> None:
    """`create_handler` receives the setup. The handler returns the result of a job, which must not be empty."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # systemd sends it to every process of a node that is to drain.
    control_socket, handle_job = socket.socket(fileno=sys.stdin.fileno()), None
    while descriptors := socket.recv_fds(control_socket, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            if handle_job is None:
                handle_job = create_handler(_read_message(connection))
                connection.sendall(_END)
            elif os.fork() == 0:
                try:
                    control_socket.close()
                    _supervise_job(handle_job, connection)
                finally:
                    os._exit(0)


def _supervise_job(handle_job: Callable[[bytes], bytes], connection: socket.socket) -> None:
    """Returns in both processes. No limit sends SIGKILL, so that signal is not the job's fault."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if (process_id := os.fork()) == 0:
        _run_limited_job(handle_job, connection)
    elif os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) != -signal.SIGKILL:
        connection.sendall(_END)


def _run_limited_job(handle_job: Callable[[bytes], bytes], connection: socket.socket) -> None:
    message = _read_message(connection)
    job = message[_JOB_HEADER.size :]
    signal.setitimer(signal.ITIMER_PROF, *_JOB_HEADER.unpack_from(message))  # SIGPROF ends the process.
    max_bytes = psutil.Process().memory_info().vms + MAX_MEMORY_MIB * 2**20
    limits = {resource.RLIMIT_CORE: 0, resource.RLIMIT_CPU: MAX_CPU_TIME_S, resource.RLIMIT_AS: max_bytes}
    for name, limit in limits.items():
        with contextlib.suppress(ValueError):  # The inherited limit is lower.
            resource.setrlimit(name, (limit, resource.getrlimit(name)[1]))
    with contextlib.suppress(OSError):  # If the machine runs out of memory, the kernel ends this process first.
        Path("/proc/self/oom_score_adj").write_text("1000")
    os.nice(_NICENESS)
    threading.stack_size(STACK_BYTES)  # The main thread's depends on `ulimit -s`.
    connection.sendall(ThreadPoolExecutor(1).submit(handle_job, job).result())
