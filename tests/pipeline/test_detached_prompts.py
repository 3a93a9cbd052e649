"""A long prompt without a client, which does not fit beside the streams. Durations are virtual."""

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig, StageConfig
from stagewire.pipeline.messages import MAX_TOKEN_WAIT_S
from stagewire.pipeline.priority import Priority
from tests.support.pipelines import find_longest_gap, list_first_token_waits
from tests.support.simulated_load import assert_no_failure, count_refusals, create_cluster, submit_prompt

pytestmark = pytest.mark.extended


def create_config(stage_count, prefill_delay_ms):
    model = ModelConfig(
        stage_count=stage_count,
        activation_bytes=256,
        kv_bytes_per_token=1024,
        max_context_tokens=11000,
        max_output_tokens=1000,
    )
    compute = ComputeConfig(delay_ms=15, prefill_delay_ms=prefill_delay_ms)
    return Config(model=model, compute=compute, stage=StageConfig(kv_budget_mib=12, kv_disk_mib=0))


def submit_and_disconnect(cluster, prompt_tokens, output_tokens):
    client = submit_prompt(cluster, prompt_tokens, output_tokens, entry=cluster.entries[0])
    cluster.world.run_for(1)
    assert client.is_accepted
    client.disconnect()
    cluster.world.run_for(0.5)
    return client


def is_running(cluster, client):
    return any(item.record.request_id == client.request_id for item in cluster.entries[0].node.dispatcher.streams)


@pytest.mark.parametrize("priority", [Priority.INTERACTIVE, Priority.DEFAULT])
def test_detached_prompt_pauses_streams_briefly_and_completes_under_steady_load(priority):
    with create_cluster(config=create_config(4, 6)).start() as cluster:
        detached = submit_and_disconnect(cluster, 10000, 1000)
        clients = [submit_prompt(cluster, 200, 1000, priority=priority) for _ in range(3)]
        while is_running(cluster, detached):
            assert cluster.world.now < 400
            cluster.world.run_for(1)
            if sum(not client.is_finished for client in clients) < 3:  # A refused client retries.
                clients.append(submit_prompt(cluster, 200, 1000, priority=priority))
        cluster.wait_until(lambda: all(client.is_finished for client in clients[:3]), 120)
        assert find_longest_gap(clients[:3]) < MAX_TOKEN_WAIT_S
        detached.connect()
        cluster.wait_until(lambda: detached.is_finished)
        assert detached.stream.outcome == "completed"
        assert_no_failure(cluster)


def test_detached_prompt_that_waits_for_kv_blocks_delays_and_refuses_no_prompt():
    with create_cluster(config=create_config(8, 2)).start() as cluster:
        submit_and_disconnect(cluster, 10, 1000)
        detached = submit_and_disconnect(cluster, 10500, 20)
        for _ in range(2):
            submit_prompt(cluster, 10, 1000)
        probes = []
        for _ in range(45):
            cluster.world.run_for(2)
            probes.append(submit_prompt(cluster, 5, 2, priority=Priority.INTERACTIVE))
        cluster.world.run_for(1)
        assert is_running(cluster, detached) and not count_refusals(cluster)
        assert max(list_first_token_waits(probes)) < 1
        cluster.wait_until(lambda: not is_running(cluster, detached), 120)
        assert_no_failure(cluster)


@pytest.mark.parametrize(("prompt_tokens", "max_tokens"), [(5, 2), (2000, 2), (5, 600)])
def test_oldest_detached_prompt_refuses_no_prompt_that_does_not_delay_it(prompt_tokens, max_tokens):
    with create_cluster(config=create_config(4, 2)).start() as cluster:
        detached = submit_and_disconnect(cluster, 10500, 20)
        stream = submit_prompt(cluster, 3000, 1000)
        cluster.world.run_for(15)
        probes = []
        for _ in range(2):
            probes.append(submit_prompt(cluster, prompt_tokens, max_tokens, priority=Priority.INTERACTIVE))
            cluster.world.run_for(15)
        assert is_running(cluster, detached) and not count_refusals(cluster)
        cluster.wait_until(lambda: all(client.is_finished for client in [stream, *probes]), 120)
        assert find_longest_gap([stream]) < MAX_TOKEN_WAIT_S / 2
        cluster.wait_until(lambda: not is_running(cluster, detached), 120)
        assert_no_failure(cluster)
