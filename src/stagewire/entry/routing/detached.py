"""Requests whose clients have left still complete, but only with the capacity that others leave (S2)."""

from collections.abc import Collection

from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.failover import FailoverPolicy
from stagewire.entry.routing.reasons import AttemptReason
from stagewire.entry.routing.router import Router
from stagewire.entry.routing.stream import Stream

RECONNECT_TIME_S = 2.0  # A stream continues at full priority for this long, in case its client resumes.


def schedule_detached(
    streams: Collection[Stream], router: Router, table: AttemptTable, failover: FailoverPolicy, now: float
) -> None:
    """Run the oldest of the detached `streams`, and as many more as fill idle stages. All have one fingerprint."""
    views = router.list_usable(next(iter(streams)).record.fingerprint)
    idle_count = sum(view.status.cost.stage_count - view.sequence_count for view in views)
    running = [stream for stream in streams if not stream.is_parked]
    if idle_count > 0 or not running:
        # One at a time, because every entry node sees the same idle stages.
        if stream := next((stream for stream in streams if stream.is_parked), None):
            stream.is_parked = False
            failover.route_stream(stream)
        return
    for stream in running[max(1, len(running) + idle_count) :]:
        if stream.detached_since is not None and now - stream.detached_since > RECONNECT_TIME_S:
            stream.is_parked, stream.reason = True, AttemptReason.PREEMPTED
            for attempt in (stream.hedge, stream.attempt):
                if attempt is not None:
                    table.close_attempt(attempt)
