"""A client that has its prompt and the signed digest resumes without the request log, and is told so at the end."""

import asyncio
import json

import pytest

from stagewire.entry.records import Outcome
from stagewire.transport.keys import ClusterKeys
from tests.support.http_api import OTHER_API_KEY

BODIES = {
    "/v1/completions": {"prompt": "Hi", "stream_options": {"include_usage": True}},
    "/v1/chat/completions": {"messages": [{"role": "user", "content": "Hi"}]},
    "/v1/responses": {"input": "Hi"},
}
FIELDS = {"max_tokens": 5, "ignore_eos": True, "user": "someone"}


async def send_prompt(api, path="/v1/completions", headers=None, **fields):
    body = {**BODIES[path], **FIELDS, "stream": True, **fields}
    return await api.session.post(path, json=body, headers={"Idempotency-Key": "key", **(headers or {})})


async def read_payloads(response):
    lines = (await response.text()).splitlines()
    return [json.loads(line.removeprefix("data: ")) for line in lines if line.startswith("data: {")]


def remove_marks(value):
    if isinstance(value, dict):
        return {name: remove_marks(item) for name, item in value.items() if name != "provisional"}
    return value


@pytest.mark.parametrize("path", BODIES)
async def test_rebuilt_request_equals_the_original_but_for_its_provisional_end(api, path):
    original = await send_prompt(api, path)
    expected = await read_payloads(original)
    api.service.has_majority = False
    resumed = await send_prompt(api, path, {"X-Request-Digest": original.headers["X-Request-Digest"]})
    payloads = await read_payloads(resumed)
    first, second = (api.service.submissions.get_nowait().record for _ in range(2))
    assert first == second
    for name in ("X-Request-Id", "X-Request-Digest"):
        assert resumed.headers[name] == original.headers[name]
    assert list(map(remove_marks, payloads)) == expected == list(map(remove_marks, expected))
    marked_count = 2 if path == "/v1/completions" else 1  # With the usage chunk.
    assert [payload.get("provisional") for payload in payloads[-marked_count - 1 :]] == [None] + [True] * marked_count
    assert payloads[-1].get("response", payloads[-1])["provisional"] is True


@pytest.mark.parametrize("change", ["content", "origin", "garbage", "unsigned", "cluster_key"])
async def test_digest_that_was_not_issued_for_the_request_needs_a_majority(api, change):
    digest, _, origin = (await send_prompt(api)).headers["X-Request-Digest"].partition(".")
    header = {
        "content": f"{'0' * 16}.{origin}",
        "origin": f"{digest}.{origin[:40]}{'AB'[origin[40] == 'A']}{origin[41:]}",
        "garbage": "é.é=",
        "unsigned": digest,
    }.get(change, f"{digest}.{origin}")
    if change == "cluster_key":
        api.service.cluster_keys = ClusterKeys((b"second",))
    api.service.has_majority = False
    response = await send_prompt(api, headers={"X-Request-Digest": header})
    assert (response.status, (await response.json())["error"]["code"]) == (503, "insufficient_entry_nodes")
    assert api.service.submissions.qsize() == 1 and response.headers["X-Request-May-Exist"] == "true"


@pytest.mark.parametrize("has_majority", [False, True])
@pytest.mark.parametrize(
    ("headers", "fields"),
    [({}, {"prompt": "Ho"}), ({"Authorization": f"Bearer {OTHER_API_KEY}"}, {}), ({"Idempotency-Key": "other"}, {})],
)
async def test_digest_of_another_request_is_refused(api, has_majority, headers, fields):
    digest = (await send_prompt(api)).headers["X-Request-Digest"]
    api.service.has_majority = has_majority
    response = await send_prompt(api, headers={"X-Request-Digest": digest, **headers}, **fields)
    assert (response.status, (await response.json())["error"]["code"]) == (400, "digest_mismatch")
    assert api.service.submissions.qsize() == 1


async def test_digest_outlasts_a_step_of_the_key_rotation(api):
    headers = {"X-Request-Digest": (await send_prompt(api)).headers["X-Request-Digest"]}
    api.service.cluster_keys, api.service.has_majority = ClusterKeys((b"second", b"first")), False
    assert (await send_prompt(api, headers=headers)).status == 200


async def test_node_that_makes_another_prompt_of_the_body_refuses(api, monkeypatch):
    headers = {"X-Request-Digest": (await send_prompt(api)).headers["X-Request-Digest"]}
    api.service.has_majority = False
    monkeypatch.setattr(api.context.models[0].backend, "fingerprint", "other")
    response = await send_prompt(api, headers=headers)
    assert (response.status, (await response.json())["error"]["code"]) == (503, "request_conflict")


@pytest.mark.parametrize("is_provisional", [False, True])
@pytest.mark.parametrize("outcome", [Outcome("completed", "length"), Outcome("failed", None, "stage_unavailable")])
@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("path", BODIES)
async def test_every_end_is_marked_only_if_it_is_provisional(api, path, is_streaming, outcome, is_provisional):
    api.service.is_automatic = False
    call = asyncio.ensure_future(send_prompt(api, path, stream=is_streaming))
    (await api.service.submissions.get()).set_outcome(outcome, is_provisional=is_provisional)
    response = await call
    payload = (await read_payloads(response))[-1] if is_streaming else await response.json()
    assert payload.get("provisional") == (is_provisional or None)
