"""A resume returns the signed ids of its client's tokens, and no client can return any others."""

import io
import json

import pytest
from msgspec.structs import replace

from stagewire.api import resume_state
from stagewire.api.body_reader import MAX_BODY_BYTES
from stagewire.client import AsyncClient
from stagewire.client.events import EventParser
from stagewire.entry.records import Outcome
from stagewire.transport.keys import ClusterKeys
from tests.api.test_proxy import open_proxy_session
from tests.api.test_resume_without_majority import BODIES, FIELDS
from tests.support.http_api import API_KEY

HEADER = "X-Resume-State-Bytes"


async def send_prompt(api, path="/v1/completions", state=b"", headers=None, **fields):
    body = json.dumps({**BODIES[path], **FIELDS, "stream": True, **fields}).encode() + state
    headers = {"Idempotency-Key": "key", "Content-Type": "application/json", HEADER: str(len(state)), **(headers or {})}
    return await api.session.post(path, data=body, headers=headers)


async def read_state(response):
    parser = EventParser()
    parser.parse_chunk(await response.read())
    return parser.get_resume_state()


async def resume_with_state(api, original, state, path="/v1/completions", **fields):
    """Return the tokens that reach the entry service."""
    headers = {"X-Request-Digest": original.headers["X-Request-Digest"], "Last-Event-ID": "2"}
    resumed = await send_prompt(api, path, state, headers, **fields)
    assert resumed.status == 200
    return api.service.client_tokens, await read_state(resumed)


@pytest.mark.parametrize("path", BODIES)
async def test_resume_returns_the_token_ids_in_every_format(api, path):
    original = await send_prompt(api, path)
    state = await read_state(original)
    tokens, next_state = await resume_with_state(api, original, state, path)
    request = api.service.submissions.get_nowait()
    assert (tokens.digest, tokens.start_index, tokens.token_ids) == (request.digest, 0, request.token_ids)
    assert next_state == state  # A resumed connection's state starts at token 0 too.


async def test_state_has_the_log_probabilities_and_stops_growing_at_its_limit(api, monkeypatch):
    monkeypatch.setattr(resume_state, "MAX_RESUME_STATE_BYTES", 20)
    await send_prompt(api, "/v1/chat/completions")
    request = api.service.submissions.get_nowait()
    request.record = replace(request.record, sampling=replace(request.record.sampling, top_logprobs=0))
    request.token_ids[:], request.logprobs[:] = [1, 2, 3, 4], [b"\n\n", b"", b"long value", b""]
    codec, parser = resume_state.ResumeStateCodec(lambda: ClusterKeys((b"key",))), EventParser()
    signer = codec.create_signer({HEADER: "0"}, request)
    parser.parse_chunk(b"".join(signer.render_frame(count) for count in range(1, 5)))
    tokens = codec.decode_state(parser.get_resume_state(), request.record.request_id, request.digest)
    assert (tokens.token_ids, tokens.logprobs) == ([1, 2], [b"\n\n", b""])


async def test_state_names_the_latest_pipeline_and_repeats_none(api):
    await send_prompt(api)
    request = api.service.submissions.get_nowait()
    codec, parser = resume_state.ResumeStateCodec(lambda: ClusterKeys((b"key",))), EventParser()
    signer = codec.create_signer({HEADER: "0"}, request)
    for count, placement in enumerate([(3, 7), (3, 7), (0, 9), (0, None)], 1):
        request.pipeline, request.epoch = placement
        parser.parse_chunk(signer.render_frame(count))
    tokens = codec.decode_state(state := parser.get_resume_state(), request.record.request_id, request.digest)
    assert (tokens.token_ids, tokens.pipeline, tokens.epoch, state.count(b"@")) == (request.token_ids[:4], 0, 9, 2)


@pytest.mark.parametrize("change", ["token", "appended", "removed", "other_request", "garbage", "cluster_key"])
async def test_state_that_was_not_issued_for_the_request_is_ignored(api, change):
    original = await send_prompt(api)
    state = await read_state(original)
    other_state = await read_state(await send_prompt(api, headers={"Idempotency-Key": "other"}))
    state = {
        "token": b"1" + state,
        "appended": state.replace(b" ", b"7, "),
        "removed": state.partition(b",")[2],
        "other_request": other_state,
        "garbage": b"\xff, \xff",
    }.get(change, state)
    if change == "cluster_key":
        api.service.cluster_keys = ClusterKeys((b"second",))
    assert (await resume_with_state(api, original, state))[0] is None


async def test_state_outlasts_a_step_of_the_key_rotation(api):
    original = await send_prompt(api)
    state = await read_state(original)
    api.service.cluster_keys = ClusterKeys((b"second", b"first"))
    assert len((await resume_with_state(api, original, state))[0].token_ids) == FIELDS["max_tokens"]


@pytest.mark.parametrize("value", ["100000", "many"])
async def test_invalid_length_is_refused(api, value):
    response = await send_prompt(api, headers={HEADER: value})
    assert (response.status, (await response.json())["error"]["param"]) == (400, HEADER)


async def test_other_clients_get_no_state(api):
    body = {"prompt": "Hi", "stream": True, **FIELDS}
    async with open_proxy_session(api.url) as session:
        for sender in (api.session, session):
            content = await (await sender.post("/v1/completions", json=body)).read()
            assert content.endswith(b"[DONE]\n\n") and b":resume" not in content


async def test_python_client_returns_the_state_after_a_reset(api):
    api.service.is_automatic = False
    async with AsyncClient(api.url, API_KEY) as client, client.stream_completion("Hi") as stream:
        request = await api.service.submissions.get()
        for token_id in (65, 66, 67):
            request.append_token(token_id)
            await stream.read_tokens()
        resume_request = api.service.resume_request

        async def finish_request(*arguments, **options):
            request.set_outcome(Outcome("completed", "stop"))
            return await resume_request(*arguments, **options)

        api.service.resume_request = finish_request
        request.detach_clients()
        await stream.read_text()
    assert api.service.client_tokens.token_ids == [65, 66, 67]


async def test_proxy_omits_a_state_with_which_the_body_would_exceed_its_limit(api):
    """After a 413 it would resume by id, which needs a majority."""
    api.service.is_automatic = False
    body = b'{"prompt": "Hi", "stream": true}'.ljust(MAX_BODY_BYTES)
    async with open_proxy_session(api.url) as session:
        response = await session.post("/v1/completions", data=io.BytesIO(body))
        request = await api.service.submissions.get()
        request.append_token(65)
        await response.content.readuntil(b"id: 0")
        resume_request, rebuilders = api.service.resume_request, []

        async def finish_request(request_id, owner, last_event_id, digest, rebuild_record, *arguments, **options):
            rebuilders.append(rebuild_record)
            request.set_outcome(Outcome("completed", "stop"))
            return await resume_request(request_id, owner, last_event_id, digest, rebuild_record, *arguments, **options)

        api.service.resume_request = finish_request
        request.detach_clients()
        assert (await response.read()).endswith(b"[DONE]\n\n")
    assert len(rebuilders) == 1 and rebuilders[0] is not None
