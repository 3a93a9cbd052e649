"""After a long downtime, a backup that lacks an answer does not erase it on the other holders."""

import pytest

from stagewire.entry.errors import RequestNotFoundError
from tests.entry.test_long_downtimes import DAY_S, YEAR_S, restart_entries, stop_entries
from tests.support.entry import EntryCluster, shorten_tombstones


@pytest.mark.extended
@pytest.mark.parametrize("offset_s", [DAY_S, YEAR_S])
@pytest.mark.parametrize(("entry_count", "restored_count"), [(2, 1), (3, 1), (3, 2), (5, 2)])
def test_answers_that_are_later_than_a_backup_survive(entry_count, restored_count, offset_s):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        cluster.world.run_for(2)
        backups = {entry: entry.disk.create_snapshot() for entry in cluster.entries[:restored_count]}
        request_ids = cluster.complete_requests(entry_count)
        stop_entries(cluster, entries := cluster.entries, offset_s)
        for entry, disk in backups.items():
            cluster.restart_entry(entry, disk)
        restart_entries(cluster, entries[restored_count:])
        for entry, request_id in zip(cluster.entries, request_ids, strict=True):
            cluster.verify_request(entry, request_id)
            assert cluster.count_copies()[request_id] >= min(entry_count, 3)


@pytest.mark.extended
def test_answer_survives_a_backup_that_is_restored_soon_after_another_downtime():
    with EntryCluster().start() as cluster:
        stop_entries(cluster, entries := cluster.entries, 120)
        restored, *others = restart_entries(cluster, entries)
        backup = restored.disk.create_snapshot()
        cluster.world.run_for(5)
        (request_id,) = cluster.complete_requests(1)
        stop_entries(cluster, cluster.entries, 120)
        cluster.restart_entry(restored, backup)
        stop_entries(cluster, [], DAY_S)
        restart_entries(cluster, others)
        cluster.verify_request(cluster.entries[0], request_id)


@pytest.mark.extended
def test_backup_from_before_an_outage_does_not_restore_an_answer_that_expired_after_it(monkeypatch):
    shorten_tombstones(monkeypatch)
    with EntryCluster(retention_s=8).start() as cluster:
        cluster.complete_requests(1)
        stop_entries(cluster, entries := cluster.entries, DAY_S)
        backup = entries[0].disk.create_snapshot()
        entries = restart_entries(cluster, entries)
        cluster.world.run_for(20)
        cluster.restart_entry(entries[0], backup)
        cluster.world.run_for(3)
        assert not cluster.count_copies()


def test_delete_on_a_full_disk_after_a_long_downtime_does_not_expire_other_answers():
    with EntryCluster().start() as cluster:
        deleted_id, request_id = cluster.complete_requests(2)
        stop_entries(cluster, entries := cluster.entries, DAY_S)
        for entry in restart_entries(cluster, entries):
            entry.disk.is_full = True
        cluster.delete_request(entry, deleted_id)
        cluster.world.run_for(3)
        cluster.verify_request(entry, request_id)


@pytest.mark.extended
@pytest.mark.parametrize("is_full", [False, True])
def test_backup_restores_no_expired_answer_after_further_downtimes(is_full):
    with EntryCluster(retention_s=8).start() as cluster:
        stop_entries(cluster, entries := cluster.entries, DAY_S)
        entries = restart_entries(cluster, entries)
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(1)
        backup = entries[0].disk.create_snapshot()
        for day_count in (2, 3):
            stop_entries(cluster, entries, day_count * DAY_S)
            entries = restart_entries(cluster, entries)
        cluster.wait_until(lambda: not cluster.count_copies(), 10)
        for entry in entries[1:]:
            entry.disk.is_full = is_full
        cluster.world.run_for(70)
        cluster.restart_entry(entries[0], backup)
        cluster.world.run_for(15)
        assert not cluster.count_copies()
        for entry in cluster.entries:
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(entry, request_id)
