"""Measures the request log's latency while a partition heals. It needs root.

    python benchmarks/request_log_heal.py --busy-share 0.8 --fsync-ms 5

Each entry node is a process that runs only membership and the request log. It accepts requests with idempotency keys,
reads each one, and later decides it. A third of the nodes is cut off, and creates new groups meanwhile. The result has
the durations of the decisions that began before the partition and after the heal, and the time of the last view change.
"""

import argparse
import asyncio
import ctypes
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from request_log_repair import RETENTION_S, open_log

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.wal import WriteAheadLog
from stagewire.testing.namespace_network import NamespaceNetwork
from stagewire.transport.environment import run_event_loop
from stagewire.transport.keys import generate_cluster_key

BUSY_SLICE_S = 0.02
START_TIME_S = 5.0
PORT = 7000


def delay_commits(delay_s):
    record_commit = WriteAheadLog.record_commit
    WriteAheadLog.record_commit = lambda wal: (time.sleep(delay_s), record_commit(wal))


async def occupy_event_loop(busy_share):
    """Stands for the node's token traffic. It holds the GIL as that does, but needs no core."""
    sleep_with_gil = ctypes.PyDLL(None).usleep
    while busy_share:
        end_time = time.perf_counter() + BUSY_SLICE_S
        while time.perf_counter() < end_time:
            sleep_with_gil(100)
        await asyncio.sleep(BUSY_SLICE_S * (1 - busy_share) / busy_share)


async def run_request(log, arguments):
    with suppress(UnavailableError):
        location = await log.locate_request(os.urandom(16).hex(), is_idempotent=True)
        request = await log.create_request(location, os.urandom(4096))
        await log.read_request(request.request_id)
        await asyncio.sleep(random.uniform(0, 2 * arguments.request_s))
        started_at, is_decided = time.time(), False
        with suppress(UnavailableError):
            await log.decide_request(request, Content(bytes(512), Outcome("completed"), list(range(256))), RETENTION_S)
            is_decided = True
        duration_s = time.time() - started_at
        log.context.environment.log.write_event("decision", at=started_at, duration_s=duration_s, is_decided=is_decided)


async def run_node(arguments):
    delay_commits(arguments.fsync_ms / 1000)
    sys.setswitchinterval(arguments.switch_interval_ms / 1000)
    directory, address, seed = arguments.node
    async with open_log(Path(directory), address, [seed]) as log:
        await asyncio.sleep(START_TIME_S)
        log.context.actor.spawn_task(occupy_event_loop(arguments.busy_share))
        while True:
            await asyncio.sleep(random.expovariate(arguments.requests_per_s / arguments.entry_count))
            log.context.actor.spawn_task(run_request(log, arguments))


def summarize_decisions(events, start_time, end_time):
    decisions = [event for event in events if event["event"] == "decision" and start_time <= event["at"] < end_time]
    durations_s = sorted(event["duration_s"] for event in decisions)
    quantiles = {"p50_s": 0.5, "p90_s": 0.9, "p99_s": 0.99, "max_s": 1.0}
    return {
        "count": len(decisions),
        "failed_count": sum(not event["is_decided"] for event in decisions),
        **{name: round(durations_s[int(share * (len(decisions) - 1))], 3) for name, share in quantiles.items()},
    }


def run_cluster(arguments, directory):
    os.environ["STAGEWIRE_CLUSTER_KEY"] = generate_cluster_key()
    with NamespaceNetwork() as network:
        hosts, processes = [network.create_host() for _ in range(arguments.entry_count)], []
        try:
            for index, host in enumerate(hosts):
                node = str(directory / str(index)), f"{host.ip_address}:{PORT}", f"{hosts[0].ip_address}:{PORT}"
                with (directory / f"{index}.jsonl").open("w") as log_file:
                    command = *host.command_prefix, sys.executable, *sys.argv, "--node", *node
                    processes.append(subprocess.Popen(command, stderr=log_file))
            time.sleep(START_TIME_S + arguments.warmup_s)
            cut_at, heal_partition = time.time(), network.partition_hosts(hosts[-(len(hosts) // 3) :])
            time.sleep(arguments.partition_s)
            heal_partition()
            healed_at = time.time()
            time.sleep(arguments.observation_s)
        finally:
            for process in processes:
                process.kill()
                process.wait()
    events = [json.loads(line) for path in directory.glob("*.jsonl") for line in path.read_text().splitlines()]
    change_times = [event["time"] - healed_at for event in events if event["event"] == "request_log_view_changed"]
    return {
        "before": summarize_decisions(events, 0, cut_at - 1),
        "after_heal": summarize_decisions(events, healed_at, healed_at + 15),
        "view_change_count": sum(each > 0 for each in change_times),
        "last_view_change_s": round(max(change_times), 1),
        "healed_at": healed_at,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--entry-count", type=int, default=9)
    parser.add_argument("--requests-per-s", type=float, default=30.0, help="of all nodes together")
    parser.add_argument("--request-s", type=float, default=20.0, help="the mean time from acceptance to decision")
    parser.add_argument("--busy-share", type=float, default=0.8, help="of each event loop's time")
    parser.add_argument("--fsync-ms", type=float, default=5.0, help="added to each commit")
    parser.add_argument("--switch-interval-ms", type=float, default=0.2, help="of the GIL, as in `stagewire entry`")
    parser.add_argument("--warmup-s", type=float, default=15.0)
    parser.add_argument("--partition-s", type=float, default=30.0)
    parser.add_argument("--observation-s", type=float, default=25.0)
    parser.add_argument("--output-directory", type=Path, help="keeps the event logs")
    parser.add_argument("--node", nargs=3, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.node:
        run_event_loop(run_node(arguments))
    with tempfile.TemporaryDirectory() as directory:
        output_directory = arguments.output_directory or Path(directory)
        output_directory.mkdir(exist_ok=True)
        print(json.dumps(run_cluster(arguments, output_directory)))


if __name__ == "__main__":
    main()
