"""Rounds keys and values to int16, and the inputs of integer matrices to int8.

A group of inputs has one scale. For a transformed layout it first goes through a Hadamard transform, as the weights
did. That keeps the dot product and spreads an outlier over its group, which halves the KL divergence from float32.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, Int32Pointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    Pointer,
    Tile,
    cast_pointer,
    find_magnitude_bits,
    load_vector,
    multiply_add,
    prefetch_elements,
    reinterpret_bits,
    store_tile,
    sum_integers,
    transform_hadamard,
)
from stagewire.model.llama.kernels.layouts import GROUP_SIZE
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.rows import ROUNDING_OFFSET

STRIP_COLUMNS = 4 * GROUP_SIZE
MAX_TASKS = 128

_MIN_MAGNITUDE_BITS = np.float32(2.0**-60).view(np.int32)  # Of a group, so that its scale has a finite reciprocal.
_ROUNDING_BITS = ROUNDING_OFFSET.view(np.int32)
_MAX_INT8 = 127
_MAX_INT16 = np.float32(32767)


class QuantizedRows(NamedTuple):
    """The arrays have the shape (groups, `row_capacity`), so the rows that a tile multiplies are adjacent."""

    integers: BytePointer
    scales: Float32Pointer
    initial_sums: Int32Pointer  # The bits of `ROUNDING_OFFSET`, plus what cancels the weights' zero point.
    negated_sums: Float32Pointer  # Of the rounded inputs. They multiply the weights' minimums.
    row_capacity: int


class InputFormat(NamedTuple):
    group_size: int  # Groups of `GROUP_SIZE` are transformed.
    integer_bytes: int
    zero_point: int


class Quantization(NamedTuple):
    inputs: Float32Pointer
    stride: int
    expansion: int  # The number of rows for each row of a batch.
    input_format: InputFormat
    outputs: QuantizedRows
    copy_count: int  # Of each row.
    output_rows: Int64Pointer  # For each copy of each row.


@inline
def find_largest_magnitude(values: Tile) -> np.float32:
    return np.int32(max(find_magnitude_bits(values), _MIN_MAGNITUDE_BITS)).view(np.float32)


@inline
def _quantize_group(step: Quantization, row: int, group: int, values: Tile, scale_factor: float) -> None:
    outputs, input_format, largest = step.outputs, step.input_format, find_largest_magnitude(values)
    rounded = reinterpret_bits(multiply_add(values, np.float32(_MAX_INT8) / largest, ROUNDING_OFFSET))
    scale, total = largest * np.float32(scale_factor), np.int16(sum_integers(rounded))
    for copy in range(row * step.copy_count, (row + 1) * step.copy_count):
        index = group * outputs.row_capacity + step.output_rows[copy]
        if input_format.integer_bytes == 1:
            store_tile(outputs.integers + index * input_format.group_size, rounded)
        else:
            store_tile(cast_pointer(outputs.integers, np.int16) + index * input_format.group_size, rounded)
        outputs.scales[index], outputs.negated_sums[index] = scale, np.float32(-total) * scale
        outputs.initial_sums[index] = _ROUNDING_BITS - input_format.zero_point * total


def quantize_strips(arguments: Annotated[Pointer, Quantization], task: Task) -> None:
    """A strip is `STRIP_COLUMNS` columns of a row. A task takes those of adjacent rows, whose outputs are adjacent."""
    step = arguments[0]
    group_size, row_count = step.input_format.group_size, task.row_count * step.expansion
    strip_count = -(-step.stride // STRIP_COLUMNS) * row_count
    task_count, strip_groups, group_count = (
        min(strip_count, MAX_TASKS),
        STRIP_COLUMNS // group_size,
        step.stride // group_size,
    )
    for strip in range(strip_count * task.number // task_count, strip_count * (task.number + 1) // task_count):
        row, first_group = strip % row_count, strip // row_count * strip_groups
        prefetch_elements(step.inputs + ((row + 2) * step.stride + first_group * group_size), STRIP_COLUMNS)
        for group in range(first_group, min(first_group + strip_groups, group_count)):
            inputs = step.inputs + (row * step.stride + group * group_size)
            if group_size == GROUP_SIZE:
                values = transform_hadamard(load_vector(inputs, GROUP_SIZE))
                _quantize_group(step, row, group, values, 1 / _MAX_INT8 / GROUP_SIZE)  # It normalizes both transforms.
            elif group_size == 32:
                _quantize_group(step, row, group, load_vector(inputs, 32), 1 / _MAX_INT8)
            else:
                _quantize_group(step, row, group, load_vector(inputs, 16), 1 / _MAX_INT8)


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
