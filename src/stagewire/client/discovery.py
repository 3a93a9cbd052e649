"""Follows the cluster's current entry nodes, on the hosts that the user trusts with an API key."""

import asyncio
import contextlib
import ipaddress
import re
from collections.abc import Sequence

import msgspec
from yarl import URL

from stagewire.client.entry_monitor import Entry
from stagewire.client.entry_pool import EntryPool
from stagewire.client.errors import ClientError, StatusError
from stagewire.client.http_call import HttpCall
from stagewire.errors import UsageError
from stagewire.transport.address import parse_ip_address

DISCOVERY_INTERVAL_S = 5.0

_NAME_PATTERN = re.compile(r"(\*\.)?([\w-]+\.)*[a-z][\w-]*", re.ASCII)


class _EntryList(msgspec.Struct):
    urls: list[str]


class TrustedHosts:
    """Each pattern is an IP address, a network such as `10.0.0.0/24`, a DNS name, or `*.` and a domain."""

    def __init__(self, patterns: str | Sequence[str]) -> None:
        self._networks: list[ipaddress.IPv4Network | ipaddress.IPv6Network] = []
        self._names: list[str] = []
        for pattern in patterns.replace(",", " ").split() if isinstance(patterns, str) else patterns:
            if _NAME_PATTERN.fullmatch(pattern.lower()):
                self._names.append(pattern.lower())
                continue
            try:
                self._networks.append(ipaddress.ip_network(pattern))
            except ValueError:
                raise UsageError(
                    f"trusted host {pattern!r} is no address, network (10.0.0.0/24), name or domain (*.example.com)"
                ) from None

    def __bool__(self) -> bool:
        return bool(self._networks or self._names)

    def __contains__(self, host: str) -> bool:
        if (address := parse_ip_address(host)) is not None:
            return any(address in network for network in self._networks)
        return any(host.endswith(name[1:]) if name.startswith("*.") else host == name for name in self._names)


class EntryDiscovery:
    """Adds entry nodes to `pool`, and removes those of them that have left. The configured ones always stay."""

    def __init__(self, pool: EntryPool, trusted_hosts: TrustedHosts) -> None:
        self._pool = pool
        self._trusted_hosts = trusted_hosts
        self._configured_urls = {entry.url for entry in pool.entries}
        self._schemes = {"https"} if any(url.startswith("https:") for url in self._configured_urls) else {"http"}
        # A proxy has no key of its own. It keeps one that was accepted, because the newest may be invalid.
        self._newest_headers: dict[str, str] = {}
        self._accepted_headers: dict[str, str] | None = None
        self._key_changed = asyncio.Event()  # Set only while no key has been accepted.
        self._task = asyncio.create_task(self._follow_entries())

    def record_authorization(self, authorization: str | None) -> None:
        headers = {"Authorization": authorization} if authorization else {}
        if self._accepted_headers is None and headers != self._newest_headers:
            self._key_changed.set()
        self._newest_headers = headers

    async def close(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _follow_entries(self) -> None:
        while True:
            self._key_changed.clear()
            with contextlib.suppress(ClientError, msgspec.DecodeError):
                self._update_entries(await self._fetch_urls())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DISCOVERY_INTERVAL_S):
                    await self._key_changed.wait()

    async def _fetch_urls(self) -> list[str]:
        headers = self._newest_headers if self._accepted_headers is None else self._accepted_headers
        try:
            response = await HttpCall(self._pool, "GET", "/v1/entries", None, headers, 0.0).fetch_response()
        except StatusError as error:
            if error.status == 401:
                self._accepted_headers = None
            raise
        self._accepted_headers = headers
        return msgspec.json.decode(response.body, type=_EntryList).urls

    def _update_entries(self, listed_urls: Sequence[str]) -> None:
        urls = {origin for url in listed_urls if (origin := self._get_trusted_origin(url))} | self._configured_urls
        kept = [entry for entry in self._pool.entries if entry.url in urls or entry.suspicion_callbacks]
        self._pool.entries[:] = [*kept, *map(Entry, sorted(urls.difference(entry.url for entry in kept)))]

    def _get_trusted_origin(self, text: str) -> str | None:
        """Parse `text` as aiohttp will, so that the checked host is the one that receives the key."""
        try:
            origin = URL(text).origin()
        except ValueError:
            return None
        is_trusted = origin.scheme in self._schemes and (origin.raw_host or "") in self._trusted_hosts
        return str(origin) if is_trusted else None
