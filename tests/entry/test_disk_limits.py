"""A disk that is nearly full, or that holds an inconsistent backup."""

import shutil
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.entry.records import Outcome
from stagewire.entry.request_log import disk_space
from stagewire.entry.request_log.copies import create_tombstone
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from stagewire.errors import UsageError
from tests.support.entry import UNIX_TIME, create_copy, open_log
from tests.support.filesystems import mount_tmpfs, requires_mount
from tests.support.known_bugs import KnownBugError, expect_symptom

COMPLETED = Outcome("completed", "length", finished_at=UNIX_TIME)


@pytest.mark.extended
@requires_mount
async def test_deletes_succeed_after_outcomes_have_used_their_part_of_the_reserve(tmp_path):
    directory = tmp_path / "data"
    with mount_tmpfs(directory, 8):
        async with open_log(directory) as log:
            copies = [create_copy(str(index)) for index in range(1000)]
            await log.write_copies(copies)
            await log.truncate_wal()
            with pytest.raises(OSError, match="No space"):
                (directory / "other").write_bytes(bytes(2**23))
            for copy in copies[500:]:
                with suppress(DiskError):
                    await log.write_copies([replace(copy, outcome=COMPLETED, token_ids=[1] * 1500)])
            assert 500 < len(await log.list_unfinished_requests()) < 1000
            for copy in copies[:500:4]:
                await log.write_copies([create_tombstone(copy, "deleted", UNIX_TIME)])
            assert not log.unwritten_tombstones


@pytest.mark.extended
async def test_expiry_tombstones_do_not_fill_a_disk(tmp_path, monkeypatch):
    def get_disk_usage(path):
        return SimpleNamespace(total=2**20, free=2**20 - sum(file.stat().st_size for file in tmp_path.iterdir()))

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    monkeypatch.setattr(disk_space, "UPDATE_INTERVAL_S", 0)
    async with open_log(tmp_path) as log:
        for round_index in range(15):
            copies = [create_copy(f"{round_index}-{index:0400}") for index in range(80)]
            await log.write_copies([replace(create_tombstone(copy, "expired", UNIX_TIME), age_s=61) for copy in copies])
            await log.delete_expired_requests()
        assert log.is_writable


@pytest.mark.parametrize("checkpoint_count", [0, 1, 2])
async def test_database_that_was_copied_before_a_checkpoint_is_refused_beside_the_later_wal(tmp_path, checkpoint_count):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.write_copies([create_copy("first")])
        shutil.copytree(data, backup)
        for _ in range(checkpoint_count):
            await log.truncate_wal()
        await log.write_copies([create_copy("second")])
        shutil.copy(data / f"{DATABASE_NAME}-wal", backup)
    for _ in range(2):  # A refusal must not merge the two files.
        with pytest.raises(UsageError, match="newer than the database") if checkpoint_count else nullcontext():
            async with open_log(backup) as log:
                assert len(await log.list_unfinished_requests()) == 2


async def test_wal_that_was_copied_two_checkpoints_before_its_database_is_refused(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        shutil.copytree(data, backup)
        for index in range(2):
            await log.write_copies([create_copy(str(index))])
            await log.truncate_wal()
        shutil.copy(data / DATABASE_NAME, backup)
    with pytest.raises(UsageError, match="older than the database"):
        async with open_log(backup):
            pass


async def test_damaged_generation_in_the_last_frame_does_not_prevent_the_start(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.write_copies([create_copy("request")])
        await log.save_clock()
        shutil.copytree(data, backup)
    content = bytearray((wal_path := backup / f"{DATABASE_NAME}-wal").read_bytes())
    content[content.rindex(b"SQLite format 3") + 69] ^= 1
    wal_path.write_bytes(content)
    async with open_log(backup) as log:
        assert len(await log.list_unfinished_requests()) == 1


async def test_wal_that_was_copied_one_checkpoint_before_its_database_is_refused_or_loses_nothing(tmp_path):
    data, backup = tmp_path / "data", tmp_path / "backup"
    async with open_log(data) as log:
        await log.write_copies([create_copy("first")])
        shutil.copytree(data, backup)
        await log.write_copies([create_copy("second")])
        await log.truncate_wal()
        shutil.copy(data / DATABASE_NAME, backup)
    with suppress(UsageError):
        async with open_log(backup) as log:
            assert len(await log.list_unfinished_requests()) == 2


def create_expiry_tombstones(count):
    """Each is 1 s older than the previous one, and older than a full store keeps it."""
    copies = [create_copy(f"{index:0200}") for index in range(count)]
    return [
        replace(create_tombstone(copy, "expired", UNIX_TIME), age_s=61 + index) for index, copy in enumerate(copies)
    ]


async def test_failed_write_drops_no_tombstone(tmp_path):
    async with open_log(tmp_path) as log:
        (tombstone,) = await log.write_copies(create_expiry_tombstones(1))
        log.is_writable = False
        await log.delete_expired_requests()
        assert (await log.read_copies([tombstone.request_id], 1)).copies


@pytest.mark.extended
@pytest.mark.parametrize(
    "index",
    [
        0,
        pytest.param(
            -1,
            marks=pytest.mark.xfail(
                strict=True, raises=KnownBugError, reason="a full store cannot correct a recent backup"
            ),
        ),
    ],
)
async def test_full_store_keeps_its_newest_tombstones(tmp_path, monkeypatch, index):
    async with open_log(tmp_path) as log:
        tombstones = await log.write_copies(create_expiry_tombstones(2000))
        monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(total=2**30, free=0))
        monkeypatch.setattr(disk_space, "UPDATE_INTERVAL_S", 0)
        await log.delete_expired_requests()
        with expect_symptom():
            assert (await log.read_copies([tombstones[index].request_id], 1)).copies
