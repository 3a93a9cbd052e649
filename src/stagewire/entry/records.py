"""The input and the outcome of a request. Both are part of the request log's format."""

import math
from typing import Literal

import msgspec

from stagewire.model.interface import FinishReason, SamplingParams

OutcomeStatus = Literal["completed", "failed", "cancelled"]
ErasureReason = Literal["deleted", "not_stored", "expired", "expired_with_absent_holder"]


class RequestRecord(msgspec.Struct, frozen=True):
    request_id: str
    principal: str  # A hash of the API key.
    user: str
    created_at: float  # Unix seconds.
    fingerprint: str
    prompt_ids: list[int]
    sampling: SamplingParams
    presentation: bytes = b""  # JSON that only the API reads.
    cache_namespace: str = ""  # Requests share cached prefixes only within one. Empty means `principal` and `user`.
    key_name: str = ""  # Of the API key, for metrics and events.
    weight: float = 1.0  # Of the API key's fair share.
    is_stored: bool = True  # False erases the request from every store shortly after its outcome.
    is_background: bool = False  # It keeps its priority with no client attached.
    has_random_id: bool = False  # Otherwise a retry may have created another request with this id.
    has_date: bool = False  # The prompt may contain the day of `created_at`.
    min_retention_s: float = math.inf  # Among the entry nodes at its creation. It bounds the lifetime of its prefix.

    def belongs_to(self, owner: str) -> bool:
        """`owner` is a principal, or a result of `format_owner`."""
        principal, _, key_name = owner.partition(":")
        return principal == self.principal or (bool(key_name) and key_name == self.key_name)


def format_owner(principal: str, key_name: str) -> str:
    """Return an owner of the requests of `principal`, and of those of every key named `key_name`."""
    return f"{principal}:{key_name}"


def get_key_name(owner: str) -> str:
    return owner.partition(":")[2]


class Outcome(msgspec.Struct, frozen=True, omit_defaults=True):
    status: OutcomeStatus
    finish_reason: FinishReason | None = None
    error_code: str | None = None
    error_message: str | None = None
    finished_at: float = 0.0  # Unix seconds.
    cached_token_count: int = 0
    outcome_id: int = 0  # Random. The node that created the outcome recognizes it by this, also in a tombstone.
    erasure_reason: ErasureReason | None = None  # Set in a tombstone, which has no record and no tokens.
