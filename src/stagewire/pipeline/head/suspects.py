"""When suspects start: the attempts whose requests may crash a stage. Most have only met repeated machine losses."""

from collections.abc import Collection

from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S


def list_startable_attempts(
    waiting: list[HeadAttempt], attempts: Collection[HeadAttempt], now: float
) -> list[HeadAttempt]:
    """Return those of `waiting` that may start beside the running ones of `attempts`.

    Suspects run one at a time, so that a crash identifies its cause. They overlap only as far as is necessary to start
    all of them within `MAX_QUEUE_TIME_S`, at an even rate. A last retry never overlaps with another suspect, so no
    request fails for the crash of another.
    """
    if not (waiting_count := sum(item.may_crash_stage for item in waiting)):
        return waiting
    if not (running := [item for item in attempts if item.may_crash_stage and item.unopened_count is not None]):
        return waiting
    has_last_retry = any(item.request.is_last_retry for item in running)
    total_count = sum(item.request.crash_position > 0 for item in attempts)
    max_wait_s = MAX_QUEUE_TIME_S * (1 - (waiting_count - 1) / total_count)
    return [
        item
        for item in waiting
        if not item.may_crash_stage
        or (now - item.opened_at > max_wait_s and not (has_last_retry or item.request.is_last_retry))
    ]
