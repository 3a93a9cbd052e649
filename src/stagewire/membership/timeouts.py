"""The timeout formulas, as pure functions."""

import math
from typing import NamedTuple

from stagewire.membership.settings import MembershipSettings


class RoundTripEstimate(NamedTuple):
    smoothed_s: float
    deviation_s: float

    @property
    def upper_bound_s(self) -> float:
        return self.smoothed_s + 4 * self.deviation_s


def update_round_trip(estimate: RoundTripEstimate | None, sample_s: float) -> RoundTripEstimate:
    """Apply TCP's estimator (RFC 6298) to `sample_s`."""
    if estimate is None:
        return RoundTripEstimate(sample_s, sample_s / 2)
    error_s = sample_s - estimate.smoothed_s
    return RoundTripEstimate(
        estimate.smoothed_s + error_s / 8,
        estimate.deviation_s + (abs(error_s) - estimate.deviation_s) / 4,
    )


def compute_probe_timeout(settings: MembershipSettings, bound_s: float, multiplier: int) -> float:
    """`bound_s` is the `upper_bound_s` of the round trip to the target."""
    return min(max(bound_s, settings.min_probe_timeout_s) * multiplier, settings.max_probe_timeout_s)


def compute_indirect_timeouts(
    settings: MembershipSettings, target_bound_s: float, relay_bound_s: float, multiplier: int
) -> tuple[float, float]:
    """Return the indirect phase's timeout for a target whose port is not open, and for one whose port is.

    Both allow one round trip to the relay, and one from there to the target that is as long as both direct ones.
    """
    network_s = max(2 * relay_bound_s + target_bound_s, settings.min_probe_timeout_s) * multiplier
    process_s = sum(
        compute_probe_timeout(settings, s, multiplier) for s in (relay_bound_s, relay_bound_s, target_bound_s)
    )
    process_s = min(max(process_s, settings.min_indirect_timeout_s), settings.max_indirect_timeout_s)
    return min(network_s, process_s), process_s


def compute_suspicion_timeout(
    settings: MembershipSettings, confirmation_count: int, alive_peer_count: int, multiplier: int, stall_s: float = 0.0
) -> float:
    """Lifeguard's logarithmic decay. At most `alive_peer_count` confirmations are expected.

    `stall_s` is from the record of the suspect.
    """
    expected_count = min(settings.expected_confirmation_count, alive_peer_count)
    progress = 1.0 if confirmation_count >= expected_count else math.log(confirmation_count + 1, expected_count + 1)
    range_s = settings.max_suspicion_timeout_s - settings.min_suspicion_timeout_s
    timeout_s = settings.max_suspicion_timeout_s - range_s * progress
    stretched_s = timeout_s * multiplier + settings.stall_multiplier * stall_s
    return max(timeout_s, min(stretched_s, settings.max_stretched_suspicion_timeout_s))


def compute_doubt_multiplier(
    settings: MembershipSettings, local_health_multiplier: int, suspect_count: int, peer_count: int
) -> int:
    """A node that suspects over half of its peers, and at least 3, is probably on the smaller side of a partition."""
    is_mass_suspicion = suspect_count >= 3 and suspect_count * 2 > peer_count
    return min(local_health_multiplier + (2 if is_mass_suspicion else 0), settings.max_local_health_multiplier)
