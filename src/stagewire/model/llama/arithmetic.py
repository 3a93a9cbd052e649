"""Floating-point operations whose results are the same bits on every CPU, for any batch shape and thread count.

IEEE 754 fixes the result of each elementwise +, -, *, / and square root. It fixes neither the order of a sum nor the
value of exp, sin or cos. So the operands of a sum are first rounded to multiples of a power of two, coarse enough that
every partial sum is exact in float64, and the transcendental functions are polynomials in elementwise operations.
All reductions are over the last axis. Trailing zeros do not change their results.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]  # float64, unless stated otherwise.

# A dot product is at most 2**ROW_BITS * 2**(VECTOR_BITS + 1) = 2**53 units. The extra bit absorbs rounding.
ROW_BITS = 22
VECTOR_BITS = 30
SUM_BITS = 29  # For at most 2**24 terms.

_TILE_ELEMENTS = 2**18  # A tile of weights stays in the CPU cache between its conversion and its use.
_MAX_EXPONENT_ARGUMENT = 80.0
_LOG_2 = 0.6931471805599453
_EXP_COEFFICIENTS = [1 / math.factorial(degree) for degree in range(9)]
_COS_COEFFICIENTS = [(-1) ** index / math.factorial(2 * index) for index in range(12)]
_SIN_COEFFICIENTS = [(-1) ** index / math.factorial(2 * index + 1) for index in range(12)]


def split_rows(values: Array, bit_count: int = ROW_BITS) -> tuple[Array, Array]:
    """Return integers of magnitude at most 2**bit_count, and for each row the power of two that they count."""
    units = _compute_units(np.abs(values).max(axis=-1, keepdims=True), bit_count)
    return np.rint(values / units), units


def round_rows(values: Array) -> Array:
    """Round the second operand of `multiply_rows`. The result is exact in float32."""
    integers, units = split_rows(values)
    rounded: Array = integers * units
    return rounded


def sum_rows(values: Array) -> Array:
    integers, units = split_rows(values, SUM_BITS)
    sums: Array = integers.sum(axis=-1, keepdims=True) * units
    return sums


def multiply_rows(vectors: Array, rows: Array) -> Array:
    """Return the dot product of each vector with each row. `rows` come from `round_rows` or `split_rows`."""
    products: Array = _round_vectors(vectors) @ rows.swapaxes(-1, -2)
    products += 0.0  # The sign of a zero sum may depend on the order of its terms.
    return products


class WeightMatrix:
    """A linear layer. Its rounded weights are kept as float32, and converted one tile at a time."""

    def __init__(self, weights: Array, bias: Array | None = None) -> None:
        row_count, column_count = weights.shape
        tile_rows = max(1, _TILE_ELEMENTS // column_count)
        self._tiles = [slice(start, start + tile_rows) for start in range(0, row_count, tile_rows)]
        self._bias = 0.0 if bias is None else bias.astype(np.float64) + 0.0
        self._weights = np.empty(weights.shape, np.float32)
        for tile in self._tiles:
            self._weights[tile] = round_rows(weights[tile].astype(np.float64))

    def multiply_vectors(self, vectors: Array) -> Array:
        vectors = _round_vectors(vectors)
        products = np.empty((len(vectors), len(self._weights)))
        for tile in self._tiles:
            np.matmul(vectors, self._weights[tile].astype(np.float64).T, out=products[:, tile])
        products += self._bias
        return products


def compute_exp(values: Array) -> Array:
    """Return e**values with a relative error below 1e-9. `values` are clipped to [-80, 80]."""
    values = np.clip(values, -_MAX_EXPONENT_ARGUMENT, _MAX_EXPONENT_ARGUMENT)
    exponents = np.rint(values / _LOG_2)
    mantissas = _evaluate_polynomial(_EXP_COEFFICIENTS, values - exponents * _LOG_2)
    results: Array = np.ldexp(mantissas, exponents.astype(np.int32))
    return results


def compute_cos_and_sin(angles: Array) -> tuple[Array, Array]:
    reduced = angles - np.rint(angles / math.tau) * math.tau
    squares = reduced * reduced
    return _evaluate_polynomial(_COS_COEFFICIENTS, squares), _evaluate_polynomial(_SIN_COEFFICIENTS, squares) * reduced


def _round_vectors(vectors: Array) -> Array:
    """Round so that the magnitudes in each vector sum to less than 2**(VECTOR_BITS + 1) units."""
    units = _compute_units(sum_rows(np.abs(vectors)), VECTOR_BITS)
    rounded: Array = np.rint(vectors / units) * units
    return rounded


def _compute_units(magnitudes: Array, bit_count: int) -> Array:
    """Return the smallest powers of two for which `magnitudes` are below 2**bit_count units."""
    units: Array = np.ldexp(1.0, np.frexp(magnitudes)[1] - bit_count)
    return units


def _evaluate_polynomial(coefficients: Sequence[float], values: Array) -> Array:
    # Separate operations, because a library may fuse them on CPUs that have a multiply-add instruction.
    results = np.full_like(values, coefficients[-1])
    for coefficient in coefficients[-2::-1]:
        results *= values
        results += coefficient
    return results
