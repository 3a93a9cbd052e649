"""Damage to an index, a digest or a trigger gives no wrong result, and is repaired from the rows."""

import json
import random
import sqlite3
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.backup import BackupError, create_backup
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from stagewire.entry.request_log.migration import old_rows
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.request_log.transfer import FIRST_CURSOR
from tests.support.disk_log import BODY, VIEW, create_answer, create_request, create_tombstone, open_log
from tests.support.known_bugs import KnownBugError
from tests.support.request_log import LogCluster

GROUP_ID = VIEW.group_id
REGISTERS = [
    create(f"{name}-{index}")
    for index in range(3)
    for name, create in (("answer", create_answer), ("running", create_request), ("deleted", create_tombstone))
]
STRUCTURES = [
    "registers_by_key",
    "registers_by_key_only",
    "registers_by_expiry",
    "registers_undecided",
    "sqlite_autoindex_groups_1",
    "sqlite_autoindex_metadata_1",
    "digests",
]


def list_copied_rows(connection):
    group = tables.read_groups(connection)[GROUP_ID]
    tables.read_digests(connection, group, must_cover_rows=True)
    summaries, cursor = tables.list_summaries(connection, group, [], FIRST_CURSOR)
    assert cursor is None
    return {key: (state, time_ms) for state, time_ms, key, _ in json.loads(summaries)}  # A size only plans the batches.


def read_segment(connection):
    rows = []
    while page := tables.read_segment_rows(connection, GROUP_ID, rows[-1].key if rows else ""):
        rows += page
    return rows


QUERIES = [
    *(partial(tables.read_rows, keys=[(GROUP_ID, each.key)]) for each in REGISTERS),
    partial(tables.read_rows, keys=[(GROUP_ID, "absent")]),
    partial(tables.read_groups, group_ids=[GROUP_ID]),
    partial(tables.read_undecided_rows, segment_id=GROUP_ID),
    partial(tables.read_running_sizes, segment_id=GROUP_ID),
    read_segment,
    partial(tables.list_segment_ids, group_id=GROUP_ID),
    partial(tables.list_deleted_keys, group_id=GROUP_ID),
    partial(tables.list_groups_with_rows, states=RowState),
    partial(tables.list_expired_keys, times_ms={GROUP_ID: 59_999}),
    list_copied_rows,
]


def find_page(image, name):
    """Return the byte range of the root page of `name`."""
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.deserialize(image[:18] + b"\1\1" + image[20:])  # Memory has no WAL mode.
        query = "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = ?"
        page_number, page_bytes = connection.execute(query, (name,)).fetchone()
    return range((page_number - 1) * page_bytes, page_number * page_bytes)


def remove_entries(image, name):
    """Empty the only page of `name`, as a lost write would. It stays well-formed."""
    page, damaged = find_page(image, name), bytearray(image)
    assert image[page.start] == 0x0A
    damaged[page.start + 1 : page.start + 8] = bytes(4) + len(page).to_bytes(2) + bytes(1)
    return bytes(damaged)


def flip_bit(image, offset, bit=0):
    return image[:offset] + bytes([image[offset] ^ 1 << bit]) + image[offset + 1 :]


async def create_database(directory):
    async with open_log(directory) as log:
        await log.write_registers(REGISTERS)
        expected = [await log.store.run_transaction(query) for query in QUERIES]
    return (directory / DATABASE_NAME).read_bytes(), expected


async def check_queries(directory, image, expected, first_index=0):
    """Each query must be exact, or fail and be exact after one repair. Return whether the database was reset."""
    (directory / DATABASE_NAME).write_bytes(image)
    async with open_log(directory) as log:
        for index in (*range(first_index, len(QUERIES)), *range(first_index)):
            try:
                result = await log.store.run_transaction(QUERIES[index])
            except DiskError:
                await log.store.probe_disk()
                if await log.disk.list_damaged_files():
                    break
                result = await log.store.run_transaction(QUERIES[index])
            if await log.disk.list_damaged_files():
                break
            assert result == expected[index], QUERIES[index]
        assert log.store.is_writable and not log.store.damaged_row_count
        assert await log.read_registers([each.key for each in REGISTERS]) == REGISTERS
        await log.disk.erase_damaged_files(names := await log.disk.list_damaged_files())
        return bool(names)


@pytest.mark.parametrize("name", STRUCTURES)
async def test_lost_entries_change_no_result(tmp_path, name):
    image, expected = await create_database(tmp_path)
    for first_index in (0, *range(len(REGISTERS), len(QUERIES))):
        assert not await check_queries(tmp_path, remove_entries(image, name), expected, first_index)


@pytest.mark.parametrize("flip_count", [10, pytest.param(600, marks=pytest.mark.extended)])
@pytest.mark.parametrize("name", STRUCTURES)
async def test_flipped_bit_changes_no_result(tmp_path, name, flip_count):
    image, expected = await create_database(tmp_path)
    page, generator = find_page(image, name), random.Random(0)
    cell_count, content_start = (int.from_bytes(image[page.start + each : page.start + each + 2]) for each in (3, 5))
    bits = [(offset, bit) for offset in (*page[: 8 + 2 * cell_count], *page[content_start:]) for bit in range(8)]
    for offset, bit in generator.sample(bits, min(flip_count, len(bits))):
        await check_queries(tmp_path, flip_bit(image, offset, bit), expected, generator.randrange(len(QUERIES)))


@pytest.mark.parametrize(
    ("old", "new", "is_reset"),
    [
        (b"WHEN new.state", b"WHEN oew.state", False),
        (b"old.state >= 3", b"old.state >= 7", False),
        (b"WHERE state < 3", b"WHERE state < 1", False),
        (b"AFTER INSERT", b"AFTER INSERU", True),
    ],
)
async def test_damaged_definition_is_restored(tmp_path, old, new, is_reset):
    image, expected = await create_database(tmp_path)
    assert await check_queries(tmp_path, image.replace(old, new), expected) == is_reset
    async with open_log(tmp_path) as log:
        await log.write_registers([create_tombstone("answer-0"), create_answer("running-0")])
        assert "running-0" in await log.store.run_transaction(list_copied_rows)


async def test_entry_that_names_another_row_deletes_nothing(tmp_path):
    image, _ = await create_database(tmp_path)
    offset = image.index(b"answer-1", find_page(image, "registers_by_expiry").start) + len(b"answer-1")
    (tmp_path / DATABASE_NAME).write_bytes(flip_bit(image, offset))
    async with open_log(tmp_path) as log:
        with pytest.raises(DiskError):
            await log.drop_tombstones()
        await log.store.probe_disk()
        await log.drop_tombstones()
        assert await log.list_unfinished_keys() == ["running-0", "running-1", "running-2"]


def create_old_database(path):
    """Return a transaction that reads all its requests."""
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript((Path(__file__).parent / "request_log_v1.sql").read_text())
        request_ids = [each for (each,) in connection.execute("SELECT request_id FROM requests")]
    return partial(old_rows.read_copies, request_ids=request_ids, clock=old_rows.OldClock(0, 0, 0, 60))


@pytest.mark.parametrize("name", ["sqlite_autoindex_requests_1", "requests_by_holders"])
async def test_index_of_an_older_format_is_repaired_at_the_start(tmp_path, name):
    path = tmp_path / DATABASE_NAME
    read_copies = create_old_database(path)
    path.write_bytes(remove_entries(path.read_bytes(), name))
    async with open_log(tmp_path) as log:
        assert all(await log.store.run_transaction(read_copies))
        assert await log.store.run_transaction(old_rows.list_holders)


@pytest.mark.xfail(raises=KnownBugError, reason="the table of formats 1 to 3 has no second index")
async def test_index_of_an_older_format_hides_no_row_if_it_is_damaged_after_the_start(tmp_path):
    path = tmp_path / DATABASE_NAME
    read_copies = create_old_database(path)
    async with open_log(tmp_path) as log:
        await log.store.truncate_wal()
        path.write_bytes(remove_entries(path.read_bytes(), "sqlite_autoindex_requests_1"))
        await log.store.run_transaction(lambda connection: connection.execute("PRAGMA shrink_memory").fetchall())
        with suppress(DiskError):
            if not all(await log.store.run_transaction(read_copies)):
                raise KnownBugError("a row is absent")


@pytest.mark.parametrize("name", [*STRUCTURES, "row", "trigger"])
async def test_backup_of_a_damaged_database_fails(tmp_path, name):
    image, _ = await create_database(directory := tmp_path / "data")
    await create_backup(directory, tmp_path / "intact")
    content = {"row": BODY, "trigger": b"new.hash, 1"}.get(name)
    damaged = flip_bit(image, image.index(content)) if content else remove_entries(image, name)
    (directory / DATABASE_NAME).write_bytes(damaged)
    with pytest.raises(BackupError, match="the database is damaged"):
        await create_backup(directory, tmp_path / "backup")
    assert not (tmp_path / "backup").exists()


@pytest.mark.parametrize("name", STRUCTURES)
def test_idle_store_repairs_itself_and_keeps_erasing(name):
    with LogCluster(retention_s=20.0) as cluster:
        node = cluster.start().nodes[0]
        node.complete_request("key", 20.0)
        cluster.world.run_for(1)
        node.create_request("running")
        node.process.kill()
        node.disk.image = node.disk.durable_image = remove_entries(node.disk.image, name)
        cluster.restart_node(node)
        cluster.world.run_for(25)
        assert len(cluster.world.get_events("request_log_damaged")) == 1
        assert node.disk.query_durable_rows("PRAGMA integrity_check") == [("ok",)]
        assert node.disk.query_durable_rows("SELECT state FROM digests") == [(RowState.ERASED,)]
