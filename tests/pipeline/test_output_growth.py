"""A request reserves its output as it grows, so its limit may be the rest of the context. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import OUTPUT_RESERVE_TOKENS, count_reserved_blocks
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.pipelines import count_processed_positions, find_longest_gap, start_streams

CONTEXT_TOKENS = 4096
# Each stage stores one context: 262 blocks.
CONFIG = replace(
    SMALL_CONFIG,
    model=replace(SMALL_CONFIG.model, stage_count=2, max_context_tokens=CONTEXT_TOKENS),
    compute=ComputeConfig(delay_ms=2, prefill_delay_ms=0.5),
    stage=StageConfig(kv_budget_mib=0.16),
)


@pytest.mark.parametrize(
    ("output_count", "max_tokens", "expected_count"),
    [(0, 16, 32), (0, 10**6, 16 + OUTPUT_RESERVE_TOKENS), (160, 10**6, 176 + OUTPUT_RESERVE_TOKENS), (160, 176, 192)],
)
def test_reservation_follows_the_output_up_to_its_limit(output_count, max_tokens, expected_count):
    assert count_reserved_blocks(16, output_count, max_tokens) * 16 == expected_count


def test_requests_whose_limits_each_fill_the_budget_run_together():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        sampling = SamplingParams(max_tokens=CONTEXT_TOKENS - 40, ignore_eos=True)
        clients = [cluster.submit_request(sampling=sampling) for _ in range(3)]
        cluster.world.run_for(0.5)
        assert all(client.stream.texts and not client.error_codes for client in clients)


@pytest.mark.extended
@pytest.mark.parametrize(("pipeline_count", "stream_count"), [(1, 2), (1, 3), (2, 5)])
def test_streams_that_outgrow_the_budget_finish_in_time_within_it(pipeline_count, stream_count):
    with SimulatedCluster(config=CONFIG).start(pipeline_count) as cluster:
        clients = start_streams(cluster, stream_count, 40, CONTEXT_TOKENS - 40)
        while not all(client.is_finished for client in clients) and cluster.world.now < 200:
            cluster.world.run_for(0.05)
            assert not any(stage.node.get_statistics()["kv_blocks_above_budget"] for stage in cluster.stages)
        cluster.verify_completion(1)
        reasons = [event["reason"] for event in cluster.world.get_events("attempt_started")]
        assert 0 < reasons.count("preempted") < stream_count * CONTEXT_TOKENS / OUTPUT_RESERVE_TOKENS
        replayed_count = count_processed_positions(cluster) - stream_count * CONTEXT_TOKENS
        decode_ms = stream_count * CONTEXT_TOKENS * CONFIG.compute.delay_ms
        assert replayed_count * CONFIG.compute.prefill_delay_ms < decode_ms / 2
        assert find_longest_gap(clients) < MAX_STALL_S
