"""Iterating a stream more than once, closing its client, and what remains of it afterwards."""

import asyncio
import gc
import weakref

import pytest

from stagewire.client import AsyncClient, Client, ClientClosedError, StatusError
from tests.support.http_api import API_KEY, serve_scripted_api
from tests.support.scripted_entry import ALL_FRAMES, DONE_FRAME, TEXTS, TOKEN_FRAMES, render_frame, serve_scripts
from tests.support.transport import wait_until


async def test_second_iteration_continues_after_the_first():
    ending = render_frame({"choices": [{"text": " final", "finish_reason": "stop"}]})
    async with (
        serve_scripts([b"".join([*TOKEN_FRAMES, ending, DONE_FRAME])], [b"".join(ALL_FRAMES)]) as entries,
        AsyncClient(entries.urls[0]) as client,
    ):
        async with client.stream_completion("prompt") as stream:
            assert await anext(aiter(stream)) + await stream.read_text() == "".join(TEXTS) + " final"
            assert await stream.read_text() == ""
        async with client.stream_events("/v1/completions", b"{}") as events:
            assert [(await anext(aiter(events))).raw] + [event.raw async for event in events] == ALL_FRAMES


async def test_close_ends_a_reader_in_another_thread():
    texts = []

    def read_stream():
        with client.stream_completion("prompt") as stream:
            texts.extend(stream)

    async with serve_scripts([*ALL_FRAMES[:2], "hang"], entry_count=1) as entries:
        client = Client(entries.urls)
        reading = asyncio.create_task(asyncio.to_thread(read_stream))
        await wait_until(lambda: texts)
        await asyncio.to_thread(client.close)
        with pytest.raises(ClientClosedError):
            await asyncio.wait_for(reading, 20)
        with pytest.raises(ClientClosedError):
            client.get_cluster()


async def test_close_ends_a_reader_in_another_task():
    async with serve_scripts([*ALL_FRAMES[:2], "hang"], entry_count=1) as entries:
        client = AsyncClient(entries.urls)
        async with client.stream_completion("prompt") as stream:
            reading = asyncio.create_task(stream.read_text())
            await client.close()
            with pytest.raises(ClientClosedError):
                await asyncio.wait_for(reading, 20)


async def test_stream_that_left_a_silent_node_is_freed():
    async with serve_scripts([*ALL_FRAMES[:3], "freeze"]) as entries, AsyncClient(entries.urls) as client:
        async with client.stream_completion("prompt") as stream:
            assert await stream.read_text() == "".join(TEXTS)
        reference = weakref.ref(stream.events)
        del stream

        def is_freed():
            gc.collect()
            return reference() is None

        await wait_until(is_freed)


async def test_resume_of_an_erased_request_does_not_wait_for_an_unavailable_node():
    async with serve_scripted_api() as api, serve_scripts(entry_count=1) as entries:
        api.service.is_automatic, entries.storing_hosts = False, []
        async with AsyncClient([api.url, *entries.urls], API_KEY) as client, client.stream_completion("Hi") as stream:
            state = await api.service.submissions.get()
            api.service.erased_ids.add(stream.request_id)
            state.detach_clients()
            with pytest.raises(StatusError, match="404"):
                await asyncio.wait_for(stream.read_text(), 20)
