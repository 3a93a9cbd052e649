"""The Lark definitions of one request's schemas, and the budget for building them."""

import itertools
import re
from collections.abc import Callable, Iterable, Sequence

MAX_WORK = 4_000_000  # A unit is one character of a definition, or about a microsecond of other work.
# Of one schema, with each group as a rule. llguidance recurses through them, and overflows its stack from 10,000.
_MAX_RULE_COUNT = 4_800
_TOO_COMPLEX = "the schemas are too complex: use fewer patterns, bounds, alternatives or properties"
_MASK_WORK = 400
_CHECK_FUEL = 2_000_000  # For each terminal. The process's limit of CPU time bounds the sum.
_PATTERN_MASK_COUNT = 8
_NAME_PATTERN = re.compile(r'(?<!")\b(?:T|rule)\d+\b')


class SchemaError(ValueError):
    """The schema cannot be enforced."""


class UnsupportedKeywordError(SchemaError):
    """One keyword cannot be enforced. The schema without it allows more values."""


class RuleSet:
    """`walk_grammar` is the function of that name in `matcher`, bound to a tokenizer."""

    def __init__(self, walk_grammar: Callable[[str, int, int, Sequence[str]], bool]) -> None:
        self._walk_grammar = walk_grammar
        self._definitions: dict[str, str] = {}
        self._terminal_names: dict[str, str] = {}
        self._choice_names: dict[tuple[str, ...], str] = {}
        self._is_satisfiable: dict[str, bool] = {}
        self._numbers = itertools.count()
        self._work = 0

    def charge_work(self, work: int) -> None:
        self._work += work
        if self._work > MAX_WORK:
            raise SchemaError(_TOO_COMPLEX)

    def create_rule_name(self) -> str:
        return f"rule{next(self._numbers)}"

    def define_rule(self, name: str, alternatives: Iterable[str], parameter: str = "") -> str:
        return self._add_definition(name, f"{name}{parameter}: " + "\n | ".join(alternatives))

    def define_choice(self, alternatives: list[str]) -> str:
        """Return a symbol for `alternatives`, which equal choices share."""
        if len(alternatives) == 1 and _NAME_PATTERN.fullmatch(alternatives[0]):
            return alternatives[0]
        if (name := self._choice_names.get(key := tuple(alternatives))) is None:
            name = self._choice_names[key] = self.define_rule(self.create_rule_name(), alternatives)
        return name

    def define_terminal(self, expression: str) -> str:
        if _NAME_PATTERN.fullmatch(expression):
            return expression
        if (name := self._terminal_names.get(expression)) is None:
            name = self._terminal_names[expression] = f"T{next(self._numbers)}"
            self._add_definition(name, f"{name}: {expression}")
        return name

    def convert_to_terminal(self, symbol: str, ancestors: tuple[str, ...] = ()) -> str | None:
        """Return a terminal that equals `symbol`, or None if a rule is recursive, undefined or has a parameter."""
        if not symbol.startswith("rule"):
            return symbol
        name, _, body = self._definitions.get(symbol, "").partition(": ")
        if name != symbol or symbol in ancestors:
            return None
        self.charge_work(len(body))
        terminals = {}
        for item in dict.fromkeys(_NAME_PATTERN.findall(body)):
            if (terminal := self.convert_to_terminal(item, (*ancestors, symbol))) is None:
                return None
            terminals[item] = terminal
        return self.define_terminal(_NAME_PATTERN.sub(lambda match: terminals[match[0]], body))

    def _add_definition(self, name: str, definition: str) -> str:
        self._definitions[name] = definition
        self.charge_work(len(definition))
        return name

    def intersect_terminals(
        self, expressions: list[str], has_pattern: bool = False, samples: Sequence[str] = ()
    ) -> str | None:
        """Return the terminal that matches what all `expressions` match, or None if there is no such text.

        The check of its cost also follows each of `samples` as far as it matches.
        """
        name = self.define_terminal(" & ".join(f"({expression})" for expression in expressions))
        if name not in self._is_satisfiable:
            self._is_satisfiable[name] = self._check_terminal(name, _PATTERN_MASK_COUNT if has_pattern else 1, samples)
        return name if self._is_satisfiable[name] else None

    def _check_terminal(self, name: str, mask_count: int, samples: Sequence[str]) -> bool:
        grammar = "\n".join([f"start: {name}", *self.list_definitions(name)])
        self.charge_work(mask_count * _MASK_WORK + len(grammar) // 8)
        try:
            return self._walk_grammar(grammar, _CHECK_FUEL, mask_count, samples)
        except UnsupportedKeywordError as error:
            reason = str(error)
        if mask_count > 1:
            raise UnsupportedKeywordError(
                "a `pattern` or `format` is too expensive to enforce: lower its repetition counts, make it less "
                f"ambiguous, or remove `minLength` and `maxLength` beside it ({reason})"
            )
        raise UnsupportedKeywordError(f"the constraints on a value or a key are too expensive to enforce ({reason})")

    def check_rule_count(self, symbol: str) -> None:
        definitions = self.list_definitions(symbol)
        self.charge_work(len(definitions))
        if sum(1 + text.count(" (") for text in definitions if text.startswith("rule")) > _MAX_RULE_COUNT:
            raise SchemaError(_TOO_COMPLEX)

    def list_definitions(self, text: str) -> list[str]:
        """Return the definitions that `text` refers to, directly or not."""
        return [self._definitions[name] for name in self.list_names(text) if name in self._definitions]

    def list_names(self, text: str) -> list[str]:
        """Return the symbols that `text` refers to, directly or not, including undefined ones."""
        names: dict[str, None] = {}
        pending = [text]
        while pending:
            for name in _NAME_PATTERN.findall(pending.pop()):
                if name not in names:
                    names[name] = None
                    pending.append(self._definitions.get(name, ""))
        return list(names)


def join_alternatives(alternatives: Iterable[str]) -> str:
    return f"({' | '.join(alternatives)})"


def format_repetition(expression: str, min_count: int, max_count: int | None) -> str:
    return '""' if max_count == 0 else f"({expression}){{{min_count},{'' if max_count is None else max_count}}}"
