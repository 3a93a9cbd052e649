"""The synthetic model: integer arithmetic in which each output depends on every input byte and every KV row."""

import hashlib
import os
import struct
from collections.abc import Sequence

import numpy as np
from numpy import add, bitwise_xor, frombuffer, multiply
from numpy.typing import NDArray
from xxhash import xxh3_64, xxh3_64_intdigest

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.block_pool import PooledBlock, create_block
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock, KvCache, Sample, SamplingState, StageModel
from stagewire.model.synthetic_drafts import SpeculativeStage, SyntheticDrafter
from stagewire.model.synthetic_tokenizer import VOCABULARY_SIZE, SyntheticTokenizer
from stagewire.transport.buffers import allocate_aligned_buffer, allocate_buffer

_WORD = np.dtype("<u4")
_EOS_PERIOD = 256
_pack_key_into = struct.Struct("<Q").pack_into


class SyntheticCache:
    """Complete blocks are shared with the caller of `read_block` and `create_cache`, never copied."""

    __slots__ = ("_checkpoint", "blocks", "digest", "open_rows", "row_count")

    def __init__(self, blocks: Sequence[KvBlock]) -> None:
        self.blocks = list(blocks)
        self.open_rows: list[bytes] = []  # The rows after the last complete block.
        self.row_count = len(blocks) * BLOCK_POSITIONS
        hashed_count = len(blocks)
        while (digest := _copy_digest(blocks[hashed_count - 1] if hashed_count else b"")) is None:
            hashed_count -= 1
        for block in blocks[hashed_count:]:
            digest.update(block)
        self.digest: xxh3_64 = digest
        self._checkpoint = len(blocks), digest.copy()  # The digest of so many blocks. No truncation reaches into them.

    def read_block(self, block_index: int) -> KvBlock:
        return self.blocks[block_index]

    def read_rows(self, start: int, stop: int) -> bytes:
        block_index, offset = divmod(start, BLOCK_POSITIONS)
        return b"".join(self._list_rows(block_index)[offset : offset + stop - start])

    def free(self) -> None:
        """The cache holds only host memory."""

    def append_row(self, row: bytes) -> None:
        self.digest.update(row)
        self.row_count += 1
        self.open_rows.append(row)
        if len(self.open_rows) == BLOCK_POSITIONS:
            self._seal_block()

    def append_rows(self, rows: bytes, row_bytes: int) -> None:
        for start in range(0, len(rows), row_bytes):
            self.append_row(rows[start : start + row_bytes])

    def truncate_rows(self, row_count: int) -> None:
        (block_count, offset), (hashed_count, digest) = divmod(row_count, BLOCK_POSITIONS), self._checkpoint
        self.open_rows = self._list_rows(block_count)[:offset]
        del self.blocks[block_count:]
        for block in self.blocks[hashed_count:]:
            digest.update(block)
        self._checkpoint, self.digest, self.row_count = (block_count, digest), digest.copy(), row_count
        self.digest.update(b"".join(self.open_rows))

    def _list_rows(self, block_index: int) -> list[bytes]:
        if block_index == len(self.blocks):
            return self.open_rows
        data = bytes(memoryview(self.blocks[block_index]))
        row_bytes = len(data) // BLOCK_POSITIONS
        return [data[start : start + row_bytes] for start in range(0, len(data), row_bytes)]

    def _seal_block(self) -> None:
        block = create_block(self.open_rows)
        if isinstance(block, PooledBlock):
            block.backend_state = self.digest.copy()
        self.blocks.append(block)
        self.open_rows.clear()


class SyntheticStage:
    def __init__(self, config: ModelConfig, stage_index: int) -> None:
        self._activation_bytes = config.activation_bytes
        self._row_bytes = config.kv_bytes_per_token
        self._weights = _generate_weights(f"stage/{stage_index}", config.activation_bytes)
        self._embedding = _generate_weights("embedding", config.activation_bytes if stage_index == 0 else 0)
        # The halves of the key as reusable 0-d arrays: numpy would allocate one for each scalar operand.
        self._key_bytes = bytearray(8)
        self._multiplier: NDArray[np.uint32] = np.ndarray((), _WORD, self._key_bytes, offset=0)
        self._addend: NDArray[np.uint32] = np.ndarray((), _WORD, self._key_bytes, offset=4)

    def create_cache(self, blocks: Sequence[KvBlock], rows: bytes = b"") -> SyntheticCache:
        cache = SyntheticCache(blocks)
        cache.append_rows(rows, self._row_bytes)
        return cache

    def embed_tokens(self, token_ids: Sequence[int]) -> memoryview:
        size = self._activation_bytes
        activations = allocate_buffer(len(token_ids) * size)  # It is aligned, and becomes a frame without a copy.
        for position, token_id in enumerate(token_ids):
            _pack_key_into(self._key_bytes, 0, 2 * token_id + 1)
            multiply(self._embedding, self._multiplier, frombuffer(activations, _WORD, size // 4, position * size))
        return activations

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        size, offset = self._activation_bytes, 0
        if len(activations) != sum(position_counts) * size:
            raise ValueError(f"activations has {len(activations)} bytes, expected {sum(position_counts)} times {size}")
        for index, cache in enumerate(caches):
            assert isinstance(cache, SyntheticCache)
            end = offset + position_counts[index] * size
            while offset < end:
                self._transform_position(cache, activations[offset : offset + size])
                offset += size

    def sample_tokens(self, states: Sequence[SamplingState], activations: Sequence[memoryview]) -> list[Sample]:
        return list(map(_sample_token, states, activations))

    def _transform_position(self, cache: SyntheticCache, activation: memoryview) -> None:
        row_bytes, open_rows = self._row_bytes, cache.open_rows
        key = xxh3_64_intdigest(activation, cache.digest.intdigest())
        if cache.row_count:
            block_index, row_index = divmod(key % cache.row_count, BLOCK_POSITIONS)
            if block_index == len(cache.blocks):
                key = xxh3_64_intdigest(open_rows[row_index], key)
            else:
                start = row_index * row_bytes
                key = xxh3_64_intdigest(memoryview(cache.blocks[block_index])[start : start + row_bytes], key)

        _pack_key_into(self._key_bytes, 0, key | 1)
        words = frombuffer(activation, _WORD)
        bitwise_xor(words, self._weights, words)
        multiply(words, self._multiplier, words)
        add(words, self._addend, words)

        row = activation[:row_bytes].tobytes()
        if len(row) < row_bytes:  # A larger row repeats the activation.
            row = (row * -(-row_bytes // len(row)))[:row_bytes]
        cache.append_row(row)


def _sample_token(state: SamplingState, activation: memoryview) -> Sample:
    sampling = state.sampling
    value = xxh3_64_intdigest(activation, sampling.seed)
    if (value >> 32) % _EOS_PERIOD == 0 and not sampling.ignore_eos and state.token_index >= sampling.min_tokens:
        return Sample(None)
    return Sample(value % VOCABULARY_SIZE)


class SyntheticBackend:
    is_blocking = False

    def __init__(self, config: ModelConfig) -> None:
        _check_config(config)
        self._config = config
        self.model_id = config.name or "synthetic"
        self.activation_bytes = config.activation_bytes
        self.kv_bytes_per_token = config.kv_bytes_per_token
        self.max_context_tokens = config.max_context_tokens
        self.fingerprint = f"synthetic/{config.stage_count}/{config.activation_bytes}/{config.kv_bytes_per_token}"

    def shares_tokenizer(self, fingerprint: str) -> bool:
        return fingerprint.startswith("synthetic/")

    def load_tokenizer(self) -> SyntheticTokenizer:
        return SyntheticTokenizer()

    def load_stage(self, stage_index: int) -> StageModel:
        return self._add_drafts(SyntheticStage(self._config, stage_index), stage_index)

    def import_block(self, data: memoryview, previous: KvBlock | None) -> KvBlock:
        block = create_block([data])
        if isinstance(block, PooledBlock) and (digest := _copy_digest(previous)) is not None:
            digest.update(data)
            block.backend_state = digest
        return block

    def _add_drafts(self, stage: SyntheticStage, stage_index: int) -> StageModel:
        config, drafter = self._config, None
        if config.draft_acceptance and stage_index == 0:
            stages = [SyntheticStage(config, index) for index in range(config.stage_count)]
            drafter = SyntheticDrafter(stages, config.draft_acceptance)
        return stage if config.draft_acceptance is None else SpeculativeStage(stage, drafter)


def _check_config(config: ModelConfig) -> None:
    """Refuse the settings that select a real model, so that random words are never mistaken for its output."""
    is_real_by_key = {
        "name": config.name is not None and ("/" in config.name or os.path.isdir(config.name)),
        "revision": config.revision is not None,
        "draft": config.draft is not None,
        "weight_format": config.weight_format != "checkpoint",
    }
    if key := next((key for key, is_real in is_real_by_key.items() if is_real), None):
        raise UsageError(
            f"model.{key} = {getattr(config, key)!r} selects a real model, but the synthetic backend writes random "
            'words: set backend = "transformers"'
        )


def _copy_digest(block: KvBlock | None) -> xxh3_64 | None:
    """Return the digest of a sequence's rows up to the end of `block`, if it is known. Only large blocks store it."""
    if isinstance(block, PooledBlock) and isinstance(block.backend_state, xxh3_64):
        return block.backend_state.copy()
    return xxh3_64() if block is not None and len(block) == 0 else None


def _generate_weights(label: str, byte_count: int) -> NDArray[np.uint32]:
    weights = allocate_aligned_buffer(byte_count)
    weights[:] = hashlib.shake_128(label.encode()).digest(byte_count)
    return frombuffer(weights, _WORD)
