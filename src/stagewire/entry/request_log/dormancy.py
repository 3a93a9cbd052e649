"""Decides whether an outcome from before a long downtime still stands.

Only a wall clock has measured that downtime. If it was wrong, the request must not expire. If it was right, other
stores may have erased the request and dropped its tombstone. That is ruled out if every holder still has it.
"""

from collections.abc import Collection, Mapping

from stagewire.entry.request_log.copies import QUORUM_SIZE, RequestCopy, StoreId

CopiesByStore = Mapping[StoreId, RequestCopy | None]  # For each store that has answered a lookup.


def is_outcome_confirmed(copy: RequestCopy, copies: CopiesByStore, active_stores: Collection[StoreId] | None) -> bool:
    """Return whether the request of `copy` is on a store where it is not dormant, or on all of its holders.

    Pass `active_stores` if the tombstone of a delete would still exist. Of the holders, only those among them that have
    recorded the request are then required.
    """
    matches = _find_matching_copies(copy, copies)
    if not all(match.is_dormant for match in matches.values()):
        return True
    if active_stores is None:
        return all(matches.keys() >= set(match.holders) for match in matches.values())
    recorded_on = {store_id for match in matches.values() for store_id in match.recorded_on}
    return len(matches) >= QUORUM_SIZE and matches.keys() >= recorded_on & {*active_stores, *copies}


def is_outcome_denied(copy: RequestCopy, copies: CopiesByStore) -> bool:
    """Return whether a store that had recorded the request of `copy` has answered without it."""
    return not (copies.keys() - _find_matching_copies(copy, copies).keys()).isdisjoint(copy.recorded_on)


def _find_matching_copies(copy: RequestCopy, copies: CopiesByStore) -> dict[StoreId, RequestCopy]:
    """A later request with the same id has another record."""
    return {store_id: other for store_id, other in copies.items() if other and other.record == copy.record}
