"""The arguments and results of `RequestLog`."""

from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import msgspec

from stagewire.entry.records import Outcome

StoreId = str  # 16 hexadecimal digits, random for each data directory.
Ballot = tuple[int, int, int]  # A counter, a random number that identifies the proposer, and its sequence number.
RequestStatus = Literal["running", "decided", "erased"]

MIN_STORE_COUNT = 2  # No request is accepted on fewer stores.
OLD_REQUESTS_GROUP_ID = "import"  # Of the `BlockedGroup` that stands for the requests from before an upgrade.
ERASURE_DELAY_S = 60.0  # From the outcome of a request with `store: false`.


def get_lifetime_s(retention_s: float, is_stored: bool) -> float:
    """Return the time from a request's outcome until its erasure."""
    return retention_s if is_stored else min(ERASURE_DELAY_S, retention_s)


class Content(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What the log stores of a request. It is a MessagePack map, as is `record`, so both can gain fields."""

    record: bytes = b""  # An encoded `RequestRecord`, which the log never decodes. Empty in a tombstone.
    outcome: Outcome | None = None  # A tombstone's has only an `erasure_reason`, `deleted` or `expired`.
    token_ids: list[int] = []
    logprobs: list[bytes] = []
    timeline: bytes = b""


class OwnedBallot(NamedTuple):
    view_id: int
    ballot: Ballot


@dataclass(slots=True, eq=False)
class StoredRequest:
    """A request that a majority of its group has recorded. If it has an outcome, `content` is final."""

    request_id: str
    content: Content
    recorded_on: tuple[StoreId, ...] = ()  # At least two stores, except in a `RowChange`.
    is_created_here: bool = False  # This call's record was chosen, and not that of a concurrent retry.
    is_decided_here: bool = False  # This call completed the decision, whoever proposed it. A concurrent one may too.
    # The remaining fields are for the log.
    group_id: str = ""
    nonce: int = 0  # Tells this request from a later one with its key.
    expires_at_ms: int = 0
    owned_ballot: OwnedBallot | None = None

    @property
    def status(self) -> RequestStatus:
        if self.content.outcome is None:
            return "running"
        return "decided" if self.content.outcome.erasure_reason is None else "erased"

    @property
    def is_deleted(self) -> bool:
        return self.content.outcome is not None and self.content.outcome.erasure_reason == "deleted"


@dataclass(slots=True, eq=False)
class Location:
    """The id that a key has, or that `RequestLog.create_request` will give it."""

    request_id: str
    existing: StoredRequest | None = None  # It may be a tombstone.
    may_exist: bool = False  # A group that did not answer, or that has lost rows, may have accepted the key.
    unread_ids: list[str] = field(default_factory=list)  # As in `KeyLookup`.
    # The remaining fields are for the log.
    group_id: str = ""
    owned_ballot: OwnedBallot | None = None


@dataclass(slots=True)
class KeyLookup:
    requests: list[StoredRequest] = field(default_factory=list)  # One for each group: deleted, then preferred first.
    error_message: str | None = None  # Why another group of the shard may have one too, with the remedy.
    unread_ids: list[str] = field(default_factory=list)  # The key's id in each group that gave no answer.


class RowChange(NamedTuple):
    """A change of this store's rows. An outcome in `request` is final.

    A running request may be unconfirmed. If an outcome has been proposed, it has the record of that proposal.
    """

    request_id: str
    request: StoredRequest | None  # None if this store no longer holds the unfinished request.


class BlockedGroup(msgspec.Struct, frozen=True):
    """A group whose requests get 503."""

    group_id: str
    shard: int
    missing_addresses: list[str]  # Of the members that do not answer.
    message: str  # Names the missing stores and the remedy.
    late_addresses: list[str] = []  # Of all members, if enough of them are running, so that `forget` is no remedy.
