"""The measured costs of a pipeline, and what they predict. Stage 0 and entry nodes use the same formulas (S1)."""

import math

import msgspec

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.transport.buffers import MAX_POOLED_BYTES

ASSUMED_LINK_BYTES_PER_S = 16e6  # For a link that has no measurement.
# Waking the receiver of a frame and dispatching it. This precedes the pass, so no pass time includes it.
FRAME_OVERHEAD_S = 50e-6
EFFICIENT_FRAME_BYTES = 2**19  # Smaller frames cost more CPU time for each byte.
FRAME_HEADER_BYTES = 200  # Of a micro-batch, with those of TCP and IP.
NOTICEABLE_DELAY_S = 0.1  # A user does not notice a shorter pause in a stream, so none is worth a reaction.
READING_TOKEN_TIME_S = 1 / 6  # People read about six tokens each second.
PROMPT_SHARE = 1 / 3  # The least share of a device while tokens wait too, unless a token interval is configured.
REPLAY_SHARE = 3 / 4  # Replays cannot be refused. The remainder keeps a mass replay from silencing healthy streams.
MAX_FIXED_COST_SHARE = 1 / 16  # A larger batch saves too little to repay the time for which it holds a stage.
MIN_BATCHING_GAIN = 1.03
COST_TOLERANCE = 0.02
SETUP_ROUND_TRIPS = 4  # Of a fetch. A new connection takes three, and the question takes one.


class PassCost(msgspec.Struct, array_like=True, gc=False):
    """The seconds that a forward pass takes, as a function of its micro-batch. It is linear without experts."""

    fixed_s: float = 0.0
    token_s: float = 0.0  # For each decoded token.
    position_s: float = 0.0  # For each position of a prompt or a replay.
    context_s: float = 0.0  # For each pair of a new position and an earlier position of its sequence.
    expert_s: float = 0.0  # To read all experts that the first position of a micro-batch does not select.
    active_expert_share: float = 1.0

    def predict_expert_time(self, row_count: float) -> float:
        """Return the part of `expert_s` for that many tokens and positions, if each selects its experts at random."""
        if not self.expert_s or row_count <= 1:
            return 0.0
        return self.expert_s * (1 - math.pow(1 - self.active_expert_share, row_count - 1))

    def predict_pass(self, batch_count: int, token_count: int, position_count: int, context_count: int) -> float:
        variable_s = token_count * self.token_s + position_count * self.position_s + context_count * self.context_s
        expert_s = self.predict_expert_time((token_count + position_count) / max(1, batch_count))
        return batch_count * (self.fixed_s + expert_s) + variable_s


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
    is_stale: bool = False  # Unused. It keeps the later fields at their index on the wire.
    achieved_position_s: float = 0.0  # The time for one position during recent backlogs.
    min_ring_time_s: float = 0.0  # In this epoch. `ring_time_s` also includes the waits at busy stages and links.

    def add_stage(self, cost: PassCost, link_s: float, kv_capacity: int) -> None:
        total, slowest = self.total, self.slowest
        total.fixed_s += cost.fixed_s
        total.token_s += cost.token_s
        total.position_s += cost.position_s
        total.context_s += cost.context_s
        total.expert_s += cost.expert_s
        total.active_expert_share = slowest.active_expert_share = min(
            total.active_expert_share, cost.active_expert_share
        )
        slowest.fixed_s = max(slowest.fixed_s, cost.fixed_s)
        slowest.token_s = max(slowest.token_s, cost.token_s)
        slowest.position_s = max(slowest.position_s, cost.position_s)
        slowest.context_s = max(slowest.context_s, cost.context_s)
        slowest.expert_s = max(slowest.expert_s, cost.expert_s)
        self.total_link_s += max(0.0, link_s - cost.position_s)  # A link cannot measure faster than its stages work.
        self.slowest_link_s = max(self.slowest_link_s, link_s)
        self.kv_capacity = min(self.kv_capacity, kv_capacity) if self.stage_count else kv_capacity
        self.stage_count += 1

    def predict_round_trip(self, token_count: float = 1, position_count: int = 0) -> float:
        """Return the seconds for one micro-batch to pass every stage of an otherwise idle pipeline."""
        total = self.total
        compute_s = total.fixed_s + token_count * total.token_s + position_count * total.position_s
        compute_s += total.predict_expert_time(token_count + position_count)
        return self.ring_time_s + compute_s + (token_count + position_count) * self.total_link_s

    def predict_occupancy(self, token_count: float) -> float:
        """Return the seconds for which a micro-batch of decode tokens occupies the slowest stage or link."""
        slowest = self.slowest
        pass_s = slowest.fixed_s + token_count * slowest.token_s + slowest.predict_expert_time(token_count)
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

    def has_similar_token_times(self, other: "PipelineCost") -> bool:
        """Return whether `plan_decode` would differ only by noise: each of its terms is within `COST_TOLERANCE`."""
        slowest, other_slowest = self.slowest, other.slowest
        row_s = max(slowest.token_s, self.slowest_link_s)
        row_error_s = abs(row_s - max(other_slowest.token_s, other.slowest_link_s))
        fixed_error_s = abs(slowest.fixed_s + slowest.expert_s - other_slowest.fixed_s - other_slowest.expert_s)
        lap_s = self.predict_round_trip()
        return (
            row_error_s <= COST_TOLERANCE * row_s
            and fixed_error_s <= COST_TOLERANCE * (slowest.fixed_s + row_s)
            and abs(lap_s - other.predict_round_trip()) <= COST_TOLERANCE * lap_s
        )

    def choose_chunk_size(self, backlog_count: int) -> int:
        """Return the prompt positions of a micro-batch that finishes `backlog_count` positions soonest.

        Each chunk pays the fixed cost, and the stages after the first are idle until the first chunk reaches them.
        A chunk of an efficient size reads nearly all experts, so they count as a fixed cost.
        """
        header_s = FRAME_HEADER_BYTES / self.activation_bytes * self.slowest_link_s
        fixed_s = self.slowest.fixed_s + self.slowest.expert_s + FRAME_OVERHEAD_S + header_s
        position_s = max(self.slowest.position_s, self.slowest_link_s, fixed_s / backlog_count)
        fixed_count, spread_count = fixed_s / position_s, backlog_count / max(1, self.stage_count - 1)
        size: float = min((spread_count * fixed_count) ** 0.5, fixed_count / MAX_FIXED_COST_SHARE)
        # Fewer frames also save CPU time, so a larger chunk is better unless it leaves the later stages idle.
        size = max(size, min(self.get_min_chunk_size(), spread_count / 4))
        # Powers of two fill the tiles of a model's kernels, and let frames reuse each other's buffers.
        return max(1, min(1 << round(math.log2(max(size, 1))), MAX_POOLED_BYTES // self.activation_bytes))

    def estimate_position_time(self, stream_count: int = 0, context_count: float = 0.0) -> float:
        """Return the predicted time for one prompt position, or the achieved one if that is longer."""
        return max(self.predict_position_time(stream_count, context_count), self.achieved_position_s)

    def get_assumed_rate(self) -> float:
        """Return the positions per second of a link that has no measurement."""
        return ASSUMED_LINK_BYTES_PER_S / self.activation_bytes

    def get_min_chunk_size(self) -> float:
        """Return the positions of a frame that repays its system calls, or fewer if a user would notice their time."""
        # A token may wait for two frames on each link. On saturated cores, smaller frames would only add work (S8).
        link_size = max(NOTICEABLE_DELAY_S / 4, self.ring_time_s) / 4 / max(self.slowest_link_s, FRAME_OVERHEAD_S)
        device_size = NOTICEABLE_DELAY_S / 4 / self.slowest.position_s
        frame_bytes = EFFICIENT_FRAME_BYTES * max(1.0, (self.ring_time_s - self.min_ring_time_s) / NOTICEABLE_DELAY_S)
        return min(frame_bytes / self.activation_bytes, link_size, device_size, BLOCK_POSITIONS)

    def predict_position_time(self, stream_count: int = 0, context_count: float = 0.0) -> float:
        """Return the seconds between two prompt positions, beside `stream_count` decoding streams."""
        return max(self.predict_device_position_time(stream_count, context_count), self.slowest_link_s)

    def predict_device_position_time(self, stream_count: int = 0, context_count: float = 0.0) -> float:
        slowest = self.slowest
        device_s = (slowest.position_s + context_count * slowest.context_s) * (1 + MAX_FIXED_COST_SHARE)
        if stream_count:
            device_s /= 1 - min(stream_count / self.stage_count, 1) * (1 - PROMPT_SHARE)
        fixed_s = slowest.fixed_s + slowest.expert_s + FRAME_OVERHEAD_S
        chunk_overhead_s = fixed_s * self.activation_bytes / MAX_POOLED_BYTES
        return device_s + chunk_overhead_s


def remove_queueing(cost: PipelineCost) -> PipelineCost:
    """Return `cost` without the time for which heartbeats wait at busy stages and links."""
    return msgspec.structs.replace(cost, ring_time_s=cost.min_ring_time_s)
