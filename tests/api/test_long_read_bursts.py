"""One user's concurrent reads of a long answer must not delay other users."""

import asyncio
import itertools
from unittest.mock import Mock

import pytest

from stagewire.api import lookup_limiter, render_queue
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.transport import wait_until


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="each read runs its first slice without yielding")
async def test_concurrent_reads_share_the_slice_of_one_iteration(monkeypatch):
    read_count, slice_steps = 20, 4
    times = itertools.count(step=render_queue.MAX_SLICE_S / slice_steps)
    monkeypatch.setattr(render_queue, "monotonic", lambda: next(times))
    queue, output_format = render_queue.RenderQueue(), Mock()
    reads = asyncio.gather(*(queue.prepare_tokens(output_format, 1000) for _ in range(read_count)))
    await asyncio.sleep(0)
    step_count = output_format.prepare_tokens.call_count
    await reads
    with expect_symptom():
        assert step_count <= read_count + slice_steps


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="reads keep their key's lookup slots while they render")
async def test_long_reads_do_not_block_another_user_of_the_key(api, monkeypatch):
    monkeypatch.setattr(lookup_limiter, "MAX_CONCURRENT_LOOKUPS", 2)
    monkeypatch.setattr(lookup_limiter, "SLOW_LOOKUP_S", 60)
    paths = {}
    for user, token_count in [("batch", 8), ("other", 1)]:
        body = {"input": "a", "max_output_tokens": token_count, "ignore_eos": True, "user": user}
        async with api.session.post("/v1/responses", json=body) as response:
            paths[user] = f"/v1/responses/{(await response.json())['id']}"
    may_finish, waiting_formats = asyncio.Event(), []

    async def prepare_slowly(queue, output_format, token_count):
        if token_count > 1:
            waiting_formats.append(output_format)
            await may_finish.wait()

    monkeypatch.setattr(render_queue.RenderQueue, "prepare_tokens", prepare_slowly)
    long_reads = asyncio.gather(*(api.session.get(paths["batch"]) for _ in range(2)))
    await wait_until(lambda: len(waiting_formats) == 2)
    short_read = asyncio.ensure_future(api.session.get(paths["other"]))
    finished_reads, _ = await asyncio.wait([short_read], timeout=0.5)
    may_finish.set()
    assert [response.status for response in [*await long_reads, await short_read]] == [200] * 3
    with expect_symptom():
        assert finished_reads
