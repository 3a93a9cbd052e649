"""The KV state of one sequence on one stage, as far as it has passed the fence."""

import hashlib
from array import array
from collections.abc import Sequence
from dataclasses import dataclass, field

from xxhash import xxh3_64_intdigest

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache.block_manager import Block, compute_block_key
from stagewire.transport.interface import NodeId


@dataclass(slots=True, eq=False)
class BlockChain:
    request_id: str
    root_key: bytes
    token_ids: "array[int]"  # Of every position that has arrived or will arrive in a prompt chunk.
    blocks: list[Block] = field(default_factory=list)
    rows: list[bytes] = field(default_factory=list)  # After `blocks`. Kept only while standbys get rows.
    cache_lifetime_s: float = 0.0  # As in `SequenceSpec`.
    stage_index: int = 0
    source_ids: set[NodeId] = field(default_factory=set)  # Other stages that may have stored its prefix.
    origin: int = field(init=False)  # A hash of `request_id`.

    def __post_init__(self) -> None:
        self.origin = xxh3_64_intdigest(self.request_id.encode())

    @property
    def last_key(self) -> bytes:
        return self.blocks[-1].key if self.blocks else self.root_key

    def compute_keys(self, end_position: int, known_keys: Sequence[bytes] = ()) -> list[bytes]:
        """Return the keys of the blocks that follow `blocks` and end at or before `end_position`.

        `known_keys` are the first of them.
        """
        key, keys = known_keys[-1] if known_keys else self.last_key, list(known_keys)
        for end in range((len(self.blocks) + len(keys) + 1) * BLOCK_POSITIONS, end_position + 1, BLOCK_POSITIONS):
            keys.append(key := compute_block_key(key, self.token_ids[end - BLOCK_POSITIONS : end].tobytes()))
        return keys

    def count_inherited_blocks(self) -> int:
        """Return how many of the first `blocks` other requests have computed."""
        return next((index for index, block in enumerate(self.blocks) if block.origin == self.origin), len(self.blocks))

    def compute_digest(self, block_count: int) -> bytes:
        """Two chains with equal digests have equal keys for their first `block_count` blocks."""
        return hashlib.sha256(self.root_key + self.token_ids[: block_count * BLOCK_POSITIONS].tobytes()).digest()

    def pack_unsealed_token_ids(self, count: int) -> bytes:
        start = len(self.blocks) * BLOCK_POSITIONS
        return self.token_ids[start : start + count].tobytes()
