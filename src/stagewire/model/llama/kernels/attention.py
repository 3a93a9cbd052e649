"""Causal attention over KV blocks, which it reads in place.

A task reads one head's keys and then its values once, for all queries of a segment. It takes `CHUNK` positions and as
many dimensions at a time, as a matrix that the first tile of queries converts to floats for the others. Each sum adds
its terms in index order. The only memory that grows with the context is one segment's scores for each thread.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.kernels.compiler import Float32Pointer, Int16Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    CACHE_LINE_BYTES,
    Pointer,
    Tile,
    cast_pointer,
    convert_to_float,
    create_tile,
    load_column,
    load_parts,
    load_tile,
    load_vector,
    mask_lanes,
    multiply_add,
    prefetch_elements,
    select_larger,
    store_tile,
)
from stagewire.model.llama.kernels.matmul import TILE_ROWS
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.projections import Heads, compute_head_offset
from stagewire.model.llama.kernels.rows import LANES, compute_exp, sum_lanes

CHUNK = 64
_CHUNK_BLOCKS = CHUNK // LANES
_LINE_ELEMENTS = CACHE_LINE_BYTES // 2
_SCALE_COUNT = 2 * LANES
_SEGMENT_QUERIES = 10 * TILE_ROWS  # Their arithmetic takes several times as long as reading the keys and values.


class Attention(NamedTuple):
    heads: Heads
    outputs: Float32Pointer
    output_stride: int
    scratch: Float32Pointer
    scratch_size: int  # For each thread.


class _Chunk(NamedTuple):
    """The keys or the values of one head at up to `CHUNK` positions."""

    blocks: Annotated[Pointer, Int16Pointer]
    position_count: int
    offset: int  # In each block.


class _Product(NamedTuple):
    """The terms of a sum are dimensions for the keys, and positions for the values. The lanes are the others."""

    source: _Chunk  # Its offset includes the first dimension.
    is_keys: int
    term_count: int
    term_stride: int  # In a block.
    matrix: Float32Pointer  # Receives the source as floats, if several tiles need them.
    keeps_floats: int
    upcoming: _Chunk


class _Queries(NamedTuple):
    """The queries of a task, and their state. Each array has a row for each query."""

    query_count: int
    first_position: int
    maxima: Float32Pointer  # Of each lane's scores.
    totals: Float32Pointer  # Of each lane's softmax numerators.


def compute_segment_rows(group_size: int) -> int:
    """Return the largest `Segment.row_count`."""
    return max(1, _SEGMENT_QUERIES // group_size)


def compute_scratch_size(group_size: int, head_size: int, max_positions: int) -> int:
    row_count = compute_segment_rows(group_size) * group_size + 1
    return CHUNK * CHUNK + row_count * (2 * LANES + CHUNK * (-(-head_size // CHUNK) + -(-max_positions // CHUNK)))


@inline
def _locate_chunk(heads: Heads, task: Task, task_number: int, start: int, is_keys: int) -> _Chunk:
    segment = heads.segments[task_number % task.segment_count]
    offset = compute_head_offset(heads, task_number // task.segment_count) + is_keys * LANES * heads.size
    position_count = min(CHUNK, segment.first_position + segment.row_count - start)
    return _Chunk(segment.blocks + start // LANES, position_count, offset)


@inline
def _locate_block(chunk: _Chunk, block_index: int) -> Pointer:
    """The last block replaces those that do not exist."""
    return chunk.blocks[min(block_index, (chunk.position_count - 1) // LANES)] + chunk.offset


@inline
def _locate_scales(heads: Heads, keys: _Chunk, block_index: int) -> Pointer:
    return cast_pointer(_locate_block(keys, block_index) + LANES * heads.size, np.float32)


@inline
def _locate_parts(product: _Product, term: int, lane: int) -> tuple[Pointer, Pointer, Pointer, Pointer]:
    """Return the addresses of each `LANES` lanes of a term that is a multiple of `LANES`.

    Lanes past the head's size read other integers of the block, and their results are not used.
    """
    source = product.source
    if product.is_keys:
        index, offset = lane // LANES, term * LANES
        first, second = _locate_block(source, index) + offset, _locate_block(source, index + 1) + offset
        return first, second, _locate_block(source, index + 2) + offset, _locate_block(source, index + 3) + offset
    first = _locate_block(source, term // LANES) + lane
    return first, first + LANES, first + 2 * LANES, first + 3 * LANES


@inline
def _add_tile(
    shape: Tile,
    product: _Product,
    sums: Pointer,
    factors: Pointer,
    stride: int,
    lane: int,
    is_first: bool,
    prefetch: tuple[int, int],
) -> None:
    """`prefetch` has an offset in the blocks of `product.upcoming` and its increase for each term, both times 256."""
    tile = load_tile(sums, CHUNK, shape)
    for start in range(0, product.term_count, LANES):
        prefetched, count = _locate_block(product.upcoming, start // LANES), min(LANES, product.term_count - start)
        floats, column = product.matrix + (start * CHUNK + lane), factors + start
        if is_first:
            parts = _locate_parts(product, start, lane)
            for index in range(count):
                prefetch_elements(prefetched + (prefetch[0] + index * prefetch[1] >> 8), PANEL_LANES)
                row = convert_to_float(load_parts(parts, index * product.term_stride, LANES, PANEL_LANES))
                if product.keeps_floats:
                    store_tile(floats + index * CHUNK, row)
                tile = multiply_add(load_column(column + index, stride, tile), row, tile)
        else:
            for offset in range(prefetch[0] >> 8, prefetch[0] + LANES * prefetch[1] >> 8, _LINE_ELEMENTS):
                prefetch_elements(prefetched + offset, _LINE_ELEMENTS)
            for index in range(count):
                row = load_vector(floats + index * CHUNK, PANEL_LANES)
                tile = multiply_add(load_column(column + index, stride, tile), row, tile)
    store_tile(sums, tile, CHUNK)


@inline
def _add_products(
    product: _Product, query_count: int, sums: Pointer, factors: Pointer, stride: int, scores: Pointer
) -> None:
    """Add each row of `factors` times the source to its row of `sums`.

    Meanwhile prefetch as much of `product.upcoming`, and the `scores` of the next chunk.
    """
    rate, progress = 256 * PANEL_LANES // query_count, 0
    for lane in range(0, CHUNK, PANEL_LANES):
        row = 0
        while row < query_count:
            left_count = query_count - row
            row_count = TILE_ROWS if left_count >= TILE_ROWS else 4 if left_count >= 4 else min(left_count, 2)
            for index in range(row, row + row_count):
                prefetch_elements(scores + (index * CHUNK + lane), PANEL_LANES)
            prefetch = progress, rate * row_count
            operands = product, sums + (row * CHUNK + lane), factors + row * stride, stride, lane, row == 0, prefetch
            if row_count == TILE_ROWS:
                _add_tile(create_tile(TILE_ROWS, PANEL_LANES), *operands)
            elif row_count == 4:
                _add_tile(create_tile(4, PANEL_LANES), *operands)
            elif row_count == 2:
                _add_tile(create_tile(2, PANEL_LANES), *operands)
            else:
                _add_tile(create_tile(1, PANEL_LANES), *operands)
            row, progress = row + row_count, progress + rate * row_count * LANES


@inline
def _scale_scores(heads: Heads, queries: _Queries, keys: _Chunk, start: int, scores: Pointer) -> None:
    """Apply the keys' scales, update the maxima, and copy the values' scales."""
    for block_index in range(-(-keys.position_count // LANES)):
        scales = _locate_scales(heads, keys, block_index)
        factors = load_vector(scales + LANES, LANES) * np.float32(heads.score_multiplier)
        address, maxima = scores + block_index * LANES, queries.maxima
        for row in range(queries.query_count // heads.group_size):
            visible_count = queries.first_position + row + 1 - start - block_index * LANES
            for _ in range(heads.group_size):
                scaled = load_vector(address, LANES) * factors
                store_tile(address, scaled)
                store_tile(
                    maxima, select_larger(load_vector(maxima, LANES), mask_lanes(scaled, visible_count, -np.inf))
                )
                address, maxima = address + CHUNK, maxima + LANES
        store_tile(address, load_vector(scales, LANES))


@inline
def _reduce_maxima(queries: _Queries) -> None:
    """Write the largest lane of each row to its first."""
    for index in range(queries.query_count):
        maxima = queries.maxima + index * LANES
        for lane in range(1, LANES):
            maxima[0] = max(maxima[0], maxima[lane])


@inline
def _convert_scores(heads: Heads, queries: _Queries, values: _Chunk, start: int, scores: Pointer) -> None:
    """Replace the scores with softmax numerators times the values' scales, and update the totals."""
    for offset in range(0, values.position_count, LANES):
        scales = load_vector(scores + (queries.query_count * CHUNK + offset), LANES)
        for row in range(queries.query_count // heads.group_size):
            visible_count = queries.first_position + row + 1 - start - offset
            for index in range(row * heads.group_size, (row + 1) * heads.group_size):
                address, totals = scores + (index * CHUNK + offset), queries.totals + index * LANES
                numerators = compute_exp(load_vector(address, LANES) - queries.maxima[index * LANES])
                store_tile(totals, load_vector(totals, LANES) + mask_lanes(numerators, visible_count, 0))
                store_tile(address, mask_lanes(numerators * scales, visible_count, 0))


@inline
def _fill_rows(rows: Pointer, size: int, value: float) -> None:
    for index in range(0, size, LANES):
        store_tile(rows + index, create_tile(1, LANES) + value)


def attend_segment(arguments: Annotated[Pointer, Attention], task: Task) -> None:
    """Compute the queries of one segment and KV head."""
    step = arguments[0]
    heads = step.heads
    kv_head, segment = task.number // task.segment_count, heads.segments[task.number % task.segment_count]
    count, position_count = segment.row_count * heads.group_size, segment.first_position + segment.row_count
    matrix, sum_count = step.scratch + task.thread_index * step.scratch_size, count * -(-heads.size // CHUNK) * CHUNK
    maxima = matrix + CHUNK * CHUNK
    totals, sums = maxima + count * LANES, maxima + 2 * count * LANES
    values = heads.queries + (kv_head * heads.max_rows + segment.first_row) * heads.group_size * heads.size
    queries = _Queries(count, segment.first_position, maxima, totals)
    _fill_rows(maxima, count * LANES, -np.inf)
    _fill_rows(totals, count * LANES + sum_count, 0.0)
    has_several_tiles = int(count not in (1, 2, 4, TILE_ROWS))
    for is_keys in (1, 0):
        for start in range(0, position_count, CHUNK):
            chunk = _locate_chunk(heads, task, task.number, start, is_keys)
            scores = sums + (sum_count + start * (count + 1))  # A further row has the values' scales.
            if start + CHUNK < position_count:
                upcoming = _locate_chunk(heads, task, task.number, start + CHUNK, is_keys)
            else:
                next_number = min(task.number + 1 - is_keys, heads.kv_head_count * task.segment_count - 1)
                upcoming = _locate_chunk(heads, task, next_number, 0, 1 - is_keys)
            if is_keys:
                _fill_rows(scores, count * CHUNK, 0.0)
                for block_index in range(_CHUNK_BLOCKS):
                    prefetch_elements(_locate_scales(heads, chunk, block_index), _SCALE_COUNT)
            else:
                _convert_scores(heads, queries, chunk, start, scores)
            for dimension in range(0, heads.size, CHUNK):
                if is_keys:
                    targets, factors, stride = scores, values + dimension, heads.size
                    offset, term_count, term_stride = dimension * LANES, min(CHUNK, heads.size - dimension), LANES
                else:
                    targets, factors, stride = sums + dimension * count, scores, CHUNK
                    offset, term_count, term_stride = dimension, chunk.position_count, heads.size
                source = _Chunk(chunk.blocks, chunk.position_count, chunk.offset + offset)
                part = _Chunk(upcoming.blocks, upcoming.position_count, upcoming.offset + dimension * LANES)
                product = _Product(source, is_keys, term_count, term_stride, matrix, has_several_tiles, part)
                _add_products(product, count, targets, factors, stride, scores + (count + 1) * CHUNK)
            if is_keys:
                _scale_scores(heads, queries, chunk, start, scores)
        if is_keys:
            _reduce_maxima(queries)
    for index in range(count):
        row, head = segment.first_row + index // heads.group_size, kv_head * heads.group_size + index % heads.group_size
        outputs = step.outputs + (row * step.output_stride + head * heads.size)
        total = sum_lanes(load_vector(totals + index * LANES, LANES))
        for dimension in range(0, heads.size, CHUNK):
            for lane in range(min(CHUNK, heads.size - dimension)):
                outputs[dimension + lane] = sums[dimension * count + index * CHUNK + lane] / total
