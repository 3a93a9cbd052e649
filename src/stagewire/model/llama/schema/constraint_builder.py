"""Reduces the schema of a tagged argument to the `ValueConstraints` that the output's parser checks."""

import msgspec
from msgspec import UNSET

from stagewire.model.call_constraints import ValueConstraints, hash_scalar
from stagewire.model.chat import JsonObject
from stagewire.model.llama.schema.document import Node, Schema, SchemaDocument
from stagewire.model.llama.schema.formats import FORMAT_PATTERNS

# The constraints are stored with the request, and have each `$ref` expanded. These limits apply to one tool.
_MAX_SCHEMA_COUNT = 1024
_MAX_DEPTH = 24


class _UncheckableError(Exception):
    """The schema is recursive or too large, or a container has a `pattern`, or a `format` that may be ignored."""


class ConstraintBuilder:
    def __init__(self, document: SchemaDocument) -> None:
        self._document = document
        self._remaining_counts = dict.fromkeys([True, False], _MAX_SCHEMA_COUNT)  # By `_has_containers`.
        self._has_containers = True

    def build_constraints(self, schema: Schema) -> JsonObject | None:
        """Return None if the parser cannot even check the scalars. It never checks a string outside a container."""
        for has_containers in (True, False):
            self._has_containers = has_containers
            try:
                constraints = self._reduce_schema(schema, 0, False)
            except _UncheckableError:
                continue
            constraints.has_containers = has_containers
            return dict(msgspec.json.decode(msgspec.json.encode(constraints))) or None
        return None

    def _reduce_schema(self, schema: Schema, depth: int, is_nested: bool) -> ValueConstraints:
        if isinstance(schema, bool):
            return ValueConstraints(None if schema else [])
        self._charge_schemas(1)
        if depth > _MAX_DEPTH:
            raise _UncheckableError
        node = self._document.read_node(schema)
        has_format = is_nested and node.format in FORMAT_PATTERNS
        may_contradict = (node.min_length, node.max_length, node.enum, node.const) != (0, None, None, UNSET)
        if (is_nested and node.pattern is not None) or (has_format and may_contradict):
            raise _UncheckableError
        references = [] if node.reference is None else [self._document.resolve_reference(node.reference)]
        choices = [*([item] for item in node.all_of + references), node.any_of, node.one_of]
        result = ValueConstraints(
            types=[node.type] if isinstance(node.type, str) else list(node.type) if node.type else None,
            bounds=[(repr(value), is_upper, is_exclusive) for value, is_upper, is_exclusive in node.list_bounds()],
            factor=repr(node.multiple_of) if node.multiple_of and node.multiple_of > 0 else None,
            format=node.format if has_format else None,
            choices=[
                [self._reduce_schema(item, depth + 1, is_nested) for item in choice]
                for choice in choices
                if choice is not None
            ],
        )
        for values in (node.enum, None if node.const is UNSET else [node.const]):
            if values is not None:
                self._add_enum(result, values, is_nested)
        if self._has_containers:
            self._add_containers(result, node, depth + 1)
        return ValueConstraints(choices=[[result, ValueConstraints(["null"])]]) if node.nullable else result

    def _charge_schemas(self, count: int) -> None:
        self._remaining_counts[self._has_containers] -= count
        if self._remaining_counts[self._has_containers] < 0:
            raise _UncheckableError

    def _add_enum(self, result: ValueConstraints, values: list[object], is_nested: bool) -> None:
        scalars = [item for item in values if not isinstance(item, list | dict)]
        hashed_values = [item for item in scalars if is_nested or not isinstance(item, str)]
        self._charge_schemas(len(hashed_values))
        enum = ValueConstraints(enum=list(map(hash_scalar, hashed_values)))
        if len(scalars) < len(values) and self._has_containers:
            raise _UncheckableError
        result.choices.append([enum, *[ValueConstraints(["array", "object"])] * (len(scalars) < len(values))])

    def _add_containers(self, result: ValueConstraints, node: Node, depth: int) -> None:
        if node.pattern_properties:
            raise _UncheckableError
        self._charge_schemas(len(node.required))
        lengths = {
            "string": (node.min_length, node.max_length),
            "array": (node.min_items, node.max_items),
            "object": (node.min_properties, node.max_properties),
        }
        result.lengths = {name: limits for name, limits in lengths.items() if limits != (0, None)}
        if (schemas := node.list_item_schemas()) != [True]:
            result.items = [self._reduce_schema(item, depth, True) for item in schemas]
        result.properties = {key: self._reduce_schema(item, depth, True) for key, item in node.properties.items()}
        if node.additional_properties is not UNSET:
            result.other_properties = self._reduce_schema(node.additional_properties, depth, True)
        result.required = node.required
