"""The measured costs of a pipeline, and what they predict. Stage 0 and entry nodes use the same formulas (S1)."""

import math

import msgspec

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.transport.buffers import MAX_POOLED_BYTES

ASSUMED_LINK_BYTES_PER_S = 16e6  # For a link that has no measurement.
# Waking the receiver of a frame and dispatching it. This precedes the pass, so no pass time includes it.
FRAME_OVERHEAD_S = 50e-6
EFFICIENT_FRAME_BYTES = 2**18  # The transport decrypts this much without a copy. Smaller frames cost more CPU time.
FRAME_HEADER_BYTES = 200  # Of a micro-batch, with those of TCP and IP.
NOTICEABLE_DELAY_S = 0.1  # A user does not notice a shorter pause in a stream, so none is worth a reaction.
TOKEN_INTERVAL_FACTOR = 3 / 2  # The default token interval target, as a multiple of the token time without prefill.
MAX_FIXED_COST_SHARE = 1 / 16  # A larger batch saves too little to repay the time for which it holds a stage.
MIN_BATCHING_GAIN = 1.03
MIN_DECODE_SHARE = 1 / 4  # So that a mass replay cannot silence healthy streams.
MAX_DECODE_SHARE = 9 / 10


def compute_decode_share(lateness: float, on_time_share: float = 1 / TOKEN_INTERVAL_FACTOR) -> float:
    """Return decode's share of a stage while prompts wait that would take `lateness` times their allowed time.

    With the square root, tokens and prompts miss their targets by about the same factor.
    """
    return max(min(on_time_share, MAX_DECODE_SHARE) / math.sqrt(max(1.0, lateness)), MIN_DECODE_SHARE)


class PassCost(msgspec.Struct, array_like=True, gc=False):
    """The seconds that a forward pass takes, as a linear function of its micro-batch."""

    fixed_s: float = 0.0
    token_s: float = 0.0  # For each decoded token.
    position_s: float = 0.0  # For each position of a prompt or a replay.
    context_s: float = 0.0  # For each pair of a new position and an earlier position of its sequence.


class PipelineCost(msgspec.Struct, array_like=True):
    """Each stage adds its own costs as a heartbeat passes. `token_s` includes the present streams' mean context."""

    stage_count: int = 0
    total: PassCost = msgspec.field(default_factory=PassCost)
    slowest: PassCost = msgspec.field(default_factory=PassCost)  # The largest value of each term.
    total_link_s: float = 0.0  # For one activation to cross every link.
    slowest_link_s: float = 0.0
    row_copy_s: float = 0.0  # For one KV row to cross the slowest link.
    ring_time_s: float = 0.0  # For a small message to pass every stage.
    kv_capacity: int = 0  # In blocks: the smallest of the stages.
    activation_bytes: int = 1
    is_stale: bool = False  # No recent prompt has shown the rate of the pipeline, or of one of its links.
    achieved_position_s: float = 0.0  # The time for one position during recent backlogs.
    min_ring_time_s: float = 0.0  # In this epoch. `ring_time_s` also includes the waits at busy stages and links.

    def add_stage(self, cost: PassCost, link_s: float, kv_capacity: int) -> None:
        total, slowest = self.total, self.slowest
        total.fixed_s += cost.fixed_s
        total.token_s += cost.token_s
        total.position_s += cost.position_s
        total.context_s += cost.context_s
        slowest.fixed_s = max(slowest.fixed_s, cost.fixed_s)
        slowest.token_s = max(slowest.token_s, cost.token_s)
        slowest.position_s = max(slowest.position_s, cost.position_s)
        slowest.context_s = max(slowest.context_s, cost.context_s)
        self.total_link_s += max(0.0, link_s - cost.position_s)  # A link cannot measure faster than its stages work.
        self.slowest_link_s = max(self.slowest_link_s, link_s)
        self.kv_capacity = min(self.kv_capacity, kv_capacity) if self.stage_count else kv_capacity
        self.stage_count += 1

    def predict_round_trip(self, token_count: int = 1, position_count: int = 0) -> float:
        """Return the seconds for one micro-batch to pass every stage of an otherwise idle pipeline."""
        total = self.total
        compute_s = total.fixed_s + token_count * total.token_s + position_count * total.position_s
        return self.ring_time_s + compute_s + (token_count + position_count) * self.total_link_s

    def predict_occupancy(self, token_count: int) -> float:
        """Return the seconds for which a micro-batch of decode tokens occupies the slowest stage or link."""
        slowest = self.slowest
        pass_s = slowest.fixed_s + token_count * slowest.token_s
        return FRAME_OVERHEAD_S + max(pass_s, token_count * self.slowest_link_s)

    def plan_decode(self, stream_count: int) -> tuple[int, float]:
        """Return the best size of a micro-batch for `stream_count` streams, and their token time without prefill.

        Small batches keep every stage busy, and large ones pay the fixed cost less often.
        """
        stream_count, stage_count = max(1, stream_count), max(1, self.stage_count)
        queueing_s = self.ring_time_s - self.min_ring_time_s
        best_size, best_s = 0, math.inf
        for batch_count in (stream_count, 4 * stage_count, 2 * stage_count, stage_count * 3 // 2, stage_count):
            if (size := -(-stream_count // batch_count)) > best_size:
                busy_s = -(-stream_count // size) * self.predict_occupancy(size)
                if (time_s := max(self.predict_round_trip(size) - queueing_s, busy_s)) * MIN_BATCHING_GAIN < best_s:
                    best_size, best_s = size, time_s
        return best_size, max(best_s, self.predict_round_trip(best_size))

    def choose_chunk_size(self, backlog_count: int) -> int:
        """Return the prompt positions of a micro-batch that finishes `backlog_count` positions soonest.

        Each chunk pays the fixed cost, and the stages after the first are idle until the first chunk reaches them.
        """
        header_s = FRAME_HEADER_BYTES / self.activation_bytes * self.slowest_link_s
        fixed_s = self.slowest.fixed_s + FRAME_OVERHEAD_S + header_s
        position_s = max(self.slowest.position_s, self.slowest_link_s, fixed_s / backlog_count)
        fixed_count, spread_count = fixed_s / position_s, backlog_count / max(1, self.stage_count - 1)
        size: float = min((spread_count * fixed_count) ** 0.5, fixed_count / MAX_FIXED_COST_SHARE)
        # Fewer frames also save CPU time, so a larger chunk is better unless it leaves the later stages idle.
        size = max(size, min(self.get_min_chunk_size(), spread_count / 4))
        # Powers of two fill the tiles of a model's kernels, and let frames reuse each other's buffers.
        return max(1, min(1 << int(size * 2**0.5).bit_length() >> 1, MAX_POOLED_BYTES // self.activation_bytes))

    def estimate_position_time(self, stream_count: int, context_count: float = 0.0, lateness: float = 1.0) -> float:
        """Return the predicted time for one prompt position, or the achieved one if that is longer."""
        return max(self.predict_position_time(stream_count, context_count, lateness), self.achieved_position_s)

    def get_assumed_position_time(self) -> float:
        """Return what a queued position may cost, as long as no recent prompt has confirmed the pipeline's rate."""
        return self.activation_bytes / ASSUMED_LINK_BYTES_PER_S if self.is_stale else 0.0

    def get_min_chunk_size(self) -> float:
        """Return the positions of a frame that repays its system calls, or fewer if a user would notice their time."""
        position_s = max(self.slowest.position_s, self.slowest_link_s)
        return min(EFFICIENT_FRAME_BYTES / self.activation_bytes, NOTICEABLE_DELAY_S / 4 / position_s, BLOCK_POSITIONS)

    def postpone_deadline(self, started_at: float, due_at: float, position_count: int) -> float:
        """No deadline precedes the end of the prompt's own work, or one hopeless prompt would make all others late."""
        return max(due_at, started_at + position_count * self.predict_position_time())

    def predict_position_time(self, stream_count: int = 0, context_count: float = 0.0, lateness: float = 1.0) -> float:
        """Return the seconds between two prompt positions, beside `stream_count` decoding streams."""
        slowest = self.slowest
        device_s = (slowest.position_s + context_count * slowest.context_s) * (1 + MAX_FIXED_COST_SHARE)
        if stream_count:
            batch_size, token_time_s = self.plan_decode(stream_count)
            utilization = -(-stream_count // batch_size) * self.predict_occupancy(batch_size) / token_time_s
            device_s /= 1 - utilization * compute_decode_share(lateness)
        chunk_overhead_s = (slowest.fixed_s + FRAME_OVERHEAD_S) * self.activation_bytes / MAX_POOLED_BYTES
        return max(device_s + chunk_overhead_s, self.slowest_link_s)
