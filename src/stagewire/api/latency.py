"""Latency histograms of the requests whose clients are connected to this node."""

import itertools
from bisect import bisect_left

from prometheus_client.core import HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from stagewire.api.metrics import METRIC_PREFIX
from stagewire.entry.requests.request_state import RequestState

BUCKET_BOUNDS_S = [round(step * 10.0**power, 5) for power in range(-3, 2) for step in (1, 1.5, 2, 3, 4, 5, 6, 8)]


class Histogram:
    """Takes no lock and searches by bisection, unlike prometheus_client's, because it is updated for every token."""

    def __init__(self, name: str, description: str) -> None:
        self.name = name
        self.bucket_counts = [0] * (len(BUCKET_BOUNDS_S) + 1)
        self._description = description
        self._sum_s = 0.0

    def record_duration(self, duration_s: float) -> None:
        self.bucket_counts[bisect_left(BUCKET_BOUNDS_S, duration_s)] += 1
        self._sum_s += duration_s

    def build_metric(self) -> Metric:
        bounds = [*map(str, BUCKET_BOUNDS_S), "+Inf"]
        buckets = list(zip(bounds, itertools.accumulate(self.bucket_counts), strict=True))
        return HistogramMetricFamily(METRIC_PREFIX + self.name, self._description, buckets, self._sum_s)


class LatencyMetrics(Collector):
    def __init__(self) -> None:
        self.first_token = Histogram("time_to_first_token_seconds", "Time from a prompt's arrival to its first token")
        self.inter_token = Histogram("inter_token_latency_seconds", "Time between two arrivals of tokens")
        self.end_to_end = Histogram("e2e_request_latency_seconds", "Time from a prompt's arrival to its outcome")
        self.histograms = (self.first_token, self.inter_token, self.end_to_end)

    def collect(self) -> list[Metric]:
        return [histogram.build_metric() for histogram in self.histograms]


class RequestTimer:
    """Measures the tokens that a request gains while one client is attached. Times are `time.monotonic()` values."""

    def __init__(self, metrics: LatencyMetrics, state: RequestState, arrived_at: float | None) -> None:
        """`arrived_at` is None for a resumed request."""
        self._metrics = metrics
        self._state = state
        self._token_count = len(state.texts)
        self._arrived_at = None if state.texts or state.outcome else arrived_at
        self._last_token_at: float | None = None

    def record_progress(self, now: float) -> None:
        metrics = self._metrics
        if len(self._state.texts) > self._token_count:
            self._token_count = len(self._state.texts)
            if self._last_token_at is not None:
                metrics.inter_token.record_duration(now - self._last_token_at)
            elif self._arrived_at is not None:
                metrics.first_token.record_duration(now - self._arrived_at)
            self._last_token_at = now
        if self._state.outcome is not None and self._arrived_at is not None:
            metrics.end_to_end.record_duration(now - self._arrived_at)
            self._arrived_at = None
