"""A long answer is parsed over several iterations of the event loop, with the same result."""

import asyncio
from unittest.mock import ANY, AsyncMock

import pytest

from stagewire.api import render_queue
from stagewire.api.rendering import create_format
from tests.api.test_structured_output import create_state


@pytest.mark.parametrize("endpoint", ["chat", "completions", "responses"])
async def test_slices_yield_to_the_event_loop_and_change_no_output(monkeypatch, endpoint):
    monkeypatch.setattr(render_queue, "MAX_SLICE_S", 0)
    monkeypatch.setattr(render_queue, "_TOKENS_PER_STEP", 2)
    state, queue = create_state(endpoint), render_queue.RenderQueue()
    for index, text in enumerate(state.texts):
        await queue.prepare_tokens(prepared := create_format(state), index)
        assert prepared.render_token(index, text) == create_format(state).render_token(index, text)
    task = asyncio.create_task(queue.prepare_tokens(prepared := create_format(state), len(state.texts)))
    for _ in range(len(state.texts) // 2):
        await asyncio.sleep(0)
        assert not task.done()
    await task
    expected, state.logprobs = create_format(state).build_result(), []  # None of them is left to decode.
    assert prepared.build_result() == expected


@pytest.mark.parametrize(("route", "expected_count"), [("/v1/responses/{}", 8), ("/v1/requests/{}/stream", 5)])
async def test_reads_and_resumes_parse_earlier_tokens_in_the_queue(api, monkeypatch, route, expected_count):
    body = {"input": "Hi", "max_output_tokens": 8, "ignore_eos": True}
    request_id = (await api.session.post("/v1/responses", json=body)).headers["X-Request-Id"]
    monkeypatch.setattr(render_queue.RenderQueue, "prepare_tokens", prepare_tokens := AsyncMock())
    assert (await api.session.get(route.format(request_id), headers={"Last-Event-ID": "4"})).status == 200
    prepare_tokens.assert_awaited_once_with(ANY, expected_count)
