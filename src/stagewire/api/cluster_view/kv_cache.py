"""The cluster's prefix cache: its recent hits and misses, and what the pipelines' stages store."""

from collections import Counter, deque
from collections.abc import Iterable, Mapping
from typing import get_args

import msgspec

from stagewire.entry.scheduler.prefix_index import MissCause
from stagewire.pipeline.summary import PipelineSummary

CACHE_WINDOW_S = 300.0
_COUNT_NAMES = ("hits", *(f"misses_{cause}" for cause in get_args(MissCause)))


class KvCacheView(msgspec.Struct):
    window_s: float  # For the next two fields.
    hit_rate: float | None  # The share of prompt tokens that were cached. None without a finished request.
    miss_rates: dict[str, float]  # The other shares, by cause, largest first.
    budget_bytes: int
    memory_bytes: int
    disk_bytes: int
    conversations_without_copy: int


class CacheSampler:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, Counter[str]]] = deque([(0.0, Counter())])

    def count_recent_tokens(self, statistics: Mapping[str, float], now: float) -> dict[str, int]:
        """Return this node's hits and misses within `CACHE_WINDOW_S`."""
        totals = Counter({name: int(statistics.get(f"prefix_cache_{name}_total", 0)) for name in _COUNT_NAMES})
        self._samples.append((now, totals))
        while self._samples[1][0] <= now - CACHE_WINDOW_S:
            self._samples.popleft()
        return dict(totals - self._samples[0][1])


def describe_kv_cache(token_counts: Iterable[Mapping[str, int]], pipelines: Iterable[PipelineSummary]) -> KvCacheView:
    """`token_counts` has a result of `count_recent_tokens` for each entry node."""
    counts = sum(map(Counter, token_counts), Counter[str]())
    total_count, usages = counts.total(), [pipeline.kv_usage for pipeline in pipelines]
    return KvCacheView(
        CACHE_WINDOW_S,
        counts.pop("hits", 0) / total_count if total_count else None,
        {name.removeprefix("misses_"): count / total_count for name, count in counts.most_common()},
        sum(usage.budget_bytes for usage in usages),
        sum(usage.memory_bytes for usage in usages),
        sum(usage.disk_bytes for usage in usages),
        sum(usage.conversations_without_copy for usage in usages),
    )
