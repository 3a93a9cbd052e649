"""A read timeout after a pause of the client's own process."""

import asyncio
import socket
import time
from types import SimpleNamespace

import uvloop

from stagewire.client.liveness import ResponseTimeout


def test_bytes_that_arrived_during_a_pause_are_read():
    async def read_after_pause(sender, receiver):
        def pause_process():
            loop.remove_reader(sender)
            sender.send(b"token")
            time.sleep(0.1)

        loop = asyncio.get_running_loop()
        async with ResponseTimeout(SimpleNamespace(get_shared_delay_s=lambda: 0.0), 0.01):
            loop.add_reader(sender, pause_process)  # The pause follows the event loop's poll.
            receiver.send(b"pause")
            return await loop.sock_recv(receiver, 5)

    sender, receiver = socket.socketpair()
    with sender, receiver:
        receiver.setblocking(False)
        assert uvloop.run(read_after_pause(sender, receiver)) == b"token"
