"""Conversations that exceed the memory stay cached on disk, and a faulty disk costs only a miss. Times are virtual."""

import contextlib
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from stagewire.config import EntryConfig, StageConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.host import SystemHost, SystemScratchFile
from stagewire.pipeline.kv_cache.block_sender import MAX_FETCH_LAG_S
from stagewire.pipeline.kv_cache.disk_tier import SPACE_CHECK_INTERVAL_S, compute_disk_share
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.host import SimulatedHost, SimulatedScratchFile
from tests.support.conversations import CONFIG, PROMPT_COUNT, ROW_BYTES, Conversation, limit_memory, sum_statistic
from tests.support.pipelines import count_processed_positions, find_longest_gap, start_streams

ONE_STAGE_CONFIG = replace(CONFIG, model=replace(CONFIG.model, stage_count=1))
CONVERSATION_BYTES = PROMPT_COUNT * ROW_BYTES
REPLAY_S = PROMPT_COUNT * CONFIG.compute.prefill_delay_ms / 1000


@contextlib.contextmanager
def start_cluster(config=ONE_STAGE_CONFIG, pipeline_count=1, disk_bytes=2**30, context_count=1.5, **options):
    with SimulatedCluster(config=limit_memory(config, context_count, **options)) as cluster:
        cluster.create_host = lambda: SimulatedHost(scratch_file=SimulatedScratchFile(disk_bytes))
        yield cluster.start(pipeline_count)


def spill_conversation(cluster):
    """Return a conversation that is only on disk, and the first stage's file."""
    conversations = [Conversation(cluster, user) for user in "abc"]
    for conversation in conversations:
        conversation.run_turn()
    return conversations[0], cluster.hosts[cluster.stages[0].node_id].scratch_file


@pytest.mark.parametrize(("disk_mib", "is_cached"), [(None, True), (0, False)])
def test_conversation_that_left_the_memory_is_read_from_disk(disk_mib, is_cached):
    with start_cluster(kv_disk_mib=disk_mib) as cluster:
        conversation, file = spill_conversation(cluster)
        assert (conversation.run_turn() == 0) == is_cached == bool(file.file_bytes)
        assert (conversation.first_token_s < REPLAY_S / 10) == is_cached
        assert sum_statistic(cluster, "kv_blocks_above_budget") == 0


@pytest.mark.extended
@pytest.mark.parametrize(("pipeline_count", "context_count"), [(1, 1), (1, 3), (2, 2.5)])
def test_four_times_as_much_state_as_memory_stays_cached(pipeline_count, context_count):
    with start_cluster(CONFIG, pipeline_count, context_count=context_count) as cluster:
        count = int(4 * context_count * pipeline_count / 2)  # Each has a copy.
        conversations = [Conversation(cluster, str(index)) for index in range(count)]
        miss_counts = [conversation.run_turn() for _ in range(3) for conversation in conversations]
        assert not any(miss_counts[len(conversations) :])
        written_count = sum_statistic(cluster, "kv_disk_written_bytes_total") / CONVERSATION_BYTES
        assert written_count < 1.1 * 2 * CONFIG.model.stage_count * len(conversations)  # Each holder writes once.


@pytest.mark.extended
def test_replacement_fetches_from_the_disk_of_a_peer():
    with start_cluster(CONFIG, context_count=2.5) as cluster:
        conversation, _ = spill_conversation(cluster)
        cluster.find_holder(0, 1).process.kill()
        cluster.start_stage(1, 0)
        cluster.wait_until(lambda: cluster.world.run_for(3) or cluster.is_ready(1))
        assert conversation.run_turn() == 0


@pytest.mark.extended
@pytest.mark.parametrize(("link_factor", "pinned_count"), [(1.5, 0), (4, 0), (2, PROMPT_COUNT // BLOCK_POSITIONS)])
def test_copies_are_restored_over_a_link_that_is_faster_than_the_disk(monkeypatch, link_factor, pinned_count):
    """The queue of writes and a slice of a release are as short, relative to a conversation, as with 100,000 tokens."""
    monkeypatch.setattr("stagewire.pipeline.kv_cache.block_manager.RELEASE_SLICE_BLOCKS", 32)
    monkeypatch.setattr("stagewire.pipeline.kv_cache.disk_tier.JOB_BYTES", 2**15)
    with start_cluster(pipeline_count=2) as cluster:
        conversations = [Conversation(cluster, user) for user in "abcd"]
        for conversation in conversations:
            conversation.run_turn()
            cluster.world.run_for(2)
        cluster.limit_link_rate(link_factor * CONVERSATION_BYTES / CONFIG.model.activation_bytes)
        cluster.create_host = lambda: SimulatedHost(scratch_file=SimulatedScratchFile(2**30, CONVERSATION_BYTES))
        cluster.find_holder(0, 0).process.kill()
        replacement = cluster.start_stage(0, 0)
        manager = replacement.node.stage.worker.table.manager
        pinned = [replacement.process.run(manager.pin_block, str(index).encode(), b"") for index in range(pinned_count)]
        cluster.world.run_for(15)
        replacement.process.run(manager.unpin_blocks, pinned, "running", 0.0)
        cluster.find_holder(1, 0).process.kill()
        cluster.world.run_for(3)
        assert [conversation.run_turn() or cluster.world.run_for(2) or 0 for conversation in conversations] == [0] * 4


@pytest.mark.extended
def test_stream_whose_copy_exceeds_the_memory_resumes_without_a_replay():
    with start_cluster(CONFIG, context_count=1) as cluster:
        start_streams(cluster, 1, PROMPT_COUNT, 200)
        cluster.world.run_for(0.5)
        cluster.find_holder(0, 1).process.kill()
        cluster.start_stage(1, 0)
        cluster.verify_completion()
        assert count_processed_positions(cluster) < PROMPT_COUNT + 300


@pytest.mark.extended
@pytest.mark.parametrize("fault", ["damaged", "truncated", "failing", "hung", "slow"])
def test_faulty_disk_costs_only_a_miss_and_delays_no_stream(fault):
    with start_cluster() as cluster:
        conversation, file = spill_conversation(cluster)
        if fault == "damaged":
            for offset in range(0, file.file_bytes, 50_000):
                file.flip_bit(offset)
        elif fault == "truncated":
            file.truncate(100)
        file.is_failing, file.is_hung = fault == "failing", fault == "hung"
        file.bytes_per_s = CONVERSATION_BYTES / 100 if fault == "slow" else file.bytes_per_s
        clients = start_streams(cluster, 1, max_tokens=400)
        assert conversation.run_turn() > PROMPT_COUNT / 2
        assert conversation.first_token_s < 3 * REPLAY_S + MAX_FETCH_LAG_S
        assert find_longest_gap(clients) < 0.1
        assert bool(cluster.world.get_events("kv_disk_failed")) == (fault not in ("hung", "slow"))
        file.is_failing, file.is_hung, file.bytes_per_s = False, False, 1e9
        cluster.world.run_for(120)
        spill_conversation(cluster)
        assert conversation.run_turn() == 0


@pytest.mark.extended
def test_disk_that_is_steadily_slower_than_a_replay_is_abandoned(monkeypatch):
    monkeypatch.setattr("stagewire.pipeline.kv_cache.disk_tier.MAX_JOB_BLOCKS", 1)
    with start_cluster() as cluster:
        conversation, file = spill_conversation(cluster)
        file.bytes_per_s = CONVERSATION_BYTES / 100
        assert 0 < conversation.run_turn() < PROMPT_COUNT
        assert conversation.first_token_s < 1.5 * REPLAY_S + MAX_FETCH_LAG_S


@pytest.mark.extended
def test_peer_supplies_what_a_damaged_disk_lacks():
    with start_cluster(pipeline_count=2) as cluster:
        conversation, _ = spill_conversation(cluster)
        file = cluster.hosts[cluster.find_holder(conversation.pipeline, 0).node_id].scratch_file
        file.truncate(0)
        assert conversation.run_turn() == 0
        assert sum_statistic(cluster, "kv_disk_errors_total")


@pytest.mark.extended
@pytest.mark.parametrize("disk_mib", [None, 100])
def test_small_disk_keeps_the_latest_conversations(disk_mib):
    with start_cluster(disk_bytes=7 * CONVERSATION_BYTES, kv_disk_mib=disk_mib) as cluster:
        conversations = [Conversation(cluster, str(index)) for index in range(9)]
        for conversation in conversations:
            conversation.run_turn()
        (host,) = cluster.hosts.values()
        assert host.scratch_file.file_bytes <= (3.5 if disk_mib is None else 7) * CONVERSATION_BYTES
        assert conversations[-3].run_turn() == 0
        assert conversations[0].run_turn() > 0


@pytest.mark.parametrize(("stage_count", "writing_count", "expected_bytes"), [(1, 1, 500), (4, 4, 500), (4, 1, 200)])
def test_stages_of_one_machine_fill_up_to_half_of_its_disk(stage_count, writing_count, expected_bytes):
    sizes = [0] * writing_count
    for index in [*range(writing_count)] * 50:
        sizes[index] = compute_disk_share(sizes[index], 1000 - sum(sizes), stage_count)
    assert sum(sizes) == pytest.approx(expected_bytes)


@pytest.mark.extended
def test_disk_that_fills_suddenly_costs_only_a_miss():
    with start_cluster() as cluster:
        conversation = Conversation(cluster, "first")
        conversation.run_turn()
        (host,) = cluster.hosts.values()
        host.scratch_file.disk_bytes = 0
        spill_conversation(cluster)[0].run_turn()
        assert cluster.world.get_events("kv_disk_failed", reason="No space left on device")
        assert host.scratch_file.file_bytes <= 1.1 * CONVERSATION_BYTES


def test_closed_sequence_keeps_no_block_in_memory():
    with start_cluster() as cluster:
        start_streams(cluster, 1, max_tokens=40)
        (sequence,) = cluster.stages[0].node.stage.worker.sequences.values()
        assert sequence.chain.blocks
        cluster.verify_completion()
        assert (sequence.chain.blocks, sequence.cache) == ([], None)


def test_file_shrinks_when_other_files_fill_the_disk():
    with start_cluster() as cluster:
        conversation, file = spill_conversation(cluster)
        file.disk_bytes = file.file_bytes
        cluster.world.run_for(SPACE_CHECK_INTERVAL_S + 1)
        assert sum_statistic(cluster, "kv_disk_bytes") <= file.file_bytes <= file.disk_bytes / 2
        conversation.run_turn()


def test_file_has_no_plaintext_and_its_keys_are_erased_with_the_request():
    with start_cluster(replace(ONE_STAGE_CONFIG, entry=EntryConfig(retention_s=10))) as cluster:
        conversation, file = spill_conversation(cluster)
        table, content = cluster.stages[0].node.stage.worker.table, file.getvalue()
        written = [block for key, block in table.manager.blocks.items() if key in table.manager.written_keys]
        assert written and not any(bytes(block.data)[:32] in content or block.key in content for block in written[::50])
        cluster.world.run_for(12)
        assert sum_statistic(cluster, "kv_disk_bytes") == sum_statistic(cluster, "kv_memory_bytes") == 0
        assert conversation.run_turn() > PROMPT_COUNT - 16


async def test_scratch_file_has_no_name_and_reports_errors(tmp_path):
    file = SystemHost(str(tmp_path)).scratch_file
    assert await file.run_job(lambda opened: (opened.write(b"data"), os.fstat(opened.fileno()).st_nlink)) == (4, 0)
    assert await file.read_free_bytes() > 0 and not list(tmp_path.iterdir())
    with pytest.raises(FileNotFoundError):
        await SystemScratchFile(str(tmp_path / "missing")).run_job(lambda opened: opened.write(b"data"))


@pytest.mark.extended
def test_scratch_file_of_a_stage_is_closed_after_its_sockets(tmp_path):
    config = replace(ONE_STAGE_CONFIG, stage=StageConfig(kv_disk_directory=str(tmp_path)))
    with LocalCluster(config, pipeline_count=1, entry_count=2, spare_count=0) as cluster:
        paths = {int(path.name): path for path in Path(f"/proc/{cluster.stages[0].process.pid}/fd").iterdir()}
        targets = [os.path.realpath(paths[descriptor]) for descriptor in sorted(paths) if descriptor > 2]
    first_socket_index = next(index for index, target in enumerate(targets) if "socket:" in target)
    assert any(target.startswith(str(tmp_path)) for target in targets[:first_socket_index])
