"""Planned changes of a holder, while streams run."""

import functools

import pytest

from tests.placement.clusters import (
    assert_placement_is_stable,
    delay_model_loads,
    get_longest_gap,
    get_name,
    get_ready_pipelines,
    open_cluster,
    start_streams,
    wait_for_pipelines,
)

MAX_GAP_S = 0.2


def count_interrupted_streams(cluster):
    """Return a list that receives a node's running streams whenever it has finished releasing them."""
    counts = []

    async def release_and_count(stage, release_streams):
        await release_streams()
        counts.append(stage.get_statistics()["num_requests_running"])

    for stage in (machine.node.stage for machine in cluster.stages):
        stage.release_streams = functools.partial(release_and_count, stage, stage.release_streams)
    return counts


def test_pinned_joiners_interrupt_no_stream_of_pipelines_that_spares_repaired(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(6, spare_count=2)
        cluster.world.run_for(3)
        for pipeline in range(4):
            cluster.find_holder(pipeline, 1).drain()
            cluster.world.run_for(1)
        assert get_ready_pipelines(cluster).keys() == {0, 1, 4, 5}
        clients = start_streams(cluster, 12, max_tokens=512)
        interrupted_counts = count_interrupted_streams(cluster)
        for pipeline in (0, 1):
            cluster.start_stage(1, pipeline)
        ready_counts = []
        cluster.wait_until(lambda: ready_counts.append(len(get_ready_pipelines(cluster))) or ready_counts[-1] == 6, 7)
        assert not any(client.is_finished for client in clients)
        cluster.verify_completion()
        assert interrupted_counts == [0, 0]
        assert min(ready_counts) >= 3
        assert get_longest_gap(clients) < MAX_GAP_S
        assert_placement_is_stable(cluster)


@pytest.mark.parametrize("placement", ["pinned", "free"])
@pytest.mark.parametrize("pipeline_count", [1, 2, 3])
@pytest.mark.extended
def test_rolling_replacement_is_hidden(placement, pipeline_count, seed=0):
    with open_cluster(seed, pipeline_count=pipeline_count) as cluster:
        cluster.start(pipeline_count, placement=placement)
        clients = start_streams(cluster, 3 * pipeline_count, max_tokens=512)
        for stage_index in range(3):
            old = cluster.find_holder(0, stage_index)
            delay_model_loads(cluster.start_stage(*((stage_index, 0) if placement == "pinned" else ())), 0.5)
            cluster.world.run_for(0.2)
            old.drain()
            cluster.wait_until(lambda old=old: not old.process.is_alive, 3)
            wait_for_pipelines(cluster, pipeline_count, timeout_s=3)
        assert not any(client.is_finished for client in clients)
        cluster.verify_completion()
        assert get_longest_gap(clients) < MAX_GAP_S


@pytest.mark.extended
def test_drain_ends_in_time_although_the_only_spare_still_loads():
    with open_cluster() as cluster:
        cluster.start()
        start_streams(cluster, 12, max_tokens=512)
        delay_model_loads(cluster.start_stage(1, 0), 30)
        cluster.world.run_for(0.2)
        old = cluster.find_holder(0, 1)
        old.drain()
        cluster.world.run_for(20)
        assert get_name(old) == (0, 1)
        cluster.wait_until(lambda: not old.process.is_alive, 3)
        cluster.verify_completion()
