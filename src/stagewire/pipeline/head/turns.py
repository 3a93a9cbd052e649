"""When attempts that exceed the KV capacity take turns, so that each gets a token in time."""

from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_TOKEN_WAIT_S, PROMISED_WAIT_S

MIN_DECODE_FACTOR = 2  # An attempt decodes for this multiple of its `setup_s` before another may preempt it.
MIN_DUE_DECODE_FACTOR = 1 / 2  # Of its measured setup, if only that gives the other a token within `PROMISED_WAIT_S`.
PREEMPTION_MARGIN_S = 2.0  # Before `PROMISED_WAIT_S`.
MAX_QUEUED_REPLAY_S = 1.0  # Enough to keep the stages busy until the next check.


def has_finished_turn(attempt: HeadAttempt, now: float, *, is_other_due: bool = False) -> bool:
    decode_s, measured_setup_s = now - attempt.first_token_at, attempt.first_token_at - attempt.started_at
    if is_other_due and decode_s >= MIN_DUE_DECODE_FACTOR * measured_setup_s:
        return True
    return decode_s >= MIN_DECODE_FACTOR * attempt.setup_s


def list_turn_victims(
    first: HeadAttempt, waiting: list[HeadAttempt], running: list[HeadAttempt], position_time_s: float, now: float
) -> list[HeadAttempt]:
    """Return the `running` attempts that may yield to `first` of the `waiting` ones.

    The turns begin early enough for the last replay to be in time. A victim yields only once the replay that replaces
    it can start, because it would otherwise wait for the whole queue before its own wait begins.

    A detached attempt yields even during its input. It still finishes, because its reservation limits admission.
    """
    waited_s, own_s = now - first.waiting_since, first.remaining_count * position_time_s
    awaited = (item for item in waiting if not (item.is_preemptible or item.is_detached))
    others_s = position_time_s * sum(item.remaining_count for item in awaited) - own_s
    is_early = waited_s + own_s + others_s <= MAX_TOKEN_WAIT_S
    if (detached := [item for item in running if item.is_detached]) and (waited_s > MAX_QUEUE_TIME_S or not is_early):
        return detached
    if waited_s <= MAX_QUEUE_TIME_S and (others_s <= 0 or is_early):
        return []
    is_due = PROMISED_WAIT_S - PREEMPTION_MARGIN_S <= waited_s + own_s < PROMISED_WAIT_S
    replay_times = (item.remaining_count * position_time_s for item in running if item.is_replay and not item.has_token)
    if not is_due and sum(time_s for time_s in replay_times if time_s < MAX_TOKEN_WAIT_S) > MAX_QUEUED_REPLAY_S:
        return []
    return [attempt for attempt in running if has_finished_turn(attempt, now, is_other_due=is_due)]
