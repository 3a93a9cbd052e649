"""Moves and faults while a standby's KV copy is incomplete. Durations are virtual."""

import pytest

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache.block_sender import BlockSender
from tests.support.pipelines import count_processed_positions, find_longest_gap, start_streams

STREAM_COUNT = 48
PROMPT_COUNT = 160


@pytest.fixture
def resume_copies(cluster, monkeypatch):
    """Fill two pipelines, suspend all copies to a third that joins, and return a function that resumes them."""

    def schedule_transfer(sender, transfer, schedule_transfer=BlockSender.schedule_transfer):
        if transfer.target not in suspended_ids:
            schedule_transfer(sender, transfer)

    start_streams(cluster.start(pipeline_count=2), STREAM_COUNT, PROMPT_COUNT, 120)
    suspended_ids = [cluster.start_stage(stage_index, 2).process.node_id for stage_index in range(3)]
    monkeypatch.setattr(BlockSender, "schedule_transfer", schedule_transfer)
    return suspended_ids.clear


def test_stream_leaves_a_slow_pipeline_only_after_its_copy_is_complete(cluster, resume_copies):
    cluster.world.run_for(5)
    assert not cluster.world.get_events("attempt_started", reason="rebalance")
    resume_copies()
    cluster.wait_until(lambda: cluster.world.get_events("attempt_started", pipeline=2, reason="rebalance"), 1)
    cluster.verify_completion()


@pytest.mark.extended
def test_stream_recovers_from_its_former_standby_while_the_new_copy_is_incomplete(cluster, resume_copies):
    def count_new_standbys():
        streams = (stream for entry in cluster.entries for stream in entry.node.dispatcher.streams)
        return sum(stream.pipeline == 0 and len(stream.attempt.standbys) == 2 for stream in streams)

    cluster.wait_until(count_new_standbys)
    cluster.world.run_for(0.5)
    cluster.find_holder(0, 1).process.kill()
    cluster.verify_completion()
    assert find_longest_gap(cluster.clients) < 0.3  # One pipeline has a token time of 0.24 s with all streams.
    assert count_processed_positions(cluster) < STREAM_COUNT * (PROMPT_COUNT + 120 + BLOCK_POSITIONS / 2)
