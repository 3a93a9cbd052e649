"""Subagents that start together compute their common prefix once, and reserve its KV blocks once."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.support.conversations import CONFIG, PROMPT_COUNT, Conversation, limit_memory, sum_statistic

SAMPLING = SamplingParams(max_tokens=40, ignore_eos=True)


def start_subagents(cluster, users=("user",) * 3, interval_s=0.0, prefix_ids=range(PROMPT_COUNT), task_count=50):
    subagents = []
    for index, user in enumerate(users):
        prompt_ids, entry = [*prefix_ids, *[index] * task_count], cluster.entries[index % len(cluster.entries)]
        subagents.append((prompt_ids, cluster.submit_request(prompt_ids, SAMPLING, entry=entry, user=user)))
        cluster.world.run_for(interval_s)
    return subagents


def verify_outputs(cluster, subagents):
    """Return the number of subagents that computed the prefix."""
    cluster.wait_until(lambda: all(client.is_finished for _, client in subagents), 120)
    for prompt_ids, client in subagents:
        expected = cluster.reference.generate(prompt_ids, SAMPLING)
        assert (client.stream.outcome, "".join(client.stream.texts)) == ("completed", expected.text)
    assert cluster.find_actor_failures() == []
    return sum(client.stream.cached_tokens < PROMPT_COUNT - 16 for _, client in subagents)


@pytest.mark.parametrize("interval_s", [0.0, 0.3])
def test_subagents_on_different_entry_nodes_compute_their_prefix_once(interval_s):
    with SimulatedCluster(config=CONFIG).start(3) as cluster:
        assert verify_outputs(cluster, start_subagents(cluster, interval_s=interval_s)) == 1


def test_waiting_subagents_do_not_drive_the_first_one_to_another_pipeline():
    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=5))).start(2) as cluster:
        assert verify_outputs(cluster, start_subagents(cluster, interval_s=0.1, task_count=220)) == 1
        assert [event["reason"] for event in cluster.world.get_events("attempt_started")] == ["new"] * 3


def test_other_namespace_shares_nothing_with_a_running_prompt():
    with SimulatedCluster(config=CONFIG).start(1) as cluster:
        assert verify_outputs(cluster, start_subagents(cluster, ("first", "second"))) == 2


@pytest.mark.parametrize("interval_s", [0.0, 0.05])
def test_subagents_of_a_cached_conversation_fit_into_the_memory_of_one(interval_s):
    with SimulatedCluster(config=limit_memory(CONFIG, 2.5)).start(1) as cluster:
        (conversation := Conversation(cluster)).run_turn()
        cluster.world.run_for(1)
        subagents = start_subagents(cluster, ("user",) * 4, interval_s, conversation.prompt_ids)
        assert verify_outputs(cluster, subagents) == 0
        streams = [client.stream for _, client in subagents]
        assert max(item.token_times[0] for item in streams) < min(item.token_times[-1] for item in streams)


def test_subagents_continue_the_prefix_of_a_cancelled_one():
    with SimulatedCluster(config=CONFIG).start(1) as cluster:
        (_, first), *others = start_subagents(cluster, interval_s=0.3)
        first.cancel(cluster.entries[0])
        assert verify_outputs(cluster, others) == 1
        assert all(client.stream.cached_tokens > 0 for _, client in others)


def count_computed_prefixes(cluster):
    return cluster.find_holder(0, 0).node.get_statistics()["positions_processed_total"] // PROMPT_COUNT


def test_one_subagent_continues_the_prefix_after_the_first_client_has_left():
    with SimulatedCluster(config=CONFIG).start(1) as cluster:
        (_, first), *others = start_subagents(cluster, ("user",) * 6, 0.05)
        first.disconnect()
        verify_outputs(cluster, others)
        assert count_computed_prefixes(cluster) == 1


def test_subagents_that_lost_all_blocks_replay_their_prefix_once():
    with SimulatedCluster(config=CONFIG).start(1) as cluster:
        subagents = start_subagents(cluster, ("user",) * 4)
        cluster.wait_until(lambda: all(client.stream.texts for _, client in subagents))
        assert not any(client.is_finished for _, client in subagents)
        for stage in cluster.stages:
            stage.process.kill()
            cluster.start_stage(stage.stage_index, 0)
        verify_outputs(cluster, subagents)
        assert count_computed_prefixes(cluster) == 1


def test_waiting_subagents_survive_the_loss_of_their_pipeline():
    with SimulatedCluster(config=CONFIG).start(2) as cluster:
        subagents = start_subagents(cluster, interval_s=0.2)
        [pipeline] = {event["pipeline"] for event in cluster.world.get_events("attempt_started")}
        next(stage for stage in cluster.stages if stage.pipeline == pipeline).process.kill()
        verify_outputs(cluster, subagents)


@pytest.mark.extended
@pytest.mark.parametrize(("pipeline_count", "prefix_s"), [(1, 8), (2, 8), (1, 16)])
def test_subagents_wait_only_for_the_prefix_of_one_with_a_long_suffix(pipeline_count, prefix_s):
    model = replace(CONFIG.model, max_context_tokens=3 * PROMPT_COUNT)
    config = replace(CONFIG, model=model, compute=ComputeConfig(prefill_delay_ms=1000 * prefix_s / PROMPT_COUNT))
    with SimulatedCluster(config=config).start(pipeline_count) as cluster:
        first = cluster.submit_request([*range(PROMPT_COUNT), *[99] * (PROMPT_COUNT + 500)], SAMPLING, user="user")
        cluster.world.run_for(0.3)
        subagents = start_subagents(cluster, ("user",) * 6, 0.05)
        verify_outputs(cluster, subagents)
        cluster.verify_completion()
        assert not any(client.error_codes for client in cluster.clients)
        assert max(item.stream.token_times[0] for _, item in subagents) - first.stream.sent_at < 1.5 * prefix_s
        max_count = (pipeline_count + 1.5) * PROMPT_COUNT  # An idle pipeline is as quick, so it may compute one too.
        assert sum_statistic(cluster, "positions_processed_total") < model.stage_count * max_count
