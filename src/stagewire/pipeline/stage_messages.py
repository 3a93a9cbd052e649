"""The messages that carry sequences, activations and KV blocks between stages."""

import math

import msgspec

from stagewire.actor import Message
from stagewire.pipeline.messages import EndReason, EpochMessage, Location, PositionRange, SequenceSpec, Token

# A sampled token and its drafts, if a segment has drafts or follows some. The token commits all earlier positions.
DraftTokens = list[int]
# Attempt id, first position, number of positions, and the tokens of decoded positions (else 0).
Segment = tuple[str, int, int, int | DraftTokens]


class OpenSequence(EpochMessage, tag="open_sequence"):
    spec: SequenceSpec
    position_time_s: float  # For the replay of one position, which is the alternative to fetching its KV row.
    ring_time_s: float


class SequenceOpened(EpochMessage, tag="sequence_opened"):
    attempt_id: str
    block_count: int  # Pinned on the sender.
    row_count: int  # After those blocks.
    inherited_count: int | None = None  # The first of those blocks, which other requests have computed.


class FetchProgress(EpochMessage, tag="fetch_progress"):
    """The sender has not opened the attempt yet, because the source of its blocks is still sending."""

    attempt_id: str
    remaining_s: float = 0.0  # At the source's rate so far.
    block_count: int = 0  # Pinned on the sender so far.


class SetCopyTargets(EpochMessage, tag="set_copy_targets"):
    attempt_id: str
    copy_targets: list[Location]


class CloseSequence(EpochMessage, tag="close_sequence"):
    attempt_id: str
    is_finished: bool  # The request will have no further attempt.


class SequenceFailed(EpochMessage, tag="sequence_failed"):
    attempt_id: str
    reason: EndReason
    positions: PositionRange | None = None  # Of the pass that failed.


class StageFailed(EpochMessage, tag="stage_failed"):
    """Spares the first stage the wait for a heartbeat."""

    stage: int
    reason: str


class Batch(EpochMessage, tag="batch", gc=False):
    """A micro-batch. It tags a payload of one activation for each position of `segments`, in their order."""

    number: int
    segments: list[Segment]
    due_in_s: float = 0.0  # Unused. It keeps the later fields at their index on the wire.
    prefill_share: float = 0.0  # Positive on the bulk lanes: their share of a stage's time while both kinds wait.


class BatchFinished(EpochMessage, tag="batch_finished", gc=False):
    number: int
    tokens: list[Token]


class LinkProbe(EpochMessage, tag="link_probe"):
    """Tags a payload as large as activations. It proves that a lane works, and measures its rate."""

    is_bulk: bool


class BlockHeader(msgspec.Struct, array_like=True, gc=False):
    key: bytes
    byte_count: int
    checksum: int
    origin: int = 0  # As in `Block`.


class BlockRange(msgspec.Struct, array_like=True):
    """Consecutive blocks of one request. `previous_key` is that of the block before them, or empty."""

    request_id: str
    previous_key: bytes
    headers: list[BlockHeader]
    is_fetched: bool = False  # Otherwise it is a standby copy.
    cache_lifetime_s: float = 0.0  # For which other requests find these blocks after their arrival.
    is_idle: bool = False  # The request has finished.


class RowRange(msgspec.Struct, array_like=True, gc=False):
    """The rows from `start_index` on of the incomplete block that follows `previous_key`."""

    request_id: str
    previous_key: bytes
    start_index: int
    packed_token_ids: bytes  # From the start of the block.
    byte_count: int
    checksum: int


class Conversation(msgspec.Struct, array_like=True, frozen=True):
    """The blocks that a finished request leaves on one stage for its next turn. The times are on the holder's clock."""

    request_id: str
    root_key: bytes
    stage_index: int
    keys: list[bytes]
    stable_count: int  # A later turn starts with this many of `keys`.
    expires_at: float  # Of the blocks.
    kept_until: float  # After that, a lost copy is not restored.
    is_sender_leaving: bool = False  # The sender drains, so the recipient becomes the only holder.
    stable_digest: bytes = b""  # Of the tokens of those blocks, so that the next turn need not hash each of them.

    def shift_times(self, offset_s: float) -> "Conversation":
        return msgspec.structs.replace(
            self, expires_at=self.expires_at + offset_s, kept_until=self.kept_until + offset_s
        )


class ConversationHeld(Message, tag="conversation_held"):
    """Answers a copy. The sender also reports a later eviction."""

    stable_key: bytes
    request_id: str
    is_held: bool
    is_sender_leaving: bool = False  # It drains, so it takes no copy.
    missing_count: int = 0  # The blocks that an incomplete copy lacks, if the sender's disk has room for them.


class StoreBlocks(Message, tag="store_blocks"):
    """Tags a payload that holds the blocks of `ranges` and then the rows of `row_ranges`."""

    ranges: list[BlockRange]
    row_ranges: list[RowRange]
    released_request_ids: list[str]
    ended_fetch_ids: list[int] = msgspec.field(default_factory=list)  # No further block follows for these.
    copied_conversations: list[Conversation] = msgspec.field(default_factory=list)  # Their last blocks have been sent.
    moved_conversations: list[Conversation] = msgspec.field(default_factory=list)  # Other stages hold these now.


class FindBlocks(Message, tag="find_blocks"):
    """The recipient retains the blocks that it finds for the request."""

    query_id: int
    request_id: str
    keys: list[bytes]


class BlocksFound(Message, tag="blocks_found"):
    query_id: int
    block_count: int  # The sender has this many of the first keys.
    sent_at: float | None = None  # On the sender's clock.


class FetchBlocks(Message, tag="fetch_blocks"):
    """Asks for `StoreBlocks` messages. It replaces the sender's earlier fetch with `fetch_id`, so no keys cancel it."""

    fetch_id: int
    request_id: str
    previous_key: bytes
    keys: list[bytes]
    block_replay_s: float = math.inf  # The fetch ends if the source's disk stays slower than that.


BulkBody = Batch | StoreBlocks | LinkProbe


class BulkFrame(Message, tag="bulk_frame"):
    """Frames of one session are numbered from 0. A sender starts a higher session after a possible loss."""

    session: int
    number: int
    needs_acknowledgement: bool
    body: BulkBody
    is_partial: bool = False  # The next frame continues the payload.


class BulkAcknowledgement(Message, tag="bulk_acknowledgement", gc=False):
    """The sender has received every frame of `session` up to `number`."""

    session: int
    number: int
