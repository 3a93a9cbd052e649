"""Measures the HTTP layer of one entry node, with a scripted token source in place of the cluster and the disk.

Run from the repository root: python -m benchmarks.http_api
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import time

import psutil
import typer
import uvloop

from stagewire.transport.sockets import raise_descriptor_limit
from tests.support.http_api import serve_scripted_api

LIVENESS_REQUEST = b"GET /live HTTP/1.1\r\nHost: localhost\r\n\r\n"


def build_request(body, path="/v1/completions"):
    encoded = body if isinstance(body, bytes) else json.dumps(body).encode()
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(encoded)}\r\n\r\n".encode() + encoded


async def serve_tokens(pipe, stream_count, tokens_per_s):
    """Append tokens in rotation. Each message ends an interval, whose token count and longest delay are sent."""
    async with serve_scripted_api(api_keys=[]) as api:
        api.service.is_automatic = False
        pipe.send(api.port)
        states = itertools.cycle([await api.service.submissions.get() for _ in range(stream_count)])
        while True:
            started_at, token_count, max_delay_s = time.monotonic(), 0, 0.0
            while not pipe.poll():
                for _ in range(20):
                    await asyncio.sleep(0.001)
                    due_count = int((time.monotonic() - started_at) * tokens_per_s) - token_count
                    max_delay_s = max(max_delay_s, due_count / tokens_per_s)
                    for state in itertools.islice(states, min(due_count, stream_count)):
                        state.append_token(token_count % 4096)
                        token_count += 1
                api.service.states.clear()
                api.service.submissions = asyncio.Queue()
            pipe.recv()
            pipe.send((token_count, max_delay_s))


class DiscardingProtocol(asyncio.Protocol):
    def data_received(self, data):
        pass


async def read_streams(port, stream_count):
    transports = []
    for _ in range(stream_count):
        transport, _ = await asyncio.get_running_loop().create_connection(DiscardingProtocol, "127.0.0.1", port)
        transport.write(build_request({"input": "Hello", "stream": True}, "/v1/responses"))
        transports.append(transport)
    await asyncio.Event().wait()


def run_coroutine(function, *arguments):
    uvloop.run(function(*arguments))


async def send_request(port, request):
    """Send `request` on a new connection, and return the seconds until the status line."""
    started_at = time.monotonic()
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        writer.write(request)
        await reader.readline()
        return time.monotonic() - started_at
    finally:
        writer.transport.abort()


async def send_requests(port, request, concurrency, duration_s):
    latencies_s = []

    async def repeat_request():
        while True:
            latencies_s.append(await send_request(port, request))

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s):
            await asyncio.gather(asyncio.Event().wait(), *(repeat_request() for _ in range(concurrency)))
    return latencies_s


def run_benchmark(stream_count: int = 900, tokens_per_s: int = 30_000, duration_s: float = 3.0):
    raise_descriptor_limit()
    context = multiprocessing.get_context("spawn")
    pipe, server_pipe = context.Pipe()
    arguments = (serve_tokens, server_pipe, stream_count, tokens_per_s)
    (server := context.Process(target=run_coroutine, args=arguments, daemon=True)).start()
    port = pipe.recv()
    context.Process(target=run_coroutine, args=(read_streams, port, stream_count), daemon=True).start()
    process = psutil.Process(server.pid)
    cases = {
        "streams only": (b"", 0),
        "200 connecting clients": (LIVENESS_REQUEST, 200),
        "32-token prompts": (build_request({"prompt": "word " * 32, "stream": True}), 32),
        "1,000-token prompts": (build_request({"prompt": "word " * 1000, "stream": True}), 32),
        "32,000-token prompts": (build_request({"prompt": "word " * 32_000, "stream": True}), 1),
        "8 MB prompts": (build_request({"prompt": "a " * 4_000_000}), 1),
        "8 MB of nesting": (build_request(b'{"prompt":' + b"[" * 8_000_000), 1),
        "100 unfinished 8 MB bodies": (build_request(b" " * 8_000_000)[:-1], 100),
        "1,000 unfinished 1 MB bodies": (build_request(b" " * 1_000_000)[:-1], 1000),
    }
    print(f"{'Case':28} tokens/s  CPU us/token  max token delay ms  requests/s  max latency ms  RSS MiB")
    for name, (request, concurrency) in cases.items():
        pipe.send(None)
        pipe.recv()
        started_at, initial_cpu_s = time.monotonic(), sum(process.cpu_times()[:2])
        latencies_s = uvloop.run(send_requests(port, request, concurrency, duration_s))
        pipe.send(None)
        token_count, max_delay_s = pipe.recv()
        cpu_s = sum(process.cpu_times()[:2]) - initial_cpu_s
        print(
            f"{name:28} {token_count / (time.monotonic() - started_at):8.0f} {1e6 * cpu_s / token_count:13.1f}"
            f" {1000 * max_delay_s:19.0f} {len(latencies_s) / duration_s:11.0f}"
            f" {1000 * max(latencies_s, default=0):15.0f} {process.memory_info().rss / 2**20:8.0f}"
        )


if __name__ == "__main__":
    typer.run(run_benchmark)
