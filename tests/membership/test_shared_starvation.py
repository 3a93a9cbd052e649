"""Members that share busy CPUs do not load them further with updates of `stall_s`."""

import pytest

from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = pytest.mark.extended


def stall_nodes(world, nodes, stall_s, duration_s):
    for _ in range(round(duration_s / stall_s)):
        for node in nodes:
            node.process.pause()
        world.run_for(stall_s - 0.01)
        for node in nodes:
            node.process.resume()
        world.run_for(0.01)


def count_starved(nodes):
    return sum(node.membership.local_record.stall_s > 0 for node in nodes)


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="members that stalled together withdraw their stalls together, while still busy",
)
def test_shared_stall_causes_no_second_burst_of_updates(world, cluster):
    nodes = cluster.start_nodes(8)
    stall_nodes(world, nodes, 1.5, 4.5)
    incarnations = [node.membership.local_record.incarnation for node in nodes]
    stall_nodes(world, nodes, 0.19, 90)
    with expect_symptom():
        assert [node.membership.local_record.incarnation for node in nodes] == incarnations


@pytest.mark.parametrize("starved_count", [1, 8])
def test_short_delays_do_not_prolong_a_published_stall(world, cluster, starved_count):
    """A published stall suspends the repair of a member's blocked links."""
    nodes = cluster.start_nodes(8)[:starved_count]
    stall_nodes(world, nodes, 1.5, 4.5)
    assert count_starved(nodes) == starved_count
    stall_nodes(world, nodes, 0.19, 35)
    assert count_starved(nodes) == 0
