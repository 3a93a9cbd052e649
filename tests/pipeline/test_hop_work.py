"""The work that a hop avoids, counted in the simulator. Durations are virtual."""

from collections import Counter

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.cost import PassCost
from stagewire.pipeline.execution.forward_pass import ForwardPass, LoadedModel
from stagewire.pipeline.execution.pass_statistics import PassStatistics
from stagewire.pipeline.stage_messages import StoreBlocks
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.connection import SimulatedConnection
from tests.support.pipelines import intercept_bulk_frames, start_streams


@pytest.fixture
def pull_counts(monkeypatch):
    """The frames that each call of `pull_frames` has delivered."""
    counts, pull_frames = [], SimulatedConnection.pull_frames

    def count_frames(connection):
        counts.append(len(connection._waiting_input))
        pull_frames(connection)

    monkeypatch.setattr(SimulatedConnection, "pull_frames", count_frames)
    return counts


def test_busy_stages_pull_their_tokens_and_keep_their_devices_busy(cluster, pull_counts):
    start_streams(cluster.start(pipeline_count=1), 8, max_tokens=60)
    worker = cluster.find_holder(0, 2).node.stage.worker
    initial_count = worker.processed_count
    pull_counts.clear()
    cluster.world.run_for(1)
    assert worker.processed_count - initial_count == pytest.approx(200, abs=1)
    assert sum(pull_counts) > 200  # Of the 400 frames that stages 1 and 2 receive.
    cluster.verify_completion()


def test_lone_stream_pulls_nothing(cluster, pull_counts):
    start_streams(cluster.start(pipeline_count=1), 1)
    assert pull_counts == []


def test_pass_that_never_ends_leaves_no_lane_pulled(cluster):
    start_streams(cluster.start(pipeline_count=1), 8)
    machine = cluster.find_holder(0, 1)
    decode_input = machine.node.stage._ring_links.decode_input
    cluster.wait_until(lambda: decode_input.is_pulled)
    machine.set_hung(True)
    cluster.wait_until(lambda: not decode_input.is_pulled, 0.25)
    cluster.world.run_for(2.5)
    assert cluster.find_holder(0, 0).node.stage.head._status.blocked_link is None


def record_passes(statistics, cost, durations_s):
    loaded = LoadedModel(None, False, False, 4)
    for duration_s in durations_s:
        statistics.record_pass(cost, ForwardPass(loaded, [None], 1, 0, 0, ended_at=duration_s), duration_s)
    return cost.predict_pass(1, 1, 0, 0)


@pytest.mark.parametrize("factor", [0.25, 0.8, 1.3, 4])
def test_sampled_fit_follows_a_change_of_speed_within_a_hundred_passes(factor):
    statistics, cost = PassStatistics(None), PassCost(1e-5, 0.005, 1e-5, 1e-9)
    record_passes(statistics, cost, [0.005] * 20)
    assert record_passes(statistics, cost, [0.005 * factor] * 100) == pytest.approx(0.005 * factor, rel=0.25)
    assert record_passes(statistics, cost, [0.005 * factor] * 200) == pytest.approx(0.005 * factor, rel=0.02)
    assert statistics.decode_time_s == pytest.approx(0.005 * (20 + 300 * factor))


@pytest.mark.parametrize("routine_count", range(8, 17))
def test_suspension_counts_as_one_pass_whenever_it_happens(routine_count):
    statistics, cost = PassStatistics(None), PassCost(1e-5, 0.005, 1e-5, 1e-9)
    assert 0.0053 < record_passes(statistics, cost, [*[0.005] * routine_count, 10]) < 0.0056


def test_further_standbys_get_a_prompt_in_fewer_frames_and_are_complete_as_early(monkeypatch):
    frame_counts, prompt_count = Counter(), 2000
    model = ModelConfig(stage_count=2, activation_bytes=4096, kv_bytes_per_token=16)
    with SimulatedCluster(config=Config(model=model, compute=ComputeConfig(20, 0.5))).start(6) as cluster:
        intercept_bulk_frames(monkeypatch, StoreBlocks, lambda link, payload: frame_counts.update([link]) or payload)
        client = cluster.submit_request(range(prompt_count), SamplingParams(max_tokens=50, ignore_eos=True))
        cluster.wait_until(lambda: client.stream.texts)
        cluster.world.run_for(0.06)
        block_counts = [len(stage.node.stage.worker.table.manager.blocks) for stage in cluster.stages]
    assert min(block_counts) >= prompt_count // BLOCK_POSITIONS - 1
    *further_counts, first_count, _ = sorted(frame_counts.values())
    assert len(further_counts) == 2 * 4
    assert max(further_counts) <= first_count * 2 / 3
