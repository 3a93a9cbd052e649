"""Refuses new requests under overload, with max-min fair shares for each API key, then for each of its users."""

from collections.abc import Iterable
from typing import NamedTuple, TypeVar

from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import RequestRecord

RESERVE_FRACTION = 0.1  # Of the capacity. Only callers below their fair share may use it.
MAX_PROMPT_TOKENS = 2**23  # In all the requests that one entry node drives: at most 320 MiB as Python integers.
MAX_FIRST_TOKEN_TIME_S = 20.0  # As predicted. The rest of the promised 30 s is for errors and for a failover.
MAX_QUEUE_TIME_S = 8.0  # A longer queue would add no throughput.
MIN_QUEUE_TIME_S = 2.0  # With a shorter queue, a prompt of any length is admitted.
MAX_ADMISSION_DELAY_S = 5.0  # How long a request waits, before its acceptance, for the prefill backlog to shrink.
POLL_INTERVAL_S = 0.05
RETRY_SPACING_S = 0.005  # Lets the previous delayed request become part of the load.

Result = TypeVar("Result")


class ClusterLoad(NamedTuple):
    stream_count: int
    stream_limit: int
    queue_time_s: float  # For which other prompts would delay the prefill of a new one.
    prefill_time_s: float = 0.0  # Until the best pipeline would finish the new prompt, if it were sent now.

    @property
    def queue_limit_s(self) -> float:
        return MAX_QUEUE_TIME_S if self.prefill_time_s <= MAX_FIRST_TOKEN_TIME_S else MIN_QUEUE_TIME_S

    @property
    def is_backlogged(self) -> bool:
        return self.queue_time_s >= self.queue_limit_s * (1 - RESERVE_FRACTION)


def compute_fair_share(capacity: float, other_counts: Iterable[int]) -> float:
    """Return the max-min fair share of a caller with unlimited demand, if the others demand `other_counts`."""
    counts = sorted(other_counts)
    caller_count = len(counts) + 1
    for count in counts:
        if count * caller_count >= capacity:
            break
        capacity -= count
        caller_count -= 1
    return capacity / caller_count


class AdmissionController:
    """Counts the requests that this node drives. Shares apply to this node's part of the cluster's load."""

    def __init__(self) -> None:
        self.refused_count = 0
        self._request_count = 0
        self._prompt_token_count = 0
        self._user_counts: dict[str, dict[str, int]] = {}  # By principal, then by user.

    def check_request(self, record: RequestRecord, load: ClusterLoad) -> None:
        """Raise `OverloadedError` unless `record` may be added to `load`."""
        if reason := self._find_refusal_reason(record, load):
            self.refused_count += 1
            raise OverloadedError("overloaded", reason)

    def add_request(self, record: RequestRecord) -> None:
        self._update_counts(record, 1)

    def remove_request(self, record: RequestRecord) -> None:
        self._update_counts(record, -1)

    def _find_refusal_reason(self, record: RequestRecord, load: ClusterLoad) -> str | None:
        user_counts = self._user_counts.get(record.principal, {})
        user_count = user_counts.get(record.user, 0)
        token_limit = MAX_PROMPT_TOKENS * (1 - RESERVE_FRACTION) if user_count else MAX_PROMPT_TOKENS
        if self._request_count and self._prompt_token_count + len(record.prompt_ids) > token_limit:
            return f"this entry node already holds {self._prompt_token_count} prompt tokens of unfinished requests"
        stream_count, capacity = max(load.stream_count, self._request_count), load.stream_limit
        if stream_count >= capacity:
            return f"the cluster is at its limit of {capacity} streams"
        if load.queue_time_s >= load.queue_limit_s:
            return f"the prefill backlog is {load.queue_time_s:.1f} s, over the limit of {load.queue_limit_s:.1f} s"
        if load.is_backlogged:  # Fair shares apply to the streams that the backlog allows.
            capacity = min(capacity, int(stream_count * load.queue_limit_s / load.queue_time_s))
        reserve = round(capacity * RESERVE_FRACTION)
        if stream_count < capacity - reserve or not user_counts:
            return None
        local_fraction = self._request_count / stream_count
        key_share = compute_fair_share(
            (capacity - reserve) * local_fraction,
            (sum(counts.values()) for counts in self._user_counts.values() if counts is not user_counts),
        )
        # Half of the reserve lets a key's light users in while its heavy users hold all of its share.
        if sum(user_counts.values()) >= key_share + reserve / 2 * local_fraction:
            return f"the cluster is near its limit of {capacity} streams, and this API key uses its fair share"
        other_counts = (count for user, count in user_counts.items() if user != record.user)
        if user_count and user_count + 1 > compute_fair_share(key_share, other_counts):
            return f"the cluster is near its limit of {capacity} streams, and this user uses their fair share"
        return None

    def _update_counts(self, record: RequestRecord, increment: int) -> None:
        self._request_count += increment
        self._prompt_token_count += increment * len(record.prompt_ids)
        user_counts = self._user_counts.setdefault(record.principal, {})
        user_counts[record.user] = user_counts.get(record.user, 0) + increment
        if not user_counts[record.user]:
            del user_counts[record.user]
            if not user_counts:
                del self._user_counts[record.principal]
