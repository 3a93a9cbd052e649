"""The KV state of one sequence on one stage, as far as it has passed the fence."""

from array import array
from dataclasses import dataclass, field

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

    @property
    def last_key(self) -> bytes:
        return self.blocks[-1].key if self.blocks else self.root_key

    def compute_keys(self, end_position: int) -> list[bytes]:
        """Return the keys of the blocks that follow `blocks` and end at or before `end_position`."""
        key, keys = self.last_key, []
        for end in range((len(self.blocks) + 1) * BLOCK_POSITIONS, end_position + 1, BLOCK_POSITIONS):
            keys.append(key := compute_block_key(key, self.token_ids[end - BLOCK_POSITIONS : end].tobytes()))
        return keys

    def pack_unsealed_token_ids(self, count: int) -> bytes:
        start = len(self.blocks) * BLOCK_POSITIONS
        return self.token_ids[start : start + count].tobytes()
