"""The operations that numba lacks, as LLVM IR: SIMD tiles, pointer arithmetic and atomic counters.

A tile is a small matrix in vector registers. Its shape is part of its type, so numba compiles a function once for each
shape. An operand with one row, or a scalar, is broadcast as in numpy. No operation checks bounds.
"""

import operator
from collections.abc import Callable
from typing import Any, NamedTuple

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

Tile = Any
Pointer = Any
_Lowering = tuple[Any, Callable[..., Any]]  # The result's type, and a function that emits its IR.

TARGET = cpu_target.target_context.codegen().magic_tuple()  # The LLVM triple, the CPU's name and its features.
_FEATURES = TARGET[2].split(",")
HAS_AVX512 = "+avx512bw" in _FEATURES
HAS_FLOAT16 = "+f16c" in _FEATURES or not TARGET[0].startswith("x86")
BFLOAT16, FLOAT16 = types.Integer("bfloat16", 16, False), types.Integer("binary16", 16, False)  # For storage only.

_CACHE_LINE_BYTES = 64
_I8, _I16, _I32, _F32 = ir.IntType(8), ir.IntType(16), ir.IntType(32), ir.FloatType()


class DotInstruction(NamedTuple):
    """Multiplies small integers, and adds `factor_count` adjacent products to each int32 lane."""

    name: str = ""
    lane_count: int = 0
    factor_count: int = 2
    weight_offset: int = 0  # Makes the weights unsigned, where the instruction requires that.


# LLVM does not reliably select these instructions for the portable form. All of them are exact.
_DOT_INSTRUCTIONS = {
    "+avx512vnni": DotInstruction("x86.avx512.vpdpbusd.512", 16, 4, 128),
    "+avx512bw": DotInstruction("x86.avx512.pmaddw.d.512", 16),
    "+avxvnni": DotInstruction("x86.avx512.vpdpbusd.256", 8, 4, 128),
    "+avx2": DotInstruction("x86.avx2.pmadd.wd", 8),
    "+dotprod": DotInstruction("aarch64.neon.sdot.v4i32.v16i8", 4, 4),
}
DOT = next((value for feature, value in _DOT_INSTRUCTIONS.items() if feature in _FEATURES), DotInstruction())


class TileType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, row_count: int, lane_count: int) -> None:
        self.dtype, self.row_count, self.lane_count = dtype, row_count, lane_count
        self.row_type = ir.VectorType(_F32 if dtype == types.float32 else ir.IntType(dtype.bitwidth), lane_count)
        super().__init__(f"Tile({dtype}, {row_count}, {lane_count})")

    def replace_dtype(self, dtype: Any) -> "TileType":
        return TileType(dtype, self.row_count, self.lane_count)


register_model(TileType)(
    lambda manager, tile: models.PrimitiveModel(manager, tile, ir.ArrayType(tile.row_type, tile.row_count))
)


def _define(function: Callable[..., _Lowering]) -> Callable[..., Any]:
    """Define an operation. `function` takes the operands' types, and its emitter takes a builder and their values."""

    def resolve_types(context: Any, *operands: Any) -> Any:
        result, emit = function(*operands)
        packed = types.StarArgTuple.from_types(operands)
        return result(packed), lambda _, builder, __, values: emit(builder, *cgutils.unpack_tuple(builder, values[0]))

    resolve_types.__name__ = function.__name__
    operation: Callable[..., Any] = intrinsic(prefer_literal=True)(resolve_types)
    return operation


def _call_llvm(builder: Any, name: str, result_type: Any, *values: Any) -> Any:
    function_type = ir.FunctionType(result_type, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}"), values)


def _shuffle(builder: Any, first: Any, second: Any, indexes: Any) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_I32, len(indexes))(list(indexes)))


def _get_part(builder: Any, vector: Any, index: int, part_count: int) -> Any:
    size = vector.type.count // part_count
    return _shuffle(builder, vector, vector, range(index * size, (index + 1) * size))


def _broadcast(builder: Any, scalar: Any, lane_count: int) -> Any:
    vector = builder.insert_element(ir.VectorType(scalar.type, 1)(ir.Undefined), scalar, _I32(0))
    return _shuffle(builder, vector, vector, [0] * lane_count)


def _map_rows(result: TileType, operands: Any, emit_row: Callable[..., Any]) -> _Lowering:
    def get_row(builder: Any, operand: Any, value: Any, index: int) -> Any:
        if isinstance(operand, TileType):
            return builder.extract_value(value, index % operand.row_count)
        return _broadcast(builder, cpu_target.target_context.cast(builder, value, operand, result.dtype), lane_count)

    def emit(builder: Any, *values: Any) -> Any:
        pairs = list(zip(operands, values, strict=False))
        rows = [[get_row(builder, *pair, index) for pair in pairs] for index in range(result.row_count)]
        return cgutils.pack_array(builder, [emit_row(builder, *row) for row in rows])

    lane_count = result.lane_count
    return result, emit


def _find_largest_tile(*operands: Any) -> TileType:
    return max((operand for operand in operands if isinstance(operand, TileType)), key=lambda tile: tile.row_count)


def _map_elements(operands: Any, emit_row: Callable[..., Any]) -> _Lowering:
    return _map_rows(_find_largest_tile(*operands), operands, emit_row)


def _offset_row(builder: Any, pointer: Any, stride: Any, index: int) -> Any:
    return builder.gep(pointer, [builder.mul(stride, stride.type(index))])


def _load_row(builder: Any, pointer: Any, row_type: Any) -> Any:
    return builder.load(builder.bitcast(pointer, row_type.as_pointer()), align=1)


@_define
def create_tile(row_count: Any, lane_count: Any) -> _Lowering:
    """Return float32 zeros. Both arguments are constants."""
    tile = TileType(types.float32, row_count.literal_value, lane_count.literal_value)
    return tile, lambda *_: ir.ArrayType(tile.row_type, tile.row_count)(None)


@_define
def load_vector(pointer: Any, lane_count: Any) -> _Lowering:
    tile = TileType(pointer.dtype, 1, lane_count.literal_value)
    return tile, lambda builder, address, _: cgutils.pack_array(builder, [_load_row(builder, address, tile.row_type)])


@_define
def load_column(pointer: Any, stride: Any, shape: TileType) -> _Lowering:
    """Return a tile of the given shape, in which every lane of row i is `pointer[i * stride]`."""

    def emit(builder: Any, address: Any, step: Any, _: Any) -> Any:
        scalars = [builder.load(_offset_row(builder, address, step, i), align=1) for i in range(shape.row_count)]
        return cgutils.pack_array(builder, [_broadcast(builder, scalar, shape.lane_count) for scalar in scalars])

    return shape.replace_dtype(pointer.dtype), emit


@_define
def store_tile(pointer: Any, tile: TileType) -> _Lowering:
    """Write the rows one after another. Integers are truncated to the pointer's type."""
    row_type = tile.replace_dtype(pointer.dtype).row_type

    def emit(builder: Any, address: Any, value: Any) -> None:
        for index in range(tile.row_count):
            row_address = builder.bitcast(builder.gep(address, [_I32(index * tile.lane_count)]), row_type.as_pointer())
            builder.store(builder.trunc(builder.extract_value(value, index), row_type), row_address, align=1)

    return types.none, emit


@_define
def convert_to_float(tile: TileType) -> _Lowering:
    def emit_row(builder: Any, row: Any) -> Any:
        if tile.dtype == BFLOAT16:
            bits = builder.zext(row, ir.VectorType(_I32, tile.lane_count))
            return builder.bitcast(builder.shl(bits, _broadcast(builder, _I32(16), tile.lane_count)), result.row_type)
        if tile.dtype == FLOAT16:
            return builder.fpext(builder.bitcast(row, ir.VectorType(ir.HalfType(), tile.lane_count)), result.row_type)
        return row if tile.dtype == types.float32 else builder.sitofp(row, result.row_type)

    result = tile.replace_dtype(types.float32)
    return _map_rows(result, [tile], emit_row)


@_define
def reinterpret_bits(tile: TileType) -> _Lowering:
    """Read float32 as int32, or int32 as float32."""
    result = tile.replace_dtype(types.int32 if tile.dtype == types.float32 else types.float32)
    return _map_rows(result, [tile], lambda builder, row: builder.bitcast(row, result.row_type))


@_define
def multiply_add(*operands: Any) -> _Lowering:
    """Return a * b + c, rounded once."""
    return _map_elements(operands, lambda b, *rows: _call_llvm(b, f"fma.v{rows[0].type.count}f32", rows[0].type, *rows))


@_define
def add_dot_products(inputs: TileType, weights: TileType, sums: TileType) -> _Lowering:
    """Apply `DOT`. Each lane has `DOT.factor_count` bytes of `weights`, and as many inputs packed into an int32."""

    def emit_register(builder: Any, input_row: Any, weight_row: Any, sum_row: Any) -> Any:
        count = weight_row.type.count
        if DOT.factor_count == 4:
            factor_type = sum_row.type if DOT.weight_offset else weight_row.type
            factors = [builder.bitcast(row, factor_type) for row in (weight_row, input_row)]
            return _call_llvm(builder, DOT.name, sum_row.type, sum_row, *factors)
        factors = [builder.sext(weight_row, ir.VectorType(_I16, count))]
        factors.append(builder.bitcast(input_row, factors[0].type))
        if DOT.name:
            return builder.add(sum_row, _call_llvm(builder, DOT.name, sum_row.type, *factors))
        products = builder.sext(builder.mul(*factors), ir.VectorType(_I32, count))
        even, odd = (_shuffle(builder, products, products, range(start, count, 2)) for start in (0, 1))
        return builder.add(sum_row, builder.add(even, odd))

    def emit_row(builder: Any, *rows: Any) -> Any:
        count = sums.lane_count // (DOT.lane_count or sums.lane_count)
        parts = [emit_register(builder, *(_get_part(builder, row, i, count) for row in rows)) for i in range(count)]
        while len(parts) > 1:
            indexes = range(2 * parts[0].type.count)
            parts = [_shuffle(builder, low, high, indexes) for low, high in zip(parts[::2], parts[1::2], strict=True)]
        return parts[0]

    return _map_rows(sums, [inputs, weights, sums], emit_row)


@_define
def transform_hadamard(vector: TileType) -> _Lowering:
    """Return the Walsh-Hadamard transform of the lanes, without normalization."""

    def emit_row(builder: Any, row: Any) -> Any:
        lanes = range(vector.lane_count)
        for distance in (1 << level for level in range(vector.lane_count.bit_length() - 1)):
            signs = vector.row_type([-1.0 if lane & distance else 1.0 for lane in lanes])
            partners = _shuffle(builder, row, row, [lane ^ distance for lane in lanes])
            row = builder.fadd(partners, builder.fmul(row, signs))
        return row

    return _map_rows(vector, [vector], emit_row)


@_define
def select_larger(*operands: Any) -> _Lowering:
    """Return b where a < b, and otherwise a, so a NaN in a is kept."""
    return _map_elements(operands, lambda builder, a, b: builder.select(builder.fcmp_ordered("<", a, b), b, a))


@_define
def select_smaller(*operands: Any) -> _Lowering:
    """Return b where a > b, and otherwise a."""
    return _map_elements(operands, lambda builder, a, b: builder.select(builder.fcmp_ordered(">", a, b), b, a))


@_define
def mask_lanes(tile: TileType, kept_count: Any, filler: Any) -> _Lowering:
    """Replace the lanes from index `kept_count` on with `filler`."""

    def emit_row(builder: Any, row: Any, limits: Any, fillers: Any) -> Any:
        indexes = tile.row_type([float(index) for index in range(tile.lane_count)])
        return builder.select(builder.fcmp_ordered("<", indexes, limits), row, fillers)

    return _map_rows(tile, [tile, kept_count, filler], emit_row)


@_define
def find_magnitude_bits(vector: TileType) -> _Lowering:
    """Return the bits of the largest absolute value. Those of NaN are the largest."""

    def emit(builder: Any, value: Any) -> Any:
        bits = builder.bitcast(builder.extract_value(value, 0), ir.VectorType(_I32, vector.lane_count))
        bits = builder.and_(bits, _broadcast(builder, _I32(2**31 - 1), vector.lane_count))
        return _call_llvm(builder, f"vector.reduce.smax.v{vector.lane_count}i32", _I32, bits)

    return types.int32, emit


@_define
def sum_integers(vector: TileType) -> _Lowering:
    name = f"vector.reduce.add.v{vector.lane_count}i32"
    return types.int32, lambda builder, value: _call_llvm(builder, name, _I32, builder.extract_value(value, 0))


@_define
def get_lane(vector: TileType, index: Any) -> _Lowering:
    return vector.dtype, lambda builder, value, lane: builder.extract_element(builder.extract_value(value, 0), lane)


def _define_operator(function: Callable[[Any, Any], Any], instruction: str) -> None:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return _map_elements(signature.args, getattr(ir.IRBuilder, instruction))[1](builder, *values)

    def resolve_type(left: Any, right: Any) -> Any:
        return _find_largest_tile(left, right) if isinstance(left, TileType) else None

    type_callable(function)(lambda context: resolve_type)
    lower_builtin(function, TileType, types.Any)(lower)


_define_operator(operator.add, "fadd")
_define_operator(operator.sub, "fsub")
_define_operator(operator.mul, "fmul")
_define_operator(operator.truediv, "fdiv")
_define_operator(operator.lshift, "shl")


@type_callable(operator.add)  # type: ignore[untyped-decorator]
def _type_pointer_addition(context: Any) -> Any:
    return lambda pointer, count: pointer if isinstance(pointer, types.CPointer) else None


lower_builtin(operator.add, types.CPointer, types.Integer)(lambda _, builder, __, args: builder.gep(args[0], args[1:]))


@_define
def cast_pointer(pointer: Any, element_type: Any) -> _Lowering:
    result = types.CPointer(element_type.instance_type)
    return result, lambda builder, value, _: builder.bitcast(value, cpu_target.target_context.get_value_type(result))


@_define
def prefetch_elements(pointer: Any, count: Any) -> _Lowering:
    """Start reading the cache lines of a constant number of elements. The address may be invalid."""

    def emit(builder: Any, address: Any, _: Any) -> None:
        for offset in range(0, count.literal_value * pointer.dtype.bitwidth // 8, _CACHE_LINE_BYTES):
            line = builder.gep(builder.bitcast(address, _I8.as_pointer()), [_I32(offset)])
            _call_llvm(builder, "prefetch.p0", ir.VoidType(), line, _I32(0), _I32(3), _I32(1))

    return types.none, emit


@_define
def add_atomically(counter: Any, amount: Any) -> _Lowering:
    """Return the previous value."""
    return counter.dtype, lambda builder, address, value: builder.atomic_rmw("add", address, value, "acq_rel")


@_define
def load_atomically(counter: Any) -> _Lowering:
    return counter.dtype, lambda builder, address: builder.load_atomic(address, "acquire", 8)


@_define
def call_function(address: Any, *arguments: Any) -> _Lowering:
    """Call a `cfunc` that returns nothing."""

    def emit(builder: Any, function: Any, *values: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [value.type for value in values])
        builder.call(builder.inttoptr(function, function_type.as_pointer()), values)

    return types.none, emit
