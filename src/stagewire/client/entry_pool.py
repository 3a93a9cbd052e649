"""Chooses among entry nodes, and tries another when one fails."""

import asyncio
import random
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from types import SimpleNamespace
from typing import TypeVar
from urllib.parse import urlsplit
from weakref import WeakSet

import aiohttp

from stagewire.client.entry_monitor import CONNECTION_ERRORS, Entry, EntryMonitor, Health
from stagewire.client.errors import ClientClosedError, ClientError, StatusError, UnreachableError
from stagewire.client.proximity import list_nearest
from stagewire.errors import UsageError
from stagewire.transport.sockets import configure_stream_socket

CALL_TIMEOUT_S = 30.0  # For one node to answer a call that waits for no token.
FALLBACK_PERIOD_S = 2.0  # After the healthier nodes refused a request, an unhealthy one keeps its own for this long.

T = TypeVar("T")


class _SuspicionError(TimeoutError):
    """The monitor suspected the entry node before it responded."""


@dataclass(frozen=True)
class HttpResponse:
    status: int
    headers: Mapping[str, str]
    body: bytes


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


def release_frames(error: BaseException) -> None:
    """aiohttp raises one shared exception object, whose traceback would keep each request's prompt and key."""
    error.__traceback__ = error.__context__ = None


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    """Without keepalive probes, a request would wait for ever on a machine that lost power and restarted."""
    stream_socket = socket.socket(*address_info[:3])
    configure_stream_socket(stream_socket)
    return stream_socket


async def _report_sending(session: aiohttp.ClientSession, context: SimpleNamespace, parameters: object) -> None:
    """Call a request's `trace_request_ctx["handle_sending"]` once it has a connection, before its first byte."""
    if context.trace_request_ctx:
        context.trace_request_ctx["handle_sending"]()


def _create_session(ssl_context: ssl.SSLContext | None) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl_context or True, socket_factory=_create_socket)
    timeout = aiohttp.ClientTimeout(total=None, sock_connect=5)
    trace_config = aiohttp.TraceConfig()
    trace_config.on_request_headers_sent.append(_report_sending)
    return aiohttp.ClientSession(
        connector=connector, timeout=timeout, cookie_jar=aiohttp.DummyCookieJar(), trace_configs=[trace_config]
    )


def _describe_connection_error(url: str, error: BaseException) -> UnreachableError:
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        reason = getattr(error.certificate_error, "verify_message", error)
        return UnreachableError(
            f"the TLS certificate of {url} was refused ({reason}): give the node a current certificate for that host"
            " and send it SIGHUP, or set SSL_CERT_FILE for this command if the certificate is self-signed"
        )
    return UnreachableError(f"{url} did not answer: {str(error) or 'timeout'}")


class EntryPool:
    def __init__(self, urls: Sequence[str], ssl_context: ssl.SSLContext | None) -> None:
        self.session = _create_session(ssl_context)
        self.entries = [Entry(url) for url in urls]
        self.monitor = EntryMonitor(self.entries, _create_session(ssl_context))
        self.stream_responses: WeakSet[aiohttp.ClientResponse] = WeakSet()
        self.is_closed = False
        self._rotation = random.randrange(len(urls))

    async def close(self) -> None:
        self.is_closed = True
        await self.monitor.close()
        for response in list(self.stream_responses):  # Closing only the session would not wake their readers.
            response.close()
        await self.session.close()

    async def try_entries(
        self,
        send: Callable[[Entry], Awaitable[T]],
        preferred: Entry | None = None,
        entries: Sequence[Entry] = (),
        has_timed_out: Callable[[], bool] = lambda: False,
    ) -> T:
        """Call `send` for each of `entries`, by default all, until one answers other than with a retryable 5xx.

        The nodes of the highest `Entry.get_rank` come first. Among them, `preferred` comes first, and then the nearest.
        Once `has_timed_out()`, no further unreachable node is tried, because each may take a timeout of its own.
        For that reason, a connect timeout also ends the call unless one of the remaining nodes answers a probe.
        An upload can delay its own node's probe. So a suspected node that has recovered gets a second attempt after
        all others, which a late probe does not abort.
        """
        self._rotation += 1
        remaining = list(entries or self.entries)
        last_error: ClientError | None = None
        suspected: list[Entry] = []
        is_second_round = False
        while not self.is_closed:
            if not (remaining or is_second_round):
                remaining, is_second_round = [entry for entry in suspected if entry.health == Health.HEALTHY], True
            if not remaining:
                break
            now = time.monotonic()
            is_answering, _ = best_rank = max(entry.get_rank(now) for entry in remaining)
            if last_error and not is_answering and has_timed_out():
                break
            candidates = [entry for entry in remaining if entry.get_rank(now) == best_rank]
            nearest = list_nearest(candidates, now)
            entry = preferred if preferred in candidates else nearest[self._rotation % len(nearest)]
            remaining.remove(entry)
            if isinstance(last_error, StatusError) and Health.UNREACHABLE < entry.health < Health.HEALTHY:
                entry.fallback_ends_at = time.monotonic() + FALLBACK_PERIOD_S
            try:
                return await self._send_abortably(entry, send, ignores_late_probe=is_second_round)
            except StatusError as error:
                if not error.is_retryable:
                    raise
                self.monitor.start_probe(entry)  # A healthy node answers 503 for a request beyond a partition.
                last_error = error
            except CONNECTION_ERRORS as error:
                entry.health = Health.UNREACHABLE
                last_error = last_error or _describe_connection_error(entry.url, error)
                release_frames(error)
                if isinstance(error, _SuspicionError):
                    suspected.append(entry)
                if isinstance(error, aiohttp.ConnectionTimeoutError) and not await self._probe_entries(remaining):
                    break
        if self.is_closed:
            raise ClientClosedError
        assert last_error is not None
        raise last_error

    async def _probe_entries(self, entries: Sequence[Entry]) -> bool:
        """Probe all `entries` at once, and return whether one answers."""
        pending = {self.monitor.start_probe(entry): entry for entry in entries if not self.is_closed}
        while pending:
            done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if max(pending.pop(probe).health for probe in done) != Health.UNREACHABLE:
                return True
        return False

    async def _send_abortably(
        self, entry: Entry, send: Callable[[Entry], Awaitable[T]], *, ignores_late_probe: bool
    ) -> T:
        def abort() -> None:
            is_probe_late = entry.health == Health.UNREACHABLE and entry.answered_at == entry.probed_at
            if not (ignores_late_probe and is_probe_late):
                del entry.suspicion_callbacks[abort]
                timeout.reschedule(0)

        try:
            async with asyncio.timeout(None) as timeout:
                self.monitor.watch_entry(entry, abort, is_stream=False)
                try:
                    return await send(entry)
                finally:
                    entry.suspicion_callbacks.pop(abort, None)
        except TimeoutError:
            if timeout.expired():
                raise _SuspicionError from None
            raise
