"""Starves real entry nodes of CPU time under a closed-loop load, and then returns it. It needs root.

    python -m benchmarks.entry_starvation --phases 0:15,14:35,19:110,14:60,0:20

The entry nodes share the last core of the affinity mask with a busy process, so their nice value sets their CPU time.
A phase is `NICE:SECONDS`. With five nodes, nice 14 leaves each 4% of a core, and nice 19 leaves it 1.5%. The stages and
the clients use the other cores. The output has a line for each 5 s, and its last line is JSON.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import psutil
import uvloop

from benchmarks.trial import parse_source
from stagewire.client import AsyncClient
from stagewire.config import ComputeConfig, Config, EntryConfig, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.history import StreamRecord
from stagewire.testing.recording import record_stream
from stagewire.testing.workloads import Workload, WorkloadSpec

CONFIG = Config(
    model=ModelConfig(stage_count=1, activation_bytes=1024),
    compute=ComputeConfig(delay_ms=0.05, prefill_delay_ms=0.01, batch_delay_ms=200),
    entry=EntryConfig(max_streams_per_pipeline=200),
)
CLIENT_COUNT = 3
OUTPUT_TOKENS = 512
RAMP_S = 8
SAMPLE_INTERVAL_S = 5
COUNTED_EVENTS = ("request_taken_over", "attempt_started", "member_dead")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--source", type=parse_source, help="the nodes' version: a checkout, or its src directory")
    parser.add_argument("--phases", default="0:15,14:35,19:110,14:60,0:20")
    parser.add_argument("--entries", type=int, default=5)
    parser.add_argument("--pipelines", type=int, default=12)
    parser.add_argument("--streams", type=int, default=750)
    parser.add_argument("--output-directory", type=Path, help="keeps the logs")
    return parser.parse_args()


def set_priority(entries, core, nice_value):
    for entry in entries:
        for thread in psutil.Process(entry.process.pid).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, [core])
                os.setpriority(os.PRIO_PROCESS, thread.id, nice_value)


async def run_load(cluster, options, core, records):
    """Append a record of each request to `records`. Return the start, end, nice value and CPU share of each sample."""
    spec = WorkloadSpec(name="decode", output_tokens=OUTPUT_TOKENS, seed=1)
    workload, generator, samples = Workload(spec, CONFIG.model), random.Random(1), []

    async def send_requests(client, model_id):
        await asyncio.sleep(generator.uniform(0, RAMP_S))
        for token_count in itertools.chain([generator.randint(8, OUTPUT_TOKENS)], itertools.repeat(OUTPUT_TOKENS)):
            body = {"model": model_id, **workload.create_request(), "max_tokens": token_count}
            records.append(record := StreamRecord(body, time.time()))
            await record_stream(client, record)
            if record.accepted_at is None:
                await asyncio.sleep(generator.uniform(1, 3))

    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(AsyncClient(cluster.entry_urls)) for _ in range(CLIENT_COUNT)]
        model_id, rotation = await clients[0].get_model_id(), itertools.cycle(clients)
        tasks = [asyncio.create_task(send_requests(next(rotation), model_id)) for _ in range(options.streams)]
        for nice_value, duration_s in (map(int, phase.split(":")) for phase in options.phases.split(",")):
            set_priority(cluster.entries, core, nice_value)
            for _ in range(duration_s // SAMPLE_INTERVAL_S):
                started_at, cpu_s = time.time(), sum(entry.get_cpu_seconds() for entry in cluster.entries)
                await asyncio.sleep(SAMPLE_INTERVAL_S)
                cpu_s = sum(entry.get_cpu_seconds() for entry in cluster.entries) - cpu_s
                samples.append((started_at, time.time(), nice_value, cpu_s / SAMPLE_INTERVAL_S / options.entries))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return samples


def count_events(events, start, end):
    selected = (event for event in events if start <= event["time"] < end and event["event"] in COUNTED_EVENTS)
    return Counter(f"{event['event']}:{event.get('reason', '')}" for event in selected)


def print_results(records, samples, events):
    started_at, ended_at = samples[0][0], samples[-1][1]
    accepted = [record for record in records if record.accepted_at]
    waits = [
        list(itertools.pairwise([record.accepted_at, *record.token_times, min(record.ended_at or ended_at, ended_at)]))
        for record in accepted
    ]
    print("second | nice | entry CPU % | tokens/s | open streams | longest pause (s) | accepted | refused | events")
    for start, end, nice_value, cpu_share in samples:
        token_count = sum(start <= token_time < end for record in records for token_time in record.token_times)
        pauses = [min(last, end) - first for pairs in waits for first, last in pairs if first < end and start < last]
        figures = (
            f"{start - started_at:4.0f}",
            nice_value,
            round(100 * cpu_share, 1),
            round(token_count / (end - start)),
            sum(record.accepted_at < end <= (record.ended_at or end) for record in accepted),
            round(max(pauses, default=0), 1),
            sum(start <= record.accepted_at < end for record in accepted),
            sum(start <= (record.ended_at or 0) < end for record in records if not record.accepted_at),
            dict(count_events(events, start, end)),
        )
        print(*figures, sep=" | ")
    pauses = sorted(max(last - first for first, last in pairs) for pairs in waits)
    result = {
        "outcomes": Counter(record.error_code or record.outcome for record in records),
        "token_count": sum(len(record.token_times) for record in records),
        "events": count_events(events, started_at, ended_at),
        "longest_pause_s_p50_p99_max": [round(pauses[int((len(pauses) - 1) * share)], 1) for share in (0.5, 0.99, 1)],
        "pauses_over_30_s": sum(pause_s > MAX_STALL_S for pause_s in pauses),
    }
    print(json.dumps(result))


def main():
    options, records = parse_options(), []
    *other_cores, entry_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    environment = {"PYTHONPATH": str(options.source)} if options.source else {}
    shape = {"pipeline_count": options.pipelines, "entry_count": options.entries}
    with LocalCluster(CONFIG, **shape, directory=options.output_directory, environment=environment) as cluster:
        busy_process = cluster.process_group.start_process([sys.executable, "-c", "while True: pass"])
        os.sched_setaffinity(busy_process.pid, [entry_core])
        samples = uvloop.run(run_load(cluster, options, entry_core, records))
        events = cluster.read_events()
        cluster.stop(timeout_s=0)
    print_results(records, samples, events)


if __name__ == "__main__":
    main()
