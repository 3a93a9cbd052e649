"""Rounds keys and values to int16, and the inputs of int8 matrices to int8.

An int8 group of `GROUP_SIZE` inputs or weights has one scale, and first goes through a Hadamard transform. That keeps
the dot product and spreads an outlier over its group, which halves the KL divergence from float32.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, Int32Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    DOT,
    Pointer,
    cast_pointer,
    find_magnitude_bits,
    load_vector,
    multiply_add,
    reinterpret_bits,
    store_tile,
    sum_integers,
    transform_hadamard,
)
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.rows import ROUNDING_OFFSET

GROUP_SIZE = 64  # Every dimension is padded to a multiple of this.
MAX_INT8 = 127
MIN_MAGNITUDE = np.float32(2.0**-60)  # Of a group, so that its scale has a finite reciprocal.

_MIN_MAGNITUDE_BITS = MIN_MAGNITUDE.view(np.int32)
_MAX_INT16 = np.float32(32767)
_INPUT_TYPE = np.int8 if DOT.factor_count == 4 else np.int16
_WEIGHT_OFFSET = DOT.weight_offset


class QuantizedRows(NamedTuple):
    integers: BytePointer  # Each has the size that `DOT` multiplies.
    scales: Float32Pointer
    initial_sums: Int32Pointer  # They cancel the weights' offset.


class Quantization(NamedTuple):
    inputs: Float32Pointer
    outputs: QuantizedRows
    stride: int


def transform_groups(values: Float32Pointer, size: int) -> None:
    for start in range(0, size, GROUP_SIZE):
        store_tile(values + start, transform_hadamard(load_vector(values + start, GROUP_SIZE)))


def quantize_row(arguments: Annotated[Pointer, Quantization], task: Task) -> None:
    step = arguments[0]
    group_count = step.stride // GROUP_SIZE
    for group in range(task.number * group_count, (task.number + 1) * group_count):
        values = transform_hadamard(load_vector(step.inputs + group * GROUP_SIZE, GROUP_SIZE))
        largest = np.int32(max(find_magnitude_bits(values), _MIN_MAGNITUDE_BITS)).view(np.float32)
        rounded = reinterpret_bits(multiply_add(values, np.float32(MAX_INT8) / largest, ROUNDING_OFFSET))
        store_tile(cast_pointer(step.outputs.integers, _INPUT_TYPE) + group * GROUP_SIZE, rounded)
        step.outputs.scales[group] = largest * np.float32(1 / MAX_INT8 / GROUP_SIZE)  # It normalizes both transforms.
        step.outputs.initial_sums[group] = -_WEIGHT_OFFSET * np.int16(sum_integers(rounded))


@inline
def quantize_values(inputs: Pointer, size: int, outputs: Pointer, output_stride: int) -> np.float32:
    """Write `inputs` as int16, and return their scale. It is not finite if an input is not."""
    input_bits, largest_bits = cast_pointer(inputs, np.int32), _MIN_MAGNITUDE_BITS
    for index in range(size):
        largest_bits = max(largest_bits, np.int32(input_bits[index] & 0x7FFFFFFF))
    largest = np.int32(largest_bits).view(np.float32)
    factor = _MAX_INT16 / largest
    for index in range(size):
        outputs[index * output_stride] = np.float32(inputs[index] * factor + ROUNDING_OFFSET).view(np.int32)
    return largest / _MAX_INT16
