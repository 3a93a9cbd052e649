"""One request's events, each delivered once and in order, across any number of connections."""

import asyncio
import time
from collections.abc import AsyncIterator, Mapping
from typing import Self

import aiohttp
import msgspec

from stagewire.client.entry_pool import CONNECTION_ERRORS, Entry, EntryPool, Health
from stagewire.client.errors import ProtocolError, StatusError, UnreachableError
from stagewire.client.events import DONE_DATA, EventParser, ServerEvent

# An entry node sends a keep-alive every 5 s, so this timeout finds a single dead connection to a live node.
_STREAM_TIMEOUT = aiohttp.ClientTimeout(total=None, sock_connect=5, sock_read=12)
_MAX_BACKOFF_S = 0.5
# These precede the first token of the Responses API and carry the id, which a caller needs while a request is paused.
_OPENING_EVENT_NAMES = (
    b"response.created",
    b"response.in_progress",
    b"response.output_item.added",
    b"response.content_part.added",
)


class ConnectionRecord(msgspec.Struct, omit_defaults=True):
    url: str
    opened_at: float  # Unix seconds of the 200.
    lost_at: float | None = None
    is_truncated: bool = False  # The body ended cleanly before the stream did, which a stock SDK takes for success.


class EventStream:
    """Use it with `async with`, which returns once the request is accepted, and then with `async for`."""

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
        self.last_event_id = last_event_id
        self.response_headers: Mapping[str, str] = {}
        self.connections: list[ConnectionRecord] = []
        self.not_found_times: dict[str, float] = {}  # By URL: Unix seconds of a 404 after the acceptance.
        self._pool = pool
        self._path = path
        self._body = body
        self._headers = headers
        self._resume_timeout_s = resume_timeout_s
        self._connection: tuple[Entry, aiohttp.ClientResponse] | None = None
        self._last_entry: Entry | None = None
        self._parser = EventParser()
        # Events without an id wait for the next token or the end, since a resumed connection sends them again.
        self._held_events: list[ServerEvent] = []
        self._delivered_names: set[bytes] = set()
        self._protocol_error: ProtocolError | None = None
        self._is_finished = False
        self._backoff_s = 0.0
        self._resume_deadline: float | None = None

    async def __aenter__(self) -> Self:
        await self._pool.try_entries(self._connect)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    async def __aiter__(self) -> AsyncIterator[ServerEvent]:
        while events := await self.read_events():
            for event in events:
                yield event

    def close(self) -> None:
        """Disconnect. The request is not cancelled."""
        self._is_finished = True
        self._disconnect()

    async def read_events(self) -> list[ServerEvent]:
        """Return at least one event, or none at the end of the stream."""
        while not self._is_finished:
            if self._protocol_error:
                raise self._protocol_error
            if self._connection is None:
                await (self._resume() if self.connections else self._pool.try_entries(self._connect))
                continue
            entry, response = self._connection
            try:
                chunk = await response.content.readany()
            except CONNECTION_ERRORS:
                self._handle_connection_loss(entry, response)
                continue
            if chunk:
                entry.checked_at = time.monotonic()
                if events := self._accept_events(self._parser.parse_chunk(chunk)):
                    if entry.health == Health.UNREACHABLE:
                        entry.health = Health.HEALTHY
                    self._resume_deadline = None
                    return events
                if chunk.startswith(b":"):
                    self._resume_deadline = None
            else:
                self.connections[-1].is_truncated = True
                self._handle_connection_loss(entry, response)
        return []

    def _accept_events(self, events: list[ServerEvent]) -> list[ServerEvent]:
        accepted: list[ServerEvent] = []
        for event in events:
            if event.event_id is not None:
                expected_id = 0 if self.last_event_id is None else self.last_event_id + 1
                # The query of a GET may set the first index, as `starting_after` does.
                if event.event_id != expected_id and (self.last_event_id is not None or "?" not in self._path):
                    self._protocol_error = ProtocolError(f"received token {event.event_id}, expected {expected_id}")
                    break
                self.last_event_id = event.event_id
            elif event.data == DONE_DATA:
                self.close()
            elif event.name in _OPENING_EVENT_NAMES:
                if event.name in self._delivered_names:
                    continue
                self._delivered_names.add(event.name)
            else:
                self._held_events.append(event)
                continue
            if self._held_events:
                accepted += self._held_events
                self._held_events = []
            accepted.append(event)
        return accepted

    async def _connect(self, entry: Entry) -> None:
        path, body, headers = self._path, self._body, dict(self._headers)
        if self.request_id and body is not None:
            path, body = f"/v1/requests/{self.request_id}/stream", None
        if self.last_event_id is not None:
            headers["Last-Event-ID"] = str(self.last_event_id)
        response = await self._pool.session.request(
            "GET" if body is None else "POST", entry.url + path, data=body, headers=headers, timeout=_STREAM_TIMEOUT
        )
        if response.status != 200:
            async with response:
                if response.status == 404 and self.connections:
                    self.not_found_times[entry.url] = time.time()
                    if len(self.not_found_times) < self._pool.entry_count:  # The holders may be beyond a partition.
                        raise ConnectionError(f"it does not know request {self.request_id}")
                raise StatusError(response.status, response.headers, await response.read())
        self.request_id = self.request_id or response.headers.get("X-Request-Id")
        self.response_headers = response.headers
        self.connections.append(ConnectionRecord(entry.url, time.time()))
        self._connection, self._last_entry = (entry, response), entry
        self._parser = EventParser()
        self._held_events = []
        self._pool.watch_entry(entry, response.close)

    def _disconnect(self) -> None:
        if self._connection:
            entry, response = self._connection
            self._connection = None
            entry.abort_callbacks.discard(response.close)
            response.release()

    def _handle_connection_loss(self, entry: Entry, response: aiohttp.ClientResponse) -> None:
        if response.close in entry.abort_callbacks:  # Otherwise the pool closed it, and has set the health.
            entry.health = Health.UNREACHABLE
        self.connections[-1].lost_at = time.time()
        self._disconnect()

    async def _resume(self) -> None:
        """Try every entry node once: immediately after a loss, and with backoff from then on."""
        if self._resume_deadline is None:
            self._resume_deadline = time.monotonic() + self._resume_timeout_s
            self._backoff_s = 0.025
        elif time.monotonic() > self._resume_deadline:
            raise UnreachableError(f"no entry node resumed {self.request_id} within {self._resume_timeout_s:g} s")
        else:
            await asyncio.sleep(self._backoff_s)
            self._backoff_s = min(2 * self._backoff_s, _MAX_BACKOFF_S)
        try:
            await self._pool.try_entries(self._connect, self._last_entry)
        except UnreachableError:
            pass
        except StatusError as error:
            if error.status < 500 and error.status != 429:
                raise
