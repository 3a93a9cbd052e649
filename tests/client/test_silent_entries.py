"""Requests while entry nodes are silent, and no other can serve them."""

import asyncio

import aiohttp
import pytest

from stagewire.client import AsyncClient, StatusError, UnreachableError, entry_monitor, event_stream, http_call
from stagewire.client.entry_monitor import Health
from tests.support.scripted_entry import ALL_FRAMES, serve_scripts
from tests.support.transport import wait_until


def record_attempts(monkeypatch, client):
    """Return the list to which the entry of each later attempt is appended."""
    pool, attempts = client._get_pool(), []
    send_abortably = pool._send_abortably

    def send_attempt(entry, send, **options):
        attempts.append(entry)
        return send_abortably(entry, send, **options)

    monkeypatch.setattr(pool, "_send_abortably", send_attempt)
    return attempts


def freeze_entries(entries, client):
    entries.host_states = dict.fromkeys(entries.sites, "freeze")
    for entry in client._get_pool().entries:
        entry.health = Health.UNREACHABLE


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_frozen_nodes_do_not_extend_the_resume_timeout(monkeypatch, is_streaming):
    async with (
        serve_scripts([*ALL_FRAMES[:3], "hang"], entry_count=5) as entries,
        AsyncClient(entries.urls, resume_timeout_s=0.05) as client,
    ):
        monkeypatch.setattr(client._get_pool().monitor, "_monitor_entries", lambda: asyncio.sleep(0))
        async with client.stream_completion("prompt") as stream:
            monkeypatch.setattr(http_call, "CALL_TIMEOUT_S", 0.1)
            monkeypatch.setattr(event_stream, "READ_TIMEOUT_S", 0.1)
            freeze_entries(entries, client)
            attempts = record_attempts(monkeypatch, client)
            with pytest.raises(UnreachableError):
                await (stream.read_text() if is_streaming else client.send_request("POST", "/v1/completions", b"{}"))
    assert len(attempts) == 1


@pytest.mark.extended
@pytest.mark.parametrize("accepts_connections", [False, True])
async def test_call_that_discovers_a_silent_node_gets_the_refusal_of_the_other(monkeypatch, accepts_connections):
    connect = aiohttp.TCPConnector.connect

    async def drop_connection(connector, request, *arguments, **options):
        if str(request.url.origin()) == entries.urls[0] and not accepts_connections:
            await asyncio.Event().wait()
        return await connect(connector, request, *arguments, **options)

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", drop_connection)
    async with serve_scripts() as entries, AsyncClient(entries.urls, resume_timeout_s=0) as client:
        entries.storing_hosts, entries.host_states = [], {entries.urls[0].removeprefix("http://"): "freeze"}
        with pytest.raises(StatusError, match="503"):
            await client.send_request("POST", "/v1/completions", b"{}")


async def test_call_outlasts_refusals_if_its_node_answered_a_probe_before_it_froze():
    async with serve_scripts(["hang"], 503, 503) as entries, AsyncClient(entries.urls) as client:
        pool = client._get_pool()
        pool.entries[1].health = Health.UNHEALTHY  # So that the call starts on the first node.
        call = asyncio.create_task(client.send_request("POST", "/v1/completions", b"{}"))
        await wait_until(lambda: entries.requests and pool.entries[0].probed_at > 0)
        entries.host_states[entries.requests[0].host] = "freeze"
        await wait_until(lambda: len(entries.requests) > 1)
        entries.is_released.set()
        assert (await call).body == b"".join(ALL_FRAMES)


async def test_connect_timeout_leads_to_the_node_that_answers(monkeypatch):
    connect = aiohttp.TCPConnector.connect

    async def time_out_connection(connector, request, *arguments, **options):
        if str(request.url.origin()) != entries.urls[-1]:
            raise aiohttp.ConnectionTimeoutError
        return await connect(connector, request, *arguments, **options)

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", time_out_connection)
    async with serve_scripts(entry_count=5) as entries, AsyncClient(entries.urls) as client:
        client._get_pool().entries[-1].health = Health.UNREACHABLE
        attempts = record_attempts(monkeypatch, client)
        await client.send_request("POST", "/v1/completions", b"{}")
    assert len(attempts) == 2


async def test_connect_timeouts_do_not_extend_the_resume_timeout(monkeypatch):
    async def time_out_connection(*arguments, **options):
        await asyncio.sleep(0.1)
        raise aiohttp.ConnectionTimeoutError

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", time_out_connection)
    async with serve_scripts(entry_count=5) as entries, AsyncClient(entries.urls, resume_timeout_s=0.05) as client:
        attempts = record_attempts(monkeypatch, client)
        with pytest.raises(UnreachableError):
            await client.send_request("POST", "/v1/completions", b"{}")
    assert len(attempts) == 1


async def test_resume_tries_only_one_of_the_nodes_that_were_lost_together(monkeypatch):
    """The node that remains reaches no pipeline yet, as just after a partition."""
    monkeypatch.setattr(entry_monitor, "check_port", lambda url: asyncio.Event().wait())
    async with (
        serve_scripts([*ALL_FRAMES[:3], "freeze"], entry_count=5) as entries,
        AsyncClient(entries.urls) as client,
        client.stream_completion("prompt") as stream,
    ):
        attempts = record_attempts(monkeypatch, client)
        survivor = next(host for host in entries.sites if host != entries.requests[0].host)
        entries.host_states = dict.fromkeys(entries.sites, "freeze") | {survivor: "unhealthy"}
        await stream.read_text()
    assert attempts[-1].url == f"http://{survivor}" and len(attempts) <= 2
