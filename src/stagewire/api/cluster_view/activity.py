"""Each entry node measures its own traffic. The cluster's is the sum of their reports."""

import itertools
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec

from stagewire.api.cluster_view.events import MAX_REQUEST_EVENTS, RequestEvent, describe_failover, group_events
from stagewire.api.context import ApiContext
from stagewire.api.latency import BUCKET_BOUNDS_S, LatencyMetrics

WINDOW_SAMPLE_COUNT = 4  # Rates and quantiles cover the intervals between this many samples.

_COUNTED_OUTCOMES = {"requests_failed_total": "failed", "requests_overloaded_total": "got 429 (overloaded)"}


class NodeActivity(msgspec.Struct, array_like=True):
    tokens_per_s: float = 0.0
    running_request_count: int = 0
    waiting_request_count: int = 0
    failover_count: int = 0
    first_token_counts: list[int] = []  # For each bucket of `BUCKET_BOUNDS_S`.
    inter_token_counts: list[int] = []
    events: list[RequestEvent] = []


class Quantiles(msgspec.Struct):
    median: float | None
    p99: float | None


class ClusterActivity(msgspec.Struct):
    time: float
    entry_count: int  # The entry nodes whose reports are included.
    tokens_per_s: float
    running_request_count: int
    waiting_request_count: int
    failover_count: int  # Since these entry nodes started.
    first_token_s: Quantiles
    inter_token_s: Quantiles


class _Sample(NamedTuple):
    time: float
    token_count: int
    first_token_counts: list[int]
    inter_token_counts: list[int]


class ActivitySampler:
    def __init__(self, context: ApiContext, latency: LatencyMetrics) -> None:
        self.activity = NodeActivity()
        self._context = context
        self._clock = context.membership.environment.clock
        self._latency = latency
        self._samples: deque[_Sample] = deque(maxlen=WINDOW_SAMPLE_COUNT)
        self._outcome_counts = dict.fromkeys(_COUNTED_OUTCOMES, 0)
        self._last_failover: object = None

    def update_activity(self) -> None:
        latency, statistics = self._latency, self._context.get_statistics()
        bucket_counts = list(latency.first_token.bucket_counts), list(latency.inter_token.bucket_counts)
        self._samples.append(_Sample(self._clock.now(), latency.token_count, *bucket_counts))
        first, last = self._samples[0], self._samples[-1]
        events = [*self.activity.events, *map(describe_failover, self._pop_new_failovers())]
        for name, predicate in _COUNTED_OUTCOMES.items():
            if new_count := int(statistics[name]) - self._outcome_counts[name]:
                self._outcome_counts[name] += new_count
                events.append(RequestEvent(self._clock.get_unix_time(), new_count, "request", predicate))
        self.activity = NodeActivity(
            (last.token_count - first.token_count) / (last.time - first.time) if last.time > first.time else 0.0,
            int(statistics["num_requests_running"]),
            int(statistics["num_requests_waiting"]),
            int(statistics["failovers_total"]),
            _subtract_counts(last.first_token_counts, first.first_token_counts),
            _subtract_counts(last.inter_token_counts, first.inter_token_counts),
            group_events(events)[-MAX_REQUEST_EVENTS:],
        )

    def _pop_new_failovers(self) -> list[Any]:
        newest_first = reversed(self._context.dispatcher.recent_failovers)
        failovers = list(itertools.takewhile(lambda failover: failover is not self._last_failover, newest_first))
        if failovers:
            self._last_failover = failovers[0]
        return failovers


def sum_activities(activities: Sequence[NodeActivity], unix_time: float) -> ClusterActivity:
    return ClusterActivity(
        unix_time,
        len(activities),
        sum(activity.tokens_per_s for activity in activities),
        sum(activity.running_request_count for activity in activities),
        sum(activity.waiting_request_count for activity in activities),
        sum(activity.failover_count for activity in activities),
        _compute_quantiles(activity.first_token_counts for activity in activities),
        _compute_quantiles(activity.inter_token_counts for activity in activities),
    )


def _subtract_counts(later: Sequence[int], earlier: Sequence[int]) -> list[int]:
    return [later_count - earlier_count for later_count, earlier_count in zip(later, earlier, strict=True)]


def _compute_quantiles(histograms: Iterable[Sequence[int]]) -> Quantiles:
    counts = [sum(column) for column in itertools.zip_longest(*histograms, fillvalue=0)]
    return Quantiles(_compute_quantile(counts, 0.5), _compute_quantile(counts, 0.99))


def _compute_quantile(counts: Sequence[int], quantile: float) -> float | None:
    """Interpolate within a bucket, as Prometheus's histogram_quantile does. Return None without observations."""
    rank = quantile * sum(counts)
    bounds = itertools.pairwise([0.0, *BUCKET_BOUNDS_S, BUCKET_BOUNDS_S[-1]])
    for count, (lower, upper) in zip(counts, bounds, strict=False):
        if count and rank <= count:
            return lower + (upper - lower) * rank / count
        rank -= count
    return None
