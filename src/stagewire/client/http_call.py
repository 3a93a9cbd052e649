"""One non-streaming call, across any number of entry nodes."""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping
from pathlib import PurePosixPath

import aiohttp
import msgspec

from stagewire.api.errors import ERASED_HEADER
from stagewire.client.entry_monitor import Entry
from stagewire.client.entry_pool import CALL_TIMEOUT_S, EntryPool, HttpResponse
from stagewire.client.errors import StatusError, UnreachableError
from stagewire.client.liveness import renew_timeout
from stagewire.client.retry import RetrySchedule

_GATEWAY_STATUSES = (502, 504)  # A load balancer has lost the entry node, which may have accepted the request.


class HttpCall:
    def __init__(
        self,
        pool: EntryPool,
        method: str,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str],
        resume_timeout_s: float,
    ) -> None:
        self._pool = pool
        self._method = method
        self._path = path
        self._route = PurePosixPath(path.partition("?")[0])
        self._body = body
        self._headers = headers
        self._is_generation = method == "POST" and self._route.name != "cancel"
        self._timeout_s = max(CALL_TIMEOUT_S, resume_timeout_s if self._is_generation else 0.0)
        self._retries = RetrySchedule(resume_timeout_s)
        self._is_interrupted = False  # An attempt reached a node, and got no complete response.
        self._has_server_error = False  # A write may take effect despite its 503.
        self._has_timed_out = False

    async def fetch_response(self) -> HttpResponse:
        """A generation that may have been accepted is retried, by its idempotency key, as long as a stream is."""
        while True:
            try:
                return await self._pool.try_entries(self._send_attempt)
            except (StatusError, UnreachableError) as error:
                is_final = isinstance(error, StatusError) and not error.is_retryable
                if is_final or self._has_timed_out or not (self._is_generation and self._is_interrupted):
                    raise
            await self._retries.wait_for_retry("the request")

    async def _send_attempt(self, entry: Entry) -> HttpResponse:
        timeout = asyncio.timeout(self._timeout_s)
        renewal = renew_timeout(self._pool, entry, timeout, self._timeout_s, self._record_liveness)
        try:
            async with (
                timeout,
                renewal if self._is_generation else contextlib.nullcontext(),
                self._pool.session.request(
                    self._method,
                    entry.url + self._path,
                    data=self._body,
                    headers=self._headers,
                    middlewares=[self._observe_request],
                ) as response,
            ):
                with self._detect_interruption():
                    content = await response.read()
        finally:
            self._has_timed_out |= timeout.expired()
        if response.status < 400:
            return HttpResponse(response.status, response.headers, content)
        error = StatusError(response.status, response.headers, content)
        may_have_effect = self._is_interrupted or self._has_server_error
        if self._method == "DELETE" and ERASED_HEADER in error.headers and may_have_effect:
            return _create_deletion_response(self._route)
        self._has_server_error |= error.is_retryable
        self._is_interrupted |= error.status in _GATEWAY_STATUSES
        raise error

    async def _observe_request(
        self, request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        """A middleware also sees the failure after which aiohttp repeats a DELETE by itself."""
        with self._detect_interruption():
            return await send_request(request)

    @contextlib.contextmanager
    def _detect_interruption(self) -> Iterator[None]:
        try:
            yield
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            raise
        except BaseException:  # The pool cancels an attempt on a node that it suspects.
            self._is_interrupted = True
            raise

    def _record_liveness(self) -> None:
        self._retries.record_success()
        self._has_timed_out = False


def _create_deletion_response(route: PurePosixPath) -> HttpResponse:
    """An erased id is 404, also for the retry of the DELETE that erased it."""
    body = {"id": route.name, "object": route.parent.name.removesuffix("s"), "deleted": True}
    return HttpResponse(200, {"Content-Type": "application/json"}, msgspec.json.encode(body))
