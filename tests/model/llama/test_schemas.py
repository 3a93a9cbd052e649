"""The grammar of a schema accepts the values that the schema allows, in any spelling, and no others."""

import json
import random
import re
from decimal import Decimal
from fractions import Fraction
from types import SimpleNamespace

import jsonschema
import numpy as np
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from stagewire.api.errors import ApiError
from stagewire.model.interface import SamplingParams, SamplingState
from tests.support.known_bugs import KnownBugError, expect_symptom

tiny_models = pytest.importorskip("tests.support.tiny_models")
create_matcher = pytest.importorskip("stagewire.model.llama.matcher").create_matcher

STRING, INTEGER = {"type": "string"}, {"type": "integer"}
WEATHER = {"type": "object", "properties": {"unit": STRING, "city": STRING}, "required": ["city"]}
OPEN_WEATHER = {**WEATHER, "additionalProperties": True}
EMPTY_REFERENCE = {"$ref": "#/$defs/empty"}
EMPTY_RECURSION = {"type": "array", "items": EMPTY_REFERENCE, "minItems": 1, "maxItems": 0}
WORDS = r"^(\S+\s+){0,99}\S+$"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return tiny_models.TinyModel(tmp_path_factory.mktemp("plain"), "plain")


def parse_schema(model, schema, **fields):
    response_format = {"type": "json_schema", "schema": schema, "strict": True}
    return model.parse_request(prompt="Hi", response_format=response_format, **fields)


def generate_unless_scaled(model, request, text="", **options):
    """Return None if the request fails because a number is no multiple."""
    try:
        return model.generate(request, text, **options)
    except RuntimeError as error:
        assert "`multipleOf`" in str(error) and request.sampling.scaling_token_id is not None
        return None


def is_copied(model, request, text):
    """Return whether a model that prefers `text` writes it."""
    output = generate_unless_scaled(model, request, text, max_tokens=len(text.encode()) + 1)
    return output is not None and (output.text, output.finish_reason) == (text, "stop")


def create_wide_schema(count, is_required):
    names = [f"p{index}" for index in range(count)]
    return {"type": "object", "properties": dict.fromkeys(names, INTEGER), "required": names * is_required}


@pytest.mark.parametrize(
    ("schema", "allowed_texts", "refused_texts"),
    [
        (STRING, [r'"\u005a\u00fcrich"', r'"a:\/\/b"', r'"\uD83D\ude00"', '"\x7f"'], [r'"\ud83d"', r'"\x41"', '"\n"']),
        ({"exclusiveMinimum": 0}, ["5e-324", "1e-323", "0.01e-200", "12e5"], ["1e-324", "1e-999", "0.01e-323"]),
        ({"exclusiveMaximum": 0}, ["-5e-324", "-0.5"], ["-1e-400"]),
        ({"enum": [2]}, ["2", "2.0", "2.0e0"], ["2.1"]),
        ({"type": ["integer", "number"]}, ["2.0"], []),
        ({"maxLength": 1}, [r'"\ud83d\ude00"', r'"\/"'], [r'"\u0061b"']),
        (
            {"enum": ["Zürich", 1.5, [{}]]},
            [r'"Z\u00FCrich"', "1.50", "1.5e+00", "[ {} ]"],
            ['"Z"', "15", "[]", r'"Zür\u0069ch"'],
        ),
        ({"pattern": r"^\p{Lu}[^/]+/$"}, [r'"\u00dc\n\/"'], [r'"\u00fca/"', r'"A\//"']),
        ({"pattern": r"(?i)(^a$)|^b|c\d$"}, ['"A"', '"bx"', '"xc1"'], ['"ax"', '"xb"', '"c1x"']),
        (
            {"pattern": r"^(a|\ud83d\uDE00|[\ud83d\ude80-\ud83d\udeff]|\\ud83d)$"},
            ['"😀"', r'"\ud83d\ude81"', r'"\\ud83d"'],
            ['"😁"'],
        ),
        ({"format": "uri"}, [r'"https:\/\/u@[::1]:80\/a?b=%20\u0026c#d"', '"mailto:a@b"'], ['"a b:"', '"/a"']),
        (
            {"format": "date-time"},
            ['"2024-02-29T23:59:59.5+01:00"'],
            ['"2100-02-29T00:00:00Z"', '"2024-01-01"', '"2024-02-29T23:59:60.5+01:00"'],
        ),
        ({"format": "date"}, ['"0001-01-01"', '"2000-02-29"'], ['"0000-01-01"', '"0000-02-29"', '"2023-02-29"']),
        ({"format": "hostname"}, [json.dumps("a." * 126 + "a")], [json.dumps("a." * 126 + "ab")]),
        (
            {"pattern": r"^[^[\]a&&~~].\s$"},
            [r'"b.\ufeff"'],
            ['"[. "', '"&. "', '"~. "', '"a. "', r'"b\r "', r'"b.\u0085"'],
        ),
        ({"pattern": r'^[^\\"]+$'}, ['"a"'], [r'"\\"', r'"\""', r'"\u0022"']),
        ({"enum": [2**53 + 1, 2**64 + 1]}, [str(2**53 + 1), str(2**64 + 1)], [str(2**53), str(2**64)]),
        (
            {"items": {"$id": "urn:item", "$ref": "#/$defs/a", "$defs": {"a": INTEGER}}, "$defs": {"a": STRING}},
            ["[1]"],
            ['["a"]'],
        ),
        (
            {**create_wide_schema(3, False), "minProperties": 2, "additionalProperties": False},
            ['{"p2": 1, "p0": 1}'],
            ['{"p0": 1, "p0": 1}'],
        ),
        (dict.fromkeys(["maxLength", "maxItems", "maxProperties"], 2**53), ['"a"', "[1]", '{"a": 1}'], []),
        ({"enum": [10**400]}, [str(10**400)], ["1e400"]),
        ({**INTEGER, "enum": [10**45 + 1, 10**46, 2]}, [str(10**45 + 1), "1e46", "2"], [f"{10**46}.0"]),
        (
            {"enum": [10**45 + index for index in range(5)], "exclusiveMinimum": 10**45, "multipleOf": 4},
            [str(10**45 + 4)],
            [str(10**45), str(10**45 + 2)],
        ),
        ({"maxProperties": 3000}, ['{"a": 1}'], []),
        ({"pattern": "^(?i)a[+--]$"}, ['"A,"', '"a-"'], ['"xa-"', '"a."']),
        ({"maxLength": 2.0}, ['"ab"'], ['"abc"']),
        ({"format": "duration"}, ['"P1Y2DT3S"', '"P2W"'], ['"P"', '"PT"']),
        ({"format": "email"}, ['"a.b+c@d-e.org"'], ['"a..b@c"']),
        ({"format": "ipv6"}, ['"::"', '"1::2:3"', '"::ffff:1.2.3.4"'], ['"1::2::3"', '"1:2:3:4:5:6:7"']),
        ({"exclusiveMinimum": 0}, ["1e-05", "0.10", "25E-7"], ["0", "-0.0", "0e5", "-1e-05"]),
        ({"minimum": 1, "exclusiveMinimum": True}, ["1.01"], ["1.0"]),
        ({"multipleOf": 1024}, ["1e10"], ["1e9"]),
        (
            {"properties": {"a": EMPTY_REFERENCE}, "items": EMPTY_REFERENCE, "$defs": {"empty": EMPTY_RECURSION}},
            ["{}", "[]"],
            ['{"a": []}', "[[]]"],
        ),
        ({"multipleOf": 0.25}, ["1.5", "2.0", "1.750", "1.75e1"], ["1.1", "1.25e-1"]),
        (INTEGER, ["18", "1e6", "-" + "9" * 40], ["18.0", "1.5", "1e-1", "9" * 41, "9e308"]),
        ({"type": "number"}, ["0." + "3" * 40], ["0." + "3" * 41, "1e1000"]),
        ({**INTEGER, "nullable": True}, ["null", "18"], ['"18"']),
        ({"allOf": [{"$ref": "#/$defs/a"}], "nullable": True, "$defs": {"a": {"enum": [1]}}}, ["null", "1"], ["2"]),
        ({"anyOf": [{"type": "null"}, INTEGER]}, ["null", "1"], ['"a"']),
        ({"anyOf": [{"not": {}}, INTEGER]}, ["1"], ["null"]),
        (
            OPEN_WEATHER,
            ['{"city": "Rome", "unit": "C"}', '{ "note":1, "city":"" }'],
            ['{\n"city":""}', '{"unit": "C"}', '{"city": "a", "city": "b"}', '{"city": "a", "\\u0075nit": 1}'],
        ),
        (OPEN_WEATHER, ['{"a":1,"b":1,"c":1,"d":1,"e":1,"city":"","f":1}'], ['{"a":1,"b":1,"c":1,"d":1,"e":1}']),
        (
            WEATHER,
            [
                '{"city": "Rome", "unit": "C"}',
                '{"unit":"","city":""}',
                '{"city":"","note":1,"unit":""}',
                '{"City": "Rome", "city": ""}',
            ],
            ['{"City": "Rome"}', '{"unit": "C"}', '{"city": "a", "\\u0075nit": 1}'],
        ),
        ({**WEATHER, "patternProperties": {"^x": INTEGER}}, ['{"x1": 1, "city": ""}'], ['{"x1": "", "city": ""}']),
        ({"type": "array", "items": {"$ref": "#"}}, ["[[], [[]]]"], ["[[1]]"]),
        ({"oneOf": [{**WEATHER, "properties": {"city": {"const": name}}} for name in "ab"]}, ['{"city": "b"}'], ["{}"]),
        (create_wide_schema(500, False), ['{"p499": 1, "p0": 2, "p250": 3}'], ['{"p499": ""}']),
        (
            create_wide_schema(60, True),
            [json.dumps({f"p{index}": 1 for index in [*range(49, -1, -1), *range(59, 49, -1)]})],
            [json.dumps({f"p{index}": 1 for index in range(59)})],
        ),
        ({"pattern": WORDS, "maxLength": 500}, [json.dumps("ab " * 99 + "c")], [json.dumps("ab " * 100 + "c")]),
    ],
)
def test_model_can_write_exactly_the_allowed_values(model, schema, allowed_texts, refused_texts):
    request = parse_schema(model, schema)
    assert [text for text in allowed_texts + refused_texts if is_copied(model, request, text)] == allowed_texts


@pytest.mark.parametrize(
    "unsupported",
    [
        {"uniqueItems": True},
        {"format": "phone"},
        {"pattern": "(?=a)"},
        {"$ref": "#/absent"},
        {"maxItems": "many"},
        {"minLength": 2**53},
        {"minProperties": 3000},
    ],
)
def test_tool_that_is_not_strict_loses_only_the_unsupported_keyword(model, unsupported):
    tags = {"type": ["array", "string"], "items": STRING, **unsupported}
    tool = {"type": "function", "name": "f", "parameters": {"properties": {"tags": tags}, "required": ["tags"]}}
    request = model.parse_request(input="Hi", tools=[tool], tool_choice="required")
    texts = [f'{{"name": "f", "arguments": {text}}}' for text in ('{"tags": ["a"]}', "{}", '{"tags": [1]}')]
    assert [is_copied(model, request, text) for text in texts] == [True, False, False]


@pytest.mark.parametrize("strictness", [{"strict": False}, {}])
@pytest.mark.parametrize(
    "unsupported",
    [{"uniqueItems": True}, {"format": "uuid4"}, {"propertyNames": STRING}, {"pattern": "(?=a)"}, {"oneOf": [{}, {}]}],
)
def test_response_format_that_is_not_strict_loses_only_the_unsupported_keyword(model, unsupported, strictness):
    tags = {"type": ["array", "string"], "items": STRING, **unsupported}
    definition = {"name": "result", "schema": {"properties": {"tags": tags}, "required": ["tags"]}, **strictness}
    for fields in (
        {"prompt": "Hi", "response_format": {"type": "json_schema", "json_schema": definition}},
        {"input": "Hi", "text": {"format": {"type": "json_schema", **definition}}},
    ):
        request, texts = model.parse_request(**fields), ('{"tags": ["a"]}', "{}", '{"tags": [1]}')
        assert [is_copied(model, request, text) for text in texts] == [True, False, False]


@pytest.mark.parametrize(
    ("schema", "expected_message"),
    [
        ({"pattern": r"\w?" * 16_000}, "`pattern` is longer than 4096"),
        ({"pattern": WORDS, "maxLength": 100_000}, "`maxLength`"),
        ({"allOf": [{"anyOf": [{"minimum": index}, {"maximum": index}]} for index in range(40)]}, "too complex"),
        ({"oneOf": [INTEGER, {"minimum": 0}]}, "overlap"),
        ({"$ref": "#"}, "cycle"),
        (
            {"$ref": "#/$defs/0", "$defs": {i: {"items": {"$ref": f"#/$defs/{(i + 1) % 300}"}} for i in range(300)}},
            "deeper than 256 levels",
        ),
        ({"pattern": "^(ok|the full text is: (((((.{1,8}){1,8}){1,8}){1,8}){1,8}){1,8})$"}, "too expensive"),
        ({"minProperties": 2}, "`minProperties`"),
        pytest.param(
            {"allOf": [{"multipleOf": factor} for factor in range(1, 101)]},
            "compilation exceeds",
            marks=pytest.mark.extended,
        ),
        ({"prefixItems": [{}] * 15_000}, "too complex"),  # Overflowed llguidance's stack.
        ({**INTEGER, "minimum": 0.1, "maximum": 0.9}, "no output satisfies"),
    ],
)
def test_schema_that_cannot_be_enforced_is_refused_with_the_cause(model, schema, expected_message):
    with pytest.raises(ApiError, match=expected_message) as raised:
        parse_schema(model, schema)
    assert (raised.value.status, raised.value.parameter) == (400, "response_format")


@pytest.mark.extended
@pytest.mark.parametrize("pattern", ["^((.{1,20}){1,20}){1,20}$", "^([a-z]{1,20} ?){1,200}$", r"^(\w*\s*){300}$"])
def test_ambiguous_pattern_is_answered_or_refused(model, pattern):
    try:
        request = parse_schema(model, {"pattern": pattern})
    except ApiError as error:
        assert "`pattern` or `format` is too expensive" in str(error)
    else:
        assert is_copied(model, request, json.dumps("some more words " * 12))


@pytest.mark.extended
def test_pattern_that_is_expensive_only_after_a_prefix_is_answered_or_refused(model):
    try:
        request = parse_schema(model, {"pattern": f"^(ok|the full text is: {WORDS[1:-1]})$", "maxLength": 100_000})
    except ApiError as error:
        assert "too expensive" in str(error)
    else:
        assert is_copied(model, request, '"the full text is: some words"')


@pytest.mark.extended
def test_many_tools_with_ranges_and_nested_objects_are_accepted(model):
    ranges = [{"properties": {"a": {**INTEGER, "minimum": 1, "maximum": 12 + index}}} for index in range(16)]
    tools = [{"type": "function", "name": f"f{index}", "parameters": item} for index, item in enumerate(ranges)]
    assert is_copied(model, model.parse_request(input="Hi", tools=tools), '{"name": "f9", "arguments": {"a": 21}}')
    schema = {"properties": {f"o{index}": {"properties": {f"k{index}": STRING}} for index in range(400)}}
    assert is_copied(model, parse_schema(model, schema), '{"o399": {"k399": ""}}')


@pytest.mark.parametrize("text", ["18.0", "18.5"])
def test_integer_that_the_model_would_write_with_a_point_keeps_its_digits(model, text):
    matcher = create_matcher(model.sampler._tokenizer, parse_schema(model, INTEGER).sampling.grammar)
    assert matcher.try_consume_tokens(model.encoder.encode(text, add_special_tokens=False).ids) == 2
    assert matcher.is_accepting()


@pytest.mark.parametrize("factor", ["0.01", "1000", "0.25", "3", "1.5"])
def test_long_mantissa_of_a_multiple_is_kept(model, factor):
    matcher = create_matcher(
        model.sampler._tokenizer, parse_schema(model, {"multipleOf": float(factor)}).sampling.grammar
    )
    mantissas = ["1.234", "-1.2345", "6.022140", "9.8750", "3.1415926"]
    for text in (f"{mantissa}e{exponent}" for mantissa in mantissas for exponent in range(-1, 12)):
        token_ids = [*model.encoder.encode(text, add_special_tokens=False).ids, model.eos_id]
        assert (matcher.validate_tokens(token_ids) == len(token_ids)) == (Fraction(text) % Fraction(factor) == 0), text


@pytest.mark.parametrize(("factor", "text", "expected"), [(0.01, "13.14159", "13.14"), (0.0001, "-0.49999", "-0.4999")])
def test_decimal_beyond_those_of_the_factor_is_masked(model, factor, text, expected):
    matcher = create_matcher(model.sampler._tokenizer, parse_schema(model, {"multipleOf": factor}).sampling.grammar)
    assert matcher.try_consume_tokens(model.encoder.encode(text, add_special_tokens=False).ids) == len(expected)
    assert matcher.is_accepting()


@pytest.mark.parametrize(
    ("keywords", "number"),
    [
        *(({"multipleOf": 0.1}, number) for number in ("4.25", "-4.25", "3.14159", "4.25e0", "4.25e-1")),
        ({"multipleOf": 0.01}, "3.14159"),
        ({"multipleOf": 0.0001}, "-2.49999"),
        ({"multipleOf": 0.5}, "4.3"),
        ({"multipleOf": 1}, "9.5"),
        ({"multipleOf": 5, "type": "integer"}, "7"),
        ({"multipleOf": 0.1, "maximum": 1}, "8"),
    ],
)
def test_number_that_only_scaling_would_make_a_multiple_is_an_error(model, keywords, number):
    schema = {"properties": {"a": {"type": "number", **keywords}}}
    tools, value = [{"type": "function", "name": "f", "parameters": schema}], f'{{"b": "\\"", "a": {number}}}'
    for request, text in (
        (parse_schema(model, schema["properties"]["a"]), number),
        (parse_schema(model, schema), value),
        (model.parse_request(input="Hi", tools=tools), f'A 5" nail\n{{"name": "f", "arguments": {value}}}'),
    ):
        with pytest.raises(RuntimeError, match="`multipleOf`"):
            model.generate(request, text)


def generate_with_second_choice(model, schema, text, second_choice):
    """Prefer the characters of `text` in order. Where one is masked, prefer `second_choice`, and then an ending."""
    request = parse_schema(model, {"properties": {"a": schema}, "additionalProperties": False})
    state = SamplingState(request.sampling, list(request.prompt_ids), len(request.prompt_ids))
    for character in text:
        logits = np.zeros(model.encoder.get_vocab_size(), np.float32)
        for logit, candidate in enumerate(['"', "}", second_choice, character], 1):
            logits[model.encoder.encode(candidate, add_special_tokens=False).ids] = logit
        if (token_id := model.sampler.sample_token(state, logits).token_id) is None:
            break
        state.token_ids.append(token_id)
    return json.loads(model.encoder.decode(state.token_ids[state.prompt_count :]))["a"]


@pytest.mark.parametrize(
    ("schema", "text", "second_choice", "expected"),
    [
        (INTEGER, "19.99", "9", 19),
        (INTEGER, "5.0", "0", 5),
        (INTEGER, "5.2", "e", 5),
        ({"enum": [2, 25], **INTEGER}, "2.5", "5", 2),
        ({"type": "number"}, "42\n", "0", 42),
        (INTEGER, "1,50", "2", 1250),  # A thousands separator.
        ({"pattern": r"^\d+$"}, '"1.2"', "0", "102"),
    ],
)
def test_digit_does_not_replace_the_masked_end_of_a_number(model, schema, text, second_choice, expected):
    assert generate_with_second_choice(model, schema, f'{{"a": {text}}}', second_choice) == expected


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="A bound adds a digit to a number, or removes one.")
@pytest.mark.parametrize(("bound", "number", "scaled"), [({"minimum": 10}, 3, 30), ({"maximum": 100}, 150, 15)])
def test_number_outside_a_bound_is_not_scaled(model, bound, number, scaled):
    value = generate_with_second_choice(model, INTEGER | bound, f'{{"a": {number}}}}}', "0")
    with expect_symptom():
        assert value != scaled


def test_digits_that_a_pattern_forces_beside_a_multiple_are_no_error(model):
    schema = {"properties": {"a": {"multipleOf": 0.1}, "b": {"pattern": r"^\d{3}$"}}, "additionalProperties": False}
    output = model.generate(parse_schema(model, schema), '{"a": 4.25e1, "b": "1a2"}')
    assert re.fullmatch(r'\{"a": 4.25e1, "b": "1\d2"\}', output.text)


@pytest.mark.extended
@pytest.mark.parametrize(
    ("bounds", "mantissa", "nearest_exponent", "other_exponent"),
    [
        ({"minimum": 0, "maximum": 1}, "8.0", -1, -7),
        ({"maximum": 0.05}, "5.0", -2, -3),
        ({"exclusiveMaximum": 0.05}, "5.0", -3, -4),
        ({"minimum": -1}, "-3.0", -1, -2),
        ({"minimum": 100}, "5.5", 2, 6),
        ({"exclusiveMaximum": -550}, "-5.5", 3, 4),
        ({"minimum": 100, "multipleOf": 1000}, "5.5", 4, 8),
        ({"minimum": 100, "exclusiveMinimum": 1000}, "5.5", 3, 8),
        ({"multipleOf": 0.5}, "-4.3", 1, 4),
    ],
)
def test_forced_exponent_gives_the_nearest_value(model, bounds, mantissa, nearest_exponent, other_exponent):
    request = parse_schema(model, {"type": "number", **bounds})
    matcher = create_matcher(model.sampler._tokenizer, request.sampling.grammar)

    def is_accepted(text):
        token_ids = [*model.encoder.encode(text, add_special_tokens=False).ids, model.eos_id]
        return matcher.validate_tokens(token_ids) == len(token_ids)

    assert [power for power in range(-9, 10) if is_accepted(f"{mantissa}{'0' * 39}e{power}")] == [nearest_exponent]
    assert all(is_accepted(f"{mantissa}{'0' * count}e{other_exponent}") for count in range(39))


@pytest.mark.extended
@pytest.mark.parametrize(
    ("min_length", "max_length"), [(0, 257), (1, 288), (32, 319), (33, 300), (290, 300), (280, 290), (300, None)]
)
def test_long_string_has_exactly_the_allowed_lengths(model, min_length, max_length):
    schema = {"items": {**STRING, "minLength": min_length, "maxLength": max_length}}
    matcher = create_matcher(model.sampler._tokenizer, parse_schema(model, schema).sampling.grammar)
    generator = random.Random(0)
    for length in range(360):
        text = spell_value(["".join(generator.choices('a "\\\né😀', k=length))] * 2, generator)
        token_ids = model.encoder.encode(text, add_special_tokens=False).ids
        is_allowed = min_length <= length <= (max_length or length)
        assert (matcher.validate_tokens(token_ids) == len(token_ids)) == is_allowed, text


@pytest.mark.extended
@pytest.mark.parametrize("other", [STRING, {**STRING, "pattern": "^a*$"}, {"const": "a" * 50}])
def test_long_string_is_not_lost_to_another_alternative(model, other):
    pairs = [[{**STRING, "maxLength": 1000}, {"const": 1}], [other, {"const": 2}]]
    request = parse_schema(model, {"anyOf": [{"type": "array", "prefixItems": items} for items in pairs]})
    assert all(is_copied(model, request, json.dumps(["a" * 50, number])) for number in (1, 2))


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a number above its maximum is continued with a negative exponent"
)
def test_number_above_its_maximum_is_masked_at_its_first_digit(model):
    request = parse_schema(model, {"type": "number", "minimum": 0, "maximum": 1})
    with expect_symptom():
        assert model.generate(request, "8", max_tokens=1).text != "8"


KEYS = st.sampled_from(["a", "ab", "é/", ""])
TEXTS = st.text('ab1/"\\\n\x7fé波😀', max_size=3)
NUMBERS = st.integers(-12, 12) | st.sampled_from([0.5, -0.25, 1.5, 2.0, 2**-16, 100, 1e20])
VALUES = st.recursive(
    st.none() | st.booleans() | NUMBERS | TEXTS,
    lambda values: st.lists(values, max_size=3) | st.dictionaries(KEYS, values, max_size=3),
    max_leaves=5,
)
COUNTS = st.integers(0, 3)
TYPE_NAMES = st.sampled_from(["null", "boolean", "integer", "number", "string", "array", "object"])
PATTERNS = st.sampled_from(["a", "^[^a]", r"^(\d|é|/)*\Z", "^.{2}", r'["\\😀]\Z', r"^\s?[b-波]+"])
# A schema's patterns are in ECMAScript's dialect, and the validator's in Python's.
PYTHON_CLASSES = {
    r"(\d": "([0-9]",
    "^.{2}": r"^[^\n\r\u2028\u2029]{2}",
    r"^\s": r"^[\t-\r \xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff]",
}


def list_keywords(schemas):
    return {
        "type": TYPE_NAMES | st.lists(TYPE_NAMES, min_size=1, max_size=4, unique=True),
        "enum": st.lists(VALUES, min_size=1, max_size=4),
        **dict.fromkeys(["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"], NUMBERS),
        "const": VALUES,
        "$ref": st.just("#/$defs/tree"),
        "multipleOf": st.sampled_from([1, 2, 10, 0.5, 0.25]),
        **dict.fromkeys(["minLength", "maxLength", "minItems", "maxItems", "minProperties", "maxProperties"], COUNTS),
        "pattern": PATTERNS,
        "required": st.lists(KEYS, max_size=2, unique=True),
        "properties": st.dictionaries(KEYS, schemas, max_size=3),
        "patternProperties": st.dictionaries(PATTERNS, schemas, max_size=2),
        **dict.fromkeys(["items", "additionalProperties"], schemas),
        **dict.fromkeys(["prefixItems", "anyOf", "allOf", "oneOf"], st.lists(schemas, min_size=1, max_size=2)),
    }


def draw_schemas(schemas):
    items = st.one_of(st.tuples(st.just(name), values) for name, values in list_keywords(schemas).items())
    return st.lists(items, min_size=1, max_size=5).map(dict)


DEFINITIONS = {"$defs": {"tree": {"type": ["array", "integer"], "items": {"$ref": "#/$defs/tree"}}}}
SCHEMAS = draw_schemas(st.booleans() | draw_schemas(st.booleans())).map(lambda schema: schema | DEFINITIONS)


def spell_value(value, generator):
    """Return one of the JSON texts of `value`."""

    def join_items(opening, items, closing):
        space = generator.choice(["", " "])
        return opening + space + f"{generator.choice(['', ' '])},{space}".join(items) + space + closing

    if isinstance(value, dict):
        items = generator.sample(list(value.items()), len(value))
        return join_items("{", [f"{spell_value(k, generator)}:{spell_value(v, generator)}" for k, v in items], "}")
    if isinstance(value, list):
        return join_items("[", [spell_value(item, generator) for item in value], "]")
    if isinstance(value, str):
        return '"' + "".join(generator.choice(list_character_spellings(character)) for character in value) + '"'
    if value is None or isinstance(value, bool):
        return json.dumps(value)
    spellings = list_number_spellings(Decimal(repr(value)).normalize())
    return generator.choice([text for text in spellings if value % 1 or "." not in text])  # `integer` has no point.


def list_character_spellings(character):
    if character.isascii() and character.isalnum():  # Keys and `enum` values have no escapes for these.
        return [character]
    digits = character.encode("utf-16-be").hex(" ", 2).split()
    escapes = ["".join(rf"\u{convert(item)}" for item in digits) for convert in (str.lower, str.upper)]
    return [json.dumps(character, ensure_ascii=False)[1:-1].replace("/", slash) for slash in ("/", r"\/")] + escapes


def list_number_spellings(number):
    plain, (mantissa, exponent) = f"{number:f}", f"{number.normalize():e}".split("e")
    return [plain, plain + ("0" if "." in plain else ".0"), f"{mantissa}e{int(exponent):+03}", f"{mantissa}E{exponent}"]


def list_objects(text):
    objects = []
    json.loads(text, object_hook=lambda item: objects.append(item) or item)
    return objects


def load_exactly(text):
    return json.loads(text, parse_float=lambda digits: value if (value := Fraction(digits)) % 1 else int(value))


def create_validator(schema):
    text = json.dumps(schema)
    for classes in PYTHON_CLASSES.items():
        text = text.replace(*(json.dumps(item)[1:-1] for item in classes))
    return jsonschema.Draft202012Validator(load_exactly(text))


def may_count_repeated_keys(schema):
    is_open = schema.get("additionalProperties") is not False or schema.get("patternProperties")
    return is_open and schema.get("minProperties", 0) > len(schema.get("required", ())) + 1


def parse_satisfiable_schema(model, schema, **fields):
    try:
        return parse_schema(model, schema, **fields)
    except ApiError as error:
        objects = list_objects(json.dumps(schema))
        if any(map(may_count_repeated_keys, objects)):
            assume("`minProperties`" not in str(error))
        if any(len(item.get("oneOf", ())) > 1 for item in objects):
            assume("`oneOf` overlap" not in str(error))
        assert "no output satisfies" in str(error)
        return None


@settings(max_examples=150, derandomize=True)
@example({"required": ["a"]}, [{"a": 1, "ab": 2}, {"ab": 2, "a": 1}], 0)
@given(SCHEMAS, st.lists(VALUES, min_size=6, max_size=6), st.integers())
@pytest.mark.extended
def test_value_is_copied_if_and_only_if_the_schema_allows_it(model, schema, values, seed):
    request, validator = parse_satisfiable_schema(model, schema), create_validator(schema)
    for value in values + schema.get("enum", []):
        text = spell_value(value, random.Random(seed))
        assert (request is not None and is_copied(model, request, text)) == validator.is_valid(load_exactly(text)), text


DECIMALS = st.builds(lambda digits, power: Decimal(digits).scaleb(power), st.integers(-130, 130), st.integers(-4, 3))


@settings(max_examples=100, derandomize=True)
@given(DECIMALS, DECIMALS, st.booleans(), st.sampled_from([None, "1", "0.01", "100", "3", "0.25", "1.5"]), DECIMALS)
@pytest.mark.extended
def test_numbers_are_compared_exactly(model, first, second, is_exclusive, factor, other):
    low, high = sorted([first, second])
    names = ("exclusiveMinimum", "exclusiveMaximum") if is_exclusive else ("minimum", "maximum")
    schema = {"type": "number", names[0]: float(low), names[1]: float(high), "multipleOf": factor and float(factor)}
    request = parse_satisfiable_schema(model, schema)
    for number in (low, high, other, low.scaleb(1), high.scaleb(-1)):
        is_allowed = low < number < high if is_exclusive else low <= number <= high
        is_allowed &= not factor or Fraction(number) % Fraction(factor) == 0
        for text in list_number_spellings(number.normalize()):
            assert (request is not None and is_copied(model, request, text)) == is_allowed, text


@settings(max_examples=60, derandomize=True)
@given(SCHEMAS, TYPE_NAMES, st.integers(0, 2**32))
@pytest.mark.extended
def test_any_logits_reach_no_dead_end_and_give_a_valid_value(model, schema, type_name, seed):
    request = parse_satisfiable_schema(model, schema | {"type": type_name}, seed=seed, max_tokens=150)
    assume(request is not None)
    output = generate_unless_scaled(model, request)
    if output is not None and output.finish_reason == "stop":
        create_validator(schema | {"type": type_name}).validate(load_exactly(output.text))


@settings(max_examples=60, derandomize=True)
@given(SCHEMAS, st.lists(VALUES, min_size=4, max_size=4), st.integers(0, 2**32))
@pytest.mark.extended
def test_answer_is_valid_whichever_value_the_model_prefers(model, schema, values, seed):
    """The keys of the preferred objects may repeat."""
    request = parse_satisfiable_schema(model, schema, seed=seed, max_tokens=100)
    assume(request is not None)
    for value in values:
        output = generate_unless_scaled(
            model, request, spell_value(value, random.Random(seed)).replace('"ab":', '"a":')
        )
        if output is not None and output.finish_reason == "stop":
            create_validator(schema).validate(load_exactly(output.text))


@pytest.mark.parametrize("family", ["qwen", "mistral"])
def test_literal_that_the_tokenizer_would_change_is_exact(tmp_path, family):
    model = tiny_models.TinyModel(tmp_path, family)
    for text in [*map(model.encoder.id_to_token, sorted(model.control_ids)), "Cafe\u0301 \u2126 \u2581"]:
        output = model.generate(parse_schema(model, {"const": f"a {text} b"}), json.dumps(f"a {text} b"))
        assert json.loads(output.text) == f"a {text} b"
        sampling = SamplingParams(99, grammar=f"start: {json.dumps(f'a {text} b')}")
        assert model.generate(SimpleNamespace(sampling=sampling, prompt_ids=[5])).text == f"a {text} b"


@pytest.mark.parametrize(("schema", "keys"), [(WEATHER, "a"), (OPEN_WEATHER, "abcde")])
def test_undeclared_keys_may_precede_a_required_one(model, schema, keys):
    assert is_copied(model, parse_schema(model, schema), json.dumps(dict.fromkeys([*keys, "city"], "")))


@pytest.mark.parametrize(
    ("schema", "question", "expected_hint"),
    [
        (WEATHER, "Hi", 'Answer in JSON, with the keys "city".'),
        (
            {"items": {"$ref": "#/$defs/a"}, "$defs": {"a": WEATHER}},
            "Hi",
            'Answer in JSON. Its inner objects have the keys "city".',
        ),
        (WEATHER, 'Fill in "city".', None),
        ({**WEATHER, "additionalProperties": False}, "Hi", None),
        ({"const": WEATHER}, "Hi", None),
    ],
)
def test_prompt_names_the_required_keys_only_if_the_grammar_allows_others(model, schema, question, expected_hint):
    prompt = model.decode_prompt(input=question, response_format={"type": "json_schema", "schema": schema})
    assert prompt == model.decode_prompt(input=question, instructions=expected_hint)
