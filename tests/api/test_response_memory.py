"""The memory that an entry node keeps for responses that it has sent."""

import contextlib
import gc
import tracemalloc

import pytest

from tests.support.http_api import create_session
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = pytest.mark.extended

CONNECTION_COUNT = 20
RESPONSE_BYTES = 200_000


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a connection keeps its last response until the next one")
async def test_idle_connections_keep_no_response_body(api):
    body = {"input": "hello", "max_output_tokens": 1, "instructions": "x" * RESPONSE_BYTES}
    async with api.session.post("/v1/responses", json=body) as response:
        assert response.status == 200, await response.text()
        path = f"/v1/responses/{(await response.json())['id']}"
    async with contextlib.AsyncExitStack() as stack:
        tracemalloc.start()
        stack.callback(tracemalloc.stop)
        for _ in range(CONNECTION_COUNT):
            session = await stack.enter_async_context(create_session(api.url))
            async with session.get(path) as response:
                assert len(await response.read()) > RESPONSE_BYTES
        gc.collect()
        server_traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/stagewire/api/*")])
        retained_bytes = sum(trace.size for trace in server_traces.traces)
    with expect_symptom():
        assert retained_bytes < CONNECTION_COUNT * RESPONSE_BYTES / 4
