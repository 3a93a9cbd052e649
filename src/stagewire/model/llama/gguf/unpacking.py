"""Splits the blocks of a GGUF tensor into codes and scales, which the kernels multiply without further rounding."""

from collections.abc import Callable

import ml_dtypes
import numpy as np
from gguf import quants
from gguf.constants import GGML_QUANT_SIZES, GGMLQuantizationType

from stagewire.model.llama.architecture import Array
from stagewire.model.llama.blocks import QuantizedBlocks
from stagewire.model.llama.checkpoint import FLOAT_TYPES
from stagewire.model.llama.kernels.compiler import load_function
from stagewire.model.llama.kernels.layouts import BLOCK_LAYOUTS
from stagewire.model.llama.kernels.packing import add_code_bits

_Fields = dict[str, Array]  # Of `QuantizedBlocks`, with one row for each block.


def is_supported(type_name: str) -> bool:
    """The gguf library has a class for each type that it can dequantize."""
    return type_name in FLOAT_TYPES or hasattr(quants, type_name)


def unpack_rows(data: Array, type_name: str) -> Array | QuantizedBlocks:
    """`data` has the bytes of each row. A type without kernels becomes bfloat16, which is more precise than any."""
    if type_name in FLOAT_TYPES:
        return data.view(FLOAT_TYPES[type_name])
    if type_name not in BLOCK_LAYOUTS:
        weights: Array = quants.dequantize(data, GGMLQuantizationType[type_name]).astype(ml_dtypes.bfloat16)
        return weights
    fields = _UNPACKERS[type_name](
        np.ascontiguousarray(data).reshape(-1, GGML_QUANT_SIZES[GGMLQuantizationType[type_name]][1])
    )
    return QuantizedBlocks(
        BLOCK_LAYOUTS[type_name], **{key: item.reshape(len(data), -1) for key, item in fields.items()}
    )


def _read_float16(blocks: Array, offset: int) -> Array:
    return np.ascontiguousarray(blocks.view("<f2")[:, offset // 2])


def _add_bits(codes: Array, blocks: Array, offset: int, bit_count: int, run_bytes: int, shift: int = 0) -> Array:
    """Add the bits that start at byte `offset` of each block to `codes`, and return that."""
    sizes = *blocks.shape, codes.shape[1], run_bytes, bit_count, shift
    load_function(add_code_bits)(blocks.ctypes.data + offset, *sizes, codes.ctypes.data)
    return codes


def _read_nibbles(blocks: Array, block_size: int, offset: int, run_bytes: int) -> Array:
    return _add_bits(np.zeros((len(blocks), block_size), np.uint8), blocks, offset, 4, run_bytes)


def _unpack_q8_0(blocks: Array) -> _Fields:
    return {"codes": np.ascontiguousarray(blocks[:, 2:]) ^ 0x80, "scales": _read_float16(blocks, 0)}


def _unpack_q4_0(blocks: Array) -> _Fields:
    return {"codes": _read_nibbles(blocks, 32, 2, 16), "scales": _read_float16(blocks, 0)}


def _unpack_q5_0(blocks: Array) -> _Fields:
    high_bits = np.unpackbits(blocks[:, 2:6], bitorder="little").reshape(len(blocks), -1)
    return {"codes": _add_bits(high_bits * np.uint8(16), blocks, 6, 4, 16), "scales": _read_float16(blocks, 0)}


def _unpack_q4_k(blocks: Array) -> _Fields:
    # Three words hold 6 bits for the scale and the minimum of each of 8 groups.
    scales, minimums, rest = np.ascontiguousarray(blocks.view("<u4")[:, 1:4].T)

    def join_words(low: Array, nibbles: Array) -> Array:
        return np.stack([low & 0x3F3F3F3F, nibbles & 0x0F0F0F0F | low >> 2 & 0x30303030], axis=1).view(np.int8)

    return {
        "codes": _read_nibbles(blocks, 256, blocks.shape[1] - 128, 32),
        "scales": _read_float16(blocks, 0),
        "minimums": _read_float16(blocks, 2),
        "group_scales": join_words(scales, rest),
        "group_minimums": join_words(minimums, rest >> 4),
    }


def _unpack_q5_k(blocks: Array) -> _Fields:
    fields = _unpack_q4_k(blocks)
    _add_bits(fields["codes"], blocks, 16, 1, 32, shift=4)
    return fields


def _unpack_q6_k(blocks: Array) -> _Fields:
    return {
        "codes": _add_bits(_read_nibbles(blocks, 256, 0, 64), blocks, 128, 2, 32, shift=4),
        "scales": _read_float16(blocks, 208),
        "group_scales": np.ascontiguousarray(blocks[:, 192:208]).view(np.int8),
    }


_UNPACKERS: dict[str, Callable[[Array], _Fields]] = {
    "Q8_0": _unpack_q8_0,
    "Q5_0": _unpack_q5_0,
    "Q4_0": _unpack_q4_0,
    "Q4_K": _unpack_q4_k,
    "Q5_K": _unpack_q5_k,
    "Q6_K": _unpack_q6_k,
}
