"""Open connections last exactly as long as their ends share a cluster key."""

import pytest

from stagewire.transport.interface import CloseReason
from stagewire.transport.key_proofs import KeyProofs
from stagewire.transport.keys import ClusterKeys
from stagewire.transport.protocol import ProtocolError
from tests.support.transport import wait_until

OLD_KEY, NEW_KEY = b"o" * 32, b"n" * 32
INITIAL_KEYS, *ROTATION_STEPS = map(ClusterKeys, [(OLD_KEY,), (OLD_KEY, NEW_KEY), (NEW_KEY, OLD_KEY), (NEW_KEY,)])


async def exchange_frames(connection, handler, server):
    frame_count = len(handler.frames)
    connection.send_frame(b"request")
    await wait_until(lambda: len(server.handler.frames) > frame_count)
    server.accepted_connections[0].send_frame(b"reply")
    await wait_until(lambda: len(handler.frames) > frame_count)


async def test_rotation_on_both_ends_keeps_the_connection(start_node):
    client, server = await start_node(keys=INITIAL_KEYS), await start_node(keys=INITIAL_KEYS)
    connection, handler = client.dial_address(server.address)
    for keys in (INITIAL_KEYS, *ROTATION_STEPS):
        for node in (client, server):
            node.network.set_keys(keys)
        await exchange_frames(connection, handler, server)
    assert handler.frames == [(b"reply", None)] * 4
    assert handler.close_reasons == server.handler.close_reasons == []


@pytest.mark.parametrize("is_server_rotated", [False, True])
async def test_removed_key_closes_the_connection_of_a_peer_that_has_no_other(start_node, events, is_server_rotated):
    client, server = await start_node(keys=INITIAL_KEYS), await start_node(keys=INITIAL_KEYS)
    connection, handler = client.dial_address(server.address)
    rotated_node, rotated_handler = (server, server.handler) if is_server_rotated else (client, handler)
    for keys in ROTATION_STEPS:
        await exchange_frames(connection, handler, server)
        rotated_node.network.set_keys(keys)
    assert rotated_handler.close_reasons == [CloseReason.PROTOCOL_ERROR]
    assert events.find_events("connection_rejected", reason="wrong_cluster_key")
    await wait_until(lambda: handler.close_reasons and server.handler.close_reasons)


@pytest.mark.parametrize(("channel_binding", "is_server"), [(b"this", True), (b"other", False)])
def test_proof_of_the_same_side_or_of_another_connection_is_rejected(channel_binding, is_server):
    proofs = KeyProofs(b"this", is_server=True)
    proofs.peer_proofs = KeyProofs(channel_binding, is_server=is_server).create_proofs([NEW_KEY])
    with pytest.raises(ProtocolError, match="wrong_cluster_key"):
        proofs.check_peer([NEW_KEY])
