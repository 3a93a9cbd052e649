"""Pipelines use few relayed hops. In a pattern, `.` is a reachable node, and a letter is a private network."""

from collections import Counter
from random import Random

import pytest

from stagewire.placement.assembly import Limits
from stagewire.placement.layout import Layout
from stagewire.placement.plan import plan_placement
from stagewire.placement.relayed_hops import count_relayed_hops
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.placement.layouts import apply_plan, create_node
from tests.support.networks import get_routes, get_stage_hosts, hide_hosts

STAGE_COUNT = 4


def create_nodes(pipelines=(), spares="", **fields):
    networks = {(number, stage): each for number, text in enumerate(pipelines) for stage, each in enumerate(text)}
    items = [*((name, each) for name, each in networks.items() if each != " "), *((None, each) for each in spares)]
    return [
        create_node(f"node-{index:03}", name, private_network=None if network == "." else network, **fields)
        for index, (name, network) in enumerate(items)
    ]


def count_hops(nodes, stage_count=STAGE_COUNT):
    layout = Layout(nodes, stage_count)
    return [count_relayed_hops(layout, pipeline) for pipeline in layout.list_whole_pipelines()]


@pytest.mark.parametrize(
    ("pipelines", "spares", "expected_hop_counts"),
    [
        ([], "abcd....", [0, 0]),
        ([], "abababab", [0, 0]),
        ([], "abcdef....", [0, 0]),
        ([], "abcd", [4]),
        (["a b."], "c.", [0]),
        (["a a."], "ba", [0]),
    ],
)
def test_vacancies_are_filled_with_the_fewest_relayed_hops(pipelines, spares, expected_hop_counts):
    nodes = create_nodes(pipelines, spares)
    assert count_hops(apply_plan(nodes, plan_placement(nodes, STAGE_COUNT, Limits()))) == expected_hop_counts


def test_whole_pipelines_change_only_when_rebalancing_and_within_the_limit():
    nodes, limits = create_nodes(["ab..", "cd..", "ef.."]), Limits(max_interrupted_count=1)
    assert plan_placement(nodes, STAGE_COUNT, limits) == {}
    for expected_count in (2, 1, 0, 0):
        nodes = apply_plan(nodes, plan_placement(nodes, STAGE_COUNT, limits, may_rebalance=True))
        assert sum(count_hops(nodes)) == expected_count


@pytest.mark.parametrize("fields", [{"is_slow_to_load": True}, {"mode": "stage"}, {"mode": "pinned"}])
def test_exchange_causes_no_slow_load_and_obeys_constraints(fields):
    assert plan_placement(create_nodes(["ab.."], **fields), STAGE_COUNT, Limits(), may_rebalance=True) == {}


@pytest.mark.parametrize("seed", range(3))
def test_large_fleet_with_half_of_its_nodes_hidden_needs_no_relay(seed):
    networks = [*map(str, range(240)), *"." * 240]
    Random(seed).shuffle(networks)
    nodes = create_nodes(spares=networks)
    assert count_hops(apply_plan(nodes, plan_placement(nodes, 8, Limits())), 8) == [0] * 60


def test_hidden_stages_spread_over_few_relays_and_alternate_with_reachable_ones():
    with SimulatedCluster() as cluster:
        hide_hosts(cluster.network, get_stage_hosts(8, start=16))
        cluster.start(pipeline_count=8, placement="free")
        cluster.world.run_for(15)
        pipelines = [[cluster.find_holder(pipeline, stage) for stage in range(3)] for pipeline in range(8)]
        assert [sum(not get_routes(each).accepts_connections for each in stages) for stages in pipelines] == [1] * 8
        user_counts = Counter(relay_id for stage in cluster.stages for relay_id in get_routes(stage).relay_ids)
        assert len(user_counts) == 4 and user_counts.keys() <= {stage.node_id for stage in cluster.stages}
