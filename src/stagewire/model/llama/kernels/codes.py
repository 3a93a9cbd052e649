"""Operations on the integer codes of a panel, with the best instructions that the CPU has. All of them are exact.

An operand has, for each lane of a panel, the levels of as many consecutive weights as one instruction multiplies. A run
is the fewest operands whose codes fill whole bytes: one of 8 bits, two of 4 bits, or four of 6 bits. The low bits of a
run's bytes are its first operands, and their high bits together its last.
"""

import itertools
import math
from typing import Any, NamedTuple

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.imputils import lower_constant, lower_getattr_generic
from numba.core.typing.templates import AttributeTemplate, infer_getattr
from numba.extending import models, register_model, typeof_impl

from stagewire.model.llama.kernels.emitters import (
    FEATURES,
    I8,
    I16,
    I32,
    Lowering,
    TileType,
    broadcast_scalar,
    call_llvm,
    concatenate_parts,
    define_operation,
    get_part,
    load_row,
    map_rows,
    offset_bytes,
    shuffle_lanes,
)
from stagewire.model.llama.kernels.layouts import BlockLayout

PANEL_LANES = 64 if "+avx512bw" in FEATURES else 16


class DotInstruction(NamedTuple):
    """Multiplies small integers, and adds `factor_count` adjacent products to each int32 lane."""

    name: str = ""
    lane_count: int = PANEL_LANES
    factor_count: int = 2
    has_unsigned_weights: bool = False
    # With levels below 128, this instruction first adds pairs of 8-bit products without saturating 16 bits.
    pair_name: str = ""


# LLVM does not reliably select these instructions for the portable form.
_DOT_INSTRUCTIONS = {
    "+avx512vnni": DotInstruction("x86.avx512.vpdpbusd.512", 16, 4, True),
    "+avx512bw": DotInstruction("x86.avx512.pmaddw.d.512", 16, pair_name="x86.avx512.pmaddubs.w.512"),
    "+avxvnni": DotInstruction("x86.avx512.vpdpbusd.256", 8, 4, True),
    "+avx2": DotInstruction("x86.avx2.pmadd.wd", 8, pair_name="x86.avx2.pmadd.ub.sw"),
    "+dotprod": DotInstruction("aarch64.neon.sdot.v4i32.v16i8", 4, 4),
}
# Each looks up this many bytes in a table of 16.
_LOOKUP_INSTRUCTIONS = {
    "+avx512bw": ("x86.avx512.pshuf.b.512", 64),
    "+avx2": ("x86.avx2.pshuf.b", 32),
    "+ssse3": ("x86.ssse3.pshuf.b.128", 16),
    "+neon": ("aarch64.neon.tbl1.v16i8", 16),
}
_DOT = next((value for feature, value in _DOT_INSTRUCTIONS.items() if feature in FEATURES), DotInstruction())
_LOOKUP = next((value for feature, value in _LOOKUP_INSTRUCTIONS.items() if feature in FEATURES), None)


class Packing(NamedTuple):
    """How this CPU keeps the codes of a layout."""

    factor_count: int  # The weights of one lane in an operand. Inputs have 8 bits if it is 4, and 16 bits otherwise.
    code_offset: int  # Is subtracted from each code, for an instruction that takes signed weights.
    run_size: int  # The weights of one lane in a run.
    run_bytes: int  # For all lanes.
    group_header_bytes: int  # For all lanes: one group's share of its block's header.


def select_packing(layout: BlockLayout) -> Packing:
    is_narrow = layout.code_bits < 8
    factor_count = 4 if is_narrow and _DOT.pair_name else _DOT.factor_count
    code_offset = 0 if is_narrow or _DOT.has_unsigned_weights else layout.zero_point
    run_size = factor_count * 8 // math.gcd(8, layout.code_bits)
    run_bytes, header_bytes = run_size * layout.code_bits // 8 * PANEL_LANES, layout.header_bytes * PANEL_LANES
    return Packing(factor_count, code_offset, run_size, run_bytes, header_bytes // layout.block_groups)


class LayoutType(types.Dummy):  # type: ignore[misc]
    """In a kernel, a `BlockLayout` is a constant that has the integer attributes of the layout and its `Packing`."""

    def __init__(self, layout: BlockLayout) -> None:
        self.layout, self.packing = layout, select_packing(layout)
        super().__init__(f"Layout({layout.name})")

    def get_constant(self, name: str) -> int:
        return int(getattr(self.packing if name in Packing._fields else self.layout, name))


@infer_getattr
class _LayoutAttributes(AttributeTemplate):  # type: ignore[misc]
    key = LayoutType

    def generic_resolve(self, layout_type: LayoutType, name: str) -> Any:
        return types.literal(layout_type.get_constant(name))


register_model(LayoutType)(models.OpaqueModel)
typeof_impl.register(BlockLayout)(lambda layout, _: LayoutType(layout))
lower_constant(LayoutType)(lambda context, *_: context.get_dummy_value())
lower_getattr_generic(LayoutType)(
    lambda context, _, layout_type, __, name: context.get_constant(types.int64, layout_type.get_constant(name))
)


def _look_up_bytes(builder: Any, codes: Any, entries: tuple[int, ...]) -> Any:
    if _LOOKUP is None:
        result = codes.type(entries[0])
        for code, entry in enumerate(entries[1:], 1):
            result = builder.select(builder.icmp_unsigned("==", codes, codes.type(code)), codes.type(entry), result)
        return result
    name, byte_count = _LOOKUP
    table, count = ir.VectorType(I8, byte_count)(list(entries) * (byte_count // 16)), codes.type.count // byte_count
    parts = [call_llvm(builder, name, table.type, table, get_part(builder, codes, i, count)) for i in range(count)]
    return concatenate_parts(builder, parts)


def emit_operands(builder: Any, run: Any, layout_type: LayoutType) -> list[Any]:
    """Load the operands of the run at the address `run`."""
    layout, packing = layout_type.layout, layout_type.packing
    vector = ir.VectorType(I8, packing.factor_count * PANEL_LANES)
    offsets = range(0, packing.run_bytes, vector.count)
    stored = [load_row(builder, offset_bytes(builder, run, offset), vector) for offset in offsets]
    if layout.code_bits == 8:
        return stored
    last = vector(0)
    for index, part in enumerate(stored):
        high_bits = builder.lshr(part, vector(layout.code_bits))
        last = builder.or_(last, builder.shl(high_bits, vector(index * (8 - layout.code_bits))))
    operands = [*(builder.and_(part, vector(2**layout.code_bits - 1)) for part in stored), last]
    return [_look_up_bytes(builder, codes, layout.levels) if layout.levels else codes for codes in operands]


def _add_dot_products(builder: Any, inputs: Any, weights: Any, sums: Any) -> Any:
    """For one register. Each lane of `inputs` has the inputs of one operand."""
    count = weights.type.count
    if _DOT.factor_count == 4:
        factor_type = sums.type if _DOT.has_unsigned_weights else weights.type
        factors = [builder.bitcast(row, factor_type) for row in (weights, inputs)]
        return call_llvm(builder, _DOT.name, sums.type, sums, *factors)
    words = ir.VectorType(I16, 2 * sums.type.count)
    if count == words.count:
        factors = [builder.sext(weights, words), builder.bitcast(inputs, words)]
    else:
        factors = [call_llvm(builder, _DOT.pair_name, words, weights, builder.bitcast(inputs, weights.type)), words(1)]
    if _DOT.name:
        return builder.add(sums, call_llvm(builder, _DOT.name, sums.type, *factors))
    products = builder.sext(builder.mul(*factors), ir.VectorType(I32, count))
    even, odd = (shuffle_lanes(builder, products, products, range(start, count, 2)) for start in (0, 1))
    return builder.add(sums, builder.add(even, odd))


@define_operation
def add_run_products(sums: TileType, inputs: Any, run: Any, layout_type: LayoutType) -> Lowering:
    """Add the products of one run to the int32 `sums`. The rows of `inputs` are one group apart."""
    row_bytes = layout_type.layout.group_size * 4 // layout_type.packing.factor_count
    count = PANEL_LANES // _DOT.lane_count

    def emit(builder: Any, tile: Any, input_address: Any, run_address: Any, _: Any) -> Any:
        rows = [[get_part(builder, row, i, count) for i in range(count)] for row in cgutils.unpack_tuple(builder, tile)]
        for operand_index, operand in enumerate(emit_operands(builder, run_address, layout_type)):
            weights = [get_part(builder, operand, index, count) for index in range(count)]
            for row_index, registers in enumerate(rows):
                address = offset_bytes(builder, input_address, row_index * row_bytes + 4 * operand_index)
                factors = broadcast_scalar(builder, load_row(builder, address, I32), _DOT.lane_count)
                registers[:] = [
                    _add_dot_products(builder, factors, *pair) for pair in zip(weights, registers, strict=True)
                ]
        return cgutils.pack_array(builder, [concatenate_parts(builder, registers) for registers in rows])

    return sums, emit


@define_operation
def find_nearest_codes(doubled_values: TileType, layout_type: LayoutType) -> Lowering:
    """Return the codes whose levels are nearest. The low byte of each int32 lane is twice a value, rounded down."""
    result, layout = doubled_values.replace_dtype(types.int8), layout_type.layout
    thresholds = (0, *(lower + upper - 2 * layout.zero_point for lower, upper in itertools.pairwise(layout.levels)))

    def emit_row(builder: Any, row: Any) -> Any:
        values, codes = builder.trunc(row, result.row_type), result.row_type(0)
        for step in (8, 4, 2, 1):  # A binary search.
            candidates = builder.or_(codes, result.row_type(step))
            is_reached = builder.icmp_signed(">=", values, _look_up_bytes(builder, candidates, thresholds))
            codes = builder.select(is_reached, candidates, codes)
        return codes

    return map_rows(result, [doubled_values], emit_row)


@define_operation
def look_up_levels(codes: TileType, layout_type: LayoutType) -> Lowering:
    return map_rows(codes, [codes], lambda builder, row: _look_up_bytes(builder, row, layout_type.layout.levels))
