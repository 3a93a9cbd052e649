"""Decides whether an outcome from before a long downtime still stands.

Only a wall clock has measured that downtime. If it was wrong, the request must not expire. If it was right, other
stores may have erased the request and dropped its tombstone. That is ruled out if every holder still has it,
or has a disk that stopped too early to erase it.
"""

from collections.abc import Collection, Mapping

from stagewire.entry.request_log.copies import QUORUM_SIZE, RequestCopy, StoreId, load_record
from stagewire.entry.request_log.log_messages import Downtime
from stagewire.entry.request_log.retention import MAX_ABSENCE_S

# For each store that has answered a lookup: its copy, or else its last long downtime.
CopiesByStore = Mapping[StoreId, RequestCopy | Downtime | None]


def is_outcome_confirmed(copy: RequestCopy, copies: CopiesByStore, active_stores: Collection[StoreId] | None) -> bool:
    """Return whether the request of `copy` is on a store where it is not dormant, or on all of its holders.

    Pass `active_stores` if the tombstone of a delete would still exist. Of the holders, only those among them that have
    recorded the request are then required.
    """
    matches = _find_matching_copies(copy, copies)
    if not all(match.is_dormant for match in matches.values()):
        return True
    downtimes = _find_outdated_stores(copy, copies)
    store_ids = matches.keys() | {store_id for store_id, downtime in downtimes.items() if downtime.is_recent}
    if all(store_ids.issuperset(match.holders) for match in matches.values()):
        return True
    if active_stores is None:
        return False
    recorded_on = {store_id for match in matches.values() for store_id in match.recorded_on}
    return len(matches) >= QUORUM_SIZE and store_ids >= recorded_on & {*active_stores, *copies}


def is_outcome_denied(copy: RequestCopy, copies: CopiesByStore) -> bool:
    """Return whether a store that had recorded the request of `copy` lacks it, and can have erased it."""
    store_ids = copies.keys() - _find_matching_copies(copy, copies).keys() - _find_outdated_stores(copy, copies).keys()
    return not store_ids.isdisjoint(copy.recorded_on)


def _find_outdated_stores(copy: RequestCopy, copies: CopiesByStore) -> dict[StoreId, Downtime]:
    """Return the stores that lack the request, and had not erased it by their downtime, such as a restored backup."""
    return {
        store_id: value
        for store_id, value in copies.items()
        if isinstance(value, Downtime) and _precludes_erasure(value, copy)
    }


def _precludes_erasure(downtime: Downtime, copy: RequestCopy) -> bool:
    """While the tombstone of a delete would still exist, only an expiry can have removed the request."""
    assert copy.outcome is not None
    has_tombstones = downtime.ended_at - downtime.started_at < MAX_ABSENCE_S
    lifetime_s = downtime.min_lifetime_s if has_tombstones and load_record(copy.record).is_stored else 0.0
    return downtime.started_at - lifetime_s < copy.outcome.finished_at < downtime.ended_at


def _find_matching_copies(copy: RequestCopy, copies: CopiesByStore) -> dict[StoreId, RequestCopy]:
    others = {store_id: other for store_id, other in copies.items() if isinstance(other, RequestCopy)}
    return {store_id: other for store_id, other in others.items() if _is_same_request(copy, other)}


def _is_same_request(copy: RequestCopy, other: RequestCopy) -> bool:
    """Two nodes may accept one id with their own records. A later request with that id is created after the outcome."""
    assert copy.outcome is not None
    if other.record == copy.record or other.outcome == copy.outcome:
        return True
    return other.outcome is None and load_record(other.record).created_at <= copy.outcome.finished_at
