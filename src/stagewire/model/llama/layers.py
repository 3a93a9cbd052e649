"""The decoder's layers and its output head, as programs of kernels over one stage's buffers."""

import math
from collections.abc import Sequence

import numpy as np

from stagewire.model.llama.architecture import Architecture, Array
from stagewire.model.llama.feed_forward import StoredMatrix
from stagewire.model.llama.feed_forward_steps import add_feed_forward
from stagewire.model.llama.kernels import attention, projections, rows
from stagewire.model.llama.kernels.amx import AMX_ROWS
from stagewire.model.llama.kv_cache import KvLayout
from stagewire.model.llama.network import Network
from stagewire.model.llama.weights import WeightLoader

MAX_BATCH_ROWS = 8 * AMX_ROWS  # Their inputs fit the second-level cache, and reading the weights is a small share.
MAX_EXPERT_BATCH_ROWS = 2 * MAX_BATCH_ROWS  # Each expert gets only a part of them.
MAX_LOGIT_ROWS = 2 * AMX_ROWS


class Decoder(Network):
    def __init__(
        self, architecture: Architecture, loader: WeightLoader, thread_count: int | None, layers: range
    ) -> None:
        max_rows = MAX_EXPERT_BATCH_ROWS if architecture.list_mixtures() else MAX_BATCH_ROWS
        super().__init__(architecture, loader, thread_count, max_rows)
        self.segment_rows = attention.compute_segment_rows(self.query_group_size)
        self._segments = np.zeros((max_rows, len(projections.Segment._fields)), np.int64)
        self._position_bytes = KvLayout(architecture, len(layers)).row_bytes
        self._positions = np.zeros(max_rows, np.int64)
        self._rotations = self.get_buffer("rotations", architecture.rotary_size).values
        frequencies = architecture.rope.compute_frequencies(architecture.rotary_size)
        amplitude = float(architecture.rope.compute_amplitude())
        rotations = rows.Rotations(self._positions, frequencies, len(frequencies), amplitude, self._rotations)
        self.program.add_step(rows.compute_rotations, rotations, tasks_per_row=1)
        for index, layer in enumerate(layers):
            self.add_normalization(f"model.layers.{layer}.input_layernorm")
            self._add_attention(f"model.layers.{layer}.self_attn", index)
            self.add_normalization(f"model.layers.{layer}.post_attention_layernorm")
            # The first and the last eighth of the layers write and remove the largest activations.
            is_outer = 8 * min(layer, architecture.num_hidden_layers - 1 - layer) < architecture.num_hidden_layers
            add_feed_forward(self, architecture.build_feed_forward(layer), is_outer)

    def transform_rows(self, hidden: Array, segments: Sequence[tuple[int, ...]], positions: Sequence[int]) -> None:
        """Transform `hidden` in place. `segments` has the fields of each `projections.Segment`."""
        self._segments[: len(segments)], self._positions[: len(positions)] = segments, positions
        hidden[:] = self.run_program(hidden, len(segments), sum(positions) * self._position_bytes)

    def _add_attention(self, name: str, layer_index: int) -> None:
        architecture, options, multipliers = (
            self.architecture,
            self.architecture.attention,
            self.architecture.multipliers,
        )
        hidden_size, head_size, query_size = architecture.hidden_size, architecture.head_size, architecture.query_size
        sizes = {"q_proj": query_size, "k_proj": architecture.kv_size, "v_proj": architecture.kv_size}
        # The keys' matrix is small if several query heads share them.
        products, sensitive_names = [], ("v_proj", "k_proj") if self.query_group_size > 1 else ("v_proj",)
        for module_name, size in sizes.items():
            stored = StoredMatrix.from_module(f"{name}.{module_name}", size, hidden_size, options.has_qkv_bias)
            stored = stored._replace(is_sensitive=module_name in sensitive_names)
            products.append((self.loader.load_matrix(stored), self.get_buffer(module_name, size)))
        self.add_products(self.normalized, *products)
        queries, keys, values = (outputs for _, outputs in products)
        heads = projections.Heads(
            segments=self._segments,
            layer_index=layer_index,
            kv_head_count=architecture.kv_head_count,
            group_size=self.query_group_size,
            size=head_size,
            score_multiplier=1 / math.sqrt(head_size)
            if multipliers.attention is None
            else float(multipliers.attention),
            queries=self.get_buffer("rotated_queries", query_size).values,
            max_rows=self.max_rows,
        )
        norm_names = ["q_norm", "k_norm"] if options.has_qk_norm else []
        arguments = projections.Projections(
            heads=heads,
            queries=queries.values,
            query_stride=queries.stride,
            keys=keys.values,
            values=values.values,
            kv_stride=keys.stride,
            rotations=self._rotations,
            rotary_size=architecture.rotary_size,
            is_normalized=options.has_qk_norm,
            norm_weights=np.array([self.loader.load_vector(f"{name}.{norm}.weight", head_size) for norm in norm_names]),
            epsilon=architecture.rms_norm_eps,
        )
        self.program.add_step(projections.store_projections, arguments, tasks_per_segment=heads.kv_head_count)
        attended = self.get_buffer("attended", query_size)
        step = attention.Attention(heads, attended.values, attended.stride, self.scratch, self.scratch.shape[1])
        self.program.add_step(attention.attend_segment, step, tasks_per_segment=heads.kv_head_count)
        output = StoredMatrix.from_module(f"{name}.o_proj", hidden_size, query_size, options.has_output_bias)
        self.add_products(attended, (self.loader.load_matrix(output, multipliers.residual), self.hidden))


class OutputHead(Network):
    def __init__(
        self, architecture: Architecture, loader: WeightLoader, thread_count: int | None, matrix_name: str
    ) -> None:
        super().__init__(architecture, loader, thread_count, MAX_LOGIT_ROWS)
        self._logits = self.get_buffer("logits", architecture.vocab_size)
        self.add_normalization("model.norm")
        stored = StoredMatrix.from_module(matrix_name, architecture.vocab_size, architecture.hidden_size)
        stored = stored._replace(is_sensitive=True)
        self.add_products(self.normalized, (loader.load_matrix(stored, architecture.multipliers.logits), self._logits))

    def compute_logits(self, hidden: Array) -> Array:
        """Return a view, which the next call overwrites."""
        self.run_program(hidden)
        return self._logits.values[: len(hidden), : self.architecture.vocab_size]
