"""Splits a request's output into reasoning, content and tool calls, one token at a time."""

import bisect
import sys
from collections import deque

from stagewire.model.chat import Marker, OutputSyntax
from stagewire.model.output_items import Delta, ItemList, TokenSpan
from stagewire.model.output_sections import Piece, SectionParser

__all__ = ["Delta", "OutputParser"]


class OutputParser:
    """`items` has at most one reasoning, and then contents and calls in the order in which the model wrote them.

    A possible stop string withholds text, so a marker takes effect only when the text up to its end is released.
    """

    def __init__(self, syntax: OutputSyntax) -> None:
        self._output = ItemList()
        self.items = self._output.items
        self._sections = SectionParser(syntax, self._output)
        self._is_interleaved = syntax.is_interleaved
        self._markers = {marker.token_id: marker for marker in (*syntax.list_markers(), *syntax.other_markers)}
        self._pending_markers: deque[tuple[Marker, TokenSpan]] = deque()
        self._unparsed_text = ""  # It precedes the end of the first pending marker.
        self._parsed_length = 0
        self._token_ends: list[int] = []  # The offset after each token.
        self._reasoning_end_index = sys.maxsize  # Of the marker's token.

    @property
    def decoded_length(self) -> int:
        """The number of characters of the tokens so far, withheld ones included."""
        return self._token_ends[-1] if self._token_ends else 0

    @property
    def content_token_indexes(self) -> list[int]:
        return [index for item in self.items for index in item.token_indexes]

    @property
    def reasoning_token_count(self) -> int:
        """The number of tokens up to the end of the reasoning item, if there is one."""
        if not self.items or self.items[0].kind != "reasoning":
            return 0
        if (end := self._sections.reasoning_end) is None:
            return len(self._token_ends)
        return min(self._reasoning_end_index + 1, bisect.bisect_right(self._token_ends, end))

    @property
    def has_truncated_call(self) -> bool:
        return self._sections.has_truncated_call

    def convert_finish_reason(self, reason: str | None) -> str | None:
        """A call that a stop string or the token limit truncated does not count."""
        return "tool_calls" if reason == "stop" and self._sections.has_complete_calls else reason

    def parse_token(self, token_id: int, text: str, withheld_count: int = 0, is_omitted: bool = False) -> list[Delta]:
        """The arguments are the token's in `texts`, `withheld_counts` and `omitted_indexes` of `OutputText`."""
        self._unparsed_text += text
        released_length = self._parsed_length + len(self._unparsed_text)
        span = TokenSpan(len(self._token_ends), self.decoded_length, released_length + withheld_count)
        self._token_ends.append(span.end)
        marker = self._markers.get(token_id, Marker(token_id, "") if is_omitted and self._is_interleaved else None)
        if marker is not None:  # Its span also has the text of preceding tokens that ended inside a character.
            span = span._replace(start=max(span.start, span.end - len(marker.text)))
            self._pending_markers.append((marker, span))
        if marker.text if marker else not is_omitted:
            self._output.unassigned_spans.append(span)
        self._parse_released_markers(released_length)
        if not self._pending_markers:
            self._parse_text(released_length)
        return self._output.take_deltas()

    def parse_ending(self, final_text: str, *, is_truncated: bool = False) -> list[Delta]:
        """Parse the text that follows the last token, and release what was held.

        `is_truncated` is true unless the model ended the output with an end of sequence.
        """
        self._unparsed_text += final_text
        released_length = self._parsed_length + len(self._unparsed_text)
        self._parse_released_markers(released_length)
        if self._pending_markers and self._pending_markers[0][1].start < released_length:
            self._parse_marker(*self._pending_markers.popleft(), released_length)  # A stop string begins inside it.
        self._parse_text(released_length)
        self._sections.parse_ending(is_truncated)
        return self._output.take_deltas()

    def _parse_released_markers(self, released_length: int) -> None:
        while self._pending_markers and self._pending_markers[0][1].end <= released_length:
            self._parse_marker(*self._pending_markers.popleft(), released_length)

    def _parse_marker(self, marker: Marker, span: TokenSpan, released_length: int) -> None:
        self._parse_text(span.start)
        was_reasoning = self._sections.is_reasoning
        self._parse_text(min(span.end, released_length), marker)
        if was_reasoning and not self._sections.is_reasoning:
            self._reasoning_end_index = span.token_index

    def _parse_text(self, end: int, marker: Marker | None = None) -> None:
        """Parse the unparsed text up to the offset `end`."""
        length, self._parsed_length = end - self._parsed_length, end
        text, self._unparsed_text = self._unparsed_text[:length], self._unparsed_text[length:]
        if text or marker:
            self._sections.parse_piece(Piece(text, end, marker))
