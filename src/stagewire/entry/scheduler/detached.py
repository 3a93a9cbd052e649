"""Requests whose clients have left are of the lowest class. None can be refused, so the excess waits here (S2)."""

import heapq
from collections import Counter
from collections.abc import Collection, Iterable, Iterator

from stagewire.entry.errors import ABANDONED
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.recovery import Action
from stagewire.entry.scheduler.stream import AttemptReason, Stream, StreamState
from stagewire.entry.tenancy.fair_share import UsageTable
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
    return [(stream, Action.PREEMPT) for stream in excess if _can_preempt(stream, now)]


def _can_preempt(stream: Stream, now: float) -> bool:
    """Entry nodes that see one idle stage all resume a request, and would all preempt it again at their next check.

    So a resumed attempt has a minimum duration. It differs by node, so that the later nodes see the excess end.
    """
    attempt, (index, count) = stream.attempt, stream.pool.node.rank
    if attempt is not None and attempt.reason is AttemptReason.PREEMPTED:
        return now - max(attempt.opened_at, stream.detached_since) > settings.RECONNECT_TIME_S * (1 + index / count)
    return now - stream.detached_since > settings.RECONNECT_TIME_S


def abandon_excess(streams: Collection[Stream], record: RequestRecord, usage: UsageTable, now: float) -> None:
    """Make room for the new request `record` among the requests without a client, of its user and of this node.

    It replaces one request of its user. More than the limit of those had clients at one time, which may all return.
    """
    if usage.get_user_usage(record).detached_count >= (limit := settings.MAX_DETACHED_PER_USER):
        own = (each for each in streams if (each.record.tenant, each.record.user) == (record.tenant, record.user))
        if stream := min(_select_candidates(own, now), key=lambda each: each.detached_since, default=None):
            stream.fail(ABANDONED, f"its user had {limit} unfinished requests without a client")
    if usage.total.detached_count >= (limit := settings.MAX_DETACHED_PER_NODE):
        for stream in _select_node_excess(streams, now):
            stream.fail(ABANDONED, f"its entry node had {limit} unfinished requests without a client")


def _select_node_excess(streams: Iterable[Stream], now: float) -> list[Stream]:
    """A request ages in proportion to its key's count and its user's, so a flood does not displace other requests."""
    detached = [stream for stream in streams if stream.is_detached and not stream.is_recently_orphaned(now)]
    key_counts = Counter(stream.record.tenant for stream in detached)
    user_counts = Counter((stream.record.tenant, stream.record.user) for stream in detached)

    def compute_age(stream: Stream) -> float:
        record = stream.record
        factor = key_counts[record.tenant] * user_counts[record.tenant, record.user] / record.weight
        return (now - stream.detached_since) * factor

    excess = heapq.nlargest(len(detached) + 1 - settings.MAX_DETACHED_PER_NODE, detached, key=compute_age)
    return list(_select_candidates(excess, now))  # No other request ends instead of one that is spared.


def _select_candidates(streams: Iterable[Stream], now: float) -> Iterator[Stream]:
    """Yield those whose clients have had the time to return."""
    for stream in streams:
        is_due = now - stream.detached_since >= settings.MIN_DETACHED_TIME_S
        if is_due and not (stream.is_awaited or stream.is_recently_orphaned(now)):
            yield stream
