"""How many urgent view changes a node runs together."""

import math
from collections.abc import Iterator
from contextlib import contextmanager

from stagewire.transport.interface import Clock

SHORT_SEAL_S = 0.5
MAX_SEAL_RATIO = 1.5  # To the shortest seal of this repair.


class ChangeWindow:
    """Concurrent changes share their fsyncs, but they lengthen each other's seals once a store is saturated.

    So the window doubles with each round of changes whose seals stay short, and halves with each long seal.
    """

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        """The next repair may meet a larger log, or a slower disk."""
        self.factor = 1.0
        self._min_seal_s = math.inf

    @contextmanager
    def measure_seal(self, clock: Clock, initial_count: float) -> Iterator[None]:
        """The window is `factor` times `initial_count`. A change that raises can only shrink it."""
        started_at, is_complete = clock.now(), False
        try:
            yield
            is_complete = True
        finally:
            seal_s = clock.now() - started_at
            if is_complete:
                self._min_seal_s = min(self._min_seal_s, seal_s)
            if seal_s > max(SHORT_SEAL_S, MAX_SEAL_RATIO * self._min_seal_s):
                self.factor = max(self.factor / 2, 1.0)
            elif is_complete:
                self.factor += 1 / initial_count
