"""The HTTP server of an entry node."""

import contextlib
import functools
import math
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor

from stagewire.api.authentication import Authenticator
from stagewire.api.body_reader import BodyReader
from stagewire.api.certificate import ServerCertificate
from stagewire.api.cluster_view.activity import ActivitySampler
from stagewire.api.context import ApiContext
from stagewire.api.errors import ERASED_HEADER, MAY_EXIST_HEADERS, RETRY_HEADERS, ApiError, RefusalError
from stagewire.api.generation_routes import GenerationRoutes
from stagewire.api.latency import LatencyMetrics
from stagewire.api.listener import Listener, serve_routes
from stagewire.api.metrics import PROCESS_REGISTRY
from stagewire.api.node_routes import NodeRoutes
from stagewire.api.refusal_log import RefusalLog
from stagewire.api.response_budget import ResponseBudget
from stagewire.api.sockets import is_loopback_address
from stagewire.api.tracing import export_traces
from stagewire.api.usage_metrics import UsageMetrics
from stagewire.entry.errors import EntryError, OverloadedError, RequestErasedError, RequestNotFoundError
from stagewire.entry.tenancy.quotas import Quotas
from stagewire.errors import UsageError
from stagewire.transport.event_log import list_error_locations
from stagewire.transport.interface import EventLog


def check_http_address(http_address: str, authenticator: Authenticator) -> None:
    if not authenticator.is_key_required and not is_loopback_address(http_address):
        raise UsageError(f"--http {http_address} is not a loopback address, so STAGEWIRE_API_KEYS must be set")


@contextlib.asynccontextmanager
async def serve_api(
    context: ApiContext, http_address: str, *, certificate: ServerCertificate | None = None
) -> AsyncIterator[Listener]:
    """Serve the API until the block exits."""
    authenticator, environment = context.authenticator, context.membership.environment
    check_http_address(http_address, authenticator)
    latency, usage = LatencyMetrics(), UsageMetrics()
    context.service.subscribe_finished(usage.count_tokens)
    quotas = Quotas(context.service, context.exchange, lambda: authenticator.policies, environment.clock)
    context.dispatcher.share_usage(context.exchange)
    async with contextlib.AsyncExitStack() as cleanup:
        await cleanup.enter_async_context(export_traces(environment, context.service.subscribe_finished))
        # With one thread, only one large body is expanded in memory at a time.
        parser_executor = cleanup.enter_context(ThreadPoolExecutor(max_workers=1, thread_name_prefix="request-parser"))
        node_routes = NodeRoutes(context, authenticator, latency)
        translate_error = functools.partial(_translate_error, environment.log, node_routes.reporter.sampler)
        for collector in (latency, usage, node_routes.reporter):
            PROCESS_REGISTRY.register(collector)
            cleanup.callback(PROCESS_REGISTRY.unregister, collector)
        body_reader = BodyReader(node_routes.reporter.sampler.record_refusal)
        response_budget = ResponseBudget()
        routes = [
            *GenerationRoutes(context, quotas, latency, parser_executor, body_reader, response_budget).list_routes(),
            *node_routes.list_routes(),
        ]
        async with serve_routes(
            routes,
            http_address,
            translate_error,
            certificate=certificate,
            observe_response=usage.count_response,
            observe_error=RefusalLog(environment).record_refusal,
            response_budget=response_budget,
        ) as listener:
            yield listener


def _translate_error(log: EventLog, sampler: ActivitySampler, error: Exception) -> ApiError:
    if isinstance(error, RequestNotFoundError):
        headers = {ERASED_HEADER: "true"} if isinstance(error, RequestErasedError) else {}
        return ApiError(404, error.code, error.message, headers=headers)
    if isinstance(error, OverloadedError):
        sampler.record_refusal(error)
        headers = {"Retry-After": str(max(1, math.ceil(error.retry_after_s)))}
        return RefusalError(error.code, error.message, headers, may_exist=error.may_exist)
    if isinstance(error, EntryError):
        headers = RETRY_HEADERS | (MAY_EXIST_HEADERS if error.may_exist else {})
        return ApiError(503, error.code, error.message, headers=headers)
    log.write_event("http_handler_failed", error_type=type(error).__name__, traceback=list_error_locations(error))
    return ApiError(500, "internal_error", "The entry node failed. Its log has an `http_handler_failed` event.")
