"""One non-streaming call, across any number of entry nodes."""

import contextlib
import functools
from collections.abc import Mapping
from pathlib import PurePosixPath
from time import monotonic

import msgspec

from stagewire.api.errors import ERASED_HEADER, IDEMPOTENCY_HEADER
from stagewire.client.entry_monitor import Entry
from stagewire.client.entry_pool import CALL_TIMEOUT_S, EntryPool, HttpResponse
from stagewire.client.errors import StatusError
from stagewire.client.liveness import ResponseTimeout, renew_timeout
from stagewire.client.submission_retry import SubmissionRetry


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
        self._retry = SubmissionRetry(resume_timeout_s, headers.get(IDEMPOTENCY_HEADER, ""))
        self._has_server_error = False  # A write may take effect despite its 503.

    async def fetch_response(self) -> HttpResponse:
        try_entries = functools.partial(self._pool.try_entries, self._send_attempt)
        if not self._is_generation:
            return await try_entries()
        return await self._retry.repeat_call(lambda: try_entries(has_timed_out=lambda: self._retry.has_timed_out))

    async def _send_attempt(self, entry: Entry) -> HttpResponse:
        self._retry.may_run_silently = lambda: False

        def handle_sending() -> None:
            """A prompt's acceptance has no response. It takes longer than a probe that is sent with it."""
            sent_at = monotonic()
            self._retry.record_sending()
            self._retry.may_run_silently = lambda: not self._is_generation or entry.answered_at > sent_at
            if self._is_generation and len(self._pool.entries) > 1:
                self._pool.monitor.start_probe(entry)

        timeout = ResponseTimeout(self._pool.monitor, CALL_TIMEOUT_S if self._retry.has_timed_out else self._timeout_s)
        renewal = renew_timeout(self._pool, entry, timeout, self._timeout_s, self._retry.record_liveness)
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
            self._retry.has_timed_out |= timeout.has_expired
        if response.status < 400:
            return HttpResponse(response.status, response.headers, content)
        error = StatusError(response.status, response.headers, content)
        may_have_effect = self._retry.is_interrupted or self._has_server_error
        if self._method == "DELETE" and ERASED_HEADER in error.headers and may_have_effect:
            return _create_deletion_response(self._route)
        self._has_server_error |= error.is_retryable
        raise error


def _create_deletion_response(route: PurePosixPath) -> HttpResponse:
    """An erased id is 404, also for the retry of the DELETE that erased it."""
    body = {"id": route.name, "object": route.parent.name.removesuffix("s"), "deleted": True}
    return HttpResponse(200, {"Content-Type": "application/json"}, msgspec.json.encode(body))
