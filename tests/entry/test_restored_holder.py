"""After a long downtime, a backup that lacks an answer does not erase it on the other holders."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from stagewire.entry.records import Outcome
from stagewire.entry.request_log import retention
from stagewire.entry.request_log.copies import create_tombstone, encode_record
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.dormancy import is_outcome_confirmed, is_outcome_denied
from stagewire.entry.request_log.log_messages import Downtime
from stagewire.entry.request_log.request_log import RequestLog
from tests.entry.test_dormant_outcomes import DAY_S, YEAR_S, restart_entries, stop_entries
from tests.support.entry import UNIX_TIME, EntryCluster, create_copy, create_record, open_log
from tests.support.known_bugs import KnownBugError, expect_symptom


def advance_clock(log, duration_s):
    clock = log._environment.clock
    unix_time, now = clock.get_unix_time() + duration_s, clock.now() + duration_s
    clock.get_unix_time, clock.now = lambda: unix_time, lambda: now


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
@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="a backup that is restored soon after a downtime erases late holders' answers",
)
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
        with expect_symptom():
            assert cluster.count_copies()[request_id]


@pytest.mark.extended
def test_backup_from_before_an_outage_does_not_restore_an_answer_that_expired_after_it(monkeypatch):
    monkeypatch.setattr(retention, "MAX_DOWNTIME_S", 1)
    with EntryCluster(retention_s=8).start() as cluster:
        cluster.complete_requests(1)
        stop_entries(cluster, entries := cluster.entries, DAY_S)
        backup = entries[0].disk.create_snapshot()
        entries = restart_entries(cluster, entries)
        cluster.world.run_for(20)
        cluster.restart_entry(entries[0], backup)
        cluster.world.run_for(3)
        assert not cluster.count_copies()


async def test_two_long_downtimes_in_a_row_count_as_one_only_for_expiries(tmp_path):
    for day_count in range(3):
        async with open_log(tmp_path, unix_time=UNIX_TIME + day_count * DAY_S) as log:
            downtime = log.get_downtime()
    assert downtime == Downtime(UNIX_TIME + DAY_S, UNIX_TIME + 2 * DAY_S, DAY_S + 60)


async def test_downtime_that_makes_no_row_dormant_is_reported_after_a_restart(tmp_path):
    for offset_s in (0, 1800, 1805):
        async with open_log(tmp_path, unix_time=UNIX_TIME + offset_s) as log:
            downtime = log.get_downtime()
    assert downtime == Downtime(UNIX_TIME, UNIX_TIME + 1805, 60)


def test_holder_with_a_duplicate_record_confirms_an_answer_and_a_later_request_denies_it():
    outcome = Outcome("completed", "length", finished_at=10)
    answer = create_copy("request", recorded_on=("a", "b"), outcome=outcome, is_dormant=True)
    for created_at, is_duplicate in [(1, True), (11, False)]:
        record = encode_record(replace(create_record("request"), created_at=created_at))
        copies = {"a": answer, "b": replace(answer, record=record, outcome=None)}
        assert is_outcome_confirmed(answer, copies, None) == is_duplicate != is_outcome_denied(answer, copies)


async def test_delete_on_a_full_disk_after_a_long_downtime_does_not_expire_other_answers(tmp_path, monkeypatch):
    async with open_log(tmp_path) as log:
        await log.write_copies([create_copy("answer", outcome=Outcome("completed", "length"))])
    monkeypatch.setattr(RequestLog, "_write_metadata", AsyncMock(side_effect=DiskError("database or disk is full")))
    for _ in range(2):
        async with open_log(tmp_path, unix_time=UNIX_TIME + DAY_S) as log:
            await log.write_copies([create_tombstone(create_copy("other"), "deleted", UNIX_TIME + DAY_S)])
            assert (await log.read_copies(["answer"], 1)).copies


async def test_uptime_between_two_downtimes_ages_an_answer(tmp_path):
    for day_count in range(3):
        async with open_log(tmp_path, unix_time=UNIX_TIME + day_count * DAY_S) as log:
            downtime = log.get_downtime()
            advance_clock(log, 40)
            await log.save_clock()
    assert downtime.started_at - downtime.min_lifetime_s == UNIX_TIME + 40 - (60 - 40)


@pytest.mark.parametrize(("uptime_s", "is_confirmed"), [(600, True), (8 * DAY_S, False)])
async def test_old_downtime_neither_confirms_nor_denies_an_answer(tmp_path, uptime_s, is_confirmed):
    for offset_s in (0, 120):
        async with open_log(tmp_path, unix_time=UNIX_TIME + offset_s) as log:
            advance_clock(log, uptime_s)
            downtime = log.get_downtime()
    outcome = Outcome("completed", "length", finished_at=UNIX_TIME + 60)
    answer = create_copy("request", recorded_on=("a", "b"), outcome=outcome, is_dormant=True)
    copies = {"a": answer, "b": downtime}
    assert (is_outcome_confirmed(answer, copies, None), is_outcome_denied(answer, copies)) == (is_confirmed, False)


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="after three long downtimes in a row, a backup brings expired answers back",
)
async def test_downtime_before_an_answer_does_not_extend_its_lifetime(tmp_path):
    for day_count in range(4):
        async with open_log(tmp_path, unix_time=UNIX_TIME + day_count * DAY_S) as log:
            downtime = log.get_downtime()
            advance_clock(log, 40)
            await log.save_clock()
    outcome = Outcome("completed", "length", finished_at=UNIX_TIME + DAY_S + 1)
    answer = create_copy("request", recorded_on=("a", "b"), outcome=outcome, is_dormant=True)
    with expect_symptom():
        assert is_outcome_denied(answer, {"a": answer, "b": downtime})
