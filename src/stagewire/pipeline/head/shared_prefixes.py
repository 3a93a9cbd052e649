"""Attempts of one namespace compute a long common prefix once, and reserve its KV blocks once.

Each attempt has at most one `base`, with which it shares `shared_count` positions. The base of a started
attempt has started too, and never depends on it, so the attempts form a forest.
"""

from collections.abc import Callable, Collection, Iterable

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.prefix_order import PrefixOrder
from stagewire.pipeline.messages import MIN_COSTLY_POSITIONS


def can_share_prefix(attempt: HeadAttempt) -> bool:
    """An attempt that may fail must not hold up another."""
    return attempt.spec.input_count > MIN_COSTLY_POSITIONS and not (attempt.spec.is_isolated or attempt.may_crash_stage)


def find_base(attempt: HeadAttempt, order: PrefixOrder, *, must_be_started: bool = False) -> None:
    """Set the base of the unopened `attempt`. It waits for no positions that another attempt has already computed.

    Prefer an attempt that has the shared positions or for which `attempt` would wait, then the longest prefix, then
    one that has those positions, then the oldest.
    """
    best_rank, best = (False, 0, 0.0), None
    for other, common_count in order.iterate_neighbors(attempt) if can_share_prefix(attempt) else ():
        # In whole blocks, without the last position of `attempt`, whose output it needs.
        count = min(common_count, attempt.spec.input_count - 1) // BLOCK_POSITIONS * BLOCK_POSITIONS
        if (True, count) < best_rank[:2]:
            break
        if (must_be_started and other.unopened_count is None) or not can_share_prefix(other):
            continue
        if _has_computed(other, count):
            best_rank, best = (True, count, 0.0), other
            break
        if (rank := (_should_wait(attempt, other, count), count, -other.opened_at)) > best_rank:
            best_rank, best = rank, other
    attempt.set_base(best, best_rank[1])
    if best is not None and is_waiting_for_base(attempt):
        best.awaited_count = max(best.awaited_count, attempt.shared_count)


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
    return not _has_computed(base, shared_count)


def _has_computed(attempt: HeadAttempt, position_count: int) -> bool:
    return attempt.unopened_count == 0 and attempt.processed_position >= position_count
