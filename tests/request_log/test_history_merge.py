"""Groups with two histories, after `forget` of running stores or after restores, and the clocks of groups."""

import asyncio
import itertools
from pathlib import Path
from types import SimpleNamespace

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import groups, view_change, views
from stagewire.entry.request_log.ids import format_request_id
from stagewire.entry.request_log.registers import RowState
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.old_formats import load_disk
from tests.support.request_log import LogCluster, generate_keys


@pytest.fixture
def short_tombstone_lifetime(monkeypatch):
    for name in ("MAX_VIEW_AGE_S", "TOMBSTONE_MARGIN_S"):
        monkeypatch.setattr(view_change, name, 10.0)
    monkeypatch.setattr(views, "MIN_BUCKET_S", 1.0)


def read_statuses(node, *requests):
    stored = [node.read_request(request) for request in requests]
    return [each and (each.content.outcome.status if each.status == "decided" else each.status) for each in stored]


def split_history(cluster):
    """Cut off the last node and a new one, and forget the others there. Return the two sides."""
    *forgotten, isolated = cluster.nodes
    cluster.world.run_for(1)
    partner = cluster.start_node()
    cluster.isolate_nodes(isolated, partner)
    partner.process.run(partner.system.membership.merge_records, [isolated.system.membership.local_record])
    cluster.world.run_for(20)
    for node in forgotten:
        isolated.run(isolated.log.forget_store(node.address))
    return forgotten, [isolated, partner]


def reboot_nodes(cluster, nodes, disks=None):
    for node in nodes:
        node.lose_power()
    return [cluster.restart_node(node, disk) for node, disk in zip(nodes, disks or [None] * len(nodes), strict=True)]


def wait_until_merged(cluster):
    cluster.wait_until_stable()
    group_maps = [node.log.context.rows.groups for node in cluster.nodes]
    cluster.wait_until(lambda: not any(state.old_segments for each in group_maps for state in each.values()))


@pytest.mark.parametrize("view_change_count", [0, pytest.param(20, marks=pytest.mark.extended)])
def test_both_sides_of_a_forget_keep_their_requests_cancels_and_deletes(view_change_count):
    with LogCluster() as cluster:
        keys = generate_keys(0)
        shared = [cluster.start().nodes[0].create_request(next(keys))]
        shared += (cluster.nodes[0].create_request(next(keys)) for _ in range(3))
        (large, other), (small, _) = split_history(cluster)
        for index, (first, second) in enumerate([(large, small), (small, large)]):
            deleted, cancelled = shared[2 * index : 2 * index + 2]
            first.run(first.log.erase_request(first.decide_request(first.read_request(deleted))))
            first.decide_request(first.read_request(cancelled), "cancelled")
            cluster.world.run_for(1)
            for request in (deleted, cancelled):
                second.decide_request(second.read_request(request))
        for _ in range(view_change_count):
            epoch = large.get_view(shared[0]).epoch
            if len(large.get_view(shared[0]).members) == 2:
                (other,) = reboot_nodes(cluster, [other])
            cluster.wait_until(lambda epoch=epoch: large.get_view(shared[0]).epoch > epoch, 70)
        accepted = [large.create_request(next(keys)), small.create_request(next(keys))]
        accepted += [large.complete_request(next(keys)), small.complete_request(next(keys))]
        assert [request.group_id == shared[0].group_id for request in accepted] == [True, False] * 2
        cluster.network.heal()
        cluster.wait_until(lambda: large.get_view(shared[0]).is_closed and large.log.has_majority(shared[0].request_id))
        assert read_statuses(large, shared[0], accepted[0]) == ["erased", "running"]  # It first imports its rows.
        wait_until_merged(cluster)
        for node in cluster.nodes:
            assert read_statuses(node, *shared) == ["erased", "cancelled"] * 2
            assert read_statuses(node, *accepted) == ["running"] * 2 + ["completed"] * 2
            assert not node.log.list_blocked_groups()
        assert sum(accepted[0].request_id in node.log.unfinished_ids for node in cluster.nodes) == 3


def test_return_of_a_current_store_after_a_restore_keeps_the_retention_of_both_histories():
    with LogCluster(retention_s=40) as cluster:
        nodes, keys = cluster.start().nodes, generate_keys(0)
        running = nodes[0].create_request(next(keys))
        cluster.world.run_for(1)
        backups = [node.disk.create_snapshot() for node in nodes]
        cluster.start(2).world.run_for(60)
        missed = nodes[0].complete_request(next(keys), 40)
        cluster.world.run_for(20)
        late_nodes = cluster.nodes[3:]
        for node in late_nodes:
            node.lose_power()
        node = reboot_nodes(cluster, nodes, backups)[0]
        cluster.wait_until_stable()
        recent = [node.decide_request(node.read_request(running), lifetime_s=40), node.complete_request(next(keys), 40)]
        started_at = cluster.world.now
        for late_node in late_nodes:
            cluster.restart_node(late_node)
        wait_until_merged(cluster)
        cluster.world.run_for(started_at + 18 - cluster.world.now)
        assert read_statuses(node, missed, *recent) == ["completed"] * 3
        cluster.world.run_for(10)
        assert read_statuses(node, missed, *recent) == ["erased", "completed", "completed"]


def test_clock_of_a_group_stops_although_a_store_outside_it_runs():
    with LogCluster(retention_s=20) as cluster:
        request = cluster.start(4).nodes[0].complete_request("key", 20)
        members = cluster.list_members(request)
        (outsider,) = set(cluster.nodes) - set(members)
        cluster.world.run_for(2)
        for node in members:
            node.lose_power()
        cluster.world.run_for(40)
        for node in members:
            cluster.restart_node(node)
        cluster.wait_until_stable()
        assert read_statuses(outsider, request) == ["completed"]
        cluster.world.run_for(20)
        assert read_statuses(outsider, request) == ["erased"]


def test_closed_groups_are_bounded_in_a_crash_loop_and_keep_their_keys(monkeypatch):
    monkeypatch.setattr(groups, "MAX_CLOSED_GROUP_COUNT", 3)
    with LogCluster() as cluster:
        cluster.start()
        requests = {}
        for key in itertools.islice(generate_keys(0), 6):
            requests[key] = cluster.nodes[0].create_request(key, is_idempotent=True)
            reboot_nodes(cluster, cluster.nodes)
            cluster.wait_until_stable()
        assert len({request.group_id for request in requests.values()}) == 3
        for key, request in requests.items():
            assert cluster.nodes[1].create_request(key, is_idempotent=True).request_id == request.request_id


def test_group_that_has_retired_reopens_for_a_request_that_it_missed(short_tombstone_lifetime):
    with LogCluster(retention_s=5) as cluster:
        keys = generate_keys(0)
        first = cluster.start().nodes[0].complete_request(next(keys), 5)
        (large, _), (small, _) = split_history(cluster)
        missed = large.create_request(next(keys))
        cluster.wait_until(lambda: not small.get_view(first).members, 90)
        cluster.network.heal()
        cluster.wait_until(lambda: small.get_view(first).members)
        wait_until_merged(cluster)
        assert read_statuses(small, first, missed) == [None, "running"]


def test_row_of_a_request_whose_tombstone_was_dropped_is_withheld_and_reported(short_tombstone_lifetime):
    with LogCluster(retention_s=10) as cluster:
        request = cluster.start().nodes[0].create_request("key")
        (large, other), (small, _) = split_history(cluster)
        small.run(small.log.erase_request(small.decide_request(small.read_request(request), lifetime_s=10)))
        cluster.wait_until(lambda: not small.list_row_states(request), 90)
        cluster.network.heal()
        cluster.wait_until(lambda: large.log.get_statistics()["request_log_rows_withheld"] == 1)
        assert cluster.world.get_events("request_log_row_withheld")[0]["request_id"] == request.request_id
        cluster.wait_until_stable()
        assert read_statuses(large, request) == [None]
        assert large.list_row_states(request) == [RowState.RUNNING]
        wait_until_merged(cluster)
        assert not large.list_row_states(request) + other.list_row_states(request)
        assert large.log.get_statistics()["request_log_rows_withheld"] == 0


def test_delete_survives_a_merge_that_comes_after_its_tombstone_was_dropped(short_tombstone_lifetime):
    with LogCluster(retention_s=10) as cluster:
        request = cluster.start().nodes[0].create_request("key")
        (large, _), _ = split_history(cluster)
        large.run(large.log.erase_request(large.decide_request(large.read_request(request), lifetime_s=10)))
        cluster.world.run_until(lambda: not large.list_row_states(request), 90)
        cluster.network.heal()
        cluster.world.run_for(15)
        assert read_statuses(large, request) in ([None], ["erased"])
        wait_until_merged(cluster)
        assert not any(b"secret prompt" in node.disk.durable_image for node in cluster.nodes)


@pytest.mark.extended
def test_dropped_tombstone_erases_no_request_that_the_lost_history_has_or_never_had(
    short_tombstone_lifetime, monkeypatch
):
    monkeypatch.setattr(groups, "MAX_CLOSED_GROUP_COUNT", 1)
    with LogCluster(retention_s=10) as cluster:
        keys = generate_keys(0)
        shared = cluster.start().nodes[0].create_request(next(keys))
        (large, _), (small, _) = split_history(cluster)
        unshared = small.create_request(next(keys))
        cluster.world.run_for(5)
        dropped = large.complete_request(next(keys), 1)
        assert shared.group_id == unshared.group_id == dropped.group_id
        cluster.wait_until(lambda: large.get_view(shared).watermark_ms, 90)
        cluster.network.heal()
        cluster.world.run_for(15)
        wait_until_merged(cluster)
        assert read_statuses(large, shared, unshared, dropped) == ["running", "running", None]


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a history that lost disks may have missed the request")
def test_delete_survives_a_late_merge_of_a_history_that_has_lost_a_majority_of_its_disks(short_tombstone_lifetime):
    with LogCluster(retention_s=10) as cluster:
        request = cluster.start().nodes[0].create_request("key")
        cluster.world.run_for(1)
        reboot_nodes(cluster, cluster.nodes)
        cluster.wait_until_stable()
        (large, _), small_side = split_history(cluster)
        small = small_side[0]
        small.run(small.log.erase_request(small.decide_request(small.read_request(request), lifetime_s=10)))
        cluster.wait_until(lambda: not any(node.list_row_states(request) for node in small_side), 90)
        for node in small_side:
            node.process.kill()
        cluster.wait_until(lambda: large.get_view(request).epoch > small.get_view(request).epoch, 90)
        cluster.network.heal()
        for node in small_side:
            cluster.restart_node(node)
        cluster.world.run_for(15)
        statuses = read_statuses(large, request)
        with expect_symptom():
            assert statuses in ([None], ["erased"])


def test_store_keeps_its_rows_and_its_drain_waits_until_they_are_imported():
    with LogCluster() as cluster:
        keys = generate_keys(0)
        first = cluster.start().nodes[0].create_request(next(keys))
        (large, other), small_side = split_history(cluster)
        missed = large.create_request(next(keys))
        cluster.world.run_for(1)
        other.lose_power()
        for node in small_side:
            node.process.kill()
        large.process.run(large.log.context.views.learn_views, [views.TimedView(small_side[0].get_view(first), 0.0)])
        cluster.world.run_for(5)
        large = cluster.restart_node(large)
        cluster.network.heal()
        cluster.world.run_for(5)
        with pytest.raises(UnavailableError, match="no majority without"):
            large.read_request(missed)
        assert "no majority without" in large.run(large.log.describe_handover())
        for node in small_side:
            cluster.restart_node(node)
        cluster.drain_node(large)
        assert cluster.nodes[0].read_request(missed).content.record == b"secret prompt"


def test_accepted_successor_closes_its_group_if_rebooted_members_complete_it(monkeypatch):
    async def stop_before_choice(changer, view, vote, *arguments, collect=view_change.ViewChanger._collect_votes):
        votes = await collect(changer, view, vote, *arguments)
        if vote.successor is not None and not accepted_views:
            accepted_views.append(vote.successor)
            await asyncio.Event().wait()
        return votes

    accepted_views, learned_views = [], []
    monkeypatch.setattr(view_change.ViewChanger, "_collect_votes", stop_before_choice)
    with LogCluster() as cluster:
        request = cluster.start(2).nodes[0].create_request("key")
        observer = cluster.start_node()
        observer.log.context.views.subscribers.append(learned_views.append)
        cluster.wait_until(lambda: accepted_views)
        reboot_nodes(cluster, cluster.nodes[:2])
        cluster.wait_until_stable()
        (successor,) = (view for view in learned_views if view.epoch == 1)
        assert successor.is_closed and successor.members == accepted_views[0].members
        assert read_statuses(observer, request) == ["running"]
        assert observer.get_view(request).doubt_until_s == 0  # Its members have installed the staged rows.


@pytest.mark.parametrize("first_indexes", [(0, 1), (2, 3), (0, 1, 2, 3)])
def test_forked_stores_of_format_4_open_with_all_their_requests(first_indexes):
    scripts = (Path(__file__).parent / "request_log_v4.sql").read_text().split("-- store\n")[1:]
    keys = itertools.islice(generate_keys(0), 9)
    requests = [SimpleNamespace(request_id=format_request_id(key, "e743017c78")) for key in keys]
    with LogCluster() as cluster:
        for indexes in (first_indexes, sorted({0, 1, 2, 3}.difference(first_indexes))):
            for index in indexes:
                cluster.start_node(load_disk(cluster.world, scripts[index]), host=f"entry-{index}")
            wait_until_merged(cluster)
        for node in cluster.nodes:
            assert read_statuses(node, *requests) == ["running", "completed", "erased"] * 3
            assert node.disk.query_durable_rows("PRAGMA user_version") == [(5,)]
            assert node.run(node.log.read_request("id-without-a-group")) is None  # No import of older formats waits.
