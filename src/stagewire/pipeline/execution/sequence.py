"""One attempt's state on one stage."""

from array import array
from concurrent.futures import Future
from dataclasses import dataclass, field

from stagewire.model.interface import KvCache, Sample, SamplingState
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.messages import SequenceSpec

NOT_STARTED = -1


@dataclass(slots=True, eq=False)
class Sequence:
    spec: SequenceSpec
    input_count: int  # Later positions are decoded.
    chain: BlockChain
    next_position: int = NOT_STARTED
    is_closed: bool = False
    active_at: float = 0.0  # When it was opened, and then when its latest position passed the fence.
    position_time_s: float = 0.0  # As in `OpenSequence`.
    late_sample: Future[Sample] | None = None  # Cancelled when the sequence closes.
    token_ids: "array[int]" = field(default_factory=lambda: array("I"))  # That the last stage has sent.
    logprobs: list[bytes] = field(default_factory=list)  # Of those tokens, if the request asks for them.
    # A forward pass owns the remaining fields, so the device's thread may change them.
    cache: KvCache | None = None
    sampling_state: SamplingState | None = None
    read_position: int = 0  # The rows before it have been read from `cache`.

    def is_next_position(self, position: int) -> bool:
        return position == self.next_position
