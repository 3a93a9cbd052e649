"""The rule that bounds the unfinished requests without a client of a key name with limits."""

from collections.abc import Iterable
from typing import NamedTuple

FAULT_RECONNECT_TIME_S = 120.0  # For a client that lost its entry node.
# After a lost connection, each of a name's streams may resume beside a new request that has replaced it.
UNFINISHED_LIMIT_FACTOR = 2
ABANDONED_MESSAGE = (
    "the request had no client, and a newer one took the unfinished requests of its API key beyond "
    f"{UNFINISHED_LIMIT_FACTOR} times max_streams or max_tokens_per_minute"
)


class DetachedRequest(NamedTuple):
    detached_at: float  # When its last client left, or else its creation. Unix seconds in a report.
    request_id: str
    remaining_count: int  # The output tokens that a resume would reserve.
    is_exempt: bool  # From abandonment, because it is not accepted yet, or a fault may have cost it its client.


def select_abandoned_ids(detached: Iterable[DetachedRequest], excess_count: float, excess_tokens: float) -> list[str]:
    """Return the requests that must end to remove both excesses, starting with those whose clients left first."""
    request_ids = []
    for item in sorted(detached):
        if not item.is_exempt and max(excess_count, excess_tokens) > 0:
            request_ids.append(item.request_id)
            excess_count, excess_tokens = excess_count - 1, excess_tokens - item.remaining_count
    return request_ids
