"""The synthetic model: integer arithmetic in which each output depends on every input byte and every KV row."""

import hashlib
import struct
from collections.abc import Mapping, Sequence

import numpy as np
from numpy import add, bitwise_xor, frombuffer, multiply
from numpy.typing import NDArray
from xxhash import xxh3_64, xxh3_64_intdigest

from stagewire.config import ModelConfig
from stagewire.model.block_pool import PooledBlock, create_block
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock, KvCache, SamplingParams

_WORD = np.dtype("<u4")
_SYLLABLES = ("ba", "de", "fi", "go", "hu", "ka", "le", "mi", "no", "pu", "ra", "se", "ti", "vo", "zé", "波")
_VOCABULARY_SIZE = len(_SYLLABLES) ** 3
_UNKNOWN_PIECE_ID_COUNT = 2**30
_MAX_PIECE_CHARACTERS = 8
_EOS_PERIOD = 256
_pack_key_into = struct.Struct("<Q").pack_into


class SyntheticTokenizer:
    def __init__(self) -> None:
        words = [first + second + third for first in _SYLLABLES for second in _SYLLABLES for third in _SYLLABLES]
        self._token_ids = {word: token_id for token_id, word in enumerate(words)}
        self._token_texts = [" " + word for word in words]

    def encode_text(self, text: str) -> list[int]:
        pieces: list[str] = []
        for word in text.split():
            if len(word) <= _MAX_PIECE_CHARACTERS:
                pieces.append(word)
            else:
                starts = range(0, len(word), _MAX_PIECE_CHARACTERS)
                pieces += [word[start : start + _MAX_PIECE_CHARACTERS] for start in starts]
        known_ids = self._token_ids
        return [
            known_ids[piece]
            if piece in known_ids
            else _VOCABULARY_SIZE + xxh3_64_intdigest(piece.encode()) % _UNKNOWN_PIECE_ID_COUNT
            for piece in pieces
        ]

    def encode_chat(self, messages: Sequence[Mapping[str, str]]) -> list[int]:
        transcript = "".join(f"{message['role']}: {message['content']} " for message in messages)
        return self.encode_text(transcript + "assistant:")

    def create_detokenizer(self) -> "SyntheticTokenizer":
        return self  # Every token is a whole word, so decoding needs no state.

    def decode_token(self, token_id: int) -> str:
        return self._token_texts[token_id]


class SyntheticCache:
    """Complete blocks are shared with the caller of `read_block` and `create_cache`, never copied."""

    __slots__ = ("blocks", "digest", "open_rows", "row_count")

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

    def read_block(self, block_index: int) -> KvBlock:
        return self.blocks[block_index]

    def seal_block(self) -> None:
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

    def create_cache(self, blocks: Sequence[KvBlock]) -> SyntheticCache:
        return SyntheticCache(blocks)

    def embed_tokens(self, token_ids: Sequence[int]) -> memoryview:
        activations = np.empty((len(token_ids), len(self._embedding)), _WORD)
        for position, token_id in enumerate(token_ids):
            _pack_key_into(self._key_bytes, 0, 2 * token_id + 1)
            multiply(self._embedding, self._multiplier, activations[position])
        return activations.data.cast("B")

    def forward(self, cache: KvCache, activations: memoryview) -> None:
        assert isinstance(cache, SyntheticCache)
        if len(activations) != self._activation_bytes:
            self._forward_positions(cache, activations)
            return
        row_bytes, open_rows = self._row_bytes, cache.open_rows
        key = xxh3_64_intdigest(activations, cache.digest.intdigest())
        if cache.row_count:
            block_index, row_index = divmod(key % cache.row_count, BLOCK_POSITIONS)
            if block_index == len(cache.blocks):
                key = xxh3_64_intdigest(open_rows[row_index], key)
            else:
                start = row_index * row_bytes
                key = xxh3_64_intdigest(memoryview(cache.blocks[block_index])[start : start + row_bytes], key)

        _pack_key_into(self._key_bytes, 0, key | 1)
        words = frombuffer(activations, _WORD)
        bitwise_xor(words, self._weights, words)
        multiply(words, self._multiplier, words)
        add(words, self._addend, words)

        row = activations[:row_bytes].tobytes()
        cache.digest.update(row)
        cache.row_count += 1
        open_rows.append(row)
        if len(open_rows) == BLOCK_POSITIONS:
            cache.seal_block()

    def _forward_positions(self, cache: KvCache, activations: memoryview) -> None:
        if len(activations) % self._activation_bytes:
            raise ValueError(f"activations has {len(activations)} bytes, not a multiple of {self._activation_bytes}")
        for start in range(0, len(activations), self._activation_bytes):
            self.forward(cache, activations[start : start + self._activation_bytes])

    def sample_token(self, activation: memoryview, sampling: SamplingParams, token_index: int) -> int | None:
        sample = xxh3_64_intdigest(activation, sampling.seed)
        if (sample >> 32) % _EOS_PERIOD == 0 and not sampling.ignore_eos and token_index >= sampling.min_tokens:
            return None
        return sample % _VOCABULARY_SIZE


class SyntheticBackend:
    is_blocking = False

    def __init__(self, config: ModelConfig) -> None:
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

    def load_stage(self, stage_index: int) -> SyntheticStage:
        return SyntheticStage(self._config, stage_index)

    def import_block(self, data: memoryview, previous: KvBlock | None) -> KvBlock:
        block = create_block([data])
        if isinstance(block, PooledBlock) and (digest := _copy_digest(previous)) is not None:
            digest.update(data)
            block.backend_state = digest
        return block


def _copy_digest(block: KvBlock | None) -> xxh3_64 | None:
    """Return the digest of a sequence's rows up to the end of `block`, if it is known. Only large blocks store it."""
    if isinstance(block, PooledBlock) and isinstance(block.backend_state, xxh3_64):
        return block.backend_state.copy()
    return xxh3_64() if block is not None and len(block) == 0 else None


def _generate_weights(label: str, byte_count: int) -> NDArray[np.uint32]:
    return frombuffer(hashlib.shake_128(label.encode()).digest(byte_count), _WORD)
