"""A lost or full store delays a drain, a 404 or a refusal only while it can affect a request."""

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.membership import MembershipSettings
from tests.entry.test_acknowledgements import assert_never_served
from tests.entry.test_store_handover import add_entries, fill_disks
from tests.support.entry import MEMBER_DEATH_S, EntryCluster, create_key_in_shard, list_missing_addresses
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = pytest.mark.extended


def lose_entry(cluster, entry):
    cluster.world.run_for(1)
    entry.process.kill()
    cluster.world.run_for(MEMBER_DEATH_S)


@pytest.mark.parametrize("site", ["", "west"])
def test_drain_beside_a_full_store_at_the_second_site_waits_only_at_that_site(site):
    with EntryCluster().start() as cluster:
        (entry,) = add_entries(cluster, 1, site)
        fill_disks(cluster, add_entries(cluster, 1, "west"))
        cluster.world.run_for(1)
        request_ids = cluster.complete_requests(4)
        entry.drain(is_command=True)
        cluster.world.run_for(5)
        assert entry.process.is_alive == (site == "west")
        assert cluster.count_copies(cluster.entries[:3]) == dict.fromkeys(request_ids, 3)


def test_unreadable_store_drains_beside_a_store_that_was_lost_earlier():
    with EntryCluster().start(entry_count=5) as cluster:
        request_ids, entry = cluster.complete_requests(10), cluster.entries[3]
        lose_entry(cluster, cluster.entries[4])
        request_ids += cluster.complete_requests(4, "later")
        entry.disk.is_hung = True
        cluster.world.run_for(8)
        entry.drain(is_command=True)
        cluster.wait_until(lambda: not entry.process.is_alive, 5)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)


def test_unreadable_store_does_not_drain_with_the_last_copy_of_a_dead_store():
    with EntryCluster().start(entry_count=4) as cluster:
        entry, other = cluster.entries[2:]
        cluster.isolate_machines(entry, other)
        cluster.world.run_for(4)
        cluster.accept_request(entry, "request")
        entry.disk.is_hung = True
        other.process.kill()
        cluster.world.run_for(8)
        cluster.network.heal()
        entry.drain(is_command=True)
        cluster.world.run_for(MEMBER_DEATH_S)
        assert cluster.list_holders("request") == [entry]


@pytest.mark.parametrize("entry_count", [2, 5])
def test_unreadable_store_drains_after_another_drain_only_if_that_left_a_second_copy(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        request_ids, (*others, entry, drained) = cluster.complete_requests(10), cluster.entries
        entry.disk.is_hung = bool(others)
        cluster.world.run_for(8)
        drained.drain(is_command=True)
        cluster.wait_until(lambda: not drained.process.is_alive, 5)
        entry.disk.is_hung = True
        cluster.world.run_for(8)
        for _ in range(2):
            cluster.start_entry()
        entry.drain(is_command=True)
        cluster.world.run_for(10)
        assert entry.process.is_alive == (not others)
        assert cluster.count_copies().keys() == set(request_ids)


def test_requests_continue_after_a_drain_beside_a_lost_store():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        lose_entry(cluster, cluster.entries[2])
        cluster.entries[1].drain(is_command=True)
        cluster.wait_until(lambda: len(cluster.entries) == 1, 5)
        cluster.verify_request(cluster.entries[0], request_id)
        add_entries(cluster, 1)
        cluster.wait_until(lambda: cluster.count_copies()[request_id] == 2, 5)


def test_lost_store_that_returns_during_the_last_drain_serves_no_deleted_request():
    with EntryCluster(retention_s=40).start() as cluster:
        (request_id,), (*drained, lost) = cluster.complete_requests(1), cluster.entries
        lose_entry(cluster, lost)
        cluster.delete_request(drained[0], request_id)
        for entry in reversed(drained):
            entry.drain(is_command=True)
            cluster.world.run_for(2)
        returned = cluster.restart_entry(lost)
        cluster.wait_until(lambda: len(cluster.entries) == 1, 10)
        assert_never_served(cluster, [returned], [request_id], 5)
        cluster.wait_until(lambda: not cluster.count_copies(), 15)


def test_last_store_hands_over_a_tombstone_that_a_lost_store_needs():
    with EntryCluster().start() as cluster:
        (request_id,), (*drained, lost) = cluster.complete_requests(1), cluster.entries
        lose_entry(cluster, lost)
        cluster.delete_request(drained[0], request_id)
        for entry in reversed(drained):
            entry.drain(is_command=True)
            cluster.world.run_for(2)
        cluster.restart_entry(lost)
        cluster.wait_until(lambda: len(cluster.entries) == 1, 10)
        assert not cluster.count_copies()


def test_addresses_of_lost_stores_are_listed_while_their_ids_are_unavailable():
    with EntryCluster(retention_s=30).start() as cluster:
        (request_id,), (entry, *lost_entries) = cluster.complete_requests(1), cluster.entries
        for lost_entry in lost_entries:
            assert not list_missing_addresses(entry)
            lose_entry(cluster, lost_entry)
        for lost_entry in lost_entries:
            cluster.start_entry(host=lost_entry.host)
        cluster.world.run_for(8)
        cluster.assert_unavailable_until_forgotten(entry, create_key_in_shard(request_id), lost_entries)
        cluster.world.run_for(31)
        assert not list_missing_addresses(entry)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, create_key_in_shard(request_id))


def test_unread_request_is_refused_after_membership_has_forgotten_its_first_driver():
    with EntryCluster(stall_timeout_s=5) as cluster:
        cluster.membership_settings = MembershipSettings(tombstone_retention_s=10)
        cluster.start()
        cluster.accept_request(cluster.entries[2], "request", max_tokens=4000)
        cluster.world.run_for(1)
        cluster.entries[2].process.kill(silent=True)
        memberships = [entry.node.membership for entry in cluster.entries]
        cluster.wait_until(lambda: all(len(list(each.get_members())) == 5 for each in memberships))
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(10)
        assert [event["error_code"] for event in cluster.world.get_events("request_finished")] == ["stage_unavailable"]


@pytest.mark.parametrize("entry_count", [2, 3])
def test_cut_off_member_with_only_tombstones_drains_once_its_group_can_replace_it(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        (request_id,), (*others, entry) = cluster.complete_requests(1), cluster.entries
        cluster.delete_request(entry, request_id)
        cluster.isolate_machines(entry)
        cluster.world.run_for(5)
        entry.drain(is_command=True)
        cluster.world.run_for(3)
        assert entry.process.is_alive
        assert "no majority" in entry.node.service.drain_delay_reason
        cluster.network.heal()
        cluster.wait_until(lambda: not entry.process.is_alive, 10)
        cluster.world.run_for(3)
        for other in others:
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(other, request_id)


@pytest.mark.parametrize(
    "is_forgotten",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=KnownBugError,
                reason="if one of two entry nodes loses its disk while the other is stopped, requests need forget",
            ),
        ),
    ],
)
def test_answer_survives_the_loss_of_one_of_two_disks_while_the_other_node_is_stopped(is_forgotten):
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,), (stopped, lost) = cluster.complete_requests(1), cluster.entries
        cluster.world.run_for(1)
        stopped.drain()
        cluster.wait_until(lambda: not stopped.process.is_alive, 2)
        cluster.restart_entry(lost, cluster.create_disk())
        entry = cluster.restart_entry(stopped)
        cluster.world.run_for(MEMBER_DEATH_S)
        if is_forgotten:
            cluster.assert_unavailable_until_forgotten(entry, request_id, [lost])
        with expect_symptom(UnavailableError, match="forget"):
            cluster.verify_request(entry, request_id)


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a group that its other members drained without hearing of needs forget"
)
def test_drains_leave_no_blocked_group_after_a_cut_off_node_refused_a_prompt():
    with EntryCluster().start() as cluster:
        *drained, entry = cluster.entries
        cluster.isolate_machines(entry)
        with pytest.raises(UnavailableError):
            cluster.accept_request(entry, "request")
        for other in drained:
            other.drain(is_command=True)
        cluster.wait_until(lambda: cluster.entries == [entry], 5)
        cluster.network.heal()
        for other in drained:
            cluster.start_entry(host=other.host)
        cluster.world.run_for(MEMBER_DEATH_S)
        with expect_symptom():
            assert not list_missing_addresses(entry)
