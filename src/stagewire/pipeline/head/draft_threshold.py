"""The probability of acceptance from which a draft token repays its row (docs/speculation.md).

No micro-batch overtakes another, so all streams of a pipeline have the same lap time. A draft pays if the share by
which it adds to its stream's tokens exceeds the sum of the shares by which it lengthens each stream's lap.
"""

from stagewire.pipeline.cost import PipelineCost

COST_MARGIN = 1.2  # For errors in the fitted costs and in the estimated probabilities.


class DraftThreshold:
    def __init__(self) -> None:
        self.lap_s = 0.0  # Without drafts.
        self.in_flight_count = 0  # Drafts.
        self._cost = PipelineCost()
        self._stream_count = self._batch_size = 1

    def update_plan(self, cost: PipelineCost, stream_count: int, batch_size: int, lap_s: float) -> None:
        self._cost, self._stream_count, self._batch_size, self.lap_s = cost, max(1, stream_count), batch_size, lap_s

    def predict_delay(self) -> float:
        """Return the most seconds by which the drafts in flight lengthen a lap."""
        if not self.in_flight_count:
            return 0.0
        return self._cost.predict_round_trip(1 + self.in_flight_count) - self._cost.predict_round_trip(1)

    def compute_min_probability(self, draft_count: float, accepted_count: float) -> float:
        """The arguments are the stream's averages for one lap. The rest of its micro-batch is assumed to be alike."""
        cost, size = self._cost, self._batch_size
        row_count = size * (1 + draft_count)
        round_trip_s, occupancy_s = cost.predict_round_trip(row_count), cost.predict_occupancy(row_count)
        ring_row_s = cost.predict_round_trip(row_count + 1) - round_trip_s
        stage_row_s = cost.predict_occupancy(row_count + 1) - occupancy_s
        # The largest micro-batch sets the lap time, so those with as many drafts share the delay that they cause.
        row_s = max(stage_row_s, ring_row_s * row_count / (row_count + self.in_flight_count))
        # Queues do not count as idle time: they grow when cores are saturated, and drafts would lengthen them (S8).
        unloaded_s = round_trip_s - (cost.ring_time_s - cost.min_ring_time_s)
        other_s = (-(-self._stream_count // size) - 1) * cost.predict_occupancy(
            size
        ) + self.in_flight_count * stage_row_s
        return COST_MARGIN * (1 + accepted_count) * self._stream_count * row_s / max(unloaded_s, occupancy_s + other_s)
