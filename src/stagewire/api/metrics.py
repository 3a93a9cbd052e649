"""Prometheus exposition, and the `--metrics` server. A stage imports this module, so it must not import aiohttp."""

import asyncio
import contextlib
import json
from collections.abc import Callable, Iterable, Mapping

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from stagewire.api.sockets import open_listening_socket

METRIC_PREFIX = "stagewire_"
KEY_NAME_LABEL = "key_name"
METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_SCRAPE_TIMEOUT_S = 5.0
_MAX_CONCURRENT_SCRAPES = 32

StatisticsSource = Callable[[], Mapping[str, float]]
HealthSource = Callable[[], dict[str, str]]

# Collectors that every metrics route of this process exports.
PROCESS_REGISTRY = CollectorRegistry()
PROCESS_REGISTRY.register(ProcessCollector(registry=None))


class _Snapshot(Collector):
    def __init__(self, metrics: Iterable[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> Iterable[Metric]:
        return self._metrics


def render_metrics(statistics: Mapping[str, float], key_name: str | None = None) -> bytes:
    """Render `statistics` and `PROCESS_REGISTRY`. Names ending in `_total` are counters.

    With `key_name`, the usage of other API keys is omitted.
    """
    metrics = list(PROCESS_REGISTRY.collect())
    if key_name is not None:
        for metric in metrics:
            metric.samples = [item for item in metric.samples if item.labels.get(KEY_NAME_LABEL, "") in ("", key_name)]
    for name, value in sorted(statistics.items()):
        family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        metrics.append(family(METRIC_PREFIX + name, name.replace("_", " "), value=value))
    return generate_latest(_Snapshot(metrics))


def start_metrics_server(
    address: str, get_statistics: StatisticsSource, describe_health: HealthSource
) -> Callable[[], None]:
    """Serve `/metrics`, `/health` and `/live` on the running event loop, and return the function that stops it."""
    listening_socket = open_listening_socket(address)
    writers: set[asyncio.StreamWriter] = set()

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writers.add(writer)
        try:
            with contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError):
                if len(writers) <= _MAX_CONCURRENT_SCRAPES:
                    head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), _SCRAPE_TIMEOUT_S)
                    writer.write(_render_response(head, get_statistics, describe_health))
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


def _render_response(request_head: bytes, get_statistics: StatisticsSource, describe_health: HealthSource) -> bytes:
    method, _, target = request_head.partition(b" ")
    route = method, target.partition(b" ")[0].partition(b"?")[0]
    if route == (b"GET", b"/metrics"):
        status, content_type, body = "200 OK", METRICS_CONTENT_TYPE, render_metrics(get_statistics())
    elif route in ((b"GET", b"/health"), (b"GET", b"/live")):
        health = describe_health() if route[1] == b"/health" else {"status": "ok"}
        status = "200 OK" if health["status"] == "ok" else "503 Service Unavailable"
        content_type, body = "application/json", json.dumps(health).encode()
    else:
        status, content_type, body = "404 Not Found", "text/plain", b"Use GET /metrics, /health or /live.\n"
    headers = f"Content-Type: {content_type}\r\nContent-Length: {len(body)}\r\nConnection: close"
    return f"HTTP/1.1 {status}\r\n{headers}\r\n\r\n".encode() + body
