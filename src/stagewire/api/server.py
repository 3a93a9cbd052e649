"""The HTTP server of an entry node."""

import contextlib
import functools
import ssl
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from stagewire.api.authentication import Authenticator
from stagewire.api.context import ApiContext
from stagewire.api.errors import RETRY_HEADERS, ApiError
from stagewire.api.generation_routes import GenerationRoutes
from stagewire.api.latency import LatencyMetrics
from stagewire.api.listener import serve_routes
from stagewire.api.metrics import PROCESS_REGISTRY
from stagewire.api.node_routes import NodeRoutes
from stagewire.api.sockets import is_loopback_address
from stagewire.entry.errors import EntryError, OverloadedError, RequestNotFoundError
from stagewire.errors import UsageError
from stagewire.transport.event_log import list_error_locations
from stagewire.transport.interface import EventLog


def check_http_address(http_address: str, api_keys: Sequence[str]) -> None:
    if not api_keys and not is_loopback_address(http_address):
        raise UsageError(f"--http {http_address} is not a loopback address, so STAGEWIRE_API_KEYS must be set")


@contextlib.asynccontextmanager
async def serve_api(
    context: ApiContext, http_address: str, *, ssl_context: ssl.SSLContext | None = None
) -> AsyncIterator[int]:
    """Serve the API until the block exits, and yield the port."""
    check_http_address(http_address, context.api_keys)
    authenticator = Authenticator(context.api_keys)
    latency = LatencyMetrics()
    translate_error = functools.partial(_translate_error, context.membership.environment.log)
    # With one thread, only one large body is expanded in memory at a time.
    with ThreadPoolExecutor(max_workers=1, thread_name_prefix="request-parser") as parser_executor:
        routes = [
            *GenerationRoutes(context, authenticator, latency, parser_executor).list_routes(),
            *NodeRoutes(context, authenticator, latency).list_routes(),
        ]
        async with serve_routes(routes, http_address, translate_error, ssl_context) as port:
            PROCESS_REGISTRY.register(latency)
            try:
                yield port
            finally:
                PROCESS_REGISTRY.unregister(latency)


def _translate_error(log: EventLog, error: Exception) -> ApiError:
    if isinstance(error, RequestNotFoundError):
        return ApiError(404, error.code, error.message)
    if isinstance(error, EntryError):
        status = 429 if isinstance(error, OverloadedError) else 503
        return ApiError(status, error.code, error.message, headers=RETRY_HEADERS)
    log.write_event("http_handler_failed", error_type=type(error).__name__, traceback=list_error_locations(error))
    return ApiError(500, "internal_error", "The entry node failed. Its log has an `http_handler_failed` event.")
