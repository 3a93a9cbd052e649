"""Several pipelines break at once: how many KV copies survive, where hedges go, and in which order replays run."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.stage_messages import StoreBlocks
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.pipelines import count_processed_positions, find_longest_gap, intercept_bulk_frames, start_streams
from tests.support.simulated_load import count_attempts

PROMPT_COUNT = 640
SMALL_ROW_CONFIG = replace(
    SMALL_CONFIG,
    model=replace(SMALL_CONFIG.model, activation_bytes=8192, kv_bytes_per_token=32, max_context_tokens=2048),
    compute=ComputeConfig(5, 1),
)


def get_attempt(client):
    (attempt,) = client.entry.node.dispatcher.attempts.values()
    return attempt


def test_stream_survives_the_loss_of_five_holders_without_a_replay():
    with SimulatedCluster(0, SMALL_ROW_CONFIG).start(7) as cluster:
        (client,) = start_streams(cluster, 1, PROMPT_COUNT, 100)
        attempt = get_attempt(client)
        for view in (attempt.view, *list(attempt.standbys)[:4]):
            cluster.find_holder(view.status.pipeline, 1).process.kill(silent=True)
        cluster.verify_completion()
        assert count_processed_positions(cluster) <= PROMPT_COUNT + 100 + 3 * BLOCK_POSITIONS


@pytest.mark.parametrize(("prompt_count", "expected_count"), [(40, 5), (1200, 4)])
def test_copies_become_fewer_as_the_budget_fills(prompt_count, expected_count):
    with SimulatedCluster(0, replace(SMALL_ROW_CONFIG, stage=StageConfig(kv_budget_mib=2))).start(6) as cluster:
        (client,) = start_streams(cluster, 1, prompt_count, 800)
        assert len(get_attempt(client).standbys) == expected_count


@pytest.mark.extended
@pytest.mark.parametrize(
    ("row_bytes", "prompt_count", "expected_count"), [(512, 40, 1), (512, 4096, 2), (4096, 4096, 1)]
)
def test_expensive_copies_are_few(row_bytes, prompt_count, expected_count):
    model = replace(SMALL_CONFIG.model, activation_bytes=4096, kv_bytes_per_token=row_bytes)
    with SimulatedCluster(0, replace(SMALL_CONFIG, model=model)) as cluster:
        cluster.limit_link_rate(2000)
        (client,) = start_streams(cluster.start(4), 1, prompt_count)
        assert len(get_attempt(client).standbys) == expected_count


def test_hedges_go_only_to_pipelines_that_survived(seed=2):
    with SimulatedCluster(seed).start(8) as cluster:
        clients = start_streams(cluster, 24, max_tokens=50)
        for pipeline in range(6):
            cluster.find_holder(pipeline, 1).process.kill(silent=True)
        cluster.verify_completion()
        assert {event["pipeline"] for event in cluster.world.get_events("attempt_started", reason="silence")} == {6, 7}
        assert find_longest_gap(clients) < 0.4


@pytest.mark.extended
def test_replay_starts_once_the_only_holder_is_declared_dead(monkeypatch):
    """For a replay this long, a fetch waits 10 s for a silent source."""
    with SimulatedCluster(0, replace(SMALL_CONFIG, compute=ComputeConfig(5, 50))).start(2) as cluster:
        node_ids = [cluster.find_holder(pipeline, 1).node_id for pipeline in range(2)]
        intercept_bulk_frames(
            monkeypatch, StoreBlocks, lambda link, data: None if link.address.node_id in node_ids else data
        )
        (client,) = start_streams(cluster, 1, 900)
        attempt = get_attempt(client)
        stream, (standby,) = attempt.stream, attempt.standbys
        cluster.find_holder(attempt.view.status.pipeline, 1).process.kill(silent=True)

        def has_started():
            return any(
                item and item.view is standby and item.start_position == 0 for item in (stream.attempt, stream.hedge)
            )

        cluster.wait_until(has_started, 4)


@pytest.mark.extended
@pytest.mark.parametrize(("row_bytes", "expected_count"), [(32, 1), (1024, 0)])
def test_restarted_prompt_moves_for_a_small_gain_only_while_its_blocks_are_quick_to_copy(row_bytes, expected_count):
    model = replace(SMALL_CONFIG.model, activation_bytes=4096, kv_bytes_per_token=row_bytes)
    with SimulatedCluster(0, replace(SMALL_CONFIG, model=model)) as cluster:
        cluster.limit_link_rate(250)
        cluster.start(3).world.run_for(1)
        client = cluster.submit_request([1] * 4000, SamplingParams(max_tokens=1))
        cluster.world.run_for(0.3)
        cluster.find_holder(get_attempt(client).view.status.pipeline, 1).process.kill()
        cluster.world.run_for(3)
        earlier_count = count_attempts(cluster)["rebalance"]
        cluster.limit_link_rate(170, cluster.find_holder(get_attempt(client).view.status.pipeline, 0).host)
        cluster.verify_completion()
        assert count_attempts(cluster)["rebalance"] - earlier_count == expected_count


def replace_pipelines(cluster, lost_count):
    """Return the most streams that one pipeline has afterwards."""
    start_streams(cluster.start(6), 36, max_tokens=1000)
    for pipeline in range(lost_count):
        cluster.find_holder(pipeline, 1).process.kill()
    cluster.world.run_for(0.5)
    for pipeline in range(lost_count):
        cluster.start_stage(1, pipeline)
    cluster.wait_until(lambda: cluster.is_ready(6))
    cluster.world.run_for(2)
    counts = [len(cluster.find_holder(pipeline, 1).node.stage.worker.sequences) for pipeline in range(6)]
    assert len(cluster.world.get_events("attempt_started", reason="rebalance")) <= (20 if lost_count > 1 else 0)
    return max(counts)


@pytest.mark.extended
@pytest.mark.parametrize("lost_count", [3, 1])
def test_streams_spread_over_the_regrouped_pipelines_after_a_mass_loss_only(cluster, lost_count):
    assert replace_pipelines(cluster, lost_count) <= 8  # Without a move, three pipelines would keep 12 each.


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="spreading ends once only one pipeline is less crowded")
def test_no_pipeline_keeps_two_streams_above_the_mean_after_a_mass_loss():
    counts = []
    for seed in range(10):
        with SimulatedCluster(seed) as cluster:
            counts.append(replace_pipelines(cluster, 3))
    assert max(counts) <= 8
    with expect_symptom():
        assert max(counts) <= 7


@pytest.mark.extended
@pytest.mark.parametrize("waiting_prompt_count", [0, 4])
def test_replays_spread_over_pipelines_that_return_later_and_the_longest_starts_first(waiting_prompt_count):
    prompt_counts = [*[200] * 8, 1600]
    with SimulatedCluster(0, replace(SMALL_CONFIG, compute=ComputeConfig(5, 2))).start(2) as cluster:
        sampling = SamplingParams(max_tokens=1000, ignore_eos=True)
        clients = [cluster.submit_request([index] * count, sampling) for index, count in enumerate(prompt_counts)]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        for index in range(waiting_prompt_count):
            cluster.submit_request([100 + index] * 500, sampling)
        cluster.world.run_for(0.2)
        for stage in cluster.stages:
            stage.process.kill()
        cluster.world.run_for(3)
        token_counts = [len(client.stream.texts) for client in clients]
        for pipeline in range(2):
            for index in range(cluster.config.model.stage_count):
                cluster.start_stage(index, pipeline)
            cluster.wait_until(lambda count=pipeline + 1: cluster.is_ready(count))
        ready_at, position_counts = cluster.world.now, [a + b for a, b in zip(prompt_counts, token_counts, strict=True)]
        cluster.wait_until(lambda: all(len(c.stream.texts) > n for c, n in zip(clients, token_counts, strict=True)))
        position_time_s = 0.002 * 4 / 3  # Tokens keep a quarter of each stage.
        assert cluster.world.now - ready_at < max(sum(position_counts) / 2, *position_counts) * position_time_s + 0.5
