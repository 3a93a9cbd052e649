"""Reads one JSON schema into typed nodes, and resolves its references."""

from typing import Annotated, Any, Literal
from urllib.parse import unquote, urljoin, urlsplit

import msgspec
from msgspec import UNSET, Meta, UnsetType

from stagewire.model.chat import JsonObject
from stagewire.model.llama.schema.containers import MAX_COUNTED_KEYS
from stagewire.model.llama.schema.rules import SchemaError, UnsupportedKeywordError

Schema = JsonObject | bool
TypeName = Literal["null", "boolean", "integer", "number", "string", "array", "object"]
MAX_REPETITIONS = 2**31 - 1  # llguidance's limit. No answer has that many characters.
_Count = Annotated[int, Meta(ge=0)]
_MinCount = Annotated[int, Meta(ge=0, le=MAX_REPETITIONS)]

# The other keywords of the standard that constrain a value. Any further keyword is an annotation.
_UNSUPPORTED_KEYWORDS = (
    *("uniqueItems", "contains", "propertyNames", "not", "if", "dependencies", "dependentRequired"),
    *("dependentSchemas", "unevaluatedItems", "unevaluatedProperties", "$dynamicRef", "$recursiveRef"),
)
_SCHEMA_MAP_KEYWORDS = ("properties", "patternProperties", "$defs", "definitions")
_VALUE_KEYWORDS = ("const", "enum", "default", "examples")
_SCHEMA_LIST_KEYWORDS = ("allOf", "anyOf", "oneOf", "prefixItems", "items")
# Each value applies only to the members that its key does not cover.
_REMAINDER_KEYWORDS = {
    "properties": "additionalProperties",
    "patternProperties": "additionalProperties",
    "prefixItems": "items",
}


class Node(msgspec.Struct, rename="camel", eq=False):
    """The keywords of one schema object. Nodes are compared and hashed by identity."""

    type: TypeName | list[TypeName] | None = None
    nullable: bool = False  # From OpenAPI 3.0. It adds null to whatever the other keywords allow.
    enum: list[Any] | None = None
    const: Any = UNSET
    reference: str | None = msgspec.field(default=None, name="$ref")
    all_of: list[Schema] = []
    any_of: list[Schema] | None = None
    one_of: list[Schema] | None = None
    minimum: int | float | None = None
    maximum: int | float | None = None
    exclusive_minimum: bool | int | float = False  # Draft 4 has a flag.
    exclusive_maximum: bool | int | float = False
    multiple_of: int | float | None = None
    min_length: _MinCount = 0
    max_length: _Count | None = None
    pattern: str | None = None
    format: str | None = None
    prefix_items: list[Schema] = []
    items: Schema | list[Schema] = True
    additional_items: Schema = True
    min_items: _MinCount = 0
    max_items: _Count | None = None
    properties: dict[str, Schema] = {}
    pattern_properties: dict[str, Schema] = {}
    additional_properties: Schema | UnsetType = UNSET
    required: list[str] = []
    min_properties: Annotated[int, Meta(ge=0, le=MAX_COUNTED_KEYS)] = 0
    max_properties: _Count | None = None

    def list_bounds(self) -> list[tuple[int | float, bool, bool]]:
        """Return each bound on a number, whether it is an upper one, and whether it is exclusive."""
        sides = (False, self.minimum, self.exclusive_minimum), (True, self.maximum, self.exclusive_maximum)
        return [
            (value, is_upper, is_exclusive)
            for is_upper, bound, exclusive in sides
            for value, is_exclusive in ((bound, exclusive is True), (exclusive, True))
            if value is not None and not isinstance(value, bool)
        ]

    def list_item_schemas(self) -> list[Schema]:
        """The last one applies to all further items."""
        is_tuple = isinstance(self.items, list)
        return [*self.items, self.additional_items] if is_tuple else [*self.prefix_items, self.items]  # type: ignore


class SchemaDocument:
    """Unless `is_strict`, a keyword or member that cannot be enforced is ignored, and all others still apply."""

    def __init__(self, root: JsonObject, is_strict: bool) -> None:
        self.is_strict = is_strict
        self._targets: dict[str, Any] = {"": root}  # By URI.
        self._index_targets(root, "")

    def report_unsupported(self, error: UnsupportedKeywordError) -> None:
        if self.is_strict:
            raise SchemaError(str(error))

    def read_node(self, schema: JsonObject) -> Node:
        keywords, ignored_names = {}, set()
        for name, value in schema.items():
            try:
                if name == "not" and value in ({}, True):
                    return Node(enum=[], nullable=schema.get("nullable") is True)
                if name in _UNSUPPORTED_KEYWORDS and (name, value) != ("uniqueItems", False):
                    raise UnsupportedKeywordError(f"`{name}` is not supported")
                if name.endswith(("Length", "Items", "Properties")) and isinstance(value, float) and value.is_integer():
                    value = int(value)
                msgspec.convert({name: value}, Node)
                keywords[name] = value
            except UnsupportedKeywordError as error:
                self.report_unsupported(error)
            except msgspec.ValidationError as error:
                self.report_unsupported(UnsupportedKeywordError(f"`{name}` is invalid: {error}"))
                if (members := _ignore_invalid_members(name, value)) is not None:
                    keywords[name] = members
                elif value and name in _REMAINDER_KEYWORDS:  # Otherwise it would apply to the declared members too.
                    ignored_names.add(_REMAINDER_KEYWORDS[name])
        return msgspec.convert({name: value for name, value in keywords.items() if name not in ignored_names}, Node)

    def resolve_reference(self, reference: str) -> Schema:
        base, _, fragment = reference.partition("#")
        try:
            is_anchor = fragment[:1] not in ("", "/")
            target = self._targets[reference if is_anchor else base]
            for part in unquote(fragment).split("/")[1:]:
                target = target[int(part) if isinstance(target, list) else part.replace("~1", "/").replace("~0", "~")]
        except (LookupError, TypeError, ValueError):
            target = None
        if isinstance(target, dict | bool):
            return target
        self.report_unsupported(UnsupportedKeywordError(f"the `$ref` {reference!r} is not in the schema"))
        return True

    def _index_targets(self, value: object, base_uri: str) -> None:
        """Also makes each `$ref` independent of the `$id` that encloses it, in place."""
        if isinstance(value, dict):
            for keyword, prefix in (("$id", ""), ("$anchor", "#")):
                if isinstance(name := value.get(keyword), str):
                    uri = _join_uris(base_uri, prefix + name.removesuffix("#"))
                    self._targets.setdefault(uri, value)
                    base_uri = uri.partition("#")[0]
            if isinstance(reference := value.get("$ref"), str):
                value["$ref"] = _join_uris(base_uri, reference)
            value = list_subschemas(value)
        for item in value if isinstance(value, list) else ():
            self._index_targets(item, base_uri)


def list_subschemas(schema: JsonObject) -> list[object]:
    """An item may also be a list of subschemas, or the value of another keyword."""
    return [
        list(item.values()) if keyword in _SCHEMA_MAP_KEYWORDS and isinstance(item, dict) else item
        for keyword, item in schema.items()
        if keyword not in _VALUE_KEYWORDS
    ]


def _ignore_invalid_members(name: str, value: object) -> object:
    """An invalid subschema allows any value. Return None if `value` is not the container that the keyword takes."""
    if name in _SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
        return {key: item if isinstance(item, dict | bool) else True for key, item in value.items()}
    if name in _SCHEMA_LIST_KEYWORDS and isinstance(value, list):
        return [item if isinstance(item, dict | bool) else True for item in value]
    if name == "required" and isinstance(value, list):
        return [item for item in value if isinstance(item, str)]
    return None


def _join_uris(base_uri: str, reference: str) -> str:
    try:
        return base_uri + reference if reference.startswith("#") else urljoin(base_uri, reference)
    except ValueError:
        return reference
    finally:
        urlsplit.cache_clear()  # type: ignore[attr-defined]  # It would retain the URIs of an erased request.
