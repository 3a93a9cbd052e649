"""Send one wave of streams to unpinned stage processes that saturate this host's cores, with no fault.

    python benchmarks/saturation.py                    # 480 stages, 8 entry nodes and 900 streams
    taskset -c 0-15 python benchmarks/saturation.py --source old/src --output-tokens 128

Each client sends one request, and repeats it after a 429. The last line of the output is JSON, in which times are
seconds and counts of events cover the load. The exit code is 1 unless every stream completed and `verify` passed.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, wait
from pathlib import Path

import psutil
import uvloop
from trial import parse_source

from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.client import AsyncClient
from stagewire.config import Config
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.processes import get_core_count
from stagewire.testing.history import HISTORY_FILE_NAME, HistoryWriter, RunEnd, RunStart, StreamRecord
from stagewire.testing.load import STREAMS_PER_WORKER
from stagewire.testing.load_worker import REJECTION_BACKOFF_S
from stagewire.testing.promises import is_verified, verify_promises
from stagewire.testing.recording import look_up_request, record_stream
from stagewire.testing.report import summarize_durations, summarize_first_tokens
from stagewire.testing.scenario import load_results
from stagewire.testing.workloads import (
    DECODE_PROMPT_TOKENS,
    MAX_OUTPUT_TOKENS,
    STREAMS_PER_PIPELINE,
    Workload,
    WorkloadSpec,
)

IDLE_S = 5.0  # Between readiness and the wave. The client processes start meanwhile.
SAMPLE_INTERVAL_S = 1.0


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--source", type=parse_source, help="the nodes' version: a checkout, or its src directory")
    parser.add_argument("--pipelines", type=int, default=60)
    parser.add_argument("--entries", type=int, default=8)
    parser.add_argument("--streams", type=int, help=f"default: {STREAMS_PER_PIPELINE} for each pipeline")
    parser.add_argument("--prompt-tokens", type=int, default=DECODE_PROMPT_TOKENS)
    parser.add_argument("--output-tokens", type=int, default=MAX_OUTPUT_TOKENS)
    parser.add_argument("--placement", choices=["free", "stage", "pinned"], default="free")
    parser.add_argument("--cores", type=int, help="use only this many of the cores in the affinity mask")
    parser.add_argument("--retry-timeout", type=float, default=math.inf, help="seconds in which a 429 is retried")
    parser.add_argument("--timeout", type=float, default=300, help="seconds after which open streams are abandoned")
    parser.add_argument("--start-timeout", type=float, default=300, help="seconds until the cluster must be ready")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    parser.add_argument("--output-directory", type=Path, help="keeps the history and the logs")
    return parser.parse_args()


def run_clients(entry_urls, bodies, started_at, options):
    """Return a record of each request that this process sent, refused ones included."""
    records = []

    async def send_until_accepted(client, body):
        while True:
            records.append(record := StreamRecord(body, time.time(), prompt_tokens=options.prompt_tokens))
            await record_stream(client, record)
            if record.accepted_at is not None or time.time() > started_at + options.retry_timeout:
                return
            await asyncio.sleep(REJECTION_BACKOFF_S * random.uniform(0.5, 1.5))

    async def run_wave():
        async with AsyncClient(entry_urls) as client:
            model_id = await client.get_model_id()
            await asyncio.sleep(started_at - time.time())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(options.timeout), asyncio.TaskGroup() as tasks:
                    for body in bodies:
                        tasks.create_task(send_until_accepted(client, {"model": model_id, **body}))
            await asyncio.gather(*(look_up_request(client, record) for record in records if record.request_id))

    uvloop.run(run_wave())
    return records


def count_descriptors(cluster, *, skip_sockets=False):
    count = 0
    for node in cluster.nodes:
        with contextlib.suppress(OSError):  # The node has exited.
            paths = list(os.scandir(f"/proc/{node.process.pid}/fd"))
            count += sum(not Path(path).is_socket() for path in paths) if skip_sockets else len(paths)
    return count


def measure_cpu_time_s(cluster):
    total_s = 0.0
    for node in cluster.nodes:
        with contextlib.suppress(psutil.Error):  # The node has exited.
            times = psutil.Process(node.process.pid).cpu_times()
            total_s += times.user + times.system
    return total_s


def send_wave(cluster, options):
    """Save the history, and return the figures that are sampled during the load."""
    spec = WorkloadSpec(
        name="decode",
        stream_count=options.streams or STREAMS_PER_PIPELINE * options.pipelines,
        prompt_tokens=options.prompt_tokens,
        output_tokens=options.output_tokens,
        seed=options.seed,
    )
    workload = Workload(spec, cluster.config.model)
    bodies = [workload.create_request() for _ in range(spec.stream_count)]
    file_count = count_descriptors(cluster, skip_sockets=True)  # Only sockets are opened under load.
    worker_count, started_at = math.ceil(len(bodies) / STREAMS_PER_WORKER), time.time() + IDLE_S
    peak_count, min_available_bytes = 0, math.inf
    cpu_time_s, measured_at = measure_cpu_time_s(cluster), time.monotonic()
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(run_clients, cluster.entry_urls, bodies[index::worker_count], started_at, options)
            for index in range(worker_count)
        ]
        while wait(futures, SAMPLE_INTERVAL_S).not_done:
            peak_count = max(peak_count, count_descriptors(cluster))
            min_available_bytes = min(min_available_bytes, psutil.virtual_memory().available)
    used_core_count = (measure_cpu_time_s(cluster) - cpu_time_s) / (time.monotonic() - measured_at)
    streams = [stream for future in futures for stream in future.result()]
    start = RunStart(started_at, spec, cluster.config, is_fault_list_complete=True)
    with contextlib.closing(HistoryWriter(cluster.root_directory / HISTORY_FILE_NAME)) as writer:
        for record in (start, *streams, RunEnd(max(stream.ended_at for stream in streams), len(streams))):
            writer.write_record(record)
    return {
        "node_cpu_share": round(used_core_count / get_core_count(), 2),
        "peak_socket_count": peak_count - file_count,
        "min_available_gib": round(min_available_bytes / 2**30, 1),
        "unexpected_exits": cluster.find_unexpected_exits(),
    }


def round_seconds(durations):
    """Return p50, p99 and the maximum. An accepted stream with no token makes them infinite."""
    return durations and [round(value / 1000, 3) for value in (durations.p50_ms, durations.p99_ms, durations.max_ms)]


def summarize_run(history, events, retry_timeout_s):
    start, end = history.starts[0].time, history.ends[0].time
    streams, load_events = history.accepted_streams, [event for event in events if start <= event["time"] <= end]
    verdicts = verify_promises(history, events)
    # An abandoned stream's last wait counts as a gap.
    waits = (list(itertools.pairwise([*stream.token_times, stream.ended_at])) for stream in streams)
    longest_gaps = [max(later - earlier for earlier, later in pairs) for pairs in waits if pairs]
    deaths = select_events(events, "member_dead")
    return {
        "stream_count": history.starts[0].workload.stream_count,
        "accepted_count": len(streams),
        "accepted_in_time_count": sum(stream.accepted_at - start <= retry_timeout_s for stream in streams),
        "completed_count": sum(stream.outcome == "completed" for stream in streams),
        "outcomes": Counter(stream.error_code or stream.outcome for stream in streams),
        "not_found_count": sum(stream.not_found_at is not None for stream in streams),
        "duration_s": round(end - start, 1),
        "tokens_per_s": round(sum(len(stream.texts) for stream in streams) / (end - start), 1),
        "first_token_s": round_seconds(summarize_first_tokens(streams)),
        "longest_gap_s": round_seconds(summarize_durations(longest_gaps)),
        "false_death_count": len({event["member_id"] for event in deaths if start <= event["time"] <= end}),
        "startup_false_death_count": len({event["member_id"] for event in deaths if event["time"] < start}),
        "planner_move_count": sum(event["move_count"] for event in select_events(load_events, "placement_planned")),
        "takeover_count": len(select_events(load_events, "request_taken_over")),
        "status_429_count": sum(stream.http_status == 429 for stream in history.streams),
        "error_codes": Counter(stream.error_code for stream in history.streams if stream.error_code),
        "attempts": Counter(event["reason"] for event in select_events(load_events, "attempt_started")),
        "verify": ",".join(verdict.promise for verdict in verdicts if not is_verified([verdict])) or "pass",
    }


def main():
    options = parse_options()
    interrupt_on_termination()
    if options.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    with tempfile.TemporaryDirectory(prefix="stagewire-") as temporary_directory:
        directory, launched_at = options.output_directory or Path(temporary_directory), time.time()
        with LocalCluster(
            Config(),
            pipeline_count=options.pipelines,
            entry_count=options.entries,
            placement=options.placement,
            directory=directory,
            seed=options.seed,
            environment={"PYTHONPATH": str(options.source)} if options.source else {},
            ready_timeout_s=options.start_timeout,
        ) as cluster:
            figures = {"core_count": get_core_count(), "ready_s": round(time.time() - launched_at, 1)}
            print(f"{cluster.describe_shape()}: ready after {figures['ready_s']} s", file=sys.stderr)
            figures |= send_wave(cluster, options)
        figures = summarize_run(*load_results(directory), options.retry_timeout) | figures
    print(json.dumps({"source": options.source and str(options.source), "seed": options.seed, **figures}))
    return int(figures["verify"] != "pass" or figures["completed_count"] < figures["stream_count"])


if __name__ == "__main__":
    sys.exit(main())
