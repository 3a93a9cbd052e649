"""A disk that is nearly full, or that holds an inconsistent backup."""

import shutil
from contextlib import nullcontext, suppress

import pytest

from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from stagewire.errors import UsageError
from tests.support.disk_log import create_answer, create_request, create_tombstone, open_log
from tests.support.filesystems import mount_tmpfs, requires_mount


@pytest.mark.extended
@requires_mount
async def test_deletes_succeed_after_outcomes_have_used_their_part_of_the_reserve(tmp_path):
    directory = tmp_path / "data"
    with mount_tmpfs(directory, 8):
        async with open_log(directory) as log:
            copies = [create_request(str(index)) for index in range(1000)]
            await log.write_registers(copies)
            await log.store.truncate_wal()
            with pytest.raises(OSError, match="No space"):
                (directory / "other").write_bytes(bytes(2**23))
            for copy in copies[500:]:
                with suppress(DiskError):
                    await log.write_registers([create_answer(copy.key, bytes(1500))])
            assert 500 < len(await log.list_unfinished_keys()) < 1000
            for copy in copies[:500:4]:
                await log.write_registers([create_tombstone(copy.key)])
            assert all(each.value.erasure_reason for each in await log.read_registers(map(str, range(0, 500, 4))))


@pytest.mark.parametrize("checkpoint_count", [0, 1, 2])
async def test_database_that_was_copied_before_a_checkpoint_is_refused_beside_the_later_wal(tmp_path, checkpoint_count):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.write_registers([create_request("first")])
        shutil.copytree(data, backup)
        for _ in range(checkpoint_count):
            await log.store.truncate_wal()
        await log.write_registers([create_request("second")])
        shutil.copy(data / f"{DATABASE_NAME}-wal", backup)
    for _ in range(2):  # A refusal must not merge the two files.
        with pytest.raises(UsageError, match="newer than the database") if checkpoint_count else nullcontext():
            async with open_log(backup) as log:
                assert len(await log.list_unfinished_keys()) == 2


async def test_wal_that_was_copied_two_checkpoints_before_its_database_is_refused(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        shutil.copytree(data, backup)
        for index in range(2):
            await log.write_registers([create_request(str(index))])
            await log.store.truncate_wal()
        shutil.copy(data / DATABASE_NAME, backup)
    with pytest.raises(UsageError, match="older than the database"):
        async with open_log(backup):
            pass


async def test_damaged_generation_in_the_last_frame_does_not_prevent_the_start(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.write_registers([create_request("request")])
        await log.store.save_time()
        shutil.copytree(data, backup)
    content = bytearray((wal_path := backup / f"{DATABASE_NAME}-wal").read_bytes())
    content[content.rindex(b"SQLite format 3") + 69] ^= 1
    wal_path.write_bytes(content)
    async with open_log(backup) as log:
        assert len(await log.list_unfinished_keys()) == 1


async def test_wal_that_was_copied_one_checkpoint_before_its_database_is_refused_or_loses_nothing(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.write_registers([create_request("first")])
        shutil.copytree(data, backup)
        await log.write_registers([create_request("second")])
        await log.store.truncate_wal()
        shutil.copy(data / DATABASE_NAME, backup)
    with suppress(UsageError):
        async with open_log(backup) as log:
            assert len(await log.list_unfinished_keys()) == 2
