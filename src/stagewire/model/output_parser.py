"""Splits a request's output into reasoning, content and tool calls, one token at a time."""

import itertools
import re
from collections import deque
from collections.abc import Callable
from typing import Literal, NamedTuple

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


class _TokenSpan(NamedTuple):
    """The offsets of a token's text in the output. They are equal for a token that ends inside a character."""

    token_index: int
    start: int
    end: int


def _get_marker_start(marker: Marker, span: _TokenSpan) -> int:
    """The span also has the text of preceding tokens that ended inside a character."""
    return max(span.start, span.end - len(marker.text))


def format_call_header(name: str, arguments_key: str) -> str:
    """Return the text that precedes a call's arguments."""
    return f'{{"name": "{name}", "{arguments_key}": '


class OutputParser:
    """`items` has at most one reasoning, then at most one content, then the calls. Only the last item grows.

    The request's grammar fixes the text around the arguments of a call, so the parser discards it unchecked.
    """

    def __init__(self, syntax: OutputSyntax) -> None:
        self.items: list[OutputItem] = []
        self.content_token_indexes: list[int] = []  # Of the tokens whose text is, or begins, in the content so far.
        self._syntax = syntax
        self._compact_headers = tuple(
            f'{"".join(opening)}"name":"{name}",{key}:'
            for name, opening, key in itertools.product(syntax.call_names, HEADER_OPENINGS, ARGUMENTS_KEYS)
        )
        self._parse_section: Callable[[str], None] = self._parse_answer_start
        if syntax.reasoning_end and not syntax.reasoning_start:
            self._parse_section = self._parse_reasoning
        self._has_reasoned = False
        self._reasoning_end_index = 0  # Of the marker's token, if `_has_reasoned`.
        markers = filter(None, (syntax.reasoning_start, syntax.reasoning_end, syntax.call_start))
        self._markers = {marker.token_id: marker for marker in markers}
        # Their tokens have arrived, but a possible stop string withholds text up to their ends.
        self._pending_markers: deque[tuple[Marker, _TokenSpan]] = deque()
        self._unparsed_text = ""  # It precedes the end of the first pending marker.
        self._parsed_length = 0
        self._last_span = _TokenSpan(-1, 0, 0)
        self._unassigned_spans: deque[_TokenSpan] = deque()  # Of the tokens that may still turn out to be content.
        self._held_text = ""  # A possible call header.
        self._deltas: list[Delta] = []
        self._depth = 0  # Of the JSON objects in the arguments.
        self._is_in_string = self._is_escaped = False

    @property
    def decoded_length(self) -> int:
        """The number of characters of the tokens so far, withheld ones included."""
        return self._last_span.end

    @property
    def reasoning_token_count(self) -> int:
        """The number of tokens up to the end of the reasoning item, if there is one."""
        if not self.items or self.items[0].kind != "reasoning":
            return 0
        return 1 + (self._reasoning_end_index if self._has_reasoned else self._last_span.token_index)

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

    def parse_token(self, token_id: int, text: str, withheld_count: int = 0, is_omitted: bool = False) -> list[Delta]:
        """The arguments are the token's in `texts`, `withheld_counts` and `omitted_indexes` of `OutputText`."""
        self._deltas = []
        self._unparsed_text += text
        released_length = self._parsed_length + len(self._unparsed_text)
        span = _TokenSpan(self._last_span.token_index + 1, self._last_span.end, released_length + withheld_count)
        self._last_span = span
        if token_id in self._markers or not is_omitted:
            self._unassigned_spans.append(span)
        if token_id in self._markers:
            self._pending_markers.append((self._markers[token_id], span))
        self._parse_released_markers(released_length)
        if not self._pending_markers:
            self._parse_section(self._take_text(released_length))
        return self._deltas

    def parse_ending(self, final_text: str) -> list[Delta]:
        """Parse the text that follows the last token, and release what was held."""
        self._deltas = []
        self._unparsed_text += final_text
        released_length = self._parsed_length + len(self._unparsed_text)
        self._parse_released_markers(released_length)
        if self._pending_markers and _get_marker_start(*self._pending_markers[0]) < released_length:
            self._parse_marker(*self._pending_markers.popleft(), released_length)  # A stop string begins inside it.
        self._parse_section(self._take_text(released_length))
        if self._parse_section == self._parse_answer_start:
            if self._syntax.is_header_required and self._held_text.strip():
                self._parse_section = self._parse_separator
            else:
                self._parse_content(self._take_held_text())
        return self._deltas

    def _take_text(self, end: int) -> str:
        """Remove and return the unparsed text up to the offset `end`."""
        length, self._parsed_length = end - self._parsed_length, end
        text, self._unparsed_text = self._unparsed_text[:length], self._unparsed_text[length:]
        return text

    def _parse_released_markers(self, released_length: int) -> None:
        while self._pending_markers and self._pending_markers[0][1].end <= released_length:
            self._parse_marker(*self._pending_markers.popleft(), released_length)

    def _parse_marker(self, marker: Marker, span: _TokenSpan, released_length: int) -> None:
        self._parse_section(self._take_text(_get_marker_start(marker, span)))
        is_expected = marker in self._list_expected_markers()
        # The content has already taken a span that begins with withheld text of the preceding tokens.
        if is_expected or not marker.text:
            if self.content_token_indexes[-1:] == [span.token_index]:
                self.content_token_indexes.pop()
            elif span in self._unassigned_spans:
                self._unassigned_spans.remove(span)
        if is_expected:
            self._enter_section(marker, span.token_index)
            self._take_text(min(span.end, released_length))

    def _list_expected_markers(self) -> list[Marker | None]:
        """Any other marker is text of the current section."""
        syntax, section = self._syntax, self._parse_section
        if section == self._parse_reasoning:
            return [syntax.reasoning_end]
        if section == self._parse_answer_start and not self._has_reasoned:
            return [syntax.reasoning_start, syntax.call_start]
        return [syntax.call_start] if section in (self._parse_answer_start, self._parse_content) else []

    def _enter_section(self, marker: Marker, token_index: int) -> None:
        if (held_text := self._take_held_text()).strip(" \n"):
            self._parse_content(held_text)
        if marker == self._syntax.reasoning_start:
            self._parse_section = self._parse_reasoning
        elif marker == self._syntax.reasoning_end:
            self._parse_section, self._has_reasoned = self._parse_answer_start, True
            self._reasoning_end_index = token_index
        else:
            self._parse_section = self._parse_separator

    def _parse_reasoning(self, text: str) -> None:
        self._append_text("reasoning", text if self.items else text.lstrip("\n"))

    def _parse_answer_start(self, text: str) -> None:
        whitespace = " \n\t" if "{" in self._held_text else " \n"
        if len(self._held_text) > 1 and not (self._held_text[-2:] + text).strip(whitespace):
            self._held_text += text  # A longer run decides nothing, and scanning it for each token would be quadratic.
            return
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
        start, spans = self._parsed_length - len(text), self._unassigned_spans
        while text and spans and spans[0].start < self._parsed_length:
            if (span := spans.popleft()).end > start or span.start == start:
                self.content_token_indexes.append(span.token_index)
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
