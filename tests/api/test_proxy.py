import asyncio
import contextlib
import socket
import subprocess
from urllib.parse import urlsplit

import pytest

from stagewire.client import AsyncClient, proxy
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import Outcome
from tests.support.http_api import create_session, run_proxy_process, serve_scripted_api
from tests.support.transport import wait_until

BODY = {"prompt": "Hello", "max_tokens": 3, "stream": True}


@contextlib.asynccontextmanager
async def open_proxy_session(*urls, **options):
    async with (
        AsyncClient(urls, **options) as client,
        proxy.serve_proxy(client, "127.0.0.1:0") as listener,
        create_session(f"http://127.0.0.1:{listener.port}") as session,
    ):
        yield session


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


async def test_proxy_forwards_the_digest_of_a_resume(api, monkeypatch):
    async def resume_request(request_id, owner, last_event_id, digest):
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
