"""A fetch of KV blocks that takes many seconds in all. Durations are virtual."""

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import count_processed_positions, get_attempt_reasons, start_streams


def test_advancing_fetch_causes_neither_a_takeover_nor_a_replay():
    prompt_count, max_tokens = 4000, 400
    with SimulatedCluster(config=SMALL_CONFIG).start() as cluster:
        start_streams(cluster, 1, prompt_count, max_tokens)
        cluster.world.run_for(1)
        cluster.find_holder(0, 1).process.kill()
        cluster.limit_link_rate(prompt_count / 4 / 15)  # A row is a quarter of an activation, so all take 15 s.
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), cluster.start_stage(1, 0).host)
        cluster.verify_completion(timeout_s=300)
        assert "takeover" not in get_attempt_reasons(cluster)
        assert count_processed_positions(cluster) <= prompt_count + max_tokens + 2 * BLOCK_POSITIONS
