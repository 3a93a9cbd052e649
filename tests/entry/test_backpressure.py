"""An entry node whose event loop is slow gets its statuses and tokens in batches. Durations are virtual."""

import itertools
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.scheduler.backpressure import Backpressure, IterationProbe
from stagewire.entry.scheduler.settings import CHECK_INTERVAL_S, CREDIT_TOKENS, MAX_BATCH_INTERVAL_S
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import PipelineStatus, Tokens
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.simulated_load import count_attempts

CONFIG = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=1), compute=ComputeConfig(delay_ms=20))


def run_ticks(backpressure, lags_s):
    for lag_s in lags_s:
        backpressure.record_tick(CHECK_INTERVAL_S + lag_s, lag_s, lag_s)
    return backpressure.interval_s


@pytest.mark.parametrize("lags_s", [[60], [0.3] * 3, [0.04] * 100, [0.5, 0, 0, 0, 0] * 20])
def test_pause_or_short_burst_starts_no_batching(lags_s):
    backpressure = Backpressure()
    assert [run_ticks(backpressure, [lag_s]) for lag_s in lags_s] == [0] * len(lags_s)
    assert backpressure.credit_count == CREDIT_TOKENS


def test_interval_follows_the_lag_and_ends_within_2_s():
    backpressure = Backpressure()
    assert 1.2 < run_ticks(backpressure, [0.2] * 100) < 2.4
    assert run_ticks(backpressure, [2] * 5) == MAX_BATCH_INTERVAL_S
    assert 1 < backpressure.credit_count < 8
    assert run_ticks(backpressure, [0] * 20) == 0


def test_node_that_only_pauses_keeps_its_token_rate():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        entry = cluster.entries[0]
        client = cluster.submit_request(sampling=SamplingParams(300, ignore_eos=True), entry=entry)
        cluster.wait_until(lambda: client.stream.token_times)
        cluster.pause_repeatedly(entry, itertools.cycle([0.9, 0.11]))
        cluster.verify_completion(8)


def test_probe_times_the_iterations_of_a_busy_loop():
    callbacks, clock = [], SimpleNamespace(time=0.0)
    clock.now, clock.call_soon = lambda: clock.time, callbacks.append
    probe, times_s = IterationProbe(clock), []
    for _ in range(8):
        times_s.append(probe.measure_iteration_time())
        clock.time += 0.5
        callbacks.pop()()
    assert times_s == [0] + [0.5] * 7


def test_starved_node_gets_few_messages_keeps_its_requests_and_recovers(monkeypatch):
    def count_message(sender, message, payload):
        counts[type(message)] += 1
        receive(sender, message, payload)

    with SimulatedCluster(config=CONFIG).start(2) as cluster:
        starved, other, _ = cluster.entries
        sampling, world = SamplingParams(1200, ignore_eos=True), cluster.world
        clients = [cluster.submit_request(sampling=sampling, entry=entry) for entry in (starved, starved, other)]
        world.run_for(1)
        backpressure = starved.node.dispatcher._node.backpressure  # Simulated iterations take no time.
        record_tick = backpressure.record_tick
        monkeypatch.setattr(backpressure, "record_tick", lambda elapsed_s, *_: record_tick(elapsed_s, 0.6, 0.6))
        world.run_for(10)
        receive, counts, started_at = starved.node.dispatcher.receive, Counter(), world.now
        monkeypatch.setattr(starved.node.dispatcher, "receive", count_message)
        world.run_for(12)
        token_counts = [sum(time > started_at for time in client.stream.token_times) for client in clients]
        assert 0 < counts[PipelineStatus] <= 16  # Instead of 240.
        assert 0 < counts[Tokens] <= 16
        assert 0 < min(token_counts[:2]) <= max(token_counts[:2]) < 40 < 250 < token_counts[2]
        monkeypatch.undo()
        world.run_for(4)
        recovered_at = world.now
        cluster.verify_completion()
        times = [[time for time in client.stream.token_times if time > recovered_at] for client in clients[:2]]
        assert max(later - earlier for each in times for earlier, later in itertools.pairwise(each)) < 0.1
        assert count_attempts(cluster) == {"new": 3}
        assert not world.get_events("request_taken_over")
