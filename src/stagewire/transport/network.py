"""The `Network` of a real process: one TCP listener and one UDP socket."""

import asyncio
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from stagewire.errors import UsageError
from stagewire.transport.address import parse_address
from stagewire.transport.certificates import create_tls_context
from stagewire.transport.connection import StreamEndpoint
from stagewire.transport.datagrams import MAX_DATAGRAM_BYTES, DatagramDecoder, DatagramEncoder
from stagewire.transport.handshake import Hello, InboundConnection, OutboundConnection
from stagewire.transport.interface import (
    Address,
    Connection,
    ConnectionAcceptor,
    ConnectionHandler,
    DatagramHandler,
    NodeId,
)
from stagewire.transport.keys import ClusterKeys
from stagewire.transport.protocol import ProtocolError
from stagewire.transport.resolver import Resolver
from stagewire.transport.sockets import LISTEN_BACKLOG

FLUSH_TIMEOUT_S = 0.5

_FLUSH_POLL_INTERVAL_S = 0.002
_MAX_DATAGRAMS_PER_POLL = 64
_MAX_DESTINATIONS_PER_NAME = 4


class SocketNetwork:
    def __init__(
        self,
        node_id: NodeId,
        address: Address,
        keys: ClusterKeys,
        stream_socket: socket.socket,
        datagram_socket: socket.socket,
        count_event: Callable[..., None],
    ) -> None:
        self.has_received_self_probe = False  # An empty datagram from this node to itself.
        self._loop = asyncio.get_running_loop()
        self._stream_socket = stream_socket
        self._datagram_socket = datagram_socket
        self._endpoint = StreamEndpoint(node_id, address, count_event)
        self._resolver = Resolver(datagram_socket.family, count_event)
        self._datagram_handler: DatagramHandler | None = None
        self._server: asyncio.Server | None = None
        self._is_closed = False
        self.set_keys(keys)

    @property
    def address(self) -> Address:
        return self._endpoint.address

    def set_keys(self, keys: ClusterKeys) -> None:
        """Use `keys` for datagrams and new connections. Established connections keep their session keys."""
        self._server_context = create_tls_context(keys, is_server=True)
        self._client_context = create_tls_context(keys, is_server=False)
        self._encoder = DatagramEncoder(keys, self._endpoint.node_id, self.address)
        self._decoder = DatagramDecoder(keys)

    async def start(self) -> None:
        self._server = await self._loop.create_server(
            lambda: InboundConnection(self._endpoint, self._server_context),
            sock=self._stream_socket,
            backlog=LISTEN_BACKLOG,
        )
        self._loop.add_reader(self._datagram_socket.fileno(), self._receive_datagrams)

    async def close(self) -> None:
        """Stop listening, give queued frames `FLUSH_TIMEOUT_S` to reach their peers, and close every connection."""
        self._is_closed = True
        self._loop.remove_reader(self._datagram_socket.fileno())
        if self._server is not None:
            self._server.close()
        connections = self._endpoint.connections
        for connection in list(connections):
            connection.close()
        deadline = time.monotonic() + FLUSH_TIMEOUT_S
        try:
            while connections and time.monotonic() < deadline:
                await asyncio.sleep(_FLUSH_POLL_INTERVAL_S)
        finally:
            for connection in list(connections):
                connection.abort()
            self._resolver.close()
        await asyncio.sleep(0)  # Aborted transports close their sockets in the next event loop iteration.

    def set_datagram_handler(self, handler: DatagramHandler) -> None:
        self._datagram_handler = handler

    def send_datagram(self, address: Address, payload: bytes) -> None:
        if self._is_closed:
            return
        try:
            host, port = parse_address(address)
        except UsageError as error:
            self._endpoint.count_event("address_invalid", detail=str(error))
            return
        data = self._encoder.encode_datagram(payload)
        self._resolver.call_when_resolved(host, partial(self._write_datagram, data, port))

    def register_service(self, service: str, acceptor: ConnectionAcceptor) -> None:
        self._endpoint.acceptors[service] = acceptor

    def connect(
        self, address: Address, recipient_id: NodeId | None, service: str, handler: ConnectionHandler
    ) -> Connection:
        hello = Hello(self._endpoint.node_id, self.address, recipient_id, service)
        connection = OutboundConnection(self._endpoint, self._client_context, self._resolver, address, hello, handler)
        if self._is_closed:
            connection.abort()
        return connection

    def _write_datagram(self, data: bytes, port: int, ip_addresses: list[str]) -> None:
        # A peer may listen on only one address of its name. If it listens on several, it discards the duplicates.
        for ip_address in ip_addresses[:_MAX_DESTINATIONS_PER_NAME]:
            with suppress(OSError):  # A full socket buffer or a missing route is packet loss.
                self._datagram_socket.sendto(data, (ip_address, port))

    def _receive_datagrams(self) -> None:
        for _ in range(_MAX_DATAGRAMS_PER_POLL):
            try:
                data, source = self._datagram_socket.recvfrom(MAX_DATAGRAM_BYTES)
            except OSError:
                return
            try:
                datagram = self._decoder.decode_datagram(data)
            except ProtocolError as error:
                self._endpoint.count_event(
                    "datagram_rejected", reason=error.reason, peer=source[0], detail=error.detail
                )
                continue
            if datagram is None:
                continue
            if not datagram.payload and datagram.sender_id == self._endpoint.node_id:
                self.has_received_self_probe = True
            elif self._datagram_handler is not None:
                self._datagram_handler(datagram.sender_id, datagram.sender_address, datagram.payload)
