"""The decoder layer, in reproducible arithmetic."""

import math
from collections.abc import Sequence
from typing import Protocol

import numpy as np

from stagewire.model.llama.architecture import Architecture
from stagewire.model.llama.arithmetic import (
    Array,
    WeightMatrix,
    compute_exp,
    multiply_rows,
    round_rows,
    split_rows,
    sum_rows,
)

Rotation = tuple[Array, Array]  # The cosines and sines of the rotary embedding, by position.


class TensorSource(Protocol):
    def has_tensor(self, name: str) -> bool: ...

    def load_tensor(self, name: str, *shape: int) -> Array: ...


def load_linear(tensors: TensorSource, name: str, output_size: int, input_size: int) -> WeightMatrix:
    bias = tensors.load_tensor(f"{name}.bias", output_size) if tensors.has_tensor(f"{name}.bias") else None
    return WeightMatrix(tensors.load_tensor(f"{name}.weight", output_size, input_size), bias)


class RmsNorm:
    def __init__(self, tensors: TensorSource, name: str, size: int, epsilon: float) -> None:
        self._weights = tensors.load_tensor(f"{name}.weight", size).astype(np.float64)
        self._epsilon = epsilon

    def normalize_rows(self, values: Array) -> Array:
        mean_squares = sum_rows(values * values) / len(self._weights)
        normalized: Array = values / np.sqrt(mean_squares + self._epsilon) * self._weights
        return normalized


class Attention:
    def __init__(self, architecture: Architecture, tensors: TensorSource, name: str) -> None:
        hidden_size, head_size = architecture.hidden_size, architecture.head_size
        query_size, kv_size = architecture.num_attention_heads * head_size, architecture.kv_head_count * head_size
        self._head_size = head_size
        self._query = load_linear(tensors, f"{name}.q_proj", query_size, hidden_size)
        self._key = load_linear(tensors, f"{name}.k_proj", kv_size, hidden_size)
        self._value = load_linear(tensors, f"{name}.v_proj", kv_size, hidden_size)
        self._output = load_linear(tensors, f"{name}.o_proj", hidden_size, query_size)
        self._query_norm = self._key_norm = None
        if architecture.model_type == "qwen3":
            self._query_norm = RmsNorm(tensors, f"{name}.q_norm", head_size, architecture.rms_norm_eps)
            self._key_norm = RmsNorm(tensors, f"{name}.k_norm", head_size, architecture.rms_norm_eps)

    def forward(self, hidden: Array, rotation: Rotation, kv_rows: Sequence[Array], new_kv_rows: Array) -> Array:
        shape = (len(hidden), -1, self._head_size)  # Position, head, dimension.
        queries = _rotate_heads(self._query.multiply_vectors(hidden).reshape(shape), self._query_norm, rotation)
        keys = _rotate_heads(self._key.multiply_vectors(hidden).reshape(shape), self._key_norm, rotation)
        values = self._value.multiply_vectors(hidden).reshape(shape)
        new_kv_rows[:] = np.concatenate([round_rows(keys), *split_rows(values)], axis=-1)
        context = np.concatenate([*kv_rows, new_kv_rows], dtype=np.float64)
        return self._output.multiply_vectors(self._attend_to_context(queries, context))

    def _attend_to_context(self, queries: Array, context: Array) -> Array:
        """Return causal attention for `queries`, which belong to the last positions of `context`."""
        size, query_count = self._head_size, len(queries)
        position_count, kv_head_count, _ = context.shape
        context = context.swapaxes(0, 1)[:, None]  # KV head, query head of its group, position, dimension.
        keys, values, value_units = context[..., :size], context[..., size:-1], context[..., -1:]
        queries = queries.reshape(query_count, kv_head_count, -1, size).transpose(1, 2, 0, 3)
        is_visible = np.tri(query_count, position_count, position_count - query_count, dtype=bool)
        scores = np.where(is_visible, multiply_rows(queries / math.sqrt(size), keys), -np.inf)
        weights = compute_exp(scores - scores.max(axis=-1, keepdims=True)) * is_visible
        # Each position's value has its own unit. Moving it into the weights gives all terms of a sum the same unit.
        outputs = multiply_rows(weights * value_units.swapaxes(-1, -2), values.swapaxes(-1, -2))
        outputs /= sum_rows(weights)
        return outputs.transpose(2, 0, 1, 3).reshape(query_count, -1)


class DecoderLayer:
    def __init__(self, architecture: Architecture, tensors: TensorSource, layer_index: int) -> None:
        name, epsilon = f"model.layers.{layer_index}", architecture.rms_norm_eps
        hidden_size, intermediate_size = architecture.hidden_size, architecture.intermediate_size
        self._attention_norm = RmsNorm(tensors, f"{name}.input_layernorm", hidden_size, epsilon)
        self._attention = Attention(architecture, tensors, f"{name}.self_attn")
        self._mlp_norm = RmsNorm(tensors, f"{name}.post_attention_layernorm", hidden_size, epsilon)
        self._gate = load_linear(tensors, f"{name}.mlp.gate_proj", intermediate_size, hidden_size)
        self._up = load_linear(tensors, f"{name}.mlp.up_proj", intermediate_size, hidden_size)
        self._down = load_linear(tensors, f"{name}.mlp.down_proj", hidden_size, intermediate_size)

    def forward(self, hidden: Array, rotation: Rotation, kv_rows: Sequence[Array], new_kv_rows: Array) -> Array:
        """Transform the positions after those in `kv_rows`, and write their state to `new_kv_rows`."""
        hidden = hidden + self._attention.forward(
            self._attention_norm.normalize_rows(hidden), rotation, kv_rows, new_kv_rows
        )
        normalized = self._mlp_norm.normalize_rows(hidden)
        gates = self._gate.multiply_vectors(normalized)
        hidden += self._down.multiply_vectors(gates / (1 + compute_exp(-gates)) * self._up.multiply_vectors(normalized))
        return hidden


def _rotate_heads(heads: Array, norm: RmsNorm | None, rotation: Rotation) -> Array:
    cosines, sines = rotation
    first, second = np.split(heads if norm is None else norm.normalize_rows(heads), 2, axis=-1)
    return np.concatenate([first * cosines - second * sines, second * cosines + first * sines], axis=-1)
