"""A backup of a data directory whose node is frozen. Times are virtual."""

import asyncio
import os
import socket
from contextlib import closing

import pytest

from stagewire.entry.request_log import backup
from stagewire.entry.request_log.disk import open_disk

pytestmark = pytest.mark.extended

MAX_WAIT_S = 3600


async def test_backup_of_a_frozen_node_fails(tmp_path, monkeypatch):
    loop, data_directory = asyncio.get_running_loop(), tmp_path / "data"
    disk = open_disk(data_directory)
    socket_path = backup._get_socket_path(data_directory, os.geteuid())
    socket_path.unlink(missing_ok=True)  # A killed node may have left one for an earlier directory with this inode.
    try:
        with closing(socket.socket(socket.AF_UNIX)) as listener:  # Its kernel accepts connections, and nothing reads.
            listener.bind(str(socket_path))
            listener.listen()
            listener.setblocking(False)
            task = asyncio.create_task(backup.create_backup(data_directory, tmp_path / "backup"))
            connection, _ = await asyncio.wait_for(loop.sock_accept(listener), 60)
            with connection:
                get_time, elapsed_s = loop.time, 0
                monkeypatch.setattr(loop, "time", lambda: get_time() + elapsed_s)
                while elapsed_s < MAX_WAIT_S and not task.done():
                    elapsed_s += 1
                    await asyncio.sleep(0)
                task.cancel()
                (result,) = await asyncio.gather(task, return_exceptions=True)
    finally:
        socket_path.unlink(missing_ok=True)
        await disk.close()
    assert isinstance(result, backup.BackupError), repr(result)


async def test_slow_copy_that_keeps_writing_has_no_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(backup, "PROGRESS_INTERVAL_S", 0.01)
    monkeypatch.setattr(backup, "PROGRESS_TIMEOUT_S", 0.05)

    async def write_slowly():
        for size in range(30):
            target_path.write_bytes(bytes(size))
            await asyncio.sleep(0.01)

    target_path = tmp_path / "copy"
    await backup._wait_for_copy(asyncio.create_task(write_slowly()), target_path)
    assert target_path.stat().st_size == 29
