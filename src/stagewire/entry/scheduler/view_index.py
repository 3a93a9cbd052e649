"""What the pipeline views of one entry node have in common. Each view reports its changes, so no reader scans them."""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from stagewire.entry.scheduler.settings import RATE_AVERAGING_TIME_S

View = TypeVar("View")


@dataclass(eq=False)
class ViewIndex(Generic[View]):
    version: int = 0  # Changes whenever a pipeline's wiring changes, or whether it is ready, draining or silent.
    used: dict[View, None] = field(default_factory=dict)  # This node has attempts there.
    unused: dict[View, None] = field(default_factory=dict)  # The others. The one with the newest status is last.
    busy: dict[View, None] = field(default_factory=dict)  # Ready, with an unfinished input.
    late_s: float = 0.0  # The total time for which this node could hear no pipeline.
    _changed: dict[str, dict[View, None]] = field(default_factory=dict)  # By fingerprint.
    _prefill_rate: float = 0.0  # In finished positions per second, at `_rate_at`.
    _rate_at: float = -math.inf

    def record_state_change(self) -> None:
        self.version += 1

    def record_load(self, view: View, *, is_used: bool, is_busy: bool) -> None:
        for views, is_member in ((self.used, is_used), (self.unused, not is_used), (self.busy, is_busy)):
            if is_member:
                views[view] = None
            else:
                views.pop(view, None)

    def record_status(self, view: View, fingerprint: str, finished_count: int, now: float) -> None:
        """`record_load` must follow."""
        self._changed.setdefault(fingerprint, {})[view] = None
        self.unused.pop(view, None)
        if finished_count:
            self._prefill_rate = self.get_prefill_rate(now) + finished_count / RATE_AVERAGING_TIME_S
            self._rate_at = now

    def remove_view(self, view: View, fingerprint: str) -> None:
        for views in (self.unused, self.busy, self._changed.get(fingerprint, {})):
            views.pop(view, None)

    def record_lateness(self, late_s: float) -> None:
        self.late_s += late_s

    def pop_changed(self, fingerprint: str) -> Iterable[View]:
        """Return the views that have had a status since the last call."""
        return self._changed.pop(fingerprint, ())

    def get_prefill_rate(self, now: float) -> float:
        """Return the input positions that all pipelines together have recently finished in a second."""
        return self._prefill_rate * math.exp((self._rate_at - now) / RATE_AVERAGING_TIME_S)


class Rotation(Generic[View]):
    """Spreads a periodic check of all views over several timer intervals."""

    def __init__(self, views: Iterable[View]) -> None:
        self._views = views  # A live collection.
        self._remaining: deque[View] = deque()

    def pop_views(self, max_count: int) -> list[View]:
        if not self._remaining:
            self._remaining.extend(self._views)
        return [self._remaining.popleft() for _ in range(min(max_count, len(self._remaining)))]
