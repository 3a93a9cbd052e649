"""An expiry's tombstone that only one store still has does not affect a later request with the same id."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.storage_checks import read_durable_rows
from tests.support.entry import UNIX_TIME, EntryCluster, shorten_tombstones

RETENTION_S = 8


@pytest.fixture(autouse=True)
def short_tombstones(monkeypatch):
    shorten_tombstones(monkeypatch)


def accept_later_request(cluster, max_tokens):
    """Return its state, and a restored entry node whose disk has the tombstone of an earlier request with its id."""
    cluster.accept_request(cluster.entries[0], "request", is_idempotent=True, max_tokens=3)
    cluster.world.run_for(1)
    holder = cluster.list_holders("request")[-1]
    cluster.wait_until(lambda: not cluster.count_copies())
    backup = holder.disk.create_snapshot()
    cluster.wait_until(lambda: not any(read_durable_rows(entry.disk) for entry in cluster.entries))
    state = cluster.accept_request(cluster.entries[0], "request", is_idempotent=True, max_tokens=max_tokens)
    assert state.record.request_id == cluster.get_request_id("request")
    cluster.world.run_for(0.5)
    return state, cluster.restart_entry(holder, backup)


@pytest.mark.parametrize("has_failed_disk", [False, True])
def test_old_tombstone_does_not_stop_a_driver_without_a_client(has_failed_disk):
    with EntryCluster(retention_s=RETENTION_S).start(entry_count=4) as cluster:
        state, _ = accept_later_request(cluster, 300)
        cluster.entries[0].disk.failing_fsync_count = 1000 * has_failed_disk
        cluster.wait_until(lambda: state.outcome)
        assert state.status == "completed"
        assert not cluster.world.get_events("request_taken_over")


def test_resume_beside_an_old_tombstone_waits_for_the_holders():
    with EntryCluster(retention_s=RETENTION_S).start(entry_count=4) as cluster:
        _, restored = accept_later_request(cluster, 3)
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), restored.host)
        assert cluster.resume_request(restored, "request").status == "completed"


@pytest.mark.parametrize("entry_count", [4, 5])
def test_old_tombstone_does_not_deny_a_request_whose_holders_are_cut_off(entry_count):
    with EntryCluster(retention_s=RETENTION_S).start(entry_count=entry_count) as cluster:
        _, restored = accept_later_request(cluster, 3)
        cluster.isolate_machines(restored)
        cluster.world.run_for(5)
        with pytest.raises(UnavailableError):
            cluster.resume_request(restored, "request")


def test_repair_replaces_an_old_tombstone_with_the_later_request():
    with EntryCluster(retention_s=RETENTION_S).start(entry_count=4) as cluster:
        _, restored = accept_later_request(cluster, 3)
        cluster.entries[0].drain(is_command=True)
        cluster.wait_until(lambda: len(cluster.entries) == 3, 5)
        assert cluster.count_copies() == {"request": 3}
        cluster.verify_stored_request(restored, "request")


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("isolation_s", [15, 40])
def test_refused_attempt_on_a_clock_that_is_ahead_does_not_revive_an_expired_request(seed, isolation_s):
    with EntryCluster(seed, retention_s=5).start() as cluster:
        entry, other, _ = cluster.entries
        record = replace(cluster.create_record("request", max_tokens=3), created_at=UNIX_TIME + 100)
        cluster.create_groups(entry, ["request"])
        cluster.isolate_machines(entry)
        with pytest.raises(UnavailableError):
            cluster.submit_record(entry, record, is_idempotent=False)
        assert cluster.list_holders("request") == [entry]
        cluster.accept_request(other, "request", is_idempotent=True, max_tokens=3)
        cluster.world.run_for(isolation_s)
        cluster.network.heal()
        cluster.world.run_for(20)
        assert len(cluster.world.get_events("request_finished")) == 1
        assert not cluster.count_copies()
        for each in cluster.entries:
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(each, "request")
