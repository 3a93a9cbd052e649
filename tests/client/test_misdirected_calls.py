"""Calls that once waited for a stream or a thread that does not exist."""

import subprocess
import sys

import aiohttp
import pytest

from tests.support.http_api import open_proxy_session, serve_scripted_api

FORK_PROGRAM = """
import os, signal
from stagewire.client import Client, ClientClosedError

with Client("127.0.0.1:1") as client:
    if os.fork() == 0:
        signal.alarm(20)
        try:
            client.get_cluster()
        except ClientClosedError as error:
            client.close()
            print(error, flush=True)
        os._exit(0)
    os.wait()
"""


@pytest.mark.parametrize("path", ["/tokenize", "/v1/responses/input_tokens", "/v1/requests/{id}?stream=true"])
async def test_proxy_streams_only_the_routes_that_stream(path):
    async with serve_scripted_api() as api, open_proxy_session(api.url) as session:
        request_id = (await api.session.post("/v1/responses", json={"input": "Hi"})).headers["X-Request-Id"]
        body = {"prompt" if path == "/tokenize" else "input": "Hi", "stream": True}
        method, body = ("GET", None) if "?" in path else ("POST", body)
        timeout, results = aiohttp.ClientTimeout(total=20), []
        for each in (api.session, session):
            response = await each.request(method, path.format(id=request_id), json=body, timeout=timeout)
            results.append((response.status, await response.json()))
    assert results[0] == results[1]


def test_inherited_client_raises_in_a_forked_process():
    result = subprocess.run([sys.executable, "-c", FORK_PROGRAM], capture_output=True, text=True, check=True)
    assert "fork" in result.stdout
