"""`stagewire drain` does not rely on a copy that is damaged."""

import pytest

from tests.support.entry import EntryCluster

FULL_DISK = pytest.mark.xfail(strict=True, reason="a drain succeeds although the only other copy is damaged")


@pytest.mark.parametrize("is_full", [False, pytest.param(True, marks=FULL_DISK)])
def test_drain_command_leaves_an_intact_copy(is_full):
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,), (entry, survivor) = cluster.complete_requests(1), cluster.entries
        cluster.world.run_for(3)  # The periodic verification has then ended its first pass.
        query = "UPDATE requests SET output = zeroblob(length(output))"
        survivor.process.run_until_complete(
            survivor.node.service.actor.log._disk.run_transaction(lambda db: db.execute(query).rowcount, durable=True)
        )
        if is_full:
            survivor.disk.is_full = True
            cluster.wait_until(lambda: not survivor.node.service.actor.log.is_writable)
            cluster.world.run_for(1)
        assert cluster.sum_statistic("request_log_rows_damaged") == 0
        entry.drain(is_command=True)
        cluster.world.run_for(2)
        assert is_full or not entry.process.is_alive
        cluster.verify_request(survivor, request_id)
