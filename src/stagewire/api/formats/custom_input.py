"""Extracts the text of a custom tool's call from the JSON arguments that the model writes."""

import json
import re

from stagewire.api.tools import CUSTOM_INPUT_KEY

_OPENING = re.compile(rf'\s*\{{\s*"{CUSTOM_INPUT_KEY}"\s*:\s*"')
# A high surrogate's escape counts only together with what follows it.
_CHARACTERS = re.compile(r'(?:[^"\\]+|\\[^u]|\\u(?![dD][89abAB])\w{4}|\\u\w{4}(?:\\u\w{4}|(?=[^\\]|\\[^u])))*')


class CustomInputReader:
    """The request's grammar makes the arguments an object with that one string."""

    def __init__(self) -> None:
        self.texts: list[str] = []
        self._unread_text = ""
        self._has_begun = False

    def read_arguments(self, arguments: str) -> str:
        """Return the characters of the string that the next part of the arguments completes."""
        text = self._unread_text + arguments
        if not self._has_begun and (opening := _OPENING.match(text)):
            self._has_begun, text = True, text[opening.end() :]
        match = _CHARACTERS.match(text) if self._has_begun else None
        escaped_text = match[0] if match else ""
        self._unread_text = text[len(escaped_text) :]
        self.texts.append(json.loads(f'"{escaped_text}"', strict=False).encode(errors="replace").decode())
        return self.texts[-1]
