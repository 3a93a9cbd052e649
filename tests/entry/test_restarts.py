"""SIGTERM often precedes a restart, so it leaves a group no less able to survive a loss."""

import pytest

from tests.support.entry import EntryCluster, list_missing_addresses


def stop_entries(cluster, *entries):
    for entry in entries:
        entry.drain()
    cluster.wait_until(lambda: not any(entry.process.is_alive for entry in entries), 2)


@pytest.mark.parametrize(("entry_count", "crash_count"), [(3, 1), (5, 2)])
def test_crashes_during_a_restart_need_no_operator(entry_count, crash_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        keys, (restarted, *others) = cluster.complete_requests(8), cluster.entries
        cluster.accept_request(restarted, "unfinished", max_tokens=400)
        stop_entries(cluster, restarted)
        for entry in others[:crash_count]:
            entry.process.kill()
        cluster.world.run_for(1)
        entry = cluster.restart_entry(restarted)
        cluster.wait_until(lambda: cluster.get_finish_events("unfinished"), 30)
        for key in (*keys, "unfinished"):
            cluster.verify_request(entry, key)
        assert not list_missing_addresses(entry)


@pytest.mark.parametrize("interval_s", [0, 0.0005, 0.002, 0.02, 1])
def test_two_of_three_entry_nodes_stop_for_good(interval_s):
    with EntryCluster().start() as cluster:
        keys, (first, second, last) = cluster.complete_requests(8), cluster.entries
        first.drain()
        cluster.world.run_for(interval_s)
        stop_entries(cluster, second)
        cluster.wait_until(lambda: not first.process.is_alive, 2)
        for key in keys:
            cluster.verify_request(last, key)
        assert not cluster.world.get_events("request_log_drain_incomplete")
