"""Every accepted request gets a token or an error in time. Durations are virtual."""

from concurrent.futures import Future

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, EntryConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.model.synthetic import SyntheticStage
from stagewire.pipeline.execution.sequence_table import SequenceTable
from stagewire.testing.checks import MAX_STALL_S, RESUME_DEADLINE_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.pipelines import count_processed_positions, find_longest_gap, list_first_token_waits, start_streams

CONFIG = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=2))
STALL_TIMEOUT_S = 4
SHORT_TIMEOUT_CONFIG = replace(
    CONFIG, entry=EntryConfig(stall_timeout_s=STALL_TIMEOUT_S), compute=ComputeConfig(prefill_delay_ms=10)
)
# Each stage stores one sequence of 448 positions, whose replay takes over 10 s.
ONE_SEQUENCE_CONFIG = replace(
    CONFIG,
    model=replace(CONFIG.model, max_context_tokens=448),
    compute=ComputeConfig(delay_ms=150, prefill_delay_ms=40),
    stage=StageConfig(kv_budget_mib=0.02),
)


def wait_for_next_tokens(cluster, clients, timeout_s):
    counts = {client: len(client.stream.texts) for client in clients}
    cluster.wait_until(lambda: all(len(client.stream.texts) > count for client, count in counts.items()), timeout_s)


def restart_stages(cluster, stages):
    for stage in stages:
        stage.process.kill()
        cluster.start_stage(stage.stage_index, stage.pipeline)
    cluster.world.run_for(0.1)
    cluster.wait_until(lambda: cluster.is_ready(1))


@pytest.mark.parametrize("fault", ["never_opened", "never_sampled"])
def test_idle_attempt_on_a_ready_pipeline_is_refused_at_the_stall_timeout(monkeypatch, fault):
    with SimulatedCluster(config=SHORT_TIMEOUT_CONFIG).start() as cluster:
        if fault == "never_opened":
            monkeypatch.setattr(SequenceTable, "_report_open", lambda *_: None)
        else:
            monkeypatch.setattr(SyntheticStage, "sample_tokens", lambda _, states, __: [Future() for _ in states])
        client = cluster.submit_request([1])
        cluster.wait_until(lambda: client.is_finished, STALL_TIMEOUT_S + 2)
        assert client.stream.error_code == "stage_unavailable"
        assert client.stream.ended_at - client.stream.accepted_at >= STALL_TIMEOUT_S
        assert not cluster.world.get_events("request_taken_over")


@pytest.mark.extended
def test_prompt_whose_prefill_is_lost_repeatedly_is_refused():
    config = replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=20))
    with SimulatedCluster(config=config).start() as cluster:
        client = cluster.submit_request(range(600))
        for _ in range(10):
            cluster.world.run_for(8)
            restart_stages(cluster, cluster.stages)
        assert client.stream.error_code == "stage_unavailable"
        assert 60 <= client.stream.ended_at - client.stream.accepted_at < 80


@pytest.mark.extended
def test_prefill_and_fetch_that_advance_outlast_the_stall_timeout():
    with SimulatedCluster(config=replace(SHORT_TIMEOUT_CONFIG, entry=EntryConfig(stall_timeout_s=8))) as cluster:
        (client,) = start_streams(cluster.start(), 1, 4000, 100)
        cluster.find_holder(0, 0).process.kill()
        cluster.limit_link_rate(4000 / 4 / 15, cluster.find_holder(0, 1).host)
        cluster.start_stage(0, 0)
        cluster.verify_completion()
        assert find_longest_gap([client]) > 12
        assert count_processed_positions(cluster) < 4200


@pytest.mark.extended
def test_streams_beyond_the_kv_capacity_complete():
    with SimulatedCluster(config=ONE_SEQUENCE_CONFIG).start(2) as cluster:
        start_streams(cluster, 2, 320, 128)
        cluster.find_holder(1, 1).process.kill()
        cluster.verify_completion(120)


@pytest.mark.extended
@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="streams beyond the KV capacity take turns, and wait over 30 s for theirs"
)
def test_streams_beyond_the_kv_capacity_resume_in_time():
    with SimulatedCluster(config=ONE_SEQUENCE_CONFIG).start(2) as cluster:
        clients = start_streams(cluster, 2, 320, 128)
        cluster.find_holder(1, 1).process.kill()
        cluster.verify_completion(120)
        with expect_symptom():
            assert find_longest_gap(clients) < MAX_STALL_S


@pytest.mark.extended
@pytest.mark.parametrize("pipeline_count", [1, 2])
def test_entry_node_that_started_during_an_outage_uses_the_kv_copies(pipeline_count):
    with SimulatedCluster(config=CONFIG).start(pipeline_count) as cluster:
        (client,) = start_streams(cluster, 1, 2000, 100)
        pipeline = cluster.world.get_events("attempt_started")[0]["pipeline"]
        for stage in [stage for stage in cluster.stages if stage.stage_index == (stage.pipeline == pipeline)]:
            stage.process.kill()
        cluster.world.run_for(1)
        entry = cluster.start_entry()
        cluster.world.run_for(4)
        client.connect(entry)
        cluster.world.run_for(1)
        cluster.start_stage(1, pipeline)
        cluster.verify_completion()
        assert client.entry is entry
        assert count_processed_positions(cluster) < 2200


@pytest.mark.extended
@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="a context whose KV blocks are all lost needs its whole prefill time again",
)
def test_long_context_resumes_in_time_after_all_of_its_blocks_are_lost():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=50))).start() as cluster:
        clients = start_streams(cluster, 1, 1000)
        restart_stages(cluster, cluster.stages)
        with expect_symptom(match="did not hold"):
            wait_for_next_tokens(cluster, clients, RESUME_DEADLINE_S)


@pytest.mark.extended
@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="with no other pipeline and no spare, a slowdown delays accepted prompts"
)
def test_first_token_is_in_time_after_the_only_pipeline_slows_down():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=10))).start() as cluster:
        client = cluster.submit_request(range(1000), SamplingParams(max_tokens=1))
        cluster.world.run_for(1)
        cluster.find_holder(0, 1).slow_down(5)
        cluster.verify_completion()
        with expect_symptom():
            assert max(list_first_token_waits([client])) < MAX_STALL_S
