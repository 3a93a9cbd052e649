"""A backup whose destination blocks, as a hung network filesystem does."""

import asyncio
import sqlite3
import threading

import pytest

from tests.support.disk_log import create_request, open_log
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = pytest.mark.extended


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a backup writes on the store's only disk thread")
async def test_store_commits_while_the_destination_of_a_backup_blocks(tmp_path, monkeypatch):
    target_path, connect = tmp_path / "copy", sqlite3.connect
    is_blocked, is_released = threading.Event(), threading.Event()

    def connect_after_release(path, **options):
        if str(path).startswith(target_path.as_uri()):
            is_blocked.set()
            is_released.wait()
        return connect(path, **options)

    target_path.touch()
    async with open_log(tmp_path / "data") as log:
        monkeypatch.setattr(sqlite3, "connect", connect_after_release)
        copy = asyncio.create_task(log.disk.copy_database(target_path))
        try:
            assert await asyncio.to_thread(is_blocked.wait, 30)
            with expect_symptom(TimeoutError):
                await asyncio.wait_for(log.write_registers([create_request("key")]), 2)
        finally:
            is_released.set()
            await copy
