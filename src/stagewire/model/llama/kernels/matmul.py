"""Multiplies a batch of rows by a weight matrix.

A matrix is stored in panels of `PANEL_LANES` outputs, input by input, so a pass reads its weights once and in order.
Each lane owns one output. A float panel has the shape (inputs, lanes). An int8 panel has, for each group of
`GROUP_SIZE` inputs, the weights in the shape (input pairs, lanes, 2) and then a bfloat16 scale for each lane.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    BFLOAT16,
    FLOAT16,
    HAS_AVX512,
    Pointer,
    Tile,
    cast_pointer,
    convert_to_float,
    create_tile,
    load_column,
    load_vector,
    multiply_add,
    multiply_add_pairs,
    prefetch_elements,
    reinterpret_bits,
    store_tile,
)
from stagewire.model.llama.kernels.program import Task

# The sums of one tile fill three quarters of the vector registers.
TILE_ROWS = 6
PANEL_LANES = 64 if HAS_AVX512 else 16
GROUP_SIZE = 64  # Every dimension is padded to a multiple of this.

_PAIR_LANES = 2 * PANEL_LANES
_GROUP_BYTES = (GROUP_SIZE + 2) * PANEL_LANES
_PREFETCH_WEIGHTS = 4096  # More bytes than the product of one core's memory bandwidth and the memory's latency.


class Multiplication(NamedTuple):
    """The input buffers have `TILE_ROWS` spare rows, which a tile may read."""

    weights: BytePointer
    panel_size: int  # In elements of the weights' type.
    biases: Float32Pointer
    inputs: BytePointer  # int16 for int8 weights, and otherwise float32.
    input_scales: Float32Pointer
    input_size: int
    outputs: Float32Pointer
    output_size: int
    adds_to_outputs: int
    scratch: Float32Pointer
    scratch_size: int  # For each thread.


@inline
def _sum_float_products(sums: Tile, step: Multiplication, panel: Pointer, row: int, ahead: Pointer, rate: int) -> Tile:
    inputs = cast_pointer(step.inputs, np.float32) + row * step.input_size
    for index in range(step.input_size):
        prefetch_elements(ahead + index * rate, PANEL_LANES)
        weights = convert_to_float(load_vector(panel + index * PANEL_LANES, PANEL_LANES))
        sums = multiply_add(load_column(inputs + index, step.input_size, sums), weights, sums)
    return sums


@inline
def _sum_int8_products(sums: Tile, step: Multiplication, panel: Pointer, row: int, ahead: Pointer, rate: int) -> Tile:
    pair_count = step.input_size // 2
    pairs = cast_pointer(step.inputs, np.int32) + row * pair_count
    zeros = reinterpret_bits(sums)
    for _ in range(step.input_size // GROUP_SIZE):
        integers = zeros
        for index in range(GROUP_SIZE // 2):
            prefetch_elements(ahead + index * 2 * rate, _PAIR_LANES)
            weights = load_vector(panel + index * _PAIR_LANES, _PAIR_LANES)
            integers = multiply_add_pairs(load_column(pairs + index, pair_count, sums), weights, integers)
        prefetch_elements(ahead + GROUP_SIZE * rate, _PAIR_LANES)
        scales = load_vector(cast_pointer(panel + GROUP_SIZE * PANEL_LANES, BFLOAT16), PANEL_LANES)
        sums = multiply_add(convert_to_float(integers), convert_to_float(scales), sums)
        pairs, panel, ahead = pairs + GROUP_SIZE // 2, panel + _GROUP_BYTES, ahead + (GROUP_SIZE + 2) * rate
    return sums * load_column(step.input_scales + row, 1, sums)


@inline
def _multiply_panel(step: Multiplication, task: Task, sum_products: Pointer, weight_type: Pointer) -> None:
    panel = cast_pointer(step.weights, weight_type) + task.number * step.panel_size
    results = step.scratch + task.thread_index * step.scratch_size
    # One tile prefetches just ahead of itself. Several share the prefetching of the next panel, at `rate` weights per
    # input, so that memory is busy while they compute.
    tile_count = -(-task.row_count // TILE_ROWS)
    ahead = panel + (_PREFETCH_WEIGHTS if tile_count == 1 else step.panel_size)
    rate = -(-PANEL_LANES // tile_count)
    for row in range(0, task.row_count, TILE_ROWS):
        row_count = min(TILE_ROWS, task.row_count - row)
        if row_count == 1:
            store_tile(results, sum_products(create_tile(1, PANEL_LANES), step, panel, row, ahead, rate))
        elif row_count == 2:
            store_tile(results, sum_products(create_tile(2, PANEL_LANES), step, panel, row, ahead, rate))
        elif row_count <= 4:
            store_tile(results, sum_products(create_tile(4, PANEL_LANES), step, panel, row, ahead, rate))
        else:
            store_tile(results, sum_products(create_tile(TILE_ROWS, PANEL_LANES), step, panel, row, ahead, rate))
        ahead = ahead + step.panel_size // tile_count
        biases = load_vector(step.biases + task.number * PANEL_LANES, PANEL_LANES)
        for index in range(row_count):
            outputs = step.outputs + ((row + index) * step.output_size + task.number * PANEL_LANES)
            values = load_vector(results + index * PANEL_LANES, PANEL_LANES) + biases
            store_tile(outputs, values + load_vector(outputs, PANEL_LANES) if step.adds_to_outputs else values)


def multiply_float32(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_float_products, np.float32)


def multiply_float16(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_float_products, FLOAT16)


def multiply_bfloat16(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_float_products, BFLOAT16)


def multiply_int8(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, _sum_int8_products, np.int8)
