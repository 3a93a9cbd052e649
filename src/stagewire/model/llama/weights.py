"""Packs a checkpoint's matrices into the panels that `kernels.matmul` reads."""

import functools
from collections.abc import Callable
from typing import NamedTuple, Protocol

import numpy as np

from stagewire.model.llama.architecture import Array
from stagewire.model.llama.blocks import QuantizedBlocks
from stagewire.model.llama.checkpoint import convert_to_floats
from stagewire.model.llama.feed_forward import StoredMatrix
from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.packed_weights import PackedWeights
from stagewire.model.llama.weight_formats import MATRIX_FORMATS, MatrixFormat, WeightFormat, Weights, pad_size

_READ_ELEMENTS = 2**21  # For each thread. It bounds the memory that loading needs beside the packed weights.
_NO_ROWS = slice(0, 0)  # They have a tensor's type.


class TensorSource(Protocol):
    def has_tensor(self, name: str) -> bool: ...

    def load_tensor(self, name: str, *shape: int, slices: tuple[slice, ...] = ...) -> Weights:
        """Return the rows that `slices` selects in the leading dimensions. Any thread may call this."""


class PackedMatrix(NamedTuple):
    matrix_format: MatrixFormat
    panels: Array  # One row of bytes for each panel.
    biases: Array
    multiplier: float  # Of the product plus the biases.


class WeightLoader:
    """Tables and panels have their values only after `finish_loading`. Restored `weights` need no `tensors`."""

    def __init__(
        self, tensors: TensorSource | None, weight_format: WeightFormat, weights: PackedWeights | None = None
    ) -> None:
        self.weights = weights or PackedWeights()
        self._weight_format = weight_format
        self._tensors = tensors

    def has_tensor(self, name: str) -> bool:
        return self._get_text(f"has {name}", lambda: str(self._get_tensors().has_tensor(name))) == "True"

    def has_matrix(self, stored: StoredMatrix) -> bool:
        return self.has_tensor(stored.tensor_name)

    def load_vector(self, name: str, size: int) -> Array:
        def read_bytes() -> bytes:
            return convert_to_floats(self._get_tensors().load_tensor(name, size)).astype(np.float32).tobytes()

        return np.frombuffer(self.weights.get_value(name, read_bytes), np.float32).copy()

    def load_table(self, name: str, row_count: int, row_size: int) -> Array:
        """Return a matrix in the checkpoint's own layout and type, or in float16 if it is quantized."""
        stored = StoredMatrix(name, (row_count, row_size), row_count)

        def select_type() -> str:
            rows = self._load_rows(stored, _NO_ROWS)
            return "float16" if isinstance(rows, QuantizedBlocks) else rows.dtype.name

        def copy_rows(rows: slice) -> None:
            table[rows] = convert_to_floats(self._load_rows(stored, rows))

        dtype = np.dtype(self._get_text(f"type {name}", select_type))
        table = self.weights.allocate_bytes(row_count * row_size * dtype.itemsize).view(dtype).reshape(row_count, -1)
        for rows in _split_rows(row_count, row_size):
            self.weights.add_job(table[rows].nbytes, functools.partial(copy_rows, rows))
        return table

    def load_matrix(
        self, stored: StoredMatrix, multiplier: float = 1.0, weight_format: WeightFormat | None = None
    ) -> PackedMatrix:
        """`weight_format` replaces the loader's own for this matrix."""

        def select_format() -> str:
            return (weight_format or self._weight_format).select_format(stored, self._load_rows(stored, _NO_ROWS)).name

        def pack_rows(rows: slice, target: Array) -> None:
            matrix_format.pack_panels(self._load_rows(stored, rows), target)

        value_name = f"format {stored.tensor_name} {stored.stack_index} {stored.first_row}"
        matrix_format = MATRIX_FORMATS[self._get_text(value_name, select_format)]
        output_size, input_size = stored.row_count, stored.tensor_shape[-1]
        panel_count, panel_bytes = pad_size(output_size) // PANEL_LANES, matrix_format.compute_panel_bytes(input_size)
        panels = self.weights.allocate_bytes(panel_count * panel_bytes).reshape(panel_count, -1)
        for rows in _split_rows(output_size, input_size):
            target = panels[rows.start // PANEL_LANES : pad_size(rows.stop) // PANEL_LANES]
            self.weights.add_job(target.nbytes, functools.partial(pack_rows, rows, target))
        biases = np.zeros(pad_size(output_size), np.float32)
        if stored.bias_name and self.has_tensor(stored.bias_name):  # The transformers library assumes zeros.
            biases[:output_size] = self.load_vector(stored.bias_name, output_size)
        return PackedMatrix(matrix_format, panels, biases, float(multiplier))

    def finish_loading(self) -> None:
        """Read and pack all matrices, on all cores."""
        self.weights.run_jobs()
        self._tensors = None

    def _get_text(self, name: str, read_text: Callable[[], str]) -> str:
        return self.weights.get_value(name, lambda: read_text().encode()).decode()

    def _get_tensors(self) -> TensorSource:
        assert self._tensors is not None
        return self._tensors

    def _load_rows(self, stored: StoredMatrix, rows: slice) -> Weights:
        stack_slices = (slice(index, index + 1) for index in stored.stack_index)
        slices = *stack_slices, slice(stored.first_row + rows.start, stored.first_row + rows.stop)
        weights = self._get_tensors().load_tensor(stored.tensor_name, *stored.tensor_shape, slices=slices)
        return weights if isinstance(weights, QuantizedBlocks) else weights.reshape(-1, stored.tensor_shape[-1])


def _split_rows(row_count: int, row_size: int) -> list[slice]:
    step = pad_size(max(1, _READ_ELEMENTS // row_size))
    return [slice(start, min(start + step, row_count)) for start in range(0, row_count, step)]
