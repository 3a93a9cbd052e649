"""Fault-free load on simulated clusters of the default model. All durations are virtual."""

import functools
import random
import statistics

import pytest

from stagewire.config import ComputeConfig, Config
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.workloads import STREAMS_PER_PIPELINE
from tests.support.simulated_load import (
    ChatTraffic,
    assert_no_failure,
    count_attempts,
    count_refusals,
    create_cluster,
    start_closed_loop,
    submit_prompt,
)

pytestmark = pytest.mark.extended

PIPELINE_COUNT = 12
# Measured between two-core machines: activations/s, and the device time of a prompt position.
FAST_LINK_RATE, SLOW_LINK_RATE = 2000, 800
POSITION_MS = 0.12


def start_unequal_cluster(cluster, seed):
    """Stages are slower by 8% on average, and half of the pipelines have one host with a slow link."""
    generator = random.Random(seed)

    @functools.cache
    def get_compute(host):
        slowdown = 1 + generator.expovariate(1 / 0.08)
        return ComputeConfig(5 * slowdown, POSITION_MS * slowdown)

    cluster.get_compute = get_compute
    cluster.limit_link_rate(FAST_LINK_RATE)
    slow_hosts = [f"stage-{8 * pipeline + generator.randrange(7)}" for pipeline in range(PIPELINE_COUNT // 2)]
    cluster.limit_link_rate(SLOW_LINK_RATE, slow_hosts)
    cluster.start(PIPELINE_COUNT, entry_count=9)


def count_streams_by_pipeline(cluster):
    pipelines = {event["request_id"]: event["pipeline"] for event in cluster.world.get_events("attempt_started")}
    open_ids = [client.request_id for client in cluster.clients if client.is_accepted and not client.is_finished]
    return [sum(pipelines.get(item) == pipeline for item in open_ids) for pipeline in range(PIPELINE_COUNT)]


@pytest.mark.timeout(1800)
def test_chat_on_12_unequal_pipelines_is_balanced_with_no_refusal_and_no_move(seed=1):
    with create_cluster(seed) as cluster:
        start_unequal_cluster(cluster, seed)
        first_event_index = len(cluster.world.events)
        start_closed_loop(cluster, ChatTraffic(cluster, seed).submit_request, STREAMS_PER_PIPELINE * PIPELINE_COUNT, 10)
        cluster.world.run_for(15)
        stream_counts = []
        for _ in range(25):
            cluster.world.run_for(1)
            stream_counts += count_streams_by_pipeline(cluster)
        low_count, *_, high_count = statistics.quantiles(stream_counts, n=20)
        figures = {
            "refusals": count_refusals(cluster),
            "moves": {reason: count for reason, count in count_attempts(cluster).items() if reason != "new"},
            "placement_events": [
                event
                for event in cluster.world.events[first_event_index:]
                if event["event"] in ("placement_planned", "name_released", "member_dead", "request_taken_over")
            ],
        }
        print(f"p5 and p95 of the streams on a pipeline: {low_count}, {high_count}; {figures}")
        assert_no_failure(cluster)
        assert figures == {"refusals": {}, "moves": {}, "placement_events": []}
        assert 0.5 * STREAMS_PER_PIPELINE <= low_count <= high_count <= 1.5 * STREAMS_PER_PIPELINE


@pytest.mark.timeout(900)
@pytest.mark.parametrize("entry_count", [3, 9])
def test_120_chat_prompts_at_once_on_8_idle_pipelines_are_not_refused(entry_count, seed=1):
    with create_cluster(seed, Config(compute=ComputeConfig(prefill_delay_ms=POSITION_MS))) as cluster:
        cluster.limit_link_rate(FAST_LINK_RATE)
        cluster.start(8, entry_count)
        cluster.world.run_for(5)
        traffic = ChatTraffic(cluster, seed)
        clients = [traffic.submit_request() for _ in range(120)]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients), MAX_STALL_S)
        assert_no_failure(cluster)
        assert count_refusals(cluster) == {}


@pytest.mark.parametrize("bottleneck", ["device", "link"])
def test_short_prompts_start_within_2_s_beside_a_37_s_prefill(bottleneck, seed=1):
    prompt_tokens, prefill_s = 30_000, 37
    compute = ComputeConfig(prefill_delay_ms=1000 * prefill_s / prompt_tokens if bottleneck == "device" else 0.05)
    with create_cluster(seed, Config(compute=compute)) as cluster:
        if bottleneck == "link":
            cluster.limit_link_rate(prompt_tokens / prefill_s)
        cluster.start()
        long_client, clients = submit_prompt(cluster, prompt_tokens, 1, user="long"), []
        while not long_client.is_finished:
            assert len(clients) < 2 * prefill_s, "the long prompt starves"
            cluster.world.run_for(1)
            clients.append(submit_prompt(cluster, 30, 8, user="short"))
        cluster.wait_until(lambda: all(client.is_finished for client in clients))
        assert_no_failure(cluster)
        assert len(clients) >= prefill_s
        longest_wait_s = max(client.stream.token_times[0] - client.stream.sent_at for client in clients)
        assert (count_refusals(cluster), max(longest_wait_s, 2)) == ({}, 2)
