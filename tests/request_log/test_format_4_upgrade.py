"""The first start on a damaged or full database of format 4."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from stagewire.entry.request_log import damaged_files
from stagewire.entry.request_log.disk import DATABASE_NAME
from stagewire.entry.request_log.disk_space import SizeLimiter
from stagewire.errors import UsageError
from tests.support.disk_log import open_log
from tests.support.known_bugs import KnownBugError, expect_symptom


@pytest.fixture
def database_path(tmp_path):
    script = (Path(__file__).parent / "request_log_v4.sql").read_text().split("-- store\n")[1]
    with closing(sqlite3.connect(path := tmp_path / DATABASE_NAME)) as connection:
        connection.executescript(script)
    return path


@pytest.fixture
def full_disk(monkeypatch):
    set_page_limit = SizeLimiter._set_page_limit
    monkeypatch.setattr(SizeLimiter, "_set_page_limit", lambda limiter, page_count: set_page_limit(limiter, 1))


async def test_format_4_database_without_a_table_is_reset(database_path):
    with closing(sqlite3.connect(database_path)) as connection:
        connection.executescript("DROP TABLE registers")
    async with open_log(database_path.parent) as log:
        assert log.store.is_writable and damaged_files.list_names(database_path)


async def test_full_disk_of_format_4_names_the_required_space(database_path, full_disk):
    with pytest.raises(UsageError, match="format version 4 needs 5 MiB of free space"):
        async with open_log(database_path.parent):
            pass
    with closing(sqlite3.connect(database_path)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (4,)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the migration builds two indexes")
async def test_full_disk_of_format_4_opens(database_path, full_disk):
    with expect_symptom(UsageError, "disk is full"):
        async with open_log(database_path.parent) as log:
            assert not log.store.is_writable
