"""The work for requests with one long prefix grows with their number, and none waits for computed positions."""

import random
from types import SimpleNamespace

from stagewire.model.interface import SamplingParams
from stagewire.pipeline.head import prefix_order
from stagewire.pipeline.head.prefix_order import PrefixOrder
from stagewire.pipeline.messages import MIN_COSTLY_POSITIONS, SequenceSpec, pack_token_ids
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.pipeline.test_shared_prefixes import start_subagents, verify_outputs
from tests.support.conversations import CONFIG, Conversation

SUBAGENT_COUNT = 12


def count_common_items(first, second):
    return max(count for count in range(min(len(first), len(second)) + 1) if first[:count] == second[:count])


def test_neighbors_equal_those_of_pairwise_comparisons():
    generator, order, attempts = random.Random(0), PrefixOrder(), []
    for index in range(120):
        if attempts and generator.random() < 0.3:
            order.remove_attempt(attempts.pop(generator.randrange(len(attempts))))
        suffix = generator.choices([1, 256, 257], k=generator.randrange(3, 8))
        token_ids = [0] * (MIN_COSTLY_POSITIONS - 2) + suffix
        spec = SequenceSpec("", "", pack_token_ids(token_ids), 1, SamplingParams(1), generator.choice("ab"))
        order.add_attempt(attempt := SimpleNamespace(index=index, suffix=suffix, spec=spec))
        expected = {
            other.index: MIN_COSTLY_POSITIONS - 2 + count
            for other in attempts
            if other.spec.cache_namespace == spec.cache_namespace
            and (count := count_common_items(suffix, other.suffix)) >= 2
        }
        neighbors = [(other.index, count) for other, count in order.iterate_neighbors(attempt)]
        assert dict(neighbors) == expected
        assert [count for _, count in neighbors] == sorted(expected.values(), reverse=True)
        attempts.append(attempt)


def test_subagents_of_a_cached_prefix_start_together_after_two_comparisons_each(monkeypatch):
    comparisons, count_common_positions = [], prefix_order._count_common_positions
    monkeypatch.setattr(
        prefix_order, "_count_common_positions", lambda *pair: comparisons.append(pair) or count_common_positions(*pair)
    )
    with SimulatedCluster(config=CONFIG).start(1) as cluster:
        (conversation := Conversation(cluster)).run_turn()
        cluster.network.add_conditions(LinkConditions(delay_s=(delay_s := 0.1)))
        cluster.world.run_for(5)
        subagents = start_subagents(cluster, ("user",) * SUBAGENT_COUNT, 0.0, conversation.prompt_ids, 1)
        assert verify_outputs(cluster, subagents) == 0
        first_token_times = [client.stream.token_times[0] for _, client in subagents]
        assert max(first_token_times) - min(first_token_times) < SUBAGENT_COUNT * delay_s  # Half a round trip each.
        assert len(comparisons) <= 2 * SUBAGENT_COUNT
