"""Requests in the shapes that coding agents send, with a model that reasons and calls tools."""

import json

import openai
import pydantic
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from openai.lib.streaming.responses import ResponseStreamState
from openai.types.responses import Response, ResponseStreamEvent

from stagewire.api.errors import ApiError
from stagewire.api.field_types import OMITTED_MEDIA_TEXT
from stagewire.api.formats.custom_input import CustomInputReader
from stagewire.config import Config, ModelConfig
from tests.support.answers import answer_request, build_result, check_resumes, render_events

tiny_models = pytest.importorskip("tests.support.tiny_models")

QUESTION = {"role": "user", "content": "Hello"}
SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
READ = {"name": "read", "description": "Reads a file.", "parameters": SCHEMA}
MESSAGE_READ = {"name": "read", "description": "Reads a file.", "input_schema": SCHEMA}
RESPONSE_READ = {"type": "function", **READ}
NAMESPACE = {"type": "namespace", "name": "files", "description": "File tools.", "tools": [RESPONSE_READ]}
PATCH_FORMAT = {"type": "grammar", "syntax": "lark", "definition": 'start: "+" /.+/'}
PATCH = {"type": "custom", "name": "patch", "description": "Edits a file.", "format": PATCH_FORMAT}
HOSTED = [{"type": "web_search"}, {"type": "mcp", "authorization": "secret"}, {"type": "tool_search"}]
PATCH_TEXT = '+print("é\\n")\n\t🦜'


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    model = tiny_models.TinyModel(tmp_path_factory.mktemp("model"), "qwen")
    model.config = Config(model=ModelConfig(backend="transformers"))  # It clamps a large `max_tokens`.
    return model


def format_call(name, **arguments):
    return f"<tool_call>\n{json.dumps({'name': name, 'arguments': arguments}, ensure_ascii=False)}\n</tool_call>"


def create_text(text):
    return {"type": "text", "text": text, "cache_control": {"type": "ephemeral"}}


def test_claude_code_history_gives_the_prompt_of_the_equal_chat(model):
    calls = [{"type": "tool_use", "id": path, "name": "read", "input": {"path": path}} for path in "ab"]
    results = [
        {"type": "tool_result", "tool_use_id": "b", "content": "absent", "is_error": True},
        {"type": "tool_result", "tool_use_id": "a", "content": [create_text("one"), create_text("two")]},
    ]
    thinking = [{"type": "redacted_thinking", "data": "x"}, {"type": "thinking", "thinking": "Hm", "signature": "x"}]
    request = model.parse_request(
        endpoint="messages",
        system=[
            create_text("x-anthropic-billing-header: cc_version=1;"),
            create_text("Help."),
            create_text("Be kind."),
        ],
        messages=[
            {"role": "user", "content": [create_text("A reminder."), create_text("Read them.")]},
            {"role": "system", "content": [create_text("The directory is /home.")]},
            {"role": "assistant", "content": [*thinking, create_text("Sure."), calls[0]]},
            {"role": "assistant", "content": calls[1:]},
            {"role": "user", "content": [results[0], create_text("Go on.")]},
            {"role": "user", "content": results[1:]},
        ],
        tools=[MESSAGE_READ, {"type": "web_search_20250305", "name": "web_search"}],
        metadata={"user_id": json.dumps({"device_id": "0" * 64, "session_id": "1" * 36})},
        max_tokens=32_000,
        thinking={"type": "adaptive", "display": "omitted"},
        context_management={"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        output_config={"effort": "high"},
    )
    chat_calls = [{"id": path, "function": {"name": "read", "arguments": f'{{"path": "{path}"}}'}} for path in "ab"]
    chat = model.parse_request(
        messages=[
            {"role": "system", "content": "Help.\nBe kind."},
            {"role": "user", "content": "A reminder.\nRead them."},
            {"role": "system", "content": "The directory is /home."},
            {"role": "assistant", "content": "Sure.", "reasoning_content": "Hm", "tool_calls": chat_calls},
            {"role": "tool", "tool_call_id": "a", "content": "one\ntwo"},
            {"role": "tool", "tool_call_id": "b", "content": "Error: absent"},
            {"role": "user", "content": "Go on."},
        ],
        tools=[{"type": "function", "function": READ}],
        max_tokens=32_000,
    )
    assert (request.prompt_ids, request.sampling) == (chat.prompt_ids, chat.sampling)


@pytest.mark.parametrize(
    ("choice", "fields"),
    [
        ({"type": "none"}, {"tool_choice": "none"}),
        ({"type": "any"}, {"tool_choice": "required"}),
        ({"type": "auto", "disable_parallel_tool_use": True}, {"parallel_tool_calls": False}),
        ({"type": "tool", "name": "read"}, {"tool_choice": {"type": "function", "name": "read"}}),
    ],
)
def test_message_options_equal_those_of_a_chat(model, choice, fields):
    output_format = {"type": "json_schema", "schema": SCHEMA}
    options = {"tools": [MESSAGE_READ], "tool_choice": choice, "output_config": {"format": output_format}}
    request = model.parse_request(endpoint="messages", messages=[QUESTION], **options)
    options = {"tools": [RESPONSE_READ], "response_format": output_format, "reasoning_effort": "none", **fields}
    chat = model.parse_request(messages=[QUESTION], **options)
    assert (request.prompt_ids, request.sampling) == (chat.prompt_ids, chat.sampling)


def test_deferred_tool_is_offered_while_the_history_has_loaded_it_and_the_prefix_stays(model):
    def parse_messages(*messages, tools=()):
        tools = [{"name": "search", "input_schema": {}}, MESSAGE_READ | {"defer_loading": True}, *tools]
        request = model.parse_request(endpoint="messages", messages=[QUESTION, *messages], tools=tools)
        return model.tokenizer.decode_ids(request.prompt_ids), request.presentation.syntax.call_names

    def is_offered(*messages, tools=()):
        prompt, call_names = parse_messages(*messages, tools=tools)
        assert tools or prompt.startswith(parse_messages()[0].rpartition("<|im_start|>")[0])
        assert prompt.count("Reads a file") == bool(messages or tools)
        return "read" in call_names

    search = {"role": "assistant", "content": [{"type": "tool_use", "id": "a", "name": "search", "input": {}}]}
    result = {"type": "tool_result", "tool_use_id": "a", "content": [{"type": "tool_reference", "tool_name": "read"}]}
    addition, removal = (
        {"role": "system", "content": [{"type": kind, "tool": {"type": "tool_reference", "name": "read"}}]}
        for kind in ("tool_addition", "tool_removal")
    )
    assert not is_offered() and not is_offered(addition, removal)
    assert is_offered(search, {"role": "user", "content": [result]}) and is_offered(addition, removal, addition)
    assert is_offered(tools=[{"type": "tool_search_tool_regex_20251119", "name": "tool_search_tool_regex"}])


@pytest.mark.parametrize("max_tokens", [1, 3, 60, 500])
def test_anthropic_sdk_accumulates_the_stream_to_the_result(model, max_tokens):
    anthropic = pytest.importorskip("anthropic")
    streaming = pytest.importorskip("anthropic.lib.streaming._messages")
    text = f"<think>\nHm é</think>\n\nSure.\n{format_call('read', path='é')}\n{format_call('read', path='b')}"
    body = {"messages": [QUESTION], "tools": [MESSAGE_READ], "thinking": {"type": "enabled", "budget_tokens": 1024}}
    state = answer_request(model, text, endpoint="messages", max_tokens=max_tokens, **body)
    check_resumes(state)
    snapshot, buffers, adapter = None, {}, pydantic.TypeAdapter(anthropic.types.RawMessageStreamEvent)
    for event in (event for event in render_events(state) if event.name != b"ping"):
        parsed = adapter.validate_json(event.data)
        snapshot = streaming.accumulate_event(event=parsed, current_snapshot=snapshot, json_bufs=buffers)
    result = anthropic.types.Message.model_validate(build_result(state))
    assert snapshot.model_dump(exclude_none=True) == result.model_dump(exclude_none=True)
    assert result.stop_reason == ("tool_use" if max_tokens == 500 else "max_tokens")
    if max_tokens == 500:
        thinking, answer, *calls = result.content
        assert (thinking.thinking, answer.text.strip(), bool(thinking.signature)) == ("Hm é", "Sure.", True)
        assert [call.input for call in calls] == [{"path": "é"}, {"path": "b"}] and calls[0].id != calls[1].id


def test_codex_gets_calls_in_the_form_of_their_tools_and_can_send_them_back(model):
    hints = {"reasoning": {"effort": "xhigh", "summary": "auto"}, "text": {"verbosity": "low"}, "truncation": "auto"}
    body = {"tools": [RESPONSE_READ, NAMESPACE, PATCH, *HOSTED], "store": False, **hints}
    calls = [format_call("read", path="a"), format_call("files.read", path="b"), format_call("patch", input=PATCH_TEXT)]
    state = answer_request(model, "\n".join(calls), input=[QUESTION], **body)
    check_resumes(state)
    accumulator = ResponseStreamState(input_tools=openai.omit, text_format=openai.omit)
    adapter = pydantic.TypeAdapter(ResponseStreamEvent)
    events = [adapter.validate_json(event.data) for event in render_events(state)[:-1]]
    for event in events:
        accumulator.handle_event(event)
    result = Response.model_validate(document := build_result(state))
    assert [event.item for event in events if event.type == "response.output_item.done"] == result.output
    assert [(item.type, item.namespace, item.name) for item in result.output] == [
        ("function_call", None, "read"),
        ("function_call", "files", "read"),
        ("custom_tool_call", None, "patch"),
    ]
    deltas = [event.delta for event in events if event.type == "response.custom_tool_call_input.delta"]
    assert "".join(deltas) == result.output[2].input == PATCH_TEXT
    assert b"secret" not in state.record.presentation and len(result.tools) == 3
    results = [{"type": f"{item.type}_output", "call_id": item.call_id, "output": "ok"} for item in result.output]
    prompt = model.decode_prompt(input=[QUESTION, *document["output"], *results], **body)
    assert "".join(calls) in prompt and "File tools." in prompt and "start: " in prompt and "search" not in prompt


@pytest.mark.parametrize(
    ("choice", "expected_name"),
    [
        ({"type": "custom", "name": "patch"}, "patch"),
        ({"type": "function", "namespace": "files", "name": "read"}, "files.read"),
        ({"type": "allowed_tools", "mode": "required", "tools": [NAMESPACE, *HOSTED]}, "files.read"),
    ],
)
def test_tool_choice_selects_a_tool_of_any_kind(model, choice, expected_name):
    request = model.parse_request(input="Hello", tools=[RESPONSE_READ, NAMESPACE, PATCH], tool_choice=choice)
    assert request.presentation.syntax.call_names == (expected_name,)


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        ("tool_choice", {"tools": HOSTED, "tool_choice": "required"}),
        ("tool_choice", {"tools": [RESPONSE_READ, *HOSTED], "tool_choice": {"type": "web_search"}}),
        ("tools", {"tools": [{"type": "funtion", "name": "read"}]}),
        ("tools", {"tools": [NAMESPACE | {"tools": [NAMESPACE]}]}),
        ("tools", {"tools": [NAMESPACE, RESPONSE_READ | {"name": "files.read"}]}),
        ("tools", {"tools": [NAMESPACE | {"tools": [RESPONSE_READ | {"name": f"f{i}"} for i in range(129)]}]}),
    ],
)
def test_tool_that_cannot_be_offered_as_required_is_refused(model, name, fields):
    with pytest.raises(ApiError) as raised:
        model.parse_request(input="Hello", **fields)
    assert (raised.value.status, raised.value.parameter) == (400, name)


def test_model_is_told_of_an_image_in_a_result(model):
    use = {"type": "tool_use", "id": "a", "name": "read", "input": {}}
    result = {"type": "tool_result", "tool_use_id": "a", "content": [create_text("A"), {"type": "image", "source": {}}]}
    messages = [QUESTION, {"role": "assistant", "content": [use]}, {"role": "user", "content": [result]}]
    prompt = model.decode_prompt(endpoint="messages", messages=messages, thinking={"type": "adaptive"})
    call = {"type": "function_call", "call_id": "a", "name": "read", "arguments": "{}"}
    parts = [{"type": "input_text", "text": "A"}, {"type": "input_image", "image_url": "data:,"}]
    output = {"type": "function_call_output", "call_id": "a", "output": parts}
    assert f"A\n{OMITTED_MEDIA_TEXT}" in prompt == model.decode_prompt(input=[QUESTION, call, output])


@settings(max_examples=200, derandomize=True)
@given(st.text(st.sampled_from('au\\"\n}é🦜\x01')), st.booleans(), st.integers(1, 7))
def test_custom_input_is_decoded_however_tokens_split_it(text, is_ascii, step):
    arguments, reader = json.dumps({"input": text}, ensure_ascii=is_ascii), CustomInputReader()
    parts = [reader.read_arguments(arguments[start : start + step]) for start in range(0, len(arguments), step)]
    assert "".join(parts) == text


@pytest.mark.parametrize(
    "fields",
    [
        {"max_tokens": 32_000, "tool_choice": "auto", "tools": [{"type": "function", "function": READ}]},  # opencode
        {"temperature": 0},  # aider
        {"max_tokens": 4096, "tools": [{"type": "function", "function": READ}]},  # Continue
    ],
)
def test_chat_of_a_coding_agent_is_answered(model, fields):
    messages = [{"role": "system", "content": "Help."}, QUESTION, {"role": "user", "content": [create_text("Go")]}]
    state = answer_request(model, "Fine.", messages=messages, stream_options={"include_usage": True}, **fields)
    assert build_result(state)["choices"][0]["message"]["content"] == "Fine."


@pytest.mark.parametrize(("effort", "is_thinking"), [("none", False), ("low", True), ("xhigh", True)])
def test_effort_selects_the_nearest_setting_of_the_template(model, effort, is_thinking):
    assert model.decode_prompt(messages=[QUESTION], reasoning_effort=effort).endswith("assistant\n") == is_thinking


def test_later_system_message_joins_the_first_if_the_template_rejects_it(tmp_path):
    check = "{% if m.role == 'system' and not loop.first %}{{ raise_exception('only first') }}{% endif %}"
    template = "{% for m in messages %}" + check + "{{ m.content }};{% endfor %}"
    model = tiny_models.TinyModel(tmp_path, "plain", chat_template=template)
    messages = [QUESTION, {"role": "system", "content": "Note"}]
    assert model.decode_prompt(endpoint="messages", system="Help", messages=messages) == "Help\n\nNote;Hello;"
