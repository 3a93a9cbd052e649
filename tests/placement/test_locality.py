from collections import Counter

import pytest

from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import (
    assert_placement_is_stable,
    delay_model_loads,
    get_hosts,
    get_name,
    get_ready_pipelines,
    open_cluster,
)

RELAY_LINK = LinkConditions(delay_s=0.1, jitter_s=0.1)


def count_members(cluster, hosts):
    """Return, in ascending order, how many of `hosts` each ready pipeline has."""
    return sorted(len(set(get_hosts(members)) & set(hosts)) for members in get_ready_pipelines(cluster).values())


@pytest.mark.parametrize("is_site_named", [True, False])
@pytest.mark.parametrize("placement", ["stage", "free"])
@pytest.mark.parametrize("start_interval_s", [0, 1])
def test_no_pipeline_crosses_sites_in_any_start_order(is_site_named, placement, start_interval_s, seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        sites = {
            site: [cluster.allocate_host("entry"), *(cluster.allocate_host("stage") for _ in range(8))]
            for site in ("east", "west")
        }
        cluster.network.add_conditions(LinkConditions(delay_s=0.15), *sites.values())
        nodes = [(site, index, host) for site, hosts in sites.items() for index, host in enumerate(hosts)]
        for site, index, host in cluster.world.random.sample(nodes, len(nodes)):
            options = {"host": host, "site": site if is_site_named else ""}
            if index == 0:
                cluster.start_entry(**options)
            else:
                cluster.start_stage(index % 4 if placement == "stage" else None, **options)
            cluster.world.run_for(start_interval_s)
        cluster.wait_until(lambda: count_members(cluster, sites["west"]) == [0, 0, 4, 4], 20)
        assert_placement_is_stable(cluster, 10)


def test_survivors_regroup_within_their_sites(seed=0):
    """The survivors of the two sites would also complete each other's pipelines, with no change of a stage index."""
    with open_cluster(seed, stage_count=2) as cluster:
        for site in ("east", "west"):
            cluster.start_entry(site=site)
            for _ in range(4):
                cluster.start_stage(site=site)
        cluster.wait_until(lambda: cluster.is_ready(4))
        cluster.world.run_for(5)
        for stage in cluster.stages:
            if get_name(stage).stage == (stage.site == "east"):
                stage.process.kill()

        def has_regrouped():
            pipelines = get_ready_pipelines(cluster).values()
            assert all(first.site == second.site for first, second in pipelines)
            return len(pipelines) == 2

        cluster.wait_until(has_regrouped, 5)


@pytest.mark.extended
@pytest.mark.parametrize("placement", ["stage", "free"])
def test_nodes_that_move_to_relay_links_are_concentrated(placement, seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(8, placement=placement)
        relayed = cluster.world.random.sample(cluster.stages, 3)
        cluster.network.add_conditions(RELAY_LINK, get_hosts(relayed))
        expected_count = 1 if placement == "free" else max(Counter(stage.stage_index for stage in relayed).values())

        def is_concentrated():
            counts = count_members(cluster, get_hosts(relayed))
            return len(counts) == 8 and counts.count(0) == 8 - expected_count

        cluster.wait_until(is_concentrated, 35)
        assert_placement_is_stable(cluster)


def test_relayed_member_serves_until_its_replacement_has_loaded(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        relayed, spare = cluster.find_holder(0, 1), cluster.start_stage()
        loads = delay_model_loads(spare, 30)
        cluster.network.add_conditions(RELAY_LINK, relayed.process.host)
        cluster.wait_until(lambda: loads[-1:] == [1], 30)
        cluster.world.run_for(29)
        assert relayed in get_ready_pipelines(cluster)[0]
        cluster.wait_until(lambda: spare in get_ready_pipelines(cluster).get(0, ()), 4)
        assert get_name(relayed) is None
        assert len(cluster.world.get_events("placement_planned", reason="locality")) == 1
