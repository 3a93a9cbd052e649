"""A prompt whose upload fills the link to its entry node, and so delays that node's probes."""

import asyncio

import pytest

from stagewire.client import AsyncClient
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, ScriptedEntries, serve_scripts

pytestmark = pytest.mark.extended

CHUNK_BYTES, CHUNK_COUNT, CHUNK_INTERVAL_S = 3000, 100, 0.1


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_prompt_whose_upload_delays_the_probes_is_answered(monkeypatch, is_streaming):
    """Only the first upload to each node is slow, so both waiting for it and repeating it succeed."""
    handle_request, upload_ends = ScriptedEntries.handle_request, {}

    async def handle_behind_upload(entries, request):
        upload_end = upload_ends.get(f"http://{request.host}")
        if upload_end and request.method != "POST":
            await upload_end.wait()
        elif upload_end and not upload_end.is_set():
            try:
                for _ in range(CHUNK_COUNT):
                    await request.content.readexactly(CHUNK_BYTES)
                    await asyncio.sleep(CHUNK_INTERVAL_S)
            finally:
                upload_end.set()
        return await handle_request(entries, request)

    async def start_upload(entry, send, **options):
        await pool.monitor.start_probe(entry)  # So that no earlier probe is answered during the upload.
        upload_ends.setdefault(entry.url, asyncio.Event())
        return await send_abortably(entry, send, **options)

    monkeypatch.setattr(ScriptedEntries, "handle_request", handle_behind_upload)
    async with serve_scripts() as entries, AsyncClient(entries.urls) as client:
        pool = client._get_pool()
        send_abortably = pool._send_abortably
        monkeypatch.setattr(pool, "_send_abortably", start_upload)
        if is_streaming:
            async with client.stream_completion("x" * CHUNK_COUNT * CHUNK_BYTES) as stream:
                text = await stream.read_text()
            assert text == "".join(TEXTS)
        else:
            response = await client.send_request("POST", "/v1/completions", b"{}".ljust(CHUNK_COUNT * CHUNK_BYTES))
            assert response.body == b"".join(ALL_FRAMES)
