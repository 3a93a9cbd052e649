"""A group that drains have left with one member confirms no cancel and no DELETE. All durations are virtual."""

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from tests.support.entry import EntryCluster


def drain_entries(cluster, entries):
    for entry in entries:
        entry.drain()
        cluster.wait_until(lambda entry=entry: not entry.process.is_alive, 25)


def test_delete_changes_nothing_until_a_second_store_can_record_it():
    with EntryCluster().start() as cluster:
        (key,), (last, *others) = cluster.complete_requests(1), cluster.entries
        drain_entries(cluster, others)
        for _ in range(2):  # A 404 would tell a client that its first try had succeeded.
            with pytest.raises(UnavailableError, match="start another entry node"):
                cluster.delete_request(last, key)
        cluster.verify_request(last, key)
        cluster.start_entry(others[0].disk, host=others[0].host)
        cluster.world.run_for(5)
        cluster.delete_request(last, key)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(last, key)
        assert not cluster.count_copies()


def test_cancel_is_refused_and_stops_no_stream():
    with EntryCluster().start() as cluster:
        last, *others = cluster.entries
        state = cluster.accept_request(last, "key", max_tokens=500)
        drain_entries(cluster, others)
        assert state.outcome is None
        with pytest.raises(UnavailableError, match="start another entry node"):
            cluster.cancel_request(last, "key")
        cluster.wait_until(lambda: state.outcome, 120)
        cluster.verify_request(last, "key")
