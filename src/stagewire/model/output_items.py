"""The reasoning, the contents and the calls of an output, with the tokens of each content."""

from collections import deque
from typing import Literal, NamedTuple

import msgspec

ItemKind = Literal["reasoning", "content", "call"]
Delta = tuple[int, str]  # The index of an item, and the text that is appended to it.


class OutputItem(msgspec.Struct):
    kind: ItemKind
    name: str = ""  # Of the called tool.
    texts: list[str] = []  # Of a call: its arguments.
    token_indexes: list[int] = []  # Of a content: the tokens whose text is, or begins, in it.

    def get_text(self) -> str:
        return "".join(self.texts)


class TokenSpan(NamedTuple):
    """The offsets of a token's text in the output. They are equal for a token that ends inside a character."""

    token_index: int
    start: int
    end: int


class ItemList:
    """Only the last item grows."""

    def __init__(self) -> None:
        self.items: list[OutputItem] = []
        self.unassigned_spans: deque[TokenSpan] = deque()  # Of the tokens that may still turn out to be content.
        self._deltas: list[Delta] = []

    @property
    def last_kind(self) -> ItemKind | None:
        return self.items[-1].kind if self.items else None

    def take_deltas(self) -> list[Delta]:
        deltas, self._deltas = self._deltas, []
        return deltas

    def append_call(self, name: str) -> None:
        self.items.append(OutputItem("call", name))
        self._deltas.append((len(self.items) - 1, ""))

    def append_text(self, kind: ItemKind, text: str) -> None:
        if not text:
            return
        if self.last_kind != kind:
            self.items.append(OutputItem(kind))
        self.items[-1].texts.append(text)
        index = len(self.items) - 1
        if self._deltas and self._deltas[-1][0] == index:
            text = self._deltas.pop()[1] + text
        self._deltas.append((index, text))

    def append_content(self, text: str, end: int) -> None:
        """`text` ends at the offset `end` of the output."""
        self.append_text("content", text)
        start, spans = end - len(text), self.unassigned_spans
        while text and spans and spans[0].start < end:
            if (span := spans.popleft()).end > start or span.start == start:
                self.items[-1].token_indexes.append(span.token_index)
