"""Intel's Advanced Matrix Extensions. They compute the same integers as `codes.add_run_products`."""

import ctypes
import sys
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewire.model.llama.kernels.codes import PANEL_LANES, LayoutType, emit_operands
from stagewire.model.llama.kernels.emitters import (
    FEATURES,
    I8,
    I32,
    I64,
    Lowering,
    call_llvm,
    define_operation,
    emit_prefetch,
    offset_bytes,
)

AMX_ROWS = 16
PREFETCH_BURSTS = 8  # A longer burst waits for memory, which is then idle during the arithmetic.

_SYS_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA = 158, 0x1023, 18
_REGISTER_BYTES = 64  # Of one row.
_OPERAND_BYTES = 4 * PANEL_LANES
_SUM_REGISTERS, _INPUT_REGISTER, _WEIGHT_REGISTERS = (0, 1, 2, 3), 4, (5, 6, 7, 5)

# Linux lets a process use the registers only after this request, which an old kernel or a sandbox refuses.
HAS_AMX = (
    {"+amx-int8", "+amx-tile", "+avx512bw", "+avx512vnni"} <= FEATURES
    and sys.platform == "linux"
    and ctypes.CDLL(None).syscall(_SYS_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA) == 0
)


def _emit_instruction(builder: Any, name: str, *operands: Any) -> None:
    values = (I8(operand) if isinstance(operand, int) else operand for operand in operands)
    call_llvm(builder, f"x86.{name}", ir.VoidType(), *values)


@define_operation
def configure_registers(row_count: Any, layout_type: LayoutType) -> Lowering:
    """Prepare this thread for `multiply_group` with `row_count` rows, at most `AMX_ROWS`."""
    group_size = layout_type.layout.group_size
    widths = [group_size if register == _INPUT_REGISTER else _REGISTER_BYTES for register in range(8)]
    heights = [group_size // 4 if register in _WEIGHT_REGISTERS else 0 for register in range(8)]
    fields = [1, *bytes(15), *(byte for width in widths for byte in (width, 0)), *bytes(16), *heights, *bytes(8)]

    def emit(builder: Any, count: Any, _: Any) -> None:
        config = ir.VectorType(I8, len(fields))(fields)
        for register in (*_SUM_REGISTERS, _INPUT_REGISTER):
            config = builder.insert_element(config, builder.trunc(count, I8), I32(48 + register))
        with builder.goto_entry_block():
            address = builder.alloca(config.type)
        builder.store(config, address)
        _emit_instruction(builder, "ldtilecfg", offset_bytes(builder, address, 0))

    return types.none, emit


@define_operation
def release_registers() -> Lowering:
    """Spare each later context switch the 8 KiB of the registers."""
    return types.none, lambda builder: _emit_instruction(builder, "tilerelease")


@define_operation
def unpack_group(codes: Any, buffer: Any, layout_type: LayoutType) -> Lowering:
    """Return the address of a group's operands. It is `buffer` unless the codes have 8 bits."""
    layout, packing = layout_type.layout, layout_type.packing

    def emit(builder: Any, code_address: Any, buffer_address: Any, _: Any) -> Any:
        if layout.code_bits == 8:
            return code_address
        address = buffer_address
        for offset in range(0, layout.group_bytes * PANEL_LANES, packing.run_bytes):
            for operand in emit_operands(builder, offset_bytes(builder, code_address, offset), layout_type):
                builder.store(operand, builder.bitcast(address, operand.type.as_pointer()), align=1)
                address = offset_bytes(builder, address, _OPERAND_BYTES)
        return buffer_address

    return codes, emit


@define_operation
def multiply_group(
    inputs: Any, operands: Any, results: Any, prefetched: Any, count: Any, distance: Any, layout_type: LayoutType
) -> Lowering:
    """Write a row of `PANEL_LANES` int32 sums for each row of `inputs`.

    Prefetch `PREFETCH_BURSTS` times `count` addresses that are `distance` apart, and return the next one.
    """

    def emit(builder: Any, input_address: Any, operand_address: Any, result_address: Any, *prefetch_values: Any) -> Any:
        start, burst_count, burst_distance, _ = prefetch_values

        def emit_burst() -> None:
            nonlocal start
            with cgutils.for_range(builder, burst_count) as loop:
                emit_prefetch(builder, builder.gep(start, [builder.mul(loop.index, burst_distance)]))
            start = builder.gep(start, [builder.mul(burst_count, burst_distance)])

        stride = I64(_OPERAND_BYTES)
        _emit_instruction(builder, "tileloadd64", _INPUT_REGISTER, input_address, I64(layout_type.layout.group_size))
        for sums, weights in zip(_SUM_REGISTERS, _WEIGHT_REGISTERS, strict=True):
            address = offset_bytes(builder, operand_address, sums * _REGISTER_BYTES)
            _emit_instruction(builder, "tileloadd64", weights, address, stride)
            _emit_instruction(builder, "tilezero", sums)
            _emit_instruction(builder, "tdpbsud", sums, _INPUT_REGISTER, weights)
            emit_burst()
        for sums in _SUM_REGISTERS:
            address = offset_bytes(builder, result_address, sums * _REGISTER_BYTES)
            _emit_instruction(builder, "tilestored64", sums, address, stride)
            emit_burst()
        return start

    return prefetched, emit
