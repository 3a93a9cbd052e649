"""API keys, the request ids derived from them, and the browser checks that replace them on loopback."""

import copy
import hashlib
import hmac
import ipaddress
import secrets
from collections.abc import Sequence
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from stagewire.api.api_keys import ApiKey
from stagewire.api.conversation_ids import read_conversation_headers
from stagewire.api.errors import ApiError
from stagewire.api.parsing import CacheFields, Endpoint
from stagewire.api.response_budget import READER_KEY
from stagewire.api.sender import Sender
from stagewire.api.trace_context import read_traceparent
from stagewire.entry.records import UNNAMED_KEY_NAME, format_owner, get_tenant
from stagewire.errors import UsageError
from stagewire.pipeline.priority import Priority

REQUEST_ID_PREFIXES: dict[Endpoint, str] = {
    "chat": "chatcmpl-",
    "completions": "cmpl-",
    "responses": "resp_",
    "messages": "msg_",
}
REQUEST_ID_BYTES = 16
API_KEY_HEADER = "X-Api-Key"  # Anthropic's clients send it instead of a bearer token.
_KEY_NAME = web.RequestKey("key_name", str)


class Caller:
    """The user of one API key. `principal` identifies the key in the request log, which never stores the key."""

    def __init__(self, api_key: ApiKey) -> None:
        self._api_key = _encode_header(api_key.token)
        self.principal = hmac.digest(self._api_key, b"principal", "sha256")[:16].hex()
        self.name = api_key.name
        self.tenant = get_tenant(self.principal, self.name)
        # Requests belong to the name, so that they outlast a rotation of its key.
        self.owner = self.principal if self.name == UNNAMED_KEY_NAME else format_owner(self.principal, self.name)
        self.weight, self.priority = api_key.policy.weight, Priority.from_name(api_key.policy.priority)
        self.sender = Sender(self.tenant, self.weight, self.priority)
        self.conversation_ids: frozenset[str] = frozenset()  # From the headers of one request.
        self.traceparent = ""  # Likewise.
        self._is_personal = api_key.is_personal

    def create_cache_namespace(self, parsed: CacheFields, request_id: str) -> str:
        """Requests of this key share cached prefixes if their salts, or else their users, are equal.

        Unless the key is personal, so must be their cache keys, or else all of their conversation ids: one of those may
        be a placeholder that many people send.
        """
        scope = ["cache_salt", parsed.cache_salt] if parsed.cache_salt else ["user", parsed.user]
        if not self._is_personal:
            if parsed.prompt_cache_key:
                scope += ["prompt_cache_key", parsed.prompt_cache_key]
            elif conversation_ids := self.conversation_ids | parsed.conversation_ids:
                scope += ["conversation_ids", *sorted(conversation_ids)]
            elif not (parsed.cache_salt or parsed.user):  # Nothing tells its user from the others.
                return request_id
        return hashlib.sha256(msgspec.json.encode((self.principal, *scope))).digest()[:16].hex()

    def create_request_id(self, endpoint: Endpoint, idempotency_key: str | None, body: bytes) -> str:
        """Return a random id, or with an `idempotency_key` the id that every entry node derives for this request."""
        if not idempotency_key:
            return REQUEST_ID_PREFIXES[endpoint] + secrets.token_hex(REQUEST_ID_BYTES)
        code = hmac.new(self._api_key, _hash_header(idempotency_key), "sha256")
        code.update(body)
        return REQUEST_ID_PREFIXES[endpoint] + code.digest()[:REQUEST_ID_BYTES].hex()


class Authenticator:
    """Without `api_keys`, it accepts every request from the local origin."""

    def __init__(self, api_keys: Sequence[ApiKey]) -> None:
        self.is_key_required = False
        self._anonymous_caller = Caller(ApiKey(""))
        self.set_keys(api_keys)

    def set_keys(self, api_keys: Sequence[ApiKey]) -> None:
        """Replace the accepted keys. Once a key has been required, one always is."""
        if not all(api_key.token for api_key in api_keys):
            raise UsageError("an API key must not be empty")
        self.is_key_required |= bool(api_keys)
        self.policies = {api_key.name: api_key.policy for api_key in api_keys}
        # The lookup is by digest, so its duration reveals nothing about a key's characters.
        self._api_keys = {_hash_header(api_key.token): api_key for api_key in api_keys}
        self._callers: dict[bytes, Caller] = {}  # Created on first use, because a reload must not block the event loop.

    def identify_caller(self, request: web.Request) -> Caller:
        """Return the caller, or raise `ApiError`."""
        if not self.is_key_required:
            check_local_origin(request)
            caller: Caller | None = self._anonymous_caller
        else:
            caller = self._find_caller(read_api_key(request))
        if caller is None:
            message = "The API key is missing or invalid. Send `Authorization: Bearer KEY`, or `x-api-key: KEY`."
            raise ApiError(401, "invalid_api_key", message, headers={"WWW-Authenticate": "Bearer"})
        request[_KEY_NAME], request[READER_KEY] = caller.name, (caller.tenant, "")
        conversation_ids, traceparent = read_conversation_headers(request.headers), read_traceparent(request.headers)
        if conversation_ids or traceparent:
            caller = copy.copy(caller)
            caller.conversation_ids, caller.traceparent = conversation_ids, traceparent
        return caller

    def _find_caller(self, token: str) -> Caller | None:
        digest = _hash_header(token)
        if digest not in self._callers and (api_key := self._api_keys.get(digest)):
            self._callers[digest] = Caller(api_key)
        return self._callers.get(digest)


def get_key_name(request: web.Request) -> str:
    """Return the name of the key that `identify_caller` accepted for `request`, or an empty string."""
    return str(request.get(_KEY_NAME, ""))


def read_api_key(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else request.headers.get(API_KEY_HEADER, "")


def check_local_origin(request: web.Request) -> None:
    """Refuse a request that a browser sent for another site, directly or through DNS rebinding."""
    host = request.headers.get("Host", "localhost")
    if not _is_loopback_host(host):
        raise ApiError(403, "forbidden_host", "Without an API key, `Host` must be localhost or a loopback address.")
    origin = request.headers.get("Origin")
    is_same_origin = origin is None or origin.partition("://")[2] == host
    if not is_same_origin or request.headers.get("Sec-Fetch-Site") in ("cross-site", "same-site"):
        raise ApiError(403, "forbidden_origin", "Without an API key, cross-origin requests are refused.")


def _is_loopback_host(host: str) -> bool:
    try:
        hostname = urlsplit(f"//{host}").hostname or ""
        return hostname == "localhost" or ipaddress.ip_address(hostname).is_loopback
    except ValueError:
        return False


def _encode_header(value: str) -> bytes:
    return value.encode(errors="surrogateescape")


def _hash_header(value: str) -> bytes:
    return hashlib.sha256(_encode_header(value)).digest()
