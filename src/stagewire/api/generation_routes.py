"""The routes that submit, read, resume, cancel and delete requests.

aiohttp cancels a handler when its client disconnects, so calls that change the request log are shielded.
"""

import asyncio
import functools
import re
from collections.abc import Awaitable
from concurrent.futures import Executor
from time import monotonic
from typing import TypeVar

import msgspec
from aiohttp import web

from stagewire.api.authentication import REQUEST_ID_BYTES, REQUEST_ID_PREFIXES, Caller
from stagewire.api.body_reader import SMALL_BODY_BYTES, BodyReader
from stagewire.api.context import ApiContext
from stagewire.api.errors import ApiError, InvalidRequestError
from stagewire.api.fields import may_have_schema
from stagewire.api.formats.interface import get_error
from stagewire.api.latency import LatencyMetrics, RequestTimer
from stagewire.api.parsing import Endpoint, ParsedRequest
from stagewire.api.quotas import Quotas
from stagewire.api.rendering import create_format, describe_request, find_last_event_id
from stagewire.api.sse import parse_index, read_last_event_id
from stagewire.api.streaming import FlushQueue, TokenStream, wait_for_outcome
from stagewire.api.submission import create_record
from stagewire.entry.errors import EntryError
from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.request_state import RequestState

_REQUEST_ID_PATTERN = re.compile(f"({'|'.join(REQUEST_ID_PREFIXES.values())})[0-9a-f]{{{2 * REQUEST_ID_BYTES}}}")
_BYTES_PER_TOKEN = 4  # Estimates the length of a prompt before its model, and so its tokenizer, is chosen.

T = TypeVar("T")


class GenerationRoutes:
    def __init__(self, context: ApiContext, quotas: Quotas, latency: LatencyMetrics, parser_executor: Executor) -> None:
        self._context = context
        self._service = context.service
        self._authenticator = context.authenticator
        self._quotas = quotas
        self._latency = latency
        self._parser_executor = parser_executor
        self._body_reader = BodyReader()
        self._flush_queue = FlushQueue()

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/chat/completions", functools.partial(self._submit_request, "chat")),
            web.post("/v1/completions", functools.partial(self._submit_request, "completions")),
            web.post("/v1/responses", functools.partial(self._submit_request, "responses")),
            web.get("/v1/responses/{id}", self._get_response, allow_head=False),
            web.post("/v1/responses/{id}/cancel", self._cancel_response),
            web.delete("/v1/responses/{id}", functools.partial(self._delete_request, "response")),
            web.get("/v1/requests/{id}", self._get_request),
            web.delete("/v1/requests/{id}", functools.partial(self._delete_request, "request")),
            web.get("/v1/requests/{id}/stream", self._resume_stream, allow_head=False),
            web.post("/v1/requests/{id}/cancel", self._cancel_request),
        ]

    async def _submit_request(self, endpoint: Endpoint, request: web.Request) -> web.StreamResponse:
        arrived_at = monotonic()
        caller = self._authenticator.identify_caller(request)
        is_idempotent = bool(request.headers.get("Idempotency-Key"))
        last_event_id = read_last_event_id(request.headers)
        is_resume = last_event_id is not None
        if is_resume and not is_idempotent:
            raise InvalidRequestError("Last-Event-ID", "A POST with `Last-Event-ID` requires `Idempotency-Key`.")
        parsed, record = await self._read_record(request, endpoint, caller, is_resume)
        check_quota = functools.partial(self._quotas.admit_request, record)
        state = await _shield_call(
            self._service.submit_request(
                record, is_idempotent=is_idempotent, last_event_id=last_event_id, check_quota=check_quota
            )
        )
        timer = RequestTimer(self._latency, state, None if is_resume else arrived_at)
        output_format = create_format(state, last_event_id)
        if parsed.is_streaming:
            stream = TokenStream(request, state, output_format, last_event_id, timer)
            return await stream.send_response(self._flush_queue)
        if not parsed.presentation.background:
            outcome = await wait_for_outcome(state, timer)
            if outcome.status != "completed":
                headers = {"X-Request-Id": record.request_id, "x-should-retry": "false"}
                raise ApiError(503, *get_error(outcome), headers=headers)
        return _create_response(state, output_format.build_result())

    async def _read_record(
        self, request: web.Request, endpoint: Endpoint, caller: Caller, is_resume: bool
    ) -> tuple[ParsedRequest, RequestRecord]:
        context, idempotency_key = self._context, request.headers.get("Idempotency-Key")
        async with self._body_reader.read_body(request) as body:
            models = context.models if is_resume else context.rank_models(len(body) // _BYTES_PER_TOKEN)
            parse_body = functools.partial(create_record, context, caller, endpoint, idempotency_key, body, models)
            if len(body) <= SMALL_BODY_BYTES and not may_have_schema(body):
                return parse_body()
            return await asyncio.get_running_loop().run_in_executor(self._parser_executor, parse_body)

    async def _get_request(self, request: web.Request) -> web.Response:
        state = await _shield_call(self._service.find_request(*self._identify_request(request)))
        return _create_response(state, describe_request(state))

    async def _cancel_request(self, request: web.Request) -> web.Response:
        state = await _shield_call(self._service.cancel_request(*self._identify_request(request)))
        return _create_response(state, describe_request(state))

    async def _delete_request(self, object_name: str, request: web.Request) -> web.Response:
        request_id, principal = self._identify_request(request)
        await _shield_call(self._service.delete_request(request_id, principal))
        return web.json_response({"id": request_id, "object": object_name, "deleted": True})

    async def _get_response(self, request: web.Request) -> web.StreamResponse:
        if request.query.get("stream", "").lower() in ("true", "1"):
            return await self._resume_stream(request)
        state = await _shield_call(self._service.find_request(*self._identify_request(request)))
        return _create_response(state, create_format(state).build_result())

    async def _cancel_response(self, request: web.Request) -> web.Response:
        state = await _shield_call(self._service.cancel_request(*self._identify_request(request)))
        return _create_response(state, create_format(state).build_result())

    async def _resume_stream(self, request: web.Request) -> web.StreamResponse:
        request_id, principal = self._identify_request(request)
        last_event_id = read_last_event_id(request.headers)
        starting_after = -1
        if request_id.startswith(REQUEST_ID_PREFIXES["responses"]):
            starting_after = parse_index("starting_after", request.query.get("starting_after"))
            if starting_after >= 0:
                found = await _shield_call(self._service.find_request(request_id, principal))
                last_event_id = find_last_event_id(found.record, last_event_id, starting_after)
        state = await _shield_call(self._service.resume_request(request_id, principal, last_event_id))
        timer = RequestTimer(self._latency, state, None)
        output_format = create_format(state, last_event_id, starting_after)
        return await TokenStream(request, state, output_format, last_event_id, timer).send_response(self._flush_queue)

    def _identify_request(self, request: web.Request) -> tuple[str, str]:
        """Return the request id in the path, and the caller's principal."""
        principal = self._authenticator.identify_caller(request).principal
        request_id = request.match_info["id"]
        expected_prefix = REQUEST_ID_PREFIXES["responses"] if request.path.startswith("/v1/responses/") else ""
        if not _REQUEST_ID_PATTERN.fullmatch(request_id) or not request_id.startswith(expected_prefix):
            raise ApiError(404, "request_not_found", f"No request has the id {request_id[:64]!r}.")
        return request_id, principal


async def _shield_call(call: Awaitable[T]) -> T:
    """Let `call` finish after a disconnect. The event loop then reports only an unexpected exception."""

    async def capture_error() -> T | EntryError:
        try:
            return await call
        except EntryError as error:
            return error

    result = await asyncio.shield(capture_error())
    if isinstance(result, EntryError):
        raise result
    return result


def _create_response(state: RequestState, payload: object) -> web.Response:
    headers = {"X-Request-Id": state.record.request_id, "Cache-Control": "no-store"}
    return web.json_response(body=msgspec.json.encode(payload), headers=headers)
