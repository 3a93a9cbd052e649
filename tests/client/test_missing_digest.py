from aiohttp import web

from stagewire.client import AsyncClient
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, serve_scripts


class ResponseWithoutDigest(web.StreamResponse):
    async def prepare(self, request):
        self.headers.pop("X-Request-Digest", None)
        return await super().prepare(request)


async def test_stream_without_a_digest_header_is_resumed(monkeypatch):
    monkeypatch.setattr(web, "StreamResponse", ResponseWithoutDigest)
    async with (
        serve_scripts([*ALL_FRAMES[:3], "reset"]) as entries,
        AsyncClient(entries.urls, "key") as client,
        client.stream_completion("prompt") as stream,
    ):
        assert "".join([text async for text in stream]) == "".join(TEXTS)
    assert "X-Request-Digest" not in entries.requests[1].headers
