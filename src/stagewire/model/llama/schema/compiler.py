"""Combines the keywords of a schema. llguidance's own compiler accepts only one spelling of each value."""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from decimal import Decimal
from fractions import Fraction
from typing import Any, TypeVar

from msgspec import UNSET

from stagewire.model.chat import JsonObject
from stagewire.model.llama.schema.containers import MAX_TRACKED_KEYS, ContainerRules, Member, ObjectMembers
from stagewire.model.llama.schema.document import MAX_REPETITIONS, Node, Schema, SchemaDocument
from stagewire.model.llama.schema.formats import (
    FORMAT_PATTERNS,
    LOCAL_FORMAT_PATTERNS,
    MAX_HOSTNAME_LENGTH,
    TIME_CHARACTERS_PATTERN,
)
from stagewire.model.llama.schema.numbers import NumberTerminals, is_long_integer
from stagewire.model.llama.schema.rules import RuleSet, SchemaError, UnsupportedKeywordError
from stagewire.model.llama.schema.strings import CHUNK_LENGTH, StringTerminals

Branch = tuple[Node, ...]  # A value must satisfy each node, whose combining keywords have been expanded.
T = TypeVar("T")

MAX_REFERENCE_DEPTH = 256  # Of nested values or combined schemas, followed through `$ref`.
_NODE_WORK = 30
_MAX_UNCHUNKED_LENGTH = 256  # One terminal gives quicker masks, but its lexer states grow with the string.
_NULL = Node(type="null")
_OBJECT = {"type": "object"}


class SchemaCompiler:
    """Compiles the schemas of one request into `rules`. A symbol of None means that no value is allowed."""

    def __init__(self, rules: RuleSet) -> None:
        self._rules = rules
        self._strings, self._numbers = StringTerminals(rules), NumberTerminals(rules)
        self._containers = ContainerRules(rules)
        self._document = SchemaDocument({}, True)
        self._branches: dict[int, tuple[JsonObject, list[Branch]]] = {}  # By the id of the schema, which it retains.
        self._symbols: dict[frozenset[Node], str | None] = {}
        self._enum_texts: dict[Node, list[str]] = {}  # The strings of a node's own `enum` or `const`.
        self._recursive_symbols: set[str | None] = set()
        self._unchecked_choices: list[list[list[Branch]]] = []
        self._long_strings: dict[tuple[int, int | None], str] = {}  # The undefined rule for each pair of lengths.
        self._competing_symbols: list[str] = []  # Alternatives that the lexer may follow at the same time as another.
        self._impossible_key: str | None = None  # The latest required one that allows no value.
        self._depth = 0

    def compile_schema(
        self,
        schema: JsonObject,
        *,
        is_strict: bool,
        is_object: bool = False,
        competing_texts: Iterable[str] = (),
        compile_root: Callable[[Iterable[Schema]], str | None] | None = None,
    ) -> str:
        """Return the name of the schema's rule. Raises `SchemaError`.

        `competing_texts` are the strings that the rest of the grammar may allow where the schema allows one.
        """
        self._document, self._branches, self._impossible_key = SchemaDocument(schema, is_strict), {}, None
        compile_root = compile_root or self._compile_value
        symbol = compile_root([schema, _OBJECT] if is_object else [schema])
        while self._unchecked_choices:
            for first, second in itertools.combinations(self._unchecked_choices.pop(), 2):
                if any(map(self._compile_branch, self._combine_branches([first, second]))):
                    raise SchemaError("the alternatives of a `oneOf` overlap: use `anyOf`")
        if symbol is None:
            cause = "" if self._impossible_key is None else f": the required {self._impossible_key!r} allows no value"
            raise SchemaError(f"no output satisfies it{cause}")
        if any(len(text) >= CHUNK_LENGTH for text in competing_texts):
            self._competing_symbols.append(symbol)
        self._define_long_strings()
        self._rules.check_rule_count(symbol)
        return symbol

    def _define_long_strings(self) -> None:
        """The lexer is greedy, so it would drop a string in chunks in favour of one that continues past the chunk."""
        competing_names = self._rules.list_names(" ".join(self._competing_symbols)) if self._long_strings else []
        for lengths, name in self._long_strings.items():
            format_string = self._strings.define_length if name in competing_names else self._strings.format_chunks
            self._rules.define_rule(name, [format_string(*lengths)])
        self._long_strings, self._competing_symbols = {}, []

    @contextlib.contextmanager
    def _enter_level(self) -> Iterator[None]:
        if self._depth > MAX_REFERENCE_DEPTH:
            raise SchemaError(
                f"the schema is nested deeper than {MAX_REFERENCE_DEPTH} levels through `$ref`, "
                "or a `$ref` is only a cycle"
            )
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1

    def _compile_value(self, schemas: Iterable[Schema]) -> str | None:
        return self._compile_branches(self._combine_branches(map(self._expand_schema, schemas)))

    def _compile_branches(self, branches: list[Branch]) -> str | None:
        compiled = [(branch, symbol) for branch in branches if (symbol := self._compile_branch(branch))]
        for type_name in ("string", "array", "object"):
            if len(group := {symbol for branch, symbol in compiled if allows_type(branch, type_name)}) > 1:
                self._competing_symbols += group
        symbols = list(dict.fromkeys(symbol for _, symbol in compiled))
        return self._rules.define_choice(symbols) if symbols else None

    def _combine_branches(self, factors: Iterable[list[Branch]]) -> list[Branch]:
        branches = []
        for parts in itertools.product(*factors):
            branches.append(tuple(dict.fromkeys(itertools.chain(*parts))))
            self._rules.charge_work(_NODE_WORK + len(branches[-1]))
        return branches

    def _expand_schema(self, schema: Schema) -> list[Branch]:
        if isinstance(schema, bool) or not schema:
            return [] if schema is False else [()]
        if id(schema) not in self._branches:
            self._rules.charge_work(_NODE_WORK)
            with self._enter_level():
                self._branches[id(schema)] = schema, self._expand_node(self._document.read_node(schema))
        return self._branches[id(schema)][1]

    def _expand_node(self, node: Node) -> list[Branch]:
        factors: list[list[Branch]] = [[(node,)], *map(self._expand_schema, node.all_of)]
        if node.reference is not None:
            factors.append(self._expand_schema(self._document.resolve_reference(node.reference)))
        if node.any_of is not None:
            factors.append([branch for item in node.any_of for branch in self._expand_schema(item)])
        for values in (node.enum, None if node.const is UNSET else [node.const]):
            if values is not None:
                factors.append(self._expand_values(values))
                self._enum_texts[node] = [item for item in values if isinstance(item, str)]
        node.enum = None  # The nodes of `_expand_values` enforce it.
        choices = [self._combine_branches(factors)]
        if node.one_of is not None:
            choices = [self._combine_branches([choices[0], self._expand_schema(item)]) for item in node.one_of]
            if self._document.is_strict:
                self._unchecked_choices.append(choices)
        return [*itertools.chain(*choices), *[(_NULL,)] * node.nullable]

    def _expand_values(self, values: list[Any]) -> list[Branch]:
        branches: list[Branch] = [(Node(enum=[item for item in values if not isinstance(item, list | dict)]),)]
        for value in values:
            if isinstance(value, list):
                items: list[Schema] = [{"const": item} for item in value]
                branches.append((Node("array", prefix_items=items, items=False, min_items=len(value)),))
            elif isinstance(value, dict):
                members: dict[str, Schema] = {key: {"const": item} for key, item in value.items()}
                branches.append((Node("object", properties=members, additional_properties=False, required=[*value]),))
        return branches

    def _compile_branch(self, branch: Branch) -> str | None:
        """While a branch is being compiled, references to it assume that it allows a value."""
        if (key := frozenset(branch)) in self._symbols:
            self._recursive_symbols.add(self._symbols[key])
            return self._symbols[key]
        name = self._symbols[key] = self._rules.create_rule_name()
        with self._enter_level():
            alternatives = list(filter(None, self._list_alternatives(branch)))
        if name not in self._recursive_symbols:
            self._symbols[key] = self._rules.define_choice(alternatives) if alternatives else None
        elif alternatives:
            self._rules.define_rule(name, alternatives)
        else:
            while key in self._symbols:  # The later entries may refer to `name`.
                self._symbols.popitem()
            self._symbols[key] = None
        return self._symbols[key]

    def _list_alternatives(self, branch: Branch) -> Iterable[str | None]:
        yield from self._list_scalars(branch)
        if allows_type(branch, "string"):
            yield self._compile_string(branch, self._strings)
        if all(node.enum is None for node in branch):
            if allows_type(branch, "array"):
                yield self._compile_array(branch)
            if allows_type(branch, "object"):
                yield self._compile_object(branch, self._strings, self._containers, self._compile_member)

    def _list_scalars(self, branch: Branch) -> Iterable[str | None]:
        """Yield terminals for the values that are neither strings nor containers."""
        is_allowed = functools.partial(allows_type, branch)
        for type_name, value, text in (("null", None, "null"), ("boolean", True, "true"), ("boolean", False, "false")):
            enums = (node.enum for node in branch if node.enum is not None)
            if is_allowed(type_name) and all(any(item is value for item in enum) for enum in enums):
                yield f'"{text}"'
        if is_allowed("number", "integer"):
            is_integer, values = not is_allowed("number"), self._intersect_enums(branch, (int, float))
            yield self._compile_number(branch, is_integer, values and [*itertools.filterfalse(is_long_integer, values)])
            for number in filter(is_long_integer, values or ()):
                if all(_allows_integer(node, number) for node in branch):
                    yield self._numbers.define_long_integer(Decimal(number), is_integer)

    def _compile_number(self, branch: Branch, is_integer: bool, values: list[int | float] | None) -> str | None:
        numbers = self._numbers
        if values == []:
            return None
        parts = [numbers.define_number(), *([numbers.define_integer()] if is_integer else [])]
        plain_count = len(parts)
        if values:
            parts.append(numbers.define_literals(map(_convert_number, values)))
        bounds = [(_convert_number(item[0]), *item[1:]) for node in branch for item in node.list_bounds()]
        parts += itertools.starmap(numbers.define_bound, bounds)
        multiples = {
            factor: terminal
            for factor in (_convert_number(node.multiple_of) for node in branch if node.multiple_of is not None)
            for terminal in self._try_keyword(functools.partial(numbers.define_multiple, bounds), factor)
        }
        parts += multiples.values()
        if not is_integer and (terminal := numbers.define_nearest_exponent(bounds, list(multiples))):
            parts.append(terminal)
        return self._intersect_parts(parts, parts[:plain_count], False)

    def _compile_string(self, branch: Branch, strings: StringTerminals) -> str | None:
        min_length = max((node.min_length for node in branch), default=0)
        max_length = _find_minimum(node.max_length for node in branch)
        texts = self._intersect_enums(branch, (str,))
        if texts == [] or (max_length is not None and min_length > max_length):
            return None
        parts = [strings.define_literals(texts)] if texts else []
        if min_length or max_length is not None:
            parts.append(strings.define_length(min_length, max_length))
        plain_count = len(parts)
        for node in branch:
            define_pattern = functools.partial(self._define_pattern, strings, max_length=max_length)
            patterns = [] if node.pattern is None else self._try_keyword(define_pattern, node.pattern)
            if node.format is not None:
                parts += self._try_keyword(functools.partial(self._define_format, strings, patterns), node)
            parts += patterns
        plain_parts = parts[:plain_count] or [strings.define_length()]
        if len(parts) > plain_count or plain_count > 1:
            samples = [text for part in parts for text in strings.list_samples(part)]
            return self._intersect_parts(parts, plain_parts, len(parts) > plain_count, samples)
        if texts or strings.is_raw or (max_length or min_length) <= _MAX_UNCHUNKED_LENGTH:
            return plain_parts[0]
        return self._long_strings.setdefault((min_length, max_length), self._rules.create_rule_name())

    def _define_format(self, strings: StringTerminals, patterns: list[str], node: Node) -> str:
        """`patterns` has the terminal of the `pattern` beside the format, if there is one."""
        if (name := node.format) not in FORMAT_PATTERNS:
            raise UnsupportedKeywordError(f"the `format` {name!r} is not supported")
        expression = FORMAT_PATTERNS[name]
        if patterns and name in LOCAL_FORMAT_PATTERNS:
            other_texts = f"~{strings.define_pattern(TIME_CHARACTERS_PATTERN)}"
            if self._rules.intersect_terminals([*patterns, other_texts]) is None:
                expression = LOCAL_FORMAT_PATTERNS[name]
        terminal = strings.define_pattern(expression)
        if name == "hostname":
            terminal = f"{terminal} & {strings.define_length(0, MAX_HOSTNAME_LENGTH)}"
        siblings = list(patterns)
        if (max_length := _find_minimum([node.max_length])) is not None or node.min_length:
            siblings.append(strings.define_length(node.min_length, max_length))
        if texts := self._enum_texts.get(node):
            siblings.append(strings.define_literals(texts))
        if siblings and self._rules.intersect_terminals([*siblings, terminal]) is None:
            raise UnsupportedKeywordError(
                f"the `format` {name!r} contradicts the `pattern`, length or `enum` beside it"
            )
        return terminal

    def _define_pattern(self, strings: StringTerminals, pattern: str, max_length: int | None = None) -> str:
        """The check of a whole pattern follows one short text, which may not reach its expensive groups."""
        terminal = strings.define_pattern(pattern)
        for group in strings.define_repeated_groups(pattern):
            lengths = [] if max_length is None else [strings.define_length(0, max_length)]
            self._rules.intersect_terminals([*lengths, group], has_pattern=True)
        return terminal

    def _intersect_parts(
        self, parts: list[str], plain_parts: list[str], has_pattern: bool, samples: Sequence[str] = ()
    ) -> str | None:
        """If the intersection is too expensive and the schema is not strict, only the expensive parts are ignored."""
        intersect = functools.partial(self._rules.intersect_terminals, has_pattern=has_pattern, samples=samples)
        if result := self._try_keyword(intersect, parts):
            return result[0]
        kept_parts, terminal = plain_parts, self._rules.intersect_terminals(plain_parts)
        for part in parts:
            candidates = [*kept_parts, part]
            if part not in kept_parts and candidates != parts and (result := self._try_keyword(intersect, candidates)):
                kept_parts, terminal = candidates, result[0]
        return terminal

    def _define_key_pattern(self, strings: StringTerminals, pattern: str) -> str:
        terminal = self._define_pattern(strings, pattern)
        self._rules.intersect_terminals([terminal], has_pattern=True, samples=strings.list_samples(terminal))
        return terminal

    def _compile_array(self, branch: Branch) -> str | None:
        schema_lists = [node.list_item_schemas() for node in branch]
        items = [
            self._compile_value(schemas[min(index, len(schemas) - 1)] for schemas in schema_lists)
            for index in range(max(map(len, schema_lists), default=1))
        ]
        min_count = max((node.min_items for node in branch), default=0)
        return self._containers.format_array(items, min_count, _find_minimum(node.max_items for node in branch))

    def _compile_member(self, key: str, name: str | None, schemas: Iterable[Schema]) -> Member | None:
        """`key` is the terminal of the key `name`, or of undeclared keys."""
        return (key, value) if (value := self._compile_value(schemas)) else None

    def _compile_object(
        self,
        branch: Branch,
        strings: StringTerminals,
        containers: ContainerRules,
        compile_member: Callable[[str, str | None, Iterable[Schema]], Member | None],
    ) -> str | None:
        members = ObjectMembers()
        required = dict.fromkeys(name for node in branch for name in node.required)
        names = dict.fromkeys([*(name for node in branch for name in node.properties), *required])
        patterns = {
            pattern: terminal
            for node in branch
            for pattern in node.pattern_properties
            for terminal in self._try_keyword(functools.partial(self._define_key_pattern, strings), pattern)
        }
        for name in names:
            key = strings.define_literals([name])
            matches = {
                pattern: bool(self._rules.intersect_terminals([key, item])) for pattern, item in patterns.items()
            }
            if member := compile_member(key, name, _list_member_schemas(branch, name, matches)):
                (members.required if name in required else members.optional).append(member)
            elif name in required:
                self._impossible_key = name
                return None
        other_key = [strings.define_length()]
        if names:
            other_key.append(f"~{strings.define_literals(names, has_word_escapes=True)}")
        for key, matches in self._split_keys(other_key, list(patterns.items())):
            if member := compile_member(key, None, _list_member_schemas(branch, None, matches)):
                members.undeclared.append(member)
        min_count = max((node.min_properties for node in branch), default=0)
        max_count = _find_minimum(node.max_properties for node in branch)
        expression = containers.format_object(members, min_count, max_count)
        if expression and min_count > len(members.required) + 1 and members.can_repeat_keys:
            self._document.report_unsupported(
                UnsupportedKeywordError(
                    "`minProperties` above one more than `required` needs `additionalProperties: false` and at most "
                    f"{MAX_TRACKED_KEYS} `properties`, because other keys may repeat"
                )
            )
        return expression

    def _split_keys(self, parts: list[str], patterns: list[tuple[str, str]]) -> list[tuple[str, dict[str, bool]]]:
        """Partition the keys that match `parts` by the patterns that they match."""
        if not patterns:
            return [(self._rules.define_terminal(" & ".join(parts)), {})]
        pattern, terminal = patterns[0]
        return [
            (key, matches | {pattern: is_match})
            for is_match, part in ((True, terminal), (False, f"~{terminal}"))
            if self._rules.intersect_terminals([*parts, part])
            for key, matches in self._split_keys([*parts, part], patterns[1:])
        ]

    def _intersect_enums(self, branch: Branch, types: Sequence[type]) -> list[Any] | None:
        enums = [node.enum for node in branch if node.enum is not None]
        self._rules.charge_work(sum(map(len, enums)))
        sets = [dict.fromkeys(item for item in enum if type(item) in types) for enum in enums]
        return [item for item in sets[0] if all(item in other for other in sets)] if sets else None

    def _try_keyword(self, define_terminal: Callable[[Any], T], value: object) -> list[T]:
        """Return the one result, or none if the keyword is ignored."""
        try:
            return [define_terminal(value)]
        except UnsupportedKeywordError as error:
            self._document.report_unsupported(error)
            return []


def allows_type(branch: Branch, *type_names: str) -> bool:
    """Return whether each node allows one of `type_names`."""
    type_lists = ([node.type] if isinstance(node.type, str) else node.type for node in branch if node.type)
    return all(any(name in names for name in type_names) for names in type_lists)


def _allows_integer(node: Node, number: int) -> bool:
    for value, is_upper, is_exclusive in node.list_bounds():
        bound = _convert_number(value)
        if (number > bound if is_upper else number < bound) or (is_exclusive and number == bound):
            return False
    return not node.multiple_of or number % Fraction(_convert_number(node.multiple_of)) == 0


def _list_member_schemas(branch: Branch, name: str | None, matches: dict[str, bool]) -> Iterable[Schema]:
    """`matches` lacks the patterns that are ignored. Any key may match those, so none is known to be additional."""
    for node in branch:
        schemas = [schema for pattern, schema in node.pattern_properties.items() if matches.get(pattern)]
        if name in node.properties:
            schemas.append(node.properties[name])
        is_additional = not schemas and node.pattern_properties.keys() <= matches.keys()
        if is_additional and node.additional_properties is not UNSET:
            schemas.append(node.additional_properties)
        yield from schemas


def _find_minimum(limits: Iterable[int | None]) -> int | None:
    return min((limit for limit in limits if limit is not None and limit < MAX_REPETITIONS), default=None)


def _convert_number(value: int | float) -> Decimal:
    return Decimal(repr(value))
