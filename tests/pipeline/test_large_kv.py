"""KV copies whose transfer takes seconds and whose memory matters. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.stage_messages import StoreBlocks
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.pipelines import count_processed_positions, find_longest_gap, intercept_bulk_frames, start_streams

ROW_BYTES = 4096  # Large enough for the block pool.
PROMPT_COUNT = 320
CONFIG = replace(
    SMALL_CONFIG, model=replace(SMALL_CONFIG.model, activation_bytes=ROW_BYTES, kv_bytes_per_token=ROW_BYTES)
)


@pytest.fixture
def cluster():
    with SimulatedCluster(config=CONFIG) as simulated_cluster:
        yield simulated_cluster


def get_table(cluster, pipeline, stage_index=0):
    return cluster.find_holder(pipeline, stage_index).node.stage.worker.table


def test_broken_pipeline_releases_the_blocks_of_requests_that_continue_elsewhere(cluster):
    start_streams(cluster.start(pipeline_count=3), 6, PROMPT_COUNT)
    blocks = get_table(cluster, 0).manager.blocks
    assert any(block.request_id for block in blocks.values())
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(2)
    assert not any(block.request_id for block in blocks.values())
    cluster.verify_completion()


def test_streams_survive_a_second_kill_without_a_replay(cluster):
    clients = start_streams(cluster.start(pipeline_count=3), 6, PROMPT_COUNT, 200)
    for pipeline in (0, 1):
        cluster.find_holder(pipeline, 1).process.kill()
        cluster.world.run_for(1)
    cluster.verify_completion()
    assert count_processed_positions(cluster) <= len(clients) * (PROMPT_COUNT + 200 + 4 * BLOCK_POSITIONS)


def test_backlogged_copies_finish_one_after_another(cluster):
    start_streams(cluster.start(pipeline_count=2), 6, PROMPT_COUNT)
    slow_link = LinkConditions(bytes_per_s=2 * PROMPT_COUNT * ROW_BYTES)  # One copy takes about 0.5 s.
    cluster.network.add_conditions(slow_link, cluster.find_holder(1, 0).host, cluster.find_holder(1, 1).host)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(1.5)
    assert 1 <= len(get_table(cluster, 1).copies.list_uncopied_requests()) <= 4
    cluster.verify_completion()


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="after a failover, KV copies share the links with replays")
def test_large_copies_wait_while_an_interrupted_stream_is_replayed(cluster):
    clients = start_streams(cluster.start(pipeline_count=2), 6, PROMPT_COUNT, 50)
    table = get_table(cluster, 1, 2)
    hosts = cluster.find_holder(1, 1).host, cluster.find_holder(1, 2).host
    cluster.network.add_conditions(LinkConditions(delay_s=0.45), *hosts, one_way=True)
    cluster.find_holder(0, 2).process.kill()
    copied_bytes = table.sender.copied_bytes
    killed_at = cluster.world.now
    cluster.wait_until(table.copies.list_uncopied_requests, 0.4)
    cluster.world.run_for(killed_at + 0.4 - cluster.world.now)
    assert len(table.sequences) == len(clients)
    with expect_symptom():
        assert table.copies.list_uncopied_requests()
        assert table.sender.copied_bytes == copied_bytes
    cluster.verify_completion()
    assert table.sender.copied_bytes > copied_bytes


def test_copies_after_a_failover_do_not_delay_tokens_on_a_shared_link(cluster):
    clients = start_streams(cluster.start(pipeline_count=2), 6, PROMPT_COUNT, 200)
    cluster.limit_link_rate(2000)
    cluster.world.run_for(1)
    cluster.find_holder(0, 2).process.kill()
    copied_bytes = get_table(cluster, 1).sender.copied_bytes
    cluster.verify_completion()
    assert get_table(cluster, 1).sender.copied_bytes - copied_bytes > len(clients) * PROMPT_COUNT * ROW_BYTES
    assert find_longest_gap(clients) < 0.15  # Without a window, a link would hold 960 ms of copies.


@pytest.mark.parametrize("fault", ["source_killed", "source_paused", "blocks_dropped", "blocks_corrupted"])
def test_failed_fetch_ends_in_a_replay(cluster, monkeypatch, fault):
    clients = start_streams(cluster.start(), 2, PROMPT_COUNT, 100)
    intercept_bulk_frames(
        monkeypatch, StoreBlocks, lambda _, data: bytes(len(data)) if fault == "blocks_corrupted" else None
    )
    cluster.find_holder(0, 0).process.kill()
    source, replacement = cluster.find_holder(0, 1), cluster.start_stage(0, 0)
    cluster.wait_until(lambda: replacement.node and replacement.node.stage.worker.sequences)
    if fault.startswith("source"):
        (source.process.kill if fault == "source_killed" else source.process.pause)()
        monkeypatch.undo()
        cluster.start_stage(1, 0)
    cluster.verify_completion()
    assert count_processed_positions(cluster) >= 2 * len(clients) * PROMPT_COUNT
    wired_at = cluster.world.get_events("epoch_started")[-1]["time"]
    now = cluster.entries[0].node.dispatcher.system.environment.clock.get_unix_time()
    assert now - wired_at < 3 + (fault == "blocks_dropped")


def test_distant_replacement_resumes_streams_within_few_round_trips(cluster):
    clients = start_streams(cluster.start(), 3, PROMPT_COUNT, 50)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(10)
    token_counts = [len(client.stream.texts) for client in clients]
    round_trip_s, started_at = 0.3, cluster.world.now
    cluster.network.add_conditions(LinkConditions(delay_s=round_trip_s / 2), cluster.start_stage(1, 0).host)
    cluster.wait_until(
        lambda: all(len(client.stream.texts) > count for client, count in zip(clients, token_counts, strict=True))
    )
    assert cluster.world.now - started_at < 16 * round_trip_s
    cluster.verify_completion()


@pytest.mark.extended
def test_stream_does_not_move_while_it_fetches_its_blocks(cluster):
    clients = start_streams(cluster.start(pipeline_count=1), 6, 4 * PROMPT_COUNT, 200)
    cluster.limit_link_rate(1200)
    cluster.find_holder(0, 1).process.kill()
    for pipeline in (1, 2, 3):
        for stage_index in range(CONFIG.model.stage_count):
            cluster.start_stage(stage_index, pipeline)
    cluster.world.run_for(0.2)
    token_counts = [len(client.stream.texts) for client in clients]
    cluster.wait_until(
        lambda: all(len(client.stream.texts) > count for client, count in zip(clients, token_counts, strict=True))
    )
    assert len(cluster.world.get_events("attempt_started")) == 2 * len(clients)
    cluster.verify_completion()
