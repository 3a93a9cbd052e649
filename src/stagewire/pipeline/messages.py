"""The messages between entry nodes and the first stage of a pipeline, and the values that other messages share."""

import enum
import hashlib
import math
import struct
from collections.abc import Sequence

import msgspec

from stagewire.actor import ActorAddress, Message
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.cost import PipelineCost
from stagewire.pipeline.kv_usage import KvUsage
from stagewire.pipeline.priority import BATCH_MEMORY_FRACTION, Priority
from stagewire.pipeline.speed import StageSpeed
from stagewire.transport.interface import NodeId

DECODE_LANE = 1
BULK_LANES = range(16, 24)  # Prompt chunks and KV blocks are striped over these.
TOKEN_ID_BYTES = 4
MAX_SEQUENCE_POSITIONS = 7 * 2**20  # Their ids leave 4 MiB of `MAX_FRAME_BYTES` for the rest of a `SequenceSpec`.
MAX_RUNNING_ATTEMPTS = 512  # On one pipeline.
OUTPUT_RESERVE_TOKENS = (
    1024  # Of a request's future output. Few answers are longer, but its limit may be a whole context.
)
PROMISED_WAIT_S = 30.0  # For a token, on a pipeline that works.
MAX_TOKEN_WAIT_S = 20.0  # As planned. The rest of the promised 30 s is for wrong estimates and for a failover.
MAX_QUEUE_TIME_S = MAX_TOKEN_WAIT_S / 2  # A longer queue would add no throughput, and leave no time for a failover.
# A prompt's position in the queue is its arrival plus this multiple of its own time. So shorter prompts overtake it,
# but only for a bounded time (S2).
PROMPT_LENGTH_FACTOR = 2
# Added to that position. A lower class is overtaken for a bounded time too.
CLASS_OFFSETS_S = {Priority.BATCH: MAX_QUEUE_TIME_S, Priority.DEFAULT: 0.0, Priority.INTERACTIVE: -MAX_QUEUE_TIME_S / 2}
MAX_STALL_FACTOR = 3 / 2  # Of a prompt's own time: its longest planned wait, if that exceeds `MAX_TOKEN_WAIT_S`.
# Frequent tokens leave stage 0 at multiples of this Unix time. An entry node then wakes once for all its pipelines,
# and handles them with warm caches. Clocks that disagree only lose that gain.
TOKEN_SLOT_S = 0.01
MIN_COSTLY_POSITIONS = 4096
# What a standby can lack while its copy counts as complete. A replay this short delays other tokens very little.
MAX_URGENT_POSITIONS = 3 * BLOCK_POSITIONS
REWRITTEN_BLOCKS = 2  # At the end of a prompt, which a chat template may render differently in the next turn.

Location = tuple[NodeId, ...]  # For each stage index, a node that stores a request's KV blocks of that stage.
NO_NODE_ID = NodeId("")  # In a `Location`, for a stage index whose node is unknown.
PositionRange = tuple[int, int]  # The first position, and the one after the last.


def intersect_ranges(first: PositionRange, second: PositionRange) -> PositionRange | None:
    start, stop = max(first[0], second[0]), min(first[1], second[1])
    return (start, stop) if start < stop else None


def pack_token_ids(token_ids: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(token_ids)}I", *token_ids)


def compute_input_digest(packed_prompt: bytes, sampling: SamplingParams) -> bytes:
    """Two requests to one model have the same output if this value is equal."""
    return hashlib.sha256(msgspec.msgpack.encode((packed_prompt, sampling))).digest()


def count_blocks(position_count: int) -> int:
    return -(-position_count // BLOCK_POSITIONS)


def count_reserved_tokens(output_count: int, max_tokens: int) -> int:
    """Return the output tokens for which a request with `output_count` tokens has capacity reserved."""
    return min(max_tokens, output_count + OUTPUT_RESERVE_TOKENS)


def count_reserved_blocks(prompt_count: int, output_count: int, max_tokens: int) -> int:
    return count_blocks(prompt_count + count_reserved_tokens(output_count, max_tokens))


def count_replayable_blocks(cost: PipelineCost, block_count: int) -> float:
    """Return how many blocks a pipeline replays within `MAX_TOKEN_WAIT_S`, in requests of `block_count` blocks."""
    position_time_s = cost.predict_position_time(context_count=block_count * BLOCK_POSITIONS / 2)
    return MAX_TOKEN_WAIT_S / (BLOCK_POSITIONS * position_time_s)


def is_costly_replay(position_count: int, position_time_s: float) -> bool:
    """A replay's predicted time grows with the load, so a short input counts only if it would be late (S8)."""
    return position_count >= MIN_COSTLY_POSITIONS or position_count * position_time_s >= MAX_QUEUE_TIME_S


def is_private_namespace(cache_namespace: str, request_id: str) -> bool:
    """Return whether no other request has `cache_namespace`."""
    return request_id.startswith(cache_namespace)


def count_admissible_blocks(cost: PipelineCost, block_count: int) -> float:
    """Return the KV blocks that requests of `block_count` blocks may reserve on one pipeline.

    A stage evicts copies for its own blocks. So half of its capacity stays free, unless a replay would be in time.
    """
    return min(max(cost.kv_capacity / 2, count_replayable_blocks(cost, block_count)), cost.kv_capacity)


def can_admit_blocks(
    cost: PipelineCost, free_count: int, block_count: int, priority: Priority = Priority.DEFAULT
) -> bool:
    """Return whether a pipeline with `free_count` unreserved blocks may take a new request of `block_count`."""
    max_count = count_admissible_blocks(cost, block_count)
    max_count *= BATCH_MEMORY_FRACTION if priority is Priority.BATCH else 1.0
    return free_count >= cost.kv_capacity or cost.kv_capacity - free_count + block_count <= max_count


def compute_queue_offset(own_time_s: float, is_replay: bool, was_interrupted: bool, priority: Priority) -> float:
    """Return what stage 0 adds to an input's deadline. A replay precedes every prompt that can still wait (S2).

    Long replays start first, because the short ones that remain can be spread evenly. One that is late in any case
    overtakes none, and beyond `PROMISED_WAIT_S` it yields to the inputs that it would make late. One of the lowest
    class precedes only the prompts of that class. The prompts that a fault has interrupted follow in the same order,
    unless one would fill the queue by itself.
    """
    if not is_replay:
        is_longest_first = was_interrupted and priority is not Priority.BATCH and own_time_s < MAX_QUEUE_TIME_S
        return CLASS_OFFSETS_S[priority] + (-1 if is_longest_first else PROMPT_LENGTH_FACTOR) * own_time_s
    if priority is Priority.BATCH:
        return CLASS_OFFSETS_S[priority]
    if own_time_s > PROMISED_WAIT_S:
        return CLASS_OFFSETS_S[priority] - MAX_TOKEN_WAIT_S + own_time_s
    return CLASS_OFFSETS_S[priority] - MAX_TOKEN_WAIT_S - (own_time_s if own_time_s < MAX_TOKEN_WAIT_S else 0.0)


class EpochMessage(Message):
    pipeline: int
    epoch: int


class RingReport(msgspec.Struct, array_like=True):
    """The scheduler's part of a heartbeat. Stage 0 sets the first three fields, and every stage updates the others."""

    queue_delay_s: float  # For which bulk bytes may delay a token on each link.
    copy_interval_s: float
    copies_rows: bool  # Whether standbys also get the KV rows of an incomplete block.
    cost: PipelineCost
    sampling_fields: list[str] | None = None  # Those that every stage so far knows. Only until the first return.
    sent_counts: tuple[int, int] = (0, 0)  # By the previous stage in this epoch, on the decode and the bulk lanes.
    link_delay_s: float = 0.0  # Within which those frames should arrive.
    are_links_verified: bool = True  # Each stage has received a frame on both kinds of lane.
    is_stalled: bool = False  # A forward pass or a frame is overdue.
    blocked_link: tuple[NodeId, NodeId] | None = None
    failures: dict[int, str] = msgspec.field(default_factory=dict)  # By stage index.
    uncopied_request_ids: list[str] = msgspec.field(default_factory=list)  # A stage's KV copy is incomplete.
    stage_speeds: list[StageSpeed] = msgspec.field(default_factory=list)  # Of the stages so far.
    kv_usage: KvUsage = KvUsage()  # Likewise.
    verifies_drafts: bool = True  # The model of each stage so far is a `DraftVerifier`.
    unreachable_standby_ids: list[NodeId] = msgspec.field(default_factory=list)  # A stage cannot copy to these.


class EndReason(enum.StrEnum):
    NOT_READY = "not_ready"
    EXPIRED = "expired"
    PREEMPTED = "preempted"
    GAP = "gap"
    UNKNOWN_ATTEMPT = "unknown_attempt"
    MODEL_ERROR = "model_error"  # The attempt's pass failed or hung with no other sequence in it.
    BATCH_ERROR = "batch_error"  # It failed or hung with other sequences, any of which may be the cause.
    STALLED = "stalled"
    DECLINED = "declined"


class SequenceSpec(msgspec.Struct, array_like=True):
    """`packed_token_ids` holds the prompt, then the output tokens of earlier attempts."""

    request_id: str
    attempt_id: str
    packed_token_ids: bytes
    prompt_count: int
    sampling: SamplingParams
    cache_namespace: str
    copy_targets: list[Location] = msgspec.field(default_factory=list)
    block_sources: list[Location] = msgspec.field(default_factory=list)
    is_isolated: bool = False  # It shares no forward pass until its first token.
    cache_lifetime_s: float = 0.0  # For which other requests find its KV blocks after its last position.
    stored_count: int = 0  # The positions whose KV state the entry node expects some node to store.

    @property
    def is_private(self) -> bool:
        return is_private_namespace(self.cache_namespace, self.request_id)

    def count_reserved_blocks(self, position_count: int) -> int:
        return count_reserved_blocks(self.prompt_count, position_count - self.prompt_count, self.sampling.max_tokens)

    @property
    def input_count(self) -> int:
        return len(self.packed_token_ids) // TOKEN_ID_BYTES


class Deadline(msgspec.Struct, array_like=True):
    """An attempt's position in the queue, before its length is added. It is relative, because clocks differ."""

    remaining_s: float
    allowed_s: float  # From the request's previous token, or from its arrival.
    token_interval_s: float | None = None  # As configured. It sets the share of prompts.
    was_interrupted: bool = False  # By a fault.


class CachedPrefix(msgspec.Struct, array_like=True, frozen=True):
    """Tells entry nodes where a later prompt finds its prefix."""

    hashes: list[int]
    scope_hash: int
    namespace_hash: int
    lifetime_s: float
    is_stored: bool
    standbys: tuple[Location, ...] = ()  # Only for a conversation that keeps its copy.
    request_id: str = ""  # With `standbys`. It is in `uncopied_request_ids` until their copies are complete.


class RunningPrefix(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Tells entry nodes where a long prompt runs, so that those which start with it share its blocks."""

    namespace_hash: int
    hashes: dict[int, int]  # By block count, longest first.


class AdmissionLimits(msgspec.Struct, array_like=True, frozen=True):
    """Stage 0 declines a request that is not yet accepted if it has more than these, or if KV blocks lack (S3)."""

    backlog_count: int  # Waiting positions.
    sequence_count: int  # Attempts of the request's class and the higher ones.


class OpenAttempt(EpochMessage, tag="open_attempt"):
    fingerprint: str
    spec: SequenceSpec
    token_limit: int
    number: int  # Increases with each attempt of the sender.
    deadline: Deadline
    prefix: CachedPrefix | None  # Announced at the first token and at the end. None in a private namespace.
    priority: Priority = Priority.DEFAULT  # `Credits` report later changes of this and of the next field.
    is_preemptible: bool = False  # It has no client, so no token is due, and it yields its KV capacity at once.
    limits: AdmissionLimits | None = None  # Set while the request is not yet accepted.
    crash_position: int = 0  # The request may crash a stage before this position, and is a suspect until it is past.
    running_prefix: RunningPrefix | None = None
    is_last_retry: bool = False  # Another crash would fail the request, so it should run beside no other suspect.
    is_detached: bool = False  # It has no client, even if it is not preemptible. `Credits` report later changes.


class Credits(Message, tag="credits"):
    """Renews each listed attempt, and lets it run until it has produced that many output tokens."""

    token_limits: dict[str, int]
    priorities: dict[str, Priority]  # Of the attempts whose class is not the default.
    preemptible_ids: list[str]
    detached_ids: list[str] = msgspec.field(default_factory=list)


class SetStandbys(Message, tag="set_standbys"):
    attempt_id: str
    copy_targets: list[Location]


class CloseAttempt(Message, tag="close_attempt"):
    attempt_id: str
    is_finished: bool  # The request will have no further attempt.
    is_handover: bool = False  # Another entry node will take the request over, so the attempt keeps running.


class PrefixReused(Message, tag="prefix_reused"):
    """Every stage has opened the attempt, which starts at `position_count`. It precedes the first pass.

    A new prompt that waits for another attempt to compute its prefix gets an earlier one too.
    """

    attempt_id: str
    position_count: int
    own_count: int = 0  # The last of those positions, which earlier attempts of the same request have computed.
    is_overlapping: bool = False  # A last retry that may run beside other suspects, so no crash counts against it.


Token = tuple[str, int, int | None, bytes]  # Attempt id, token index, token id or None at the end, log probabilities.


class Tokens(Message, tag="tokens", gc=False):
    """Proves that the pipeline has just finished a micro-batch, even if it holds no token."""

    tokens: list[Token]


class AttemptAttached(Message, tag="attempt_attached"):
    """Answers an `OpenAttempt` whose request was already running. The sender now gets that attempt's tokens too."""

    attempt_id: str
    running_id: str  # Under which statuses list it.
    start_position: int | None  # None if a `PrefixReused` follows.
    copy_targets: list[Location]
    tokens: list[Token]  # That the `OpenAttempt` lacked.
    is_overlapping: bool = False  # As in `PrefixReused`.


class FindTokens(Message, tag="find_tokens"):
    """Asks for the tokens from `start_index` on that another entry node's attempt of the request has produced."""

    request_id: str
    attempt_id: str  # The sender's own.
    input_digest: bytes
    start_index: int


class TokensFound(Message, tag="tokens_found"):
    attempt_id: str
    start_index: int
    token_ids: list[int]
    logprobs: list[bytes]


class AttemptEnded(Message, tag="attempt_ended"):
    attempt_id: str
    reason: EndReason
    positions: PositionRange = (0, 1)  # Of the pass that failed, or else the first that had not passed the last stage.


class Prefill(msgspec.Struct, array_like=True, gc=False):
    """An attempt that has no token yet."""

    attempt_id: str
    due_in_s: float
    position_count: int  # That remain.
    is_waiting_for_kv: bool
    waited_s: float = 0.0
    is_opened: bool = False  # Every stage has said what it stores, so `position_count` leaves that out.
    total_count: int = 0  # With the finished positions.
    preceding_count: int = 0  # Unsent positions of other inputs before its next one. 0 while it has any in flight.
    priority: Priority = Priority.DEFAULT
    is_replay: bool = False
    fetch_s: float = 0.0  # That its slowest stage still needs to fetch blocks. 0 unless a stage has measured it.
    deferred_count: int = 0  # Of `position_count`. They follow a prefix that others await, and are due later.
    is_detached: bool = False  # It has no client, so no token is due.


class StatusIntervals(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The shortest times between two statuses that differ only in load and progress."""

    subscribed_s: float = 0.0  # While the recipient has attempts on the pipeline. Their tokens wait for its status.
    other_s: float = 0.0
    prefers_slots: bool = False  # The recipient gets so many tokens that several would share each `TOKEN_SLOT_S`.

    def is_close_to(self, other: "StatusIntervals") -> bool:
        pairs = (self.subscribed_s, other.subscribed_s), (self.other_s, other.other_s)
        return self == other or all(max(pair) <= 3 / 2 * min(pair) for pair in pairs)


class RequestStatus(Message, tag="request_status"):
    """Asks for a status at once, and for later ones at `intervals`."""

    intervals: StatusIntervals


class DetachedReservation(msgspec.Struct, frozen=True):
    """The KV blocks of attempts without a client that are not preemptible. Other prompts may backfill them."""

    block_count: int = 0
    spare_block_count: int = 0  # A prompt of at most this many blocks fits beside those attempts.
    max_backfill_tokens: int = 0  # A prompt with at most this `max_tokens` ends before they can start.

    def count_backfill_blocks(self, block_count: int, max_tokens: int, priority: Priority) -> int:
        """Return the reserved blocks that count as free for a prompt, because it does not delay those attempts."""
        can_backfill = block_count <= self.spare_block_count or max_tokens <= self.max_backfill_tokens
        return self.block_count if can_backfill and priority is not Priority.BATCH else 0


class PipelineStatus(EpochMessage, tag="pipeline_status"):
    is_ready: bool = False
    is_draining: bool = False
    is_advancing: bool = False  # A heartbeat has just returned, and found nothing overdue.
    interval_s: float = 0.0  # Until the next heartbeat.
    cost: PipelineCost = msgspec.field(default_factory=PipelineCost)
    free_block_count: int = 0  # Negative while attempts wait for KV capacity.
    prefills: list[Prefill] = msgspec.field(default_factory=list)
    other_sequence_count: int = 0  # Attempts of entry nodes other than the recipient.
    attempt_number: int = -1  # Of the recipient's latest attempt that this status includes.
    blocked_link: tuple[NodeId, NodeId] | None = None
    refusal: str | None = None
    failures: dict[int, str] = msgspec.field(default_factory=dict)  # Why each of these stages cannot work.
    uncopied_request_ids: list[str] = msgspec.field(default_factory=list)  # As in `RingReport`.
    prefixes: list[CachedPrefix] = msgspec.field(default_factory=list)  # Stored since the previous status.
    stage_speeds: list[StageSpeed] = msgspec.field(default_factory=list)  # Empty unless every stage reported one.
    idle_attempt_ids: list[str] = msgspec.field(default_factory=list)  # No stage works on these, or ahead of them.
    running_prefixes: list[RunningPrefix] = msgspec.field(default_factory=list)
    finished_count: int = 0  # The input positions that have passed every stage in this epoch.
    intervals: StatusIntervals = StatusIntervals()  # As the recipient has requested them.
    progress_age_s: float = math.inf  # Since the last sign of progress. Only for a recipient that may have missed it.
    kv_usage: KvUsage = KvUsage()
    other_batch_count: int = 0  # Of `other_sequence_count`.
    other_interactive_count: int = 0
    draft_counts: tuple[int, int] = (0, 0)  # The draft tokens that stage 0 has sent, and the accepted ones.
    unreachable_id: NodeId | None = None  # The member whose lost connection ended this epoch.
    unreachable_standby_ids: list[NodeId] = msgspec.field(default_factory=list)  # As in `RingReport`.
    detached_reservation: DetachedReservation = DetachedReservation()  # `free_block_count` excludes its blocks.

    def count_other_sequences(self, min_priority: Priority) -> int:
        if min_priority is Priority.INTERACTIVE:
            return self.other_interactive_count
        return self.other_sequence_count - self.other_batch_count * (min_priority is Priority.DEFAULT)

    @property
    def ring_time_s(self) -> float:
        return self.cost.ring_time_s


class WiringAnnouncement(EpochMessage, tag="wiring_announcement"):
    """Precedes the first ready status of an epoch."""

    fingerprint: str
    site: str
    members: list[ActorAddress]
    sampling_fields: frozenset[str] = frozenset()  # The fields of `SamplingParams` that every stage knows.
