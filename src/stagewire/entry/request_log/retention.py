"""How long a store keeps each kind of row. All times are of the store's own clock."""

import enum
import math
from dataclasses import dataclass

ERASURE_DELAY_S = 60.0  # From the outcome of a request with `store: false`.
# A store that was down for longer discards its unfinished copies. Tombstones are kept longer still.
MAX_UNFINISHED_AGE_S = 7 * 24 * 3600.0
MAX_NOT_STORED_UNFINISHED_AGE_S = 3600.0  # Shorter, because each such request leaves a tombstone.


class RowKind(enum.IntEnum):
    STORED = 0
    NOT_STORED = 1  # It becomes a `NOT_STORED_TOMBSTONE` when it expires.
    DELETED_TOMBSTONE = 2
    NOT_STORED_TOMBSTONE = 3


@dataclass(frozen=True, slots=True)
class RetentionPolicy:
    retention_s: float
    opened_at: float
    stopped_at: float = -math.inf  # The last time that the previous run saved.

    def get_lifetime_s(self, kind: int) -> float:
        """Return the time from the outcome of a row until it expires."""
        match kind:
            case RowKind.STORED:
                return self.retention_s
            case RowKind.NOT_STORED:
                return min(ERASURE_DELAY_S, self.retention_s)
            case RowKind.DELETED_TOMBSTONE:
                return MAX_UNFINISHED_AGE_S + self.retention_s
            case _:
                return MAX_NOT_STORED_UNFINISHED_AGE_S + self.retention_s

    def is_dormant(self, written_at: float | None) -> bool:
        """Return whether an unfinished row is so old that its request may have ended and expired on other stores."""
        return written_at is not None and written_at < self.opened_at - self.retention_s

    def is_abandoned(self, kind: int, written_at: float | None) -> bool:
        """Return whether an unfinished row was offline so long that its tombstone, if any, may have expired."""
        max_age_s = MAX_UNFINISHED_AGE_S if kind == RowKind.STORED else MAX_NOT_STORED_UNFINISHED_AGE_S
        return written_at is not None and max(written_at, self.stopped_at) < self.opened_at - max_age_s
