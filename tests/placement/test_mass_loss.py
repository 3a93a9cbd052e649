"""Many nodes vanish at once."""

import pytest

from tests.placement.clusters import (
    get_hosts,
    get_longest_gap,
    get_name,
    get_ready_pipelines,
    open_cluster,
    start_streams,
)

SIZES = [(6, 4), pytest.param(60, 8, marks=pytest.mark.extended)]


def measure_recovery(cluster, survivors, stage_count):
    """Return the seconds until 90% of the possible pipelines are ready, and the survivors that changed their index."""
    old_indexes, started_at = {stage: get_name(stage).stage for stage in survivors}, cluster.world.now
    possible_count = len(survivors) // stage_count

    def count_pipelines():
        return sum(set(members) <= old_indexes.keys() for members in get_ready_pipelines(cluster).values())

    assert cluster.world.run_until(lambda: count_pipelines() >= 0.9 * possible_count, 30, interval_s=0.1)
    recovery_s = cluster.world.now - started_at
    assert cluster.world.run_until(lambda: count_pipelines() == possible_count, 10, interval_s=0.1)
    moved_count = sum(bool(name := get_name(stage)) and name.stage != old_indexes[stage] for stage in survivors)
    counts = [list(old_indexes.values()).count(index) for index in range(stage_count)]
    needed_count = sum(max(0, possible_count - count) for count in counts)
    print(f"90% after {recovery_s:.1f} s; {moved_count} index changes, of which {needed_count} are needed")
    return recovery_s, moved_count - needed_count


@pytest.mark.parametrize(("pipeline_count", "stage_count"), SIZES)
@pytest.mark.parametrize("fault", ["kill", "vanish", "cut_off"])
def test_survivors_regroup_within_5_s(fault, pipeline_count, stage_count, seed=0):
    with open_cluster(seed, stage_count=stage_count) as cluster:
        cluster.start(pipeline_count, placement="free")
        cluster.world.run_for(5)
        stages = cluster.stages
        lost = cluster.world.random.sample(stages, len(stages) // 3 if fault == "cut_off" else 1 + len(stages) // 10)
        survivors = [stage for stage in stages if stage not in lost]
        if fault == "cut_off":
            cluster.network.partition(get_hosts(lost), get_hosts([*survivors, *cluster.entries]))
        else:
            for stage in lost:
                stage.process.kill(silent=fault == "vanish")
        recovery_s, extra_move_count = measure_recovery(cluster, survivors, stage_count)
        assert recovery_s <= 5
        assert extra_move_count <= 2


@pytest.mark.parametrize(("is_silent", "max_gap_s"), [(False, 2.5), (True, 4)])
def test_only_pipeline_resumes_on_a_spare(is_silent, max_gap_s, seed=0):
    with open_cluster(seed, stage_count=8) as cluster:
        cluster.start(spare_count=1)
        cluster.world.run_for(3)
        clients = start_streams(cluster, 3, max_tokens=30)
        cluster.find_holder(0, cluster.world.random.randrange(8)).process.kill(silent=is_silent)
        cluster.verify_completion()
        print(get_longest_gap(clients))
        assert get_longest_gap(clients) <= max_gap_s
