"""The cost model of a stage with a mixture of experts, whose passes take longer for each expert that they read."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from stagewire.model.expert_usage import ExpertUsage
from stagewire.pipeline.cost import PassCost, PipelineCost
from stagewire.pipeline.execution.cost_model import predict_pass, record_pass
from stagewire.pipeline.execution.forward_pass import ForwardPass, LoadedModel
from stagewire.pipeline.execution.probes import measure_cost
from stagewire.transport.buffers import MAX_POOLED_BYTES

EXPERT_COUNT, ACTIVE_COUNT = 128, 8
EXPERT_S, ATTENTION_S, ROW_S = 1e-3, 4e-3, 4e-4
USAGE = ExpertUsage(ACTIVE_COUNT / EXPERT_COUNT, (EXPERT_COUNT - ACTIVE_COUNT) * EXPERT_S / 12e-3)


def simulate_pass(row_count, generator, candidate_count=EXPERT_COUNT):
    experts = {expert for _ in range(row_count) for expert in generator.sample(range(candidate_count), ACTIVE_COUNT)}
    return ATTENTION_S + len(experts) * EXPERT_S + row_count * ROW_S


def create_pass(row_count):
    return ForwardPass(None, [None], 0, row_count, 0)


def measure_stage(**attributes):
    async def run_probe(forward_pass):
        return simulate_pass(forward_pass.token_count + forward_pass.position_count, random.Random(0), ACTIVE_COUNT)

    worker = SimpleNamespace(run_probe=run_probe, free_cache=lambda sequence: None)
    return asyncio.run(measure_cost(worker, LoadedModel(SimpleNamespace(**attributes), True, False, 8192), 4096))


def create_pipeline_cost(cost):
    pipeline = PipelineCost(activation_bytes=8192)
    for _ in range(8):
        pipeline.add_stage(cost, 1e-5, 1000)
    return pipeline


@pytest.mark.parametrize("row_count", [1, 2, 8, 32, 128])
def test_probes_of_equal_positions_predict_batches_of_different_ones(row_count):
    cost, expected_s = measure_stage(expert_usage=USAGE), simulate_pass(row_count, random.Random(0))
    pipeline = create_pipeline_cost(cost)
    assert predict_pass(cost, create_pass(row_count)) == pytest.approx(expected_s, rel=0.15)
    assert pipeline.predict_occupancy(row_count) == pytest.approx(expected_s, rel=0.15)
    assert pipeline.predict_round_trip(0, row_count) == pytest.approx(8 * expected_s, rel=0.15)


def test_fit_follows_a_router_that_prefers_some_experts():
    cost, generator, row_counts = measure_stage(expert_usage=USAGE), random.Random(0), [1, 4, 16, 64]
    for row_count in generator.choices(row_counts, k=2000):
        record_pass(cost, create_pass(row_count), simulate_pass(row_count, generator, 64))
    for row_count in row_counts:
        expected_s = simulate_pass(row_count, generator, 64)
        assert predict_pass(cost, create_pass(row_count)) == pytest.approx(expected_s, rel=0.25)


def test_chunks_are_large_enough_to_repay_reading_all_experts():
    def simulate_prefill(chunk_size):
        return (256 // chunk_size + 7) * simulate_pass(chunk_size, random.Random(0))

    chunk_size = create_pipeline_cost(measure_stage(expert_usage=USAGE)).choose_chunk_size(256)
    allowed_sizes = [2**exponent for exponent in range(12) if 2**exponent * 8192 <= MAX_POOLED_BYTES]
    assert simulate_prefill(chunk_size) < 1.05 * min(map(simulate_prefill, allowed_sizes))


def test_dense_model_has_no_expert_term():
    cost = measure_stage()
    record_pass(cost, create_pass(16), 1.0)
    assert (cost.expert_s, cost.active_expert_share) == (PassCost().expert_s, 1)
