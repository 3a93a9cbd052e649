"""The state machine that assigns the text and the markers of an output to its reasoning, its content and its calls.

A call inside the reasoning is a draft. It is the answer only if the model ends its output without another one.
"""

import re
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from stagewire.model.call_tags import TaggedArguments
from stagewire.model.call_text import PUNCTUATION, WHITESPACE, CallFormat, JsonArguments, match_header
from stagewire.model.chat import Marker, OutputSyntax
from stagewire.model.output_items import ItemList

# A header may begin after a line and its blank lines. The text that opens a list of calls may begin at any "<".
_LINE, _LINE_END = re.compile(r"[^\n]*(\s*\n)?"), re.compile(r"\n")
_LIST_LINE, _LIST_LINE_END = re.compile(r".?[^\n<]*(\s*\n|(?=<))?"), re.compile(r"\n|(?=<)")
_CALL_PUNCTUATION = re.compile(rf"\A[{WHITESPACE}{PUNCTUATION}]*[{PUNCTUATION}]")


class Piece(NamedTuple):
    text: str
    end: int  # The offset of the end of `text` in the output.
    marker: Marker | None = None  # Its token has the text `text`.


class SectionParser:
    """The request's grammar fixes the text between a call's header and its end, so that is discarded unchecked."""

    def __init__(self, syntax: OutputSyntax, output: ItemList) -> None:
        self.reasoning_end: int | None = None  # The offset at which the reasoning has ended.
        self.is_reasoning = bool(syntax.reasoning_end and not syntax.reasoning_start)
        self._syntax, self._output = syntax, output
        self._format = CallFormat(syntax)
        self._line, self._line_end = (_LIST_LINE, _LIST_LINE_END) if syntax.is_call_list else (_LINE, _LINE_END)
        self._parse_text: Callable[[str], None] = self._parse_line_start
        self._end = 0  # Of the current piece.
        self._held_text = ""  # A possible header.
        self._marker_text = ""  # It precedes `_held_text` in `_parse_marked_text`.
        self._leading_text = ""  # Blank text, which is content only if other content follows it.
        self._draft: list[Piece] = []  # From the first draft's header to the end of the reasoning.
        self._draft_parser: SectionParser | None = None  # It reads `_draft` as an answer.
        self._draft_marker_text = ""
        self._is_draft_accepted = False
        self._is_header_expected = False
        self._has_content = False
        self._call_count = 0
        self._accepts_calls = True
        self._arguments: JsonArguments | TaggedArguments = JsonArguments()

    @property
    def has_truncated_call(self) -> bool:
        """Whether the text so far ends after the marker of a call, or inside its header or its arguments."""
        if self._parse_text != self._parse_separator:
            return self._parse_text == self._parse_arguments
        openings = filter(None, ["{", self._syntax.call_start.text if self._syntax.call_start else ""])
        return self._is_header_expected or any(text in self._held_text for text in openings)

    @property
    def has_complete_calls(self) -> bool:
        return self._call_count > 0 and self._parse_text != self._parse_arguments

    def parse_piece(self, piece: Piece) -> None:
        self._end = piece.end
        is_name = (
            self._parse_text == self._parse_marked_text
            and self._held_text.lstrip(WHITESPACE) in self._syntax.call_names
        )
        if is_name and piece.marker in self._format.marker_characters:
            self._end -= len(piece.text)
            self._resolve_marked_text(True)
            self._end = piece.end
        if self._parse_text == self._parse_draft and not self._ends_draft(piece.marker):
            self._append_draft(piece)
        elif piece.marker is None or not self._parse_marker(piece.marker, piece.text):
            self._parse_text(piece.text)
            if piece.marker and self._parse_text == self._parse_line and self._has_line_calls:
                self._parse_text = self._parse_line_start  # In the grammar, a header may follow a control token.

    def parse_ending(self, is_truncated: bool) -> None:
        is_first_call = self._syntax.is_header_required and not (self.is_reasoning or self._call_count)
        if is_first_call and self._parse_text == self._parse_line_start and self._held_text.strip():
            self._begin_call("")
        self._reject_header(self._end)
        if is_truncated and self._syntax.rejects_truncated_drafts:
            self._reject_draft()
        if self._draft:
            self._accept_draft()
            self.parse_ending(is_truncated)
        elif not self._call_count and not self.has_truncated_call:
            self._append_leading_text(self._end)

    def _parse_marker(self, marker: Marker, text: str) -> bool:
        """Return False if the marker has no meaning in this section, so that its text is ordinary text."""
        syntax = self._syntax
        if (
            self._parse_text in (self._parse_separator, self._parse_arguments)
            and marker in self._format.marker_characters
            and (marker == syntax.argument_markers[-1] or not self._arguments.is_in_value)
        ):
            self._parse_text(self._format.marker_characters[marker])
            return True
        follows_call = self._output.last_kind == "call" and not self._held_text.strip(WHITESPACE)
        if marker == syntax.call_end and (
            self._parse_text == self._parse_separator or (self._parse_text == self._parse_line_start and follows_call)
        ):
            self._held_text, self._parse_text = "", self._parse_line_start
            return True
        if self._parse_text in (self._parse_separator, self._parse_arguments, self._discard_text):
            return False
        self._reject_header(self._end - len(text))  # In the grammar, no header continues after a control token.
        if self._is_answer_json and self._has_content:  # It is inside a string.
            return False
        is_first = not (self.is_reasoning or self._output.items) and self.reasoning_end is None
        if marker == syntax.reasoning_start and is_first:
            self.is_reasoning, self._leading_text = True, ""
        elif marker == syntax.reasoning_end and self.is_reasoning:
            self.is_reasoning, self.reasoning_end = False, self._end
        elif marker != syntax.call_start or (self.is_reasoning and not syntax.is_interleaved):
            return False
        elif self.is_reasoning or self._is_draft_accepted:  # The marker alone may be a quotation.
            self._marker_text, self._parse_text = text, self._parse_marked_text
            return True
        else:
            self._begin_call("")
            return True
        self._parse_text = self._parse_line_start
        return True

    def _reject_header(self, end: int) -> None:
        """Release a possible header as text. `end` is the offset of its end."""
        if self._parse_text in (self._parse_line_start, self._parse_marked_text):
            text, self._marker_text = self._marker_text + self._take_held_text(), ""
            self._append_text(text, end)
            self._parse_text = self._parse_line if text.strip(WHITESPACE + PUNCTUATION) else self._parse_line_start

    @property
    def _is_answer_json(self) -> bool:
        return self._syntax.has_json_content and not (self.is_reasoning or self._call_count)

    @property
    def _has_line_calls(self) -> bool:
        """Whether a header that begins any line of the current section begins a call."""
        return self._syntax.is_interleaved and bool(self._syntax.call_headers) and not self._is_answer_json

    def _match_line(self, text: str) -> bool | None:
        if self._has_line_calls:
            text = text.lstrip(WHITESPACE.replace("\n", PUNCTUATION))
        elif self._syntax.call_headers and not self.is_reasoning:
            text = text.lstrip(" \n")
        else:
            return False
        if not text.startswith(self._syntax.call_headers[0][0]):
            return False if text else None
        if self._syntax.call_names and not (self._is_answer_json or self._syntax.is_call_list):
            return self._format.match_any_header(text)
        return match_header(text, self._syntax.call_headers)

    def _hold_whitespace(self, text: str) -> bool:
        """A longer run inside a header decides nothing, and scanning it for each token would be quadratic."""
        if is_held := not (self._held_text[-2:] + text).strip(WHITESPACE) and "{" in self._held_text[:-2]:
            self._held_text += text
        return is_held

    def _parse_line_start(self, text: str) -> None:
        if self._hold_whitespace(text):
            return
        text = self._take_held_text() + text
        while (is_header := self._match_line(text)) is False:
            line = self._line.match(text) if self._has_line_calls else None
            length = line.end() if line else len(text)
            self._append_text(text[:length], self._end - len(text) + length)
            text = text[length:]
            if line is None or line[1] is None:
                self._parse_text = self._parse_line
                return
        if is_header:
            self._begin_call(text)
        else:
            self._held_text = text

    def _parse_line(self, text: str) -> None:
        line_end = self._line_end.search(text) if self._has_line_calls else None
        length = line_end.end() if line_end else len(text)
        self._append_text(text[:length], self._end - len(text) + length)
        if line_end:
            self._parse_text = self._parse_line_start
            self._parse_line_start(text[length:])

    def _parse_marked_text(self, text: str) -> None:
        if self._hold_whitespace(text):
            return
        self._held_text += text
        if (is_header := self._format.match_any_header(self._held_text)) is not None:
            self._resolve_marked_text(is_header)

    def _resolve_marked_text(self, is_header: bool) -> None:
        text, marker_text, self._marker_text = self._take_held_text(), self._marker_text, ""
        if is_header:
            self._draft_marker_text = marker_text
            self._begin_call(text)
        else:
            self._append_text(marker_text, self._end - len(text))
            self._parse_text = self._parse_line_start
            self._parse_line_start(text)

    def _parse_draft(self, text: str) -> None:
        """`text` begins before the header of the first draft."""
        syntax = replace(self._syntax, is_single_call=False, is_header_required=False, has_json_content=False)
        self._draft_parser = parser = SectionParser(syntax, ItemList())
        parser.is_reasoning, parser.reasoning_end, parser._is_draft_accepted = False, self._end, True
        parser._begin_call(text)
        self._draft.append(Piece(text, self._end))

    def _append_draft(self, piece: Piece) -> None:
        self._draft.append(piece)
        if self._draft_parser is not None:
            self._draft_parser.parse_piece(piece)

    def _ends_draft(self, marker: Marker | None) -> bool:
        """Inside the arguments of a draft, the end of the reasoning is part of a string."""
        parser = self._draft_parser
        is_in_arguments = parser is not None and parser._parse_text == parser._parse_arguments
        return marker is not None and marker == self._syntax.reasoning_end and not is_in_arguments

    def _accept_draft(self) -> None:
        (first, *pieces), self._draft, self._leading_text = self._draft, [], ""
        self.reasoning_end = first.end - len(first.text) - len(self._draft_marker_text)
        self.is_reasoning, self._is_draft_accepted, self._end = False, True, first.end
        self._begin_call(first.text)
        for piece in pieces:
            self.parse_piece(piece)

    def _reject_draft(self) -> None:
        if self._draft:
            self._append_reasoning(self._draft_marker_text + "".join(piece.text for piece in self._draft))
            self._draft = []

    def _begin_call(self, text: str) -> None:
        """`text` begins before the header."""
        if self.is_reasoning:
            self._parse_text = self._parse_draft
        elif not self._accepts_calls:
            self._parse_text = self._discard_text
        else:
            self._reject_draft()
            self._parse_text, self._is_header_expected = self._parse_separator, True
        self._leading_text = ""
        self._parse_text(text)

    def _discard_text(self, text: str) -> None:
        """The grammar ends the output where a call beyond the limit begins."""

    def _parse_separator(self, text: str) -> None:
        self._held_text += text
        separator, closing, rest = self._held_text.partition("]") if self._syntax.is_call_list else ("", "", "")
        match = self._format.header_pattern.search(separator or self._held_text)
        if match and not self._accepts_calls:
            self._held_text, self._parse_text = "", self._discard_text
        elif match:
            self._output.append_call(match[1])
            self._arguments = self._format.create_reader(match[1])
            self._call_count += 1
            self._accepts_calls = not self._syntax.is_single_call
            self._parse_text, self._is_header_expected = self._parse_arguments, False
            self._parse_arguments(self._take_held_text()[match.end() :])
        elif closing:
            self._held_text, self._parse_text = "", self._parse_line_start
            self._parse_line_start(rest)

    def _parse_arguments(self, text: str) -> None:
        arguments, rest = self._arguments.read_text(text)
        self._output.append_text("call", arguments)
        if rest is not None:
            has_ended = self._syntax.tag_format or (self._has_line_calls and not self._syntax.is_call_list)
            self._parse_text = self._parse_line_start if has_ended else self._parse_separator
            self._parse_text(rest)

    def _take_held_text(self) -> str:
        text, self._held_text = self._held_text, ""
        return text

    def _append_reasoning(self, text: str) -> None:
        self._output.append_text("reasoning", text if self._output.items else text.lstrip("\n"))

    def _append_text(self, text: str, end: int) -> None:
        if self.is_reasoning:
            self._append_reasoning(text)
        elif self._output.last_kind == "content":
            self._output.append_content(text, end)
        elif self._call_count and not self._syntax.has_free_text:
            self._accepts_calls &= not text.strip(WHITESPACE + PUNCTUATION)
        else:
            self._leading_text += text
            if text.strip(WHITESPACE + PUNCTUATION if self._call_count else " \n"):
                self._reject_draft()
                self._append_leading_text(end)

    def _append_leading_text(self, end: int) -> None:
        text, self._leading_text = self._leading_text, ""
        if self._call_count:
            text = _CALL_PUNCTUATION.sub("", text)
            text = text if self._has_content else text.lstrip(WHITESPACE)
        elif self.reasoning_end is not None:
            text = text.lstrip("\n")
        self._has_content = True
        self._output.append_content(text, end)
