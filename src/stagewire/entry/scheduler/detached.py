"""Requests whose clients have left still complete, but only with the capacity that others leave (S2)."""

from collections.abc import Collection, Iterable

from stagewire.entry.errors import ABANDONED
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.failover import FailoverPolicy
from stagewire.entry.scheduler.reasons import AttemptReason
from stagewire.entry.scheduler.router import Router
from stagewire.entry.scheduler.stream import Stream
from stagewire.entry.tenancy.abandonment import FAULT_RECONNECT_TIME_S
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S

RECONNECT_TIME_S = 2.0  # A stream continues at full priority for this long, in case its client resumes.
MAX_DETACHED_PER_USER = 128  # On one entry node.


def schedule_detached(
    streams: Collection[Stream], router: Router, table: AttemptTable, failover: FailoverPolicy, now: float
) -> None:
    """Run the oldest of the detached `streams`, and as many more as fill idle stages. All have one fingerprint."""
    oldest = next(iter(streams))
    if oldest.is_preemptible and not oldest.is_parked and now - oldest.waiting_since > MAX_QUEUE_TIME_S:
        # It no longer yields its KV capacity, so that every request reaches an outcome under any load.
        oldest.is_preemptible, oldest.is_parked, oldest.reason = False, True, AttemptReason.PREEMPTED
        table.close_attempts(oldest)
    views = router.list_usable(oldest.record.fingerprint)
    idle_count = sum(view.status.cost.stage_count - view.sequence_count for view in views)
    running = [stream for stream in streams if not stream.is_parked]
    if idle_count > 0 or oldest.is_parked:
        # One at a time, because every entry node sees the same idle stages.
        if stream := next((stream for stream in streams if stream.is_parked), None):
            stream.is_parked, stream.waiting_since = False, now
            failover.route_stream(stream)
        return
    for stream in running[max(1, len(running) + idle_count) :]:
        if stream.detached_since is not None and now - stream.detached_since > RECONNECT_TIME_S:
            stream.is_parked, stream.reason = True, AttemptReason.PREEMPTED
            table.close_attempts(stream)


def abandon_oldest(streams: Iterable[Stream], record: RequestRecord, detached_count: int, now: float) -> None:
    """Make room for the new request `record`, whose user has `detached_count` requests without a client."""
    if (excess_count := detached_count + 1 - MAX_DETACHED_PER_USER) <= 0:
        return
    candidates = [
        stream
        for stream in streams
        if (stream.record.principal, stream.record.user) == (record.principal, record.user)
        and stream.detached_since is not None
        and not stream.needs_priority
        and now - stream.orphaned_at > FAULT_RECONNECT_TIME_S
    ]
    for stream in candidates[:excess_count]:
        stream.fail(ABANDONED, f"its user had {MAX_DETACHED_PER_USER} newer unfinished requests without a client")
