"""Reasoning, tool calls and logprobs in each output format, as the openai SDK reads them."""

import json
from types import SimpleNamespace

import msgspec
import openai
import pydantic
import pytest
from openai.lib.streaming.chat import ChatCompletionStreamState
from openai.lib.streaming.responses import ResponseStreamState
from openai.types.chat import ChatCompletion, ChatCompletionChunk
from openai.types.responses import Response, ResponseStreamEvent

from stagewire.api.parsing import Presentation
from stagewire.api.rendering import create_format
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import Marker, OutputSyntax
from stagewire.model.interface import SamplingParams
from stagewire.model.logprobs import TokenLogprob, encode_logprobs
from tests.support.answers import render_events

PIECES = [
    *("<think>", "\nHm", "m", "</think>", "\n\n", "Su", "re.", "<tool_call>", '\n{"name": "f', '", "arguments": {"a'),
    *('": "}\\', '"é"}', '}\n</tool_call>\n<tool_call>\n{"name": "g", "arguments": {}}', "\n</tool_call>"),
]
SYNTAX = OutputSyntax(*(Marker(PIECES.index(text), text) for text in ("<think>", "</think>", "<tool_call>")))
EXPECTED_CALLS = [("f", '{"a": "}\\"é"}'), ("g", "{}")]
COMPLETED = Outcome("completed", "stop")
EVENT_ADAPTER = pydantic.TypeAdapter(ResponseStreamEvent)


def create_state(endpoint, token_count=None, outcome=COMPLETED, syntax=SYNTAX, pieces=PIECES):
    presentation = msgspec.json.encode(Presentation(endpoint, "model", syntax=syntax))
    record = RequestRecord("resp_1", "", "", 0, "", [1], SamplingParams(99, top_logprobs=1), presentation)
    state = RequestState(record, SimpleNamespace(decode_token=pieces.__getitem__))
    for token_id, piece in enumerate(pieces[:token_count]):
        state.append_token(token_id, encode_logprobs([TokenLogprob(piece.encode(), -1.0), TokenLogprob(b"\xe6", -0.5)]))
    if outcome:
        state.set_outcome(outcome)
    return state


def test_chat_stream_accumulates_to_the_result():
    state, accumulator = create_state("chat"), ChatCompletionStreamState()
    for event in render_events(state)[:-1]:
        accumulator.handle_chunk(ChatCompletionChunk.model_validate_json(event.data))
    result = ChatCompletion.model_validate(create_format(state).build_result())
    for completion in (result, accumulator.get_final_completion()):
        [choice] = completion.choices
        message = choice.message
        assert (message.reasoning_content, message.content, choice.finish_reason) == ("Hmm", "Sure.", "tool_calls")
        assert [(call.function.name, call.function.arguments) for call in message.tool_calls] == EXPECTED_CALLS
        assert [entry.token for entry in choice.logprobs.content] == PIECES
        assert choice.logprobs.content[0].top_logprobs[0].bytes == [0xE6]
        assert len({call.id for call in message.tool_calls + result.choices[0].message.tool_calls}) == 2


def test_response_stream_accumulates_to_the_result():
    state = create_state("responses")
    accumulator = ResponseStreamState(input_tools=openai.omit, text_format=openai.omit)
    events = [EVENT_ADAPTER.validate_json(event.data) for event in render_events(state)[:-1]]
    for event in events:
        accumulator.handle_event(event)
    result = Response.model_validate(create_format(state).build_result())
    reasoning, message, *calls = result.output
    assert [event.sequence_number for event in events] == list(range(len(events)))
    assert [event.item for event in events if event.type == "response.output_item.done"] == result.output
    assert events[-1].response == result
    assert (reasoning.content[0].text, result.output_text) == ("Hmm", "Sure.")
    assert [(call.name, call.arguments) for call in calls] == EXPECTED_CALLS
    assert [entry.token for entry in message.content[0].logprobs][:2] == ["Su", "re."]
    for item, text in zip(result.output, ["Hmm", "Sure.", *(call.arguments for call in calls)], strict=True):
        assert "".join(e.delta for e in events if e.type.endswith(".delta") and e.item_id == item.id) == text


def test_content_after_a_call_is_joined_in_a_chat_and_an_item_in_a_response():
    pieces = ["Sure.", "\n", '{"name": "f", "arguments": ', "{}}", "\nDo", 'ne.\n{"name": "f", "arguments": {}}\nBye']
    syntax = OutputSyntax(call_headers=(pieces[2],), call_names=("f",), is_interleaved=True)
    chat, response = (create_state(endpoint, syntax=syntax, pieces=pieces) for endpoint in ("chat", "responses"))
    accumulator = ChatCompletionStreamState()
    for event in render_events(chat)[:-1]:
        accumulator.handle_chunk(ChatCompletionChunk.model_validate_json(event.data))
    for completion in (ChatCompletion(**create_format(chat).build_result()), accumulator.get_final_completion()):
        [choice] = completion.choices
        assert (choice.message.content, choice.finish_reason) == ("Sure.\n\nDone.\n\nBye", "tool_calls")
        assert [call.function.arguments for call in choice.message.tool_calls] == ["{}", "{}"]
    events = [EVENT_ADAPTER.validate_json(event.data) for event in render_events(response)[:-1]]
    output = Response.model_validate(create_format(response).build_result()).output
    assert [event.item for event in events if event.type == "response.output_item.done"] == output
    assert [item.type for item in output] == ["message", "function_call"] * 2 + ["message"]
    parts = [(item.content[0].text, [entry.token for entry in item.content[0].logprobs]) for item in output[::2]]
    assert parts == [("Sure.\n", pieces[:2]), ("\nDone.\n", pieces[4:]), ("\nBye", [])]


def test_text_completion_has_the_legacy_logprobs():
    [choice] = create_format(create_state("completions", 2, syntax=OutputSyntax())).build_result()["choices"]
    assert choice["logprobs"] == {
        "tokens": PIECES[:2],
        "token_logprobs": [-1.0, -1.0],
        "top_logprobs": [{r"bytes:\xe6": -0.5, piece: -1.0} for piece in PIECES[:2]],
        "text_offset": [0, 7],
    }


@pytest.mark.parametrize("sampled_index", range(7))
def test_legacy_logprobs_keep_every_alternative(sampled_index):
    """Tokens collide if they end inside a character, or if a byte fallback has the bytes of another token."""
    token_bytes = [b"\xe6", b" \xe6\xb3", b"\xe7", b"A", b"A", b"", b""]
    entries = [TokenLogprob(data, -1.0 - index) for index, data in enumerate(token_bytes)]
    state = create_state("completions", 0, None, OutputSyntax())
    state.append_token(0, encode_logprobs([entries[sampled_index], *entries]))
    logprobs = create_format(state).build_result()["choices"][0]["logprobs"]
    [alternatives] = logprobs["top_logprobs"]
    assert list(alternatives.values()) == [entry.logprob for entry in entries]
    assert list(alternatives)[:4] == [r"bytes:\xe6", r"bytes:\x20\xe6\xb3", r"bytes:\xe7", "A"]
    assert alternatives[logprobs["tokens"][0]] == logprobs["token_logprobs"][0]


@pytest.mark.parametrize("endpoint", ["chat", "completions", "responses"])
@pytest.mark.parametrize("outcome", [COMPLETED, Outcome("cancelled")])
def test_stream_resumes_after_every_token(endpoint, outcome):
    for token_count in range(len(PIECES) + 1):
        state = create_state(endpoint, token_count, outcome)
        events = render_events(state)
        event_ids = [event.event_id for event in events]
        assert [event_id for event_id in event_ids if event_id is not None] == list(range(token_count))
        for index in range(token_count):
            assert render_events(state, index) == events[event_ids.index(index) + 1 :]


def test_response_resumes_after_every_sequence_number():
    state = create_state("responses")
    events = render_events(state)
    for index in range(len(events) - 1):
        assert render_events(state, starting_after=index) == events[index + 1 :]


@pytest.mark.parametrize("finish_reason", ["length", "stop"])
def test_truncated_call_is_not_reported_as_complete(finish_reason):
    events = render_events(create_state("chat", 11, Outcome("completed", finish_reason)))
    assert json.loads(events[-2].data)["choices"][0]["finish_reason"] == finish_reason
