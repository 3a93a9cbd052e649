"""A lookup denies no request that two live stores may hold, and misses no acknowledged cancel."""

from contextlib import suppress

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.testing.simulation.disk import SimulatedDisk
from tests.support.entry import MEMBER_DEATH_S, EntryCluster


def assert_unknown_id_is_denied(cluster):
    for entry in cluster.entries:
        started_at = cluster.world.now
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, "unknown")
        assert cluster.world.now - started_at < 0.1


def assert_unavailable(cluster, entry, request_id="request"):
    for operation in (cluster.find_request, cluster.resume_request, cluster.cancel_request):
        with pytest.raises(UnavailableError):
            operation(entry, request_id)


def accept_on_two_lost_stores(cluster):
    *_, first, second = cluster.entries
    cluster.isolate_machines(first)
    cluster.world.run_for(MEMBER_DEATH_S)
    cluster.network.heal()
    cluster.isolate_machines(first, second)
    cluster.world.run_for(3 * MEMBER_DEATH_S)
    cluster.accept_request(first, "request")
    return first, second


def test_request_on_two_stores_that_were_lost_in_turn_is_not_denied():
    with EntryCluster().start(entry_count=4) as cluster:
        lost_entries = accept_on_two_lost_stores(cluster)
        assert_unavailable(cluster, cluster.entries[0])
        entries = cluster.entries[:2]
        for entry in entries:
            entry.lose_power()
        entries = [*map(cluster.restart_entry, entries), cluster.start_entry()]
        cluster.isolate_machines(*lost_entries)
        cluster.world.run_for(5)
        for entry in entries:
            assert_unavailable(cluster, entry)
        cluster.network.heal()
        cluster.world.run_for(30)
        cluster.verify_request(entries[0], "request")
        assert_unknown_id_is_denied(cluster)


def test_request_is_not_denied_after_one_of_its_two_lost_stores_was_replaced():
    with EntryCluster().start(entry_count=4) as cluster:
        first, second = accept_on_two_lost_stores(cluster)
        cluster.restart_entry(first, SimulatedDisk(cluster.world))
        cluster.network.heal()
        cluster.isolate_machines(second)
        cluster.world.run_for(MEMBER_DEATH_S)
        assert_unavailable(cluster, cluster.entries[0])


def test_request_on_two_dead_members_with_unknown_stores_is_not_denied():
    with EntryCluster().start(entry_count=2) as cluster:
        disks = [SimulatedDisk(cluster.world) for _ in range(2)]
        for disk in disks:
            disk.fsync_latency_s = 4.0
        entries = [cluster.start_entry(disk) for disk in disks]
        cluster.world.run_for(1)
        assert not any(entry.is_started for entry in entries)
        cluster.isolate_machines(*entries)
        for disk in disks:
            disk.fsync_latency_s = 0.002
        cluster.world.run_for(2 * MEMBER_DEATH_S)
        cluster.accept_request(entries[0], "request")
        assert_unavailable(cluster, cluster.entries[0])


def test_request_of_another_group_is_found_during_a_cold_start():
    with EntryCluster() as cluster:
        entries = [cluster.start_entry() for _ in range(4)]
        cluster.isolate_machines(*entries[::2])
        cluster.world.run_for(1)
        cluster.accept_request(entries[0], "request")
        cluster.network.heal()
        with suppress(UnavailableError):  # Gossip has not reported a member of its group yet.
            assert cluster.find_request(entries[1], "request").status == "paused"
        cluster.world.run_for(1)
        assert cluster.find_request(entries[1], "request").status == "paused"


def test_request_of_a_group_that_was_cut_off_from_the_start_is_not_denied():
    with EntryCluster() as cluster:
        entries = [cluster.start_entry() for _ in range(4)]
        for stage_index in range(3):
            cluster.start_stage(stage_index, 0)
        cluster.isolate_machines(*entries[::2])
        cluster.world.run_for(3)
        cluster.accept_request(entries[0], "request")
        for _ in range(2):
            assert_unavailable(cluster, entries[1])
            cluster.world.run_for(20)
        cluster.network.heal()
        cluster.world.run_for(10)
        cluster.verify_request(entries[1], "request")
        assert_unknown_id_is_denied(cluster)


@pytest.mark.parametrize("partition_age_s", [0.5, 2 * MEMBER_DEATH_S])
@pytest.mark.parametrize("seed_host", ["entry-0", "stage-0"])
def test_request_of_nodes_that_joined_through_a_cut_off_seed_is_not_denied(seed_host, partition_age_s):
    with EntryCluster().start() as cluster:
        cluster.world.run_for(10)
        seed = next(machine for machine in cluster.machines if machine.host == seed_host)
        joiners = [cluster.start_entry() for _ in range(2)]
        cluster.isolate_machines(seed, *joiners)
        cluster.world.run_for(partition_age_s)
        cluster.accept_request(joiners[0], "request")
        assert_unavailable(cluster, cluster.entries[1])


def test_seed_that_never_starts_delays_no_denial():
    with EntryCluster(retention_s=30) as cluster:
        cluster.seeds.append("absent:7000")
        (request_id,) = cluster.start().complete_requests(1)
        assert_unknown_id_is_denied(cluster)
        cluster.world.run_for(31)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(cluster.entries[0], request_id)


def test_two_stores_that_are_lost_in_turn_delay_no_denial():
    with EntryCluster(retention_s=30).start(entry_count=4) as cluster:
        cluster.create_groups(cluster.entries[0], ["unknown"])
        for entry in cluster.entries[2:]:
            entry.lose_power()
            cluster.world.run_for(MEMBER_DEATH_S)
        assert_unknown_id_is_denied(cluster)


@pytest.mark.parametrize("request_count", [0, 5])
@pytest.mark.parametrize("entry_count", [2, 3, 5])
@pytest.mark.parametrize("fault", ["kill", "silent", "drain"])
def test_replacing_every_entry_node_in_turn_keeps_requests_and_denies_unknown_ids(fault, entry_count, request_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        request_ids = cluster.complete_requests(request_count)
        for entry in cluster.entries:
            entry.drain() if fault == "drain" else entry.process.kill(silent=fault == "silent")
            cluster.wait_until(lambda entry=entry: not entry.process.is_alive, 2)
            cluster.start_entry(host=None if fault == "drain" else entry.host)
            cluster.wait_until(lambda: cluster.is_ready(1))
        assert all(cluster.count_copies()[request_id] >= min(3, entry_count) for request_id in request_ids)
        assert_unknown_id_is_denied(cluster)


@pytest.mark.parametrize("is_replacement_restarted", [False, True])
@pytest.mark.parametrize("has_stages", [False, True])
def test_unknown_id_is_denied_after_a_restart_that_precedes_a_disk_replacement(has_stages, is_replacement_restarted):
    with EntryCluster().start() as cluster:
        request_ids = cluster.complete_requests(3)
        cluster.world.run_for(2)
        replaced, *others = cluster.entries
        for machine in cluster.entries if has_stages else cluster.live_machines:
            machine.process.kill()
        if not has_stages:  # No node remembers the old processes.
            cluster.seeds.remove("stage-0:7000")
        for entry in others:
            cluster.restart_entry(entry)
        replacement = cluster.start_entry(host=replaced.host)
        if is_replacement_restarted:
            cluster.world.run_for(1.2)
            cluster.restart_entry(replacement)
        cluster.world.run_for(MEMBER_DEATH_S)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)
        assert_unknown_id_is_denied(cluster)


@pytest.mark.parametrize("entry_count", [3, 5])
def test_driver_reports_a_cancel_that_two_other_stores_acknowledged(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        entry = cluster.entries[0]
        cluster.accept_request(entry, "request", max_tokens=400)
        cluster.world.run_for(0.3)
        entry.disk.fsync_latency_s = 0.5
        assert cluster.cancel_request(cluster.entries[1], "request").status == "cancelled"
        assert [cluster.find_request(other, "request").status for other in cluster.entries] == [
            "cancelled"
        ] * entry_count


def restart_drained_entries(cluster):
    """Return two running entry nodes whose stores the other two have retired, and cannot sync with."""
    cluster.world.run_for(2)
    drained = cluster.entries[2:]
    for entry in drained:
        entry.drain()
        cluster.wait_until(lambda entry=entry: not entry.process.is_alive, 2)
    cluster.world.run_for(2)
    others, cluster.seeds = cluster.entries, ["stage-0:7000"]
    for machine in cluster.live_machines:  # No node remembers the records with which the two left.
        machine.process.kill()
    cluster.network.cut_links([entry.host for entry in drained], [entry.host for entry in others], udp=False)
    cluster.start_stage(host="stage-0")
    return [cluster.restart_entry(entry) for entry in others + drained][2:]


@pytest.mark.parametrize("is_declared_dead", [False, True])
def test_request_on_two_stores_that_returned_after_their_drains_is_not_denied(is_declared_dead):
    with EntryCluster().start(entry_count=4) as cluster:
        returned = restart_drained_entries(cluster)
        cluster.world.run_for(3)
        cluster.accept_request(returned[0], "request")
        if is_declared_dead:
            cluster.isolate_machines(*returned)
            cluster.world.run_for(MEMBER_DEATH_S)
        assert_unavailable(cluster, cluster.entries[0])
