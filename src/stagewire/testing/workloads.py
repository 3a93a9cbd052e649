"""The request bodies and arrival times of the benchmark workloads."""

import itertools
import random
import secrets
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.testing.traces import load_trace, sample_trace

WorkloadName = Literal["decode", "chat", "multi-turn"]

STREAMS_PER_PIPELINE = 15
DECODE_PROMPT_TOKENS = 32
MAX_OUTPUT_TOKENS = 512
USER_COUNT = 12_000
ZIPF_EXPONENT = 1.1
SYSTEM_PROMPT_TOKENS = 256
NEXT_TURN_PROBABILITY = 0.75
FOLLOW_UP_DIVISOR = 8  # A later turn is this many times shorter than a first prompt.
_TEMPLATE_TOKENS = 3  # What the synthetic chat template adds to one message.
# Each word is one token, for the synthetic model and for common real tokenizers.
_WORD_TEXT = (
    "the a of to in and for with on from time year day way part line name file code test data list page word "
    "read write send open close start stop find make take give keep show move run build check change "
    "new old long short high low fast slow first last next small large good right same many few"
)
_WORDS = _WORD_TEXT.split()


class WorkloadSpec(msgspec.Struct, frozen=True, kw_only=True):
    name: WorkloadName = "chat"
    stream_count: int | None = None  # Of the closed loop. Default: `STREAMS_PER_PIPELINE` for each ready pipeline.
    requests_per_s: float | None = None  # Selects an open loop: the trace's arrivals, scaled to this mean rate.
    trace_path: str | None = None  # Default: the shipped quantile table.
    prompt_tokens: int | None = None  # Replaces the workload's lengths.
    output_tokens: int | None = None
    heavy_user_share: float = 0.0  # The share of requests from one further user, named "heavy".
    seed: int = 0

    def __post_init__(self) -> None:
        if self.stream_count and self.requests_per_s:
            raise UsageError("give either a stream count or a request rate, not both")


class Workload:
    """The part of a workload that one of `worker_count` load generators sends."""

    def __init__(self, spec: WorkloadSpec, model: ModelConfig, worker_index: int = 0, worker_count: int = 1) -> None:
        self._spec = spec
        self._model = model
        self._worker_slice = worker_index, None, worker_count
        self._random = random.Random(f"{spec.seed}/{worker_index}")
        self._trace = load_trace(Path(spec.trace_path)) if spec.trace_path else sample_trace(spec.seed)
        self._rows = itertools.islice(itertools.cycle(self._trace), *self._worker_slice)
        self._user_weights = list(itertools.accumulate(rank**-ZIPF_EXPONENT for rank in range(1, USER_COUNT + 1)))
        system_tokens = min(SYSTEM_PROMPT_TOKENS, model.max_context_tokens // 8)
        self._system_prompt = " ".join(random.Random(0).choices(_WORDS, k=system_tokens))
        self._idle_conversations: deque[tuple[str, list[dict[str, str]]]] = deque(maxlen=USER_COUNT)
        self._check_limits()

    def generate_arrival_offsets(self) -> Iterator[float]:
        """Return this worker's arrival times in an open loop, in seconds from the start."""
        assert self._spec.requests_per_s
        scale = len(self._trace) / sum(row.interval_s for row in self._trace) / self._spec.requests_per_s
        offsets = itertools.accumulate(row.interval_s * scale for row in itertools.cycle(self._trace))
        return itertools.islice(offsets, *self._worker_slice)

    def create_request(self) -> dict[str, Any]:
        spec = self._spec
        _, prompt_tokens, output_tokens = next(self._rows)
        if spec.name == "decode":
            prompt_tokens, output_tokens = DECODE_PROMPT_TOKENS, MAX_OUTPUT_TOKENS
        output_limit = min(MAX_OUTPUT_TOKENS, self._model.max_output_tokens, self._model.max_context_tokens // 2)
        output_tokens = spec.output_tokens or max(1, min(output_tokens, output_limit))
        prompt_tokens = spec.prompt_tokens or prompt_tokens
        prompt_limit = self._model.max_context_tokens - output_tokens
        user, messages = self._select_conversation(prompt_limit)
        if len(messages) > 1:
            prompt_tokens //= FOLLOW_UP_DIVISOR
        word_count = min(prompt_tokens, prompt_limit - _count_tokens(messages)) - _TEMPLATE_TOKENS
        # The first word does not depend on the seed, so a repeated run finds nothing in the prefix cache.
        words = [secrets.token_urlsafe(6), *self._random.choices(_WORDS, k=max(0, word_count - 1))]
        return {
            "messages": [*messages, {"role": "user", "content": " ".join(words)}],
            "max_tokens": output_tokens,
            "ignore_eos": True,
            "user": user,
        }

    def record_reply(self, body: dict[str, Any], text: str) -> None:
        if self._spec.name == "multi-turn" and self._random.random() < NEXT_TURN_PROBABILITY:
            self._idle_conversations.append((body["user"], [*body["messages"], {"role": "assistant", "content": text}]))

    def _select_conversation(self, prompt_limit: int) -> tuple[str, list[dict[str, str]]]:
        while self._idle_conversations:
            user, messages = self._idle_conversations.popleft()
            if _count_tokens(messages) + _TEMPLATE_TOKENS < prompt_limit:
                return user, messages
        user = f"user-{self._random.choices(range(USER_COUNT), cum_weights=self._user_weights)[0]}"
        if self._random.random() < self._spec.heavy_user_share:
            user = "heavy"
        return user, [{"role": "system", "content": self._system_prompt}] if self._spec.name == "multi-turn" else []

    def _check_limits(self) -> None:
        spec, model = self._spec, self._model
        if (spec.output_tokens or 0) > model.max_output_tokens:
            raise UsageError(f"{spec.output_tokens} output tokens exceed max_output_tokens = {model.max_output_tokens}")
        if (token_count := (spec.prompt_tokens or 1) + (spec.output_tokens or 1)) > model.max_context_tokens:
            raise UsageError(f"{token_count} tokens exceed max_context_tokens = {model.max_context_tokens}")
        if spec.requests_per_s and not any(row.interval_s for row in self._trace):
            raise UsageError(f"{spec.trace_path} cannot be scaled to a rate: every arrival_s is the same")


def _count_tokens(messages: list[dict[str, str]]) -> int:
    return sum(len(message["content"].split()) + _TEMPLATE_TOKENS for message in messages)
