"""Groups keep answering after partitions, disk faults, pauses and drains, or are reported as blocked."""

import asyncio
import itertools

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import SHARD_COUNT
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.request_log import LogCluster, generate_keys

pytestmark = pytest.mark.extended


def complete_requests(node, shard_count):
    return [node.complete_request(next(generate_keys(shard))) for shard in range(shard_count)]


async def check_readable(node, request):
    try:
        stored_request = await node.log.read_request(request.request_id)
    except UnavailableError:
        return False
    assert stored_request.content == request.content
    return True


def count_unavailable_requests(cluster, node, requests, interval_s=0.0):
    reads = []
    for request in requests:
        reads.append(node.process.spawn(check_readable(node, request)))
        cluster.world.run_for(interval_s)
    cluster.wait_until(lambda: all(read.done() for read in reads), 60)
    return sum(not read.result() for read in reads)


def reboot_node(cluster, node):
    node.lose_power()
    return cluster.restart_node(node)


@pytest.mark.parametrize("has_group", [True, False])
@pytest.mark.parametrize(("node_count", "reached_count"), [(5, 1), (7, 1), (9, 2), (12, 3)])
def test_partial_partition_creates_a_bounded_number_of_groups(node_count, reached_count, has_group):
    with LogCluster().start(node_count) as cluster:
        node, others = cluster.nodes[0], cluster.nodes[1 + reached_count :]
        complete_requests(node, int(has_group))
        cluster.network.partition([node.host], [other.host for other in others])
        cluster.world.run_for(10)
        for key in itertools.islice(generate_keys(0, "during"), 20):
            node.complete_request(key)
            cluster.world.run_for(3)
        assert len(node.log.context.views.active_views) <= 3
        cluster.network.heal()
        cluster.wait_until_stable()


def test_groups_answer_after_a_reboot_beside_a_slow_disk():
    with LogCluster().start() as cluster:
        slow, node, rebooted = cluster.nodes
        requests = complete_requests(node, SHARD_COUNT)
        slow.disk.transaction_time_s = 0.03
        cluster.world.run_for(5)
        assert count_unavailable_requests(cluster, node, requests, 0.1) == 0
        reboot_node(cluster, rebooted)
        recovery_deadline = cluster.world.now + 30
        while cluster.world.now < recovery_deadline:  # Retried reads keep the slow disk's queue long.
            count_unavailable_requests(cluster, node, requests, 0.1)
        assert count_unavailable_requests(cluster, node, requests, 0.1) == 0


@pytest.mark.parametrize("duration_s", [0, 120])
def test_five_nodes_survive_one_loss_during_a_partition(duration_s):
    with LogCluster().start(5) as cluster:
        *_, survivor, lost = cluster.nodes
        complete_requests(survivor, 1)
        cluster.isolate_nodes(survivor, lost)
        cluster.world.run_for(10)
        request = survivor.create_request(next(generate_keys(0, "during")))
        cluster.world.run_for(duration_s)
        lost.lose_power()
        cluster.network.heal()
        cluster.start_node()
        cluster.world.run_for(90)
        assert survivor.read_request(request).content == request.content


def test_group_whose_voter_cannot_write_answers_or_is_reported():
    with LogCluster().start() as cluster:
        node, failing, rebooted = cluster.nodes
        requests = complete_requests(node, 4)
        failing.disk.failing_fsync_count = 10**9
        cluster.world.run_for(5)
        reboot_node(cluster, rebooted)
        cluster.world.run_for(70)
        assert count_unavailable_requests(cluster, node, requests) == 0
        for request in requests:
            with pytest.raises(UnavailableError, match="check the disks"):
                node.run(node.log.erase_request(request))
        for each in cluster.nodes:
            groups = each.log.list_blocked_groups()
            assert {group.group_id for group in groups} == {request.group_id for request in requests}
            assert not any(group.missing_addresses or "forget" in group.message for group in groups)
        failing.disk.failing_fsync_count = 0
        cluster.wait_until_stable()
        assert not node.log.list_blocked_groups()


def test_store_that_runs_behind_a_broken_link_is_not_proposed_for_forget():
    with LogCluster().start(5) as cluster:
        node, _, *others = cluster.nodes
        complete_requests(node, 1)
        cluster.network.partition([node.host], [other.host for other in others])
        cluster.world.run_for(15)
        (group,) = node.log.list_blocked_groups()
        assert group.late_addresses and "forget" not in group.message


@pytest.mark.parametrize("fsync_latency_s", [0.3, 1.0])
def test_reads_succeed_and_the_repair_ends_beside_slow_fsyncs(fsync_latency_s):
    with LogCluster().start() as cluster:
        slow, node, rebooted = cluster.nodes
        requests = complete_requests(node, SHARD_COUNT)
        slow.disk.fsync_latency_s = fsync_latency_s
        cluster.world.run_for(5)
        reboot_node(cluster, rebooted)
        deadline = cluster.world.now + 120 * fsync_latency_s
        while not cluster.is_stable():
            assert count_unavailable_requests(cluster, node, requests, 0.1) == 0
            assert cluster.world.now < deadline


def test_drain_of_joining_nodes_blocks_no_group():
    with LogCluster().start(2) as cluster:
        node, slow = cluster.nodes
        requests = complete_requests(node, 4)
        slow.disk.fsync_latency_s = 0.4
        joining = [cluster.start_node() for _ in range(5)]

        def has_staged_rows(each):
            return any(state.staged_offsets for state in each.log.context.rows.groups.values())

        async def drain_node(each):
            each.log.begin_drain()
            while await each.log.describe_handover():
                await asyncio.sleep(0.1)
            cluster.world.call_later(0, each.process.kill)

        cluster.wait_until(lambda: sum(map(has_staged_rows, joining)) >= 3)
        for each in joining:
            each.process.spawn(drain_node(each))
        cluster.wait_until(lambda: cluster.nodes == [node, slow], 120)
        cluster.world.run_for(70)
        assert count_unavailable_requests(cluster, node, requests) == 0


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the silent third member may have voted with the old disk")
def test_group_of_two_survivors_answers_after_one_reboots():
    with LogCluster().start(5) as cluster:
        survivor, rebooted, *lost_nodes = cluster.nodes
        complete_requests(survivor, 1)
        for node in lost_nodes:
            node.lose_power()
        cluster.world.run_for(10)
        request = survivor.complete_request(next(generate_keys(0, "during")))
        reboot_node(cluster, rebooted)
        cluster.world.run_for(30)
        unavailable_count = count_unavailable_requests(cluster, survivor, [request])
        cluster.restart_node(
            next(node for node in lost_nodes if survivor.get_view(request).get_member(node.log.store_id))
        )
        cluster.world.run_for(10)
        assert count_unavailable_requests(cluster, survivor, [request]) == 0
        with expect_symptom():
            assert unavailable_count == 0
