"""The request log on a real disk."""

import asyncio
import shutil
import sqlite3
import stat
from contextlib import closing
from types import SimpleNamespace

import pytest

from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError, open_disk
from stagewire.entry.request_log.disk_space import MAX_CHECKPOINT_BYTES
from stagewire.entry.request_log.tables import PAGE_ROW_COUNT
from stagewire.errors import UsageError
from tests.support.disk_log import create_answer, create_request, open_log, read_wal_frames
from tests.support.filesystems import mount_tmpfs, requires_mount


async def store_answer(log, key, body):
    await log.write_registers([create_request(key, body)])
    await log.write_registers([create_answer(key, body)])


async def test_newer_format_is_refused_and_left_unchanged(tmp_path):
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; PRAGMA user_version = 6")
    content = (tmp_path / DATABASE_NAME).read_bytes()
    with pytest.raises(UsageError, match="format version 6"):
        async with open_log(tmp_path):
            pass
    assert (tmp_path / DATABASE_NAME).read_bytes() == content


async def test_file_that_is_not_a_database_is_set_aside(tmp_path):
    content = "not a database\n" * 100
    (tmp_path / DATABASE_NAME).write_text(content)
    async with open_log(tmp_path) as log:
        assert log.store.is_writable
    assert [path.read_text() for path in tmp_path.glob(f"{DATABASE_NAME}.damaged-*")] == [content]


async def test_data_directory_is_private_and_exclusive(tmp_path):
    data_directory = tmp_path / "parent" / "data"
    async with open_log(data_directory) as log:
        assert {stat.S_IMODE(path.stat().st_mode) & 0o77 for path in (data_directory, *data_directory.iterdir())} == {0}
        with pytest.raises(UsageError, match="in use by another process"):
            open_disk(data_directory)
    async with open_log(data_directory) as reopened:
        assert reopened.store.store_id == log.store.store_id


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


async def test_repeated_write_still_commits_a_page_so_that_it_is_fsynced(tmp_path):
    async with open_log(tmp_path) as log:
        sizes = []
        for _ in range(2):
            await log.write_registers([create_request("request")])
            sizes.append(len(read_wal_frames(tmp_path / f"{DATABASE_NAME}-wal")))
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
        await log.write_registers([create_request("retained")])
        with pytest.raises(DiskError, match="full"):
            for index in range(100):
                await store_answer(log, str(index), bytes(30_000))
        await log.store.probe_disk()
        assert not log.store.is_writable
        assert [register.key for register in await log.read_registers(["0", "retained"])] == ["0", "retained"]
        await log.expire_answers()
        await log.store.probe_disk()
        assert log.store.is_writable


@pytest.mark.extended
@requires_mount
@pytest.mark.parametrize("size_mib", [8, 200])
async def test_log_that_filled_its_filesystem_recovers_when_requests_expire(tmp_path, size_mib):
    with mount_tmpfs(tmp_path / "data", size_mib):
        async with open_log(tmp_path / "data") as log:
            with pytest.raises(DiskError, match="full"):
                for index in range(10_000):
                    await store_answer(log, str(index), bytes(30_000))
            await log.expire_answers()
            await log.store.probe_disk()
            assert log.store.is_writable


async def test_expired_request_leaves_no_bytes_in_the_file(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_registers([create_answer("request", b"secret" * 5000)])
    assert b"secret" in (tmp_path / DATABASE_NAME).read_bytes()
    async with open_log(tmp_path) as log:
        await log.expire_answers()
    assert b"secret" not in (tmp_path / DATABASE_NAME).read_bytes()


async def test_file_size_levels_off_as_requests_expire(tmp_path):
    sizes = []
    for round_index in range(5):  # The tombstones of one round have expired in the next.
        async with open_log(tmp_path) as log:
            await log.drop_tombstones()
            request_ids = [f"{round_index}-{index}" for index in range(2 * PAGE_ROW_COUNT + 10)]
            await log.write_registers([create_answer(key, bytes(900)) for key in request_ids])
            await log.expire_answers()
        sizes.append((tmp_path / DATABASE_NAME).stat().st_size)
    assert sizes[-1] == sizes[1]


async def test_statement_cache_does_not_keep_the_rows_of_every_batch_size(tmp_path):
    def read_statement_bytes(connection):
        return connection.execute("SELECT sum(mem) FROM sqlite_stmt").fetchone()[0]

    async with open_log(tmp_path) as log:
        for batch_size in range(64, 0, -1):
            await log.write_registers(
                [create_request(f"{batch_size}-{index}", bytes(4096)) for index in range(batch_size)]
            )
        try:
            statement_bytes = await log.disk.run_transaction(read_statement_bytes, durable=False)
        except DiskError:
            pytest.skip("this SQLite has no sqlite_stmt table")
        assert statement_bytes < 2**21
