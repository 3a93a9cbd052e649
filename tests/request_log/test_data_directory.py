"""A store on real files: its marker, and a damaged database."""

import shutil
import time
from contextlib import asynccontextmanager
from random import Random
from types import SimpleNamespace

import pytest

from stagewire.entry.request_log import disk_space, marker, tables
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError, open_disk
from stagewire.entry.request_log.store import Store
from tests.support.disk_log import create_request, create_tombstone, open_log


@pytest.fixture(autouse=True)
def marker_filesystem(tmp_path, monkeypatch):
    monkeypatch.setattr(marker, "MARKER_FILESYSTEM", directory := tmp_path / "shm")
    directory.mkdir()
    return directory


@asynccontextmanager
async def open_store(data_directory):
    environment = SimpleNamespace(
        random=Random(),
        clock=SimpleNamespace(now=time.monotonic),
        network=SimpleNamespace(address="entry:7000"),
        log=SimpleNamespace(write_event=lambda event, **fields: None),
    )
    disk = open_disk(data_directory)
    try:
        await (store := Store(disk, environment)).open()
        await store.probe_disk()
        yield store
    finally:
        await disk.close()


async def read_identity(data_directory):
    async with open_store(data_directory) as store:
        assert store.is_writable
        return store.store_id, store.incarnation


@pytest.mark.parametrize("event", ["restart", "reboot", "restore", "copy", "shared_marker_directory"])
async def test_only_a_restart_keeps_the_incarnation(tmp_path, marker_filesystem, event):
    directory = tmp_path / "data"
    store_id, incarnation = await read_identity(directory)
    backup = (directory / DATABASE_NAME).read_bytes()
    await read_identity(directory)
    (marker_directory,) = marker_filesystem.iterdir()
    match event:
        case "reboot":
            shutil.rmtree(marker_directory)
        case "restore":
            (directory / DATABASE_NAME).write_bytes(backup)
        case "copy":
            directory = shutil.copytree(directory, tmp_path / "copy")
        case "shared_marker_directory":
            marker_directory.chmod(0o777)
    new_store_id, new_incarnation = await read_identity(directory)
    assert (new_store_id, new_incarnation == incarnation) == (store_id, event == "restart")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b"SQLite format 3", b"x" * 15),
        (b"CREATE TABLE groups", b"CREATE \xffABLE groups"),
        (b"staged_for INT", b"staged_fox INT"),
    ],
)
async def test_database_that_cannot_be_opened_is_renamed(tmp_path, old, new):
    path = tmp_path / "data" / DATABASE_NAME
    store_id, _ = await read_identity(path.parent)
    path.write_bytes(content := path.read_bytes().replace(old, new))
    assert (await read_identity(path.parent))[0] != store_id
    assert [each.read_bytes() for each in path.parent.glob("*.damaged-*")] == [content]


async def test_damaged_page_of_a_running_store_resets_its_database(tmp_path):
    path = tmp_path / "data" / DATABASE_NAME
    async with open_store(path.parent) as store:
        query = "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = 'registers'"
        page_number, page_bytes = await store.run_transaction(lambda connection: connection.execute(query).fetchone())
    with path.open("r+b") as file:
        file.seek((page_number - 1) * page_bytes)
        file.write(b"\xff" * page_bytes)
    async with open_store(path.parent) as store:
        store_id, incarnation = store.store_id, store.incarnation
        with pytest.raises(DiskError):
            await store.run_transaction(lambda connection: tables.verify_rows(connection, 0))
        assert not store.is_writable
        with pytest.raises(DiskError):  # Until the damage is confirmed, and then repaired.
            await store.run_transaction(lambda connection: None)
        await store.probe_disk()
        assert store.incarnation != incarnation
        assert await store.run_transaction(lambda connection: tables.verify_rows(connection, 0)) == 0
    assert (await read_identity(path.parent))[0] == store_id
    assert len(list(path.parent.glob("*.damaged-*"))) == 1


async def test_store_on_a_full_filesystem_is_unwritable_although_small_writes_would_fit(tmp_path, monkeypatch):
    usage = SimpleNamespace(total=2**24, free=2**23)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    monkeypatch.setattr(disk_space, "UPDATE_INTERVAL_S", 0)
    async with open_log(tmp_path) as log:
        await log.write_registers([create_request("key")])
        usage.free = 0
        with pytest.raises(DiskError, match="full"):
            await log.store.save_time()
        await log.store.probe_disk()
        assert not log.store.is_writable
        await log.write_registers([create_tombstone("key")])
        usage.free = 2**23
        await log.store.probe_disk()
        assert log.store.is_writable
