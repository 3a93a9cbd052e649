"""Reads request bodies under a size limit, two timeouts and one memory budget for all connections."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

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
from stagewire.api.sender import Sender, get_class_weight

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


@dataclass(eq=False)
class _Body:
    sender: Sender
    timeout: asyncio.Timeout  # Expiring it interrupts the upload, or the block of `read_body`.
    buffer: bytearray = field(default_factory=bytearray)  # Of an unfinished upload.
    byte_count: int = 0
    is_refused: bool = False


class BodyReader:
    """When the budget is exceeded, it refuses a body of the tenant, and then of the user, that holds the most bytes."""

    def __init__(
        self, record_refusal: Callable[[ApiError], None] = lambda error: None, budget_bytes: int | None = None
    ) -> None:
        self._budget_bytes = budget_bytes
        self._record_refusal = record_refusal
        self._buffered_bytes = 0
        self._refusable_bodies: dict[int, _Body] = {}  # By the `id` of the request, in the order of their arrival.
        self._pacer = ReadPacer()

    @contextlib.asynccontextmanager
    async def read_body(
        self, request: web.Request, sender: Sender | None = None, *, is_refusable: bool = False
    ) -> AsyncIterator[bytes]:
        """Yield the body, which counts against the budget until the block exits.

        An unfinished upload can always be refused. With `is_refusable`, a refusal can also interrupt the block.
        """
        if request.headers.get("Content-Encoding", "identity").lower() != "identity":
            message = "Compressed bodies are not supported. Omit `Content-Encoding`."
            raise InvalidRequestError("Content-Encoding", message, "unsupported_encoding")
        _check_body_size(request.content_length or 0)
        may_exist = bool(request.headers.get(IDEMPOTENCY_HEADER))
        body = self._refusable_bodies[id(request)] = _Body(sender or Sender(), asyncio.timeout(None))
        try:
            async with body.timeout:
                content = await self._receive_body(request.content, body)
                if not is_refusable:
                    del self._refusable_bodies[id(request)]
                yield content
        except TimeoutError:
            if body.is_refused:
                message = _BUDGET_TEMPLATE.format(self._get_budget_bytes())
                error = RefusalError("body_budget_exceeded", message, RETRY_HEADERS, may_exist=may_exist)
                self._record_refusal(error)
                raise error from None
            if not body.timeout.expired():
                raise
            message = f"The body stalled for {BODY_IDLE_TIMEOUT_S:g} s, or took over {BODY_TOTAL_TIMEOUT_S:g} s."
            raise ApiError(408, "request_timeout", message, headers=MAY_EXIST_HEADERS if may_exist else {}) from None
        finally:
            self._refusable_bodies.pop(id(request), None)
            self._release_body(body)

    def set_sender(self, request: web.Request, sender: Sender) -> None:
        """Call it inside `read_body`, once the body has shown its user and its class."""
        if body := self._refusable_bodies.get(id(request)):
            body.sender = sender

    async def _receive_body(self, content: StreamReader, body: _Body) -> bytes:
        try:
            if content.is_eof() and content.total_bytes <= SMALL_BODY_BYTES:
                data = content.read_nowait()
                self._add_bytes(body, len(data))
                return data
            return await self._receive_upload(content, body)
        except (web.RequestPayloadError, HttpProcessingError):
            raise InvalidRequestError(None, "The body's transfer encoding is malformed.", "invalid_body") from None

    async def _receive_upload(self, content: StreamReader, body: _Body) -> bytes:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + BODY_TOTAL_TIMEOUT_S
        while not content.at_eof() and not body.is_refused:
            body.timeout.reschedule(min(deadline, loop.time() + BODY_IDLE_TIMEOUT_S))
            chunk = await self._pacer.read_chunk(content)
            _check_body_size(body.byte_count + len(chunk))
            if not body.is_refused:
                body.buffer += chunk
                self._add_bytes(body, len(chunk))
                self._enforce_budget()
        if body.is_refused:
            raise TimeoutError
        body.timeout.reschedule(None)
        data = bytes(body.buffer)
        body.buffer.clear()
        return data

    def _enforce_budget(self) -> None:
        while self._buffered_bytes > self._get_budget_bytes() and self._refusable_bodies:
            body = self._refusable_bodies.pop(self._select_refused_key())
            body.is_refused = True
            self._release_body(body)
            if not body.timeout.expired():
                body.timeout.reschedule(0)

    def _select_refused_key(self) -> int:
        """Of the heaviest sender, select the largest unfinished upload, or else the body that has waited the least."""
        byte_counts: defaultdict[Sender, int] = defaultdict(int)
        for body in self._refusable_bodies.values():
            byte_counts[body.sender] += body.byte_count
        loads = {sender: count / get_class_weight(sender.priority) for sender, count in byte_counts.items()}
        tenant_loads: defaultdict[str, float] = defaultdict(float)
        for sender, load in loads.items():
            tenant_loads[sender.tenant] += load / sender.weight
        heaviest = max(loads, key=lambda sender: (tenant_loads[sender.tenant], loads[sender]))
        bodies = {key: body for key, body in self._refusable_bodies.items() if body.sender == heaviest}
        return max(reversed(bodies), key=lambda key: len(bodies[key].buffer))

    def _get_budget_bytes(self) -> int:
        return self._budget_bytes or BODY_BUDGET_BYTES

    def _add_bytes(self, body: _Body, byte_count: int) -> None:
        body.byte_count += byte_count
        self._buffered_bytes += byte_count

    def _release_body(self, body: _Body) -> None:
        self._add_bytes(body, -body.byte_count)
        body.buffer.clear()


def _check_body_size(byte_count: int) -> None:
    if byte_count > MAX_BODY_BYTES:
        raise ApiError(413, "request_too_large", f"The body exceeds the limit of {MAX_BODY_BYTES // 2**20} MiB.")
