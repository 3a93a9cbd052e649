"""Non-blocking DNS resolution with a short-lived cache."""

import asyncio
import math
import random
import socket
import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field

from stagewire.transport.address import get_address_family, parse_ip_address

CACHE_LIFETIME_S = 2.0
REFRESH_TIMEOUT_S = 0.1
MAX_CACHED_NAMES = 8192
MAX_CALLBACKS_PER_NAME = 16

ResolutionCallback = Callable[[list[str]], None]


@dataclass(slots=True)
class _CacheEntry:
    ip_addresses: list[str] = field(default_factory=list)
    expires_at: float = -math.inf
    lookup: asyncio.Task[None] | None = None
    callbacks: deque[ResolutionCallback] = field(default_factory=lambda: deque(maxlen=MAX_CALLBACKS_PER_NAME))


async def look_up_host(host: str, family: socket.AddressFamily = socket.AF_UNSPEC) -> list[str]:
    """Return the IP addresses of `host`. Raises `OSError`.

    Each lookup has its own daemon thread. In a pool, names that time out would delay all others, and the node's exit.
    """
    result: Future[list[str]] = Future()

    def run_lookup() -> None:
        if result.set_running_or_notify_cancel():
            try:
                rows = socket.getaddrinfo(host, 0, family, socket.SOCK_STREAM)
                result.set_result(list(dict.fromkeys(str(row[4][0]) for row in rows)))
            except ValueError:
                result.set_exception(socket.gaierror(socket.EAI_NONAME, "invalid DNS name"))
            except OSError as error:
                result.set_exception(error)

    try:
        threading.Thread(target=run_lookup, name="dns-lookup", daemon=True).start()
    except RuntimeError as error:
        raise socket.gaierror(socket.EAI_AGAIN, str(error)) from None
    return await asyncio.wrap_future(result)


class Resolver:
    """Runs one lookup per name at a time. A failed lookup keeps the previous result, to outlast a DNS outage."""

    def __init__(self, preferred_family: socket.AddressFamily, count_event: Callable[..., None]) -> None:
        self._preferred_family = preferred_family
        self._count_event = count_event
        self._entries: OrderedDict[str, _CacheEntry] = OrderedDict()  # Least recently used first.

    async def resolve_host(self, host: str) -> list[str]:
        """Return the IP addresses of `host` in dial order. An expired result is used if its refresh is slow or fails.

        The order within a family is random, so that one unreachable address does not time out every attempt.
        """
        if parse_ip_address(host) is not None:
            return [host]
        entry = self._refresh_entry(host)
        if entry.lookup is not None:
            await asyncio.wait([entry.lookup], timeout=REFRESH_TIMEOUT_S if entry.ip_addresses else None)
        return self._sort_by_family(random.sample(entry.ip_addresses, len(entry.ip_addresses)))

    def call_when_resolved(self, host: str, callback: ResolutionCallback) -> None:
        """Pass the last known IP addresses of `host` to `callback`, which may be dropped while there are none.

        If those have expired, `callback` is called again with any that their refresh adds.
        """
        if parse_ip_address(host) is not None:
            callback([host])
            return
        entry = self._refresh_entry(host)
        if entry.ip_addresses:
            callback(entry.ip_addresses)
        if entry.lookup is not None:
            entry.callbacks.append(callback)

    def close(self) -> None:
        while self._entries:
            self._evict_entry()

    def _sort_by_family(self, ip_addresses: list[str]) -> list[str]:
        return sorted(ip_addresses, key=lambda ip_address: get_address_family(ip_address) != self._preferred_family)

    def _evict_entry(self) -> None:
        _, entry = self._entries.popitem(last=False)
        if entry.lookup is not None:
            entry.lookup.cancel()

    def _refresh_entry(self, host: str) -> _CacheEntry:
        entry = self._entries.get(host)
        if entry is None:
            if len(self._entries) >= MAX_CACHED_NAMES:
                self._evict_entry()
            entry = self._entries[host] = _CacheEntry()
        self._entries.move_to_end(host)
        if entry.lookup is None and time.monotonic() >= entry.expires_at:
            entry.lookup = asyncio.create_task(self._run_lookup(host, entry))
        return entry

    async def _run_lookup(self, host: str, entry: _CacheEntry) -> None:
        old_addresses = entry.ip_addresses
        try:
            entry.ip_addresses = self._sort_by_family(await look_up_host(host))
        except OSError as error:
            self._count_event("dns_lookup_failed", host=host, reason=error.strerror)
        entry.lookup = None
        entry.expires_at = time.monotonic() + CACHE_LIFETIME_S
        if added_addresses := [address for address in entry.ip_addresses if address not in old_addresses]:
            while entry.callbacks:
                entry.callbacks.popleft()(added_addresses)
        entry.callbacks.clear()
