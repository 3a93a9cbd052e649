"""Failed fsyncs, flipped bits and wrong clocks cost neither a stored request nor a right answer."""

import sqlite3
from contextlib import closing, suppress
from random import Random

import msgspec
import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError, open_disk
from stagewire.errors import UsageError
from tests.support.disk_log import VIEW, create_request, open_log
from tests.support.entry import EntryCluster

HOUR_S = 3600


@pytest.mark.parametrize("is_restarted", [False, True])
def test_requests_that_follow_a_failed_fsync_survive_a_power_loss(is_restarted):
    with EntryCluster(retention_s=10).start() as cluster:
        entry = cluster.entries[0]
        cluster.complete_requests(3, "expired")
        cluster.world.run_for(9.5)
        disk = entry.disk
        assert cluster.world.run_until(lambda: disk.image != disk.durable_image, 5, interval_s=0)  # The expiry.
        if not is_restarted:
            cluster.world.run_for(0.1)
        disk.failing_fsync_count = 1
        if is_restarted:
            entry = cluster.restart_entry(entry)
        cluster.complete_requests(3, "failing")
        cluster.world.run_for(3)
        assert disk.failing_fsync_count == 0
        request_ids = cluster.complete_requests(20)
        entry.lose_power()
        assert all(cluster.count_copies([entry])[request_id] for request_id in request_ids)


async def test_real_disk_fsyncs_a_change_that_does_not_ask_for_it(tmp_path):
    disk = open_disk(tmp_path)
    level = await disk.run_transaction(lambda db: db.execute("PRAGMA synchronous").fetchone(), durable=False)
    await disk.close()
    assert level == (2,)  # FULL


@pytest.mark.parametrize("offset_s", [-2 * HOUR_S, 2 * HOUR_S])
@pytest.mark.parametrize("step_time", ["boot", "before", "after"])
def test_retention_does_not_depend_on_a_wall_clock(offset_s, step_time):
    with EntryCluster(retention_s=20) as cluster:
        entry = cluster.start_entry()
        clock = entry.process.clock
        clock.unix_offset_s = offset_s if step_time == "boot" else 0
        cluster.start(entry_count=2)
        clock.unix_offset_s = 0 if step_time == "after" else offset_s
        request_ids = cluster.complete_requests(3)
        clock.unix_offset_s = offset_s
        cluster.world.run_for(5)
        cluster.start_callbacks.append(lambda machine: setattr(machine.process.clock, "unix_offset_s", offset_s))
        cluster.restart_entry(entry)
        cluster.world.run_for(13)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)
        for entry, request_id in zip(cluster.entries, request_ids, strict=True):
            cluster.verify_request(entry, request_id)
        cluster.world.run_for(4)
        assert not cluster.count_copies()


def test_store_that_boots_with_its_clock_ahead_fetches_what_it_expired():
    with EntryCluster().start() as cluster:
        request_ids = cluster.complete_requests(3)
        cluster.world.run_for(3)
        cluster.start_callbacks.append(lambda machine: setattr(machine.process.clock, "unix_offset_s", 2 * HOUR_S))
        for entry in cluster.entries:
            cluster.restart_entry(entry)
            cluster.world.run_for(3)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)


@pytest.mark.parametrize("step_s", [-2 * HOUR_S, 2 * HOUR_S])
def test_requests_survive_a_clock_step_that_a_restart_of_every_node_reverts(step_s):
    with EntryCluster().start() as cluster:
        request_ids, entries = cluster.complete_requests(3), cluster.entries
        for entry in entries:
            entry.process.clock.unix_offset_s = step_s
        cluster.world.run_for(3)
        for entry in entries:
            entry.lose_power()
        entries = [cluster.restart_entry(entry) for entry in entries]
        cluster.world.run_for(3)
        for entry, request_id in zip(entries, request_ids, strict=True):
            cluster.verify_request(entry, request_id)


def test_last_copy_of_an_unfinished_request_survives_a_long_outage_and_the_denial_of_a_new_store():
    with EntryCluster(retention_s=30).start(entry_count=2) as cluster:
        survivor, replaced = cluster.entries
        cluster.world.run_for(2)
        cluster.accept_request(survivor, "request", max_tokens=200)
        for entry in cluster.entries:
            entry.lose_power()
        cluster.world.run_for(40)
        survivor = cluster.restart_entry(survivor)
        cluster.start_entry(host=replaced.host)
        cluster.world.run_for(25)
        cluster.verify_request(survivor, "request")


def test_failed_read_fails_a_sync_and_not_the_actor():
    with EntryCluster().start() as cluster:
        disk = cluster.entries[0].disk
        disk.fsync_latency_s, disk.failing_fsync_count = 0.4, 20  # Reads then share their groups with failing writes.
        for index in range(20):
            cluster.accept_request(cluster.entries[1], str(index))
            cluster.world.run_for(0.3)
        disk.fsync_latency_s, disk.failing_fsync_count = 0.002, 0
        cluster.world.run_for(5)
        assert set(cluster.count_copies().values()) == {3}


def test_repaired_copy_expires_with_the_original():
    with EntryCluster(retention_s=30).start(entry_count=2) as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(20)
        entry = cluster.start_entry()
        cluster.world.run_for(8)
        assert cluster.count_copies()[request_id] == 3
        cluster.world.run_for(4)
        assert not cluster.count_copies()
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, request_id)


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("byte_index", [0, 3, 40, -1])
def test_damaged_row_is_never_served_and_is_repaired(byte_index, is_read):
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(1)
        entry = cluster.entries[0]
        content = cluster.read_stored_body(entry, request_id)
        entry.process.kill()
        entry.disk.flip_bit(content, byte_index)
        entry = cluster.restart_entry(entry)
        if is_read:
            cluster.world.run_for(0.3)
            for other in cluster.entries:
                cluster.verify_request(other, request_id)
            cluster.isolate_machines(entry)
            with pytest.raises(UnavailableError):
                cluster.find_request(entry, request_id)
            cluster.network.heal()
        cluster.world.run_for(10)
        assert cluster.read_stored_body(entry, request_id) == content
        assert cluster.sum_statistic("request_log_rows_damaged_total") == 1
        cluster.verify_stored_request(entry, request_id)


@pytest.mark.parametrize("assignment", ["expires_at_ms = 1", "state = 1", "state = 4"])
def test_damaged_column_neither_erases_nor_reruns_an_answer(assignment):
    with EntryCluster().start() as cluster:
        (request_id,), entry = cluster.complete_requests(1), cluster.entries[0]
        cluster.world.run_for(2)
        entry.disk.damage_rows(f"UPDATE registers SET {assignment}")
        entry = cluster.restart_entry(entry)
        cluster.world.run_for(15)
        assert cluster.count_copies() == {request_id: 3}
        assert not cluster.world.get_events("request_taken_over")
        cluster.verify_stored_request(entry, request_id)


async def test_row_that_differs_from_its_index_entry_can_be_replaced(tmp_path):
    register = create_request("request")
    async with open_log(tmp_path) as log:
        await log.write_registers([register])
    path, key = tmp_path / DATABASE_NAME, f"{VIEW.group_id}request".encode()
    path.write_bytes(path.read_bytes().replace(key, key[:-1] + b"\xe8", 1))
    async with open_log(tmp_path) as log:
        with suppress(DiskError):
            await log.write_registers([register])
        await log.store.probe_disk()
        await log.write_registers([register])
        assert await log.read_registers(["request"]) == [register]


async def test_flipped_bit_anywhere_in_the_file_gives_right_copies_or_a_clear_error(tmp_path):
    async with open_log(tmp_path) as log:
        await log.write_registers(copies := [create_request(str(index), bytes([index]) * 50) for index in range(8)])
    path, random, error_count = tmp_path / DATABASE_NAME, Random(0), 0
    data = path.read_bytes()
    for index in random.sample([index for index, value in enumerate(data) if value], 150):
        path.with_name(f"{DATABASE_NAME}-wal").unlink(missing_ok=True)
        path.write_bytes(data[:index] + bytes([data[index] ^ 1 << random.randrange(8)]) + data[index + 1 :])
        try:
            async with open_log(tmp_path) as log:
                assert all(copy in copies for copy in await log.read_registers(copy.key for copy in copies))
        except (UsageError, DiskError):
            error_count += 1
    assert error_count < 75


def damage_metadata(data_directory, key, value):
    with closing(sqlite3.connect(data_directory / DATABASE_NAME)) as connection, connection:
        assert connection.execute("UPDATE metadata SET value = ? WHERE key = ?", (value, key)).rowcount


@pytest.mark.parametrize("value", [b"\xc1", msgspec.msgpack.encode("b" * 16), 7])
async def test_damaged_metadata_is_restored_or_discarded(tmp_path, value):
    async with open_log(tmp_path) as log:
        await log.store.write_metadata("counts", {"a": 1})
    for key in ("store_id", "store_id_copy", "store_state", "counts"):
        damage_metadata(tmp_path, key, value)
        async with open_log(tmp_path) as reopened:
            assert (reopened.store.store_id, reopened.store.is_writable) == (log.store.store_id, True)
            assert reopened.store.pop_metadata("counts", dict[str, int]) == ({} if key == "counts" else {"a": 1})
    for key in ("store_id", "store_id_copy"):
        damage_metadata(tmp_path, key, value)
    async with open_log(tmp_path) as reopened:
        assert reopened.store.store_id not in (log.store.store_id, "b" * 16)


async def test_log_with_a_damaged_page_opens(tmp_path):
    async with open_log(tmp_path):
        pass
    with (tmp_path / DATABASE_NAME).open("r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
    async with open_log(tmp_path) as log:
        assert log.store.is_writable
