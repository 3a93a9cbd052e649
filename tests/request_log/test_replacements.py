"""A group adds a replacement promptly, also if its view then has fewer members."""

import pytest

from stagewire.entry.request_log.view_change import REPLACEMENT_DELAY_S
from tests.support.request_log import LogCluster, generate_keys

pytestmark = pytest.mark.extended


def test_five_nodes_survive_a_third_loss_after_one_of_two_lost_nodes_was_replaced():
    with LogCluster().start(5) as cluster:
        first, second, third, *_, survivor = cluster.nodes
        requests = [survivor.complete_request(next(generate_keys(shard))) for shard in range(16)]
        first.lose_power()
        second.lose_power()
        cluster.start_node()
        cluster.world.run_for(5 * REPLACEMENT_DELAY_S)
        third.lose_power()
        cluster.world.run_for(10)
        assert [survivor.read_request(request).content for request in requests] == [each.content for each in requests]
