"""A client follows new entry nodes, and sends its key only to trusted hosts."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from stagewire.client import AsyncClient, Client, StatusError, discovery
from stagewire.client.discovery import TrustedHosts
from stagewire.errors import UsageError
from tests.support.http_api import create_cluster
from tests.support.transport import wait_until


@pytest.fixture(autouse=True)
def frequent_queries(monkeypatch):
    monkeypatch.setattr(discovery, "DISCOVERY_INTERVAL_S", 0.01)


@contextlib.asynccontextmanager
async def serve_entry_list(listed_urls):
    """Yield the server's URL, and the keys of the queries that it accepted."""
    keys = []

    async def handle_request(request):
        if request.headers.get("Authorization") != "Bearer valid":
            return web.Response(status=401)
        keys.extend(["valid"] * (request.path == "/v1/entries"))
        return web.json_response({"urls": listed_urls})

    runner = web.ServerRunner(web.Server(handle_request))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    try:
        yield "http://{}:{}".format(*runner.addresses[0]), keys
    finally:
        await runner.cleanup()


def list_urls(client):
    return [entry.url for entry in client._get_pool().entries]


@pytest.mark.parametrize(
    ("host", "is_trusted"),
    [
        *((host, True) for host in ("10.0.0.9", "::1", "a.example.com", "a.b.example.com", "entry")),
        *((host, False) for host in ("10.0.1.9", "example.com", "aexample.com", "a.example.com.test", "a.entry", "")),
    ],
)
def test_patterns(host, is_trusted):
    assert (host in TrustedHosts("10.0.0.0/24, ::1,*.Example.com,entry")) == is_trusted


@pytest.mark.parametrize("pattern", ["*", "10.0.0.1/24", "10.0.0", "https://entry", "entry:8000", "a*.example.com"])
def test_invalid_pattern_is_refused(pattern):
    with pytest.raises(UsageError, match="trusted host"):
        AsyncClient("127.0.0.1:1", trusted_hosts=pattern)


async def test_only_trusted_hosts_are_added_and_nodes_that_left_are_removed():
    async with serve_entry_list(listed_urls := []) as (url, _), serve_entry_list(listed_urls) as (trusted_url, _):
        port = trusted_url.rpartition(":")[2]
        listed_urls += [trusted_url, f"http://127.0.0.2:{port}", f"http://127.0.0.1@127.0.0.3:{port}", "x", "http://["]
        async with AsyncClient(url, "valid", trusted_hosts="127.0.0.1") as client:
            await client.send_request("GET", "/v1/models")
            await wait_until(lambda: list_urls(client) == [url, trusted_url])
            listed_urls.clear()
            await wait_until(lambda: list_urls(client) == [url])


async def test_client_without_trusted_hosts_asks_for_no_list():
    async with serve_entry_list([]) as (url, keys), AsyncClient(url, "valid") as client:
        await client.send_request("GET", "/v1/models")
        await asyncio.sleep(0.05)
    assert keys == []


async def test_https_client_follows_no_plain_url():
    async with AsyncClient("https://127.0.0.1:1", trusted_hosts="127.0.0.1") as client:
        client._start_call({})
        client._discovery._task.cancel()
        client._discovery._update_entries(["http://127.0.0.1:2", "https://127.0.0.1:3"])
        assert list_urls(client) == ["https://127.0.0.1:1", "https://127.0.0.1:3"]


async def test_invalid_key_of_a_later_caller_stops_no_query():
    async with serve_entry_list([]) as (url, keys), AsyncClient(url, trusted_hosts="127.0.0.1") as client:
        await client.send_request("GET", "/v1/models", api_key="valid")
        await wait_until(lambda: len(keys) > 1)
        with pytest.raises(StatusError, match="401"):
            await client.send_request("GET", "/v1/models", api_key="invalid")
        expected_count = len(keys) + 3
        await wait_until(lambda: len(keys) > expected_count)


@pytest.mark.extended
def test_client_outlives_its_only_configured_entry_node():
    with (
        create_cluster(entry_count=3) as cluster,
        Client(cluster.entry_urls[0], next(iter(cluster.api_keys), None), trusted_hosts="127.0.0.0/8") as client,
    ):
        expected = client.stream_completion("Hi", max_tokens=5).read_text()
        cluster.wait_until(lambda: len(list_urls(client._client)) == 3, "the other entry nodes", 30)
        cluster.entries[0].kill()
        assert client.stream_completion("Hi", max_tokens=5).read_text() == expected


async def test_first_valid_key_asks_for_the_list_at_once(monkeypatch):
    monkeypatch.setattr(discovery, "DISCOVERY_INTERVAL_S", 3600)
    async with serve_entry_list([]) as (url, keys), AsyncClient(url, trusted_hosts="127.0.0.1") as client:
        with pytest.raises(StatusError, match="401"):
            await client.send_request("GET", "/v1/models")
        for _ in range(3):
            await client.send_request("GET", "/v1/models", api_key="valid")
            await wait_until(lambda: keys)
        assert keys == ["valid"]
