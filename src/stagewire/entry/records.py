"""The input and the outcome of a request. Both are part of the request log's format."""

import math
from typing import Literal

import msgspec
import xxhash
from msgspec.structs import asdict, replace

from stagewire.entry.errors import TOKEN_MISMATCH
from stagewire.model.interface import FinishReason, SamplingParams
from stagewire.pipeline.priority import Priority

OutcomeStatus = Literal["completed", "failed", "cancelled"]
ErasureReason = Literal["deleted", "not_stored", "expired", "expired_with_absent_holder"]

UNNAMED_KEY_NAME = "unnamed"
INVALID_FINGERPRINT = "invalid"  # Of a stored record whose fields have the wrong types.


class RequestRecord(msgspec.Struct, frozen=True):
    request_id: str
    principal: str  # A hash of the API key.
    user: str
    created_at: float  # Unix seconds.
    fingerprint: str
    prompt_ids: list[int]  # Empty after `drop_prompt`.
    sampling: SamplingParams
    presentation: bytes = b""  # JSON that only the API reads.
    cache_namespace: str = ""  # Requests share cached prefixes only within one. Empty means `principal` and `user`.
    key_name: str = ""  # Of the API key, for metrics and events.
    weight: float = 1.0  # Of the API key's fair share.
    is_stored: bool = True  # False erases the request from every store shortly after its outcome.
    is_background: bool = False  # It keeps its priority with no client attached.
    has_random_id: bool = False  # Otherwise a retry may have created another request with this id.
    has_date: bool = False  # The prompt may contain the day of `created_at`.
    min_retention_s: float = math.inf  # `retention_s` at its acceptance. It also bounds the lifetime of its prefix.
    dropped_prompt_count: int = 0
    digest: str = ""  # Set by `drop_prompt`.
    priority: Priority = Priority.DEFAULT
    traceparent: str = ""  # The caller's W3C Trace Context header, if it was valid.
    is_key_best_effort: bool = False  # It is accepted even if an earlier run of its idempotency key cannot be excluded.
    cache_scope: str = ""  # If set, it or an earlier try of its key may have shared prefixes within that scope.

    def count_prompt_tokens(self) -> int:
        return len(self.prompt_ids) or self.dropped_prompt_count

    @property
    def tenant(self) -> str:
        return get_tenant(self.principal, self.key_name)

    @property
    def trace_id(self) -> str | None:
        return get_trace_id(self.traceparent)

    def compute_digest(self) -> str:
        """Hash what determines the output. One body can give different records, as when a template prints the date."""
        if self.digest:
            return self.digest
        content = {"fingerprint": self.fingerprint, "prompt_ids": self.prompt_ids, "sampling": self.sampling}
        return xxhash.xxh3_64_hexdigest(encode_record(content))

    def drop_prompt(self, digest: str) -> "RequestRecord":
        """Return the record to store with the outcome. `digest` is the result of `compute_digest`."""
        sampling, token_count = replace(self.sampling, grammar=""), self.count_prompt_tokens()  # It has the schemas.
        return replace(self, prompt_ids=[], sampling=sampling, dropped_prompt_count=token_count, digest=digest)

    def belongs_to(self, owner: str) -> bool:
        """`owner` is a principal, or a result of `format_owner`."""
        principal, _, key_name = owner.partition(":")
        return principal == self.principal or (bool(key_name) and key_name == self.key_name)


class _RecordOwner(msgspec.Struct):
    request_id: str
    principal: str
    created_at: float
    key_name: str = ""


encode_record = msgspec.msgpack.Encoder().encode
decode_record = msgspec.msgpack.Decoder(RequestRecord).decode


def load_record(data: bytes) -> RequestRecord:
    """Decode a stored record. An invalid one, which 0.3.0 could store, keeps its owner, and no model can run it."""
    try:
        return decode_record(data)
    except msgspec.ValidationError:
        owner = asdict(msgspec.msgpack.decode(data, type=_RecordOwner))
        return RequestRecord(
            **owner, user="", fingerprint=INVALID_FINGERPRINT, prompt_ids=[], sampling=SamplingParams(max_tokens=0)
        )


def format_owner(principal: str, key_name: str) -> str:
    """Return an owner of the requests of `principal`, and of those of every key named `key_name`."""
    return f"{principal}:{key_name}"


def get_tenant(principal: str, key_name: str) -> str:
    """Return what capacity is divided among: all keys with one name, or one key without a name."""
    return principal if key_name in ("", UNNAMED_KEY_NAME) else key_name


def get_trace_id(traceparent: str) -> str | None:
    return traceparent.split("-")[1] if traceparent else None


def get_key_name(owner: str) -> str:
    return owner.partition(":")[2]


class Outcome(msgspec.Struct, frozen=True, omit_defaults=True):
    status: OutcomeStatus
    finish_reason: FinishReason | None = None
    error_code: str | None = None
    error_message: str | None = None
    finished_at: float = 0.0  # Unix seconds.
    cached_token_count: int = 0
    outcome_id: int = 0  # Only formats 1 to 3 use it.
    erasure_reason: ErasureReason | None = None  # Set in a tombstone, which has no record and no tokens.
    proposer_id: str = ""  # The node that created the outcome.
    first_token_at: float | None = None  # Unix seconds, if that node received the first token.


def create_cancel_outcome(unix_time: float, cached_token_count: int = 0) -> Outcome:
    return Outcome("cancelled", None, "cancelled", "the request was cancelled", unix_time, cached_token_count)


def create_mismatch_outcome(unix_time: float) -> Outcome:
    message = "two copies of the request have different prompts or tokens"
    return Outcome("failed", None, TOKEN_MISMATCH, message, unix_time)
