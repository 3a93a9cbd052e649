"""Choose among entry nodes, and detect one that stopped answering without closing its connections."""

import asyncio
import enum
import random
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar
from urllib.parse import urlsplit

import aiohttp

from stagewire.client.errors import ClientError, StatusError, UnreachableError
from stagewire.errors import UsageError

MONITOR_INTERVAL_S = 0.025
SILENCE_BEFORE_PROBE_S = 0.12
MIN_PROBE_DEADLINE_S = 0.2
PROBE_TIMEOUT_S = 3.0
RECOVERY_PROBE_INTERVAL_S = 1.0
FALLBACK_PERIOD_S = 2.0  # After the healthier nodes refused a request, an unhealthy one keeps its own for this long.
CONNECTION_ERRORS = (aiohttp.ClientError, OSError)

T = TypeVar("T")


class Health(enum.IntEnum):
    UNREACHABLE = 0
    UNHEALTHY = 1  # It answers, but cannot serve: it may be partitioned from the cluster.
    HEALTHY = 2


@dataclass(frozen=True)
class HttpResponse:
    status: int
    headers: Mapping[str, str]
    body: bytes


@dataclass(eq=False)
class Entry:
    url: str
    health: Health = Health.HEALTHY
    checked_at: float = 0.0  # When it last sent anything, or a probe of it ended.
    round_trip_s: float = 0.0
    fallback_ends_at: float = 0.0
    abort_callbacks: set[Callable[[], object]] = field(default_factory=set)  # One for each open request.
    probe_task: asyncio.Task[None] | None = None
    check_task: asyncio.Task[None] | None = None


def parse_entry_url(text: str) -> str:
    """Return the base URL for HOST:PORT, or for a URL with or without `/v1`."""
    url = text.strip() if "://" in text else f"http://{text.strip()}"
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        raise UsageError(f"{text!r} is not an entry node URL such as http://127.0.0.1:8000")
    return url.rstrip("/").removesuffix("/v1")


class EntryPool:
    """All requests to one entry node share its probe, so the probe rate does not grow with the stream count."""

    def __init__(self, urls: Sequence[str], session: aiohttp.ClientSession) -> None:
        self.session = session
        self.entry_count = len(urls)
        self._entries = [Entry(url) for url in urls]
        self._rotation = random.randrange(len(urls))
        self._monitor_task: asyncio.Task[None] | None = None

    async def close(self) -> None:
        tasks = [task for e in self._entries for task in (self._monitor_task, e.probe_task, e.check_task) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.session.close()

    async def try_entries(self, send: Callable[[Entry], Awaitable[T]], preferred: Entry | None = None) -> T:
        """Call `send` for each entry node, until one answers other than with a retryable 5xx.

        The healthiest nodes come first, and `preferred` comes first among those of equal health.
        """
        self._rotation += 1
        remaining = list(self._entries)
        last_error: ClientError | None = None
        while remaining:
            best_health = max(entry.health for entry in remaining)
            candidates = [entry for entry in remaining if entry.health == best_health]
            entry = preferred if preferred in candidates else candidates[self._rotation % len(candidates)]
            remaining.remove(entry)
            if isinstance(last_error, StatusError) and entry.health == Health.UNHEALTHY:
                entry.fallback_ends_at = time.monotonic() + FALLBACK_PERIOD_S
            try:
                return await self._send_abortably(entry, send)
            except StatusError as error:
                if error.status < 500 or error.headers.get("x-should-retry") == "false":
                    raise
                self._start_probe(entry)  # A healthy node answers 503 for a request that is beyond a partition.
                last_error = error
            except CONNECTION_ERRORS as error:
                entry.health = Health.UNREACHABLE
                last_error = last_error or UnreachableError(f"{entry.url} did not answer: {str(error) or 'timeout'}")
        assert last_error is not None
        raise last_error

    def watch_entry(self, entry: Entry, abort: Callable[[], object]) -> None:
        """Call `abort` if `entry` goes silent and another is healthier. The caller discards it from the entry."""
        if not entry.abort_callbacks:
            entry.checked_at = time.monotonic()
        entry.abort_callbacks.add(abort)
        if self._monitor_task is None or self._monitor_task.done():
            self._monitor_task = asyncio.create_task(self._monitor_entries())

    async def _send_abortably(self, entry: Entry, send: Callable[[Entry], Awaitable[T]]) -> T:
        async with asyncio.timeout(None) as timeout:

            def abort() -> None:
                timeout.reschedule(0)

            self.watch_entry(entry, abort)
            try:
                return await send(entry)
            finally:
                entry.abort_callbacks.discard(abort)

    async def _monitor_entries(self) -> None:
        while any(entry.abort_callbacks for entry in self._entries):
            for entry in self._entries:
                silence_s = time.monotonic() - entry.checked_at
                if entry.abort_callbacks and silence_s > SILENCE_BEFORE_PROBE_S:
                    if entry.check_task is None or entry.check_task.done():
                        entry.check_task = asyncio.create_task(self._check_silent_entry(entry))
                elif entry.health != Health.HEALTHY and silence_s > RECOVERY_PROBE_INTERVAL_S:
                    self._start_probe(entry)
            await asyncio.sleep(MONITOR_INTERVAL_S)

    async def _check_silent_entry(self, entry: Entry) -> None:
        """Abort its requests only if a later probe of another node does better, which rules out a slow client."""
        probe, silent_since = self._start_probe(entry), entry.checked_at
        await asyncio.wait([probe], timeout=max(MIN_PROBE_DEADLINE_S, 3 * entry.round_trip_s))
        required_health = Health.UNHEALTHY if time.monotonic() < entry.fallback_ends_at else Health.HEALTHY
        if probe.done() and entry.health >= required_health:
            return
        pending = {self._start_probe(other): other for other in self._entries if other is not entry}
        while pending:
            done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            health = entry.health if entry.checked_at > silent_since else Health.UNREACHABLE
            if max(pending.pop(task).health for task in done) > health:
                entry.health = health
                while entry.abort_callbacks:
                    entry.abort_callbacks.pop()()
                return
            if health == Health.HEALTHY:
                return

    def _start_probe(self, entry: Entry) -> asyncio.Task[None]:
        if entry.probe_task is None or entry.probe_task.done():
            entry.probe_task = asyncio.create_task(self._probe_entry(entry))
        return entry.probe_task

    async def _probe_entry(self, entry: Entry) -> None:
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S), self.session.get(f"{entry.url}/health") as response:
                await response.read()
            entry.health = Health.HEALTHY if response.status == 200 else Health.UNHEALTHY
            entry.round_trip_s += (time.monotonic() - started_at - entry.round_trip_s) / 4
        except CONNECTION_ERRORS:
            entry.health = Health.UNREACHABLE
        entry.checked_at = time.monotonic()
