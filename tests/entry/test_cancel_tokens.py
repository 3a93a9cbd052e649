"""A cancelled request's outcome has every token that a client has received, and is reported once."""

import pytest

from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import PRINCIPAL, EntryCluster, list_hosts


@pytest.mark.parametrize("resume_delay_s", [-0.5, -0.06, -0.03, 0, 0.03, 0.06, 0.1])
@pytest.mark.parametrize("entry_count", [3, pytest.param(7, marks=pytest.mark.extended)])
def test_second_client_that_resumes_around_a_cancel_gets_no_further_token(entry_count, resume_delay_s):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        first, second, third, *_ = cluster.entries
        hosts = list_hosts(cluster.entries)
        cluster.network.add_conditions(LinkConditions(delay_s=0.02), hosts, hosts)
        states = [cluster.accept_request(first, "request", max_tokens=400)]
        states[0].subscribe(lambda: None)
        request_id = states[0].record.request_id

        async def resume_request():
            states.append(await second.node.service.resume_request(request_id, PRINCIPAL))
            states[-1].subscribe(lambda: None)

        cluster.world.call_later(1 + resume_delay_s, lambda: second.process.spawn(resume_request()))
        cluster.world.run_for(1)
        token_ids = cluster.cancel_request(third, "request").token_ids
        cluster.world.run_for(0.5)
        assert [(state.status, state.token_ids) for state in states] == [("cancelled", token_ids)] * 2
        assert [event["completion_tokens"] for event in cluster.get_finish_events("request")] == [len(token_ids)]
