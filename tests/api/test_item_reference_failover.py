"""An accepted request continues although its item references cannot be resolved again."""

import json

import pytest

from stagewire.client import AsyncClient
from stagewire.client.events import EventParser
from stagewire.entry.errors import UnavailableError
from stagewire.entry.requests.key_search import Acceptance
from tests.api.test_item_references import FOLLOW_UP, QUESTION, create_reference, post_input
from tests.support.http_api import API_KEY
from tests.support.known_bugs import KnownBugError, expect_symptom


async def create_body(api, **fields):
    _, response = await post_input(api, [QUESTION])
    items = [QUESTION, create_reference(response["output"][0]["id"]), FOLLOW_UP]
    return response["id"], json.dumps({"input": items, "max_output_tokens": 5, **fields}).encode()


def send_body(api, body, resume_state=b"", headers=None):
    headers = {"Idempotency-Key": "key", "X-Resume-State-Bytes": str(len(resume_state)), **(headers or {})}
    return api.session.post(
        "/v1/responses", data=body + resume_state, headers={"Content-Type": "application/json", **headers}
    )


def fail_lookups(api):
    async def find_request(request_id, owner):
        raise UnavailableError("insufficient_entry_nodes", "No majority.")

    api.service.find_request, api.service.has_majority = find_request, False


@pytest.mark.parametrize("cause", [None, "background", "unknown"])
async def test_retry_continues_from_the_local_record(api, cause):
    _, body = await create_body(api, background=cause == "background")
    expected = await (await send_body(api, body)).json()
    state, resumes = api.service.states.pop(expected["id"]), []

    async def resume_request(request_id, owner, last_event_id, digest, *arguments, **options):
        resumes.append((request_id, digest))
        return state

    fail_lookups(api)
    acceptance = None if cause == "unknown" else Acceptance(expected["id"], state.digest, ("a", "b"))
    api.service.resume_request, api.service.find_local_acceptance = resume_request, lambda key: acceptance
    response = await send_body(api, body)
    if cause is None:
        assert (await response.json(), resumes) == (expected, [(expected["id"], state.digest)])
    else:
        assert (response.status, response.headers["X-Request-May-Exist"], resumes) == (503, "true", [])


async def test_client_resumes_with_the_items_of_its_first_connection(api):
    _, body = await create_body(api, stream=True)
    api.service.is_automatic = False
    async with AsyncClient(api.url, API_KEY) as client, client.stream_events("/v1/responses", body) as stream:
        await stream.read_events()
        fail_lookups(api)
        stream._retries._timeout_s = 0
        stream._connection.response.close()
        assert b"response.incomplete" in [event.name async for event in stream]
    _, original, rebuilt = (api.service.submissions.get_nowait().record for _ in range(3))
    assert rebuilt.prompt_ids == original.prompt_ids


@pytest.mark.parametrize("change", [None, "altered", "deleted"])
async def test_returned_items_are_used_only_if_signed_and_not_known_as_deleted(api, change):
    response_id, body = await create_body(api, stream=True)
    original, parser = await send_body(api, body), EventParser()
    parser.parse_chunk(await original.read())
    items = parser.resume_items.replace(b"[", b"[ ", 1) if change == "altered" else parser.resume_items
    if change == "deleted":
        await api.session.delete(f"/v1/responses/{response_id}")
        api.service.has_majority = False
    else:
        fail_lookups(api)
    headers = {"X-Request-Digest": original.headers["X-Request-Digest"]}
    resumed = await send_body(api, body, parser.get_resume_state() + b"\n" + items, headers)
    assert resumed.status == (503 if change else 200)
    assert b":items" not in await resumed.read()


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="only an unfinished request has a local acceptance")
async def test_retry_of_an_ended_request_needs_no_lookup_of_its_references(api):
    _, body = await create_body(api)
    expected = await (await send_body(api, body)).json()
    fail_lookups(api)
    response = await send_body(api, body)
    with expect_symptom(match="503"):
        assert response.status == 200
    assert await response.json() == expected
