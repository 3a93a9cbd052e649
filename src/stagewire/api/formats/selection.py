"""Selects the output format of a stored request."""

import msgspec

from stagewire.api.formats.completions import CompletionFormat
from stagewire.api.formats.interface import OutputFormat
from stagewire.api.formats.responses import FIRST_TOKEN_SEQUENCE_NUMBER, ResponseFormat
from stagewire.api.parsing import Presentation
from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.request_state import RequestState

_PRESENTATION_DECODER = msgspec.json.Decoder(Presentation)


def create_format(state: RequestState, last_event_id: int | None = None, starting_after: int = -1) -> OutputFormat:
    """Return the format for a client that has the token `last_event_id` and the Responses event `starting_after`."""
    presentation = _PRESENTATION_DECODER.decode(state.record.presentation)
    if presentation.endpoint != "responses":
        return CompletionFormat(state, presentation)
    if last_event_id is not None:
        starting_after = max(starting_after, last_event_id + FIRST_TOKEN_SEQUENCE_NUMBER)
    return ResponseFormat(state, presentation, starting_after)


def find_last_event_id(record: RequestRecord, last_event_id: int | None, starting_after: int) -> int | None:
    """Return the index of the last token that the client is known to have."""
    if starting_after < FIRST_TOKEN_SEQUENCE_NUMBER:
        return last_event_id
    return max(last_event_id or 0, starting_after - FIRST_TOKEN_SEQUENCE_NUMBER)
