"""A stage's memory stays near its KV budget, and its KV file yields disk space. Times are virtual."""

import gc
import tracemalloc

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config, ModelConfig, StageConfig
from stagewire.model.block_pool import HUGE_PAGE_BYTES, BlockPool
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.kv_cache.disk_tier import SPACE_CHECK_INTERVAL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.pipeline.test_disk_tier import spill_conversation, start_cluster
from tests.pipeline.test_kv_budget import create_budget

pytestmark = pytest.mark.extended

MAX_EXCESS_FACTOR = 1.1


@pytest.fixture
def traced_allocations():
    tracemalloc.start()
    yield
    tracemalloc.stop()


def count_stage_bytes(packages=("pipeline", "model")):
    """Return the live bytes that `packages` of stagewire have allocated."""
    statistics = tracemalloc.take_snapshot().statistics("filename")
    paths = [f"stagewire/{package}/" for package in packages]
    return sum(item.size for item in statistics if any(path in item.traceback[0].filename for path in paths))


def create_config(budget_mib, row_bytes, context_tokens):
    model = replace(SMALL_CONFIG.model, stage_count=1, kv_bytes_per_token=row_bytes, max_context_tokens=context_tokens)
    compute = ComputeConfig(delay_ms=5, prefill_delay_ms=0.01)
    return replace(SMALL_CONFIG, model=model, compute=compute, stage=StageConfig(kv_budget_mib=budget_mib))


def test_slabs_of_a_full_cache_fit_the_budget():
    row_bytes, budget_mib = 26_400, 256
    model = ModelConfig(kv_bytes_per_token=row_bytes, max_context_tokens=1024)
    budget = create_budget(Config(model=model, stage=StageConfig(kv_budget_mib=budget_mib)))
    pool = BlockPool(BLOCK_POSITIONS * row_bytes)
    blocks = [pool.allocate_block() for _ in range(budget.compute_capacity(0))]
    slabs = {block.allocation[1][0] for block in blocks}
    slab_bytes = sum(len(slab) - HUGE_PAGE_BYTES for slab in slabs)  # The bytes for the alignment are never written.
    assert slab_bytes <= MAX_EXCESS_FACTOR * budget_mib * 2**20


def test_parallel_samples_of_one_prompt_fit_the_budget(traced_allocations):
    budget_mib, prompt_count = 16, 800
    with SimulatedCluster(config=create_config(budget_mib, 2048, 1024)).start() as cluster:
        initial_bytes = count_stage_bytes()
        for index in range(11):  # These fill the prefix cache.
            client = cluster.submit_request(range(index, index + prompt_count), SamplingParams(1), user="other")
            cluster.wait_until(lambda client=client: client.is_finished)
        samplings = [SamplingParams(100, seed=seed, ignore_eos=True) for seed in range(8)]
        clients = [cluster.submit_request(range(prompt_count), item, entry=cluster.entries[0]) for item in samplings]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        stage_bytes = count_stage_bytes() - initial_bytes
        assert stage_bytes > budget_mib * 2**20 / 2
        assert stage_bytes <= MAX_EXCESS_FACTOR * budget_mib * 2**20


def test_streams_with_a_shared_prefix_need_few_bytes_for_each_prompt_token(traced_allocations):
    prefix_ids, stream_count = list(range(300, 1300)) * 10, 10
    with SimulatedCluster(config=create_config(1, 16, 16_384)).start() as cluster:

        def start_stream(index):
            client = cluster.submit_request([*prefix_ids, index], SamplingParams(2000, ignore_eos=True))
            cluster.wait_until(lambda: client.stream.texts)

        start_stream(0)
        initial_bytes = count_stage_bytes()
        for index in range(stream_count):
            start_stream(1 + index)
        assert not any(client.is_finished for client in cluster.clients)
        bytes_per_token = (count_stage_bytes() - initial_bytes) / (stream_count * len(prefix_ids))
        assert bytes_per_token <= 24  # A few packed copies of the token ids, and the block keys.


def test_finished_requests_with_a_shared_prefix_keep_memory_only_for_their_own_blocks(traced_allocations):
    prefix_ids, request_count = list(range(300, 1300)) * 10, 10
    with SimulatedCluster(config=create_config(1, 16, 16_384)).start(pipeline_count=2) as cluster:

        def measure_requests(indexes):
            for index in indexes:
                prompt_ids = [*prefix_ids, *[index] * 60]
                client = cluster.submit_request(prompt_ids, SamplingParams(1), entry=cluster.entries[0])
                cluster.wait_until(lambda client=client: client.is_finished)
            cluster.world.run_for(15)
            gc.collect()
            return count_stage_bytes(("pipeline", "model", "actor"))  # `actor` decodes the standby's keys.

        initial_bytes = measure_requests(range(2))
        added_bytes = measure_requests(range(2, 2 + request_count)) - initial_bytes
        assert added_bytes / (request_count * len(prefix_ids)) <= 3


def test_file_with_a_configured_size_shrinks_when_other_files_fill_the_disk():
    with start_cluster(kv_disk_mib=200) as cluster:
        _, file = spill_conversation(cluster)
        file.disk_bytes = file.file_bytes
        assert file.file_bytes
        cluster.world.run_for(4 * SPACE_CHECK_INTERVAL_S)
        assert file.file_bytes < file.disk_bytes
