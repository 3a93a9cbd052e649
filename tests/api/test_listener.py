"""What the drains of the proxy and of an entry node need from the listener."""

import asyncio
import socket
import ssl

import pytest
import uvloop
from aiohttp import web

from stagewire.api import connection
from stagewire.api.certificate import ServerCertificate
from stagewire.api.listener import serve_routes
from tests.support.certificates import write_certificate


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


@pytest.mark.parametrize("is_tls", [False, True])
def test_response_is_unsent_until_the_socket_has_its_last_bytes(tmp_path, is_tls):
    body, has_responded = bytes(30_000) + b"end", asyncio.Event()
    write_certificate(path := tmp_path / "certificate.pem")

    async def fill_socket_buffers(request):
        request.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024)
        has_responded.set()
        return web.Response(body=body)

    def send_request(port):
        client_socket = socket.socket()
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        client_socket.connect(("127.0.0.1", port))
        if is_tls:
            context = ssl.create_default_context(cafile=path)
            client_socket = context.wrap_socket(client_socket, server_hostname="localhost")
        client_socket.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        return client_socket

    def read_response(client_socket):
        content = b""
        while not content.endswith(b"end"):
            content += client_socket.recv(2**16)

    async def check_counts():
        routes, certificate = [web.get("/", fill_socket_buffers)], ServerCertificate(path, path) if is_tls else None
        async with serve_routes(routes, "127.0.0.1:0", lambda error: error, certificate=certificate) as listener:
            with await asyncio.to_thread(send_request, listener.port) as client_socket:
                await has_responded.wait()
                assert listener.count_unsent_responses() == 1
                await asyncio.to_thread(read_response, client_socket)
                async with asyncio.timeout(20):
                    while listener.count_unsent_responses():
                        await asyncio.sleep(0.01)

    uvloop.run(check_counts())
