"""Moves and faults while a standby's KV copy is incomplete. Durations are virtual."""

import pytest

from stagewire.pipeline.block_transfer import BlockTransfer
from tests.support.pipelines import start_streams

STREAM_COUNT = 48
PROMPT_COUNT = 160


@pytest.fixture
def resume_copies(cluster, monkeypatch):
    """Fill two pipelines, suspend all copies to a third that joins, and return a function that resumes them."""

    def add_range(self, batches, transfer, max_count, add_range=BlockTransfer._add_range):
        is_suspended = transfer.target and transfer.target.node_id in suspended_ids and not transfer.is_requested
        return 0 if is_suspended else add_range(self, batches, transfer, max_count)

    start_streams(cluster.start(pipeline_count=2), STREAM_COUNT, PROMPT_COUNT, 120)
    suspended_ids = [cluster.start_stage(stage_index, 2).process.node_id for stage_index in range(3)]
    monkeypatch.setattr(BlockTransfer, "_add_range", add_range)
    return suspended_ids.clear


def test_stream_leaves_a_slow_pipeline_only_after_its_copy_is_complete(cluster, resume_copies):
    cluster.world.run_for(5)
    assert not cluster.world.get_events("attempt_started", reason="slow_pipeline")
    resume_copies()
    cluster.wait_until(lambda: cluster.world.get_events("attempt_started", pipeline=2, reason="slow_pipeline"), 1)
    cluster.verify_completion()


def test_new_standby_fetches_from_the_former_one_after_a_kill(cluster, resume_copies):
    def count_new_standbys():
        generations = (generation for entry in cluster.entries for generation in entry.node.dispatcher.generations)
        return sum((generation.pipeline, generation.standby) == (0, 2) for generation in generations)

    cluster.wait_until(count_new_standbys)
    cluster.world.run_for(0.5)
    worker = cluster.find_holder(2, 2).node.stage.worker
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(0.3)
    assert 0 < worker.processed_count < PROMPT_COUNT
    cluster.verify_completion()
