"""Saturates one real entry node with prompts, then with tokens. A one-stage model keeps the stages from limiting it.

Run from the repository root: python -m benchmarks.http_entry_node
"""

import asyncio
import time
from collections import Counter
from urllib.parse import urlsplit

import typer
import uvloop

from benchmarks.http_api import LIVENESS_REQUEST, build_request, send_request
from stagewire.config import ComputeConfig, Config, EntryConfig, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster

CONFIG = Config(
    model=ModelConfig(stage_count=1, activation_bytes=64, kv_bytes_per_token=4),
    compute=ComputeConfig(delay_ms=0, prefill_delay_ms=0, batch_delay_ms=5),
    entry=EntryConfig(max_streams_per_pipeline=1000),
)
WARMUP_S = 3.0
BURST_CONNECTION_COUNT = 100


class ClosedLoopClient(asyncio.Protocol):
    """Counts events without decoding them, so that the client is not the bottleneck."""

    def __init__(self, max_tokens, counts):
        self.max_tokens = max_tokens
        self.counts = counts

    def connection_made(self, transport):
        self.transport = transport
        self.send_prompt()

    def data_received(self, data):
        self.counts["tokens"] += data.count(b"\nid: ")
        self.counts["completions"] += b'"finish_reason":"length"' in data
        is_refused = data.startswith((b"HTTP/1.1 4", b"HTTP/1.1 5"))
        self.counts["errors"] += is_refused or b"event: error" in data
        if is_refused or data.endswith(b"0\r\n\r\n"):
            self.send_prompt()

    def send_prompt(self):
        messages = [{"role": "user", "content": f"{time.monotonic_ns() % 10**8} " * 30}]
        body = {"messages": messages, "stream": True, "max_tokens": self.max_tokens, "ignore_eos": True}
        self.transport.write(build_request(body, "/v1/chat/completions"))


async def measure_load(entry, client_count, max_tokens, duration_s):
    loop, port, counts = asyncio.get_running_loop(), urlsplit(entry.url).port, Counter()
    connections = [
        await loop.create_connection(lambda: ClosedLoopClient(max_tokens, counts), "127.0.0.1", port)
        for _ in range(client_count)
    ]
    await asyncio.sleep(WARMUP_S)
    counts.clear()
    started_at = time.monotonic()
    await asyncio.sleep(duration_s)
    rates = ", ".join(f"{count / (time.monotonic() - started_at):.0f} {name}/s" for name, count in counts.items())
    burst_s = max(await asyncio.gather(*(send_request(port, LIVENESS_REQUEST) for _ in range(BURST_CONNECTION_COUNT))))
    print(f"{client_count} clients, {max_tokens=}: {rates}; {BURST_CONNECTION_COUNT} new connections: {burst_s:.2f} s")
    for transport, _ in connections:
        transport.abort()


def run_benchmark(duration_s: float = 10.0):
    with LocalCluster(CONFIG, pipeline_count=3) as cluster:
        for client_count, max_tokens in [(100, 1), (900, 512)]:
            uvloop.run(measure_load(cluster.entries[0], client_count, max_tokens, duration_s))


if __name__ == "__main__":
    typer.run(run_benchmark)
