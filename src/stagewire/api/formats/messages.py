"""Anthropic's Messages format. The events that open and close a content block directly precede a token's event."""

import msgspec
from msgspec.json import encode

from stagewire.api.formats.answer import Answer
from stagewire.api.formats.interface import get_error, get_provisional_fields
from stagewire.api.parsing import Presentation
from stagewire.api.sse import render_message_error_frames
from stagewire.entry.records import Outcome
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import OutputSyntax
from stagewire.model.output_parser import Delta

_DELTA_TEMPLATE = b'event: content_block_delta\ndata: {"type":"content_block_delta","index":%d,"delta":{%b:%b}}\n\n'
_DELTA_KEYS = {
    "content": b'"type":"text_delta","text"',
    "reasoning": b'"type":"thinking_delta","thinking"',
    "call": b'"type":"input_json_delta","partial_json"',
}
_PING_FRAME = b'event: ping\ndata: {"type":"ping"}\n\n'  # Of a token before the first block.
_STOP_REASONS = {"stop": "end_turn", "length": "max_tokens", "tool_calls": "tool_use"}
_OBJECT_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


class MessageFormat:
    """Omits `message_start` for a client that has the token `last_event_id`."""

    def __init__(self, state: RequestState, presentation: Presentation, last_event_id: int | None) -> None:
        self._state = state
        self._presentation = presentation
        self._is_resumed = last_event_id is not None
        self._answer = Answer(state, presentation.syntax or OutputSyntax())
        self._block_count = 0  # That have been opened.

    def prepare_tokens(self, token_count: int) -> None:
        for _ in self._answer.parse_tokens(0 if self._presentation.is_output_hidden else token_count):
            self._block_count = len(self._answer.items)

    def render_opening(self) -> bytes:
        """The cached tokens are not known yet, so `message_delta` corrects the usage."""
        if self._is_resumed:
            return b""
        usage = _build_usage(self._state.record.count_prompt_tokens(), 0, 0)
        ending: dict[str, object] = {"stop_reason": None, "stop_sequence": None}
        return _render_event("message_start", message=self._build_message([], ending, usage))

    def render_token(self, index: int, text: str) -> bytes:
        if self._presentation.is_output_hidden:
            return b"id: %d\n%b" % (index, _PING_FRAME)
        self.prepare_tokens(index)
        [(_, deltas)] = self._answer.parse_tokens(index + 1)
        if not deltas and self._block_count:
            deltas = [(self._block_count - 1, "")]
        *block_frames, token_frame = self._list_frames(deltas) or [_PING_FRAME]
        return b"%bid: %d\n%b" % (b"".join(block_frames), index, token_frame)

    def render_ending(self, outcome: Outcome) -> bytes:
        provisional_fields = get_provisional_fields(self._state)
        if outcome.status != "completed":
            return render_message_error_frames(*get_error(outcome), provisional_fields)
        frames = self._list_frames(self._parse_ending()) + self._list_closing_frames()
        fields = {"delta": self._describe_ending(), "usage": self._build_final_usage(), **provisional_fields}
        return b"".join([*frames, _render_event("message_delta", **fields), _render_event("message_stop")])

    def build_result(self) -> dict[str, object]:
        self._parse_ending()
        blocks = [self._build_block(index, is_complete=True) for index in range(len(self._answer.items))]
        message = self._build_message(blocks, self._describe_ending(), self._build_final_usage())
        return message | get_provisional_fields(self._state)

    def _parse_ending(self) -> list[Delta]:
        self.prepare_tokens(len(self._state.texts))
        return [] if self._presentation.is_output_hidden else self._answer.parse_ending()

    def _list_frames(self, deltas: list[Delta]) -> list[bytes]:
        frames = []
        for index, text in deltas:
            if index == self._block_count:
                frames += self._list_closing_frames()
                block = self._build_block(index, is_complete=False)
                frames.append(_render_event("content_block_start", index=index, content_block=block))
                self._block_count += 1
            frames.append(_DELTA_TEMPLATE % (index, _DELTA_KEYS[self._answer.items[index].kind], encode(text)))
        return frames

    def _list_closing_frames(self) -> list[bytes]:
        if (index := self._block_count - 1) < 0:
            return []
        frames = [_render_event("content_block_stop", index=index)]
        if self._answer.items[index].kind == "reasoning":
            delta = {"type": "signature_delta", "signature": self._derive_signature(index)}
            frames.insert(0, _render_event("content_block_delta", index=index, delta=delta))
        return frames

    def _build_block(self, index: int, *, is_complete: bool) -> dict[str, object]:
        item = self._answer.items[index]
        text = item.get_text() if is_complete else ""
        if item.kind == "content":
            return {"type": "text", "text": text}
        if item.kind == "reasoning":
            return {"type": "thinking", "thinking": text, "signature": self._derive_signature(index) * is_complete}
        call_id = self._answer.derive_call_id(index, "toolu_")
        return {"type": "tool_use", "id": call_id, "name": item.name, "input": _convert_arguments(text)}

    def _derive_signature(self, index: int) -> str:
        """Clients discard a thinking block without a signature. No node verifies it."""
        return self._answer.derive_call_id(index, "")

    def _describe_ending(self) -> dict[str, object]:
        if self._presentation.is_output_hidden:
            return {"stop_reason": "max_tokens", "stop_sequence": None}
        outcome, stop_string = self._state.outcome, self._state.output_text.stop_string
        reason = self._answer.parser.convert_finish_reason(outcome.finish_reason if outcome else None)
        if reason == "stop" and stop_string is not None:
            return {"stop_reason": "stop_sequence", "stop_sequence": stop_string}
        return {"stop_reason": _STOP_REASONS.get(reason or ""), "stop_sequence": None}

    def _build_final_usage(self) -> dict[str, object]:
        state = self._state
        output_count = 0 if self._presentation.is_output_hidden else len(state.texts)
        usage = _build_usage(state.record.count_prompt_tokens(), state.cached_token_count, output_count)
        return usage | {"output_tokens_details": {"thinking_tokens": self._answer.parser.reasoning_token_count}}

    def _build_message(
        self, blocks: list[dict[str, object]], ending: dict[str, object], usage: dict[str, object]
    ) -> dict[str, object]:
        envelope = {"id": self._state.record.request_id, "type": "message", "role": "assistant"}
        return {**envelope, "model": self._presentation.model, "content": blocks, **ending, "usage": usage}


def _build_usage(prompt_count: int, cached_count: int, output_count: int) -> dict[str, object]:
    """Unlike OpenAI's, this `input_tokens` excludes the cached tokens."""
    return {
        "input_tokens": prompt_count - cached_count,
        "cache_creation_input_tokens": 0,
        "cache_read_input_tokens": cached_count,
        "output_tokens": output_count,
    }


def _convert_arguments(text: str) -> dict[str, msgspec.Raw]:
    """Values stay undecoded, so that numbers keep their digits. A truncated call has no arguments."""
    try:
        return _OBJECT_DECODER.decode(text)
    except (msgspec.DecodeError, RecursionError):
        return {}


def _render_event(name: str, **fields: object) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (name.encode(), encode({"type": name, **fields}))
