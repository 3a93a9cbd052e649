"""Repeats a prompt that an entry node may have accepted. Its idempotency key prevents a second run."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

import aiohttp

from stagewire.api.errors import MAY_EXIST_HEADER
from stagewire.client.entry_monitor import GATEWAY_STATUSES
from stagewire.client.errors import StatusError, UnreachableError
from stagewire.client.retry import RetrySchedule

T = TypeVar("T")


class SubmissionRetry:
    def __init__(self, timeout_s: float) -> None:
        self.is_interrupted = False  # An attempt reached a node, and got no complete response.
        self.has_timed_out = False
        self.may_run_silently = False  # The current attempt's node may be running the request without a response.
        self._has_live_node = False  # The node of the current attempt has answered a probe during it.
        self._retries = RetrySchedule(timeout_s)

    async def repeat_call(self, call: Callable[[], Awaitable[T]]) -> T:
        """Repeat a failed `call` for up to `timeout_s`, if an attempt was interrupted and none has timed out."""
        while True:
            try:
                return await call()
            except (StatusError, UnreachableError) as error:
                is_final = isinstance(error, StatusError) and not (
                    error.is_retryable or MAY_EXIST_HEADER in error.headers
                )
                if is_final or self.has_timed_out or not self.is_interrupted:
                    raise
            await self._retries.wait_for_retry("the request")

    async def observe_request(
        self, request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        """A middleware also sees the failure after which aiohttp repeats a DELETE by itself."""
        self._has_live_node = False
        with self.detect_interruption():
            response = await send_request(request)
        if response.status in GATEWAY_STATUSES:
            self._record_interruption()
        return response

    @contextlib.contextmanager
    def detect_interruption(self) -> Iterator[None]:
        try:
            yield
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            raise
        except asyncio.CancelledError:  # The pool cancels an attempt on a node that it suspects.
            if self.may_run_silently or self._has_live_node:
                self._record_interruption()
            raise
        except Exception:
            self._record_interruption()
            raise

    def record_liveness(self) -> None:
        self._has_live_node, self.has_timed_out = True, False

    def _record_interruption(self) -> None:
        """The loss of a node that was running the request restarts `timeout_s`. A slow refusal does not."""
        self.is_interrupted = True
        if self._has_live_node:
            self._retries.record_success()
