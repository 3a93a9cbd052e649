"""A stateless HTTP proxy that gives an unmodified OpenAI or Anthropic client the failover of `AsyncClient`."""

import asyncio
import contextlib
import ipaddress
from collections.abc import AsyncIterator, Iterator, Mapping
from time import monotonic

import msgspec
from aiohttp import web

from stagewire.api.authentication import API_KEY_HEADER, REQUEST_ID_PREFIXES, check_local_origin, read_api_key
from stagewire.api.body_reader import BodyReader
from stagewire.api.conversation_ids import CONVERSATION_HEADERS
from stagewire.api.errors import (
    BEST_EFFORT_HEADER,
    ERASED_HEADER,
    IDEMPOTENCY_HEADER,
    MAY_EXIST_HEADER,
    RETRY_HEADERS,
    ApiError,
    InvalidRequestError,
)
from stagewire.api.listener import Listener, serve_routes
from stagewire.api.sse import (
    DIGEST_HEADER,
    KEEP_ALIVE_FRAME,
    KEEP_ALIVE_INTERVAL_S,
    SSE_HEADERS,
    ChunkedResponse,
    read_last_event_id,
    render_error_frames,
    render_message_error_frames,
    render_response_error_frames,
)
from stagewire.api.trace_context import TRACEPARENT_HEADER, read_traceparent
from stagewire.client.async_client import AsyncClient
from stagewire.client.errors import ClientError, StatusError, UnreachableError
from stagewire.client.event_stream import EventStream

_FORWARDED_HEADERS = (
    *("Content-Type", "X-Request-Id", DIGEST_HEADER, ERASED_HEADER, MAY_EXIST_HEADER, IDEMPOTENCY_HEADER),
    *("Retry-After", "x-should-retry", "WWW-Authenticate", "Allow"),
)
_ERROR_RENDERERS = {
    REQUEST_ID_PREFIXES["responses"]: render_response_error_frames,
    REQUEST_ID_PREFIXES["messages"]: render_message_error_frames,
}
_GENERATION_PATHS = ("/v1/chat/completions", "/v1/completions", "/v1/responses", "/v1/messages")
_KEY_CHECK_INTERVAL_S = 5.0
# A non-streaming request's body is kept until its answer. This fits 1,024 prompts of 32,768 tokens at 8 bytes a token.
_BODY_BUDGET_BYTES = 256 * 2**20
_RESUME_BUDGET_BYTES = 256 * 2**20  # For the bodies of accepted streams. Further streams resume by their ids.


class _StreamFlag(msgspec.Struct):
    stream: bool | None = None


class _Proxy:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._body_reader = BodyReader(budget_bytes=_BODY_BUDGET_BYTES)
        self._key_check_expires_at = 0.0
        self._retained_bytes = 0

    async def forward_request(self, request: web.Request) -> web.StreamResponse:
        await self._check_access(request)
        _check_header_encoding(request)
        path = str(request.rel_url)
        names = BEST_EFFORT_HEADER, *CONVERSATION_HEADERS
        headers = {name: request.headers[name] for name in names if name in request.headers}
        if traceparent := read_traceparent(request.headers):
            headers[TRACEPARENT_HEADER] = traceparent
        api_key = read_api_key(request)
        idempotency_key = request.headers.get(IDEMPOTENCY_HEADER)
        async with contextlib.AsyncExitStack() as exit_stack:
            async with self._body_reader.read_body(request) as content:
                body = content if request.method == "POST" else None
                if not _is_streaming(request, content):
                    result = await self._client.send_request(
                        request.method,
                        path,
                        body,
                        api_key=api_key,
                        idempotency_key=idempotency_key,
                        extra_headers=headers,
                    )
                    return web.Response(status=result.status, body=result.body, headers=_select_headers(result.headers))
                stream = self._client.stream_events(
                    path,
                    body,
                    api_key=api_key,
                    idempotency_key=idempotency_key,
                    extra_headers=headers,
                    last_event_id=read_last_event_id(request.headers),
                    digest=request.headers.get(DIGEST_HEADER),
                )
                await exit_stack.enter_async_context(stream)
            exit_stack.enter_context(self._retain_body(stream, len(content)))
            del content, body
            return await _relay_stream(request, stream)

    @contextlib.contextmanager
    def _retain_body(self, stream: EventStream, body_bytes: int) -> Iterator[None]:
        if self._retained_bytes + body_bytes > _RESUME_BUDGET_BYTES:
            stream.discard_body()
            body_bytes = 0
        self._retained_bytes += body_bytes
        try:
            yield
        finally:
            self._retained_bytes -= body_bytes

    async def check_liveness(self, request: web.Request) -> web.Response:
        return web.json_response({"status": "ok"})

    async def _check_access(self, request: web.Request) -> None:
        """Entry nodes without API keys trust every local process, so the proxy must apply their restrictions."""
        try:
            if not ipaddress.ip_address(request.remote or "0.0.0.0").is_loopback:
                raise ApiError(403, "forbidden_host", "Entry nodes without API keys serve loopback clients only.")
            check_local_origin(request)
        except ApiError:
            if request.path != "/health" and not await self._is_api_key_required():
                raise

    async def _is_api_key_required(self) -> bool:
        if monotonic() < self._key_check_expires_at:
            return True
        try:
            await self._client.send_request("GET", "/v1/models")
        except StatusError as error:
            if error.status != 401:
                raise
            self._key_check_expires_at = monotonic() + _KEY_CHECK_INTERVAL_S
            return True
        return False


class _ForwardedError(ApiError):
    """An entry node's error response, unchanged."""

    def __init__(self, error: StatusError) -> None:
        super().__init__(
            error.status,
            error.code or "invalid_entry_response",
            error.message or str(error),
            headers=_select_headers(error.headers),
        )
        self._body = error.body

    def render_body(self, path: str = "") -> bytes:
        return self._body


@contextlib.asynccontextmanager
async def serve_proxy(client: AsyncClient, http_address: str) -> AsyncIterator[Listener]:
    """Serve until the block exits. `client` must have no API key of its own."""
    proxy = _Proxy(client)
    routes = [
        web.get("/v1/{path:.+}", proxy.forward_request, allow_head=False),
        web.post("/v1/{path:.+}", proxy.forward_request),
        web.delete("/v1/{path:.+}", proxy.forward_request),
        web.post("/{path:(de)?tokenize}", proxy.forward_request),
        web.get("/tokenizer_info", proxy.forward_request),
        web.get("/health", proxy.forward_request),
        web.get("/live", proxy.check_liveness),
    ]
    async with serve_routes(routes, http_address, _translate_error) as listener:
        yield listener


async def _relay_stream(request: web.Request, stream: EventStream) -> web.StreamResponse:
    response = ChunkedResponse(headers={**SSE_HEADERS, **_select_headers(stream.response_headers)})
    await response.prepare(request)
    written_at = monotonic()

    async def write_frames(frames: bytes) -> None:
        nonlocal written_at
        written_at = monotonic()
        await response.write(frames)

    async def send_keep_alives() -> None:
        with contextlib.suppress(OSError):
            while True:
                await asyncio.sleep(written_at + KEEP_ALIVE_INTERVAL_S - monotonic())
                if monotonic() >= written_at + KEEP_ALIVE_INTERVAL_S:
                    await write_frames(KEEP_ALIVE_FRAME)

    keep_alive_task = asyncio.create_task(send_keep_alives())
    try:
        while events := await stream.read_events():
            await write_frames(b"".join([event.raw for event in events]))
    except ClientError as error:
        failure = _translate_error(error)
        renderers = (item for prefix, item in _ERROR_RENDERERS.items() if (stream.request_id or "").startswith(prefix))
        render_frames = next(renderers, render_error_frames)
        await write_frames(render_frames(failure.code, failure.message))
    finally:
        keep_alive_task.cancel()
    return response


def _check_header_encoding(request: web.Request) -> None:
    """aiohttp cannot send bytes that are not UTF-8, and dropping them would make different keys equal."""
    for name in (
        "Authorization",
        API_KEY_HEADER,
        IDEMPOTENCY_HEADER,
        BEST_EFFORT_HEADER,
        DIGEST_HEADER,
        *CONVERSATION_HEADERS,
    ):
        try:
            request.headers.get(name, "").encode()
        except UnicodeError:
            raise InvalidRequestError(name, f"The proxy forwards `{name}` only if it is ASCII or UTF-8.") from None


def _is_streaming(request: web.Request, body: bytes) -> bool:
    if request.method == "DELETE":
        return False
    if request.method != "POST":
        has_flag = request.query.get("stream", "").lower() in ("true", "1")
        return request.path.endswith("/stream") or (has_flag and request.path.startswith("/v1/responses/"))
    if request.path not in _GENERATION_PATHS:  # A token count takes the body of a streaming request.
        return False
    try:
        return bool(msgspec.json.decode(body.decode("utf-8-sig"), type=_StreamFlag, strict=False).stream)
    except (UnicodeError, msgspec.DecodeError, RecursionError):
        return False  # The entry node reports the cause.


def _select_headers(headers: Mapping[str, str]) -> dict[str, str]:
    return {name: headers[name] for name in _FORWARDED_HEADERS if name in headers}


def _translate_error(error: Exception) -> ApiError:
    if isinstance(error, StatusError):
        return _ForwardedError(error)
    if isinstance(error, UnreachableError):
        return ApiError(503, "entry_unreachable", str(error), headers={**RETRY_HEADERS, **error.headers})
    if isinstance(error, ClientError):
        return ApiError(502, "invalid_entry_response", str(error))
    return ApiError(500, "internal_error", f"The proxy failed with {type(error).__name__}.")
