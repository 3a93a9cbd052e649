"""A refusal that does not rule out an earlier acceptance ends no interrupted prompt."""

import asyncio

import pytest

from stagewire.api import body_reader
from stagewire.client import AsyncClient, StatusError
from stagewire.client.entry_monitor import Health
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
    [(["reset"], True, 200), (["reset"], False, 429), (503, True, 429)],
)
async def test_429_is_repeated_only_if_an_interrupted_prompt_may_exist(first_script, may_exist, expected_status):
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
