"""Child processes that never outlive their parent, and the ports that they listen on."""

import os
import random
import socket
import subprocess
import sys
from collections.abc import Sequence
from typing import Any

from stagewire.errors import UsageError

# Below the ephemeral range, so that no outgoing connection takes the port of a node that is not running.
PORT_RANGE = range(10_000, 32_768)


class ProcessGroup:
    """The group's leader reads a pipe from this process, and kills the group at EOF, which SIGKILL also causes."""

    def __init__(self) -> None:
        self._leader = subprocess.Popen(
            ["/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0"], stdin=subprocess.PIPE, process_group=0
        )
        self._processes: list[subprocess.Popen[bytes]] = []

    def start_process(self, command: Sequence[str], **popen_options: Any) -> subprocess.Popen[bytes]:
        popen_options.setdefault("stdin", subprocess.DEVNULL)
        try:
            process = subprocess.Popen(command, process_group=self._leader.pid, **popen_options)
        except OSError as error:
            raise UsageError(f"cannot run {command[0]}: {error.strerror}") from error
        self._processes.append(process)
        return process

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        if self._leader.returncode is None:
            self._leader.communicate()
        for process in self._processes:
            process.wait()


class PortAllocator:
    def __init__(self) -> None:
        self._reservations: dict[int, socket.socket] = {}

    def allocate_port(self) -> int:
        """Return a port that is free for TCP and UDP. On Linux no other allocator returns it until `close`."""
        for _ in PORT_RANGE:
            port = random.SystemRandom().choice(PORT_RANGE)
            if port in self._reservations:
                continue
            reservation = socket.socket()
            try:
                reservation.bind(("127.0.0.1", port))
                with socket.socket(type=socket.SOCK_DGRAM) as datagram_socket:
                    datagram_socket.bind(("127.0.0.1", port))
            except OSError:
                reservation.close()
                continue
            # A server sets SO_REUSEADDR, so it can bind beside this socket. The bind above does not, so it cannot.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if sys.platform != "linux":
                reservation.close()
            self._reservations[port] = reservation
            return port
        raise UsageError(f"no free port between {PORT_RANGE.start} and {PORT_RANGE.stop}")

    def close(self) -> None:
        for reservation in self._reservations.values():
            reservation.close()


def get_core_count() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
