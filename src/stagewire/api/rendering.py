"""Selects the output format of a request, and describes a request independently of its format."""

import msgspec

from stagewire.api.formats.completions import CompletionFormat
from stagewire.api.formats.interface import OutputFormat, get_error
from stagewire.api.formats.responses import FIRST_TOKEN_SEQUENCE_NUMBER, ResponseFormat
from stagewire.api.parsing import Presentation
from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.request_state import RequestState

_PRESENTATION_DECODER = msgspec.json.Decoder(Presentation)


def convert_to_sequence_number(token_index: int | None) -> int:
    return -1 if token_index is None else token_index + FIRST_TOKEN_SEQUENCE_NUMBER


def find_last_event_id(record: RequestRecord, last_event_id: int | None, starting_after: int) -> int | None:
    """Return the index of the last token that a client with the Responses event `starting_after` is known to have."""
    if starting_after < FIRST_TOKEN_SEQUENCE_NUMBER:
        return last_event_id
    return max(last_event_id or 0, starting_after - FIRST_TOKEN_SEQUENCE_NUMBER)


def create_format(state: RequestState, starting_after: int = -1) -> OutputFormat:
    presentation = _PRESENTATION_DECODER.decode(state.record.presentation)
    if presentation.endpoint == "responses":
        return ResponseFormat(state, presentation, starting_after)
    return CompletionFormat(state, presentation)


def describe_request(state: RequestState) -> dict[str, object]:
    outcome = state.outcome
    error = None
    if outcome is not None and outcome.status != "completed":
        code, message = get_error(outcome)
        error = {"message": message, "type": "server_error", "code": code}
    return {
        "id": state.record.request_id,
        "status": state.status,
        "text": state.get_text(),
        "token_count": len(state.texts),
        "finish_reason": outcome and outcome.finish_reason,
        "error": error,
        "recorded_on": state.recorded_on,
        "pipeline": state.pipeline,
        "seed": state.record.sampling.seed,
        "created_at": state.record.created_at,
    }
