"""A group keeps deciding while many views change."""

import asyncio

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import SHARD_COUNT
from stagewire.entry.request_log.view_change import ViewChanger
from stagewire.testing.simulation.links import LinkConditions
from tests.support.request_log import LogCluster, generate_keys


def create_requests(node, prefix, shard_count=SHARD_COUNT):
    return [node.create_request(next(generate_keys(shard, prefix))) for shard in range(shard_count)]


def measure_longest_read_s(cluster, node, requests, interval_s):
    """Read one of `requests` every `interval_s`, until no view needs a change."""

    async def read_request(request):
        started_at = cluster.world.now
        await node.log.read_request(request.request_id)
        return cluster.world.now - started_at

    def start_read():
        reads.append(node.process.spawn(read_request(requests[len(reads) % len(requests)])))
        return cluster.is_stable()

    reads = []
    assert cluster.world.run_until(start_read, 120, interval_s)
    cluster.wait_until(lambda: all(read.done() for read in reads))
    return max(read.result() for read in reads)


@pytest.mark.extended
def test_groups_answer_while_all_views_change_after_a_partition():
    with LogCluster().start(9) as cluster:
        requests = create_requests(cluster.nodes[0], "before")
        cluster.isolate_nodes(*cluster.nodes[6:])
        cluster.world.run_for(30)
        requests += create_requests(cluster.nodes[8], "during")
        for node in cluster.nodes:
            node.disk.transaction_time_s = 0.002
        cluster.network.heal()
        cluster.wait_until(lambda: all(len(node.log.stores.responsive_peers) == 8 for node in cluster.nodes))
        assert measure_longest_read_s(cluster, cluster.nodes[0], requests, 0.02) < 0.5


def test_view_is_sealed_for_three_round_trips_if_the_advance_copy_is_complete():
    round_trip_s = 0.4
    with LogCluster().start(4) as cluster:
        node = cluster.nodes[0]
        node.complete_request(next(generate_keys(0, "ended")))
        create_requests(node, "running", 1)
        cluster.network.add_conditions(LinkConditions(delay_s=round_trip_s / 2))
        cluster.start_node()
        cluster.wait_until_stable()
        (event,) = cluster.world.get_events("request_log_view_changed")
        assert event["sealed_s"] < 3.5 * round_trip_s


@pytest.mark.extended
def test_distant_stores_change_their_views_together():
    round_trip_s = 0.4
    with LogCluster() as cluster:
        cluster.network.add_conditions(LinkConditions(delay_s=round_trip_s / 2))
        create_requests(cluster.start(4).nodes[0], "key")
        new = cluster.start_node()
        cluster.wait_until(lambda: all(node.log.stores.get_peer(new.log.store_id) for node in cluster.nodes))
        cluster.wait_until_stable(12 * round_trip_s)


@pytest.mark.extended
def test_new_store_is_unhealthy_until_the_last_group_has_added_it():
    with LogCluster().start(4) as cluster:
        create_requests(cluster.nodes[0], "key")
        for node in cluster.nodes:
            node.disk.fsync_latency_s = 0.2
        new = cluster.start_node()
        cluster.wait_until(lambda: new.is_started and new.log.check_health() is None, 120)
        assert all(view.get_member(new.log.store_id) for view in new.log.context.views.active_views.values())


def test_starved_stores_postpone_a_change_that_survives_no_more_losses():
    with LogCluster().start(5) as cluster:
        create_requests(cluster.nodes[0], "key", 8)
        for node in 2 * cluster.nodes:
            node.process.run(node.system.membership.report_stall, 3.0)
        cluster.world.run_for(2)
        cluster.start_node()
        cluster.world.run_for(8)
        assert not cluster.world.get_events("request_log_view_changed")
        cluster.wait_until_stable(120)
        assert cluster.world.get_events("request_log_view_changed")


def test_read_is_not_repeated_while_the_majority_is_silent(monkeypatch):
    with LogCluster().start() as cluster:
        node, operations = cluster.nodes[0], []
        request, rows = node.create_request("key"), node.log.context.rows
        cluster.isolate_nodes(node)
        cluster.wait_until(lambda: not node.log.stores.responsive_peers)

        def record_operations(batch, run_operations=rows.run_operations):
            operations.extend(batch)
            return run_operations(batch)

        monkeypatch.setattr(rows, "run_operations", record_operations)
        with pytest.raises(UnavailableError):
            node.read_request(request)
        assert len(operations) == 1


def test_seal_of_a_killed_proposer_is_taken_over_without_a_timeout(monkeypatch):
    async def stop_first_proposer(changer, *arguments, stage_successor=ViewChanger._stage_successor):
        changers.append(changer)
        await (asyncio.Event().wait() if len(changers) == 1 else stage_successor(changer, *arguments))

    with LogCluster().start(4) as cluster:
        request, changers = cluster.nodes[0].create_request("key"), []
        monkeypatch.setattr(ViewChanger, "_stage_successor", stop_first_proposer)
        cluster.start_node()
        cluster.wait_until(lambda: changers)
        next(node for node in cluster.nodes if node.log._actor.view_changer is changers[0]).process.kill()
        killed_at = cluster.world.now
        assert cluster.nodes[0].decide_request(request).status == "decided"
        assert cluster.world.now - killed_at < 0.2
