"""Builds a program of kernels over one stage's buffers."""

import math
import mmap
from collections.abc import Sequence
from typing import Any, NamedTuple

import numba
import numpy as np

from stagewire.model.cgroups import limit_core_count
from stagewire.model.llama.architecture import Architecture, Array
from stagewire.model.llama.kernels import attention, integer_matmul, rows
from stagewire.model.llama.kernels.amx import AMX_ROWS
from stagewire.model.llama.kernels.matmul import TILE_ROWS, Multiplication
from stagewire.model.llama.kernels.program import Program
from stagewire.model.llama.kernels.quantization import (
    MAX_TASKS,
    STRIP_COLUMNS,
    InputFormat,
    Quantization,
    QuantizedRows,
    quantize_strips,
)
from stagewire.model.llama.weight_formats import pad_size
from stagewire.model.llama.weights import PackedMatrix, WeightLoader

_MIN_THREAD_BYTES = 2**22  # Reading this many weights takes about ten times as long as waking a thread.
_ROW_ZERO = np.zeros(1, np.int64)
_NO_QUANTIZED_ROWS = QuantizedRows(0, 0, 0, 0, 0)


class Buffer(NamedTuple):
    """Rows that are padded with zeros."""

    values: Array
    quantized: dict[InputFormat | None, QuantizedRows]  # The same rows, as each integer matrix takes them.
    expansion: int  # The number of rows for each row of a batch.

    @property
    def stride(self) -> int:
        return int(self.values.shape[1])


class Network:
    """A program whose input is the first rows of `hidden`."""

    def __init__(
        self, architecture: Architecture, loader: WeightLoader, thread_count: int | None, max_rows: int
    ) -> None:
        self.architecture = architecture
        self.loader = loader
        self.max_rows = max_rows
        self.query_group_size = architecture.num_attention_heads // architecture.kv_head_count
        self.program = Program()
        self.active_bytes = 0  # Of the weights that one row reads.
        self._min_thread_count = thread_count or 1
        # numba's setting defaults to the number of cores in the affinity mask.
        self._max_thread_count: int = thread_count or limit_core_count(numba.config.NUMBA_NUM_THREADS)
        self._buffers: dict[tuple[str, int, int], Buffer] = {}
        self.hidden = self.get_buffer("hidden", architecture.hidden_size)
        self.normalized = self.get_buffer("normalized", architecture.hidden_size)
        scratch_sizes = (
            attention.compute_scratch_size(
                self.query_group_size, architecture.head_size, architecture.max_context_tokens
            ),
            integer_matmul.SCRATCH_SIZE,
        )
        self.scratch = _create_zeros(self._max_thread_count, max(scratch_sizes))

    def run_program(self, inputs: Array, segment_count: int = 0, kv_bytes: int = 0) -> Array:
        """Return the rows of `hidden` afterwards. `kv_bytes` is the total size of what each row attends to."""
        row_count, size = inputs.shape
        if size < self.hidden.stride:
            self.hidden.values[:row_count, size:] = 0  # An earlier batch may have left NaN.
        hidden = self.hidden.values[:row_count, :size]
        hidden[:] = inputs
        useful_count = (self.active_bytes * -(-row_count // TILE_ROWS) + kv_bytes) // _MIN_THREAD_BYTES
        self.program.run_steps(
            row_count, segment_count, min(max(useful_count, self._min_thread_count), self._max_thread_count)
        )
        return hidden

    def get_buffer(self, name: str, row_size: int, expansion: int = 1) -> Buffer:
        """All layers get the same buffer for the same arguments."""
        if (key := (name, row_size, expansion)) not in self._buffers:
            values = _create_zeros(self.max_rows * expansion + max(TILE_ROWS, AMX_ROWS), pad_size(row_size))
            self._buffers[key] = Buffer(values, {None: _NO_QUANTIZED_ROWS}, expansion)
        return self._buffers[key]

    def add_normalization(self, name: str) -> None:
        size, epsilon = self.architecture.hidden_size, self.architecture.rms_norm_eps
        weights = self.loader.load_vector(f"{name}.weight", size)
        arguments = rows.Normalization(
            self.hidden.values, self.normalized.values, pad_size(size), size, weights, epsilon
        )
        self.program.add_step(rows.normalize_row, arguments, tasks_per_row=1)

    def add_products(self, inputs: Buffer, *products: tuple[PackedMatrix, Buffer]) -> None:
        """Multiply `inputs` by each matrix, into its buffer. A product is added to `hidden`, and replaces others."""
        self.add_input_step(inputs, [matrix for matrix, _ in products])
        for index, (matrix, outputs) in enumerate(products):
            self.active_bytes += matrix.panels.nbytes
            arguments = self.create_multiplication(inputs, matrix, outputs)
            kernel, panels = matrix.matrix_format.kernel, matrix.panels
            self.program.add_step(kernel, arguments, fixed_tasks=len(panels), is_independent=index > 0)

    def add_input_step(
        self,
        inputs: Buffer,
        matrices: Sequence[PackedMatrix],
        outputs: Buffer | None = None,
        output_rows: Array | None = None,
    ) -> None:
        """Quantize `inputs` for the products with those `matrices` that need it.

        With `outputs`, each row becomes several rows of that buffer, whose indexes are in `output_rows`.
        """
        outputs = outputs or inputs
        input_formats = {input_format for matrix in matrices if (input_format := matrix.matrix_format.input_format)}
        for index, input_format in enumerate(input_formats):
            if input_format not in outputs.quantized:
                outputs.quantized[input_format] = _create_quantized_rows(outputs, input_format)
            quantization = Quantization(
                inputs=inputs.values,
                stride=inputs.stride,
                expansion=inputs.expansion,
                input_format=input_format,
                outputs=outputs.quantized[input_format],
                copy_count=outputs.expansion // inputs.expansion,
                output_rows=np.arange(len(inputs.values), dtype=np.int64) if output_rows is None else output_rows,
            )
            strip_count = -(-inputs.stride // STRIP_COLUMNS) * inputs.expansion
            self.program.add_step(
                quantize_strips, quantization, tasks_per_row=strip_count, max_tasks=MAX_TASKS, is_independent=index > 0
            )

    def create_multiplication(
        self, inputs: Buffer, matrix: PackedMatrix, outputs: Buffer, first_row: Array = _ROW_ZERO
    ) -> Multiplication:
        return Multiplication(
            weights=matrix.panels,
            panel_bytes=matrix.panels.shape[1],
            biases=matrix.biases,
            multiplier=matrix.multiplier,
            first_row=first_row,
            inputs=inputs.values,
            quantized_inputs=inputs.quantized[matrix.matrix_format.input_format],
            input_size=inputs.stride,
            outputs=outputs.values,
            output_size=outputs.stride,
            adds_to_outputs=outputs is self.hidden,
            scratch=self.scratch,
            scratch_size=self.scratch.shape[1],
        )


def _create_quantized_rows(inputs: Buffer, input_format: InputFormat) -> QuantizedRows:
    shape = inputs.stride // input_format.group_size, len(inputs.values)
    return QuantizedRows(
        integers=_create_zeros(*shape, input_format.group_size * input_format.integer_bytes, dtype=np.int8),
        scales=_create_zeros(*shape),
        initial_sums=_create_zeros(*shape, dtype=np.int32),
        negated_sums=_create_zeros(*shape),
        row_capacity=len(inputs.values),
    )


def _create_zeros(*shape: int, dtype: Any = np.float32) -> Array:
    """Return an aligned array, whose pages use memory only once they are written."""
    return np.ndarray(shape, dtype, mmap.mmap(-1, math.prod(shape) * np.dtype(dtype).itemsize, flags=mmap.MAP_PRIVATE))
