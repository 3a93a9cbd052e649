"""Each entry node measures its own traffic. The cluster's is the sum of their reports."""

import itertools
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import astuple

from stagewire.api.cluster_view.events import MAX_REQUEST_EVENTS, RequestEvent, describe_failover, group_events
from stagewire.api.cluster_view.kv_cache import CacheSampler
from stagewire.api.cluster_view.load import Demand, DemandSampler
from stagewire.api.context import ApiContext
from stagewire.api.errors import ApiError
from stagewire.api.latency import BUCKET_BOUNDS_S, LatencyMetrics
from stagewire.entry.errors import OverloadedError

WINDOW_SAMPLE_COUNT = 4  # Rates and quantiles cover the intervals between this many samples.
PROMPT_WINDOW_S = 30.0

_KEY_LIMIT_CODES = ("stream_limit_exceeded", "rate_limit_exceeded")
_EVENT_PREDICATES = ("failed", "got 429 (overloaded)", "got 429 (at the limit of an API key)")


class PromptCounts(msgspec.Struct):
    accepted: int = 0
    overloaded: int = 0  # Refused with 429 for lack of capacity.
    limited: int = 0  # Refused with 429 by a limit of the API key.


class NodeActivity(msgspec.Struct, array_like=True):
    tokens_per_s: float = 0.0
    running_request_count: int = 0
    waiting_request_count: int = 0
    failover_count: int = 0
    first_token_counts: list[int] = []  # For each bucket of `BUCKET_BOUNDS_S`.
    inter_token_counts: list[int] = []
    events: list[RequestEvent] = []
    prompts: PromptCounts = msgspec.field(default_factory=PromptCounts)  # Of the last `PROMPT_WINDOW_S`.
    refusal_reason: str | None = None  # Of the latest prompt that `prompts.overloaded` counts.
    cache_token_counts: dict[str, int] = {}  # As in `CacheSampler`.
    demand: Demand = msgspec.field(default_factory=Demand)
    stall_share: float = 0.0  # Of the time since the previous sample, for which its timers were late.


class Quantiles(msgspec.Struct):
    median: float | None
    p99: float | None


class ClusterActivity(msgspec.Struct):
    time: float
    entry_count: int  # The entry nodes whose reports are included.
    tokens_per_s: float
    running_request_count: int
    waiting_request_count: int
    failover_count: int  # With those of entry nodes that were lost since.
    first_token_s: Quantiles
    inter_token_s: Quantiles
    prompts: PromptCounts
    utilization: float | None = None


class _Sample(NamedTuple):
    time: float
    token_count: int
    first_token_counts: list[int]
    inter_token_counts: list[int]
    late_s: float


class ActivitySampler:
    def __init__(self, context: ApiContext, latency: LatencyMetrics) -> None:
        self.activity = NodeActivity()
        self._context = context
        self._clock = context.membership.environment.clock
        self._latency = latency
        self._samples: deque[_Sample] = deque(maxlen=WINDOW_SAMPLE_COUNT)
        self.prompt_totals = PromptCounts()
        self._prompt_samples: deque[tuple[float, Sequence[int]]] = deque([(0.0, astuple(self.prompt_totals))])
        self._refusal_reason: str | None = None
        self._event_totals = [0] * len(_EVENT_PREDICATES)
        self._last_failover: object = None
        self._cache_sampler, self._demand_sampler = CacheSampler(), DemandSampler(context.service.demand)

    def record_refusal(self, error: OverloadedError | ApiError) -> None:
        if error.code in _KEY_LIMIT_CODES:
            self.prompt_totals.limited += 1
        else:
            self.prompt_totals.overloaded += 1
            self._refusal_reason = error.message

    def update_activity(self) -> None:
        latency, statistics = self._latency, self._context.get_statistics()
        bucket_counts = list(latency.first_token.bucket_counts), list(latency.inter_token.bucket_counts)
        token_count, late_s = int(statistics["tokens_received_total"]), statistics["event_loop_delay_seconds_total"]
        previous = self._samples[-1] if self._samples else None
        self._samples.append(_Sample(self._clock.now(), token_count, *bucket_counts, late_s))
        first, last = self._samples[0], self._samples[-1]
        has_interval = previous is not None and last.time > previous.time
        self.prompt_totals.accepted = int(statistics["requests_accepted_total"])
        prompts = self._count_recent_prompts()
        events = [*self.activity.events, *map(describe_failover, self._pop_new_failovers())]
        totals = [int(statistics["requests_failed_total"]), self.prompt_totals.overloaded, self.prompt_totals.limited]
        for predicate, count in zip(_EVENT_PREDICATES, _subtract_counts(totals, self._event_totals), strict=True):
            if count:
                events.append(RequestEvent(self._clock.get_unix_time(), count, "request", predicate))
        self._event_totals = totals
        self.activity = NodeActivity(
            (last.token_count - first.token_count) / (last.time - first.time) if last.time > first.time else 0.0,
            int(statistics["num_requests_running"]),
            int(statistics["num_requests_waiting"]),
            int(statistics["failovers_total"]),
            _subtract_counts(last.first_token_counts, first.first_token_counts),
            _subtract_counts(last.inter_token_counts, first.inter_token_counts),
            group_events(events)[-MAX_REQUEST_EVENTS:],
            prompts,
            self._refusal_reason if prompts.overloaded else None,
            self._cache_sampler.count_recent_tokens(statistics, last.time),
            self._demand_sampler.measure_demand(token_count, last.time),
            (late_s - previous.late_s) / (last.time - previous.time) if previous and has_interval else 0.0,
        )

    def _count_recent_prompts(self) -> PromptCounts:
        now, samples, totals = self._clock.now(), self._prompt_samples, astuple(self.prompt_totals)
        samples.append((now, totals))
        while samples[1][0] <= now - PROMPT_WINDOW_S:
            samples.popleft()
        return PromptCounts(*_subtract_counts(totals, samples[0][1]))

    def _pop_new_failovers(self) -> list[Any]:
        newest_first = reversed(self._context.dispatcher.recent_failovers)
        failovers = list(itertools.takewhile(lambda failover: failover is not self._last_failover, newest_first))
        if failovers:
            self._last_failover = failovers[0]
        return failovers


def sum_activities(activities: Sequence[NodeActivity], failover_count: int, unix_time: float) -> ClusterActivity:
    return ClusterActivity(
        unix_time,
        len(activities),
        sum(activity.tokens_per_s for activity in activities),
        sum(activity.running_request_count for activity in activities),
        sum(activity.waiting_request_count for activity in activities),
        failover_count,
        _compute_quantiles(activity.first_token_counts for activity in activities),
        _compute_quantiles(activity.inter_token_counts for activity in activities),
        PromptCounts(*map(sum, zip(*(astuple(activity.prompts) for activity in activities), strict=True))),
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
