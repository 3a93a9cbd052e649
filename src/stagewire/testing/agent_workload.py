"""The turns of a coding agent: each extends the previous prompt and answer, and some start subagents.

The medians are those of TraceLab (arXiv 2606.30560). The spreads are assumptions.
"""

import math
import random
import secrets
from typing import Any, NamedTuple

from stagewire.config import Config, ModelConfig
from stagewire.testing.workloads import TEMPLATE_TOKENS, WorkloadSpec, count_message_tokens, generate_words

# For a run without a configuration file. A conversation and its copy need 3.6 GB on these two stages.
AGENT_CONFIG = Config(
    model=ModelConfig(stage_count=2, kv_bytes_per_token=8192, max_context_tokens=262_144, max_output_tokens=4096)
)
SUBAGENT_PROBABILITY = 0.1  # For each turn.
SUBAGENT_COUNT = 3
MAX_FIRST_CONTEXT_SHARE = 3 / 4
MAX_TURN_CONTEXT_SHARE = 1 / 16  # For a turn's new input, and for its output.


class LogNormal(NamedTuple):
    median: float
    sigma: float
    maximum: float = math.inf

    def sample_value(self, generator: random.Random) -> float:
        return min(generator.lognormvariate(math.log(self.median), self.sigma), self.maximum)


FIRST_PROMPT_TOKENS = LogNormal(110_000, 0.3)
NEW_TOKENS = LogNormal(875, 1.0)
OUTPUT_TOKENS = LogNormal(214, 1.0, 4096)
IDLE_TIME_S = LogNormal(4.0, 1.3, 300.0)


class AgentSession:
    """One user's conversations, one after another. A conversation ends when it fills the context."""

    def __init__(self, spec: WorkloadSpec, model: ModelConfig, session_index: int) -> None:
        self._spec = spec
        self._random = random.Random(f"{spec.seed}/agent/{session_index}")
        self._user = f"agent-{session_index}"
        self._context_tokens = model.max_context_tokens
        self._max_turn_tokens = max(1, int(model.max_context_tokens * MAX_TURN_CONTEXT_SHARE))
        self._max_output_tokens = min(self._max_turn_tokens, model.get_output_limit(model.max_context_tokens))
        self._conversation_id = ""  # It does not depend on the seed, so a repeated run finds nothing in the cache.
        self._messages: list[dict[str, str]] = []

    def create_requests(self) -> list[dict[str, Any]]:
        """Return the bodies to send at once: one turn, or the first turns of several subagents."""
        output_tokens = self._spec.output_tokens or self._max_output_tokens
        free_count = self._context_tokens - count_message_tokens(self._messages) - output_tokens
        if not self._messages or free_count < self._max_turn_tokens:
            self._messages, self._conversation_id = [], secrets.token_hex(8)
            count = min(FIRST_PROMPT_TOKENS.sample_value(self._random), self._context_tokens * MAX_FIRST_CONTEXT_SHARE)
            return [self._build_request(min(self._spec.prompt_tokens or count, self._context_tokens - output_tokens))]
        request_count = SUBAGENT_COUNT if self._random.random() < SUBAGENT_PROBABILITY else 1
        counts = [min(NEW_TOKENS.sample_value(self._random), self._max_turn_tokens) for _ in range(request_count)]
        return list(map(self._build_request, counts))

    def record_answers(self, bodies: list[dict[str, Any]], texts: list[str]) -> float:
        """Return the idle time until the next requests. Subagents add nothing to the conversation."""
        if len(bodies) == 1:
            self._messages = [*bodies[0]["messages"], {"role": "assistant", "content": texts[0]}]
        return IDLE_TIME_S.sample_value(self._random)

    def _build_request(self, new_tokens: float) -> dict[str, Any]:
        output_tokens = min(math.ceil(OUTPUT_TOKENS.sample_value(self._random)), self._max_output_tokens)
        words = generate_words(self._random, max(1, int(new_tokens) - TEMPLATE_TOKENS))
        return {
            "messages": [*self._messages, {"role": "user", "content": " ".join(words)}],
            "max_tokens": self._spec.output_tokens or output_tokens,
            "ignore_eos": True,
            "user": self._user,
            "session_id": self._conversation_id,
        }
