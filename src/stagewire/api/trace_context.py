"""The `traceparent` header of W3C Trace Context."""

import re
from collections.abc import Mapping

TRACEPARENT_HEADER = "traceparent"
# A later version may append fields. Version ff and ids of zeros are invalid.
_PATTERN = re.compile(r"(?!ff)[0-9a-f]{2}(-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2})(?:-.*)?")


def read_traceparent(headers: Mapping[str, str]) -> str:
    """Return the header in version 00, or an empty string if it is missing or invalid, as the standard requires."""
    match = _PATTERN.fullmatch(headers.get(TRACEPARENT_HEADER, ""))
    return f"00{match[1]}" if match else ""
