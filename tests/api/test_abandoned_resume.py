"""A resume continues after its client has disconnected, but moves no request."""

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.tenancy.quotas import Quotas
from tests.support.entry import PRINCIPAL, EntryCluster


@pytest.mark.parametrize("is_retry", [False, True])
@pytest.mark.parametrize("is_driver_killed", [False, True])
def test_resume_without_a_client_takes_nothing_over_and_the_request_completes(is_retry, is_driver_killed):
    with EntryCluster().start(entry_count=3) as cluster:
        first, second, _ = cluster.entries
        quotas = second.process.run(Quotas, second.node.service, second.node.exchange, dict, second.process.clock)
        cluster.accept_request(first, "id", is_idempotent=True, max_tokens=400)
        if is_driver_killed:
            first.process.kill()
        if is_retry:
            call = quotas.submit_request(cluster.create_record("id", max_tokens=400), is_idempotent=True)
        else:
            call = quotas.resume_request("id", PRINCIPAL, None, None)
        with pytest.raises(UnavailableError, match="has disconnected"):
            second.process.run_until_complete(call)
        assert second.node.service.actor.takeover_count == 0
        cluster.world.run_for(30)
        cluster.verify_request(second, "id")


def test_resume_with_a_client_takes_the_request_over():
    with EntryCluster().start(entry_count=3) as cluster:
        first, second, _ = cluster.entries
        quotas = second.process.run(Quotas, second.node.service, second.node.exchange, dict, second.process.clock)
        cluster.accept_request(first, "id", max_tokens=400)
        with quotas.attach_client("id", PRINCIPAL):
            second.process.run_until_complete(quotas.resume_request("id", PRINCIPAL, None, None))
        assert second.node.service.actor.takeover_count == 1
