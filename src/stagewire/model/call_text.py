"""Recognizes the header of a tool call in an output, and finds the end of its arguments.

The request's grammar constrains whatever follows a header. So it must take any text for a header that this module does.
"""

import itertools
import re
from collections.abc import Sequence

# Models spell a header in several ways. These are its JSON tokens, between which any whitespace may stand.
_TYPE_TOKENS = ("{", '"type"', ":", '"function"', ",")
HEADER_OPENINGS = (("{",), _TYPE_TOKENS, (*_TYPE_TOKENS, '"function"', ":", "{"))  # They precede `"name"`.
ARGUMENTS_KEYS = ('"arguments"', '"parameters"')
WHITESPACE = " \t\n"
PUNCTUATION = ";,}"  # Without a marker, these may precede a header on its line, as they do after another call.
JSON_HEADER = re.compile(r'"name"\s*:\s*"([^"]+)"\s*,\s*"\w+"\s*:(?: |(?=\{))')
_STRING_OR_WHITESPACE = re.compile(rf'("[^"]*"?)|[{WHITESPACE}]+')


def format_call_header(name: str, arguments_key: str) -> str:
    """Return the text that precedes a call's arguments."""
    return f'{{"name": "{name}", "{arguments_key}": '


def list_compact_headers(names: Sequence[str], prefix: str) -> tuple[str, ...]:
    """Return each spelling of the headers of the tools `names`, as `remove_whitespace` returns it."""
    spellings = itertools.product(names, HEADER_OPENINGS, ARGUMENTS_KEYS)
    return tuple(f'{prefix}{"".join(opening)}"name":"{name}",{key}:' for name, opening, key in spellings)


def remove_whitespace(text: str) -> str:
    """Whitespace inside JSON strings stays."""
    return _STRING_OR_WHITESPACE.sub(r"\1", text)


def match_header(text: str, headers: tuple[str, ...]) -> bool | None:
    """Return whether `text` begins with one of `headers`, or None if only further text can decide that."""
    if text.startswith(headers):
        return True
    return None if any(header.startswith(text) for header in headers) else False


class JsonArguments:
    """Reads one JSON object in pieces."""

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
