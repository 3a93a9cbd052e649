"""Converts between a `RequestCopy` and its checksummed row in the table `requests`."""

import math
from contextlib import suppress
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import asdict, replace

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import (
    NO_BALLOT,
    Ballot,
    Proposal,
    RequestCopy,
    StoreSet,
    create_tombstone,
    merge_store_sets,
)
from stagewire.entry.request_log.retention import RetentionPolicy, RowKind


class _RecordHeader(msgspec.Struct):
    """Release 0.3.0 stored records with None in other fields, which do not decode as a `RequestRecord`."""

    request_id: str
    created_at: float
    is_stored: bool | None = True


class _Output(msgspec.Struct, array_like=True, gc=False):
    """The fields of a `RequestCopy` in the column `output`. Versions 1 and 2 wrote the first two."""

    token_ids: list[int]
    outcome: Outcome | None
    ballot: Ballot = NO_BALLOT
    proposal: Proposal | None = None
    has_conflict: bool = False


class _Presentation(msgspec.Struct):
    background: bool | None = False


_TOMBSTONE_KINDS = {"deleted": RowKind.DELETED_TOMBSTONE, "expired_with_absent_holder": RowKind.ABSENT_HOLDER_TOMBSTONE}
_encode = msgspec.msgpack.encode
_decode_output = msgspec.msgpack.Decoder(_Output).decode
_decode_logprobs = msgspec.msgpack.Decoder(list[bytes]).decode
_decode_header = msgspec.msgpack.Decoder(_RecordHeader).decode


def compute_checksum(value: object) -> int:
    """Return 62 bits, so that the sum of two checksums fits in an SQLite integer."""
    return xxhash.xxh3_64_intdigest(_encode(value)) >> 2


def has_dormant_outcome(copy: RequestCopy) -> bool:
    """See `RetentionPolicy.dormancy_cutoff`."""
    return copy.is_dormant and copy.outcome is not None


def parse_store_set(text: str) -> StoreSet:
    return tuple(str(text).split(","))


class Row(NamedTuple):
    """The columns, in the table's order. A row that version 1 wrote has None in those after `kind`."""

    change_number: int
    request_id: str
    holders: str
    recorded_on: str
    precedence: int
    finished_at: float | None
    output: bytes
    record: bytes
    kind: int
    logprobs: bytes | None
    written_at: float | None
    checksum: int | None

    def compute_checksum(self) -> int:
        """`holders` has a term of its own, so that one statement can replace it in many rows."""
        return compute_checksum(self.holders) + compute_checksum((self.request_id, *self[3:-1]))

    def is_intact(self) -> bool:
        if self.checksum is not None:
            return self.checksum == self.compute_checksum()
        try:
            _decode_output(self.output)
            return _decode_header(self.record).request_id == self.request_id
        except (ValueError, TypeError):
            return False

    def get_write_time(self) -> float:
        return self.written_at or self.finished_at or _decode_header(self.record).created_at

    def decode_copy(self, policy: RetentionPolicy, now: float) -> RequestCopy | None:
        """Return None if the row has expired."""
        age_s = 0.0 if self.finished_at is None else max(now - self.finished_at, 0.0)
        stores = parse_store_set(self.holders), parse_store_set(self.recorded_on)
        logprobs = _decode_logprobs(self.logprobs) if self.logprobs else []
        output = asdict(_decode_output(self.output))
        copy = RequestCopy(self.request_id, self.record, *stores, logprobs=logprobs, age_s=age_s, **output)
        if copy.outcome is None:
            record = _add_background_flag(self.record) if self.written_at is None else self.record
            return replace(copy, record=record, is_dormant=policy.is_dormant(self.written_at))
        if copy.is_tombstone:
            return copy if now - age_s > policy.get_tombstone_cutoff(self.kind, now) else None
        if self.finished_at is not None and self.finished_at < policy.dormancy_cutoff:
            age_s = policy.get_dormant_age_s(self.finished_at, now)
            numbers = policy.acknowledged_numbers  # `recorded_on` lacks the holders that a repair added.
            store_ids = [holder for holder in copy.holders if numbers.get(holder, 0) >= self.change_number]
            recorded_on = merge_store_sets(copy.recorded_on, store_ids)
            dormant_copy = replace(copy, recorded_on=recorded_on, age_s=age_s, is_dormant=True)
            return dormant_copy if age_s < policy.get_lifetime_s(self.kind) else None
        if age_s < policy.get_lifetime_s(self.kind):
            return copy
        # Only a wall clock has measured these ages, and that must erase no copy on another store.
        if age_s > policy.max_downtime_s or policy.is_dormant(self.written_at):
            return None
        finished_at = max(copy.outcome.finished_at, _decode_header(self.record).created_at)  # Two clocks may differ.
        is_complete = policy.present_stores.issuperset(copy.holders)
        return create_tombstone(copy, "expired" if is_complete else "expired_with_absent_holder", finished_at)


def encode_row(change_number: int, copy: RequestCopy, now: float) -> Row:
    row = Row(
        change_number,
        copy.request_id,
        ",".join(copy.holders),
        ",".join(copy.recorded_on),
        copy.precedence,
        None if copy.outcome is None else now - copy.age_s,
        _encode(_Output(copy.token_ids, copy.outcome, copy.ballot, copy.proposal, copy.has_conflict)),
        copy.record,
        int(_get_kind(copy)),
        _encode(copy.logprobs) if copy.logprobs else None,
        -math.inf if copy.is_dormant else now,
        None,
    )
    return row._replace(checksum=row.compute_checksum())


def _add_background_flag(record: bytes) -> bytes:
    """A record of version 1 has `is_background` only in its `presentation`."""
    with suppress(ValueError, KeyError):  # No checksum covers the row.
        fields = msgspec.msgpack.decode(record, type=dict[str, msgspec.Raw])
        if msgspec.json.decode(
            msgspec.msgpack.decode(fields["presentation"], type=bytes), type=_Presentation
        ).background:
            return _encode({**fields, "is_background": True})
    return record


def _get_kind(copy: RequestCopy) -> RowKind:
    if copy.outcome is not None and (reason := copy.outcome.erasure_reason):
        return _TOMBSTONE_KINDS.get(reason, RowKind.NOT_STORED_TOMBSTONE)
    return RowKind.NOT_STORED if _decode_header(copy.record).is_stored is False else RowKind.STORED
