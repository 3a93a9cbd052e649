"""The header `X-Request-Digest`: what a node needs, besides the body, to rebuild a request without the request log."""

import base64
import binascii
import functools
import hmac
from collections.abc import Callable

import msgspec

from stagewire.entry.requests.request_state import RequestState
from stagewire.transport.keys import ClusterKeys, derive_key

_SIGNATURE_BYTES = 16


class RequestOrigin(msgspec.Struct, frozen=True, array_like=True):
    """The fields of an accepted request's record that do not follow from its body."""

    request_id: str
    created_at: float
    cache_namespace: str  # The stages have the request's KV blocks under it.
    min_retention_s: float


class DigestCodec:
    """A header is `CONTENT_DIGEST.SIGNED_ORIGIN`. The cluster key signs it, because a resume skips admission."""

    def __init__(self, get_keys: Callable[[], ClusterKeys]) -> None:
        self._get_keys = get_keys

    def encode_header(self, state: RequestState) -> str:
        record = state.record
        origin = RequestOrigin(record.request_id, record.created_at, record.cache_namespace, record.min_retention_s)
        payload = msgspec.msgpack.encode(origin)
        signature = _compute_signature(self._get_keys().primary_key, state.digest, payload)
        return f"{state.digest}.{base64.urlsafe_b64encode(signature + payload).decode()}"

    def decode_header(self, header: str | None) -> tuple[str | None, RequestOrigin | None]:
        """Return the content digest, and the origin if an accepted key has signed both."""
        digest, _, encoded = (header or "").partition(".")
        try:
            data = base64.urlsafe_b64decode(encoded)
        except (binascii.Error, ValueError):
            data = b""
        signature, payload = data[:_SIGNATURE_BYTES], data[_SIGNATURE_BYTES:]
        is_signed = digest.isascii() and any(
            hmac.compare_digest(signature, _compute_signature(key, digest, payload))
            for key in self._get_keys().accepted_keys
        )
        return digest or None, msgspec.msgpack.decode(payload, type=RequestOrigin) if is_signed else None


def _compute_signature(cluster_key: bytes, digest: str, payload: bytes) -> bytes:
    return hmac.digest(_derive_signing_key(cluster_key), f"{digest}.".encode() + payload, "sha256")[:_SIGNATURE_BYTES]


@functools.lru_cache(maxsize=8)
def _derive_signing_key(cluster_key: bytes) -> bytes:
    return derive_key(cluster_key, b"request digest")
