"""Chat and text completions with reasoning, tool calls or logprobs."""

from collections.abc import Sequence
from typing import Any

from stagewire.api.formats.answer import Answer
from stagewire.api.formats.completions import CompletionFormat
from stagewire.api.parsing import Presentation
from stagewire.api.sse import render_data_frame
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import OutputSyntax
from stagewire.model.logprobs import describe_logprobs, label_logprobs
from stagewire.model.output_parser import Delta

_TEXT_FIELDS = {"content": "content", "reasoning": "reasoning_content"}


class StructuredCompletionFormat(CompletionFormat):
    def __init__(self, state: RequestState, presentation: Presentation, syntax: OutputSyntax) -> None:
        super().__init__(state, presentation)
        self._answer = Answer(state, syntax)
        self._call_indexes: dict[int, int] = {}  # By item index, of the calls that have begun.
        self._text_offsets = [0]  # Of each parsed token, and of the next.
        self._prepared_logprobs: list[Any] = []  # By token index.

    def prepare_tokens(self, token_count: int) -> None:
        self._parse_tokens(token_count)
        if self._state.record.sampling.top_logprobs is not None and self._state.outcome is not None:
            indexes = range(len(self._prepared_logprobs), token_count)
            self._prepared_logprobs += [self._describe_logprobs(index) for index in indexes]

    def render_token(self, index: int, text: str) -> bytes:
        delta = self._parse_tokens(index + 1) or {"content": ""}
        role_frame = b""
        if index == 0 and self._is_chat and self._state.record.sampling.top_logprobs is not None:
            role_frame = self._render_role()  # OpenAI's Node SDK counts the logprobs of the first chunk twice.
        elif index == 0:
            delta["role"] = "assistant"
        choice = {"index": 0, "logprobs": self._build_logprobs(range(index, index + 1)), "finish_reason": None}
        chunk = {**self._envelope, "choices": [choice | ({"delta": delta} if self._is_chat else {"text": text})]}
        if self._presentation.continuous_usage:
            chunk["usage"] = self._count_tokens(index + 1)
        return b"%bid: %d\n%b" % (role_frame, index, render_data_frame(chunk))

    def _render_role(self) -> bytes:
        choice = {"index": 0, "logprobs": None, "finish_reason": None, "delta": {"role": "assistant"}}
        usage = {"usage": self._count_tokens(0)} if self._presentation.continuous_usage else {}
        return render_data_frame({**self._envelope, "choices": [choice], **usage})

    def build_result(self) -> dict[str, Any]:
        self._build_final_delta()
        result = super().build_result()
        result["choices"][0]["logprobs"] = self._build_logprobs(range(len(self._state.texts)))
        return result

    def _build_final_delta(self) -> dict[str, object]:
        self._parse_tokens(len(self._state.texts))
        return self._build_delta(self._answer.parse_ending())

    def _build_message(self) -> dict[str, object]:
        message: dict[str, Any] = {"content": None if self._call_indexes else ""}
        for item_index, item in enumerate(self._answer.items):
            if item.kind == "call":
                message.setdefault("tool_calls", []).append(self._build_call(item_index, item.get_text()))
            else:
                message[_TEXT_FIELDS[item.kind]] = (message.get(_TEXT_FIELDS[item.kind]) or "") + item.get_text()
        return message

    def _get_finish_reason(self) -> str | None:
        return self._answer.parser.convert_finish_reason(super()._get_finish_reason())

    def _parse_tokens(self, token_count: int) -> dict[str, object]:
        """Return the delta of the last token that this call parsed."""
        delta: dict[str, object] = {}
        for _, deltas in self._answer.parse_tokens(token_count):
            self._text_offsets.append(self._answer.parser.decoded_length)
            delta = self._build_delta(deltas)
        return delta

    def _build_delta(self, deltas: list[Delta]) -> dict[str, object]:
        delta: dict[str, Any] = {}
        for item_index, text in deltas:
            if (kind := self._answer.items[item_index].kind) != "call":
                delta[_TEXT_FIELDS[kind]] = delta.get(_TEXT_FIELDS[kind], "") + text
                continue
            is_new = item_index not in self._call_indexes
            call_index = self._call_indexes.setdefault(item_index, len(self._call_indexes))
            call = self._build_call(item_index, text) if is_new else {"function": {"arguments": text}}
            delta.setdefault("tool_calls", []).append({"index": call_index, **call})
        return delta

    def _build_call(self, item_index: int, arguments: str) -> dict[str, Any]:
        function = {"name": self._answer.items[item_index].name, "arguments": arguments}
        return {"id": self._answer.derive_call_id(item_index), "type": "function", "function": function}

    def _describe_logprobs(self, index: int) -> Any:
        if index < len(self._prepared_logprobs):
            return self._prepared_logprobs[index]
        return (describe_logprobs if self._is_chat else label_logprobs)(self._state.logprobs[index])

    def _build_logprobs(self, indexes: Sequence[int]) -> dict[str, Any] | None:
        if self._state.record.sampling.top_logprobs is None:
            return None
        if self._is_chat:
            return {"content": [self._describe_logprobs(index) for index in indexes], "refusal": None}
        rows = [self._describe_logprobs(index) for index in indexes]
        return {
            "tokens": [label for label, _, _ in rows],
            "token_logprobs": [logprob for _, logprob, _ in rows],
            "top_logprobs": [alternatives for _, _, alternatives in rows],
            "text_offset": [self._text_offsets[index] for index in indexes],
        }
