"""First tokens on links that carry fewer positions than clients send. All durations are virtual."""

import itertools
import statistics

import pytest
from msgspec.structs import replace

from stagewire.config import ModelConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.stage_messages import Batch
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.traces import sample_trace
from tests.support.pipelines import intercept_bulk_frames, list_first_token_waits, start_streams

ACTIVATION_BYTES = 256
CONFIG = replace(
    SMALL_CONFIG, model=ModelConfig(stage_count=2, activation_bytes=ACTIVATION_BYTES, kv_bytes_per_token=4)
)


@pytest.fixture
def cluster(monkeypatch):
    """Activations are small, so the rate of an unmeasured link is scaled down to match."""
    scale = ACTIVATION_BYTES / ModelConfig().activation_bytes
    monkeypatch.setattr("stagewire.pipeline.cost.ASSUMED_LINK_BYTES_PER_S", 16e6 * scale)
    with SimulatedCluster(config=CONFIG) as cluster:
        yield cluster


def limit_pipeline(cluster, pipeline, positions_per_s):
    first, last = (cluster.find_holder(pipeline, stage_index).host for stage_index in range(2))
    return cluster.network.add_conditions(LinkConditions(bytes_per_s=positions_per_s * ACTIVATION_BYTES), first, last)


def start_cluster(cluster, rates, entry_count=3):
    cluster.start(pipeline_count=len(rates), entry_count=entry_count)
    return [limit_pipeline(cluster, pipeline, positions_per_s) for pipeline, positions_per_s in enumerate(rates)]


def submit_prompts(cluster, token_counts):
    sampling = SamplingParams(max_tokens=1, ignore_eos=True)
    return [
        cluster.submit_request([len(cluster.clients)] * token_count, sampling, entry=entry)
        for token_count, entry in zip(token_counts, itertools.cycle(cluster.entries))
    ]


@pytest.mark.extended
def test_burst_on_every_entry_node_keeps_first_tokens_within_the_promise_and_links_busy(cluster):
    rates, token_counts = [350, 300, 250, 250, 60], [row.prompt_tokens for row in sample_trace(0)[:75]]
    start_cluster(cluster, rates, entry_count=5)
    started_at, clients = cluster.world.now, submit_prompts(cluster, token_counts)
    cluster.verify_completion(timeout_s=200)
    assert max(list_first_token_waits(clients)) < MAX_STALL_S
    assert {code for client in clients for code in client.error_codes} == {"overloaded"}
    assert cluster.world.now - started_at < 1.35 * sum(token_counts) / sum(rates)


@pytest.mark.extended
def test_burst_on_fast_links_is_not_refused(cluster):
    start_cluster(cluster, [3000, 3000])
    clients = submit_prompts(cluster, [row.prompt_tokens for row in sample_trace(0)[:30]])
    cluster.verify_completion()
    assert not any(client.error_codes for client in clients)


def test_prompt_that_is_late_at_the_confirmed_rate_of_the_cheapest_pipeline_takes_another(cluster):
    """It would overtake the long prompt on the faster pipeline, but sharing that link equally would take 12 s."""
    start_cluster(cluster, [300, 220])
    submit_prompts(cluster, [600, 600])  # Measures both links.
    cluster.verify_completion()
    submit_prompts(cluster, [9000])
    cluster.world.run_for(8)
    (client,) = submit_prompts(cluster, [1800])
    cluster.wait_until(lambda: client.is_finished or client.error_codes)
    assert client.error_codes == []
    assert [event["pipeline"] for event in cluster.world.get_events("attempt_started")[2:]] == [0, 1]
    assert max(list_first_token_waits([client])) < 10


def test_prompt_that_would_miss_the_promise_is_admitted_only_after_the_backlog(cluster):
    start_cluster(cluster, [300])
    submit_prompts(cluster, [3000])
    cluster.world.run_for(4)
    clients = submit_prompts(cluster, [7500])
    cluster.verify_completion()
    assert max(list_first_token_waits(clients)) < MAX_STALL_S


@pytest.mark.parametrize("token_count", [3000, 4000])
def test_prompt_behind_a_long_backlog_is_refused_at_once_and_never_starts(cluster, token_count):
    start_cluster(cluster, [300])
    (accepted,) = submit_prompts(cluster, [token_count])
    cluster.world.run_for(1)
    (refused,) = submit_prompts(cluster, [token_count])
    cluster.world.run_for(0.5)
    assert set(refused.error_codes) == {"overloaded"}
    refused.disconnect()
    cluster.wait_until(lambda: accepted.is_finished)
    assert len(cluster.world.get_events("attempt_started")) == 1


@pytest.mark.extended
@pytest.mark.parametrize(("token_counts", "max_wait_s"), [([40] * 6, 5), ([600], 10), ([700], 11)])
def test_short_prompts_overtake_a_very_long_one(cluster, token_counts, max_wait_s):
    start_cluster(cluster, [300])
    long_clients = submit_prompts(cluster, [15_000])
    cluster.world.run_for(10)
    clients = submit_prompts(cluster, token_counts)
    cluster.verify_completion(timeout_s=100)
    assert not any(client.error_codes for client in clients)
    assert max(list_first_token_waits(clients)) < max_wait_s
    assert list_first_token_waits(long_clients) == [pytest.approx(15_000 / 300, rel=0.15)]


@pytest.mark.extended
def test_prompt_leaves_a_pipeline_whose_prefill_is_blocked_while_decode_continues(cluster, monkeypatch):
    start_cluster(cluster, [300, 300])
    start_streams(cluster, 40, max_tokens=512)
    (client,) = submit_prompts(cluster, [2000])
    cluster.world.run_for(1)
    stage = cluster.find_holder(cluster.world.get_events("attempt_started")[-1]["pipeline"], 1)
    intercept_bulk_frames(
        monkeypatch, Batch, lambda link, data: None if link.address.node_id == stage.node_id else data
    )
    cluster.wait_until(lambda: client.stream.texts, MAX_STALL_S)


def test_prompt_leaves_a_pipeline_that_turns_slow(cluster):
    start_cluster(cluster, [300, 300])
    clients = submit_prompts(cluster, [4000])
    cluster.world.run_for(5)
    limit_pipeline(cluster, cluster.world.get_events("attempt_started")[-1]["pipeline"], 30)
    cluster.verify_completion()
    assert max(list_first_token_waits(clients)) < 20


@pytest.mark.extended
def test_pipeline_that_was_slow_receives_prompts_again(cluster):
    _, slow_link = start_cluster(cluster, [300, 10])
    submit_prompts(cluster, [300] * 6)
    cluster.verify_completion()
    cluster.network.remove_rule(slow_link)
    for _ in range(10):
        clients = submit_prompts(cluster, [1000] * 3)
        cluster.verify_completion()
    assert statistics.median(list_first_token_waits(clients)) < 1


def test_prompt_is_refused_if_the_only_pipeline_with_room_does_not_answer(cluster):
    cluster.start(pipeline_count=1, entry_count=3)
    limit_pipeline(cluster, 0, 300)
    submit_prompts(cluster, [7000])
    cluster.world.run_for(0.5)
    head, _ = (cluster.start_stage(stage_index, 1) for stage_index in range(2))
    cluster.wait_until(lambda: cluster.is_ready(2))
    head.process.pause()
    (client,) = submit_prompts(cluster, [4000])
    cluster.verify_completion()
    assert set(client.error_codes) == {"overloaded"}
    assert max(list_first_token_waits([client])) < MAX_STALL_S
