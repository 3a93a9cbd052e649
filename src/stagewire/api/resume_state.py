"""Signed token ids that a resuming client keeps, so that a node which lacks them replays them as one prefill.

A connection's frames are `:resume PIECE SIGNATURE`. The state is all of its pieces, a space, and the last signature. A
piece lists tokens as `ID,` or `ID=HEX_LOGPROBS,`, after `@PIPELINE:EPOCH,` if those have changed. The signature covers
all pieces so far, the request's id and its content digest, so a client can return only a prefix of that request's own
output.

A prompt with item references also gets one frame `:items JSON SIGNATURE`, whose data may follow the state after a
newline. With it, a node can rebuild the prompt without a majority of the referenced responses' groups.
"""

import functools
import hashlib
import hmac
from collections.abc import Callable, Mapping, Sequence

import msgspec

from stagewire.api.errors import InvalidRequestError
from stagewire.api.field_types import InputItem
from stagewire.api.sse import (
    MAX_RESUME_STATE_BYTES,
    RESUME_ITEMS_PREFIX,
    RESUME_STATE_HEADER,
    RESUME_STATE_PREFIX,
    parse_index,
)
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.token_range import ClientTokens
from stagewire.transport.keys import ClusterKeys, derive_key

_SIGNATURE_BYTES = 16


class ResumeStateSigner:
    """Of one connection. Its first frame starts at token 0, so it needs nothing from earlier connections."""

    def __init__(self, cluster_key: bytes, state: RequestState) -> None:
        self._hash = _create_hash(cluster_key, state.record.request_id, state.digest)
        self._state, self._token_ids, self._logprobs = state, state.token_ids, state.logprobs
        self._signed_epoch: int | None = None
        self._signed_pipeline: int | None = None
        self._has_logprobs = state.record.sampling.top_logprobs is not None
        self._token_count = self._byte_count = 0

    def render_items_frame(self, items: Sequence[InputItem]) -> bytes:
        """Return nothing if `items` is empty or too large. Call it before `render_frame`."""
        if not items or len(payload := msgspec.json.encode(items)) > MAX_RESUME_STATE_BYTES:
            return b""
        items_hash = self._hash.copy()
        items_hash.update(RESUME_ITEMS_PREFIX + payload)
        return b"%b%b %b\n\n" % (RESUME_ITEMS_PREFIX, payload, items_hash.hexdigest().encode())

    def render_frame(self, token_count: int) -> bytes:
        """Return the frame that extends the state to `token_count` tokens, or nothing once it is too large."""
        if self._byte_count > MAX_RESUME_STATE_BYTES:
            return b""
        indexes, self._token_count = slice(self._token_count, token_count), token_count
        token_ids = self._token_ids[indexes]
        if self._has_logprobs:
            pairs = zip(token_ids, self._logprobs[indexes], strict=True)
            piece = "".join(f"{token_id}={logprobs.hex()}," for token_id, logprobs in pairs).encode()
        else:
            piece = b"%d," * len(token_ids) % (*token_ids,)
        pipeline, epoch = self._state.pipeline, self._state.epoch
        if epoch is not None and (epoch != self._signed_epoch or pipeline != self._signed_pipeline):
            piece, self._signed_pipeline, self._signed_epoch = f"@{pipeline}:{epoch},".encode() + piece, pipeline, epoch
        self._byte_count += len(piece)
        if self._byte_count > MAX_RESUME_STATE_BYTES:
            return b""
        self._hash.update(piece)
        return b"%b%b %b\n\n" % (RESUME_STATE_PREFIX, piece, self._hash.hexdigest().encode())


class ResumeStateCodec:
    def __init__(self, get_keys: Callable[[], ClusterKeys]) -> None:
        self._get_keys = get_keys

    def create_signer(self, headers: Mapping[str, str], state: RequestState) -> ResumeStateSigner | None:
        """Return None unless the client has asked for the state."""
        return ResumeStateSigner(self._get_keys().primary_key, state) if RESUME_STATE_HEADER in headers else None

    def decode_state(self, resume_state: bytes, request_id: str, digest: str) -> ClientTokens | None:
        """Return None unless an accepted key has signed it. The tokens are then generated again."""
        pieces, _, signature = resume_state.partition(b"\n")[0].partition(b" ")
        if pieces and self._is_signed(pieces, signature, request_id, digest):
            return _parse_tokens(pieces[:-1].decode().split(","), digest)
        return None

    def decode_items(self, resume_state: bytes, request_id: str, digest: str) -> list[InputItem]:
        """Return the referenced items, if an accepted key has signed them."""
        payload, _, signature = resume_state.partition(b"\n")[2].rpartition(b" ")
        if payload and self._is_signed(RESUME_ITEMS_PREFIX + payload, signature, request_id, digest):
            return msgspec.json.decode(payload, type=list[InputItem])
        return []

    def _is_signed(self, data: bytes, signature: bytes, request_id: str, digest: str) -> bool:
        for cluster_key in self._get_keys().accepted_keys:
            state_hash = _create_hash(cluster_key, request_id, digest)
            state_hash.update(data)
            if hmac.compare_digest(signature, state_hash.hexdigest().encode()):
                return True
        return False


def split_body(headers: Mapping[str, str], content: bytes) -> tuple[bytes, bytes]:
    """Return the request's original body, and the state that follows it."""
    byte_count = parse_index(RESUME_STATE_HEADER, headers.get(RESUME_STATE_HEADER))
    if byte_count > len(content):
        message = f"`{RESUME_STATE_HEADER}` is {byte_count}, but the body has only {len(content)} bytes."
        raise InvalidRequestError(RESUME_STATE_HEADER, message)
    return (content[:-byte_count], content[-byte_count:]) if byte_count > 0 else (content, b"")


def _parse_tokens(items: list[str], digest: str) -> ClientTokens:
    tokens = ClientTokens(digest)
    for item in items:
        if item.startswith("@"):
            tokens.pipeline, tokens.epoch = map(int, item[1:].split(":"))
            continue
        token_id, separator, logprobs = item.partition("=")
        tokens.token_ids.append(int(token_id))
        if separator:
            tokens.logprobs.append(bytes.fromhex(logprobs))
    return tokens


def _create_hash(cluster_key: bytes, request_id: str, digest: str) -> hashlib.blake2b:
    prefix = f"{request_id} {digest} ".encode()
    return hashlib.blake2b(prefix, key=_derive_signing_key(cluster_key), digest_size=_SIGNATURE_BYTES)


@functools.lru_cache(maxsize=8)
def _derive_signing_key(cluster_key: bytes) -> bytes:
    return derive_key(cluster_key, b"resume state")
