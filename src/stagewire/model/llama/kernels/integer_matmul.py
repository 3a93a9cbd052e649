"""Multiplies a batch of 8-bit rows by a matrix of integer codes.

A panel has, for each block of its layout, a header and then the runs of `codes`. The header has the block's scales, its
minimums, the groups' scales and their minimums, each for all lanes. The sum of a group is an exact integer, and the
groups are scaled and added in order, so the vector instructions and AMX give the same bits.
"""

from typing import Annotated, Any

import numpy as np

from stagewire.model.llama.kernels import amx, layouts
from stagewire.model.llama.kernels.amx import AMX_ROWS, HAS_AMX
from stagewire.model.llama.kernels.codes import PANEL_LANES, add_run_products
from stagewire.model.llama.kernels.compiler import inline
from stagewire.model.llama.kernels.intrinsics import (
    BFLOAT16,
    CACHE_LINE_BYTES,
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
    prefetch_to_first_level,
    reinterpret_bits,
    store_tile,
)
from stagewire.model.llama.kernels.layouts import GROUP_SIZE
from stagewire.model.llama.kernels.matmul import (
    PREFETCH_BYTES,
    TILE_ROWS,
    Multiplication,
    Prefetcher,
    locate_prefetch,
    multiply_tiles,
    store_outputs,
)
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.rows import ROUNDING_OFFSET

Layout = Any  # A `BlockLayout`, which `codes.LayoutType` extends.

_MIN_AMX_ROWS = TILE_ROWS + 1  # One tile of vector instructions keeps up with the memory.
# While a load waits for the second-level cache, no further prefetch starts, so arithmetic would add to the memory's
# time. Narrower panels are bound by their arithmetic anyway.
_FILLS_FIRST_LEVEL = PANEL_LANES == 64
_FIRST_LEVEL_BYTES = PREFETCH_BYTES // 4
_TILE_INPUT_BYTES = TILE_ROWS * GROUP_SIZE
_BAND_ROWS = 2 * AMX_ROWS  # They share the unpacking of a group, and their sums stay in the first-level cache.
_INTEGERS_OFFSET = _BAND_ROWS * PANEL_LANES  # A thread's scratch has the sums, one tile's integers and the operands.
_OPERANDS_OFFSET = _INTEGERS_OFFSET + AMX_ROWS * PANEL_LANES
SCRATCH_SIZE = _OPERANDS_OFFSET + GROUP_SIZE * PANEL_LANES // 4


@inline
def _locate_header(panel: Pointer, group: int, layout: Layout) -> Pointer:
    return panel + group // layout.block_groups * layout.block_bytes * PANEL_LANES


@inline
def _locate_codes(panel: Pointer, group: int, layout: Layout) -> Pointer:
    offset = layout.header_bytes + group % layout.block_groups * layout.group_bytes
    return _locate_header(panel, group, layout) + offset * PANEL_LANES


@inline
def _load_factors(panel: Pointer, group: int, layout: Layout, field_index: int) -> Tile:
    """Return the group's scales if `field_index` is 0, and its minimums if it is 1."""
    header = _locate_header(panel, group, layout)
    if layout.is_transformed:
        return convert_to_float(load_vector(cast_pointer(header, BFLOAT16), PANEL_LANES))
    factors = convert_to_float(load_vector(cast_pointer(header, FLOAT16) + field_index * PANEL_LANES, PANEL_LANES))
    if layout.block_groups == 1:
        return factors
    offset = 2 * (1 + layout.has_minimums) + field_index * layout.block_groups + group % layout.block_groups
    return factors * convert_to_float(load_vector(header + offset * PANEL_LANES, PANEL_LANES))


@inline
def _add_group(
    sums: Tile, integers: Tile, scales: Tile, minimums: Tile, step: Multiplication, index: int, layout: Layout
) -> Tile:
    """As floats, `integers` are `ROUNDING_OFFSET` plus the group's sums. Its product with a scale is exact."""
    quantized = step.quantized_inputs
    products = multiply_add(reinterpret_bits(integers), scales, scales * -ROUNDING_OFFSET)
    sums = multiply_add(products, load_column(quantized.scales + index, 1, sums), sums)
    if layout.has_minimums:
        sums = multiply_add(minimums, load_column(quantized.negated_sums + index, 1, sums), sums)
    return sums


@inline
def _sum_products(
    sums: Tile, step: Multiplication, panel: Pointer, row: int, prefetcher: Prefetcher, layout: Layout
) -> Tile:
    quantized, input_bytes, offset = step.quantized_inputs, 4 // layout.factor_count, 0
    for group in range(step.input_size // layout.group_size):
        index, codes = group * quantized.row_capacity + row, _locate_codes(panel, group, layout)
        inputs = quantized.integers + index * layout.group_size * input_bytes
        integers = load_column(quantized.initial_sums + index, 1, sums)
        prefetch_elements(locate_prefetch(prefetcher, offset), layout.group_header_bytes)
        offset += layout.group_header_bytes
        if _FILLS_FIRST_LEVEL:
            later_index = index + 2 * quantized.row_capacity
            prefetch_to_first_level(
                quantized.integers + later_index * layout.group_size * input_bytes, _TILE_INPUT_BYTES
            )
            prefetch_to_first_level(quantized.scales + later_index, TILE_ROWS)
            prefetch_to_first_level(quantized.initial_sums + later_index, TILE_ROWS)
        for _ in range(layout.group_size // layout.run_size):
            prefetch_elements(locate_prefetch(prefetcher, offset), layout.run_bytes)
            if _FILLS_FIRST_LEVEL:
                prefetch_to_first_level(codes + _FIRST_LEVEL_BYTES, layout.run_bytes)
            integers = add_run_products(integers, inputs, codes, layout)
            inputs, codes = inputs + layout.run_size * input_bytes, codes + layout.run_bytes
            offset += layout.run_bytes
        scales, minimums = _load_factors(panel, group, layout, 0), _load_factors(panel, group, layout, 1)
        sums = _add_group(sums, integers, scales, minimums, step, index, layout)
    return sums


@inline
def _multiply_with_amx(step: Multiplication, task: Task, layout: Layout) -> None:
    quantized, panel = step.quantized_inputs, step.weights + task.number * step.panel_bytes
    sums = step.scratch + task.thread_index * step.scratch_size
    integers, buffer = cast_pointer(sums + _INTEGERS_OFFSET, np.int32), cast_pointer(sums + _OPERANDS_OFFSET, np.int8)
    group_count, tile_count = step.input_size // layout.group_size, -(-task.row_count // AMX_ROWS)
    tile_rows, end_row = -(-task.row_count // tile_count), step.first_row[0] + task.row_count
    # As in `multiply_tiles`. Each row prefetches one address for each group, and the tiles' bursts do the rest.
    prefetched = panel + (PREFETCH_BYTES if task.row_count <= _BAND_ROWS else step.panel_bytes)
    other_count = max(0, step.panel_bytes // (group_count * CACHE_LINE_BYTES) + 1 - task.row_count)
    burst_count = -(-other_count // (tile_count * amx.PREFETCH_BURSTS))
    distance = -(-step.panel_bytes // (group_count * (task.row_count + tile_count * amx.PREFETCH_BURSTS * burst_count)))
    amx.configure_registers(tile_rows, layout)
    for first_row in range(step.first_row[0], end_row, 2 * tile_rows):
        row_count = min(2 * tile_rows, end_row - first_row)
        for row in range(row_count):
            store_tile(sums + row * PANEL_LANES, create_tile(1, PANEL_LANES))
        for group in range(group_count):
            operands, start = amx.unpack_group(_locate_codes(panel, group, layout), buffer, layout), 0
            scales, minimums = _load_factors(panel, group, layout, 0), _load_factors(panel, group, layout, 1)
            while start < row_count:
                index = group * quantized.row_capacity + first_row + start
                inputs = quantized.integers + index * layout.group_size
                prefetched = amx.multiply_group(inputs, operands, integers, prefetched, burst_count, distance, layout)
                for row in range(min(tile_rows, row_count - start)):
                    prefetch_elements(prefetched, CACHE_LINE_BYTES)
                    prefetched, address = prefetched + distance, sums + (start + row) * PANEL_LANES
                    values = (
                        load_vector(integers + row * PANEL_LANES, PANEL_LANES) + quantized.initial_sums[index + row]
                    )
                    previous = load_vector(address, PANEL_LANES)
                    store_tile(address, _add_group(previous, values, scales, minimums, step, index + row, layout))
                start += tile_rows
        store_outputs(step, task.number, sums, first_row, row_count)
    amx.release_registers()


@inline
def _multiply_panel(step: Multiplication, task: Task, layout: Layout) -> None:
    if HAS_AMX:  # noqa: SIM102, because numba skips the branch only for a condition that is one constant.
        if task.row_count >= _MIN_AMX_ROWS:
            _multiply_with_amx(step, task, layout)
            return
    multiply_tiles(step, task, _sum_products, layout)


def multiply_int8(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.INT8)


def multiply_int6(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.INT6)


def multiply_int4(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.INT4)


def multiply_q8_0(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.Q8_0)


def multiply_q5_0(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.Q5_0)


def multiply_q4_0(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.Q4_0)


def multiply_q6_k(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.Q6_K)


def multiply_q5_k(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.Q5_K)


def multiply_q4_k(arguments: Annotated[Pointer, Multiplication], task: Task) -> None:
    _multiply_panel(arguments[0], task, layouts.Q4_K)
