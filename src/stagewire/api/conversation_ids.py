"""The headers and fields in which agents and chat applications identify a conversation.

An id has the form `NAME=VALUE`, because equal values of different headers or fields identify different conversations.
"""

from collections.abc import Mapping

import msgspec

CONVERSATION_HEADERS = (
    *("X-Session-Id", "X-Session-Affinity", "Session-Id", "Session_id", "X-Conversation-Id", "Conversation_id"),
    *("X-Claude-Code-Session-Id", "X-Opencode-Session", "X-Amp-Thread-Id", "X-OpenWebUI-Chat-Id"),
)
CONVERSATION_FIELDS = ("conversation_id", "session_id", "chat_id")

_ID_DECODER = msgspec.json.Decoder(str | int)


def read_conversation_headers(headers: Mapping[str, str]) -> frozenset[str]:
    """Bytes that are not UTF-8 are escaped, so that different values stay different."""
    conversation_ids = (f"{name}={headers[name]}" for name in CONVERSATION_HEADERS if headers.get(name))
    return frozenset(text.encode(errors="backslashreplace").decode() for text in conversation_ids)


def decode_conversation_ids(fields: Mapping[str, msgspec.Raw]) -> frozenset[str]:
    """A value that is neither a string nor an integer identifies nothing, and is no error."""
    conversation_ids = set()
    for name in fields.keys() & CONVERSATION_FIELDS:
        try:
            if (value := _ID_DECODER.decode(fields[name])) != "":
                conversation_ids.add(f"{name}={value}")
        except (UnicodeError, msgspec.DecodeError):
            continue
    return frozenset(conversation_ids)
