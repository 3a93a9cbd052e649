"""A store gives up its copies only when other stores hold them."""

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.errors import UsageError
from stagewire.node.control import StartDrain, call_node
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import MEMBER_DEATH_S, EntryCluster, list_missing_addresses


def start_drain_command(cluster, entry, reasons):
    process = cluster.stages[0].process
    return process.spawn(
        call_node(process.environment.network, entry.process.address, None, StartDrain(), 30, reasons.append)
    )


def add_entries(cluster, entry_count, site=""):
    entries = [cluster.start_entry(site=site) for _ in range(entry_count)]
    cluster.wait_until(lambda: cluster.is_ready(1))
    return entries


def fill_disks(cluster, entries):
    for entry in entries:
        entry.disk.is_full = True
    cluster.wait_until(lambda: not any(entry.node.get_statistics()["request_log_writable"] for entry in entries), 70)


def test_full_stores_hand_their_requests_to_new_stores():
    with EntryCluster().start() as cluster:
        request_ids, old_entries = cluster.complete_requests(6), cluster.entries
        fill_disks(cluster, old_entries)
        add_entries(cluster, 3)
        for entry in old_entries:
            entry.drain()
            cluster.wait_until(lambda entry=entry: not entry.process.is_alive, 2)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)
        assert not cluster.world.get_events("request_log_drain_incomplete")


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_drain_command_waits_until_the_other_stores_have_room(is_interrupted):
    with EntryCluster().start() as cluster:
        entry, _, full_entry = cluster.entries
        fill_disks(cluster, [full_entry])
        request_ids, reasons = cluster.complete_requests(2), []
        command = start_drain_command(cluster, entry, reasons)
        cluster.world.run_for(35)
        assert not entry.node.control.drain_requested.is_set()
        assert "too few other entry nodes" in reasons[-1]
        if not is_interrupted:
            full_entry.disk.is_full = False
            cluster.wait_until(entry.node.control.drain_requested.is_set, 5)
        entry.drain()
        cluster.wait_until(command.done, 2)
        assert bool(command.result().message.incomplete_reason) == is_interrupted
        assert len(cluster.world.get_events("request_log_drain_incomplete")) == is_interrupted
        assert cluster.count_copies() == dict.fromkeys(request_ids, 1 if is_interrupted else 2)


def test_stores_that_drain_together_do_not_count_each_other():
    with EntryCluster().start(entry_count=4) as cluster:
        request_ids = cluster.complete_requests(8)
        for entry in cluster.entries:  # Afterwards each request has four holders.
            entry.drain()
            cluster.wait_until(lambda entry=entry: not entry.process.is_alive)
            cluster.restart_entry(entry)
            cluster.world.run_for(2)
        old_entries = cluster.entries
        add_entries(cluster, 3)
        cluster.network.add_conditions(LinkConditions(delay_s=0.05), [entry.host for entry in old_entries])
        cluster.world.run_for(2.3)
        for entry in old_entries:
            entry.drain()
        cluster.wait_until(lambda: len(cluster.entries) == 3, 2)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)


def test_store_behind_a_slow_link_reports_a_backlog_until_it_has_its_copies():
    with EntryCluster().start() as cluster:
        records = [cluster.create_record(str(index)) for index in range(60)]
        cluster.store_records(cluster.entries[0], records, token_ids=[1], logprobs=[bytes(50_000)])
        (new_entry,) = add_entries(cluster, 1)
        cluster.network.add_conditions(LinkConditions(delay_s=0.15, bytes_per_s=2e5), new_entry.host)
        cluster.entries[0].process.kill()
        cluster.wait_until(lambda: new_entry.node.get_statistics()["request_log_has_backlog"], 8)
        assert cluster.sum_statistic("request_log_has_backlog") == 1
        cluster.wait_until(lambda: len(cluster.count_copies([new_entry])) == len(records))
        cluster.wait_until(lambda: not cluster.sum_statistic("request_log_has_backlog"), 5)


@pytest.mark.parametrize("fault", ["drain", "outage"])
def test_repair_keeps_a_holder_at_a_second_site(fault):
    with EntryCluster().start(entry_count=4) as cluster:
        west = add_entries(cluster, 2, "west")
        cluster.world.run_for(1)
        if fault == "outage":
            for entry in west:
                entry.process.kill()
            cluster.world.run_for(2)
        request_ids = cluster.complete_requests(24)
        if fault == "outage":
            west[1] = cluster.start_entry(west[1].disk, host=west[1].host, site="west")
        else:
            west[0].drain()
        cluster.world.run_for(4)
        assert set(cluster.count_copies(west[1:])) == set(request_ids)


def test_later_of_two_processes_with_one_store_id_fails():
    with EntryCluster().start() as cluster:
        original = cluster.entries[0]
        clone = cluster.start_entry(original.disk.create_snapshot())
        clone.process.clock.unix_offset_s = -3600
        cluster.world.run_for(2)
        assert not original.node.system.failure.done()
        with pytest.raises(UsageError, match=f"runs at {original.process.address}"):
            clone.node.system.failure.result()


def test_stores_from_backups_deny_no_request_of_the_stores_that_have_not_started_yet():
    with EntryCluster().start(entry_count=6) as cluster:
        request_ids, entries = cluster.complete_requests(24), cluster.entries
        cluster.world.run_for(2)
        backups = {entry: entry.disk.create_snapshot() for entry in entries}
        for entry in reversed(entries):
            entry.drain()
            cluster.world.run_for(1)
        restored = [cluster.restart_entry(entry, backups[entry]) for entry in entries[:2]]
        cluster.world.run_for(5)
        for request_id in request_ids:
            with pytest.raises(UnavailableError):
                cluster.find_request(restored[0], request_id)


def test_request_behind_a_partition_that_outlasts_the_retention_period_is_not_denied():
    with EntryCluster(retention_s=5, stall_timeout_s=5).start(entry_count=4) as cluster:
        cluster.isolate_machines(*cluster.entries[2:])
        cluster.world.run_for(MEMBER_DEATH_S)
        cluster.accept_request(cluster.entries[2], "request")
        with pytest.raises(UnavailableError):
            cluster.find_request(cluster.entries[0], "request")


def test_drain_command_waits_for_the_last_store_only_until_its_requests_have_expired():
    with EntryCluster(retention_s=5).start() as cluster:
        cluster.complete_requests(1)
        for entry in cluster.entries:
            entry.drain(is_command=True)
            cluster.world.run_for(1)
        assert len(cluster.entries) == 1
        cluster.wait_until(lambda: not cluster.entries, 5)


def test_store_that_restarted_beside_a_dead_one_blocks_no_request_after_its_drain():
    with EntryCluster().start(entry_count=4) as cluster:
        request_ids = cluster.complete_requests(8)
        cluster.world.run_for(2)
        cluster.entries[3].process.kill()
        entry = cluster.restart_entry(cluster.entries[2])
        cluster.world.run_for(1)
        entry.drain()
        cluster.wait_until(lambda: not entry.process.is_alive, 21)
        for request_id in request_ids:
            cluster.verify_request(cluster.entries[0], request_id)


def test_drain_command_of_an_unreadable_store_ends_once_the_other_stores_have_repaired():
    with EntryCluster().start(entry_count=4) as cluster:
        request_ids, entry = cluster.complete_requests(8), cluster.entries[3]
        entry.disk.is_hung = True
        cluster.world.run_for(8)
        entry.drain(is_command=True)
        cluster.wait_until(lambda: not entry.process.is_alive, 5)
        assert cluster.count_copies() == dict.fromkeys(request_ids, 3)
        assert not cluster.world.get_events("request_log_drain_incomplete")


def test_drain_commands_of_all_stores_end_once_their_requests_have_expired():
    with EntryCluster(retention_s=3).start() as cluster:
        cluster.complete_requests(1)
        for entry in cluster.entries:
            entry.drain(is_command=True)
        cluster.wait_until(lambda: not cluster.entries, 6)


@pytest.mark.extended
def test_new_stores_do_not_deny_a_request_that_drains_left_on_one_silent_store():
    with EntryCluster().start() as cluster:
        (request_id,), (*drained, last) = cluster.complete_requests(1), cluster.entries
        for entry in drained:
            entry.drain(is_command=True)
            cluster.wait_until(lambda entry=entry: not entry.process.is_alive, 5)
        last.process.kill()
        entries = [cluster.start_entry(host=entry.host) for entry in drained]
        cluster.world.run_for(MEMBER_DEATH_S)
        with pytest.raises(UnavailableError):
            cluster.find_request(entries[0], request_id)


def test_two_stores_that_drain_together_are_not_lost():
    with EntryCluster().start() as cluster:
        (request_id,), (*drained, last) = cluster.complete_requests(1), cluster.entries
        for entry in drained:
            entry.drain(is_command=True)
        cluster.world.run_for(2)
        cluster.verify_request(last, request_id)
        assert cluster.entries == [last] and not list_missing_addresses(last)


@pytest.mark.extended
def test_drain_commands_of_all_stores_let_a_request_without_a_client_finish():
    with EntryCluster(retention_s=3).start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=200)
        for entry in cluster.entries:
            entry.drain(is_command=True)
            cluster.world.run_for(0.2)
        cluster.wait_until(lambda: not cluster.entries, 15)
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["completed"]


@pytest.mark.extended
def test_store_that_missed_a_drain_and_a_delete_does_not_serve_alone():
    with EntryCluster().start() as cluster:
        (request_id,), (drained, holder, absent) = cluster.complete_requests(1), cluster.entries
        cluster.world.run_for(1)
        cluster.isolate_machines(absent)
        cluster.delete_request(drained, request_id)
        cluster.world.run_for(5)
        drained.drain(is_command=True)
        cluster.wait_until(lambda: not drained.process.is_alive, 5)
        holder.process.kill()
        cluster.network.heal()
        cluster.world.run_for(10)
        with pytest.raises(UnavailableError):
            cluster.find_request(absent, request_id)
