"""Every pair of files that a crash can leave opens, and a pair from two moments of a running node does not."""

import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

from stagewire.entry.request_log.disk import DATABASE_NAME
from stagewire.errors import UsageError
from tests.support.disk_log import create_request, open_log, read_wal_frames

WAL_NAME = f"{DATABASE_NAME}-wal"
WAL_HEADER_BYTES, FRAME_BYTES, PAGE_BYTES = 32, 4120, 4096
LEGACY_APPLICATION_ID = 0x53574C47


async def read_request_ids(directory):
    async with open_log(directory) as log:
        return await log.list_unfinished_keys()


@pytest.mark.parametrize("offset", [8, 20, 64, 512, WAL_HEADER_BYTES + FRAME_BYTES])
async def test_torn_first_commit_does_not_prevent_the_start(tmp_path, offset):
    data, crashed = tmp_path / "data", tmp_path / "crashed"
    async with open_log(data) as log:
        await log.write_registers([create_request("first")])
        await log.store.truncate_wal()
        await log.write_registers([create_request("torn")])
        shutil.copytree(data, crashed)
    content = (crashed / WAL_NAME).read_bytes()
    (crashed / WAL_NAME).write_bytes(content[:offset].ljust(len(content), b"\x11"))
    assert await read_request_ids(crashed) == ["first"]


@pytest.mark.parametrize("page_count", [1, 3, 1000])
async def test_crash_during_a_checkpoint_loses_nothing(tmp_path, page_count):
    data, crashed = tmp_path / "data", tmp_path / "crashed"
    async with open_log(data) as log:
        await log.write_registers([create_request("first")])
        await log.store.write_metadata("probe", None)
        shutil.copytree(data, crashed)
    with (crashed / DATABASE_NAME).open("r+b") as file:
        file.write((data / DATABASE_NAME).read_bytes()[: page_count * PAGE_BYTES])
    assert await read_request_ids(crashed) == ["first"]


async def test_later_wal_with_one_commit_that_demanded_no_fsync_is_refused(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        shutil.copytree(data, backup)
        await log.write_registers([create_request("first")])
        await log.store.truncate_wal()
        await log.store.write_metadata("probe", None)
        shutil.copy(data / WAL_NAME, backup)
    with pytest.raises(UsageError, match="newer than the database"):
        await read_request_ids(backup)


async def test_wal_that_ends_inside_the_last_commit_of_its_database_is_refused(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_registers([create_request("first")])
        content = read_wal_frames(tmp_path / WAL_NAME)
    (tmp_path / WAL_NAME).write_bytes(content[:-FRAME_BYTES])
    with pytest.raises(UsageError, match="older than the database"):
        await read_request_ids(tmp_path)


@pytest.mark.parametrize("application_id", [LEGACY_APPLICATION_ID - 1, LEGACY_APPLICATION_ID])
async def test_commit_numbers_wrap(tmp_path, application_id):
    data, crashed = tmp_path / "data", tmp_path / "crashed"
    await read_request_ids(data)
    with closing(sqlite3.connect(data / DATABASE_NAME)) as connection:
        connection.execute(f"PRAGMA application_id = {application_id}")
    async with open_log(data) as log:
        await log.write_registers([create_request("first")])
        shutil.copytree(data, crashed)
    assert await read_request_ids(crashed) == ["first"]


async def test_database_that_changed_while_it_was_copied_is_refused_or_loses_its_vote(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.store.truncate_wal()
        shutil.copytree(data, backup)
        await log.write_registers([create_request("first")])
    with (backup / DATABASE_NAME).open("r+b") as file:  # The copy overtakes the checkpoint after the metadata.
        file.write((data / DATABASE_NAME).read_bytes()[: 3 * PAGE_BYTES])
    with suppress(UsageError):
        async with open_log(backup) as restored:
            assert restored.store.incarnation != log.store.incarnation
