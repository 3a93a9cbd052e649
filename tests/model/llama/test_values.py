"""A value that the schema allows reaches the client unchanged, in every call format and in any tokenization.

The jsonschema library decides which values are valid.
"""

import datetime
import json
import random
import re
import uuid
from typing import Annotated, Any, Literal

import jsonschema
import numpy as np
import pytest

from stagewire.api.errors import ApiError
from stagewire.model.chat import OutputSyntax
from stagewire.model.interface import SamplingState
from stagewire.model.output_text import OutputText
from stagewire.model.reference import ReferenceOutput
from tests.support.known_bugs import KnownBugError, expect_symptom

tiny_models = pytest.importorskip("tests.support.tiny_models")
pydantic = pytest.importorskip("pydantic")
Field = pydantic.Field

from tests.model.llama.test_answers import MESSAGES, REASONING_TEMPLATE, THINKING_TOKENS, list_items  # noqa: E402


class Address(pydantic.BaseModel):
    city: str
    floor: Annotated[int, Field(ge=0, le=9)] | None = None


class Tree(pydantic.BaseModel):
    children: list["Tree"]


PYDANTIC_TYPES = [
    *(str, int, float, bool, Any, list[str], dict[str, Any], Address, Tree, list[Address], tuple[int, str]),
    *(str | None, str | int, str | float | bool, str | list[str], str | list[int] | None, str | dict[str, int]),
    *(str | Address, str | list[Address], str | list[Literal["a", "b"]], Literal["a", "</think>", "10", 2023, 2024]),
    *(Annotated[int, Field(ge=1900, le=2100)], Annotated[int, Field(le=9999)], Annotated[float, Field(gt=0, le=1)]),
    *(Annotated[str, Field(max_length=9)] | Annotated[int, Field(ge=1, le=5)], Annotated[str, Field(max_length=300)]),
    *(Annotated[str, Field(pattern="^[^0-9]+$")], str | Annotated[int, Field(multiple_of=5)]),
]
STRING, SAFE_INTEGER = {"type": "string"}, {"type": "integer", "minimum": 1 - 2**53, "maximum": 2**53 - 1}
ZOD_SCHEMAS = [
    SAFE_INTEGER,
    {"anyOf": [{**STRING, "minLength": 1}, {"type": "array", "items": STRING, "minItems": 1}]},
    {"anyOf": [STRING, {**SAFE_INTEGER, "minimum": 1, "maximum": 5}, {"type": "null"}]},
    {"anyOf": [{**STRING, "maxLength": 13}, {"type": "array", "items": STRING, "maxItems": 3}]},
    {"anyOf": [{**STRING, "pattern": "^[^a]"}, {"type": "array", "items": SAFE_INTEGER}]},
    {"type": ["string", "number"]},
    {"anyOf": [{"type": "number", "const": 2023}, {"type": "number", "const": 2024}, {**STRING, "const": "a"}]},
    {"anyOf": [STRING, {"type": "object", "propertyNames": STRING, "additionalProperties": {"type": "boolean"}}]},
    {"anyOf": [{"not": {}}, {"type": "array", "items": SAFE_INTEGER}]},
]
TEXTS = [
    *("", "a", "Lima", "10", "3", "2024", "-1.5", "null", "true", " a\n", '"a"', "a\\", "波 é😀", "line\r\n\tline"),
    *("[0-9]+ errors", "{name} hi", "[1]", '["a"]', '["c"]', "[]", "[", '["a', '{"a": 1}', '{"city": "a"}', "[a](b)"),
    *("text.split('</think>')", "<think>", "</think>", "<tool_call>x</tool_call>", "<arg_key>a</arg_key><arg_value>"),
    *('<tool_call>\n{"name": "get", "arguments": {}}', "<b>5</b>", "</function>", '"}}\n'),
]
VALUES = [
    *(*TEXTS, None, True, False, 0, 3, 10, -7, 100, 1900, 2023, 2024, 2100, 9999, 0.5, -2.25, 1e-07, 2e20),
    *([], [1, 2], [1, "a"], ["a", "b"], ["</think>", "[", "<tool_call>"], [{"city": "<think>", "floor": None}]),
    *({}, {"a": 1}, {"a": True}, {"</think>": ["</tool_call>"]}, {"city": "Lima", "floor": 9}),
    {"children": [{"children": []}]},
]
STRING_OR_DATES = {"type": ["string", "array"], "items": {**STRING, "format": "date"}}
ZOD_CLOCK = r"(?:[01]\d|2[0-3]):[0-5]\d(?::[0-5]\d(?:\.\d+)?)?"
ZOD_TIME = {**STRING, "format": "time", "pattern": f"^{ZOD_CLOCK}$"}
ZOD_LOCAL_DATE_TIME = {**STRING, "format": "date-time", "pattern": rf"^\d{{4}}-\d\d-\d\dT(?:{ZOD_CLOCK}(?:Z|))$"}


def describe_type(annotation):
    return pydantic.create_model("Arguments", a=(annotation, ...)).model_json_schema()


def describe_property(schema):
    return {"type": "object", "properties": {"a": schema}, "required": ["a"], "additionalProperties": False}


# The validator does not assert a `format`, and computes a remainder in binary, so these have values of their own.
SCHEMA_VALUES = [
    *((describe_type(annotation), VALUES) for annotation in PYDANTIC_TYPES),
    *((describe_property(schema), VALUES) for schema in ZOD_SCHEMAS),
    (describe_type(datetime.date | None), ["2024-02-29", None]),
    (describe_type(str | list[datetime.date]), ["[0-9]+ errors", "[a](b)", "[", ["2024-02-29"], [], "2024"]),
    (describe_type(list[datetime.datetime]), [["2024-02-29T23:59:59Z", "2024-01-01T00:00:00.5+01:00"]]),
    (describe_type(uuid.UUID | int), ["12345678-1234-4234-8234-123456789012", 12345678]),
    (describe_type(Annotated[float, Field(multiple_of=0.25)]), [0.75, 1.2345e20, -3]),
    (describe_property({"anyOf": [ZOD_TIME, {"type": "null"}]}), ["14:30", "14:30:59.5", None]),
    (describe_property(ZOD_LOCAL_DATE_TIME), ["2024-02-29T14:30", "2024-02-29T14:30:00", "2024-02-29T14:30:00Z"]),
]


def spell_json(value, generator):
    return json.dumps(value, ensure_ascii=generator.random() < 0.2, separators=generator.choice([None, (",", ":")]))


def spell_call(family, arguments, generator):
    if family in tiny_models.TAGGED_FAMILIES:
        text = value if isinstance(value := arguments["a"], str) else spell_json(value, generator)
        if family == "glm":
            return f"<tool_call>get\n<arg_key>a</arg_key>\n<arg_value>{text}</arg_value>\n</tool_call>"
        return f"<tool_call>\n<function=get>\n<parameter=a>\n{text}\n</parameter>\n</function>\n</tool_call>"
    key = "parameters" if family == "llama" else "arguments"
    call = f'{{"name": "get", "{key}": {spell_json(arguments, generator)}}}'
    if family in ("mistral", "granite"):
        return f"{tiny_models.CALL_MARKERS[family]}[{call}]"
    return f"<tool_call>\n{call}\n</tool_call>" if family == "qwen" else call


def read_tagged_value(value, validator):
    """A text is a string unless it is valid as another type."""
    try:
        other = json.loads(value) if isinstance(value, str) else value
    except ValueError:
        return value
    return other if not isinstance(other, str) and validator.is_valid({"a": other}) else value


def draw_case(family, schema, value, generator):
    """Return the request's fields, the model's text, and the last item that the client must get."""
    tools, arguments = [{"type": "function", "name": "get", "parameters": schema}], {"a": value}
    answer_format = {"response_format": {"type": "json_schema", "schema": schema}}
    ending = generator.choice(["", "\n", "\n\n", " \n"])
    if generator.random() < 0.25:
        text = generator.choice(["", "<think>Hm</think>\n\n"]) + spell_json(arguments, generator) + ending
        return answer_format | generator.choice([{}, {"tools": tools}]), text, ("content", arguments)
    text = generator.choice(["", "", "<think>Hm</think>\n\n", "<think>Hm\n"]) + spell_call(family, arguments, generator)
    if family in tiny_models.TAGGED_FAMILIES:
        arguments = {"a": read_tagged_value(value, jsonschema.Draft202012Validator(schema))}
    named_choice = {"tool_choice": {"type": "function", "name": "get"}}
    choices = [{}, {"tool_choice": "required"}, named_choice, {"parallel_tool_calls": False}, answer_format]
    return {"tools": tools} | generator.choice(choices), text + ending, ("get", arguments)


def split_text(text, control_tokens, generator):
    """Return the texts of random tokens. A control token is spelled out only where it is no markup."""
    pieces = []
    for index, part in enumerate(re.split(f"({'|'.join(map(re.escape, control_tokens))})", text)):
        while part:
            length = len(part) if index % 2 else generator.choice([1, 2, 3, 5, 8])
            if not index % 2 and (re.fullmatch(r"<.+>|\[.+\]", part[:length]) or not part[:length].isascii()):
                length = 1
            pieces.append(part[:length])
            part = part[length:]
    return pieces


def list_control_tokens(family):
    _, special_tokens, added_tokens = tiny_models.FAMILIES[family]
    return [*special_tokens, *added_tokens, *THINKING_TOKENS, "<b>"]


def create_model(directory, family, pieces):
    """Each of `pieces` with several characters is one token."""
    template = tiny_models.FAMILIES[family][0]
    template += REASONING_TEMPLATE * ("open_reasoning" not in template)
    tokens = sorted({piece for piece in pieces if len(piece) > 1} - set(list_control_tokens(family)))
    return tiny_models.TinyModel(directory, family, [*THINKING_TOKENS, "<b>", *tokens], chat_template=template)


def encode_piece(model, piece):
    if (token_id := model.encoder.token_to_id(piece)) is not None and piece.isascii():
        return [token_id]
    if (byte_ids := [model.encoder.token_to_id(f"<0x{byte:02X}>") for byte in piece.encode()])[0] is not None:
        return byte_ids
    return model.encoder.encode(piece, add_special_tokens=False).ids


def is_last_token_forced(model, state):
    """Return whether the mask allowed no other token."""
    logits = np.zeros(model.encoder.get_vocab_size(), np.float32)
    logits[state.token_ids[-1]] = -50
    earlier_state = SamplingState(state.sampling, state.token_ids[:-1], state.prompt_count)
    return model.sampler.sample_token(earlier_state, logits).token_id == state.token_ids[-1]


def generate_value(model, fields, pieces, is_recovering=False):
    """Return the last item, or the text so far once the mask excludes more of `pieces` than a line break.

    Where the grammar has only one text, it may force that text's ordinary tokens.
    """
    request = model.parse_request(messages=MESSAGES, max_tokens=512, temperature=0, **fields)
    state = SamplingState(request.sampling, list(request.prompt_ids), len(request.prompt_ids))
    output = OutputText(model.tokenizer.create_detokenizer(), request.sampling)
    pending_ids = [*(token_id for piece in pieces for token_id in encode_piece(model, piece)), model.eos_id]
    while True:
        logits = np.zeros(model.encoder.get_vocab_size(), np.float32)
        logits[preferred_id := pending_ids.pop(0)] = 50
        state.backend_state = None if is_recovering else state.backend_state
        if (token_id := model.sampler.sample_token(state, logits).token_id) is None:
            break
        state.token_ids.append(token_id)
        output.append_token(token_id)
        if token_id != preferred_id:
            decode_tokens = model.sampler._tokenizer.decode_str
            token_text, preferred_text = decode_tokens([token_id]), decode_tokens([preferred_id])
            line, line_break, _ = preferred_text.partition("\n")
            if is_last_token_forced(model, state):
                while len(preferred_text) < len(token_text) and pending_ids[1:]:
                    preferred_text += decode_tokens([pending_ids.pop(0)])
            else:
                preferred_text = line if line_break else ""
            if not (token_text and preferred_text.startswith(token_text)):
                return "masked", "".join(output.texts[:-1])
            rest = preferred_text.removeprefix(token_text)
            pending_ids[:0] = [token_id for character in rest for token_id in encode_piece(model, character)]
    positions = output.withheld_counts, output.omitted_indexes
    text = "".join(output.texts) + output.get_held_text()
    result = ReferenceOutput(state.token_ids[state.prompt_count :], output.texts, text, "stop", [], *positions)
    kind, value = list_items(result, request.presentation.syntax or OutputSyntax())[-1]
    return kind, json.loads(value) if kind == "content" else value


def list_changed_values(directory, family, seed, value_count):
    generator, cases = random.Random(f"{family} {seed}"), []
    for schema, values in SCHEMA_VALUES:
        validator = jsonschema.Draft202012Validator(schema)
        valid_values = [value for value in values if validator.is_valid({"a": value})]
        assert valid_values, schema
        for value in generator.sample(valid_values, min(value_count, len(valid_values))):
            fields, text, expected = draw_case(family, schema, value, generator)
            cases.append((fields, split_text(text, list_control_tokens(family), generator), expected))
    model = create_model(directory, family, [piece for _, pieces, _ in cases for piece in pieces])
    results = [(generate_value(model, fields, pieces), expected, fields, pieces) for fields, pieces, expected in cases]
    return [result for result in results if json.dumps(result[0]) != json.dumps(result[1])]


@pytest.mark.extended
@pytest.mark.parametrize("family", tiny_models.FAMILIES)
def test_valid_value_reaches_the_client_in_any_tokenization(tmp_path, family):
    value_count = 12 if family in tiny_models.TAGGED_FAMILIES else 4
    assert list_changed_values(tmp_path, family, 0, value_count) == []


def check_random_calls(directory, family, seeds):
    model = create_model(directory, family, [])
    fragments = [*TEXTS, *list_control_tokens(family), "</parameter>", "\n</parameter>", "</function>", '"', "]", "}"]
    for seed in seeds:
        generator = random.Random(seed)
        schema, values = generator.choice(SCHEMA_VALUES)
        fields, text, _ = draw_case(family, schema, generator.choice(values), generator)
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(len(text) // 3, len(text))
            text = text[:index] + generator.choice(fragments) + text[index + generator.randint(0, 2) :]
        request = model.parse_request(messages=MESSAGES, max_tokens=400, seed=seed, **fields)
        try:
            output = model.generate(request, text)
        except RuntimeError as error:
            assert "`multipleOf`" in str(error)
            continue
        if output.finish_reason == "stop":
            for kind, value in list_items(output, request.presentation.syntax or OutputSyntax()):
                if kind == "get" or (kind == "content" and "response_format" in fields):
                    jsonschema.validate(value if kind == "get" else json.loads(value), schema)


@pytest.mark.extended
@pytest.mark.parametrize("family", tiny_models.FAMILIES)
def test_value_is_valid_wherever_the_model_writes_markup(tmp_path, family):
    check_random_calls(tmp_path, family, range(60))


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    pieces = ['"}}\n', '"}};', '"}\n', '",\n', '",']
    return {family: create_model(tmp_path_factory.mktemp(family), family, pieces) for family in ("glm", "plain")}


def generate_argument(model, schema, text, **options):
    call = f"<tool_call>get<arg_key>a</arg_key><arg_value>{text}</arg_value></tool_call>"
    pieces = re.findall(r"</?\w+>|.", call)
    tools = [{"type": "function", "name": "get", "parameters": describe_property(schema)}]
    return generate_value(model, {"tools": tools}, pieces, **options)


@pytest.mark.parametrize(
    ("schema", "text", "expected"),
    [
        ({"type": "integer", "minimum": 1900, "maximum": 2100}, "2024", 2024),
        (ZOD_SCHEMAS[1], "[0-9]+ errors", "[0-9]+ errors"),
        (ZOD_SCHEMAS[1], "[1]", "[1]"),
        (ZOD_SCHEMAS[1], '["1"]', ["1"]),
        (ZOD_SCHEMAS[2], "10", "10"),
        (ZOD_SCHEMAS[2], "5", 5),
        ({"type": ["string", "array"], "items": STRING, "maxLength": 6}, "[0-9]+", "[0-9]+"),
        (STRING_OR_DATES, "[0-9]", "[0-9]"),
        (STRING_OR_DATES, '["2024-02-29"]', ["2024-02-29"]),
        (STRING, "a</think></tool_call><arg_key>", "a</think></tool_call><arg_key>"),
        (ZOD_TIME, "14:30", "14:30"),
    ],
)
def test_tagged_value_is_kept_also_by_a_rebuilt_matcher(models, schema, text, expected):
    assert generate_argument(models["glm"], schema, text, is_recovering=True) == ("get", {"a": expected})


@pytest.mark.parametrize(
    ("fields", "pieces", "kind"),
    [
        ({"response_format": {"type": "json_object"}}, [*'{"a": "x', '"}\n'], "content"),
        ({"response_format": {"type": "json_object"}}, [*'{"a": "', '",\n', *'"a": "x"}'], "content"),
        (
            {"tools": [{"type": "function", "name": "get", "parameters": describe_property(STRING)}]}
            | {"tool_choice": {"type": "function", "name": "get"}},
            [*'{"name": "get", "arguments": {"a": "x', '"}}\n'],
            "get",
        ),
    ],
)
def test_token_that_closes_a_string_may_have_a_line_break(models, fields, pieces, kind):
    assert generate_value(models["plain"], fields, pieces) == (kind, {"a": "x"})


def test_named_call_ends_with_the_token_that_closes_it(models):
    tools = [{"type": "function", "name": "get", "parameters": describe_property(STRING)}]
    request = models["plain"].parse_request(input="Hi", tools=tools, tool_choice={"type": "function", "name": "get"})
    call = '{"name": "get", "arguments": {"a": "x"}};'
    assert models["plain"].generate(request, f"{call} \n").text == call


@pytest.mark.parametrize("is_strict", [False, True])
def test_schema_without_a_value_is_refused_and_not_dropped(models, is_strict):
    parameters = describe_property({"type": "integer", "minimum": 2, "maximum": 1})
    tools = [{"type": "function", "name": "get", "parameters": parameters, "strict": is_strict}]
    with pytest.raises(ApiError, match=r"'get': no output satisfies it.*'a'"):
        models["plain"].parse_request(messages=MESSAGES, tools=tools)


def test_pattern_overrides_only_a_format_that_contradicts_it(models):
    schema = {"anyOf": [{**STRING, "format": "date", "pattern": r"^\d\d/\d\d$"}, {"type": "null"}]}
    assert generate_argument(models["glm"], schema, "12/31") == ("get", {"a": "12/31"})
    with pytest.raises(ApiError, match="`format` 'date' contradicts"):
        response_format = {"type": "json_schema", "schema": schema, "strict": True}
        models["glm"].parse_request(messages=MESSAGES, response_format=response_format)
    schema = {**STRING, "format": "date-time", "pattern": "^2024-.*$"}
    assert generate_argument(models["glm"], schema, "2024-01-01T10:00:00")[0] == "masked"
    assert generate_argument(models["glm"], ZOD_LOCAL_DATE_TIME, "2023-02-29T10:00")[0] == "masked"


def test_stored_syntax_has_no_text_of_an_enum(models):
    parameters = describe_type(str | list[Literal["secret", "other"]])
    tools = [{"type": "function", "name": "get", "parameters": parameters}]
    assert "secret" not in repr(models["glm"].parse_request(messages=MESSAGES, tools=tools).presentation)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="an integer has no point, so 1.5e3 becomes 1")
def test_integer_may_have_a_point_before_its_exponent(models):
    with expect_symptom():
        assert generate_argument(models["glm"], {"type": "integer"}, "1.5e3") == ("get", {"a": 1500})


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"type": ["string", "object"], "maxLength": 20}, "{name} hi"),
        (STRING_OR_DATES, "[1]"),
    ],
)
def test_string_may_begin_like_any_container(models, schema, text):
    assert generate_argument(models["glm"], schema, text) == ("get", {"a": text})


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the lexer follows a string or a container, not both")
@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"type": ["string", "object"], "maxLength": 20}, '{"name"} hi'),
        ({"type": ["string", "array"], "items": {**STRING, "pattern": "^a"}}, "[1]"),
    ],
)
def test_string_may_continue_like_any_container(models, schema, text):
    with expect_symptom():
        assert generate_argument(models["glm"], schema, text) == ("get", {"a": text})


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a string that may begin with a brace is too expensive")
def test_long_bounded_string_may_also_be_an_object(tmp_path):
    model, schema = create_model(tmp_path, "qwen_coder", []), {"type": ["string", "object"], "maxLength": 400}
    call = "<tool_call>\n<function=get>\n<parameter=a>\ntext\n</parameter>\n</function>\n</tool_call>"
    tools = [{"type": "function", "name": "get", "parameters": describe_property(schema)}]
    with expect_symptom(Exception, "too expensive"):
        assert generate_value(model, {"tools": tools}, re.findall(r"</?tool_call>|[\s\S]", call)) == (
            "get",
            {"a": "text"},
        )
