"""A stage's memory stays near its KV budget, and its KV file yields disk space. Times are virtual."""

import gc
import json
import re
import tracemalloc
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config, ModelConfig, StageConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.block_pool import HUGE_PAGE_BYTES, BlockPool
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.kv_cache.conversations import MAX_BUDGET_SHARE
from stagewire.pipeline.kv_cache.disk_tier import SPACE_CHECK_INTERVAL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.pipeline.test_disk_tier import spill_conversation, start_cluster
from tests.pipeline.test_idle_conversations import list_held_conversations
from tests.pipeline.test_kv_budget import create_budget
from tests.support.known_bugs import KnownBugError, expect_symptom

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


def test_conversations_of_a_busy_namespace_are_bounded_and_displace_no_other():
    prefix_ids, budget_mib = list(range(300, 1300)) * 10, 1
    with SimulatedCluster(config=create_config(budget_mib, 16, 16_384)).start(pipeline_count=2) as cluster:
        for index in range(40):
            prompt_ids = [*prefix_ids, *[index] * 60] if index else list(range(4200))
            client = cluster.submit_request(prompt_ids, SamplingParams(1), user="busy" if index else "rare")
            cluster.wait_until(lambda client=client: client.is_finished)
        cluster.world.run_for(3)
        for stage in cluster.stages:
            key_counts = [len(item.keys) for item in list_held_conversations(stage)]
            assert 8 * sum(key_counts) <= MAX_BUDGET_SHARE * budget_mib * 2**20
            assert min(key_counts) == 4200 // BLOCK_POSITIONS


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="admission reserves no memory for a shared prefix's ids")
def test_streams_with_a_shared_prefix_and_tiny_rows_fit_the_budget(traced_allocations):
    prefix_ids, budget_mib = list(range(300, 1300)) * 10, 2
    with SimulatedCluster(config=create_config(budget_mib, 16, 16_384)).start() as cluster:
        initial_bytes = count_stage_bytes()
        for index in range(20):
            client = cluster.submit_request([*prefix_ids, index], SamplingParams(800, ignore_eos=True))
            cluster.wait_until(lambda client=client: client.stream.texts or client.is_finished)
        with expect_symptom():
            assert count_stage_bytes() - initial_bytes <= MAX_EXCESS_FACTOR * budget_mib * 2**20


@pytest.mark.skipif(not Path("/proc/self/status").exists(), reason="needs /proc")
def test_peak_resident_size_under_mixed_traffic_is_within_the_documented_size():
    """The prefix cache is full, and the block size is no power of two."""
    budget_mib, documented_mib = 512, 512 + 80
    model = ModelConfig(stage_count=1, activation_bytes=1024, kv_bytes_per_token=26_400, max_context_tokens=6000)
    stage_config = StageConfig(kv_budget_mib=budget_mib, kv_disk_mib=0)
    config = Config(model=model, compute=ComputeConfig(delay_ms=0.5, prefill_delay_ms=0.05), stage=stage_config)
    with LocalCluster(config, pipeline_count=2, entry_count=2, spare_count=0) as cluster:

        def complete_prompt(prompt_ids, max_tokens):
            body = json.dumps({"prompt": prompt_ids, "max_tokens": max_tokens, "ignore_eos": True, "user": "user"})
            url, headers = f"{cluster.entry_urls[0]}/v1/completions", {"Content-Type": "application/json"}
            try:
                with urllib.request.urlopen(
                    urllib.request.Request(url, body.encode(), headers), timeout=60
                ) as response:
                    return json.load(response)["choices"][0]["text"]
            except urllib.error.HTTPError as error:
                assert error.code == 429
                return None

        for index in range(8):
            assert complete_prompt([index, *range(3000)], 1)
        with ThreadPoolExecutor(100) as executor:
            samples = list(executor.map(complete_prompt, [list(range(2000))] * 12, [200] * 12))
            assert len({*samples} - {None}) == 1
            assert any([*executor.map(complete_prompt, ([index] * 20 for index in range(100)), [40] * 100)])
        for index in range(40):
            assert complete_prompt([*[7] * 5000, *[index] * 60], 2)
        statuses = [Path(f"/proc/{stage.process.pid}/status").read_text() for stage in cluster.stages]
    peak_mib = max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses) / 2**10
    assert budget_mib < peak_mib <= MAX_EXCESS_FACTOR * documented_mib
