"""The formats in which a stage keeps its matrices, and the kernels that read them."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import ml_dtypes
import numpy as np

from stagewire.model.llama.architecture import Array
from stagewire.model.llama.blocks import QuantizedBlocks
from stagewire.model.llama.feed_forward import StoredMatrix
from stagewire.model.llama.kernels import integer_matmul, layouts, matmul
from stagewire.model.llama.kernels.codes import PANEL_LANES, select_packing
from stagewire.model.llama.kernels.compiler import load_function
from stagewire.model.llama.kernels.layouts import GROUP_SIZE, BlockLayout
from stagewire.model.llama.kernels.packing import interleave_codes
from stagewire.model.llama.kernels.program import Kernel
from stagewire.model.llama.kernels.quantization import InputFormat
from stagewire.model.llama.kernels.weight_quantization import quantize_evenly, quantize_int4

Weights = Array | QuantizedBlocks  # Consecutive rows of a matrix.


def pad_size(size: int) -> int:
    return -(-size // GROUP_SIZE) * GROUP_SIZE


@dataclass(frozen=True)
class FloatFormat:
    name: str  # Of the numpy type.
    kernel: Kernel
    input_format: None = None

    def compute_panel_bytes(self, input_size: int) -> int:
        return pad_size(input_size) * PANEL_LANES * np.dtype(self.name).itemsize

    def pack_panels(self, weights: Weights, panels: Array) -> None:
        """Fill `panels`, which has a row of bytes for each `PANEL_LANES` padded rows. Any thread may call this."""
        values = _convert_rows(weights, self.name)
        bits = values.view(f"u{values.itemsize}").reshape(len(panels), PANEL_LANES, -1)
        panels.view(bits.dtype).reshape(len(panels), -1, PANEL_LANES)[:] = bits.transpose(0, 2, 1)


@dataclass(frozen=True)
class IntegerFormat:
    layout: BlockLayout
    kernel: Kernel
    quantizer: Callable[..., None] | None = None  # Without it, the weights must have the layout already.

    @property
    def name(self) -> str:
        return self.layout.name

    @property
    def input_format(self) -> InputFormat:
        layout, packing = self.layout, select_packing(self.layout)
        return InputFormat(layout.group_size, 4 // packing.factor_count, layout.zero_point - packing.code_offset)

    def compute_panel_bytes(self, input_size: int) -> int:
        return pad_size(input_size) // self.layout.block_size * self.layout.block_bytes * PANEL_LANES

    def pack_panels(self, weights: Weights, panels: Array) -> None:
        """As in `FloatFormat`."""
        _pack_blocks(self._quantize_rows(weights), panels)

    def _quantize_rows(self, rows: Weights) -> QuantizedBlocks:
        layout = self.layout
        if isinstance(rows, QuantizedBlocks) and rows.layout == layout:
            size = rows.codes.shape[1]
            return rows.map_arrays(lambda array: _pad_rows(array, array.shape[1] * pad_size(size) // size, array.dtype))
        assert self.quantizer is not None
        values = _convert_rows(rows, "float32")
        codes = np.empty(values.shape, np.uint8)
        scales = np.empty((len(values), values.shape[1] // layout.group_size), ml_dtypes.bfloat16)
        quantize = load_function(self.quantizer)
        quantize(values.ctypes.data, scales.size, layout.zero_point, codes.ctypes.data, scales.ctypes.data)
        return QuantizedBlocks(layout, codes, scales)


MatrixFormat = FloatFormat | IntegerFormat


def _pad_rows(rows: Array, row_size: int, dtype: str | np.dtype) -> Array:
    if rows.shape == (shape := (pad_size(len(rows)), row_size)):
        return np.ascontiguousarray(rows, dtype)
    padded = np.zeros(shape, dtype)
    padded[: len(rows), : rows.shape[1]] = rows
    return padded


def _convert_rows(rows: Weights, dtype: str) -> Array:
    values = rows.dequantize() if isinstance(rows, QuantizedBlocks) else rows
    return _pad_rows(values, pad_size(values.shape[1]), dtype)


def _pack_blocks(blocks: QuantizedBlocks, panels: Array) -> None:
    """Write the layout that `kernels.integer_matmul` and `kernels.codes` describe."""
    layout, packing, row_blocks, offset = blocks.layout, select_packing(blocks.layout), blocks.scales.shape[1], 0
    assert panels.flags.c_contiguous and panels.nbytes == blocks.scales.size * layout.block_bytes
    for field in (blocks.scales, blocks.minimums, blocks.group_scales, blocks.group_minimums):
        if field is not None:
            words = field.view(f"u{field.itemsize}").reshape(len(panels), PANEL_LANES, row_blocks, -1)
            words = words.transpose(0, 2, 3, 1)
            target = panels.reshape(len(panels), row_blocks, -1)[..., offset : offset + words[0, 0].nbytes]
            target.view(words.dtype).reshape(words.shape)[:] = words
            offset += words[0, 0].nbytes
    codes = blocks.codes - np.uint8(packing.code_offset) if packing.code_offset else blocks.codes
    sizes = len(panels), row_blocks, layout.block_size, layout.block_bytes, layout.code_bits, packing.factor_count
    load_function(interleave_codes)(codes.ctypes.data, *sizes, panels.ctypes.data + offset)


_INT8 = IntegerFormat(layouts.INT8, integer_matmul.multiply_int8, quantize_evenly)
_INT6 = IntegerFormat(layouts.INT6, integer_matmul.multiply_int6, quantize_evenly)
_INT4 = IntegerFormat(layouts.INT4, integer_matmul.multiply_int4, quantize_int4)
_FORMATS: tuple[MatrixFormat, ...] = (
    FloatFormat("float32", matmul.multiply_float32),
    FloatFormat("float16", matmul.multiply_float16),
    FloatFormat("bfloat16", matmul.multiply_bfloat16),
    _INT8,
    _INT6,
    _INT4,
    IntegerFormat(layouts.Q8_0, integer_matmul.multiply_q8_0),
    IntegerFormat(layouts.Q5_0, integer_matmul.multiply_q5_0),
    IntegerFormat(layouts.Q4_0, integer_matmul.multiply_q4_0),
    IntegerFormat(layouts.Q6_K, integer_matmul.multiply_q6_k),
    IntegerFormat(layouts.Q5_K, integer_matmul.multiply_q5_k),
    IntegerFormat(layouts.Q4_K, integer_matmul.multiply_q4_k),
)
MATRIX_FORMATS = {matrix_format.name: matrix_format for matrix_format in _FORMATS}


class WeightFormat(NamedTuple):
    """The formats to which a checkpoint's matrices are converted, unless their codes have as few bits already."""

    regular: IntegerFormat | None = None
    sensitive: IntegerFormat | None = None  # For `StoredMatrix.is_sensitive`.

    def select_format(self, stored: StoredMatrix, weights: Weights) -> MatrixFormat:
        """`weights` has any rows of the matrix."""
        target = self.sensitive if stored.is_sensitive else self.regular
        if not isinstance(weights, QuantizedBlocks):
            return target or MATRIX_FORMATS.get(weights.dtype.name, MATRIX_FORMATS["float32"])
        return (
            target
            if target and target.layout.code_bits < weights.layout.code_bits
            else MATRIX_FORMATS[weights.layout.name]
        )


CHECKPOINT_FORMAT = WeightFormat()
# The keys are the values of `model.weight_format`.
WEIGHT_FORMATS = {
    "checkpoint": CHECKPOINT_FORMAT,
    "int8": WeightFormat(_INT8, _INT8),
    "int4": WeightFormat(_INT4, _INT6),
}


def get_packing_key() -> str:
    """Return a name that is equal on two CPUs if this code packs the same bytes on both."""
    packings = (select_packing(layout) for layout in (layouts.INT8, layouts.INT4))
    return "-".join([str(PANEL_LANES), *(f"{packing.factor_count}.{packing.code_offset}" for packing in packings)])
