"""A contiguous range of decoder layers, as a `StageModel`."""

from collections.abc import Sequence

import numpy as np

from stagewire.model.block_pool import create_block
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock, KvCache, Sample, SamplingState
from stagewire.model.llama.architecture import Architecture
from stagewire.model.llama.arithmetic import Array, compute_cos_and_sin
from stagewire.model.llama.layers import DecoderLayer, RmsNorm, TensorSource, load_linear
from stagewire.model.llama.sampling import TokenSampler

STORAGE_TYPE = np.dtype("<f4")  # Of activations and KV rows.
_MAX_CHUNK_POSITIONS = 64  # Bounds the size of the attention scores.
_EMBEDDING_NAME = "model.embed_tokens"


class LlamaCache:
    """Complete blocks are shared with the caller of `read_block` and `create_cache`, never copied."""

    def __init__(self, row_shape: tuple[int, ...], blocks: Sequence[KvBlock]) -> None:
        self._block_shape = (BLOCK_POSITIONS, *row_shape)
        self._blocks = list(blocks)
        self._open_rows: Array = np.empty((0, *row_shape), STORAGE_TYPE)

    @property
    def row_count(self) -> int:
        return len(self._blocks) * BLOCK_POSITIONS + len(self._open_rows)

    def read_block(self, block_index: int) -> KvBlock:
        return self._blocks[block_index]

    def read_rows(self, start: int, stop: int) -> bytes:
        first_position = len(self._blocks) * BLOCK_POSITIONS
        return self._open_rows[start - first_position : stop - first_position].tobytes()

    def free(self) -> None:
        """The cache holds only host memory."""

    def get_row_arrays(self) -> list[Array]:
        sealed_rows = (np.ndarray(self._block_shape, STORAGE_TYPE, memoryview(block)) for block in self._blocks)
        return [*sealed_rows, self._open_rows]

    def append_rows(self, rows: Array) -> None:
        rows = np.concatenate([self._open_rows, rows])
        while len(rows) >= BLOCK_POSITIONS:
            self._blocks.append(create_block([rows[:BLOCK_POSITIONS].tobytes()]))
            rows = rows[BLOCK_POSITIONS:]
        self._open_rows = rows


class LlamaStage:
    def __init__(
        self, architecture: Architecture, tensors: TensorSource, layer_indexes: range, sampler: TokenSampler
    ) -> None:
        self._hidden_size = architecture.hidden_size
        self._row_shape = (len(layer_indexes), *architecture.kv_row_shape)
        self._rope_frequencies = architecture.compute_rope_frequencies()
        self._sampler = sampler
        self._layers = [DecoderLayer(architecture, tensors, layer_index) for layer_index in layer_indexes]
        embedding_shape = architecture.vocab_size, architecture.hidden_size
        if layer_indexes.start == 0:
            self._embedding = tensors.load_tensor(f"{_EMBEDDING_NAME}.weight", *embedding_shape)
        if layer_indexes.stop == architecture.num_hidden_layers:
            self._final_norm = RmsNorm(tensors, "model.norm", architecture.hidden_size, architecture.rms_norm_eps)
            is_tied = architecture.tie_word_embeddings and not tensors.has_tensor("lm_head.weight")
            self._head = load_linear(tensors, _EMBEDDING_NAME if is_tied else "lm_head", *embedding_shape)

    def create_cache(self, blocks: Sequence[KvBlock], rows: bytes = b"") -> LlamaCache:
        cache = LlamaCache(self._row_shape, blocks)
        cache.append_rows(np.frombuffer(rows, STORAGE_TYPE).reshape(-1, *self._row_shape))
        return cache

    def embed_tokens(self, token_ids: Sequence[int]) -> memoryview:
        return self._embedding[list(token_ids)].astype(STORAGE_TYPE).data.cast("B")

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        hidden = np.frombuffer(activations, STORAGE_TYPE).reshape(-1, self._hidden_size)
        for cache, position_count in zip(caches, position_counts, strict=True):
            assert isinstance(cache, LlamaCache)
            segment, hidden = hidden[:position_count], hidden[position_count:]
            for start in range(0, position_count, _MAX_CHUNK_POSITIONS):
                self._forward_chunk(cache, segment[start : start + _MAX_CHUNK_POSITIONS])

    def compute_logits(self, activation: memoryview) -> Array:
        hidden = np.frombuffer(activation, STORAGE_TYPE).reshape(1, self._hidden_size).astype(np.float64)
        return self._head.multiply_vectors(self._final_norm.normalize_rows(hidden)).ravel()

    def sample_tokens(self, states: Sequence[SamplingState], activations: Sequence[memoryview]) -> list[Sample]:
        return list(map(self._sampler.sample_token, states, map(self.compute_logits, activations)))

    def _forward_chunk(self, cache: LlamaCache, hidden: Array) -> None:
        positions = np.arange(cache.row_count, cache.row_count + len(hidden))
        rotation = compute_cos_and_sin(positions[:, None, None] * self._rope_frequencies)
        row_arrays = cache.get_row_arrays()
        new_rows = np.empty((len(hidden), *self._row_shape), STORAGE_TYPE)
        for index, layer in enumerate(self._layers):
            # Rounding to float32 after every layer makes the result independent of the stage boundaries.
            layer_rows = [rows[:, index] for rows in row_arrays]
            hidden[:] = layer.forward(hidden.astype(np.float64), rotation, layer_rows, new_rows[:, index])
        cache.append_rows(new_rows)
