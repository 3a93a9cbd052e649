"""Streams that lose their entry node together resume in the order of their last tokens."""

import asyncio

from stagewire.client import AsyncClient
from stagewire.client.resume_queue import RELEASE_ITERATION_COUNT, ResumeQueue
from tests.support.scripted_entry import ALL_FRAMES, serve_scripts


async def test_stream_with_the_oldest_token_resumes_first():
    scripts = [[*ALL_FRAMES[:frame_count], "hang"] for frame_count in (1, 2, 2, 2)]
    async with serve_scripts(*scripts, entry_count=1) as entries, AsyncClient(entries.urls) as client:
        streams = [client.stream_events("/v1/completions", b"{}", idempotency_key=str(index)) for index in range(4)]
        for stream in streams:
            await stream.__aenter__()
        for index in (3, 1, 2):  # The first has no token.
            await streams[index].read_events()
        tasks = [asyncio.create_task(stream.read_events()) for stream in streams]
        for request in entries.requests:
            request.transport.close()
        await asyncio.gather(*tasks)
    assert [request.headers["Idempotency-Key"] for request in entries.requests[4:]] == ["3", "1", "2", "0"]


async def test_any_backlog_leaves_in_a_bounded_number_of_iterations():
    queue = ResumeQueue()
    cancelled, *tasks = [asyncio.create_task(queue.wait_for_turn(index)) for index in range(900)]
    await asyncio.sleep(0)
    cancelled.cancel()
    for _ in range(RELEASE_ITERATION_COUNT + 1):
        assert not tasks[-1].done()
        await asyncio.sleep(0)
    assert all(task.done() for task in tasks)
