"""What the streaming code needs from an output format."""

from typing import Protocol

from stagewire.entry.records import Outcome
from stagewire.entry.requests.request_state import RequestState


class OutputFormat(Protocol):
    """Renders one request. The bytes depend only on the request's state, and not on the entry node."""

    def prepare_tokens(self, token_count: int) -> None:
        """Process the first `token_count` tokens ahead of time. `render_token` cannot be called for them afterwards."""

    def render_opening(self) -> bytes:
        """Return the frames before the first token."""

    def render_token(self, index: int, text: str) -> bytes:
        """Return the frame of one token. This is the hot path."""

    def render_ending(self, outcome: Outcome) -> bytes:
        """Return the frames after the last token, including `[DONE]`."""

    def build_result(self) -> dict[str, object]:
        """Return the body of a non-streaming response."""


def get_provisional_fields(state: RequestState) -> dict[str, object]:
    """Return the fields that mark an end which no majority has recorded, and which the status may contradict."""
    return {"provisional": True} if state.is_provisional else {}


def get_error(outcome: Outcome) -> tuple[str, str]:
    """Return the code and the message of a failed or cancelled request."""
    return outcome.error_code or outcome.status, outcome.error_message or f"The request's status is {outcome.status}."
