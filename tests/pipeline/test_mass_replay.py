"""Recovery when most KV blocks are lost, so that nearly all streams replay at once. All durations are virtual."""

import random
from array import array
from typing import NamedTuple

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.entry.scheduler.stream import get_cache_namespace
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_manager import compute_root_key
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.traces import sample_trace
from stagewire.testing.workloads import STREAMS_PER_PIPELINE
from tests.support.pipelines import start_streams
from tests.support.simulated_load import (
    assert_no_failure,
    count_attempts,
    create_cluster,
    start_closed_loop,
    submit_prompt,
)

# A position stands for this many of the default model, which divides the number of simulated frames.
SCALE = 4
CONFIG = Config(
    model=ModelConfig(stage_count=4, activation_bytes=65536 * SCALE, kv_bytes_per_token=256 * SCALE),
    compute=ComputeConfig(5 * SCALE, 0.12 * SCALE),
)
CONSTANT_TOKEN_ID = 7  # The output of `ConstantStage`.
PIPELINE_COUNT, SIDE_PIPELINE_COUNT = 24, 8
FAST_LINK_RATE, SLOW_LINK_RATE = 1200 / SCALE, 400 / SCALE
DECODE_RATE = 1000 / CONFIG.compute.delay_ms  # Resumed streams take this much of each link.


class Partition(NamedTuple):
    started_at: float
    token_counts: dict  # Of the clients that can reach an entry node that stores their request.
    link_rates: dict  # By host.


def start_partition(cluster, seed, min_output_tokens, warmup_s):
    """The larger side is powered off, which the smaller side cannot tell from a cut, and which costs no CPU time."""
    generator, rows = random.Random(seed), iter(sample_trace(seed))
    cluster.start(PIPELINE_COUNT, entry_count=9, placement="free")
    link_rates = {
        stage.host: generator.uniform(SLOW_LINK_RATE, FAST_LINK_RATE) if generator.random() < 1 / 4 else FAST_LINK_RATE
        for stage in cluster.stages
    }
    for host, link_rate in link_rates.items():
        cluster.limit_link_rate(link_rate, host)
    entries = generator.sample(cluster.entries, 3)
    side = entries + generator.sample(cluster.stages, SIDE_PIPELINE_COUNT * CONFIG.model.stage_count)

    def submit_request():
        row = next(rows)
        prompt_tokens, output_tokens = 1 + row.prompt_tokens // SCALE, min_output_tokens + row.output_tokens // SCALE
        return submit_prompt(cluster, prompt_tokens, output_tokens, entry=generator.choice(entries))

    start_closed_loop(cluster, submit_request, STREAMS_PER_PIPELINE * SIDE_PIPELINE_COUNT, 2)
    cluster.world.run_for(warmup_s)
    clients = [client for client in cluster.clients if client.is_accepted and client.entry in entries]
    for machine in cluster.live_machines:
        if machine not in side:
            machine.process.kill(silent=True)
    cluster.world.run_for(0.5)
    token_counts = {client: len(client.stream.texts) for client in clients if not client.is_finished}
    return Partition(cluster.world.now - 0.5, token_counts, link_rates)


def list_stalled_clients(partition):
    """A client that had its last token at the partition waits only for the outcome."""
    counts = partition.token_counts.items()
    return [client for client, count in counts if len(client.stream.texts) == count and not client.is_finished]


def count_lost_positions(cluster, client):
    """Return the positions after the longest prefix that live nodes store for every stage."""
    record, block_counts = client.record, []
    for stage_index in range(CONFIG.model.stage_count):
        root_key = compute_root_key(record.fingerprint, stage_index, get_cache_namespace(record))
        token_ids = array("I", [*record.prompt_ids, *[CONSTANT_TOKEN_ID] * len(client.stream.texts)])
        keys = BlockChain(record.request_id, root_key, token_ids).compute_keys(len(token_ids))
        block_counts.append(max(len(stage.node.stage._table.manager.find_prefix(keys)) for stage in cluster.stages))
    return len(token_ids) - min(block_counts) * BLOCK_POSITIONS


def measure_recovery(cluster, partition):
    """Return the seconds from the partition to the last stalled stream's token, and those that the links allow.

    The first limit divides the work freely. The second adds the longest input, which only one pipeline can run.
    """
    pool = cluster.entries[0].node.dispatcher.get_pool(cluster.reference.backend.fingerprint)
    cluster.world.run_for(1)
    cluster.wait_until(lambda: len(pool.list_usable()) == SIDE_PIPELINE_COUNT)
    link_rates = {stage.process.environment.node_id: partition.link_rates[stage.host] for stage in cluster.stages}
    views = pool.list_usable()
    total_rate = sum(min(link_rates[node_id] for node_id in view.location[:-1]) - DECODE_RATE for view in views)
    position_counts = [count_lost_positions(cluster, client) for client in list_stalled_clients(partition)]
    bound_s = cluster.world.now - partition.started_at + sum(position_counts) / total_rate
    cluster.wait_until(lambda: not list_stalled_clients(partition))
    limit_s = bound_s + max(position_counts) / (FAST_LINK_RATE - DECODE_RATE)
    return cluster.world.now - partition.started_at, bound_s, limit_s


@pytest.mark.extended
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("seed", "min_output_tokens", "warmup_s"),
    [
        pytest.param(seed, *arguments, id=f"{name}-{seed}")
        for name, arguments in {"replays": (128, 11), "with_prompts": (1, 7)}.items()
        for seed in (1, 2, 3, 4)
    ],
)
def test_smaller_side_of_a_partition_resumes_as_fast_as_its_links_allow(seed, min_output_tokens, warmup_s):
    with create_cluster(seed, CONFIG) as cluster:
        partition = start_partition(cluster, seed, min_output_tokens, warmup_s)
        stall_s, bound_s, limit_s = measure_recovery(cluster, partition)
        print(f"longest stall {stall_s:.1f} s, bound {bound_s:.1f} s, limit {limit_s:.1f} s, {count_attempts(cluster)}")
        assert_no_failure(cluster)
        assert stall_s < min(limit_s, MAX_STALL_S)


def test_replay_does_not_wait_for_the_blocks_of_dead_stages():
    with SimulatedCluster().start() as cluster:
        (client,) = start_streams(cluster, 1, prompt_count=20_000)
        for stage in cluster.stages:
            stage.process.kill(silent=True)
        cluster.world.run_for(20)
        token_count = len(client.stream.texts)
        for stage_index in range(cluster.config.model.stage_count):
            cluster.start_stage(stage_index, 0)
        cluster.wait_until(lambda: cluster.is_ready(1))
        cluster.world.run_for(0.2)
        (attempt,) = client.entry.node.dispatcher.attempts.values()
        assert not attempt.is_fetching
        cluster.wait_until(lambda: len(client.stream.texts) > token_count)
