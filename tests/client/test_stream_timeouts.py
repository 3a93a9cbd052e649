"""The timeouts of a stream before and after its acceptance."""

import asyncio

import pytest

from stagewire.client import AsyncClient, UnreachableError, event_stream, liveness
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, serve_scripts
from tests.support.transport import wait_until


async def read_answer(urls):
    async with AsyncClient(urls) as client, asyncio.timeout(30), client.stream_completion("prompt") as stream:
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
