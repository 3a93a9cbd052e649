"""Busy CPUs must not look like distance, and must not cause further work (S8)."""

from stagewire.testing.simulation.links import LinkConditions
from tests.support.membership import starve_process


def test_waiting_for_a_cpu_is_not_distance(world, cluster):
    first, second = cluster.preload_nodes(2)
    for node in (first, second):
        starve_process(world, node.process)
    samples = []
    for _ in range(20):
        first.process.loop.call_soon(first.membership.measure_round_trip, second.node_id, samples.append)
        world.run_for(1)
    assert len(samples) >= 15
    assert max(*samples, first.membership.get_round_trip_s(second.node_id)) < 0.01


def test_one_delayed_ping_is_not_distance(world, cluster):
    first, second = cluster.preload_nodes(2)
    rule, samples = world.network.add_conditions(LinkConditions(delay_s=0.1)), []
    first.process.run(first.membership.measure_round_trip, second.node_id, samples.append)
    world.call_later(0.01, world.network.remove_rule, rule)
    for _ in range(100):
        world.run_for(0.01)
        assert (first.membership.get_round_trip_s(second.node_id) or 0.0) < 0.01
    assert len(samples) == 1 and samples[0] < 0.01


def test_records_that_change_all_the_time_cause_few_connections(world, cluster):
    nodes, duration_s = cluster.preload_nodes(24), 40
    world.network.add_conditions(LinkConditions(delay_s=0.05, jitter_s=0.2))
    for _ in range(duration_s * 10):
        node = world.random.choice(nodes)
        node.process.run(node.membership.update_local_record)
        world.run_for(0.1)
    assert cluster.sum_statistic("syncs_total") / len(nodes) <= 6
    cluster.wait_until_converged(10)
