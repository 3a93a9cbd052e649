"""Whether an entry node has joined, and whether another one may stop. All durations are virtual."""

import pytest

from stagewire.client.entry_monitor import Health, parse_health
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster, list_hosts
from tests.support.request_log import LogCluster, generate_keys


def count_lasting_members(view, nodes):
    return sum(view.get_member(node.log.store_id) is not None for node in nodes)


@pytest.mark.parametrize("delays_s", [(0.1, 0.2), (0.01, 0.45)])
def test_replacement_is_syncing_until_it_is_a_member_of_every_group(delays_s):
    with LogCluster() as cluster:
        lost, *others = cluster.start().nodes
        requests = [lost.complete_request(next(generate_keys(shard))) for shard in range(4)]
        lost.lose_power()
        for node, delay_s in zip(others, delays_s, strict=True):
            cluster.network.add_conditions(LinkConditions(delay_s=delay_s), node.host, "replacement")
            cluster.network.add_conditions(LinkConditions(delay_s=delay_s), "replacement", node.host)
        replacement = cluster.start_node(host="replacement")
        cluster.wait_until(lambda: replacement.is_started and replacement.log.check_health() is None, 60)
        assert all(replacement.get_view(request).get_member(replacement.log.store_id) for request in requests)


@pytest.mark.parametrize("node_count", [4, pytest.param(7, marks=pytest.mark.extended)])
def test_exactly_one_node_fails_its_health_check_until_a_repair_has_ended(node_count):
    with EntryCluster().start(entry_count=node_count) as cluster:
        cluster.complete_requests(12)
        lost, *others = cluster.entries
        views = others[0].node.service.log.context.views.active_views
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), list_hosts(others), list_hosts(others))
        lost.process.kill()
        cluster.world.run_for(0.5)
        reporters = set()
        while any(view.get_member(lost.node.service.store_id) for view in views.values()):
            reasons = {entry: reason for entry in others if (reason := entry.node.check_health())}
            if not reasons:  # Then that node has learned the last view a moment before `views`.
                cluster.world.run_for(0.3)
                assert not any(view.get_member(lost.node.service.store_id) for view in views.values())
            assert set(reasons.values()) <= {"request_log_repairing"}
            assert all(entry.node.get_statistics()["request_log_has_backlog"] for entry in reasons)
            reporters.update(reasons)
            cluster.world.run_for(0.1)
        assert len(reporters) == 1
        cluster.wait_until(lambda: not any(entry.node.check_health() for entry in others), 1)


def test_member_fails_its_health_check_while_its_group_cannot_add_a_replacement():
    with EntryCluster().start() as cluster:
        keys, (lost, cut_off, member) = cluster.complete_requests(3), cluster.entries
        lost.process.kill()
        cluster.isolate_machines(cut_off)
        replacement = cluster.start_entry(host="replacement")
        cluster.network.partition([cut_off.host], [replacement.host])
        cluster.world.run_for(30)
        assert [entry.node.check_health() for entry in (member, replacement)] == ["request_log_repairing", None]
        cluster.network.heal()
        cluster.wait_until(lambda: not any(entry.node.check_health() for entry in cluster.entries))
        cluster.wait_until(lambda: set(cluster.count_copies([replacement])) == set(keys), 1)


@pytest.mark.parametrize("reboot_count", [1, 2])
def test_member_reports_a_repair_if_a_reboot_keeps_its_group_from_adding_a_replacement(reboot_count):
    with LogCluster() as cluster:
        lost, *members = cluster.start().nodes
        for shard in range(4):
            lost.complete_request(next(generate_keys(shard)))
        for node in (lost, *members[:reboot_count]):
            node.lose_power()
        replacement = cluster.start_node()
        cluster.world.run_for(8)
        members[:reboot_count] = map(cluster.restart_node, members[:reboot_count])
        cluster.world.run_for(15)
        assert [node.log.readiness.reports_repair() for node in (*members, replacement)] == [True, True, False]
        replacement.run(replacement.log.forget_store(lost.address))
        cluster.wait_until_stable()
        assert not any(node.log.readiness.reports_repair() for node in cluster.nodes)


def test_survivors_of_a_lost_majority_pass_while_no_replacement_has_started():
    with EntryCluster().start(entry_count=8) as cluster:
        cluster.create_groups(cluster.entries[0], [f"key-{index}" for index in range(48)])
        for entry in cluster.entries[:4]:
            entry.process.kill()
        cluster.world.run_for(15)
        assert cluster.sum_statistic("request_log_groups_blocked")
        assert [entry.node.check_health() for entry in cluster.entries] == [None] * 4


def test_loss_that_no_store_can_repair_takes_no_node_out_of_service():
    with EntryCluster().start() as cluster:
        cluster.complete_requests(3)
        lost, *others = cluster.entries
        lost.process.kill()
        assert not cluster.world.run_until(lambda: any(entry.node.check_health() for entry in others), 5, 0.1)


def test_client_keeps_its_streams_on_the_node_that_reports_a_repair():
    body = b'{"reason": "request_log_repairing", "pipeline_status": "ready"}'
    assert parse_health(503, body) is Health.HEALTHY
    assert parse_health(503, body.replace(b"request_log_repairing", b"entry_node_syncing")) is Health.RESUME_ONLY


def test_lone_survivor_passes_after_a_restart_beside_new_nodes():
    with LogCluster() as cluster:
        nodes = cluster.start().nodes
        for shard in range(8):
            nodes[0].complete_request(next(generate_keys(shard)))
        for node in nodes:
            node.process.kill()
        survivor, *_ = cluster.restart_node(nodes[0]), cluster.start_node(), cluster.start_node()
        cluster.world.run_for(15)
        assert not survivor.log.readiness.reports_repair()
