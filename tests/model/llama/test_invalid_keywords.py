"""Without `strict`, an invalid part of a schema excludes no value, and the valid parts still apply."""

import json

import pytest

from stagewire.api.errors import ApiError

pytest.importorskip("tests.support.tiny_models")
pytest.importorskip("pydantic")

from stagewire.model.llama.schema.argument_types import find_argument_types
from tests.model.llama.test_answers import MESSAGES, list_items
from tests.model.llama.test_values import STRING, create_model, describe_property, generate_argument

CLOSED = {"type": "object", "additionalProperties": False}


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return {family: create_model(tmp_path_factory.mktemp(family), family, []) for family in ("glm", "plain")}


@pytest.mark.parametrize(
    ("schema", "valid_value", "invalid_value"),
    [
        (CLOSED | {"properties": {"b": STRING, "required": ["b"]}}, {"b": "x"}, {"b": 1}),
        (CLOSED | {"properties": {"b": "string", "c": None}}, {"b": "x", "c": 1}, {"d": 1}),
        (CLOSED | {"properties": [{"name": "b"}]}, {"b": 1}, [1]),
        (CLOSED | {"properties": None}, {}, {"b": 1}),
        (CLOSED | {"patternProperties": {"^b": STRING, "^c": 1}}, {"b": "x", "c": 1}, {"b": 1}),
        (CLOSED | {"patternProperties": "^b"}, {"b": 1}, [1]),
        ({"prefixItems": [STRING, "integer"], "items": False}, ["x", 1], [1]),
        ({"type": "array", "prefixItems": STRING, "items": False}, ["x"], {}),
        ({"items": [STRING, None], "additionalItems": False}, ["x", 1], [1]),
        ({"allOf": [{"type": "array"}, None]}, [1], {}),
        ({"type": "array", "anyOf": [{"maxItems": 0}, None]}, [1], {}),
        ({"type": "array", "oneOf": [{"maxItems": 0}, None]}, [1], {}),
        ({"required": ["b", None]}, {"b": 1}, {}),
        ({"$defs": {"b": {"items": STRING}, "c": None}, "$ref": "#/properties/a/$defs/b", "items": 1}, ["x"], [1]),
    ],
)
def test_only_the_invalid_part_is_ignored(models, schema, valid_value, invalid_value):
    model, response_format = models["plain"], {"type": "json_schema", "schema": describe_property(schema)}
    request = model.parse_request(messages=MESSAGES, response_format=response_format, max_tokens=40)
    for value in (valid_value, invalid_value):
        text = json.dumps({"a": value})
        assert (model.generate(request, text).text == text) == (value is valid_value)
    with pytest.raises(ApiError, match="is invalid"):
        model.parse_request(messages=MESSAGES, response_format=response_format | {"strict": True})


def test_tagged_argument_keeps_its_type_beside_an_invalid_property(models):
    tools = [{"type": "function", "name": "get", "parameters": {"properties": {"a": STRING, "required": ["a"]}}}]
    request = models["glm"].parse_request(messages=MESSAGES, tools=tools)
    output = models["glm"].generate(
        request, "<tool_call>get\n<arg_key>a</arg_key><arg_value>10</arg_value></tool_call>"
    )
    assert list_items(output, request.presentation.syntax) == [("get", {"a": "10"})]
    assert generate_argument(models["glm"], {"allOf": [STRING, None]}, "10") == ("get", {"a": "10"})


def test_each_optional_argument_has_its_own_types():
    names = ["string", "integer", "boolean", "array", "object"] * 10
    properties = {str(index): {"anyOf": [{"type": name}, {"type": "null"}]} for index, name in enumerate(names)}
    types = find_argument_types({"properties": properties})
    assert list(map(set, types.declared.values())) == [{name, "null"} for name in names]
