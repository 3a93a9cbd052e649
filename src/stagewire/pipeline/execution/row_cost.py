"""Fits the time of one more row of a decode pass, which decides how many drafts pay (S1).

Passes with one token show only the sum of the fixed cost and a row's, and `record_pass` takes minutes to correct a
wrong division. The difference between two consecutive passes with different numbers of drafts shows it directly.
"""

from typing import NamedTuple

from stagewire.pipeline.cost import PassCost
from stagewire.pipeline.execution.forward_pass import ForwardPass

SAMPLE_WEIGHT = 1 / 4
HALF_WEIGHT_ROW_COUNT = 2  # The noise of a pass hides a smaller difference.
MAX_STEP = 1 / 8  # Relative. The fit thus follows the median, and ignores suspensions of the process.
MIN_COST_RATIO = 1 / 1000  # Of either term to the other, from which it still recovers.


class _DecodePass(NamedTuple):
    row_count: int
    context_count: int
    duration_s: float
    has_drafts: bool

    def compute_error(self, cost: PassCost) -> float:
        return self.duration_s - cost.predict_pass(1, self.row_count, 0, self.context_count)


class RowCostFit:
    def __init__(self) -> None:
        self._previous = _DecodePass(0, 0, 0.0, False)

    def record_pass(self, cost: PassCost, forward_pass: ForwardPass, duration_s: float) -> None:
        """Move time between `cost.fixed_s` and `cost.token_s`, and keep the prediction for the smaller pass."""
        if forward_pass.position_count or len(forward_pass.items) > 1:
            return
        has_drafts = forward_pass.items[0].has_drafts
        current = _DecodePass(forward_pass.token_count, forward_pass.context_count, duration_s, has_drafts)
        previous, self._previous = self._previous, current
        if not previous.row_count or not (has_drafts or previous.has_drafts):
            return
        difference = current.row_count - previous.row_count
        weight = SAMPLE_WEIGHT * difference / (difference**2 + HALF_WEIGHT_ROW_COUNT**2)
        factor = 1 + weight * (current.compute_error(cost) - previous.compute_error(cost)) / cost.token_s
        step_s = cost.token_s * (min(max(factor, 1 / (1 + MAX_STEP)), 1 + MAX_STEP) - 1)
        token_s, fixed_s = cost.token_s + step_s, cost.fixed_s - step_s * min(current.row_count, previous.row_count)
        if (token_s if step_s < 0 else fixed_s) > MIN_COST_RATIO * (token_s + fixed_s):
            cost.token_s, cost.fixed_s = token_s, fixed_s
