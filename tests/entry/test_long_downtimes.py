"""A downtime of all stores, which only wall clocks can measure, neither erases an answer nor restores an erased one."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from tests.support.entry import MEMBER_DEATH_S, UNIX_TIME, EntryCluster

DAY_S = 24 * 3600
YEAR_S = 365 * DAY_S
for_each_offset = pytest.mark.parametrize("offset_s", [pytest.param(DAY_S, marks=pytest.mark.extended), YEAR_S])


def stop_entries(cluster, entries, offset_s):
    """With an `offset_s`, the machines reboot, and later entry nodes have wall clocks that are so far ahead."""
    cluster.world.run_for(1.5)
    for entry in entries:
        entry.lose_power() if offset_s else entry.process.kill()
    cluster.start_callbacks.append(lambda machine: setattr(machine.process.clock, "unix_offset_s", offset_s))


def restart_entries(cluster, entries):
    entries = list(map(cluster.restart_entry, entries))
    cluster.world.run_for(3)
    return entries


@for_each_offset
@pytest.mark.parametrize("is_stored", [False, True])
def test_answer_expires_after_the_rest_of_its_retention_period(offset_s, is_stored):
    with EntryCluster(retention_s=10).start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", is_stored=is_stored, max_tokens=3)
        cluster.world.run_for(3)
        stop_entries(cluster, entries := cluster.entries, offset_s)
        for entry in restart_entries(cluster, entries):
            cluster.verify_stored_request(entry, "request")
        cluster.world.run_for(5)
        assert not cluster.count_copies()


@pytest.mark.extended
@for_each_offset
def test_answer_survives_holders_that_boot_in_turn_and_are_then_drained(offset_s):
    with EntryCluster().start(entry_count=7) as cluster:
        (request_id,) = cluster.complete_requests(1)
        stop_entries(cluster, holders := cluster.list_holders(request_id), offset_s)
        restarted = restart_entries(cluster, restart_entries(cluster, holders[:1]))
        restarted[0].drain(is_command=True)
        cluster.world.run_for(3)
        assert restarted[0].process.is_alive
        for entry in cluster.entries:
            with pytest.raises(UnavailableError):
                cluster.find_request(entry, request_id)
        for entry in restart_entries(cluster, holders[1:]):
            entry.drain(is_command=True)
        cluster.wait_until(lambda: len(cluster.entries) == 2, 20)
        cluster.verify_request(cluster.entries[0], request_id)


@for_each_offset
def test_holder_that_missed_a_delete_does_not_restore_the_answer(offset_s):
    with EntryCluster().start() as cluster:
        (request_id,), entries = cluster.complete_requests(1), cluster.entries
        stop_entries(cluster, entries[2:], offset_s)
        cluster.delete_request(entries[0], request_id)
        stop_entries(cluster, entries, offset_s)
        for entry in restart_entries(cluster, entries):
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(entry, request_id)
        assert not cluster.count_copies()


@for_each_offset
def test_holder_that_missed_a_cancel_does_not_replace_it(offset_s):
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        cluster.accept_request(entries[0], "request", max_tokens=400)
        stop_entries(cluster, entries[2:], offset_s)
        assert cluster.cancel_request(entries[0], "request").status == "cancelled"
        stop_entries(cluster, entries, offset_s)
        for entry in restart_entries(cluster, entries):
            assert cluster.find_request(entry, "request").status == "cancelled"


def test_retry_directly_after_the_boot_returns_the_stored_outcome():
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.cancel_request(cluster.entries[0], "request")
        stop_entries(cluster, entries := cluster.entries, YEAR_S)
        entry, *_ = map(cluster.restart_entry, entries)
        cluster.world.run_for(0.6)
        record = replace(cluster.create_record("request", max_tokens=400), created_at=UNIX_TIME + YEAR_S)
        retry = entry.node.service.submit_request(record, is_idempotent=True)
        assert entry.process.run_until_complete(retry).status == "cancelled"


def test_answer_survives_two_long_downtimes_in_a_row():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        for day_count in (1, 2):
            stop_entries(cluster, entries := cluster.entries, day_count * DAY_S)
            cluster.verify_request(restart_entries(cluster, entries)[0], request_id)


@pytest.mark.extended
@pytest.mark.parametrize("offset_s", [DAY_S, YEAR_S])
def test_answer_with_a_replaced_holder_survives(offset_s):
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        stop_entries(cluster, cluster.entries[2:], 0)
        cluster.start_entry()
        cluster.world.run_for(MEMBER_DEATH_S)
        stop_entries(cluster, entries := cluster.entries, offset_s)
        for entry in restart_entries(cluster, entries):
            cluster.verify_request(entry, request_id)


@pytest.mark.extended
@pytest.mark.parametrize("has_missed_outcome", [False, True])
def test_outcome_that_waits_for_a_holder_is_not_replaced(has_missed_outcome):
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        cluster.accept_request(entries[0], "request", max_tokens=400)
        stop_entries(cluster, entries[2:] * has_missed_outcome, DAY_S)
        cluster.cancel_request(entries[0], "request")
        stop_entries(cluster, entries, DAY_S)
        entry, _ = restart_entries(cluster, entries[::2])
        cluster.world.run_for(12)
        record = replace(cluster.create_record("request", max_tokens=400), created_at=UNIX_TIME + DAY_S)
        with pytest.raises(UnavailableError):
            cluster.find_request(entry, "request")
        assert cluster.submit_record(entry, record).record.request_id == cluster.get_request_id("request")
        restart_entries(cluster, entries[1:2])
        assert cluster.find_request(entry, "request").status == "cancelled"


@pytest.mark.extended
def test_answer_that_a_drain_left_on_one_store_survives():
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.entries[1].drain(is_command=True)
        stop_entries(cluster, entries := cluster.entries[:1], DAY_S)
        cluster.start_entry()
        cluster.verify_request(restart_entries(cluster, entries)[0], request_id)


@pytest.mark.extended
def test_answer_survives_the_loss_of_its_other_holder_during_a_downtime():
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,) = cluster.complete_requests(1)
        stop_entries(cluster, entries := cluster.entries, DAY_S)
        cluster.start_entry(host=entries[1].host)
        cluster.verify_request(restart_entries(cluster, entries[:1])[0], request_id)


@pytest.mark.extended
def test_backups_of_the_first_two_holders_do_not_restore_an_expired_answer():
    with EntryCluster(retention_s=10).start(entry_count=2) as cluster:
        cluster.complete_requests(1)
        cluster.start_entry()
        cluster.world.run_for(2)
        disks = [*(entry.disk.create_snapshot() for entry in cluster.entries[:2]), None]
        cluster.world.run_for(10)
        stop_entries(cluster, entries := cluster.entries, DAY_S)
        for entry, disk in zip(entries, disks, strict=True):
            cluster.restart_entry(entry, disk)
        cluster.world.run_for(4)
        assert not cluster.count_copies()
