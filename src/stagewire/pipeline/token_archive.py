"""Keeps the tokens of unconfirmed attempts on the first and the last stage, as no live entry node may have them."""

from array import array
from collections.abc import Iterable
from typing import NamedTuple, Protocol

from stagewire.pipeline.kv_cache.block_manager import RETENTION_S
from stagewire.pipeline.messages import (
    MAX_RUNNING_ATTEMPTS,
    TOKEN_ID_BYTES,
    FindTokens,
    SequenceSpec,
    TokensFound,
    compute_input_digest,
)
from stagewire.transport.interface import Clock

MAX_FOUND_TOKENS = 4096  # In one message, which also holds their log probabilities.


class TokenSource(Protocol):
    spec: SequenceSpec
    token_ids: "array[int]"  # That the attempt has produced.
    logprobs: list[bytes]


class _Output(NamedTuple):
    request_id: str
    input_digest: bytes
    start_index: int
    token_ids: "array[int]"
    logprobs: list[bytes]  # Empty unless the request asks for them.
    expires_at: float


def record_token(attempt: TokenSource, token_id: int | None, logprobs: bytes) -> None:
    if token_id is not None:
        attempt.token_ids.append(token_id)
        if attempt.spec.sampling.top_logprobs is not None:
            attempt.logprobs.append(logprobs)


class TokenArchive:
    def __init__(self, clock: Clock) -> None:
        self.outputs: dict[str, _Output] = {}  # By attempt id, oldest first.
        self._clock = clock

    def add_attempt(self, attempt: TokenSource) -> None:
        if attempt.token_ids:
            self.outputs[attempt.spec.attempt_id] = self._create_output(attempt)
            self.evict_outputs()

    def remove_attempt(self, attempt_id: str) -> None:
        self.outputs.pop(attempt_id, None)

    def evict_outputs(self) -> None:
        while self.outputs:
            attempt_id, output = next(iter(self.outputs.items()))
            if len(self.outputs) <= MAX_RUNNING_ATTEMPTS and self._clock.now() < output.expires_at:
                return
            del self.outputs[attempt_id]

    def find_tokens(self, query: FindTokens, open_attempts: Iterable[TokenSource]) -> TokensFound | None:
        others = (item for item in open_attempts if item.spec.attempt_id != query.attempt_id)
        running = [self._create_output(item) for item in others if item.spec.request_id == query.request_id]
        outputs = [
            output
            for output in (*self.outputs.values(), *running)
            if (output.request_id, output.input_digest) == (query.request_id, query.input_digest)
            and 0 <= query.start_index - output.start_index < len(output.token_ids)
        ]
        if not outputs:
            return None
        output = max(outputs, key=lambda output: output.start_index + len(output.token_ids))
        offset = query.start_index - output.start_index
        token_ids = output.token_ids[offset : offset + MAX_FOUND_TOKENS].tolist()
        logprobs = output.logprobs[offset : offset + MAX_FOUND_TOKENS] or [b""] * len(token_ids)
        return TokensFound(query.attempt_id, query.start_index, token_ids, logprobs)

    def _create_output(self, attempt: TokenSource) -> _Output:
        """The tokens of earlier attempts are included unless they need log probabilities, which the spec lacks."""
        spec, expires_at = attempt.spec, self._clock.now() + RETENTION_S
        prompt_bytes = spec.prompt_count * TOKEN_ID_BYTES
        digest = compute_input_digest(spec.packed_token_ids[:prompt_bytes], spec.sampling)
        earlier_ids = array("I", spec.packed_token_ids[prompt_bytes:] if spec.sampling.top_logprobs is None else b"")
        start_index = spec.input_count - spec.prompt_count - len(earlier_ids)
        token_ids = earlier_ids + attempt.token_ids
        return _Output(spec.request_id, digest, start_index, token_ids, attempt.logprobs, expires_at)
