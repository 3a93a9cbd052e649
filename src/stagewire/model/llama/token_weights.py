"""Token probabilities as integers, which are the same on every CPU and sum exactly in any order."""

from collections.abc import Callable
from ctypes import byref, c_int64
from decimal import Context

import numpy as np
from numpy.typing import NDArray

from stagewire.model.llama.kernels import token_weights as kernels
from stagewire.model.llama.kernels.compiler import load_function

MAX_WEIGHT = 2**kernels.WEIGHT_BITS

Logits = NDArray[np.float32]  # Contiguous.
Weights = NDArray[np.int64]

_LOG2_E = 1.4426950408889634
_DECIMAL_CONTEXT = Context(prec=17)
_fill_weights = load_function(kernels.fill_weights)
_sum_weights = load_function(kernels.sum_weights)
_find_token = load_function(kernels.find_token)


def compute_weights(logits: Logits, max_logit: float, temperature: float) -> Weights:
    """Return MAX_WEIGHT * exp((logits - max_logit) / temperature), rounded down."""
    logits, weights = np.ascontiguousarray(logits, np.float32), np.empty(len(logits), np.int64)
    _fill_weights(logits.ctypes.data, weights.ctypes.data, len(logits), max_logit, _LOG2_E / temperature)
    return weights


def sum_weights(weights: Weights, min_weight: int = 0) -> int:
    """Return the sum of the weights of at least `min_weight`."""
    _sum_weights(weights.ctypes.data, len(weights), min_weight, byref(total_weight := c_int64()))
    return total_weight.value


def draw_token(weights: Weights, min_weight: int, random_bits: int) -> int:
    """Map 64 `random_bits` to a token of at least `min_weight`, with a probability proportional to its weight."""
    target = random_bits * sum_weights(weights, min_weight) >> 64
    _find_token(weights.ctypes.data, len(weights), min_weight, target, byref(token_id := c_int64()))
    return token_id.value


def compute_log_total(weights: Weights) -> float:
    """Return ln(sum(weights) / MAX_WEIGHT). The decimal module rounds correctly, and the C library may not."""
    return float(_DECIMAL_CONTEXT.ln(_DECIMAL_CONTEXT.divide(sum_weights(weights), MAX_WEIGHT)))


def sort_largest(weights: Weights, is_enough: Callable[[Weights], bool]) -> Weights:
    """Return the largest positive weights in descending order: all of them, or as many as satisfy `is_enough`."""
    for bit_count in range(kernels.WEIGHT_BITS - 8, -1, -8):
        if is_enough(largest := weights[weights >= 1 << bit_count]):
            break
    return np.sort(largest)[::-1]
