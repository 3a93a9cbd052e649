"""A long context is fetched, and not computed again, when a spare replaces a stage. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.pipeline.kv_cache.block_fetcher import MAX_FETCH_LAG_S
from stagewire.pipeline.stage import SUCCESSOR_TIMEOUT_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import count_processed_positions, find_longest_gap, start_streams

pytestmark = pytest.mark.extended

PROMPT_COUNT, MAX_TOKENS, REPLAY_TIME_S = 1000, 400, 20
ROW_ACTIVATIONS = 16  # The size of a KV row.
CONFIG = replace(
    SMALL_CONFIG,
    cluster=replace(SMALL_CONFIG.cluster, pipeline_count=1),
    model=replace(SMALL_CONFIG.model, kv_bytes_per_token=ROW_ACTIVATIONS * SMALL_CONFIG.model.activation_bytes),
    compute=ComputeConfig(delay_ms=20, prefill_delay_ms=1000 * REPLAY_TIME_S / PROMPT_COUNT),
)


@pytest.fixture
def cluster():
    with SimulatedCluster(config=CONFIG).start(placement="stage") as simulated_cluster:
        start_streams(simulated_cluster, 1, PROMPT_COUNT, MAX_TOKENS)
        yield simulated_cluster


def limit_fetch_rate(cluster, fetch_time_s):
    return cluster.limit_link_rate(PROMPT_COUNT * ROW_ACTIVATIONS / fetch_time_s)


def start_spares(cluster, *stage_indexes):
    spares = [cluster.start_stage(stage_index) for stage_index in stage_indexes]
    cluster.world.run_for(2)
    return spares


def verify_no_replay(cluster):
    cluster.verify_completion(120)
    assert count_processed_positions(cluster) < PROMPT_COUNT + MAX_TOKENS + 100


def test_slow_first_measurement_of_a_link_does_not_prevent_the_fetch():
    model = replace(CONFIG.model, activation_bytes=8192, kv_bytes_per_token=25344)  # Those of SmolLM2-1.7B.
    config = replace(CONFIG, model=model, compute=ComputeConfig(delay_ms=20, prefill_delay_ms=1))
    with SimulatedCluster(config=config).start(placement="stage") as cluster:
        start_streams(cluster, 1, PROMPT_COUNT, MAX_TOKENS)
        (spare,) = start_spares(cluster, 1)
        cluster.network.add_conditions(LinkConditions(delay_s=0.002), spare.host)
        cluster.stages[1].process.kill()
        verify_no_replay(cluster)


def test_fetch_that_is_slower_than_a_replay_ends(cluster):
    start_spares(cluster, 1)
    limit_fetch_rate(cluster, 4 * REPLAY_TIME_S)
    cluster.stages[1].drain()
    cluster.verify_completion(200)
    assert find_longest_gap(cluster.clients) < REPLAY_TIME_S + MAX_FETCH_LAG_S + 4


@pytest.mark.parametrize("groups", [[[2], [1]], [[0, 1, 2]]], ids=["one_at_a_time", "all_at_once"])
def test_drains_keep_the_last_copy(cluster, groups):
    stages = cluster.stages
    start_spares(cluster, 0, 1, 2)
    limit_fetch_rate(cluster, 3)
    for stage_indexes in groups:
        for index in stage_indexes:
            stages[index].drain()
        cluster.wait_until(lambda index=index: not stages[index].process.is_alive, 15)
    verify_no_replay(cluster)


@pytest.mark.parametrize("lost_index", [0, 1])
def test_fetch_continues_from_another_source(lost_index):
    with SimulatedCluster(config=CONFIG).start(3) as cluster:
        (client,) = start_streams(cluster, 1, PROMPT_COUNT, MAX_TOKENS)
        (attempt,) = client.entry.node.dispatcher.attempts.values()
        pipeline, *standbys = (view.status.pipeline for view in (attempt.view, *attempt.standbys))
        limit_fetch_rate(cluster, 3)
        for name in [(pipeline, 1), *((standby, 0) for standby in standbys)]:
            cluster.find_holder(*name).process.kill()
        replacement = cluster.start_stage(1, pipeline)
        cluster.wait_until(lambda: replacement.node.stage.worker.table.manager.blocks)
        cluster.find_holder(standbys[lost_index], 1).process.kill()
        verify_no_replay(cluster)


def test_drain_without_a_successor_does_not_wait_for_a_fetch(cluster):
    stage = cluster.stages[1]
    started_at = cluster.world.now
    stage.process.run(stage.node.claimant.begin_drain)
    stage.process.run_until_complete(stage.node.stage.drain(stage.node.claimant.release_name))
    assert cluster.world.now - started_at < SUCCESSOR_TIMEOUT_S + 0.1


def test_stage_that_cannot_reach_its_standby_copies_to_its_successor():
    with SimulatedCluster(config=replace(CONFIG, cluster=SMALL_CONFIG.cluster)).start(pipeline_count=2) as cluster:
        stages = [cluster.find_holder(pipeline, 1) for pipeline in range(2)]
        cluster.network.add_conditions(LinkConditions(blocks_tcp=True), stages[0].host, stages[1].host)
        start_streams(cluster, 1, PROMPT_COUNT, MAX_TOKENS)
        pipeline = cluster.world.get_events("attempt_started")[0]["pipeline"]
        stages[pipeline].process.kill()
        cluster.start_stage(1, pipeline)
        cluster.verify_completion(120)
        assert find_longest_gap(cluster.clients) < REPLAY_TIME_S / 2


def test_drains_of_a_whole_pipeline_wait_for_the_fetch_of_a_later_one(monkeypatch):
    with SimulatedCluster(config=replace(CONFIG, cluster=SMALL_CONFIG.cluster)).start() as cluster:
        start_streams(cluster, 1, PROMPT_COUNT, MAX_TOKENS)
        limit_fetch_rate(cluster, 7)
        for stage in cluster.stages:
            stage.drain(is_command=True)
        with monkeypatch.context() as patch:  # The drains see the new pipeline before the stream's standbys change.
            patch.setattr("stagewire.entry.scheduler.attempts.AttemptTable.update_standbys", lambda *_, **__: None)
            for stage_index in range(CONFIG.model.stage_count):
                cluster.start_stage(stage_index, 1)
            cluster.wait_until(lambda: cluster.world.get_events("name_released"))
        cluster.verify_completion(120)
        assert find_longest_gap(cluster.clients) < REPLAY_TIME_S / 2
