"""One store that returns with an old copy of an unfinished request neither fails it nor restores it."""

import pytest

from stagewire.entry.errors import RequestNotFoundError
from stagewire.testing.simulation.storage_checks import read_durable_rows
from tests.entry.test_absent_stores import HOUR_S, boot_with_clock_offset
from tests.support.entry import EntryCluster, shorten_tombstones


def test_holder_that_reboots_with_its_clock_ahead_does_not_fail_a_running_request():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=30)
        holder = cluster.entries[2]
        boot_with_clock_offset(cluster, 8 * HOUR_S)
        cluster.stages[1].process.pause()
        cluster.world.run_for(0.1)
        holder.lose_power()
        holder = cluster.restart_entry(holder)
        cluster.world.run_for(0.5)
        assert cluster.find_request(holder, "request").outcome is None
        cluster.stages[1].process.resume()
        cluster.wait_until(lambda: state.outcome)
        assert state.status == "completed"


@pytest.mark.parametrize("is_finished", [False, True])
def test_old_backup_of_one_store_leaves_an_erased_request_unknown(monkeypatch, is_finished):
    shorten_tombstones(monkeypatch)
    with EntryCluster(retention_s=3).start() as cluster:
        entry = cluster.entries[0]
        state = cluster.accept_request(entry, "request")
        cluster.wait_until(lambda: state.outcome or not is_finished)
        cluster.world.run_for(0.1)
        backup = entry.disk.create_snapshot()
        cluster.wait_until(lambda: not any(read_durable_rows(each.disk) for each in cluster.entries))
        cluster.restart_entry(entry, backup)
        for _ in range(15):
            cluster.world.run_for(1)
            for each in cluster.entries:
                with pytest.raises(RequestNotFoundError):
                    cluster.find_request(each, "request")
        assert not cluster.count_copies()
        assert len(cluster.world.get_events("request_finished")) == 1
