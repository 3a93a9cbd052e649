"""The timeouts of a stream before and after its acceptance."""

import asyncio

import pytest

from stagewire.client import AsyncClient, StatusError, UnreachableError, event_stream, liveness
from stagewire.client.entry_monitor import EntryMonitor
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, serve_scripts
from tests.support.transport import wait_until


async def read_answer(urls, **options):
    async with (
        AsyncClient(urls, **options) as client,
        asyncio.timeout(30),
        client.stream_completion("prompt") as stream,
    ):
        return await stream.read_text()


@pytest.mark.extended
async def test_new_stream_outlasts_the_read_timeout_while_its_node_answers_probes(monkeypatch):
    monkeypatch.setattr(event_stream, "READ_TIMEOUT_S", 4)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.25)
    async with serve_scripts(["wait", *ALL_FRAMES], entry_count=1) as entries:
        reading = asyncio.create_task(read_answer(entries.urls))
        await wait_until(lambda: entries.probe_count >= 18 or reading.done(), timeout_s=20)
        entries.is_released.set()
        assert await reading == "".join(TEXTS)
    assert len(entries.requests) == 1


async def test_new_stream_times_out_on_a_frozen_node(monkeypatch):
    monkeypatch.setattr(event_stream, "READ_TIMEOUT_S", 0.1)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.01)
    async with serve_scripts(entry_count=1) as entries:
        entries.host_states = dict.fromkeys(entries.sites, "freeze")
        with pytest.raises(UnreachableError, match="timeout"):
            await read_answer(entries.urls)


async def test_stream_and_resume_leave_a_silent_connection_to_a_live_node(monkeypatch):
    async with (
        serve_scripts([*ALL_FRAMES[:3], "hang"], ["hang"], entry_count=1) as entries,
        AsyncClient(entries.urls) as client,
        client.stream_completion("prompt") as stream,
    ):
        monkeypatch.setattr(event_stream, "READ_TIMEOUT_S", 0.2)
        assert await asyncio.wait_for(stream.read_text(), 30) == "".join(TEXTS)


@pytest.mark.parametrize("first_script", [502, 504, ["reset"]])
async def test_new_stream_survives_the_loss_of_an_entry_node_behind_a_gateway(first_script):
    async with serve_scripts(first_script, 503, entry_count=1) as entries:
        assert await read_answer(entries.urls) == "".join(TEXTS)
    assert len({request.headers["Idempotency-Key"] for request in entries.requests}) == 1


@pytest.mark.parametrize("scripts", [[503], [429], [502, 400]])
async def test_refusal_of_a_new_stream_is_not_repeated(scripts):
    async with serve_scripts(*scripts, entry_count=1) as entries:
        with pytest.raises(StatusError, match=str(scripts[-1])):
            await read_answer(entries.urls)


async def test_interrupted_new_stream_ends_at_the_resume_timeout():
    async with serve_scripts(*[502] * 100, entry_count=1) as entries:
        with pytest.raises(UnreachableError, match="no entry node resumed"):
            await read_answer(entries.urls, resume_timeout_s=0.05)


async def test_stream_leaves_a_live_node_only_after_its_second_read_timeout(monkeypatch):
    results = [b"".join(ALL_FRAMES[:3]), None, None, b"".join(ALL_FRAMES[3:])]

    async def read_chunk(connection):
        if (chunk := results.pop(0)) is None:
            raise TimeoutError
        return chunk

    monkeypatch.setattr(event_stream._Connection, "read_chunk", read_chunk)
    monkeypatch.setattr(EntryMonitor, "_monitor_entries", lambda monitor: asyncio.sleep(0))
    async with serve_scripts() as entries:
        assert await read_answer(entries.urls) == "".join(TEXTS)
    first_host, second_host, third_host = (request.host for request in entries.requests)
    assert first_host == second_host != third_host
