"""Tool calls, JSON and reasoning, from the request through the sampler to the parsed output."""

import json

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from stagewire.api.errors import ApiError
from stagewire.api.parsing import parse_generation_request
from stagewire.config import Config, ModelConfig
from stagewire.model.reference import ReferenceModel
from stagewire.testing.history import StreamRecord
from stagewire.testing.reference_comparison import compare_streams

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")

MESSAGES = [{"role": "user", "content": "Hello"}]
SCHEMA = {
    "type": "object",
    "properties": {"city": {"$ref": "#/$defs/city"}},
    "required": ["city"],
    "additionalProperties": False,
    "$defs": {"city": {"type": "string", "maxLength": 8}},
}
TOOLS = [{"type": "function", "name": "get_weather", "parameters": SCHEMA}, {"type": "function", "name": "get_time"}]
JSON_FORMAT = {"type": "json_schema", "json_schema": {"name": "answer", "schema": SCHEMA}}
ARGUMENTS = r'{"city": "}\" 波"}'
WEATHER, TIME = f'{{"name": "get_weather", "arguments": {ARGUMENTS}}}', '{"name": "get_time", "arguments": {}}'
CALLS = [("call", "get_weather", ARGUMENTS), ("call", "get_time", "{}")]
QWEN_CALLS = f"<tool_call>\n{WEATHER}\n</tool_call>\n<tool_call>\n{TIME}\n</tool_call>"
LLAMA_CALL = WEATHER.replace("arguments", "parameters")


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return {family: tiny_models.TinyModel(tmp_path_factory.mktemp(family), family) for family in tiny_models.FAMILIES}


def generate_items(model, preferred_text="", **fields):
    request = model.parse_request(messages=MESSAGES, **fields)
    output = model.generate(request, preferred_text)
    assert output.finish_reason == "stop"
    assert output == model.generate(request, preferred_text, is_recovering=True)
    parser, _ = output.parse_output(request.presentation.syntax)
    return [(item.kind, item.name, item.get_text()) for item in parser.items]


@pytest.mark.parametrize(
    ("family", "text", "expected"),
    [
        ("qwen", QWEN_CALLS, CALLS),
        (
            "qwen",
            f"<think>\nHm\n</think>\n\nSure.{QWEN_CALLS}",
            [("reasoning", "", "Hm\n"), ("content", "", "Sure."), *CALLS],
        ),
        ("qwen", f"<think>\n\n</think>\n\n{QWEN_CALLS}", CALLS),
        ("qwen", WEATHER, [("content", "", WEATHER)]),
        ("mistral", f'[TOOL_CALLS] [{WEATHER[:-1]}, "id": "abc123XYZ"}}, {TIME}]', CALLS),
        ("mistral", f"Sure.[TOOL_CALLS][{WEATHER}]", [("content", "", "Sure."), CALLS[0]]),
        ("llama", LLAMA_CALL, CALLS[:1]),
        ("llama", f"<|python_tag|>{LLAMA_CALL}", CALLS[:1]),
        ("llama", '{"name": "get_wine"}', [("content", "", '{"name": "get_wine"}')]),
        ("llama", '{"name": "get_', [("content", "", '{"name": "get_')]),
        ("plain", f"{WEATHER}\n{TIME}", CALLS),
        ("plain", f" {TIME}", CALLS[1:]),
        ("plain", f"Use {TIME}", [("content", "", f"Use {TIME}")]),
    ],
)
def test_output_in_the_syntax_of_a_family_is_parsed(models, family, text, expected):
    assert generate_items(models[family], text, tools=TOOLS) == expected


HEADER_VARIANTS = [
    '{"type": "function", "name": "get_weather", "parameters": ',
    '{"name":"get_weather","parameters":',
    '{"type":"function","name":"get_weather","arguments":',
    '{"type": "function", "function": {"name": "get_weather", "parameters": ',
    '{\n    "name": "get_weather",\n\t"parameters" : ',
]


@pytest.mark.parametrize(("family", "marker"), [("llama", ""), ("llama", "<|python_tag|>"), ("plain", "")])
@pytest.mark.parametrize("header", HEADER_VARIANTS)
def test_each_spelling_of_a_call_is_parsed(models, family, marker, header):
    assert generate_items(models[family], f"{marker}{header}{ARGUMENTS}}}", tools=TOOLS) == CALLS[:1]


@pytest.mark.parametrize(
    "text",
    [
        '{"type": "function", "name": "get_wine", "parameters": {}}',
        '{"name":"get_weather","description":"A tool"}',
        '{"name": "get_ weather", "parameters": {}}',
        '{"type": "function"',
    ],
)
def test_json_that_resembles_a_call_is_content(models, text):
    assert generate_items(models["llama"], text, tools=TOOLS) == [("content", "", text)]


CALL_AND_RESULT = [
    {"role": "assistant", "tool_calls": [{"id": "c", "function": {"name": "get_time", "arguments": "{}"}}]},
    {"role": "tool", "tool_call_id": "c", "content": "noon"},
]


@pytest.mark.parametrize("ending", [[], CALL_AND_RESULT, [{"role": "assistant", "content": "Hi"}]])
def test_system_message_survives_a_template_that_writes_it_only_in_a_final_user_message(tmp_path, ending):
    template = tiny_models.MISTRAL_TEMPLATE.replace("in messages", "in messages if m.role != 'system'").replace(
        "'[INST] ' +",
        r"'[INST] ' + (messages[0].content + '\n\n' if loop.last and messages[0].role == 'system' else '') +",
    )
    model = tiny_models.TinyModel(tmp_path, "mistral", chat_template=template)
    history = [{"role": "user", "content": "Earlier"}, {"role": "assistant", "content": "Yes"}]
    messages = [{"role": "system", "content": "Be brief"}, *history, *MESSAGES, *ending]
    prompt = model.decode_prompt(messages=messages, tools=TOOLS)
    assert "[INST] Be brief\n\nHello[/INST]" in prompt and prompt.count("Be brief") == 1


@pytest.mark.parametrize("kept", ["first", "last"])
def test_system_messages_are_joined_for_a_template_that_keeps_only_one(tmp_path, kept):
    template = (
        "{{ messages | selectattr('role', 'eq', 'system') | map(attribute='content') | list | " + kept + " }}|"
        "{% for m in messages if m.role != 'system' %}{{ m.content }};{% endfor %}"
    )
    model = tiny_models.TinyModel(tmp_path, "plain", chat_template=template)
    first, second = ({"role": "system", "content": text} for text in ("Help", "Be brief"))
    for messages in ([first, second, *MESSAGES], [first, *MESSAGES, second]):
        assert model.decode_prompt(messages=messages) == "Help\n\nBe brief|Hello;"
    prompt = model.decode_prompt(messages=[*MESSAGES, second], tools=TOOLS)
    assert "get_weather" in prompt and "Be brief" in prompt
    assert "reviewer" in model.decode_prompt(messages=[*MESSAGES, second | {"name": "reviewer"}])


def test_template_that_keeps_the_system_message_receives_the_messages_unchanged(tmp_path):
    """Mistral's template compares each user message with the last one."""
    template = (
        "{% for m in messages if m.role != 'system' %}{% if m == messages[-1] %}!{% endif %}"
        "{% if loop.last and m.role == 'user' and messages[0].role == 'system' %}{{ messages[0].content }}:{% endif %}"
        "{{ m.content }};{% endfor %}"
    )
    model = tiny_models.TinyModel(tmp_path, "plain", chat_template=template)
    messages = [{"role": "system", "content": "Be brief"}, *MESSAGES, {"role": "assistant", "content": "Hi"}, *MESSAGES]
    assert model.decode_prompt(messages=messages) == "!Hello;Hi;!Be brief:Hello;"


def test_generic_format_asks_for_the_answer_after_the_results(models):
    calls = [{"id": call_id, "function": {"name": "get_time", "arguments": "{}"}} for call_id in "cd"]
    results = [CALL_AND_RESULT[1] | {"tool_call_id": call_id} for call_id in "cd"]
    messages = [*MESSAGES, {"role": "assistant", "tool_calls": calls}, *results]
    prompt = models["plain"].decode_prompt(messages=messages, tools=TOOLS)
    assert "noon\nAnswer the user" in prompt and prompt.count("Answer the user") == 1


@pytest.mark.parametrize("family", tiny_models.FAMILIES)
@pytest.mark.parametrize("seed", range(8))
def test_forced_call_is_valid_for_any_logits(models, family, seed):
    choice = {"type": "function", "function": {"name": "get_weather"}}
    fields = {"tool_choice": choice, "seed": seed, "temperature": 1, "reasoning_effort": "none"}
    [(kind, name, arguments)] = generate_items(models[family], tools=TOOLS, **fields)
    assert (kind, name, list(json.loads(arguments))) == ("call", "get_weather", ["city"])


@pytest.mark.parametrize(("family", "text"), [("qwen", QWEN_CALLS), ("plain", f"{WEATHER}\n{TIME}")])
def test_parallel_calls_can_be_disabled(models, family, text):
    assert generate_items(models[family], text, tools=TOOLS, tool_choice="required") == CALLS
    assert generate_items(models[family], text, tools=TOOLS, parallel_tool_calls=False) == CALLS[:1]


def test_allowed_tools_limit_the_calls_but_not_the_prompt(models):
    choice = {"type": "allowed_tools", "mode": "required", "tools": [{"type": "function", "name": "get_time"}]}
    assert generate_items(models["llama"], LLAMA_CALL, tools=TOOLS, tool_choice=choice)[0][1] == "get_time"
    assert "get_weather" in models["llama"].decode_prompt(messages=MESSAGES, tools=TOOLS, tool_choice=choice)


@pytest.mark.parametrize(("family", "call"), [("qwen", QWEN_CALLS), ("llama", LLAMA_CALL), ("plain", WEATHER)])
def test_answer_is_either_a_call_or_in_the_response_format(models, family, call):
    fields = {"tools": TOOLS, "response_format": JSON_FORMAT}
    assert generate_items(models[family], call, **fields)[0] == CALLS[0]
    assert generate_items(models[family], ARGUMENTS, **fields) == [("content", "", ARGUMENTS)]
    fields["response_format"] = {"type": "json_object"}
    assert generate_items(models[family], '{"name": "Ada"}', **fields) == [("content", "", '{"name": "Ada"}')]


@pytest.mark.parametrize(("prefix", "variables"), [("<think>", {}), ("", {"open_reasoning": True})])
def test_reasoning_precedes_a_json_answer(models, prefix, variables):
    fields = {"response_format": JSON_FORMAT, "chat_template_kwargs": variables}
    items = generate_items(models["qwen"], f"{prefix}Hm</think>\n\n{ARGUMENTS}", **fields)
    assert items == [("reasoning", "", "Hm"), ("content", "", ARGUMENTS)]


def test_marker_that_may_begin_a_stop_string_still_splits_the_output(models):
    items = generate_items(models["qwen"], "<think>Hm</think>Yes", stop="k>!")
    assert items == [("reasoning", "", "Hm"), ("content", "", "Yes")]


@pytest.mark.parametrize("prompt", [{"messages": MESSAGES}, {"prompt": "Hello"}])
def test_json_answer_is_valid_for_any_logits(models, prompt):
    model = models["mistral"]
    for seed in range(8):
        output = model.generate(model.parse_request(**prompt, response_format=JSON_FORMAT, seed=seed))
        assert list(json.loads(output.text)) == ["city"]


@pytest.mark.parametrize("family", tiny_models.FAMILIES)
def test_both_apis_give_one_prompt_for_calls_and_results(models, family):
    call = {"name": "get_weather", "arguments": ARGUMENTS}
    messages = [
        {"role": "assistant", "content": "Sure.", "reasoning": "Hm", "tool_calls": [{"id": "c", "function": call}]},
        {"role": "tool", "tool_call_id": "c", "content": "sunny"},
    ]
    items = [
        {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": "Hm"}]},
        {"type": "message", "role": "assistant", "id": "m", "content": [{"type": "output_text", "text": "Sure."}]},
        {"type": "function_call", "call_id": "c", "status": "completed", **call},
        {"type": "function_call_output", "call_id": "c", "output": "sunny"},
    ]
    prompt = models[family].decode_prompt(messages=MESSAGES + messages, tools=TOOLS)
    assert prompt == models[family].decode_prompt(input=MESSAGES + items, tools=TOOLS)
    arguments = json.loads(ARGUMENTS)["city"] if family in tiny_models.TAGGED_FAMILIES else ARGUMENTS
    assert arguments in prompt and "sunny" in prompt and "get_time" in prompt


@pytest.mark.parametrize(
    ("schema", "expected_message"),
    [
        ({"properties": {"a": {"type": "array", "uniqueItems": True}}}, "uniqueItems"),
        ({"$ref": "#/$defs/absent"}, "absent"),
        ({"description": "x" * 2**16}, "longer than"),
        ({"description": "wide", "properties": {str(index): {} for index in range(501)}}, "500 keys"),
    ],
)
def test_unsupported_schema_is_refused_unless_a_tool_is_not_strict(models, schema, expected_message):
    model, tool = models["qwen"], {"type": "function", "name": "f", "parameters": schema}
    response_format = {"type": "json_schema", "schema": schema, "strict": True}
    formats = {"text": {"format": response_format}, "tools": [{**tool, "strict": True}]}
    for name, value in formats.items():
        with pytest.raises(ApiError, match=expected_message) as raised:
            model.parse_request(input="Hello", **{name: value})
        assert (raised.value.status, raised.value.parameter) == (400, name)
    if "description" not in schema:
        assert model.parse_request(input="Hello", tools=[tool]).sampling.grammar


@pytest.mark.parametrize("depth", [200, 900])
def test_deeply_nested_schema_is_refused(models, depth):
    schema = json.loads('{"items": ' * depth + "{}" + "}" * depth)
    with pytest.raises(ApiError):
        models["qwen"].parse_request(input="Hello", tools=[{**TOOLS[0], "parameters": schema, "strict": True}])


def test_recorded_stream_is_compared_with_the_content_of_the_reference():
    config = Config(model=ModelConfig(backend="transformers", name="HuggingFaceTB/SmolLM2-135M-Instruct"))
    body = {"messages": MESSAGES, "tools": TOOLS[:1], "tool_choice": "required", "max_tokens": 14}
    streams = [StreamRecord(body, 0.0, "completed", texts=[text] * 14, finish_reason="length") for text in ("", "{")]
    assert [mismatch is None for mismatch in compare_streams(streams, config)] == [True, False]


FRAGMENTS = [
    *(
        WEATHER,
        LLAMA_CALL,
        TIME,
        ARGUMENTS,
        QWEN_CALLS,
        '{"name": "get_',
        "}",
        '"',
        " ",
        "\n",
        "Hi",
        "波",
        ", ",
        "[",
        "]",
    ),
    *("<think>", "</think>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]", "<|python_tag|>"),
    *HEADER_VARIANTS,
]


@settings(max_examples=300)
@given(
    st.sampled_from(list(tiny_models.FAMILIES)),
    st.lists(st.sampled_from(FRAGMENTS), min_size=1, max_size=6),
    st.sampled_from([{}, {"tool_choice": "required"}, {"response_format": JSON_FORMAT}]),
)
def test_parser_and_grammar_agree_on_any_output(models, family, fragments, fields):
    request = models[family].parse_request(messages=MESSAGES, tools=TOOLS, max_tokens=200, **fields)
    output = models[family].generate(request, "".join(fragments))
    parser, _ = output.parse_output(request.presentation.syntax)
    answer = [item for item in parser.items if item.kind != "reasoning"]
    assume(output.finish_reason == "stop")
    assert answer or not fields
    for item in answer:
        if item.kind == "call" or fields:
            assert list(json.loads(item.get_text())) == ([] if item.name == "get_time" else ["city"])
        assert item.kind == "call" or "tool_choice" not in fields


@pytest.mark.parametrize(("family", "key"), [("plain", "arguments"), ("llama", "parameters")])
@pytest.mark.parametrize("arguments", ['{"town": 5}', "{}", '["Paris"]'])
def test_call_beside_json_mode_obeys_its_schema(models, family, key, arguments):
    fields = {"tools": TOOLS, "response_format": {"type": "json_object"}, "parallel_tool_calls": False}
    [(kind, _, text)] = generate_items(models[family], f'{{"name": "get_weather", "{key}": {arguments}}}', **fields)
    assert (kind, list(json.loads(text))) == ("call", ["city"])
    for content in (f'{{"name": "other", "{key}": {arguments}}}', f'{{"name": "get_weather", "{key}2": {arguments}}}'):
        assert generate_items(models[family], content, **fields) == [("content", "", content)]


def test_smollm2_answers_an_open_schema_in_its_declared_keys():
    config = Config(model=ModelConfig(backend="transformers", name="HuggingFaceTB/SmolLM2-135M-Instruct"))
    model = ReferenceModel(config.model)
    schema = {"type": "object", "properties": {name: {"type": "integer"} for name in "ab"}, "required": ["a", "b"]}
    for fields in (
        {
            "tools": [{"type": "function", "name": "add", "parameters": schema}],
            "tool_choice": {"type": "function", "name": "add"},
        },
        {"response_format": {"type": "json_schema", "schema": schema}},
    ):
        body = json.dumps({"input": "Add 3 and 5.", "max_tokens": 40, **fields}).encode()
        request = parse_generation_request(body, None, model.backend, model.tokenizer, config)
        value = json.loads(model.generate(request.prompt_ids, request.sampling).text)
        assert value.get("arguments", value) == {"a": 3, "b": 5}


@pytest.mark.parametrize(
    ("text", "stop", "expected_items"),
    [
        ("<think>Hm</think>Hi", "ink", [("reasoning", "Hm"), ("content", "Hi")]),  # It is not in the answer.
        ("<think>Hm</think>Hi", "</think>", [("reasoning", "Hm")]),
        (QWEN_CALLS, "ol_", []),
        ("Hi" + QWEN_CALLS, "call>\n{", [("content", "Hi")]),
        ("Hi<think>", "ink", [("content", "Hi<th")]),  # Here the token is no marker.
    ],
)
def test_marker_that_a_stop_string_truncates_is_not_text(models, text, stop, expected_items):
    request = models["qwen"].parse_request(messages=MESSAGES, tools=TOOLS if "tool_call" in text else [], stop=stop)
    parser, _ = models["qwen"].generate(request, text).parse_output(request.presentation.syntax)
    assert [(item.kind, item.get_text()) for item in parser.items] == expected_items


@pytest.mark.parametrize(("family", "text"), [("plain", WEATHER), ("llama", LLAMA_CALL)])
@pytest.mark.parametrize("fields", [{"stop": "weather"}, {"max_tokens": 4}])
def test_truncated_header_of_a_required_call_is_not_content(models, family, text, fields):
    request = models[family].parse_request(messages=MESSAGES, tools=TOOLS, tool_choice="required", **fields)
    parser, _ = models[family].generate(request, text).parse_output(request.presentation.syntax)
    assert not parser.items and parser.has_truncated_call


@pytest.mark.parametrize("length", [31, 32, 33, 64])
def test_long_string_may_begin_with_the_name_of_a_tool(models, length):
    schema = {"properties": {"name": {"type": "string", "maxLength": 1000}}}
    fields = {"response_format": {"type": "json_schema", "schema": schema}}
    text, tools = json.dumps({"name": "a" * 70}), [{"type": "function", "name": "a" * length}]
    assert generate_items(models["plain"], text, tools=tools, **fields) == [("content", "", text)]
