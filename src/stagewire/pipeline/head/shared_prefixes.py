"""Attempts of one namespace compute a long common prefix once, and reserve its KV blocks once.

Each attempt has at most one `base`, with which it shares `shared_count` positions. The base of a started
attempt has started too, and never depends on it, so the attempts form a forest.
"""

from collections.abc import Callable, Collection, Iterable

import numpy as np

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.messages import MIN_COSTLY_POSITIONS


def can_share_prefix(attempt: HeadAttempt) -> bool:
    """An attempt that may fail must not hold up another."""
    return attempt.spec.input_count > MIN_COSTLY_POSITIONS and not (attempt.spec.is_isolated or attempt.may_crash_stage)


def find_base(attempt: HeadAttempt, others: Iterable[HeadAttempt]) -> None:
    """Prefer one of `others` for which the unopened `attempt` would wait, then the longest prefix, then the oldest."""
    if can_share_prefix(attempt):
        others = (item for item in others if item.spec.cache_namespace == attempt.spec.cache_namespace)
        counts = ((item, _count_common_positions(attempt, item)) for item in others if can_share_prefix(item))
        candidates = [(item, count) for item, count in counts if count >= MIN_COSTLY_POSITIONS]
        best = max(candidates, key=lambda item: (_should_wait(attempt, *item), item[1]), default=(None, 0))
        attempt.set_base(*best)
        if (base := attempt.base) and is_waiting_for_base(attempt):
            base.awaited_count = max(base.awaited_count, attempt.shared_count)
    else:
        attempt.set_base(None, 0)


def is_waiting_for_base(attempt: HeadAttempt) -> bool:
    base = attempt.base
    return base is not None and attempt.unopened_count is None and _should_wait(attempt, base, attempt.shared_count)


def compute_effective_deadline(attempt: HeadAttempt, position_time_s: float) -> float:
    """An attempt that waits for its base follows it in the queue, however little is left for itself."""
    deadline = attempt.compute_deadline(position_time_s)
    while is_waiting_for_base(attempt) and (base := attempt.base) is not None:
        attempt, deadline = base, max(deadline, base.compute_deadline(position_time_s) + position_time_s)
    return deadline


def remove_base(removed: HeadAttempt, attempts: Iterable[HeadAttempt]) -> None:
    """The follower that shares the most, if possible a started one, replaces it. The new counts are lower bounds."""
    if followers := [attempt for attempt in attempts if attempt.base is removed]:
        successor = max(followers, key=lambda attempt: (attempt.unopened_count is not None, attempt.shared_count))
        for attempt in followers:
            attempt.set_base(successor, min(attempt.shared_count, successor.shared_count))
        successor.set_base(removed.base, min(successor.shared_count, removed.shared_count))
    removed.base = None


def sum_blocks(attempts: Collection[HeadAttempt], count_blocks: Callable[[HeadAttempt], int]) -> int:
    """Count a block that two of `attempts` share only once."""
    shared = (item.shared_count for item in attempts if item.base is not None and item.base in attempts)
    return sum(map(count_blocks, attempts)) - sum(count // BLOCK_POSITIONS for count in shared)


def _should_wait(attempt: HeadAttempt, base: HeadAttempt, shared_count: int) -> bool:
    """It waits until `base` has computed the shared positions, if the deadline of `base` suits it too."""
    if (base.priority, base.is_replay) < (attempt.priority, attempt.is_replay):
        return False
    return base.unopened_count != 0 or base.processed_position < shared_count


def _count_common_positions(attempt: HeadAttempt, other: HeadAttempt) -> int:
    """Return them in whole blocks, without the last position of `attempt`, whose output it needs."""
    count = min(attempt.spec.input_count - 1, other.spec.input_count)
    first, second = (np.frombuffer(item.spec.packed_token_ids, np.uint32, count) for item in (attempt, other))
    index = int((differences := first != second).argmax())
    return (index if differences[index] else count) // BLOCK_POSITIONS * BLOCK_POSITIONS
