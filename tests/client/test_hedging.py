"""A request keeps its connection while it is sent again, and uses the first success."""

import asyncio
from unittest.mock import Mock

import pytest

from stagewire.api.body_reader import SMALL_BODY_BYTES
from stagewire.client import AsyncClient, StatusError, event_stream, hedging, http_call, liveness
from stagewire.client.entry_monitor import Entry, EntryMonitor, Health
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, serve_scripts
from tests.support.transport import wait_until

NO_HEDGE_XFAIL = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a hedge needs a small body and a failed probe"
)


async def start_call(client, entries, body=b"{}"):
    """Return the task of a prompt that the first entry node has received."""
    for entry in client._get_pool().entries[1:]:
        entry.health = Health.UNHEALTHY
    call = asyncio.create_task(asyncio.wait_for(client.send_request("POST", "/v1/completions", body), 20))
    await wait_until(lambda: entries.requests)
    return call


async def test_stalled_node_answers_after_another_has_refused_the_api_key():
    async with serve_scripts(["freeze", b"answer"], 401) as entries, AsyncClient(entries.urls) as client:
        call = await start_call(client, entries)
        await wait_until(lambda: len(entries.requests) == 2)
        await asyncio.wait([call], timeout=0.1)
        entries.is_released.set()
        assert (await call).body == b"answer"


async def test_refused_api_key_does_not_rule_out_an_earlier_attempt():
    async with serve_scripts(["reset"], 401) as entries, AsyncClient(entries.urls) as client:
        with pytest.raises(StatusError, match="401") as caught:
            await (await start_call(client, entries))
    assert caught.value.headers["X-Request-May-Exist"] == "true"
    assert caught.value.headers["Idempotency-Key"] == entries.requests[0].headers["Idempotency-Key"]


async def test_connection_to_a_stalled_node_closes_once_another_runs_the_prompt(monkeypatch):
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.05)
    async with serve_scripts(["freeze"], ["wait", b"answer"]) as entries, AsyncClient(entries.urls) as client:
        call = await start_call(client, entries)
        await wait_until(lambda: entries.requests[0].transport is None)
        entries.is_released.set()
        assert (await call).body == b"answer"


async def test_unstored_answer_is_fetched_past_a_frozen_node_behind_a_load_balancer(monkeypatch):
    monkeypatch.setattr(http_call, "HEDGE_INTERVAL_S", 0.05)
    async with (
        serve_scripts(["hang"], 401, ["reset"], [b"answer"], entry_count=1) as entries,
        AsyncClient(entries.urls) as client,
    ):
        assert (await (await start_call(client, entries, b'{"store": false}'))).body == b"answer"
    assert len({request.headers["Idempotency-Key"] for request in entries.requests}) == 1


async def test_stored_prompt_is_not_hedged(monkeypatch):
    monkeypatch.setattr(http_call, "HEDGE_INTERVAL_S", 0.01)
    async with serve_scripts(["wait", b"answer"], entry_count=1) as entries, AsyncClient(entries.urls) as client:
        call = await start_call(client, entries)
        await asyncio.wait([call], timeout=0.1)
        entries.is_released.set()
        assert (await call).body == b"answer" and len(entries.requests) == 1


@pytest.mark.parametrize("first_scripts", [[], [[*ALL_FRAMES[:3], "reset"]]])
async def test_stream_passes_a_frozen_node_behind_a_load_balancer(monkeypatch, first_scripts):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.1)
    async with (
        serve_scripts(*first_scripts, ["hang"], 503, entry_count=1) as entries,
        AsyncClient(entries.urls) as client,
        asyncio.timeout(20),
        client.stream_completion("prompt") as stream,
    ):
        assert await stream.read_text() == "".join(TEXTS)


async def test_large_prompt_is_not_uploaded_again_while_it_may_be_in_transit(monkeypatch):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(http_call, "HEDGE_INTERVAL_S", 0.01)
    async with serve_scripts(*[["hang"]] * 50, entry_count=1) as entries, AsyncClient(entries.urls) as client:
        call = await start_call(client, entries, b'{"store": false}'.ljust(2 * SMALL_BODY_BYTES))
        stream = asyncio.create_task(client.stream_completion("x" * SMALL_BODY_BYTES).__aenter__())
        await wait_until(lambda: len(entries.requests) >= 2)
        await asyncio.sleep(0.2)
        for task in (call, stream):
            task.cancel()
        await asyncio.wait([call, stream])
        assert len(entries.requests) == 2


async def test_resume_of_a_large_prompt_is_hedged_by_its_id(monkeypatch):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.5)
    async with (
        serve_scripts([*ALL_FRAMES[:3], "reset"], ["hang"], entry_count=1) as entries,
        AsyncClient(entries.urls) as client,
        asyncio.timeout(20),
        client.stream_completion("x" * SMALL_BODY_BYTES) as stream,
    ):
        assert await stream.read_text() == "".join(TEXTS)
    assert entries.requests[-1].method == "GET"


async def test_late_refusal_of_a_prompt_and_of_its_hedge_stays_429(monkeypatch):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.05)
    async with serve_scripts(*[429] * 100, entry_count=1) as entries, AsyncClient(entries.urls) as client:
        entries.host_states[entries.urls[0].removeprefix("http://")] = "freeze"
        opening = asyncio.create_task(client.stream_completion("prompt").__aenter__())
        await asyncio.sleep(0.3)
        entries.is_released.set()
        with pytest.raises(StatusError) as caught:
            await opening
    assert caught.value.status == 429


async def test_stream_passes_a_frozen_node_behind_two_load_balancers(monkeypatch):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.05)
    async with serve_scripts(["hang"], entry_count=2) as entries, AsyncClient(entries.urls) as client:
        for entry in client._get_pool().entries[1:]:
            entry.health = Health.UNHEALTHY
        monkeypatch.setattr(client._get_pool().monitor, "watch_entry", lambda *arguments, **options: None)
        async with asyncio.timeout(20), client.stream_completion("prompt") as stream:
            assert await stream.read_text() == "".join(TEXTS)


@pytest.mark.parametrize(
    ("padding_bytes", "has_failed_probe"),
    [
        (0, True),
        pytest.param(SMALL_BODY_BYTES, True, marks=NO_HEDGE_XFAIL),
        pytest.param(0, False, marks=NO_HEDGE_XFAIL),
    ],
)
async def test_stored_answer_is_fetched_past_a_frozen_node_behind_a_load_balancer(
    monkeypatch, padding_bytes, has_failed_probe
):
    monkeypatch.setattr(http_call, "HEDGE_INTERVAL_S", 0.05)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 60)
    async with serve_scripts(["hang"], [b"answer"], entry_count=1) as entries, AsyncClient(entries.urls) as client:
        call, pool = await start_call(client, entries, b"{}" + b" " * padding_bytes), client._get_pool()
        if has_failed_probe:
            monkeypatch.setattr(pool.monitor._session, "get", Mock(side_effect=TimeoutError))
            await pool.monitor.start_probe(pool.entries[0])
        with expect_symptom(TimeoutError):
            assert (await asyncio.wait_for(call, 20 if has_failed_probe and not padding_bytes else 1)).body == b"answer"


@pytest.mark.parametrize(
    ("round_trips_s", "expected"), [([], False), ([0.6, 0.9], False), ([0.01, 0.6], True), ([2.0], True)]
)
def test_distance_is_no_congestion(round_trips_s, expected):
    assert Entry("url", round_trips_s=round_trips_s).is_congested == expected


async def test_hedges_of_a_resume_do_not_wait_for_each_other(monkeypatch):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.15)
    monkeypatch.setattr(hedging, "HEDGE_TIMEOUT_S", 60)
    async with (
        serve_scripts([*ALL_FRAMES[:3], "reset"], *[["hang"]] * 3, entry_count=1) as entries,
        AsyncClient(entries.urls) as client,
        asyncio.timeout(10),
        client.stream_completion("prompt") as stream,
    ):
        assert await stream.read_text() == "".join(TEXTS)


async def test_stream_is_not_hedged_while_its_probes_are_late(monkeypatch):
    monkeypatch.setattr(event_stream, "HEDGE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 60)
    async with serve_scripts(*[["hang"]] * 50, entry_count=1) as entries, AsyncClient(entries.urls) as client:
        client._get_pool().entries[0].record_round_trip(2.0)
        opening = asyncio.create_task(client.stream_completion("prompt").__aenter__())
        await wait_until(lambda: entries.requests)
        await asyncio.sleep(0.2)
        opening.cancel()
        await asyncio.wait([opening])
        assert len(entries.requests) == 1


@pytest.mark.parametrize(("round_trips_s", "expected"), [([0.4, 0.4], True), ([0.001, 0.4, 0.001], False)])
def test_one_of_several_urls_is_hedged_if_it_is_distant_but_not_if_it_stalls(round_trips_s, expected):
    entries = [Entry("first"), Entry("second")]
    for round_trip_s in round_trips_s:
        entries[0].record_round_trip(round_trip_s)
    assert EntryMonitor(entries, Mock()).may_hedge(entries[0]) == expected
