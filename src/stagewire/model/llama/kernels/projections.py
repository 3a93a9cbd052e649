"""Rotates queries and keys, and writes keys and values to their KV blocks.

Keys and values are int16, with one scale for each position and head. In a block, one head of one layer has its values
in the shape (positions, dimensions), its keys in the shape (dimensions, positions), the values' scales and the keys'.
A block has `LANES` positions.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.compiler import Float32Pointer, Int16Pointer, inline
from stagewire.model.llama.kernels.intrinsics import Pointer, cast_pointer
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.quantization import quantize_values
from stagewire.model.llama.kernels.rows import LANES, normalize_values


class Segment(NamedTuple):
    """Consecutive rows of a batch that belong to one sequence."""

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


@inline
def compute_head_offset(heads: Heads, kv_head: int) -> int:
    """Return the index in a block at which the head's values start."""
    return (heads.layer_index * heads.kv_head_count + kv_head) * LANES * (2 * heads.size + 4)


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
    """For one segment and KV head, rotate the queries and keys, and write the keys and values to their blocks."""
    step = arguments[0]
    heads = step.heads
    kv_head, segment = task.number // task.segment_count, heads.segments[task.number % task.segment_count]
    for index in range(segment.row_count):
        row, lane = segment.first_row + index, (segment.first_position + index) % LANES
        values = segment.blocks[(segment.first_position + index) // LANES] + compute_head_offset(heads, kv_head)
        keys, scales = values + LANES * heads.size, cast_pointer(values + 2 * LANES * heads.size, np.float32)
        for member in range(heads.group_size):
            query = step.queries + (row * step.query_stride + (kv_head * heads.group_size + member) * heads.size)
            rotated = heads.queries + ((kv_head * heads.max_rows + row) * heads.group_size + member) * heads.size
            _rotate_head(step, query, rotated, row, 0)
        offset = row * step.kv_stride + kv_head * heads.size
        _rotate_head(step, step.keys + offset, step.keys + offset, row, 1)
        scales[lane] = quantize_values(step.values + offset, heads.size, values + lane * heads.size, 1)
        scales[LANES + lane] = quantize_values(step.keys + offset, heads.size, keys + lane, LANES)
