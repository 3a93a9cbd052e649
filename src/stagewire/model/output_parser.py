"""Splits a request's output into reasoning, content and tool calls, one token at a time."""

import itertools
import re
from collections.abc import Callable
from typing import Literal

import msgspec

from stagewire.model.chat import Marker, OutputSyntax

ItemKind = Literal["reasoning", "content", "call"]
Delta = tuple[int, str]  # The index of an item, and the text that is appended to it.

# Models spell a header in several ways. These are its JSON tokens, between which any whitespace may stand.
_TYPE_TOKENS = ("{", '"type"', ":", '"function"', ",")
HEADER_OPENINGS = (("{",), _TYPE_TOKENS, (*_TYPE_TOKENS, '"function"', ":", "{"))  # They precede `"name"`.
ARGUMENTS_KEYS = ('"arguments"', '"parameters"')
_CALL_HEADER = re.compile(r'"name"\s*:\s*"([^"]+)"\s*,\s*"\w+"\s*:(?: |(?=\{))')
_STRING_OR_WHITESPACE = re.compile(r'("[^"]*"?)|[ \t\n]+')


class OutputItem(msgspec.Struct):
    kind: ItemKind
    name: str = ""  # Of the called tool.
    texts: list[str] = []  # Of a call: its arguments.

    def get_text(self) -> str:
        return "".join(self.texts)


def format_call_header(name: str, arguments_key: str) -> str:
    """Return the text that precedes a call's arguments."""
    return f'{{"name": "{name}", "{arguments_key}": '


class OutputParser:
    """`items` has at most one reasoning, then at most one content, then the calls. Only the last item grows.

    The request's grammar fixes the text around the arguments of a call, so the parser discards it unchecked.
    """

    def __init__(self, syntax: OutputSyntax) -> None:
        self.items: list[OutputItem] = []
        self._syntax = syntax
        self._compact_headers = tuple(
            f'{"".join(opening)}"name":"{name}",{key}:'
            for name, opening, key in itertools.product(syntax.call_names, HEADER_OPENINGS, ARGUMENTS_KEYS)
        )
        self._parse_section: Callable[[str], None] = self._parse_answer_start
        if syntax.reasoning_end and not syntax.reasoning_start:
            self._parse_section = self._parse_reasoning
        self._has_reasoned = False
        self._marker: Marker | None = None  # Its token has arrived, but a possible stop string withholds its text.
        self._unsplit_text = ""  # Up to the text of `_marker`.
        self._held_text = ""  # A possible call header.
        self._deltas: list[Delta] = []
        self._depth = 0  # Of the JSON objects in the arguments.
        self._is_in_string = self._is_escaped = False

    @property
    def has_truncated_call(self) -> bool:
        """Whether the text so far ends after the marker of a call, or inside its header or its arguments."""
        if self._parse_section != self._parse_separator:
            return self._parse_section == self._parse_arguments
        openings = filter(None, ["{", self._syntax.call_start.text if self._syntax.call_start else ""])
        return not self.items or self.items[-1].kind != "call" or any(text in self._held_text for text in openings)

    def convert_finish_reason(self, reason: str | None) -> str | None:
        """A call that a stop string or the token limit truncated does not count."""
        has_calls = bool(self.items) and self.items[-1].kind == "call" and self._depth == 0
        return "tool_calls" if reason == "stop" and has_calls and self.items[-1].texts else reason

    def parse_token(self, token_id: int, text: str) -> list[Delta]:
        self._deltas = []
        self._marker = self._marker or self._match_marker(token_id)
        if self._marker is None:
            self._parse_section(text)
            return self._deltas
        self._unsplit_text += text
        if (index := self._unsplit_text.rfind(self._marker.text)) >= 0:
            marker, text, self._marker, self._unsplit_text = self._marker, self._unsplit_text, None, ""
            self._parse_section(text[:index])
            self._enter_section(marker)
            self._parse_section(text[index + len(marker.text) :])
        return self._deltas

    def parse_ending(self, final_text: str) -> list[Delta]:
        """Parse the text that follows the last token, and release what was held."""
        self._deltas = []
        self._parse_section(self._unsplit_text + final_text)
        if self._parse_section == self._parse_answer_start:
            self._parse_content(self._take_held_text())
        return self._deltas

    def _match_marker(self, token_id: int) -> Marker | None:
        syntax, section = self._syntax, self._parse_section
        markers: tuple[Marker | None, ...] = ()
        if section == self._parse_reasoning:
            markers = (syntax.reasoning_end,)
        elif section == self._parse_answer_start and not self._has_reasoned:
            markers = (syntax.reasoning_start, syntax.call_start)
        elif section in (self._parse_answer_start, self._parse_content):
            markers = (syntax.call_start,)
        return next((marker for marker in markers if marker and marker.token_id == token_id), None)

    def _enter_section(self, marker: Marker) -> None:
        if (held_text := self._take_held_text()).strip(" \n"):
            self._parse_content(held_text)
        if marker == self._syntax.reasoning_start:
            self._parse_section = self._parse_reasoning
        elif marker == self._syntax.reasoning_end:
            self._parse_section, self._has_reasoned = self._parse_answer_start, True
        else:
            self._parse_section = self._parse_separator

    def _parse_reasoning(self, text: str) -> None:
        self._append_text("reasoning", text if self.items else text.lstrip("\n"))

    def _parse_answer_start(self, text: str) -> None:
        text = self._take_held_text() + text
        text, start = text.lstrip("\n") if self._has_reasoned else text, text.lstrip(" \n")
        headers = self._syntax.call_headers
        if self._compact_headers and start.startswith("{"):
            start, headers = _STRING_OR_WHITESPACE.sub(r"\1", start), self._compact_headers
        if start.startswith(headers):
            self._parse_section = self._parse_separator
        elif not start or any(header.startswith(start) for header in headers):
            self._held_text = text
            return
        else:
            self._parse_section = self._parse_content
        self._parse_section(text)

    def _parse_content(self, text: str) -> None:
        self._append_text("content", text)

    def _parse_separator(self, text: str) -> None:
        self._held_text += text
        if match := _CALL_HEADER.search(self._held_text):
            self.items.append(OutputItem("call", match[1]))
            self._deltas.append((len(self.items) - 1, ""))
            self._parse_section = self._parse_arguments
            self._parse_arguments(self._take_held_text()[match.end() :])

    def _parse_arguments(self, text: str) -> None:
        for index, character in enumerate(text):
            if self._is_escaped:
                self._is_escaped = False
            elif character == '"':
                self._is_in_string = not self._is_in_string
            elif self._is_in_string:
                self._is_escaped = character == "\\"
            elif character in "{}":
                self._depth += 1 if character == "{" else -1
                if self._depth == 0:
                    self._append_text("call", text[: index + 1])
                    self._parse_section = self._parse_separator
                    self._parse_separator(text[index + 1 :])
                    return
        self._append_text("call", text)

    def _take_held_text(self) -> str:
        text, self._held_text = self._held_text, ""
        return text

    def _append_text(self, kind: ItemKind, text: str) -> None:
        if not text:
            return
        if not self.items or self.items[-1].kind != kind:
            self.items.append(OutputItem(kind))
        self.items[-1].texts.append(text)
        index = len(self.items) - 1
        if self._deltas and self._deltas[-1][0] == index:
            text = self._deltas.pop()[1] + text
        self._deltas.append((index, text))
