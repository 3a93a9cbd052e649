"""The headers and fields in which agents and chat applications identify a conversation."""

from collections.abc import Iterable, Mapping

import msgspec

CONVERSATION_HEADERS = (
    *("X-Session-Id", "X-Session-Affinity", "Session-Id", "Session_id", "X-Conversation-Id", "Conversation_id"),
    *("X-Claude-Code-Session-Id", "X-Opencode-Session", "X-Amp-Thread-Id", "X-OpenWebUI-Chat-Id"),
)
CONVERSATION_FIELDS = ("conversation_id", "session_id", "chat_id")

_ID_DECODER = msgspec.json.Decoder(str | int)


def read_conversation_headers(headers: Mapping[str, str]) -> frozenset[str]:
    """Bytes that are not UTF-8 are escaped, so that different values stay different."""
    values = (headers.get(name, "").encode(errors="backslashreplace").decode() for name in CONVERSATION_HEADERS)
    return frozenset(filter(None, values))


def decode_conversation_ids(raw_values: Iterable[msgspec.Raw]) -> frozenset[str]:
    """A value that is neither a string nor an integer identifies nothing, and is no error."""
    conversation_ids = set()
    for raw_value in raw_values:
        try:
            conversation_ids.add(str(_ID_DECODER.decode(raw_value)))
        except (UnicodeError, msgspec.DecodeError):
            continue
    return frozenset(conversation_ids - {""})
