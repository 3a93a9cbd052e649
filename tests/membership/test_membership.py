"""The public interface of `Membership`."""

import pytest

from stagewire.membership import MembershipSettings, MemberStatus
from stagewire.membership.anti_entropy import SYNC_SERVICE
from stagewire.testing.simulation.links import LinkConditions
from tests.support.membership import RELAY_LINK, MembershipCluster, get_hosts


def test_a_joiner_has_every_claim_when_it_is_synced(world, cluster):
    *survivors, crashed_node = cluster.preload_nodes(5)
    crashed_node.process.kill()
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 10)
    joiner = cluster.start_node(9)
    joiner.process.run_until_complete(joiner.membership.wait_until_synced(), timeout_s=0.1)
    assert all(joiner.has_current_record(node) for node in survivors)
    expected = crashed_node.membership.local_record.replace_status(MemberStatus.DEAD)
    assert joiner.membership.get_member(crashed_node.node_id) == expected


def test_a_node_without_an_answering_seed_is_synced_after_2_s_and_joins_later(world, cluster):
    node = cluster.start_node(1)
    node.process.run_until_complete(node.membership.wait_until_synced())
    assert world.now == pytest.approx(2, abs=0.01)
    world.run_for(100)
    cluster.start_node(0)
    cluster.wait_until_converged(1.5)


def test_a_seed_name_may_resolve_to_the_node_itself_and_may_move(world, cluster):
    world.network.dns_records["seed.example:7000"] = cluster.seeds[0]
    cluster.seeds = ["seed.example:7000"]
    cluster.start_nodes(4)
    world.network.dns_records["seed.example:7000"] = cluster.start_node(9, seeds=[]).process.address
    cluster.wait_until_converged(30)


def test_a_departure_reaches_every_node_without_a_suspicion(world, cluster):
    *others, node = cluster.preload_nodes(24)
    node.process.run_until_complete(node.membership.leave(), timeout_s=0.3)
    sent_bytes = node.process.endpoint.sent_bytes
    cluster.wait_until(lambda: all(other.get_status(node) is MemberStatus.LEFT for other in others), 0.5)
    world.run_for(30)
    assert not world.get_events("member_suspected")
    assert node.process.endpoint.sent_bytes == sent_bytes


@pytest.mark.parametrize(("relayed_count", "timeout_s"), [(0, 2), (16, 4)])
def test_48_simultaneous_claims_reach_every_node(world, cluster, relayed_count, timeout_s):
    nodes = cluster.preload_nodes(64)
    world.network.add_conditions(RELAY_LINK, get_hosts(nodes[:relayed_count]))
    for node in nodes[:48]:
        node.publish_claim(epoch=7)
    cluster.wait_until_converged(timeout_s)


def test_anti_entropy_repairs_lost_updates(world, cluster):
    *owners, node = cluster.preload_nodes(32)
    world.network.cut_links(node.process.host)
    for owner in owners:
        owner.publish_claim(epoch=7)
    world.run_for(1)
    world.network.heal()
    assert not node.has_current_record(owners[0])
    cluster.wait_until_converged(4)


def test_a_cluster_at_rest_opens_no_connection_and_sends_little(world, cluster):
    endpoints = [node.process.endpoint for node in cluster.start_nodes(32)]
    start_counts = [(endpoint.sent_datagram_bytes, endpoint.sent_stream_bytes) for endpoint in endpoints]
    world.run_for(60)
    for endpoint, (datagram_bytes, stream_bytes) in zip(endpoints, start_counts, strict=True):
        assert (endpoint.sent_datagram_bytes - datagram_bytes) / 60 < 500
        assert endpoint.sent_stream_bytes == stream_bytes
        assert not endpoint.connections


def test_a_pushed_record_arrives_after_one_link_delay(world, cluster):
    owner, *others = cluster.preload_nodes(32)
    world.network.add_conditions(LinkConditions(delay_s=0.1))
    owner.publish_claim(epoch=7)
    owner.process.run(owner.membership.push_local_record, [node.node_id for node in others] + ["unknown"])
    world.run_for(0.11)
    assert all(node.has_current_record(owner) for node in others)


def test_round_trips_are_measured(world, cluster):
    world.network.add_conditions(LinkConditions(delay_s=0.15))
    first, second = cluster.start_nodes(2)
    samples = []
    first.process.run(first.membership.measure_round_trip, second.node_id, samples.append)
    world.run_for(1)
    assert [*samples, first.membership.get_round_trip_s(second.node_id)] == pytest.approx([0.3, 0.3], abs=0.01)


def test_the_record_count_levels_off_under_churn(world):
    cluster = MembershipCluster(world, settings=MembershipSettings(tombstone_retention_s=100))
    cluster.start_nodes(8)
    for index in range(8, 58):
        world.random.choice(cluster.live_nodes[1:]).process.kill(silent=True)
        cluster.start_node(index)
        world.run_for(10)
        assert all(len(node.membership.get_members()) <= 8 + 11 for node in cluster.live_nodes)


def test_a_crash_loop_cannot_exceed_the_tombstone_limit(world):
    cluster = MembershipCluster(world, settings=MembershipSettings(max_tombstone_count=5))
    observer, _, node = cluster.start_nodes(3)
    for _ in range(20):
        node.process.kill()
        node = cluster.start_node(2)
        world.run_for(1.5)
    assert observer.get_statistic("tombstones") == 5


def test_the_largest_record_spreads_and_a_larger_one_is_refused(cluster):
    node, _ = cluster.start_nodes(2)
    with pytest.raises(ValueError, match="takes 1101 bytes; the limit is 1100"):
        for length in range(1000, 1200):
            node.process.run(node.membership.update_local_record, tags={"text": "x" * length})
    assert len(node.membership.local_record.tags["text"]) == length - 1
    cluster.wait_until_converged(1)


class _IgnoringHandler:
    def handle_frame(self, header, payload):
        pass

    def handle_close(self, reason):
        pass


@pytest.mark.parametrize("payload", [b"", b"\xc1", b"\x92\x00\x90", b"\x92\xa1\xff\x90", b"\x91" * 1200], ids=len)
def test_an_invalid_message_is_counted_and_changes_nothing(world, cluster, payload):
    node, _ = cluster.start_nodes(2)
    endpoint = world.start_process("sender").endpoint
    endpoint.send_datagram(node.process.address, payload)
    endpoint.connect(node.process.address, node.node_id, SYNC_SERVICE, _IgnoringHandler()).send_frame(b"", payload)
    world.run_for(1)
    assert node.get_statistic("invalid_messages_total") == 2
    assert cluster.is_converged()
