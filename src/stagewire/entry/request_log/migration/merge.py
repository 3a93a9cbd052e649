"""Merges the old stores' copies of one request into the content of its register."""

from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from stagewire.entry.errors import TOKEN_MISMATCH
from stagewire.entry.records import (
    INVALID_FINGERPRINT,
    Outcome,
    RequestRecord,
    create_mismatch_outcome,
    encode_record,
    load_record,
)
from stagewire.entry.request_log.interface import Content, StoreId, get_lifetime_s
from stagewire.entry.request_log.migration.old_rows import OldCopy, Output

_OUTCOME_RANKS = {"failed": 1, "cancelled": 2, "completed": 3}  # Both sides of a partition could decide.
_CODES_WITHOUT_TOKENS = (TOKEN_MISMATCH, "request_expired")


class MergedRequest(NamedTuple):
    content: Content
    lifetime_s: float  # What remains after its outcome.


EXPIRED_REQUEST = MergedRequest(Content(outcome=Outcome("cancelled", erasure_reason="expired")), 0.0)


class Evidence(NamedTuple):
    """What is known of one request, apart from the old stores' copies."""

    copies: Mapping[StoreId, OldCopy]
    empty_stores: Set[StoreId]  # They have answered that they have no row.
    silent_stores: Set[StoreId]  # Also those with a damaged row.
    retired_stores: Set[StoreId]  # They had handed their rows over before the upgrade.
    lost_stores: Set[StoreId]  # The old cluster had declared them dead, and repaired their copies.
    finish_times: Mapping[StoreId, float]  # When each of these had imported all its rows, in Unix seconds.
    is_late: bool  # A missing register is expected even for a request that has been erased.


class _Candidate(NamedTuple):
    copy: OldCopy
    output: Output
    record: RequestRecord


class _Presentation(msgspec.Struct):
    background: bool | None = False


def list_outcomes(copies: Mapping[StoreId, OldCopy]) -> list[Outcome]:
    return [copy.output.outcome for copy in copies.values() if copy.output and copy.output.outcome]


def merge_copies(evidence: Evidence, retention_s: float, unix_time: float) -> MergedRequest | None:
    """Return None if the result depends on a silent store. A tombstone spares the requests that were created later."""
    erasures = [outcome for outcome in list_outcomes(evidence.copies) if outcome.erasure_reason]
    candidates = [
        _Candidate(copy, copy.output, record)
        for copy in evidence.copies.values()
        if copy.output and copy.record and (record := load_record(copy.record))
        if all(record.created_at > erasure.finished_at for erasure in erasures)  # The key was used again.
    ]
    if not candidates:
        return EXPIRED_REQUEST
    winner = max(candidates, key=_get_rank)
    lifetime_s = get_lifetime_s(retention_s, winner.record.is_stored)
    written_at = winner.output.outcome.finished_at if winner.output.outcome else winner.record.created_at
    holders = {store_id for each in candidates for store_id in each.copy.holders}
    may_miss_outcome = winner.output.outcome is None and not winner.copy.has_agreed_outcomes
    if may_miss_outcome and holders & (evidence.silent_stores - evidence.copies.keys()):
        return None
    # A store that finished earlier says nothing of a request that was accepted after a rollback.
    finished_stores = {key for key, time in evidence.finish_times.items() if time >= winner.record.created_at}
    lacking_stores = finished_stores | evidence.empty_stores
    erasing_stores = lacking_stores & {store_id for each in candidates for store_id in each.copy.recorded_on}
    outdated_stores = evidence.lost_stores | evidence.retired_stores
    if evidence.copies.keys() <= outdated_stores and erasing_stores - outdated_stores and not evidence.silent_stores:
        return EXPIRED_REQUEST  # This depends on no clock, and not on `retention_s`, which may have been shorter.
    if evidence.is_late or unix_time - written_at > lifetime_s:  # Time alone erases nothing: a store must lack the row.
        if erasing_stores:
            return EXPIRED_REQUEST
        if evidence.is_late and holders & finished_stores:  # `recorded_on` lacks the holders that a repair added.
            return EXPIRED_REQUEST
        is_handed_over = evidence.copies.keys() <= evidence.retired_stores and lacking_stores - evidence.retired_stores
        may_return = holders & (evidence.finish_times.keys() - finished_stores - evidence.copies.keys())
        if (is_handed_over or (len(candidates) == 1 and lacking_stores)) and not may_return:
            return None if holders & evidence.silent_stores else EXPIRED_REQUEST
    age_s = max(each.copy.age_s for each in candidates if each.output.outcome == winner.output.outcome)
    return MergedRequest(_merge_content(winner, candidates, unix_time), lifetime_s - age_s)


def _get_rank(candidate: _Candidate) -> tuple[float, ...]:
    output = candidate.output
    if outcome := output.outcome:
        return _OUTCOME_RANKS[outcome.status], -outcome.finished_at, outcome.outcome_id, len(output.token_ids)
    return (0, *output.proposal.ballot) if output.proposal else (-1,)


def _merge_content(winner: _Candidate, candidates: Sequence[_Candidate], unix_time: float) -> Content:
    """The proposal with the highest ballot may have been chosen, so it becomes the outcome."""
    outcome = winner.output.outcome or (winner.output.proposal.outcome if winner.output.proposal else None)
    record, digest = winner.record, winner.record.compute_digest()
    source = max(candidates, key=lambda each: len(each.output.token_ids))
    has_conflict = any(
        each.output.has_conflict
        or each.output.token_ids != source.output.token_ids[: len(each.output.token_ids)]
        or (each.copy.record != winner.copy.record and each.record.compute_digest() != digest)
        for each in candidates
    )
    if has_conflict and outcome is None:
        outcome = create_mismatch_outcome(unix_time)
    if outcome and (has_conflict or outcome.status == "completed"):
        source = winner
    token_ids, logprobs = source.output.token_ids, source.copy.logprobs
    if outcome is None:  # The last token may have ended the request, which only generating it again shows.
        token_ids, logprobs = token_ids[:-1], logprobs[:-1]
    elif outcome.error_code in _CODES_WITHOUT_TOKENS:
        token_ids, logprobs = [], []
    if record.fingerprint == INVALID_FINGERPRINT:
        return Content(winner.copy.record, outcome, token_ids, logprobs)
    with suppress(ValueError):  # Format 1 has `is_background` only in the presentation.
        if msgspec.json.decode(record.presentation, type=_Presentation).background:
            record = replace(record, is_background=True)
    return Content(encode_record(record.drop_prompt(digest) if outcome else record), outcome, token_ids, logprobs)
