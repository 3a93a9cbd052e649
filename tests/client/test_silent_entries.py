"""Requests while entry nodes are silent, and no other can serve them."""

import asyncio

import aiohttp
import pytest

from stagewire.client import AsyncClient, StatusError, UnreachableError, entry_monitor, event_stream, http_call
from stagewire.client.entry_monitor import Health
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.scripted_entry import ALL_FRAMES, serve_scripts


def record_attempts(monkeypatch, client):
    """Return the list to which the entry of each later attempt is appended."""
    pool, attempts = client._get_pool(), []
    send_abortably = pool._send_abortably

    def send_attempt(entry, send):
        attempts.append(entry)
        return send_abortably(entry, send)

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


SENT_PROMPT = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a silent node may have accepted the prompt, so it is repeated"
)


@pytest.mark.extended
@pytest.mark.parametrize("accepts_connections", [False, pytest.param(True, marks=SENT_PROMPT)])
async def test_call_that_discovers_a_silent_node_gets_the_refusal_of_the_other(monkeypatch, accepts_connections):
    connect = aiohttp.TCPConnector.connect

    async def drop_connection(connector, request, *arguments, **options):
        if str(request.url.origin()) == entries.urls[0] and not accepts_connections:
            await asyncio.Event().wait()
        return await connect(connector, request, *arguments, **options)

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", drop_connection)
    async with serve_scripts() as entries, AsyncClient(entries.urls, resume_timeout_s=0) as client:
        entries.storing_hosts, entries.host_states = [], {entries.urls[0].removeprefix("http://"): "freeze"}
        with pytest.raises(StatusError, match="503"), expect_symptom(UnreachableError):
            await client.send_request("POST", "/v1/completions", b"{}")


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="each lost machine adds its connect timeout to the 120 s")
async def test_connect_timeouts_do_not_extend_the_resume_timeout(monkeypatch):
    async def time_out_connection(*arguments, **options):
        await asyncio.sleep(0.1)
        raise aiohttp.ConnectionTimeoutError

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", time_out_connection)
    async with serve_scripts(entry_count=5) as entries, AsyncClient(entries.urls, resume_timeout_s=0.05) as client:
        attempts = record_attempts(monkeypatch, client)
        with pytest.raises(UnreachableError):
            await client.send_request("POST", "/v1/completions", b"{}")
    with expect_symptom():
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
