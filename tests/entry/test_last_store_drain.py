"""The drain of the last store does not wait for a dead one, which has no majority when it returns."""

import pytest

from tests.entry.test_acknowledgements import assert_never_served
from tests.entry.test_lost_stores import lose_entry
from tests.support.entry import EntryCluster

pytestmark = pytest.mark.extended


def drain_remaining_entries(cluster):
    last, other = cluster.entries
    other.drain(is_command=True)
    cluster.wait_until(lambda: not other.process.is_alive, 5)
    last.drain(is_command=True)
    cluster.world.run_for(10)
    return last


@pytest.mark.parametrize("is_deleted", [False, True])
def test_drain_does_not_wait_for_a_lost_store_that_has_every_tombstone(is_deleted):
    with EntryCluster(retention_s=5).start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        if is_deleted:
            cluster.delete_request(cluster.entries[0], request_id)
        cluster.world.run_for(10)
        lose_entry(cluster, cluster.entries[2])
        assert not drain_remaining_entries(cluster).process.is_alive
        assert not cluster.world.get_events("request_log_drain_incomplete")


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("has_disk", [False, True])
def test_lost_store_that_lacks_a_tombstone_serves_nothing_after_the_last_drain(has_disk, is_deleted):
    with EntryCluster(retention_s=25).start() as cluster:
        (request_id,), (*drained, lost) = cluster.complete_requests(1), cluster.entries
        lose_entry(cluster, lost)
        if is_deleted:
            cluster.delete_request(cluster.entries[0], request_id)
        cluster.wait_until(lambda: not cluster.count_copies(), 30)
        assert not drain_remaining_entries(cluster).process.is_alive
        assert not cluster.world.get_events("request_log_drain_incomplete")
        cluster.start_entry(lost.disk if has_disk else None, host=lost.host)
        for entry in drained:
            cluster.start_entry(host=entry.host)
        cluster.world.run_for(1)
        assert_never_served(cluster, cluster.entries, [request_id], 10)
        assert not cluster.count_copies()
