"""Admission in an outage considers the request's own model, and pipelines that may return. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.scheduler.model_pool import OutageCostTable
from stagewire.model.interface import SamplingParams
from stagewire.model.reference import ReferenceModel
from stagewire.pipeline.cost import PassCost, PipelineCost
from stagewire.pipeline.messages import PipelineStatus
from stagewire.testing.simulation.backend import SimulatedBackend
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.placement.test_model_change import NEW_MODEL, OLD_MODEL, configure_models


@pytest.mark.extended
@pytest.mark.parametrize(
    ("prompt_count", "prefill_delay_ms"), [(5000, 1), (1, 500)], ids=["long_stream", "slow_pipeline"]
)
def test_other_model_causes_no_refusal_in_an_outage(prompt_count, prefill_delay_ms):
    with SimulatedCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=1))) as cluster:
        for pipeline, (*models, delay_ms) in enumerate(
            [(OLD_MODEL, None, prefill_delay_ms), (NEW_MODEL, OLD_MODEL, 1)]
        ):
            configure_models(cluster, *models)
            for stage_index in range(OLD_MODEL.stage_count):
                cluster.start_stage(stage_index, pipeline, compute=ComputeConfig(prefill_delay_ms=delay_ms))
        entry, *_ = [cluster.start_entry() for _ in range(3)]
        cluster.wait_until(lambda: cluster.is_ready(2))
        other = cluster.submit_request(range(prompt_count), SamplingParams(500, ignore_eos=True), entry=entry)
        cluster.wait_until(lambda: other.stream.texts)
        cluster.find_holder(1, 1).process.kill()
        cluster.reference = ReferenceModel(NEW_MODEL)
        for _ in range(2):
            cluster.world.run_for(0.5)
            cluster.submit_request(entry=entry)
        cluster.world.run_for(0.5)
        assert [(client.is_accepted, client.error_codes) for client in cluster.clients] == [(True, [])] * 3


@pytest.mark.parametrize(
    ("status_times", "is_admitted"),
    [(range(1, 70), True), (range(1, 30), False), ([1, 100], False)],
    ids=["retired", "recently_lost", "lost_with_all_others"],
)
def test_small_pipeline_limits_admission_until_it_counts_as_retired(status_times, is_admitted):
    table = OutageCostTable(SimulatedBackend(OLD_MODEL), ComputeConfig())
    small, large = (PipelineCost(slowest=PassCost(position_s=1.0), kv_capacity=count) for count in (100, 1000))
    table.record_status(PipelineStatus(0, 1, interval_s=1.0, cost=small), 0.0)
    for now in status_times:
        table.record_status(PipelineStatus(1, 1, interval_s=1.0, cost=large), now)
    assert table.has_blocks(80, 1) == is_admitted


@pytest.mark.extended
@pytest.mark.parametrize("interval_s", [0, 0.5])
def test_long_prompts_on_several_entry_nodes_start_in_time_after_an_outage(interval_s):
    config = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=20, prefill_delay_ms=20))
    with SimulatedCluster(config=config).start(entry_count=5) as cluster:
        cluster.world.run_for(2)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(1)
        for index, entry in enumerate(cluster.entries):
            cluster.submit_request([index] * 550, SamplingParams(4, ignore_eos=True), entry=entry)
            cluster.world.run_for(interval_s)
        cluster.world.run_for(1)
        accepted = [client for client in cluster.clients if client.is_accepted]
        cluster.start_stage(1, 0)
        cluster.world.run_for(30)
        assert accepted and all(client.stream.texts for client in accepted)


@pytest.mark.extended
def test_prompt_that_its_own_node_refuses_causes_no_refusal_on_another():
    with SimulatedCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(20, 5))).start() as cluster:
        entry, other, _ = cluster.entries
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), entry.host)
        cluster.find_holder(0, 1).process.kill()
        for submissions in ([], [(entry, 8)], [(entry, 30_000), (other, 8)]):
            for target, prompt_count in submissions:
                cluster.submit_request([7] * prompt_count, entry=target)
                cluster.world.run_for(0.45)
            cluster.world.run_for(3)
        assert [client.error_codes[:1] for client in cluster.clients] == [[], ["overloaded"], []]
