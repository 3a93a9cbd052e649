"""One attempt's state on one stage."""

from array import array
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from stagewire.model.interface import BLOCK_POSITIONS, KvCache, SamplingState
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.messages import SequenceSpec

NOT_STARTED = -1
POSITION_OVERHEAD_BYTES = 24  # The copies of a token id, and the references to its block.
LOGPROBS_OVERHEAD_BYTES = 48  # The object header and the list entry.

LateSample = Future[Any]  # Of a `Sample`, or of a list of them.


@dataclass(slots=True, eq=False)
class Sequence:
    spec: SequenceSpec
    input_count: int  # Later positions are decoded.
    chain: BlockChain
    next_position: int = NOT_STARTED
    is_closed: bool = False
    active_at: float = 0.0  # When it was opened, and then when its latest position passed the fence.
    position_time_s: float = 0.0  # As in `OpenSequence`.
    late_sample: LateSample | None = None  # Cancelled when the sequence closes.
    draft_ids: list[int] = field(default_factory=list)  # Of the uncommitted positions after `chain.token_ids`.
    token_ids: "array[int]" = field(default_factory=lambda: array("I"))  # That the last stage has sent.
    logprobs: list[bytes] = field(default_factory=list)  # Of those tokens, if the request asks for them.
    duplicate_count: int = 0  # Its part of `BlockManager.duplicate_count`.
    # A forward pass owns the remaining fields, so the device's thread may change them.
    cache: KvCache | None = None
    sampling_state: SamplingState | None = None
    read_position: int = 0  # The rows before it have been read from `cache`.
    draft_positions: range = range(0)  # The uncommitted rows of `cache`, which must not be read.

    def count_overhead_bytes(self, row_bytes: int) -> int:
        """Return its memory outside complete blocks. Unlike those, no other sequence shares it."""
        row_count = BLOCK_POSITIONS + len(self.chain.rows)  # `cache` allocates the incomplete block whole.
        logprob_bytes = len(self.logprobs) * (len(self.logprobs[-1]) + LOGPROBS_OVERHEAD_BYTES) if self.logprobs else 0
        return len(self.chain.token_ids) * POSITION_OVERHEAD_BYTES + row_count * row_bytes + logprob_bytes

    def is_next_position(self, position: int) -> bool:
        return position == self.next_position
