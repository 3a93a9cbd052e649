"""Holds back the tokens of lower priority classes at the first stage, because no token in flight can be overtaken."""

import bisect
import math
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from stagewire.pipeline.cost import PipelineCost
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S
from stagewire.pipeline.priority import Priority

ROUND_TIME_S = 0.9 * MAX_QUEUE_TIME_S  # For one token of each stream. The remainder is for the variation of laps.


@dataclass(slots=True)
class _ClassQueue:
    attempts: deque[HeadAttempt] = field(default_factory=deque)  # Each has a token to send. They take turns.
    excess_count: int = 0  # Of the class's streams, over those that may have a token in flight.
    released_at: float = -math.inf
    checked_at: float = math.inf  # Of the last `release_tokens`, if it left tokens waiting.


def _count_spare_streams(cost: PipelineCost, running_count: int, max_count: int, share: float) -> int:
    """Return how many more streams take only idle capacity, or else no more than `share`."""
    max_s = cost.plan_decode(running_count)[1] / (1 - share)
    counts = range(running_count + 1, running_count + max_count + 1)
    return bisect.bisect_right(counts, max_s, key=lambda count: cost.plan_decode(count)[1])


class TokenGate:
    def __init__(self) -> None:
        self.queues: dict[Priority, _ClassQueue] = {}  # Of the classes that yield at present.
        self.due: deque[HeadAttempt] = deque()  # Unsent tokens of the minimum shares, beyond `running_count`.
        self.running_count = 0  # The streams that may have a token in flight.
        self.top_priority = Priority.BATCH  # Of the streams.
        self.top_count = 0  # The part of `running_count` with `top_priority`.

    def list_attempts(self) -> list[HeadAttempt]:
        return [attempt for queue in self.queues.values() for attempt in queue.attempts]

    def hold_token(self, attempt: HeadAttempt) -> bool:
        """Return whether the token waits for `release_tokens`."""
        if queue := self.queues.get(attempt.priority):
            queue.attempts.append(attempt)
        return queue is not None

    def update_limits(
        self,
        cost: PipelineCost,
        streams: Collection[HeadAttempt],
        prompts: Collection[HeadAttempt],
        ready: Collection[HeadAttempt],
        count_drafts: Callable[[Priority], int],
    ) -> list[HeadAttempt]:
        """Return the attempts that may be sent. Tokens in `ready` wait again, because the limits may have fallen.

        The input of a higher class leaves no idle capacity. Neither do the drafts of the highest class. `count_drafts`
        returns those of a class in one lap.
        """
        waiting, old_queues = [attempt for attempt in self.list_attempts() if attempt in streams], self.queues
        priorities = [attempt.priority for attempt in streams if not attempt.is_held]
        input_priority = max((attempt.priority for attempt in prompts), default=Priority.BATCH)
        self.queues, self.running_count, self.top_priority = {}, 0, max(priorities, default=Priority.BATCH)
        self.top_count = 0
        for priority in sorted(set(priorities), reverse=True):
            count = running_count = priorities.count(priority)
            if priority < input_priority:
                running_count = 0
            elif self.running_count:
                row_count = self.running_count + count_drafts(self.top_priority)
                running_count = _count_spare_streams(cost, row_count, count, priority.min_share)
            if running_count < count:
                old = old_queues.get(priority) or _ClassQueue()
                self.queues[priority] = _ClassQueue(deque(), count - running_count, old.released_at, old.checked_at)
            self.running_count += running_count
            self.top_count += running_count * (priority is self.top_priority)
        due = [attempt for attempt in self.due if attempt in streams]
        self.due = deque(attempt for attempt in due if attempt.priority in self.queues)
        waiting = [*ready, *(attempt for attempt in due if attempt.priority not in self.queues), *waiting]
        return [attempt for attempt in waiting if not (attempt.has_token and self.hold_token(attempt))]

    def release_tokens(self, token_s: float, token_time_s: float, now: float) -> list[HeadAttempt]:
        """Return the tokens that `running_count` includes, and append those of the minimum shares to `due`.

        A token occupies a stage for `token_s`. Each class gets its share, and each stream a token in time.
        """
        planned = []
        for priority, queue in self.queues.items():
            attempts = queue.attempts
            interval_s = min(token_s / priority.min_share, ROUND_TIME_S / queue.excess_count)
            # Passes with prompt chunks may be further apart than `token_time_s`, and that time counts too.
            min_time = min(now - token_time_s, queue.checked_at)
            while len(attempts) > queue.excess_count:
                queue.released_at = min(now, max(queue.released_at + interval_s, min_time))
                planned.append(attempts.popleft())
            while attempts and now >= queue.released_at + interval_s:
                queue.released_at = max(queue.released_at + interval_s, min_time)
                self.due.append(attempts.popleft())
            queue.checked_at = now if attempts else math.inf
        return planned
