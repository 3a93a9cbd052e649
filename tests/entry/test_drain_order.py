"""Drains of nodes in an unusual order. Times are virtual."""

import pytest

from tests.support.entry import EntryCluster

pytestmark = [pytest.mark.extended, pytest.mark.simulations]


@pytest.mark.parametrize("delay_s", [0, 30, 7200])
@pytest.mark.parametrize("is_killed", [False, True])
def test_stage_drain_waits_for_stopped_entry_nodes_with_a_request(is_killed, delay_s):
    with EntryCluster().start() as cluster:
        entries, stage = cluster.entries, cluster.find_holder(0, 1)
        cluster.accept_request(entries[0], "key", max_tokens=2000)
        for entry in entries:
            entry.process.kill() if is_killed else entry.drain()
        cluster.wait_until(lambda: is_killed or all(entry.has_drained for entry in entries))
        cluster.world.run_for(delay_s)
        stage.drain(is_command=True)
        cluster.world.run_for(60)
        assert not stage.has_drained
        restarted, *_ = [cluster.start_entry(entry.disk, host=entry.host) for entry in entries]
        cluster.wait_until(lambda: stage.has_drained, 600)
        assert cluster.find_request(restarted, "key").outcome.status == "completed"


@pytest.mark.parametrize("order", ["together", "in_turn", "killed"])
def test_shutdown_of_an_idle_cluster_does_not_wait_for_its_entry_nodes(order):
    with EntryCluster().start() as cluster:
        cluster.complete_requests(3)
        entries, stage = cluster.entries, cluster.find_holder(0, 1)
        for entry in entries:
            entry.process.kill() if order == "killed" else entry.drain()
            cluster.world.run_for(30 if order == "in_turn" else 0)
        cluster.world.run_for(30)
        stage.drain(is_command=order != "killed")
        cluster.wait_until(lambda: stage.has_drained, 2)


def test_only_the_first_sigterm_after_a_drain_counts_as_a_removal():
    with EntryCluster().start() as cluster:
        cluster.complete_requests(3)
        survivor, _, entry = cluster.entries
        for is_command, expected_count in [(True, 2), (False, 2), (False, 3)]:
            entry.drain(is_command=is_command)
            cluster.wait_until(lambda entry=entry: entry.has_drained)
            views = survivor.node.service.log.context.views.active_views.values()
            assert {len(view.members) for view in views} == {expected_count}
            entry = cluster.start_entry(entry.disk, host=entry.host)
            cluster.world.run_for(15)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_sigterm_keeps_the_groups_of_a_drained_node_that_has_returned_to_service(is_rebooted):
    with EntryCluster().start() as cluster:
        cluster.complete_requests(3)
        survivor, _, entry = cluster.entries
        entry.drain(is_command=True)
        cluster.wait_until(lambda: entry.has_drained)
        entry = cluster.start_entry(entry.disk, host=entry.host)
        cluster.world.run_for(15 if is_rebooted else 310)
        if is_rebooted:
            entry.lose_power()
            entry = cluster.start_entry(entry.disk, host=entry.host)
            cluster.world.run_for(30)
        entry.drain()
        cluster.wait_until(lambda: entry.has_drained)
        assert {len(view.members) for view in survivor.node.service.log.context.views.active_views.values()} == {3}


def test_drain_of_a_stage_that_started_before_the_entry_nodes_waits_for_their_request():
    with EntryCluster().start() as cluster:
        entries, stages = cluster.entries, cluster.stages
        cluster.accept_request(entries[0], "key", max_tokens=2000)
        for machine in (*entries, *stages):
            machine.process.kill()
        stage, *_ = [cluster.start_stage(host=each.host) for each in stages]
        cluster.world.run_for(10)
        stage.drain(is_command=True)
        cluster.world.run_for(60)
        assert not stage.has_drained
        restarted, *_ = [cluster.start_entry(entry.disk, host=entry.host) for entry in entries]
        cluster.wait_until(lambda: stage.has_drained, 600)
        assert cluster.find_request(restarted, "key").outcome.status == "completed"
