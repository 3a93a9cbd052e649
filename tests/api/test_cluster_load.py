"""The utilization figure and slow nodes, on a simulated cluster."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.entry.demand import WINDOW_S, DemandMeter, estimate_refused_rate
from stagewire.pipeline.execution.device import InlineDevice
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from stagewire.testing.simulation.links import LinkConditions
from stagewire.transport.clock import SystemClock
from tests.api.test_cluster_view import ObservedCluster, start_cluster
from tests.support.entry import create_record
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.simulated_load import create_cluster, submit_prompt

SLOW = pytest.mark.extended, pytest.mark.simulations
TOKEN_S, POSITION_S = 0.04, 0.004  # On each stage.
SLOW_CONFIG = replace(SMALL_CONFIG, compute=ComputeConfig(1000 * TOKEN_S, 1000 * POSITION_S))


def offer_load(cluster, share, prompt_count, output_count, duration_s):
    """Send `share` of one pipeline's throughput. A refused client retries briefly, also at other entry nodes."""
    interval_s = (prompt_count * POSITION_S + output_count * TOKEN_S) / share
    for _ in range(round(duration_s / interval_s)):
        submit_prompt(cluster, prompt_count, output_count, user=str(len(cluster.clients)))
        cluster.world.run_for(interval_s)
        for client in cluster.clients:
            if client.error_codes and not client.is_accepted:
                client.disconnect()


@pytest.mark.parametrize(("prompt_count", "output_count", "bottleneck"), [(10, 12, "tokens"), (200, 2, "prompts")])
@pytest.mark.parametrize("share", [0.25, pytest.param(1.0, marks=SLOW), pytest.param(3.0, marks=SLOW)])
def test_utilization_is_the_offered_share_of_the_throughput(share, prompt_count, output_count, bottleneck):
    with create_cluster(config=SLOW_CONFIG, cluster_type=ObservedCluster).start(entry_count=2) as cluster:
        offer_load(cluster, share, prompt_count, output_count, WINDOW_S + 10)
        view = cluster.get_view()
        assert view.load.utilization == pytest.approx(share, rel=0.15) and view.load.bottleneck == bottleneck
        assert view.load.pipelines_needed in {0.25: [1], 1.0: [2], 3.0: [4, 5]}[share]
        assert any("Utilization is" in problem.message for problem in view.problems) == (share >= 1)
        for stage in cluster.stages:
            stage.process.kill()
        cluster.world.run_for(2)
        load = cluster.get_view().load
        assert load.utilization is None and load.pipelines_needed >= view.load.pipelines_needed - 1


@pytest.mark.extended
@pytest.mark.simulations
def test_utilization_keeps_the_share_of_a_lost_entry_node():
    with create_cluster(config=SLOW_CONFIG, cluster_type=ObservedCluster).start(entry_count=3) as cluster:
        offer_load(cluster, 0.5, 10, 12, WINDOW_S + 10)
        client_counts = Counter(client.entry for client in cluster.clients)
        max(cluster.entries[1:], key=client_counts.get).process.kill()
        for _ in range(8):
            offer_load(cluster, 0.5, 10, 12, 5)
            assert cluster.get_view().load.utilization == pytest.approx(0.5, rel=0.15)


@pytest.mark.extended
@pytest.mark.simulations
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the costs assume that each stage has its own cores")
def test_utilization_of_stages_that_share_their_cores(monkeypatch):
    def get_available_time(device):
        return available_times[-1] + device._clock.now() - cluster.world.now

    def set_available_time(device, time):
        if time:  # The constructor sets 0.
            available_times.append(time - device._clock.now() + cluster.world.now)

    available_times = [0.0]  # Values of `World.now`. All devices share them, so only one pass runs at a time.
    monkeypatch.setattr(InlineDevice, "_available_at", property(get_available_time, set_available_time), raising=False)
    config = replace(SLOW_CONFIG, model=replace(SLOW_CONFIG.model, stage_count=2))
    cluster = create_cluster(config=config, cluster_type=ObservedCluster)
    with cluster.start(entry_count=2):
        offer_load(cluster, 0.5 / 2, 10, 12, WINDOW_S + 10)
        utilization = cluster.get_view().load.utilization
        assert 0.2 < utilization < 0.575
        with expect_symptom():
            assert utilization > 0.425


def test_streams_that_slow_each_other_degrade_the_cluster_before_any_refusal():
    config = replace(SMALL_CONFIG, compute=ComputeConfig(10))
    with create_cluster(config=config, cluster_type=ObservedCluster).start(entry_count=2) as cluster:
        clients = [submit_prompt(cluster, 10, 500, user=str(index)) for index in range(12)]
        problem = cluster.wait_for_problem("Load makes the cluster slow: a token takes 12")
        assert problem.severity == "warning" and not any(client.error_codes for client in clients)
        assert cluster.get_view().load.pipelines_needed == 2


def test_drafts_are_shown_and_are_no_load():
    views = []
    for acceptance in (None, 0.7):
        model = replace(SMALL_CONFIG.model, draft_acceptance=acceptance)
        config = replace(SMALL_CONFIG, model=model, compute=ComputeConfig(1, batch_delay_ms=20))
        with ObservedCluster(0, config).start(entry_count=2) as cluster:
            cluster.world.run_for(2)
            submit_prompt(cluster, 10, 100)
            cluster.verify_completion()
            cluster.world.run_for(2)
            views.append(cluster.get_view())
    plain, drafted = views
    assert plain.drafts.proposed_count == 0 and 10 < drafted.drafts.accepted_count < drafted.drafts.proposed_count
    assert drafted.load.utilization == pytest.approx(plain.load.utilization, rel=0.1)


def test_reserved_kv_memory_counts():
    config = replace(SLOW_CONFIG, stage=StageConfig(kv_budget_mib=1.5))
    with create_cluster(config=config, cluster_type=ObservedCluster).start(entry_count=2) as cluster:
        [view] = cluster.entries[0].node.dispatcher.views.values()
        submit_prompt(cluster, 8 * view.status.cost.kv_capacity - 100, 100)
        cluster.world.run_for(10)
        load = cluster.get_view().load
        assert load.bottleneck == "kv_memory" and load.utilization >= 0.5


@pytest.mark.parametrize(("prompt_count", "tolerance"), [(20, 0), (2000, 0.15)])
async def test_retries_at_any_entry_node_and_the_batch_class_add_no_demand(prompt_count, tolerance):
    meters = [DemandMeter(SystemClock()) for _ in range(3)]
    for index in range(prompt_count):
        for meter in (meters[index % 3], meters[index % 2]):
            meter.record_refusal(create_record(f"prompt {index}", max_tokens=30))
        meters[0].record_refusal(replace(create_record(f"batch {index}"), priority=Priority.BATCH))
    rate = estimate_refused_rate([meter.sample_refusals() for meter in meters])
    assert rate.token_count == pytest.approx(30 * prompt_count / WINDOW_S, rel=tolerance, abs=1e-9)


def list_slow_ids(cluster):
    return [member.node_id for member in cluster.get_view().members if member.slowness]


def test_a_stuttering_entry_node_is_named_and_one_pause_is_not():
    with ObservedCluster() as cluster:
        start_cluster(cluster, 1)
        entry = cluster.entries[1]
        entry.process.pause()
        cluster.world.run_for(1.5)
        entry.process.resume()
        cluster.world.run_for(8)
        assert "slow" not in str(cluster.get_view().events)
        stop_pauses = cluster.pause_repeatedly(entry, itertools.cycle([0.4, 0.1]))
        cluster.world.run_for(10)
        assert f"1 slow node: entry node at {entry.process.address} (it is paused" in str(cluster.get_view().problems)
        assert list_slow_ids(cluster) == [entry.node_id] and cluster.get_view().health == "degraded"
        stop_pauses()
        cluster.world.run_for(10)
        messages = [event.message for event in cluster.get_view().events if "slow" in event.message]
        assert len(messages) == 2 and messages[0].endswith("is no longer slow") and not list_slow_ids(cluster)


@pytest.mark.parametrize("pipeline_count", [1, pytest.param(3, marks=SLOW)])
@pytest.mark.parametrize("is_uniform", [False, True])
def test_a_distant_stage_is_named_without_traffic_unless_all_are_distant(pipeline_count, is_uniform):
    with ObservedCluster() as cluster:
        start_cluster(cluster, pipeline_count)
        stage = cluster.find_holder(0, 1)
        cluster.network.add_conditions(LinkConditions(delay_s=0.15), None if is_uniform else stage.host)
        cluster.world.run_for(25)
        assert list_slow_ids(cluster) == ([] if is_uniform else [stage.node_id])
        assert ("round trip takes 30" in str(cluster.get_view().problems)) != is_uniform


def test_a_narrow_link_is_named_without_traffic():
    with ObservedCluster() as cluster:
        start_cluster(cluster, 2)
        stage = cluster.find_holder(0, 1)
        cluster.limit_link_rate(4, stage.host)
        cluster.world.run_for(1)
        for _ in range(4):
            submit_prompt(cluster, 40, 2)
        cluster.verify_completion()
        cluster.world.run_until(lambda: list_slow_ids(cluster), 30, 1)
        assert list_slow_ids(cluster) == [stage.node_id]
        assert "its link to stage 2 takes" in str(cluster.get_view().problems)
