"""Requests whose clients have left are of the lowest class. None can be refused, so the excess waits here (S2)."""

from collections.abc import Iterable

from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.recovery import Action
from stagewire.entry.scheduler.stream import Stream, StreamState
from stagewire.entry.tenancy.abandonment import DetachedRequest, select_abandoned_ids
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S


def decide_preemptions(streams: list[Stream], now: float) -> list[tuple[Stream, Action]]:
    """Run the oldest of one pool's detached `streams`, and as many more as fill idle stages."""
    oldest, preempted = streams[0], [stream for stream in streams if stream.state is StreamState.PREEMPTED]
    if oldest in preempted:
        return [(oldest, Action.RESUME)]
    if oldest.is_preemptible and now - oldest.waiting_since > MAX_QUEUE_TIME_S:
        return [(oldest, Action.KEEP_BLOCKS)]  # So that every request reaches an outcome under any load.
    pool, views = oldest.pool, oldest.pool.list_usable()
    own_count = sum(len(view.attempt_ids) for view in pool.node.index.used.keys() & views)
    stream_count = max(pool.sum_streams(views).other_counts) + own_count
    idle_count = len(views) * views[0].status.cost.stage_count - stream_count if views else 0
    if idle_count > 0:  # One at a time, because every entry node sees the same idle stages.
        return [(stream, Action.RESUME) for stream in preempted[:1]]
    running = [stream for stream in streams if stream.state is not StreamState.PREEMPTED]
    excess = running[max(1, len(running) + idle_count) :]
    return [(stream, Action.PREEMPT) for stream in excess if now - stream.detached_since > settings.RECONNECT_TIME_S]


def select_abandoned(streams: Iterable[Stream], record: RequestRecord, detached_count: int, now: float) -> list[Stream]:
    """Make room for the new request `record`, whose user has `detached_count` requests without a client."""
    if (excess_count := detached_count + 1 - settings.MAX_DETACHED_PER_USER) <= 0:
        return []
    detached = {
        stream.record.request_id: stream
        for stream in streams
        if (stream.record.principal, stream.record.user) == (record.principal, record.user)
        and stream.is_detached
        and not stream.is_awaited
    }
    requests = (
        DetachedRequest(stream.detached_since, request_id, 0, stream.is_recently_orphaned(now))
        for request_id, stream in detached.items()
    )
    return [detached[request_id] for request_id in select_abandoned_ids(requests, excess_count, 0)]
