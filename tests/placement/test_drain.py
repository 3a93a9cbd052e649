"""A drain fails no request that waiting would have completed."""

import pytest

from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import delay_model_loads, get_name, open_cluster, start_streams


def verify_drains(cluster, stages):
    for stage in stages:
        stage.drain()
    cluster.verify_completion(timeout_s=20)
    cluster.wait_until(lambda: set(stages).isdisjoint(cluster.stages), 3)


@pytest.mark.parametrize("pipeline_count", [1, 2, 3])
def test_drain_of_a_stage_of_every_pipeline_waits_for_the_requests(pipeline_count):
    with open_cluster() as cluster:
        start_streams(cluster.start(pipeline_count), 3, max_tokens=100)
        stages = [cluster.find_holder(pipeline, 1) for pipeline in range(pipeline_count)]
        cluster.network.add_conditions(LinkConditions(delay_s=0.01))
        verify_drains(cluster, stages)


def test_drain_does_not_rely_on_a_pipeline_that_is_whole_but_blocked():
    with open_cluster() as cluster:
        cluster.start(2)
        cluster.network.cut_links(cluster.find_holder(1, 1).host, udp=False)
        cluster.world.run_for(10)
        start_streams(cluster, 3, max_tokens=100)
        verify_drains(cluster, [cluster.find_holder(0, 1)])


def test_idle_stage_of_the_last_pipeline_serves_until_its_successor_has_loaded():
    with open_cluster() as cluster:
        cluster.start(spare_count=1).world.run_for(3)
        holder, spare = cluster.find_holder(0, 1), cluster.stages[-1]
        delay_model_loads(spare, 10)
        holder.drain()
        cluster.world.run_for(2)
        cluster.submit_request()
        cluster.verify_completion(timeout_s=5)
        cluster.wait_until(lambda: get_name(spare) == (0, 1), 10)


@pytest.mark.parametrize("is_other_draining", [False, True])
def test_drain_relies_on_gossip_about_a_pipeline_that_it_cannot_connect_to(is_other_draining):
    with open_cluster() as cluster:
        clients = start_streams(cluster.start(2), 2, max_tokens=512)
        stage, other = cluster.find_holder(0, 1), cluster.find_holder(1, 2)
        cluster.network.add_conditions(LinkConditions(delay_s=0.01))
        cluster.network.cut_links(stage.host, other.host, udp=False)
        drains = [
            each.process.spawn(each.node.prepare_drain(lambda reason: None))
            for each in ([stage, other] if is_other_draining else [stage])
        ]
        has_ended = cluster.world.run_until(lambda: any(drain.done() for drain in drains), 12)
        assert not any(client.is_finished for client in clients)
        assert has_ended != is_other_draining


@pytest.mark.extended
def test_drain_counts_the_requests_of_an_entry_node_that_it_cannot_connect_to():
    with open_cluster() as cluster:
        (client,) = start_streams(cluster.start(1), 1, max_tokens=512)
        stage = cluster.find_holder(0, 1)
        cluster.network.add_conditions(LinkConditions(delay_s=0.01))
        cluster.network.cut_links(stage.host, client.entry.host, udp=False)
        drain = stage.process.spawn(stage.node.prepare_drain(lambda reason: None))
        assert not cluster.world.run_until(drain.done, 12)
        cluster.verify_completion()
        cluster.wait_until(drain.done, 12)
