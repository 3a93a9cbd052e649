"""Selects a token as a pure function of the logits, the seed and the token's index."""

import numpy as np
from xxhash import xxh3_64_intdigest

from stagewire.model.interface import SamplingParams
from stagewire.model.llama.arithmetic import Array, compute_exp

_MIN_TEMPERATURE = 1e-5
_MAX_WEIGHT = 2.0**40  # The weights of up to 2**22 tokens sum exactly in int64.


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
