"""Finds the JSON types of each argument of a tool, for a parser that must tell strings from the rest."""

import copy
from collections import defaultdict
from collections.abc import Iterator
from typing import get_args

from msgspec import UNSET, UnsetType

from stagewire.model.chat import ArgumentTypes, JsonObject
from stagewire.model.llama.schema.constraint_builder import ConstraintBuilder
from stagewire.model.llama.schema.document import Node, Schema, SchemaDocument, TypeName

ALL_TYPES: frozenset[str] = frozenset(get_args(TypeName))
_NUMBER_TYPES = frozenset(["integer", "number"])
_VALUE_TYPES = {
    type(None): {"null"},
    bool: {"boolean"},
    int: _NUMBER_TYPES,
    float: _NUMBER_TYPES,
    str: {"string"},
    list: {"array"},
    dict: {"object"},
}


def find_argument_types(parameters: JsonObject) -> ArgumentTypes:
    """The result may have types that the schema excludes for another reason. Raises `RecursionError`."""
    root = copy.deepcopy(parameters)  # The document rewrites references.
    finder = _TypeFinder(document := SchemaDocument(root, is_strict=False))
    declared: dict[str, set[str]] = defaultdict(set)
    other_types: set[str] = set()
    for node in (nodes := list(finder.list_combined_nodes(root))):
        for key, schema in node.properties.items():
            declared[key] |= finder.find_types(schema)
        other_types.update(*map(finder.find_types, node.pattern_properties.values()))
        if node.additional_properties is not UNSET:
            other_types |= finder.find_types(node.additional_properties)
        elif node.pattern_properties:
            other_types |= ALL_TYPES
    types = {key: tuple(sorted(names)) for key, names in declared.items()}
    result = ArgumentTypes(types, tuple(sorted(other_types or ALL_TYPES)))
    if (owner := _find_member_node(nodes)) is None:
        return result
    builder = ConstraintBuilder(document)

    def build_constraints(schema: Schema | UnsetType) -> JsonObject | None:
        is_union = isinstance(schema, dict) and finder.find_types(schema) - {"null"} > {"string"}
        return builder.build_constraints(schema) if isinstance(schema, dict) and is_union else None

    constraints = {key: item for key, schema in owner.properties.items() if (item := build_constraints(schema))}
    return ArgumentTypes(types, result.undeclared, constraints, build_constraints(owner.additional_properties))


def _find_member_node(nodes: list[Node]) -> Node | None:
    """Return the node that has the only schema of each argument, if there is one."""
    if any(node.pattern_properties or node.enum is not None or node.const is not UNSET for node in nodes):
        return None
    owners = [node for node in nodes if node.properties or isinstance(node.additional_properties, dict)]
    return owners[0] if len(owners) == 1 else None


class _TypeFinder:
    def __init__(self, document: SchemaDocument) -> None:
        self._document = document
        # By the id of the schema, which it retains: a node has copies of its subschemas, whose ids would be reused.
        self._types: dict[int, tuple[JsonObject, frozenset[str]]] = {}

    def list_combined_nodes(self, root: Schema) -> Iterator[Node]:
        """Yield the nodes that may apply to the value of `root` itself."""
        pending, visited_ids = [root], set()
        while pending:
            if isinstance(schema := pending.pop(), dict) and id(schema) not in visited_ids:
                visited_ids.add(id(schema))
                yield (node := self._document.read_node(schema))
                pending += [*self._list_conjuncts(node), *(node.any_of or ()), *(node.one_of or ())]

    def find_types(self, schema: Schema) -> frozenset[str]:
        if isinstance(schema, bool):
            return ALL_TYPES if schema else frozenset()
        if id(schema) not in self._types:
            self._types[id(schema)] = schema, ALL_TYPES  # For a cycle.
            self._types[id(schema)] = schema, self._find_node_types(self._document.read_node(schema))
        return self._types[id(schema)][1]

    def _find_node_types(self, node: Node) -> frozenset[str]:
        types = ALL_TYPES.intersection(*map(self.find_types, self._list_conjuncts(node)))
        if node.type:
            names = {node.type} if isinstance(node.type, str) else set(node.type)
            types &= names | ({"integer"} if "number" in names else set())
        for values in (node.enum, None if node.const is UNSET else [node.const]):
            if values is not None:
                types &= {name for value in values for name in _VALUE_TYPES[type(value)]}
        for alternatives in (node.any_of, node.one_of):
            if alternatives is not None:
                types &= {name for item in alternatives for name in self.find_types(item)}
        return types | {"null"} if node.nullable else types

    def _list_conjuncts(self, node: Node) -> list[Schema]:
        return node.all_of + ([] if node.reference is None else [self._document.resolve_reference(node.reference)])
