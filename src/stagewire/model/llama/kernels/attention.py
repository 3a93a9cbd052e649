"""Causal attention over KV blocks, which it reads in place.

Keys and values are int16, with one scale for each position and head. In a block, one head of one layer has its values
in the shape (positions, dimensions), its keys in the shape (dimensions, positions), the values' scales and the keys'.
A block has `LANES` positions. The only memory that grows with the context is one tile's scores for each thread.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.kernels.compiler import Float32Pointer, Int16Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    Pointer,
    Tile,
    cast_pointer,
    convert_to_float,
    create_tile,
    get_lane,
    load_column,
    load_vector,
    mask_lanes,
    multiply_add,
    prefetch_elements,
    select_larger,
    store_tile,
)
from stagewire.model.llama.kernels.matmul import TILE_ROWS
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.quantization import quantize_values
from stagewire.model.llama.kernels.rows import LANES, compute_exp, normalize_values, sum_lanes

_PAIR_LANES = 2 * LANES
_TILE_SCORES = TILE_ROWS * LANES
_SCORES_OFFSET = TILE_ROWS * PANEL_LANES + LANES  # A thread's scratch has one tile, its rows' totals and the scores.


class Segment(NamedTuple):
    """Consecutive rows of a batch that belong to one block of one sequence."""

    first_row: int
    row_count: int
    first_position: int
    blocks: Annotated[Pointer, Int16Pointer]


class Heads(NamedTuple):
    segments: Annotated[Pointer, Segment]
    layer_index: int  # Within the stage.
    kv_head_count: int
    group_size: int  # Query heads for each KV head.
    size: int
    score_multiplier: float
    queries: Float32Pointer  # After rotation, in the shape (KV heads, `max_rows`, `group_size`, `size`).
    max_rows: int


class Projections(NamedTuple):
    heads: Heads
    queries: Float32Pointer
    query_stride: int
    keys: Float32Pointer
    values: Float32Pointer
    kv_stride: int
    rotations: Float32Pointer
    rotary_size: int  # The later dimensions of a head are not rotated.
    is_normalized: int
    norm_weights: Float32Pointer  # The queries', then the keys'.
    epsilon: float


class Attention(NamedTuple):
    heads: Heads
    outputs: Float32Pointer
    output_stride: int
    scratch: Float32Pointer
    scratch_size: int  # For each thread.


def compute_scratch_size(max_positions: int) -> int:
    return _SCORES_OFFSET + -(-max_positions // LANES) * _TILE_SCORES


@inline
def _locate_head(heads: Heads, segment: Segment, kv_head: int, block_index: int) -> tuple[Pointer, Pointer, Pointer]:
    """Return the values, the keys and the scales."""
    head_index = heads.layer_index * heads.kv_head_count + kv_head
    values = segment.blocks[block_index] + head_index * LANES * (2 * heads.size + 4)
    return values, values + LANES * heads.size, cast_pointer(values + 2 * LANES * heads.size, np.float32)


@inline
def _rotate_head(step: Projections, inputs: Pointer, outputs: Pointer, row: int, norm_index: int) -> None:
    size = step.heads.size
    if step.is_normalized:
        normalize_values(inputs, inputs, size, step.norm_weights + norm_index * size, step.epsilon)
    for index in range(step.rotary_size, size):
        outputs[index] = inputs[index]
    half = step.rotary_size // 2
    cosines, sines = step.rotations + row * step.rotary_size, step.rotations + (row * step.rotary_size + half)
    for index in range(half):
        first, second = inputs[index], inputs[half + index]
        outputs[index] = first * cosines[index] - second * sines[index]
        outputs[half + index] = second * cosines[index] + first * sines[index]


def store_projections(arguments: Annotated[Pointer, Projections], task: Task) -> None:
    """For one segment and KV head, rotate the queries and keys, and write the keys and values to their block."""
    step = arguments[0]
    heads = step.heads
    kv_head, segment = task.number // task.segment_count, heads.segments[task.number % task.segment_count]
    values, keys, scales = _locate_head(heads, segment, kv_head, segment.first_position // LANES)
    for index in range(segment.row_count):
        row, lane = segment.first_row + index, segment.first_position % LANES + index
        for member in range(heads.group_size):
            query = step.queries + (row * step.query_stride + (kv_head * heads.group_size + member) * heads.size)
            rotated = heads.queries + ((kv_head * heads.max_rows + row) * heads.group_size + member) * heads.size
            _rotate_head(step, query, rotated, row, 0)
        offset = row * step.kv_stride + kv_head * heads.size
        _rotate_head(step, step.keys + offset, step.keys + offset, row, 1)
        scales[lane] = quantize_values(step.values + offset, heads.size, values + lane * heads.size, 1)
        scales[LANES + lane] = quantize_values(step.keys + offset, heads.size, keys + lane, LANES)


@inline
def _compute_scores(
    zeros: Tile, heads: Heads, segment: Segment, kv_head: int, queries: Pointer, block_count: int, scores: Pointer
) -> None:
    factor = np.float32(heads.score_multiplier)
    for block_index in range(block_count):
        values, keys, scales = _locate_head(heads, segment, kv_head, block_index)
        _, next_keys, next_scales = _locate_head(heads, segment, kv_head, min(block_index + 1, block_count - 1))
        prefetch_elements(next_scales, _PAIR_LANES)
        sums = zeros
        for pair in range(heads.size // 2):
            prefetch_elements(next_keys + pair * _PAIR_LANES, _PAIR_LANES)
            prefetch_elements(values + pair * _PAIR_LANES, _PAIR_LANES)
            for index in (2 * pair, 2 * pair + 1):
                key = convert_to_float(load_vector(keys + index * LANES, LANES))
                sums = multiply_add(load_column(queries + index, heads.size, sums), key, sums)
        store_tile(scores + block_index * _TILE_SCORES, sums * (load_vector(scales + LANES, LANES) * factor))


@inline
def _convert_scores(
    heads: Heads, segment: Segment, kv_head: int, scores: Pointer, block_count: int, visible_count: int
) -> np.float32:
    """Replace one query's scores with softmax numerators times the values' scales. Return the denominator."""
    maxima = create_tile(1, LANES) - np.inf
    for block_index in range(block_count):
        block_scores = load_vector(scores + block_index * _TILE_SCORES, LANES)
        maxima = select_larger(maxima, mask_lanes(block_scores, visible_count - block_index * LANES, -np.inf))
    maximum = get_lane(maxima, 0)
    for lane in range(1, LANES):
        maximum = max(maximum, get_lane(maxima, lane))
    totals = create_tile(1, LANES)
    for block_index in range(block_count):
        kept_count, address = visible_count - block_index * LANES, scores + block_index * _TILE_SCORES
        numerators = compute_exp(load_vector(address, LANES) - maximum)
        totals = totals + mask_lanes(numerators, kept_count, 0)
        scales = load_vector(_locate_head(heads, segment, kv_head, block_index)[2], LANES)
        store_tile(address, mask_lanes(numerators * scales, kept_count, 0))
    return sum_lanes(totals)


@inline
def _sum_values(
    sums: Tile, heads: Heads, segment: Segment, kv_head: int, weights: Pointer, position_count: int, dimension: int
) -> Tile:
    """Lanes past the head's size read other integers of the block, and their results are not used."""
    for block_index in range(-(-position_count // LANES)):
        values = _locate_head(heads, segment, kv_head, block_index)[0] + dimension
        for lane in range(min(LANES, position_count - block_index * LANES)):
            value = convert_to_float(load_vector(values + lane * heads.size, PANEL_LANES))
            sums = multiply_add(load_column(weights + (block_index * _TILE_SCORES + lane), LANES, sums), value, sums)
    return sums


def attend_segment(arguments: Annotated[Pointer, Attention], task: Task) -> None:
    """Compute the queries of one segment and KV head, `TILE_ROWS` at a time."""
    step = arguments[0]
    heads = step.heads
    kv_head, segment = task.number // task.segment_count, heads.segments[task.number % task.segment_count]
    results = step.scratch + task.thread_index * step.scratch_size
    totals, scores = results + TILE_ROWS * PANEL_LANES, results + _SCORES_OFFSET
    group_size = heads.group_size
    for first in range(0, segment.row_count * group_size, TILE_ROWS):
        count = min(TILE_ROWS, segment.row_count * group_size - first)
        position_count = segment.first_position + (first + count - 1) // group_size + 1
        block_count = -(-position_count // LANES)
        queries = heads.queries + ((kv_head * heads.max_rows + segment.first_row) * group_size + first) * heads.size
        if count == 1:
            _compute_scores(create_tile(1, LANES), heads, segment, kv_head, queries, block_count, scores)
        elif count <= 4:
            _compute_scores(create_tile(4, LANES), heads, segment, kv_head, queries, block_count, scores)
        else:
            _compute_scores(create_tile(TILE_ROWS, LANES), heads, segment, kv_head, queries, block_count, scores)
        for index in range(count):
            visible_count = segment.first_position + (first + index) // group_size + 1
            totals[index] = _convert_scores(heads, segment, kv_head, scores + index * LANES, block_count, visible_count)
        for dimension in range(0, heads.size, PANEL_LANES):
            operands = heads, segment, kv_head, scores, position_count, dimension
            if count == 1:
                store_tile(results, _sum_values(create_tile(1, PANEL_LANES), *operands))
            elif count <= 4:
                store_tile(results, _sum_values(create_tile(4, PANEL_LANES), *operands))
            else:
                store_tile(results, _sum_values(create_tile(TILE_ROWS, PANEL_LANES), *operands))
            for index in range(count):
                row, member = segment.first_row + (first + index) // group_size, (first + index) % group_size
                outputs = step.outputs + (row * step.output_stride + (kv_head * group_size + member) * heads.size)
                for lane in range(min(PANEL_LANES, heads.size - dimension)):
                    outputs[dimension + lane] = results[index * PANEL_LANES + lane] / totals[index]
