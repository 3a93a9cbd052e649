"""The size that the cluster should have, which no configuration states."""

import msgspec

PEAK_RETENTION_S = 24 * 3600.0


class Peak(msgspec.Struct, array_like=True):
    count: int
    age_s: float  # Since the cluster last had `count`.


class ExpectedCount:
    """The highest count of the last `PEAK_RETENTION_S`. Draining a node lowers it, and a crash does not."""

    def __init__(self, nodes_per_unit: int) -> None:
        self.count = 0
        self._nodes_per_unit = nodes_per_unit
        self._node_count = 0  # The most live nodes since `count` was reached, minus those that were drained.
        self._reached_at = 0.0

    def record_count(self, count: int, live_node_count: int, now: float) -> None:
        count = min(count, live_node_count // self._nodes_per_unit)
        if count >= self.count or now - self._reached_at > PEAK_RETENTION_S:
            self.count, self._node_count, self._reached_at = count, live_node_count, now
        self._node_count = max(self._node_count, live_node_count)

    def record_drain(self) -> None:
        self._node_count = max(0, self._node_count - 1)
        self.count = min(self.count, self._node_count // self._nodes_per_unit)

    def get_peak(self, now: float) -> Peak:
        return Peak(self.count, now - self._reached_at)

    def adopt_peak(self, peak: Peak, now: float) -> None:
        """Take over another entry node's peak, from before this one started."""
        if peak.count > self.count:
            self.count, self._reached_at = peak.count, now - peak.age_s
            self._node_count = max(self._node_count, peak.count * self._nodes_per_unit)
