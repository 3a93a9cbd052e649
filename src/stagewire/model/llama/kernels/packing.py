"""Moves integer codes out of a GGUF file's blocks, and into panels. numpy needs too many short calls for that."""

from typing import Any

import numpy as np

from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.kernels.compiler import BytePointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import Pointer, cast_pointer

_BYTE_ONES = 0x0101010101010101


def add_code_bits(
    packed: BytePointer,
    block_count: int,
    block_bytes: int,
    block_size: int,
    run_bytes: int,
    bit_count: int,
    shift: int,
    codes: Int64Pointer,
) -> None:
    """Give each code `bit_count` further bits, from bit `shift` on.

    In each `run_bytes` of a block, the lowest bits of all bytes belong to the first codes, and so on.
    """
    mask, run_words = ((1 << bit_count) - 1) * _BYTE_ONES, run_bytes // 8
    run_count = block_size * bit_count // 8 // run_bytes
    for block in range(block_count):
        for run in range(run_count):
            words = cast_pointer(packed + (block * block_bytes + run * run_bytes), np.int64)
            for first_bit in range(0, 8, bit_count):
                for index in range(run_words):
                    codes[index] |= (words[index] >> first_bit & mask) << shift
                codes = codes + run_words


@inline
def _interleave_block(codes: Pointer, operand_count: int, code_bits: int, lane: Pointer, word_type: Any) -> None:
    operands, words = cast_pointer(codes, word_type), cast_pointer(lane, word_type)
    if code_bits == 8:
        for index in range(operand_count):
            words[index * PANEL_LANES] = operands[index]
    elif code_bits == 4:
        for index in range(operand_count // 2):
            words[index * PANEL_LANES] = operands[2 * index] | operands[2 * index + 1] << 4
    else:
        for run in range(operand_count // 4):
            for index in range(3):
                high_bits = operands[4 * run + 3] >> 2 * index & 0x03030303
                words[(3 * run + index) * PANEL_LANES] = operands[4 * run + index] | high_bits << 6


def interleave_codes(
    codes: BytePointer,
    panel_count: int,
    row_blocks: int,
    block_size: int,
    block_bytes: int,
    code_bits: int,
    factor_count: int,
    panels: BytePointer,
) -> None:
    """Write the runs that `codes.py` describes. `panels` points behind the first block's header."""
    for panel in range(panel_count):
        for block in range(row_blocks):
            target = panels + (panel * row_blocks + block) * block_bytes * PANEL_LANES
            for lane in range(PANEL_LANES):
                source = codes + ((panel * PANEL_LANES + lane) * row_blocks + block) * block_size
                if factor_count == 4:
                    _interleave_block(source, block_size // 4, code_bits, target + 4 * lane, np.int32)
                else:
                    _interleave_block(source, block_size // 2, code_bits, target + 2 * lane, np.int16)
