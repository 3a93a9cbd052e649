"""Prometheus exposition, and the `--metrics` server. A stage imports this module, so it must not import aiohttp."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from stagewire.api.sockets import open_listening_socket

METRIC_PREFIX = "stagewire_"
METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_SCRAPE_TIMEOUT_S = 5.0
_MAX_CONCURRENT_SCRAPES = 32

# Collectors that every metrics route of this process exports.
PROCESS_REGISTRY = CollectorRegistry()
PROCESS_REGISTRY.register(ProcessCollector(registry=None))


class _Snapshot(Collector):
    def __init__(self, metrics: Iterable[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> Iterable[Metric]:
        return self._metrics


def render_metrics(statistics: Mapping[str, float]) -> bytes:
    """Render `statistics` and `PROCESS_REGISTRY`. Names ending in `_total` are counters."""
    metrics = list(PROCESS_REGISTRY.collect())
    for name, value in sorted(statistics.items()):
        family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        metrics.append(family(METRIC_PREFIX + name, name.replace("_", " "), value=value))
    return generate_latest(_Snapshot(metrics))


def start_metrics_server(address: str, get_statistics: Callable[[], Mapping[str, float]]) -> Callable[[], None]:
    """Serve `GET /metrics` on the running event loop, and return the function that stops the server."""
    listening_socket = open_listening_socket(address)
    writers: set[asyncio.StreamWriter] = set()

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writers.add(writer)
        try:
            with contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError):
                if len(writers) <= _MAX_CONCURRENT_SCRAPES:
                    head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), _SCRAPE_TIMEOUT_S)
                    writer.write(_render_response(head, get_statistics))
        finally:
            writers.discard(writer)
            writer.close()

    async def serve_connections() -> None:
        server = await asyncio.start_server(handle_connection, sock=listening_socket)
        try:
            await asyncio.Event().wait()
        finally:
            server.close()

    def stop_server() -> None:
        task.cancel()

    task = asyncio.create_task(serve_connections())
    task.add_done_callback(lambda _: listening_socket.close())
    return stop_server


def _render_response(request_head: bytes, get_statistics: Callable[[], Mapping[str, float]]) -> bytes:
    if request_head.startswith((b"GET /metrics ", b"GET /metrics?")):
        status, body = "200 OK", render_metrics(get_statistics())
    else:
        status, body = "404 Not Found", b"Use GET /metrics.\n"
    headers = f"Content-Type: {METRICS_CONTENT_TYPE}\r\nContent-Length: {len(body)}\r\nConnection: close"
    return f"HTTP/1.1 {status}\r\n{headers}\r\n\r\n".encode() + body
