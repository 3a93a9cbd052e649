"""Recognizes the header of a tool call in an output, and finds the end of its arguments.

The request's grammar constrains whatever follows a header. So it must take any text for a header that this module does.
"""

import itertools
import re

from stagewire.model.call_tags import MARKER_CHARACTERS, TAGS, TaggedArguments
from stagewire.model.chat import OutputSyntax

# Models spell a header in several ways. These are its JSON tokens, between which any whitespace may stand.
_TYPE_TOKENS = ("{", '"type"', ":", '"function"', ",")
HEADER_OPENINGS = (("{",), _TYPE_TOKENS, (*_TYPE_TOKENS, '"function"', ":", "{"))  # They precede `"name"`.
ARGUMENTS_KEYS = ('"arguments"', '"parameters"')
WHITESPACE = " \t\n"
PUNCTUATION = ";,}"  # Without a marker, these may precede a header on its line, as they do after another call.
_JSON_HEADER = re.compile(r'"name"\s*:\s*"([^"]+)"\s*,\s*"\w+"\s*:(?: |(?=\{))')
_STRING_OR_WHITESPACE = re.compile(rf'("[^"]*"?)|[{WHITESPACE}]+')


def format_call_header(name: str, arguments_key: str) -> str:
    """Return the text that precedes a call's arguments."""
    return f'{{"name": "{name}", "{arguments_key}": '


class CallFormat:
    """The calls of one request."""

    def __init__(self, syntax: OutputSyntax) -> None:
        self._syntax = syntax
        self._tags = TAGS[syntax.tag_format] if syntax.tag_format else None
        self.header_pattern = self._tags.header if self._tags else _JSON_HEADER  # Its group is the name of the tool.
        markers = (*syntax.argument_markers, syntax.call_end) if syntax.argument_markers else ()
        # The control tokens inside a call, and the characters that stand for them in the text of `create_reader`.
        self.marker_characters = dict(zip(markers, MARKER_CHARACTERS, strict=False))
        spellings = itertools.product(syntax.call_names, HEADER_OPENINGS, ARGUMENTS_KEYS)
        prefix = "[" if syntax.is_call_list else ""
        self._headers = tuple(  # Those in JSON have no whitespace.
            map(self._tags.header_template.format, syntax.call_names)
            if self._tags
            else (f'{prefix}{"".join(opening)}"name":"{name}",{key}:' for name, opening, key in spellings)
        )

    def match_any_header(self, text: str) -> bool | None:
        """Like `match_header`, for each spelling of a header after any whitespace."""
        text = text.lstrip(WHITESPACE) if self._tags else _STRING_OR_WHITESPACE.sub(r"\1", text)
        return match_header(text, self._headers)

    def create_reader(self, name: str) -> "JsonArguments | TaggedArguments":
        return TaggedArguments(self._tags, self._syntax.argument_types[name]) if self._tags else JsonArguments()


def match_header(text: str, headers: tuple[str, ...]) -> bool | None:
    """Return whether `text` begins with one of `headers`, or None if only further text can decide that."""
    if text.startswith(headers):
        return True
    return None if any(header.startswith(text) for header in headers) else False


class JsonArguments:
    """Reads one JSON object in pieces."""

    is_in_value = False  # As for `TaggedArguments`. No control token is part of this syntax.

    def __init__(self) -> None:
        self._depth = 0
        self._is_in_string = self._is_escaped = False

    def read_text(self, text: str) -> tuple[str, str | None]:
        """Return the JSON that `text` adds, and the text after the arguments if they have ended."""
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
                    return text[: index + 1], text[index + 1 :]
        return text, None
