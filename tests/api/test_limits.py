"""Oversized, malformed and unfinished requests are refused, and other requests are still served."""

import asyncio
import contextlib
import gzip
import http.client
import io
import json
import socket

import pytest

from stagewire.api import body_reader, connection, listener
from stagewire.entry.records import Outcome
from tests.support.commands import run_command
from tests.support.http_api import API_KEY, create_cluster, serve_scripted_api

HEAD = f"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {API_KEY}\r\n".encode()


async def send_bytes(api, data):
    """Return the status of the response, or None if the server closes the connection without one."""
    reader, writer = await asyncio.open_connection("127.0.0.1", api.port)
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        writer.write(data)
        status_line = await asyncio.wait_for(reader.readline(), 8)
        return int(status_line.split()[1]) if status_line else None


def build_request(body, declared_length=None, headers=b""):
    return b"%b%bContent-Length: %d\r\n\r\n%b" % (HEAD, headers, declared_length or len(body), body)


def build_padded_body(byte_count):
    return json.dumps({"prompt": "Hello", "max_tokens": 1}).encode().ljust(byte_count)


INVALID_REQUESTS = {
    "declared-oversized": (lambda: build_request(b"", 8 * 2**20 + 1), 413),
    "chunked-oversized": (lambda: HEAD + b"Transfer-Encoding: chunked\r\n\r\nf00000\r\n" + b" " * (9 * 2**20), 413),
    "compressed": (lambda: build_request(gzip.compress(bytes(2**24)), headers=b"Content-Encoding: gzip\r\n"), 400),
    "nested": (lambda: build_request(b'{"prompt": ' + b"[" * 2**22), 400),
    "long-prompt": (lambda: build_request(b'{"prompt": "%b"}' % (b"a " * 4_000_000)), 400),
    "not-http": (lambda: b"\x16\x03\x01\r\n\r\n", 400),
    "oversized-head": (lambda: HEAD + b"X-Padding: %b\r\n" % (b"a" * 4000) * 10, None),
}
HTTP_PARSER_REFUSALS = {"not-http", "oversized-head"}  # They reach no route, and are not logged.


@pytest.mark.parametrize("name", INVALID_REQUESTS)
async def test_invalid_request_is_refused_while_a_stream_continues(api, name, capfd):
    build_data, expected_status = INVALID_REQUESTS[name]
    api.service.is_automatic = False
    stream = await api.session.post("/v1/completions", json={"prompt": "Hello", "stream": True})
    assert await send_bytes(api, build_data()) == expected_status
    [state] = api.service.states.values()
    state.set_outcome(Outcome("completed", "stop"))
    assert (await stream.read()).endswith(b"data: [DONE]\n\n")
    expected_events = [] if name in HTTP_PARSER_REFUSALS else [("request_refused", expected_status)]
    events = [(event["event"], event.get("status")) for event in api.events]
    assert (events, capfd.readouterr().err) == (expected_events, "")


async def test_body_at_the_limit_is_accepted(api):
    assert await send_bytes(api, build_request(build_padded_body(8 * 2**20))) == 200


@pytest.mark.parametrize("byte_count", [20_000, 40_000, 4_000_000])
async def test_client_can_continue_after_a_refusal_that_left_its_body_unread(api, byte_count):
    async with asyncio.timeout(8):
        for api_key, expected_status in [("invalid", 401), (API_KEY, 200)] * 2:
            options = {
                "data": io.BytesIO(build_padded_body(byte_count)),
                "headers": {"Authorization": f"Bearer {api_key}"},
            }
            async with api.session.post("/v1/completions", **options) as response:
                assert response.status == expected_status


async def test_unfinished_requests_time_out(api, monkeypatch):
    monkeypatch.setattr(connection, "HEAD_TIMEOUT_S", 0.5)
    monkeypatch.setattr(body_reader, "BODY_IDLE_TIMEOUT_S", 0.05)
    requests = [b"", HEAD, build_request(b"{", 100)]
    assert await asyncio.gather(*(send_bytes(api, data) for data in requests)) == [None, None, 408]


async def test_stalled_uploads_are_evicted_for_a_complete_request(api, monkeypatch):
    monkeypatch.setattr(body_reader, "BODY_BUDGET_BYTES", 2**20)
    uploads = [asyncio.create_task(send_bytes(api, build_request(b" " * 2**19, 2**20))) for _ in range(6)]
    statuses = asyncio.as_completed(uploads)
    assert [await next(statuses) for _ in range(4)] == [429] * 4
    for _ in range(8):  # More than the budget in total, so each request must release its bytes.
        assert await send_bytes(api, build_request(build_padded_body(2**18))) == 200
    assert await next(statuses) == 429
    for upload in uploads:
        upload.cancel()


def test_status_shows_the_refusals_by_the_body_budget():
    request = build_request(b" " * (body_reader.MAX_BODY_BYTES - 1), body_reader.MAX_BODY_BYTES)
    with create_cluster() as cluster, contextlib.ExitStack() as uploads:
        port = int(cluster.entries[1].url.rpartition(":")[2])
        for _ in range(body_reader.BODY_BUDGET_BYTES // body_reader.MAX_BODY_BYTES + 1):
            uploads.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(request)
        entry = cluster.entries[0]
        cluster.wait_until(
            lambda: cluster.fetch_json(entry, "/v1/cluster")["activity"]["prompts"]["overloaded"], "a 429"
        )
        output = run_command("status", "--entries", entry.url, STAGEWIRE_API_KEY=API_KEY).stdout
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {API_KEY}"})
            assert b"stagewire_requests_overloaded_total 1.0" in connection.getresponse().read().splitlines()
    assert all(text in output for text in ("(1 of 1 prompt)", "Concurrent request bodies", "Add entry nodes"))


async def test_connection_limit_closes_idle_connections_and_keeps_streams(monkeypatch):
    monkeypatch.setattr(listener, "MAX_CONNECTIONS", 4)
    async with serve_scripted_api() as api, contextlib.AsyncExitStack() as exit_stack:
        api.service.is_automatic = False
        stream = await api.session.post("/v1/completions", json={"prompt": "Hello", "stream": True})
        readers = []
        for _ in range(8):
            reader, writer = await asyncio.open_connection("127.0.0.1", api.port)
            exit_stack.callback(writer.close)
            writer.write(b"GET /live HTTP/1.1\r\nHost: localhost\r\n\r\n")
            await reader.readuntil(b'"ok"}')
            readers.append(reader)
        with pytest.raises(ConnectionResetError):
            await readers[0].read()
        (await api.service.submissions.get()).set_outcome(Outcome("completed", "stop"))
        assert (await stream.read()).endswith(b"data: [DONE]\n\n")
