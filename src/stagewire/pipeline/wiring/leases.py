"""How long a lease a stage asks for. Any value is safe, because each stamp carries its duration to the endorsers."""

from stagewire.pipeline.wiring.messages import Stamp

MIN_LEASE_DURATION_S = 1.5
MAX_LEASE_DURATION_S = 12.0  # Bounds the wait for an absent member, and covers a ring of eight 400 ms links.
ROUND_TRIPS_PER_LEASE = 3
DECAY_HALF_LIFE_S = 10.0


class LeasePolicy:
    """The duration covers the longest recent round trip of a stamp, doubles after a lapse, and otherwise decays."""

    def __init__(self) -> None:
        self._peak_s = MIN_LEASE_DURATION_S
        self._peak_at = 0.0

    def get_duration_s(self, now: float) -> float:
        half_life_count = max(now - self._peak_at, 0.0) / DECAY_HALF_LIFE_S
        return max(self._peak_s * float(0.5**half_life_count), MIN_LEASE_DURATION_S)

    def create_stamp(self, now: float) -> Stamp:
        return Stamp(now, self.get_duration_s(now))

    def record_round_trip(self, round_trip_s: float, now: float) -> None:
        self._raise_duration(ROUND_TRIPS_PER_LEASE * round_trip_s, now)

    def record_lapse(self, stamp: Stamp, now: float) -> None:
        """Double the duration of the expired `stamp`. Further stamps that the same delay expired change nothing."""
        self._raise_duration(2 * stamp.duration_s, now)

    def _raise_duration(self, duration_s: float, now: float) -> None:
        if duration_s > self.get_duration_s(now):
            self._peak_s, self._peak_at = min(duration_s, MAX_LEASE_DURATION_S), now
