"""Clusters with more pipelines than an entry node subscribes to. Durations are virtual."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, EntryConfig
from stagewire.entry.scheduler.settings import CHECK_INTERVAL_S, SAMPLE_SIZE
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import PipelineStatus
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.simulated_load import count_refusals

PIPELINE_COUNT = 3 * SAMPLE_SIZE
CONFIG = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=1), compute=ComputeConfig(delay_ms=40))


def start_cluster(config=CONFIG, entry_count=3):
    cluster = SimulatedCluster(config=config).start(PIPELINE_COUNT, entry_count)
    cluster.world.run_for(1)
    return cluster


def start_streams(cluster, count, entries, max_tokens=400):
    sampling, rotation = SamplingParams(max_tokens, ignore_eos=True), itertools.cycle(entries)
    clients = [
        cluster.submit_request([index], sampling, entry=next(rotation), principal=str(index)) for index in range(count)
    ]
    cluster.wait_until(lambda: all(client.stream.token_times or client.error_codes for client in clients), 10)
    return clients


def get_pool(entry):
    return entry.node.dispatcher.get_pool(entry.node.dispatcher.fingerprints[0])


def count_streams(cluster):
    return sorted(len(stage.node.stage.head.table.attempts) for stage in cluster.stages)


def test_node_uses_its_home_range_and_hears_the_other_pipelines_at_a_bounded_rate(monkeypatch):
    def count_status(sender, message, payload):
        if isinstance(message, PipelineStatus):
            counts[bool(dispatcher.views[sender].attempt_ids)] += 1
        receive(sender, message, payload)

    with start_cluster(entry_count=6) as cluster:
        homes = Counter(view.head for entry in cluster.entries for view in get_pool(entry).get_home_views())
        assert list(homes.values()) == [2] * PIPELINE_COUNT
        start_streams(cluster, 2 * PIPELINE_COUNT, cluster.entries)
        dispatcher, counts = cluster.entries[0].node.dispatcher, Counter()
        assert all(len(get_pool(entry).node.index.used) <= SAMPLE_SIZE for entry in cluster.entries)
        receive = dispatcher.receive
        monkeypatch.setattr(dispatcher, "receive", count_status)
        cluster.world.run_for(1)
        assert 0 < counts[False] <= SAMPLE_SIZE / CHECK_INTERVAL_S
        assert all(view.is_responsive for view in dispatcher.views.values())
        summaries = dispatcher.describe_pipelines()
        assert sum(summary.sequence_count for summary in summaries if summary.ready) == 2 * PIPELINE_COUNT


def test_stream_leaves_the_home_range_rather_than_slow_another():
    with start_cluster(entry_count=6) as cluster:
        start_streams(cluster, PIPELINE_COUNT // 2, cluster.entries[:1])
        assert count_streams(cluster)[-1] == 1


def test_burst_at_one_node_fills_every_pipeline_before_a_prompt_is_refused():
    with start_cluster(replace(CONFIG, entry=EntryConfig(max_streams_per_pipeline=4)), entry_count=6) as cluster:
        start_streams(cluster, 4 * PIPELINE_COUNT, cluster.entries[:1])
        assert not count_refusals(cluster)
        assert 2 <= count_streams(cluster)[0] <= count_streams(cluster)[-1] <= 6
        cluster.world.run_for(1)
        (client,) = start_streams(cluster, 1, cluster.entries[1:2])
        assert client.error_codes == ["overloaded"]


def test_prompt_finds_the_only_pipeline_with_free_blocks():
    with start_cluster(entry_count=6) as cluster:
        entry = cluster.entries[0]
        free = next(view for view in get_pool(entry).views if view not in get_pool(entry).get_home_views())
        for stage in cluster.stages:
            if stage.node_id != free.head.node_id:
                stage.node.stage.head.table.count_free_blocks = lambda: 0
        cluster.world.run_for(1)
        start_streams(cluster, 4, [entry])
        assert (count_refusals(cluster), len(free.attempt_ids)) == ({}, 4)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_streams_continue_on_the_only_surviving_pipeline_without_a_subscription_to_it(fault):
    with start_cluster() as cluster:
        entry = cluster.entries[0]
        clients = start_streams(cluster, 2, [entry], max_tokens=40)
        survivor = next(view for view in get_pool(entry).views if view not in get_pool(entry).get_home_views())
        assert not survivor.is_subscribed
        for stage in cluster.stages:
            if stage.node_id != survivor.head.node_id:
                getattr(stage.process, fault)()
        cluster.verify_completion()
        gaps = [b - a for client in clients for a, b in itertools.pairwise(client.stream.token_times)]
        assert max(gaps) < {"kill": 0.3, "pause": 2.0}[fault]


def test_standbys_report_their_progress_before_a_silent_pipeline_is_hedged():
    with start_cluster() as cluster:
        entry = cluster.entries[0]
        (client,), dispatcher = start_streams(cluster, 1, [entry], max_tokens=60), entry.node.dispatcher
        cluster.world.run_for(1)
        (attempt,), paused_at = dispatcher.attempts.values(), entry.process.clock.now()
        next(stage for stage in cluster.stages if stage.node_id == attempt.view.head.node_id).process.pause()
        cluster.wait_until(lambda: attempt.view.is_unresponsive, 0.2)
        assert attempt.standbys
        assert all(paused_at < view.received_at for view in attempt.standbys)
        cluster.verify_completion()
        assert max(b - a for a, b in itertools.pairwise(client.stream.token_times)) < 0.2
