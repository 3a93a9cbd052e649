"""Reads request bodies under a size limit, two timeouts and one memory budget for all connections."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError

from stagewire.api.errors import RETRY_HEADERS, ApiError, InvalidRequestError

MAX_BODY_BYTES = 8 * 2**20
SMALL_BODY_BYTES = 16 * 2**10
BODY_BUDGET_BYTES = 64 * 2**20
BODY_IDLE_TIMEOUT_S = 10.0
BODY_TOTAL_TIMEOUT_S = 30.0


class BodyReader:
    """When the budget is exceeded, the largest unfinished upload is refused, so stalled uploads cannot exhaust it."""

    def __init__(self) -> None:
        self.buffered_bytes = 0
        self._uploads: dict[StreamReader, bytearray] = {}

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
                body = await self._receive_upload(content)
        except TimeoutError:
            message = f"The body stalled for {BODY_IDLE_TIMEOUT_S:g} s, or took more than {BODY_TOTAL_TIMEOUT_S:g} s."
            raise ApiError(408, "request_timeout", message) from None
        except (web.RequestPayloadError, HttpProcessingError):
            raise InvalidRequestError(None, "The body's transfer encoding is malformed.", "invalid_body") from None
        self.buffered_bytes += len(body)
        try:
            yield body
        finally:
            self.buffered_bytes -= len(body)

    async def _receive_upload(self, content: StreamReader) -> bytes:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + BODY_TOTAL_TIMEOUT_S
        buffer = self._uploads[content] = bytearray()
        try:
            async with asyncio.timeout(BODY_IDLE_TIMEOUT_S) as timeout:
                while (chunk := await content.readany()) and content in self._uploads:
                    _check_body_size(len(buffer) + len(chunk))
                    buffer += chunk
                    self.buffered_bytes += len(chunk)
                    del chunk  # Otherwise a stalled upload retains its last chunk outside the budget.
                    self._enforce_budget()
                    timeout.reschedule(min(deadline, loop.time() + BODY_IDLE_TIMEOUT_S))
            if error := content.exception():
                raise error
            return bytes(buffer)
        finally:
            self._release_upload(content)

    def _enforce_budget(self) -> None:
        while self.buffered_bytes > BODY_BUDGET_BYTES and self._uploads:
            largest = max(self._uploads, key=lambda content: len(self._uploads[content]))
            self._release_upload(largest)
            message = f"Concurrent request bodies exceed this node's budget of {BODY_BUDGET_BYTES} bytes."
            largest.set_exception(ApiError(429, "body_budget_exceeded", message, headers=RETRY_HEADERS))

    def _release_upload(self, content: StreamReader) -> None:
        if buffer := self._uploads.pop(content, None):
            self.buffered_bytes -= len(buffer)
            buffer.clear()


def _check_body_size(byte_count: int) -> None:
    if byte_count > MAX_BODY_BYTES:
        raise ApiError(413, "request_too_large", f"The body exceeds the limit of {MAX_BODY_BYTES // 2**20} MiB.")
