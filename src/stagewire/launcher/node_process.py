"""One node of a local cluster: its arguments and its process."""

import contextlib
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from stagewire.launcher.event_logs import Event, read_events


@dataclass(frozen=True)
class Host:
    ip_address: str = "127.0.0.1"
    command_prefix: tuple[str, ...] = ()  # Runs a command on this host.


@dataclass(frozen=True)
class NodeSpec:
    role: str
    host: Host
    address: str
    metrics_address: str | None = None
    site: str = ""
    stage_index: int | None = None
    pipeline: int | None = None
    http_address: str | None = None
    data_directory: Path | None = None

    def build_arguments(self) -> list[str]:
        options = {
            "--listen": self.address,
            "--metrics": self.metrics_address,
            "--site": self.site or None,
            "--stage": self.stage_index,
            "--pipeline": self.pipeline,
            "--http": self.http_address,
            "--data-dir": self.data_directory,
        }
        return [self.role, *(str(part) for option in options.items() if option[1] is not None for part in option)]


class NodeProcess:
    def __init__(self, spec: NodeSpec, process: subprocess.Popen[bytes], log_path: Path) -> None:
        self.spec = spec
        self.process = process
        self.log_path = log_path
        self.started_at = time.time()
        self.is_paused = False
        self.is_exit_expected = False
        self._node_id: str | None = None
        self._cpu_seconds = 0.0

    @property
    def url(self) -> str:
        return f"http://{self.spec.http_address}"

    @property
    def is_running(self) -> bool:
        return self.process.poll() is None

    @property
    def node_id(self) -> str | None:
        """None until the node has logged `node_started`."""
        if self._node_id is None:
            starts = (event for event in read_events(self.log_path) if event["event"] == "node_started")
            self._node_id = next((event["node_id"] for event in starts), None)
        return self._node_id

    def read_events(self) -> list[Event]:
        return list(read_events(self.log_path))

    def describe_exit(self) -> str:
        last_line = self.log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]
        return f"{self.log_path.stem} exited with code {self.process.returncode}: {last_line}"

    def kill(self) -> None:
        self.get_cpu_seconds()
        self.is_exit_expected = True
        self.process.kill()
        self.process.wait()

    def drain(self) -> None:
        """Send SIGTERM, and return without waiting for the exit."""
        self.get_cpu_seconds()
        self.is_exit_expected = True
        self.process.terminate()

    def pause(self) -> None:
        self.is_paused = True
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.is_paused = False
        self.process.send_signal(signal.SIGCONT)

    def get_cpu_seconds(self) -> float:
        """Return user plus system time, or the last reading once the process has exited."""
        if self.is_running:
            with contextlib.suppress(psutil.NoSuchProcess):
                times = psutil.Process(self.process.pid).cpu_times()
                self._cpu_seconds = times.user + times.system
        return self._cpu_seconds

    def get_rss_bytes(self) -> int:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.is_running:
                return int(psutil.Process(self.process.pid).memory_info().rss)
        return 0
