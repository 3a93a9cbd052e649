"""A store that was down, paused or unable to write loses no request, and catches up before it answers."""

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.entry.request_log import tables
from stagewire.entry.request_log.registers import RowState
from tests.support.entry import EntryCluster, list_missing_addresses

HOUR_S = 3600


def boot_with_clock_offset(cluster, offset_s):
    cluster.start_callbacks.append(lambda machine: setattr(machine.process.clock, "unix_offset_s", offset_s))


def stop_entries_after_missed_delete(cluster):
    """Return the stopped entry nodes. The last one has missed the delete."""
    entries = cluster.entries
    cluster.accept_request(entries[0], "request", max_tokens=3)
    cluster.world.run_for(2)
    entries[2].process.kill()
    cluster.delete_request(entries[0], "request")
    cluster.world.run_for(2)
    for entry in entries:
        entry.process.kill()
    return entries


def assert_unavailable(cluster):
    cluster.world.run_for(12)
    for entry in cluster.entries:
        with pytest.raises(UnavailableError):
            cluster.find_request(entry, "request")


def assert_denied(cluster):
    cluster.world.run_for(12)
    for entry in cluster.entries:
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, "request")


def test_unfinished_request_survives_holders_that_return_in_turn():
    with EntryCluster(retention_s=15, stall_timeout_s=5).start(entry_count=7) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=200)
        cluster.world.run_for(0.2)
        holders = cluster.list_holders("request")
        for entry in holders:
            entry.process.kill()
        cluster.world.run_for(26)
        for entry in holders:
            cluster.restart_entry(entry)
            cluster.world.run_for(10)
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["completed"]


@pytest.mark.parametrize(("downtime_s", "is_stored"), [(1.5 * HOUR_S, False), (8 * 24 * HOUR_S, True)])
def test_unfinished_request_reaches_an_outcome_after_any_downtime(downtime_s, is_stored):
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        cluster.accept_request(entries[0], "request", is_stored=is_stored, max_tokens=200)
        for entry in entries:
            entry.process.kill()
        boot_with_clock_offset(cluster, downtime_s)
        entries = list(map(cluster.restart_entry, entries))
        cluster.wait_until(lambda: cluster.world.get_events("request_finished"), 20)
        assert cluster.find_request(entries[0], "request").outcome


@pytest.mark.parametrize(("offset_s", "is_stored", "restart_count"), [(120, False, 1), (HOUR_S - 10, True, 3)])
def test_clock_that_is_ahead_at_boot_erases_nothing(offset_s, is_stored, restart_count):
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", is_stored=is_stored, max_tokens=3)
        boot_with_clock_offset(cluster, offset_s)
        for entry in cluster.entries[:restart_count]:
            cluster.world.run_for(2)
            cluster.restart_entry(entry)
        cluster.world.run_for(8)
        cluster.verify_request(cluster.entries[0], "request")


def test_store_at_the_address_of_another_holder_serves_nothing_before_a_sync():
    with EntryCluster().start() as cluster:
        first, informed, absent = stop_entries_after_missed_delete(cluster)
        cluster.start_entry(absent.disk, host=informed.host)
        assert_unavailable(cluster)
        cluster.restart_entry(first)
        cluster.start_entry(informed.disk, host=absent.host)
        assert_denied(cluster)


def test_new_store_does_not_make_a_stale_copy_look_synced():
    with EntryCluster().start() as cluster:
        cluster.restart_entry(stop_entries_after_missed_delete(cluster)[2])
        entry = cluster.start_entry()
        assert_unavailable(cluster)
        assert list_missing_addresses(entry) == ["entry-0:7000", "entry-1:7000"]


def test_stale_copy_does_not_replace_a_damaged_tombstone():
    with EntryCluster().start() as cluster:
        damaged, intact, absent = stop_entries_after_missed_delete(cluster)
        damaged.disk.flip_bit(damaged.disk.query_durable_rows("SELECT header FROM registers")[0][0], 10)
        cluster.restart_entry(damaged)
        cluster.restart_entry(absent)
        assert_unavailable(cluster)
        cluster.restart_entry(intact)
        assert_denied(cluster)


def test_store_that_was_paused_serves_no_request_that_was_deleted_meanwhile():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[2]
        cluster.accept_request(entry, "request", max_tokens=3)
        cluster.world.run_for(1)
        entry.process.pause()
        cluster.isolate_machines(entry)
        cluster.delete_request(cluster.entries[0], "request")
        cluster.world.run_for(3)
        entry.process.resume()
        with pytest.raises(UnavailableError):
            cluster.resume_request(entry, "request")
        cluster.network.heal()
        assert_denied(cluster)


def test_store_whose_fsync_hangs_is_unwritable_until_it_ends():
    with EntryCluster().start() as cluster:
        entry, other, _ = cluster.entries
        entry.disk.is_hung = True
        cluster.wait_until(lambda: cluster.sum_statistic("request_log_writable") == 2, 7)
        cluster.world.run_for(1)
        state = cluster.accept_request(entry, "request", max_tokens=400)
        cluster.cancel_request(other, "request")
        cluster.wait_until(lambda: state.status == "cancelled", 1)
        entry.disk.is_hung = False
        cluster.wait_until(lambda: cluster.count_copies()["request"] == 3, 5)


def test_unreadable_store_does_not_keep_a_new_store_unhealthy():
    with EntryCluster().start() as cluster:
        cluster.complete_requests(3)
        cluster.entries[2].disk.is_unreadable = True
        entry = cluster.start_entry()
        cluster.wait_until(lambda: entry.is_started and entry.node.check_health() is None, 5)


@pytest.mark.parametrize("fault", ["two_restarts", "pause", "failing_disk"])
def test_cancelled_request_stays_absent_when_holders_return_after_its_expiry(fault):
    with EntryCluster(retention_s=5).start() as cluster:
        entry, *others = cluster.entries
        cluster.accept_request(entry, "request", max_tokens=500)
        cluster.start_entry()
        cluster.world.run_for(0.5)
        if fault == "two_restarts":
            for other in others:
                other.process.kill()
        elif fault == "pause":
            others[0].process.pause()
        else:
            others[0].disk.failing_fsync_count = 10_000
        cluster.isolate_machines(others[0])
        cluster.cancel_request(entry, "request")
        cluster.world.run_for(8)
        cluster.network.heal()
        others[0].disk.failing_fsync_count = 0
        for other in others:
            other.process.resume() if other.process.is_alive else cluster.restart_entry(other)
        cluster.world.run_for(15)
        assert not cluster.count_copies() and not cluster.count_drivers()
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["cancelled"]


def test_full_disks_record_the_outcome_of_a_running_request():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=200)
        cluster.world.run_for(1.1)
        for entry in cluster.entries:
            entry.disk.is_full = True
        cluster.wait_until(lambda: state.outcome)
        cluster.world.run_for(3)
        for entry in cluster.entries:
            assert entry.disk.query_durable_rows("SELECT state FROM registers") == [(RowState.DECIDED,)]
            assert not entry.disk.query_durable_rows("SELECT 1 FROM metadata WHERE key = 'checkpoints'")


def test_draining_store_erases_a_request_that_was_deleted_while_it_was_cut_off():
    with EntryCluster().start() as cluster:
        entry, other, _ = cluster.entries
        (request_id,) = cluster.complete_requests(1)
        cluster.accept_request(entry, "stream", max_tokens=1500).subscribe(lambda: None)
        entry.drain()
        cluster.network.cut_links([entry.host], [each.host for each in cluster.entries[1:]], udp=False)
        cluster.world.run_for(3)
        cluster.delete_request(other, request_id)
        for connection in list(other.process.endpoint.connections):  # The write to the draining store is lost.
            connection.reset()
        cluster.network.heal()
        cluster.wait_until(lambda: not cluster.count_copies([entry])[request_id], 12)


def test_rolling_restart_keeps_the_requests_of_two_crashed_stores_readable():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        for entry in (crashed := cluster.entries[1:]):
            entry.process.kill()
            cluster.start_entry()
        for entry in cluster.entries:
            cluster.world.run_for(4)
            cluster.restart_entry(entry)
        cluster.world.run_for(2)
        cluster.assert_unavailable_until_forgotten(cluster.entries[0], request_id, crashed)
        cluster.verify_request(cluster.entries[0], request_id)
        assert not list_missing_addresses(cluster.entries[0])


def test_answer_survives_when_every_holder_boots_with_its_clock_far_ahead():
    with EntryCluster().start() as cluster:
        (request_id,), entries = cluster.complete_requests(1), cluster.entries
        cluster.world.run_for(1)
        for entry in entries:
            entry.process.kill()
        boot_with_clock_offset(cluster, 3 * HOUR_S)
        entries = list(map(cluster.restart_entry, entries))
        cluster.world.run_for(3)
        cluster.verify_request(entries[0], request_id)


def test_request_of_cut_off_nodes_that_joined_through_another_seed_is_not_denied():
    with EntryCluster().start() as cluster:
        cluster.seeds = [cluster.stages[2].process.address]
        joiners = [cluster.start_entry() for _ in range(2)]
        cluster.isolate_machines(cluster.stages[2], *joiners)
        cluster.world.run_for(5)
        cluster.accept_request(joiners[0], "request")
        with pytest.raises(UnavailableError):
            cluster.find_request(cluster.entries[0], "request")


def test_request_on_one_surviving_disk_continues_beside_nodes_at_new_addresses():
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        cluster.accept_request(entries[0], "request", max_tokens=100)
        for entry in entries:
            entry.lose_power()
        survivor = cluster.restart_entry(entries[0])
        for _ in range(2):
            cluster.start_entry()
        cluster.world.run_for(5)
        cluster.assert_unavailable_until_forgotten(survivor, "request", entries[1:])
        cluster.wait_until(lambda: cluster.world.get_events("request_finished"), 35)
        cluster.verify_request(survivor, "request")


def test_rebuild_of_the_indexes_may_outlast_the_disk_timeout(monkeypatch):
    with EntryCluster().start() as cluster:
        (request_id,), entry = cluster.complete_requests(1), cluster.entries[0]
        repair_tables, repair_times = tables.repair_tables, []

        def repair_slowly(connection, damaged_row_ids):
            repair_times.append(cluster.world.now)
            repair_tables(connection, damaged_row_ids)
            entry.disk.is_hung = True
            cluster.world.call_later(8, setattr, entry.disk, "is_hung", False)

        monkeypatch.setattr(tables, "repair_tables", repair_slowly)
        store = entry.node.service.log.context.store
        entry.process.run(store._handle_disk_error, tables.DamagedRowError())
        cluster.wait_until(lambda: cluster.sum_statistic("request_log_writable") == 3, 15)
        assert repair_times == [pytest.approx(cluster.world.now - 8, abs=1)]
        cluster.verify_stored_request(entry, request_id)
