"""An idle conversation keeps a copy through losses, so its next turn is cached. Durations are virtual."""

from functools import partial

import pytest
from msgspec.structs import replace

from stagewire.config import EntryConfig
from stagewire.entry.scheduler.settings import STANDBY_CANDIDATE_COUNT
from stagewire.pipeline.host import MemoryPool
from stagewire.pipeline.kv_cache import block_chain
from stagewire.pipeline.kv_cache.conversations import CONTINUATION_TIME_S, MAX_REMOTE_WAIT_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.host import SimulatedHost
from stagewire.testing.simulation.links import LinkConditions
from tests.support.conversations import CONFIG, PROMPT_COUNT, ROW_BYTES, Conversation, limit_memory, sum_statistic
from tests.support.pipelines import find_longest_gap, start_streams

CONVERSATION_BYTES = PROMPT_COUNT * ROW_BYTES
ONE_STAGE_CONFIG = replace(CONFIG, model=replace(CONFIG.model, stage_count=1))


def list_held_conversations(stage):
    return [holding.conversation for holding in stage.node.stage.worker.table.conversations._holdings.values()]


def list_holders(cluster, stage_index=0):
    held = ((stage, list_held_conversations(stage)) for stage in cluster.stages)
    return [stage for stage, items in held if any(item.stage_index == stage_index for item in items)]


def replace_stage(cluster, stage, wait_s=10, **options):
    stage.process.kill(**options)
    cluster.start_stage(stage.stage_index, stage.pipeline, site=stage.site)
    cluster.world.run_for(wait_s)


def start_conversation(cluster, **options):
    conversation = Conversation(cluster, **options)
    conversation.run_turn()
    cluster.world.run_for(2)
    return conversation


@pytest.mark.parametrize("pipeline_count", [2, *(pytest.param(count, marks=pytest.mark.extended) for count in (1, 6))])
def test_conversation_survives_the_loss_of_each_holder_in_turn(pipeline_count):
    with SimulatedCluster(config=CONFIG).start(pipeline_count) as cluster:
        conversation = start_conversation(cluster)
        for stage in list_holders(cluster, 1):
            replace_stage(cluster, stage)
            assert len(list_holders(cluster, 1)) == 2
        assert conversation.run_turn() == 0


@pytest.mark.extended
@pytest.mark.parametrize("fault", ["silent_loss", "drain", "pause"])
def test_copy_is_restored_after_any_kind_of_loss(fault):
    with SimulatedCluster(config=CONFIG).start(4) as cluster:
        conversation = start_conversation(cluster)
        for stage in list_holders(cluster, 1):
            faults = {"silent_loss": partial(stage.process.kill, True), "drain": stage.drain}
            faults.get(fault, stage.process.pause)()
            cluster.world.run_for(30)
        assert conversation.run_turn() == 0


def test_copy_goes_to_another_stage_if_its_target_leaves_before_it_answers():
    with SimulatedCluster(config=ONE_STAGE_CONFIG).start() as cluster:
        conversation = start_conversation(cluster)
        (holder,) = cluster.stages
        target = cluster.start_stage(0, 1)
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), target.host)
        cluster.wait_until(lambda: holder.node.stage.worker.table.finder._queries)
        cluster.network.partition([holder.host], [target.host])  # The query gets no answer and no connection error.
        target.drain()  # It is never suspected, which would cancel the copy earlier.
        cluster.wait_until(lambda: not holder.node.stage.worker.table.finder._queries)
        assert cluster.find_actor_failures() == []
        replacement = cluster.start_stage(0, 2)
        cluster.wait_until(lambda: list_held_conversations(replacement))
        holder.process.kill()
        assert conversation.run_turn() == 0


@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_conversation_survives_the_drains_of_both_holders(is_simultaneous):
    with SimulatedCluster(config=ONE_STAGE_CONFIG).start(3) as cluster:
        conversation = start_conversation(cluster)
        holders, (other,) = list_holders(cluster), set(cluster.stages) - set(list_holders(cluster))
        other.process.kill()  # It may have been the second standby.
        cluster.start_stage(0, other.pipeline)
        cluster.world.run_for(5)
        cluster.limit_link_rate(500)
        for stage in holders:
            stage.drain()
            cluster.wait_until(lambda stage=stage: is_simultaneous or stage not in cluster.stages)
        cluster.wait_until(lambda: len(cluster.stages) == 1, 10)
        assert conversation.run_turn() == 0


def test_next_turn_hashes_only_its_new_blocks_unless_an_earlier_token_differs(monkeypatch):
    with SimulatedCluster(config=ONE_STAGE_CONFIG).start(2) as cluster:
        conversation, calls, compute_key = start_conversation(cluster), [], block_chain.compute_block_key
        monkeypatch.setattr(block_chain, "compute_block_key", lambda *values: calls.append(1) or compute_key(*values))
        assert conversation.run_turn() == 0
        assert len(calls) < 8
        conversation.prompt_ids[PROMPT_COUNT // 2] += 1
        assert conversation.run_turn() >= PROMPT_COUNT // 2


def test_stages_that_all_drain_do_not_wait_for_each_other():
    with SimulatedCluster(config=ONE_STAGE_CONFIG).start(3) as cluster:
        start_conversation(cluster)
        for stage in cluster.stages:
            stage.drain()
        cluster.wait_until(lambda: not cluster.stages, 2)


@pytest.mark.extended
def test_new_entry_node_finds_an_idle_conversation():
    with SimulatedCluster(config=CONFIG).start(2) as cluster:
        conversation, entry = start_conversation(cluster), cluster.start_entry()
        for stage_index in range(2):  # A pipeline that has no block is then the only one that is ready.
            cluster.start_stage(stage_index, 2)
        cluster.wait_until(lambda: cluster.is_ready(3))
        for pipeline in range(2):
            cluster.find_holder(pipeline, pipeline).process.kill()
        cluster.world.run_for(0.2)
        assert conversation.run_turn(entry) == 0


@pytest.mark.extended
def test_survivors_of_broken_pipelines_supply_their_blocks_after_they_are_regrouped():
    with SimulatedCluster(config=CONFIG).start(2, placement="free") as cluster:
        conversation = start_conversation(cluster)
        for pipeline in range(2):  # Both survivors have stage 0's weights, so one must change its stage index.
            cluster.find_holder(pipeline, 1).process.kill()
            cluster.world.run_for(4 * (1 - pipeline))
        cluster.wait_until(lambda: cluster.world.run_for(5) or cluster.is_ready(1))
        assert conversation.run_turn() == 0


@pytest.mark.extended
def test_later_turns_replace_the_earlier_ones_and_send_only_their_new_blocks():
    with SimulatedCluster(config=CONFIG).start(6) as cluster:
        conversation = start_conversation(cluster)

        def count_copies():
            names = "kv_copied_bytes_total", "kv_restored_bytes_total", "kv_fetched_bytes_total"
            return sum(sum_statistic(cluster, name) for name in names) / CONVERSATION_BYTES / CONFIG.model.stage_count

        first_count = count_copies()
        assert first_count < STANDBY_CANDIDATE_COUNT + 0.1
        for _ in range(5):
            assert conversation.run_turn() == 0
            cluster.world.run_for(2)
            assert sum_statistic(cluster, "kv_conversations") == 2 * CONFIG.model.stage_count
            assert sum_statistic(cluster, "kv_conversations_without_copy") == 0
        assert count_copies() - first_count < 0.2


@pytest.mark.extended
def test_longest_conversation_is_restored_first_without_delaying_tokens():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        lengths = [PROMPT_COUNT + 100, PROMPT_COUNT + 200, PROMPT_COUNT]
        for length in lengths:
            start_conversation(cluster, user=str(length), prompt_count=length)
        cluster.limit_link_rate(500)  # One copy takes 2 s.
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(3)
        assert sum_statistic(cluster, "kv_conversations_without_copy") == 6
        replacement = cluster.start_stage(1, 0)
        cluster.wait_until(lambda: cluster.is_ready(1))
        clients = start_streams(cluster, 2, max_tokens=2000)
        cluster.wait_until(lambda: not sum_statistic(cluster, "kv_conversations_without_copy"))
        assert not any(client.is_finished for client in clients) and find_longest_gap(clients) < 0.1
        block_counts = [len(item.keys) for item in list_held_conversations(replacement)]
        assert len(block_counts) == 6 and block_counts == sorted(block_counts, reverse=True)


@pytest.mark.extended
def test_copy_avoids_the_machine_of_its_other_holder():
    with SimulatedCluster(config=ONE_STAGE_CONFIG) as cluster:
        cluster.create_host = lambda: SimulatedHost([MemoryPool("shared", 2**34)])
        start_conversation(cluster.start(6))
        cluster.create_host = SimulatedHost
        separate = cluster.start_stage(0, 6)
        cluster.world.run_for(3)
        list_holders(cluster)[0].process.kill()
        cluster.world.run_for(10)
        assert separate in list_holders(cluster)


@pytest.mark.extended
@pytest.mark.parametrize(("copy_s", "remote_count"), [(1, 4), (100, 0)])
def test_copies_cross_sites_as_far_as_the_link_allows(copy_s, remote_count):
    with SimulatedCluster(config=ONE_STAGE_CONFIG).start() as cluster:
        for user in "abcd":
            start_conversation(cluster, user=user)
        remote = cluster.start_stage(0, 1, site="remote")
        cluster.network.add_conditions(LinkConditions(payload_bytes_per_s=CONVERSATION_BYTES / copy_s), remote.host)
        cluster.world.run_for(1.5)
        local = cluster.start_stage(0, 2)
        cluster.world.run_for(MAX_REMOTE_WAIT_S + 5)
        counts = [len(list_held_conversations(stage)) for stage in (remote, local)]
        assert sum(counts) == (4 if remote_count else 3) and counts[0] >= min(remote_count, 1) >= (copy_s == 1)


@pytest.mark.extended
@pytest.mark.parametrize("pause_s", [0, 25])
def test_restored_copy_expires_with_its_request_although_its_stage_was_paused(pause_s):
    with SimulatedCluster(config=replace(ONE_STAGE_CONFIG, entry=EntryConfig(retention_s=20))).start() as cluster:
        conversation = start_conversation(cluster)
        (first,) = cluster.stages
        cluster.limit_link_rate(500)
        second = cluster.start_stage(0, 1)
        cluster.wait_until(lambda: second.node.get_statistics()["kv_memory_bytes"] > 0.9 * CONVERSATION_BYTES)
        if pause_s:
            second.process.pause()
            cluster.world.run_for(pause_s)
            second.process.resume()
        cluster.world.run_for(max(3, 19 - pause_s))
        first.process.kill()
        cluster.world.run_for(1)
        assert conversation.run_turn() > PROMPT_COUNT - 16


@pytest.mark.extended
def test_conversations_that_do_not_fit_are_not_copied_back_and_forth():
    with SimulatedCluster(config=limit_memory(ONE_STAGE_CONFIG, 2.5)).start(3) as cluster:
        for index in range(9):
            start_conversation(cluster, user=str(index))
        replace_stage(cluster, cluster.stages[0])
        restored_bytes = sum_statistic(cluster, "kv_restored_bytes_total")
        cluster.world.run_for(30)
        assert sum_statistic(cluster, "kv_restored_bytes_total") == restored_bytes < 4 * CONVERSATION_BYTES


@pytest.mark.extended
def test_short_and_abandoned_conversations_are_cached_but_not_restored():
    with SimulatedCluster(config=ONE_STAGE_CONFIG).start(2) as cluster:
        conversations = [start_conversation(cluster), start_conversation(cluster, user="short", prompt_count=1000)]
        assert sum_statistic(cluster, "kv_conversations") == 2
        cluster.world.run_for(CONTINUATION_TIME_S)
        assert sum_statistic(cluster, "kv_conversations") == 0
        assert [conversation.run_turn() for conversation in conversations] == [0, 0]
