"""Selects a token as a pure function of the logits, the seed and the token's index."""

from collections.abc import Sequence

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from stagewire.model.interface import Sample, SamplingParams, SamplingState
from stagewire.model.llama.arithmetic import Array, compute_exp
from stagewire.model.llama.files import CONFIG_FILE, GENERATION_CONFIG_FILE, ModelFiles, read_json_file

_MIN_TEMPERATURE = 1e-5
_MAX_WEIGHT = 2.0**40  # The weights of up to 2**22 tokens sum exactly in int64.


class _GenerationConfig(msgspec.Struct):
    eos_token_id: int | list[int] | None = None


class TokenSampler:
    def __init__(self, eos_token_ids: Sequence[int]) -> None:
        self._eos_token_ids = list(eos_token_ids)

    def sample_token(self, state: SamplingState, logits: Array) -> Sample:
        """`logits` may be modified."""
        sampling, token_index = state.sampling, state.token_index
        if not np.isfinite(logits).all():
            raise FloatingPointError(f"the logits of token {token_index} are not finite")
        if token_index < sampling.min_tokens:
            logits[self._eos_token_ids] = -np.inf
        token_id = select_token(logits, sampling, token_index)
        return Sample(None if token_id in self._eos_token_ids and not sampling.ignore_eos else token_id)


def load_sampler(files: ModelFiles) -> TokenSampler:
    for file_name in (GENERATION_CONFIG_FILE, CONFIG_FILE):
        path = files.find_file(file_name)
        token_ids = read_json_file(path, _GenerationConfig).eos_token_id if path else None
        if token_ids is not None:
            return TokenSampler([token_ids] if isinstance(token_ids, int) else token_ids)
    return TokenSampler([])


def select_token(logits: Array, sampling: SamplingParams, token_index: int) -> int:
    if sampling.temperature < _MIN_TEMPERATURE:
        return int(logits.argmax())
    weights = np.rint(compute_exp((logits - logits.max()) / sampling.temperature) * _MAX_WEIGHT).astype(np.int64)
    token_ids = np.argsort(-weights, kind="stable")
    cumulative_weights = weights[token_ids].cumsum()
    total_weight = int(cumulative_weights[-1])
    threshold = min(total_weight, int(total_weight * sampling.top_p))
    nucleus_weight = int(cumulative_weights[cumulative_weights.searchsorted(threshold)])
    random_bits = xxh3_64_intdigest(sampling.seed.to_bytes(8, "little") + token_index.to_bytes(8, "little"))
    return int(token_ids[cumulative_weights.searchsorted(random_bits * nucleus_weight >> 64, side="right")])
