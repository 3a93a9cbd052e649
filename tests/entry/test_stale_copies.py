"""A stale replica or a damaged row blocks neither a drain nor a read."""

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.testing.simulation.links import LinkConditions
from tests.entry.test_drain_with_damage import ZERO_OUTPUT, damage_rows
from tests.entry.test_long_downtimes import DAY_S, restart_entries, stop_entries
from tests.support.entry import PRINCIPAL, EntryCluster

pytestmark = pytest.mark.extended


def test_heartbeat_that_follows_a_cancel_does_not_block_a_drain():
    with EntryCluster().start() as cluster:
        driver, *drained = cluster.entries
        for index in range(4):
            cluster.accept_request(driver, str(index), max_tokens=400)
        cluster.stages[1].process.pause()
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), driver.host)
        for entry in drained:
            entry.drain(is_command=True)
        for index in range(4):
            call = drained[0].node.service.cancel_request(cluster.get_request_id(str(index)), PRINCIPAL)
            drained[0].process.spawn(call) if drained[0].process.is_alive else call.close()
            cluster.world.run_for(0.12)
        cluster.wait_until(lambda: cluster.entries == [driver], 10)
        assert cluster.find_request(driver, "0").status == "cancelled"


def test_damaged_row_is_restored_after_a_long_downtime():
    with EntryCluster().start() as cluster:
        (request_id,), entries = cluster.complete_requests(1), cluster.entries
        damage_rows(cluster, entries[2], ZERO_OUTPUT)
        stop_entries(cluster, entries, DAY_S)
        for entry in restart_entries(cluster, entries):
            cluster.verify_stored_request(entry, request_id)


def test_two_damaged_rows_of_one_request_are_restored():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        for entry in cluster.entries[1:]:
            damage_rows(cluster, entry, ZERO_OUTPUT)
        cluster.verify_request(cluster.entries[0], request_id)
        cluster.world.run_for(3)
        for entry in cluster.entries:
            cluster.verify_stored_request(entry, request_id)


def test_two_damaged_tombstones_are_not_restored_from_a_stale_copy():
    with EntryCluster().start() as cluster:
        (request_id,), (*holders, stale) = cluster.complete_requests(1), cluster.entries
        stop_entries(cluster, [stale], 0)
        cluster.delete_request(holders[0], request_id)
        for entry in holders:
            damage_rows(cluster, entry, ZERO_OUTPUT)
        stop_entries(cluster, holders, 0)
        restart_entries(cluster, [*holders, stale])
        cluster.world.run_for(15)
        for entry in cluster.entries:
            with pytest.raises((RequestNotFoundError, UnavailableError)):
                cluster.find_request(entry, request_id)


@pytest.mark.parametrize("seed", range(6))
def test_identical_records_of_one_id_reach_one_outcome(seed):
    with EntryCluster(seed).start() as cluster:
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = 0.05
        cluster.entries[1].process.clock.unix_offset_s = -1
        for index in range(25):
            record = cluster.create_record(str(index), max_tokens=1)
            for entry in cluster.entries[:2]:
                entry.process.spawn(entry.node.service.submit_request(record, is_idempotent=True))
                cluster.world.run_for(0.0001 * index)
            cluster.world.run_for(1)
        assert len(cluster.world.get_events("request_finished")) == 25
