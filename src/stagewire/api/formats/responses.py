"""OpenAI's Responses format. An event's sequence number is a function of its position, so every node agrees on it."""

import re
from collections.abc import Sequence

from msgspec.json import encode

from stagewire.api.formats.interface import get_error, get_provisional_fields
from stagewire.api.parsing import Presentation
from stagewire.api.sse import DONE_FRAME, FAILURE_SEQUENCE_NUMBER, render_data_frame, render_response_error_frames
from stagewire.entry.records import Outcome
from stagewire.entry.requests.request_state import RequestState

FIRST_TOKEN_SEQUENCE_NUMBER = 4  # The number of opening events.

_ITEM_ID_PATTERN = re.compile(r"[a-z]+_([0-9a-f]{32}(?:g[0-9a-f]+)?)(_[0-9]+)?")
_TOKEN_TEMPLATE = (
    b"id: %d\nevent: response.output_text.delta\n"
    b'data: {"type":"response.output_text.delta","sequence_number":%d,"delta":%b,"logprobs":[],%b\n\n'
)
Event = tuple[str, dict[str, object]]  # The type and the other fields.


class ResponseFormat:
    """Omits the opening and ending events up to the token `last_event_id` or the sequence number `starting_after`."""

    _opening_event_count = FIRST_TOKEN_SEQUENCE_NUMBER

    def __init__(
        self, state: RequestState, presentation: Presentation, last_event_id: int | None, starting_after: int
    ) -> None:
        self._state = state
        self._presentation = presentation
        self._starting_after = starting_after
        if last_event_id is not None:
            self._starting_after = max(starting_after, last_event_id + self._opening_event_count)
        self._item_id = format_item_id(state.record.request_id, "msg_", 0)
        self._location: dict[str, object] = {"item_id": self._item_id, "output_index": 0, "content_index": 0}
        self._token_suffix = encode(self._location)[1:]

    def prepare_tokens(self, token_count: int) -> None:
        """Plain text needs no parsing."""

    def render_opening(self) -> bytes:
        return self._render_events(self._list_opening_events(), 0)

    def render_token(self, index: int, text: str) -> bytes:
        return _TOKEN_TEMPLATE % (index, index + FIRST_TOKEN_SEQUENCE_NUMBER, encode(text), self._token_suffix)

    def render_ending(self, outcome: Outcome) -> bytes:
        provisional_fields = get_provisional_fields(self._state)
        if outcome.status != "completed":
            failure: Event = "response.failed", {"response": self.build_result(), **provisional_fields}
            error_frames = render_response_error_frames(*get_error(outcome), provisional_fields)
            return self._render_events([failure], FAILURE_SEQUENCE_NUMBER) + error_frames
        sequence_number = self.count_events()
        events = self._list_final_deltas()
        status = self._get_final_status(outcome)
        events += self._list_closing_events(status)
        events.append((f"response.{status}", {"response": self.build_result(), **provisional_fields}))
        return self._render_events(events, sequence_number) + DONE_FRAME

    def build_result(self) -> dict[str, object]:
        state, outcome = self._state, self._state.outcome
        if outcome is None:
            return self._build_response("in_progress" if state.texts or state.status == "running" else "queued")
        self._list_final_deltas()
        status = self._get_final_status(outcome)
        item_status = "completed" if status == "completed" else "incomplete"
        response = self._build_response(status) | get_provisional_fields(state)
        response["output"] = self._build_output(item_status)
        response["usage"] = {
            "input_tokens": state.record.count_prompt_tokens(),
            "input_tokens_details": {"cached_tokens": outcome.cached_token_count, "cache_write_tokens": 0},
            "output_tokens": len(state.texts),
            "output_tokens_details": {"reasoning_tokens": self._count_reasoning_tokens()},
            "total_tokens": state.record.count_prompt_tokens() + len(state.texts),
        }
        if status == "completed":
            response["completed_at"] = int(outcome.finished_at)
        elif status == "incomplete":
            response["incomplete_details"] = {
                "reason": "max_output_tokens" if outcome.finish_reason == "length" else None
            }
        elif status == "failed":
            code, message = get_error(outcome)
            response["error"] = {"code": code, "message": message}
        return response

    def _list_creation_events(self) -> list[Event]:
        initial_status = "queued" if self._presentation.background else "in_progress"
        return [
            ("response.created", {"response": self._build_response(initial_status)}),
            ("response.in_progress", {"response": self._build_response("in_progress")}),
        ]

    def _list_opening_events(self) -> list[Event]:
        return self._list_creation_events() + list_message_events(self._location, "in_progress", "", [])[0]

    def count_events(self) -> int:
        """Return the number of events up to the last token's."""
        return FIRST_TOKEN_SEQUENCE_NUMBER + len(self._state.texts)

    def _list_final_deltas(self) -> list[Event]:
        """Return the events of the text after the last token. The final status and output depend on this call."""
        fields = {**self._location, "delta": self._state.final_text, "logprobs": []}
        return [("response.output_text.delta", fields)] if self._state.final_text else []

    def _get_final_status(self, outcome: Outcome) -> str:
        return "incomplete" if outcome.status == "completed" and self._is_truncated(outcome) else outcome.status

    def _is_truncated(self, outcome: Outcome) -> bool:
        return outcome.finish_reason == "length"

    def _list_closing_events(self, status: str) -> list[Event]:
        return list_message_events(self._location, status, self._state.get_text(), [])[1]

    def _build_output(self, status: str) -> list[dict[str, object]]:
        return [build_message(self._item_id, status, self._state.get_text(), [])]

    def _count_reasoning_tokens(self) -> int:
        return 0

    def _render_events(self, events: list[Event], first_sequence_number: int) -> bytes:
        return b"".join(
            b"event: %b\n" % name.encode() + render_data_frame({"type": name, "sequence_number": number, **fields})
            for number, (name, fields) in enumerate(events, first_sequence_number)
            if number > self._starting_after
        )

    def _build_response(self, status: str, default_names: Sequence[str] = ()) -> dict[str, object]:
        """The fields in `default_names` have their defaults instead of the request's values."""
        record = self._state.record
        return {
            "id": record.request_id,
            "object": "response",
            "created_at": int(record.created_at),
            "status": status,
            "model": self._presentation.model,
            **self._presentation.describe_tier(record.priority),
            "background": self._presentation.background,
            "metadata": self._presentation.metadata,
            "output": [],
            "usage": None,
            "error": None,
            "incomplete_details": None,
            "instructions": None,
            "max_output_tokens": record.sampling.max_tokens,
            "temperature": record.sampling.temperature,
            "top_p": record.sampling.top_p,
            "text": {"format": {"type": "text"}},
            "tools": [],
            "tool_choice": "auto",
            "parallel_tool_calls": True,
            "store": True,
            **{name: value for name, value in self._presentation.echoed_fields.items() if name not in default_names},
        }


def format_item_id(request_id: str, prefix: str, item_index: int) -> str:
    """The id contains that of its response, so that any entry node can resolve a reference to the item."""
    return request_id.replace("resp_", prefix) + (f"_{item_index}" if item_index else "")


def find_response_id(item_id: str) -> str | None:
    match = _ITEM_ID_PATTERN.fullmatch(item_id)
    return f"resp_{match[1]}" if match else None


def build_message(item_id: object, status: str, text: str | None, logprobs: Sequence[object]) -> dict[str, object]:
    content = [] if text is None else [_build_part(text, logprobs)]
    return {"id": item_id, "type": "message", "role": "assistant", "status": status, "content": content}


def list_message_events(
    location: dict[str, object], status: str, text: str, logprobs: Sequence[object]
) -> tuple[list[Event], list[Event]]:
    """Return the events that open a message, and those that close it with `status`."""
    item_id, position = location["item_id"], {"output_index": location["output_index"]}
    return [
        ("response.output_item.added", {**position, "item": build_message(item_id, "in_progress", None, [])}),
        ("response.content_part.added", {**location, "part": _build_part("", [])}),
    ], [
        ("response.output_text.done", {**location, "text": text, "logprobs": logprobs}),
        ("response.content_part.done", {**location, "part": _build_part(text, logprobs)}),
        ("response.output_item.done", {**position, "item": build_message(item_id, status, text, logprobs)}),
    ]


def _build_part(text: str, logprobs: Sequence[object]) -> dict[str, object]:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": logprobs}
