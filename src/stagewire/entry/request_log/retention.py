"""How long a store keeps each kind of row. All times are of the store's own clock."""

import enum
import math
from collections.abc import Mapping
from dataclasses import dataclass, field

ERASURE_DELAY_S = 60.0  # From the outcome of a request with `store: false`.
# A tombstone is kept for `retention_s` plus one of these times, so that a store that returns within it erases its copy.
MAX_DOWNTIME_S = 3600.0  # Short, because every request leaves a tombstone.
MAX_ABSENCE_S = 7 * 24 * 3600.0  # After a delete, or if a holder was absent at the expiry.


class RowKind(enum.IntEnum):
    """The first two become tombstones when they expire."""

    STORED = 0
    NOT_STORED = 1
    DELETED_TOMBSTONE = 2
    NOT_STORED_TOMBSTONE = 3  # Also of an ordinary expiry.
    ABSENT_HOLDER_TOMBSTONE = 4  # Of an expiry that a holder may have missed.


REQUEST_KINDS = (RowKind.NOT_STORED, RowKind.STORED)


@dataclass(frozen=True, slots=True)
class RetentionPolicy:
    retention_s: float
    resumed_at: float = 0.0  # The end of the last downtime that exceeded `max_downtime_s`.
    opened_at: float = 0.0
    skipped_s: float = 0.0  # The downtime before `opened_at` that the clock did not count.
    long_downtime_s: float = 0.0  # The duration of the downtime that ended at `resumed_at`.
    # Before `opened_at`, each of these stores had fsynced its copies of the rows up to this change number.
    acknowledged_numbers: Mapping[str, int] = field(default_factory=dict)
    is_full: bool = False
    present_stores: frozenset[str] = frozenset()

    @property
    def max_downtime_s(self) -> float:
        """The shortest lifetime of a tombstone."""
        return self.retention_s + MAX_DOWNTIME_S

    @property
    def dormancy_cutoff(self) -> float:
        """Outcomes before this time are dormant: they have expired only if the wall clock was right at `resumed_at`."""
        return self.resumed_at - self.max_downtime_s if self.long_downtime_s else -math.inf

    def get_dormant_age_s(self, finished_at: float, now: float) -> float:
        """Return the age of a dormant outcome without `long_downtime_s`."""
        return now - min(finished_at + self.long_downtime_s, self.resumed_at)

    def list_expired_ranges(self, kind: int, now: float) -> list[tuple[float, float]]:
        """Return the ranges of `finished_at` in which requests of `kind` have expired."""
        cutoff = now - self.get_lifetime_s(kind)
        if not self.long_downtime_s or cutoff >= self.resumed_at:
            return [(-math.inf, cutoff)]
        return [(-math.inf, cutoff - self.long_downtime_s), (self.dormancy_cutoff, cutoff)]

    def get_lifetime_s(self, kind: int) -> float:
        """Return the time from the outcome of a row until it expires."""
        match kind:
            case RowKind.STORED:
                return self.retention_s
            case RowKind.NOT_STORED:
                return min(ERASURE_DELAY_S, self.retention_s)
            case RowKind.DELETED_TOMBSTONE:
                return MAX_ABSENCE_S + self.retention_s
            case RowKind.ABSENT_HOLDER_TOMBSTONE if not self.is_full:  # Without it, that holder's copy is dormant.
                return MAX_ABSENCE_S + self.retention_s
            case RowKind.NOT_STORED_TOMBSTONE if self.is_full:  # Every holder has erased its copy by then.
                return min(ERASURE_DELAY_S, self.retention_s)
            case _:
                return self.max_downtime_s

    def get_tombstone_cutoff(self, kind: int, now: float) -> float:
        """Return the time up to which tombstones have expired.

        Every downtime counts here. A tombstone that outlasted its other copies could erase a new request with its id.
        """
        cutoff = now - self.get_lifetime_s(kind)
        return max(cutoff, min(cutoff + self.skipped_s, self.opened_at))

    def is_dormant(self, written_at: float | None) -> bool:
        """Return whether an unfinished row was offline for so long that its tombstone, if any, may have expired."""
        return (written_at or 0.0) < self.resumed_at
