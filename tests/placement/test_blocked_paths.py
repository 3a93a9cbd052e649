"""Paths outside the ring that pass pings but no data, and planners that cannot repair them."""

import pytest

from stagewire.membership.merge import RecordMerger
from stagewire.testing.simulation import connection
from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import (
    assert_placement_is_stable,
    get_hosts,
    get_leader,
    get_name,
    get_ready_pipelines,
    open_cluster,
)


@pytest.fixture
def drop_large_packets(monkeypatch):
    """Return a function that makes the links from `sources` to `targets` a path MTU black hole."""
    monkeypatch.setattr(
        connection, "_is_blocked", lambda segment, link: link.blocks_tcp or (link.blocks_payloads and segment[0] > 1400)
    )
    conditions = LinkConditions(blocks_payloads=True)
    return lambda cluster, sources, targets: cluster.network.add_conditions(conditions, sources, targets, one_way=True)


@pytest.mark.parametrize(("source", "target"), [("stage-0", "stage-2"), ("stage-0", "stage-3"), ("stage-2", "stage-0")])
def test_pipeline_is_not_ready_while_a_link_of_its_first_stage_drops_large_packets(drop_large_packets, source, target):
    with open_cluster(stage_count=4) as cluster:
        drop_large_packets(cluster, source, target)
        cluster.seeds = ["entry-0:7000"]
        for _ in range(2):
            cluster.start_entry()
        for stage_index in range(4):
            cluster.start_stage(stage_index, 0)
        assert not cluster.world.run_until(lambda: get_ready_pipelines(cluster), 10)
        cluster.start_stage()
        cluster.submit_request(range(1000))
        cluster.verify_completion(timeout_s=30)


@pytest.mark.extended
@pytest.mark.parametrize("stage_count", [1, 3])
@pytest.mark.parametrize("fault", ["all", "tcp", "large_packets"])
def test_first_stage_that_no_entry_node_reaches_is_replaced(drop_large_packets, fault, stage_count):
    with open_cluster(stage_count=stage_count, pipeline_count=1) as cluster:
        cluster.start(spare_count=3, placement="free").world.run_for(3)
        head = cluster.find_holder(0, 0)
        if fault == "large_packets":
            drop_large_packets(cluster, get_hosts(cluster.entries), head.host)
        else:
            cluster.network.cut_links(head.host, get_hosts(cluster.entries), udp=fault == "all")
        client = cluster.submit_request(range(1000))
        cluster.wait_until(lambda: client.stream.texts, 30)
        cluster.verify_completion()
        assert [event["node_id"] for event in cluster.world.get_events("name_released")] == [head.node_id]


def test_first_stage_that_one_entry_node_reaches_stays_and_the_others_name_the_link():
    with open_cluster() as cluster:
        cluster.start(spare_count=1).world.run_for(3)
        leader = get_leader(cluster)
        cluster.network.cut_links(cluster.find_holder(0, 0).host, leader.host, udp=False)
        assert_placement_is_stable(cluster, 40)
        (summary,) = leader.node.dispatcher.describe_pipelines()
        assert summary.reason == "the link between this entry node and stage 0 is blocked"
        cluster.network.heal()
        cluster.wait_until(lambda: cluster.is_ready(1), 10)


def test_survivor_of_a_broken_pipeline_replaces_the_end_of_a_blocked_link():
    with open_cluster(stage_count=4) as cluster:
        cluster.start(2, placement="free")
        cluster.find_holder(1, 3).process.kill()
        cluster.world.run_for(5)
        cluster.network.cut_links(cluster.find_holder(0, 1).host, cluster.find_holder(0, 2).host, udp=False)
        cluster.submit_request()
        cluster.verify_completion(timeout_s=25)


@pytest.mark.parametrize("does_leader_reach_first_stage", [False, True])
def test_backup_planner_replaces_the_end_of_a_blocked_link(does_leader_reach_first_stage):
    with open_cluster(pipeline_count=1) as cluster:
        cluster.start(spare_count=2, placement="free").world.run_for(3)
        leader, head, broken = get_leader(cluster), cluster.find_holder(0, 0), cluster.find_holder(0, 1)
        stages = [stage for stage in cluster.stages if stage is not head or not does_leader_reach_first_stage]
        cluster.network.cut_links(leader.host, get_hosts(stages), udp=False)
        cluster.network.cut_links(broken.host, udp=False)
        client = cluster.submit_request(entry=next(entry for entry in cluster.entries if entry is not leader))
        cluster.wait_until(lambda: client.stream.texts, 30)
        assert get_name(broken) is None


def test_planner_that_reaches_no_pipeline_stops_leading_until_it_does():
    with open_cluster() as cluster:
        leader = get_leader(cluster.start())

        def list_leaders():
            return [entry for entry in cluster.entries if entry.node.planner.get_statistics()["planner_is_leader"]]

        cluster.network.cut_links(leader.host, udp=False)
        cluster.world.run_for(20)
        assert len(list_leaders()) == 1
        assert leader not in list_leaders()
        cluster.network.heal()
        cluster.wait_until(lambda: list_leaders() == [leader], 15)


def test_dead_stage_that_nobody_suspects_yet_is_no_blocked_link(monkeypatch):
    monkeypatch.setattr(RecordMerger, "suspect_member", lambda *arguments, **options: None)
    with open_cluster() as cluster:
        cluster.start(spare_count=1).world.run_for(3)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(15)
        assert cluster.world.get_events("link_blocked") == []
