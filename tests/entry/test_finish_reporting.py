"""Each finished request has one `request_finished` event."""

import pytest

from stagewire.entry.request_log.interface import ERASURE_DELAY_S
from stagewire.entry.request_log.registers import RowState
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster, list_hosts
from tests.support.known_bugs import KnownBugError, expect_symptom


def test_request_is_counted_although_the_creator_of_its_outcome_dies():
    with EntryCluster().start() as cluster:
        entry, holder, _ = cluster.entries
        cluster.accept_request(entry, "request")
        query = f"SELECT 1 FROM registers WHERE state = {RowState.PROPOSED}"
        assert cluster.world.run_until(lambda: holder.disk.query_durable_rows(query), 5, interval_s=0)
        entry.process.kill()
        cluster.world.run_for(5)
        cluster.verify_request(holder, "request")
        assert len(cluster.world.get_events("request_finished")) == 1


@pytest.mark.parametrize(("entry_count", "is_restarted"), [(3, False), (3, True), (2, True), (5, False)])
def test_request_is_counted_although_its_node_dies_just_after_the_decision(entry_count, is_restarted):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        entry, holder, *_ = cluster.entries
        cluster.accept_request(entry, "request")
        hosts = [each.host for each in cluster.entries[1:]]
        assert cluster.world.run_until(lambda: not entry.node.service.list_active_states(), 5, interval_s=0)
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), hosts, [entry.host], one_way=True)  # The grants.
        cluster.world.run_for(0.05)
        entry.process.kill()
        if is_restarted:
            cluster.restart_entry(entry)
        for _ in range(3):
            cluster.world.run_for(5)
            assert len(cluster.world.get_events("request_finished")) == 1
        cluster.verify_request(holder, "request")


@pytest.mark.parametrize("fault", ["kill", "partition"])
def test_request_is_counted_once_although_its_node_fails_just_after_the_report(fault):
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), [entry.host], list_hosts(others), one_way=True)
        cluster.accept_request(entry, "request")
        assert cluster.world.run_until(lambda: cluster.world.get_events("request_finished"), 5, interval_s=0)
        if fault == "kill":
            cluster.world.run_for(0.01)
            entry.process.kill()
        else:
            cluster.isolate_machines(entry)
        cluster.world.run_for(30)
        cluster.network.heal()
        cluster.world.run_for(10)
        assert len(cluster.world.get_events("request_finished")) == 1


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the open claims of a report are only in memory")
def test_request_is_counted_although_all_nodes_die_just_before_its_report():
    with EntryCluster().start() as cluster:
        entry, *others = entries = list(cluster.entries)
        cluster.accept_request(entry, "request")
        assert cluster.world.run_until(lambda: not entry.node.service.list_active_states(), 5, interval_s=0)
        cluster.network.add_conditions(LinkConditions(delay_s=1.5), list_hosts(others), [entry.host], one_way=True)
        cluster.world.run_for(1.4)
        for each in entries:
            each.process.kill()
        restarted = [cluster.restart_entry(each) for each in entries]
        cluster.world.run_for(15)
        cluster.verify_request(restarted[1], "request")
        with expect_symptom():
            assert len(cluster.world.get_events("request_finished")) == 1


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the grants of a report are only in memory")
def test_request_is_counted_once_although_all_nodes_die_just_after_its_report():
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request")
        assert cluster.world.run_until(lambda: cluster.world.get_events("request_finished"), 5, interval_s=0)
        entries = list(cluster.entries)
        for entry in entries:
            entry.process.kill()
        restarted = [cluster.restart_entry(entry) for entry in entries]
        cluster.world.run_for(10)
        cluster.verify_request(restarted[1], "request")
        with expect_symptom():
            assert len(cluster.world.get_events("request_finished")) == 1


def test_unstored_request_is_counted_although_its_node_is_silent_until_after_the_erasure():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.accept_request(entry, "request", is_stored=False)
        assert cluster.world.run_until(lambda: not entry.node.service.list_active_states(), 5, interval_s=0)
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), list_hosts(others), [entry.host], one_way=True)
        cluster.world.run_for(0.05)
        cluster.isolate_machines(entry)
        entry.process.kill()
        cluster.world.run_for(ERASURE_DELAY_S + 5)
        assert not cluster.world.get_events("request_finished")
        cluster.network.heal()
        cluster.restart_entry(entry)
        cluster.world.run_for(15)
        [event] = cluster.world.get_events("request_finished")
        assert event["completion_tokens"] == 30


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the members read an open claim's row only after 2 s")
def test_request_is_counted_although_it_is_deleted_just_after_its_node_fell_silent():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.accept_request(entry, "request")
        assert cluster.world.run_until(lambda: not entry.node.service.list_active_states(), 5, interval_s=0)
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), list_hosts(others), [entry.host], one_way=True)
        cluster.world.run_for(0.05)
        cluster.isolate_machines(entry)
        entry.process.kill()
        cluster.delete_request(others[0], "request")
        cluster.network.heal()
        cluster.restart_entry(entry)
        cluster.world.run_for(15)
        with expect_symptom():
            assert len(cluster.world.get_events("request_finished")) == 1
