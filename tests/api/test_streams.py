import asyncio
import json
import socket

import aiohttp
import openai
import pydantic
import pytest
from openai.types.chat import ChatCompletion, ChatCompletionChunk
from openai.types.responses import ResponseStreamEvent

from stagewire.api import streaming
from stagewire.client.events import EventParser
from stagewire.entry.records import Outcome
from tests.support.http_api import API_KEY, OTHER_API_KEY, compute_reference_text
from tests.support.transport import wait_until

MESSAGES = [{"role": "user", "content": "Hello"}]
PROMPTS = {"chat/completions": {"messages": MESSAGES}, "completions": {"prompt": "Hello"}, "responses": {"input": "Hi"}}
FAILURE = Outcome("failed", error_code="stage_unavailable", error_message="No stage.\nTry later.")


async def open_stream(api, route="chat/completions", headers=None, **fields):
    body = {**PROMPTS[route], "stream": True, "max_tokens": 5, "ignore_eos": True, **fields}
    return await api.session.post(f"/v1/{route}", json=body, headers=headers)


async def read_events(response):
    assert response.status == 200
    return EventParser().parse_chunk(await response.read())


async def test_chat_stream_has_one_event_per_token(api):
    response = await open_stream(api, headers={"X-Request-ID": "client-id"}, stream_options={"include_usage": True})
    *events, done = await read_events(response)
    chunks = [ChatCompletionChunk.model_validate_json(event.data) for event in events]
    assert response.headers["Transfer-Encoding"] == "chunked"
    assert [event.event_id for event in events] == [0, 1, 2, 3, 4, None, None]
    assert {chunk.id for chunk in chunks} == {response.headers["X-Request-Id"]} != {"client-id"}
    assert [chunk.choices[0].delta.role for chunk in chunks[:2]] == ["assistant", None]
    assert chunks[5].choices[0].finish_reason == "length"
    assert (chunks[6].choices, chunks[6].usage.completion_tokens, done.data) == ([], 5, b"[DONE]")


async def test_continuous_usage_is_in_each_token_chunk(api):
    response = await open_stream(api, stream_options={"include_usage": True, "continuous_usage_stats": True})
    events = await read_events(response)
    assert [json.loads(event.data)["usage"]["completion_tokens"] for event in events[:5]] == [1, 2, 3, 4, 5]


async def test_non_streaming_response_matches_the_sdk_schema(api):
    completion = ChatCompletion.model_validate_json(await (await open_stream(api, stream=False)).read())
    expected = compute_reference_text(messages=MESSAGES, max_tokens=5, ignore_eos=True)
    assert completion.choices[0].message.content == expected


@pytest.mark.parametrize("route", PROMPTS)
@pytest.mark.parametrize("last_event_id", [0, 3, 4])
async def test_resumed_stream_is_the_suffix_of_the_original(api, route, last_event_id):
    response = await open_stream(api, route, {"Idempotency-Key": "key"})
    events = await read_events(response)
    expected = events[[event.event_id for event in events].index(last_event_id) + 1 :]
    headers = {"Idempotency-Key": "key", "Last-Event-ID": str(last_event_id)}
    assert await read_events(await open_stream(api, route, headers)) == expected
    path = f"/v1/requests/{response.headers['X-Request-Id']}/stream"
    assert await read_events(await api.session.get(path, headers=headers)) == expected


async def test_response_resumes_after_every_sequence_number(api):
    response = await open_stream(api, "responses")
    events = await read_events(response)
    adapter = pydantic.TypeAdapter(ResponseStreamEvent)
    for index, event in enumerate(events[:-1]):
        assert adapter.validate_json(event.data).sequence_number == index
        path = f"/v1/responses/{response.headers['X-Request-Id']}?stream=true&starting_after={index}"
        assert await read_events(await api.session.get(path)) == events[index + 1 :]


async def test_request_id_depends_on_both_keys_and_the_body(api):
    async def get_request_id(idempotency_key="key", api_key=API_KEY, **fields):
        headers = {"Idempotency-Key": idempotency_key, "Authorization": f"Bearer {api_key}"}
        async with await open_stream(api, headers=headers, **fields) as response:
            return response.headers["X-Request-Id"]

    assert await get_request_id() == await get_request_id()
    variants = [{}, {"idempotency_key": "other"}, {"api_key": OTHER_API_KEY}, {"seed": 1}]
    variants += [{"idempotency_key": ""}] * 2
    assert len({await get_request_id(**variant) for variant in variants}) == len(variants)


@pytest.mark.parametrize("headers", [{"Last-Event-ID": "3"}, {"Idempotency-Key": "key", "Last-Event-ID": "x"}])
async def test_invalid_resume_creates_no_request(api, headers):
    response = await open_stream(api, headers=headers)
    assert (response.status, (await response.json())["error"]["param"]) == (400, "Last-Event-ID")
    assert not api.service.states


async def test_cancel_returns_the_state_and_ends_the_stream(api):
    api.service.is_automatic = False
    response = await open_stream(api)
    (await api.service.submissions.get()).append_token(1)
    path = f"/v1/requests/{response.headers['X-Request-Id']}"
    result = await (await api.session.post(f"{path}/cancel")).json()
    assert (result["status"], result["text"], result["token_count"]) == ("cancelled", " babade", 1)
    assert await (await api.session.get(path)).json() == result
    assert json.loads((await read_events(response))[-2].data)["error"]["code"] == "cancelled"


async def test_tokens_of_one_loop_iteration_share_a_write(api):
    api.service.is_automatic = False
    async with await open_stream(api) as response:
        (await api.service.submissions.get()).append_tokens([1, 2, 3])
        http_chunk, _ = await response.content.readchunk()
    assert [event.event_id for event in EventParser().parse_chunk(http_chunk)] == [0, 1, 2]


async def test_error_frame(api):
    api.service.is_automatic = False
    response = await open_stream(api)
    (await api.service.submissions.get()).set_outcome(FAILURE)
    assert await response.text() == (
        "event: error\n: No stage. Try later.\n"
        'data: {"error":{"message":"No stage.\\nTry later.","type":"server_error","code":"stage_unavailable"}}\n\n'
        "data: [DONE]\n\n"
    )


@pytest.mark.parametrize("route", PROMPTS)
@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK deprecates its `completions` resource.
async def test_sdk_skips_keep_alives_and_raises_on_failure_without_retrying(api, monkeypatch, route, is_streaming):
    async def fail_request():
        state = await api.service.submissions.get()
        state.append_token(1)
        await wait_until(lambda: not is_streaming or b"".join(received_chunks).count(streaming.KEEP_ALIVE_FRAME) >= 2)
        state.set_outcome(FAILURE)
        api.service.is_automatic = True

    async def record_chunks(chunks):
        async for chunk in chunks:
            received_chunks.append(chunk)
            yield chunk

    monkeypatch.setattr(streaming, "KEEP_ALIVE_INTERVAL_S", 0.01)
    api.service.is_automatic = False
    received_chunks = []
    task = asyncio.create_task(fail_request())
    async with openai.AsyncOpenAI(base_url=f"{api.url}/v1", api_key=API_KEY) as client:
        resource = client.chat.completions if route == "chat/completions" else getattr(client, route)
        with pytest.raises(openai.APIError) as raised:
            stream = await resource.create(model="synthetic", stream=is_streaming, **PROMPTS[route])
            chunks = stream.response.aiter_bytes()
            monkeypatch.setattr(stream.response, "aiter_bytes", lambda: record_chunks(chunks))
            async for _ in stream:
                pass
    await task
    assert raised.value.code == "stage_unavailable"
    if not is_streaming:
        assert (raised.value.status_code, [raised.value.request_id]) == (503, list(api.service.states))


async def test_sdk_receives_text_withheld_for_a_stop_string(api):
    api.service.is_automatic = False
    async with (
        openai.AsyncOpenAI(base_url=f"{api.url}/v1", api_key=API_KEY) as client,
        client.responses.stream(model="synthetic", input="Hi", extra_body={"stop": "de!"}) as response_stream,
        client.chat.completions.stream(model="synthetic", messages=MESSAGES, stop="de!") as chat_stream,
    ):
        for state in api.service.states.values():
            state.append_token(1)
            state.set_outcome(Outcome("completed", "stop"))
        deltas = [event.delta async for event in response_stream if event.type == "response.output_text.delta"]
        assert deltas == [" baba", "de"]
        assert (await response_stream.get_final_response()).output_text == " babade"
        assert (await chat_stream.get_final_completion()).choices[0].message.content == " babade"


async def test_keep_alive_is_one_line(api, monkeypatch):
    monkeypatch.setattr(streaming, "KEEP_ALIVE_INTERVAL_S", 0.01)
    api.service.is_automatic = False
    async with await open_stream(api) as response:
        assert [await response.content.readline() for _ in range(3)] == [b": keep-alive\n"] * 3


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_detached_request_resets_the_connection(api, is_streaming):
    api.service.is_automatic = False
    task = asyncio.create_task(open_stream(api, stream=is_streaming))
    (await api.service.submissions.get()).detach_clients()
    with pytest.raises(aiohttp.ClientError):
        await (await task).read()


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_disconnect_unsubscribes_without_ending_the_request(api, is_streaming):
    api.service.is_automatic = False
    task = asyncio.create_task(open_stream(api, stream=is_streaming))
    state = await api.service.submissions.get()
    await wait_until(lambda: state.subscribers)
    task.cancel()
    await api.session.close()
    # The timeout is below the keep-alive interval, after which a failed write would reveal the disconnect.
    await wait_until(lambda: not state.subscribers, timeout_s=4)
    assert state.outcome is None


async def test_slow_reader_has_a_bounded_buffer_and_receives_every_token(api):
    token_count = 20_000
    api.service.is_automatic = False
    response = await open_stream(api)
    response.connection.transport.pause_reading()
    state = await api.service.submissions.get()
    server_transport = state.subscribers[0].args[0]._transport
    server_transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**17)
    for _ in range(token_count // 100):
        state.append_tokens(range(100))
        await asyncio.sleep(0)
    assert 0 < server_transport.get_write_buffer_size() < 2**17
    response.connection.transport.resume_reading()
    parser, event_ids = EventParser(), []
    while len(event_ids) < token_count:
        event_ids += [event.event_id for event in parser.parse_chunk(await response.content.readany())]
    assert event_ids == list(range(token_count))


async def test_failure_follows_the_last_event_of_a_client_that_is_ahead(api):
    api.service.is_automatic = False
    (await open_stream(api, "responses")).close()
    state = await api.service.submissions.get()
    state.set_outcome(FAILURE)
    response = await api.session.get(f"/v1/responses/{state.record.request_id}?stream=true&starting_after=20")
    *events, _ = await read_events(response)
    numbers = {event.name: json.loads(event.data)["sequence_number"] for event in events}
    assert numbers == {b"response.failed": 2_000_000_000, b"error": 2_000_000_001}
