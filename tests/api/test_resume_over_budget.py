"""A full response budget refuses no call that an accepted request's answer depends on."""

import pytest

from stagewire.api.response_budget import RESPONSE_BUDGET_BYTES, SMALL_RESPONSE_BYTES, ResponseBudget

BODY = {"input": "a", "max_output_tokens": 4, "instructions": "\x01" * (SMALL_RESPONSE_BYTES // 4)}
KEY_HEADERS = {"Idempotency-Key": "key"}


async def submit_and_fill_budget(api, monkeypatch, body):
    async with api.session.post("/v1/responses", json=body, headers=KEY_HEADERS) as response:
        assert response.status == 200, await response.text()
        await response.read()

    check_room = ResponseBudget.check_room

    def refuse_response(budget, request):
        with budget.hold_bytes(request, RESPONSE_BUDGET_BYTES):
            check_room(budget, request)

    monkeypatch.setattr(ResponseBudget, "check_room", refuse_response)
    return response.headers["X-Request-Id"]


async def get_status(call):
    async with call as response:
        await response.read()
        return response.status


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_retry_and_resume_by_post_are_served(api, monkeypatch, is_streaming):
    body = {**BODY, "stream": is_streaming}
    await submit_and_fill_budget(api, monkeypatch, body)
    for headers in (KEY_HEADERS, {**KEY_HEADERS, "Last-Event-ID": "0"}):
        assert await get_status(api.session.post("/v1/responses", json=body, headers=headers)) == 200
    for headers, expected_status in [({}, 429), ({"Idempotency-Key": "new"}, 503)]:
        assert await get_status(api.session.post("/v1/responses", json=body, headers=headers)) == expected_status


@pytest.mark.parametrize("is_stored", [False, True])
async def test_only_whole_reads_of_a_stored_answer_are_refused(api, monkeypatch, is_stored):
    request_id = await submit_and_fill_budget(api, monkeypatch, {**BODY, "store": is_stored})
    stream_path, response_path = f"/v1/requests/{request_id}/stream", f"/v1/responses/{request_id}"
    assert await get_status(api.session.get(stream_path, headers={"Last-Event-ID": "0"})) == 200
    assert await get_status(api.session.get(f"{response_path}?stream=true&starting_after=0")) == 200
    for path in (stream_path, response_path):
        assert await get_status(api.session.get(path)) == (429 if is_stored else 200)
