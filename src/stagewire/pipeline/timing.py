"""The token time that the configured compute delays predict for a pipeline."""

import math

from stagewire.config import Config

MIN_PASS_TIME_S = 1e-4  # The cost of a hop when no delay is configured.


def choose_batch_size(config: Config, sequence_count: int) -> int:
    """Return the most decode activations for one pass. A larger batch would leave other stages idle."""
    if config.compute.batch_delay_ms == 0:
        return 1
    return max(1, math.ceil(sequence_count / config.model.stage_count))


def predict_token_time(config: Config, sequence_count: int, ring_time_s: float) -> float:
    """Return the seconds between two tokens of one sequence: one lap, or one pass for every batch if that is longer."""
    batch_size = choose_batch_size(config, sequence_count)
    pass_time_s = MIN_PASS_TIME_S + (config.compute.batch_delay_ms + batch_size * config.compute.delay_ms) / 1000
    return max(config.model.stage_count * pass_time_s + ring_time_s, sequence_count / batch_size * pass_time_s)
