"""KV copies and fetches at their limits. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.model.synthetic import SyntheticBackend, SyntheticCache
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_sender import BlockSender, Transfer
from stagewire.pipeline.stage_messages import StoreBlocks
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.support.pipelines import count_processed_positions, intercept_bulk_frames, start_streams


@pytest.mark.extended
def test_block_above_the_frame_limit_is_copied():
    model = ModelConfig(stage_count=2, activation_bytes=2**20, kv_bytes_per_token=2**21, max_context_tokens=64)
    with SimulatedCluster(config=Config(model=model, compute=ComputeConfig(delay_ms=100))).start() as cluster:
        cluster.submit_request(range(BLOCK_POSITIONS + 1), SamplingParams(max_tokens=14, ignore_eos=True))
        managers = [stage.node.stage.worker.table.manager for stage in cluster.stages]
        cluster.wait_until(lambda: all(len(manager.blocks) == 2 for manager in managers), 5)
        cluster.verify_completion()


def test_rows_of_many_streams_are_split_into_several_frames(cluster, monkeypatch):
    source, target, _ = cluster.start().stages
    sender, sizes = source.node.stage.worker.table.sender, []
    intercept_bulk_frames(monkeypatch, StoreBlocks, lambda _, payload: sizes.append(len(payload)))
    for number in range(40):
        chain = BlockChain(str(number), b"", memoryview(bytes(4)).cast("I"), rows=[bytes(2**20)])
        source.process.run(sender.schedule_transfer, Transfer(str(number), [], target.node_id, row_source=chain))
    cluster.world.run_for(0.5)
    assert sizes == [2**20] * 40


@pytest.mark.parametrize("is_answered", [True, False], ids=["evicted", "unanswered"])
def test_incomplete_fetch_ends_although_its_source_sends_copies(monkeypatch, is_answered):
    def answer_fetch(sender, address, fetch, answer_fetch=BlockSender.answer_fetch):
        if is_answered:
            answer_fetch(sender, address, replace(fetch, keys=fetch.keys[:1]))

    def send_copy():
        source.process.run(source.node.stage.worker.table.sender.release_request, replacement.node_id, "other")
        cluster.world.call_later(0.2, send_copy)

    monkeypatch.setattr(BlockSender, "answer_fetch", answer_fetch)
    with SimulatedCluster().start() as cluster:
        (client,) = start_streams(cluster, 1, 1000, 100)
        cluster.find_holder(0, 1).process.kill()
        source, replacement = cluster.find_holder(0, 2), cluster.start_stage(1, 0)
        cluster.wait_until(lambda: replacement.node.stage.worker.sequences)
        token_count = len(client.stream.texts)
        send_copy()
        cluster.wait_until(lambda: len(client.stream.texts) > token_count, 0.5 if is_answered else 2)
        cluster.verify_completion()
        assert count_processed_positions(cluster) > 1900


@pytest.mark.parametrize(("owner", "method_name"), [(SyntheticBackend, "import_block"), (SyntheticCache, "free")])
def test_backend_error_outside_a_pass_fails_no_actor(cluster, monkeypatch, owner, method_name):
    def raise_error(*_):
        raise OSError("injected")

    cluster.start()
    monkeypatch.setattr(owner, method_name, raise_error)
    cluster.submit_request()
    cluster.verify_completion()
    assert cluster.world.get_events("model_failed")
