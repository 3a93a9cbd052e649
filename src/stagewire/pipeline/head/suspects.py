"""When suspects start: the attempts whose requests may crash a stage. Most have only met repeated machine losses."""

from collections import Counter
from collections.abc import Collection

from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S


def list_startable_attempts(
    waiting: list[HeadAttempt], attempts: Collection[HeadAttempt], now: float
) -> list[HeadAttempt]:
    """Return those of `waiting` that may start beside the running ones of `attempts`.

    Suspects run one at a time, so that a crash identifies its cause. They overlap only as far as is necessary to start
    all of them in time. A last retry that has started alone stays alone, because its crash fails its request.
    """
    if not (suspects := [item for item in waiting if item.may_crash_stage]):
        return waiting
    if not (running := _list_running_suspects(attempts)):
        return waiting
    is_exclusive = any(item.request.is_last_retry and not item.is_overlapping for item in running)
    overdue = set() if is_exclusive else _select_overdue_suspects(suspects, attempts, now)
    return [item for item in waiting if not item.may_crash_stage or item in overdue]


def is_overlapping_retry(attempt: HeadAttempt, attempts: Collection[HeadAttempt], now: float) -> bool:
    """Return whether the waiting `attempt` is a last retry that starts beside other suspects, or lets them follow."""
    if not (attempt.may_crash_stage and attempt.request.is_last_retry):
        return False
    waiting = [item for item in attempts if item.may_crash_stage and item.unopened_count is None]
    is_overdue = len(waiting) > 1 and attempt in _select_overdue_suspects(waiting, attempts, now)
    return is_overdue or bool(_list_running_suspects(attempts))


def _list_running_suspects(attempts: Collection[HeadAttempt]) -> list[HeadAttempt]:
    return [item for item in attempts if item.may_crash_stage and item.unopened_count is not None]


def _select_overdue_suspects(
    waiting: list[HeadAttempt], attempts: Collection[HeadAttempt], now: float
) -> set[HeadAttempt]:
    """They are due at an even rate within `MAX_QUEUE_TIME_S`, and last retries within the next such period."""
    waiting_counts = Counter(item.request.is_last_retry for item in waiting)
    total_counts = Counter(item.request.is_last_retry for item in attempts if item.request.crash_position > 0)
    max_waits_s = {
        is_last_retry: MAX_QUEUE_TIME_S * (1 + is_last_retry - (count - 1) / total_counts[is_last_retry])
        for is_last_retry, count in waiting_counts.items()
    }
    return {item for item in waiting if now - item.opened_at > max_waits_s[item.request.is_last_retry]}
