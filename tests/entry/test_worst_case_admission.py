"""Admission assumes the worse case for what it does not know. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.pipelines import count_processed_positions, list_first_token_waits, start_streams

CONFIG = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=2, max_context_tokens=1024))
ONE_TOKEN = SamplingParams(max_tokens=1)


def submit_once(cluster, prompts, interval_s, sampling=ONE_TOKEN):
    """Submit each of `prompts`, and return the accepted clients. The others do not retry."""
    clients = []
    for index, prompt_ids in enumerate(prompts):
        client = cluster.submit_request(prompt_ids, sampling, entry=cluster.entries[index % 3], user=str(prompt_ids[0]))
        cluster.wait_until(lambda client=client: client.is_accepted or client.error_codes)
        if client.is_accepted:
            clients.append(client)
        else:
            client.disconnect()
        cluster.world.run_for(interval_s)
    return clients


@pytest.mark.extended
def test_next_turns_whose_prefixes_were_lost_get_a_first_token_in_time():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=25))).start() as cluster:
        prompts = [[1] * 1000, [2] * 230]
        for prompt_ids in prompts:
            submit_once(cluster, [prompt_ids], 0)
            cluster.verify_completion()
        for stage in cluster.stages:
            stage.process.kill()
            cluster.start_stage(stage.stage_index, 0)
        cluster.world.run_for(10)
        clients = submit_once(cluster, [[*prompt_ids, 7] for prompt_ids in prompts], 0.2)
        cluster.wait_until(lambda: all(client.is_finished for client in clients))
        assert max(list_first_token_waits(clients)) < MAX_STALL_S


@pytest.mark.extended
def test_next_turn_whose_prefix_is_cached_is_admitted_behind_a_backlog():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=25))).start() as cluster:
        submit_once(cluster, [[2] * 1000], 0)
        cluster.verify_completion()
        assert len(submit_once(cluster, [[1] * 320, [2] * 1001], 0.2)) == 2


def test_backlog_before_the_first_pipeline_fits_the_promise():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=2))) as cluster:
        for _ in range(3):
            cluster.start_entry()
        cluster.world.run_for(3)
        clients = submit_once(cluster, [[number] * 1000 for number in range(20)], 0)
        assert 0 < len(clients) * 1000 * 0.002 < MAX_STALL_S


def test_streams_accepted_during_an_outage_have_a_token_time_within_the_promise():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(delay_ms=1000))).start() as cluster:
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(0.5)
        assert 0 < len(submit_once(cluster, [[number] for number in range(40)], 0)) * 1.0 < MAX_STALL_S


@pytest.mark.extended
def test_admission_leaves_room_for_copies_whose_replay_would_be_late():
    config = replace(CONFIG, compute=ComputeConfig(100, 25), stage=StageConfig(kv_budget_mib=0.08))  # 2,096 positions.
    with SimulatedCluster(config=config).start() as cluster:
        clients = start_streams(cluster, 1, 800, 200)
        clients += submit_once(cluster, [[5000] * 800], 0, SamplingParams(max_tokens=200, ignore_eos=True))
        cluster.wait_until(lambda: all(client.stream.texts for client in clients), 100)
        cluster.find_holder(0, 1).process.kill()
        cluster.start_stage(1, 0)
        cluster.wait_until(lambda: all(client.is_finished for client in clients), 200)
        assert count_processed_positions(cluster) < 1050 * len(clients)


def test_kv_capacity_of_a_finished_request_is_free_for_the_next():
    config = replace(CONFIG, stage=StageConfig(kv_budget_mib=0.06))  # 1,568 positions.
    with SimulatedCluster(config=config).start() as cluster:
        start_streams(cluster, 1, max_tokens=100)
        for number in range(6):
            assert submit_once(cluster, [[number] * 900], 0)
            assert cluster.world.run_until(lambda: cluster.clients[-1].is_finished, 5, 0.001)
