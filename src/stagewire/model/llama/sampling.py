"""Selects a token as a pure function of the logits, the sampling parameters and the earlier tokens."""

from collections.abc import Sequence

import numpy as np
from llguidance import LLTokenizer
from xxhash import xxh3_64_intdigest

from stagewire.model.interface import Sample, SamplingParams, SamplingState
from stagewire.model.llama.files import TOKENIZER_FILE, ModelFiles
from stagewire.model.llama.grammar import create_matcher
from stagewire.model.llama.token_weights import (
    MAX_WEIGHT,
    Logits,
    compute_log_total,
    compute_weights,
    draw_token,
    sort_largest,
    sum_weights,
)
from stagewire.model.llama.vocabulary import create_grammar_tokenizer, load_encoder, read_eos_token_ids
from stagewire.model.logprobs import TokenLogprob, encode_logprobs

_MIN_TEMPERATURE = 1e-5


class _History:
    """What the grammar and the penalties derive from a sequence's tokens. It is rebuilt after a recovery."""

    def __init__(self, state: SamplingState, token_count: int, tokenizer: LLTokenizer | None) -> None:
        self._sampling = sampling = state.sampling
        self._position = state.prompt_count
        self._matcher = create_matcher(tokenizer, sampling.grammar) if sampling.grammar else None
        self._output_counts: dict[int, int] = {}
        self._is_seen = np.zeros(token_count if sampling.repetition_penalty != 1 else 0, np.bool_)
        if len(self._is_seen):
            self._is_seen[state.token_ids] = True

    def read_tokens(self, token_ids: list[int]) -> None:
        new_ids, self._position = token_ids[self._position :], len(token_ids)
        for token_id in new_ids:
            self._output_counts[token_id] = self._output_counts.get(token_id, 0) + 1
        if len(self._is_seen):
            self._is_seen[new_ids] = True
        if self._matcher is not None:
            self._matcher.consume_tokens(new_ids)

    def apply_penalties(self, logits: Logits) -> None:
        sampling = self._sampling
        if len(self._is_seen):
            token_ids, penalty = np.flatnonzero(self._is_seen), np.float32(sampling.repetition_penalty)
            values = logits[token_ids]
            logits[token_ids] = np.where(values > 0, values / penalty, values * penalty)
        if sampling.frequency_penalty or sampling.presence_penalty:
            counts = np.fromiter(self._output_counts.values(), np.float32)
            penalties = counts * np.float32(sampling.frequency_penalty) + np.float32(sampling.presence_penalty)
            logits[np.fromiter(self._output_counts, np.intp)] -= penalties

    def apply_grammar(self, logits: Logits) -> None:
        if self._matcher is None:
            return
        bitmask = np.frombuffer(self._matcher.compute_bitmask(), np.uint8)
        if self._matcher.is_error():
            raise ValueError(f"the grammar's matcher failed with {self._matcher.stop_reason()}")
        np.putmask(logits, np.unpackbits(bitmask, count=len(logits), bitorder="little") == 0, -np.inf)


class TokenSampler:
    """Grammars and logprobs need `tokenizer`."""

    def __init__(self, eos_token_ids: Sequence[int], tokenizer: LLTokenizer | None = None) -> None:
        self._eos_token_ids = list(eos_token_ids)
        self._tokenizer = tokenizer

    def sample_token(self, state: SamplingState, logits: Logits) -> Sample:
        """`logits` may be modified. Logprobs describe them before any parameter is applied."""
        sampling, token_index = state.sampling, state.token_index
        if not np.isfinite(logits).all():
            raise FloatingPointError(f"the logits of token {token_index} are not finite")
        model_logits = logits if sampling.top_logprobs is None else logits.copy()
        self._adjust_logits(state, logits)
        token_id = select_token(logits, sampling, token_index)
        end_ids = self._tokenizer.eos_tokens if self._tokenizer and sampling.grammar else self._eos_token_ids
        if token_id in end_ids and not sampling.ignore_eos:
            return Sample(None)
        if sampling.top_logprobs is None:
            return Sample(token_id)
        return Sample(token_id, self._compute_logprobs(model_logits, token_id, sampling.top_logprobs))

    def _adjust_logits(self, state: SamplingState, logits: Logits) -> None:
        sampling = state.sampling
        if sampling.logit_bias:
            token_ids, biases = zip(*sampling.logit_bias, strict=True)
            logits[list(token_ids)] += np.array(biases, np.float32)
        has_penalty = sampling.repetition_penalty != 1 or sampling.frequency_penalty or sampling.presence_penalty
        if has_penalty or sampling.grammar:
            history = state.backend_state = state.backend_state or _History(state, len(logits), self._tokenizer)
            history.read_tokens(state.token_ids)
            history.apply_penalties(logits)
            history.apply_grammar(logits)
        if state.token_index < sampling.min_tokens:
            logits[self._eos_token_ids] = -np.inf

    def _compute_logprobs(self, logits: Logits, token_id: int, top_count: int) -> bytes:
        tokenizer, max_logit = self._tokenizer, float(logits.max())
        if tokenizer is None:
            raise ValueError("logprobs need a tokenizer whose tokens are byte strings")
        log_total = compute_log_total(compute_weights(logits, max_logit, 1.0))
        token_ids = [token_id]
        if top_count := min(top_count, len(logits)):
            top_ids = np.flatnonzero(logits >= np.partition(logits, -top_count)[-top_count])
            token_ids += top_ids[np.argsort(-logits[top_ids], kind="stable")[:top_count]].tolist()
        return encode_logprobs(
            [
                # The logits may be padded beyond the vocabulary. Adding 0.0 removes the sign of a zero.
                TokenLogprob(
                    tokenizer.decode_bytes([token_id]) if token_id < tokenizer.vocab_size else b"",
                    float(logits[token_id]) - max_logit - log_total + 0.0,
                )
                for token_id in token_ids
            ]
        )


def load_sampler(files: ModelFiles) -> TokenSampler:
    eos_token_ids = read_eos_token_ids(files)
    if not files.has_file(TOKENIZER_FILE):
        return TokenSampler(eos_token_ids)
    return TokenSampler(eos_token_ids, create_grammar_tokenizer(load_encoder(files), eos_token_ids))


def select_token(logits: Logits, sampling: SamplingParams, token_index: int) -> int:
    """Apply `temperature`, `top_k`, `top_p` and `min_p`, in that order. Tokens of equal weight are kept together."""
    best_id = int(logits.argmax())
    if logits[best_id] == -np.inf:
        raise ValueError(f"no token is allowed at index {token_index}")
    if sampling.temperature < _MIN_TEMPERATURE:
        return best_id
    weights = compute_weights(logits, float(logits[best_id]), sampling.temperature)
    min_weight = 0
    if sampling.top_k:
        largest = sort_largest(weights, lambda candidates: len(candidates) >= sampling.top_k)
        min_weight = int(largest[: sampling.top_k][-1])
    if sampling.top_p < 1:
        total_weight = sum_weights(weights, min_weight)
        nucleus_weight = min(total_weight, int(total_weight * sampling.top_p))
        if not sampling.top_k:
            largest = sort_largest(weights, lambda candidates: candidates.sum() >= nucleus_weight)
        min_weight = int(largest[largest.cumsum().searchsorted(nucleus_weight)])
    random_bits = xxh3_64_intdigest(sampling.seed.to_bytes(8, "little") + token_index.to_bytes(8, "little"))
    return draw_token(weights, max(min_weight, int(MAX_WEIGHT * sampling.min_p)), random_bits)
