"""A real filesystem, on which another program takes every byte as soon as it is free."""

import re
import shutil
import subprocess
import sys
from contextlib import contextmanager

import pytest

from stagewire.entry.request_log import disk_space
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from tests.support.disk_log import VIEW, create_answer, create_request, create_tombstone, open_log
from tests.support.filesystems import mount_tmpfs, requires_mount
from tests.support.known_bugs import KnownBugError, expect_symptom

FILLER_SCRIPT = """
import os, sys, time
descriptor, is_full = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), False
while True:
    try:
        os.write(descriptor, bytes(2**20))
    except OSError:
        if not is_full:
            print(is_full := True, flush=True)
        time.sleep(0.001)
"""


@contextmanager
def fill_continuously(directory):
    command = [sys.executable, "-c", FILLER_SCRIPT, directory / "other"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield
        finally:
            process.kill()


@pytest.mark.extended
@requires_mount
async def test_store_keeps_deciding_and_erasing_across_restarts(tmp_path):
    directory, keys = tmp_path / "data", [str(index) for index in range(150)]
    with mount_tmpfs(directory, 128):
        async with open_log(directory) as log:
            await log.write_registers([create_request(key) for key in keys])
            filler = fill_continuously(directory)
            filler.__enter__()
        try:
            for start in range(3):
                async with open_log(directory) as log:
                    assert not log.store.is_writable
                    for key in keys[start::3]:
                        await log.write_registers([create_answer(key, b"secret" * 300)])
                        await log.write_registers([create_tombstone(key)])
                        await log.store.truncate_wal()
                    assert not any(b"secret" in path.read_bytes() for path in directory.glob(f"{DATABASE_NAME}*"))
            async with open_log(directory) as log:
                assert await log.list_unfinished_keys() == []
        finally:
            filler.__exit__(None, None, None)


async def test_commits_after_a_log_was_emptied_in_place_survive_a_crash(tmp_path, monkeypatch):
    """A copy of the files between two transactions is what a crash leaves."""
    monkeypatch.setattr(disk_space.SizeLimiter, "must_keep_wal", lambda limiter: True)
    directory, keys = tmp_path / "data", []
    async with open_log(directory) as log:
        for index, body_bytes in enumerate([300_000, 10, 6_000_000, 10]):
            keys.append(str(index))
            await log.write_registers([create_request(keys[-1], b"text" * (body_bytes // 4))])
            for name in ("before", "after"):
                async with open_log(shutil.copytree(directory, tmp_path / f"{name}-{index}")) as copy:
                    assert await copy.list_unfinished_keys() == keys
                await log.store.truncate_wal()
            wal = (directory / f"{DATABASE_NAME}-wal").read_bytes()
            assert wal == bytes(disk_space.MAX_RESERVE_BYTES)


@pytest.mark.extended
@requires_mount
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a rebuilt index must fit in the write-ahead log")
async def test_damaged_index_that_exceeds_the_reserve_is_rebuilt_on_a_full_disk(tmp_path):
    directory, keys = tmp_path / "data", [f"{index:0200}" for index in range(16_000)]
    with mount_tmpfs(directory, 24):
        async with open_log(directory) as log:
            for start in range(0, len(keys), 1000):
                await log.write_registers([create_answer(key) for key in keys[start : start + 1000]])
        content = (path := directory / DATABASE_NAME).read_bytes()
        entry = f"{VIEW.group_id}{keys[500]}".encode()
        offset = next(m.end() - 1 for m in re.finditer(entry, content) if content[m.start() // 4096 * 4096] == 0x0A)
        path.write_bytes(content[:offset] + b"x" + content[offset + 1 :])
        async with open_log(directory) as log:
            with fill_continuously(directory):
                with pytest.raises(DiskError):
                    await log.read_registers([keys[500]])
                await log.store.probe_disk()
                with expect_symptom(DiskError, "damaged"):
                    assert await log.read_registers([keys[500]])
