"""Device time and its division between decode and prefill, on a simulated cluster. All durations are virtual."""

import itertools
import statistics
from collections import defaultdict

import pytest

from stagewire.model.interface import SamplingParams
from stagewire.pipeline.execution.worker import Worker
from tests.support.pipelines import find_longest_gap, start_streams


def test_long_prompt_advances_and_less_than_doubles_the_gaps_of_other_streams(cluster):
    clients = start_streams(cluster.start(pipeline_count=1), 15)
    median_gap_s = statistics.median(clients[0].stream.get_token_gaps()[-10:])
    started_at = cluster.world.now
    long_prompt = cluster.submit_request(range(5000, 13_000), SamplingParams(max_tokens=1, ignore_eos=True))
    cluster.wait_until(lambda: long_prompt.stream.texts)
    device_time_s = 8000 * cluster.config.compute.prefill_delay_ms / 1000
    assert device_time_s < cluster.world.now - started_at < 5 * device_time_s
    cluster.verify_completion()
    assert find_longest_gap(clients) < 2 * median_gap_s


def test_each_pass_occupies_its_stage_for_the_configured_delays(cluster, monkeypatch):
    compute, passes, collect_outputs = cluster.config.compute, defaultdict(list), Worker._collect_outputs

    def record_pass(worker, batch):
        delay_ms = compute.delay_ms if batch[0].is_decode else compute.prefill_delay_ms
        position_count = sum(len(item.activation.token_ids) for item in batch)
        passes[worker].append((worker._clock.now(), position_count * delay_ms / 1000))
        collect_outputs(worker, batch)

    monkeypatch.setattr(Worker, "_collect_outputs", record_pass)
    start_streams(cluster.start(pipeline_count=1), 8, prompt_count=500)
    margins_s = [
        ended_at - previous_end - duration_s
        for records in passes.values()
        for (previous_end, _), (ended_at, duration_s) in itertools.pairwise(records)
    ]
    assert min(margins_s) == pytest.approx(0, abs=1e-8)


def test_overdue_prompt_gets_a_larger_share(cluster, monkeypatch):
    monkeypatch.setattr("stagewire.pipeline.execution.scheduler.OVERDUE_AGE_S", 0.1)
    start_streams(cluster.start(pipeline_count=1), 15)
    started_at = cluster.world.now
    long_prompt = cluster.submit_request(range(5000, 13_000), SamplingParams(max_tokens=1, ignore_eos=True))
    cluster.wait_until(lambda: long_prompt.stream.texts)
    assert cluster.world.now - started_at < 3 * 8000 * cluster.config.compute.prefill_delay_ms / 1000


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
    cluster.verify_completion()
