"""Selects a token as a pure function of the logits, the sampling parameters and the earlier tokens."""

from collections.abc import Sequence
from concurrent.futures import Future

import numpy as np
from llguidance import LLTokenizer
from xxhash import xxh3_64_intdigest

from stagewire.model.interface import Sample, SamplingParams, SamplingState, wait_for_sample
from stagewire.model.llama.files import TOKENIZER_FILE, ModelFiles
from stagewire.model.llama.grammar_vocabulary import create_grammar_tokenizer, get_token_bytes
from stagewire.model.llama.line_breaks import LineBreakTokens
from stagewire.model.llama.masks import MaskScheduler, SequenceMasks
from stagewire.model.llama.matcher import unpack_mask
from stagewire.model.llama.number_scaling import exclude_further_digits, would_scale_number
from stagewire.model.llama.token_weights import (
    MAX_WEIGHT,
    Logits,
    compute_log_total,
    compute_weights,
    draw_token,
    sort_largest,
    sum_weights,
)
from stagewire.model.llama.vocabulary import load_encoder, read_eos_token_ids
from stagewire.model.logprobs import TokenLogprob, encode_logprobs

_MIN_TEMPERATURE = 1e-5


class _History:
    """What the grammar and the penalties derive from a sequence's tokens. It is rebuilt after a recovery."""

    def __init__(self, state: SamplingState, token_count: int) -> None:
        self._sampling = sampling = state.sampling
        self._position = state.prompt_count + len(sampling.forced_token_ids)
        self.masks: SequenceMasks | None = None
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


class TokenSampler:
    """Grammars and logprobs need `tokenizer`."""

    def __init__(self, eos_token_ids: Sequence[int], tokenizer: LLTokenizer | None = None) -> None:
        self._eos_token_ids = list(eos_token_ids)
        self._tokenizer = tokenizer
        self._mask_scheduler = None if tokenizer is None else MaskScheduler(tokenizer)
        self._line_break_tokens = None if tokenizer is None else LineBreakTokens(tokenizer)

    def sample_token(self, state: SamplingState, logits: Logits) -> Sample:
        return wait_for_sample(self.start_sample(state, logits))

    def start_sample(self, state: SamplingState, logits: Logits) -> Sample | Future[Sample]:
        """Return a future if the grammar's mask is not ready, or has failed. `logits` may be modified."""
        if not np.isfinite(logits).all():
            raise FloatingPointError(f"the logits of token {state.token_index} are not finite")
        if state.sampling.forced_token_ids and (sample := self._find_forced_sample(state, logits)):
            return sample
        if not state.sampling.grammar:
            return self._select_sample(state, logits, None)
        if state.token_index and state.token_ids[-1] == state.sampling.scaling_token_id:
            return Sample(None)
        if (scheduler := self._mask_scheduler) is None:
            raise ValueError("a grammar needs a tokenizer whose tokens are byte strings")
        history = _get_history(state, len(logits))
        if history.masks is None:
            history.masks = scheduler.open_sequence(state.sampling.grammar, state.token_ids[state.prompt_count :])
        masks, result = history.masks, Future[Sample]()
        own_logits = logits if masks.next_mask.done() else logits.copy()

        def finish_sample(mask: Future[bytes]) -> None:
            if mask.cancelled() or not result.set_running_or_notify_cancel():
                return
            try:
                sample = self._select_sample(state, own_logits, mask.result())
                if sample.token_id is not None and sample.token_id != state.sampling.scaling_token_id:
                    scheduler.append_token(masks, sample.token_id)
            except Exception as error:
                result.set_exception(error)
            else:
                result.set_result(sample)

        masks.next_mask.add_done_callback(finish_sample)
        result.add_done_callback(lambda done: done.cancelled() and masks.next_mask.cancel())
        return result.result() if result.done() and result.exception() is None else result

    def _find_forced_sample(self, state: SamplingState, logits: Logits) -> Sample | None:
        sampling, answer_index = state.sampling, _get_answer_index(state)
        if answer_index < 0:
            token_id = sampling.forced_token_ids[state.token_index]
            return Sample(token_id, self._compute_logprobs(logits, token_id, sampling.top_logprobs or 0))
        return Sample(None) if answer_index and self._is_end_token(sampling, state.token_ids[-1]) else None

    def _is_end_token(self, sampling: SamplingParams, token_id: int) -> bool:
        end_ids = self._tokenizer.eos_tokens if self._tokenizer and sampling.grammar else self._eos_token_ids
        return (token_id in end_ids or token_id in sampling.end_token_ids) and not sampling.ignore_eos

    def _select_sample(self, state: SamplingState, logits: Logits, mask: bytes | None) -> Sample:
        """Logprobs describe `logits` before any parameter is applied."""
        sampling, token_index = state.sampling, _get_answer_index(state)
        model_logits = logits if sampling.top_logprobs is None else logits.copy()
        is_allowed = None if mask is None else unpack_mask(mask, len(logits))
        if is_allowed is not None and self._line_break_tokens is not None:
            self._line_break_tokens.transfer_logits(logits, is_allowed)  # It must not overwrite a bias or a penalty.
        self._adjust_logits(state, logits)
        if is_allowed is not None and not self._apply_mask(state, logits, is_allowed):
            token_id = sampling.scaling_token_id
            assert token_id is not None
        else:
            token_id = select_token(logits, sampling, token_index)
            if self._is_end_token(sampling, token_id) and not sampling.forced_token_ids:
                return Sample(None)
        if sampling.top_logprobs is None:
            return Sample(token_id)
        return Sample(token_id, self._compute_logprobs(model_logits, token_id, sampling.top_logprobs))

    def _apply_mask(self, state: SamplingState, logits: Logits, is_allowed: np.ndarray) -> bool:
        """Return False if the request must fail because the mask would scale a number."""
        tokenizer, sampling = self._tokenizer, state.sampling
        assert tokenizer is not None
        if sampling.end_token_ids:
            is_allowed[list(sampling.end_token_ids)] = is_allowed[tokenizer.eos_token]
        if sampling.scaling_token_id is not None and would_scale_number(tokenizer, state, logits, is_allowed):
            return False
        exclude_further_digits(tokenizer, state, logits, is_allowed)
        np.putmask(logits, is_allowed == 0, -np.inf)
        return True

    def _adjust_logits(self, state: SamplingState, logits: Logits) -> None:
        sampling = state.sampling
        if sampling.logit_bias:
            token_ids, biases = zip(*sampling.logit_bias, strict=True)
            logits[list(token_ids)] += np.array(biases, np.float32)
        if sampling.repetition_penalty != 1 or sampling.frequency_penalty or sampling.presence_penalty:
            history = _get_history(state, len(logits))
            history.read_tokens(state.token_ids)
            history.apply_penalties(logits)
        if _get_answer_index(state) < sampling.min_tokens:
            logits[[*self._eos_token_ids, *sampling.end_token_ids]] = -np.inf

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
                # Adding 0.0 removes the sign of a zero.
                TokenLogprob(
                    get_token_bytes(tokenizer, token_id),
                    float(logits[token_id]) - max_logit - log_total + 0.0,
                )
                for token_id in token_ids
            ]
        )


def _get_answer_index(state: SamplingState) -> int:
    """Return the index of the next token among those that are not forced."""
    return state.token_index - len(state.sampling.forced_token_ids)


def _get_history(state: SamplingState, token_count: int) -> _History:
    history: _History = state.backend_state or _History(state, token_count)
    state.backend_state = history
    return history


def load_sampler(files: ModelFiles) -> TokenSampler:
    eos_token_ids = read_eos_token_ids(files)
    files.confirm_absence(TOKENIZER_FILE)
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
