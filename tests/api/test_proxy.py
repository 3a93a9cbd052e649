import asyncio
import contextlib
import io
import json
import socket
import subprocess
from urllib.parse import urlsplit

import pytest

from stagewire.client import AsyncClient, proxy
from stagewire.client.events import EventParser
from stagewire.entry.errors import OverloadedError, UnavailableError
from stagewire.entry.records import Outcome
from tests.support.http_api import API_KEY, create_session, open_proxy_session, run_proxy_process, serve_scripted_api
from tests.support.transport import wait_until

BODY = {"prompt": "Hello", "max_tokens": 3, "stream": True}


async def describe_response(response):
    names = "Content-Type", "X-Request-Id", "X-Request-Digest", "Retry-After"
    return response.status, [response.headers.get(name) for name in names], await response.read()


@pytest.mark.parametrize(
    ("path", "body", "headers"),
    [
        ("/v1/completions", BODY, {}),
        ("/v1/completions", BODY, {"Last-Event-ID": "1"}),
        ("/v1/completions", BODY, {"Authorization": "Bearer invalid"}),
        ("/v1/completions", {**BODY, "stream": False}, {}),
        ("/v1/completions", {**BODY, "n": 2}, {}),
        ("/v1/completions", [], {}),
        ("/v1/responses", {"input": "Hello", "max_output_tokens": 3, "stream": True}, {}),
    ],
)
async def test_proxy_is_transparent(api, path, body, headers):
    options = {"json": body, "headers": {"Idempotency-Key": "key", **headers}}
    async with open_proxy_session(api.url) as session:
        for api.service.error in (None, OverloadedError("overloaded", "Try later.")):
            expected = await describe_response(await api.session.post(path, **options))
            assert await describe_response(await session.post(path, **options)) == expected


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_proxy_forwards_conversation_headers(api, is_streaming):
    options, namespaces = {"json": {"prompt": "Hi", "stream": is_streaming}, "headers": {"x-session-id": "a"}}, set()
    async with open_proxy_session(api.url) as session:
        for sender in (api.session, session):
            await (await sender.post("/v1/completions", **options)).read()
            namespaces.add((await api.service.submissions.get()).record.cache_namespace)
    assert len(namespaces) == 1


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(
    ("headers", "is_best_effort"),
    [
        ({}, True),
        ({"Idempotency-Key": "key"}, False),
        ({"Idempotency-Key": "key", "X-Idempotency-Best-Effort": "true"}, True),
    ],
)
async def test_only_a_generated_key_is_best_effort_by_default(api, is_streaming, headers, is_best_effort):
    async with open_proxy_session(api.url) as session:
        await (await session.post("/v1/completions", json={**BODY, "stream": is_streaming}, headers=headers)).read()
    assert api.service.submissions.get_nowait().record.is_key_best_effort == is_best_effort


async def test_resume_of_a_best_effort_key_requires_the_digest(api):
    headers = {"Idempotency-Key": "key", "X-Idempotency-Best-Effort": "true"}
    await (await api.session.post("/v1/completions", json=BODY, headers=headers)).read()
    response = await api.session.post("/v1/completions", json=BODY, headers=headers | {"Last-Event-ID": "1"})
    assert (response.status, (await response.json())["error"]["param"]) == (400, "X-Request-Digest")


async def test_proxy_forwards_the_digest_of_a_resume(api, monkeypatch):
    async def resume_request(request_id, owner, last_event_id, digest, rebuild_record, tokens, *, requires_client):
        digests.append(digest)
        return await api.service.find_request(request_id, owner)

    digests = []
    monkeypatch.setattr(api.service, "resume_request", resume_request)
    path = f"/v1/requests/{(await api.session.post('/v1/completions', json=BODY)).headers['X-Request-Id']}/stream"
    async with open_proxy_session(api.url) as session:
        await (await session.get(path, headers={"Last-Event-ID": "1", "X-Request-Digest": "digest"})).read()
    assert digests == ["digest"]


async def test_proxy_forwards_a_paused_response_id_and_sends_keep_alives(api, monkeypatch):
    monkeypatch.setattr(proxy, "KEEP_ALIVE_INTERVAL_S", 0.01)
    api.service.is_automatic = False
    async with open_proxy_session(api.url) as session, asyncio.timeout(4):
        response = await session.post("/v1/responses", json={"input": "Hello", "stream": True})
        received = b""
        while b"response.created" not in received or not received.endswith(b": keep-alive\n: keep-alive\n"):
            received += await response.content.readline()


async def test_non_streaming_request_moves_to_another_entry_node_with_its_id():
    async with serve_scripted_api() as first, serve_scripted_api() as second:
        first.service.is_automatic = second.service.is_automatic = False
        submissions = second.service.submissions = first.service.submissions
        async with open_proxy_session(first.url, second.url) as session:
            task = asyncio.ensure_future(session.post("/v1/completions", json={"prompt": "Hello"}))
            original = await submissions.get()
            original.detach_clients()
            (await submissions.get()).set_outcome(Outcome("completed", "stop"))
            assert (await (await task).json())["id"] == original.record.request_id


async def test_stream_ends_with_an_error_when_no_entry_node_resumes_it():
    async with contextlib.AsyncExitStack() as exit_stack:
        async with serve_scripted_api() as api:
            api.service.is_automatic = False
            session = await exit_stack.enter_async_context(open_proxy_session(api.url, resume_timeout_s=0.05))
            response = await session.post("/v1/completions", json=BODY)
        assert (await response.read()).endswith(b'"code":"entry_unreachable"}}\n\ndata: [DONE]\n\n')
        assert (await session.post("/v1/completions", json=BODY)).status == 503


def is_listening(url):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", urlsplit(url).port)) == 0


async def test_sigterm_lets_running_requests_finish(api):
    api.service.is_automatic = False
    with run_proxy_process([api.url]) as (process, url):
        async with create_session(url) as session:
            stream = await session.post("/v1/completions", json=BODY)
            posting = asyncio.ensure_future(session.post("/v1/completions", json={"prompt": "Hello"}))
            states = [await api.service.submissions.get() for _ in range(2)]
            await (await session.get("/live")).read()  # An idle connection must not delay the exit.
            process.terminate()
            await wait_until(lambda: not is_listening(url))
            with pytest.raises(subprocess.TimeoutExpired):
                await asyncio.to_thread(process.wait, 1)
            for state in states:
                state.append_token(1)
                state.set_outcome(Outcome("completed", "stop"))
            assert (await stream.read()).endswith(b"data: [DONE]\n\n")
            assert (await (await posting).json())["usage"]["completion_tokens"] == 1
            await wait_until(lambda: process.poll() is not None)


@pytest.mark.parametrize("headers", [{"Host": "other.example"}, {"Origin": "http://other.example"}])
async def test_foreign_origin_is_forwarded_only_to_entry_nodes_that_check_keys(api, headers):
    async with open_proxy_session(api.url) as session:
        assert (await session.get("/v1/models", headers=headers)).status == 200
    async with serve_scripted_api(api_keys=[]) as keyless_api, open_proxy_session(keyless_api.url) as session:
        assert (await session.get("/v1/models", headers=headers)).status == 403
        assert (await session.get("/v1/models")).status == 200


async def send_raw_request(api, head):
    async with AsyncClient(api.url) as client, proxy.serve_proxy(client, "127.0.0.1:0") as listener:
        reader, writer = await asyncio.open_connection("127.0.0.1", listener.port)
        body = json.dumps(BODY)
        headers = f"Host: localhost\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}"
        with contextlib.closing(writer):
            writer.write(f"POST /v1/completions {head}\r\n{headers}\r\n\r\n{body}".encode("latin-1"))
            return await asyncio.wait_for(reader.read(), 20)


async def test_http_1_0_stream_is_closed_despite_keep_alive(api):
    response = await send_raw_request(api, "HTTP/1.0\r\nConnection: keep-alive")
    assert b"Transfer-Encoding: chunked" in response and response.endswith(b"[DONE]\n\n\r\n0\r\n\r\n")


async def test_idempotency_key_that_cannot_be_forwarded_is_refused(api):
    response = await send_raw_request(api, "HTTP/1.0\r\nIdempotency-Key: order-é")
    assert b" 400 " in response and b"`Idempotency-Key`" in response
    assert not api.service.states


@pytest.mark.parametrize(
    ("route", "field", "event_type"), [("completions", "prompt", None), ("responses", "input", "error")]
)
async def test_refused_resume_ends_the_stream_with_the_refusal(api, route, field, event_type):
    api.service.is_automatic = False
    async with open_proxy_session(api.url) as session:
        response = await session.post(f"/v1/{route}", json={field: "Hello", "stream": True})
        api.context.authenticator.set_keys([])
        (await api.service.submissions.get()).detach_clients()
        event = json.loads(EventParser().parse_chunk(await response.read())[-2].data)
    assert (event.get("type"), event["error"]["code"]) == (event_type, "invalid_api_key")
    assert "API key" in event["error"]["message"]


@pytest.mark.parametrize("error", [ConnectionResetError(), UnavailableError("insufficient_entry_nodes", "No quorum.")])
async def test_delete_that_fails_over_reports_its_own_success(api, error):
    delete_request = api.service.delete_request

    async def delete_without_answer(*arguments):
        await delete_request(*arguments)
        raise error

    api.service.delete_request = delete_without_answer
    async with open_proxy_session(api.url, api.url.replace("127.0.0.1", "localhost")) as session:
        request_id = (await session.post("/v1/responses", json={"input": "Hi"})).headers["X-Request-Id"]
        response = await session.delete(f"/v1/responses/{request_id}?stream=true")
        assert await response.json() == {"id": request_id, "object": "response", "deleted": True}
    async with open_proxy_session(api.url) as session:
        assert (await session.delete(f"/v1/responses/{request_id}")).status == 404


async def test_client_resumes_a_response(api):
    response = await api.session.post("/v1/responses", json={"input": "Hi", "max_tokens": 3, "ignore_eos": True})
    result = await response.json()
    async with AsyncClient(api.url, API_KEY) as client, client.resume_stream(result["id"]) as stream:
        assert await stream.read_text() == result["output"][0]["content"][0]["text"]
    assert (stream.finish_reason, stream.usage.completion_tokens) == ("length", 3)


@pytest.mark.extended
async def test_proxy_keeps_the_bodies_of_900_full_contexts(api):
    """They have about 130 KB each. The same bytes in 20 bodies need fewer file descriptors."""
    api.service.is_automatic, body = False, b'{"prompt": "Hello"}'.ljust(900 * 130_000 // 20)
    async with open_proxy_session(api.url) as session:
        calls = []
        for _ in range(20):
            calls.append(asyncio.ensure_future(session.post("/v1/completions", data=io.BytesIO(body))))
            await wait_until(lambda: len(api.service.states) == len(calls) or calls[-1].done(), timeout_s=30)
        for state in api.service.states.values():
            state.set_outcome(Outcome("completed", "stop"))
        assert [response.status for response in await asyncio.gather(*calls)] == [200] * 20
