"""A client that has its prompt resumes with it, so that a node without a majority can continue the stream."""

import aiohttp
import pytest

from stagewire.client import AsyncClient, proxy
from tests.support.scripted_entry import ALL_FRAMES, DONE_FRAME, REQUEST_ID, TEXTS, render_frame, serve_scripts

POST_RESUME, GET_RESUME = ("POST", "/v1/completions"), ("GET", f"/v1/requests/{REQUEST_ID}/stream")


def list_routes(entries):
    return [(request.method, request.path) for request in entries.requests]


async def read_stream(*scripts):
    async with serve_scripts(*scripts) as entries, AsyncClient(entries.urls) as client:
        async with client.stream_completion("prompt") as stream:
            assert await stream.read_text() == "".join(TEXTS)
        return entries, stream


@pytest.mark.parametrize("frame_count", [1, 3])
async def test_resume_repeats_the_post_with_its_digest(frame_count):
    entries, _ = await read_stream([*ALL_FRAMES[:frame_count], "reset"])
    first, resume = entries.requests
    assert list_routes(entries) == [POST_RESUME] * 2
    assert (first.headers.get("X-Request-Digest"), resume.headers["X-Request-Digest"]) == (None, "digest")
    for name in ("Idempotency-Key", "Content-Length"):
        assert resume.headers[name] == first.headers[name]


@pytest.mark.parametrize("status", [400, 408, 413])
async def test_resume_whose_body_is_refused_uses_the_id(status):
    entries, _ = await read_stream([*ALL_FRAMES[:3], "reset"], status)
    assert list_routes(entries)[1:] == [POST_RESUME, GET_RESUME]


@pytest.mark.parametrize("is_provisional", [False, True])
async def test_stream_reports_a_provisional_end(is_provisional):
    finish = {"choices": [{"delta": {}, "finish_reason": "length"}]} | ({"provisional": True} if is_provisional else {})
    _, stream = await read_stream([*ALL_FRAMES[:-2], render_frame(finish), DONE_FRAME])
    assert stream.is_provisional == is_provisional


@pytest.mark.parametrize(("budget_bytes", "expected_route"), [(100, POST_RESUME), (10, GET_RESUME)])
async def test_proxy_keeps_bodies_only_within_its_budget(monkeypatch, budget_bytes, expected_route):
    monkeypatch.setattr(proxy, "_RESUME_BUDGET_BYTES", budget_bytes)
    async with (
        serve_scripts() as entries,
        AsyncClient(entries.urls) as client,
        proxy.serve_proxy(client, "127.0.0.1:0") as listener,
        aiohttp.ClientSession(f"http://127.0.0.1:{listener.port}") as session,
    ):
        for _ in range(5):  # An ended stream returns its share.
            entries.scripts = [[*ALL_FRAMES[:3], "reset"]]
            async with session.post("/v1/completions", json={"prompt": "Hi", "stream": True}) as response:
                assert await response.read() == b"".join(ALL_FRAMES)
    assert list_routes(entries)[1::2] == [expected_route] * 5
