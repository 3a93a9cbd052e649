"""Splits a response body into server-sent events, and orders the events of successive connections."""

import msgspec

from stagewire.api.sse import RESUME_ITEMS_PREFIX, RESUME_STATE_PREFIX
from stagewire.client.errors import ProtocolError

MAX_EVENT_BYTES = 1 << 30  # A closing event of a response repeats all its logprobs, at up to 2 KB for each token.
DONE_DATA = b"[DONE]"
_MESSAGE_START, _MESSAGE_STOP = b"message_start", b"message_stop"  # The Messages API has no `[DONE]` after a success.
# These open a message, a response or one of its items. A caller needs the id in them while a request is paused.
_OPENING_EVENT_NAMES = (
    _MESSAGE_START,
    b"response.created",
    b"response.in_progress",
    b"response.output_item.added",
    b"response.content_part.added",
)


class ServerEvent(msgspec.Struct, gc=False):
    raw: bytes  # As received, with its comments and the final blank line.
    event_id: int | None  # The token's index. Other events have none.
    name: bytes
    data: bytes


class _SequencedData(msgspec.Struct):
    sequence_number: int


class EventParser:
    def __init__(self) -> None:
        self.resume_items = b""  # The signed items that the prompt refers to. Only a submission's response has them.
        self._remainder = bytearray()
        self._state_pieces, self._state_signature = bytearray(), b""

    def get_resume_state(self) -> bytes:
        """Return the signed ids of the tokens so far, as in api/resume_state.py, or nothing."""
        return b" ".join((self._state_pieces, self._state_signature)) if self._state_pieces else b""

    def parse_chunk(self, chunk: bytes) -> list[ServerEvent]:
        """Return the events that `chunk` completes."""
        frames: list[bytes] = []
        if b"\n\n" in self._remainder[-1:] + chunk:
            *frames, remainder = (bytes(self._remainder) + chunk).split(b"\n\n")
            self._remainder = bytearray(remainder)
        else:  # A long event is neither copied nor searched again for each chunk.
            self._remainder += chunk
        if len(self._remainder) > MAX_EVENT_BYTES:
            raise ProtocolError(f"an event is longer than {MAX_EVENT_BYTES} bytes")
        events = []
        for frame in frames:
            if frame.startswith(RESUME_STATE_PREFIX):
                piece, _, self._state_signature = frame.removeprefix(RESUME_STATE_PREFIX).partition(b" ")
                self._state_pieces += piece
            elif frame.startswith(RESUME_ITEMS_PREFIX):
                self.resume_items = frame.removeprefix(RESUME_ITEMS_PREFIX)
            elif (event := _parse_frame(frame)).data:
                events.append(event)
        return events


class EventOrder:
    """Passes each event of a request once and in order, although a resumed connection repeats those without an id."""

    def __init__(self, last_event_id: int | None, *, is_first_index_known: bool) -> None:
        self.last_event_id = last_event_id
        self.is_done = False
        self.error: ProtocolError | None = None  # Set at the first token that is out of order.
        self._is_first_index_known = is_first_index_known
        self._held_events: list[ServerEvent] = []  # Without an id. They wait for a token, an opening event or the end.
        self._passed_sequence_number = -1  # Of the last opening event.

    def discard_held_events(self) -> None:
        self._held_events = []

    def accept_events(self, events: list[ServerEvent]) -> list[ServerEvent]:
        accepted: list[ServerEvent] = []
        for event in events:
            if event.event_id is not None:
                expected_id = 0 if self.last_event_id is None else self.last_event_id + 1
                if event.event_id != expected_id and (self.last_event_id is not None or self._is_first_index_known):
                    self.error = ProtocolError(f"received token {event.event_id}, expected {expected_id}")
                    break
                self.last_event_id = event.event_id
            elif event.data == DONE_DATA or event.name == _MESSAGE_STOP:
                self.is_done = True
            elif event.name in _OPENING_EVENT_NAMES:
                if (sequence_number := _read_sequence_number(event)) <= self._passed_sequence_number:
                    self._held_events = []  # They were passed with this event.
                    continue
                self._passed_sequence_number = sequence_number
            else:
                self._held_events.append(event)
                continue
            if self._held_events:
                accepted += self._held_events
                self._held_events = []
            accepted.append(event)
        return accepted


def _read_sequence_number(event: ServerEvent) -> int:
    if event.name == _MESSAGE_START:
        return 0
    try:
        return msgspec.json.decode(event.data, type=_SequencedData).sequence_number
    except msgspec.DecodeError as error:
        raise ProtocolError(f"malformed {event.name.decode()} event: {error}") from error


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
