from collections import Counter

import pytest

from stagewire.placement.view import FLAP_HOLD_DOWN_S, FLAPPING_DEATH_COUNT
from tests.placement.clusters import (
    assert_placement_is_stable,
    delay_model_loads,
    get_hosts,
    get_leader,
    get_name,
    get_ready_pipelines,
    open_cluster,
    wait_for_pipelines,
)


@pytest.mark.parametrize("placement", ["pinned", "stage", "free"])
def test_drained_name_reaches_a_spare_within_milliseconds(placement, seed=0):
    with open_cluster(seed, pipeline_count=2) as cluster:
        cluster.start(2, spare_count=1, placement=placement)
        cluster.world.run_for(0.5)
        holder, spare = cluster.find_holder(1, 1), cluster.stages[-1]
        holder.process.spawn(holder.node.drain())
        cluster.wait_until(lambda: get_name(holder) is None, 1)
        cluster.wait_until(lambda: get_name(spare) == (1, 1), 0.04)
        wait_for_pipelines(cluster, 2, timeout_s=1)


def test_idle_cluster_computes_no_plan():
    with open_cluster() as cluster:
        cluster.start(2, spare_count=1, placement="free")
        cluster.world.run_for(5)
        statistics = [entry.node.planner.get_statistics() for entry in cluster.entries]
        cluster.world.run_for(30)
        assert [entry.node.planner.get_statistics() for entry in cluster.entries] == statistics
        assert sum(row["planner_is_leader"] for row in statistics) == 1


def test_free_spare_leaves_names_to_pinned_nodes_that_are_starting(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start_entry()
        spare = cluster.start_stage()
        for stage_index in range(3):
            cluster.world.run_for(1)
            cluster.start_stage(stage_index, 0)
        wait_for_pipelines(cluster, 1, timeout_s=1)
        assert get_name(spare) is None


def test_slow_model_loads_once_on_each_node(seed=0):
    with open_cluster(seed) as cluster:
        for _ in range(3):
            cluster.start_entry()
        loads = [delay_model_loads(cluster.start_stage(), 40) for _ in range(8)]
        cluster.world.run_for(10)
        get_leader(cluster).process.kill()
        wait_for_pipelines(cluster, 2, timeout_s=35)
        assert sorted(map(len, loads)) == [1] * 8


def test_survivors_regroup(seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(10, placement="stage")
        for stage in cluster.world.random.sample(cluster.stages, 4):
            stage.process.kill(silent=seed % 2 == 1)
        possible_count = min(Counter(stage.stage_index for stage in cluster.stages).values())
        wait_for_pipelines(cluster, possible_count, timeout_s=20)


def test_number_of_an_unreachable_pipeline_is_not_reused(seed=0):
    with open_cluster(seed, pipeline_count=2) as cluster:
        cluster.start(2, spare_count=6, placement="free")
        members = get_ready_pipelines(cluster)[0]
        others = [machine for machine in cluster.machines if machine not in members]
        cluster.network.partition(get_hosts(members), get_hosts(others))
        cluster.wait_until(lambda: get_ready_pipelines(cluster).keys() == {1, 2}, 60)


def test_number_of_a_drained_pipeline_is_reused(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        for stage in cluster.stages:
            stage.process.run_until_complete(stage.node.drain())
            stage.process.kill()
        for _ in range(3):
            cluster.start_stage()
        cluster.wait_until(lambda: get_ready_pipelines(cluster).keys() == {0}, 3)


@pytest.mark.extended
@pytest.mark.parametrize("placement", ["pinned", "stage", "free"])
def test_full_capacity_returns_after_a_partition(placement, seed=0):
    with open_cluster(seed, pipeline_count=6) as cluster:
        cluster.start(6, entry_count=4, spare_count=2, placement=placement)
        cluster.world.run_for(3)
        minority = [*cluster.world.random.sample(cluster.stages, 7), cluster.entries[-1]]
        majority = [machine for machine in cluster.machines if machine not in minority]
        cluster.network.partition(get_hosts(minority), get_hosts(majority))
        cluster.world.run_for(90)
        cluster.network.heal()
        cluster.world.run_for(20)
        assert len(get_ready_pipelines(cluster)) == 6
        assert_placement_is_stable(cluster, 10)


def test_backup_plans_when_the_leader_cannot_connect_to_the_spare(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(spare_count=1)
        cluster.world.run_for(3)
        cluster.network.cut_links(*get_hosts([get_leader(cluster), cluster.stages[-1]]), udp=False)
        cluster.find_holder(0, 1).process.kill()
        wait_for_pipelines(cluster, 1, timeout_s=20)


def test_unresponsive_spare_is_skipped(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(spare_count=1)
        preferred_spare = cluster.start_stage(1)
        cluster.world.run_for(3)
        preferred_spare.process.pause()
        holder = cluster.find_holder(0, 1)
        holder.process.run_until_complete(holder.node.drain())
        wait_for_pipelines(cluster, 1, timeout_s=4)
        preferred_spare.process.resume()
        cluster.world.run_for(10)
        assert get_name(preferred_spare) is None


def test_flapping_node_is_held_down_and_then_used(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="stage")
        stage = cluster.find_holder(0, 1)
        for _ in range(FLAPPING_DEATH_COUNT):
            wait_for_pipelines(cluster, 1, timeout_s=8)
            stage.process.kill()
            stage = cluster.start_stage(1, host=stage.process.host)
        cluster.world.run_for(FLAP_HOLD_DOWN_S - 1)
        assert get_name(stage) is None
        wait_for_pipelines(cluster, 1, timeout_s=3)


@pytest.mark.extended
def test_cold_start_of_480_free_nodes(seed=0):
    with open_cluster(seed, stage_count=8) as cluster:
        for start_node in cluster.world.random.sample([cluster.start_entry] * 8 + [cluster.start_stage] * 480, 488):
            start_node()
            cluster.world.run_for(0.01)
        cluster.wait_until(lambda: len({get_name(stage) for stage in cluster.stages} - {None}) == 480, 3)
        wait_for_pipelines(cluster, 60, timeout_s=7)


def test_third_planner_rarely_plans_but_acts_if_neither_other_can(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(pipeline_count=2, spare_count=1)
        cluster.world.run_for(3)
        *active, passive = sorted(cluster.entries, key=lambda entry: entry.node_id)
        counts = [entry.node.planner.get_statistics()["planner_plans_total"] for entry in (active[1], passive)]
        assert counts[0] > counts[1] == 0
        for entry in active:
            cluster.network.cut_links(*get_hosts([entry, cluster.stages[-1]]), udp=False)
        cluster.find_holder(0, 1).process.kill()
        wait_for_pipelines(cluster, 2, timeout_s=35)
