"""Draft tokens that continue the longest earlier occurrence of a sequence's last tokens.

Only the sequence's own tokens are searched, because the timing of drafts from a shared corpus would reveal its text.
There is no index: one vectorized scan finds a match, which is then followed until it mispredicts.
"""

from array import array
from collections.abc import Iterable

import numpy as np

MAX_SEARCHED_LENGTH = 32  # A longer match predicts hardly better.
MAX_SEARCHED_POSITIONS = 2**18  # The latest ones. It bounds a search, which runs on the event loop, to about 0.4 ms.
MAX_CANDIDATE_COUNT = 4096  # The latest occurrences of the last token. It bounds the search in repetitive text.
MAX_LENGTH_CLASS = 8  # Match lengths with equal `bit_length` share their statistics.
PRIOR_HALF_LENGTH = 3  # Before any measurement, a match of this length is expected to predict half of the tokens.
PRIOR_WEIGHT = 4  # In predictions.
MEMORY_DECAY = 1 - 1 / 64  # For each prediction.


class SuffixMatcher:
    """Measures how often its matches predict the next token, whether or not they were proposed."""

    def __init__(self, token_ids: Iterable[int]) -> None:
        self._token_ids = array("I", token_ids)
        self._match_length = 0  # The last tokens equal this many before `_match_end`. 0 requires a search.
        self._match_end = 0
        self._hit_counts = [0.0] * (MAX_LENGTH_CLASS + 1)
        self._prediction_counts = [0.0] * (MAX_LENGTH_CLASS + 1)

    def append_tokens(self, token_ids: Iterable[int]) -> None:
        for token_id in token_ids:
            if length := self._match_length:
                is_hit, index = self._token_ids[self._match_end] == token_id, _get_length_class(length)
                self._hit_counts[index] = self._hit_counts[index] * MEMORY_DECAY + is_hit
                self._prediction_counts[index] = self._prediction_counts[index] * MEMORY_DECAY + 1
                self._match_length, self._match_end = (length + 1) * is_hit, self._match_end + 1
            self._token_ids.append(token_id)

    def propose_drafts(self, max_count: int, min_probability: float) -> list[int]:
        """Return the most drafts that are all accepted with at least `min_probability`, as far as it can estimate."""
        if not self._match_length:
            self._find_match()
        if not self._match_length:
            return []
        count, probability = 0, 1.0
        while count < max_count:
            probability *= self._estimate_hit_rate(self._match_length + count)
            if probability < min_probability:
                break
            count += 1
        draft_ids = self._token_ids[self._match_end : self._match_end + count].tolist()
        return (draft_ids * count)[:count] if len(draft_ids) < count else draft_ids  # The text then has a period.

    def _estimate_hit_rate(self, length: int) -> float:
        index, prior = _get_length_class(length), length / (length + PRIOR_HALF_LENGTH)
        return (self._hit_counts[index] + PRIOR_WEIGHT * prior) / (self._prediction_counts[index] + PRIOR_WEIGHT)

    def _find_match(self) -> None:
        start = max(0, len(self._token_ids) - MAX_SEARCHED_POSITIONS)
        token_ids, length = np.frombuffer(self._token_ids, np.uint32)[start:], 0
        indexes = np.flatnonzero(token_ids[:-1] == token_ids[-1])[-MAX_CANDIDATE_COUNT:]
        while len(indexes) and length < MAX_SEARCHED_LENGTH:
            self._match_end, length = start + int(indexes[-1]) + 1, length + 1
            indexes = indexes[(indexes >= length) & (token_ids[indexes - length] == token_ids[-1 - length])]
        self._match_length = length


def _get_length_class(length: int) -> int:
    return min(length.bit_length(), MAX_LENGTH_CLASS)
