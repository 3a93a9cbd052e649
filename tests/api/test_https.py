"""What differs over HTTPS: the end of an HTTP/1.0 stream, and connections that never finish their handshake."""

import asyncio
import contextlib
import ssl

import pytest

from stagewire.api import listener
from stagewire.api.certificate import ServerCertificate
from tests.support.certificates import write_certificate
from tests.support.http_api import API_KEY, serve_scripted_api

MAX_CONNECTIONS = 4


@pytest.fixture
async def https_api(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "MAX_CONNECTIONS", MAX_CONNECTIONS)
    write_certificate(path := tmp_path / "tls.pem")
    async with serve_scripted_api(certificate=ServerCertificate(path, path)) as api:
        api.ssl_context = ssl.create_default_context(cafile=path)
        yield api


async def send_request(api, request_line, body=""):
    reader, writer = await asyncio.open_connection(
        "127.0.0.1", api.port, ssl=api.ssl_context, server_hostname="localhost"
    )
    headers = f"Host: localhost\r\nConnection: close\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}"
    with contextlib.closing(writer):
        writer.write(f"{request_line}\r\n{headers}\r\n\r\n{body}".encode())
        return (await reader.read()).decode()


async def test_http_1_0_stream_is_refused_before_acceptance(https_api):
    body = '{"prompt": "Hi", "max_tokens": 2, "stream": true}'
    for target in ("POST /v1/completions", f"GET /v1/requests/cmpl-{'0' * 32}/stream"):
        response = await send_request(https_api, f"{target} HTTP/1.0", body)
        assert " 400 " in response and "proxy_http_version 1.1" in response
    assert not https_api.service.states
    assert "[DONE]" in await send_request(https_api, "POST /v1/completions HTTP/1.1", body)
    assert " 200 " in await send_request(https_api, "POST /v1/completions HTTP/1.0", body.replace("true", "false"))


async def test_oldest_silent_connection_is_evicted_at_the_limit(https_api):
    connections = [await asyncio.open_connection("127.0.0.1", https_api.port) for _ in range(MAX_CONNECTIONS)]
    try:
        assert " 200 " in await send_request(https_api, "GET /live HTTP/1.1")
        assert await connections[0][0].read() == b""
    finally:
        for _, writer in connections:
            writer.close()
