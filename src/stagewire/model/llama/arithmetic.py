"""An exponential function for numpy arrays, whose results are the same bits on every CPU.

IEEE 754 fixes the result of each elementwise +, -, * and /, but not the value of exp.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

_MAX_EXPONENT_ARGUMENT = 80.0
_LOG_2 = 0.6931471805599453
_EXP_COEFFICIENTS = [1 / math.factorial(degree) for degree in range(9)]


def compute_exp(values: Array) -> Array:
    """Return e**values as float64, with a relative error below 1e-9. `values` are clipped to [-80, 80]."""
    values = np.clip(values, -_MAX_EXPONENT_ARGUMENT, _MAX_EXPONENT_ARGUMENT, dtype=np.float64)
    exponents = np.rint(values / _LOG_2)
    remainders = values - exponents * _LOG_2
    mantissas = np.full_like(values, _EXP_COEFFICIENTS[-1])
    for coefficient in _EXP_COEFFICIENTS[-2::-1]:  # Separate operations, which no library can fuse.
        mantissas *= remainders
        mantissas += coefficient
    results: Array = np.ldexp(mantissas, exponents.astype(np.int32))
    return results
