"""Nodes that answer heartbeats but cannot work."""

import math

import pytest

from stagewire.placement.claimant import LOAD_RETRY_INTERVAL_S
from tests.placement.clusters import (
    assert_placement_is_stable,
    delay_model_loads,
    get_advertisement,
    get_hosts,
    get_name,
    get_ready_pipelines,
    open_cluster,
    wait_for_pipelines,
)


@pytest.mark.parametrize("spare_constraints", [(), (1,), (1, 0)])
def test_failed_holder_keeps_its_name_until_a_spare_has_loaded(spare_constraints):
    with open_cluster() as cluster:
        cluster.start()
        holder = cluster.find_holder(0, 1)
        holder.process.run(holder.node.stage.set_failure, "forward raised: " + "é" * 1000)
        cluster.world.run_for(10)
        assert get_advertisement(holder).failure.startswith("forward raised: é")
        assert holder.node.check_health().startswith("forward raised")
        spare = cluster.start_stage(*spare_constraints)
        delay_model_loads(spare, 120)
        cluster.world.run_for(119)
        assert get_name(holder) == (0, 1)
        assert spare.node.check_health() == "loading the weights of stage 1"
        cluster.wait_until(lambda: spare in get_ready_pipelines(cluster).get(0, ()), 5)
        assert get_name(holder) is None


def test_failed_node_is_no_spare_until_it_recovers():
    with open_cluster() as cluster:
        cluster.start(spare_count=1)
        holder, spare = cluster.find_holder(0, 1), cluster.stages[-1]
        cluster.world.run_for(3)
        holder.process.run(holder.node.stage.set_failure, "forward hangs")
        cluster.wait_until(lambda: get_name(spare) == (0, 1), 0.1)
        spare.process.kill()
        cluster.world.run_for(30)
        assert get_name(holder) is None
        holder.process.run(holder.node.stage.set_failure, None)
        wait_for_pipelines(cluster, 1, timeout_s=1)


def test_holder_that_recovers_before_the_spare_has_loaded_keeps_its_name():
    with open_cluster() as cluster:
        cluster.start(spare_count=1)
        holder = cluster.find_holder(0, 1)
        cluster.world.run_for(3)
        delay_model_loads(cluster.stages[-1], 1.5)
        holder.process.run(holder.node.stage.set_failure, "forward hangs")
        cluster.world.run_for(1)
        holder.process.run(holder.node.stage.set_failure, None)
        cluster.world.run_for(10)
        assert cluster.world.get_events("name_released") == []


def test_working_members_of_two_failed_pipelines_form_one():
    with open_cluster() as cluster:
        cluster.start(2, placement="free")
        failed = [cluster.find_holder(0, 1), cluster.find_holder(1, 2)]
        for stage in failed:
            stage.process.run(stage.node.stage.set_failure, "forward raised")
        cluster.wait_until(lambda: any(map(set(failed).isdisjoint, get_ready_pipelines(cluster).values())), 3)


def test_load_that_raises_passes_the_name_to_another_spare_and_is_retried():
    async def fail_load(stage_index):
        raise OSError("no weights")

    with open_cluster() as cluster:
        cluster.start(spare_count=2)
        cluster.world.run_for(3)
        broken = next(stage for stage in cluster.stages[-2:] if get_advertisement(stage).loaded_stage == 0)
        load_model, broken.node.stage.load_model = broken.node.stage.load_model, fail_load
        for stage_index in (1, 2):
            cluster.find_holder(0, stage_index).drain()
        cluster.wait_until(lambda: get_advertisement(broken).failure, 1)
        assert get_advertisement(broken).failure.endswith("failed: OSError: no weights")
        cluster.start_stage()
        cluster.world.run_for(1)
        assert len(get_ready_pipelines(cluster)) == 1
        broken.node.stage.load_model = load_model
        cluster.wait_until(lambda: broken.node.check_health() is None, LOAD_RETRY_INTERVAL_S)


@pytest.mark.extended
@pytest.mark.parametrize("constraints", [(), (1,), (1, 0)])
@pytest.mark.parametrize("load_time_s", [0, 100])
def test_load_that_never_finishes_passes_the_name_to_another_spare(constraints, load_time_s):
    with open_cluster() as cluster:
        cluster.start_entry()
        for stage_index in (0, 2):
            delay_model_loads(cluster.start_stage(stage_index, 0), load_time_s)
        cluster.world.run_for(load_time_s + 5)
        delay_model_loads(cluster.start_stage(*constraints), math.inf)
        cluster.world.run_for(1)
        delay_model_loads(cluster.start_stage(), load_time_s)
        wait_for_pipelines(cluster, 1, timeout_s=3 * load_time_s + 5)


def test_spares_preload_different_stages():
    with open_cluster(pipeline_count=1) as cluster:
        cluster.start(spare_count=3, placement="free")
        cluster.world.run_for(1)
        spares = cluster.stages[-3:]
        assert sorted(get_advertisement(spare).loaded_stage for spare in spares) == [0, 1, 2]
        loads = [delay_model_loads(spare, 60) for spare in spares]
        cluster.find_holder(0, 1).drain()
        cluster.wait_until(lambda: set(spares) & set(get_ready_pipelines(cluster).get(0, ())), 1)
        assert loads == [[], [], []]


@pytest.mark.parametrize(("stage_index", "expected_loads", "timeout_s"), [(0, [0], 21), (1, [0, 1], 31)])
def test_vacancy_continues_a_preload_of_its_stage_and_interrupts_any_other(stage_index, expected_loads, timeout_s):
    with open_cluster() as cluster:
        cluster.start(1)
        loads = delay_model_loads(spare := cluster.start_stage(), 30)
        cluster.wait_until(lambda: loads, 5)
        cluster.world.run_for(10)
        cluster.find_holder(0, stage_index).drain()
        cluster.wait_until(lambda: spare in get_ready_pipelines(cluster).get(0, ()), timeout_s)
        assert loads == expected_loads


@pytest.mark.extended
@pytest.mark.parametrize("placement", ["pinned", "free"])
@pytest.mark.parametrize("link", [(0, 1), (1, 2), (3, 0)])
def test_one_end_of_a_blocked_link_is_replaced(placement, link, seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(spare_count=1, placement=placement)
        cluster.world.run_for(3)
        cluster.network.cut_links(*(cluster.find_holder(0, stage).process.host for stage in link), udp=False)
        cluster.submit_request()
        cluster.world.run_for(3)
        assert cluster.world.get_events("name_released") == []
        cluster.verify_completion(timeout_s=20)
        assert len(cluster.world.get_events("name_released")) == 1
        assert_placement_is_stable(cluster)


@pytest.mark.extended
@pytest.mark.parametrize("placement", ["pinned", "free"])
@pytest.mark.parametrize("stage_index", range(4))
def test_node_without_working_connections_is_replaced_and_no_other(placement, stage_index, seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(spare_count=1, placement=placement)
        cluster.world.run_for(3)
        broken = cluster.find_holder(0, stage_index)
        cluster.network.cut_links(broken.process.host, udp=False)
        cluster.submit_request()
        cluster.verify_completion(timeout_s=25)
        assert [event["node_id"] for event in cluster.world.get_events("name_released")] == [broken.node_id]


@pytest.mark.parametrize("stage_index", [1, 3])
def test_node_that_receives_no_activations_is_replaced_and_no_other(stage_index, seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(spare_count=1)
        cluster.world.run_for(3)
        broken = cluster.find_holder(0, stage_index)
        cluster.block_payloads(broken.host)
        cluster.submit_request()
        cluster.verify_completion(timeout_s=15)
        assert [event["node_id"] for event in cluster.world.get_events("name_released")] == [broken.node_id]


def test_wrong_guess_about_a_blocked_link_is_corrected(seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(spare_count=1, placement="free")
        cluster.world.run_for(3)
        sender, receiver, spare = cluster.find_holder(0, 1), cluster.find_holder(0, 2), cluster.stages[-1]
        cluster.network.cut_links(sender.process.host, get_hosts([receiver, spare]), udp=False)
        cluster.submit_request()
        cluster.verify_completion(timeout_s=25)
        assert get_name(sender) is None
        assert_placement_is_stable(cluster)
