"""Packs a checkpoint's matrices into the panels that `kernels.matmul` reads."""

from typing import NamedTuple, Protocol

import numpy as np

from stagewire.model.block_pool import map_huge_pages
from stagewire.model.llama.architecture import Array
from stagewire.model.llama.feed_forward import StoredMatrix
from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.weight_formats import MatrixFormat, WeightFormat, pad_size

_SLAB_BYTES = 2**28  # Address space. Only the pages that are written use memory.
_READ_ELEMENTS = 2**22  # Bounds the memory that loading needs beside the packed weights.


class TensorSource(Protocol):
    def has_tensor(self, name: str) -> bool: ...

    def load_tensor(self, name: str, *shape: int, slices: tuple[slice, ...] = ...) -> Array:
        """Return the part that `slices` selects in the leading dimensions."""


class PackedMatrix(NamedTuple):
    matrix_format: MatrixFormat
    panels: Array  # One row of bytes for each panel.
    biases: Array
    multiplier: float  # Of the product plus the biases.


class WeightLoader:
    """Places matrices one after another in huge pages, so a pass is one sequential read."""

    def __init__(self, tensors: TensorSource, weight_format: WeightFormat) -> None:
        self._weight_format = weight_format
        self._tensors = tensors
        self._free_memory: Array = np.empty(0, np.uint8)

    def load_vector(self, name: str, size: int) -> Array:
        return self._tensors.load_tensor(name, size).astype(np.float32)

    def load_table(self, name: str, row_count: int, row_size: int) -> Array:
        """Return a matrix in the checkpoint's own type and layout."""
        dtype = self._tensors.load_tensor(name, row_count, row_size, slices=(slice(0, 1),)).dtype
        table = np.empty((row_count, row_size), dtype)
        for rows in _split_rows(row_count, row_size):
            table[rows] = self._tensors.load_tensor(name, row_count, row_size, slices=(rows,))
        return table

    def has_matrix(self, stored: StoredMatrix) -> bool:
        return self._tensors.has_tensor(stored.tensor_name)

    def load_matrix(
        self, stored: StoredMatrix, multiplier: float = 1.0, weight_format: WeightFormat | None = None
    ) -> PackedMatrix:
        """`weight_format` replaces the loader's own for this matrix."""
        matrix_format = (weight_format or self._weight_format).select_format(
            stored, self._load_rows(stored, slice(0, 1))
        )
        output_size, input_size = stored.row_count, stored.tensor_shape[-1]
        panel_count, panel_bytes = pad_size(output_size) // PANEL_LANES, matrix_format.compute_panel_bytes(input_size)
        panels = self._allocate_bytes(panel_count * panel_bytes).reshape(panel_count, -1)
        for rows in _split_rows(output_size, input_size):
            indexes = slice(rows.start // PANEL_LANES, pad_size(rows.stop) // PANEL_LANES)
            matrix_format.pack_panels(self._load_rows(stored, rows), panels[indexes])
        biases = np.zeros(pad_size(output_size), np.float32)
        if stored.bias_name and self._tensors.has_tensor(stored.bias_name):  # The transformers library assumes zeros.
            biases[:output_size] = self.load_vector(stored.bias_name, output_size)
        return PackedMatrix(matrix_format, panels, biases, float(multiplier))

    def _load_rows(self, stored: StoredMatrix, rows: slice) -> Array:
        stack_slices = (slice(index, index + 1) for index in stored.stack_index)
        slices = *stack_slices, slice(stored.first_row + rows.start, stored.first_row + rows.stop)
        weights = self._tensors.load_tensor(stored.tensor_name, *stored.tensor_shape, slices=slices)
        return weights.reshape(-1, stored.tensor_shape[-1])

    def _allocate_bytes(self, byte_count: int) -> Array:
        if len(self._free_memory) < byte_count:
            slab_bytes = max(byte_count, _SLAB_BYTES)
            self._free_memory = np.ndarray(slab_bytes, np.uint8, *map_huge_pages(slab_bytes))
        allocation, self._free_memory = self._free_memory[:byte_count], self._free_memory[byte_count:]
        return allocation


def _split_rows(row_count: int, row_size: int) -> list[slice]:
    step = pad_size(max(1, _READ_ELEMENTS // row_size))
    return [slice(start, min(start + step, row_count)) for start in range(0, row_count, step)]
