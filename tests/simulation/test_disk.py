import pytest

from stagewire.entry.request_log.disk import DiskError
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.world import World


def execute_and_crash(world, disk, statement, *, durable=True):
    process = world.start_process("host")
    transaction = disk.open(process).run_transaction(
        lambda connection: connection.execute(statement).fetchall(), durable=durable
    )
    try:
        return process.run_until_complete(transaction)
    finally:
        process.kill()


@pytest.fixture
def world():
    return World(1)


@pytest.fixture
def disk(world):
    disk = SimulatedDisk(world)
    execute_and_crash(world, disk, "CREATE TABLE numbers AS SELECT 1 AS number")
    return disk


def crash_before_fsync(world, disk, statement):
    process = world.start_process("host")
    process.spawn(disk.open(process).run_transaction(lambda connection: connection.execute(statement), durable=True))
    world.run_until(lambda: disk.image != disk.durable_image, 1, interval_s=0)
    process.kill()


@pytest.mark.parametrize("is_truncated", [False, True])
def test_failed_fsync_loses_later_commits_until_the_log_is_truncated(world, disk, is_truncated):
    crash_before_fsync(world, disk, "INSERT INTO numbers VALUES (2)")
    disk.failing_fsync_count = 1
    with pytest.raises(DiskError, match="I/O"):
        execute_and_crash(world, disk, "INSERT INTO numbers VALUES (3)")
    if is_truncated:
        process = world.start_process("other")
        process.run_until_complete(disk.open(process).truncate_wal())
    execute_and_crash(world, disk, "INSERT INTO numbers VALUES (4)")
    disk.lose_power()
    assert execute_and_crash(world, disk, "SELECT * FROM numbers") == ([(1,), (2,), (4,)] if is_truncated else [(1,)])


def test_commit_without_fsync_survives_a_crash_but_not_a_power_loss(world, disk):
    crash_before_fsync(world, disk, "INSERT INTO numbers VALUES (2)")
    assert execute_and_crash(world, disk, "SELECT * FROM numbers", durable=False) == [(1,), (2,)]
    disk.lose_power()
    assert execute_and_crash(world, disk, "SELECT * FROM numbers") == [(1,)]


def test_snapshot_keeps_the_old_contents(world, disk):
    snapshot = disk.create_snapshot()
    execute_and_crash(world, disk, "DELETE FROM numbers")
    assert execute_and_crash(world, snapshot, "SELECT * FROM numbers") == [(1,)]


@pytest.mark.parametrize(("event", "expected"), [("crash", b"7"), ("power_loss", b""), ("restore", b""), ("move", b"")])
def test_marker_and_monotonic_clock_last_until_the_machine_changes(world, disk, event, expected):
    process = world.start_process("host")
    disk.open(process).write_marker(b"7")
    process.kill()
    if event == "power_loss":
        disk.lose_power()
    disk = disk.create_snapshot() if event == "restore" else disk
    successor = world.start_process("other" if event == "move" else "host", predecessor=disk.last_process)
    assert disk.open(successor).read_marker() == expected
    assert (successor.clock.now() == process.clock.now()) == bool(expected)


def test_full_disk_refuses_writes_and_allows_reads(world, disk):
    disk.is_full = True
    with pytest.raises(DiskError, match="full"):
        execute_and_crash(world, disk, "INSERT INTO numbers VALUES (2)")
    assert execute_and_crash(world, disk, "SELECT * FROM numbers") == [(1,)]
