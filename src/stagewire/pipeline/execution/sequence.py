"""One attempt's state on one stage, and one unit of work on it."""

from dataclasses import dataclass, field

import msgspec

from stagewire.model.interface import KvCache, StageModel
from stagewire.pipeline.kv_cache.block_manager import Block
from stagewire.pipeline.kv_cache.block_transfer import Transfer
from stagewire.pipeline.messages import Activation, SequenceSpec


@dataclass(slots=True, eq=False)
class Sequence:
    spec: SequenceSpec
    input_count: int
    root_key: bytes
    blocks: list[Block]  # Pinned.
    opened_at: float
    copy: Transfer  # Of `blocks`, to the standby.
    unsealed_token_ids: list[int] = field(default_factory=list)
    early_chunks: dict[int, tuple[Activation, memoryview | None]] = field(default_factory=dict)  # By position.
    cache: KvCache | None = None
    next_position: int = 0
    is_started: bool = False
    is_closed: bool = False

    def restore_cache(self, model: StageModel) -> KvCache:
        self.cache = model.create_cache([block.data for block in self.blocks])
        return self.cache


class WorkItem(msgspec.Struct, eq=False, gc=False):
    sequence: Sequence
    activation: Activation
    payload: memoryview | None  # None on the first stage, until it embeds the tokens.
    next_position: int
    is_decode: bool
    token_id: int | None = None
    error: Exception | None = None
