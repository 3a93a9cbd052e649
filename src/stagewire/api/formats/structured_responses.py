"""Responses with reasoning, function calls or logprobs.

A token's event follows the events that open and close items, so a sequence number is found by counting from token 0.
"""

from collections import defaultdict

from stagewire.api.formats.answer import Answer
from stagewire.api.formats.custom_input import CustomInputReader
from stagewire.api.formats.responses import Event, ResponseFormat, build_message, format_item_id, list_message_events
from stagewire.api.parsing import Presentation
from stagewire.api.tools import ToolOrigin
from stagewire.entry.records import Outcome
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import OutputSyntax
from stagewire.model.logprobs import describe_logprobs
from stagewire.model.output_parser import Delta

_ID_PREFIXES = {"reasoning": "rs_", "content": "msg_", "call": "fc_", "custom_call": "ctc_"}
_LARGE_FIELDS = ("instructions", "tools", "tool_choice", "text")
_EVENT_PREFIXES = {
    "reasoning": "response.reasoning_text",
    "content": "response.output_text",
    "call": "response.function_call_arguments",
    "custom_call": "response.custom_tool_call_input",
}


class StructuredResponseFormat(ResponseFormat):
    _opening_event_count = 2

    def __init__(
        self,
        state: RequestState,
        presentation: Presentation,
        last_event_id: int | None,
        starting_after: int,
        syntax: OutputSyntax,
    ) -> None:
        super().__init__(state, presentation, last_event_id, starting_after)
        self._answer = Answer(state, syntax)
        self._sequence_number = self._opening_event_count  # Of the next event.
        self._open_count = 0  # Items that have been added.
        self._logprobs: dict[int, list[dict[str, object]]] = defaultdict(list)  # By the index of a content item.
        self._custom_inputs: dict[int, CustomInputReader] = defaultdict(CustomInputReader)  # By the index of a call.

    def prepare_tokens(self, token_count: int) -> None:
        self._parse_tokens(token_count)

    def render_token(self, index: int, text: str) -> bytes:
        *item_events, token_event = events = self._parse_tokens(index + 1)
        frames = self._render_events(item_events, self._sequence_number - len(events))
        token_frame = self._render_events([token_event], self._sequence_number - 1)
        return token_frame and b"%bid: %d\n%b" % (frames, index, token_frame)

    def _list_opening_events(self) -> list[Event]:
        return self._list_creation_events()

    def count_events(self) -> int:
        self._parse_tokens(len(self._state.texts))
        return self._sequence_number

    def _list_final_deltas(self) -> list[Event]:
        self.count_events()
        return self._list_delta_events(self._answer.parse_ending())

    def _is_truncated(self, outcome: Outcome) -> bool:
        return super()._is_truncated(outcome) or self._answer.parser.has_truncated_call

    def _list_closing_events(self, status: str) -> list[Event]:
        return self._list_item_events(self._open_count - 1, status)[1] if self._open_count else []

    def _build_output(self, status: str) -> list[dict[str, object]]:
        last_index = self._open_count - 1
        return [
            self._build_item(index, "completed" if index < last_index else status) for index in range(last_index + 1)
        ]

    def _count_reasoning_tokens(self) -> int:
        return self._answer.parser.reasoning_token_count

    def _parse_tokens(self, token_count: int) -> list[Event]:
        """Return the events of the last token that this call parsed. Each token has at least one."""
        events: list[Event] = []
        for _, deltas in self._answer.parse_tokens(token_count):
            if self._open_count:
                deltas = deltas or [(self._open_count - 1, "")]
            events = self._list_delta_events(deltas) or [self._build_progress_event()]
            self._sequence_number += len(events)
        return events

    def _build_progress_event(self) -> Event:
        """Return the event of a token before the first item. Its size must not grow with the request's."""
        return "response.in_progress", {"response": self._build_response("in_progress", _LARGE_FIELDS)}

    def _list_delta_events(self, deltas: list[Delta]) -> list[Event]:
        events: list[Event] = []
        for item_index, text in deltas:
            if item_index == self._open_count:
                events += self._list_item_events(item_index - 1, "completed")[1] if item_index else []
                events += self._list_item_events(item_index, "in_progress")[0]
                self._open_count += 1
            if (kind := self._get_kind(item_index)) == "custom_call":
                text = self._custom_inputs[item_index].read_arguments(text)
            fields = {**self._locate_item(item_index), "delta": text}
            if kind == "content":
                fields["logprobs"] = self._take_unsent_logprobs(item_index)
            events.append((f"{_EVENT_PREFIXES[kind]}.delta", fields))
        return events

    def _take_unsent_logprobs(self, item_index: int) -> list[dict[str, object]]:
        if self._state.record.sampling.top_logprobs is None:
            return []
        indexes = self._answer.items[item_index].token_indexes[len(self._logprobs[item_index]) :]
        logprobs = [describe_logprobs(self._state.logprobs[index]) for index in indexes]
        self._logprobs[item_index] += logprobs
        return logprobs

    def _list_item_events(self, index: int, status: str) -> tuple[list[Event], list[Event]]:
        """Return the events that open an item, and those that close it with `status`."""
        item, location = self._answer.items[index], self._locate_item(index)
        if item.kind == "content":
            return list_message_events(location, status, item.get_text(), self._logprobs[index])
        kind, final_item = self._get_kind(index), self._build_item(index, status)
        names = {"call": ("name", "arguments"), "custom_call": ("input",)}.get(kind, ())
        fields = {name: final_item[name] for name in names} or {"text": item.get_text()}
        return [("response.output_item.added", {"output_index": index, "item": self._build_item(index, None)})], [
            (f"{_EVENT_PREFIXES[kind]}.done", {**location, **fields}),
            ("response.output_item.done", {"output_index": index, "item": final_item}),
        ]

    def _get_origin(self, index: int) -> ToolOrigin:
        name = self._answer.items[index].name
        return self._presentation.tool_origins.get(name) or ToolOrigin(name)

    def _get_kind(self, index: int) -> str:
        kind = self._answer.items[index].kind
        return "custom_call" if kind == "call" and self._get_origin(index).is_custom else kind

    def _locate_item(self, index: int) -> dict[str, object]:
        location = {"item_id": self._derive_item_id(index), "output_index": index}
        return location if self._answer.items[index].kind == "call" else {**location, "content_index": 0}

    def _derive_item_id(self, index: int) -> str:
        return format_item_id(self._state.record.request_id, _ID_PREFIXES[self._get_kind(index)], index)

    def _build_item(self, index: int, status: str | None) -> dict[str, object]:
        """A `status` of None gives the item before its first delta."""
        item, item_id = self._answer.items[index], self._derive_item_id(index)
        text = item.get_text() if status else ""
        common_fields = {"id": item_id, "status": status or "in_progress"}
        if item.kind == "content":
            return build_message(item_id, status or "in_progress", text, self._logprobs[index])
        if item.kind == "reasoning":
            content = [{"type": "reasoning_text", "text": text}]
            return {**common_fields, "type": "reasoning", "summary": [], "content": content}
        origin = self._get_origin(index)
        call = {"call_id": self._answer.derive_call_id(index), "name": origin.name}
        if origin.namespace is not None:
            call["namespace"] = origin.namespace
        if origin.is_custom:
            text = "".join(self._custom_inputs[index].texts) if status else ""
            return {**common_fields, "type": "custom_tool_call", **call, "input": text}
        return {**common_fields, "type": "function_call", **call, "arguments": text}
