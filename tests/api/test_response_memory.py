"""The memory that an entry node keeps for responses that it has sent, and for those of slow readers."""

import asyncio
import contextlib
import gc
import http.client
import json
import resource
import socket
import ssl
import tracemalloc
from collections import Counter
from urllib.parse import urlsplit

import psutil
import pytest

from stagewire.api import lookup_limiter, response_budget
from stagewire.api.certificate import ServerCertificate
from tests.support.certificates import write_certificate
from tests.support.http_api import API_KEY, OTHER_API_KEY, create_cluster, create_session, serve_scripted_api
from tests.support.transport import wait_until

CONNECTION_COUNT = 20
RESPONSE_BYTES = 200_000


async def test_idle_connections_keep_no_response_body(api):
    body = {"input": "hello", "max_output_tokens": 1, "instructions": "x" * RESPONSE_BYTES}
    async with api.session.post("/v1/responses", json=body) as response:
        assert response.status == 200, await response.text()
        path = f"/v1/responses/{(await response.json())['id']}"
    async with contextlib.AsyncExitStack() as stack:
        tracemalloc.start()
        stack.callback(tracemalloc.stop)
        for _ in range(CONNECTION_COUNT):
            session = await stack.enter_async_context(create_session(api.url))
            async with session.get(path) as response:
                assert len(await response.read()) > RESPONSE_BYTES
        gc.collect()
        server_traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/stagewire/api/*")])
        retained_bytes = sum(trace.size for trace in server_traces.traces)
    assert retained_bytes < CONNECTION_COUNT * RESPONSE_BYTES / 4


def send_request(port, path, body=None, *, api_key=API_KEY, ssl_context=None):
    """Return the response with its body unread. The kernel buffers little of it, as on a real network."""
    client_socket = socket.socket()
    client_socket.settimeout(60)
    client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * 2**10)
    client_socket.connect(("127.0.0.1", port))
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.sock = (
        ssl_context.wrap_socket(client_socket, server_hostname="localhost") if ssl_context else client_socket
    )
    headers = {"Authorization": f"Bearer {api_key}", "Connection": "close"}
    connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    return connection.getresponse()


def store_large_response(port, user, **options):
    instructions = "\x01" * 80_000  # Each character takes six bytes in JSON.
    body = {"input": "a", "max_output_tokens": 1, "instructions": instructions, "user": user}
    with send_request(port, "/v1/responses", body, **options) as response:
        assert response.status == 200, response.read()
        return f"/v1/responses/{json.load(response)['id']}"


def check_slow_readers(port, query, reader_count, **options):
    """One user's slow readers are refused beyond its share. Those that got 200 are complete, and others are served."""
    path = store_large_response(port, "slow", **options) + query
    with send_request(port, path, **options) as response:
        expected_body = response.read()
    with contextlib.ExitStack() as stack:
        responses = [stack.enter_context(send_request(port, path, **options)) for _ in range(reader_count)]
        assert set(Counter(response.status for response in responses)) == {200, 429}
        for user, api_key in [("other", API_KEY), ("slow", OTHER_API_KEY)]:
            other_path = store_large_response(port, user, api_key=api_key, **options) + query
            assert stack.enter_context(send_request(port, other_path, api_key=api_key, **options)).status == 200
        assert all(response.read() == expected_body for response in responses if response.status == 200)
    with send_request(port, path, **options) as response:
        assert response.status == 200


@pytest.mark.parametrize("query", ["", "?stream=true"])
@pytest.mark.parametrize("is_secure", [False, True])
async def test_slow_readers_use_only_the_share_of_their_user(monkeypatch, tmp_path, query, is_secure):
    monkeypatch.setattr(response_budget, "RESPONSE_BUDGET_BYTES", 16 * 2**20)
    write_certificate(path := tmp_path / "tls.pem")
    ssl_context = ssl.create_default_context(cafile=path) if is_secure else None
    async with serve_scripted_api(certificate=ServerCertificate(path, path) if is_secure else None) as api:
        await asyncio.to_thread(check_slow_readers, api.port, query, 20, ssl_context=ssl_context)


@pytest.mark.extended
@pytest.mark.parametrize("query", ["", "?stream=true"])
def test_entry_node_serves_slow_readers_under_a_memory_cap(query):
    """Without a budget, the readers would take at least 430 MB."""
    with create_cluster() as cluster:
        entry = cluster.entries[0]
        port = urlsplit(entry.url).port
        store_large_response(port, "")  # It starts the node's threads, whose stacks count against the cap.
        limit_bytes = psutil.Process(entry.process.pid).memory_info().data + response_budget.RESPONSE_BUDGET_BYTES
        resource.prlimit(entry.process.pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
        check_slow_readers(port, query, 900)


@pytest.mark.parametrize(("slow_lookup_s", "expected_count"), [(60, 2), (0.01, 6)])
async def test_lookups_of_one_key_are_limited_unless_they_are_slow(api, monkeypatch, slow_lookup_s, expected_count):
    monkeypatch.setattr(lookup_limiter, "MAX_CONCURRENT_LOOKUPS", 2)
    monkeypatch.setattr(lookup_limiter, "SLOW_LOOKUP_S", slow_lookup_s)
    slow_path, other_path = (f"/v1/responses/resp_{digit * 32}" for digit in "01")
    find_request, may_return, request_ids = api.service.find_request, asyncio.Event(), []

    async def find_slowly(request_id, owner):
        if request_id in slow_path:
            request_ids.append(request_id)
            await may_return.wait()
        return await find_request(request_id, owner)

    monkeypatch.setattr(api.service, "find_request", find_slowly)
    tasks = [asyncio.ensure_future(api.session.get(slow_path)) for _ in range(6)]
    await wait_until(lambda: len(request_ids) >= expected_count)
    assert (await api.session.get(other_path, headers={"Authorization": f"Bearer {OTHER_API_KEY}"})).status == 404
    assert len(request_ids) == expected_count
    may_return.set()
    assert [response.status for response in await asyncio.gather(*tasks)] == [404] * 6
