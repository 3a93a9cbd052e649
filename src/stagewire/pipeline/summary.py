"""What an entry node knows about one pipeline, for operators and the planner."""

from typing import Literal

import msgspec

from stagewire.pipeline.kv_usage import KvUsage
from stagewire.pipeline.speed import StageSpeed
from stagewire.transport.interface import NodeId

PipelineState = Literal["ready", "other_model", "vacant", "unresponsive", "failed", "blocked", "wiring"]


class PipelineSummary(msgspec.Struct):
    pipeline: int
    epoch: int
    ready: bool
    stages: list[NodeId | None]
    reason: str | None = None  # Why it is not ready. It has no address, because `/health` shows it without a key.
    sequence_count: int = 0
    token_time_s: float = 0.0
    ring_time_s: float = 0.0
    blocked_link: tuple[NodeId, NodeId] | None = None  # Both nodes are alive, but no data passes between them.
    failures: dict[int, str] = {}  # Why each of these stages cannot work.
    state: PipelineState = "wiring"
    fingerprint: str | None = None  # Of the model in its latest wiring.
    is_head_reachable: bool = False  # This entry node has a status of stage 0, and a usable link to it.
    stage_speeds: list[StageSpeed] = []  # By stage index, or empty.
    kv_usage: KvUsage = KvUsage()  # Of its latest heartbeat.
    replay_wait_s: float = 0.0  # The longest for which a stream that is being replayed there has had no token.
