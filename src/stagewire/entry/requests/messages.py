"""The messages between a request's drivers and the members of its group. None of them is needed for a right answer."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from stagewire.actor import Message
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import Outcome
from stagewire.entry.token_range import MAX_MESSAGE_BYTES, TokenRange
from stagewire.transport.interface import NodeId

REQUEST_ACTOR_ID = "requests"

T = TypeVar("T")


class DriverStatus(msgspec.Struct, array_like=True, gc=False):
    node_id: NodeId
    status: str
    is_stalled: bool  # Its node can neither advance nor end the request, so another node may help.
    has_client: bool
    fingerprint: str  # Empty if the driver's node lacks the request's model.
    recorded_on: tuple[str, ...] = ()  # Empty unless the driver knows that a majority has recorded the request.
    timeline: bytes = b""  # An encoded `Timeline`.


class Progress(msgspec.Struct, array_like=True, gc=False):
    request_id: str
    tokens: TokenRange
    checkpoint: Checkpoint
    driver: DriverStatus | None = None  # In heartbeats, and when a member forwards it.
    outcome: Outcome | None = None  # Decided. Only a member sends it, with the outcome's tokens.

    def split_progress(self) -> list["Progress"]:
        *parts, last_part = self.tokens.split_range()
        if not parts:
            return [self]
        return [*(replace(self, tokens=part, outcome=None) for part in parts), replace(self, tokens=last_part)]


class ProgressBatch(Message, tag="progress_batch"):
    """From a driver to a member."""

    items: list[Progress]
    is_release: bool = False  # The sender stops driving these requests.


class ForwardedProgress(Message, tag="forwarded_progress"):
    """From a member to a driver: the progress of another driver, or the outcome."""

    items: list[Progress]


class ResendTokens(Message, tag="resend_tokens"):
    """The sender missed a `ProgressBatch`, and needs these requests' tokens from index 0."""

    request_ids: list[str]


class DriverReport(msgspec.Struct, array_like=True, gc=False):
    """What a member last heard from one driver. The checkpoint's stall timer includes `age_s`."""

    driver: DriverStatus
    checkpoint: Checkpoint
    token_count: int
    age_s: float
    is_live: bool


class Query(msgspec.Struct, array_like=True, gc=False):
    query_id: int
    request_id: str
    client_owner: str  # Of the call that is about to resume the request, or empty.
    is_cancel: bool = False


class QueryBatch(Message, tag="query_batch"):
    items: list[Query]


class QueryReply(msgspec.Struct, array_like=True, gc=False):
    query_id: int
    tokens: TokenRange
    reports: list[DriverReport] | None = None  # None if another part of `tokens` follows.
    # From the recent queries. Majorities intersect, so of a concurrent resume and cancel, one sees the other.
    clients: list[tuple[NodeId, str]] = []  # With the owner.
    is_cancelling: bool = False
    running_view: tuple[int, int] | None = None  # The id and majority of `RequestLog.find_running_view`.
    recorded_on: tuple[str, ...] = ()  # As in `Follower`.


class QueryReplyBatch(Message, tag="query_reply_batch"):
    items: list[QueryReply]


class CancelRequest(Message, tag="cancel_request"):
    """Stops the request on a node. The only driver also proposes, and replies after its attempt to decide."""

    request_id: str
    is_only_driver: bool


class CancelReply(Message, tag="cancel_reply"):
    token_count: int = 0  # That the node has sent to the members, for the caller to propose.


class Claim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """For the right to report an outcome. A member grants it to the first claim that it receives."""

    request_id: str
    finished_at: float  # Tells the outcome from that of a later request with the same id.
    is_proposer: bool
    claim_id: int
    replaced_id: int = 0  # A claim whose process has ended. A member that has not seen it closed grants this one.


class ClaimBatch(Message, tag="claim_batch"):
    items: list[Claim]


class GrantBatch(Message, tag="grant_batch"):
    items: list[tuple[int, int]]  # The id of each claim, and of the one that was granted.
    is_repeated: bool = False  # The member asks whether the claims are closed.


class ClosedClaims(Message, tag="closed_claims"):
    """The sender has reported these outcomes, or another node has won them."""

    claim_ids: list[int]


def split_batch(items: Iterable[T], get_tokens: Callable[[T], TokenRange]) -> Iterator[list[T]]:
    """Yield lists of at most `MAX_MESSAGE_BYTES` of tokens, or of one item."""
    part: list[T] = []
    part_bytes = 0
    for item in items:
        item_bytes = get_tokens(item).count_bytes()
        if part and part_bytes + item_bytes > MAX_MESSAGE_BYTES:
            yield part
            part, part_bytes = [], 0
        part.append(item)
        part_bytes += item_bytes
    if part:
        yield part
