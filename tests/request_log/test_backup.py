"""Backups of one store on a real disk."""

import asyncio
import itertools
import shutil
import sqlite3
import stat
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path

import pytest

from stagewire.entry.request_log import backup, disk
from stagewire.entry.request_log.backup import BackupError, create_backup, serve_backups
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from stagewire.errors import UsageError
from tests.support.disk_log import create_answer, open_log
from tests.support.filesystems import mount_tmpfs, requires_mount

KEYS = [f"request-{index}" for index in range(100)]


@asynccontextmanager
async def run_store(data_directory):
    async with open_log(data_directory) as log, serve_backups(log.disk, data_directory):
        await log.write_registers([create_answer(key, bytes(20_000)) for key in KEYS])
        await log.store.truncate_wal()
        yield log


@pytest.fixture
def small_steps(monkeypatch):
    monkeypatch.setattr(disk, "COPY_STEP_PAGE_COUNT", 1)


async def call_during_copy(monkeypatch, log, function):
    """Call `function` on the event loop before each step's transactions, and keep the disk's queue busy."""
    run_transactions, loop = log.disk._run_queued_transactions, asyncio.get_running_loop()

    async def call_function():
        function()
        await asyncio.sleep(0)

    def run_step():
        if log.disk._is_copying:
            asyncio.run_coroutine_threadsafe(call_function(), loop).result()
        run_transactions()
        log.disk._queue.put(disk.Transaction(lambda connection: None, False, loop.create_future(), 0.0))

    monkeypatch.setattr(log.disk, "_run_queued_transactions", run_step)
    await log.store.save_time()


async def test_running_store_commits_during_its_backup(tmp_path, monkeypatch, small_steps):
    async with run_store(tmp_path / "data") as log:
        new_keys, tasks = (f"new-{index}" for index in itertools.count()), []

        def start_write():
            if len(tasks) < 50:
                tasks.append(asyncio.create_task(log.write_registers([create_answer(next(new_keys))])))
                tasks.append(asyncio.create_task(log.store.truncate_wal()))

        await call_during_copy(monkeypatch, log, start_write)
        await create_backup(tmp_path / "data", tmp_path / "backup")
        await asyncio.gather(*tasks)
    assert {path.name for path in tmp_path.iterdir()} == {"data", "backup"}
    modes = {path.name: stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob("backup/*")}
    assert (modes, stat.S_IMODE((tmp_path / "backup").stat().st_mode)) == ({DATABASE_NAME: 0o600}, 0o700)
    async with open_log(tmp_path / "backup") as restored:
        keys = KEYS + [f"new-{index}" for index in range(25)]
        assert [register.key for register in await restored.read_registers(keys)] == keys
        assert restored.store.store_id == log.store.store_id


async def test_backup_ends_although_transactions_roll_back(tmp_path, monkeypatch, small_steps):
    def fail_after_write(connection):
        connection.execute("PRAGMA cache_size = 1")  # Only pages that reached the write-ahead log restart the copy.
        connection.execute("DELETE FROM registers")
        raise DiskError("database or disk is full")

    async def run_failing_transaction():
        with suppress(DiskError):
            await log.disk.run_transaction(fail_after_write, durable=False)

    async with run_store(tmp_path / "data") as log:
        await call_during_copy(monkeypatch, log, lambda: asyncio.create_task(run_failing_transaction()))
        await asyncio.wait_for(create_backup(tmp_path / "data", tmp_path / "backup"), 20)
    async with open_log(tmp_path / "backup") as restored:
        assert len(await restored.read_registers(KEYS)) == len(KEYS)


async def test_node_that_stops_during_a_backup_leaves_none(tmp_path, monkeypatch, small_steps):
    async with run_store(tmp_path / "data") as log:
        await call_during_copy(monkeypatch, log, lambda: log.disk._queue.put(None))
        with pytest.raises(BackupError, match="the node has stopped"):
            await create_backup(tmp_path / "data", tmp_path / "backup")
    assert [path.name for path in tmp_path.iterdir()] == ["data"]


async def test_store_that_is_restored_in_place_is_unproven(tmp_path):
    async with run_store(tmp_path / "data") as log:
        pass
    await create_backup(tmp_path / "data", tmp_path / "backup")
    async with open_log(tmp_path / "data") as reopened:
        assert reopened.store.incarnation == log.store.incarnation
    await create_backup(tmp_path / "data", tmp_path / "latest")
    shutil.copy(tmp_path / "latest" / DATABASE_NAME, tmp_path / "data")
    async with open_log(tmp_path / "data") as restored:
        assert restored.store.incarnation != log.store.incarnation
        assert len(await restored.read_registers(KEYS)) == len(KEYS)


async def test_backup_of_an_older_format_migrates_nothing(tmp_path):
    (tmp_path / "data").mkdir()
    with closing(sqlite3.connect(tmp_path / "data" / DATABASE_NAME)) as connection:
        connection.executescript((Path(__file__).parent / "request_log_v1.sql").read_text())
        expected = list(connection.iterdump())
    await create_backup(tmp_path / "data", tmp_path / "backup")
    for name in ("data", "backup"):
        with closing(sqlite3.connect(tmp_path / name / DATABASE_NAME)) as connection:
            assert list(connection.iterdump()) == expected
            assert connection.execute("PRAGMA user_version").fetchone() == (1,)


async def test_invalid_paths_are_refused(tmp_path):
    (tmp_path / "empty").mkdir()
    async with open_log(tmp_path / "data"):
        for source, destination, message in (
            ("missing", "backup", "missing does not exist"),
            ("empty", "backup", f"has no {DATABASE_NAME}"),
            ("data", "empty", "already exists"),
            ("data", "missing/backup", "cannot create a directory in"),
        ):
            with pytest.raises(UsageError, match=message):
                await create_backup(tmp_path / source, tmp_path / destination)
        with pytest.raises(BackupError, match="does not answer"):
            await create_backup(tmp_path / "data", tmp_path / "backup")
    (tmp_path / "data" / DATABASE_NAME).write_text("not a database\n" * 100)
    with pytest.raises(BackupError, match="not a valid database"):
        await create_backup(tmp_path / "data", tmp_path / "backup")
    assert {path.name for path in tmp_path.iterdir()} == {"data", "empty"}


@pytest.mark.extended
@requires_mount
@pytest.mark.parametrize("is_space_checked", [True, False])
async def test_full_destination_leaves_no_backup_and_a_writable_store(tmp_path, monkeypatch, is_space_checked):
    if not is_space_checked:  # As when another program fills the disk during the copy.
        monkeypatch.setattr(backup, "_check_free_space", lambda *_: None)
    with mount_tmpfs(tmp_path / "small", 1):
        async with run_store(tmp_path / "data") as log:
            with pytest.raises(BackupError, match="disk is full"):
                await create_backup(tmp_path / "data", tmp_path / "small" / "backup")
            assert not list((tmp_path / "small").iterdir())
            await log.write_registers([create_answer("later")])
            await create_backup(tmp_path / "data", tmp_path / "backup")
