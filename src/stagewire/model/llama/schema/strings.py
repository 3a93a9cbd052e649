"""Terminals for JSON strings, with their quotes. A constraint applies to the characters after unescaping."""

import json
import re
from collections import deque
from collections.abc import Iterable

import msgspec
import regex

from stagewire.model.llama.schema.characters import (
    ALL_CHARACTERS,
    Ranges,
    find_class_ranges,
    format_characters,
    format_raw_characters,
    is_ascii_class,
)
from stagewire.model.llama.schema.rules import RuleSet, UnsupportedKeywordError, format_repetition, join_alternatives
from stagewire.model.llama.schema.samples import concatenate_samples, merge_samples, repeat_samples, select_character

CHUNK_LENGTH = 32  # Each character takes about 25 lexer states, for UTF-8 and escapes.
MAX_PATTERN_CHARACTERS = 4096
_MAX_GROUP_DEPTH = 32
_ASCII_CLASS_WORK = 200
_UNICODE_CLASS_WORK = 20_000
_LINE_CHARACTERS: Ranges = ((0, 9), (11, 12), (14, 0x2027), (0x202A, 0x10FFFF))  # `.` in ECMAScript.
_NEVER_ESCAPED = re.compile(r"[\w !#$%()*,.:;?@\[\]^{|}~-]", re.ASCII)  # Some encoders escape the characters of HTML.
_LITERAL_PIECE = re.compile(r"\w+|\W", re.ASCII)
_FLAGS = re.compile(r"(\^?)\(\?([isu]+)\)")
_GROUP_START = re.compile(r"\((?:\?P?<\w+>|\?([is]*):)?")
_QUANTIFIER = re.compile(r"(?:[*+?]|\{(\d{1,9})(,\d{0,9})?\})\??")
_CLASS = re.compile(
    r"\[\^?(?:\[:\w+:\]|\\.|[^\]\\])*\]|\\[pPux]\{[^}]*\}|\\[pP]\w|\\u\w{4}|\\x\w\w|\\[dDwWsSfnrtv0]|\\[\W_]|[^\\[]",
    re.DOTALL,
)
_TOKEN = re.compile(
    rf"\(\?<?[=!]|{_GROUP_START.pattern}|{_QUANTIFIER.pattern}|{_CLASS.pattern}|\\?.",
    re.DOTALL,
)
_ESCAPE = re.compile(r"\\u((?i:d[89ab][0-9a-f]{2}))\\u((?i:d[c-f][0-9a-f]{2}))|\\.", re.DOTALL)
_ANCHORS = {"^": "^", r"\A": "^", "$": "$", r"\z": "$", r"\Z": "$"}


def _join_surrogate_pair(escape: re.Match[str]) -> str:
    """As in ECMAScript, the escapes of a surrogate pair stand for one character."""
    if escape[1] is None:
        return escape[0]
    return rf"\u{{{ord(bytes.fromhex(escape[1] + escape[2]).decode('utf-16-be')):x}}}"


class _Group(msgspec.Struct):
    alternatives: list[list["_Group | str"]]  # A string is an anchor or a Lark expression.

    def has_anchor(self) -> bool:
        items = (item for sequence in self.alternatives for item in sequence)
        return any(item.has_anchor() if isinstance(item, _Group) else item in ("^", "$") for item in items)


class StringTerminals:
    def __init__(self, rules: RuleSet, *, is_raw: bool = False) -> None:
        """A raw string has neither quotes nor escapes."""
        self._rules = rules
        self.is_raw = is_raw
        self._classes: dict[tuple[str, str], str] = {}
        self._patterns: dict[str, str] = {}
        self._pattern_repetitions: dict[str, list[str]] = {}
        self._repetitions: list[str] = []  # Of the pattern that is being parsed.
        self._samples: dict[str, list[str]] = {}  # By the expression of a class or a repetition.
        self._pattern_samples: dict[str, list[str]] = {}  # By terminal, as JSON.
        self._any_character = self._define_characters(ALL_CHARACTERS)

    def define_length(self, min_length: int = 0, max_length: int | None = None) -> str:
        return self._define_string(format_repetition(self._any_character, min_length, max_length))

    def format_chunks(self, min_length: int, max_length: int | None) -> str:
        """Return the body of a rule that equals `define_length`, for a `max_length` of at least `CHUNK_LENGTH`.

        The lexer keeps states for each count of characters that it reaches, so here the parser counts whole chunks.
        """

        def define_part(opening: str, min_count: int, max_count: int, closing: str) -> str:
            characters = format_repetition(self._any_character, min_count, max_count)
            return self._rules.define_terminal(f"{opening} {characters} {closing}")

        quote = r'"\""'
        head, chunk = (define_part(opening, CHUNK_LENGTH, CHUNK_LENGTH, "") for opening in (quote, ""))

        def format_alternative(min_chunks: int, max_chunks: int | None, min_rest: int, max_rest: int) -> str:
            if max_chunks == 0:
                return define_part(quote, min_rest, max_rest, quote)
            chunks = format_repetition(chunk, min_chunks - 1, max_chunks and max_chunks - 1)
            return f"{head} {chunks} {define_part('', min_rest, max_rest, quote)}"

        first, min_rest = divmod(min_length, CHUNK_LENGTH)
        last, max_rest = (None, 0) if max_length is None else divmod(max_length, CHUNK_LENGTH)
        if first == last:
            return format_alternative(first, last, min_rest, max_rest)
        alternatives = [format_alternative(first, first, min_rest, CHUNK_LENGTH - 1)]
        if last != first + 1:
            alternatives.append(format_alternative(first + 1, last and last - 1, 0, CHUNK_LENGTH - 1))
        if last is not None:
            alternatives.append(format_alternative(last, last, 0, max_rest))
        return " | ".join(alternatives)

    def define_literals(self, texts: Iterable[str], *, has_word_escapes: bool = False) -> str:
        """No encoder escapes most of printable ASCII. A model that prefers another word would, if it could."""

        def format_piece(piece: str) -> str:
            return (
                f'"{piece}"' if _NEVER_ESCAPED.match(piece) and not has_word_escapes else self._define_class(piece, "")
            )

        pieces = (text if has_word_escapes else _LITERAL_PIECE.findall(text) for text in texts)
        return self._define_string(join_alternatives(" ".join(map(format_piece, items)) or '""' for items in pieces))

    def define_pattern(self, pattern: str) -> str:
        if pattern not in self._patterns:
            if len(pattern) > MAX_PATTERN_CHARACTERS:
                raise UnsupportedKeywordError(f"a `pattern` is longer than {MAX_PATTERN_CHARACTERS} characters")
            self._rules.charge_work(4 * len(pattern))
            self._repetitions = self._pattern_repetitions[pattern] = []
            flags = _FLAGS.match(pattern)
            body = _ESCAPE.sub(_join_surrogate_pair, flags[1] + pattern[flags.end() :] if flags else pattern)
            tokens = deque(match[0] for match in _TOKEN.finditer(body))
            tokens.append(")")
            group = self._parse_group(tokens, flags[2].replace("u", "") if flags else "")
            if tokens:
                raise UnsupportedKeywordError("a `pattern` has an unmatched `)`")
            self._patterns[pattern] = self._define_string(self._format_group(group, True, True))
            samples = self._build_samples(group)
            samples = samples if self.is_raw else [json.dumps(text, ensure_ascii=False) for text in samples]
            self._pattern_samples[self._patterns[pattern]] = samples
        return self._patterns[pattern]

    def list_samples(self, terminal: str) -> list[str]:
        """Return JSON texts that pass through the parts of the pattern, if `terminal` is one of `define_pattern`."""
        return self._pattern_samples.get(terminal, [])

    def _build_samples(self, item: _Group | str) -> list[str]:
        if isinstance(item, str):
            return self._samples.get(item, [""])
        return merge_samples(concatenate_samples(list(map(self._build_samples, items))) for items in item.alternatives)

    def define_repeated_groups(self, pattern: str) -> list[str]:
        """Return a string terminal for each group with a repetition count. Call `define_pattern` first."""
        return list(map(self._define_string, self._pattern_repetitions[pattern]))

    def _define_string(self, expression: str) -> str:
        return self._rules.define_terminal(expression if self.is_raw else rf'"\"" {expression} "\""')

    def _define_characters(self, ranges: Ranges) -> str:
        name = self._rules.define_terminal((format_raw_characters if self.is_raw else format_characters)(ranges))
        self._samples[name] = [select_character(ranges)]
        return name

    def _define_class(self, expression: str, flags: str) -> str:
        """Without `flags`, a single character stands for itself."""
        if (name := self._classes.get((expression, flags))) is None:
            if len(expression) == 1 and not flags:
                ranges: Ranges = ((ord(expression), ord(expression)),)
            else:
                self._rules.charge_work(_ASCII_CLASS_WORK if is_ascii_class(expression) else _UNICODE_CLASS_WORK)
                try:
                    ranges = find_class_ranges(expression, flags)
                except regex.error:
                    raise UnsupportedKeywordError(f"a `pattern` has the invalid class `{expression}`") from None
            name = self._classes[expression, flags] = self._define_characters(ranges)
        return name

    def _parse_group(self, tokens: deque[str], flags: str, depth: int = 0) -> _Group:
        """Consume `tokens` up to the parenthesis that closes the group."""
        if depth > _MAX_GROUP_DEPTH:
            raise UnsupportedKeywordError(f"a `pattern` nests more than {_MAX_GROUP_DEPTH} groups")
        alternatives: list[list[_Group | str]] = [[]]
        while tokens:
            token, items = tokens.popleft(), alternatives[-1]
            if token == ")":
                return _Group(alternatives)
            if token == "|":
                alternatives.append([])
            elif token in _ANCHORS:
                items.append(_ANCHORS[token])
            elif match := _GROUP_START.fullmatch(token):
                items.append(self._parse_group(tokens, flags + (match[1] or ""), depth + 1))
            elif match := _QUANTIFIER.fullmatch(token):
                if not items or _QUANTIFIER.fullmatch(tokens[0]):
                    raise UnsupportedKeywordError("a `pattern` has a quantifier with nothing to repeat")
                items[-1] = self._repeat_item(items[-1], match)
            elif token == ".":
                items.append(self._any_character if "s" in flags else self._define_characters(_LINE_CHARACTERS))
            elif _CLASS.fullmatch(token) and "--" not in _ESCAPE.sub("_", token)[:-2]:  # It may be a set difference.
                items.append(self._define_class(token, flags))
            else:
                raise UnsupportedKeywordError(f"`{token}` in a `pattern` is not supported")
        raise UnsupportedKeywordError("a `pattern` has an unmatched `(`")

    def _repeat_item(self, item: _Group | str, quantifier: re.Match[str]) -> _Group | str:
        if quantifier[0][0] == "?":
            return _Group([[item], []])
        expression = self._format_sequence([item], False, False)
        if quantifier[1] is None:
            repetition = f"({expression}){quantifier[0][0]}"
            self._samples[repetition] = repeat_samples(self._build_samples(item), 1, None)
            return repetition
        min_count, max_text = int(quantifier[1]), (quantifier[2] or quantifier[1]).lstrip(",")
        if max_text and int(max_text) < min_count:
            raise UnsupportedKeywordError(f"a `pattern` has the invalid quantifier `{quantifier[0]}`")
        counts = min_count, int(max_text) if max_text else None
        repetition = format_repetition(expression, *counts)
        self._samples[repetition] = repeat_samples(self._build_samples(item), *counts)
        if isinstance(item, _Group):
            self._repetitions.append(repetition)
        return repetition

    def _format_group(self, group: _Group, is_start: bool, is_end: bool) -> str:
        sequences = (self._format_sequence(items, is_start, is_end) for items in group.alternatives)
        return self._rules.define_terminal(join_alternatives(sequences))

    def _format_sequence(self, items: list[_Group | str], is_start: bool, is_end: bool) -> str:
        """At the start or the end of the pattern, any text may precede or follow unless there is an anchor."""
        while is_start and items[:1] == ["^"]:
            items, is_start = items[1:], items[1:2] == ["^"]
        while is_end and items[-1:] == ["$"]:
            items, is_end = items[:-1], items[-2:-1] == ["$"]
        parts, any_text = [], f"{self._any_character}*"
        for index, item in enumerate(items):
            is_first, is_last = is_start and index == 0, is_end and index == len(items) - 1
            if item in ("^", "$"):
                raise UnsupportedKeywordError("an anchor in the middle of a `pattern` is not supported")
            if isinstance(item, _Group) and item.has_anchor():
                parts.append(self._format_group(item, is_first, is_last))
            else:
                expression = self._format_group(item, False, False) if isinstance(item, _Group) else item
                parts += [any_text] * is_first + [expression] + [any_text] * is_last
        return " ".join(parts) or (any_text if is_start or is_end else '""')
