"""Serves aiohttp routes: accepts a bounded number of connections, and renders errors as OpenAI's error body."""

import asyncio
import contextlib
import math
import resource
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from time import monotonic
from typing import cast

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from stagewire.api.body_reader import ReadPacer
from stagewire.api.certificate import ServerCertificate
from stagewire.api.connection import HEAD_TIMEOUT_S, READ_BUFFER_BYTES, BoundedReadProtocol, HttpConnection
from stagewire.api.errors import ApiError
from stagewire.api.response_budget import IS_ACCEPTED_KEY, SMALL_RESPONSE_BYTES, ResponseBudget, write_slices
from stagewire.api.sockets import open_listening_socket

MAX_CONNECTIONS = 8192
_ACCEPT_BATCH_SIZE = 128
_ACCEPT_RETRY_DELAY_S = 0.1
_SHUTDOWN_TIMEOUT_S = 0.2
_DRAIN_POLL_INTERVAL_S = 0.05

ErrorTranslator = Callable[[Exception], ApiError]
ErrorObserver = Callable[[web.Request, ApiError], None]
ResponseObserver = Callable[[web.Request, web.StreamResponse], Awaitable[None]]


class Listener:
    """Accepts in batches. uvloop's server accepts one connection per loop iteration, which starves them under load."""

    def __init__(
        self, listening_socket: socket.socket, server: web.Server, certificate: ServerCertificate | None
    ) -> None:
        self.port: int = listening_socket.getsockname()[1]
        self.is_accepting = True
        self._loop = asyncio.get_running_loop()
        self._socket = listening_socket
        self._server = server
        self._certificate = certificate
        self._read_buffer = memoryview(bytearray(READ_BUFFER_BYTES))
        self._connections: set[HttpConnection] = set()
        self._idle_connections: dict[HttpConnection, float] = {}  # When each became idle. Longest idle first.
        self._opening_sockets: dict[socket.socket, float] = {}  # When each handshake began. Oldest first.
        self._handshakes: set[asyncio.Task[None]] = set()
        # A quarter of the file descriptors stays available for the request log and for connections between nodes.
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._max_connections = min(MAX_CONNECTIONS, descriptor_limit * 3 // 4)
        self._retry_timer: asyncio.TimerHandle | None = None

    def start_accepting(self) -> None:
        self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    async def drain(self) -> None:
        """Refuse new connections, and return once every request in progress has been answered."""
        self._close_socket()
        while self._connections or self._handshakes:
            await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)  # A connection that was just accepted may send its request.
            for connection in list(self._idle_connections):
                connection.force_close()

    def count_unsent_responses(self) -> int:
        return sum(connection.has_unsent_response() for connection in self._connections)

    def stop_accepting(self) -> None:
        self._close_socket()
        for handshake in self._handshakes:
            handshake.cancel()

    def _close_socket(self) -> None:
        if self.is_accepting:
            self.is_accepting = False
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
        if self._retry_timer is not None:
            self._retry_timer.cancel()

    def _accept_connections(self) -> None:
        for _ in range(_ACCEPT_BATCH_SIZE):
            try:
                client_socket = self._socket.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:  # No file descriptor or no memory is available.
                self._loop.remove_reader(self._socket.fileno())
                self._retry_timer = self._loop.call_later(_ACCEPT_RETRY_DELAY_S, self.start_accepting)
                return
            is_full = len(self._connections) + len(self._opening_sockets) >= self._max_connections
            if is_full and not self._evict_connection():
                client_socket.close()
                continue
            self._opening_sockets[client_socket] = monotonic()
            handshake = self._loop.create_task(self._open_connection(client_socket))
            self._handshakes.add(handshake)
            handshake.add_done_callback(self._handshakes.discard)

    def _evict_connection(self) -> bool:
        """Close the connection that has been idle or in its handshake the longest. Return whether one existed."""
        connection, idle_since = next(iter(self._idle_connections.items()), (None, math.inf))
        client_socket, accepted_at = next(iter(self._opening_sockets.items()), (None, math.inf))
        if connection is not None and idle_since <= accepted_at:
            connection.abort_connection()
        elif client_socket is not None:
            del self._opening_sockets[client_socket]
            with contextlib.suppress(OSError):  # The transport owns the descriptor, and closes it at the end of file.
                client_socket.shutdown(socket.SHUT_RDWR)
        return connection is not None or client_socket is not None

    async def _open_connection(self, client_socket: socket.socket) -> None:
        connection = HttpConnection(self._server, self._connections, self._idle_connections)
        try:
            await self._loop.connect_accepted_socket(
                lambda: BoundedReadProtocol(connection, self._read_buffer),
                client_socket,
                ssl=self._certificate.ssl_context if self._certificate else None,
                ssl_handshake_timeout=HEAD_TIMEOUT_S if self._certificate else None,
            )
        except OSError:
            client_socket.close()
        finally:
            self._opening_sockets.pop(client_socket, None)


def _render_error(
    request: web.Request, error: Exception, translate_error: ErrorTranslator, observe_error: ErrorObserver | None
) -> web.Response:
    if isinstance(error, web.HTTPException):
        headers = {"Allow": error.headers["Allow"]} if "Allow" in error.headers else {}
        message = f"{error.reason}: {request.method} {request.path!r}."
        error = ApiError(error.status, "unknown_route", message, headers=headers)
    elif not isinstance(error, ApiError):
        error = translate_error(error)
    if observe_error is not None:
        observe_error(request, error)
    headers = {"Content-Type": "application/json", **error.headers}
    return web.Response(status=error.status, body=error.render_body(request.path), headers=headers)


async def _send_large_body(request: web.Request, response: web.Response, budget: ResponseBudget) -> None:
    """Send `response` within `budget`, unless it is small."""
    body = response.body
    if not isinstance(body, bytes) or len(body) <= SMALL_RESPONSE_BYTES or request.method == hdrs.METH_HEAD:
        return
    response.body = None
    if not request.get(IS_ACCEPTED_KEY):
        budget.check_room(request)
    response.headers[hdrs.CONTENT_LENGTH] = str(len(body))
    with budget.hold_bytes(request, len(body)):
        await response.prepare(request)
        request.writer.send_headers()
        await write_slices(request, body)


async def _forbid_caching(request: web.Request, response: web.StreamResponse) -> None:
    """A shared cache would serve one key's response to other callers, and after a DELETE."""
    response.headers.setdefault("Cache-Control", "no-store")


@contextlib.asynccontextmanager
async def serve_routes(
    routes: Iterable[web.RouteDef],
    address: str,
    translate_error: ErrorTranslator,
    *,
    certificate: ServerCertificate | None = None,
    observe_response: ResponseObserver | None = None,
    observe_error: ErrorObserver | None = None,
    response_budget: ResponseBudget | None = None,
) -> AsyncIterator[Listener]:
    """Serve until the block exits. `translate_error` maps exceptions other than `ApiError`."""
    pacer = ReadPacer()

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        connection = cast(HttpConnection, request.protocol)
        connection.start_request(request)
        try:
            response = await handler(request)
            if response_budget is not None and isinstance(response, web.Response):
                if not listener.is_accepting:
                    response.force_close()
                await _send_large_body(request, response, response_budget)
        except asyncio.CancelledError:
            connection.abort_connection()
            raise
        except ConnectionError:
            connection.abort_connection()
            return web.Response()
        except Exception as error:
            response = _render_error(request, error, translate_error, observe_error)
            error.__traceback__ = error.__context__ = None  # Frees the body without waiting for the cycle collector.
            if request.writer.output_size:
                connection.abort_connection()
        is_body_complete = request.content.is_eof()
        connection.finish_request(is_body_complete=is_body_complete)
        if not (is_body_complete and listener.is_accepting):
            response.force_close()
        if not is_body_complete:
            with contextlib.suppress(ConnectionError):
                await response.prepare(request)
                await response.write_eof()
                await pacer.discard_body(request.content)
        return response

    application = web.Application(middlewares=[handle_request])
    application.add_routes(routes)
    application.on_response_prepare.append(_forbid_caching)
    if observe_response is not None:
        application.on_response_prepare.append(observe_response)
    runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=_SHUTDOWN_TIMEOUT_S)
    with open_listening_socket(address) as listening_socket:
        await runner.setup()
        assert runner.server is not None
        listener = Listener(listening_socket, runner.server, certificate)
        listener.start_accepting()
        try:
            yield listener
        finally:
            listener.stop_accepting()
            await runner.cleanup()
