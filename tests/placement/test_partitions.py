"""Both sides of a partition serve, under different pipeline numbers."""

import pytest

from tests.placement.clusters import get_hosts, open_cluster

PINNED = pytest.param(
    "pinned", marks=pytest.mark.xfail(strict=True, reason="both sides complete a pinned pipeline under its number")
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
        assert list_ready_pipelines(sides[0]).isdisjoint(list_ready_pipelines(sides[1]))
