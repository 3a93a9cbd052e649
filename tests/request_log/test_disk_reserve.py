"""A store keeps its reserve while another program takes every free byte of the filesystem."""

import shutil
from types import SimpleNamespace

import pytest

from stagewire.entry.request_log import disk_space
from tests.support.disk_log import create_answer, create_request, open_log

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
