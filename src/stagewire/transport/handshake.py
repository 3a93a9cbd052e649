"""The dialing and the accepting side of a connection: TCP, mutual TLS, then one hello in each direction.

The dialer sends its frames directly after its hello. The acceptor delivers them only if it accepts that hello.
"""

import asyncio
import ssl
from typing import TypeVar

import msgspec

from stagewire.errors import UsageError
from stagewire.transport.address import has_dns_name, parse_address
from stagewire.transport.connection import HANDSHAKE_TIMEOUT_S, StreamConnection, StreamEndpoint
from stagewire.transport.interface import Address, CloseReason, ConnectionHandler, NodeId
from stagewire.transport.protocol import ProtocolError, RejectionReason
from stagewire.transport.resolver import Resolver
from stagewire.transport.sockets import connect_with_large_window

MAX_UNAUTHENTICATED_CONNECTIONS = 2048


class Hello(msgspec.Struct):
    sender_id: NodeId
    sender_address: Address
    recipient_id: NodeId | None
    service: str


class HelloReply(msgspec.Struct):
    sender_id: NodeId
    rejection: tuple[RejectionReason, str] | None = None
    sender_address: Address = ""  # With a rejection.


_HelloType = TypeVar("_HelloType", Hello, HelloReply)


def _decode_hello(encoded_hello: bytes, hello_type: type[_HelloType]) -> _HelloType:
    try:
        return msgspec.msgpack.decode(encoded_hello, type=hello_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise ProtocolError(RejectionReason.MALFORMED, "invalid hello") from None


class OutboundConnection(StreamConnection):
    def __init__(
        self,
        endpoint: StreamEndpoint,
        tls_context: ssl.SSLContext,
        resolver: Resolver,
        address: Address,
        hello: Hello,
        handler: ConnectionHandler,
        has_large_window: bool,
    ) -> None:
        super().__init__(endpoint, tls_context)
        self.peer_id = hello.recipient_id
        self.peer_address = address
        self._hello = hello
        self._has_large_window = has_large_window
        self._handler = handler
        self._dial_task = self._loop.create_task(self._dial_peer(resolver))

    def abort(self) -> None:
        self._dial_task.cancel()
        super().abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        peer_name = transport.get_extra_info("peername")
        if peer_name is not None and peer_name == transport.get_extra_info("sockname"):
            self._fail(CloseReason.REFUSED)  # TCP connects a socket to itself if it draws the dialed, unused port.
        elif self._tls is not None:
            self._restart_handshake_timer()
            self._tls.advance_handshake()

    def _restart_handshake_timer(self) -> None:
        """Each round trip gets the whole timeout, because a process that is starved of CPU delays every one of them."""
        self._timer.cancel()
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self._fail, CloseReason.TIMEOUT)

    async def _dial_peer(self, resolver: Resolver) -> None:
        reason = CloseReason.TIMEOUT
        try:
            host, port = parse_address(self.peer_address)
        except UsageError as error:
            self._endpoint.count_event("address_invalid", detail=str(error))
        else:
            for ip_address in await resolver.resolve_host(host):
                try:
                    if self._has_large_window:
                        stream_socket = await connect_with_large_window(ip_address, port)
                        await self._loop.create_connection(lambda: self, sock=stream_socket)
                    else:
                        await self._loop.create_connection(lambda: self, ip_address, port)
                    return
                except ConnectionError:
                    reason = CloseReason.REFUSED
                except OSError:
                    continue
        self._loop.call_soon(self._fail, reason)

    def _handle_tls_established(self) -> None:
        self._restart_handshake_timer()
        self._send_hello(msgspec.msgpack.encode(self._hello))

    def _handle_hello(self, encoded_hello: bytes) -> None:
        reply = _decode_hello(encoded_hello, HelloReply)
        if reply.rejection is None:
            self.peer_id = reply.sender_id
            return
        has_other_name = has_dns_name(self.peer_address) and reply.sender_address != self.peer_address
        if reply.rejection[0] is not RejectionReason.WRONG_RECIPIENT or not has_other_name:
            raise ProtocolError(*reply.rejection)
        self._log_rejection(*reply.rejection)
        self._fail(CloseReason.MISDIRECTED)


class InboundConnection(StreamConnection):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if peer_name := transport.get_extra_info("peername"):
            self.source_host = peer_name[0]
            self.peer_address = peer_name[0]  # For log lines until the hello. The port would defeat their rate limit.
        unauthenticated = self._endpoint.unauthenticated_connections
        if len(unauthenticated) >= MAX_UNAUTHENTICATED_CONNECTIONS:
            oldest = next(iter(unauthenticated))
            oldest._log_rejection(
                RejectionReason.TOO_MANY_HANDSHAKES, f"{len(unauthenticated)} connections are not yet authenticated"
            )
            oldest.abort()
        unauthenticated[self] = None
        super().connection_made(transport)

    def _handle_tls_established(self) -> None:
        del self._endpoint.unauthenticated_connections[self]

    def _handle_hello(self, encoded_hello: bytes) -> None:
        hello = _decode_hello(encoded_hello, Hello)
        node_id = self._endpoint.node_id
        self.peer_id = hello.sender_id
        self.peer_address = hello.sender_address
        if hello.recipient_id not in (None, node_id):
            raise ProtocolError(
                RejectionReason.WRONG_RECIPIENT, f"a connection for node {hello.recipient_id} reached node {node_id}"
            )
        acceptor = self._endpoint.acceptors.get(hello.service)
        if acceptor is None:
            raise ProtocolError(RejectionReason.UNKNOWN_SERVICE, f"node {node_id} has no service {hello.service!r:.64}")
        self._send_hello(msgspec.msgpack.encode(HelloReply(node_id)))
        handler = acceptor(self)
        if not self._is_closed:
            self._handler = handler

    def _reject_peer(self, error: ProtocolError) -> None:
        if not self._is_hello_sent and self._tls is not None and self._tls.is_established:
            reply = HelloReply(self._endpoint.node_id, (error.reason, error.detail), self._endpoint.address)
            self._send_hello(msgspec.msgpack.encode(reply))
        super()._reject_peer(error)
