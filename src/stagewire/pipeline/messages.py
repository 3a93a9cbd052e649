"""The messages between the stages of a pipeline, and between its first stage and entry nodes."""

import enum
import struct
from collections.abc import Sequence

import msgspec

from stagewire.actor import ActorAddress, Message
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.transport.interface import NodeId

DECODE_LANE = 1
PREFILL_LANES = range(16, 24)  # Chunks are striped over these, so they can arrive out of order.
TOKEN_ID_BYTES = 4
MAX_URGENT_POSITIONS = 3 * BLOCK_POSITIONS  # An interrupted stream's replay of at most this many precedes all work.


def pack_token_ids(token_ids: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(token_ids)}I", *token_ids)


def unpack_token_ids(packed: bytes, start: int, count: int) -> tuple[int, ...]:
    return struct.unpack_from(f"<{count}I", packed, start * TOKEN_ID_BYTES)


def count_blocks(position_count: int) -> int:
    return -(-position_count // BLOCK_POSITIONS)


class EpochMessage(Message):
    pipeline: int
    epoch: int


class RingReport(msgspec.Struct, array_like=True):
    """What the stages add to a heartbeat for the scheduler."""

    kv_capacity: int  # In blocks: the smallest of the stages so far.
    is_computing: bool = False  # A stage is in a forward pass that has not timed out.
    uncopied_request_ids: list[str] = msgspec.field(default_factory=list)  # A stage's KV copy is incomplete.


# Sequences, between stages


class EndReason(enum.StrEnum):
    NOT_READY = "not_ready"
    EXPIRED = "expired"
    GAP = "gap"
    UNKNOWN_ATTEMPT = "unknown_attempt"
    MODEL_ERROR = "model_error"
    STALLED = "stalled"
    DECLINED = "declined"  # The backlog exceeded `OpenAttempt.max_backlog_positions`.


class SequenceSpec(msgspec.Struct, array_like=True):
    """`packed_token_ids` holds the prompt, then the output tokens of earlier attempts.

    `copy_targets` and `fetch_sources` list the stages of another pipeline. An empty list means each stage's successor.
    """

    request_id: str
    attempt_id: str
    packed_token_ids: bytes
    prompt_count: int
    sampling: SamplingParams
    cache_namespace: str
    copy_targets: list[ActorAddress] | None = None
    fetch_sources: list[ActorAddress] | None = None
    is_resumed: bool = False  # The request had an earlier attempt.
    waited_s: float = 0.0  # For the next token, before this attempt.

    @property
    def max_block_count(self) -> int:
        return count_blocks(self.prompt_count + self.sampling.max_tokens)

    @property
    def input_count(self) -> int:
        return len(self.packed_token_ids) // TOKEN_ID_BYTES

    def is_short_replay(self, reused_block_count: int) -> bool:
        """The result is the same for every chunk of an attempt, so its chunks stay in order."""
        return self.is_resumed and self.input_count - reused_block_count * BLOCK_POSITIONS <= MAX_URGENT_POSITIONS


class OpenSequence(EpochMessage, tag="open_sequence"):
    spec: SequenceSpec


class SequenceOpened(EpochMessage, tag="sequence_opened"):
    attempt_id: str
    block_count: int  # Pinned on the sender.


class FetchAdvanced(EpochMessage, tag="fetch_advanced"):
    """The sender is still rebuilding the sequence's blocks, and has not yet sent `SequenceOpened`."""

    attempt_id: str


class RestoreSequence(EpochMessage, tag="restore_sequence"):
    """Lets all stages rebuild their state at once. Every activation carries the same information."""

    attempt_id: str
    block_count: int


class SetCopyTargets(EpochMessage, tag="set_copy_targets"):
    attempt_id: str
    copy_targets: list[ActorAddress]


class CloseSequence(EpochMessage, tag="close_sequence"):
    attempt_id: str
    is_finished: bool  # The request will have no further attempt.


class SequenceFailed(EpochMessage, tag="sequence_failed"):
    attempt_id: str
    reason: EndReason


class Activation(EpochMessage, tag="activation", gc=False):
    """Tags a payload of one activation for each of `token_ids`, from `position` on."""

    request_id: str
    attempt_id: str
    position: int
    token_ids: tuple[int, ...]
    reused_block_count: int  # The attempt continues after this many KV blocks.
    lane: int  # For every hop.


class ChunkProcessed(EpochMessage, tag="chunk_processed"):
    attempt_id: str
    next_position: int


class TokenSampled(EpochMessage, tag="token_sampled", gc=False):
    attempt_id: str
    next_position: int
    token_id: int | None  # None is the end of the sequence.


# Attempts, between an entry node and the first stage


class OpenAttempt(EpochMessage, tag="open_attempt"):
    fingerprint: str
    spec: SequenceSpec
    token_limit: int
    max_backlog_positions: int | None = None  # Lets only one of several entry nodes fill the same short queue.


class Credits(Message, tag="credits"):
    """Renews each listed attempt, and lets it run until it has produced that many output tokens."""

    token_limits: dict[str, int]


class SetStandby(Message, tag="set_standby"):
    attempt_id: str
    copy_targets: list[ActorAddress]


class CloseAttempt(Message, tag="close_attempt"):
    attempt_id: str
    is_finished: bool


class PrefixReused(Message, tag="prefix_reused"):
    attempt_id: str
    position_count: int


class Tokens(Message, tag="tokens"):
    tokens: list[tuple[str, int, int | None]]  # Attempt id, token index, token id.


class AttemptEnded(Message, tag="attempt_ended"):
    attempt_id: str
    reason: EndReason
    backlog_positions: int = 0  # If the attempt was declined.


class PipelineStatus(EpochMessage, tag="pipeline_status"):
    is_ready: bool = False
    is_draining: bool = False
    interval_s: float = 0.0  # Until the next status is due.
    ring_time_s: float = 0.0
    slowdown: float = 1.0  # Measured token time divided by `predict_token_time`.
    backlog_positions: int = 0  # Whose prefill has not finished.
    position_time_s: float = 0.0  # For the prefill of one position.
    other_sequence_count: int = 0  # Attempts of entry nodes other than the recipient.
    # The prefill positions that remain, for each of the recipient's attempts that is queued or advancing.
    remaining_counts: dict[str, int] = msgspec.field(default_factory=dict)
    blocked_link: tuple[NodeId, NodeId] | None = None
    refusal: str | None = None
    failures: dict[int, str] = msgspec.field(default_factory=dict)  # Why each of these stages cannot work.
    longest_positions: int = 0  # The largest part of `backlog_positions` that belongs to one attempt.
    position_margin_s: float = 0.0  # The uncertainty of `position_time_s`.
    uncopied_request_ids: list[str] = msgspec.field(default_factory=list)  # As in `Heartbeat`.


class WiringAnnouncement(EpochMessage, tag="wiring_announcement"):
    """Precedes the first ready status of an epoch."""

    fingerprint: str
    site: str
    members: list[ActorAddress]
