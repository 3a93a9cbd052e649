"""One attempt's state on one stage, and one unit of work on it."""

from dataclasses import dataclass

from stagewire.model.interface import KvCache
from stagewire.pipeline.messages import Activation, SequenceSpec


@dataclass(slots=True, eq=False)
class Sequence:
    spec: SequenceSpec
    input_count: int
    prefill_lane: int
    cache: KvCache | None = None  # Created by the first forward pass.
    next_position: int = 0
    is_closed: bool = False


@dataclass(slots=True, eq=False)
class WorkItem:
    sequence: Sequence
    activation: Activation
    payload: memoryview | None  # None on the first stage, until it embeds the tokens.
    next_position: int
    is_decode: bool
    token_id: int | None = None
    error: Exception | None = None
