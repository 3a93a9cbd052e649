"""Damage that only a backup's check of the whole file finds."""

import asyncio

import pytest

from stagewire.entry.request_log.backup import BackupError, create_backup, serve_backups
from stagewire.entry.request_log.disk import DATABASE_NAME
from tests.support.disk_log import create_answer, open_log


async def test_node_repairs_the_damage_that_a_backup_finds(tmp_path):
    async with open_log(data_directory := tmp_path / "data") as log:
        await log.write_registers([answer := create_answer("key")])
        query = "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = 'requests_by_kind'"
        page_number, page_bytes = await log.store.run_transaction(lambda each: each.execute(query).fetchone())
    data = bytearray((path := data_directory / DATABASE_NAME).read_bytes())
    data[(page_number - 1) * page_bytes + 1] ^= 2
    path.write_bytes(data)
    async with open_log(data_directory) as log, serve_backups(log.disk, data_directory, log.store.request_damage_check):
        assert not log.store.damage_detected.is_set()
        with pytest.raises(BackupError, match="damaged"):
            await create_backup(data_directory, tmp_path / "backup")
        await asyncio.wait_for(log.store.damage_detected.wait(), 30)
        await log.store.probe_disk()
        await create_backup(data_directory, tmp_path / "backup")
    async with open_log(tmp_path / "backup") as log:
        assert await log.read_registers(["key"]) == [answer]


async def test_node_repairs_a_row_whose_checksum_only_a_backup_has_checked(tmp_path):
    async with open_log(data_directory := tmp_path / "data") as log:
        await log.write_registers([create_answer("damaged", b"unique body"), answer := create_answer("key")])
    path = data_directory / DATABASE_NAME
    path.write_bytes(path.read_bytes().replace(b"unique body", b"unique bodz"))
    async with open_log(data_directory) as log, serve_backups(log.disk, data_directory, log.store.request_damage_check):
        with pytest.raises(BackupError, match="checksum"):
            await create_backup(data_directory, tmp_path / "backup")
        await asyncio.wait_for(log.store.damage_detected.wait(), 30)
        await log.store.probe_disk()
        await create_backup(data_directory, tmp_path / "backup")
    async with open_log(tmp_path / "backup") as log:
        assert await log.read_registers(["damaged", "key"]) == [answer]
