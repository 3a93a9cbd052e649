"""One non-streaming call, across any number of entry nodes."""

import asyncio
import contextlib
from collections.abc import Mapping
from pathlib import PurePosixPath
from time import monotonic

import msgspec

from stagewire.api.errors import ERASED_HEADER, IDEMPOTENCY_HEADER
from stagewire.client.entry_monitor import CONNECTION_ERRORS, Entry
from stagewire.client.entry_pool import CALL_TIMEOUT_S, EntryPool, HttpResponse, release_frames
from stagewire.client.errors import StatusError
from stagewire.client.hedging import get_upload_time_s, repeat_hedge, run_with_hedge
from stagewire.client.liveness import ResponseTimeout, renew_timeout
from stagewire.client.submission_retry import SubmissionRetry

HEDGE_INTERVAL_S = 15.0  # An answer with `store: false` is erased after 60 s, so four hedges can fetch it.


class _StoreFlag(msgspec.Struct):
    store: bool | None = None


class HttpCall:
    """A prompt's attempt on a suspected node stays open until another node has the prompt.

    Only that attempt can still get the answer if the API key has been revoked since.
    """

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
        self._retry = SubmissionRetry(resume_timeout_s, headers.get(IDEMPOTENCY_HEADER, ""))
        self._started_at = monotonic()
        self._has_server_error = False  # A write may take effect despite its 503.
        self._sent_entry: Entry | None = None  # Of the current attempt, once that has a connection.
        self._suspected_attempts: dict[Entry, asyncio.Task[HttpResponse]] = {}
        self._hedge_response: asyncio.Future[HttpResponse] = asyncio.get_running_loop().create_future()

    async def fetch_response(self) -> HttpResponse:
        if not self._is_generation:
            return await self._pool.try_entries(self._send_attempt)
        hedge = asyncio.create_task(repeat_hedge(self._send_hedge, HEDGE_INTERVAL_S, 0.0))
        hedge.add_done_callback(self._collect_response)
        try:
            return await run_with_hedge(self._retry.repeat_call(self._submit_prompt), self._hedge_response)
        finally:
            hedge.cancel()
            self._cancel_suspected_attempts()

    async def _submit_prompt(self) -> HttpResponse:
        try:
            return await self._pool.try_entries(self._run_attempt, has_timed_out=lambda: self._retry.has_timed_out)
        except StatusError as error:
            if error.status == 401:
                for attempt in asyncio.as_completed(self._suspected_attempts.values()):
                    with contextlib.suppress(*CONNECTION_ERRORS):
                        return await attempt
            raise

    async def _run_attempt(self, entry: Entry) -> HttpResponse:
        """The pool cancels this call if it suspects `entry`."""
        attempt = asyncio.create_task(self._send_attempt(entry))
        try:
            with self._retry.detect_cancellation():
                await asyncio.wait([attempt])
        except asyncio.CancelledError:
            attempt.add_done_callback(self._collect_response)
            earlier_attempt = self._suspected_attempts.get(entry)
            if self._sent_entry is entry and (earlier_attempt is None or earlier_attempt.done()):
                self._suspected_attempts[entry] = attempt
            else:
                attempt.cancel()
            raise
        finally:
            self._sent_entry = None
        return attempt.result()

    def _collect_response(self, task: asyncio.Task[HttpResponse]) -> None:
        if task.cancelled():
            return
        if error := task.exception():
            release_frames(error)
        elif not self._hedge_response.done():
            self._hedge_response.set_result(task.result())

    def _cancel_suspected_attempts(self) -> None:
        while self._suspected_attempts:
            self._suspected_attempts.popitem()[1].cancel()

    async def _send_hedge(self) -> HttpResponse | None:
        """Large bodies are not hedged, because their repeated uploads would saturate a slow link.

        A hedge takes its request over, so a stored call is hedged only after a probe has met a silent node.
        """
        if (entry := self._sent_entry) is None or get_upload_time_s(self._body):
            return None
        if (entry.failed_at < self._started_at or entry.is_congested) and _is_stored(self._body or b""):
            return None
        async with self._pool.session.post(
            entry.url + self._path,
            data=self._body,
            headers=self._headers,
            trace_request_ctx={"handle_sending": self._retry.record_sending},
        ) as response:
            content = await response.read()
        if response.status < 500:
            self._retry.record_response(response)
        return HttpResponse(response.status, response.headers, content) if response.status == 200 else None

    async def _send_attempt(self, entry: Entry) -> HttpResponse:
        self._retry.may_run_silently = lambda: False

        def handle_sending() -> None:
            """A prompt's acceptance has no response. It takes longer than a probe that is sent with it."""
            sent_at, self._sent_entry = monotonic(), entry
            self._retry.record_sending()
            self._retry.may_run_silently = lambda: not self._is_generation or entry.answered_at > sent_at
            if self._is_generation and len(self._pool.entries) > 1:
                self._pool.monitor.start_probe(entry)

        def is_suspected() -> bool:
            return attempt in self._suspected_attempts.values()

        def handle_renewal() -> None:
            if not is_suspected():
                self._retry.record_liveness()
                if self._retry.may_run_silently():  # A 401 would have arrived by now.
                    self._cancel_suspected_attempts()

        attempt = asyncio.current_task()
        timeout = ResponseTimeout(self._pool.monitor, CALL_TIMEOUT_S if self._retry.has_timed_out else self._timeout_s)
        renewal = renew_timeout(self._pool, entry, timeout, self._timeout_s, handle_renewal)
        try:
            async with (
                timeout,
                renewal if self._is_generation else contextlib.nullcontext(),
                self._pool.session.request(
                    self._method,
                    entry.url + self._path,
                    data=self._body,
                    headers=self._headers,
                    middlewares=[self._retry.observe_request],
                    trace_request_ctx={"handle_sending": handle_sending},
                ) as response,
            ):
                with self._retry.detect_interruption():
                    content = await response.read()
        finally:
            self._retry.has_timed_out |= timeout.has_expired and not is_suspected()
        if response.status < 400:
            return HttpResponse(response.status, response.headers, content)
        error = StatusError(response.status, response.headers, content)
        may_have_effect = self._retry.is_interrupted or self._has_server_error
        if self._method == "DELETE" and ERASED_HEADER in error.headers and may_have_effect:
            return _create_deletion_response(self._route)
        self._has_server_error |= error.is_retryable
        raise error


def _is_stored(body: bytes) -> bool:
    try:
        return msgspec.json.decode(body.decode("utf-8-sig"), type=_StoreFlag, strict=False).store is not False
    except (UnicodeError, msgspec.DecodeError, RecursionError):
        return True  # The entry node refuses it.


def _create_deletion_response(route: PurePosixPath) -> HttpResponse:
    """An erased id is 404, also for the retry of the DELETE that erased it."""
    body = {"id": route.name, "object": route.parent.name.removesuffix("s"), "deleted": True}
    return HttpResponse(200, {"Content-Type": "application/json"}, msgspec.json.encode(body))
