"""Every form of a history gives the prompt that the transformers library renders for its normal form."""

import importlib
import json
import random
import re

import pytest

from stagewire.api.conversation import read_conversation
from stagewire.api.errors import ApiError
from stagewire.api.fields import RequestFields
from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")

QUESTION = {"role": "user", "content": "Compare them."}
FUNCTIONS = [{"name": name, "description": "Look it up.", "parameters": {"type": "object"}} for name in ("f", "g")]
TOOLS = [{"type": "function", "function": function} for function in FUNCTIONS]
ARGUMENTS = [{}, {"city": "Zürich"}, {"text": 'a\n"b"', "counts": [1, 2.5], "options": {"is_on": True}}]
NATIVE_FAMILIES = [family for family in tiny_models.FAMILIES if family not in ("plain", "granite")]


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return {family: tiny_models.TinyModel(tmp_path_factory.mktemp(family), family) for family in tiny_models.FAMILIES}


def draw_normal_form(generator, max_call_count=3):
    """Return messages for `apply_chat_template`. Each turn may reuse the ids of the others."""
    messages = []
    for _ in range(generator.randint(1, 2)):
        messages.append({"role": "user", "content": f"Question {len(messages)}"})
        for _ in range(generator.randint(0, 2)):
            call_ids = [f"call{index:05}" for index in generator.sample(range(3), generator.randint(1, max_call_count))]
            functions = ({"name": generator.choice("fg"), "arguments": generator.choice(ARGUMENTS)} for _ in call_ids)
            calls = [{"id": call_id, "type": "function", "function": next(functions)} for call_id in call_ids]
            turn = {"role": "assistant", "content": generator.choice(["", "Sure."]), "tool_calls": calls}
            messages.append(turn | generator.choice([{}, {"reasoning_content": "Hm"}]))
            for call_id in call_ids:
                messages.append({"role": "tool", "tool_call_id": call_id, "content": f"Result {len(messages)}"})
        messages.append({"role": "assistant", "content": f"Answer {len(messages)}"})
    return messages[:-1]


def spell_function(function, generator):
    value = function["arguments"]
    texts = [json.dumps(value), json.dumps(value, indent=2), f" {json.dumps(value, separators=(',', ':'))}\n"]
    return function | {"arguments": generator.choice(texts + ([] if value else ["", " ", "null"]))}


def list_turns(messages):
    """Return each message that is no result, with the results that follow it."""
    turns = []
    for message in messages:
        turns.append((message, [])) if message["role"] != "tool" else turns[-1][1].append(message)
    return turns


def spell_chat_messages(messages, generator):
    items = []
    for message, results in list_turns(messages):
        if calls := message.get("tool_calls"):
            calls = [call | {"function": spell_function(call["function"], generator)} for call in calls]
            message = message | {"tool_calls": calls, "content": message["content"] or generator.choice([None, "", []])}
        items += [message, *generator.sample(results, len(results))]
    return items


def spell_response_items(messages, generator):
    items = []
    for message, results in list_turns(messages):
        turn = [
            {"type": "function_call", "call_id": call["id"], **spell_function(call["function"], generator)}
            for call in message.get("tool_calls", ())
        ]
        others = [{"type": "reasoning", "id": "rs_1", "summary": [], "encrypted_content": "x"}] * generator.randint(
            0, 1
        )
        if text := message.get("reasoning_content"):
            others.append({"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": text}]})
        if text := message["content"]:
            parts = [{"type": "input_text" if message["role"] == "user" else "output_text", "text": text}]
            others.append({"role": message["role"]} | generator.choice([{"content": text}, {"content": parts}]))
        for item in others:
            turn.insert(generator.randint(0, len(turn)), item)
        outputs = [
            {"type": "function_call_output", "call_id": result["tool_call_id"], "output": result["content"]}
            for result in results
        ]
        items += [*turn, *generator.sample(outputs, len(outputs))]
    return items


def load_library_tokenizer(model):
    return importlib.import_module("transformers").PreTrainedTokenizerFast.from_pretrained(model.directory)


def render_normal_form(library, messages, tools=TOOLS):
    template = library.chat_template.replace("strftime_now('%Y-%m-%d %H')", "'1970-01-01 00'")  # `created_at` is 0.
    return library.apply_chat_template(messages, tools, chat_template=template, add_generation_prompt=True)["input_ids"]


def list_prompts(model, messages, generator):
    bodies = (
        {"messages": spell_chat_messages(messages, generator)},
        {"input": spell_response_items(messages, generator)},
    )
    return [model.parse_request(0, tools=TOOLS, **body).prompt_ids for body in bodies]


@pytest.mark.parametrize("family", NATIVE_FAMILIES)
def test_any_form_of_a_history_gives_the_prompt_of_transformers(models, family):
    library = load_library_tokenizer(models[family])
    for seed in range(100):
        messages = draw_normal_form(generator := random.Random(seed))
        assert list_prompts(models[family], messages, generator) == [render_normal_form(library, messages)] * 2, seed


def test_any_form_of_a_history_gives_the_generic_format_of_its_normal_form(models):
    model, library = models["plain"], load_library_tokenizer(models["plain"])
    instructions = model.decode_prompt(messages=[QUESTION], tools=TOOLS).split("<|im_end|>")[0].partition("\n")[2]
    for seed in range(100):
        messages = draw_normal_form(generator := random.Random(seed))
        inlined = [{"role": "system", "content": instructions}]
        for message, results in list_turns(messages):
            functions = [call["function"] for call in message.get("tool_calls", ())]
            lines = [message["content"], *(json.dumps(function, ensure_ascii=False) for function in functions)]
            inlined.append({"role": message["role"], "content": "\n".join(filter(None, lines))})
            if lines := [f"Result of {a['name']}: {b['content']}" for a, b in zip(functions, results, strict=True)]:
                lines.append("Answer the user in plain text, unless you still lack information.")
                inlined.append({"role": "user", "content": "\n".join(lines)})
        assert list_prompts(model, messages, generator) == [render_normal_form(library, inlined, None)] * 2, seed


@pytest.mark.parametrize("result_role", ["tool", "tool_response"])
def test_calls_are_content_for_a_granite_template(tmp_path, result_role):
    roles = f"in messages if m.role in ['user', 'assistant', '{result_role}']"
    model = tiny_models.TinyModel(
        tmp_path, "granite", chat_template=tiny_models.GRANITE_TEMPLATE.replace("in messages", roles)
    )
    library = load_library_tokenizer(model)
    for seed in range(50):
        messages, inlined = draw_normal_form(generator := random.Random(seed)), []
        for message in messages:
            functions = [call["function"] for call in message.get("tool_calls", ())]
            calls = f"<tool_call>{json.dumps(functions, ensure_ascii=False)}" if functions else ""
            inlined.append(
                {"role": message["role"].replace("tool", result_role), "content": message["content"] + calls}
            )
        assert list_prompts(model, messages, generator) == [render_normal_form(library, inlined)] * 2, seed


def test_prompt_of_granite_equals_that_of_transformers():
    name = "ibm-granite/granite-3.1-1b-a400m-instruct"
    tokenizer = create_backend(ModelConfig(backend="transformers", name=name)).load_tokenizer()
    library = importlib.import_module("transformers").PreTrainedTokenizerFast.from_pretrained(name)
    opening = [{"role": "system", "content": "Be brief."}, QUESTION]  # The default system message has the date.
    fields = RequestFields(
        json.dumps({"messages": [*opening, create_calls("a"), create_result("a")], "tools": TOOLS}).encode()
    )
    prompt = tokenizer.encode_conversation(read_conversation(fields, "messages", 0))
    call = {"role": "assistant", "content": '<tool_call>[{"name": "f", "arguments": {}}]'}
    assert prompt.token_ids == render_normal_form(library, [*opening, call, create_result("a")])
    assert prompt.syntax.call_start.token_id == library.convert_tokens_to_ids("<|tool_call|>")


@pytest.mark.parametrize(
    "template",
    [
        tiny_models.QWEN_TEMPLATE.replace("c.function | tojson", "c.function.name + '()'"),
        tiny_models.QWEN_TEMPLATE.replace("c.function | tojson", "c.function.arguments"),  # It raises an error.
        tiny_models.GLM_TEMPLATE,  # The tokenizer lacks its control tokens.
    ],
)
def test_tools_are_refused_if_the_template_has_an_unknown_syntax(tmp_path, template):
    model = tiny_models.TinyModel(tmp_path, "qwen", chat_template=template)
    for name, value in {"tools": TOOLS, "messages": [create_calls("a"), create_result("a")]}.items():
        with pytest.raises(ApiError, match="syntax that this server does not know") as raised:
            model.parse_request(**{"messages": [QUESTION], name: value})
        assert (raised.value.status, raised.value.parameter) == (400, name)
    assert model.parse_request(messages=[QUESTION], tools=TOOLS, tool_choice="none").prompt_ids


def create_calls(*call_ids, arguments="{}"):
    calls = [{"id": call_id, "function": {"name": "f", "arguments": arguments}} for call_id in call_ids]
    return {"role": "assistant", "tool_calls": calls}


def create_result(call_id):
    return {"role": "tool", "tool_call_id": call_id, "content": f"Result {call_id}"}


def create_call_item(call_id):
    return {"type": "function_call", "call_id": call_id, "name": "f", "arguments": "{}"}


def create_output_item(call_id):
    return {"type": "function_call_output", "call_id": call_id, "output": f"Result {call_id}"}


@pytest.mark.parametrize(
    ("name", "items", "index"),
    [
        ("messages", [create_result("a")], 1),
        ("messages", [create_calls("a"), create_result("b")], 2),
        ("messages", [create_calls("a"), create_result("a"), create_result("a")], 3),
        ("messages", [create_calls("a", "b"), create_result("b"), QUESTION], 1),
        ("messages", [create_calls("a")], 1),
        ("messages", [create_calls("a", "a"), create_result("a"), create_result("a")], 1),
        ("messages", [create_calls("a"), QUESTION, create_result("a")], 3),
        ("messages", [create_calls("a"), create_result("a"), create_calls("b"), create_result("a")], 4),
        ("input", [create_output_item("a"), create_call_item("a")], 1),
        ("input", [create_call_item("a"), create_call_item("b"), create_output_item("a")], 2),
    ],
)
def test_call_without_exactly_one_result_is_refused_with_its_item(models, name, items, index):
    with pytest.raises(ApiError, match=rf"`{name}\[{index}\]`") as raised:
        models["qwen"].parse_request(**{name: [QUESTION, *items]}, tools=TOOLS)
    assert (raised.value.status, raised.value.parameter) == (400, name)


def test_output_of_a_response_may_follow_later_items(models):
    calls, outputs = (list(map(create_item, "abc")) for create_item in (create_call_item, create_output_item))
    items = [*calls[:2], outputs[1], calls[2], QUESTION, outputs[2], outputs[0]]
    messages = [create_calls("a", "b"), *map(create_result, "ab"), create_calls("c"), create_result("c"), QUESTION]
    assert models["qwen"].decode_prompt(input=items) == models["qwen"].decode_prompt(messages=messages)


def test_deprecated_function_call_is_a_call(models):
    call = {"role": "assistant", "function_call": {"name": "f", "arguments": "{}"}}
    prompt = models["qwen"].decode_prompt(messages=[call, {"role": "function", "name": "f", "content": "Result a"}])
    assert prompt == models["qwen"].decode_prompt(messages=[create_calls("a"), create_result("a")])


@pytest.mark.parametrize("family", ["plain", "qwen"])
@pytest.mark.parametrize(("arguments", "expected"), [('{"a": "b', r'"{\"a\": \"b"'), ("[1,2]", "[1, 2]")])
def test_arguments_that_are_no_object_stay_one_json_value(models, family, arguments, expected):
    messages = [QUESTION, create_calls("a", arguments=arguments), create_result("a")]
    assert f'{{"name": "f", "arguments": {expected}}}' in models[family].decode_prompt(messages=messages)


@pytest.mark.parametrize("family", tiny_models.TAGGED_FAMILIES)
def test_arguments_that_are_no_object_get_one_tag(models, family):
    messages = [QUESTION, create_calls("a", arguments='{"a": "b'), create_result("a")]
    assert re.search(r'[=>]arguments\W.*\n.*\{"a": "b', models[family].decode_prompt(messages=messages))


def test_parallel_calls_become_turns_if_the_template_writes_only_one(tmp_path):
    check = "{%- if m.tool_calls | length > 1 %}{{ raise_exception('one call') }}{% endif %}"
    template = tiny_models.LLAMA_TEMPLATE.replace("{%- for c in", check + "{%- for c in")
    model = tiny_models.TinyModel(tmp_path, "llama", chat_template=template)
    parallel = [QUESTION, create_calls("a", "b"), create_result("b"), create_result("a")]
    sequential = [QUESTION, create_calls("a"), create_result("a"), create_calls("b"), create_result("b")]
    assert model.decode_prompt(messages=parallel) == model.decode_prompt(messages=sequential)


def test_reasoning_in_the_content_is_extracted_as_the_template_does_it(tmp_path):
    template = r"""{%- for m in messages %}{% set parts = m.content.split('</think>') %}
      {%- if loop.last and parts | length > 1 %}{{ '<think>' + parts[0].split('<think>')[-1].strip() + '</think>' }}
      {%- elif loop.last and m.reasoning_content %}{{ '<think>' + m.reasoning_content + '</think>' }}{% endif %}
      {{- parts[-1].lstrip('\n') + eos_token }}{% endfor %}"""
    model = tiny_models.TinyModel(tmp_path, "qwen", chat_template=template)
    messages = [QUESTION, {"role": "assistant", "content": "<think>\nHm\n</think>\n\nYes"}] * 2
    expected = render_normal_form(load_library_tokenizer(model), messages, None)
    assert model.parse_request(messages=messages).prompt_ids == expected


def test_context_of_the_current_turn_omits_earlier_reasoning(models):
    first, second = ({"role": "assistant", "content": "Yes", "reasoning": text} for text in ("First", "Second"))
    prompt = models["qwen"].decode_prompt(input=[first, QUESTION, second], reasoning={"context": "current_turn"})
    assert "First" not in prompt and "Second" in prompt
