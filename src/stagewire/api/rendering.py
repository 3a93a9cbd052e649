"""Selects the output format of a request, and describes a request independently of its format."""

import time

import msgspec

from stagewire.api.authentication import REQUEST_ID_PREFIXES
from stagewire.api.errors import ApiError
from stagewire.api.formats.completions import CompletionFormat
from stagewire.api.formats.echo_completions import EchoCompletionFormat
from stagewire.api.formats.interface import OutputFormat, get_error
from stagewire.api.formats.messages import MessageFormat
from stagewire.api.formats.responses import FIRST_TOKEN_SEQUENCE_NUMBER, ResponseFormat
from stagewire.api.formats.structured_completions import StructuredCompletionFormat
from stagewire.api.formats.structured_responses import StructuredResponseFormat
from stagewire.api.parsing import Presentation, decode_presentation
from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.timeline_report import build_report


def find_last_event_id(record: RequestRecord, last_event_id: int | None, starting_after: int) -> int | None:
    """Return the index of the last token that a client with the Responses event `starting_after` is known to have."""
    if starting_after < FIRST_TOKEN_SEQUENCE_NUMBER or _read_presentation(record).syntax:
        return last_event_id
    return max(last_event_id or 0, starting_after - FIRST_TOKEN_SEQUENCE_NUMBER)


def is_event_unknown(output_format: OutputFormat, sequence_number: int) -> bool:
    """Return whether the Responses event `sequence_number` follows the events of all the tokens so far."""
    return isinstance(output_format, ResponseFormat) and sequence_number >= output_format.count_events()


def create_format(state: RequestState, last_event_id: int | None = None, starting_after: int = -1) -> OutputFormat:
    """Return the format for a client that has the token `last_event_id` and the Responses event `starting_after`."""
    presentation = _read_presentation(state.record)
    syntax = presentation.syntax
    if presentation.endpoint == "messages":
        return MessageFormat(state, presentation, last_event_id)
    if presentation.echoed_texts:
        return EchoCompletionFormat(state, presentation)
    if presentation.endpoint != "responses":
        return (
            StructuredCompletionFormat(state, presentation, syntax) if syntax else CompletionFormat(state, presentation)
        )
    if syntax:
        return StructuredResponseFormat(state, presentation, last_event_id, starting_after, syntax)
    return ResponseFormat(state, presentation, last_event_id, starting_after)


def describe_request(state: RequestState) -> dict[str, object]:
    outcome, token_count, unix_time = state.outcome, len(state.texts) + state.undecoded_count, time.time()
    error = None
    if outcome is not None and outcome.status != "completed":
        code, message = get_error(outcome)
        error = {"message": message, "type": "server_error", "code": code}
    return {
        "id": state.record.request_id,
        "status": state.status,
        "text": state.get_text(),
        "token_count": token_count,
        "finish_reason": outcome and outcome.finish_reason,
        "error": error,
        "recorded_on": state.recorded_on,
        "pipeline": state.pipeline,
        "priority": state.record.priority.name.lower(),
        "seed": state.record.sampling.seed,
        "created_at": state.record.created_at,
        "timeline": build_report(
            state.record, state.timeline, token_count, state.cached_token_count, outcome, unix_time
        ),
    }


def _read_presentation(record: RequestRecord) -> Presentation:
    """Earlier releases stored presentations that they could not decode."""
    if not record.presentation:  # The whole record is undecodable, so the request has an error and no output.
        endpoint = next(name for name, prefix in REQUEST_ID_PREFIXES.items() if record.request_id.startswith(prefix))
        return Presentation(endpoint, model="")
    try:
        return decode_presentation(record.presentation)
    except (msgspec.DecodeError, ValueError) as error:
        message = (
            f"The stored request has an invalid parameter: {error}. "
            f"Use GET or DELETE /v1/requests/{record.request_id}, or submit it again."
        )
        raise ApiError(422, "invalid_stored_request", message) from None
