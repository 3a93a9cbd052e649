"""One store's copy of a request. Copies merge in any order to the same status and tokens."""

from collections.abc import Iterable

import msgspec
import xxhash
from msgspec.structs import replace

from stagewire.entry.records import ErasureReason, Outcome, RequestRecord
from stagewire.model.interface import SamplingParams

StoreId = str  # 16 hexadecimal digits, random for each data directory.
StoreSet = tuple[StoreId, ...]  # Sorted, without duplicates.
Ballot = tuple[int, int]  # A counter, and a random number that makes the ballot unique.

REPLICA_COUNT = 3
QUORUM_SIZE = 2
TOKEN_MISMATCH = "token_mismatch"
STAGE_UNAVAILABLE = "stage_unavailable"
ABANDONED = "abandoned"
REQUEST_EXPIRED = "request_expired"
NO_BALLOT: Ballot = (-1, 0)
INVALID_FINGERPRINT = "invalid"  # Of a stored record whose fields have the wrong types.
MAX_TOKEN_ID_BYTES = 5  # In MessagePack.

_OUTCOME_RANKS = {"failed": 1, "cancelled": 2, "completed": 3}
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


class _RecordOwner(msgspec.Struct):
    request_id: str
    principal: str
    created_at: float
    key_name: str = ""


class Proposal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An outcome that may have been chosen. With `NO_BALLOT` it has not, but a client may have received it."""

    ballot: Ballot
    outcome: Outcome


class RequestCopy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    request_id: str
    record: bytes  # An encoded `RequestRecord`. Only a node that serves the request decodes it.
    holders: StoreSet  # Stores that must hold a copy.
    recorded_on: StoreSet = ()  # Stores that are known to have fsynced one.
    token_ids: list[int] = []
    outcome: Outcome | None = None  # Final: two stores have accepted it.
    logprobs: list[bytes] = []  # See `compact_logprobs`.
    age_s: float = 0.0  # Of the outcome when the copy was read. Unlike a time, it means the same on every node.
    is_dormant: bool = False  # See `RetentionPolicy.is_dormant`. Alone, it may have expired elsewhere.
    ballot: Ballot = NO_BALLOT  # The highest that was promised.
    proposal: Proposal | None = None  # The one with the highest ballot, until there is an outcome.
    has_conflict: bool = False  # Another copy had other content or tokens, which a client may have received.

    @property
    def has_decision(self) -> bool:
        """Whether writing the copy serves to end the request, and not to accept it."""
        return self.outcome is not None or self.ballot != NO_BALLOT

    @property
    def is_accepted(self) -> bool:
        """Whether two stores are known to have recorded the request."""
        return self.outcome is not None or len(self.recorded_on) >= QUORUM_SIZE

    @property
    def byte_count(self) -> int:
        return len(self.record) + count_output_bytes(self.token_ids, self.logprobs)

    @property
    def is_tombstone(self) -> bool:
        return get_outcome_rank(self.outcome) == _TOMBSTONE_RANK

    @property
    def is_expiry_tombstone(self) -> bool:
        """Stores drop it at different times, so the others may have accepted a new request with its id since."""
        return self.outcome is not None and self.outcome.erasure_reason not in (None, "deleted")

    @property
    def precedence(self) -> int:
        """A store must fetch this copy if its own has a lower precedence."""
        if self.outcome is None:
            return 0 if self.proposal is None else self.proposal.ballot[0] - NO_BALLOT[0] + 1
        if self.is_tombstone:
            return TOMBSTONE_PRECEDENCE
        return get_outcome_rank(self.outcome) << 32 | self.has_conflict << 31 | len(self.token_ids)


def load_record(data: bytes) -> RequestRecord:
    """Decode a stored record. An invalid one, which 0.3.0 could store, keeps its owner, and no model can run it."""
    try:
        return decode_record(data)
    except msgspec.ValidationError:
        owner = msgspec.structs.asdict(msgspec.msgpack.decode(data, type=_RecordOwner))
        return RequestRecord(
            **owner, user="", fingerprint=INVALID_FINGERPRINT, prompt_ids=[], sampling=SamplingParams(max_tokens=0)
        )


def count_output_bytes(token_ids: list[int], logprobs: list[bytes]) -> int:
    """Return a bound on their size in a message."""
    return MAX_TOKEN_ID_BYTES * (len(token_ids) + len(logprobs)) + sum(map(len, logprobs))


def get_outcome_rank(outcome: Outcome | None) -> int:
    """Final outcomes differ only if two stores on each side of a partition have decided. The higher rank then wins."""
    if outcome is None:
        return 0
    return _OUTCOME_RANKS[outcome.status] if outcome.erasure_reason is None else _TOMBSTONE_RANK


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
    outcome = replace(
        create_cancel_outcome(unix_time, reason), outcome_id=copy.outcome.outcome_id if copy.outcome else 0
    )
    return RequestCopy(copy.request_id, b"", copy.holders, copy.recorded_on, [], outcome)


def create_mismatch_outcome(unix_time: float) -> Outcome:
    return Outcome(
        "failed", None, TOKEN_MISMATCH, "two copies of the request have different prompts or tokens", unix_time
    )


def _get_latest_outcome(copy: RequestCopy) -> Outcome | None:
    return copy.outcome or (copy.proposal.outcome if copy.proposal else None)


def _get_merge_rank(copy: RequestCopy) -> tuple[float, ...]:
    if copy.outcome and copy.is_tombstone:  # The one that erases more requests ranks higher.
        return (
            _TOMBSTONE_RANK,
            copy.outcome.erasure_reason == "deleted",
            copy.outcome.finished_at,
            copy.outcome.outcome_id,
            copy.age_s,
        )
    if outcome := copy.outcome:
        return get_outcome_rank(outcome), -outcome.finished_at, outcome.outcome_id, len(copy.token_ids), copy.age_s
    return (0, *copy.proposal.ballot, -copy.proposal.outcome.finished_at) if copy.proposal else (-1,)


def _is_reused_id(tombstone: RequestCopy, copy: RequestCopy) -> bool:
    if copy.is_tombstone or tombstone.outcome is None or not tombstone.is_expiry_tombstone:
        return False
    return msgspec.msgpack.decode(copy.record, type=_RecordOwner).created_at > tombstone.outcome.finished_at


def create_attempt_tombstone(copy: RequestCopy) -> RequestCopy:
    """Return a tombstone for a refused attempt of an expired request, which spares any later request with its id."""
    created_at = msgspec.msgpack.decode(copy.record, type=_RecordOwner).created_at
    return replace(create_tombstone(copy, "expired", created_at), recorded_on=())


def are_copies_conflicting(copy: RequestCopy, other: RequestCopy) -> bool:
    if copy.is_tombstone or other.is_tombstone:
        return False
    shorter, longer = sorted((copy, other), key=lambda candidate: len(candidate.token_ids))
    is_shorter_complete = (outcome := _get_latest_outcome(shorter)) is not None and outcome.status == "completed"
    return (
        has_token_mismatch(longer.token_ids, shorter.token_ids)
        or (is_shorter_complete and longer.token_ids != shorter.token_ids)
        or not has_same_content(copy.record, other.record)
    )


def merge_copies(copy: RequestCopy, other: RequestCopy) -> RequestCopy:
    """Prefer a tombstone, then an outcome, then the proposal with the higher ballot, and add the longer token list.

    After a conflict, only an outcome or a proposal keeps tokens, and only its own.
    """
    winner = max(copy, other, key=_get_merge_rank)
    if winner.is_tombstone and _is_reused_id(winner, later := other if winner is copy else copy):
        return later
    holders = merge_store_sets(copy.holders, other.holders)
    recorded_on = merge_store_sets(copy.recorded_on, other.recorded_on)
    if winner.is_tombstone:  # The stores that recorded the request have not necessarily recorded its tombstone.
        is_same_kind = copy.is_tombstone and other.is_tombstone
        return replace(winner, holders=holders, recorded_on=recorded_on if is_same_kind else winner.recorded_on)
    outcome = _get_latest_outcome(winner)
    is_mismatch = outcome is not None and outcome.error_code == TOKEN_MISMATCH
    has_conflict = is_mismatch or copy.has_conflict or other.has_conflict or are_copies_conflicting(copy, other)
    source = winner if has_conflict else max(copy, other, key=lambda candidate: len(candidate.token_ids))
    is_expired = winner.outcome is not None and winner.outcome.error_code == REQUEST_EXPIRED  # It may have been erased.
    has_tokens = not (is_mismatch or is_expired) and (outcome is not None or not has_conflict)
    return replace(
        winner,
        holders=holders,
        recorded_on=recorded_on,
        token_ids=source.token_ids if has_tokens else [],
        logprobs=source.logprobs if has_tokens else [],
        is_dormant=copy.is_dormant and other.is_dormant,
        ballot=NO_BALLOT if winner.outcome else max(copy.ballot, other.ballot),
        proposal=None if winner.outcome else winner.proposal,
        has_conflict=has_conflict,
    )
