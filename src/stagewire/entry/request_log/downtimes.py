"""The periods in which a store's disk did not run, and could therefore erase no request."""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from stagewire.entry.request_log.log_messages import Downtime
from stagewire.entry.request_log.retention import MAX_ABSENCE_S, RetentionPolicy

MAX_DOWNTIME_COUNT = 32


class DowntimeRecord(NamedTuple):
    started_at: float  # Unix seconds.
    uptime_s: float  # From its end until the next downtime, or until now.


def limit_records(records: Sequence[DowntimeRecord]) -> list[DowntimeRecord]:
    """Beyond `MAX_DOWNTIME_COUNT`, count the shortest earlier downtime as uptime: a crash loop must hide no restore."""
    if len(records) <= MAX_DOWNTIME_COUNT:
        return list(records)
    index = min(range(1, len(records)), key=lambda index: _compute_duration_s(records[index - 1], records[index]))
    elapsed_s = _compute_duration_s(records[index - 1], records[index]) + records[index].uptime_s
    merged = [record._replace(uptime_s=record.uptime_s + elapsed_s) for record in records[index + 1 : index + 2]]
    return [*records[:index], *merged, *records[index + 2 :]]


def build_downtimes(records: Sequence[DowntimeRecord], unix_time: float, policy: RetentionPolicy) -> Iterator[Downtime]:
    """`records` and the result start with the latest downtime."""
    boundary, uptime_s = unix_time, 0.0
    for index, record in enumerate(records):
        ended_at = boundary - record.uptime_s
        boundary = min(record.started_at, ended_at)  # The wall clock may have been set back since.
        uptime_s += record.uptime_s
        is_recent = unix_time - ended_at < policy.max_downtime_s
        lifetime_s = 0.0
        if is_recent and uptime_s < policy.retention_s:
            lifetime_s = _compute_lifetime_s(records[index:], ended_at, policy.retention_s)
        yield Downtime(record.started_at, ended_at, lifetime_s, is_recent)


def _compute_lifetime_s(records: Sequence[DowntimeRecord], ended_at: float, retention_s: float) -> float:
    """Return the wall clock duration of the last `retention_s` of uptime before `records[0]`.

    It includes no downtime that started so long before `ended_at` that the tombstone of a delete may be gone.
    """
    lifetime_s, uptime_s = retention_s, 0.0
    for later, record in itertools.pairwise(records):
        uptime_s += record.uptime_s
        if uptime_s > retention_s or ended_at - record.started_at >= MAX_ABSENCE_S:
            break
        lifetime_s += _compute_duration_s(later, record)
    return lifetime_s


def _compute_duration_s(later: DowntimeRecord, record: DowntimeRecord) -> float:
    return max(later.started_at - record.uptime_s - record.started_at, 0.0)
