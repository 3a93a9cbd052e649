"""Scheduling that follows from measurements, on hardware that no setting describes. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, ModelConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.execution import device
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import (
    count_processed_positions,
    find_longest_gap,
    get_attempt_reasons,
    list_first_token_waits,
    start_streams,
)

NO_DELAYS = ComputeConfig(delay_ms=0, prefill_delay_ms=0)


def create_cluster(stage_compute, config=SMALL_CONFIG):
    """The entry nodes' `[compute]` says that every pass is free."""
    cluster = SimulatedCluster(config=replace(config, compute=NO_DELAYS))
    cluster.get_compute = lambda host: stage_compute if host.startswith("stage") else NO_DELAYS
    return cluster


def submit_prompt(cluster, prompt_count, max_tokens, **options):
    sampling = SamplingParams(max_tokens=max_tokens, ignore_eos=True)
    return cluster.submit_request([len(cluster.clients)] * prompt_count, sampling, **options)


def test_slow_model_admits_only_what_it_can_serve_and_restarts_nothing():
    with create_cluster(ComputeConfig(delay_ms=40, prefill_delay_ms=10)).start() as cluster:
        for _ in range(150):
            client = submit_prompt(cluster, 10, 100)
            cluster.world.run_for(0.3)
            if not client.is_accepted:
                client.disconnect()
                cluster.clients.remove(client)
        cluster.verify_completion(timeout_s=200)
        assert 10 < len(cluster.clients) < 50
        assert find_longest_gap(cluster.clients) < 1
        assert get_attempt_reasons(cluster) == {"new"}


@pytest.mark.parametrize(
    ("compute", "token_time_s"),
    [
        (ComputeConfig(delay_ms=0.5, prefill_delay_ms=0.005), 12 * 0.0005),
        pytest.param(ComputeConfig(delay_ms=500, prefill_delay_ms=5), 12 * 0.5, marks=pytest.mark.extended),
        (ComputeConfig(delay_ms=0.1, prefill_delay_ms=0.05, batch_delay_ms=20), 3 * 0.0204),
    ],
    ids=["fast", "slow", "fixed cost"],
)
def test_decode_reaches_the_roofline_at_any_speed(compute, token_time_s):
    with create_cluster(compute).start() as cluster:
        clients = [submit_prompt(cluster, 20, 60) for _ in range(12)]
        cluster.verify_completion(timeout_s=1000)
        mean_gap_s = max(sum(client.stream.get_token_gaps()[10:50]) / 40 for client in clients)
        assert mean_gap_s < token_time_s / 0.85
        assert get_attempt_reasons(cluster) == {"new"}


def test_chunks_join_the_passes_of_tokens_if_the_fixed_cost_dominates():
    with create_cluster(ComputeConfig(delay_ms=0.1, prefill_delay_ms=0.01, batch_delay_ms=20)).start() as cluster:
        clients = start_streams(cluster, 12)
        prompt = submit_prompt(cluster, 4000, 1)
        cluster.verify_completion()
        assert list_first_token_waits([prompt])[0] < 0.5
        assert find_longest_gap(clients) < 2 * 3 * 0.0204


def test_tokens_leave_the_passes_of_chunks_once_a_link_is_slow():
    with create_cluster(ComputeConfig(delay_ms=0.1, prefill_delay_ms=0.01, batch_delay_ms=20)).start() as cluster:
        clients, host = start_streams(cluster, 12), cluster.find_holder(0, 1).process.host
        cluster.network.add_conditions(LinkConditions(delay_s=0.15), host)
        cluster.limit_link_rate(8000, host)
        cluster.world.run_for(0.5)
        prompt = submit_prompt(cluster, 4000, 1)
        cluster.wait_until(lambda: prompt.is_finished)
        cluster.world.run_for(1)
        assert find_longest_gap(clients) < 2 * (2 * 0.15 + 3 * 0.02)


@pytest.mark.extended
def test_admission_reserves_kv_so_that_no_running_stream_is_evicted():
    model = ModelConfig(stage_count=2, activation_bytes=64, kv_bytes_per_token=16, max_context_tokens=3200)
    config = replace(SMALL_CONFIG, model=model, stage=StageConfig(kv_budget_mib=0.15))  # One maximum-length sequence.
    with SimulatedCluster(config=config).start() as cluster:
        clients = [submit_prompt(cluster, 350, 200) for _ in range(30)]
        cluster.world.run_for(0.5)
        assert sum(client.is_accepted for client in clients) == 7
        cluster.verify_completion(timeout_s=200)
        assert get_attempt_reasons(cluster) == {"new"}
        assert max(list_first_token_waits(clients)) < 1


@pytest.mark.extended
def test_abandoned_streams_complete_without_displacing_new_ones(cluster):
    cluster.start()
    abandoned = []
    for _ in range(40):
        abandoned.append(client := submit_prompt(cluster, 20, 200))
        cluster.wait_until(lambda client=client: client.stream.texts)
        client.disconnect()
        cluster.world.run_for(0.1)
    cluster.world.run_for(4)
    cluster.clients = [submit_prompt(cluster, 20, 50) for _ in range(10)]
    cluster.verify_completion(timeout_s=5)
    assert not any(client.error_codes for client in cluster.clients + abandoned)
    cluster.wait_until(lambda: not any(entry.node.dispatcher.streams for entry in cluster.entries))
    cluster.clients = abandoned
    for client in abandoned:
        client.connect()
    cluster.verify_completion(timeout_s=1)


@pytest.mark.extended
def test_bursts_of_long_prompts_do_not_delay_light_users():
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=2))
    with create_cluster(ComputeConfig(prefill_delay_ms=1), config).start(pipeline_count=2) as cluster:
        heavy = [submit_prompt(cluster, 800, 1, user=f"heavy-{number % 3}") for number in range(45)]
        cluster.world.run_for(3)
        light = []
        for number in range(10):
            light.append(submit_prompt(cluster, 200, 10, user=f"light-{number}"))
            cluster.world.run_for(1)
        cluster.verify_completion()
        assert not any(client.error_codes for client in light)
        assert max(list_first_token_waits(light)) < 1
        assert max(list_first_token_waits(heavy)) < MAX_STALL_S


@pytest.mark.extended
def test_outage_accepts_only_what_can_start_in_time_afterwards(cluster):
    cluster.limit_link_rate(500)
    cluster.start(pipeline_count=3).world.run_for(1)
    for pipeline in range(3):
        cluster.find_holder(pipeline, 1).process.kill()
    cluster.world.run_for(1)
    clients = [submit_prompt(cluster, 1000, 1) for _ in range(60)]
    cluster.world.run_for(10)
    cluster.clients = [client for client in clients if client.is_accepted]
    for client in set(clients) - set(cluster.clients):
        client.disconnect()
    assert 3 <= len(cluster.clients) < len(clients)
    cluster.start_stage(1, 0)
    cluster.verify_completion(timeout_s=MAX_STALL_S)


def test_next_turn_finds_its_prefix_through_another_entry_node(cluster):
    first, second, _ = cluster.start(pipeline_count=4).entries
    for entry, prompt_count in ((first, 1000), (second, 1200)):
        cluster.submit_request(range(prompt_count), SamplingParams(max_tokens=20, ignore_eos=True), entry=entry)
        cluster.verify_completion()
        cluster.world.run_for(0.6)
    assert cluster.clients[1].stream.cached_tokens == 992


def test_request_runs_only_on_stages_that_know_all_of_its_sampling_fields(cluster):
    def forget_field(machine):
        if machine.host == "stage-1":
            machine.node.stage.reporter.sampling_fields.remove("min_tokens")

    cluster.start_callbacks.append(forget_field)
    cluster.start(pipeline_count=2)
    for _ in range(8):
        cluster.submit_request(sampling=SamplingParams(max_tokens=10, min_tokens=5))
    cluster.verify_completion()
    assert {event["pipeline"] for event in cluster.world.get_events("attempt_started")} == {1}


@pytest.mark.extended
def test_streams_resume_from_broken_pipelines_without_a_replay(cluster):
    clients = start_streams(cluster.start(pipeline_count=4), 8, prompt_count=1000)
    for pipeline in range(3):
        cluster.find_holder(pipeline, pipeline).process.kill(silent=True)
    cluster.verify_completion()
    assert count_processed_positions(cluster) < len(clients) * (1000 + 300 + 64)
    assert find_longest_gap(clients) < 1


def test_rows_of_an_incomplete_block_are_copied_if_their_replay_is_slow():
    with create_cluster(ComputeConfig(delay_ms=10, prefill_delay_ms=10)).start(pipeline_count=2) as cluster:
        clients = start_streams(cluster, 4, prompt_count=20, max_tokens=60)
        cluster.find_holder(0, 1).process.kill()
        cluster.verify_completion()
        assert count_processed_positions(cluster) <= len(clients) * (20 + 60 + 1)


def test_slow_warm_up_does_not_leave_a_fixed_cost_that_batches_tokens(cluster, monkeypatch):
    monkeypatch.setattr(
        device, "compute_deadline", lambda *arguments, compute=device.compute_deadline: compute(*arguments) + 0.02
    )
    cluster.start()
    monkeypatch.undo()
    clients = [submit_prompt(cluster, 20, 300) for _ in range(12)]
    cluster.verify_completion()
    assert max(sum(client.stream.get_token_gaps()[200:280]) / 80 for client in clients) < 12 * 0.005 / 0.95
    assert cluster.find_holder(0, 0).node.stage.head.table.batcher.cost.plan_decode(12)[0] == 1
