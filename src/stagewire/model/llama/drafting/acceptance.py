"""Learns how often the model samples a token that the draft model has guessed."""

from typing import NamedTuple

_BUCKET_COUNT = 8
_PRIOR_COUNT = 8  # A prior counts as this many outcomes.
_MAX_COUNT = 256  # Older outcomes decay.


class Guess(NamedTuple):
    token_id: int
    probability: float  # In the draft model's distribution.
    is_sampled: bool  # The request has a temperature.
    is_repeated: bool  # It also continues an earlier occurrence of the latest tokens.


class AcceptanceRate:
    def __init__(self, prior: float) -> None:
        self.value = prior
        self._count = _PRIOR_COUNT

    def record_outcome(self, is_accepted: bool) -> None:
        self._count = min(self._count + 1, _MAX_COUNT)
        self.value += (is_accepted - self.value) / self._count


class AcceptanceTable:
    """All sequences share it. It holds rates, and no token."""

    def __init__(self) -> None:
        self._rates: dict[tuple[int, bool, bool], AcceptanceRate] = {}
        self._mean_rates = {is_sampled: AcceptanceRate(1.0) for is_sampled in (False, True)}

    def estimate_acceptance(self, guess: Guess) -> float:
        return self._get_rate(guess).value

    def create_sequence_rate(self, is_sampled: bool) -> AcceptanceRate:
        """It starts at the mean of the recent sequences."""
        return AcceptanceRate(self._mean_rates[is_sampled].value)

    def record_outcome(self, guess: Guess, token_id: int) -> None:
        for rate in (self._get_rate(guess), self._mean_rates[guess.is_sampled]):
            rate.record_outcome(token_id == guess.token_id)

    def _get_rate(self, guess: Guess) -> AcceptanceRate:
        bucket = min(int(guess.probability * _BUCKET_COUNT), _BUCKET_COUNT - 1)
        if (key := (bucket, guess.is_sampled, guess.is_repeated)) not in self._rates:
            self._rates[key] = AcceptanceRate((bucket + 0.5) / _BUCKET_COUNT)
        return self._rates[key]
