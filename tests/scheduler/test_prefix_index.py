"""The prefix index finds a conversation's holders, and names the cause of each miss."""

import pytest

from stagewire.entry.scheduler.prefix_index import PrefixIndex, PrefixMatch, describe_prefix
from stagewire.pipeline.messages import pack_token_ids
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.support.conversations import CONFIG, Conversation, limit_memory

PROMPT, LOCATION = list(range(1000)), ("node",)


def create_index(*, is_stored=True):
    index = PrefixIndex()
    index.record_prefixes([describe_prefix("scope.0", pack_token_ids(PROMPT), 60, is_stored=is_stored)], LOCATION, 0)
    return index


@pytest.mark.parametrize(("shared_count", "expected_count"), [(1000, 992), (985, 960), (600, 512), (15, 0)])
def test_later_prompt_finds_its_prefix_although_its_end_was_rewritten(shared_count, expected_count):
    match = create_index().find_prefix("scope.0", pack_token_ids([*PROMPT[:shared_count], *[0] * 99]), 1)
    assert match == PrefixMatch(expected_count, (LOCATION,) if expected_count else (), "new")


@pytest.mark.parametrize(
    ("namespace", "now", "is_stored", "cause"),
    [
        ("other.0", 1, True, "new"),
        ("scope.1", 1, True, "deleted"),
        ("scope.0", 60, True, "expired"),
        ("scope.0", 60, False, "not_stored"),
    ],
)
def test_cause_of_a_miss_confirms_no_erased_prompt(namespace, now, is_stored, cause):
    for prompt in (PROMPT, PROMPT[::-1]):
        match = create_index(is_stored=is_stored).find_prefix(namespace, pack_token_ids(prompt), now)
        assert match == PrefixMatch(0, (), cause)


def test_entry_nodes_count_each_prompt_token_as_a_hit_or_a_miss():
    def run_turn(conversation):
        before = read_counters()
        conversation.run_turn()
        return {name: count - before[name] for name, count in read_counters().items() if count > before[name]}

    def read_counters():
        statistics = [entry.node.get_statistics() for entry in cluster.entries]
        names = [name for name in statistics[0] if name.startswith("prefix_cache_")]
        return {name[13:-6]: sum(item[name] for item in statistics) for name in names}

    with SimulatedCluster(config=limit_memory(CONFIG, 1)).start() as cluster:
        conversation = Conversation(cluster, prompt_count=121)
        assert run_turn(conversation) == {"queries": 161, "misses_new": 161}
        assert run_turn(conversation) == {"queries": 201, "hits": 160, "misses_new": 41}
        Conversation(cluster, "large").run_turn()
        assert run_turn(conversation) == {"queries": 241, "misses_evicted": 192, "misses_new": 49}
        for stage in cluster.stages:
            stage.process.kill()
            cluster.start_stage(stage.stage_index, 0)
        cluster.wait_until(lambda: cluster.world.run_for(5) or cluster.is_ready(1))
        assert run_turn(conversation) == {"queries": 281, "misses_lost": 240, "misses_new": 41}
