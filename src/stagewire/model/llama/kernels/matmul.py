"""Multiplies a batch of rows by a weight matrix.

A matrix is stored in panels of `PANEL_LANES` outputs, input by input, so a pass reads its weights once and in order.
Each lane owns one output. A float panel has the shape (inputs, lanes). An int8 panel has, for each group of
`GROUP_SIZE` inputs, the weights in the shape (inputs / n, lanes, n) and then a bfloat16 scale for each lane, where n
is the number of products that one instruction adds.
"""

from collections.abc import Callable
from typing import Annotated, Any, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    BFLOAT16,
    DOT,
    FLOAT16,
    HAS_AVX512,
    Pointer,
    Tile,
    add_dot_products,
    cast_pointer,
    convert_to_float,
    create_tile,
    load_column,
    load_vector,
    multiply_add,
    prefetch_elements,
    store_tile,
)
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.quantization import GROUP_SIZE, QuantizedRows

# The sums of one tile fill three quarters of the vector registers.
TILE_ROWS = 6
PANEL_LANES = 64 if HAS_AVX512 else 16

_FACTOR_COUNT = DOT.factor_count
_DOT_BYTES = _FACTOR_COUNT * PANEL_LANES
_GROUP_DOTS = GROUP_SIZE // _FACTOR_COUNT
_SCALE_BYTES = 2 * PANEL_LANES
_GROUP_BYTES = GROUP_SIZE * PANEL_LANES + _SCALE_BYTES
_PREFETCH_WEIGHTS = 4096  # More bytes than the product of one core's memory bandwidth and the memory's latency.


class Multiplication(NamedTuple):
    """The input buffers have `TILE_ROWS` spare rows, which a tile may read."""

    weights: BytePointer
    panel_size: int  # In elements of the weights' type.
    biases: Float32Pointer
    multiplier: float
    first_row: Int64Pointer  # Of the inputs and the outputs. An earlier step may write it.
    inputs: Float32Pointer
    quantized_inputs: QuantizedRows
    input_size: int
    outputs: Float32Pointer
    output_size: int
    adds_to_outputs: int
    scratch: Float32Pointer
    scratch_size: int  # For each thread.


@inline
def _sum_float_products(
    sums: Tile, step: Multiplication, panel: Pointer, row: int, prefetched: Pointer, rate: int
) -> Tile:
    inputs = step.inputs + row * step.input_size
    for index in range(step.input_size):
        prefetch_elements(prefetched + index * rate, PANEL_LANES)
        weights = convert_to_float(load_vector(panel + index * PANEL_LANES, PANEL_LANES))
        sums = multiply_add(load_column(inputs + index, step.input_size, sums), weights, sums)
    return sums


@inline
def _sum_int8_products(
    sums: Tile, step: Multiplication, panel: Pointer, row: int, prefetched: Pointer, rate: int
) -> Tile:
    quantized, group_count = step.quantized_inputs, step.input_size // GROUP_SIZE
    for group in range(row * group_count, (row + 1) * group_count):
        inputs = cast_pointer(quantized.integers, np.int32) + group * _GROUP_DOTS
        integers = load_column(quantized.initial_sums + group, group_count, sums)
        for index in range(_GROUP_DOTS):
            prefetch_elements(prefetched + index * _FACTOR_COUNT * rate, _DOT_BYTES)
            weights = load_vector(panel + index * _DOT_BYTES, _DOT_BYTES)
            integers = add_dot_products(load_column(inputs + index, group_count * _GROUP_DOTS, sums), weights, integers)
        prefetch_elements(prefetched + GROUP_SIZE * rate, _SCALE_BYTES)
        weight_scales = load_vector(cast_pointer(panel + GROUP_SIZE * PANEL_LANES, BFLOAT16), PANEL_LANES)
        products = convert_to_float(integers) * convert_to_float(weight_scales)
        sums = multiply_add(products, load_column(quantized.scales + group, group_count, sums), sums)
        panel, prefetched = panel + _GROUP_BYTES, prefetched + (GROUP_SIZE + 2) * rate
    return sums


@inline
def _multiply_panel(step: Multiplication, task: Task, sum_products: Callable[..., Tile], weight_type: Any) -> None:
    panel = cast_pointer(step.weights, weight_type) + task.number * step.panel_size
    results = step.scratch + task.thread_index * step.scratch_size
    # One tile prefetches just ahead of itself. Several share the prefetching of the next panel, at `rate` weights per
    # input, so that memory is busy while they compute.
    tile_count = -(-task.row_count // TILE_ROWS)
    prefetched = panel + (_PREFETCH_WEIGHTS if tile_count == 1 else step.panel_size)
    rate = -(-PANEL_LANES // tile_count)
    first_row, multiplier = step.first_row[0], np.float32(step.multiplier)
    for row in range(first_row, first_row + task.row_count, TILE_ROWS):
        row_count = min(TILE_ROWS, first_row + task.row_count - row)
        if row_count == 1:
            store_tile(results, sum_products(create_tile(1, PANEL_LANES), step, panel, row, prefetched, rate))
        elif row_count == 2:
            store_tile(results, sum_products(create_tile(2, PANEL_LANES), step, panel, row, prefetched, rate))
        elif row_count <= 4:
            store_tile(results, sum_products(create_tile(4, PANEL_LANES), step, panel, row, prefetched, rate))
        else:
            store_tile(results, sum_products(create_tile(TILE_ROWS, PANEL_LANES), step, panel, row, prefetched, rate))
        prefetched = prefetched + step.panel_size // tile_count
        biases = load_vector(step.biases + task.number * PANEL_LANES, PANEL_LANES)
        for index in range(row_count):
            outputs = step.outputs + ((row + index) * step.output_size + task.number * PANEL_LANES)
            values = (load_vector(results + index * PANEL_LANES, PANEL_LANES) + biases) * multiplier
            store_tile(outputs, values + load_vector(outputs, PANEL_LANES) if step.adds_to_outputs else values)


def multiply_float32(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_float_products, np.float32)


def multiply_float16(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_float_products, FLOAT16)


def multiply_bfloat16(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_float_products, BFLOAT16)


def multiply_int8(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_int8_products, np.int8)
