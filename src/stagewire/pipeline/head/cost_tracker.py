"""Turns the costs that heartbeats collect, and the prefill rate that the pipeline achieves, into one `PipelineCost`."""

import math

import msgspec

from stagewire.pipeline.cost import PassCost, PipelineCost

AVERAGING_TIME_S = 1.0
PREFILL_AVERAGING_TIME_S = 4.0  # Of time with a backlog.
PREFILL_HALF_LIFE_S = 10.0  # Without a backlog, so that a pipeline that was slow attracts a prompt again.
MAX_SAMPLE_RATIO = 4.0  # To the average, so that one pause does not make a pipeline slow.


class CostTracker:
    def __init__(self, activation_bytes: int, row_bytes: int) -> None:
        self.cost = PipelineCost()
        self._activation_bytes = activation_bytes
        self._row_bytes = row_bytes
        self._finished_count = 0
        self._had_backlog = False
        self._busy_s = self._busy_count = 0.0

    def record_heartbeat(self, cost: PipelineCost, round_trip_s: float, elapsed_s: float, *, is_ready: bool) -> None:
        """Until the pipeline `is_ready`, the heartbeat's values replace the averages."""
        previous = self.cost
        weight = min(1 - math.exp(-elapsed_s / AVERAGING_TIME_S), 1 / 2) if is_ready else 1.0

        def average(old: float, new: float) -> float:
            return new if weight == 1 else old + (min(new, MAX_SAMPLE_RATIO * old) - old) * weight

        def average_pass(old: PassCost, new: PassCost) -> PassCost:
            terms = zip(msgspec.structs.astuple(old), msgspec.structs.astuple(new), strict=True)
            return PassCost(*(old_s + (new_s - old_s) * weight for old_s, new_s in terms))

        cost.total, cost.slowest = (
            average_pass(previous.total, cost.total),
            average_pass(previous.slowest, cost.slowest),
        )
        cost.ring_time_s = average(previous.ring_time_s, round_trip_s)
        cost.min_ring_time_s = min(previous.min_ring_time_s or round_trip_s, round_trip_s)
        cost.activation_bytes = self._activation_bytes
        cost.row_copy_s = cost.slowest_link_s * self._row_bytes / self._activation_bytes
        cost.achieved_position_s = previous.achieved_position_s
        self.cost = cost

    def record_repeated_pauses(self, delay_s: float) -> None:
        """They are no outlier, so the ring time includes `delay_s` at once, regardless of `MAX_SAMPLE_RATIO`."""
        self.cost.ring_time_s = max(self.cost.ring_time_s, delay_s)

    def record_prefill(self, finished_count: int, has_backlog: bool, elapsed_s: float, chunk_size: int) -> None:
        """`finished_count` is the total so far. `has_backlog` means that positions wait for room in a full ring.

        The achieved rate includes what no stage or link measures by itself, such as cores that they share.
        Positions finish `chunk_size` at a time, so a time in which none finished only bounds that of one chunk.
        """
        count, self._finished_count = finished_count - self._finished_count, finished_count
        if has_backlog and self._had_backlog:
            decay = math.exp(-elapsed_s / PREFILL_AVERAGING_TIME_S)
            self._busy_s, self._busy_count = self._busy_s * decay + elapsed_s, self._busy_count * decay + count
            if self._busy_s > 2 * self.cost.predict_round_trip():  # Before that, positions in flight distort the count.
                self.cost.achieved_position_s = self._busy_s / max(self._busy_count, chunk_size)
        else:
            decay = 0.5 ** (elapsed_s / PREFILL_HALF_LIFE_S)
            self._busy_s, self._busy_count = self._busy_s * decay, self._busy_count * decay
            self.cost.achieved_position_s *= decay
        self._had_backlog = has_backlog
