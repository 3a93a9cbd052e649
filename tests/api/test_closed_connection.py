"""A prompt that waited in the socket of a paused entry node."""

import asyncio
import contextlib
import socket

import pytest

from tests.support.http_api import API_KEY

pytestmark = pytest.mark.extended


async def test_prompt_whose_connection_closed_before_it_was_read_is_not_accepted(api):
    body = '{"prompt": "Hi", "max_tokens": 2}'
    headers = f"Host: localhost\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}"
    for index in range(10):  # These calls block the server's event loop.
        with socket.create_connection(("127.0.0.1", api.port)) as connection:
            connection.sendall(
                f"POST /v1/completions HTTP/1.1\r\nIdempotency-Key: {index}\r\n{headers}\r\n\r\n{body}".encode()
            )
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(api.service.submissions.get(), 5)
    assert not api.service.states
