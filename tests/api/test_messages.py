"""Anthropic's Messages API over HTTP, with the synthetic model."""

import asyncio
import contextlib
import json

import pytest

from stagewire.api import body_reader
from stagewire.client.events import EventParser
from stagewire.entry.errors import OverloadedError, UnavailableError
from stagewire.entry.records import Outcome
from tests.support.http_api import API_KEY, MODEL, compute_reference_text, open_proxy_session, serve_scripted_api

QUESTION = {"role": "user", "content": "Hello"}
BODY = {"model": "synthetic", "max_tokens": 5, "system": "Be brief.", "messages": [QUESTION]}
EXPECTED_TEXT = compute_reference_text(messages=[{"role": "system", "content": "Be brief."}, QUESTION], max_tokens=5)


def decode_events(content):
    return [json.loads(event.data) for event in EventParser().parse_chunk(content) if event.name]


async def test_message_equals_the_chat_completion(api):
    response = await api.session.post("/v1/messages?beta=true", json=BODY)
    message = await response.json()
    assert message["id"] == response.headers["X-Request-Id"]
    assert (message["content"], message["stop_reason"]) == ([{"type": "text", "text": EXPECTED_TEXT}], "max_tokens")
    assert (await (await api.session.get(f"/v1/requests/{message['id']}")).json())["text"] == EXPECTED_TEXT
    count = await (await api.session.post("/v1/messages/count_tokens", json=BODY)).json()
    assert count == {"input_tokens": message["usage"]["input_tokens"]}


async def test_stop_sequence_is_reported(api):
    first, second, third = EXPECTED_TEXT.split()[:3]
    message = await (await api.session.post("/v1/messages", json=BODY | {"stop_sequences": ["x", third]})).json()
    assert (message["stop_reason"], message["stop_sequence"]) == ("stop_sequence", third)
    assert message["content"][0]["text"] == f" {first} {second} "


async def test_cached_tokens_are_not_input_tokens(api):
    api.service.is_automatic = False
    response = await api.session.post("/v1/messages", json=BODY | {"stream": True})
    state = await api.service.submissions.get()
    state.append_token(1)
    state.set_outcome(Outcome("completed", "stop", cached_token_count=4))
    *_, ending, _ = decode_events(await response.read())
    usage = ending["usage"]
    assert (usage["input_tokens"], usage["cache_read_input_tokens"]) == (len(state.record.prompt_ids) - 4, 4)
    assert (usage["output_tokens"], ending["delta"]["stop_reason"]) == (1, "end_turn")


@pytest.mark.parametrize("path", ["/v1/messages", "/v1/messages/count_tokens"])
@pytest.mark.parametrize(("key", "expected_status"), [(API_KEY, 200), ("other", 401), ("", 401)])
async def test_key_in_its_own_header(api, path, key, expected_status):
    async with open_proxy_session(api.url) as proxy_session:
        for session in (api.session, proxy_session):
            response = await session.post(path, json=BODY, headers={"Authorization": "", "x-api-key": key})
            assert response.status == expected_status
            assert expected_status == 200 or (await response.json())["error"]["type"] == "authentication_error"


@pytest.mark.parametrize(
    ("fields", "error", "expected"),
    [
        ({"model": "other"}, None, (404, "not_found_error")),
        ({"max_tokens": -1}, None, (400, "invalid_request_error")),
        ({}, OverloadedError("overloaded", "Try later."), (429, "rate_limit_error")),
        ({}, UnavailableError("draining", "Try another."), (503, "overloaded_error")),
        ({}, RuntimeError(), (500, "api_error")),
    ],
)
async def test_error_has_the_shape_of_its_api(api, fields, error, expected):
    api.service.error = error
    response = await api.session.post("/v1/messages", json=BODY | fields)
    body = await response.json()
    assert (response.status, body["error"]["type"], body["type"]) == (*expected, "error")


@pytest.mark.parametrize(
    ("name", "value", "expected_text"),
    [
        ("stop", ["x"], "Unknown parameter"),
        ("stop_sequences", [1], "stop_sequences[0]"),
        ("system", [{"type": "image"}], "system[0]"),
        ("messages", [{"role": "user", "content": [{"type": "image", "source": {}}]}], "messages[0].content[0]"),
        ("messages", [{"role": "user", "content": [{"type": "thinking", "thinking": "x"}]}], "messages[0]"),
        ("messages", [QUESTION, {"role": "assistant", "content": "Well,"}], "must not end with an assistant"),
        ("messages", [QUESTION, {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "a"}]}], "[1]"),
        ("messages", [{"role": "user", "content": "word " * 40_000}], "prompt is too long"),
        ("tools", [{"name": "f"}], "input_schema"),
        ("tools", [{"type": "function", "name": "f"}], "Unknown tool type"),
        ("tool_choice", {"type": "tool", "name": "absent"}, "absent"),
        ("output_config", {"format": {"type": "json_schema", "schema": {}}}, "plain text"),
        ("mcp_servers", [{"url": "x"}], "not supported"),
    ],
)
async def test_invalid_parameter_is_named(api, name, value, expected_text):
    response = await api.session.post("/v1/messages", json=BODY | {name: value})
    error = (await response.json())["error"]
    assert (response.status, error["param"]) == (400, name)
    assert expected_text in error["message"]


@pytest.mark.parametrize("word_count", [1, body_reader.SMALL_BODY_BYTES])
async def test_turns_of_one_session_share_a_namespace_and_a_prefix(api, word_count):
    async def submit_turn(session_id, messages, header_value):
        system = [{"type": "text", "text": text} for text in (f"x-anthropic-billing-header: {header_value}", "Help.")]
        body = BODY | {"system": system, "messages": messages, "metadata": {"user_id": session_id}}
        assert (await api.session.post("/v1/messages", json=body)).status == 200
        return (await api.service.submissions.get()).record

    opening = [{"role": "user", "content": "a " * word_count}]
    first = await submit_turn("a", opening, "1")
    second = await submit_turn("a", [*opening, {"role": "assistant", "content": "Hi"}, QUESTION], "2")
    other = await submit_turn("b", opening, "1")
    assert first.cache_namespace == second.cache_namespace != other.cache_namespace
    assert second.prompt_ids[: len(first.prompt_ids)] == first.prompt_ids


@pytest.mark.parametrize("token_count", [0, 2, 5])
async def test_proxy_resumes_a_stream_without_repeating_an_event(token_count):
    async with serve_scripted_api() as first, serve_scripted_api() as second:
        first.service.is_automatic = second.service.is_automatic = False
        first.service.has_majority = second.service.has_majority = False
        submissions = second.service.submissions = first.service.submissions
        async with open_proxy_session(first.url, second.url) as session, asyncio.timeout(30):
            response = await session.post("/v1/messages", json=BODY | {"stream": True})
            state = await submissions.get()
            state.append_tokens(MODEL.generate(state.record.prompt_ids, state.record.sampling).token_ids[:token_count])
            content = b""
            while content.count(b"text_delta") < token_count or not content.endswith(b"\n\n"):
                content += await response.content.readline()
            state.detach_clients()
            events = decode_events(content := content + await response.read())
    block_types = ["content_block_start", *["content_block_delta"] * 5, "content_block_stop"]
    assert [event["type"] for event in events] == ["message_start", *block_types, "message_delta", "message_stop"]
    assert "".join(event["delta"]["text"] for event in events[2:7]) == EXPECTED_TEXT
    assert events[-2]["provisional"] and b"[DONE]" not in content


@pytest.mark.parametrize("code", ["stage_unavailable", "entry_unreachable"])
async def test_failed_stream_ends_with_an_error_and_no_message_stop(code):
    async with contextlib.AsyncExitStack() as exit_stack:
        async with serve_scripted_api() as api:
            api.service.is_automatic = False
            session = await exit_stack.enter_async_context(open_proxy_session(api.url, resume_timeout_s=0.05))
            response = await session.post("/v1/messages", json=BODY | {"stream": True})
            if code == "stage_unavailable":
                (await api.service.submissions.get()).set_outcome(Outcome("failed", None, code, "No pipeline."))
                await response.read()
        start, failure = decode_events(await response.read())
    assert (start["type"], failure["type"]) == ("message_start", "error")
    assert (failure["error"]["type"], failure["error"]["code"]) == ("api_error", code)


@pytest.mark.parametrize("thread", [{"type": "create"}, {"type": "continue", "previous_message_id": "msg_1"}])
async def test_thread_gets_the_error_after_which_a_tool_runner_sends_whole_histories(api, thread):
    response = await api.session.post("/v1/messages", json=BODY | {"thread": thread})
    details = (await response.json())["error"]["details"]
    assert (response.status, details) == (400, {"error_code": "thread_unsupported_request"})
