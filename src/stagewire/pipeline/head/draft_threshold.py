"""The probability of acceptance from which a draft token repays its row (docs/speculation.md).

No micro-batch overtakes another, so all streams of a pipeline have the same lap time. A draft pays if the share by
which it adds to its stream's tokens exceeds the sum of the shares by which it lengthens each stream's lap.
"""

from stagewire.pipeline.cost import PipelineCost

COST_MARGIN = 1.2  # For errors in the fitted costs and in the estimated probabilities.
MAX_BURST_SHARE = 1 / 4  # Of a lap, for the drafts that exceed a stream's average beside other micro-batches.


class DraftThreshold:
    def __init__(self) -> None:
        self.lap_s = 0.0  # Without drafts.
        self.in_flight_count = 0  # Drafts.
        self._cost = PipelineCost()
        self._stream_count = self._batch_size = self._batch_count = 1

    def update_plan(self, cost: PipelineCost, stream_count: int, batch_size: int, lap_s: float) -> None:
        self._cost, self._stream_count, self._batch_size, self.lap_s = cost, max(1, stream_count), batch_size, lap_s
        self._batch_count = -(-self._stream_count // batch_size)

    def predict_delay(self) -> float:
        """Return the most seconds by which the drafts in flight lengthen a lap."""
        if not self.in_flight_count:
            return 0.0
        return self._cost.predict_round_trip(1 + self.in_flight_count) - self._cost.predict_round_trip(1)

    def compute_min_probability(self, draft_count: float, accepted_count: float, own_share: float = 0.0) -> float:
        """The counts are the stream's averages for one lap. `own_share` is its part of all drafts that are on offer.

        The largest micro-batch sets the lap time, so those with equally many drafts share the delay that they cause.
        """
        cost, size = self._cost, self._batch_size
        # The margin also applies to the drafts in the lap time. Otherwise a run of accepted drafts would end itself.
        in_flight_count = COST_MARGIN * self.in_flight_count
        row_count = size + COST_MARGIN * draft_count + (size - 1) * in_flight_count / self._stream_count
        round_trip_s, occupancy_s = cost.predict_round_trip(row_count), cost.predict_occupancy(row_count)
        ring_row_s = cost.predict_round_trip(row_count + 1) - round_trip_s
        stage_row_s = cost.predict_occupancy(row_count + 1) - occupancy_s
        row_s = max(stage_row_s, ring_row_s * max(own_share, 1 / self._batch_count))
        # Queues do not count as idle time: they grow when cores are saturated, and drafts would lengthen them (S8).
        unloaded_s = round_trip_s - (cost.ring_time_s - cost.min_ring_time_s)
        other_s = (self._batch_count - 1) * cost.predict_occupancy(size) + in_flight_count * stage_row_s
        return COST_MARGIN * (1 + accepted_count) * self._stream_count * row_s / max(unloaded_s, occupancy_s + other_s)

    def compute_max_count(self, draft_count: float) -> float:
        """The threshold holds near the average `draft_count`. Far larger micro-batches would leave stages idle."""
        if self._batch_count == 1:
            return float("inf")
        cost, size = self._cost, self._batch_size
        row_s = cost.predict_round_trip(2 * size) - cost.predict_round_trip(size)
        return 1 + draft_count + MAX_BURST_SHARE * self.lap_s / max(row_s, 1e-9)
