"""A connection whose receiver chooses when to read it."""

import asyncio
import os
import sys
import time

import psutil
import pytest

from stagewire.transport.interface import CloseReason
from tests.support.transport import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="other systems deliver each frame as it arrives")


@pytest.fixture
async def ends(start_node):
    """The dialer's connection, the pulled connection that accepted it, and the handlers of both."""
    client, server = await start_node(), await start_node()
    connection, handler = client.dial_address(server.address)
    connection.send_frame(b"first")
    await wait_until(lambda: server.handler.frames)
    server.handler.frames.clear()
    (accepted,) = server.accepted_connections
    accepted.set_pulled(True)
    return connection, accepted, handler, server.handler


async def pull_until(connection, predicate):
    await wait_until(lambda: (connection.pull_frames(), predicate())[1])


async def test_frame_waits_for_the_pull_and_reports_no_more_than_its_wait(ends):
    connection, accepted, _, handler = ends
    waits_s = []
    handler.handle_frame = lambda header, payload: waits_s.append(accepted.frame_wait_s)
    await asyncio.sleep(0.05)  # The kernel enables timestamps in the background.
    accepted.pull_frames()
    sent_at = time.time()
    connection.send_frame(b"header", bytes(65_536))
    await asyncio.sleep(0.05)
    assert waits_s == []
    await pull_until(accepted, lambda: waits_s)
    assert 0 < waits_s[0] <= time.time() - sent_at + 1e-5
    assert accepted.frame_wait_s == 0


async def test_frames_stay_whole_and_in_order_across_changes_of_the_mode(ends):
    connection, accepted, _, handler = ends
    frames = [(b"%d" % size, os.urandom(size)) for size in (1, 65_536, 2**20, 9, 3 * 2**20, 2**19, 2**19, 5)] * 2
    for frame in frames:
        connection.send_frame(*frame)
    async with asyncio.timeout(20):
        while len(handler.frames) < len(frames):
            accepted.set_pulled(True)
            accepted.pull_frames()
            await asyncio.sleep(0)
            accepted.pull_frames()
            accepted.set_pulled(False)
            await asyncio.sleep(0)
    assert handler.frames == frames


@pytest.mark.parametrize("is_resumed", [False, True])
async def test_close_follows_the_frames_that_waited(ends, is_resumed):
    connection, accepted, _, handler = ends
    connection.send_frame(b"last")
    connection.close()
    await asyncio.sleep(0.02)
    assert (handler.frames, handler.close_reasons) == ([], [])
    accepted.set_pulled(not is_resumed)
    await pull_until(accepted, lambda: handler.close_reasons)
    assert (handler.frames, handler.close_reasons) == ([(b"last", None)], [CloseReason.RESET])


async def test_abort_of_a_pulled_connection_reaches_the_peer_and_leaves_no_descriptor(ends):
    _, accepted, dialer_handler, _ = ends
    descriptor_count = psutil.Process().num_fds()
    accepted.abort()
    assert await dialer_handler.wait_for_close() is CloseReason.RESET
    await wait_until(lambda: psutil.Process().num_fds() == descriptor_count - 3)
    accepted.pull_frames()
    accepted.set_pulled(False)
