"""Measures a lone node's time to `node_started`, its resident memory, and its time from SIGTERM to exit."""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time

import psutil

from stagewire.launcher.processes import PortAllocator
from stagewire.transport.keys import generate_cluster_key

REPEAT_COUNT = 5


def measure_node(arguments: list[str]) -> dict[str, float]:
    environment = os.environ | {"STAGEWIRE_CLUSTER_KEY": generate_cluster_key()}
    started_at = time.perf_counter()
    with subprocess.Popen(
        [sys.executable, "-m", "stagewire", *arguments], env=environment, stderr=subprocess.PIPE
    ) as process:
        try:
            next(line for line in process.stderr if json.loads(line)["event"] == "node_started")
            start_s = time.perf_counter() - started_at
            time.sleep(0.5)
            rss_mib = psutil.Process(process.pid).memory_info().rss / 2**20
        finally:
            terminated_at = time.perf_counter()
            process.terminate()
            process.communicate()
    return {"start_s": start_s, "rss_mib": rss_mib, "exit_s": time.perf_counter() - terminated_at}


def main() -> None:
    ports = PortAllocator()
    address = f"127.0.0.1:{ports.allocate_port()}"
    with tempfile.TemporaryDirectory() as data_directory:
        for arguments in (["stage", "--stage", "0"], ["entry", "--http", "127.0.0.1:0", "--data-dir", data_directory]):
            runs = [measure_node([*arguments, "--listen", address, "--seeds", address]) for _ in range(REPEAT_COUNT)]
            for name in runs[0]:
                values = [run[name] for run in runs]
                print(f"{arguments[0]} {name}: median {statistics.median(values):.2f}, worst {max(values):.2f}")


if __name__ == "__main__":
    main()
