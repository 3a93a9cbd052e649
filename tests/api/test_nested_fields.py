"""Each text and field inside a request's objects reaches the model, is known to be a label, or gets 400."""

import base64
import copy
import json
from types import SimpleNamespace

import pytest

from stagewire.api.errors import ApiError
from stagewire.api.parsing import parse_generation_request
from tests.support.answers import answer_request, build_result, check_resumes

tiny_models = pytest.importorskip("tests.support.tiny_models")

SCHEMA = {"type": "object", "properties": {}}
QUESTION = {"role": "user", "content": "Hello"}
FUNCTION = {"name": "read", "description": "Reads.", "parameters": SCHEMA}
MESSAGE_TOOL = {"name": "read", "input_schema": SCHEMA}
TEXT = {"type": "text", "text": "Hello"}
CALL = {"id": "a", "type": "function", "function": {"name": "read", "arguments": "{}"}}
CALL_ITEM = {"type": "function_call", "call_id": "a", "name": "read", "arguments": "{}"}
DOCUMENT = {"type": "document", "source": {"type": "content", "content": [TEXT]}}
SEARCH_RESULT = {"type": "search_result", "source": "origin", "title": "heading", "content": [TEXT]}
FREE_FORM_FIELDS = ("parameters", "input_schema", "schema")


def create_result_body(*blocks, **fields):
    call = {"type": "tool_use", "id": "a", "name": "read", "input": {}}
    result = {"type": "tool_result", "tool_use_id": "a", "content": list(blocks), **fields}
    messages = [QUESTION, {"role": "assistant", "content": [call]}, {"role": "user", "content": [result]}]
    return {"endpoint": "messages", "messages": messages, "tools": [MESSAGE_TOOL]}


def create_output_body(output):
    return {"input": [QUESTION, CALL_ITEM, {"type": "function_call_output", "call_id": "a", "output": output}]}


BODIES = {
    "chat": {
        "messages": [
            {"role": "user", "content": [TEXT]},
            {"role": "assistant", "tool_calls": [CALL]},
            {"role": "tool", "tool_call_id": "a", "content": [TEXT]},
        ],
        "tools": [{"type": "function", "function": FUNCTION}],
        "tool_choice": {"type": "function", "function": {"name": "read"}},
        "response_format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}},
        "stream_options": {"include_usage": True},
    },
    "responses": {
        **create_output_body([TEXT]),
        "tools": [
            {
                "type": "namespace",
                "name": "files",
                "tools": [{"type": "custom", "name": "edit", "format": {"type": "text"}}],
            }
        ],
        "text": {"format": {"type": "json_object"}},
        "reasoning": {"effort": "low"},
    },
    "messages": {
        **create_result_body(TEXT, DOCUMENT, SEARCH_RESULT),
        "system": [TEXT],
        "tool_choice": {"type": "auto"},
        "thinking": {"type": "adaptive"},
        "output_config": {"format": {"type": "json_schema", "schema": SCHEMA}},
        "metadata": {"user_id": "ada"},
    },
}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return tiny_models.TinyModel(tmp_path_factory.mktemp("model"), "qwen")


def list_object_paths(value, path=()):
    if isinstance(value, dict) and path and value:
        yield path
    members = value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else ()
    for key, member in members:
        if key not in FREE_FORM_FIELDS:
            yield from list_object_paths(member, (*path, key))


def add_fields(body, path, **fields):
    if not path:
        return body | fields
    body = copy.copy(body)
    body[path[0]] = add_fields(body[path[0]], path[1:], **fields)
    return body


def format_path(path):
    return "".join(f"[{key}]" if isinstance(key, int) else f".{key}" for key in path)[1:]


@pytest.mark.parametrize("body", BODIES.values(), ids=BODIES)
def test_unknown_field_is_refused_by_its_path_unless_it_is_empty(model, body):
    expected_request = model.parse_request(**body)
    for path in list_object_paths(body):
        with pytest.raises(ApiError) as raised:
            model.parse_request(**add_fields(body, path, note="text"))
        assert raised.value.status == 400 and f"`{format_path(path)}.note`" in raised.value.message
        request = model.parse_request(**add_fields(body, path, note=None, cache_control={"type": "ephemeral"}))
        assert (request.prompt_ids, request.sampling) == (expected_request.prompt_ids, expected_request.sampling)


@pytest.mark.parametrize(
    ("name", "path", "fields"),
    [
        ("chat", ("messages", 0), {"output": "text"}),
        ("chat", ("messages", 0), {"reasoning_content": "text"}),
        ("chat", ("messages", 0, "content", 0), {"refusal": "text"}),
        ("chat", ("tools", 0), {"description": "Another text."}),
        ("chat", ("tools", 0), {"allowed_callers": ["programmatic"]}),
        ("chat", ("tools", 0, "function"), {"input_schema": SCHEMA}),
        ("chat", ("response_format",), {"schema": {"type": "array"}}),
        ("responses", ("input", 1), {"content": "text"}),
        ("responses", ("input", 2), {"content": "text"}),
        ("responses", ("tools", 0, "tools", 0), {"parameters": SCHEMA}),
        ("responses", (), {"response_format": {"type": "json_schema", "schema": SCHEMA}}),
        ("messages", ("tool_choice",), {"name": "read"}),
        ("messages", (), {"output_format": {"type": "json_schema", "schema": {"type": "array"}}}),
    ],
)
def test_field_that_could_have_no_effect_is_refused_by_name(model, name, path, fields):
    with pytest.raises(ApiError, match=min(fields)):
        model.parse_request(**add_fields(BODIES[name], path, **fields))


@pytest.mark.parametrize(
    ("name", "path", "fields"),
    [
        ("chat", ("messages", 1, "tool_calls", 0), {"index": 0, "extra_content": {"google": {}}}),
        ("chat", ("messages", 1, "tool_calls", 0, "function"), {"parsed_arguments": {"a": 1}}),
        ("chat", ("messages", 0, "content", 0), {"id": "lc_1", "annotations": [{}], "logprobs": [{}], "parsed": 1}),
        ("chat", ("tools", 0), FUNCTION),
        ("chat", ("stream_options",), {"include_obfuscation": False}),
        ("responses", ("tools", 0, "tools", 0), {"defer_loading": True, "allowed_callers": ["direct"]}),
        ("messages", ("system", 0), {"citations": [{}], "parsed_output": {"a": 1}}),
        ("messages", ("messages", 1, "content", 0), {"caller": {"type": "direct"}}),
        ("messages", ("tools", 0), {"eager_input_streaming": True}),
        ("messages", ("thinking",), {"budget_tokens": 9, "display": "omitted"}),
    ],
)
def test_labels_that_clients_send_leave_the_prompt_unchanged(model, name, path, fields):
    assert model.decode_prompt(**add_fields(BODIES[name], path, **fields)) == model.decode_prompt(**BODIES[name])


def encode_file(text):
    data = base64.b64encode(text.encode()).decode()
    return {"type": "input_file", "filename": "one", "file_data": f"data:text/plain;base64,{data}"}


@pytest.mark.parametrize(
    "body",
    [
        create_result_body({"type": "document", "title": "one", "source": {"type": "text", "data": "two"}}),
        create_result_body({**DOCUMENT, "context": "one", "source": {"type": "content", "content": "two"}}),
        create_result_body({**SEARCH_RESULT, "source": "one", "content": [{"type": "text", "text": "two"}]}),
        create_output_body([encode_file("two")]),
        add_fields(create_result_body(), ("tools", 0), description="one", input_examples=[{"path": "two"}]),
        {**create_result_body(), "system": [TEXT | {"text": "x-anthropic-billing-header: v=1;\none two"}]},
        {"messages": [QUESTION, {"role": "assistant", "content": "one", "refusal": "two"}, QUESTION]},
        {"messages": [QUESTION], "tools": [{"type": "function", "description": "one", "function": {"name": "two"}}]},
        add_fields(BODIES["chat"], ("messages", 1), reasoning="one", reasoning_content="two"),
        {"input": [QUESTION, {"type": "reasoning", "summary": [{"type": "summary_text", "text": "one two"}]}]},
    ],
)
def test_text_reaches_the_model(model, body):
    prompt = model.decode_prompt(**body)
    assert "one" in prompt and "two" in prompt and "billing" not in prompt


def test_failed_status_of_a_result_is_an_error(model):
    prompts = [
        model.decode_prompt(**create_result_body(TEXT, **item)) for item in ({"status": "failed"}, {"is_error": True})
    ]
    assert prompts[0] == prompts[1]


def test_system_message_with_clear_at_lasts_until_the_next_user_message(model):
    messages = [QUESTION, {"role": "system", "content": "reminder", "clear_at": "next_user_message"}]
    assert "reminder" in model.decode_prompt(endpoint="messages", messages=messages)
    messages += [{"role": "assistant", "content": "Hi"}, QUESTION]
    assert "reminder" not in model.decode_prompt(endpoint="messages", messages=messages)


def test_template_gets_both_variables_of_the_effort(tmp_path):
    model = tiny_models.TinyModel(tmp_path, "plain", chat_template="{{ reasoning_effort }} {{ enable_thinking }}")
    assert model.decode_prompt(messages=[QUESTION], enable_thinking=False) == "none False"
    messages = [QUESTION, {"role": "system", "content": [], "output_config": {"effort": "max"}}]
    assert model.decode_prompt(endpoint="messages", messages=messages, thinking={"type": "adaptive"}) == "max True"


@pytest.mark.parametrize("path", [("response_format",), ("tools", 0)])
def test_strict_applies_beside_its_object(model, path):
    schema = {"type": "object", "properties": {"a": {"type": "array", "uniqueItems": True}}}
    body = {
        "messages": [QUESTION],
        "tools": [{"type": "function", "function": FUNCTION | {"parameters": schema}}],
        "response_format": {"type": "json_schema", "json_schema": {"schema": schema}},
    }
    model.parse_request(**body)
    with pytest.raises(ApiError, match="uniqueItems"):
        model.parse_request(**add_fields(body, path, strict=True))


@pytest.mark.parametrize("empty_value", ["[ ]", "{ }", "[\r\n\t]"])
def test_empty_value_may_contain_whitespace(model, empty_value):
    def parse_value(value):
        body = json.dumps({"messages": [QUESTION | {"unknown": "VALUE"}]}).replace('"VALUE"', value)
        backend = SimpleNamespace(model_id="tiny", max_context_tokens=4096)
        return parse_generation_request(body.encode(), "chat", backend, model.tokenizer, model.config)

    assert parse_value(empty_value).prompt_ids == parse_value("null").prompt_ids
    with pytest.raises(ApiError, match="unknown"):
        parse_value('" "')


@pytest.mark.parametrize("text", ["Hello", "<think>", "<|im_end|>"])
def test_message_with_max_tokens_0_has_no_content(model, text):
    state = answer_request(model, text, **create_result_body(TEXT), max_tokens=0)
    message = build_result(state)
    assert (message["content"], message["stop_reason"], message["usage"]["output_tokens"]) == ([], "max_tokens", 0)
    assert state.record.prompt_ids == model.parse_request(**create_result_body(TEXT)).prompt_ids
    check_resumes(state)
