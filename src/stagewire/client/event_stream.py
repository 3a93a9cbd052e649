"""One request's events, each delivered once and in order, across any number of connections."""

import asyncio
import contextlib
import functools
import math
import time
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Self

import aiohttp
import msgspec

from stagewire.api.body_reader import MAX_BODY_BYTES
from stagewire.api.errors import ERASED_HEADER, IDEMPOTENCY_HEADER
from stagewire.api.sse import DIGEST_HEADER, RESUME_STATE_HEADER
from stagewire.client.entry_monitor import CONNECTION_ERRORS, Entry, EntryMonitor, Health
from stagewire.client.entry_pool import CALL_TIMEOUT_S, EntryPool, release_frames
from stagewire.client.errors import ClientError, StatusError, UnreachableError
from stagewire.client.events import EventOrder, EventParser, ServerEvent
from stagewire.client.hedging import (
    CONCURRENT_RESUME_HEDGE_COUNT,
    HEDGE_TIMEOUT_S,
    get_upload_time_s,
    repeat_hedge,
    run_with_hedge,
)
from stagewire.client.liveness import ResponseTimeout, renew_timeout
from stagewire.client.retry import RetrySchedule
from stagewire.client.submission_retry import SubmissionRetry

# An entry node sends a keep-alive every 5 s, so this timeout finds a single dead connection to a live node.
READ_TIMEOUT_S = 12.0


class ConnectionRecord(msgspec.Struct, omit_defaults=True):
    url: str
    opened_at: float  # Unix seconds of the 200.
    lost_at: float | None = None
    is_truncated: bool = False  # The body ended cleanly before the stream did, which a stock SDK takes for success.


@dataclass
class _Connection:
    entry: Entry
    response: aiohttp.ClientResponse
    record: ConnectionRecord
    monitor: EntryMonitor
    parser: EventParser = field(default_factory=EventParser)
    unread_chunk: bytes = b""
    has_chunks: bool = False
    has_events: bool = False

    async def read_chunk(self) -> bytes:
        async with ResponseTimeout(self.monitor, READ_TIMEOUT_S):
            return await self.response.content.readany()


class EventStream:
    """Use it with `async with`, which returns once the request is accepted, and then with `async for`.

    While its entry node is suspected, a hedge resumes the stream on another. The first of the two to deliver is kept.
    A resume repeats the POST, because a node can then continue it without a majority of the request's stores. It
    appends the signed token ids, so that a node which lacks them does not generate them again.
    """

    def __init__(
        self,
        pool: EntryPool,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str],
        last_event_id: int | None,
        resume_timeout_s: float,
    ) -> None:
        self.request_id: str | None = None
        self.response_headers: Mapping[str, str] = {}
        self.connections: list[ConnectionRecord] = []
        self.not_found_times: dict[str, float] = {}  # By URL: Unix seconds of a 404 after the acceptance.
        self._pool = pool
        self._path = path
        self._body = body
        self._headers = headers
        self._retries = RetrySchedule(resume_timeout_s)
        self._submission = SubmissionRetry(resume_timeout_s, headers.get(IDEMPOTENCY_HEADER, ""))
        self._connection: _Connection | None = None
        self._resume_state = b""  # The longest of the earlier connections.
        self._resume_items = b""
        self._hedge: asyncio.Task[_Connection | None] | None = None
        self._last_entry: Entry | None = None
        # The query of a GET may set the first index, as `starting_after` does.
        self._order = EventOrder(last_event_id, is_first_index_known="?" not in path)
        self._is_finished = False
        self._token_at = math.inf  # Of the last token. A stream that has none is resumed last.
        self._unread_events: deque[ServerEvent] = deque()

    @property
    def last_event_id(self) -> int | None:
        return self._order.last_event_id

    async def __aenter__(self) -> Self:
        await self._connect()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> ServerEvent:
        if not self._unread_events:
            self._unread_events = deque(await self.read_events())
        if not self._unread_events:
            raise StopAsyncIteration
        return self._unread_events.popleft()

    def close(self) -> None:
        """Disconnect. The request is not cancelled."""
        self._is_finished, self._body = True, None
        self._cancel_hedge()
        self._disconnect()

    def discard_body(self) -> None:
        """Resume by the request's id from now on. Call it only after the acceptance."""
        if self._body is not None and self.request_id:
            self._path, self._body = f"/v1/requests/{self.request_id}/stream", None

    async def read_events(self) -> list[ServerEvent]:
        """Return at least one event, or none at the end of the stream."""
        if self._unread_events:
            events, self._unread_events = list(self._unread_events), deque()
            return events
        while not self._is_finished:
            if self._order.error:
                raise self._order.error
            if self._connection is None:
                await (self._resume() if self.connections else self._connect())
            elif events := await self._read_chunk(self._connection):
                return events
        return []

    async def _read_chunk(self, connection: _Connection) -> list[ServerEvent]:
        has_timed_out = False
        try:
            chunk, connection.unread_chunk = connection.unread_chunk or await connection.read_chunk(), b""
            connection.record.is_truncated = not chunk
        except CONNECTION_ERRORS as error:
            release_frames(error)
            chunk, has_timed_out = b"", isinstance(error, TimeoutError)
        if not chunk and self._hedge is None:
            await self._pool.monitor.resume_queue.wait_for_turn(self._token_at)
        elif not chunk and self._hedge and not (self._hedge.done() or has_timed_out):
            await asyncio.wait([self._hedge], timeout=READ_TIMEOUT_S)  # A new resume would repeat its work.
        if self._is_finished:  # Another task closed the stream.
            return []
        if not chunk:
            # A timeout may be a stall of this process or of all nodes, so the same node gets one more connection.
            self._handle_connection_loss(connection, is_entry_lost=not (has_timed_out and connection.has_chunks))
            return []
        entry, connection.has_chunks = connection.entry, True
        entry.record_chunk(self._start_hedge, is_first=not connection.has_events)
        events = self._order.accept_events(connection.parser.parse_chunk(chunk))
        self._resume_items = self._resume_items or connection.parser.resume_items
        if events or chunk.startswith(b":"):
            self._retries.record_success()
        if events:
            connection.has_events = True
            self._token_at = math.inf if self.last_event_id is None else entry.chunk_received_at
            self._cancel_hedge()  # It started before these events.
            if entry.health == Health.UNREACHABLE:
                entry.health = Health.HEALTHY
            if self._order.is_done:
                self.close()
        return events

    async def _connect(self) -> None:
        try_entries = functools.partial(
            self._pool.try_entries, self._open_connection, self._last_entry, has_timed_out=self._retries.has_timed_out
        )
        is_submission = self._body is not None and not self.connections
        self._adopt_connection(await (self._submission.repeat_call(try_entries) if is_submission else try_entries()))

    async def _open_connection(self, entry: Entry) -> _Connection:
        path, body, headers = self._path, self._body, dict(self._headers)
        if self.last_event_id is not None:
            headers["Last-Event-ID"] = str(self.last_event_id)
        if digest := self.response_headers.get(DIGEST_HEADER):
            headers[DIGEST_HEADER] = digest
        if body is not None:
            resume_state = self._get_resume_state() + (self._resume_items and b"\n" + self._resume_items)
            if len(body) + len(resume_state) > MAX_BODY_BYTES:  # After a 413, the resume would need a majority.
                resume_state = b""
            body, headers[RESUME_STATE_HEADER] = body + resume_state, str(len(resume_state))
        timeout = ResponseTimeout(self._pool.monitor, READ_TIMEOUT_S)
        # No keep-alive precedes the 200, and a new prompt may queue for the parser and the schema compiler.
        renewal = renew_timeout(self._pool, entry, timeout, READ_TIMEOUT_S)
        total_timeout = ResponseTimeout(self._pool.monitor, 2 * CALL_TIMEOUT_S)
        try:
            async with total_timeout, timeout, contextlib.nullcontext() if body is None else renewal:
                response = await self._send_request(entry, path, body, headers)
        finally:
            self._submission.has_timed_out |= timeout.has_expired or total_timeout.has_expired
        self._pool.stream_responses.add(response)
        if response.status != 200:
            async with response, ResponseTimeout(self._pool.monitor, READ_TIMEOUT_S):
                if response.status == 404 and self.connections:
                    self.not_found_times[entry.url] = time.time()
                    is_certain = ERASED_HEADER in response.headers or len(self.not_found_times) == len(
                        self._pool.entries
                    )
                    if not is_certain:  # Its stores may be beyond a partition.
                        raise ConnectionError(f"it does not know request {self.request_id}")
                error = StatusError(response.status, response.headers, await response.read())
            if body is None or not self.connections or not _is_body_refused(error):
                raise error
            self.discard_body()
            return await self._open_connection(entry)
        return _Connection(entry, response, ConnectionRecord(entry.url, time.time()), self._pool.monitor)

    async def _send_request(
        self, entry: Entry, path: str, body: bytes | None, headers: Mapping[str, str]
    ) -> aiohttp.ClientResponse:
        """The monitor detects no frozen node behind a load balancer, so a POST without a response is hedged."""
        url = entry.url
        send = functools.partial(
            self._pool.session.request,
            headers=headers,
            trace_request_ctx={"handle_sending": self._submission.record_sending},
        )
        call = send(
            "GET" if body is None else "POST", url + path, data=body, middlewares=[self._submission.observe_request]
        )
        if body is None:
            return await call
        if is_by_id := bool(self.request_id and get_upload_time_s(body)):  # That needs a majority, but no upload.
            path, body = f"/v1/requests/{self.request_id}/stream", None
        hedge_lock, accepted_hedges = asyncio.Lock(), list[aiohttp.ClientResponse]()

        async def send_hedge() -> aiohttp.ClientResponse | None:
            if not self._pool.monitor.may_hedge(entry):
                return None
            async with contextlib.nullcontext() if self.request_id else hedge_lock:
                response = await send("GET" if is_by_id else "POST", url + path, data=body)
            if response.status == 200:
                accepted_hedges.append(response)
                return response
            if response.status < 500:
                self._submission.record_response(response)
            response.close()
            return None

        async def send_original() -> aiohttp.ClientResponse:
            """A refusal rules out a run only together with that of the open hedge."""
            if 400 <= (response := await call).status < 500:
                await response.read()
                async with hedge_lock:
                    pass
            return response

        interval_s = HEDGE_TIMEOUT_S / (CONCURRENT_RESUME_HEDGE_COUNT if self.request_id else 1)
        hedge = asyncio.create_task(repeat_hedge(send_hedge, interval_s, get_upload_time_s(body)))
        response = None
        try:
            response = await run_with_hedge(send_original(), hedge)
            return response
        finally:
            body = None  # The cancelled hedge may keep `send_hedge` until the next garbage collection.
            for each in accepted_hedges:
                if each is not response:
                    each.close()

    def _get_resume_state(self) -> bytes:
        return max(self._resume_state, self._connection.parser.get_resume_state() if self._connection else b"", key=len)

    def _adopt_connection(self, connection: _Connection) -> None:
        self.response_headers = connection.response.headers
        self.request_id = self.request_id or self.response_headers.get("X-Request-Id")
        if DIGEST_HEADER not in self.response_headers:  # Only the digest marks a POST as a resume.
            self.discard_body()
        self.connections.append(connection.record)
        self._connection, self._last_entry = connection, connection.entry
        self._order.discard_held_events()
        self._pool.monitor.watch_entry(connection.entry, self._start_hedge, is_stream=True)

    def _disconnect(self) -> None:
        if connection := self._connection:
            self._connection = None
            del connection.entry.suspicion_callbacks[self._start_hedge]
            connection.response.release()

    def _handle_connection_loss(self, connection: _Connection, *, is_entry_lost: bool) -> None:
        connection.record.lost_at, self._resume_state = time.time(), self._get_resume_state()
        self._disconnect()
        if replacement := self._pop_hedge():
            self._adopt_connection(replacement)
        elif is_entry_lost:
            connection.entry.health = Health.UNREACHABLE
            self._pool.monitor.record_takeover()

    def _start_hedge(self) -> None:
        if self._connection and (self._hedge is None or (self._hedge.done() and not self._hedge.result())):
            self._hedge = asyncio.create_task(self._run_hedge(self._connection))

    async def _run_hedge(self, original: _Connection) -> _Connection | None:
        """Return a connection on which a healthier node has delivered, and close `original` to wake the reader."""
        entries = [entry for entry in self._pool.entries if entry.health > original.entry.health]
        if not entries:
            return None
        self._pool.monitor.record_takeover()
        await self._pool.monitor.resume_queue.wait_for_turn(self._token_at)
        try:
            replacement = await self._pool.try_entries(self._open_hedge, entries=entries)
        except ClientError:
            return None
        original.response.close()
        return replacement

    async def _open_hedge(self, entry: Entry) -> _Connection:
        connection = await self._open_connection(entry)
        try:
            connection.unread_chunk = await connection.read_chunk()
        finally:
            if not connection.unread_chunk:
                connection.response.close()
        if not connection.unread_chunk:
            raise ConnectionError("its response was empty")
        return connection

    def _pop_hedge(self) -> _Connection | None:
        """Return the hedge's connection if it has delivered, and otherwise cancel the hedge."""
        hedge, self._hedge = self._hedge, None
        return None if hedge is None or hedge.cancel() else hedge.result()

    def _cancel_hedge(self) -> None:
        if self._hedge and (connection := self._pop_hedge()):
            connection.response.close()

    async def _resume(self) -> None:
        """Try every entry node once: immediately after a loss, and with backoff from then on."""
        await self._retries.wait_for_retry(str(self.request_id))
        try:
            await self._connect()
        except UnreachableError:
            pass
        except StatusError as error:
            if not error.is_retryable and error.status != 429:
                raise


def _is_body_refused(error: StatusError) -> bool:
    """Return whether the same resume may succeed without its body."""
    return error.status in (400, 408, 413) or error.code == "body_budget_exceeded"
