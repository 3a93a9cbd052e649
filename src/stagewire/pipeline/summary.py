"""What an entry node knows about one pipeline, for operators and the planner."""

import msgspec

from stagewire.transport.interface import NodeId


class PipelineSummary(msgspec.Struct):
    pipeline: int
    epoch: int
    ready: bool
    stages: list[NodeId | None]
    reason: str | None = None  # Why it is not ready.
    sequence_count: int = 0
    token_time_s: float = 0.0
    ring_time_s: float = 0.0
    blocked_link: tuple[NodeId, NodeId] | None = None  # The wiring handshake gets no further than this pair.
