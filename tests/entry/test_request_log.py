"""The request log on a real disk."""

import asyncio
import shutil
import sqlite3
import stat
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import decode_record
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError, SqliteDisk, open_disk
from stagewire.entry.request_log.disk_space import MAX_CHECKPOINT_BYTES
from stagewire.entry.request_log.log_messages import ChangeCursor
from stagewire.entry.request_log.request_log import PAGE_ROW_COUNT
from stagewire.entry.request_log.retention import MAX_DOWNTIME_S
from stagewire.entry.requests.replicas import StoredProgress
from stagewire.errors import UsageError
from tests.support.entry import UNIX_TIME, create_copy, create_record, open_log
from tests.support.filesystems import mount_tmpfs, requires_mount
from tests.support.known_bugs import KnownBugError, expect_symptom

COMPLETED = Outcome("completed", "length", finished_at=UNIX_TIME, cached_token_count=16)
EXPIRED = {"outcome": COMPLETED, "age_s": 61.0}


async def test_version_1_log_is_migrated(tmp_path):
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        connection.executescript((Path(__file__).parent / "request_log_v1.sql").read_text())
    async with open_log(tmp_path) as log:
        (finished, unfinished), _, _ = await log.read_copies(["finished", "unfinished"], 2**20)
        assert log.store_id == "aaaaaaaaaaaaaaaa"
        assert decode_record(finished.record) == create_record("finished", user="ada", seed=5, stop=("end",))
        assert (finished.token_ids, finished.outcome) == ([1, 300, 70000], COMPLETED)
        assert await log.list_unfinished_requests() == [("unfinished", unfinished.holders)]
        assert log.pop_metadata("roster", dict[str, int]) == dict.fromkeys(unfinished.holders, 0)
        assert log.pop_metadata("cursors", dict[str, ChangeCursor]) == {"b" * 16: ChangeCursor("peer", 9)}
        assert log.pop_metadata("checkpoints", dict[str, StoredProgress])["unfinished"].token_ids == [4, 5]
        await log.verify_rows(0)
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (3,)
        assert connection.execute("SELECT count(checksum) FROM requests").fetchone() == (2,)
    async with open_log(tmp_path) as log:
        assert await log.read_copies(["finished", "unfinished"], 2**20) == ([finished, unfinished], [], [])


async def test_newer_format_is_refused_and_left_unchanged(tmp_path):
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; PRAGMA user_version = 4")
    content = (tmp_path / DATABASE_NAME).read_bytes()
    with pytest.raises(UsageError, match="format version 4"):
        async with open_log(tmp_path):
            pass
    assert (tmp_path / DATABASE_NAME).read_bytes() == content


def test_file_that_is_not_a_database_is_refused(tmp_path):
    (tmp_path / DATABASE_NAME).write_text("not a database\n" * 100)
    with pytest.raises(UsageError, match="not a database"):
        open_disk(tmp_path)


async def test_data_directory_is_private_and_exclusive(tmp_path):
    data_directory = tmp_path / "parent" / "data"
    async with open_log(data_directory) as log:
        assert {stat.S_IMODE(path.stat().st_mode) & 0o77 for path in (data_directory, *data_directory.iterdir())} == {0}
        with pytest.raises(UsageError, match="in use by another process"):
            open_disk(data_directory)
    async with open_log(data_directory) as reopened:
        assert (reopened.store_id, reopened.is_new) == (log.store_id, False)


async def test_shared_directory_keeps_its_mode(tmp_path):
    (tmp_path / "other").touch()
    tmp_path.chmod(0o755)
    async with open_log(tmp_path):
        assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o755
        assert [stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob(f"{DATABASE_NAME}*")] == [0o600] * 3


async def test_restored_database_in_a_shared_directory_becomes_private(tmp_path):
    (tmp_path / "lost+found").mkdir()
    (tmp_path / DATABASE_NAME).touch()
    (tmp_path / DATABASE_NAME).chmod(0o644)
    async with open_log(tmp_path):
        assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob(f"{DATABASE_NAME}*")} == {0o600}


async def test_version_1_record_keeps_its_background_flag(tmp_path):
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection, connection:
        connection.executescript((Path(__file__).parent / "request_log_v1.sql").read_text())
        (record,) = connection.execute("SELECT record FROM requests WHERE request_id = 'unfinished'").fetchone()
        record = msgspec.msgpack.encode(msgspec.msgpack.decode(record) | {"presentation": b'{"background":true}'})
        connection.execute("UPDATE requests SET record = ? WHERE request_id = 'unfinished'", (record,))
    async with open_log(tmp_path) as log:
        assert decode_record((await log.read_copies(["unfinished"], 2**20)).copies[0].record).is_background


async def create_version_2_log(data_directory):
    async with open_log(data_directory) as log:
        await log.write_copies([create_copy("finished", outcome=COMPLETED), create_copy("unfinished")])
    with closing(sqlite3.connect(data_directory / DATABASE_NAME)) as connection:
        connection.execute("PRAGMA user_version = 2")


async def test_version_2_log_does_not_rely_on_the_tombstones_of_expiries(tmp_path):
    await create_version_2_log(tmp_path)
    async with open_log(tmp_path, unix_time=UNIX_TIME + 61) as log:
        (copy,) = (await log.read_copies(["finished", "unfinished"], 2**20)).copies
        assert copy.is_dormant


@pytest.mark.parametrize("version", [1, 2])
async def test_downtime_counts_after_a_crash_that_follows_the_migration(tmp_path, monkeypatch, version):
    if version == 1:
        with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
            connection.executescript((Path(__file__).parent / "request_log_v1.sql").read_text())
    else:
        await create_version_2_log(tmp_path)
    run_transaction = SqliteDisk.run_transaction

    async def crash_after_commit(self, function, *, durable, **options):
        result = await run_transaction(self, function, durable=durable, **options)
        if durable:
            raise InterruptedError
        return result

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(SqliteDisk, "run_transaction", crash_after_commit)
        async with open_log(tmp_path, unix_time=UNIX_TIME + 100):
            pass
    async with open_log(tmp_path, unix_time=UNIX_TIME + 101) as log:
        (copy,) = (await log.read_copies(["finished", "unfinished"], 2**20)).copies
        assert copy.is_dormant


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="an answer that expired on version 2 stores returns with one that was down",
)
async def test_version_2_log_expires_an_answer_during_a_short_downtime(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_copies([create_copy("finished", outcome=COMPLETED, age_s=50.0)])
    await create_version_2_log(tmp_path)
    async with open_log(tmp_path, unix_time=UNIX_TIME + 20) as log:
        with expect_symptom():
            assert not (await log.read_copies(["finished"], 2**20)).copies


async def test_version_2_log_is_readable_if_its_migration_cannot_be_written(tmp_path, monkeypatch):
    await create_version_2_log(tmp_path)
    run_transaction = SqliteDisk.run_transaction

    async def fail_writes(self, function, *, durable, reserve_fraction=0.0):
        if durable:
            raise DiskError("database or disk is full")
        return await run_transaction(self, function, durable=durable)

    monkeypatch.setattr(SqliteDisk, "run_transaction", fail_writes)
    async with open_log(tmp_path) as log:
        assert (await log.read_copies(["finished"], 2**20)).copies
        monkeypatch.undo()
        await log.probe_disk()
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (3,)


async def test_repeated_write_still_commits_a_page_so_that_it_is_fsynced(tmp_path):
    async with open_log(tmp_path) as log:
        sizes = []
        for _ in range(2):
            await log.write_copies([create_copy("request")])
            sizes.append((tmp_path / f"{DATABASE_NAME}-wal").stat().st_size)
        assert sizes[1] > sizes[0]


async def test_failed_transaction_does_not_fail_its_group(tmp_path):
    disk = open_disk(tmp_path)
    statements = ["CREATE TABLE t (x UNIQUE)", *(f"INSERT INTO t VALUES ({x})" for x in (1, 1, 2)), "SELECT x FROM t"]
    results = await asyncio.gather(
        *(disk.run_transaction(lambda db, sql=sql: db.execute(sql).fetchall(), durable=True) for sql in statements),
        return_exceptions=True,
    )
    await disk.close()
    assert isinstance(results[2], DiskError)
    assert results[-1] == [(1,), (2,)]


async def test_full_disk_stays_readable_and_recovers_when_requests_expire(tmp_path, monkeypatch):
    def get_disk_usage(path):
        used_bytes = sum(file.stat().st_size for file in tmp_path.iterdir())
        return SimpleNamespace(total=2**30, free=2 * MAX_CHECKPOINT_BYTES + 120 * 4096 - used_bytes)

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    async with open_log(tmp_path) as log:
        await log.write_copies([create_copy("retained")])
        with pytest.raises(DiskError, match="full"):
            for index in range(100):
                await log.write_copies([create_copy(str(index), token_ids=[1] * 30_000, **EXPIRED)])
        await log.probe_disk()
        assert not log.is_writable
        assert [copy.request_id for copy in (await log.read_copies(["0", "retained"], 2**20))[0] if copy.record] == [
            "retained"
        ]
        await log.delete_expired_requests()
        await log.probe_disk()
        assert log.is_writable


@pytest.mark.extended
@requires_mount
@pytest.mark.parametrize("size_mib", [8, 200])
async def test_log_that_filled_its_filesystem_recovers_when_requests_expire(tmp_path, size_mib):
    with mount_tmpfs(tmp_path / "data", size_mib):
        async with open_log(tmp_path / "data") as log:
            with pytest.raises(DiskError, match="full"):
                for index in range(10_000):
                    await log.write_copies([create_copy(str(index), token_ids=[1] * 30_000, **EXPIRED)])
            await log.delete_expired_requests()
            await log.probe_disk()
            assert log.is_writable


async def test_expired_request_leaves_no_bytes_in_the_file(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_copies([create_copy("request", token_ids=[*b"secret"] * 5000, **EXPIRED)])
    assert b"secret" in (tmp_path / DATABASE_NAME).read_bytes()
    async with open_log(tmp_path) as log:
        await log.delete_expired_requests()
    assert b"secret" not in (tmp_path / DATABASE_NAME).read_bytes()


async def test_file_size_levels_off_as_requests_expire(tmp_path):
    sizes = []
    for round_index in range(5):  # The tombstones of one round have expired in the next.
        async with open_log(tmp_path, unix_time=UNIX_TIME + 2 * MAX_DOWNTIME_S * round_index) as log:
            request_ids = [f"{round_index}-{index}" for index in range(2 * PAGE_ROW_COUNT + 10)]
            await log.write_copies([create_copy(key, token_ids=[1] * 900, **EXPIRED) for key in request_ids])
            await log.delete_expired_requests(["a", "b"])
        sizes.append((tmp_path / DATABASE_NAME).stat().st_size)
    assert sizes[-1] == sizes[1]


async def test_change_feed_and_fetch_are_paged(tmp_path):
    request_ids = [str(index) for index in range(2 * PAGE_ROW_COUNT + 10)]
    async with open_log(tmp_path / "source") as source, open_log(tmp_path / "target") as target:
        await source.write_copies([create_copy("unrelated", ("a", "d")), *map(create_copy, request_ids)])
        while ("a", "b") in source.holder_sets:
            await source.add_holders(("a", "b"), ["c"])
        cursor, has_more = ChangeCursor(), True
        while has_more:
            summaries, cursor, has_more = await source.list_changes("c", source.resolve_cursor(cursor))
            missing_ids = await target.find_outdated_requests(summaries)
            while missing_ids:
                copies, missing_ids, _ = await source.read_copies(missing_ids, 10_000)
                assert len(await target.write_copies(copies)) < 100
            assert await target.find_outdated_requests(summaries) == []
        assert dict(await target.list_unfinished_requests()) == dict.fromkeys(request_ids, ("a", "b", "c"))


async def test_holders_merged_from_a_feed_are_visible_to_repair(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_copies([create_copy("request", ("a", "b"))])
        assert await log.find_outdated_requests('[["request", "a,c", 0]]') == []
        assert ("a", "b", "c") in log.holder_sets


@pytest.mark.parametrize("lost_run_id", ["first", "second"])
async def test_cursor_misses_no_change_of_a_restored_disk(tmp_path, lost_run_id):
    cursors = {}
    for run_id in ("first", "second"):
        async with open_log(tmp_path / "data", run_id) as log:
            if run_id == "first":
                shutil.copytree(tmp_path / "data", tmp_path / "backup")
            await log.write_copies([create_copy(f"{run_id}-{index}") for index in range(5)])
            cursors[run_id] = log.get_cursor()
    async with open_log(tmp_path / "backup", "third") as log:
        await log.write_copies([create_copy("after-restore")])
        summaries, _, _ = await log.list_changes("b", log.resolve_cursor(cursors[lost_run_id]))
        assert "after-restore" in summaries


async def test_statement_cache_does_not_keep_the_rows_of_every_batch_size(tmp_path):
    def read_statement_bytes(connection):
        return connection.execute("SELECT sum(mem) FROM sqlite_stmt").fetchone()[0]

    async with open_log(tmp_path) as log:
        for batch_size in range(64, 0, -1):
            await log.write_copies(
                [create_copy(f"{batch_size}-{index}", token_ids=[1] * 4096) for index in range(batch_size)]
            )
        try:
            statement_bytes = await log._disk.run_transaction(read_statement_bytes, durable=False)
        except DiskError:
            pytest.skip("this SQLite has no sqlite_stmt table")
        assert statement_bytes < 2**21
