"""`request_expired` ends an unfinished request only if all of its copies are dormant, and reveals no text."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError
from stagewire.entry.request_log.copies import RequestCopy, encode_record
from tests.entry.test_absent_stores import HOUR_S, boot_with_clock_offset
from tests.support.entry import EntryCluster
from tests.support.known_bugs import KnownBugError, expect_symptom


def test_one_dormant_copy_does_not_fail_a_running_request():
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=30)
        (driver,) = cluster.entries[0].node.service.actor.driver_table.drivers.values()
        holder = cluster.entries[2]
        boot_with_clock_offset(cluster, 8 * HOUR_S)
        cluster.stages[1].process.pause()
        cluster.world.run_for(0.1)
        holder = cluster.restart_entry(holder)
        cluster.world.run_for(0.5)
        decision = holder.node.service.actor.decide_outcome(state.record, replace(driver.build_copy(), is_dormant=True))
        assert holder.process.run_until_complete(decision).outcome is None
        cluster.stages[1].process.resume()
        cluster.wait_until(lambda: state.outcome)
        assert state.status == "completed"


def restore_copy_of_erased_request(cluster):
    """Give one store the row of an old backup, whose request the other stores have erased and forgotten."""
    entry, record = cluster.entries[0], cluster.create_record("request")
    holders = tuple(sorted(each.node.service.store_id for each in cluster.entries))
    copy = RequestCopy("request", encode_record(record), holders, holders, [1, 2, 3], is_dormant=True)
    entry.process.run_until_complete(entry.node.service.actor.replicator.store_local_copies([copy]))


def test_expired_request_has_no_text():
    with EntryCluster().start() as cluster:
        restore_copy_of_erased_request(cluster)
        for entry in cluster.entries:
            state = cluster.find_request(entry, "request")
            assert (state.outcome.error_code, list(state.token_ids)) == ("request_expired", [])


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="an erased request from one node's old backup is request_expired instead of 404",
)
def test_old_backup_of_one_store_leaves_an_erased_request_unknown():
    with EntryCluster().start() as cluster:
        restore_copy_of_erased_request(cluster)
        with expect_symptom(pytest.fail.Exception), pytest.raises(RequestNotFoundError):
            cluster.find_request(cluster.entries[1], "request")
