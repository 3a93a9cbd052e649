"""Nodes that are degraded instead of lost: the parameters of those faults, and how long a stream suffers from one."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple


class DutyCycle(NamedTuple):
    stopped_s: float
    running_s: float


SLOWDOWN_FACTOR = 10.0
STUTTER_CYCLE = DutyCycle(0.4, 0.1)
FLAP_CYCLE = DutyCycle(9.0, 3.0)  # Each stop is long enough for a declaration of death.
_WINDOW_TOKEN_COUNT = 8
_SLOW_TOKEN_FACTOR = 2.0


def measure_recovery_time(token_times: Sequence[float], normal_s: float, start: float, end: float) -> float:
    """Return the seconds from `start` until the stream's token time was back to `normal_s` for good.

    A gap is slow if both it and the mean of the gaps up to it are far above `normal_s`, so that a prompt which delays
    one token does not count. Gaps that begin after `end` are ignored.
    """
    limit_s, recovered_at = _SLOW_TOKEN_FACTOR * normal_s, start
    for index, (earlier, later) in enumerate(itertools.pairwise(token_times), 1):
        window_s = later - token_times[max(0, index - _WINDOW_TOKEN_COUNT)]
        if earlier < end and min(later - earlier, window_s / _WINDOW_TOKEN_COUNT) > limit_s:
            recovered_at = max(recovered_at, later)
    return recovered_at - start
