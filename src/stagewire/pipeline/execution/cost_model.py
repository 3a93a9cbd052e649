"""Fits a stage's pass time to its own passes (S1)."""

from stagewire.model.expert_usage import ExpertUsage
from stagewire.pipeline.cost import FRAME_OVERHEAD_S, NOTICEABLE_DELAY_S, PassCost
from stagewire.pipeline.execution.forward_pass import ForwardPass

MIN_TERM_S = 1e-7  # A term of zero could never grow.
MIN_SAMPLE_WEIGHT = 1 / 32
MAX_SAMPLE_WEIGHT = 1 / 2
AVERAGING_TIME_S = 2.0  # A long pass weighs more, so a slow model adapts in as few seconds as a fast one.
MAX_SAMPLE_RATIO = 4.0  # To the prediction, so that one suspension of the process does not make a stage slow.
MAX_OVERHEAD_S = NOTICEABLE_DELAY_S / 2  # Of one sample.
MAX_FIXED_RATIO = 2.0
EXPIRY_HALF_LIFE_S = 5.0


def create_pass_cost(
    fixed_s: float, position_s: float, one_token_s: float, max_context_count: int, experts: ExpertUsage
) -> PassCost:
    fixed_s, position_s = max(min(fixed_s, one_token_s), MIN_TERM_S), max(position_s, MIN_TERM_S)
    token_s = max(one_token_s - fixed_s, min(position_s, one_token_s) / 2, MIN_TERM_S)
    # Short passes say nothing about attention. The first guess is that the longest context doubles a position's cost.
    context_s = position_s / max_context_count
    # A probe's positions are equal, so its fixed cost is that of reading the weights of one position.
    return PassCost(fixed_s, token_s, position_s, context_s, fixed_s * experts.inactive_ratio, experts.active_share)


def correct_pass_cost(cost: PassCost, measured_s: float, position_s: float) -> None:
    """Bring the fixed cost near `measured_s`, from known-good passes, and keep the time of a pass with one token.

    Passes in use have few shapes, so their times cannot show how to divide a wrong estimate among the terms.
    """
    one_token_s = cost.fixed_s + cost.token_s
    max_s = MAX_FIXED_RATIO * (measured_s + FRAME_OVERHEAD_S)
    cost.fixed_s = min(max(cost.fixed_s, measured_s / MAX_FIXED_RATIO), max_s)
    cost.token_s = max(one_token_s - cost.fixed_s, cost.token_s / MAX_SAMPLE_RATIO)
    cost.position_s = max(cost.position_s, position_s / MAX_FIXED_RATIO)


def expire_pass_cost(cost: PassCost, initial: PassCost, idle_s: float) -> None:
    """Without traffic, a slowdown since `initial` was measured fades, so that a stage that was slow is tried again."""
    weight = 1 - 0.5 ** (idle_s / EXPIRY_HALF_LIFE_S)
    cost.token_s -= weight * max(0.0, cost.token_s - initial.token_s)
    cost.position_s -= weight * max(0.0, cost.position_s - initial.position_s)
    cost.expert_s -= weight * max(0.0, cost.expert_s - initial.expert_s)


def predict_pass(cost: PassCost, forward_pass: ForwardPass) -> float:
    counts = forward_pass.token_count, forward_pass.position_count, forward_pass.context_count
    return cost.predict_pass(len(forward_pass.items), *counts)


def average_overhead(mean_s: float, sample_s: float) -> float:
    """Return the new mean time from the end of a pass until its output has been sent, most of it a wait for a core."""
    return mean_s + ((sample_s if sample_s < MAX_OVERHEAD_S else MAX_OVERHEAD_S) - mean_s) * MIN_SAMPLE_WEIGHT


def record_pass(cost: PassCost, forward_pass: ForwardPass, duration_s: float, pass_count: int = 1) -> float:
    """Divide the relative error among the terms by their shares of the prediction, and return that prediction.

    This is the multiplicative update of non-negative least squares. It keeps each term positive, and has no scale.
    The pass stands for `pass_count` similar ones.
    """
    predicted_s = predict_pass(cost, forward_pass)
    weight = pass_count * max(min(duration_s, predicted_s) / AVERAGING_TIME_S, MIN_SAMPLE_WEIGHT)
    weight = min(weight, MAX_SAMPLE_WEIGHT)
    step = weight * (min(max(duration_s, MIN_TERM_S) / predicted_s, MAX_SAMPLE_RATIO) - 1) / predicted_s
    batch_count, row_count = len(forward_pass.items), forward_pass.token_count + forward_pass.position_count
    cost.expert_s *= 1 + step * batch_count * cost.predict_expert_time(row_count / batch_count)
    cost.fixed_s *= 1 + step * batch_count * cost.fixed_s
    cost.token_s *= 1 + step * forward_pass.token_count * cost.token_s
    cost.position_s *= 1 + step * forward_pass.position_count * cost.position_s
    cost.context_s *= 1 + step * forward_pass.context_count * cost.context_s
    return predicted_s
