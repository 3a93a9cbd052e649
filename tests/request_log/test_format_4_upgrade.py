"""The first start on a damaged or full database of format 4."""

import json
import sqlite3
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from stagewire.entry.request_log import damaged_files, disk_space, index_checks, integrity, log_schema, tables
from stagewire.entry.request_log.disk import DATABASE_NAME
from stagewire.entry.request_log.disk_space import SizeLimiter
from stagewire.entry.request_log.registers import RowState
from tests.support.disk_log import VIEW, create_answer, create_request, create_tombstone, open_log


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


async def test_full_disk_of_format_4_opens(database_path, full_disk):
    async with open_log(database_path.parent) as log:
        assert not log.store.is_writable


async def test_store_without_room_for_its_indexes_serves_and_builds_them_later(tmp_path, monkeypatch):
    keys = [f"{index:064}" for index in range(3000)]
    async with open_log(tmp_path) as log:
        await log.write_registers([create_request("running"), *map(create_answer, keys)])
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        connection.executescript(
            "DROP INDEX registers_by_key_only; DROP INDEX registers_undecided; PRAGMA user_version = 4; VACUUM"
        )
        page_limit = connection.execute("PRAGMA page_count").fetchone()[0] + 8
    set_page_limit = SizeLimiter._set_page_limit
    monkeypatch.setattr(SizeLimiter, "_set_page_limit", lambda limiter, _: set_page_limit(limiter, page_limit))
    monkeypatch.setattr(disk_space, "UPDATE_INTERVAL_S", 0.0)
    for key in keys[:2]:  # The second start finds format 5 without those indexes.
        async with open_log(tmp_path) as log:
            assert not log.store.is_writable
            await log.write_registers([create_tombstone(key)])
            assert [each.key for each in await log.read_registers(["absent", keys[-1]])] == [keys[-1]]
            assert await log.list_unfinished_keys() == ["running"]
            assert await log.store.run_transaction(partial(tables.list_groups_with_rows, states=[RowState.RUNNING]))
            await log.store.run_transaction(partial(tables.verify_rows, cursor=0))
            await log.store.run_transaction(integrity.verify_database)
    async with open_log(tmp_path) as log:
        page_limit *= 2
        await log.store.probe_disk()
        assert log.store.is_writable and not await log.store.run_transaction(log_schema.list_deferred_indexes)


async def test_absence_is_confirmed_without_the_deferred_indexes(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_registers([create_request("first"), create_answer("second")])

        def confirm_entries(connection):
            connection.execute("DROP INDEX registers_by_key_only")
            pairs = json.dumps([(VIEW.group_id, "second"), ("other", "first")])
            index_checks.confirm_entries(connection, [(2, "second")], index_checks.LISTED_BY_KEY_ONLY, [pairs])
            with pytest.raises(index_checks.DamagedIndexError):
                index_checks.confirm_entries(connection, [], index_checks.LISTED_BY_KEY_ONLY, [pairs])

        await log.store.run_transaction(confirm_entries)
