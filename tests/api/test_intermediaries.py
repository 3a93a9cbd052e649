"""Caches and load balancers between a client, the proxy and the entry nodes."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from stagewire.client import AsyncClient, StatusError
from tests.support.http_api import API_KEY, open_proxy_session

BODY = b'{"prompt": "Hi", "max_tokens": 2, "stream": true}'


async def test_no_response_of_the_api_may_be_cached(api):
    request_id = (await (await api.session.post("/v1/responses", json={"input": "Hi"})).json())["id"]
    async with open_proxy_session(api.url) as proxy_session:
        for session in (api.session, proxy_session):
            for path in (f"/v1/responses/{request_id}", "/v1/requests/unknown", "/v1/models"):
                assert (await session.get(path)).headers.get("Cache-Control") == "no-store"


@pytest.mark.parametrize("text", ["<html>No server is available</html>", '{"message": "no healthy upstream"}'])
async def test_503_of_a_load_balancer_does_not_rule_out_an_acceptance(text):
    keys = []

    async def answer_prompt(request):
        keys.append(request.headers["Idempotency-Key"])
        return web.Response(status=503, text=text) if len(keys) == 1 else web.json_response({})

    application = web.Application()
    application.router.add_post("/v1/completions", answer_prompt)
    async with TestServer(application) as server, AsyncClient(f"http://127.0.0.1:{server.port}") as client:
        try:
            await client.send_request("POST", "/v1/completions", BODY.replace(b"true", b"false"))
        except StatusError as error:
            pytest.fail(f"the prompt was not repeated after {error}")
    assert len(keys) == 2 and len(set(keys)) == 1


async def test_stream_is_refused_unless_its_framing_shows_a_truncation(api):
    """A hop such as HAProxy turns the reset into a close, which the HTTP/1.0 hop before it takes for the end."""
    reader, writer = await asyncio.open_connection(*api.url.removeprefix("http://").split(":"))
    head = f"POST /v1/completions HTTP/1.0\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(BODY)}\r\n\r\n"
    writer.write(head.encode() + BODY)
    response_head = (await reader.readuntil(b"\r\n\r\n")).lower()
    writer.close()
    assert b"content-length:" in response_head or b"transfer-encoding:" in response_head
