"""The limit on the nesting of client JSON that is stored, and later decoded and encoded recursively."""

import itertools
import re

MAX_JSON_DEPTH = 512  # Half of Python's recursion limit, so the depth of the caller's stack does not matter.

_STRING_PATTERN = re.compile(rb'"(?:[^"\\]++|\\.)*+"')
_DEPTH_CHANGES = {**dict.fromkeys(b"[{", 1), **dict.fromkeys(b"]}", -1)}
_OTHER_BYTES = bytes(set(range(256)) - _DEPTH_CHANGES.keys())


def exceeds_depth(document: bytes, max_depth: int) -> bool:
    """Return whether the valid JSON `document` nests more than `max_depth` arrays and objects."""
    if document.count(b"[") + document.count(b"{") <= max_depth:
        return False
    brackets = _STRING_PATTERN.sub(b"", document).translate(None, _OTHER_BYTES)
    return max(itertools.accumulate(map(_DEPTH_CHANGES.__getitem__, brackets)), default=0) > max_depth
