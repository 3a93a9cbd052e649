"""Invariant I1: records merge in any order to the same result."""

import msgspec
from hypothesis import given
from hypothesis import strategies as st

from stagewire.membership import Claim, MemberRecord, MemberStatus
from stagewire.membership.messages import Announcement, Cause, Datagram, Gossip, StatusChange
from stagewire.membership.records import is_newer_record
from stagewire.testing.simulation.world import World
from tests.support.membership import MembershipCluster


def create_record(node_id, incarnation, status):
    claims = (Claim(f"name/{node_id}", "actor", 1, incarnation),)
    return MemberRecord(node_id, f"{node_id}:7000", "stage", "", incarnation, status, claims=claims)


NODE_IDS = st.sampled_from("abc")
INCARNATIONS = st.integers(0, 3)
RECORDS = st.builds(create_record, NODE_IDS, INCARNATIONS, st.sampled_from(MemberStatus))
STATUS_CHANGES = st.builds(StatusChange, NODE_IDS, INCARNATIONS, st.sampled_from(Cause), st.just(()))


def get_newest_records(records):
    return {record.node_id: record for record in sorted(records, key=lambda r: (r.incarnation, r.status))}


def get_peer_records(node):
    return {record.node_id: record for record in node.membership.get_members() if record.node_id != node.node_id}


@given(st.lists(RECORDS))
def test_the_merge_rule_keeps_the_newest_record_in_any_order(records):
    table = {}
    for record in records:
        if is_newer_record(record, table.get(record.node_id)):
            table[record.node_id] = record
    assert table == get_newest_records(records)


@given(st.lists(RECORDS, max_size=12).flatmap(lambda records: st.tuples(st.just(records), st.permutations(records))))
def test_nodes_that_merge_in_different_orders_agree_once_their_suspicions_expire(orders):
    expected = {
        node_id: record.replace_status(max(record.status, MemberStatus.DEAD))
        for node_id, record in get_newest_records(orders[0]).items()
    }
    for records in orders:
        with World() as world:
            node = MembershipCluster(world).start_node(0)
            initial_digest = node.membership._table.digest
            node.process.run(node.membership.merge_records, records)
            claims = {node_id: record.claims for node_id, record in get_peer_records(node).items()}
            assert claims == {node_id: record.claims for node_id, record in expected.items()}
            world.run_for(60)
            assert get_peer_records(node) == expected
            assert node.membership._table.digest == initial_digest


@given(st.lists(st.builds(Announcement, RECORDS) | STATUS_CHANGES, max_size=20))
def test_updates_only_raise_precedence_and_never_mix_the_content_of_two_incarnations(updates):
    with World() as world:
        node = MembershipCluster(world).start_node(0)
        changes = []
        node.membership.subscribe(lambda old, new: changes.append((old, new)))
        payload = msgspec.msgpack.encode(Datagram(node.node_id, Gossip(updates)))
        world.start_process("sender").endpoint.send_datagram(node.process.address, payload)
        world.run_for(0.01)
        assert get_peer_records(node).keys() == {r.record.node_id for r in updates if isinstance(r, Announcement)}
        for old, new in changes:
            assert is_newer_record(new, old)
            assert new == create_record(new.node_id, new.incarnation, new.status)
