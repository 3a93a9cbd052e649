import asyncio
import itertools
import os
import ssl
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from stagewire.transport import connection as connection_module
from stagewire.transport import handshake
from stagewire.transport.address import parse_address
from stagewire.transport.certificates import create_tls_context
from stagewire.transport.environment import log_unhandled_exceptions, open_environment
from stagewire.transport.frames import FRAME_KEY_BYTES, FrameEncoder
from stagewire.transport.interface import MAX_FRAME_BYTES, CloseReason
from stagewire.transport.key_proofs import KeyProofs, derive_proof_keys
from stagewire.transport.keys import MAX_CLUSTER_KEYS, ClusterKeys
from stagewire.transport.protocol import PROTOCOL_VERSION, VERSION_RANGE
from tests.support.transport import RecordingNode, open_proxy, wait_until


async def test_frames_arrive_in_order_in_both_directions(start_node):
    client, server = await start_node(), await start_node()
    frames = [(b"", None), (b"empty", b""), (os.urandom(100_000), None)]
    frames += [(b"h", os.urandom(size)) for size in (1, 16_383, 16_384, 65_536, MAX_FRAME_BYTES - 1, 7)]
    connection, handler = client.dial_address(server.address)
    assert connection.peer_id is None
    for frame in frames:
        connection.send_frame(*frame)
    assert connection.get_buffered_bytes() > MAX_FRAME_BYTES
    await wait_until(lambda: len(server.handler.frames) == len(frames))
    (accepted,) = server.accepted_connections
    for frame in server.handler.frames:
        accepted.send_frame(*frame)
    assert accepted.get_buffered_bytes() > 0
    await wait_until(lambda: len(handler.frames) == len(frames))
    assert handler.frames == frames
    assert connection.get_buffered_bytes() == accepted.get_buffered_bytes() == 0
    assert (connection.peer_id, connection.peer_address) == (server.node_id, server.address)
    assert (accepted.peer_id, accepted.peer_address) == (client.node_id, client.address)


async def test_backlog_on_one_connection_lets_other_callbacks_run(start_node):
    client, server = await start_node(), await start_node()
    burst_sizes = [0]

    def handle_frame(header, payload):
        burst_sizes[-1] += 1
        asyncio.get_running_loop().call_soon(burst_sizes.append, 0)

    server.handler.handle_frame = handle_frame
    connection, _ = client.dial_address(server.address)
    for _ in range(200):
        connection.send_frame(b"chunk", bytes(2**18))
    await wait_until(lambda: sum(burst_sizes) == 200)
    assert max(burst_sizes) <= 2


async def test_array_payload_arrives_writable_and_aligned(start_node):
    client, server = await start_node(), await start_node()
    connection, _ = client.dial_address(server.address)
    with pytest.raises(ValueError, match="exceeds the limit"):
        connection.send_frame(b"h", bytes(MAX_FRAME_BYTES))
    connection.send_frame(b"odd", np.arange(12, dtype=np.uint64).reshape(3, 4).data)
    await wait_until(lambda: server.handler.frames)
    array = np.frombuffer(server.handler.frames[0][1], np.uint64)
    assert array.tolist() == list(range(12))
    assert array.flags.writeable and array.flags.aligned


async def test_first_frame_needs_one_round_trip_after_tcp_connects(start_node):
    client, server = await start_node(), await start_node()
    chunks = []

    def record_chunk(is_from_dialer, data):
        if not server.handler.frames:
            chunks.append((is_from_dialer, data))
        return data

    async with open_proxy(server.address, record_chunk) as proxy_address:
        connection, _ = client.dial_address(proxy_address)
        connection.send_frame(b"confidential")
        connection.close()
        await server.handler.wait_for_close()
    assert server.handler.frames == [(b"confidential", None)]
    assert [direction for direction, _ in itertools.groupby(chunk[0] for chunk in chunks)] == [True, False, True]
    assert b"confidential" not in b"".join(data for _, data in chunks)


@pytest.mark.parametrize(
    ("alter_frames", "expected_headers"),
    [
        pytest.param(lambda first, second: first + second[:-1] + bytes([second[-1] ^ 1]), [b"1"], id="changed"),
        pytest.param(lambda first, second: first[:2] + b"\x01" + first[3:], [], id="lengthened"),
        pytest.param(lambda first, second: first + first + second, [b"1"], id="replayed"),
        pytest.param(lambda first, second: second + first, [], id="reordered"),
        pytest.param(lambda first, second: second, [], id="omitted"),
    ],
)
async def test_altered_stream_closes_the_connection(start_node, events, alter_frames, expected_headers):
    client, server = await start_node(), await start_node()
    frame_size = len(FrameEncoder(bytes(FRAME_KEY_BYTES)).encode_frame(b"1", b"payload"))
    held = bytearray()

    def alter_chunk(is_from_dialer, data):
        if not is_from_dialer or not connection.peer_id:
            return data
        held.extend(data)
        return alter_frames(held[:frame_size], held[frame_size:]) if len(held) == 2 * frame_size else b""

    async with open_proxy(server.address, alter_chunk) as proxy_address:
        connection, handler = client.dial_address(proxy_address)
        await wait_until(lambda: connection.peer_id)
        connection.send_frame(b"1", b"payload")
        connection.send_frame(b"2", b"payload")
        assert await server.handler.wait_for_close() == CloseReason.PROTOCOL_ERROR
        assert await handler.wait_for_close() == CloseReason.RESET
    assert [header for header, _ in server.handler.frames] == expected_headers
    assert events.find_events("connection_rejected", reason="corrupt_frame")


async def test_each_connection_and_direction_has_its_own_key(start_node):
    client, server = await start_node(), await start_node()
    chunks, ciphertexts = [], set()

    def record_chunk(is_from_dialer, data):
        chunks.append(data)
        return data

    async with open_proxy(server.address, record_chunk) as proxy_address:
        dialed = [client.dial_address(proxy_address)[0] for _ in range(2)]
        await wait_until(lambda: all(connection.peer_id for connection in dialed))
        for connection in dialed + server.accepted_connections:
            chunks.clear()
            connection.send_frame(b"the same plaintext")
            await wait_until(lambda: chunks)
            ciphertexts.add(chunks[0])
    assert len(ciphertexts) == 4


@pytest.mark.parametrize("is_established", [False, True])
async def test_close_delivers_queued_frames(start_node, is_established):
    client, server = await start_node(), await start_node()
    connection, handler = client.dial_address(server.address)
    if is_established:
        await wait_until(lambda: connection.peer_id)
        server.accepted_connections[0].send_frame(b"unread", bytes(2**20))
    payload = os.urandom(2**24)
    connection.send_frame(b"before", payload)
    connection.close()
    connection.send_frame(b"after")
    assert await server.handler.wait_for_close() == CloseReason.RESET
    assert server.handler.frames == [(b"before", payload)]
    assert handler.frames == handler.close_reasons == []


@pytest.mark.parametrize("method", ["close", "abort"])
async def test_handler_that_closes_receives_no_further_call(start_node, method):
    client, server = await start_node(), await start_node()
    headers = []

    def handle_frame(header, payload):
        headers.append(bytes(header))
        getattr(server.accepted_connections[0], method)()

    server.handler.handle_frame = handle_frame
    connection, handler = client.dial_address(server.address)
    connection.send_frame(b"first")
    connection.send_frame(b"second")
    assert await handler.wait_for_close() == CloseReason.RESET
    assert (headers, server.handler.close_reasons) == ([b"first"], [])


async def test_abort_at_any_handshake_step_releases_the_sockets(start_node, events):
    client, server = await start_node(), await start_node()
    log_unhandled_exceptions(client.environment)
    descriptor_count = len(os.listdir("/dev/fd"))
    handlers = []
    for iteration_count in range(20):
        connection, handler = client.dial_address(server.address)
        handlers.append(handler)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        connection.abort()
    await wait_until(lambda: len(os.listdir("/dev/fd")) <= descriptor_count)
    assert not any(handler.close_reasons for handler in handlers)
    assert events.find_events("unhandled_exception") == []


async def test_handler_exception_closes_the_connection_and_its_message_is_not_logged(start_node, events):
    client, server = await start_node(), await start_node()
    log_unhandled_exceptions(server.environment)
    server.handler.handle_frame = lambda header, payload: int(bytes(header))
    client.dial_address(server.address)[0].send_frame(b"confidential")
    assert await server.handler.wait_for_close() == CloseReason.RESET
    (event,) = events.find_events("unhandled_exception", error_type="ValueError")
    assert "confidential" not in str(event)


async def test_restarted_node_reuses_the_port_and_rejects_frames_for_its_predecessor(start_node, cluster_keys, events):
    peer = await start_node()
    async with open_environment("127.0.0.1:0", keys=cluster_keys) as environment:
        predecessor = RecordingNode(environment)
        _, handler = peer.dial_address(predecessor.address)
        await wait_until(lambda: predecessor.accepted_connections)
        predecessor.accepted_connections[0].send_frame(b"last")
    assert await handler.wait_for_close() == CloseReason.RESET
    assert handler.frames == [(b"last", None)]
    successor = await start_node(predecessor.address)
    connection, handler = peer.dial_address(predecessor.address, predecessor.node_id)
    connection.send_frame(b"stale", bytes(2**23))
    assert await handler.wait_for_close() == CloseReason.WRONG_RECIPIENT
    assert successor.accepted_connections == []
    for node in (peer, successor):
        assert events.find_events("connection_rejected", node_id=node.node_id, reason="wrong_recipient")


async def test_failure_reasons(start_node, bound_socket, bound_address, monkeypatch):
    node = await start_node()
    assert await node.dial_address(bound_address)[1].wait_for_close() == CloseReason.REFUSED
    assert await node.dial_address(node.address, service="unknown")[1].wait_for_close() == CloseReason.REFUSED
    assert await node.dial_address("no port")[1].wait_for_close() == CloseReason.TIMEOUT
    monkeypatch.setattr("stagewire.transport.handshake.HANDSHAKE_TIMEOUT_S", 0.05)
    bound_socket.listen()
    assert await node.dial_address(bound_address)[1].wait_for_close() == CloseReason.TIMEOUT


@pytest.mark.parametrize(
    ("hello", "expected_reason"),
    [
        (bytes([PROTOCOL_VERSION + 1] * 2), "wrong_protocol_version"),
        (bytes([4]) + bytes(FRAME_KEY_BYTES), "wrong_protocol_version"),  # Release 0.2.0.
        (VERSION_RANGE[:1], "malformed"),
        (VERSION_RANGE + bytes(FRAME_KEY_BYTES - 1), "malformed"),
        (VERSION_RANGE + bytes(FRAME_KEY_BYTES) + b"\xc1", "malformed"),
    ],
)
async def test_invalid_hello_is_logged_and_answered(start_node, cluster_keys, events, hello, expected_reason):
    server = await start_node()
    context = create_tls_context(cluster_keys, is_server=False)
    reader, writer = await asyncio.open_connection(*parse_address(server.address), ssl=context)
    writer.write(hello)
    assert expected_reason.encode() in await reader.read()
    writer.close()
    assert events.find_events("connection_rejected", reason=expected_reason)
    assert server.accepted_connections == []


@pytest.mark.extended
async def test_handshake_outlasts_its_timeout_while_each_round_trip_completes(start_node):
    client, server = await start_node(), await start_node()
    delay_s = connection_module.HANDSHAKE_TIMEOUT_S / 3.5
    async with open_proxy(server.address, lambda is_from_dialer, data: data, delay_s) as proxy_address:
        connection, handler = client.dial_address(proxy_address)
        await wait_until(lambda: connection.peer_id or handler.close_reasons)
    assert connection.peer_id == server.node_id


async def test_hello_of_a_later_release_is_accepted(start_node, cluster_keys):
    server = await start_node()
    context = create_tls_context(cluster_keys, is_server=False)
    _, writer = await asyncio.open_connection(*parse_address(server.address), ssl=context)
    hello = {"sender_id": "a", "sender_address": "a:1", "recipient_id": None, "service": "test", "new_field": 1}
    version_range = bytes((PROTOCOL_VERSION + 1, PROTOCOL_VERSION))
    proofs = KeyProofs(writer.get_extra_info("ssl_object").get_channel_binding(), is_server=False)
    proof_field = proofs.create_proofs(derive_proof_keys(cluster_keys)) * MAX_CLUSTER_KEYS
    writer.write(version_range + bytes(FRAME_KEY_BYTES) + proof_field + msgspec.msgpack.encode(hello))
    await wait_until(lambda: server.accepted_connections)
    assert server.accepted_connections[0].peer_id == "a"
    writer.transport.abort()


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_client_without_a_certificate_is_rejected(start_node, events, uses_tls):
    server = await start_node()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    _, writer = await asyncio.open_connection(*parse_address(server.address), ssl=context if uses_tls else None)
    writer.write(b"GET / HTTP/1.1\r\n\r\n")
    expected_detail = "PEER_DID_NOT_RETURN_A_CERTIFICATE" if uses_tls else "HTTP_REQUEST"
    await wait_until(lambda: events.find_events("connection_rejected", reason="tls_error", detail=expected_detail))
    writer.close()
    assert server.accepted_connections == []


async def test_idle_unauthenticated_connections_do_not_exclude_a_peer(start_node, events, monkeypatch):
    monkeypatch.setattr(handshake, "MAX_UNAUTHENTICATED_CONNECTIONS", 2)
    client, server = await start_node(), await start_node()
    idle_streams = [await asyncio.open_connection(*parse_address(server.address)) for _ in range(2)]
    connection, _ = client.dial_address(server.address)
    await wait_until(lambda: connection.peer_id)
    assert events.find_events("connection_rejected", reason="too_many_handshakes")
    assert [reader.at_eof() for reader, _ in idle_streams] == [True, False]
    for _, writer in idle_streams:
        writer.close()


async def check_half_open_connections():
    """Runs in its own network namespace, where it disables the loopback interface."""
    assert os.readlink("/proc/self/ns/net") != sys.argv[1]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    async with open_environment("127.0.0.1:0", keys=ClusterKeys((os.urandom(32),))) as environment:
        node = RecordingNode(environment)
        (idle, idle_handler), (active, active_handler) = (node.dial_address(node.address) for _ in range(2))
        await wait_until(lambda: idle.peer_id and active.peer_id)
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        active.send_frame(b"unacknowledged")
        assert await idle_handler.wait_for_close() == await active_handler.wait_for_close() == CloseReason.TIMEOUT


@pytest.mark.extended
def test_half_open_connections_time_out(pytestconfig):
    script = "import uvloop, tests.transport.test_streams as module; uvloop.run(module.check_half_open_connections())"
    command = ["unshare", "--net", sys.executable, "-c", script, os.readlink("/proc/self/ns/net")]
    assert subprocess.run(command, cwd=pytestconfig.rootpath).returncode == 0


async def test_retained_and_forwarded_payloads_survive_buffer_reuse(start_node):
    client, server = await start_node(), await start_node()
    connection, handler = client.dial_address(server.address)
    server.handler.handle_frame = lambda header, payload: server.accepted_connections[0].send_frame(
        bytes(header) * 2, payload
    )
    frames = [(b"%d" % index, os.urandom(2**16)) for index in range(200)]
    for frame in frames:
        connection.send_frame(*frame)
    await wait_until(lambda: len(handler.frames) == len(frames))
    assert handler.frames == [(header * 2, payload) for header, payload in frames]
