"""Counters of tokens and HTTP statuses by API key name."""

from collections import Counter

from aiohttp import web
from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from stagewire.api.authentication import get_key_name
from stagewire.api.metrics import KEY_NAME_LABEL, METRIC_PREFIX
from stagewire.entry.records import UNNAMED_KEY_NAME
from stagewire.entry.requests.finish_reporter import FinishedRequest


class UsageMetrics(Collector):
    """One node counts all tokens of a request's outcome, so the sum over entry nodes counts a takeover once."""

    def __init__(self) -> None:
        self._token_counts: dict[str, Counter[str]] = {
            "prompt": Counter(),
            "generation": Counter(),
            "cached": Counter(),
        }
        self._response_counts: Counter[tuple[str, int]] = Counter()

    def count_tokens(self, request: FinishedRequest) -> None:
        name = request.record.key_name or UNNAMED_KEY_NAME
        self._token_counts["prompt"][name] += request.record.count_prompt_tokens()
        self._token_counts["generation"][name] += len(request.token_ids)
        self._token_counts["cached"][name] += request.outcome.cached_token_count

    async def count_response(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.path.startswith("/v1/") and not request.path.startswith("/v1/cluster"):  # Dashboards poll that.
            self._response_counts[get_key_name(request), response.status] += 1

    def collect(self) -> list[Metric]:
        responses = CounterMetricFamily(
            f"{METRIC_PREFIX}http_responses", "API responses by HTTP status", labels=[KEY_NAME_LABEL, "status"]
        )
        for (name, status), count in self._response_counts.items():
            responses.add_metric([name, str(status)], count)
        metrics: list[Metric] = [responses]
        for kind, counts in self._token_counts.items():
            description = f"{kind.capitalize()} tokens of the requests that ended on this node"
            tokens = CounterMetricFamily(f"{METRIC_PREFIX}{kind}_tokens", description, labels=[KEY_NAME_LABEL])
            for name, count in counts.items():
                tokens.add_metric([name], count)
            metrics.append(tokens)
        return metrics
