"""An outcome's retention starts when a majority has it. All durations are virtual."""

import pytest

from stagewire.entry.errors import UnavailableError
from tests.support.request_log import LogCluster

LIFETIME_S = 10


@pytest.mark.parametrize("has_rebooted", [False, True])
@pytest.mark.parametrize("outage_s", [0.6 * LIFETIME_S, 2 * LIFETIME_S])
def test_outcome_that_was_proposed_during_an_outage_is_readable_for_its_own_lifetime(outage_s, has_rebooted):
    with LogCluster() as cluster:
        first, *others = cluster.start().nodes
        request = first.create_request("key")
        cluster.world.run_for(1)
        for node in others:
            node.lose_power() if has_rebooted else node.process.kill()
        with pytest.raises(UnavailableError):
            first.decide_request(request, lifetime_s=LIFETIME_S)
        cluster.world.run_for(outage_s)
        for node in others:
            cluster.restart_node(node)
        cluster.wait_until_stable()
        assert first.read_request(request).status == "decided"
        cluster.world.run_for(LIFETIME_S - 1.5)
        assert [node.read_request(request).status for node in cluster.nodes] == ["decided"] * 3
        cluster.world.run_for(2)
        assert [node.read_request(request).status for node in cluster.nodes] == ["erased"] * 3
