"""Both sides of a partition serve, under different pipeline numbers."""

import pytest

from tests.placement.clusters import get_hosts, open_cluster
from tests.support.known_bugs import KnownBugError, expect_symptom

PINNED = pytest.param(
    "pinned",
    marks=pytest.mark.xfail(
        strict=True, raises=KnownBugError, reason="both sides complete a pinned pipeline under its number"
    ),
)
NEW_ADDRESS = pytest.param(
    False,
    marks=pytest.mark.xfail(
        strict=True, raises=KnownBugError, reason="sides that know different entry nodes choose the same number"
    ),
)


def list_ready_pipelines(side):
    node_ids, summaries = {machine.node_id for machine in side}, side[0].node.dispatcher.describe_pipelines()
    return {summary.pipeline for summary in summaries if summary.ready and set(summary.stages) <= node_ids}


@pytest.mark.parametrize("placement", ["free", "stage", PINNED])
@pytest.mark.parametrize(("stage_count", "cut_stages"), [(2, [[0]]), (3, [[1], [0, 2]])])
def test_sides_of_a_partition_share_no_pipeline_number(placement, stage_count, cut_stages):
    pipeline_count = len(cut_stages)
    with open_cluster(stage_count=stage_count, pipeline_count=pipeline_count) as cluster:
        cluster.start(pipeline_count, entry_count=4, placement=placement)
        members = [cluster.find_holder(number, stage) for number, stages in enumerate(cut_stages) for stage in stages]
        spares = [cluster.start_stage() for _ in range(2 * len(members))]
        cluster.world.run_for(5)
        side = [*cluster.entries[:2], *members, *spares[::2]]
        sides = side, [machine for machine in cluster.machines if machine not in side]
        cluster.network.partition(*map(get_hosts, sides))
        cluster.wait_until(lambda: all(len(list_ready_pipelines(side)) == pipeline_count for side in sides), 30)
        with expect_symptom():
            assert list_ready_pipelines(sides[0]).isdisjoint(list_ready_pipelines(sides[1]))


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_same_address", [True, NEW_ADDRESS])
def test_planner_that_starts_during_a_partition_chooses_no_number_of_the_other_side(is_same_address, seed):
    with open_cluster(seed, stage_count=2) as cluster:
        cluster.seeds = [f"entry-{index}:7000" for index in range(6)]
        entries = cluster.start(1, entry_count=4, placement="free").entries
        cluster.world.run_for(3)
        new_hosts = [[f"{side}-{index}" for index in range(8)] for side in ("near", "far")]
        cluster.network.partition(
            [*get_hosts([*entries[:2], *cluster.stages]), *new_hosts[0]],
            [*get_hosts(entries[2:]), "entry-4", "entry-5", *new_hosts[1]],
        )
        cluster.world.run_for(15)
        for entry in entries[2:]:
            entry.process.kill()
            far_entry = cluster.start_entry(entry.disk, host=entry.host if is_same_address else None)
            cluster.world.run_for(5)
        sides = [
            [entry, *(cluster.start_stage(host=host) for host in hosts)]
            for entry, hosts in zip([entries[0], far_entry], new_hosts, strict=True)
        ]
        cluster.wait_until(lambda: all(len(list_ready_pipelines(side)) == 4 for side in sides), 30)
        with expect_symptom():
            assert list_ready_pipelines(sides[0]).isdisjoint(list_ready_pipelines(sides[1]))
