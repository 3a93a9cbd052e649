"""The routes that submit, read, resume, cancel and delete requests.

aiohttp cancels a handler when its client disconnects, so calls that change the request log are shielded.
"""

import asyncio
import functools
import re
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from time import monotonic
from typing import NamedTuple, TypeVar

import msgspec
from aiohttp import web
from msgspec.structs import asdict, replace

from stagewire.api.authentication import REQUEST_ID_BYTES, REQUEST_ID_PREFIXES, Caller
from stagewire.api.body_reader import SMALL_BODY_BYTES, BodyReader
from stagewire.api.cache_generations import CacheGenerations
from stagewire.api.context import ApiContext
from stagewire.api.errors import BEST_EFFORT_HEADER, MAY_EXIST_HEADERS, ApiError, InvalidRequestError, RefusalError
from stagewire.api.field_types import InputItem
from stagewire.api.fields import RequestFields, may_have_schema
from stagewire.api.formats.interface import OutputFormat, get_error, get_provisional_fields
from stagewire.api.grammar_cache import GrammarCache
from stagewire.api.item_references import ReferencedItems, resolve_references
from stagewire.api.latency import LatencyMetrics, RequestTimer
from stagewire.api.lookup_limiter import LookupLimiter
from stagewire.api.message_fields import read_fields
from stagewire.api.parser_queue import ParserQueue
from stagewire.api.parsing import Endpoint, ParsedRequest, read_cache_fields, read_user
from stagewire.api.prompt_segments import PromptSegments
from stagewire.api.render_queue import RenderQueue
from stagewire.api.rendering import create_format, describe_request, find_last_event_id, is_event_unknown
from stagewire.api.request_digest import DigestCodec, RequestOrigin
from stagewire.api.response_budget import IS_ACCEPTED_KEY, READER_KEY, SMALL_RESPONSE_BYTES, ResponseBudget
from stagewire.api.resume_state import ResumeStateCodec, split_body
from stagewire.api.sender import Sender
from stagewire.api.service_tiers import read_max_priority
from stagewire.api.sse import DIGEST_HEADER, FAILURE_SEQUENCE_NUMBER, parse_index, read_last_event_id
from stagewire.api.streaming import FlushQueue, SseWriter, check_stream_framing, estimate_state_bytes, wait_for_outcome
from stagewire.api.submission import create_record
from stagewire.api.tokenizer_routes import TokenizerRoutes
from stagewire.entry.errors import EntryError, OverloadedError, UnavailableError
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.interface import get_lifetime_s
from stagewire.entry.requests.key_search import Acceptance
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.scheduler import ServedModel
from stagewire.entry.tenancy.quotas import Quotas
from stagewire.entry.tenancy.request_service import RecordBuilder
from stagewire.entry.token_range import ClientTokens
from stagewire.pipeline.messages import is_private_namespace

_KEY_PATTERN = re.compile(f"({'|'.join(REQUEST_ID_PREFIXES.values())})[0-9a-f]{{{2 * REQUEST_ID_BYTES}}}")
_BYTES_PER_TOKEN = 4  # Estimates the length of a prompt before its model, and so its tokenizer, is chosen.

T = TypeVar("T")


class _Source(NamedTuple):
    """What a record is made of."""

    caller: Caller
    endpoint: Endpoint
    key: str  # The request id without its group.
    is_idempotent: bool
    body: bytes
    sender: Sender


class _Submission(NamedTuple):
    request_id: str
    is_streaming: bool
    is_background: bool
    record: RequestRecord | None  # None for a resume.
    rebuild_record: RecordBuilder | None = None
    segments: PromptSegments | None = None  # If set, it has the request's namespace.
    client_tokens: ClientTokens | None = None  # From a resume's signed state.
    items: Sequence[InputItem] = ()  # What the item references of `record` were replaced by.
    acceptance: Acceptance | None = None  # Of a retry that continues from this node's record.


class GenerationRoutes:
    def __init__(
        self,
        context: ApiContext,
        quotas: Quotas[RequestState],
        latency: LatencyMetrics,
        parser_executor: Executor,
        body_reader: BodyReader,
        response_budget: ResponseBudget,
    ) -> None:
        self._context = context
        self._service = context.service
        self._authenticator = context.authenticator
        self._quotas = quotas
        self._latency = latency
        self._parser_queue = ParserQueue(parser_executor)
        self._grammar_cache = GrammarCache(context.segment_store, context.config.entry.retention_s)
        self._body_reader = body_reader
        self._response_budget = response_budget
        self._lookup_limiter = LookupLimiter()
        self._flush_queue = FlushQueue()
        self._render_queue = RenderQueue()
        self._cache_generations = CacheGenerations(context.exchange, context.service.log)
        self._digest_codec = DigestCodec(context.get_cluster_keys)
        self._resume_codec = ResumeStateCodec(context.get_cluster_keys)
        self._service.prepare_erasure = self._retire_namespace

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/chat/completions", functools.partial(self._submit_request, "chat")),
            web.post("/v1/completions", functools.partial(self._submit_request, "completions")),
            web.post("/v1/responses", functools.partial(self._submit_request, "responses")),
            web.post("/v1/messages", functools.partial(self._submit_request, "messages")),
            *TokenizerRoutes(self._context, self._body_reader, self._run_parser).list_routes(),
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
        if last_event_id is not None and not is_idempotent:
            raise InvalidRequestError("Last-Event-ID", "A POST with `Last-Event-ID` requires `Idempotency-Key`.")
        is_resume = is_idempotent and (last_event_id is not None or bool(request.headers.get(DIGEST_HEADER)))
        is_best_effort = request.headers.get(BEST_EFFORT_HEADER, "").lower() == "true"
        if is_resume and is_best_effort and not request.headers.get(DIGEST_HEADER):
            message = f"A key with `{BEST_EFFORT_HEADER}` may have two runs, so a resume requires `{DIGEST_HEADER}`."
            raise InvalidRequestError(DIGEST_HEADER, message)
        submission = await self._read_submission(request, endpoint, caller, is_resume)
        request_id, is_streaming, is_background, record, rebuild_record, segments, tokens, items, acceptance = (
            submission
        )
        if is_streaming:
            check_stream_framing(request)
        with self._quotas.attach_client(request_id, caller.owner):
            if record is None:
                state = await self._resume_request(
                    request, request_id, caller.owner, last_event_id, rebuild_record, tokens, acceptance
                )
            else:
                request[READER_KEY] = record.tenant, record.user
                await self._check_submission_room(request, request_id, is_idempotent)
                record = replace(record, is_key_best_effort=True) if is_best_effort else record
                state = await _shield_call(self._accept_request(record, is_idempotent, segments))
        del submission, record, rebuild_record, segments, tokens  # They hold the prompt and the body.
        request_id, request[IS_ACCEPTED_KEY] = state.record.request_id, True
        with self._quotas.attach_client(request_id, caller.owner):
            timer = RequestTimer(self._latency, state, None if is_resume else arrived_at)
            if is_streaming:
                return await self._send_stream(request, state, last_event_id, timer, items=items)
            if not is_background:
                outcome = await wait_for_outcome(state, timer)
                if outcome.status != "completed":
                    headers = {"X-Request-Id": request_id, "x-should-retry": "false"}
                    raise ApiError(
                        503, *get_error(outcome), headers=headers, extra_fields=get_provisional_fields(state)
                    )
            return _create_response(request, state, await self._build_result(state))

    async def _check_submission_room(self, request: web.Request, key: str, is_idempotent: bool) -> None:
        """Apply the response budget, unless the call is a retry of an accepted request."""
        try:
            self._response_budget.check_room(request)
        except RefusalError:
            service = self._service
            if not (is_idempotent and (service.find_local_acceptance(key) or await service.has_request(key))):
                raise

    async def _accept_request(
        self, record: RequestRecord, is_idempotent: bool, segments: PromptSegments | None
    ) -> RequestState:
        if segments is None:
            record = await self._cache_generations.assign_namespace(record)
        else:
            record = replace(record, cache_namespace=segments.namespace)
        state = await self._quotas.submit_request(record, is_idempotent=is_idempotent)
        is_new = state.record.created_at == record.created_at  # Otherwise it was a retry.
        if segments is not None and is_new and state.record.cache_namespace == segments.namespace:
            segments.store_segments(get_lifetime_s(self._context.config.entry.retention_s, record.is_stored))
        return state

    async def _read_submission(
        self, request: web.Request, endpoint: Endpoint, caller: Caller, is_resume: bool
    ) -> _Submission:
        idempotency_key = request.headers.get("Idempotency-Key")
        async with self._body_reader.read_body(request, caller.sender, is_refusable=not is_resume) as content:
            body, resume_state = split_body(request.headers, content)
            source = await _run_for_body(
                body, functools.partial(_create_source, caller, endpoint, idempotency_key, body)
            )
            key = source.key
            self._body_reader.set_sender(request, source.sender)
            if not is_resume:
                is_retry = functools.partial(self._service.has_request, key)
                await self._context.wait_for_stage_nodes(is_retry if idempotency_key else None)
                try:
                    segments, items = await self._open_segments(source), ReferencedItems()
                    parsed, record = await self._parse_body(await self._resolve_references(source, items), segments)
                    is_streaming, is_background = parsed.is_streaming, parsed.presentation.background
                    resolved_items = items.resolved if is_streaming else ()
                    return _Submission(key, is_streaming, is_background, record, None, segments, items=resolved_items)
                except (ApiError, OverloadedError, UnavailableError) as error:
                    if isinstance(error, UnavailableError) and (retry := await self._find_local_retry(source, error)):
                        return retry
                    if isinstance(error, EntryError):
                        error.may_exist = bool(idempotency_key)  # `has_request` is also false if a group is silent.
                    elif error.status == 503 and idempotency_key:
                        error.headers = {**error.headers, **MAY_EXIST_HEADERS}
                    # A body that was accepted may be refused later: by another release, or for a deleted item.
                    if not idempotency_key or not await self._service.has_request(key):
                        raise
            fields = await _run_for_body(body, functools.partial(RequestFields, body))
        is_streaming, is_background = fields.read_value("stream", False), fields.read_value("background", False)
        digest, origin = self._digest_codec.decode_header(request.headers.get(DIGEST_HEADER))
        if digest is None or origin is None:
            return _Submission(key, is_streaming, is_background, None)
        if parse_request_id(origin.request_id)[0] != key:
            message = (
                f"`{DIGEST_HEADER}` belongs to another request. Repeat its route, API key, `Idempotency-Key` and body "
                "bytes, or use GET /v1/requests/{id}/stream."
            )
            raise InvalidRequestError(DIGEST_HEADER, message, "digest_mismatch")
        items = ReferencedItems(fallbacks=self._resume_codec.decode_items(resume_state, origin.request_id, digest))
        rebuild_record = functools.partial(self._rebuild_record, source, origin, digest, items)
        tokens = self._resume_codec.decode_state(resume_state, origin.request_id, digest)
        return _Submission(origin.request_id, is_streaming, is_background, None, rebuild_record, None, tokens)

    async def _find_local_retry(self, source: _Source, error: UnavailableError) -> _Submission | None:
        """`error` prevents a record of the body, but this node has one if it saw the request's acceptance.

        The response to a background request is its status, which only a majority knows.
        """
        if not source.is_idempotent or (acceptance := self._service.find_local_acceptance(source.key)) is None:
            return None
        fields = await _run_for_body(source.body, functools.partial(RequestFields, source.body))
        if fields.read_value("background", False):
            return None
        code, message, is_streaming = error.code, error.message, fields.read_value("stream", False)

        async def refuse_rebuild() -> RequestRecord:
            raise UnavailableError(code, message)

        return _Submission(acceptance.request_id, is_streaming, False, None, refuse_rebuild, acceptance=acceptance)

    async def _open_segments(self, source: _Source) -> PromptSegments | None:
        """A large body gets its namespace before it is tokenized, because the cached tokens belong to that."""
        if len(source.body) <= SMALL_BODY_BYTES:
            return None
        fields = await self._run_parser(
            source.sender, lambda: read_cache_fields(read_fields(source.body, source.endpoint))
        )
        scope = source.caller.create_cache_namespace(fields, source.key)
        namespace = await self._cache_generations.resolve_scope(scope, source.key)
        return PromptSegments(self._context.segment_store, namespace)

    async def _parse_body(
        self, source: _Source, segments: PromptSegments | None
    ) -> tuple[ParsedRequest, RequestRecord]:
        position_count, result = len(source.body) // _BYTES_PER_TOKEN, None
        while True:  # The chosen model may retire while its record waits for the parser or the compiler.
            models = self._context.rank_models(position_count)
            if result and any(model.backend.fingerprint == result[1].fingerprint for model in models):
                return result
            result = await self._create_record(source, models, None, segments)

    async def _rebuild_record(
        self, source: _Source, origin: RequestOrigin, digest: str, items: ReferencedItems
    ) -> RequestRecord:
        """Return the record with `digest` that another node made of the same body."""
        is_large = len(source.body) > SMALL_BODY_BYTES
        segments = PromptSegments(self._context.segment_store, origin.cache_namespace) if is_large else None
        for model in self._context.models:
            with suppress(ApiError):
                try:
                    _, record = await self._create_record(
                        await self._resolve_references(source, items), [model], origin.created_at, segments
                    )
                except OverloadedError as error:
                    raise UnavailableError("schema_compiler_unavailable", error.message) from error
                if record.compute_digest() == digest:
                    return replace(record, **asdict(origin))
        message = "no majority of the request's group answers, and this entry node makes another prompt of its body"
        raise UnavailableError("request_conflict", message)

    async def _resolve_references(self, source: _Source, items: ReferencedItems) -> _Source:
        if source.endpoint != "responses":
            return source
        body = await resolve_references(
            source.body,
            lambda response_id: _shield_call(self._service.find_request(response_id, source.caller.owner)),
            self._parser_queue.create_executor(source.sender),
            self._render_queue,
            items,
        )
        return source._replace(body=body)

    async def _create_record(
        self, source: _Source, models: Sequence[ServedModel], created_at: float | None, segments: PromptSegments | None
    ) -> tuple[ParsedRequest, RequestRecord]:
        if segments is not None and is_private_namespace(segments.namespace, source.key):
            segments = None
        caller, endpoint, key, is_idempotent, body, sender = source
        parse_body = functools.partial(
            create_record, self._context, caller, endpoint, key, is_idempotent, body, models, created_at, segments
        )
        if len(source.body) <= SMALL_BODY_BYTES and not may_have_schema(source.body):
            parsed, record = parse_body()
        else:
            parsed, record = await self._run_parser(sender, parse_body)
        if parsed.compile_grammar is not None:
            grammar = await self._grammar_cache.get_grammar(record, parsed, is_idempotent)
            record = replace(record, sampling=replace(record.sampling, grammar=grammar))
        return parsed, record

    async def _run_parser(self, sender: Sender, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._parser_queue.create_executor(sender), function)

    async def _get_request(self, request: web.Request) -> web.Response:
        return await self._read_request(request, is_result=False)

    async def _read_request(self, request: web.Request, *, is_result: bool) -> web.Response:
        request_id, owner = self._identify_request(request)
        async with self._lookup_limiter.hold_slot(request[READER_KEY][0]) as end_lookup:
            state = await _shield_call(self._service.find_request(request_id, owner))
            end_lookup()
            payload = await self._build_result(state) if is_result else describe_request(state)
            return _create_response(request, state, payload)

    async def _cancel_request(self, request: web.Request) -> web.Response:
        state = await _shield_call(self._service.cancel_request(*self._identify_request(request)))
        return _create_response(request, state, describe_request(state))

    async def _delete_request(self, object_name: str, request: web.Request) -> web.Response:
        request_id, owner = self._identify_request(request)
        await _shield_call(self._service.delete_request(request_id, owner))
        return web.json_response({"id": request_id, "object": object_name, "deleted": True})

    async def _retire_namespace(self, record: RequestRecord) -> None:
        namespace = await self._cache_generations.retire_namespace(record)
        self._grammar_cache.erase_grammars(record.principal)
        if not is_private_namespace(namespace, record.request_id):
            self._context.segment_store.erase_namespace(namespace)

    async def _get_response(self, request: web.Request) -> web.StreamResponse:
        if request.query.get("stream", "").lower() in ("true", "1"):
            return await self._resume_stream(request)
        return await self._read_request(request, is_result=True)

    async def _cancel_response(self, request: web.Request) -> web.Response:
        state = await _shield_call(self._service.cancel_request(*self._identify_request(request)))
        return _create_response(request, state, await self._build_result(state))

    async def _resume_stream(self, request: web.Request) -> web.StreamResponse:
        request_id, owner = self._identify_request(request)
        check_stream_framing(request)
        with self._quotas.attach_client(request_id, owner):  # A new request could abandon it during the lookups.
            return await self._send_resumed_stream(request, request_id, owner)

    async def _send_resumed_stream(self, request: web.Request, request_id: str, owner: str) -> web.StreamResponse:
        token_index = last_event_id = read_last_event_id(request.headers)
        starting_after = -1
        if request_id.startswith(REQUEST_ID_PREFIXES["responses"]):
            starting_after = parse_index("starting_after", request.query.get("starting_after"))
        is_resume = starting_after < FAILURE_SEQUENCE_NUMBER
        if starting_after >= 0:
            state = await _shield_call(self._service.find_request(request_id, owner))
            token_index = last_event_id = find_last_event_id(state.record, last_event_id, starting_after)
            if token_index is None:  # -1 stands for a client that has events, but whose token count is unknown.
                is_ahead = is_event_unknown(await self._parse_output(state), starting_after)
                token_index = len(state.texts) if is_ahead else -1
        if token_index is None and starting_after < 0:  # It reads the whole answer. A resume waits for no other call.
            async with self._lookup_limiter.hold_slot(request[READER_KEY][0]):
                state = await self._resume_request(request, request_id, owner, None)
        elif is_resume:
            state = await self._resume_request(request, request_id, owner, token_index)
        elif state.status not in ("failed", "cancelled"):
            message = (
                f"`starting_after` names a failure event, but the response's status is {state.status}. "
                "Resume after the last event before `response.failed`, or retrieve the whole response."
            )
            raise InvalidRequestError("starting_after", message, "invalid_cursor")
        timer = RequestTimer(self._latency, state, None)
        return await self._send_stream(request, state, last_event_id, timer, starting_after)

    async def _resume_request(
        self,
        request: web.Request,
        request_id: str,
        owner: str,
        last_event_id: int | None,
        rebuild_record: RecordBuilder | None = None,
        client_tokens: ClientTokens | None = None,
        acceptance: Acceptance | None = None,
    ) -> RequestState:
        digest, _ = self._digest_codec.decode_header(request.headers.get(DIGEST_HEADER))
        if acceptance is not None:
            digest = acceptance.digest or None
        try:
            state = await _shield_call(
                self._quotas.resume_request(request_id, owner, last_event_id, digest, rebuild_record, client_tokens)
            )
        except UnavailableError as error:
            error.may_exist = True
            raise
        if acceptance is not None:
            state.recorded_on = state.recorded_on or list(acceptance.recorded_on)
        return state

    async def _send_stream(
        self,
        request: web.Request,
        state: RequestState,
        last_event_id: int | None,
        timer: RequestTimer,
        starting_after: int = -1,
        items: Sequence[InputItem] = (),
    ) -> web.StreamResponse:
        output_format = create_format(state, last_event_id, starting_after)
        if last_event_id is not None:
            await self._render_queue.prepare_tokens(output_format, min(last_event_id + 1, len(state.texts)))
        _set_reader(request, state, is_resume=state.outcome is None or last_event_id is not None or starting_after >= 0)
        if estimate_state_bytes(state) > SMALL_RESPONSE_BYTES and not request.get(IS_ACCEPTED_KEY):
            self._response_budget.check_room(request)
        signer = self._resume_codec.create_signer(request.headers, state)
        writer = SseWriter(request, state, output_format, last_event_id, timer, signer, self._response_budget)
        items_frame = signer.render_items_frame(items) if signer else b""
        return await writer.send_response(self._flush_queue, self._digest_codec.encode_header(state), items_frame)

    async def _parse_output(self, state: RequestState) -> OutputFormat:
        output_format = create_format(state)
        await self._render_queue.prepare_tokens(output_format, len(state.texts))
        return output_format

    async def _build_result(self, state: RequestState) -> dict[str, object]:
        return (await self._parse_output(state) if state.outcome else create_format(state)).build_result()

    def _identify_request(self, request: web.Request) -> tuple[str, str]:
        """Return the request id in the path, and the caller as an owner of requests."""
        owner = self._authenticator.identify_caller(request).owner
        request_id = request.match_info["id"]
        expected_prefix = REQUEST_ID_PREFIXES["responses"] if request.path.startswith("/v1/responses/") else ""
        if not _KEY_PATTERN.fullmatch(parse_request_id(request_id)[0]) or not request_id.startswith(expected_prefix):
            raise ApiError(404, "request_not_found", f"No request has the id {request_id[:64]!r}.")
        return request_id, owner


def _create_source(caller: Caller, endpoint: Endpoint, idempotency_key: str | None, body: bytes) -> _Source:
    sender = caller.sender
    with suppress(ApiError):  # The parser reports it.
        fields = read_fields(body, endpoint)
        sender = sender._replace(priority=min(sender.priority, read_max_priority(fields)), user=read_user(fields))
    key = caller.create_request_id(endpoint, idempotency_key, body)
    return _Source(caller, endpoint, key, bool(idempotency_key), body, sender)


async def _run_for_body(body: bytes, function: Callable[[], T]) -> T:
    """Run a pass over `body` that must not wait for the parser's thread."""
    return function() if len(body) <= SMALL_BODY_BYTES else await asyncio.to_thread(function)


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


def _set_reader(request: web.Request, state: RequestState, *, is_resume: bool = False) -> None:
    """A dead connection can hold its share of the response budget for longer than an unstored answer exists."""
    request[READER_KEY] = state.record.tenant, state.record.user
    if is_resume or not state.record.is_stored:
        request[IS_ACCEPTED_KEY] = True


def _create_response(request: web.Request, state: RequestState, payload: object) -> web.Response:
    _set_reader(request, state)
    headers = {"X-Request-Id": state.record.request_id}
    return web.json_response(body=msgspec.json.encode(payload), headers=headers)
