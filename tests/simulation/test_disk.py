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


def test_commit_without_fsync_survives_a_crash_but_not_a_power_loss(world, disk):
    execute_and_crash(world, disk, "INSERT INTO numbers VALUES (2)", durable=False)
    assert execute_and_crash(world, disk, "SELECT * FROM numbers", durable=False) == [(1,), (2,)]
    disk.lose_power()
    assert execute_and_crash(world, disk, "SELECT * FROM numbers") == [(1,)]


def test_snapshot_keeps_the_old_contents(world, disk):
    snapshot = disk.create_snapshot()
    execute_and_crash(world, disk, "DELETE FROM numbers")
    assert execute_and_crash(world, snapshot, "SELECT * FROM numbers") == [(1,)]


def test_full_disk_refuses_writes_and_allows_reads(world, disk):
    disk.is_full = True
    with pytest.raises(DiskError, match="full"):
        execute_and_crash(world, disk, "INSERT INTO numbers VALUES (2)")
    assert execute_and_crash(world, disk, "SELECT * FROM numbers") == [(1,)]
