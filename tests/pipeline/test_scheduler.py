"""Device time and its division between decode and prefill, on a simulated cluster. All durations are virtual."""

import itertools
import statistics
from collections import defaultdict
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, EntryConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.execution.device import InlineDevice
from stagewire.pipeline.execution.forward_pass import ForwardPass
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.pipelines import find_longest_gap, start_streams


def run_long_prompt(cluster):
    """Return its time to the first token, as a multiple of its device time."""
    started_at = cluster.world.now
    long_prompt = cluster.submit_request(range(5000, 13_000), SamplingParams(max_tokens=1, ignore_eos=True))
    cluster.wait_until(lambda: long_prompt.stream.texts)
    return (cluster.world.now - started_at) / (8000 * cluster.config.compute.prefill_delay_ms / 1000)


def test_long_prompt_advances_and_less_than_doubles_the_gaps_of_other_streams(cluster):
    clients = start_streams(cluster.start(pipeline_count=1), 15)
    median_gap_s = statistics.median(clients[0].stream.get_token_gaps()[-10:])
    assert 1 < run_long_prompt(cluster) < 5
    cluster.verify_completion()
    assert find_longest_gap(clients) < 2 * median_gap_s


def test_long_prompt_takes_under_three_times_its_device_time(cluster):
    start_streams(cluster.start(pipeline_count=1), 15)
    assert run_long_prompt(cluster) < 2.5


def test_standing_queue_of_prompts_gets_only_a_third_of_a_stage(cluster):
    stream = start_streams(cluster.start(pipeline_count=1), 15)[0].stream
    for first_token_id in range(6):
        cluster.submit_request(range(first_token_id, first_token_id + 4000), SamplingParams(max_tokens=1))
    cluster.world.run_for(2)
    assert statistics.mean(stream.get_token_gaps()[-8:]) == pytest.approx(1.5 * 15 * 0.005, rel=0.05)


def test_each_pass_occupies_its_stage_for_the_configured_delays(cluster, monkeypatch):
    compute, passes, start_pass = cluster.config.compute, defaultdict(list), InlineDevice.start_pass

    def record_pass(device, forward_pass):
        delay_ms = forward_pass.token_count * compute.delay_ms + forward_pass.position_count * compute.prefill_delay_ms
        has_ended = start_pass(device, forward_pass)
        passes[device].append((forward_pass.started_at, delay_ms / 1000))
        return has_ended

    monkeypatch.setattr(InlineDevice, "start_pass", record_pass)
    start_streams(cluster.start(pipeline_count=1), 8, prompt_count=500)
    margins_s = [
        next_start - started_at - duration_s
        for records in passes.values()
        for (started_at, duration_s), (next_start, _) in itertools.pairwise(records)
    ]
    assert min(margins_s) == pytest.approx(0, abs=1e-8)


def test_configured_token_interval_sets_the_share_of_prompts():
    config = replace(SMALL_CONFIG, entry=EntryConfig(token_interval_target_s=0.3))
    with SimulatedCluster(config=config).start() as cluster:
        start_streams(cluster, 15)
        started_at = cluster.world.now
        long_prompt = cluster.submit_request(range(5000, 13_000), SamplingParams(max_tokens=1, ignore_eos=True))
        cluster.wait_until(lambda: long_prompt.stream.texts)
        assert cluster.world.now - started_at < 2 * 8000 * config.compute.prefill_delay_ms / 1000


@pytest.mark.extended
def test_short_replay_overtakes_decode_and_prefill(cluster):
    clients = start_streams(cluster.start(pipeline_count=2), 30)
    for first_token_id in (5000, 6000):
        cluster.submit_request(range(first_token_id, first_token_id + 8000), SamplingParams(max_tokens=1))
    cluster.world.run_for(0.3)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(0.01)
    events = cluster.world.get_events("attempt_started")
    moved_ids = {event["request_id"] for event in events if event["reason"] != "new"}
    moved_at = cluster.world.now
    moved = [(client.stream, len(client.stream.texts)) for client in clients if client.stream.request_id in moved_ids]
    assert len(moved) > 10
    cluster.wait_until(lambda: all(len(stream.texts) > token_count for stream, token_count in moved))
    assert cluster.world.now - moved_at < 0.055
    # Each was up to one token time of 15 streams into its wait, and then needs at most 55 ms.
    assert max(stream.get_token_gaps()[token_count - 1] for stream, token_count in moved) < 1.3 * 15 * 0.005 + 0.055
    cluster.verify_completion()


def test_short_replay_does_not_wait_for_a_full_prefill_window():
    model = replace(SMALL_CONFIG.model, stage_count=2, activation_bytes=2**20)  # The window holds 24 positions.
    config = replace(SMALL_CONFIG, model=model, compute=ComputeConfig(prefill_delay_ms=1))
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        clients = start_streams(cluster, 2, prompt_count=5, max_tokens=40)
        for number in range(2):
            cluster.submit_request([number] * 400, SamplingParams(max_tokens=1))
        cluster.world.run_for(0.05)
        cluster.find_holder(0, 1).process.kill()
        cluster.wait_until(lambda: all(client.is_finished for client in clients))
        assert find_longest_gap(clients) < 0.15


@pytest.mark.parametrize(("queued_at", "expected_start"), [(0.001, 0.005), (0.006, 0.006)])
def test_pass_starts_at_the_previous_ones_end_only_if_it_was_queued_by_then(queued_at, expected_start):
    timer = SimpleNamespace(start=lambda deadline: None)
    clock = SimpleNamespace(now=lambda: now, create_precise_timer=lambda callback: timer)
    device, passes = InlineDevice(clock, ComputeConfig(delay_ms=5), None), []
    for now, arrival in ((0.0, 0.0), (0.007, queued_at)):  # noqa: B007
        passes.append(ForwardPass(None, [], 1, 0, 0, queued_at=arrival))
        assert not device.start_pass(passes[-1])
    assert (passes[1].started_at, passes[1].ended_at) == pytest.approx((expected_start, expected_start + 0.005))


def test_passes_that_waited_for_a_lease_take_their_whole_delay(cluster, monkeypatch):
    start_streams(cluster.start(), 8)
    stage = cluster.find_holder(0, 1)
    worker = stage.node.stage.worker
    with monkeypatch.context() as patch:
        patch.setattr(stage.node.stage.fence, "check_lease", lambda: None)
        cluster.world.run_for(0.3)
    processed_count = worker.processed_count
    stage.process.run(worker.run_passes)
    cluster.world.run_for(1.5 * cluster.config.compute.delay_ms / 1000)
    assert worker.processed_count - processed_count <= 2  # One output was ready before the lease lapsed.
