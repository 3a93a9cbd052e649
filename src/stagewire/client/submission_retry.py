"""Repeats a prompt that an entry node may have accepted. Its idempotency key prevents a second run."""

import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

import aiohttp

from stagewire.client.errors import StatusError, UnreachableError
from stagewire.client.retry import RetrySchedule

_GATEWAY_STATUSES = (502, 504)  # A load balancer has lost the entry node, which may have accepted the request.

T = TypeVar("T")


class SubmissionRetry:
    def __init__(self, timeout_s: float) -> None:
        self.is_interrupted = False  # An attempt reached a node, and got no complete response.
        self.has_timed_out = False
        self._retries = RetrySchedule(timeout_s)

    async def repeat_call(self, call: Callable[[], Awaitable[T]]) -> T:
        """Repeat a failed `call` for up to `timeout_s`, if an attempt was interrupted and none has timed out."""
        while True:
            try:
                return await call()
            except (StatusError, UnreachableError) as error:
                is_final = isinstance(error, StatusError) and not error.is_retryable
                if is_final or self.has_timed_out or not self.is_interrupted:
                    raise
            await self._retries.wait_for_retry("the request")

    async def observe_request(
        self, request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        """A middleware also sees the failure after which aiohttp repeats a DELETE by itself."""
        with self.detect_interruption():
            response = await send_request(request)
        self.is_interrupted |= response.status in _GATEWAY_STATUSES
        return response

    @contextlib.contextmanager
    def detect_interruption(self) -> Iterator[None]:
        try:
            yield
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            raise
        except BaseException:  # The pool cancels an attempt on a node that it suspects.
            self.is_interrupted = True
            raise

    def record_liveness(self) -> None:
        self._retries.record_success()
        self.has_timed_out = False
