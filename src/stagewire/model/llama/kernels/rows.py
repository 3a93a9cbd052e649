"""Kernels that transform each position by itself: normalization, the gated activation and rotations."""

import math
from typing import Annotated, NamedTuple

import numpy as np
from numba import types

from stagewire.model.llama.kernels.compiler import Float32Pointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    Pointer,
    Tile,
    create_tile,
    get_lane,
    load_vector,
    multiply_add,
    reinterpret_bits,
    select_larger,
    select_smaller,
    store_tile,
)
from stagewire.model.llama.kernels.program import Task

LANES = 16  # A sum over a row has this many partial sums on every CPU.

ROUNDING_OFFSET = np.float32(1.5 * 2**23)  # Adding it rounds to an integer, which is left in the low bits.
_MAX_EXP_ARGUMENT = 40.0  # Further results change no float32 sum, and would cause slow subnormal products.
_LOG_2_HIGH, _LOG_2_LOW = 0.693359375, -2.1219444005469057e-4  # The first has an exact product with any exponent.
_LOG2_E = 1.4426950408889634
_EXP_COEFFICIENTS = tuple(1 / math.factorial(degree) for degree in range(7, -1, -1))
_COS_SIN_COEFFICIENTS = tuple(
    ((-1) ** index / math.factorial(2 * index), (-1) ** index / math.factorial(2 * index + 1))
    for index in range(11, -1, -1)
)


class Normalization(NamedTuple):
    inputs: Float32Pointer
    outputs: Float32Pointer
    stride: int
    size: int
    weights: Float32Pointer
    epsilon: float


class Gating(NamedTuple):
    gates: Float32Pointer
    values: Float32Pointer  # Receives the result.
    stride: int


class Rotations(NamedTuple):
    positions: Int64Pointer
    frequencies: Annotated[Pointer, types.float64]
    frequency_count: int
    amplitude: float
    outputs: Float32Pointer  # For each row the cosines, then the sines.


@inline
def compute_exp(values: Tile) -> Tile:
    values = select_smaller(select_larger(values, -_MAX_EXP_ARGUMENT), _MAX_EXP_ARGUMENT)
    biased_exponents = multiply_add(values, _LOG2_E, ROUNDING_OFFSET + 127)
    exponents = biased_exponents - (ROUNDING_OFFSET + 127)
    remainders = multiply_add(exponents, -_LOG_2_LOW, multiply_add(exponents, -_LOG_2_HIGH, values))
    mantissas = create_tile(1, LANES) + _EXP_COEFFICIENTS[0]
    for coefficient in _EXP_COEFFICIENTS[1:]:
        mantissas = multiply_add(mantissas, remainders, coefficient)
    return mantissas * reinterpret_bits(reinterpret_bits(biased_exponents) << 23)


@inline
def sum_lanes(vector: Tile) -> np.float32:
    total = np.float32(0)
    for lane in range(LANES):
        total += get_lane(vector, lane)
    return total


@inline
def normalize_values(inputs: Pointer, outputs: Pointer, size: int, weights: Pointer, epsilon: float) -> None:
    squares = create_tile(1, LANES)
    tail_start = size - size % LANES
    for index in range(0, tail_start, LANES):
        values = load_vector(inputs + index, LANES)
        squares = multiply_add(values, values, squares)
    total = sum_lanes(squares)
    for index in range(tail_start, size):
        total += inputs[index] * inputs[index]
    factor = np.float32(1 / math.sqrt(np.float64(total) / size + epsilon))
    for index in range(size):
        outputs[index] = inputs[index] * factor * weights[index]


def normalize_row(arguments: Annotated[Pointer, Normalization], task: Task) -> None:
    step = arguments[0]
    offset = task.number * step.stride
    normalize_values(step.inputs + offset, step.outputs + offset, step.size, step.weights, step.epsilon)


def gate_row(arguments: Annotated[Pointer, Gating], task: Task) -> None:
    """Multiply the values by the SiLU of the gates."""
    step = arguments[0]
    for index in range(task.number * step.stride, (task.number + 1) * step.stride, LANES):
        gates, values = load_vector(step.gates + index, LANES), load_vector(step.values + index, LANES)
        store_tile(step.values + index, gates / (compute_exp(gates * -1) + 1) * values)


def compute_rotations(arguments: Annotated[Pointer, Rotations], task: Task) -> None:
    step = arguments[0]
    outputs = step.outputs + 2 * step.frequency_count * task.number
    for index in range(step.frequency_count):
        angle = step.positions[task.number] * step.frequencies[index]
        angle -= int(angle / math.tau + 0.5) * math.tau
        cosine = sine = 0.0
        for cosine_coefficient, sine_coefficient in _COS_SIN_COEFFICIENTS:
            cosine = cosine * (angle * angle) + cosine_coefficient
            sine = sine * (angle * angle) + sine_coefficient
        outputs[index], outputs[step.frequency_count + index] = cosine * step.amplitude, sine * angle * step.amplitude
