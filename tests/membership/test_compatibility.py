"""Datagrams of a later release, which may have further fields and further types."""

import msgspec

from stagewire.membership import MemberRecord
from stagewire.membership.messages import Announcement
from stagewire.transport.protocol import PROTOCOL_VERSION

GOSSIP_TAG, UNKNOWN_TAG = 8, 99


def test_a_record_of_a_later_release_is_relayed_whole(world, cluster):
    first, *_ = cluster.start_nodes(4)
    sender = world.start_process("sender")
    extensions = {"new_field": [1, {"nested": b"bytes"}]}
    record = MemberRecord(
        sender.node_id, sender.address, "stage", protocol_version=PROTOCOL_VERSION + 1, extensions=extensions
    )
    updates = [[UNKNOWN_TAG, "unknown update"], Announcement(record)]
    for body in ([UNKNOWN_TAG, "unknown body"], [GOSSIP_TAG, updates, "unknown field"]):
        sender.endpoint.send_datagram(first.process.address, msgspec.msgpack.encode([first.node_id, body]))
    world.run_for(0.3)
    cluster.start_node(4)  # It gets the record by anti-entropy, and the others by gossip.
    world.run_for(0.1)
    assert [node.membership.get_member(sender.node_id) for node in cluster.nodes] == [record] * 5
