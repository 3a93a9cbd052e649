"""Text completions that begin with their prompt. Its first token has no logprob, and shares the event of token 0."""

import itertools
from collections.abc import Sequence
from typing import Any

from stagewire.api.formats.structured_completions import StructuredCompletionFormat
from stagewire.api.parsing import Presentation
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import OutputSyntax


class EchoCompletionFormat(StructuredCompletionFormat):
    def __init__(self, state: RequestState, presentation: Presentation) -> None:
        super().__init__(state, presentation, OutputSyntax())
        self._first_text, *self._forced_texts = texts = presentation.echoed_texts
        self._prompt_offsets = list(itertools.accumulate(map(len, texts)))  # Of each forced token, then of the answer.

    def render_token(self, index: int, text: str) -> bytes:
        text = self._forced_texts[index] if index < len(self._forced_texts) else text
        return super().render_token(index, text if index else self._first_text + text)

    def _get_text(self) -> str:
        return "".join(self._presentation.echoed_texts) + super()._get_text()

    def _get_final_text(self) -> str:
        return super()._get_final_text() if self._state.texts else self._get_text()

    def _count_tokens(self, output_count: int) -> dict[str, int]:
        counts, forced_count = super()._count_tokens(output_count), min(output_count, len(self._forced_texts))
        counts["prompt_tokens"] += forced_count
        counts["completion_tokens"] -= forced_count
        return counts

    def _build_logprobs(self, indexes: Sequence[int]) -> dict[str, Any] | None:
        if (logprobs := super()._build_logprobs(indexes)) is None:
            return None
        offsets, pairs = self._prompt_offsets, zip(indexes, logprobs["text_offset"], strict=True)
        logprobs["text_offset"] = [offset + offsets[min(index, len(offsets) - 1)] for index, offset in pairs]
        if indexes and indexes[0]:
            return logprobs
        first_label = self._presentation.first_echoed_label or self._first_text
        first_values = {"tokens": first_label, "token_logprobs": None, "top_logprobs": None, "text_offset": 0}
        return {name: [first_values[name], *values] for name, values in logprobs.items()}
