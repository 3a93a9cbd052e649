"""One member's state of one request. It is part of the storage format."""

import enum
from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.ids import format_request_id
from stagewire.entry.request_log.interface import Ballot, Content, StoredRequest, StoreId

NO_BALLOT: Ballot = (-1, 0, 0)
MIN_BALLOT: Ballot = (0, 0, 0)

# A nonce is this base plus the request's creation time and random bits. Formats 1 to 4 gave it a lower, random value.
TIMED_NONCE_BASE = 2**62
NONCE_RANDOM_BITS = 22
CLOSED_GROUP_BIT = 1  # It replaces a random bit, and is set if the group was closed at the request's creation.

_ERASURE_RANKS = {None: 0, "expired": 1, "deleted": 2}

BodyId = tuple[str, int]  # Key and nonce.

_decode_content = msgspec.msgpack.Decoder(Content).decode


class RowState(enum.IntEnum):
    ABSENT = 0  # The row has only a ballot.
    RUNNING = 1
    PROPOSED = 2
    DECIDED = 3
    ERASED = 4


class Value(msgspec.Struct, frozen=True, array_like=True, gc=False):
    nonce: int
    body: bytes  # An encoded `Content`. Empty in a tombstone.
    expires_at_ms: int = 0  # Group time. It is positive exactly if the value has an outcome.
    erasure_reason: Literal["deleted", "expired"] | None = None
    is_ephemeral: bool = False  # Its content must leave the write-ahead log promptly when it expires.
    has_bare_id: bool = False  # An earlier format accepted the request, so its id is its key.

    @property
    def created_at_ms(self) -> int:
        """The group time of its creation, or 0 if that is unknown."""
        return max(self.nonce - TIMED_NONCE_BASE, 0) >> NONCE_RANDOM_BITS

    @property
    def is_from_closed_group(self) -> bool:
        """Whether other histories of its group may never have had the request, whatever its age."""
        return self.nonce >= TIMED_NONCE_BASE and bool(self.nonce & CLOSED_GROUP_BIT)

    @property
    def precedence(self) -> tuple[int, int, int]:
        """Of two decided values of one key, the later request wins, then the tombstone, and then the later expiry."""
        return self.created_at_ms, _ERASURE_RANKS[self.erasure_reason], self.expires_at_ms

    def merge(self, other: "Value") -> "Value":
        """Return the winner of two decided values. A tombstone must outlast every copy of its request."""
        loser, winner = sorted((other, self), key=lambda value: value.precedence)
        if winner.nonce == loser.nonce and winner.expires_at_ms < loser.expires_at_ms:
            return replace(winner, expires_at_ms=loser.expires_at_ms)
        return winner

    def erase(self, reason: Literal["deleted", "expired"]) -> "Value":
        return self if self.erasure_reason else replace(self, body=b"", erasure_reason=reason)

    def apply_expiry(self, time_s: float) -> "Value":
        return self.erase("expired") if self.expires_at_ms <= 1000 * time_s else self

    def format_request_id(self, key: str, group_id: str) -> str:
        return key if self.has_bare_id else format_request_id(key, group_id)

    def decode_request(self, key: str, group_id: str, recorded_on: tuple[StoreId, ...] = ()) -> StoredRequest:
        if reason := self.erasure_reason:
            outcome = Outcome(
                "cancelled", error_code="cancelled", error_message="the request was cancelled", erasure_reason=reason
            )
            content = Content(outcome=outcome)
        else:
            content = _decode_content(self.body)
        return StoredRequest(
            self.format_request_id(key, group_id),
            content,
            recorded_on,
            group_id=group_id,
            nonce=self.nonce,
            expires_at_ms=self.expires_at_ms,
        )


class Register(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: str
    value: Value | None = None
    ballot: Ballot = NO_BALLOT  # With which `value` was accepted in the current view.
    promise: Ballot = NO_BALLOT
    is_decided: bool = False

    @property
    def state(self) -> RowState:
        if self.value is None:
            return RowState.ABSENT
        if self.is_decided:
            return RowState.ERASED if self.value.erasure_reason else RowState.DECIDED
        return RowState.PROPOSED if self.value.expires_at_ms else RowState.RUNNING

    @property
    def byte_count(self) -> int:
        return len(self.key) + (len(self.value.body) if self.value else 0)

    @property
    def body_id(self) -> BodyId | None:
        """A running request's body never changes, and has its prompt. A view change therefore only refers to it."""
        return (self.key, self.value.nonce) if self.value and self.state == RowState.RUNNING else None

    def replace_body(self, body: bytes) -> "Register":
        return replace(self, value=self.value and replace(self.value, body=body))

    def decode_request(self, group_id: str) -> StoredRequest | None:
        """Omit an outcome that is only proposed, since another one may be chosen."""
        if self.value is None:
            return None
        request = self.value.decode_request(self.key, group_id)
        if not self.is_decided:
            request.content = Content(request.content.record)
        return request
