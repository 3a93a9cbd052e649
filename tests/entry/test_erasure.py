"""A deleted request, or one with `store: false`, leaves every store and never returns."""

import re
from contextlib import suppress
from random import Random

import msgspec
import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.entry.request_log.disk import DiskError
from stagewire.testing.simulation.disk import _OpenDisk
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.storage_checks import read_durable_rows
from tests.support.disk_log import create_answer, create_request, create_tombstone, open_log
from tests.support.entry import EntryCluster, list_missing_addresses, shorten_tombstones
from tests.support.filesystems import mount_tmpfs, requires_mount

PROMPT_BYTES = b"\x07" * 20
USER = "secret user"  # A decided request stores it, unlike its prompt.


def has_content(entry):
    return PROMPT_BYTES in entry.disk.durable_image or USER.encode() in entry.disk.durable_image


def assert_erased(cluster):
    for entry in cluster.entries:
        for operation in (cluster.find_request, cluster.resume_request, cluster.cancel_request, cluster.delete_request):
            with pytest.raises(RequestNotFoundError):
                operation(entry, "request")
    cluster.world.run_for(2)
    assert not any(has_content(entry) for entry in cluster.entries)
    assert cluster.count_drivers() == cluster.sum_statistic("requests_followed") == 0


@pytest.mark.parametrize("entry_index", [0, 1, 4])
@pytest.mark.parametrize(("max_tokens", "status"), [(3, "completed"), (400, "cancelled")])
def test_delete_cancels_and_erases_a_request(max_tokens, status, entry_index):
    with EntryCluster().start(entry_count=5) as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", user=USER, max_tokens=max_tokens)
        cluster.world.run_for(1.2)
        with pytest.raises(RequestNotFoundError):
            cluster.delete_request(cluster.entries[entry_index], "request", "other principal")
        assert sum(has_content(entry) for entry in cluster.entries) == 5
        cluster.delete_request(cluster.entries[entry_index], "request")
        assert_erased(cluster)
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == [state.status] == [status]
        with pytest.raises(RequestNotFoundError):
            cluster.accept_request(cluster.entries[2], "request", is_idempotent=True)


@pytest.mark.parametrize("delay_s", [2.3, 2.8])
def test_saved_tokens_of_a_deleted_request_leave_the_write_ahead_log(monkeypatch, delay_s):
    """The file keeps what the database had at its last truncation, and the log what it has had since."""
    images, truncate_wal = {}, _OpenDisk.truncate_wal

    async def record_image(disk):
        await truncate_wal(disk)
        images[disk] = disk.connection.serialize()

    monkeypatch.setattr(_OpenDisk, "truncate_wal", record_image)
    monkeypatch.setattr(
        "stagewire.entry.requests.request_actor.SAVE_INTERVAL_S", 1.15
    )  # Out of phase with truncations.
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=500)
        cluster.world.run_for(delay_s)
        token_bytes = msgspec.msgpack.encode(state.token_ids[:5])[1:]
        assert all(token_bytes in entry.disk.image for entry in cluster.entries)
        images.clear()
        cluster.delete_request(cluster.entries[1], "request")
        cluster.world.run_for(2)
        assert len(images) == 3 and not any(token_bytes in image for image in images.values())


def test_acknowledged_delete_needs_two_stores_and_survives_a_power_loss():
    with EntryCluster().start() as cluster:
        entries = cluster.entries
        cluster.accept_request(entries[0], "request", user=USER, max_tokens=3)
        cluster.world.run_for(1)
        cluster.isolate_machines(entries[0])
        with pytest.raises(UnavailableError):
            cluster.delete_request(entries[0], "request")
        cluster.delete_request(entries[1], "request")
        for entry in entries:
            entry.lose_power()
        cluster.network.heal()
        for entry in entries:
            cluster.restart_entry(entry)
        cluster.world.run_for(5)
        assert_erased(cluster)


@pytest.mark.parametrize("operation", [EntryCluster.find_request, EntryCluster.resume_request])
def test_holder_behind_a_link_that_turned_slow_does_not_serve_a_deleted_request(operation):
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", user=USER, max_tokens=3)
        cluster.world.run_for(1)
        cluster.network.add_conditions(LinkConditions(delay_s=0.3), None, cluster.entries[0].host, one_way=True)
        cluster.delete_request(cluster.entries[1], "request")
        with pytest.raises(RequestNotFoundError):
            operation(cluster, cluster.entries[0], "request")


def test_request_with_store_false_is_erased_60_s_after_its_outcome():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", user=USER, is_stored=False)
        cluster.wait_until(lambda: state.outcome)
        cluster.world.run_for(59)
        cluster.verify_request(cluster.entries[1], "request")
        cluster.world.run_for(1.1)
        assert_erased(cluster)


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("is_snapshot_finished", [False, True])
def test_old_disk_does_not_bring_an_erased_request_back(is_snapshot_finished, is_stored):
    with EntryCluster(retention_s=70).start() as cluster:
        entry = cluster.entries[2]
        state = cluster.accept_request(cluster.entries[0], "request", user=USER, is_stored=is_stored)
        cluster.wait_until(lambda: state.outcome or not is_snapshot_finished)
        cluster.world.run_for(0.05)
        old_disk = entry.disk.create_snapshot()
        cluster.wait_until(lambda: state.outcome)
        if is_stored:
            cluster.delete_request(entry, "request")
        cluster.world.run_for(1 if is_snapshot_finished and is_stored else 140)
        entry.process.kill()
        entry = cluster.start_entry(old_disk, host=entry.host)
        cluster.isolate_machines(*cluster.entries[:2])
        cluster.world.run_for(15)
        with pytest.raises((UnavailableError, RequestNotFoundError)):
            cluster.find_request(entry, "request")
        cluster.network.heal()
        cluster.world.run_for(20)
        assert_erased(cluster)
        assert not cluster.world.get_events("request_taken_over")


@pytest.mark.parametrize("seed", range(3))
async def test_erased_content_leaves_the_files_of_a_running_log(tmp_path, seed):
    """Rows of mixed sizes are rewritten and erased in random order, so that SQLite moves them between pages."""
    random, contents, erased_ids = Random(seed), {}, set()
    async with open_log(tmp_path) as log:
        for round_index in range(40):
            copies = []
            for index in range(25):
                request_id = f"{round_index}-{index}"
                contents[request_id] = f"<secret {request_id}>".encode()
                copies.append(create_answer(request_id, contents[request_id] * random.choice([1, 2, 5, 20, 60, 400])))
            await log.write_registers(copies)
            request_ids = random.sample(sorted(contents), 20)
            await log.write_registers(list(map(create_tombstone, request_ids)))
            erased_ids.update(request_ids)
            assert log.store.has_erased_content
            await log.store.truncate_wal()
            data = b"".join(path.read_bytes() for path in tmp_path.iterdir())
            assert {key.decode() for key in re.findall(rb"<secret (\d+-\d+)>", data)} == contents.keys() - erased_ids


@pytest.mark.parametrize("max_tokens", [3, 400])
@pytest.mark.parametrize("full_count", [1, 3])
def test_full_disks_erase_a_deleted_request(full_count, max_tokens):
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", user=USER, max_tokens=max_tokens)
        cluster.world.run_for(1)
        for entry in cluster.entries[:full_count]:
            entry.disk.is_full = True
        cluster.world.run_for(2)
        with suppress(UnavailableError):
            cluster.accept_request(cluster.entries[0], "other", prompt_length=0, max_tokens=1)
        cluster.world.run_for(1)
        cluster.delete_request(cluster.entries[2], "request")
        cluster.isolate_machines(cluster.entries[0])
        with pytest.raises(UnavailableError):  # A 404 needs a majority.
            cluster.resume_request(cluster.entries[0], "request")
        assert not any(has_content(entry) for entry in cluster.entries)
        cluster.network.heal()
        cluster.wait_until(lambda: not list_missing_addresses(cluster.entries[0]), 1.5)
        assert_erased(cluster)
        assert len(cluster.get_finish_events("request")) == 1


def test_full_disk_erases_a_request_that_was_deleted_while_it_was_cut_off():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        cluster.accept_request(entry, "request", user=USER, max_tokens=3)
        cluster.world.run_for(1)
        entry.disk.is_full = True
        cluster.isolate_machines(entry)
        records = [cluster.create_record(str(index), prompt_length=0) for index in range(300)]
        cluster.store_records(cluster.entries[1], records, token_ids=[1])  # It cannot copy them beside the tombstone.
        cluster.world.run_for(3)
        cluster.delete_request(cluster.entries[1], "request")
        cluster.world.run_for(3)
        cluster.network.heal()
        cluster.world.run_for(10)
        assert not has_content(entry)
        entry.disk.is_full = False
        cluster.wait_until(lambda: len(cluster.count_copies([entry])) == 300)


def test_store_whose_fsyncs_fail_serves_no_deleted_request_and_erases_it_once_they_succeed():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        cluster.accept_request(entry, "request", user=USER, max_tokens=3)
        cluster.world.run_for(1)
        entry.disk.failing_fsync_count = 1000
        cluster.delete_request(cluster.entries[1], "request")
        cluster.isolate_machines(entry)
        with pytest.raises(UnavailableError):  # A 404 needs a majority.
            cluster.resume_request(entry, "request")
        with pytest.raises(UnavailableError):  # It cannot confirm that a majority has the tombstone.
            cluster.delete_request(entry, "request")
        entry.disk.failing_fsync_count = 0
        cluster.world.run_for(3)
        assert not has_content(entry)
        cluster.network.heal()
        cluster.world.run_for(3)
        assert_erased(cluster)


@requires_mount
@pytest.mark.parametrize("is_filled_by_log", [False, True])
async def test_log_on_a_full_filesystem_erases_its_requests(tmp_path, is_filled_by_log):
    directory = tmp_path / "data"
    with mount_tmpfs(directory, 8):
        async with open_log(directory) as log:
            copies = [create_request(str(index), b"secret" * index) for index in range(300)]
            await log.write_registers(copies)
            await log.store.truncate_wal()
            if not is_filled_by_log:
                with pytest.raises(OSError, match="No space"):
                    (directory / "other").write_bytes(bytes(2**23))
            with pytest.raises(DiskError, match="full"):
                for index in range(10_000):
                    await log.write_registers([create_request(f"filler-{index}", bytes(1500))])
            for copy in copies:
                await log.write_registers([create_tombstone(copy.key)])
            await log.store.truncate_wal()
            assert not any(b"secret" in path.read_bytes() for path in directory.iterdir())


@pytest.mark.parametrize("entry_index", range(3))
def test_resume_directly_after_a_delete_is_404_although_the_driver_is_distant(entry_index):
    with EntryCluster().start() as cluster:
        cluster.network.add_conditions(LinkConditions(delay_s=0.3), cluster.entries[0].host)
        cluster.world.run_for(8)
        state = cluster.accept_request(cluster.entries[0], "request", user=USER, max_tokens=400)
        cluster.wait_until(lambda: state.texts)
        cluster.delete_request(cluster.entries[1], "request")
        with pytest.raises(RequestNotFoundError):
            cluster.resume_request(cluster.entries[entry_index], "request")


@pytest.mark.extended
@pytest.mark.simulations
@pytest.mark.parametrize("is_restored", [False, True])
def test_expiry_tombstone_on_one_store_does_not_erase_a_later_request_with_its_id(monkeypatch, is_restored):
    """The store gets the tombstone from a backup, or keeps it while it is cut off."""
    shorten_tombstones(monkeypatch)
    with EntryCluster(retention_s=10).start() as cluster:
        entry, other, remote = cluster.entries
        earlier = cluster.accept_request(entry, "request", is_idempotent=True)
        cluster.wait_until(lambda: earlier.outcome and not cluster.count_copies())
        backup = remote.disk.create_snapshot()
        cluster.isolate_machines(remote)
        cluster.wait_until(lambda: not any(read_durable_rows(each.disk) for each in (entry, other)), 90)
        if is_restored:
            remote = cluster.restart_entry(remote, backup)
        assert len(read_durable_rows(remote.disk)) == 1
        cluster.network.heal()
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), remote.host)
        later = cluster.accept_request(entry, "request", is_idempotent=True, user=USER)
        assert later.record.request_id == earlier.record.request_id
        cluster.world.run_for(8)
        for each in cluster.entries:
            cluster.verify_request(each, "request")
        cluster.delete_request(entry, "request")
        assert_erased(cluster)
