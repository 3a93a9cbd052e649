"""`item_reference` in the Responses API, which the Vercel AI SDK sends for earlier answers."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from stagewire.api import item_references, render_queue
from stagewire.api.api_keys import ApiKey
from stagewire.api.errors import ApiError
from stagewire.api.rendering import create_format
from stagewire.model.output_parser import OutputParser
from tests.api.test_structured_output import create_state
from tests.support.http_api import API_KEY, OTHER_API_KEY, compute_reference_text, serve_scripted_api

QUESTION, FOLLOW_UP = ({"role": "user", "content": text} for text in ("Hello", "Why?"))
ABSENT_ID = "msg_" + "0" * 32


def create_reference(item_id):
    return {"type": "item_reference", "id": item_id}


async def post_input(api, items, headers=None, **fields):
    body = {"input": items, "max_output_tokens": 5, **fields}
    response = await api.session.post("/v1/responses", json=body, headers=headers)
    return response.status, await response.json()


@pytest.mark.parametrize("fields", [{"type": "item_reference"}, {"type": None}, {}])
async def test_reference_gives_the_prompt_of_the_item_itself(fields):
    async with serve_scripted_api() as api:
        [item] = (await post_input(api, [QUESTION]))[1]["output"]
        status, response = await post_input(api, [QUESTION, {"id": item["id"], **fields}, FOLLOW_UP])
    assert status == 200
    expected = compute_reference_text(input=[QUESTION, item, FOLLOW_UP], max_output_tokens=5)
    assert response["output"][0]["content"][0]["text"] == expected


async def test_reasoning_messages_and_calls_are_resolved_with_one_lookup():
    state, lookups = create_state("responses"), []
    state.record = replace(state.record, request_id="resp_" + "1" * 32)
    output = create_format(state).build_result()["output"]

    async def find_request(request_id):
        lookups.append(request_id)
        return state

    body = json.dumps({"input": [create_reference(item["id"]) for item in output]}).encode()
    items = json.loads(await item_references.resolve_references(body, find_request, None))["input"]
    assert [item["type"] for item in items] == ["reasoning", "message", "function_call", "function_call"]
    assert [item["content"][0]["text"] for item in items[:2]] == ["Hmm", "Sure."]
    assert [item["call_id"] for item in items[2:]] == [item["call_id"] for item in output[2:]]
    assert lookups == [state.record.request_id]


@pytest.mark.parametrize("cause", ["another key", "deleted", "unfinished", "absent", "malformed", "no such item"])
async def test_unavailable_item_is_refused_with_the_remedy(cause):
    async with serve_scripted_api() as api:
        api.service.is_automatic = cause != "unfinished"
        response_id = (await post_input(api, [QUESTION], background=True))[1]["id"]
        item_id = response_id.replace("resp_", "msg_")
        item_id = {"absent": ABSENT_ID, "malformed": "msg_1", "no such item": f"{item_id}_7"}.get(cause, item_id)
        if cause == "deleted":
            await api.session.delete(f"/v1/responses/{response_id}")
        headers = {"Authorization": f"Bearer {OTHER_API_KEY}"} if cause == "another key" else None
        status, body = await post_input(api, [QUESTION, create_reference(item_id), FOLLOW_UP], headers)
    expected = (503, "item_not_finished") if cause == "unfinished" else (400, "item_not_found")
    assert (status, body["error"]["code"], body["error"]["param"]) == (*expected, "input")
    assert item_id in body["error"]["message"] and "store: false" in body["error"]["message"]


@pytest.mark.parametrize(("name", "expected_status"), [("payments", 200), ("search", 400)])
async def test_reference_outlasts_the_rotation_of_its_key(name, expected_status):
    async with serve_scripted_api([ApiKey(API_KEY, "payments")]) as api:
        reference = create_reference((await post_input(api, [QUESTION]))[1]["output"][0]["id"])
        api.context.authenticator.set_keys([ApiKey(OTHER_API_KEY, name)])
        headers = {"Authorization": f"Bearer {OTHER_API_KEY}"}
        assert (await post_input(api, [QUESTION, reference, FOLLOW_UP], headers))[0] == expected_status


@pytest.mark.parametrize("headers", [{}, {"Last-Event-ID": "1"}])
async def test_retry_finds_its_request_after_the_referenced_response_is_deleted(headers):
    async with serve_scripted_api() as api:
        first = (await post_input(api, [QUESTION]))[1]
        items = [QUESTION, create_reference(first["output"][0]["id"]), FOLLOW_UP]
        expected = await post_input(api, items, {"Idempotency-Key": "a"})
        await api.session.delete(f"/v1/responses/{first['id']}")
        assert await post_input(api, items, {"Idempotency-Key": "a", **headers}) == expected
        assert (await post_input(api, items, {"Idempotency-Key": "b", **headers}))[0] == (404 if headers else 400)


async def test_references_cannot_multiply_lookups_or_memory(monkeypatch):
    async with serve_scripted_api() as api:
        reference = create_reference((await post_input(api, [QUESTION]))[1]["output"][0]["id"])
        assert "more than 256" in (await post_input(api, [reference] * 257))[1]["error"]["message"]
        monkeypatch.setattr(item_references, "MAX_BODY_BYTES", 1000)
        assert "longer than 1000 bytes" in (await post_input(api, [reference] * 5))[1]["error"]["message"]


def test_reference_outside_a_cluster_is_refused_with_the_remedy():
    with pytest.raises(ApiError, match="store: false"):
        compute_reference_text(input=[QUESTION, create_reference(ABSENT_ID)])


async def test_other_tasks_run_between_the_tokens_of_a_referenced_response(monkeypatch):
    state, steps, parse_token = create_state("responses"), [], OutputParser.parse_token
    state.record = replace(state.record, request_id="resp_" + "1" * 32)
    reference = create_reference(create_format(state).build_result()["output"][0]["id"])

    def record_token(*arguments):
        steps.append("token")
        asyncio.get_running_loop().call_soon(steps.append, "other task")
        return parse_token(*arguments)

    monkeypatch.setattr(OutputParser, "parse_token", record_token)
    monkeypatch.setattr(render_queue, "MAX_SLICE_S", 0)
    monkeypatch.setattr(render_queue, "_TOKENS_PER_STEP", 1)
    body = json.dumps({"input": [reference]}).encode()
    await item_references.resolve_references(body, lambda request_id: asyncio.sleep(0, state), None)
    assert steps == ["token", "other task"] * len(state.texts)
