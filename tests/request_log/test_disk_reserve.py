"""A store keeps its reserve while another program takes every free byte of the filesystem."""

import errno
import os
import shutil
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import pytest

from stagewire.entry.request_log import disk_space
from tests.support.disk_log import create_answer, create_request, open_log
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = pytest.mark.extended

FILESYSTEM_BYTES = 32 * 2**20


class SharedFilesystem:
    """Its other program runs whenever the store asks for the free space. Real writes never fail."""

    def __init__(self, data_directory):
        self.data_directory = data_directory
        self.is_filling = False
        self.available_bytes = FILESYSTEM_BYTES  # What the other program has left, including the store's files.

    def count_store_bytes(self):
        return sum(path.stat().st_size for path in self.data_directory.iterdir())

    def get_usage(self, path):
        store_bytes = self.count_store_bytes()
        if self.is_filling:
            self.available_bytes = min(self.available_bytes, store_bytes)
        return SimpleNamespace(total=FILESYSTEM_BYTES, free=max(self.available_bytes - store_bytes, 0))


async def test_decision_on_a_full_disk_keeps_the_reserve_from_another_program(tmp_path, monkeypatch):
    filesystem = SharedFilesystem(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", filesystem.get_usage)
    monkeypatch.setattr(disk_space, "UPDATE_INTERVAL_S", 0.0)
    async with open_log(tmp_path) as log:
        await log.write_registers([create_request("key")])
        await log.disk.truncate_wal()
        assert filesystem.count_store_bytes() > FILESYSTEM_BYTES * disk_space.RESERVE_FILESYSTEM_FRACTION
        filesystem.is_filling = True
        await log.write_registers([create_answer("key", b"a" * 400_000)])
        assert await log.list_unfinished_keys() == []


async def test_stopped_store_keeps_the_space_of_its_write_ahead_log(tmp_path):
    async with open_log(tmp_path) as log:
        await log.disk.truncate_wal()
        await log.write_registers([create_request("key")])
    assert (tmp_path / "requests.sqlite3-wal-reserve").read_bytes() == bytes(disk_space.MAX_RESERVE_BYTES)
    async with open_log(tmp_path) as log:
        assert (tmp_path / "requests.sqlite3-wal").stat().st_size == disk_space.MAX_RESERVE_BYTES
        assert await log.list_unfinished_keys() == ["key"]


@pytest.mark.parametrize(
    "lost_race_count",
    [
        3,
        pytest.param(
            1000, marks=pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a transfer frees its space first")
        ),
    ],
)
def test_database_grows_although_another_program_takes_freed_space(tmp_path, monkeypatch, lost_race_count):
    path, write_bytes, races = tmp_path / "requests.sqlite3", os.pwrite, iter(range(lost_race_count))

    def write_unless_taken(*arguments):
        if next(races, None) is not None:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write_bytes(*arguments)

    with path.open("w+b") as file, closing(sqlite3.connect(path)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE answers AS SELECT zeroblob(120000)")
        size_limiter = disk_space.SizeLimiter(connection, path)
        size_limiter.allocate_reserve()
        monkeypatch.setattr(os, "pwrite", write_unless_taken)
        size_limiter.extend_database(file.fileno())
        with expect_symptom():
            assert path.stat().st_size > 120000
        assert (tmp_path / "requests.sqlite3-reserve").stat().st_size > 0.9 * size_limiter.reserve_bytes
