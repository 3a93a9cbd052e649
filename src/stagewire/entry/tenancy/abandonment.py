"""Bounds a key name's unfinished requests without a client, each of which may resume beyond the name's limits."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from stagewire.entry.tenancy.key_policy import KeyPolicy

FAULT_RECONNECT_TIME_S = 120.0  # For a client that lost its entry node.
# After a lost connection, each of a name's streams may resume beside a new request that has replaced it.
UNFINISHED_LIMIT_FACTOR = 2
ABANDONED_MESSAGE = (
    "the request had no client, and a newer one took the unfinished requests of its API key beyond "
    f"{UNFINISHED_LIMIT_FACTOR} times max_streams or max_tokens_per_minute"
)


class DetachedRequest(NamedTuple):
    detached_at: float  # Unix seconds at which its last client left, or else of its creation.
    request_id: str
    remaining_count: int  # The output tokens that a resume would reserve.
    is_exempt: bool  # From abandonment, because it is not accepted yet, or a fault may have cost it its client.


def select_abandoned_ids(
    detached: Sequence[DetachedRequest], stream_count: int, used_tokens: float, policy: KeyPolicy
) -> list[str]:
    """Return the earliest of `detached` that must end so that the rest fit beside `stream_count` and `used_tokens`."""
    excess_count = stream_count + len(detached) - UNFINISHED_LIMIT_FACTOR * (policy.max_streams or math.inf)
    excess_tokens = used_tokens + sum(item.remaining_count for item in detached)
    excess_tokens -= UNFINISHED_LIMIT_FACTOR * (policy.max_tokens_per_minute or math.inf)
    request_ids = []
    for item in sorted(detached):
        if not item.is_exempt and max(excess_count, excess_tokens) > 0:
            request_ids.append(item.request_id)
            excess_count, excess_tokens = excess_count - 1, excess_tokens - item.remaining_count
    return request_ids
