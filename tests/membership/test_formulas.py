import pytest

from stagewire.membership import MembershipSettings
from stagewire.membership.probe_order import compute_target_index
from stagewire.membership.settings import PLAIN_SWIM_SETTINGS
from stagewire.membership.timeouts import (
    RoundTripEstimate,
    compute_doubt_multiplier,
    compute_indirect_timeouts,
    compute_probe_timeout,
    compute_suspicion_timeout,
    update_round_trip,
)

SETTINGS = MembershipSettings()


@pytest.mark.parametrize(
    ("estimate", "sample_s", "expected"),
    [
        (None, 0.4, (0.4, 0.2)),
        (RoundTripEstimate(0.4, 0.2), 0.4, (0.4, 0.15)),
        (RoundTripEstimate(0.4, 0.2), 1.2, (0.5, 0.35)),
        (RoundTripEstimate(0.4, 0.2), 0.0, (0.35, 0.25)),
    ],
)
def test_round_trip_estimate(estimate, sample_s, expected):
    assert update_round_trip(estimate, sample_s) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("round_trip_s", "multiplier", "expected_s"),
    [(0, 1, 0.5), (0.001, 1, 0.5), (0.3, 1, 0.9), (0.001, 3, 1.5), (0.3, 5, 2.0), (4.0, 1, 2.0)],
)
def test_probe_timeout(round_trip_s, multiplier, expected_s):
    bound_s = update_round_trip(None, round_trip_s).upper_bound_s
    assert compute_probe_timeout(SETTINGS, bound_s, multiplier) == pytest.approx(expected_s)
    assert compute_probe_timeout(PLAIN_SWIM_SETTINGS, bound_s, multiplier) == 0.5


@pytest.mark.parametrize(
    ("target_s", "relay_s", "multiplier", "expected"),
    [(0, 0, 1, (0.5, 1.5)), (0.3, 0.2, 1, (0.7, 1.5)), (0.9, 0.7, 1, (2.3, 2.3)), (0, 0, 2, (1, 3)), (2, 2, 1, (4, 4))],
)
def test_indirect_timeouts(target_s, relay_s, multiplier, expected):
    assert compute_indirect_timeouts(SETTINGS, target_s, relay_s, multiplier) == pytest.approx(expected)
    assert compute_indirect_timeouts(PLAIN_SWIM_SETTINGS, target_s, relay_s, multiplier) == (0.5, 0.5)


@pytest.mark.parametrize(
    ("confirmation_count", "alive_peer_count", "multiplier", "expected_s"),
    [
        (0, 500, 1, 12),
        (1, 500, 1, 7.58),
        (2, 500, 1, 5),
        (9, 500, 1, 5),
        (0, 0, 1, 5),
        (0, 1, 1, 12),
        (1, 1, 1, 5),
        (2, 500, 3, 15),
        (0, 500, 5, 20),
    ],
)
def test_suspicion_timeout(confirmation_count, alive_peer_count, multiplier, expected_s):
    arguments = confirmation_count, alive_peer_count, multiplier
    assert compute_suspicion_timeout(SETTINGS, *arguments) == pytest.approx(expected_s, abs=0.01)
    assert compute_suspicion_timeout(PLAIN_SWIM_SETTINGS, *arguments) == 5


@pytest.mark.parametrize(
    ("local_health_multiplier", "suspect_count", "peer_count", "expected"),
    [(1, 50, 495, 1), (1, 165, 495, 1), (1, 330, 495, 3), (1, 2, 3, 1), (2, 0, 495, 2), (5, 495, 495, 5)],
)
def test_doubt_multiplier(local_health_multiplier, suspect_count, peer_count, expected):
    assert compute_doubt_multiplier(SETTINGS, local_health_multiplier, suspect_count, peer_count) == expected


@pytest.mark.parametrize("member_count", [2, 3, 16, 210, 496])
def test_the_probes_of_each_period_form_one_cycle_through_all_members(member_count):
    for period_index in range(20):
        path = [0]
        for _ in range(member_count):
            path.append(compute_target_index(path[-1], member_count, period_index))
        assert path[-1] == 0
        assert sorted(path[1:]) == list(range(member_count))


def test_a_node_probes_every_peer_over_time():
    assert {compute_target_index(0, 16, period_index) for period_index in range(200)} == set(range(1, 16))
