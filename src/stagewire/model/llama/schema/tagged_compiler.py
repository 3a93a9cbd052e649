"""Compiles a tool's schema for arguments that have a tag for each key and value, as `TaggedArguments` reads them."""

import json
import re
from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import astuple

from stagewire.model.call_constraints import checks_containers
from stagewire.model.call_tags import CONTAINER_OPENINGS, PYTHON_LITERALS, SCALAR_PATTERNS
from stagewire.model.chat import ArgumentTypes, JsonObject, TagFormat
from stagewire.model.llama.schema.argument_types import ALL_TYPES
from stagewire.model.llama.schema.compiler import Branch, SchemaCompiler, allows_type
from stagewire.model.llama.schema.containers import ContainerRules, Member
from stagewire.model.llama.schema.document import Node, Schema
from stagewire.model.llama.schema.formats import FORMAT_PATTERNS
from stagewire.model.llama.schema.rules import RuleSet, join_alternatives
from stagewire.model.llama.schema.strings import StringTerminals

_PARAMETER_END = r"/\n?<\/parameter>/"
_JSON_STRING = r'"([^"\\]|\\.)*"'
_CLOSED_STRINGS = f'/([^"]|{_JSON_STRING})*/'
_JSON_ITEM = rf"(\s*(\[|\{{|{_JSON_STRING}\s*:))*\s*({_JSON_STRING}|{'|'.join(SCALAR_PATTERNS.values())})?[\s\]\}}]*"
_JSON_ARRAY = rf"\[{_JSON_ITEM}(,{_JSON_ITEM})*\]\s*"  # It matches every array, and also some with unpaired brackets.
# The texts whose second character could continue a container. A bare bracket counts, because a line break follows it.
_CONTAINER_PREFIXES = {"array": r'\[([\s"\[\]\{0-9tfn-](?s:.*))?', "object": r'\{([\s"\}](?s:.*))?'}
_UNCONSTRAINED = astuple(Node())


class TaggedCompiler(SchemaCompiler):
    """`markers` are the symbols for the start and the end of a key, those of a value, and the end of a call."""

    def __init__(self, rules: RuleSet, tag_format: TagFormat, markers: Sequence[str]) -> None:
        super().__init__(rules)
        self._raw_strings = StringTerminals(rules, is_raw=True)
        self._markers = markers if tag_format == "arg_key" else None
        self._space = rules.define_terminal(r"/[ \n]{1,3}/") + "?"
        closing = rules.define_choice([f"{self._space} {markers[-1] if self._markers else json.dumps('</function>')}"])
        self._tags = ContainerRules(rules, closing)
        self._types = ArgumentTypes()

    def compile_arguments(self, schema: JsonObject, is_strict: bool, types: ArgumentTypes) -> str:
        """Return the name of a rule for the members and the closing tag. Raises `SchemaError`."""
        self._types = types
        return self.compile_schema(schema, is_strict=is_strict, is_object=True, compile_root=self._compile_members)

    def _compile_members(self, schemas: Iterable[Schema]) -> str | None:
        branches = self._combine_branches(map(self._expand_schema, schemas))
        objects = (item for item in branches if allows_type(item, "object") and all(node.enum is None for node in item))
        expressions = (
            self._compile_object(item, self._raw_strings, self._tags, self._compile_tags) for item in objects
        )
        return self._rules.define_choice(symbols) if (symbols := list(filter(None, expressions))) else None

    def _compile_tags(self, key: str, name: str | None, schemas: Iterable[Schema]) -> Member | None:
        branches = self._combine_branches(map(self._expand_schema, schemas))
        if not (values := self._list_values(branches, self._types.get_types(name), self._types.get_constraints(name))):
            return None
        if name is None:  # The parser reads a key that another alternative declares with that one's types.
            declared = [f"~{self._raw_strings.define_literals(self._types.declared)}"] if self._types.declared else []
            key = self._rules.define_terminal(" & ".join([key, r"/[^<>\n]+/", *declared]))
        if self._markers:
            key_start, key_end, value_start, *_ = self._markers
            opening = f"{key_start} {self._rules.define_terminal(key)} {key_end} {self._space} {value_start}"
        else:
            opening = self._rules.define_terminal(rf'"<parameter=" {key} ">\n"')
        return self._rules.define_choice([f"{self._space} {opening}"]), self._rules.define_choice(values)

    def _list_values(self, branches: list[Branch], types: tuple[str, ...], constraints: JsonObject | None) -> list[str]:
        """Each includes its closing tag. The parser takes text for one of the other `types` if `constraints` let it."""
        is_free = any(all(astuple(node) == _UNCONSTRAINED for node in branch) for branch in branches)
        if is_free and ALL_TYPES.issubset(types):
            return self._close_string(self._raw_strings.define_length(), types, True)
        scalar_patterns = [pattern for name, pattern in SCALAR_PATTERNS.items() if name in types]
        string_branches = [branch for branch in branches if "string" in types and allows_type(branch, "string")]
        strings = [string for item in string_branches if (string := self._compile_string(item, self._raw_strings))]
        is_checked = constraints is not None and checks_containers(constraints)
        values: list[str] = []
        exclusions = scalar_patterns * (constraints is None)
        are_containers_text = is_checked and any(map(_allows_any_container_text, string_branches))
        for name in (name for name in CONTAINER_OPENINGS if name in types):
            if not are_containers_text:
                value, exclusion = self._compile_container(branches, name, strings, is_checked)
                values += filter(None, [value])
                exclusions += filter(None, [exclusion])
            elif self._document.is_strict:  # The parser would ignore an unsupported keyword, so this must report it.
                self._compile_container(branches, name, [], is_checked)
        for string in strings:
            text = self._rules.intersect_terminals([string, f"~/{'|'.join(exclusions)}/"]) if exclusions else string
            values += self._close_string(text, types, are_containers_text) if text else []
        for branch in branches if scalar_patterns else ():
            for scalar in filter(None, self._list_scalars(branch)):
                literal = PYTHON_LITERALS.get(scalar.strip('"'))
                spellings = join_alternatives([scalar, f'"{literal}"']) if literal else scalar
                if terminal := self._rules.intersect_terminals([spellings, f"/{'|'.join(scalar_patterns)}/"]):
                    values.append(self._close_terminal(terminal))
        return list(dict.fromkeys(values))

    def _compile_container(
        self, branches: list[Branch], type_name: str, strings: list[str], is_checked: bool
    ) -> tuple[str | None, str | None]:
        """Return the value with its closing tag, and a pattern for the texts that `strings` must exclude.

        The lexer is greedy, so a string with the container's first two characters displaces it,
        unless that is one terminal too.
        """
        restriction = Node(type=type_name)  # type: ignore[arg-type]
        symbol = self._compile_branches([(*item, restriction) for item in branches if allows_type(item, type_name)])
        (opening,) = _list_opening_patterns([type_name])
        terminal = self._rules.convert_to_terminal(symbol) if symbol and strings and type_name == "array" else None
        if terminal and any(self._rules.intersect_terminals([string, f"/{opening}/"]) for string in strings):
            return self._close_terminal(terminal), None if is_checked else _JSON_ARRAY
        return symbol and f"{symbol} {self._markers[3] if self._markers else _PARAMETER_END}", _CONTAINER_PREFIXES[
            type_name
        ]

    def _close_terminal(self, terminal: str) -> str:
        """A closing tag that is text belongs to the lexeme, or else a string that continues would displace it."""
        if self._markers:
            return f"{terminal} {self._markers[3]}"
        return self._rules.define_terminal(f"{terminal} {_PARAMETER_END}")

    def _close_string(self, terminal: str, types: tuple[str, ...], has_containers: bool) -> list[str]:
        """`TaggedArguments` skips a `</parameter>` without a newline inside an open string of a possible container.

        Only if `has_containers`, because `terminal` stands for those too, may the text contain one there.
        """
        if self._markers:
            return [self._close_terminal(terminal)]
        bare_end = r"~/(?s:.*)\n/"
        if openings := _list_opening_patterns(types):
            bare_end = f"{bare_end} & (~/{'|'.join(openings)}/ | {_CLOSED_STRINGS})"
        prefix = rf"(/(?s:.*)\n/ | ({bare_end}))" if has_containers else "/(?s:.*)/"
        if not (text := self._rules.intersect_terminals([terminal, rf"~({prefix} /<\/parameter>(?s:.*)/)"])):
            return []
        return [self._rules.define_terminal(rf'({text} "\n" | ({text} & {bare_end})) "</parameter>"')]


def _list_opening_patterns(types: Collection[str]) -> list[str]:
    return [re.escape(text) + "(?s:.*)" for name, text in CONTAINER_OPENINGS.items() if name in types]


def _allows_any_container_text(branch: Branch) -> bool:
    return all(
        (node.enum, node.pattern, node.max_length) == (None, None, None)
        and node.format not in FORMAT_PATTERNS
        and node.min_length <= len("[]")
        for node in branch
    )
