import asyncio
import itertools
from unittest.mock import Mock

import pytest

from stagewire.cli.node_lifecycle import create_cluster_key_secret
from stagewire.cli.secret_reload import SecretReloader
from stagewire.errors import UsageError
from stagewire.transport.interface import CloseReason
from stagewire.transport.keys import generate_cluster_key, load_cluster_keys, parse_cluster_keys
from tests.support.transport import wait_until

OLD_KEY, NEW_KEY = "A" * 43 + "=", "Q" * 43 + "="


def test_key_file_may_have_a_bom_crlf_and_blank_lines(tmp_path):
    path = tmp_path / "key"
    path.write_bytes(f"\ufeff{OLD_KEY}\r\n\r\n{NEW_KEY}\r\n".encode())
    keys = load_cluster_keys({"STAGEWIRE_CLUSTER_KEY_FILE": str(path)})
    assert keys == load_cluster_keys({"STAGEWIRE_CLUSTER_KEY": f"{OLD_KEY}, {NEW_KEY}"})
    assert (keys.primary_key, len(keys.accepted_keys)) == (bytes(32), 2)
    assert repr(keys) == "ClusterKeys()"


@pytest.mark.parametrize(
    ("environ", "expected_message"),
    [
        ({}, "no cluster key"),
        ({"STAGEWIRE_CLUSTER_KEY": ","}, "has 0 keys"),
        ({"STAGEWIRE_CLUSTER_KEY": "schlüssel"}, "not 32 bytes in base64"),
        ({"STAGEWIRE_CLUSTER_KEY": f"{OLD_KEY},AAAA"}, "key 2 of"),
        ({"STAGEWIRE_CLUSTER_KEY_FILE": OLD_KEY}, "No such file"),
        ({"STAGEWIRE_CLUSTER_KEY_FILE": "/dev/null"}, "is empty"),
        ({"STAGEWIRE_CLUSTER_KEY": OLD_KEY, "STAGEWIRE_CLUSTER_KEY_FILE": "key"}, "both"),
    ],
)
def test_error_names_the_cause_and_not_the_key(environ, expected_message):
    with pytest.raises(UsageError, match=expected_message) as error:
        load_cluster_keys(environ)
    assert OLD_KEY not in str(error.value)


@pytest.mark.parametrize(
    ("client_keys", "server_keys"),
    [(NEW_KEY, OLD_KEY), (f"{NEW_KEY},{OLD_KEY}", OLD_KEY)],
    ids=["dialer_rejects", "acceptor_rejects"],
)
async def test_wrong_key_is_logged_on_both_sides(start_node, events, client_keys, server_keys):
    client = await start_node(keys=parse_cluster_keys(client_keys))
    server = await start_node(keys=parse_cluster_keys(server_keys))
    client.network.send_datagram(server.address, b"payload")
    connection, handler = client.dial_address(server.address)
    connection.send_frame(b"header")
    assert await handler.wait_for_close() == CloseReason.PROTOCOL_ERROR
    await wait_until(lambda: len(events.find_events("connection_rejected")) == 2)
    rejections = events.find_events("connection_rejected", reason="wrong_cluster_key")
    assert {event["node_id"] for event in rejections} == {client.node_id, server.node_id}
    assert events.find_events("datagram_rejected", reason="wrong_cluster_key")
    assert server.accepted_connections == server.datagrams == []


async def assert_reachable(sender, recipient):
    message = generate_cluster_key().encode()
    sender.network.send_datagram(recipient.address, message)
    sender.dial_address(recipient.address)[0].send_frame(message)
    await wait_until(lambda: (message, None) in recipient.handler.frames)
    await wait_until(lambda: (sender.node_id, sender.address, message) in recipient.datagrams)


async def reload_cluster_keys(node, events, expected_event):
    """Run the reloader of SIGHUP until it logs `expected_event`."""
    membership = Mock(environment=node.environment, local_record=Mock(tags={}))
    reloader = SecretReloader(membership, [create_cluster_key_secret(node.environment)])
    expected_count = len(events.find_events(expected_event)) + 1
    task = asyncio.create_task(reloader.serve_reloads())
    reloader.reload_requested.set()
    try:
        await wait_until(lambda: len(events.find_events(expected_event)) == expected_count)
    finally:
        task.cancel()


async def test_nodes_stay_reachable_at_every_step_of_a_rotation(start_node, events, tmp_path, monkeypatch):
    *nodes, stale_node = [await start_node(keys=parse_cluster_keys(OLD_KEY)) for _ in range(3)]
    path = tmp_path / "key"
    monkeypatch.delenv("STAGEWIRE_CLUSTER_KEY", raising=False)
    monkeypatch.setenv("STAGEWIRE_CLUSTER_KEY_FILE", str(path))
    for content, node in itertools.product([f"{OLD_KEY},{NEW_KEY}", "typo", f"{NEW_KEY},{OLD_KEY}", NEW_KEY], nodes):
        path.write_text(content)
        expected_event = "cluster_keys_reload_failed" if content == "typo" else "cluster_keys_reloaded"
        await reload_cluster_keys(node, events, expected_event)
        for sender, recipient in itertools.permutations(nodes):
            await assert_reachable(sender, recipient)
    assert len(events.find_events("cluster_keys_reload_failed")) == 2
    assert len(events.find_events("cluster_keys_reloaded")) == 6
    assert not any(node.handler.close_reasons for node in nodes)
    assert await stale_node.dial_address(nodes[0].address)[1].wait_for_close() == CloseReason.PROTOCOL_ERROR


async def test_key_proofs_need_the_same_message_and_a_shared_key(start_node):
    node, peer, stranger = await start_node(), await start_node(), await start_node(keys=parse_cluster_keys(NEW_KEY))
    proofs = node.network.create_key_proofs(b"message")
    assert peer.network.check_key_proofs(b"message", proofs)
    assert not peer.network.check_key_proofs(b"other message", proofs)
    assert not stranger.network.check_key_proofs(b"message", proofs)
