"""Non-streaming calls across entry nodes that fail."""

import asyncio

import pytest

from stagewire.client import AsyncClient, StatusError, UnreachableError, entry_monitor, http_call, liveness
from tests.support.http_api import OTHER_API_KEY, serve_scripted_api
from tests.support.scripted_entry import serve_scripts
from tests.support.transport import wait_until


async def generate_answer(urls, **options):
    async with AsyncClient(urls, **options) as client, asyncio.timeout(20):
        return (await client.send_request("POST", "/v1/completions", b"{}")).body


async def test_generation_survives_more_losses_than_there_are_entry_nodes():
    async with serve_scripts(["reset"], ["reset"], 503, 503, ["reset"], [b"answer"]) as entries:
        assert await generate_answer(entries.urls) == b"answer"
    assert len({request.headers["Idempotency-Key"] for request in entries.requests}) == 1


@pytest.mark.parametrize("status", [502, 504])
async def test_generation_survives_the_loss_of_an_entry_node_behind_a_gateway(status):
    async with serve_scripts(status, 503, [b"answer"], entry_count=1) as entries:
        assert await generate_answer(entries.urls) == b"answer"


async def test_interrupted_generation_ends_at_the_resume_timeout():
    async with serve_scripts(["reset"], *[503] * 100) as entries:
        with pytest.raises(UnreachableError, match="no entry node resumed"):
            await generate_answer(entries.urls, resume_timeout_s=0.1)


async def test_generation_that_no_node_accepted_fails_at_once():
    async with serve_scripts(503, 503) as entries:
        with pytest.raises(StatusError, match="503"):
            await generate_answer(entries.urls)
        for site in entries.sites.values():
            await site.stop()
        with pytest.raises(UnreachableError, match="did not answer"):
            await generate_answer(entries.urls)


async def test_calls_to_the_only_entry_node_time_out_if_it_is_frozen(monkeypatch):
    monkeypatch.setattr(http_call, "CALL_TIMEOUT_S", 0.1)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.01)
    monkeypatch.setattr(entry_monitor, "PROBE_TIMEOUT_S", 0.01)
    async with serve_scripts(entry_count=1) as entries, AsyncClient(entries.urls) as client:
        entries.host_states = dict.fromkeys(entries.sites, "freeze")
        for call in (client.get_request, client.cancel_request, client.delete_request):
            with pytest.raises(UnreachableError, match="timeout"):
                await asyncio.wait_for(call("id"), 20)
        with pytest.raises(UnreachableError, match="timeout"):
            await generate_answer(entries.urls, resume_timeout_s=0.1)


@pytest.mark.extended
async def test_generation_has_no_timeout_while_its_node_answers_probes(monkeypatch):
    monkeypatch.setattr(http_call, "CALL_TIMEOUT_S", 4)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.25)
    async with serve_scripts(["wait", b"answer"], entry_count=1) as entries:
        generation = asyncio.create_task(generate_answer(entries.urls, resume_timeout_s=0))
        await wait_until(lambda: entries.probe_count >= 18, timeout_s=20)
        entries.is_released.set()
        assert await generation == b"answer"


@pytest.mark.parametrize("first_script", [["reset"], 503])
async def test_delete_that_fails_over_keeps_the_404_of_a_request_that_is_not_erased(first_script):
    async with serve_scripted_api() as api, serve_scripts(first_script, first_script, entry_count=1) as entries:
        request_id = (await api.session.post("/v1/responses", json={"input": "Hi"})).headers["X-Request-Id"]
        async with AsyncClient([*entries.urls, api.url], OTHER_API_KEY) as client:
            client._get_pool().entries[1].health = entry_monitor.Health.UNHEALTHY  # So it is tried second.
            with pytest.raises(StatusError, match="404"):
                await client.delete_request(request_id)
    assert entries.requests and request_id in api.service.states


async def test_delete_succeeds_after_a_cancelled_attempt_on_a_node_that_was_unreachable():
    async with serve_scripted_api() as api, serve_scripts(["hang"], entry_count=1) as entries:
        request_id = (await api.session.post("/v1/responses", json={"input": "Hi"})).headers["X-Request-Id"]
        path = f"/v1/requests/{request_id}"
        async with AsyncClient([*entries.urls, api.url]) as client:
            silent, other = client._get_pool().entries
            call = http_call.HttpCall(client._get_pool(), "DELETE", path, None, api.session.headers, 1)
            silent.health = entry_monitor.Health.UNREACHABLE
            attempt = asyncio.create_task(call._send_attempt(silent))
            await wait_until(lambda: entries.requests)
            await api.session.delete(path)  # The effect of that attempt.
            attempt.cancel()
            await asyncio.wait([attempt])
            assert (await call._send_attempt(other)).status == 200
