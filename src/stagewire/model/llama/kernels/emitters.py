"""The target CPU, the tile type, and helpers for operations that emit LLVM IR.

A tile is a small matrix in vector registers. Its shape is part of its type, so numba compiles a function once for each
shape. An operand with one row, or a scalar, is broadcast as in numpy.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic, models, register_model

Lowering = tuple[Any, Callable[..., Any]]  # The result's type, and a function that emits its IR.

TARGET = cpu_target.target_context.codegen().magic_tuple()  # The LLVM triple, the CPU's name and its features.
FEATURES = frozenset(TARGET[2].split(","))
I8, I16, I32, I64, F32 = ir.IntType(8), ir.IntType(16), ir.IntType(32), ir.IntType(64), ir.FloatType()


class TileType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, row_count: int, lane_count: int) -> None:
        self.dtype, self.row_count, self.lane_count = dtype, row_count, lane_count
        self.row_type = ir.VectorType(F32 if dtype == types.float32 else ir.IntType(dtype.bitwidth), lane_count)
        super().__init__(f"Tile({dtype}, {row_count}, {lane_count})")

    def replace_dtype(self, dtype: Any) -> "TileType":
        return TileType(dtype, self.row_count, self.lane_count)


register_model(TileType)(
    lambda manager, tile: models.PrimitiveModel(manager, tile, ir.ArrayType(tile.row_type, tile.row_count))
)


def define_operation(function: Callable[..., Lowering]) -> Callable[..., Any]:
    """Define an operation. `function` takes the operands' types, and its emitter takes a builder and their values."""

    def resolve_types(context: Any, *operands: Any) -> Any:
        result, emit = function(*operands)
        packed = types.StarArgTuple.from_types(operands)
        return result(packed), lambda _, builder, __, values: emit(builder, *cgutils.unpack_tuple(builder, values[0]))

    resolve_types.__name__ = function.__name__
    operation: Callable[..., Any] = intrinsic(prefer_literal=True)(resolve_types)
    return operation


def call_llvm(builder: Any, name: str, result_type: Any, *values: Any) -> Any:
    function_type = ir.FunctionType(result_type, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}"), values)


def shuffle_lanes(builder: Any, first: Any, second: Any, indexes: Any) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(I32, len(indexes))(list(indexes)))


def get_part(builder: Any, vector: Any, index: int, part_count: int) -> Any:
    size = vector.type.count // part_count
    return shuffle_lanes(builder, vector, vector, range(index * size, (index + 1) * size))


def concatenate_parts(builder: Any, parts: list[Any]) -> Any:
    """The number of `parts` is a power of two."""
    while len(parts) > 1:
        indexes = range(2 * parts[0].type.count)
        parts = [shuffle_lanes(builder, low, high, indexes) for low, high in zip(parts[::2], parts[1::2], strict=True)]
    return parts[0]


def broadcast_scalar(builder: Any, scalar: Any, lane_count: int) -> Any:
    vector = builder.insert_element(ir.VectorType(scalar.type, 1)(ir.Undefined), scalar, I32(0))
    return shuffle_lanes(builder, vector, vector, [0] * lane_count)


def map_rows(result: TileType, operands: Any, emit_row: Callable[..., Any]) -> Lowering:
    def get_row(builder: Any, operand: Any, value: Any, index: int) -> Any:
        if isinstance(operand, TileType):
            return builder.extract_value(value, index % operand.row_count)
        return broadcast_scalar(
            builder, cpu_target.target_context.cast(builder, value, operand, result.dtype), lane_count
        )

    def emit(builder: Any, *values: Any) -> Any:
        pairs = list(zip(operands, values, strict=False))
        rows = [[get_row(builder, *pair, index) for pair in pairs] for index in range(result.row_count)]
        return cgutils.pack_array(builder, [emit_row(builder, *row) for row in rows])

    lane_count = result.lane_count
    return result, emit


def load_row(builder: Any, pointer: Any, row_type: Any) -> Any:
    return builder.load(builder.bitcast(pointer, row_type.as_pointer()), align=1)


def offset_bytes(builder: Any, pointer: Any, byte_count: int) -> Any:
    return builder.gep(builder.bitcast(pointer, I8.as_pointer()), [I32(byte_count)])


def emit_prefetch(builder: Any, address: Any, cache_level: int = 2) -> None:
    """The second-level cache has more requests in flight than the first."""
    call_llvm(builder, "prefetch.p0", ir.VoidType(), address, I32(0), I32(4 - cache_level), I32(1))
