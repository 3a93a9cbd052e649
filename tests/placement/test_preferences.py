"""Preferences and waits order the planner's choices, and never leave a pipeline unformed."""

import itertools

import pytest

from stagewire.placement.assembly import Limits
from stagewire.placement.plan import plan_placement
from stagewire.placement.quiet_period import QuietPeriod
from stagewire.testing.simulation.world import World
from tests.placement.clusters import get_hosts, get_leader, get_name, get_ready_pipelines, open_cluster
from tests.placement.layouts import create_node, create_pipeline


@pytest.mark.extended
def test_vacancy_is_filled_while_idle_nodes_flap():
    with open_cluster(stage_count=2, pipeline_count=1) as cluster:
        cluster.start(spare_count=24, placement="free").world.run_for(3)
        for host in get_hosts(cluster.stages[-16:]):
            cluster.cut_repeatedly(host, itertools.cycle([9, 3]))
            cluster.world.run_for(12 / 16)
        cluster.world.run_for(12)
        cluster.find_holder(0, 1).process.kill()
        cluster.wait_until(lambda: get_ready_pipelines(cluster), 20)


def test_quiet_period_ends_although_events_continue():
    with World(0) as world:
        period, states = QuietPeriod(world.start_process("host").clock, quiet_s=2, max_duration_s=3.5), []
        for _ in range(6):
            period.record_event()
            states.append(period.is_active)
            period.rearm()
            world.run_for(1)
        assert states == [True, True, True, True, False, True]


@pytest.mark.parametrize("fields", [{"site": "other"}, {"is_distant": True}, {"is_unreliable": True}])
def test_any_pinned_node_takes_its_name_back_if_that_completes_a_pipeline(fields):
    nodes = [create_node("free", (0, 1)), create_node("pinned", (0, 1), "waiting", **fields)]
    assert plan_placement(nodes, 2, Limits()) == {"free": (0, 0)}


@pytest.mark.parametrize("fields", [{"site": "other"}, {"is_unreliable": True}])
def test_substitution_prefers_a_near_and_reliable_node(fields):
    nodes = [*create_pipeline(0, [0, 1]), *create_pipeline(1, [1], "pinned")]
    nodes += [create_node("a", None, "stage", 1, **fields), create_node("b", None, "stage", 1)]
    assert plan_placement(nodes, 2, Limits()) == {"b": (0, 1), "p0s1": (1, 0)}


def test_backup_planner_substitutes_if_the_leader_cannot():
    with open_cluster(stage_count=2) as cluster:
        cluster.start(placement="free").world.run_for(3)
        leader, free_node = get_leader(cluster), cluster.find_holder(0, 1)
        cluster.network.cut_links(leader.host, [free_node.host, "stage-2", "stage-3"], udp=False)
        new_stages = [cluster.start_stage(1), cluster.start_stage(1)]
        cluster.wait_until(lambda: all(map(get_name, [free_node, *new_stages])), 25)


def test_reliable_spare_at_another_site_precedes_an_unreliable_one():
    nodes = [*create_pipeline(0, [0]), create_node("near", is_unreliable=True), create_node("far", site="other")]
    assert plan_placement(nodes, 2, Limits()) == {"far": (0, 1)}


def test_unreachable_spares_are_not_tried_one_after_another():
    with open_cluster(stage_count=2, pipeline_count=1) as cluster:
        cluster.start(spare_count=15, placement="free")
        blocked_hosts, spare = get_hosts(cluster.stages[2:]), cluster.start_stage(site="other")
        cluster.world.run_for(3)
        cluster.network.cut_links(blocked_hosts, udp=False)
        cluster.find_holder(0, 1).process.kill()
        cluster.wait_until(lambda: any(spare in members for members in get_ready_pipelines(cluster).values()), 20)


def test_regrouping_at_another_site_reuses_the_number_of_the_pipeline_that_it_replaces():
    nodes = [create_node("a", (0, 0), site="a"), create_node("b", (0, 1), site="b")]
    nodes += [create_node(f"c{stage}", stage=stage, site="c") for stage in range(2)]
    plan = plan_placement(nodes, 2, Limits(pipeline_count=1), may_rebalance=True)
    assert plan == {"a": None, "b": None, "c0": (0, 0), "c1": (0, 1)}
