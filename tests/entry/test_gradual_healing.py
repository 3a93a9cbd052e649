"""The stall timer of a node that was cut off does not apply to requests that were queued elsewhere meanwhile."""

from contextlib import suppress
from random import Random

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster

pytestmark = pytest.mark.extended


async def poll_request(entry, request_id):
    with suppress(UnavailableError):
        await entry.node.service.find_request(request_id, "principal")


@pytest.mark.parametrize("is_polled", [False, True])
@pytest.mark.parametrize("seed", [2, 4, 30, 32])
def test_queued_requests_survive_links_that_return_in_any_order(seed, is_polled):
    random, request_ids = Random(seed), [str(index) for index in range(12)]
    with EntryCluster(seed, stall_timeout_s=10).start(entry_count=random.choice([3, 3, 4])) as cluster:
        *entries, isolated = cluster.entries
        stage_hosts = [stage.host for stage in cluster.stages]
        cluster.network.add_conditions(LinkConditions(delay_s=0.05), stage_hosts, stage_hosts)
        for request_id in request_ids:
            cluster.accept_request(random.choice(entries), request_id, max_tokens=1000)
        cluster.world.run_for(5)
        host_groups = [stage_hosts, *([entry.host] for entry in entries)]
        rules = [cluster.network.cut_links([isolated.host], hosts) for hosts in host_groups]
        cluster.world.run_for(random.uniform(12, 25))
        for rule in random.sample(rules, len(rules)):
            cluster.network.remove_rule(rule)
            for _ in range(random.choice([0, 2, 25])):
                for request_id in request_ids if is_polled else ():
                    isolated.node.service.actor.spawn_task(poll_request(isolated, request_id))
                cluster.world.run_for(0.2)
        cluster.world.run_for(12)
        assert not cluster.world.get_events("request_finished", status="failed")
        assert cluster.count_drivers() == len(request_ids)
