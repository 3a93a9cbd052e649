"""Stores that return with an outdated clock, from a rollback to format 4, or after their groups have retired."""

import msgspec
import pytest
from msgspec.structs import replace

from stagewire.entry.request_log import view_change
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.log_context import LogContext
from tests.request_log.test_history_merge import read_statuses, reboot_nodes, wait_until_merged
from tests.support.entry import shorten_tombstones
from tests.support.old_formats import count_old_rows
from tests.support.request_log import LogCluster, generate_keys
from tests.support.upgrades import COMPLETED, DELETED, SECRET, UpgradedCluster, create_row, read_status


def run_replaced_member_during_outage(is_closed, is_cut_off=False):
    """Return the status of an answer with a retention of 40 s, after about 20 s of its members' uptime."""
    with LogCluster(retention_s=40) as cluster:
        request = cluster.start(4).nodes[0].complete_request("key", 40)
        cluster.world.run_for(1)
        if is_closed:
            reboot_nodes(cluster, cluster.nodes)
            cluster.wait_until_stable()
        replaced = cluster.list_members(request)[0]
        replaced.lose_power()
        cluster.wait_until(lambda: len(cluster.list_members(request)) == 3)
        cluster.world.run_for(1)
        for node in (members := cluster.nodes):
            node.lose_power()
        replaced = cluster.restart_node(replaced)
        if is_cut_off:
            cluster.isolate_nodes(replaced)
        cluster.world.run_for(45)
        for node in members:
            cluster.restart_node(node)
        cluster.world.run_for(5)
        cluster.network.heal()
        wait_until_merged(cluster)
        cluster.world.run_for(5)
        statuses = {read_statuses(node, request)[0] for node in cluster.nodes}
        cluster.world.run_for(40)
        assert not any(b"decided record" in node.disk.durable_image for node in cluster.nodes)
        return statuses


@pytest.mark.parametrize("is_cut_off", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_clock_of_a_replaced_member_expires_no_answer_while_the_members_are_off(is_cut_off):
    assert run_replaced_member_during_outage(is_closed=False, is_cut_off=is_cut_off) == {"completed"}


@pytest.mark.extended
def test_clock_of_a_replaced_member_expires_no_answer_of_a_closed_group():
    assert run_replaced_member_during_outage(is_closed=True) == {"completed"}


def test_clock_of_a_replaced_member_expires_no_answer_through_a_member_that_was_replaced_earlier():
    with LogCluster(retention_s=60) as cluster:
        request = cluster.start(7).nodes[0].complete_request("key", 60)
        cluster.world.run_for(1)
        replaced = cluster.list_members(request)[:2]
        observer = cluster.list_members(request)[2]
        for node in replaced:
            node.lose_power()
            cluster.wait_until(lambda: len(cluster.list_members(request, observer)) == 5)
            cluster.world.run_for(1)
        for node in (members := cluster.nodes):
            node.lose_power()
        replaced = [cluster.restart_node(node) for node in replaced]
        cluster.isolate_nodes(*replaced)
        cluster.world.run_for(65)
        for node in members:
            cluster.restart_node(node)
        cluster.world.run_for(5)
        cluster.network.heal()
        wait_until_merged(cluster)
        cluster.world.run_for(5)
        assert {read_statuses(node, request)[0] for node in cluster.nodes} == {"completed"}


def test_clock_of_a_replaced_member_expires_no_answer_of_a_group_that_closes_again_without_it():
    assert run_replaced_member_during_outage(is_closed=True, is_cut_off=True) == {"completed"}


@pytest.mark.parametrize("duration_s", [45, pytest.param(200, marks=pytest.mark.extended)])
@pytest.mark.parametrize("is_closed", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_second_upgrade_keeps_the_requests_of_a_rollback_to_format_4(monkeypatch, is_closed, duration_s):
    def create_format_4_successor(changer, view, *arguments, create=view_change.ViewChanger._create_successor):
        return replace(create(changer, view, *arguments), parent_ids=(view.view_id, *view.parent_ids), origin_ids=())

    shorten_tombstones(monkeypatch)
    monkeypatch.setattr(view_change, "TOMBSTONE_MARGIN_S", 30.0)
    with LogCluster(retention_s=30) as cluster:
        keys = generate_keys(0)
        first = cluster.start().nodes[0].create_request(next(keys))
        cluster.world.run_for(1)
        backups = [node.disk.create_snapshot() for node in cluster.nodes[:2]]
        cluster.world.run_for(duration_s / 4)
        cluster.nodes[0].complete_request(next(keys), 1)  # It raises the watermark.
        if is_closed:
            reboot_nodes(cluster, cluster.nodes)
        cluster.world.run_for(duration_s * 3 / 4)
        *restored, absent = cluster.nodes
        absent.lose_power()
        with monkeypatch.context() as format_4:
            format_4.setattr(view_change.ViewChanger, "_create_successor", create_format_4_successor)
            format_4.setattr(view_change, "_has_proven_majority", lambda *_: True)
            node = reboot_nodes(cluster, restored, backups)[0]
            cluster.world.run_for(4)
            node.run(node.log.forget_store(absent.address))
            cluster.world.run_for(2)
            record = msgspec.msgpack.encode(create_row(created_at=node.process.clock.get_unix_time()).record)
            running, answer = (node.create_request(next(keys), record=record) for _ in range(2))
            node.run(node.log.decide_request(answer, Content(record, COMPLETED), 30))
            cluster.world.run_for(1)
        assert answer.group_id == first.group_id
        absent = cluster.restart_node(absent)
        cluster.world.run_for(15)
        assert node.get_view(answer).view_id == absent.get_view(answer).view_id
        assert read_statuses(absent, running, answer) == ["running", "completed"]


@pytest.mark.extended
def test_stale_store_of_format_4_does_not_run_a_deleted_request_again(monkeypatch):
    def create_format_4_successor(changer, view, *arguments, create=view_change.ViewChanger._create_successor):
        return replace(create(changer, view, *arguments), parent_ids=(view.view_id,), origin_ids=())

    shorten_tombstones(monkeypatch)
    monkeypatch.setattr(view_change.ViewChanger, "_create_successor", create_format_4_successor)
    monkeypatch.setattr(LogContext, "create_nonce", lambda context, group_id: context.create_random_id())
    with LogCluster(retention_s=5) as cluster:
        node = cluster.start(4).nodes[0]
        record = msgspec.msgpack.encode(create_row(created_at=node.process.clock.get_unix_time()).record)
        request = node.create_request("key", record=record)
        cluster.world.run_for(1)
        stale = next(each for each in cluster.list_members(request) if each is not node)
        stale.process.kill()
        node.run(node.log.erase_request(node.decide_request(request, lifetime_s=5)))
        cluster.world.run_for(40)
        cluster.restart_node(stale)
        cluster.world.run_for(10)
        assert node.read_request(request) is None


@pytest.mark.extended
def test_old_rows_are_imported_although_their_shard_has_no_active_group(monkeypatch):
    shorten_tombstones(monkeypatch)
    with UpgradedCluster(retention_s=6.0) as cluster:
        cluster.create_disks([create_row(outcome=None)], *[[create_row(outcome=DELETED)]] * 2)
        backup = cluster.disks[0].create_snapshot()
        cluster.start_stores(0, 1, 2)
        cluster.wait_for_import()
        node = reboot_nodes(cluster, cluster.nodes)[0]
        cluster.wait_until(lambda: node.is_started and not node.log.context.views.active_views, 120)
        node = cluster.restart_node(node, backup)
        cluster.wait_until(lambda: not count_old_rows(backup))
        assert read_status(node) in ("absent", "erased")
        assert SECRET.encode() not in backup.durable_image
