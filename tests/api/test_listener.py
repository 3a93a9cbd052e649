"""The drain of the listener that the proxy uses."""

import asyncio
import socket

from aiohttp import web

from stagewire.api import connection
from stagewire.api.listener import serve_routes


async def test_drain_resets_a_client_that_never_reads_the_last_bytes_of_its_response(monkeypatch):
    monkeypatch.setattr(connection, "WRITE_TIMEOUT_S", 0.05)
    has_responded = asyncio.Event()

    async def fill_socket_buffers(request):
        request.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024)
        has_responded.set()
        return web.Response(body=bytes(connection.WRITE_BUFFER_BYTES - 1024))  # Too short to pause writing.

    async with serve_routes([web.get("/", fill_socket_buffers)], "127.0.0.1:0", lambda error: error) as listener:
        with socket.socket() as client_socket:
            client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            client_socket.connect(("127.0.0.1", listener.port))
            client_socket.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            async with asyncio.timeout(20):
                await has_responded.wait()
                await listener.drain()
