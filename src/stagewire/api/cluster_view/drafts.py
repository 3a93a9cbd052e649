"""The recent draft tokens of all pipelines, from the totals in their statuses."""

from collections import deque
from collections.abc import Sequence

import msgspec

from stagewire.actor import ActorAddress
from stagewire.entry.demand import WINDOW_S
from stagewire.entry.scheduler.pipeline_view import PipelineView


class DraftView(msgspec.Struct):
    proposed_count: int = 0
    accepted_count: int = 0


class DraftSampler:
    def __init__(self) -> None:
        self.view = DraftView()  # Of the last `WINDOW_S`.
        self._totals: dict[ActorAddress, tuple[int, int]] = {}  # By first stage.
        self._increases: deque[tuple[float, int, int]] = deque()  # With their times.

    def record_views(self, views: Sequence[PipelineView], now: float) -> None:
        old_totals, self._totals = self._totals, {view.head: view.status.draft_counts for view in views}
        pairs = [(old, self._totals[head]) for head, old in old_totals.items() if head in self._totals]
        proposed_count, accepted_count = (sum(new[index] - old[index] for old, new in pairs) for index in (0, 1))
        self._increases.append((now, proposed_count, accepted_count))
        while self._increases[0][0] <= now - WINDOW_S:
            self._increases.popleft()
        self.view = DraftView(sum(item[1] for item in self._increases), sum(item[2] for item in self._increases))
