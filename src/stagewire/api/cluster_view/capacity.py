"""The size that the cluster should have, which no configuration states."""

from typing import NamedTuple

import msgspec

from stagewire.transport.interface import Address

PEAK_RETENTION_S = 24 * 3600.0
RESTART_WINDOW_S = 300.0  # For a drained node to return at another address.


class Peak(msgspec.Struct, array_like=True):
    count: int
    age_s: float  # Since the cluster last had `count`.


class _Drain(NamedTuple):
    time: float
    previous_count: int
    is_after_crash: bool


class ExpectedCount:
    """The highest count of the last `PEAK_RETENTION_S`. Draining a node lowers it, and a crash does not.

    The return of a drained node restores it, and is not the replacement of a crashed node.
    """

    def __init__(self, nodes_per_unit: int) -> None:
        self.count = 0
        self._nodes_per_unit = nodes_per_unit
        self._node_count = 0  # The most live nodes since `count` was reached, minus those that were drained.
        self._reached_at = 0.0
        self._drains: dict[Address, _Drain] = {}  # Of nodes that may return. Oldest first.

    def record_count(self, count: int, live_node_count: int, now: float) -> None:
        count = min(count, live_node_count // self._nodes_per_unit)
        self._drains = {key: drain for key, drain in self._drains.items() if now - drain.time <= PEAK_RETENTION_S}
        if count > self.count or now - self._reached_at > PEAK_RETENTION_S:
            self.count, self._drains = count, {}
        if count == self.count:
            self._reached_at = now
            if all(drain.previous_count <= count for drain in self._drains.values()):  # Only spares have crashed.
                self._node_count = live_node_count
        self._node_count = max(self._node_count, live_node_count)

    def record_drain(self, address: Address, live_node_count: int, now: float) -> None:
        self._node_count = max(0, self._node_count - 1)
        previous_count = max([self.count, *(drain.previous_count for drain in self._drains.values())])
        self._drains[address] = _Drain(now, previous_count, live_node_count < self._node_count)
        self.count = min(self.count, self._node_count // self._nodes_per_unit)

    def record_join(self, address: Address, now: float, *, is_crashed_address: bool) -> None:
        if address not in self._drains and self._drains and not is_crashed_address:
            last_address, last_drain = next(reversed(self._drains.items()))
            if last_drain.is_after_crash and now - last_drain.time <= RESTART_WINDOW_S:
                address = last_address
        if drain := self._drains.pop(address, None):
            self._node_count += 1
            self.count = max(self.count, min(drain.previous_count, self._node_count // self._nodes_per_unit))

    def get_peak(self, now: float) -> Peak:
        return Peak(self.count, now - self._reached_at)

    def adopt_peak(self, peak: Peak, now: float) -> None:
        """Take over a peak from before this entry node started."""
        if peak.count > self.count:
            self.count, self._reached_at = peak.count, now - peak.age_s
            self._node_count = max(self._node_count, peak.count * self._nodes_per_unit)
