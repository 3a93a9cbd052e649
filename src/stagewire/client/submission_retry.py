"""Repeats a prompt that an entry node may have accepted. Its idempotency key prevents a second run."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

import aiohttp
from multidict import CIMultiDict

from stagewire.api.errors import ERASED_HEADER, IDEMPOTENCY_HEADER, MAY_EXIST_HEADER, MAY_EXIST_HEADERS, RefusalError
from stagewire.client.entry_monitor import GATEWAY_STATUSES
from stagewire.client.errors import StatusError, UnreachableError
from stagewire.client.retry import RetrySchedule

# A refusal is repeated for this long while an unanswered attempt may still be accepted by a node that was stalled.
REFUSAL_TIMEOUT_S = 5.0

T = TypeVar("T")


class SubmissionRetry:
    def __init__(self, timeout_s: float, idempotency_key: str = "") -> None:
        self.is_interrupted = False  # An attempt reached a node, and got no complete response.
        self.has_timed_out = False
        # Returns whether the current attempt's node may be running the request without a response.
        self.may_run_silently: Callable[[], bool] = lambda: False
        self._idempotency_key = idempotency_key
        self._undecided_count = 0  # Attempts that were sent, and that no response has ruled out.
        self._has_live_node = False  # The node of the current attempt has answered a probe during it.
        self._retries = RetrySchedule(timeout_s)
        self._refusal_retries = RetrySchedule(min(timeout_s, REFUSAL_TIMEOUT_S))

    async def repeat_call(self, call: Callable[[], Awaitable[T]]) -> T:
        """Return the first success of `call`. The last error says whether the prompt may still run."""
        try:
            return await self._repeat_call(call)
        except (StatusError, UnreachableError) as error:
            if self._undecided_count:
                headers = CIMultiDict(error.headers)
                headers.update({**MAY_EXIST_HEADERS, IDEMPOTENCY_HEADER: self._idempotency_key})
                if isinstance(error, StatusError) and error.status == 429:
                    refusal = RefusalError(error.code or "overloaded", error.message, {}, may_exist=True)
                    raise StatusError(refusal.status, headers, refusal.render_body()) from None
                if isinstance(error, UnreachableError) or not _is_outcome(error):
                    error.headers = headers
            raise

    async def _repeat_call(self, call: Callable[[], Awaitable[T]]) -> T:
        """Repeat a failed `call` for up to `timeout_s`, if an attempt was interrupted and none has timed out."""
        while True:
            try:
                return await call()
            except (StatusError, UnreachableError) as error:
                retries = self._retries
                if isinstance(error, StatusError) and error.status == 429:
                    retries = self._refusal_retries
                    should_repeat = self._undecided_count > 0 and not retries.has_timed_out()
                else:
                    is_final = isinstance(error, StatusError) and not (
                        error.is_retryable or MAY_EXIST_HEADER in error.headers
                    )
                    should_repeat = self.is_interrupted and not is_final
                if self.has_timed_out or not should_repeat:
                    raise
            await retries.wait_for_retry("the request")

    def record_sending(self) -> None:
        self._undecided_count += 1

    async def observe_request(
        self, request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        """A middleware also sees the failure after which aiohttp repeats a DELETE by itself."""
        self._has_live_node = False
        with self.detect_interruption():
            response = await send_request(request)
            is_gateway_error = await _is_gateway_error(response)
        if is_gateway_error:
            self._record_interruption()
        else:
            self.record_response(response)
        return response

    def record_response(self, response: aiohttp.ClientResponse) -> None:
        """Call it for a response that an entry node has written."""
        if response.status >= 400 and MAY_EXIST_HEADER not in response.headers:
            self._undecided_count -= 1

    @contextlib.contextmanager
    def detect_interruption(self) -> Iterator[None]:
        try:
            with self.detect_cancellation():
                yield
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            raise
        except Exception:
            self._record_interruption()
            raise

    @contextlib.contextmanager
    def detect_cancellation(self) -> Iterator[None]:
        """The pool cancels an attempt on a node that it suspects."""
        try:
            yield
        except asyncio.CancelledError:
            if self.may_run_silently() or self._has_live_node:
                self._record_interruption()
            raise

    def record_liveness(self) -> None:
        self._has_live_node, self.has_timed_out = True, False

    def _record_interruption(self) -> None:
        """The loss of a node that was running the request restarts `timeout_s`. A slow refusal does not."""
        self.is_interrupted = True
        if self._has_live_node:
            self._retries.record_success()


def _is_outcome(error: StatusError) -> bool:
    """Return whether `error` reports that the request has failed or has been erased."""
    return ERASED_HEADER in error.headers or (error.status >= 500 and not error.is_retryable)


async def _is_gateway_error(response: aiohttp.ClientResponse) -> bool:
    """A load balancer may also answer 503 after it has forwarded the request. Only an entry node's error has a code."""
    if response.status == 503:
        return not StatusError(response.status, response.headers, await response.read()).code
    return response.status in GATEWAY_STATUSES
