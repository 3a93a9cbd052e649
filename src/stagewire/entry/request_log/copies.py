"""One store's copy of a request. Copies merge in any order to the same status and tokens."""

from collections.abc import Iterable

import msgspec
import xxhash

from stagewire.entry.records import ErasureReason, Outcome, RequestRecord

StoreId = str  # 16 hexadecimal digits, random for each data directory.
StoreSet = tuple[StoreId, ...]  # Sorted, without duplicates.

REPLICA_COUNT = 3
QUORUM_SIZE = 2
TOKEN_MISMATCH = "token_mismatch"
STAGE_UNAVAILABLE = "stage_unavailable"

_OUTCOME_RANKS = {"failed": 1, "cancelled": 2, "completed": 3}
_MISMATCH_RANK = 4
_TOMBSTONE_RANK = 5
TOMBSTONE_PRECEDENCE = _TOMBSTONE_RANK << 32

encode_record = msgspec.msgpack.Encoder().encode
decode_record = msgspec.msgpack.Decoder(RequestRecord).decode


class _RecordContent(msgspec.Struct):
    """The fields of a `RequestRecord` that determine its output."""

    fingerprint: msgspec.Raw
    prompt_ids: msgspec.Raw
    sampling: msgspec.Raw


_decode_content = msgspec.msgpack.Decoder(_RecordContent).decode


class RequestCopy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    request_id: str
    record: bytes  # An encoded `RequestRecord`. Only a node that serves the request decodes it.
    holders: StoreSet  # Stores that must hold a copy.
    recorded_on: StoreSet = ()  # Stores that are known to have fsynced one.
    token_ids: list[int] = []
    outcome: Outcome | None = None
    logprobs: list[bytes] = []  # See `compact_logprobs`.
    age_s: float = 0.0  # Of the outcome when the copy was read. Unlike a time, it means the same on every node.
    is_dormant: bool = False  # See `RetentionPolicy.is_dormant`. Alone, it may have expired elsewhere.

    @property
    def is_tombstone(self) -> bool:
        return get_outcome_rank(self.outcome) == _TOMBSTONE_RANK

    @property
    def precedence(self) -> int:
        """A store must fetch this copy if its own has a lower precedence. Unfinished copies are all equal."""
        rank = get_outcome_rank(self.outcome)
        return rank << 32 | (len(self.token_ids) if 0 < rank < _MISMATCH_RANK else 0)


def get_outcome_rank(outcome: Outcome | None) -> int:
    if outcome is None:
        return 0
    if outcome.erasure_reason is not None:
        return _TOMBSTONE_RANK
    return _MISMATCH_RANK if outcome.error_code == TOKEN_MISMATCH else _OUTCOME_RANKS[outcome.status]


def is_recoverable_failure(outcome: Outcome | None) -> bool:
    """Whether one driver failed for a reason that need not stop another driver."""
    return get_outcome_rank(outcome) == _OUTCOME_RANKS["failed"]


def is_stall_failure(outcome: Outcome | None) -> bool:
    return outcome is not None and outcome.error_code == STAGE_UNAVAILABLE


def is_client_ahead(client_token_count: int, known_count: int, record: RequestRecord) -> bool:
    """Whether a client has more than `known_count` tokens, and no more than `record` can produce."""
    return known_count < client_token_count <= record.sampling.max_tokens


def is_stale_failure(copy: RequestCopy, client_token_count: int) -> bool:
    """Whether the stall timer that failed `copy` started before the last of a client's `client_token_count` tokens."""
    if copy.outcome is None or not is_stall_failure(copy.outcome):
        return False
    known_count = max(len(copy.token_ids), copy.outcome.client_token_count)
    return is_client_ahead(client_token_count, known_count, decode_record(copy.record))


def merge_store_sets(store_ids: StoreSet, other_ids: Iterable[StoreId]) -> StoreSet:
    return store_ids if store_ids == other_ids else tuple(sorted({*store_ids, *other_ids}))


def has_token_mismatch(token_ids: list[int], other_ids: list[int], start_index: int = 0) -> bool:
    """Compare the overlap of `token_ids` with `other_ids`, whose first token has the index `start_index`."""
    overlap = token_ids[start_index : start_index + len(other_ids)]
    return overlap != other_ids[: len(overlap)]


def compute_content_hash(record: bytes) -> int:
    """Two nodes may accept one idempotent id with different content, such as a date that the chat template prints."""
    return xxhash.xxh3_64_intdigest(encode_record(_decode_content(record)))


def compute_digest(record: RequestRecord) -> str:
    return f"{compute_content_hash(encode_record(record)):016x}"


def has_same_content(record: bytes, other: bytes) -> bool:
    return record == other or compute_content_hash(record) == compute_content_hash(other)


def compact_logprobs(logprobs: list[bytes]) -> list[bytes]:
    """Return one element for each token, or none if the request did not ask for logprobs."""
    return list(logprobs) if any(logprobs) else []


def expand_logprobs(logprobs: list[bytes], token_count: int) -> list[bytes]:
    return list(logprobs) or [b""] * token_count


def create_cancel_outcome(unix_time: float, erasure_reason: ErasureReason | None = None) -> Outcome:
    message = "the request was cancelled"
    return Outcome("cancelled", None, "cancelled", message, unix_time, erasure_reason=erasure_reason)


def create_tombstone(copy: RequestCopy, reason: ErasureReason, unix_time: float) -> RequestCopy:
    return RequestCopy(
        copy.request_id, b"", copy.holders, copy.recorded_on, [], create_cancel_outcome(unix_time, reason)
    )


def create_mismatch_outcome(unix_time: float) -> Outcome:
    return Outcome(
        "failed", None, TOKEN_MISMATCH, "two copies of the request have different prompts or tokens", unix_time
    )


def create_mismatch_copy(copy: RequestCopy, unix_time: float) -> RequestCopy:
    failed = RequestCopy(copy.request_id, copy.record, copy.holders, outcome=create_mismatch_outcome(unix_time))
    return merge_copies(copy, failed, unix_time)


def _get_merge_rank(copy: RequestCopy) -> tuple[float, ...]:
    """A later token disproves `stage_unavailable`, so that failure loses to an unfinished copy with more tokens.

    Of two equal outcomes the earlier one wins, so that one of two drivers reports the request.
    """
    if copy.outcome is None:
        return 0, len(copy.token_ids), -1
    if is_stall_failure(copy.outcome):
        return 0, len(copy.token_ids), copy.outcome.client_token_count, -copy.outcome.finished_at
    return get_outcome_rank(copy.outcome), -copy.outcome.finished_at


def merge_copies(copy: RequestCopy, other: RequestCopy, unix_time: float) -> RequestCopy:
    """Return the longer token list with the higher outcome, or a failure if the records or the tokens conflict."""
    winner = max(copy, other, key=_get_merge_rank)
    shorter, longer = sorted((copy, other), key=lambda candidate: len(candidate.token_ids))
    is_shorter_complete = shorter.outcome is not None and shorter.outcome.status == "completed"
    token_ids, outcome, age_s = longer.token_ids, winner.outcome, winner.age_s
    if get_outcome_rank(outcome) >= _MISMATCH_RANK:
        token_ids = []
    elif (
        has_token_mismatch(token_ids, shorter.token_ids)
        or (is_shorter_complete and token_ids != shorter.token_ids)
        or not has_same_content(copy.record, other.record)
    ):
        token_ids, outcome, age_s = [], create_mismatch_outcome(unix_time), 0.0
    holders = merge_store_sets(copy.holders, other.holders)
    recorded_on = merge_store_sets(copy.recorded_on, other.recorded_on)
    logprobs = longer.logprobs if token_ids else []
    return RequestCopy(copy.request_id, winner.record, holders, recorded_on, token_ids, outcome, logprobs, age_s)
