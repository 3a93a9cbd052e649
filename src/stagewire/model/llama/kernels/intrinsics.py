"""The operations that numba lacks: SIMD tiles, pointer arithmetic and atomic counters. None checks bounds."""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import lower_builtin, type_callable

from stagewire.model.llama.kernels.emitters import (
    FEATURES,
    I32,
    TARGET,
    Lowering,
    TileType,
    broadcast_scalar,
    call_llvm,
    concatenate_parts,
    define_operation,
    emit_prefetch,
    get_part,
    load_row,
    map_rows,
    offset_bytes,
    shuffle_lanes,
)

Tile = Any
Pointer = Any

BFLOAT16, FLOAT16 = types.Integer("bfloat16", 16, False), types.Integer("binary16", 16, False)  # For storage only.
CACHE_LINE_BYTES = 64

_HAS_FLOAT16 = "+f16c" in FEATURES or not TARGET[0].startswith("x86")


def _find_largest_tile(*operands: Any) -> TileType:
    return max((operand for operand in operands if isinstance(operand, TileType)), key=lambda tile: tile.row_count)


def _map_elements(operands: Any, emit_row: Callable[..., Any]) -> Lowering:
    return map_rows(_find_largest_tile(*operands), operands, emit_row)


def _offset_row(builder: Any, pointer: Any, stride: Any, index: int) -> Any:
    return builder.gep(pointer, [builder.mul(stride, stride.type(index))])


@define_operation
def create_tile(row_count: Any, lane_count: Any) -> Lowering:
    """Return float32 zeros. Both arguments are constants."""
    tile = TileType(types.float32, row_count.literal_value, lane_count.literal_value)
    return tile, lambda *_: ir.ArrayType(tile.row_type, tile.row_count)(None)


@define_operation
def load_vector(pointer: Any, lane_count: Any) -> Lowering:
    tile = TileType(pointer.dtype, 1, lane_count.literal_value)
    return tile, lambda builder, address, _: cgutils.pack_array(builder, [load_row(builder, address, tile.row_type)])


@define_operation
def load_parts(pointers: Any, offset: Any, part_lanes: Any, lane_count: Any) -> Lowering:
    """Return `part_lanes` elements from `offset` of each of the first `pointers`, as one vector."""
    part, tile = (TileType(pointers.dtype.dtype, 1, count.literal_value) for count in (part_lanes, lane_count))

    def emit(builder: Any, addresses: Any, index: Any, *_: Any) -> Any:
        starts = cgutils.unpack_tuple(builder, addresses)[: tile.lane_count // part.lane_count]
        parts = [load_row(builder, builder.gep(start, [index]), part.row_type) for start in starts]
        return cgutils.pack_array(builder, [concatenate_parts(builder, parts)])

    return tile, emit


@define_operation
def load_column(pointer: Any, stride: Any, shape: TileType) -> Lowering:
    """Return a tile of the given shape, in which every lane of row i is `pointer[i * stride]`."""

    def emit(builder: Any, address: Any, step: Any, _: Any) -> Any:
        scalars = [builder.load(_offset_row(builder, address, step, i), align=1) for i in range(shape.row_count)]
        return cgutils.pack_array(builder, [broadcast_scalar(builder, scalar, shape.lane_count) for scalar in scalars])

    return shape.replace_dtype(pointer.dtype), emit


@define_operation
def load_tile(pointer: Any, stride: Any, shape: TileType) -> Lowering:
    """Return a tile of the given shape, whose row i starts at `pointer + i * stride`."""
    tile = shape.replace_dtype(pointer.dtype)

    def emit(builder: Any, address: Any, step: Any, _: Any) -> Any:
        addresses = (_offset_row(builder, address, step, index) for index in range(tile.row_count))
        return cgutils.pack_array(builder, [load_row(builder, row, tile.row_type) for row in addresses])

    return tile, emit


@define_operation
def store_tile(pointer: Any, tile: TileType, stride: Any = None) -> Lowering:
    """Write the rows, by default one after another. Integers are truncated to the pointer's type."""
    row_type = tile.replace_dtype(pointer.dtype).row_type

    def emit(builder: Any, address: Any, value: Any, step: Any = None) -> None:
        for index in range(tile.row_count):
            row_address = _offset_row(builder, address, step or I32(tile.lane_count), index)
            row = builder.trunc(builder.extract_value(value, index), row_type)
            builder.store(row, builder.bitcast(row_address, row_type.as_pointer()), align=1)

    return types.none, emit


def _widen_float16(builder: Any, row: Any, result_type: Any) -> Any:
    if _HAS_FLOAT16:
        return builder.fpext(builder.bitcast(row, ir.VectorType(ir.HalfType(), row.type.count)), result_type)
    words = ir.VectorType(I32, row.type.count)
    bits = builder.and_(builder.shl(builder.sext(row, words), words(13)), words(0x8FFFFFFF))
    is_finite = builder.icmp_unsigned("!=", builder.and_(bits, words(0x0F800000)), words(0x0F800000))
    bits = builder.select(is_finite, bits, builder.or_(bits, words(0x7F800000)))
    return builder.fmul(builder.bitcast(bits, result_type), result_type(2.0**112))  # The difference of the biases.


@define_operation
def convert_to_float(tile: TileType) -> Lowering:
    def emit_row(builder: Any, row: Any) -> Any:
        if tile.dtype == BFLOAT16:
            bits = builder.zext(row, ir.VectorType(I32, tile.lane_count))
            return builder.bitcast(
                builder.shl(bits, broadcast_scalar(builder, I32(16), tile.lane_count)), result.row_type
            )
        if tile.dtype == FLOAT16:
            return _widen_float16(builder, row, result.row_type)
        return row if tile.dtype == types.float32 else builder.sitofp(row, result.row_type)

    result = tile.replace_dtype(types.float32)
    return map_rows(result, [tile], emit_row)


@define_operation
def reinterpret_bits(tile: TileType) -> Lowering:
    """Read float32 as int32, or int32 as float32."""
    result = tile.replace_dtype(types.int32 if tile.dtype == types.float32 else types.float32)
    return map_rows(result, [tile], lambda builder, row: builder.bitcast(row, result.row_type))


@define_operation
def multiply_add(*operands: Any) -> Lowering:
    """Return a * b + c, rounded once."""
    return _map_elements(operands, lambda b, *rows: call_llvm(b, f"fma.v{rows[0].type.count}f32", rows[0].type, *rows))


@define_operation
def transform_hadamard(vector: TileType) -> Lowering:
    """Return the Walsh-Hadamard transform of the lanes, without normalization."""

    def emit_row(builder: Any, row: Any) -> Any:
        lanes = range(vector.lane_count)
        for distance in (1 << level for level in range(vector.lane_count.bit_length() - 1)):
            signs = vector.row_type([-1.0 if lane & distance else 1.0 for lane in lanes])
            partners = shuffle_lanes(builder, row, row, [lane ^ distance for lane in lanes])
            row = builder.fadd(partners, builder.fmul(row, signs))
        return row

    return map_rows(vector, [vector], emit_row)


@define_operation
def select_larger(*operands: Any) -> Lowering:
    """Return b where a < b, and otherwise a, so a NaN in a is kept."""
    return _map_elements(operands, lambda builder, a, b: builder.select(builder.fcmp_ordered("<", a, b), b, a))


@define_operation
def select_smaller(*operands: Any) -> Lowering:
    """Return b where a > b, and otherwise a."""
    return _map_elements(operands, lambda builder, a, b: builder.select(builder.fcmp_ordered(">", a, b), b, a))


@define_operation
def mask_lanes(tile: TileType, kept_count: Any, filler: Any) -> Lowering:
    """Replace the lanes from index `kept_count` on with `filler`."""

    def emit_row(builder: Any, row: Any, limits: Any, fillers: Any) -> Any:
        indexes = tile.row_type([float(index) for index in range(tile.lane_count)])
        return builder.select(builder.fcmp_ordered("<", indexes, limits), row, fillers)

    return map_rows(tile, [tile, kept_count, filler], emit_row)


@define_operation
def find_magnitude_bits(vector: TileType) -> Lowering:
    """Return the bits of the largest absolute value. Those of NaN are the largest."""

    def emit(builder: Any, value: Any) -> Any:
        bits = builder.bitcast(builder.extract_value(value, 0), ir.VectorType(I32, vector.lane_count))
        bits = builder.and_(bits, broadcast_scalar(builder, I32(2**31 - 1), vector.lane_count))
        return call_llvm(builder, f"vector.reduce.smax.v{vector.lane_count}i32", I32, bits)

    return types.int32, emit


@define_operation
def sum_integers(vector: TileType) -> Lowering:
    name = f"vector.reduce.add.v{vector.lane_count}i32"
    return types.int32, lambda builder, value: call_llvm(builder, name, I32, builder.extract_value(value, 0))


@define_operation
def sum_halves(vector: TileType) -> Lowering:
    """Add the upper half of the lanes to the lower, until one is left."""

    def emit(builder: Any, value: Any) -> Any:
        row = builder.extract_value(value, 0)
        while row.type.count > 1:
            row = builder.fadd(get_part(builder, row, 0, 2), get_part(builder, row, 1, 2))
        return builder.extract_element(row, I32(0))

    return types.float32, emit


@define_operation
def get_lane(vector: TileType, index: Any) -> Lowering:
    return vector.dtype, lambda builder, value, lane: builder.extract_element(builder.extract_value(value, 0), lane)


def _define_operator(function: Callable[[Any, Any], Any], instruction: str) -> None:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        prefix = "f" if signature.return_type.dtype == types.float32 else ""
        return _map_elements(signature.args, getattr(ir.IRBuilder, prefix + instruction))[1](builder, *values)

    def resolve_type(left: Any, right: Any) -> Any:
        return _find_largest_tile(left, right) if isinstance(left, TileType) else None

    type_callable(function)(lambda context: resolve_type)
    lower_builtin(function, TileType, types.Any)(lower)


_define_operator(operator.add, "add")
_define_operator(operator.sub, "sub")
_define_operator(operator.mul, "mul")
_define_operator(operator.truediv, "div")
_define_operator(operator.lshift, "shl")


@type_callable(operator.add)  # type: ignore[untyped-decorator]
def _type_pointer_addition(context: Any) -> Any:
    return lambda pointer, count: pointer if isinstance(pointer, types.CPointer) else None


lower_builtin(operator.add, types.CPointer, types.Integer)(lambda _, builder, __, args: builder.gep(args[0], args[1:]))


@define_operation
def cast_pointer(pointer: Any, element_type: Any) -> Lowering:
    result = types.CPointer(element_type.instance_type)
    return result, lambda builder, value, _: builder.bitcast(value, cpu_target.target_context.get_value_type(result))


@define_operation
def prefetch_elements(pointer: Any, count: Any) -> Lowering:
    """Start reading the cache lines of a constant number of elements. The address may be invalid."""
    return _lower_prefetch(pointer, count, 2)


@define_operation
def prefetch_to_first_level(pointer: Any, count: Any) -> Lowering:
    """The same for lines that the second-level cache has already, or will soon have."""
    return _lower_prefetch(pointer, count, 1)


def _lower_prefetch(pointer: Any, count: Any, cache_level: int) -> Lowering:
    def emit(builder: Any, address: Any, _: Any) -> None:
        for offset in range(0, count.literal_value * pointer.dtype.bitwidth // 8, CACHE_LINE_BYTES):
            emit_prefetch(builder, offset_bytes(builder, address, offset), cache_level)

    return types.none, emit


@define_operation
def add_atomically(counter: Any, amount: Any) -> Lowering:
    """Return the previous value."""
    return counter.dtype, lambda builder, address, value: builder.atomic_rmw("add", address, value, "acq_rel")


@define_operation
def load_atomically(counter: Any) -> Lowering:
    return counter.dtype, lambda builder, address: builder.load_atomic(address, "acquire", 8)


@define_operation
def call_function(address: Any, *arguments: Any) -> Lowering:
    """Call a `cfunc` that returns nothing."""

    def emit(builder: Any, function: Any, *values: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [value.type for value in values])
        builder.call(builder.inttoptr(function, function_type.as_pointer()), values)

    return types.none, emit
