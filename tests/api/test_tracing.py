"""The export of spans, against a collector of the test's own."""

import asyncio
import contextlib
import os
import sys

import pytest
from aiohttp import ClientSession, web
from aiohttp.test_utils import TestServer

from stagewire.api.trace_context import read_traceparent
from stagewire.api.tracing import _create_provider
from stagewire.entry.records import Outcome
from stagewire.entry.requests.finish_reporter import REPLACEMENT_DELAY_S, FinishedRequest
from stagewire.entry.timeline import Cause, Gap, TimedAttempt, Timeline, encode_timeline
from tests.support.http_api import API_KEY, create_cluster, serve_scripted_api
from tests.support.known_bugs import KnownBugError, expect_symptom

TRACE_ID, PARENT_ID = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
TRACEPARENT = f"00-{TRACE_ID}-{PARENT_ID}-01"
TIMELINE = Timeline(
    first_token_s=0.5,
    longest_gap_s=1.0,
    attempts=[TimedAttempt(0.25, "new", 3, 7, "entry-id", "entry:1", 1, 0.02, first_token_s=0.5)],
    gaps=[Gap(0.75, 1.0, 2, Cause("stage_paused", "stage-id", "stage:1", 1, 3))],
)


@pytest.fixture(autouse=True)
def clear_variables(monkeypatch):
    for name in [name for name in os.environ if name.startswith("OTEL_")]:
        monkeypatch.delenv(name)


@contextlib.asynccontextmanager
async def serve_collector(monkeypatch, status=200):
    """Yield the bodies that arrive at the configured endpoint."""
    bodies = []

    async def receive_spans(request):
        bodies.append(await request.read())
        return web.Response(status=status)

    application = web.Application()
    application.router.add_post("/v1/traces", receive_spans)
    async with TestServer(application) as server:
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{server.port}")
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        monkeypatch.setattr("stagewire.api.tracing.FLUSH_TIMEOUT_S", 30)
        yield bodies


async def finish_requests(*traceparents):
    """Return the node's events. It flushes its spans when it stops."""
    async with serve_scripted_api() as api:
        api.service.is_automatic = False
        for traceparent in traceparents:
            body = {"input": "secret prompt", "user": "secret user", "background": True}
            await api.session.post("/v1/responses", json=body, headers={"traceparent": traceparent})
            record = (await api.service.submissions.get()).record
            outcome = Outcome("completed", "stop", finished_at=record.created_at + 2)
            for callback in api.service._finish_callbacks:
                callback(FinishedRequest(record, outcome, [1, 2, 3], encode_timeline(TIMELINE)))
    return api.events


async def test_sampled_requests_are_exported_under_their_parent(monkeypatch):
    messages = pytest.importorskip("opentelemetry.proto.collector.trace.v1.trace_service_pb2")
    pytest.importorskip("opentelemetry.exporter.otlp.proto.http")
    async with serve_collector(monkeypatch) as bodies:
        assert await finish_requests(TRACEPARENT, TRACEPARENT.removesuffix("01") + "00", "invalid") == []
    exports = map(messages.ExportTraceServiceRequest.FromString, bodies)
    spans = [span for export in exports for span in export.resource_spans[0].scope_spans[0].spans]
    traced = {span.name: span for span in spans if span.trace_id.hex() == TRACE_ID}
    assert len(spans) == 2 * len(traced) and not any(b"secret" in body for body in bodies)
    root, gap = traced.pop("generate"), traced["gap"]
    assert root.parent_span_id.hex() == PARENT_ID and {span.parent_span_id for span in traced.values()} == {
        root.span_id
    }
    assert sorted(traced) == ["admission", "decode", "gap", "prefill"]
    offsets_ns = [time_ns - root.start_time_unix_nano for time_ns in (gap.start_time_unix_nano, gap.end_time_unix_nano)]
    assert offsets_ns == pytest.approx([0.75e9, 1.75e9], abs=1e4)
    assert {item.key: item.value.string_value for item in gap.attributes}["stagewire.node_id"] == "stage-id"


@pytest.mark.parametrize(("variable", "expected_ms"), [("", 200), ("3000", 3000)])
def test_export_delay_is_short_unless_it_is_configured(monkeypatch, variable, expected_ms):
    pytest.importorskip("opentelemetry.exporter.otlp.proto.http")
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", variable)
    provider = _create_provider("node")
    [processor] = provider._active_span_processor._span_processors
    provider.shutdown()
    assert processor._batch_processor._schedule_delay_millis == expected_ms


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="A request's report ends before its spans are exported.")
async def test_spans_are_exported_after_a_crash_of_the_reporting_node(monkeypatch):
    pytest.importorskip("opentelemetry.exporter.otlp.proto.http")
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "600000")  # The crash precedes the export. A stop flushes the spans.

    def find_reporter():
        nodes = (node for node in cluster.entries for item in node.read_events() if item["event"] == "request_finished")
        return next(nodes, None)

    async with serve_collector(monkeypatch) as bodies, ClientSession() as session:
        with create_cluster() as cluster:
            body, headers = {"prompt": "Hello", "max_tokens": 2}, {"Authorization": f"Bearer {API_KEY}"}
            await session.post(
                f"{cluster.entry_urls[0]}/v1/completions", json=body, headers=headers, raise_for_status=True
            )
            cluster.wait_until(find_reporter, "request_finished").kill()
            await asyncio.sleep(2 * REPLACEMENT_DELAY_S)
            await asyncio.to_thread(cluster.stop)
    with expect_symptom():
        assert bodies


async def test_a_refusing_collector_is_logged(monkeypatch):
    pytest.importorskip("opentelemetry.exporter.otlp.proto.http")
    async with serve_collector(monkeypatch, status=401):
        [event] = await finish_requests(TRACEPARENT)
    assert event["event"] == "trace_export_failed" and "401" in event["detail"]


async def test_no_exporter_exists_without_an_endpoint(monkeypatch):
    monkeypatch.setattr("stagewire.api.tracing._create_provider", lambda node_id: pytest.fail("created a provider"))
    assert await finish_requests(TRACEPARENT) == []


@pytest.mark.parametrize(("protocol", "detail"), [("grpc", "only 'http/protobuf'"), ("", "stagewire[tracing]")])
async def test_a_node_that_cannot_export_serves(monkeypatch, protocol, detail):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_PROTOCOL", protocol)
    monkeypatch.setitem(sys.modules, "opentelemetry.exporter.otlp.proto.http.trace_exporter", None)
    async with serve_collector(monkeypatch) as bodies:
        [event] = await finish_requests(TRACEPARENT)
    assert event["event"] == "tracing_unavailable" and detail in event["detail"] and not bodies


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        (TRACEPARENT, TRACEPARENT),
        (f"01{TRACEPARENT[2:]}-later-field", TRACEPARENT),
        (f"ff{TRACEPARENT[2:]}", ""),
        (TRACEPARENT.upper(), ""),
        (TRACEPARENT.replace(TRACE_ID, "0" * 32), ""),
        (TRACEPARENT.replace(PARENT_ID, "0" * 16), ""),
        (TRACEPARENT[:-1], ""),
    ],
)
def test_only_a_valid_traceparent_is_kept(header, expected):
    assert read_traceparent({"traceparent": header}) == expected


@pytest.mark.parametrize("header", ['Authorization="Bearer SECRET"', "Authorization: Bearer SECRET"])
async def test_invalid_header_of_the_collector_is_reported_without_its_value(monkeypatch, header):
    pytest.importorskip("opentelemetry.exporter.otlp.proto.http")
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_HEADERS", header)
    async with serve_collector(monkeypatch):
        events = await finish_requests(TRACEPARENT)
    assert [event["event"] for event in events] == ["trace_export_failed"] and "SECRET" not in str(events)
