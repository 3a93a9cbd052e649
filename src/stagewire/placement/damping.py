"""Counts recent faults, so that the planner can avoid the nodes that keep having them."""

from collections import Counter, deque

from stagewire.transport.interface import Clock

FAULT_WINDOW_S = 300.0
MAX_FAULT_COUNT = 65536


class FaultHistory:
    """The number of faults for each key within the last `FAULT_WINDOW_S`."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._faults: deque[tuple[float, str]] = deque()
        self._counts: Counter[str] = Counter()

    def record_fault(self, key: str) -> None:
        self._faults.append((self._clock.now(), key))
        self._counts[key] += 1
        self._expire_faults()

    def count_faults(self, key: str) -> int:
        self._expire_faults()
        return self._counts[key]

    def _expire_faults(self) -> None:
        faults = self._faults
        while faults and (len(faults) > MAX_FAULT_COUNT or self._clock.now() - faults[0][0] > FAULT_WINDOW_S):
            _, key = faults.popleft()
            self._counts[key] -= 1
            if not self._counts[key]:
                del self._counts[key]
