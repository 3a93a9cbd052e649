"""The request bodies and arrival times of the benchmark workloads."""

import heapq
import itertools
import random
import secrets
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from stagewire.config import ComputeConfig, ModelConfig
from stagewire.errors import UsageError
from stagewire.testing.traces import TraceRow, load_trace, sample_trace

WorkloadName = Literal["decode", "chat", "multi-turn", "mixed", "agent"]

STREAMS_PER_PIPELINE = 15
DECODE_PROMPT_TOKENS = 32
MAX_OUTPUT_TOKENS = 512
USER_COUNT = 12_000
ZIPF_EXPONENT = 1.1
SYSTEM_PROMPT_TOKENS = 256
NEXT_TURN_PROBABILITY = 0.75
FOLLOW_UP_DIVISOR = 8  # A later turn is this many times shorter than a first prompt.
# The bursts of `mixed`. At the default delays they are 6 times the work of its `chat` requests.
BURST_USERS = ("burst-0", "burst-1", "burst-2")
BURST_PROMPT_TOKENS = 8000
BURST_OUTPUT_TOKENS = 16
BURST_REQUESTS_PER_CHAT_REQUEST = 16
BURST_PERIOD_S = 6.0  # Between two bursts of one user.
_REPEATED_WORD_COUNT = 64
TEMPLATE_TOKENS = 3  # What the synthetic chat template adds to one message.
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
    cache_salt: str | None = None  # Lets different users share cached prefixes.
    seed: int = 0
    first_prompt_tokens: int | None = None  # Of each client's first request. Short ones start a loop with no backlog.
    conversation_count: int | None = (
        None  # Of `agent`, beside its `chat` streams. Default: one for each ready pipeline.
    )

    def __post_init__(self) -> None:
        if self.stream_count and self.requests_per_s:
            raise UsageError("give either a stream count or a request rate, not both")
        if self.name == "mixed" and self.stream_count:
            raise UsageError("the mixed workload is an open loop: give a request rate, not a stream count")
        if self.conversation_count and self.name != "agent":
            raise UsageError(f"a conversation count applies only to the agent workload, not to {self.name}")


class Arrival(NamedTuple):
    offset_s: float  # From the start of the run.
    burst_user: str = ""


class Workload:
    """The part of a workload that one of `worker_count` load generators sends."""

    def __init__(self, spec: WorkloadSpec, model: ModelConfig, worker_index: int = 0, worker_count: int = 1) -> None:
        self._spec = spec
        self._model = model
        context_tokens = model.max_context_tokens
        self._output_limit = min(MAX_OUTPUT_TOKENS, model.get_output_limit(context_tokens), context_tokens // 2)
        self._worker_slice = worker_index, None, worker_count
        self._random = random.Random(f"{spec.seed}/{worker_index}")
        self._trace = load_trace(Path(spec.trace_path)) if spec.trace_path else sample_trace(spec.seed)
        self._rows = itertools.islice(itertools.cycle(self._trace), *self._worker_slice)
        self._user_weights = list(itertools.accumulate(rank**-ZIPF_EXPONENT for rank in range(1, USER_COUNT + 1)))
        system_tokens = min(SYSTEM_PROMPT_TOKENS, model.max_context_tokens // 8)
        self._system_prompt = " ".join(random.Random(0).choices(_WORDS, k=system_tokens))
        self._idle_conversations: deque[tuple[str, list[dict[str, str]]]] = deque(maxlen=USER_COUNT)
        self._check_limits()

    def compute_capacity(self, compute: ComputeConfig) -> float:
        """Return the requests/s that the delays in `compute` allow one pipeline, bursts aside."""
        lengths = [self._get_lengths(row) for row in self._trace]
        total_ms = sum(prompt * compute.prefill_delay_ms + output * compute.delay_ms for prompt, output in lengths)
        if not total_ms:
            raise UsageError("the configuration has no compute delays to derive a rate from; give a request rate")
        return 1000 * len(lengths) / total_ms

    def generate_arrivals(self) -> Iterator[Arrival]:
        """Return this worker's arrivals in an open loop."""
        requests_per_s = self._spec.requests_per_s
        assert requests_per_s
        scale = len(self._trace) / sum(row.interval_s for row in self._trace) / requests_per_s
        offsets = itertools.accumulate(row.interval_s * scale for row in itertools.cycle(self._trace))
        bursts = self._generate_bursts(requests_per_s) if self._spec.name == "mixed" else ()
        return itertools.islice(heapq.merge(map(Arrival, offsets), bursts), *self._worker_slice)

    def create_request(self, burst_user: str = "") -> dict[str, Any]:
        if burst_user:
            return self._build_request(
                burst_user, [], BURST_PROMPT_TOKENS, min(BURST_OUTPUT_TOKENS, self._output_limit)
            )
        prompt_tokens, output_tokens = self._get_lengths(next(self._rows))
        user, messages = self._select_conversation(self._model.max_context_tokens - output_tokens)
        if len(messages) > 1:
            prompt_tokens //= FOLLOW_UP_DIVISOR
        return self._build_request(user, messages, prompt_tokens, output_tokens)

    def create_first_request(self) -> dict[str, Any]:
        """Return a request whose output is the remainder of a stream found at a random time in a closed loop.

        Streams then end, and new prompts arrive, at the steady rate from the start. With whole outputs that rate is
        reached only after several stream lifetimes.
        """
        while True:  # Rejection sampling: a stream is found in proportion to its length.
            body = self.create_request()
            remaining_count = self._random.randint(1, self._spec.output_tokens or self._output_limit)
            if remaining_count <= body["max_tokens"]:
                if prompt_tokens := self._spec.first_prompt_tokens:
                    return self._build_request(body["user"], [], prompt_tokens, remaining_count)
                return body | {"max_tokens": remaining_count}

    def record_reply(self, body: dict[str, Any], text: str) -> None:
        if self._spec.name == "multi-turn" and self._random.random() < NEXT_TURN_PROBABILITY:
            self._idle_conversations.append((body["user"], [*body["messages"], {"role": "assistant", "content": text}]))

    def _generate_bursts(self, chat_requests_per_s: float) -> Iterator[Arrival]:
        interval_s = BURST_PERIOD_S / len(BURST_USERS)
        request_count = max(1, round(chat_requests_per_s * BURST_REQUESTS_PER_CHAT_REQUEST * interval_s))
        for number, user in enumerate(itertools.cycle(BURST_USERS)):
            yield from [Arrival(number * interval_s, user)] * request_count

    def _get_lengths(self, row: TraceRow) -> tuple[int, int]:
        spec = self._spec
        _, prompt_tokens, output_tokens = row
        if spec.name == "decode":
            prompt_tokens, output_tokens = DECODE_PROMPT_TOKENS, MAX_OUTPUT_TOKENS
        fixed_tokens = (
            None if spec.name == "agent" else spec.prompt_tokens
        )  # There it is a conversation's first prompt.
        return fixed_tokens or prompt_tokens, spec.output_tokens or max(1, min(output_tokens, self._output_limit))

    def _build_request(
        self, user: str, messages: list[dict[str, str]], prompt_tokens: int, output_tokens: int
    ) -> dict[str, Any]:
        prompt_limit = self._model.max_context_tokens - output_tokens
        word_count = min(prompt_tokens, prompt_limit - count_message_tokens(messages)) - TEMPLATE_TOKENS
        # The first word does not depend on the seed, so a repeated run finds nothing in the prefix cache.
        words = [secrets.token_urlsafe(6), *generate_words(self._random, max(0, word_count - 1))]
        return {
            "messages": [*messages, {"role": "user", "content": " ".join(words)}],
            "max_tokens": output_tokens,
            "ignore_eos": True,
            "user": user,
            **({"cache_salt": self._spec.cache_salt} if self._spec.cache_salt else {}),
        }

    def _select_conversation(self, prompt_limit: int) -> tuple[str, list[dict[str, str]]]:
        while self._idle_conversations:
            user, messages = self._idle_conversations.popleft()
            if count_message_tokens(messages) + TEMPLATE_TOKENS < prompt_limit:
                return user, messages
        user = f"user-{self._random.choices(range(USER_COUNT), cum_weights=self._user_weights)[0]}"
        if self._random.random() < self._spec.heavy_user_share:
            user = "heavy"
        return user, [{"role": "system", "content": self._system_prompt}] if self._spec.name == "multi-turn" else []

    def _check_limits(self) -> None:
        spec, model = self._spec, self._model
        if (spec.output_tokens or 0) > (output_limit := model.get_output_limit(model.max_context_tokens)):
            raise UsageError(f"{spec.output_tokens} output tokens exceed max_output_tokens = {output_limit}")
        if (token_count := (spec.prompt_tokens or 1) + (spec.output_tokens or 1)) > model.max_context_tokens:
            raise UsageError(f"{token_count} tokens exceed max_context_tokens = {model.max_context_tokens}")
        if spec.requests_per_s and not any(row.interval_s for row in self._trace):
            raise UsageError(f"{spec.trace_path} cannot be scaled to a rate: every arrival_s is the same")


def generate_words(generator: random.Random, word_count: int) -> Iterator[str]:
    """The words repeat, so that a history compresses well. A position costs the same whatever its token."""
    return itertools.islice(itertools.cycle(generator.choices(_WORDS, k=_REPEATED_WORD_COUNT)), word_count)


def count_message_tokens(messages: list[dict[str, str]]) -> int:
    """Exact for one generated message and the synthetic model, and an estimate otherwise."""
    return sum(len(message["content"].split()) + TEMPLATE_TOKENS for message in messages)
