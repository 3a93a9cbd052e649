import asyncio
import socket

import pytest

from stagewire.client import (
    AsyncClient,
    Client,
    ProtocolError,
    StatusError,
    StreamError,
    UnreachableError,
    entry_monitor,
)
from stagewire.client.entry_monitor import compute_probe_deadline, compute_silence_timeout
from stagewire.client.entry_pool import EntryPool
from stagewire.errors import UsageError
from tests.support.scripted_entry import (
    ALL_FRAMES,
    DONE_FRAME,
    REQUEST_ID,
    TEXTS,
    TOKEN_FRAMES,
    render_frame,
    serve_scripts,
)
from tests.support.transport import wait_until

FULL_TEXT = "".join(TEXTS)


async def read_completion(urls, received=None, **client_options):
    received = [] if received is None else received
    async with AsyncClient(urls, "key", **client_options) as client, client.stream_completion("prompt") as stream:
        async for text in stream:
            received.append(text)
    return "".join(received)


@pytest.mark.parametrize("ending", [["reset"], [b"id: 9\ndata: {", "reset"], []], ids=["reset", "partial", "clean"])
@pytest.mark.parametrize("frame_count", range(1, len(ALL_FRAMES)))
async def test_each_event_is_delivered_once_wherever_the_connection_ends(frame_count, ending):
    async with (
        serve_scripts([*ALL_FRAMES[:frame_count], *ending]) as entries,
        AsyncClient(entries.urls) as client,
        client.stream_events("/v1/chat/completions", b"{}", api_key="caller") as stream,
    ):
        assert [event.raw async for event in stream] == ALL_FRAMES
    first, second = entries.requests
    assert first.host != second.host
    assert second.headers["Authorization"] == "Bearer caller"


@pytest.mark.parametrize("failure", ["freeze", "unhealthy"])
async def test_stream_leaves_a_silent_entry_node(failure):
    async with serve_scripts([*ALL_FRAMES[:3], failure]) as entries, asyncio.timeout(10):
        assert await read_completion(entries.urls) == FULL_TEXT
    resume = entries.requests[1]
    assert (resume.path, resume.headers["Last-Event-ID"]) == ("/v1/completions", "1")
    assert resume.headers["Idempotency-Key"] == entries.requests[0].headers["Idempotency-Key"]
    assert resume.headers["X-Request-Digest"] == "digest"


async def test_stream_stays_on_a_stalled_entry_node_that_delivers_before_its_hedge():
    async with serve_scripts([*ALL_FRAMES[:3], "freeze", *ALL_FRAMES[3:]], [b"", "hang"]) as entries:
        reading = asyncio.create_task(read_completion(entries.urls))
        await wait_until(lambda: len(entries.requests) == 2)
        entries.is_released.set()
        assert await reading == FULL_TEXT
        await wait_until(lambda: entries.requests[1].transport is None)
    assert len(entries.requests) == 2


async def test_hedge_continues_if_the_original_connection_is_reset():
    async with serve_scripts([*ALL_FRAMES[:3], "freeze"], [b"", "wait", *ALL_FRAMES[3:]]) as entries:
        reading = asyncio.create_task(read_completion(entries.urls))
        await wait_until(lambda: len(entries.requests) == 2)
        entries.requests[0].transport.close()
        await asyncio.sleep(0.1)
        entries.is_released.set()
        assert await reading == FULL_TEXT
    assert len(entries.requests) == 2


@pytest.mark.parametrize(("steps", "request_count"), [(["freeze"], 1), (["unbind", "freeze"], 2)])
async def test_only_a_node_that_accepts_connections_gets_the_stall_timeout(monkeypatch, steps, request_count):
    async with serve_scripts([*ALL_FRAMES[:3], *steps, *ALL_FRAMES[3:]]) as entries:

        def end_stall(monitor, entry, silent_since):
            if entries.host_states:
                entries.is_released.set()
            return 10.0

        monkeypatch.setattr(entry_monitor.EntryMonitor, "_compute_stall_timeout", end_stall)
        assert await asyncio.wait_for(read_completion(entries.urls), 10) == FULL_TEXT
    assert len(entries.requests) == request_count


@pytest.mark.parametrize(("stalled_count", "request_count"), [(1, 2), (3, 1)])
async def test_stream_stays_on_a_stalled_node_only_if_the_others_stall_too(monkeypatch, stalled_count, request_count):
    monkeypatch.setattr(entry_monitor, "PROBE_TIMEOUT_S", 0.3)
    async with (
        serve_scripts([*ALL_FRAMES[:3], "freeze", *ALL_FRAMES[3:]], entry_count=3) as entries,
        AsyncClient(entries.urls) as client,
    ):
        for entry in client._get_pool().entries[:stalled_count]:
            entry.record_round_trip(0.001)
            entry.record_round_trip(5)
        asyncio.get_running_loop().call_later(2, entries.is_released.set)
        assert await client.stream_completion("prompt").read_text() == FULL_TEXT
    assert len(entries.requests) == request_count


async def test_silent_stream_leaves_an_unhealthy_entry_node_that_still_serves_another():
    async with serve_scripts([*ALL_FRAMES[:3], "unhealthy"], [ALL_FRAMES[0], "flow"]) as entries:
        entries.storing_hosts = [entries.urls[0].removeprefix("http://")]
        async with AsyncClient(entries.urls) as client, client.stream_completion("silent") as silent:
            flowing = asyncio.create_task(client.stream_completion("flowing").read_text())
            await wait_until(lambda: not entries.scripts)
            entries.storing_hosts = None
            assert await asyncio.wait_for(silent.read_text(), 10) == FULL_TEXT
            flowing.cancel()


async def test_hedge_moves_on_from_a_second_silent_entry_node():
    async with serve_scripts([*ALL_FRAMES[:3], "freeze"], [b"", "freeze"], entry_count=3) as entries:
        assert await asyncio.wait_for(read_completion(entries.urls), 10) == FULL_TEXT
    assert len({request.host for request in entries.requests}) == 3


@pytest.mark.parametrize(
    ("intervals_s", "expected_s"),
    [([], 0.02), ([0.002] * 32, 0.02), ([0.08] * 32, 0.12), ([0.08] * 31 + [5], 0.12), ([2] * 32, 0.5)],
)
def test_silence_timeout_follows_the_token_time(intervals_s, expected_s):
    assert compute_silence_timeout(intervals_s) == pytest.approx(expected_s)


@pytest.mark.parametrize(
    ("round_trips_s", "expected_s"),
    [
        ([0.001] * 32, 0.05),
        ([0.2, 0.4] * 16, 0.5),  # A relay link.
        ([0.001] * 28 + [0.1] * 4, 0.15),  # A busy node.
        ([0.002] * 20 + [3] * 12, 0.203),  # A node that was paused repeatedly.
    ],
)
def test_probe_deadline_follows_the_round_trip(round_trips_s, expected_s):
    assert compute_probe_deadline(round_trips_s) == pytest.approx(expected_s)


async def test_stream_that_only_unhealthy_nodes_hold_stays_on_one_and_attracts_no_new_request():
    async with (
        serve_scripts(*[[ALL_FRAMES[0], "wait"]] * 100, entry_count=3) as entries,
        AsyncClient(entries.urls) as client,
    ):
        healthy_host, *entries.storing_hosts = (url.removeprefix("http://") for url in entries.urls)
        entries.host_states = dict.fromkeys(entries.storing_hosts, "unhealthy")
        async with client.stream_completion("prompt") as stream:

            def count_refused_hedges():
                return sum(
                    each.host == healthy_host and "X-Request-Digest" in each.headers for each in entries.requests
                )

            await wait_until(lambda: count_refused_hedges() >= 2)
        [url] = [connection.url for connection in stream.events.connections]
        entries.storing_hosts = None
        for _ in entries.urls:
            async with client.stream_completion("prompt") as stream:
                assert stream.events.connections[0].url != url


@pytest.mark.parametrize("script", [["freeze"], ["reset"], 503])
async def test_retry_before_acceptance_keeps_the_idempotency_key(script):
    async with serve_scripts(script) as entries, asyncio.timeout(10):
        assert await read_completion(entries.urls) == FULL_TEXT
    first, second = entries.requests
    assert first.headers["Idempotency-Key"] == second.headers["Idempotency-Key"]


async def test_slow_streams_stay_on_a_healthy_entry_node_and_share_its_probe():
    stream_count = 100
    script = [*ALL_FRAMES[:2], "wait", *ALL_FRAMES[2:]]
    async with serve_scripts(*[script] * stream_count) as entries, AsyncClient(entries.urls) as client:
        reading = asyncio.gather(*(client.stream_completion("prompt").read_text() for _ in range(stream_count)))
        await wait_until(lambda: entries.probe_count >= 10)
        entries.is_released.set()
        texts = await reading
    assert texts == [FULL_TEXT] * stream_count
    assert len(entries.requests) == stream_count
    assert len({request.host for request in entries.requests}) == 2
    assert 0 < entries.probe_count < stream_count


@pytest.mark.parametrize("status", [400, 401, 429])
async def test_refusal_is_not_retried(status):
    async with serve_scripts(status) as entries:
        with pytest.raises(StatusError) as raised:
            await read_completion(entries.urls)
    assert (raised.value.status, raised.value.code, len(entries.requests)) == (status, "scripted", 1)


async def test_resume_is_retried_while_every_entry_node_is_unavailable():
    async with serve_scripts(ALL_FRAMES[:3], *[503] * 5) as entries:
        assert await read_completion(entries.urls) == FULL_TEXT


async def test_resume_ends_at_its_timeout():
    async with serve_scripts(ALL_FRAMES[:3], *[503] * 100) as entries:
        with pytest.raises(UnreachableError, match=REQUEST_ID):
            await read_completion(entries.urls, resume_timeout_s=0.1)


@pytest.mark.parametrize(
    ("ending", "error_type", "message"),
    [
        ([render_frame({"error": {"code": "stage_unavailable"}}), DONE_FRAME], StreamError, "stage_unavailable"),
        ([TOKEN_FRAMES[1]], ProtocolError, "received token 1, expected 2"),
        ([TOKEN_FRAMES[3]], ProtocolError, "received token 3, expected 2"),
        ([DONE_FRAME], ProtocolError, "neither a finish_reason nor an error"),
    ],
)
async def test_failure_raises_after_the_valid_tokens(ending, error_type, message):
    received = []
    async with serve_scripts([b"".join([*ALL_FRAMES[:3], *ending])]) as entries:
        with pytest.raises(error_type, match=message):
            await read_completion(entries.urls, received)
    assert received == TEXTS[:2]


async def test_stopped_entry_nodes_are_reported():
    async with serve_scripts() as entries:
        pass
    with pytest.raises(UnreachableError, match="did not answer"):
        await read_completion(entries.urls)


async def test_blocking_client_resumes():
    def read_chat(urls):
        with Client(urls) as client, client.stream_chat([{"role": "user", "content": "prompt"}]) as stream:
            return list(stream), stream.finish_reason, stream.request_id

    async with serve_scripts([*ALL_FRAMES[:3], "freeze"]) as entries:
        assert await asyncio.to_thread(read_chat, ",".join(entries.urls)) == (TEXTS, "length", REQUEST_ID)


def test_entry_urls_are_normalized():
    client = AsyncClient("localhost:1, https://localhost:2/v1/,http://localhost:1/,")
    assert client.entry_urls == ["http://localhost:1", "https://localhost:2"]


@pytest.mark.parametrize("urls", ["", "ftp://localhost", "localhost:port", "http://"])
def test_invalid_entry_urls_are_refused(urls):
    with pytest.raises(UsageError):
        AsyncClient(urls)


async def test_accepted_stream_ends_with_404_only_if_every_entry_node_denies_it():
    async with serve_scripts([*ALL_FRAMES[:3], "reset"], 404) as entries:
        assert await read_completion(entries.urls) == FULL_TEXT
    async with serve_scripts([*ALL_FRAMES[:3], "reset"], 404, 404) as entries:
        with pytest.raises(StatusError, match="404"):
            await read_completion(entries.urls)


async def test_connections_send_keepalive_probes():
    connected = asyncio.Event()

    async def answer_partly(reader, writer):
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n")
        await connected.wait()
        writer.close()

    async with await asyncio.start_server(answer_partly, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        pool = EntryPool([url], None)
        async with pool.session.get(url) as response:
            connected.set()
            stream_socket = response.connection.transport.get_extra_info("socket")
            assert stream_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        await pool.close()
