"""Converts the arguments of a call that has a tag for each key and value to JSON.

A string stands between its tags as it is, so only the values that the schema allows tell `5` from `"5"`.
"""

import json
import re
from collections.abc import Collection
from typing import NamedTuple

import msgspec

from stagewire.model.call_constraints import is_allowed
from stagewire.model.chat import ArgumentTypes, JsonObject, TagFormat

# In the text that `TaggedArguments` reads, these stand for control tokens. Decoded text has no surrogates.
MARKER_CHARACTERS = "\udc00\udc01\udc02\udc03\udc04"
_KEY_START, _KEY_END, _VALUE_START, _VALUE_END, _CALL_END = tuple(MARKER_CHARACTERS)
# Where the schema allows one of these types, its texts are no strings. Some templates print Python's literals.
SCALAR_PATTERNS = {
    "null": "null|None",
    "boolean": "true|True|false|False",
    "integer": r"-?(0|[1-9][0-9]*)([eE]\+?[0-9]+)?",
    "number": r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?",
}
CONTAINER_OPENINGS = {"array": "[", "object": "{"}
PYTHON_LITERALS = {"null": "None", "true": "True", "false": "False"}
_JSON_LITERALS = {python: text for text, python in PYTHON_LITERALS.items()}
_JSON_STRING = re.compile(r'"(?:[^"\\]|\\.)*"')


class Tags(NamedTuple):
    header_template: str  # For the name of a tool.
    header: re.Pattern[str]
    member: re.Pattern[str]  # The text before a value, with the key as its group, or else the end of the arguments.
    value_endings: tuple[str, ...]  # The last one is a suffix of the others.


TAGS: dict[TagFormat, Tags] = {
    "parameter": Tags(
        "<function={}>",
        re.compile(r"<function=([^>]+)>"),
        re.compile(r"<parameter=(.*?)>\n|\A\s*</function>", re.DOTALL),
        ("\n</parameter>", "</parameter>"),
    ),
    "arg_key": Tags(
        "{}\n",
        re.compile(rf"([^\s{MARKER_CHARACTERS}]+)(?=[\s{MARKER_CHARACTERS}])"),
        re.compile(rf"{_KEY_START}(.*){_KEY_END}\s*{_VALUE_START}|{_CALL_END}", re.DOTALL),
        (_VALUE_END,),
    ),
}


class TaggedArguments:
    """Reads the arguments of one call in pieces. A value that can only be a string is streamed, and others are not."""

    def __init__(self, tags: Tags, types: ArgumentTypes) -> None:
        self._tags, self._argument_types = tags, types
        self._value_ending = re.compile("|".join(map(re.escape, tags.value_endings)))
        self._unread_text = ""
        self._has_members = False
        self._types: tuple[str, ...] | None = None  # Of the current value. None between values.
        self._constraints: JsonObject | None = None
        self._value_texts: list[str] = []

    @property
    def is_in_value(self) -> bool:
        return self._types is not None

    def read_text(self, text: str) -> tuple[str, str | None]:
        """Return the JSON that `text` adds, and the text after the arguments if they have ended."""
        self._unread_text, output = self._unread_text + text, ""
        while True:
            if self._types is not None:
                output += self._read_value(self._types)
            if self._types is not None or not (match := self._tags.member.search(self._unread_text)):
                return output, None
            self._unread_text = self._unread_text[match.end() :]
            if (key := match[1]) is None:
                return output + ("}" if self._has_members else "{}"), self._unread_text
            self._types = self._argument_types.get_types(key)
            self._constraints = self._argument_types.get_constraints(key)
            output += (", " if self._has_members else "{") + _encode_string(key) + ": " + '"' * _is_string(self._types)
            self._has_members = True

    def _read_value(self, types: tuple[str, ...]) -> str:
        text = self._unread_text
        match = next((item for item in self._value_ending.finditer(text) if self._ends_value(item, types)), None)
        end = match.start() if match else self._find_partial_ending(text)
        self._unread_text = text[match.end() if match else end :]
        if match:
            self._types = None
        if _is_string(types):
            return _encode_string(text[:end])[1 : None if match else -1]
        self._value_texts.append(text[:end])
        if not match:
            return ""
        value, self._value_texts = "".join(self._value_texts), []
        converted = _convert_value(value, types)
        is_valid = converted is not None and (self._constraints is None or is_allowed(converted, self._constraints))
        return converted if converted and is_valid else _encode_string(value)

    def _ends_value(self, ending: re.Match[str], types: tuple[str, ...]) -> bool:
        """A string inside JSON may contain the ending that has neither a newline nor a control token."""
        if ending[0] == self._tags.value_endings[0] or _is_string(types):
            return True
        value = "".join(self._value_texts) + ending.string[: ending.start()]
        return not (_is_container(value, types) and '"' in _JSON_STRING.sub("", value))

    def _find_partial_ending(self, text: str) -> int:
        endings = self._tags.value_endings
        starts = range(max(0, len(text) - len(endings[0]) + 1), len(text))
        suffixes = (start for start in starts if any(item.startswith(text[start:]) for item in endings))
        return next(suffixes, len(text))


def _is_string(types: tuple[str, ...]) -> bool:
    return types == ("string",)


def _is_container(text: str, types: Collection[str]) -> bool:
    return any(text.startswith(opening) for name, opening in CONTAINER_OPENINGS.items() if name in types)


def _encode_string(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)


def _convert_value(text: str, types: Collection[str]) -> str | None:
    """Return the JSON of `text` as one of `types` other than a string, or None."""
    if any(re.fullmatch(pattern, text) for name, pattern in SCALAR_PATTERNS.items() if name in types):
        return _JSON_LITERALS.get(text, text)
    if _is_container(text, types) and ("string" not in types or _is_json(text)):
        return text
    return None


def _is_json(text: str) -> bool:
    try:
        msgspec.json.decode(text, type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError):
        return False
    return True
