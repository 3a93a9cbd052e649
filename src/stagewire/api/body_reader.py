"""Reads request bodies under a size limit, two timeouts and one memory budget for all connections."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError

from stagewire.api.errors import (
    IDEMPOTENCY_HEADER,
    MAY_EXIST_HEADERS,
    RETRY_HEADERS,
    ApiError,
    InvalidRequestError,
    RefusalError,
)

MAX_BODY_BYTES = 8 * 2**20
SMALL_BODY_BYTES = 16 * 2**10
BODY_BUDGET_BYTES = 64 * 2**20
_BUDGET_TEMPLATE = "Concurrent request bodies exceed this node's budget of {} bytes."
BUDGET_MESSAGE = _BUDGET_TEMPLATE.format(BODY_BUDGET_BYTES)
BODY_IDLE_TIMEOUT_S = 10.0
BODY_TOTAL_TIMEOUT_S = 30.0
DISCARD_TIMEOUT_S = 5.0
_MAX_CONCURRENT_READS = 8


class ReadPacer:
    """Limits the chunks that all uploads together read in one loop iteration, so that tokens are not delayed."""

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READS)

    async def read_chunk(self, content: StreamReader) -> bytes:
        if not content.is_eof() and content.total_bytes > SMALL_BODY_BYTES:
            async with self._semaphore:
                await asyncio.sleep(0)
        return await content.readany()

    async def discard_body(self, content: StreamReader) -> None:
        """Many clients read the response only after sending the whole body, and closing earlier would reset them."""
        with contextlib.suppress(OSError, web.RequestPayloadError, HttpProcessingError):
            async with asyncio.timeout(DISCARD_TIMEOUT_S):
                while await self.read_chunk(content):
                    pass


class BodyReader:
    """When the budget is exceeded, the largest unfinished upload is refused, so stalled uploads cannot exhaust it."""

    def __init__(
        self, record_refusal: Callable[[ApiError], None] = lambda error: None, budget_bytes: int | None = None
    ) -> None:
        self._budget_bytes = budget_bytes
        self._record_refusal = record_refusal
        self._buffered_bytes = 0
        self._uploads: dict[asyncio.Timeout, bytearray] = {}  # Expiring the timeout interrupts the upload.
        self._pacer = ReadPacer()

    @contextlib.asynccontextmanager
    async def read_body(self, request: web.Request) -> AsyncIterator[bytes]:
        """Yield the body, which counts against the budget until the block exits."""
        if request.headers.get("Content-Encoding", "identity").lower() != "identity":
            message = "Compressed bodies are not supported. Omit `Content-Encoding`."
            raise InvalidRequestError("Content-Encoding", message, "unsupported_encoding")
        _check_body_size(request.content_length or 0)
        content = request.content
        try:
            if content.is_eof() and content.total_bytes <= SMALL_BODY_BYTES:
                body = content.read_nowait()
            else:
                body = await self._receive_upload(content, may_exist=bool(request.headers.get(IDEMPOTENCY_HEADER)))
        except (web.RequestPayloadError, HttpProcessingError):
            raise InvalidRequestError(None, "The body's transfer encoding is malformed.", "invalid_body") from None
        self._buffered_bytes += len(body)
        try:
            yield body
        finally:
            self._buffered_bytes -= len(body)

    async def _receive_upload(self, content: StreamReader, *, may_exist: bool) -> bytes:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + BODY_TOTAL_TIMEOUT_S
        timeout = asyncio.timeout(BODY_IDLE_TIMEOUT_S)
        buffer = self._uploads[timeout] = bytearray()
        try:
            with contextlib.suppress(TimeoutError):
                async with timeout:
                    while not content.at_eof() and timeout in self._uploads:
                        timeout.reschedule(min(deadline, loop.time() + BODY_IDLE_TIMEOUT_S))
                        self._append_chunk(timeout, await self._pacer.read_chunk(content))
            if timeout not in self._uploads:
                message = _BUDGET_TEMPLATE.format(self._get_budget_bytes())
                error = RefusalError("body_budget_exceeded", message, RETRY_HEADERS, may_exist=may_exist)
                self._record_refusal(error)
                raise error
            if timeout.expired():
                message = f"The body stalled for {BODY_IDLE_TIMEOUT_S:g} s, or took over {BODY_TOTAL_TIMEOUT_S:g} s."
                raise ApiError(408, "request_timeout", message, headers=MAY_EXIST_HEADERS if may_exist else {})
            return bytes(buffer)
        finally:
            self._release_upload(timeout)

    def _append_chunk(self, timeout: asyncio.Timeout, chunk: bytes) -> None:
        if (buffer := self._uploads.get(timeout)) is None:
            return
        _check_body_size(len(buffer) + len(chunk))
        buffer += chunk
        self._buffered_bytes += len(chunk)
        while self._buffered_bytes > self._get_budget_bytes() and self._uploads:
            largest = max(self._uploads, key=lambda key: len(self._uploads[key]))
            self._release_upload(largest)
            if not largest.expired():
                largest.reschedule(0)

    def _get_budget_bytes(self) -> int:
        return self._budget_bytes or BODY_BUDGET_BYTES

    def _release_upload(self, timeout: asyncio.Timeout) -> None:
        if buffer := self._uploads.pop(timeout, None):
            self._buffered_bytes -= len(buffer)
            buffer.clear()


def _check_body_size(byte_count: int) -> None:
    if byte_count > MAX_BODY_BYTES:
        raise ApiError(413, "request_too_large", f"The body exceeds the limit of {MAX_BODY_BYTES // 2**20} MiB.")
