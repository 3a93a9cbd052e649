"""One test for each failure that users of other SWIM implementations have reported."""

import pytest

from stagewire.membership import MemberRecord, MembershipSettings, MemberStatus
from tests.support.membership import MembershipCluster, get_host, get_hosts

SHORT_RETENTION = MembershipSettings(tombstone_retention_s=60)


def test_a_late_alive_record_does_not_revive_a_dead_member(world, cluster):
    *survivors, crashed_node = cluster.start_nodes(6)
    alive_record = crashed_node.membership.local_record
    crashed_node.process.kill()
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 10)
    for node in survivors:
        node.process.run(node.membership.merge_records, [alive_record])
    assert not world.run_until(lambda: not cluster.is_declared_dead([crashed_node]), 10)


def test_old_death_notices_do_not_outrank_a_restarted_node(world, cluster):
    observer, *_, crashed_node = cluster.start_nodes(6)
    for epoch in range(5):
        crashed_node.publish_claim(epoch)
    world.run_for(1)
    crashed_node.process.kill()
    restarted = cluster.start_node(5)
    cluster.wait_until_converged(1)
    for node in cluster.live_nodes:
        node.process.run(node.membership.merge_records, [observer.membership.get_member(crashed_node.node_id)])
    assert not world.run_until(lambda: not cluster.is_converged(), 20, interval_s=0.1)
    assert restarted.membership.local_record.incarnation == 0


def test_the_sides_of_a_long_partition_merge_without_seeds_or_tombstones(world):
    cluster = MembershipCluster(world, settings=SHORT_RETENTION)
    seed, *nodes = cluster.start_nodes(13)
    seed.process.kill()
    world.network.partition(get_hosts(nodes[:6]), get_hosts(nodes[6:]))
    world.run_for(300)
    assert all(len(node.membership.get_members()) == 6 for node in nodes)
    world.network.heal()
    cluster.wait_until_converged(8)


@pytest.mark.extended
@pytest.mark.parametrize("duration_s", [4, 7, 10, 14, 18, 23, 90])
def test_healing_a_partition_kills_no_member_on_its_own_side(world, cluster, duration_s):
    nodes = cluster.preload_nodes(18)
    sides = nodes[:12], nodes[12:]
    deaths = [cluster.record_deaths(side) for side in sides]
    world.network.partition(*map(get_hosts, sides))
    world.run_for(duration_s)
    world.network.heal()
    cluster.wait_until_converged(8)
    world.run_for(25)
    assert cluster.is_converged()
    for side, side_deaths in zip(sides, deaths, strict=True):
        assert not {node_id for node_id, _ in side_deaths} & {node.node_id for node in side}


def test_an_isolated_node_recovers_and_spreads_none_of_its_deaths(world, cluster):
    *others, isolated = cluster.start_nodes(12)
    deaths = cluster.record_deaths(others)
    world.network.cut_links(isolated.process.host)
    cluster.wait_until(lambda: cluster.is_declared_dead(others, [isolated]), 120)
    world.network.heal()
    cluster.wait_until_converged(8)
    world.run_for(30)
    assert list(deaths) == [(isolated.node_id, 0)]
    assert sum(node.get_statistic("refutations_total") for node in others) < len(others)


def test_replaced_seeds_are_found_again(world):
    cluster = MembershipCluster(world, seed_count=2, settings=SHORT_RETENTION)
    for seed in cluster.start_nodes(10)[:2]:
        seed.process.run_until_complete(seed.membership.leave())
        seed.process.kill()
    world.run_for(120)
    for index in range(2):
        cluster.start_node(index)
    cluster.wait_until_converged(8)


def test_a_recycled_address_does_not_merge_two_clusters(world, cluster):
    crashed_node = cluster.start_nodes(5)[4]
    crashed_node.process.kill()
    other_cluster = MembershipCluster(world)
    for index in (4, 10, 11):
        other_cluster.start_node(index, seeds=[f"{get_host(10)}:7000"])
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 10)
    world.run_for(60)
    assert cluster.is_converged()
    assert other_cluster.is_converged()
    assert not world.get_events("member_dead")  # The reply from the new process proved the death.
    rejections = {(event["node_id"], event["reason"]) for event in world.get_events("datagram_rejected")}
    assert rejections == {(other_cluster.nodes[0].node_id, "wrong_recipient")}


def test_staggered_tombstone_collection_brings_no_member_back(world):
    cluster = MembershipCluster(world, settings=SHORT_RETENTION)
    observer, *_, paused, crashed_node = cluster.start_nodes(6)
    statuses = []
    observer.membership.subscribe(
        lambda old, new: (old or new).node_id == crashed_node.node_id and statuses.append(new and new.status)
    )
    paused.process.pause()  # This node keeps the crashed node's ALIVE record beyond the retention period.
    crashed_node.process.kill()
    for index in range(6, 16):  # Joiners copy the tombstone at different ages.
        world.run_for(8)
        cluster.start_node(index)
    paused.process.resume()
    cluster.wait_until_converged(8)
    assert statuses == [MemberStatus.SUSPECT, MemberStatus.DEAD, None]
    assert all(node.get_status(crashed_node) is None for node in cluster.live_nodes)


def test_datagrams_do_not_grow_with_the_member_count(world, cluster):
    first, second = cluster.start_nodes(2)
    records = [MemberRecord(f"{index:016x}", f"absent-{index}:7000", "stage") for index in range(5000)]
    first.process.run(first.membership.merge_records, records)  # The network raises an error above 1,200 bytes.
    joiner = cluster.start_node(2)
    cluster.wait_until(lambda: len(joiner.membership.get_members()) == 5003, 1)
    world.run_for(3)
    assert joiner.get_status(second) is MemberStatus.ALIVE


def test_the_update_queue_stays_bounded_at_a_mass_start(world):
    cluster = MembershipCluster(world, seed_count=2, settings=MembershipSettings(max_queued_update_count=16))
    for index in reversed(range(64)):
        node = cluster.start_node(index)
        for epoch in range(3):
            world.call_later(world.random.uniform(0, 1), node.publish_claim, epoch)
    assert not world.run_until(lambda: any(node.get_statistic("queued_updates") > 16 + 1 for node in cluster.nodes), 1)
    cluster.wait_until_converged(4)
    assert cluster.sum_statistic("dropped_updates_total") > 0
    cluster.wait_until(lambda: cluster.sum_statistic("queued_updates") == 0, 1)


@pytest.mark.parametrize("fault", ["cannot_receive", "cannot_send", "reaches_half", "reaches_one", "no_udp"])
def test_a_half_connected_node_gets_no_healthy_member_declared_dead(world, cluster, fault):
    *healthy, faulty = cluster.preload_nodes(12)
    deaths = cluster.record_deaths(healthy)
    host, hosts = faulty.process.host, get_hosts(healthy)
    match fault:
        case "cannot_receive":
            world.network.cut_links(hosts, host, one_way=True)
        case "cannot_send":
            world.network.cut_links(host, hosts, one_way=True)
        case "reaches_half":
            world.network.cut_links(host, hosts[:6])
        case "reaches_one":
            world.network.cut_links(host, hosts[1:])
        case "no_udp":
            world.network.cut_links(host, tcp=False)
    world.run_for(90)
    world.network.heal()
    cluster.wait_until_converged(8)
    world.run_for(25)
    assert {node_id for node_id, _ in deaths} <= {faulty.node_id}
