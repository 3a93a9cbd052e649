"""Circuits on real sockets. A node that advertises a closed port has no inbound port."""

import asyncio
import contextlib
import os
import socket
import sys

import pytest

from stagewire.membership import Membership
from stagewire.transport.address import format_address
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import generate_cluster_key, parse_cluster_keys
from stagewire.transport.sockets import connect_with_large_window
from tests.support.networks import FrameRecorder
from tests.support.transport import wait_until


async def test_frames_pass_through_relays_and_survive_the_loss_of_one():
    keys, members, stacks = parse_cluster_keys(generate_cluster_key()), [], []
    async with contextlib.AsyncExitStack() as cleanup:
        for role in ("relay", "relay", "stage", "stage"):
            stacks.append(stack := await cleanup.enter_async_context(contextlib.AsyncExitStack()))
            closed_socket = stack.enter_context(socket.socket())
            closed_socket.bind(("127.0.0.1", 0))
            advertise = format_address(*closed_socket.getsockname()) if role == "stage" else None
            environment = await stack.enter_async_context(open_environment("127.0.0.1:0", advertise, keys))
            seeds = [member.local_record.address for member in members[:1]]
            members.append(member := Membership(environment, role=role, seeds=seeds))
            member.start()
            stack.callback(member.stop)
        *relays, sender, receiver = members
        await wait_until(lambda: all(len(each.local_record.routes.relay_ids) == 2 for each in (sender, receiver)))
        await wait_until(lambda: sender.get_member(receiver.environment.node_id) == receiver.local_record)
        recorder, peer = FrameRecorder(), receiver.local_record
        receiver.router.register_service("test", lambda connection: recorder)
        connection = sender.router.connect(peer.address, peer.node_id, "test", FrameRecorder())
        frames = [(b"%d" % index, os.urandom(size)) for index, size in enumerate([10, 65536, 1_000_000] * 20)]
        for frame in frames:
            connection.send_frame(*frame)
        async with asyncio.timeout(10):
            while not recorder.frames:
                await asyncio.sleep(0)
        byte_counts = [relay.get_statistics()["relay_forwarded_bytes_total"] for relay in relays]
        await stacks[byte_counts.index(max(byte_counts))].aclose()
        await wait_until(lambda: len(recorder.frames) == len(frames))
        assert recorder.frames == frames and recorder.close_reason is None
        assert all(relay.get_statistics()["relay_forwarded_bytes_total"] for relay in relays)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enlarges the buffer for a low-water mark")
async def test_bulk_connection_starts_with_a_large_receive_buffer():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as plain,
        await connect_with_large_window(*listener.getsockname()) as bulk,
    ):
        sizes = [each.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) for each in (plain, bulk)]
    assert sizes[1] > sizes[0]
