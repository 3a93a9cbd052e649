"""Exports the timeline of each finished request as OpenTelemetry spans. The SDK reads its standard variables."""

import asyncio
import contextlib
import functools
import logging
import os
import threading
from collections.abc import AsyncIterator, Callable, Mapping
from typing import Any

import msgspec

from stagewire import __version__
from stagewire.api.trace_context import TRACEPARENT_HEADER
from stagewire.entry.requests.finish_reporter import FinishedRequest
from stagewire.entry.timeline_report import build_report
from stagewire.transport.event_log import RateLimitedLog
from stagewire.transport.interface import Environment

ENDPOINT_VARIABLES = ("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "OTEL_EXPORTER_OTLP_ENDPOINT")
PROTOCOL_VARIABLES = ("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL", "OTEL_EXPORTER_OTLP_PROTOCOL")
PROTOCOL = "http/protobuf"
HEADER_PARSER_LOGGER = "opentelemetry.util.re"
EXPORT_DELAY_MS = 200  # A crash loses the spans that wait for their export. The SDK's default is 5 s.
FLUSH_TIMEOUT_S = 0.5  # At the node's exit, which a silent collector must not delay.


class _EventHandler(logging.Handler):
    """The SDK logs from its own thread. Its text would break the node's JSON Lines."""

    def __init__(self, environment: Environment) -> None:
        super().__init__(logging.WARNING)
        self._loop, self._log = asyncio.get_running_loop(), RateLimitedLog(environment)

    def emit(self, record: logging.LogRecord) -> None:
        # The arguments of the header parser's messages are the invalid headers, which hold the collector's credentials.
        detail = str(record.msg) if record.name == HEADER_PARSER_LOGGER else record.getMessage()
        count_event = functools.partial(self._log.count_event, "trace_export_failed", detail=detail[:300])
        self._loop.call_soon_threadsafe(count_event)


@contextlib.asynccontextmanager
async def export_traces(
    environment: Environment, subscribe_finished: Callable[[Callable[[FinishedRequest], None]], None]
) -> AsyncIterator[None]:
    """Without an endpoint, the SDK is not even imported. A node that cannot export says so, and serves."""
    if not _read_variable(ENDPOINT_VARIABLES) or os.environ.get("OTEL_TRACES_EXPORTER") == "none":
        yield
        return
    logger, handler, provider = logging.getLogger("opentelemetry"), _EventHandler(environment), None
    logger.addHandler(handler)
    try:
        provider = await asyncio.to_thread(_create_provider, environment.node_id)  # The imports take 0.3 s.
        subscribe_finished(functools.partial(_export_request, provider.get_tracer("stagewire", __version__)))
    except ImportError:
        environment.log.write_event("tracing_unavailable", detail="an OTLP endpoint needs the extra stagewire[tracing]")
    except (RuntimeError, ValueError) as error:
        environment.log.write_event("tracing_unavailable", detail=str(error))
    try:
        yield
    finally:
        if provider is not None:
            flusher = threading.Thread(target=provider.shutdown, name="trace-flush", daemon=True)
            flusher.start()
            await asyncio.to_thread(flusher.join, FLUSH_TIMEOUT_S)
        logger.handlers[logger.handlers.index(handler)] = logging.NullHandler()


def _read_variable(names: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)


def _create_provider(node_id: str) -> Any:
    if (protocol := _read_variable(PROTOCOL_VARIABLES) or PROTOCOL) != PROTOCOL:
        raise ValueError(f"{PROTOCOL_VARIABLES[1]} is {protocol!r}, but only {PROTOCOL!r} is supported")
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
    from opentelemetry.sdk.resources import OTELResourceDetector, Resource
    from opentelemetry.sdk.trace import TracerProvider
    from opentelemetry.sdk.trace.export import BatchSpanProcessor

    defaults = {"service.name": "stagewire", "service.version": __version__, "service.instance.id": node_id}
    provider = TracerProvider(
        resource=Resource.create(defaults).merge(OTELResourceDetector().detect()), shutdown_on_exit=False
    )
    delay_ms = None if os.environ.get("OTEL_BSP_SCHEDULE_DELAY") else EXPORT_DELAY_MS
    provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter(), schedule_delay_millis=delay_ms))
    return provider


def _export_request(tracer: Any, request: FinishedRequest) -> None:
    """One entry node reports each request, so a trace has its spans once, also after a takeover."""
    from opentelemetry import trace
    from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

    record, outcome = request.record, request.outcome

    def get_time_ns(offset_s: float) -> int:
        return round(1e9 * (record.created_at + offset_s))

    parent = TraceContextTextMapPropagator().extract({TRACEPARENT_HEADER: record.traceparent})
    root = tracer.start_span("generate", parent, trace.SpanKind.SERVER, start_time=get_time_ns(0))
    if not root.is_recording():
        return
    report = build_report(record, request.timeline, len(request.token_ids), outcome.cached_token_count, outcome)
    attributes = {
        "gen_ai.response.id": record.request_id,
        "gen_ai.response.finish_reasons": outcome.finish_reason and [outcome.finish_reason],
        "gen_ai.usage.input_tokens": record.count_prompt_tokens(),
        "gen_ai.usage.output_tokens": len(request.token_ids),
        "gen_ai.usage.cache_read.input_tokens": outcome.cached_token_count,
        "error.type": outcome.error_code if outcome.status == "failed" else None,
        "stagewire.status": outcome.status,
        "stagewire.key_name": record.key_name,
        "stagewire.summary": report and report.summary,
        "stagewire.longest_gap_s": report and report.longest_gap_s,
    }
    root.set_attributes(_drop_missing_values(attributes))
    if outcome.status == "failed":
        root.set_status(trace.StatusCode.ERROR, outcome.error_code)
    context = trace.set_span_in_context(root)
    for span in report.spans if report else ():
        fields = msgspec.structs.asdict(span)
        name, start_s, duration_s = fields.pop("name"), fields.pop("start_s"), fields.pop("duration_s")
        attributes = _drop_missing_values({f"stagewire.{key}": value for key, value in fields.items()})
        child = tracer.start_span(name, context, attributes=attributes, start_time=get_time_ns(start_s))
        child.end(get_time_ns(start_s + duration_s))
    root.end(get_time_ns(max(0.0, outcome.finished_at - record.created_at)))


def _drop_missing_values(attributes: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in attributes.items() if value is not None}
