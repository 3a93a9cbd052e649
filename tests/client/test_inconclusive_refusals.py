"""A refusal that does not rule out an earlier acceptance ends no interrupted prompt."""

import asyncio

import aiohttp
import pytest

from stagewire.api import body_reader
from stagewire.client import AsyncClient, StatusError, submission_retry
from stagewire.client.entry_monitor import Health
from stagewire.client.proxy import serve_proxy
from stagewire.entry.errors import OverloadedError
from tests.support.http_api import API_KEY, serve_scripted_api
from tests.support.scripted_entry import serve_scripts

PROMPT_BODY = b'{"prompt": "Hi", "max_tokens": 2}'


async def send_prompt(api, first_script, body=PROMPT_BODY):
    """Send `body` to a node that follows `first_script` and then answers 503, and second to `api`."""
    async with (
        serve_scripts(first_script, *[503] * 10, entry_count=1) as entries,
        AsyncClient([*entries.urls, api.url], API_KEY) as client,
    ):
        pool = client._get_pool()
        pool.entries[1].health, pool.monitor._monitor_entries = Health.UNHEALTHY, lambda: asyncio.sleep(0)
        try:
            return (await client.send_request("POST", "/v1/completions", body)).status
        except StatusError as error:
            return error.status


@pytest.mark.parametrize(
    ("first_script", "may_exist", "expected_status"),
    [(["reset"], True, 200), (["reset"], False, 200), (503, True, 503), (503, False, 429)],
)
async def test_refusal_is_repeated_only_for_an_interrupted_prompt(first_script, may_exist, expected_status):
    async def refuse_once(record, **options):
        del api.service.submit_request
        error = OverloadedError("overloaded", "no capacity")
        error.may_exist = may_exist
        raise error

    async with serve_scripted_api() as api:
        api.service.submit_request = refuse_once
        assert await send_prompt(api, first_script) == expected_status


async def test_interrupted_prompt_is_repeated_after_the_body_budget_refused_it(monkeypatch):
    budgets = iter([0])
    monkeypatch.setattr(body_reader.BodyReader, "_get_budget_bytes", lambda reader: next(budgets, 2**20))
    async with serve_scripted_api() as api:
        assert await send_prompt(api, ["reset"], PROMPT_BODY.ljust(2 * body_reader.SMALL_BODY_BYTES)) == 200
    assert list(budgets) == []


@pytest.mark.parametrize("may_exist", [False, True])
async def test_node_answers_429_only_for_a_prompt_that_cannot_run(may_exist):
    async def refuse_prompt(record, **options):
        error = OverloadedError("overloaded", "No capacity.")
        error.may_exist = may_exist
        raise error

    async with serve_scripted_api() as api, AsyncClient(api.url, API_KEY) as client:
        api.service.submit_request = refuse_prompt
        with pytest.raises(StatusError) as caught:
            await client.send_request("POST", "/v1/completions", PROMPT_BODY)
    assert (caught.value.status, caught.value.code) == (503 if may_exist else 429, "overloaded")
    assert ("X-Request-May-Exist" in caught.value.headers) == may_exist


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(
    ("first_script", "expected_status"), [(["freeze"], 503), (["reset"], 503), (502, 503), (503, 429)]
)
async def test_proxy_reports_no_429_after_an_unanswered_attempt(
    monkeypatch, is_streaming, first_script, expected_status
):
    monkeypatch.setattr(submission_retry, "REFUSAL_TIMEOUT_S", 0.05)
    async with (
        serve_scripts(first_script, *[429] * 100) as entries,
        AsyncClient(entries.urls) as client,
        serve_proxy(client, "127.0.0.1:0") as listener,
        aiohttp.ClientSession(f"http://127.0.0.1:{listener.port}") as session,
        session.post("/v1/completions", json={"prompt": "Hi", "stream": is_streaming}) as response,
    ):
        assert (response.status, (await response.json())["error"]["code"]) == (expected_status, "scripted")
        (idempotency_key,) = {request.headers["Idempotency-Key"] for request in entries.requests}
        headers = [response.headers.get(name) for name in ("X-Request-May-Exist", "Idempotency-Key")]
        assert headers == (["true", idempotency_key] if expected_status == 503 else [None, None])
