"""Measures the CPU time of real entry nodes for each token of the `chat` workload.

    python -m benchmarks.entry_cpu                     # 900 streams, 8 entry nodes, 60 pipelines: needs 12 cores
    python -m benchmarks.entry_cpu --pipelines 16 --loaded-entries 2 --source old/src

A pipeline has one small stage with the default token rate, so that the entry nodes see the traffic of a full cluster.
The clients do not decode their events. The last line of the output is JSON.
"""

import argparse
import asyncio
import json
import secrets
import time
from collections import Counter
from urllib.parse import urlsplit

import uvloop

from benchmarks.http_api import build_request
from benchmarks.trial import parse_source
from stagewire.config import Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.workloads import STREAMS_PER_PIPELINE, Workload, WorkloadSpec

CONFIG = Config(model=ModelConfig(stage_count=1, activation_bytes=1024))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--source", type=parse_source, help="the nodes' version: a checkout, or its src directory")
    parser.add_argument("--pipelines", type=int, default=60)
    parser.add_argument("--entries", type=int, default=8)
    parser.add_argument("--loaded-entries", type=int, help="the entry nodes that get requests. Default: all")
    parser.add_argument("--streams", type=int, help=f"default: {STREAMS_PER_PIPELINE} for each pipeline")
    parser.add_argument("--idempotency-keys", action="store_true", help="as the Python client sends them")
    parser.add_argument("--warmup", type=float, default=8)
    parser.add_argument("--duration", type=float, default=10)
    return parser.parse_args()


class ChatClient(asyncio.Protocol):
    def __init__(self, workload, counts, gaps, has_key):
        self.workload, self.counts, self.gaps, self.has_key = workload, counts, gaps, has_key

    def connection_made(self, transport):
        self.transport = transport
        self.send_prompt(self.workload.create_first_request())

    def data_received(self, data):
        if token_count := data.count(b"\nid: "):
            now = time.monotonic()
            if self.token_at is not None:
                self.gaps.append(now - self.token_at)
            self.token_at = now
            self.counts["tokens"] += token_count
        is_refused = data.startswith((b"HTTP/1.1 4", b"HTTP/1.1 5"))
        self.counts["errors"] += is_refused or b"event: error" in data
        if is_refused or data.endswith(b"0\r\n\r\n"):
            self.send_prompt(self.workload.create_request())

    def send_prompt(self, body):
        self.counts["requests"] += 1
        self.token_at = None
        request = build_request(body | {"stream": True}, "/v1/chat/completions")
        header = f"\r\nIdempotency-Key: {secrets.token_hex()}\r\n".encode() if self.has_key else b"\r\n"
        self.transport.write(request.replace(b"\r\n", header, 1))


async def measure_load(cluster, options):
    loop, counts, gaps = asyncio.get_running_loop(), Counter(), []
    workload = Workload(WorkloadSpec(first_prompt_tokens=32, seed=1), CONFIG.model)
    loaded, stream_count = cluster.entries[: options.loaded_entries], options.streams
    stream_count = stream_count or STREAMS_PER_PIPELINE * options.pipelines
    print("loaded entry nodes:", *(entry.process.pid for entry in loaded), flush=True)
    for index in range(stream_count):
        port = urlsplit(loaded[index % len(loaded)].url).port
        client = ChatClient(workload, counts, gaps, options.idempotency_keys)
        await loop.create_connection(lambda client=client: client, "127.0.0.1", port)
        await asyncio.sleep(options.warmup / 2 / stream_count)
    await asyncio.sleep(options.warmup / 2)
    counts.clear()
    gaps.clear()
    started_at, start_times = time.monotonic(), {node: node.get_cpu_seconds() for node in cluster.nodes}
    await asyncio.sleep(options.duration)
    elapsed_s = time.monotonic() - started_at

    def compute_token_us(nodes):
        return round(1e6 * sum(node.get_cpu_seconds() - start_times[node] for node in nodes) / counts["tokens"], 1)

    gaps.sort()
    return {
        **{f"{name}_per_s": round(count / elapsed_s, 1) for name, count in counts.items()},
        "gap_ms_p50_p99_max": [round(1000 * gaps[int(share * (len(gaps) - 1))]) for share in (0.5, 0.99, 1)],
        "stage_us_per_token": compute_token_us(cluster.stages),
        "loaded_entry_us_per_token": compute_token_us(loaded),
        "entry_us_per_token": compute_token_us(cluster.entries),
    }


def main():
    options = parse_options()
    environment = {"PYTHONPATH": str(options.source)} if options.source else {}
    shape = {"pipeline_count": options.pipelines, "entry_count": options.entries}
    with LocalCluster(CONFIG, **shape, environment=environment) as cluster:
        print(json.dumps(uvloop.run(measure_load(cluster, options))), flush=True)
        cluster.stop(timeout_s=0)


if __name__ == "__main__":
    main()
