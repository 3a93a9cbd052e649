"""The decoder's layers and its output head, as programs of kernels over one stage's buffers."""

import math
import mmap
from collections.abc import Sequence
from typing import Any

import numba
import numpy as np

from stagewire.model.cgroups import limit_core_count
from stagewire.model.llama.architecture import Architecture, Array
from stagewire.model.llama.kernels import attention, rows
from stagewire.model.llama.kernels.matmul import TILE_ROWS, Multiplication
from stagewire.model.llama.kernels.program import Program
from stagewire.model.llama.kernels.quantization import GROUP_SIZE, Quantization, QuantizedRows, quantize_row
from stagewire.model.llama.weights import PackedMatrix, WeightLoader, pad_size

MAX_BATCH_ROWS = 20 * TILE_ROWS  # Bounds the buffers. Reading the weights is a small share of such a batch's time.
MAX_LOGIT_ROWS = 3 * TILE_ROWS
_MIN_THREAD_BYTES = 2**22  # Reading this many weights takes about ten times as long as waking a thread.


class _Network:
    """A program whose input is the first rows of `hidden`. Each buffer's rows are padded with zeros."""

    def __init__(
        self, architecture: Architecture, loader: WeightLoader, thread_count: int | None, max_rows: int
    ) -> None:
        self._program = Program()
        self._weight_bytes = 0
        self._min_thread_count = thread_count or 1
        # numba's setting defaults to the number of cores in the affinity mask.
        self._max_thread_count: int = thread_count or limit_core_count(numba.config.NUMBA_NUM_THREADS)
        self._architecture = architecture
        self._loader = loader
        self._max_rows = max_rows
        self._hidden = self._create_buffer(architecture.hidden_size)
        self._normalized = self._create_buffer(architecture.hidden_size)
        widest_size = pad_size(architecture.widest_input_size)
        self._quantized = QuantizedRows(
            integers=self._create_buffer(widest_size, np.int16),
            scales=self._create_buffer(widest_size // GROUP_SIZE),
            initial_sums=self._create_buffer(widest_size // GROUP_SIZE, np.int32),
        )
        self._scratch = _create_zeros(
            self._max_thread_count, attention.compute_scratch_size(architecture.max_context_tokens)
        )

    def _run_program(self, inputs: Array, segment_count: int = 0) -> Array:
        """Return the rows of `hidden` afterwards."""
        row_count, size = inputs.shape
        if size < self._hidden.shape[1]:
            self._hidden[:row_count, size:] = 0  # An earlier batch may have left NaN.
        hidden = self._hidden[:row_count, :size]
        hidden[:] = inputs
        useful_count = self._weight_bytes * -(-row_count // TILE_ROWS) // _MIN_THREAD_BYTES
        self._program.run_steps(
            row_count, segment_count, min(max(useful_count, self._min_thread_count), self._max_thread_count)
        )
        return hidden

    def _create_buffer(self, row_size: int, dtype: Any = np.float32) -> Array:
        return _create_zeros(self._max_rows + TILE_ROWS, pad_size(row_size), dtype=dtype)

    def _add_normalization(self, name: str) -> None:
        size, epsilon = self._architecture.hidden_size, self._architecture.rms_norm_eps
        weights = self._loader.load_vector(f"{name}.weight", size)
        arguments = rows.Normalization(self._hidden, self._normalized, pad_size(size), size, weights, epsilon)
        self._program.add_step(rows.normalize_row, arguments, tasks_per_row=1)

    def _add_products(self, inputs: Array, *products: tuple[PackedMatrix, Array]) -> None:
        """Multiply `inputs` by each matrix, into its buffer. A product is added to `hidden`, and replaces others."""
        input_size = inputs.shape[1]
        if self._loader.is_quantized:
            quantization = Quantization(inputs, self._quantized, input_size)
            self._program.add_step(quantize_row, quantization, tasks_per_row=1)
        for index, ((kernel, panels, biases), outputs) in enumerate(products):
            arguments = Multiplication(
                weights=panels,
                panel_size=panels.shape[1],
                biases=biases,
                inputs=inputs,
                quantized_inputs=self._quantized,
                input_size=input_size,
                outputs=outputs,
                output_size=outputs.shape[1],
                adds_to_outputs=outputs is self._hidden,
                scratch=self._scratch,
                scratch_size=self._scratch.shape[1],
            )
            self._weight_bytes += panels.nbytes
            self._program.add_step(kernel, arguments, fixed_tasks=len(panels), is_independent=index > 0)


class Decoder(_Network):
    def __init__(
        self, architecture: Architecture, loader: WeightLoader, thread_count: int | None, layers: range
    ) -> None:
        super().__init__(architecture, loader, thread_count, MAX_BATCH_ROWS)
        self._segments = np.zeros((MAX_BATCH_ROWS, len(attention.Segment._fields)), np.int64)
        self._positions = np.zeros(MAX_BATCH_ROWS, np.int64)
        self._queries, self._rotated_queries, self._attended = map(self._create_buffer, [architecture.query_size] * 3)
        self._keys, self._values = map(self._create_buffer, [architecture.kv_size] * 2)
        self._gates, self._intermediate = map(self._create_buffer, [architecture.intermediate_size] * 2)
        self._rotations = self._create_buffer(architecture.head_size)
        frequencies = architecture.compute_rope_frequencies()
        rotations = rows.Rotations(self._positions, frequencies, len(frequencies), self._rotations)
        self._program.add_step(rows.compute_rotations, rotations, tasks_per_row=1)
        for index, layer in enumerate(layers):
            self._add_normalization(f"model.layers.{layer}.input_layernorm")
            self._add_attention(f"model.layers.{layer}.self_attn", index)
            self._add_normalization(f"model.layers.{layer}.post_attention_layernorm")
            self._add_mlp(f"model.layers.{layer}.mlp")

    def transform_rows(self, hidden: Array, segments: Sequence[tuple[int, ...]], positions: Sequence[int]) -> None:
        """Transform `hidden` in place. `segments` has the fields of each `attention.Segment`."""
        self._segments[: len(segments)], self._positions[: len(positions)] = segments, positions
        hidden[:] = self._run_program(hidden, len(segments))

    def _add_attention(self, name: str, layer_index: int) -> None:
        architecture, load_matrix = self._architecture, self._loader.load_matrix
        hidden_size, head_size, has_bias = architecture.hidden_size, architecture.head_size, architecture.has_qkv_bias
        self._add_products(
            self._normalized,
            (load_matrix(f"{name}.q_proj", architecture.query_size, hidden_size, has_bias), self._queries),
            (load_matrix(f"{name}.k_proj", architecture.kv_size, hidden_size, has_bias), self._keys),
            (load_matrix(f"{name}.v_proj", architecture.kv_size, hidden_size, has_bias), self._values),
        )
        heads = attention.Heads(
            segments=self._segments,
            layer_index=layer_index,
            kv_head_count=architecture.kv_head_count,
            group_size=architecture.num_attention_heads // architecture.kv_head_count,
            size=head_size,
            queries=self._rotated_queries,
            max_rows=MAX_BATCH_ROWS,
        )
        norm_names = ["q_norm", "k_norm"] if architecture.model_type == "qwen3" else []
        projections = attention.Projections(
            heads=heads,
            queries=self._queries,
            query_stride=self._queries.shape[1],
            keys=self._keys,
            values=self._values,
            kv_stride=self._keys.shape[1],
            rotations=self._rotations,
            is_normalized=bool(norm_names),
            norm_weights=np.array(
                [self._loader.load_vector(f"{name}.{norm}.weight", head_size) for norm in norm_names]
            ),
            epsilon=architecture.rms_norm_eps,
        )
        self._program.add_step(attention.store_projections, projections, tasks_per_segment=heads.kv_head_count)
        arguments = attention.Attention(
            heads, self._attended, self._attended.shape[1], self._scratch, self._scratch.shape[1]
        )
        self._program.add_step(attention.attend_segment, arguments, tasks_per_segment=heads.kv_head_count)
        output = load_matrix(f"{name}.o_proj", hidden_size, architecture.query_size, architecture.has_output_bias)
        self._add_products(self._attended, (output, self._hidden))

    def _add_mlp(self, name: str) -> None:
        load_matrix, has_bias = self._loader.load_matrix, self._architecture.has_mlp_bias
        hidden_size, intermediate_size = self._architecture.hidden_size, self._architecture.intermediate_size
        self._add_products(
            self._normalized,
            (load_matrix(f"{name}.gate_proj", intermediate_size, hidden_size, has_bias), self._gates),
            (load_matrix(f"{name}.up_proj", intermediate_size, hidden_size, has_bias), self._intermediate),
        )
        gating = rows.Gating(self._gates, self._intermediate, self._gates.shape[1])
        self._program.add_step(rows.gate_row, gating, tasks_per_row=1)
        down = load_matrix(f"{name}.down_proj", hidden_size, intermediate_size, has_bias)
        self._add_products(self._intermediate, (down, self._hidden))


class OutputHead(_Network):
    def __init__(
        self, architecture: Architecture, loader: WeightLoader, thread_count: int | None, matrix_name: str
    ) -> None:
        super().__init__(architecture, loader, thread_count, MAX_LOGIT_ROWS)
        self._logits = self._create_buffer(architecture.vocab_size)
        self._add_normalization("model.norm")
        matrix = loader.load_matrix(matrix_name, architecture.vocab_size, architecture.hidden_size)
        self._add_products(self._normalized, (matrix, self._logits))

    def compute_logits(self, hidden: Array) -> Array:
        """Return a view, which the next call overwrites."""
        self._run_program(hidden)
        return self._logits[: len(hidden), : self._architecture.vocab_size]


def _create_zeros(*shape: int, dtype: Any = np.float32) -> Array:
    """Return an aligned array, whose pages use memory only once they are written."""
    return np.ndarray(shape, dtype, mmap.mmap(-1, math.prod(shape) * np.dtype(dtype).itemsize, flags=mmap.MAP_PRIVATE))
