"""A model that writes valid calls gives the tokens that it gives with no grammar, and the items that it meant."""

import json
import random

import jsonschema
import msgspec
import pytest

from stagewire.model.chat import OutputSyntax

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")

MESSAGES = [{"role": "user", "content": "Hello"}]
PARAMETERS = {"type": "object", "properties": {"city": {"type": "string"}}, "additionalProperties": False}
TOOLS = [{"type": "function", "name": name, "parameters": PARAMETERS} for name in ("get", "get_time")]
JSON_FORMAT = {"type": "json_schema", "schema": PARAMETERS}
ARGUMENTS = [{}, {"city": "Paris"}, {"city": '}]" 波\n'}]
TEXTS = [
    *("Sure.", "Let me check.\n\n  - The time", "Some {braces} and [1]", '{"name": "other", "arguments": {}}'),
    *('Use {"name": "get", "arguments": 5}', '{\n  "name": "get"\n}', "波 é"),
]
REASONING_TEMPLATE = "{% if 'think>' and open_reasoning %}<think>{% endif %}"
THINKING_TOKENS = ["<think>", "</think>"]
SYNTAXES = list(tiny_models.FAMILIES)


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    """Each has reasoning, and a control token `<b>` that no syntax uses."""
    return {
        family: tiny_models.TinyModel(
            tmp_path_factory.mktemp(family),
            family,
            [*THINKING_TOKENS, "<b>"],
            chat_template=template + REASONING_TEMPLATE * ("open_reasoning" not in template),
        )
        for family, (template, *_) in tiny_models.FAMILIES.items()
    }


def format_tagged_call(family, name, arguments, generator):
    def format_value(value):
        if isinstance(value, list | dict) or (not isinstance(value, str) and generator.random() < 0.5):
            return json.dumps(value, ensure_ascii=False)
        return str(value)

    members = [(key, format_value(value)) for key, value in arguments.items()]
    if family == "glm":
        space = generator.choice(["\n", ""])
        tags = (f"<arg_key>{key}</arg_key>{space}<arg_value>{text}</arg_value>{space}" for key, text in members)
        return f"<tool_call>{name}{space}{''.join(tags)}</tool_call>"
    members = [(key, text + generator.choice(["\n", "\n" * text.endswith("\n")])) for key, text in members]
    tags = (f"<parameter={key}>\n{text}</parameter>\n" for key, text in members)
    opening, closing = generator.choice([("<tool_call>\n", "\n</tool_call>"), ("", "\n</tool_call>"), ("", "")])
    return f"{opening}<function={name}>\n{''.join(tags)}</function>{closing}"


def format_calls(family, calls, generator):
    """Return one of the ways in which a model of `family` writes consecutive calls."""
    if family in tiny_models.TAGGED_FAMILIES:
        return generator.choice(["\n", "\n\n"]).join(format_tagged_call(family, *call, generator) for call in calls)
    key = "parameters" if family == "llama" else "arguments"
    objects = [json.dumps({"name": name, key: arguments}, ensure_ascii=False) for name, arguments in calls]
    if family == "qwen":
        space = generator.choice(["\n", ""])
        return generator.choice(["\n", "", "\n\n"]).join(
            f"<tool_call>{space}{item}{space}</tool_call>" for item in objects
        )
    if family in ("mistral", "granite"):
        marker = generator.choice([tiny_models.CALL_MARKERS[family], *["<tool_call>"] * (family == "granite")])
        return f"{marker}{generator.choice(['', ' '])}[{generator.choice([', ', ',']).join(objects)}]"
    marker = generator.choice(["", "<|python_tag|>"]) if family == "llama" else ""
    return marker + generator.choice(["\n", "\n\n", "; "]).join(objects)


def draw_calls(generator):
    return [(generator.choice(TOOLS)["name"], generator.choice(ARGUMENTS)) for _ in range(generator.randint(1, 3))]


def draw_answer(family, generator, has_text=True):
    """Return a text that has a call, and its items."""
    lines, items = [], []
    if has_text and generator.random() < 0.5:
        lines.append(generator.choice([*TEXTS, "A <b> or </think> token"]))
        items.append(("content", lines[-1]))
    for is_last in [False, True][generator.randint(0, 1) if has_text else 1 :]:
        lines.append(format_calls(family, calls := draw_calls(generator), generator))
        items += calls
        if has_text and (not is_last or generator.random() < 0.5):
            lines.append(generator.choice(TEXTS))
            items.append(("content", lines[-1]))
    return "\n".join(lines) + generator.choice(["", "\n", "\n\n"]), items


def draw_output(family, generator, has_text=True):
    """Return the answer of `draw_answer`, after or inside a reasoning that may quote a marker or a whole call."""
    text, items = draw_answer(family, generator, has_text)
    marker = tiny_models.CALL_MARKERS.get(family, "")
    thoughts = [*TEXTS, f"The {marker} token", f'{marker}\n{{"name": <name>}}', "Then <b> and <think>"]
    reasoning = generator.choice(thoughts)
    opening = generator.choice(["<think>", "<think>\n", "\n<think>"])
    match generator.choice(["none", "closed", "drafted", "open", "inside"]):
        case "closed":
            return f"{opening}{reasoning}</think>\n\n{text}", [("reasoning", reasoning), *items]
        case "drafted":
            reasoning += f"\n{format_calls(family, draw_calls(generator), generator)}\n{generator.choice(thoughts)}"
            return f"{opening}{reasoning}</think>{text}", [("reasoning", reasoning), *items]
        case "open" if items[0][0] != "content":
            return f"{opening}{reasoning}\n{text}", [("reasoning", reasoning), *items]
        case "inside" if items[0][0] != "content" and has_text:
            return f"{opening}{reasoning}\n{text}</think>\n", [("reasoning", reasoning), *items]
    return text, items


def list_items(output, syntax):
    """Also check that the deltas add up to the items."""
    parser, deltas = output.parse_output(syntax)
    texts = ["".join(text for step in deltas for index, text in step if index == i) for i in range(len(parser.items))]
    assert texts == [item.get_text() for item in parser.items] and not parser.has_truncated_call
    has_calls = any(item.kind == "call" for item in parser.items)
    assert parser.convert_finish_reason(output.finish_reason) == ("tool_calls" if has_calls else "stop")
    return [
        (item.name, json.loads(text)) if item.kind == "call" else (item.kind, text.strip())
        for item, text in zip(parser.items, texts, strict=True)
    ]


def generate_items(model, text, **fields):
    request = model.parse_request(messages=MESSAGES, **fields)
    return list_items(model.generate(request, text), request.presentation.syntax)


def remove_special_tokens(model, items):
    for token in model.tokenizer.special_tokens.values():
        items = [(kind, value.replace(token, "").strip() if isinstance(value, str) else value) for kind, value in items]
    return items


def generate_unconstrained(model, request, text):
    sampling = msgspec.structs.replace(request.sampling, grammar="")
    return model.generate(msgspec.structs.replace(request, sampling=sampling), text)


@pytest.mark.parametrize("family", SYNTAXES)
@pytest.mark.parametrize("fields", [{}, {"tool_choice": "required"}, {"response_format": JSON_FORMAT}])
def test_grammar_changes_no_output_with_valid_calls(models, family, fields):
    model = models[family]
    for seed in range(40):
        text, items = draw_output(family, generator := random.Random(seed), has_text=not fields)
        start = generator.randrange(len(text))
        stop = text[start : start + generator.randint(1, 20)] + "\0"  # It withholds text, but never matches.
        request = model.parse_request(messages=MESSAGES, tools=TOOLS, stop=stop, **fields)
        output = model.generate(request, text)
        assert output.text == generate_unconstrained(model, request, text).text, seed
        assert list_items(output, request.presentation.syntax) == remove_special_tokens(model, items), (seed, text)


@pytest.mark.parametrize("family", SYNTAXES)
@pytest.mark.parametrize("fields", [{"tool_choice": "required"}, {"response_format": JSON_FORMAT}])
def test_answer_without_free_text_ends_where_the_model_begins_text(models, family, fields):
    for seed in range(10):
        text = format_calls(family, calls := draw_calls(generator := random.Random(seed)), generator)
        ending = generator.choice(["\n", "\n\n", " "]) + generator.choice(TEXTS[:3]) * 9 + "\n" + text
        assert generate_items(models[family], text + ending, tools=TOOLS, **fields) == calls, seed


@pytest.mark.parametrize("family", SYNTAXES)
def test_answer_without_parallel_calls_ends_where_the_second_call_begins(models, family):
    for seed in range(20):
        text, items = draw_output(family, random.Random(seed))
        indexes = [index for index, (_, value) in enumerate(items) if isinstance(value, dict)]
        expected = remove_special_tokens(models[family], items[: [*indexes, None][1]])
        assert generate_items(models[family], text, tools=TOOLS, parallel_tool_calls=False) == expected, (seed, text)


@pytest.mark.parametrize("family", SYNTAXES)
def test_every_parsed_call_is_valid_whatever_the_model_writes(models, family):
    model, marker = models[family], tiny_models.CALL_MARKERS.get(family, "")
    call = format_calls(family, [("get", {"town": 5})], random.Random(0))
    fragments = [call, call[:9], call[9:], marker, "\n", " ", "; ", "{", "]", "Hi", "<b>", *THINKING_TOKENS]
    fragments.append(min(model.tokenizer.special_tokens.values()))
    for seed in range(60):
        generator = random.Random(seed)
        fields = generator.choice([{}, {}, {"tool_choice": "required"}, {"response_format": JSON_FORMAT}])
        text = generator.choice(["", "<think>"]) + "".join(generator.choices(fragments, k=6))
        request = model.parse_request(messages=MESSAGES, tools=TOOLS, max_tokens=400, **fields)
        if (output := model.generate(request, text)).finish_reason == "stop":
            answer = [item for item in list_items(output, request.presentation.syntax) if item[0] != "reasoning"]
            assert all(value.keys() <= {"city"} for kind, value in answer if kind != "content"), (seed, text)
            assert answer or not fields, (seed, text)


@pytest.mark.parametrize("text", ["Let me check.", "Checking: ", "1 < 2 <<", "a\n<tool_call> b}", "<tool_call>", "波"])
@pytest.mark.parametrize("opening", ["", "<think>"])
def test_granite_call_may_follow_text_on_its_line(models, text, opening):
    """A history has its calls in this form, so the model repeats it."""
    call = '<tool_call>[{"name": "get", "arguments": {"city": "Lima"}}]'
    items = [("reasoning" if opening else "content", text.strip()), ("get", {"city": "Lima"})]
    assert generate_items(models["granite"], opening + text + call, tools=TOOLS) == items
    if not opening:
        assert generate_items(models["granite"], (text + call) * 2, tools=TOOLS) == items * 2
        assert generate_items(models["granite"], (text + call) * 2, tools=TOOLS, parallel_tool_calls=False) == [
            *items,
            items[0],
        ]
    request = models["granite"].parse_request(messages=MESSAGES, tools=TOOLS, max_tokens=200)
    assert "town" not in models["granite"].generate(request, opening + text + call.replace("city", "town")).text


STRING, INTEGER = {"type": "string"}, {"type": "integer"}
TEXT_VALUES = ["", "5", "null", "True", " a\n", "\n\n", '"a"', "[1]", "{a", "a\\n</param> 波😀", "</function>"]
TAGGED_VALUES = [
    (STRING, TEXT_VALUES, [5]),
    ({"$ref": "#/$defs/name"}, ["12", "é\n"], ["", "abc"]),
    ({**STRING, "pattern": r'^"\d+"$'}, ['"1"'], ["1"]),
    ({**STRING, "format": "date", "maxLength": 300}, ["2024-02-29"], ["2023-02-29"]),
    ({"enum": ["a b", "1", "", None, [1]]}, ["a b", "1", "", None, [1]], ["a", 1]),
    ({**INTEGER, "minimum": 3}, [3, 40], [2, "3"]),
    ({"type": ["number", "boolean"]}, [1.5, -2, 1e-07, True, False], [None, "a"]),
    ({"anyOf": [STRING, {"type": "null"}]}, [None, "5", "nul", "None of them", "[1]"], [5]),
    ({"type": ["string", "integer", "array"], "items": INTEGER}, [5, "5 a", "5\n", "1.5", [1], "a[1]"], [["a"]]),
    ({"type": "array", "items": STRING}, [[], ["a</parameter>", "\n"]], [[1], "[]"]),
    ({"type": "object", "required": ["a"]}, [{"a": {"b": [None]}}], [{}]),
    ({"description": "Any value"}, [5, None, True, [1], {"a": "b"}, "[a](b)", "{", "a"], []),
]


@pytest.mark.parametrize("family", tiny_models.TAGGED_FAMILIES)
@pytest.mark.parametrize(("schema", "valid_values", "invalid_values"), TAGGED_VALUES)
def test_tagged_value_is_kept_if_and_only_if_it_is_valid(models, family, schema, valid_values, invalid_values):
    definitions = {"$defs": {"name": {**STRING, "minLength": 1, "maxLength": 2}}}
    for parameters, keys in (
        ({"properties": {"a": schema, "a b": schema}, "required": ["a"]}, ["a b", "a"]),
        ({"allOf": [{"additionalProperties": schema}]}, ["other"]),
    ):
        parameters |= definitions
        tools = [{"type": "function", "name": "get", "parameters": parameters, "strict": True}]
        request = models[family].parse_request(messages=MESSAGES, tools=tools, tool_choice="required", max_tokens=200)
        for seed, value in enumerate(valid_values + invalid_values):
            arguments = dict.fromkeys(keys, value)
            output = models[family].generate(request, format_calls(family, [("get", arguments)], random.Random(seed)))
            items = list_items(output, request.presentation.syntax) if output.finish_reason == "stop" else []
            assert (json.dumps(items) == json.dumps([("get", arguments)])) == (seed < len(valid_values)), value
            for _, result in items:
                jsonschema.validate(result, parameters)


@pytest.mark.parametrize("family", tiny_models.TAGGED_FAMILIES)
def test_tagged_key_has_one_meaning_in_all_alternatives(models, family):
    parameters = {"anyOf": [{"properties": {"a": {"type": "array"}}}, {"required": ["b"]}]}
    tools = [{"type": "function", "name": "get", "parameters": parameters}]
    request = models[family].parse_request(messages=MESSAGES, tools=tools)
    output = models[family].generate(request, format_calls(family, [("get", {"a": "[x", "b": 1})], random.Random(0)))
    assert "[x" not in output.text


@pytest.mark.parametrize("family", tiny_models.TAGGED_FAMILIES)
def test_tagged_string_is_streamed_and_may_be_truncated(models, family):
    text = format_calls(family, [("get", {"city": "x" * 100})], random.Random(0))
    request = models[family].parse_request(messages=MESSAGES, tools=TOOLS, max_tokens=80)
    parser, deltas = models[family].generate(request, text).parse_output(request.presentation.syntax)
    assert parser.has_truncated_call and deltas[-2:] == [[(0, "x")], []]


@pytest.mark.parametrize("token", ["<b>", "<think>", "<|im_start|>"])
def test_call_may_follow_any_control_token(models, token):
    text = f'<think>Hm{token}{{"name": "get", "arguments": {{}}}}'
    assert generate_items(models["plain"], text, tools=TOOLS, tool_choice="required")[1:] == [("get", {})]


@pytest.mark.parametrize("family", SYNTAXES)
def test_reasoning_may_end_the_output_or_begin_in_the_prompt(models, family):
    assert generate_items(models[family], "<think>Hm", tools=TOOLS) == [("reasoning", "Hm")]
    text = "Hm\n" + format_calls(family, [("get", {})], random.Random(0))
    items = generate_items(models[family], text, tools=TOOLS, chat_template_kwargs={"open_reasoning": True})
    assert items == [("reasoning", "Hm"), ("get", {})]


@pytest.mark.parametrize(("opening", "is_open"), [("<think>", False), ("\n<think>", False), ("", True)])
@pytest.mark.parametrize(
    ("stop", "expected"), [("Q:", "Four.\nA"), ("\n\n", "Four.\nA Q: b"), ("\n", "Four."), (">\n\nF", "Four.\nA Q: b")]
)
def test_stop_string_applies_only_to_the_answer(models, opening, is_open, stop, expected):
    text, variables = f"{opening}Q: two\n\nand two</think>\n\nFour.\nA Q: b", {"open_reasoning": is_open}
    items = generate_items(models["qwen"], text, stop=stop, chat_template_kwargs=variables)
    assert items == [("reasoning", "Q: two\n\nand two"), ("content", expected)]


@pytest.mark.parametrize(("text", "expected"), [("\nA\n\nB", "\nA"), ("\n\nA", ""), ("\n\n", ""), ("\n", "\n")])
def test_stop_string_applies_from_the_start_if_the_model_does_not_reason(models, text, expected):
    assert models["qwen"].generate(models["qwen"].parse_request(messages=MESSAGES, stop="\n\n"), text).text == expected


@pytest.mark.parametrize(
    ("family", "text", "expected"),
    [
        ("plain", 'Hi\n{"name": "get", "arguments": 5}', [("content", 'Hi\n{"name": "get", "arguments": 5}')]),
        ("plain", '{"name": "get", "arguments": {}}\n{"name":"get","parameters":{}}', [("get", {})] * 2),
        ("plain", '<think>{"name": "get", "arguments": 5}</think>', [("reasoning", '{"name": "get", "arguments": 5}')]),
        ("qwen", 'Hi<tool_call>\n{"name": "get", "arguments": {}}\n</tool_call>', [("content", "Hi"), ("get", {})]),
    ],
)
def test_answer_that_an_earlier_release_stored_keeps_its_items(models, family, text, expected):
    request = models[family].parse_request(messages=MESSAGES, tools=TOOLS)
    fields = msgspec.to_builtins(request.presentation.syntax)
    names = [
        "reasoning_start",
        "reasoning_end",
        *(["call_start"] if family == "qwen" else ["call_headers", "call_names"]),
    ]
    syntax = msgspec.convert({name: fields[name] for name in names}, OutputSyntax)
    assert list_items(generate_unconstrained(models[family], request, text), syntax) == expected


@pytest.mark.parametrize("fields", [{}, {"tools": TOOLS}, {"response_format": JSON_FORMAT}])
@pytest.mark.parametrize("source", ["tokenizer_config.json", "config.json", "template"])
def test_answer_ends_at_the_end_token_of_any_file(tmp_path, source, fields):
    """`generation_config.json` names only `<|end|>`."""
    template = tiny_models.PLAIN_TEMPLATE.replace("<|im_end|>", "<|im_end|>" if source == "template" else "")
    eos_token = "<|im_end|>" if source == "tokenizer_config.json" else "<|end|>"
    model = tiny_models.TinyModel(tmp_path, "plain", ["<|end|>"], chat_template=template, eos_token=eos_token)
    (tmp_path / "generation_config.json").write_text(json.dumps({"eos_token_id": model.encoder.token_to_id("<|end|>")}))
    ordinary_id = model.encoder.token_to_id("{")
    token_ids = [model.eos_id] * (source == "config.json") + [ordinary_id]
    (tmp_path / "config.json").write_text(json.dumps({"eos_token_id": token_ids}))
    model.load_files()
    prompts = [{"messages": MESSAGES}] + [{"prompt": "Hello"}] * (source != "template" and "tools" not in fields)
    for prompt in prompts:
        output = model.generate(model.parse_request(**prompt, **fields), "{}<|im_end|>user")
        assert (output.text, output.finish_reason, model.eos_id in output.token_ids) == ("{}", "stop", False)
    if not fields:
        for option in ({"min_tokens": 4}, {"ignore_eos": True}):
            request = model.parse_request(messages=MESSAGES, max_tokens=4, **option)
            assert len(model.generate(request, "a").token_ids) == 4
