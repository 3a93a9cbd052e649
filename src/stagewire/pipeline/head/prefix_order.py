"""Finds the attempts with which another one has the longest common prefix, in two comparisons of their inputs."""

import bisect
import heapq
from collections.abc import Iterator

import numpy as np

from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.messages import MIN_COSTLY_POSITIONS


class PrefixOrder:
    """The attempts with over `MIN_COSTLY_POSITIONS` input positions, sorted by their namespace and their input.

    In that order, the common prefix of two attempts is the shortest among the adjacent pairs between them.
    """

    def __init__(self) -> None:
        self._attempts: list[HeadAttempt] = []
        self._common_counts = [0]  # Item N is for the attempts N - 1 and N. The first and the last item are 0.

    def add_attempt(self, attempt: HeadAttempt) -> None:
        if attempt.spec.input_count > MIN_COSTLY_POSITIONS:
            index = bisect.bisect(self._attempts, _get_sort_key(attempt), key=_get_sort_key)
            self._common_counts[index : index + 1] = (
                _count_common_positions(attempt, self._attempts[each]) if 0 <= each < len(self._attempts) else 0
                for each in (index - 1, index)
            )
            self._attempts.insert(index, attempt)

    def remove_attempt(self, attempt: HeadAttempt) -> None:
        if attempt.spec.input_count > MIN_COSTLY_POSITIONS:
            del self._attempts[index := self._attempts.index(attempt)]
            self._common_counts[index : index + 2] = [min(self._common_counts[index : index + 2])]

    def iterate_neighbors(self, attempt: HeadAttempt) -> Iterator[tuple[HeadAttempt, int]]:
        """Yield the others with at least `MIN_COSTLY_POSITIONS` common positions and that count, the largest first."""
        index = self._attempts.index(attempt)
        return heapq.merge(self._iterate_side(index, -1), self._iterate_side(index, 1), key=lambda item: -item[1])

    def _iterate_side(self, index: int, step: int) -> Iterator[tuple[HeadAttempt, int]]:
        count = self._attempts[index].spec.input_count
        while (count := min(count, self._common_counts[max(index, index + step)])) >= MIN_COSTLY_POSITIONS:
            index += step
            yield self._attempts[index], count


def _get_sort_key(attempt: HeadAttempt) -> tuple[str, bytes]:
    return attempt.spec.cache_namespace, attempt.spec.packed_token_ids


def _count_common_positions(attempt: HeadAttempt, other: HeadAttempt) -> int:
    if attempt.spec.cache_namespace != other.spec.cache_namespace:
        return 0
    count = min(attempt.spec.input_count, other.spec.input_count)
    first, second = (np.frombuffer(item.spec.packed_token_ids, np.uint32, count) for item in (attempt, other))
    index = int((differences := first != second).argmax())
    return index if differences[index] else count
