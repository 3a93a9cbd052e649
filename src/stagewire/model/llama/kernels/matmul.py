"""Multiplies a batch of rows by a weight matrix of floats. `integer_matmul` shares the loop over the tiles.

A matrix is stored in panels of `PANEL_LANES` outputs, input by input, so a pass reads its weights once and in order.
Each lane owns one output. A float panel has the shape (inputs, lanes).
"""

from collections.abc import Callable
from typing import Annotated, Any, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    BFLOAT16,
    FLOAT16,
    Pointer,
    Tile,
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
from stagewire.model.llama.kernels.quantization import QuantizedRows

TILE_ROWS = 6  # The sums of one tile fill three quarters of the vector registers.
PREFETCH_BYTES = 8192  # More than the product of one core's memory bandwidth and the memory's latency.


class Multiplication(NamedTuple):
    """The input buffers have spare rows, which a tile may read."""

    weights: BytePointer
    panel_bytes: int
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


class Prefetcher(NamedTuple):
    """A tile that reads byte n of its panel prefetches byte n * `rate` / 256 from `start`."""

    start: BytePointer
    rate: int


@inline
def locate_prefetch(prefetcher: Prefetcher, panel_offset: int) -> Pointer:
    return prefetcher.start + (panel_offset * prefetcher.rate >> 8)


@inline
def store_outputs(step: Multiplication, panel_index: int, sums: Pointer, first_row: int, row_count: int) -> None:
    biases = load_vector(step.biases + panel_index * PANEL_LANES, PANEL_LANES)
    for index in range(row_count):
        outputs = step.outputs + ((first_row + index) * step.output_size + panel_index * PANEL_LANES)
        values = (load_vector(sums + index * PANEL_LANES, PANEL_LANES) + biases) * np.float32(step.multiplier)
        store_tile(outputs, values + load_vector(outputs, PANEL_LANES) if step.adds_to_outputs else values)


@inline
def multiply_tiles(step: Multiplication, task: Task, sum_products: Callable[..., Tile], weight_type: Any) -> None:
    panel = step.weights + task.number * step.panel_bytes
    results = step.scratch + task.thread_index * step.scratch_size
    # One tile prefetches just ahead of itself. Several share the prefetching of the next panel, so that memory is busy
    # while they compute.
    tile_count, first_row = -(-task.row_count // TILE_ROWS), step.first_row[0]
    prefetched = panel + (PREFETCH_BYTES if tile_count == 1 else step.panel_bytes)
    for row in range(first_row, first_row + task.row_count, TILE_ROWS):
        row_count = min(TILE_ROWS, first_row + task.row_count - row)
        operands = step, panel, row, Prefetcher(prefetched, -(-256 // tile_count)), weight_type
        if row_count == 1:
            store_tile(results, sum_products(create_tile(1, PANEL_LANES), *operands))
        elif row_count == 2:
            store_tile(results, sum_products(create_tile(2, PANEL_LANES), *operands))
        elif row_count <= 4:
            store_tile(results, sum_products(create_tile(4, PANEL_LANES), *operands))
        else:
            store_tile(results, sum_products(create_tile(TILE_ROWS, PANEL_LANES), *operands))
        prefetched = prefetched + step.panel_bytes // tile_count
        store_outputs(step, task.number, results, row, row_count)


@inline
def _sum_float_products(
    sums: Tile, step: Multiplication, panel: Pointer, row: int, prefetcher: Prefetcher, weight_type: Any
) -> Tile:
    inputs, input_bytes = step.inputs + row * step.input_size, step.panel_bytes // step.input_size
    for index in range(step.input_size):
        prefetch_elements(cast_pointer(locate_prefetch(prefetcher, index * input_bytes), weight_type), PANEL_LANES)
        weights = convert_to_float(load_vector(cast_pointer(panel, weight_type) + index * PANEL_LANES, PANEL_LANES))
        sums = multiply_add(load_column(inputs + index, step.input_size, sums), weights, sums)
    return sums


def multiply_float32(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    multiply_tiles(arguments[0], task, _sum_float_products, np.float32)


def multiply_float16(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    multiply_tiles(arguments[0], task, _sum_float_products, FLOAT16)


def multiply_bfloat16(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    multiply_tiles(arguments[0], task, _sum_float_products, BFLOAT16)
