"""Kernels for sampling. The compiler neither fuses nor reorders their floating-point operations."""

import numpy as np

from stagewire.model.llama.kernels.compiler import Float32Pointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import Pointer

WEIGHT_BITS = 40  # The weights of up to 2**22 tokens sum exactly in int64.

_MANTISSA_BITS = 29
# The Taylor series of 2**x from the highest degree, which has an error below 1e-8 for |x| <= 1/2.
_EXP2_COEFFICIENTS = tuple(
    np.array([1.5252734e-5, 1.540353e-4, 1.3333558e-3, 9.618129e-3, 5.550411e-2, 0.24022651, 0.69314718, 1], np.float32)
)
_BLOCK_TOKENS = 512


def fill_weights(logits: Float32Pointer, weights: Int64Pointer, count: int, max_logit: float, scale: float) -> None:
    """Set each weight to 2**(WEIGHT_BITS + (logit - max_logit) * scale), rounded down."""
    for index in range(count):
        exponent = max((logits[index] - np.float32(max_logit)) * np.float32(scale), np.float32(-WEIGHT_BITS - 2))
        whole = np.rint(exponent)
        power = np.float32(0)
        for coefficient in _EXP2_COEFFICIENTS:
            power = power * (exponent - whole) + coefficient
        mantissa = np.int64(np.int32(power * np.float32(2**_MANTISSA_BITS)))
        weights[index] = mantissa << (WEIGHT_BITS - _MANTISSA_BITS) >> np.int32(-whole)


@inline
def _sum_weights(weights: Pointer, count: int, min_weight: int) -> int:
    total_weight = 0
    for index in range(count):
        total_weight += weights[index] if weights[index] >= min_weight else 0
    return total_weight


def sum_weights(weights: Int64Pointer, count: int, min_weight: int, result: Int64Pointer) -> None:
    """Sum the weights of at least `min_weight`."""
    result[0] = _sum_weights(weights, count, min_weight)


def find_token(weights: Int64Pointer, count: int, min_weight: int, target: int, result: Int64Pointer) -> None:
    """Find the first index at which the running `sum_weights` exceeds `target`, which is below the whole sum."""
    index, step = 0, _BLOCK_TOKENS
    while step and index < count:
        step_weight = _sum_weights(weights + index, min(step, count - index), min_weight)
        if step_weight > target:
            step //= 2
        else:
            target -= step_weight
            index += step
    result[0] = index
