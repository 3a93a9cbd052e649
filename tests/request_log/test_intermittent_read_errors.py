"""Reads that fail only in SQLite, with a real EIO, while `Disk.read_files` succeeds."""

import os
from contextlib import contextmanager, nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest

from stagewire.entry.request_log import damaged_files, salvage
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from tests.support.disk_log import create_request, open_log

pytestmark = pytest.mark.skipif(not os.path.exists("/proc/self/mem"), reason="needs a file whose reads fail with EIO")


@contextmanager
def fail_reads(path, excluded_descriptor=None):
    """Replace the descriptor of `path` with one of this process's memory, whose first pages are not mapped."""
    descriptors = [int(each.name) for each in list(Path("/proc/self/fd").iterdir()) if each.resolve() == path.resolve()]
    (descriptor,) = set(descriptors) - {excluded_descriptor}
    original, failing = os.dup(descriptor), os.open("/proc/self/mem", os.O_RDONLY)
    os.dup2(failing, descriptor)
    try:
        yield
    finally:
        os.dup2(original, descriptor)
        os.close(original)
        os.close(failing)


async def test_failed_reads_of_sqlite_reset_no_database(tmp_path):
    path = tmp_path / DATABASE_NAME
    async with open_log(tmp_path) as log:
        await log.write_registers([register := create_request("key")])
        await log.disk.truncate_wal()
        await log.disk.run_transaction(lambda each: each.execute("PRAGMA shrink_memory").close(), durable=False)
        incarnation = log.store.incarnation
        with fail_reads(path, log.disk._database.descriptor):
            with pytest.raises(DiskError):
                await log.read_registers(["key"])
            await log.store.probe_disk()
            assert not log.store.is_writable and not damaged_files.list_names(path)
        await log.store.probe_disk()
        assert log.store.is_writable and log.store.incarnation == incarnation
        assert await log.read_registers(["key"]) == [register]


async def test_salvage_repeats_a_failed_read(tmp_path):
    def read_page(connection):
        def execute(query, parameters=()):
            queries.append(query)
            with fail_reads(tmp_path / name) if len(queries) == 2 else nullcontext():
                return connection.execute(query, parameters)

        queries = []
        connection.executescript("BEGIN; SELECT 1 FROM metadata")  # SQLite now knows the size of the file.
        return salvage._read_page(SimpleNamespace(execute=execute), "registers", 0)[0]

    async with open_log(tmp_path) as log:
        await log.write_registers([create_request("key")])
        await log.disk.reset_database()
        (name,) = damaged_files.list_names(tmp_path / DATABASE_NAME)
        assert len(await log.disk.read_damaged_database(read_page)) == 1
