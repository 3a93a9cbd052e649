"""An expiry's tombstone that only one store still has does not affect a later request with the same id."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.entry.request_log.copies import RequestCopy, create_tombstone, encode_record
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import UNIX_TIME, EntryCluster, create_copy


def accept_later_request(cluster, max_tokens):
    entry = cluster.entries[0]
    record = replace(cluster.create_record("request", max_tokens=max_tokens), created_at=UNIX_TIME)
    state = entry.process.run_until_complete(entry.node.service.submit_request(record, is_idempotent=True))
    cluster.world.run_for(1)
    return state


def write_old_tombstone(entry, holders):
    store_ids = tuple(sorted(holder.node.service.store_id for holder in holders))
    tombstone = create_tombstone(create_copy("request", store_ids, recorded_on=("a", "b")), "expired", UNIX_TIME - 1)
    entry.process.run_until_complete(entry.node.service.actor.replicator.store_local_copies([tombstone]))


def list_other_entries(cluster, entries):
    return [entry for entry in cluster.entries if entry not in entries]


@pytest.mark.parametrize("has_failed_disk", [False, True])
def test_old_tombstone_does_not_stop_a_driver_without_a_client(has_failed_disk):
    with EntryCluster().start(entry_count=4) as cluster:
        state, entry = accept_later_request(cluster, 300), cluster.entries[0]
        (other,) = list_other_entries(cluster, cluster.list_holders("request"))
        entry.disk.failing_fsync_count = 1000 * has_failed_disk
        write_old_tombstone(entry if has_failed_disk else other, [entry, other])
        cluster.wait_until(lambda: state.outcome)
        assert state.status == "completed"
        assert not cluster.world.get_events("request_taken_over")


def test_resume_beside_an_old_tombstone_waits_for_the_holders():
    with EntryCluster().start(entry_count=4) as cluster:
        accept_later_request(cluster, 3)
        (other,) = list_other_entries(cluster, cluster.list_holders("request"))
        write_old_tombstone(other, [other])
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), other.host)
        assert cluster.resume_request(other, "request").status == "completed"


@pytest.mark.parametrize("entry_count", [4, 5])
def test_old_tombstone_does_not_deny_a_request_whose_holders_are_cut_off(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        accept_later_request(cluster, 3)
        others = list_other_entries(cluster, cluster.list_holders("request"))
        write_old_tombstone(others[0], others)
        cluster.isolate_machines(*others)
        cluster.world.run_for(5)
        with pytest.raises(UnavailableError):
            cluster.resume_request(others[0], "request")


def test_repair_replaces_an_old_tombstone_with_the_later_request():
    with EntryCluster().start(entry_count=4) as cluster:
        accept_later_request(cluster, 3)
        (other,) = list_other_entries(cluster, cluster.list_holders("request"))
        write_old_tombstone(other, [other])
        cluster.entries[0].drain(is_command=True)
        cluster.wait_until(lambda: len(cluster.entries) == 3, 5)
        assert cluster.count_copies() == {"request": 3}
        cluster.verify_stored_request(other, "request")


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("isolation_s", [15, 40])
def test_refused_attempt_on_a_clock_that_is_ahead_does_not_revive_an_expired_request(seed, isolation_s):
    with EntryCluster(seed, retention_s=5).start() as cluster:
        entry, other, _ = cluster.entries
        record = replace(cluster.create_record("request", max_tokens=3), created_at=UNIX_TIME + 100)
        holders = tuple(sorted(each.node.service.store_id for each in cluster.entries))
        cluster.isolate_machines(entry)
        attempt = RequestCopy("request", encode_record(record), holders)
        entry.process.run_until_complete(entry.node.service.actor.replicator.store_local_copies([attempt]))
        cluster.accept_request(other, "request", is_idempotent=True, max_tokens=3)
        cluster.world.run_for(isolation_s)
        cluster.network.heal()
        cluster.world.run_for(20)
        assert len(cluster.world.get_events("request_finished")) == 1
        assert not entry.disk.query_durable_rows("SELECT 1 FROM requests WHERE length(record) > 0")
        for each in cluster.entries:
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(each, "request")
