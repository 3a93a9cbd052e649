"""The asyncio client."""

import ssl
import uuid
from collections.abc import Mapping, Sequence
from typing import Any, Self, Unpack
from urllib.parse import quote

import msgspec

from stagewire.api.errors import BEST_EFFORT_HEADER, IDEMPOTENCY_HEADER
from stagewire.api.sse import DIGEST_HEADER
from stagewire.client.discovery import EntryDiscovery, TrustedHosts
from stagewire.client.entry_pool import EntryPool, HttpResponse, parse_entry_url
from stagewire.client.errors import ProtocolError
from stagewire.client.event_stream import EventStream
from stagewire.client.http_call import HttpCall
from stagewire.client.token_stream import GenerationOptions, TokenStream
from stagewire.errors import UsageError

DEFAULT_RESUME_TIMEOUT_S = 120.0


def parse_entry_urls(entry_urls: str | Sequence[str]) -> list[str]:
    """Return the base URLs in a sequence or a comma-separated string."""
    texts = entry_urls.split(",") if isinstance(entry_urls, str) else entry_urls
    if urls := [parse_entry_url(text) for text in texts if text.strip()]:
        return list(dict.fromkeys(urls))
    raise UsageError("at least one entry node URL is required")


class AsyncClient:
    """Spreads requests over `entry_urls`. A request is resumed for up to `resume_timeout_s` after a loss.

    It also uses the cluster's other entry nodes on `trusted_hosts`, which then receive the API key.
    """

    def __init__(
        self,
        entry_urls: str | Sequence[str],
        api_key: str | None = None,
        *,
        resume_timeout_s: float = DEFAULT_RESUME_TIMEOUT_S,
        ssl_context: ssl.SSLContext | None = None,
        trusted_hosts: str | Sequence[str] = (),
    ) -> None:
        self.entry_urls = parse_entry_urls(entry_urls)
        self._api_key = api_key
        self._resume_timeout_s = resume_timeout_s
        self._ssl_context = ssl_context
        self._trusted_hosts = TrustedHosts(trusted_hosts)
        self._pool: EntryPool | None = None
        self._discovery: EntryDiscovery | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        if self._discovery:
            await self._discovery.close()
        if self._pool:
            await self._pool.close()

    def stream_chat(
        self,
        messages: Sequence[Mapping[str, str]],
        *,
        idempotency_key: str | None = None,
        **options: Unpack[GenerationOptions],
    ) -> TokenStream:
        return self.stream_tokens({"messages": messages, **options}, idempotency_key=idempotency_key)

    def stream_completion(
        self, prompt: str, *, idempotency_key: str | None = None, **options: Unpack[GenerationOptions]
    ) -> TokenStream:
        return self.stream_tokens({"prompt": prompt, **options}, idempotency_key=idempotency_key)

    def stream_tokens(self, body: Mapping[str, Any], *, idempotency_key: str | None = None) -> TokenStream:
        """Stream the body of a chat completion or a text completion."""
        path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
        encoded = msgspec.json.encode({**body, "stream": True, "stream_options": {"include_usage": True}})
        return TokenStream(self.stream_events(path, encoded, idempotency_key=idempotency_key))

    def resume_stream(self, request_id: str, last_event_id: int | None = None) -> TokenStream:
        """Attach to an accepted request, after token `last_event_id`."""
        path = f"/v1/requests/{quote(request_id, safe='')}/stream"
        return TokenStream(self.stream_events(path, None, last_event_id=last_event_id))

    def stream_events(
        self,
        path: str,
        body: bytes | None,
        *,
        api_key: str | None = None,
        idempotency_key: str | None = None,
        last_event_id: int | None = None,
        digest: str | None = None,
        extra_headers: Mapping[str, str] | None = None,
    ) -> EventStream:
        """Return the raw events of a POST of `body`, or of a GET if it is None. `digest` is an earlier stream's."""
        headers = {**(extra_headers or {}), **self._build_headers(body, api_key, idempotency_key)}
        if digest is not None:
            headers[DIGEST_HEADER] = digest
        return EventStream(self._start_call(headers), path, body, headers, last_event_id, self._resume_timeout_s)

    async def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        api_key: str | None = None,
        idempotency_key: str | None = None,
        extra_headers: Mapping[str, str] | None = None,
    ) -> HttpResponse:
        """Send a non-streaming request, with failover. A status of 400 or above raises `StatusError`."""
        headers = {**(extra_headers or {}), **self._build_headers(body, api_key, idempotency_key)}
        pool = self._start_call(headers)
        return await HttpCall(pool, method, path, body, headers, self._resume_timeout_s).fetch_response()

    async def get_request(self, request_id: str) -> dict[str, Any]:
        return await self._fetch_json("GET", f"/v1/requests/{quote(request_id, safe='')}")

    async def cancel_request(self, request_id: str) -> dict[str, Any]:
        return await self._fetch_json("POST", f"/v1/requests/{quote(request_id, safe='')}/cancel")

    async def delete_request(self, request_id: str) -> dict[str, Any]:
        return await self._fetch_json("DELETE", f"/v1/requests/{quote(request_id, safe='')}")

    async def get_cluster(self) -> dict[str, Any]:
        return await self._fetch_json("GET", "/v1/cluster")

    async def get_model_id(self) -> str:
        return str((await self._fetch_json("GET", "/v1/models"))["data"][0]["id"])

    async def _fetch_json(self, method: str, path: str) -> dict[str, Any]:
        try:
            return msgspec.json.decode((await self.send_request(method, path)).body, type=dict[str, Any])
        except msgspec.DecodeError as error:
            raise ProtocolError(f"the response to {method} {path} is not a JSON object") from error

    def _build_headers(self, body: bytes | None, api_key: str | None, idempotency_key: str | None) -> dict[str, str]:
        headers = {}
        if bearer_token := api_key or self._api_key:
            headers["Authorization"] = f"Bearer {bearer_token}"
        if body is not None:
            headers["Content-Type"] = "application/json"
            headers[IDEMPOTENCY_HEADER] = idempotency_key or uuid.uuid4().hex
            if not idempotency_key:  # The caller sees only one run of this key, so a second costs only its computation.
                headers[BEST_EFFORT_HEADER] = "true"
        return headers

    def _start_call(self, headers: Mapping[str, str]) -> EntryPool:
        pool = self._get_pool()
        if self._trusted_hosts and not pool.is_closed:
            self._discovery = self._discovery or EntryDiscovery(pool, self._trusted_hosts)
            self._discovery.record_authorization(headers.get("Authorization"))
        return pool

    def _get_pool(self) -> EntryPool:
        if self._pool is None:
            self._pool = EntryPool(self.entry_urls, self._ssl_context)
        return self._pool
