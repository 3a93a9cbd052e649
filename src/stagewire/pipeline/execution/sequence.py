"""One attempt's state on one stage."""

from array import array
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from stagewire.model.interface import KvCache, SamplingState
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.messages import SequenceSpec

NOT_STARTED = -1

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
    # A forward pass owns the remaining fields, so the device's thread may change them.
    cache: KvCache | None = None
    sampling_state: SamplingState | None = None
    read_position: int = 0  # The rows before it have been read from `cache`.
    draft_positions: range = range(0)  # The uncommitted rows of `cache`, which must not be read.

    def is_next_position(self, position: int) -> bool:
        return position == self.next_position
