"""OpenAI's chat completion and text completion formats."""

from typing import Any

from msgspec.json import encode

from stagewire.api.formats.interface import get_error, get_provisional_fields
from stagewire.api.parsing import Presentation
from stagewire.api.sse import DONE_FRAME, render_data_frame, render_error_frames
from stagewire.entry.records import Outcome
from stagewire.entry.requests.request_state import RequestState

_TOKEN_TEMPLATE = b"id: %d\ndata: %b%b%b}\n\n"
_USAGE_TEMPLATE = b',"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}'


class CompletionFormat:
    def __init__(self, state: RequestState, presentation: Presentation) -> None:
        self._state = state
        self._presentation = presentation
        self._is_chat = presentation.endpoint == "chat"
        self._prompt_token_count = state.record.count_prompt_tokens()
        self._envelope: dict[str, object] = {
            "id": state.record.request_id,
            "object": "chat.completion.chunk" if self._is_chat else "text_completion",
            "created": int(state.record.created_at),
            "model": presentation.model,
            **presentation.describe_tier(state.record.priority),
        }
        choice_prefix = encode(self._envelope)[:-1] + b',"choices":[{"index":0,"logprobs":null,"finish_reason":null,'
        self._token_prefix = choice_prefix + (b'"delta":{"content":' if self._is_chat else b'"text":')
        self._token_suffix = b"}}]" if self._is_chat else b"}]"
        self._first_token_suffix = b',"role":"assistant"}}]' if self._is_chat else b"}]"

    def prepare_tokens(self, token_count: int) -> None:
        """Plain text needs no parsing."""

    def render_opening(self) -> bytes:
        return b""  # The role is sent with token 0, so that load generators measure the true time to first token.

    def render_token(self, index: int, text: str) -> bytes:
        suffix = self._token_suffix if index else self._first_token_suffix
        if self._presentation.continuous_usage:
            suffix += _USAGE_TEMPLATE % (self._prompt_token_count, index + 1, self._prompt_token_count + index + 1)
        return _TOKEN_TEMPLATE % (index, self._token_prefix, encode(text), suffix)

    def render_ending(self, outcome: Outcome) -> bytes:
        provisional_fields = get_provisional_fields(self._state)
        if outcome.status != "completed":
            return render_error_frames(*get_error(outcome), provisional_fields)
        envelope = self._envelope | provisional_fields
        delta = self._build_final_delta()
        if not self._state.texts:
            delta = {"role": "assistant", "content": "", **delta}
        choice = self._build_choice({"delta": delta} if self._is_chat else {"text": self._get_final_text()})
        frames = render_data_frame({**envelope, "choices": [choice]})
        if self._presentation.include_usage:
            frames += render_data_frame({**envelope, "choices": [], "usage": self._build_usage()})
        return frames + DONE_FRAME

    def build_result(self) -> dict[str, Any]:
        result = {**self._envelope, **get_provisional_fields(self._state), "usage": self._build_usage()}
        if not self._is_chat:
            return {**result, "choices": [self._build_choice({"text": self._get_text()})]}
        message = {"role": "assistant", **self._build_message(), "refusal": None}
        return {**result, "object": "chat.completion", "choices": [self._build_choice({"message": message})]}

    def _get_text(self) -> str:
        return self._state.get_text()

    def _get_final_text(self) -> str:
        return self._state.final_text

    def _build_final_delta(self) -> dict[str, object]:
        return {"content": self._state.final_text} if self._state.final_text else {}

    def _build_message(self) -> dict[str, object]:
        return {"content": self._state.get_text()}

    def _get_finish_reason(self) -> str | None:
        return self._state.outcome.finish_reason if self._state.outcome else None

    def _build_choice(self, content: dict[str, object]) -> dict[str, object]:
        return {"index": 0, "logprobs": None, "finish_reason": self._get_finish_reason(), **content}

    def _build_usage(self) -> dict[str, object]:
        details = {"cached_tokens": self._state.cached_token_count}
        return {**self._count_tokens(len(self._state.texts)), "prompt_tokens_details": details}

    def _count_tokens(self, output_count: int) -> dict[str, int]:
        return {
            "prompt_tokens": self._prompt_token_count,
            "completion_tokens": output_count,
            "total_tokens": self._prompt_token_count + output_count,
        }
