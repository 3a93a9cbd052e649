"""Requests without a client on several entry nodes, which share one pipeline. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config, ModelConfig, StageConfig
from stagewire.testing.simulation.links import LinkConditions
from tests.support.simulated_load import (
    assert_no_failure,
    count_attempts,
    count_refusals,
    create_cluster,
    submit_prompt,
)

pytestmark = pytest.mark.extended

MODEL = ModelConfig(
    stage_count=2, activation_bytes=256, kv_bytes_per_token=1024, max_context_tokens=7000, max_output_tokens=3000
)
CONFIG = Config(
    model=MODEL,
    compute=ComputeConfig(delay_ms=10, prefill_delay_ms=0.1),
    stage=StageConfig(kv_budget_mib=8, kv_disk_mib=0),
)


def submit_and_disconnect(cluster, entry, prompt_tokens, output_tokens):
    client = submit_prompt(cluster, prompt_tokens, output_tokens, entry=entry)
    cluster.wait_until(lambda: client.stream.texts)
    client.disconnect()
    cluster.world.run_for(1)


def count_streams(cluster):
    return sum(len(entry.node.dispatcher.streams) for entry in cluster.entries)


def test_detached_requests_of_several_entry_nodes_refuse_no_small_prompt_and_complete():
    with create_cluster(config=CONFIG).start() as cluster:
        for entry in cluster.entries:
            submit_and_disconnect(cluster, entry, 3800, 1500)
        while count_streams(cluster):
            assert cluster.world.now < 150
            submit_prompt(cluster, 5, 5)
            cluster.world.run_for(1)
            assert not count_refusals(cluster)
        assert_no_failure(cluster)


def test_entry_nodes_that_see_one_idle_stage_do_not_restart_their_requests_repeatedly():
    with create_cluster(config=replace(CONFIG, model=replace(MODEL, stage_count=3))).start() as cluster:
        entry_hosts, stage_hosts = ([item.host for item in items] for items in (cluster.entries, cluster.stages))
        cluster.network.add_conditions(LinkConditions(delay_s=0.05), entry_hosts, stage_hosts)  # Statuses are outdated.
        clients = [submit_prompt(cluster, 10, 1000, entry=entry) for entry in cluster.entries[:2] * 2]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        for client in clients:
            client.disconnect()
        cluster.world.run_for(20)
        assert count_streams(cluster) == len(clients)
        assert count_attempts(cluster)["preempted"] <= 2
