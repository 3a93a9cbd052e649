"""The life cycle of one TCP connection, as far as it is the same for both ends."""

import asyncio
import os
import socket
import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

from stagewire.transport.frames import FRAME_KEY_BYTES, FrameDecoder, FrameEncoder
from stagewire.transport.interface import (
    Address,
    Buffer,
    CloseReason,
    ConnectionAcceptor,
    ConnectionHandler,
    NodeId,
)
from stagewire.transport.key_proofs import KeyProofs
from stagewire.transport.protocol import ProtocolError, RejectionReason
from stagewire.transport.sockets import (
    configure_stream_socket,
    duplicate_with_timestamps,
    read_send_queue_bytes,
    receive_with_wait,
)
from stagewire.transport.tls import TlsSession

HANDSHAKE_TIMEOUT_S = 6.0  # Three round trips of 400 ms, and time for several retransmissions.
LINGER_TIMEOUT_S = 10.0

# A frame that fits is decrypted without a copy. A larger read delays timers and tokens: see journal/data-path.md.
_RECEIVE_BUFFER_BYTES = 260 * 2**10
_LARGE_READ_BYTES = 128 * 2**10
_CLOSE_REASONS = {
    RejectionReason.WRONG_RECIPIENT: CloseReason.WRONG_RECIPIENT,
    RejectionReason.UNKNOWN_SERVICE: CloseReason.REFUSED,
}


def _classify_error(error: Exception | None) -> CloseReason:
    is_unreachable = isinstance(error, OSError) and not isinstance(error, ConnectionError)
    return CloseReason.TIMEOUT if is_unreachable else CloseReason.RESET


@dataclass(slots=True)
class StreamEndpoint:
    """The state that all connections of one node share."""

    node_id: NodeId
    address: Address
    count_event: Callable[..., None]
    proof_keys: list[bytes] = field(default_factory=list, repr=False)
    acceptors: dict[str, ConnectionAcceptor] = field(default_factory=dict)
    connections: dict["StreamConnection", None] = field(default_factory=dict)
    unauthenticated_connections: dict["StreamConnection", None] = field(default_factory=dict)  # Inbound, oldest first.
    receive_buffer: memoryview = field(default_factory=lambda: memoryview(bytearray(_RECEIVE_BUFFER_BYTES)))


class StreamConnection(asyncio.BufferedProtocol, ABC):
    """Implements `Connection`. The subclasses implement the two sides of the hello exchange."""

    def __init__(self, endpoint: StreamEndpoint, tls_context: ssl.SSLContext) -> None:
        self.peer_id: NodeId | None = None
        self.peer_address: Address = ""
        self.source_host = ""
        self.frame_wait_s = 0.0
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self._handler: ConnectionHandler | None = None
        self._transport: asyncio.Transport | None = None
        self._tls: TlsSession | None = TlsSession(tls_context, self._write_ciphertext)  # Until both hellos have passed.
        self._proofs: KeyProofs | None = None  # Once TLS is established.
        self._frame_key = os.urandom(FRAME_KEY_BYTES)
        self._encoder = FrameEncoder(self._frame_key)
        self._decoder: FrameDecoder | None = None  # From the peer's hello until the connection closes.
        self._queued_frames: list[Buffer] = []  # Frames that wait for the local hello.
        self._queued_bytes = 0
        self._pull_socket: socket.socket | None = None  # The event loop cannot read on demand.
        self._is_pulled = False
        self._is_hello_sent = False
        self._is_closed = False
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self._fail, CloseReason.TIMEOUT)
        endpoint.connections[self] = None

    def send_frame(self, header: bytes, payload: Buffer | None = None) -> None:
        if self._is_closed:
            return
        frame = self._encoder.encode_frame(header, payload)
        if self._is_hello_sent:
            self._write_ciphertext(frame)
        else:
            self._queued_frames.append(frame)
            self._queued_bytes += len(frame)

    def get_buffered_bytes(self) -> int:
        return self._queued_bytes + (0 if self._transport is None else self._transport.get_write_buffer_size())

    def get_unacknowledged_bytes(self) -> int:
        if self._transport is None or self._transport.is_closing():
            return self.get_buffered_bytes()
        return self.get_buffered_bytes() + read_send_queue_bytes(self._transport.get_extra_info("socket").fileno())

    def set_pulled(self, is_pulled: bool) -> None:
        transport = self._transport
        if transport is None or transport.is_closing():
            return
        is_pulled &= self._decoder is not None
        if is_pulled and self._pull_socket is None:
            self._pull_socket = duplicate_with_timestamps(transport.get_extra_info("socket").fileno())
        self._is_pulled = is_pulled and self._pull_socket is not None
        if self._is_pulled:
            transport.pause_reading()
        else:
            transport.resume_reading()

    def pull_frames(self) -> None:
        if not self._is_pulled or self._pull_socket is None:
            return
        try:
            byte_count, self.frame_wait_s = receive_with_wait(self._pull_socket, self.get_buffer(-1))
        except BlockingIOError:
            return
        except OSError as error:
            self._fail(_classify_error(error))
            return
        if byte_count:
            self.buffer_updated(byte_count)
        else:
            self.eof_received()
        self.frame_wait_s = 0.0

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._handler = None
        if self._is_hello_sent:
            self._shut_down()
        elif not self._queued_frames:
            self.abort()

    def abort(self) -> None:
        self._is_closed = True
        self._handler = None
        self._release_buffers()
        self._timer.cancel()
        self._endpoint.connections.pop(self, None)
        self._endpoint.unauthenticated_connections.pop(self, None)
        if self._pull_socket is not None:
            self._pull_socket.close()
            self._pull_socket = None
        if self._transport is not None:
            self._transport.abort()
            self._transport = None

    def reauthenticate(self) -> None:
        """After a change of the cluster keys, prove the new ones, and close if the peer has proved none of them."""
        if self._proofs is None:
            return
        try:
            if self._proofs.peer_proofs:
                self._proofs.check_peer(self._endpoint.proof_keys)
        except ProtocolError as error:
            self._log_rejection(error.reason, error.detail)
            self._fail(CloseReason.PROTOCOL_ERROR)  # It discards the unsent frames.
        if self._is_hello_sent and not self._is_closed:
            proofs = self._proofs.create_proofs(self._endpoint.proof_keys)
            self._write_ciphertext(self._encoder.encode_key_proofs(proofs))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._tls is None:
            self.abort()
        else:
            configure_stream_socket(transport.get_extra_info("socket"))

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._decoder is None or self._decoder.unfilled is None:
            return self._endpoint.receive_buffer
        return self._decoder.unfilled

    def buffer_updated(self, nbytes: int) -> None:
        decoder = self._decoder
        if nbytes >= _LARGE_READ_BYTES and nbytes == len(self.get_buffer(-1)):
            self._defer_next_read()
        try:
            if decoder is None:
                self._advance_handshake(self._endpoint.receive_buffer[:nbytes])
            elif decoder.unfilled is None:
                decoder.feed_bytes(self._endpoint.receive_buffer[:nbytes])
            else:
                decoder.commit_bytes(nbytes)
        except ProtocolError as error:
            if self._tls is not None or self._decoder is not None:
                self._reject_peer(error)

    def eof_received(self) -> None:
        self._fail(CloseReason.RESET)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._fail(_classify_error(exc))

    @abstractmethod
    def _handle_tls_established(self) -> None: ...

    @abstractmethod
    def _handle_hello(self, encoded_hello: bytes) -> None:
        """Process the peer's hello. Raises `ProtocolError` to reject the connection."""

    def _defer_next_read(self) -> None:
        """Let timers and other connections run. After a read that fills its buffer, uvloop makes up to 31 more."""
        if self._transport is not None and not self._transport.is_closing():
            self._transport.pause_reading()
            self._loop.call_soon(self._resume_reading)

    def _resume_reading(self) -> None:
        self.set_pulled(self._is_pulled)

    def _advance_handshake(self, data: memoryview) -> None:
        if (tls := self._tls) is None:
            return
        tls.feed_ciphertext(data)
        if not tls.is_established:
            tls.advance_handshake()
            if not tls.is_established:
                return
            self._proofs = tls.create_key_proofs()
            self._handle_tls_established()
        if self._tls is None or (hello := tls.read_hello()) is None:
            return
        frame_key, proofs, encoded_hello = hello
        self._handle_key_proofs(proofs)
        self._timer.cancel()
        decoder = self._decoder = FrameDecoder(frame_key, self._handle_frame, self._handle_key_proofs)
        self._handle_hello(encoded_hello)
        self._tls = None
        decoder.feed_bytes(memoryview(tls.take_unread_bytes()))

    def _send_hello(self, encoded_hello: bytes) -> None:
        assert self._tls is not None and self._proofs is not None
        self._tls.write_hello(self._frame_key, self._proofs.create_proofs(self._endpoint.proof_keys), encoded_hello)
        self._is_hello_sent = True
        for frame in self._queued_frames:
            self._write_ciphertext(frame)
        self._queued_frames.clear()
        self._queued_bytes = 0
        if self._is_closed:
            self._shut_down()

    def _handle_key_proofs(self, proofs: bytes) -> None:
        assert self._proofs is not None
        self._proofs.peer_proofs = proofs
        self._proofs.check_peer(self._endpoint.proof_keys)

    def _handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        if self._handler is not None:
            self._handler.handle_frame(header, payload)

    def _write_ciphertext(self, ciphertext: Buffer) -> None:
        """uvloop keeps a reference to what it has not yet sent, so `ciphertext` must not be reused."""
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(ciphertext)

    def _fail(self, reason: CloseReason) -> None:
        handler = self._handler
        self.abort()
        if handler is not None:
            handler.handle_close(reason)

    def _log_rejection(self, reason: RejectionReason, detail: str) -> None:
        self._endpoint.count_event("connection_rejected", reason=reason, peer=self.peer_address, detail=detail)

    def _reject_peer(self, error: ProtocolError) -> None:
        self._log_rejection(error.reason, error.detail)
        handler, self._handler = self._handler, None
        self._is_closed = True
        self._shut_down()
        if handler is not None:
            handler.handle_close(_CLOSE_REASONS.get(error.reason, CloseReason.PROTOCOL_ERROR))

    def _shut_down(self) -> None:
        """Send FIN after the written bytes, and discard input until the peer closes.

        Closing a socket that has unread input sends a reset, which would destroy the bytes still in transit.
        """
        self._release_buffers()
        self.set_pulled(False)
        self._start_linger_timer()
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write_eof()

    def _start_linger_timer(self) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(LINGER_TIMEOUT_S, self._check_linger_progress, self.get_buffered_bytes())

    def _check_linger_progress(self, previous_buffered_bytes: int) -> None:
        if self.get_buffered_bytes() < previous_buffered_bytes:
            self._start_linger_timer()
        else:
            self.abort()

    def _release_buffers(self) -> None:
        """Drop the queued frames, and break the reference cycles so that no buffer waits for the garbage collector."""
        self._tls = self._decoder = None
        self._queued_frames.clear()
        self._queued_bytes = 0
