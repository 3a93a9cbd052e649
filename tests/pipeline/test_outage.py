"""Recovery when many streams need another pipeline at once. All durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, EntryConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.pipelines import start_streams

# A link of 1 Gbit/s carries one activation of 64 KiB in 0.5 ms.
CONFIG = replace(
    SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=2), compute=ComputeConfig(prefill_delay_ms=0.5)
)


@pytest.mark.extended
def test_first_pipeline_to_recover_does_not_receive_every_stream():
    with SimulatedCluster(config=CONFIG).start(pipeline_count=8) as cluster:
        clients = start_streams(cluster, 120, prompt_count=1000, max_tokens=512)
        cluster.network.partition([entry.host for entry in cluster.entries], [stage.host for stage in cluster.stages])
        cluster.world.run_for(14)
        token_counts = {client: len(client.stream.texts) for client in clients if not client.is_finished}
        assert len(token_counts) > 100
        cluster.network.heal()
        cluster.wait_until(lambda: all(len(client.stream.texts) > count for client, count in token_counts.items()), 10)
        assert not cluster.find_actor_failures()


@pytest.mark.extended
def test_replays_leave_a_standby_that_lost_the_same_stage():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=2.2))) as cluster:
        cluster.start(pipeline_count=5)
        for number in range(50):
            cluster.submit_request([number] * 500, SamplingParams(max_tokens=1000, ignore_eos=True))
            cluster.world.run_for(0.5)
        for pipeline in range(5):
            cluster.find_holder(pipeline, 1).process.kill()
        cluster.world.run_for(40)
        token_counts = {client: len(client.stream.texts) for client in cluster.clients if not client.is_finished}
        assert len(token_counts) > 40
        for pipeline in reversed(range(5)):
            cluster.start_stage(1, pipeline)
            cluster.world.run_for(0.1)
        cluster.wait_until(lambda: all(len(client.stream.texts) > count for client, count in token_counts.items()), 30)


def test_wait_for_a_backlog_is_not_a_stall():
    config = replace(CONFIG, entry=EntryConfig(stall_timeout_s=4))
    with SimulatedCluster(config=config).start() as cluster:
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(0.5)
        for number in range(10):
            cluster.submit_request(range(number, number + 1500), SamplingParams(max_tokens=1), entry=cluster.entries[0])
        cluster.world.run_for(0.1)
        for stage_index in range(2):
            cluster.start_stage(stage_index, 1)
        cluster.verify_completion()
        assert not cluster.world.get_events("request_taken_over")


@pytest.mark.extended
def test_streams_that_wait_for_kv_capacity_move_to_a_repaired_pipeline():
    config = replace(
        CONFIG,
        model=replace(CONFIG.model, max_context_tokens=1024),
        compute=ComputeConfig(delay_ms=10),
        entry=EntryConfig(max_streams_per_pipeline=32),
        stage=StageConfig(kv_budget_mib=0.35),  # 16 sequences.
    )
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        clients = start_streams(cluster, 30, max_tokens=512)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(1)
        token_counts = {client: len(client.stream.texts) for client in clients}
        cluster.start_stage(1, 0)
        cluster.wait_until(lambda: cluster.is_ready(2))
        cluster.wait_until(lambda: all(len(client.stream.texts) > count for client, count in token_counts.items()), 10)
        cluster.verify_completion(timeout_s=200)


@pytest.mark.extended
def test_prompt_leaves_the_replays_that_fill_the_first_pipeline_to_recover():
    model = replace(CONFIG.model, activation_bytes=65536, kv_bytes_per_token=16)
    with SimulatedCluster(config=replace(CONFIG, model=model, compute=ComputeConfig())) as cluster:
        cluster.limit_link_rate(1000)
        cluster.start(pipeline_count=3)
        start_streams(cluster, 24, prompt_count=1000, max_tokens=512)
        prompt = cluster.submit_request(range(5000, 9000), SamplingParams(max_tokens=1))
        cluster.wait_until(lambda: prompt.is_accepted)
        for stage in cluster.stages:
            stage.process.kill()
        cluster.world.run_for(3)
        for pipeline in range(3):
            for stage_index in range(2):
                cluster.start_stage(stage_index, pipeline)
            cluster.wait_until(lambda pipeline=pipeline: cluster.is_ready(pipeline + 1))
        cluster.wait_until(lambda: prompt.stream.texts, 18)  # The work is 28 s for one pipeline, and 10 s for three.
