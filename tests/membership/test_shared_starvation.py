"""Members that share busy CPUs do not load them further with updates of `stall_s`."""

import pytest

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


def test_shared_stalls_are_withdrawn_only_once_timers_are_on_time(world, cluster):
    nodes = cluster.start_nodes(8)
    stall_nodes(world, nodes, 1.5, 4.5)
    records = [node.membership.local_record for node in nodes]
    assert count_starved(nodes) == 8
    stall_nodes(world, nodes, 0.19, 90)
    assert [node.membership.local_record for node in nodes] == records
    world.run_for(32)
    assert count_starved(nodes) == 0


@pytest.mark.parametrize(("starved_count", "duration_s"), [(1, 35), (8, 305)])
def test_short_delays_prolong_a_published_stall_only_for_a_bounded_time(world, cluster, starved_count, duration_s):
    nodes = cluster.start_nodes(8)[:starved_count]
    stall_nodes(world, nodes, 1.5, 4.5)
    assert count_starved(nodes) == starved_count
    stall_nodes(world, nodes, 0.19, duration_s)
    assert count_starved(nodes) == 0
