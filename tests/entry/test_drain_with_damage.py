"""`stagewire drain` does not rely on a copy that is damaged."""

import pytest

from tests.support.entry import EntryCluster

ZERO_OUTPUT = "body = zeroblob(length(body))"


def damage_rows(cluster, entry, assignment):
    cluster.world.run_for(3)  # The periodic verification has then ended its first pass.
    entry.disk.damage_rows(f"UPDATE registers SET {assignment}")


def wait_until_unwritable(cluster, entry):
    cluster.wait_until(lambda: not entry.node.get_statistics()["request_log_writable"])
    cluster.world.run_for(1)


@pytest.mark.parametrize("assignment", [ZERO_OUTPUT, "state = state + 1"])
@pytest.mark.parametrize("is_full", [False, True])
def test_drain_command_leaves_an_intact_copy(is_full, assignment):
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,), (entry, survivor) = cluster.complete_requests(1), cluster.entries
        damage_rows(cluster, survivor, assignment)
        if is_full:
            survivor.disk.is_full = True
            wait_until_unwritable(cluster, survivor)
        assert cluster.sum_statistic("request_log_rows_damaged_total") == 0
        entry.drain(is_command=True)
        cluster.world.run_for(2)
        assert not entry.process.is_alive
        cluster.verify_request(survivor, request_id)


@pytest.mark.parametrize(("fault", "value"), [("failing_fsync_count", 10_000), ("is_hung", True)])
def test_drain_command_waits_until_a_failed_disk_has_restored_its_copy(fault, value):
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,), (entry, survivor) = cluster.complete_requests(1), cluster.entries
        damage_rows(cluster, survivor, ZERO_OUTPUT)
        setattr(survivor.disk, fault, value)
        wait_until_unwritable(cluster, survivor)
        entry.drain(is_command=True)
        cluster.world.run_for(5)
        assert entry.process.is_alive
        setattr(survivor.disk, fault, 0)
        cluster.wait_until(lambda: not entry.process.is_alive, 5)
        cluster.verify_request(survivor, request_id)


def test_full_store_verifies_all_of_its_rows_before_a_drain():
    with EntryCluster().start(entry_count=2) as cluster:
        entry, survivor = cluster.entries
        cluster.store_records(entry, [cluster.create_record(str(index)) for index in range(300)], token_ids=[1])
        cluster.world.run_for(1)
        body = cluster.read_stored_body(survivor, "299")
        damage_rows(cluster, survivor, f"{ZERO_OUTPUT} WHERE key = '299'")
        survivor.disk.is_full = True
        wait_until_unwritable(cluster, survivor)
        entry.drain(is_command=True)
        cluster.wait_until(lambda: not entry.process.is_alive, 2)
        assert cluster.read_stored_body(survivor, "299") == body
