"""The times of a stage's passes, and the sample of them from which it fits its cost (S1)."""

from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, PassCost
from stagewire.pipeline.execution.cost_model import average_overhead, record_pass
from stagewire.pipeline.execution.forward_pass import ForwardPass
from stagewire.pipeline.execution.row_cost import RowCostFit
from stagewire.pipeline.speed import SpeedMeter
from stagewire.transport.interface import Clock

MAX_SAMPLED_PASS_COUNT = 8  # For which one sample stands.
MAX_SAMPLED_TIME_S = NOTICEABLE_DELAY_S / 2  # Of those passes together, so every long pass is a sample.
MAX_ROUTINE_RATIO = 1.5  # To the prediction. A slower pass is always a sample, and stands only for itself.


class PassStatistics:
    """A routine pass has the token count and the position count of the previous sample, and no unusual duration.

    Only some of them are fitted, which saves CPU time.
    """

    def __init__(self, clock: Clock) -> None:
        self.speed_meter = SpeedMeter(clock)
        self.overhead_s = 0.0  # Of a micro-batch of tokens, outside the device.
        self.decode_time_s = self.prefill_time_s = 0.0  # Of the device. A pass with any input position is a prefill.
        self._token_count = self._position_count = 0  # Of the previous sample.
        self._predicted_s = 0.0
        self._row_cost_fit = RowCostFit()
        self._routine_count = 0  # Passes that no sample stands for yet.
        self._max_routine_count = 0.0

    def record_pass(self, cost: PassCost, forward_pass: ForwardPass, now: float) -> None:
        """`now` is when the event loop learned that the pass has ended."""
        duration_s, late_s = forward_pass.ended_at - forward_pass.started_at, now - forward_pass.ended_at
        token_count, position_count = forward_pass.token_count, forward_pass.position_count
        if position_count:
            self.prefill_time_s += duration_s
        else:
            self.decode_time_s += duration_s
            self.overhead_s = average_overhead(self.overhead_s, late_s)
        if token_count != self._token_count or position_count != self._position_count:
            self._token_count, self._position_count, self._routine_count = token_count, position_count, 0
            self._fit_cost(cost, forward_pass, duration_s, 1)
        elif duration_s > MAX_ROUTINE_RATIO * self._predicted_s:
            self._fit_cost(cost, forward_pass, duration_s, 1)
        else:
            self._routine_count += 1
            if self._routine_count >= self._max_routine_count:
                self._fit_cost(cost, forward_pass, duration_s, self._routine_count)
                self._routine_count = 0
        self.speed_meter.record_pass(token_count, position_count, self._predicted_s, duration_s + late_s)

    def _fit_cost(self, cost: PassCost, forward_pass: ForwardPass, duration_s: float, pass_count: int) -> None:
        if forward_pass.loaded.verifies_drafts:
            self._row_cost_fit.record_pass(cost, forward_pass, duration_s)
        self._predicted_s = record_pass(cost, forward_pass, duration_s, pass_count)
        self._max_routine_count = min(MAX_SAMPLED_PASS_COUNT, MAX_SAMPLED_TIME_S // self._predicted_s)
