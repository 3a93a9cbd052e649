"""Split a response body into server-sent events."""

import msgspec

from stagewire.client.errors import ProtocolError

MAX_EVENT_BYTES = 16 << 20
DONE_DATA = b"[DONE]"


class ServerEvent(msgspec.Struct, gc=False):
    raw: bytes  # As received, with its comments and the final blank line.
    event_id: int | None  # The token's index. Other events have none.
    name: bytes
    data: bytes


class EventParser:
    def __init__(self) -> None:
        self._remainder = b""

    def parse_chunk(self, chunk: bytes) -> list[ServerEvent]:
        """Return the events that `chunk` completes."""
        *frames, self._remainder = (self._remainder + chunk).split(b"\n\n")
        if len(self._remainder) > MAX_EVENT_BYTES:
            raise ProtocolError(f"an event is longer than {MAX_EVENT_BYTES} bytes")
        return [event for frame in frames if (event := _parse_frame(frame)).data]


def _parse_frame(frame: bytes) -> ServerEvent:
    event = ServerEvent(frame + b"\n\n", None, b"", b"")
    for line in frame.split(b"\n"):
        field, _, value = line.partition(b":")
        value = value.removeprefix(b" ")
        if field == b"data":
            event.data = event.data + b"\n" + value if event.data else value
        elif field == b"id":
            if not value.isdigit():
                raise ProtocolError(f"event id {value!r} is not a token index")
            event.event_id = int(value)
        elif field == b"event":
            event.name = value
    return event
