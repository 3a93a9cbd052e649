"""Packs a checkpoint's matrices into the panels that `kernels.matmul` reads."""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import numpy as np

from stagewire.model.block_pool import map_huge_pages
from stagewire.model.llama.architecture import Array
from stagewire.model.llama.kernels import matmul
from stagewire.model.llama.kernels.compiler import load_function
from stagewire.model.llama.kernels.intrinsics import DOT, HAS_FLOAT16
from stagewire.model.llama.kernels.matmul import PANEL_LANES
from stagewire.model.llama.kernels.quantization import GROUP_SIZE, MAX_INT8, MIN_MAGNITUDE, transform_groups

_SLAB_BYTES = 2**28  # Address space. Only the pages that are written use memory.
_READ_ELEMENTS = 2**22  # Bounds the memory that loading needs beside the packed weights.
_FLOAT_KERNELS = {"float32": matmul.multiply_float32, "bfloat16": matmul.multiply_bfloat16}
if HAS_FLOAT16:
    _FLOAT_KERNELS["float16"] = matmul.multiply_float16


class TensorSource(Protocol):
    def has_tensor(self, name: str) -> bool: ...

    def load_tensor(self, name: str, *shape: int, rows: slice = ...) -> Array: ...


class PackedMatrix(NamedTuple):
    kernel: Callable[[Any, Any], None]
    panels: Array  # One row for each panel.
    biases: Array


def pad_size(size: int) -> int:
    return -(-size // GROUP_SIZE) * GROUP_SIZE


class WeightLoader:
    """Places matrices one after another in huge pages, so a pass is one sequential read."""

    def __init__(self, tensors: TensorSource, is_quantized: bool) -> None:
        self.is_quantized = is_quantized
        self._tensors = tensors
        self._free_memory: Array = np.empty(0, np.uint8)

    def load_vector(self, name: str, size: int) -> Array:
        return self._tensors.load_tensor(name, size).astype(np.float32)

    def load_table(self, name: str, row_count: int, row_size: int) -> Array:
        """Return a matrix in the checkpoint's own type and layout."""
        dtype = self._tensors.load_tensor(name, row_count, row_size, rows=slice(0, 1)).dtype
        table = np.empty((row_count, row_size), dtype)
        for rows in _split_rows(row_count, row_size):
            table[rows] = self._tensors.load_tensor(name, row_count, row_size, rows=rows)
        return table

    def load_matrix(self, name: str, output_size: int, input_size: int, has_bias: bool = False) -> PackedMatrix:
        dtype = self._tensors.load_tensor(f"{name}.weight", output_size, input_size, rows=slice(0, 1)).dtype
        if dtype.name not in _FLOAT_KERNELS:
            dtype = np.dtype(np.float32)
        pack_panel = _pack_int8_panel if self.is_quantized else _pack_float_panel
        zeros = pack_panel(np.zeros((PANEL_LANES, pad_size(input_size)), dtype))
        panel_count = pad_size(output_size) // PANEL_LANES
        panels = self._allocate_bytes(panel_count * zeros.nbytes).view(zeros.dtype).reshape(panel_count, -1)
        for rows in _split_rows(output_size, input_size):
            weights = self._tensors.load_tensor(f"{name}.weight", output_size, input_size, rows=rows)
            padded = np.zeros((pad_size(len(weights)), pad_size(input_size)), dtype)
            padded[: len(weights), :input_size] = weights
            for index, panel in enumerate(padded.reshape(-1, PANEL_LANES, padded.shape[1]), rows.start // PANEL_LANES):
                panels[index] = pack_panel(panel)
        biases = np.zeros(pad_size(output_size), np.float32)
        if has_bias and self._tensors.has_tensor(f"{name}.bias"):  # The transformers library also assumes zeros.
            biases[:output_size] = self.load_vector(f"{name}.bias", output_size)
        return PackedMatrix(matmul.multiply_int8 if self.is_quantized else _FLOAT_KERNELS[dtype.name], panels, biases)

    def _allocate_bytes(self, byte_count: int) -> Array:
        if len(self._free_memory) < byte_count:
            slab_bytes = max(byte_count, _SLAB_BYTES)
            self._free_memory = np.ndarray(slab_bytes, np.uint8, *map_huge_pages(slab_bytes))
        allocation, self._free_memory = self._free_memory[:byte_count], self._free_memory[byte_count:]
        return allocation


def _split_rows(row_count: int, row_size: int) -> list[slice]:
    step = pad_size(max(1, _READ_ELEMENTS // row_size))
    return [slice(start, min(start + step, row_count)) for start in range(0, row_count, step)]


def _pack_float_panel(weights: Array) -> Array:
    return weights.view(f"u{weights.itemsize}").T.ravel()


def _pack_int8_panel(weights: Array) -> Array:
    groups = weights.astype(np.float32).reshape(PANEL_LANES, -1, GROUP_SIZE)
    load_function(transform_groups)(groups.ctypes.data, groups.size)
    largest = np.maximum(np.abs(groups).view(np.int32).max(axis=2).view(np.float32), MIN_MAGNITUDE)
    scale_bits = ((largest / np.float32(MAX_INT8)).view(np.uint32) + 0xFFFF) >> 16  # Rounded up to bfloat16.
    groups /= (scale_bits << 16).view(np.float32)[..., None]
    integers = np.rint(groups, out=groups).astype(np.int8).view(np.uint8) + np.uint8(DOT.weight_offset)
    parts = integers.view(f"u{DOT.factor_count}").transpose(1, 2, 0), scale_bits.astype(np.uint16).T
    return np.hstack([part.ravel().view(np.uint8).reshape(len(part), -1) for part in parts]).ravel()
