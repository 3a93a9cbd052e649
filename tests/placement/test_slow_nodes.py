"""A node that stays much slower than its peers is named, and swapped for a spare (S9)."""

import itertools

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.placement.claimant import MIN_EJECTION_TIME_S
from stagewire.testing.simulation.links import LinkConditions
from tests.api.test_cluster_view import ObservedCluster
from tests.placement.clusters import (
    assert_placement_is_stable,
    get_advertisement,
    get_longest_gap,
    get_name,
    get_ready_pipelines,
    open_cluster,
)
from tests.support.membership import starve_process


class Load:
    """Keeps `stream_count` requests running."""

    def __init__(self, cluster, stream_count, prompt_length=40):
        self.cluster, self.stream_count, self.prompt_length = cluster, stream_count, prompt_length
        self._submit_requests()
        cluster.world.run_for(4)

    def measure_rate(self, duration_s=5):
        count = self._count_tokens()
        self.cluster.world.run_for(duration_s)
        return (self._count_tokens() - count) / duration_s

    def verify_completion(self):
        self.stream_count = 0
        self.cluster.verify_completion(120)

    def _count_tokens(self):
        return sum(len(client.stream.token_indexes) for client in self.cluster.clients)

    def _submit_requests(self):
        clients = self.cluster.clients
        if sum(not client.is_finished for client in clients) < self.stream_count:
            prompt_ids = range(len(clients), len(clients) + self.prompt_length)
            self.cluster.submit_request(prompt_ids, SamplingParams(max_tokens=100, ignore_eos=True))
        self.cluster.world.call_later(0.1, self._submit_requests)


def set_slowdown(stage, factor):
    default = ComputeConfig()
    compute = replace(default, delay_ms=factor * default.delay_ms, prefill_delay_ms=factor * default.prefill_delay_ms)
    stage.node.stage.worker.device._compute = compute


def stutter_process(cluster, process, stopped_s=0.4, period_s=0.5):
    process.pause()
    cluster.world.call_later(stopped_s, process.resume)
    cluster.world.call_later(period_s, stutter_process, cluster, process, stopped_s, period_s)


FAULTS = {
    "20 times slower": lambda cluster, stage: set_slowdown(stage, 20),
    "10 times slower": lambda cluster, stage: set_slowdown(stage, 10),
    "stuttering": lambda cluster, stage: stutter_process(cluster, stage.process),
}


def is_serving(cluster, stage):
    return any(stage in members for members in get_ready_pipelines(cluster).values())


def list_slow_ids(cluster):
    return [event["member_id"] for event in cluster.world.get_events("member_slow")]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("stage_index", "placement", "stream_count"),
    [(0, "free", 4), (1, "pinned", 1), pytest.param(2, "stage", 4, marks=pytest.mark.extended)],
)
def test_spare_replaces_the_slow_stage_of_the_only_pipeline(fault, stage_index, placement, stream_count, seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement=placement)
        spare, slow, load = cluster.start_stage(), cluster.find_holder(0, stage_index), Load(cluster, stream_count)
        normal_rate = load.measure_rate()
        FAULTS[fault](cluster, slow)
        cluster.wait_until(lambda: is_serving(cluster, spare), 15)
        cluster.world.run_for(2)
        assert load.measure_rate() > 0.9 * normal_rate
        assert_placement_is_stable(cluster, 8)
        assert list_slow_ids(cluster) == [slow.node_id]
        assert len(cluster.world.get_events("placement_planned", reason="slow_member")) == 1
        load.verify_completion()


@pytest.mark.extended
def test_streams_of_other_pipelines_do_not_notice_the_replacement(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(3, placement="free")
        spare, slow, load = cluster.start_stage(), cluster.find_holder(1, 1), Load(cluster, 9)
        set_slowdown(slow, 5)
        cluster.wait_until(lambda: is_serving(cluster, spare), 15)
        load.verify_completion()
        assert get_name(slow) is None
        assert get_longest_gap(cluster.clients) < 0.3


@pytest.mark.extended
@pytest.mark.parametrize("fault", ["20 times slower", "stuttering"])
def test_slow_stage_without_a_spare_is_named_on_every_entry_node(fault):
    with ObservedCluster() as cluster:
        cluster.start()
        slow, _ = cluster.find_holder(0, 1), Load(cluster, 4)
        FAULTS[fault](cluster, slow)
        cluster.wait_until(lambda: get_advertisement(slow).slowness, 15)
        cluster.world.run_for(1)
        for view in map(cluster.get_view, range(3)):
            (problem,) = [problem for problem in view.problems if "slow node" in problem.message]
            assert (view.health, problem.severity) == ("degraded", "warning")
            assert f"{get_name(slow)} at {slow.process.address}" in problem.message
        if fault != "stuttering":
            set_slowdown(slow, 1)
            cluster.wait_until(lambda: cluster.get_view().health == "healthy", 15)
            assert len(cluster.world.get_events("member_speed_restored", member_id=slow.node_id)) == 1


@pytest.mark.extended
def test_ejected_node_is_the_last_resort_until_its_verdict_expires(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        spare, slow, load = cluster.start_stage(), cluster.find_holder(0, 1), Load(cluster, 2)
        set_slowdown(slow, 20)
        cluster.wait_until(lambda: is_serving(cluster, spare), 15)
        second_spare = cluster.start_stage()
        cluster.world.run_for(3)
        spare.process.kill()
        cluster.wait_until(lambda: is_serving(cluster, second_spare), 5)
        second_spare.process.kill()
        cluster.wait_until(lambda: is_serving(cluster, slow), 5)
        third_spare = cluster.start_stage()
        cluster.wait_until(lambda: is_serving(cluster, third_spare), 10)
        load.verify_completion()
        cluster.world.run_for(1.5 * MIN_EJECTION_TIME_S)
        assert get_advertisement(slow).slowness
        cluster.wait_until(lambda: not get_advertisement(slow).slowness, MIN_EJECTION_TIME_S)


@pytest.mark.parametrize("sender_index", [0, *(pytest.param(index, marks=pytest.mark.extended) for index in (1, 2))])
def test_spares_replace_a_member_whose_links_are_slow(sender_index, seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=2**14) as cluster:
        cluster.limit_link_rate(1900)
        cluster.start(2, spare_count=2, placement="stage")
        slow, load = cluster.find_holder(0, sender_index), Load(cluster, 8, prompt_length=300)
        cluster.limit_link_rate(450, slow.host)
        cluster.wait_until(lambda: get_name(slow) is None, 60)
        assert slow.node_id in list_slow_ids(cluster)
        assert len(list_slow_ids(cluster)) <= 2  # The first guess may be the link's other end.
        load.verify_completion()


def test_spare_replaces_a_distant_member(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        spare, distant, load = cluster.start_stage(), cluster.find_holder(0, 1), Load(cluster, 2)
        cluster.network.add_conditions(LinkConditions(delay_s=0.02), distant.host)
        cluster.wait_until(lambda: is_serving(cluster, spare), 20)
        assert list_slow_ids(cluster) == [distant.node_id]
        load.verify_completion()


@pytest.mark.extended
@pytest.mark.parametrize(("pause_count", "is_replaced"), [(2, False), (4, True)])
def test_only_repeated_pauses_eject_a_node(pause_count, is_replaced, seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        spare, paused, load = cluster.start_stage(), cluster.find_holder(0, 1), Load(cluster, 2)
        for _ in range(pause_count):
            paused.process.pause()
            cluster.world.call_later(1.2, paused.process.resume)
            cluster.world.run_for(8)
        assert is_serving(cluster, spare) == is_replaced
        load.verify_completion()


def test_node_that_fails_and_recovers_repeatedly_is_the_last_resort(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        flapping = cluster.start_stage(1)
        for failure in ("its forward pass raises", None) * 2:
            cluster.world.run_for(3)
            flapping.process.run(flapping.node.stage.set_failure, failure)
        spare = cluster.start_stage()
        cluster.world.run_for(3)
        cluster.find_holder(0, 1).process.kill()
        cluster.wait_until(lambda: is_serving(cluster, spare), 5)


@pytest.mark.parametrize("fault", ["slow everywhere", "slow pipeline", "slow stage index", "saturated"])
@pytest.mark.extended
def test_slowness_that_peers_share_ejects_nobody(fault, seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(4, spare_count=2, placement="stage")
        Load(cluster, 12)
        for pipeline, stage_index in itertools.product(range(4), range(3)):
            stage = cluster.find_holder(pipeline, stage_index)
            if fault == "saturated":
                starve_process(cluster.world, stage.process, mean_stall_s=cluster.world.random.uniform(0.02, 0.2))
            elif {"slow pipeline": pipeline == 0, "slow stage index": stage_index == 2}.get(fault, True):
                set_slowdown(stage, 10)
        assert_placement_is_stable(cluster, 30)
        assert list_slow_ids(cluster) == []


@pytest.mark.extended
def test_ejections_are_bounded(seed=0):
    with open_cluster(seed, pipeline_count=4) as cluster:
        cluster.start(4, entry_count=2, placement="stage")
        for stage_index in range(3):
            cluster.start_stage(stage_index)
        Load(cluster, 12)
        slow_stages = [cluster.find_holder(index, index) for index in range(3)]
        for stage in slow_stages:
            set_slowdown(stage, 6)
        cluster.world.run_for(30)
        assert len(set(list_slow_ids(cluster))) == 3
        assert sum(get_name(stage) is None for stage in slow_stages) == 2


@pytest.mark.extended
def test_saturated_cluster_with_link_groups_moves_nothing(seed=0):
    with open_cluster(seed, stage_count=4) as cluster:
        cluster.start(6, placement="free")
        Load(cluster, 12)
        for machine in cluster.machines:
            starve_process(cluster.world, machine.process, mean_stall_s=cluster.world.random.uniform(0.02, 0.3))
        assert_placement_is_stable(cluster, 60)
        assert cluster.world.get_events("member_dead") == []


@pytest.mark.parametrize(("delay_s", "is_replaced"), [(0.002, True), (0.15, False)])
def test_spare_at_another_site_replaces_a_slow_stage_only_if_its_distance_costs_less(delay_s, is_replaced, seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(placement="free")
        cluster.network.add_conditions(LinkConditions(delay_s=delay_s), "stage-3")
        spare, _ = cluster.start_stage(site="other"), Load(cluster, 2)
        set_slowdown(cluster.find_holder(0, 1), 20)
        assert cluster.world.run_until(lambda: is_serving(cluster, spare), 15) == is_replaced
