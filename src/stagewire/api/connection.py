"""One HTTP connection, with limits on the size of a read, on an unfinished request head and on an unread response."""

import asyncio
import contextlib
import logging
import select
import socket
import struct
from time import monotonic
from typing import cast

from aiohttp import HttpVersion11, web
from aiohttp.abc import AbstractStreamWriter

READ_BUFFER_BYTES = 32 * 2**10
MAX_HEAD_BYTES = 32 * 2**10
HEAD_TIMEOUT_S = 10.0
WRITE_BUFFER_BYTES = 32 * 2**10  # Above this, writing pauses.
WRITE_TIMEOUT_S = 300.0  # Of one pause, and of a close with unsent bytes.
IDLE_TIMEOUT_S = 620.0  # Above the idle timeouts of load balancers and client pools, so that they close first.
_HEAD_TERMINATOR = b"\r\n\r\n"

# aiohttp's messages quote malformed requests, which may contain keys, and are not JSON Lines.
_DISABLED_LOGGER = logging.Logger("stagewire.http", level=logging.CRITICAL + 1)


class HttpConnection(web.RequestHandler):
    """Keeps itself in `connections` while open, and in `idle_connections`, with the time, while it is idle."""

    def __init__(
        self, server: web.Server, connections: set["HttpConnection"], idle_connections: dict["HttpConnection", float]
    ) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            keepalive_timeout=IDLE_TIMEOUT_S,
            logger=_DISABLED_LOGGER,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_headers=64,
            lingering_time=0,  # `ReadPacer.discard_body` replaces it.
            read_bufsize=READ_BUFFER_BYTES // 4,  # aiohttp pauses reading above twice this value.
        )
        self._connections = connections
        self._idle_connections = idle_connections
        self._head_timer: asyncio.TimerHandle | None = None
        self._write_timer: asyncio.TimerHandle | None = None
        self._open_transport: asyncio.Transport | None = None  # aiohttp forgets one that closes with unsent bytes.
        self._head_bytes: int | None = 0  # None from the end of a head until the end of its response.
        self._head_suffix = b""
        self._resets_on_close = False
        self._writer: AbstractStreamWriter | None = None  # While a handler runs.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._open_transport = cast(asyncio.Transport, transport)
        self._open_transport.set_write_buffer_limits(WRITE_BUFFER_BYTES)
        self._connections.add(self)
        self._idle_connections[self] = monotonic()
        self._start_head_timer()

    def connection_lost(self, exc: BaseException | None) -> None:
        self._stop_head_timer()
        self._stop_write_timer()
        self._open_transport = None
        self._unregister_connection()
        super().connection_lost(exc)

    def force_close(self) -> None:
        self._start_write_timer()  # The transport closes only after it has sent its buffer.
        super().force_close()

    def pause_writing(self) -> None:
        self._start_write_timer()
        super().pause_writing()

    def resume_writing(self) -> None:
        self._stop_write_timer()
        if self._open_transport is not None and self._open_transport.is_closing():
            self._start_write_timer()
        super().resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._head_bytes is not None and data:
            self._start_head_timer()
            head = (self._head_suffix + data[: MAX_HEAD_BYTES - self._head_bytes]).lstrip(b"\r\n")
            self._head_bytes += len(data)
            self._head_suffix = head[-len(_HEAD_TERMINATOR) :]
            if _HEAD_TERMINATOR in head:
                self._head_bytes = None
            elif self._head_bytes >= MAX_HEAD_BYTES:
                self.abort_connection()
                return
        super().data_received(data)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        result = await super().finish_response(request, resp, start_time)
        if isinstance(resp, web.Response):
            resp.body = None  # aiohttp keeps a connection's last response until the next one.
        return result

    def start_request(self, request: web.Request) -> None:
        """If a close would mark the end of the response, as in HTTP/1.0, a crash must reset the connection."""
        self._set_reset_on_close(request.version < HttpVersion11)
        self._writer = request.writer
        self._stop_head_timer()
        self._head_bytes = None
        self._idle_connections.pop(self, None)

    def finish_request(self, *, is_body_complete: bool) -> None:
        self._writer = None
        if self in self._connections:
            self._idle_connections[self] = monotonic()
            self._set_reset_on_close(False)
        if is_body_complete:
            self._head_bytes, self._head_suffix = 0, b""

    def has_unsent_response(self) -> bool:
        """Return whether a response has begun, and the process's exit would truncate it."""
        if (transport := self._open_transport) is None:
            return False
        if transport.get_write_buffer_size() or (self._writer is not None and self._writer.output_size):
            return True
        # The size of a TLS transport's buffer omits the encrypted bytes that wait for a full socket.
        poller, client_socket = select.poll(), transport.get_extra_info("socket")
        if client_socket is None or client_socket.fileno() < 0:
            return False
        poller.register(client_socket.fileno(), select.POLLOUT)
        return not poller.poll(0)

    def abort_connection(self) -> None:
        """Close with a TCP reset, which no client can mistake for the end of a response."""
        self._unregister_connection()
        if self._open_transport is not None:
            self._set_reset_on_close(True)
            self._open_transport.abort()

    def _set_reset_on_close(self, is_enabled: bool) -> None:
        if is_enabled != self._resets_on_close and self.transport is not None and not self.transport.is_closing():
            self._resets_on_close, linger = is_enabled, struct.pack("ii", is_enabled, 0)
            with contextlib.suppress(OSError):
                self.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)

    def _unregister_connection(self) -> None:
        self._connections.discard(self)
        self._idle_connections.pop(self, None)

    def _start_head_timer(self) -> None:
        if self._head_timer is None:
            self._head_timer = asyncio.get_running_loop().call_later(HEAD_TIMEOUT_S, self.force_close)

    def _stop_head_timer(self) -> None:
        if self._head_timer is not None:
            self._head_timer.cancel()
            self._head_timer = None

    def _start_write_timer(self) -> None:
        if self._write_timer is None and self._open_transport is not None:
            self._write_timer = asyncio.get_running_loop().call_later(WRITE_TIMEOUT_S, self.abort_connection)

    def _stop_write_timer(self) -> None:
        if self._write_timer is not None:
            self._write_timer.cancel()
            self._write_timer = None


class BoundedReadProtocol(asyncio.BufferedProtocol):
    """Feeds `connection` from a buffer that all connections share.

    uvloop reads up to 256 KB from each ready socket before any handler runs. The smaller buffer bounds the memory and
    the time that concurrent uploads take in one loop iteration.
    """

    def __init__(self, connection: HttpConnection, buffer: memoryview) -> None:
        self._connection = connection
        self._buffer = buffer

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._connection.data_received(bytes(self._buffer[:nbytes]))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._connection.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._connection.connection_lost(exc)

    def pause_writing(self) -> None:
        self._connection.pause_writing()

    def resume_writing(self) -> None:
        self._connection.resume_writing()
