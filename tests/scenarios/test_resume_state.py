"""Every process is killed, so only the clients have their streams' tokens. None is generated again."""

import asyncio

import aiohttp
import pytest

from stagewire.client import AsyncClient
from stagewire.client.events import EventParser
from stagewire.client.proxy import serve_proxy
from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster

pytestmark = pytest.mark.extended

MESSAGES = [{"role": "user", "content": "Hi"}]
FIELDS = {"stream": True, "ignore_eos": True, "seed": 1}
BODIES = {
    "/v1/completions": {"prompt": "Hi", "max_tokens": 60},
    "/v1/chat/completions": {"messages": MESSAGES, "max_tokens": 60},
    "/v1/responses": {"input": "Hi", "max_output_tokens": 60},
    "/v1/messages": {"messages": MESSAGES, "max_tokens": 60},
}
KILL_TOKEN_COUNT = 20


async def test_proxy_returns_the_tokens_that_no_node_has():
    token_counts = dict.fromkeys(BODIES, 0)

    async def read_stream(session, path):
        async with session.post(path, json=BODIES[path] | FIELDS) as response:
            parser = EventParser()
            async for chunk in response.content.iter_any():
                token_counts[path] += sum(event.event_id is not None for event in parser.parse_chunk(chunk))
            assert response.status == 200 and not parser.get_resume_state()
            return response.headers["X-Request-Id"]

    async def read_texts(session):
        request_ids = await asyncio.gather(*(read_stream(session, path) for path in BODIES))
        await asyncio.to_thread(cluster.wait_until_ready)  # A stream needs one entry node, and a lookup a majority.
        return [(await (await session.get(f"/v1/requests/{item}")).json())["text"] for item in request_ids]

    with LocalCluster(Config(model=ModelConfig(stage_count=2), compute=ComputeConfig(delay_ms=10))) as cluster:
        async with (
            AsyncClient(cluster.entry_urls) as client,
            serve_proxy(client, "127.0.0.1:0") as listener,
            aiohttp.ClientSession(f"http://127.0.0.1:{listener.port}") as session,
        ):
            texts = asyncio.create_task(read_texts(session))
            while min(token_counts.values()) < KILL_TOKEN_COUNT and not texts.done():
                await asyncio.sleep(0.01)
            nodes = [*cluster.stages, *cluster.entries]
            for node in nodes:
                node.kill()
            for node in nodes:
                cluster.restart_node(node)
            resumed_texts = await texts
            assert set(token_counts.values()) == {60}
            assert resumed_texts == await read_texts(session)
        events = select_events(cluster.read_events(), "request_taken_over")
        takeovers = [event for event in events if event["reason"] == "resume"]
        assert len({event["request_id"] for event in takeovers}) == len(BODIES)
        assert min(event["token_count"] for event in takeovers) >= KILL_TOKEN_COUNT
