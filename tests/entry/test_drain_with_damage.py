"""`stagewire drain` does not rely on a copy that is damaged."""

import pytest

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.request_log import PAGE_ROW_COUNT
from tests.support.entry import EntryCluster, create_copy

ZERO_OUTPUT = "output = zeroblob(length(output))"


def damage_rows(cluster, entry, assignment):
    cluster.world.run_for(3)  # The periodic verification has then ended its first pass.
    query = f"UPDATE requests SET {assignment}"
    entry.process.run_until_complete(
        entry.node.service.actor.log._disk.run_transaction(lambda db: db.execute(query).rowcount, durable=True)
    )


def wait_until_unwritable(cluster, entry):
    cluster.wait_until(lambda: not entry.node.service.actor.log.is_writable)
    cluster.world.run_for(1)


@pytest.mark.parametrize("assignment", [ZERO_OUTPUT, "precedence = precedence + 4"])
@pytest.mark.parametrize("is_full", [False, True])
def test_drain_command_leaves_an_intact_copy(is_full, assignment):
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,), (entry, survivor) = cluster.complete_requests(1), cluster.entries
        damage_rows(cluster, survivor, assignment)
        if is_full:
            survivor.disk.is_full = True
            wait_until_unwritable(cluster, survivor)
        assert cluster.sum_statistic("request_log_rows_damaged") == 0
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


def test_full_store_verifies_every_page_of_the_feed():
    with EntryCluster().start(entry_count=2) as cluster:
        entry, survivor = cluster.entries
        store_ids = tuple(sorted(each.node.service.store_id for each in cluster.entries))
        outcome = Outcome("completed", "length")
        copies = [create_copy(str(index), store_ids, outcome=outcome) for index in range(PAGE_ROW_COUNT + 1)]
        entry.process.run_until_complete(entry.node.service.actor.log.write_copies(copies))
        cluster.world.run_for(1)
        damage_rows(cluster, survivor, f"{ZERO_OUTPUT} WHERE request_id = '{PAGE_ROW_COUNT}'")
        survivor.disk.is_full = True
        wait_until_unwritable(cluster, survivor)
        entry.drain(is_command=True)
        cluster.wait_until(lambda: not entry.process.is_alive, 2)
        read = survivor.node.service.actor.log.read_copies([str(PAGE_ROW_COUNT)], 1)
        assert survivor.process.run_until_complete(read).copies
