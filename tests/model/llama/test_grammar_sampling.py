"""A grammar only excludes tokens: it keeps a key's ordinary tokens, the model's preferences and `logit_bias`."""

import json
import re

import numpy as np
import pytest

from stagewire.api.errors import ApiError
from stagewire.model.interface import SamplingState
from tests.support.known_bugs import KnownBugError, expect_symptom

pytest.importorskip("tests.support.tiny_models")
pytest.importorskip("pydantic")

from tests.model.llama.test_answers import MESSAGES
from tests.model.llama.test_values import (
    STRING,
    create_model,
    describe_property,
    encode_piece,
    generate_argument,
    generate_value,
    spell_call,
)

JSON_OBJECT = {"response_format": {"type": "json_object"}}


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    pieces = [" \n", ' "', '"}', '"}\n', "ustomer"]
    families = "glm", "qwen_coder", "plain"
    return {family: create_model(tmp_path_factory.mktemp(family), family, pieces) for family in families}


def describe_format(schema, **fields):
    return {"response_format": {"type": "json_schema", "schema": schema, **fields}}


def sample_text(model, fields, prefix, preferences):
    """Return the text of the token after `prefix`. `preferences` are the likeliest tokens in descending order."""
    request = model.parse_request(messages=MESSAGES, temperature=0, **fields)
    output_ids = [token_id for character in prefix for token_id in encode_piece(model, character)]
    state = SamplingState(request.sampling, [*request.prompt_ids, *output_ids], len(request.prompt_ids))
    logits = np.zeros(model.encoder.get_vocab_size(), np.float32)
    for logit, piece in enumerate(reversed(preferences), 1):
        logits[encode_piece(model, piece)] = logit
    return model.sampler._tokenizer.decode_str([model.sampler.sample_token(state, logits).token_id])


def test_masked_line_break_does_not_promote_a_bare_space(models):
    assert sample_text(models["plain"], JSON_OBJECT, "{", [" \n", ' "', " "]) == ' "'


@pytest.mark.parametrize(("prefix", "ending"), [("{ ", "}"), ('{"a":[ ', "]")])
def test_masked_second_space_does_not_empty_a_container(models, prefix, ending):
    assert sample_text(models["plain"], JSON_OBJECT, prefix, ["\n", ' "', ending, '"']) == '"'
    assert sample_text(models["plain"], JSON_OBJECT, prefix, ["\n", ending, ' "', '"']) == ending


def test_masked_line_break_after_a_space_ends_a_number(models):
    assert sample_text(models["plain"], JSON_OBJECT, '{"a":12', [" \n", "0", "}"]) == "}"


def test_logit_bias_applies_to_the_prefix_of_a_masked_token(models):
    model, preferences = models["plain"], ['"}\n', '"']
    assert sample_text(model, JSON_OBJECT, '{"a":"x', preferences) == '"}'
    fields = JSON_OBJECT | {"logit_bias": {str(model.encoder.token_to_id('"}')): -100}}
    assert sample_text(model, fields, '{"a":"x', preferences) == '"'


@pytest.mark.parametrize("family", ["glm", "plain"])
def test_key_is_generated_in_its_ordinary_tokens(models, family):
    schema = {"type": "object", "properties": {"customer_id": STRING}, "additionalProperties": False}
    assert sample_text(models[family], describe_format(schema), '{"c', ["n", "u"]) == "ustomer"


@pytest.mark.parametrize(
    ("items", "cause"),
    [({"type": "array", "uniqueItems": True}, "uniqueItems"), ({"$ref": "#/a"}, "ref"), ({"format": "a"}, "format")],
)
@pytest.mark.parametrize(("type_name", "keyword"), [("array", "items"), ("object", "additionalProperties")])
def test_strict_tool_reports_a_keyword_in_a_container_beside_a_string(models, type_name, keyword, items, cause):
    parameters = describe_property({"anyOf": [STRING, {"type": type_name, keyword: items}]})
    tool = {"type": "function", "name": "get", "parameters": parameters}
    models["glm"].parse_request(messages=MESSAGES, tools=[tool])
    with pytest.raises(ApiError, match=cause):
        models["glm"].parse_request(messages=MESSAGES, tools=[tool | {"strict": True}])


@pytest.mark.parametrize(
    ("keywords", "text", "invalid_text"),
    [
        ({"format": "date-time", "maxLength": 19}, "2024-02-29T14:30:00", "2024-02-29T14:30:00Z"),
        ({"format": "date", "minLength": 11}, "29 February 2024", "2024-02-29"),
        ({"format": "date", "enum": ["today", "tomorrow"]}, "today", "2024-02-29"),
    ],
)
def test_format_that_contradicts_another_keyword_is_unsupported(models, keywords, text, invalid_text):
    assert generate_argument(models["glm"], STRING | keywords, text) == ("get", {"a": text})
    assert generate_argument(models["glm"], STRING | keywords, invalid_text)[0] == "masked"
    with pytest.raises(ApiError, match=r"`format` .* contradicts"):
        models["glm"].parse_request(messages=MESSAGES, **describe_format(STRING | keywords, strict=True))


@pytest.mark.parametrize("family", ["glm", "qwen_coder"])
@pytest.mark.parametrize(
    ("schema", "texts", "containers"),
    [
        ({"type": ["string", "object"]}, ["{name} hi", "{{a}}"], ['{"a": [1]}', "{}", '{ "a": 1 }']),
        ({"type": ["string", "array"]}, ["[a](b)", "[INFO] a"], ['[{"a": 1}]', "[]", "[null]", "[-1]", "[ 1]"]),
    ],
)
def test_limited_string_may_begin_with_a_bracket_that_begins_no_json(models, family, schema, texts, containers):
    def generate_tagged(text):
        tools = [{"type": "function", "name": "get", "parameters": describe_property(schema)}]
        pieces = re.findall(r"(?s)</?(?:tool_call|arg_\w+)>|.", spell_call(family, {"a": text}, None))
        return generate_value(models[family], {"tools": tools}, pieces)

    schema = schema | {"maxLength": 20, "maxItems": 1, "maxProperties": 1}
    for text in texts + containers:
        expected = text if text in texts else json.loads(text)
        assert generate_tagged(text) == ("get", {"a": expected})
    assert generate_tagged(texts[0] * 9)[0] == "masked"
    name, prefix = generate_tagged(f"{containers[0][0]}\n{containers[0][1:]}")
    assert name == "masked" and prefix.endswith(containers[0][0])  # A line break must not commit it to a string.


@pytest.mark.parametrize(
    ("name", "valid_text", "invalid_text"),
    [("date", "2024-02-29", "2023-02-29"), ("email", "a@b.c", "a@b.c\n"), ("hostname", "a.b", "a." * 127 + "b")],
)
def test_array_with_an_invalid_format_is_a_string(models, name, valid_text, invalid_text):
    schema = {"type": ["string", "array"], "items": STRING | {"format": name}}
    assert generate_argument(models["glm"], schema, json.dumps([valid_text])) == ("get", {"a": [valid_text]})
    assert generate_argument(models["glm"], schema, text := json.dumps([invalid_text])) == ("get", {"a": text})


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="3.333 begins 3.333e1, so the request fails at its end")
def test_excess_decimal_of_a_mantissa_is_truncated(models):
    schema = describe_property({"type": "number", "multipleOf": 0.01})
    request = models["plain"].parse_request(prompt="Hi", max_tokens=64, **describe_format(schema))
    try:
        value = json.loads(models["plain"].generate(request, '{"a":3.333}').text)["a"]
    except RuntimeError as error:
        assert "`multipleOf`" in str(error)
        value = None
    with expect_symptom():
        assert value == 3.33
