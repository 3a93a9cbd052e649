"""AES-256-GCM frames, which carry one direction of a connection after its hello.

A frame is a plaintext prefix, then the encrypted payload and header, then a tag that covers all three. The payload
comes first so that it is aligned after decryption. The nonce is the number of bytes sent under the current key, so a
replayed, reordered or omitted frame fails authentication.
"""

import struct
from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from stagewire.transport.buffers import MIN_POOLED_BYTES, allocate_buffer, join_buffers, split_buffer
from stagewire.transport.interface import MAX_FRAME_BYTES, Buffer
from stagewire.transport.keys import derive_key
from stagewire.transport.protocol import ProtocolError, RejectionReason

FRAME_KEY_BYTES = 32
REKEY_BYTES = 2**36  # TLS 1.3 permits 2**38.5 bytes under one AES-GCM key (RFC 8446, section 5.5).
# Plaintext size, payload size, and the complement of the first. That check reveals a corrupt size at once, whereas
# the tag is checked only after that many bytes have arrived.
FRAME_PREFIX = struct.Struct("<Iii")
NO_PAYLOAD = -1
KEY_PROOFS = -2  # As the payload size, it marks a frame that the connection itself consumes.

_PREFIX_BYTES = FRAME_PREFIX.size
_NONCE_BYTES = 12
_OVERHEAD_BYTES = _PREFIX_BYTES + 16  # With the tag.

FrameCallback = Callable[[Buffer, memoryview | None], None]  # Header, payload.


class _FrameCipher:
    """Both ends count the same bytes, so they replace the key after the same frame without a message."""

    def __init__(self, key: bytes) -> None:
        self._set_key(key)

    def _set_key(self, key: bytes) -> None:
        self._key = key
        self._cipher = AESGCM(key)
        self._byte_count = 0

    def _take_nonce(self, frame_size: int) -> bytes:
        """Return the next frame's nonce. Call this before reading `_cipher`, which it may replace."""
        if self._byte_count >= REKEY_BYTES:
            self._set_key(derive_key(self._key, b"next frame key"))
        nonce = self._byte_count.to_bytes(_NONCE_BYTES)
        self._byte_count += frame_size
        return nonce


class FrameEncoder(_FrameCipher):
    def encode_key_proofs(self, proofs: bytes) -> bytes:
        prefix = FRAME_PREFIX.pack(len(proofs), KEY_PROOFS, ~len(proofs))
        nonce = self._take_nonce(len(proofs) + _OVERHEAD_BYTES)
        return prefix + self._cipher.encrypt(nonce, proofs, prefix)

    def encode_frame(self, header: bytes, payload: Buffer | None) -> Buffer:
        plaintext = header if payload is None else join_buffers(payload, header)
        size = len(plaintext)
        if size > MAX_FRAME_BYTES:
            raise ValueError(f"a frame of {size} bytes exceeds the limit of {MAX_FRAME_BYTES}")
        prefix = FRAME_PREFIX.pack(size, NO_PAYLOAD if payload is None else size - len(header), ~size)
        nonce = self._take_nonce(size + _OVERHEAD_BYTES)
        if size < MIN_POOLED_BYTES:  # Copying a small frame costs less than creating its views.
            return prefix + self._cipher.encrypt(nonce, plaintext, prefix)
        frame = allocate_buffer(size + _OVERHEAD_BYTES)
        frame[:_PREFIX_BYTES] = prefix
        self._cipher.encrypt_into(nonce, plaintext, prefix, frame[_PREFIX_BYTES:])
        return frame


class FrameDecoder(_FrameCipher):
    """Decrypts each frame into its own buffer, and keeps no buffer between frames.

    Pass received bytes to `feed_bytes`. While `unfilled` is not None, the caller can avoid a copy: it receives into
    `unfilled`, the rest of an incomplete frame, and calls `commit_bytes`.
    """

    def __init__(self, key: bytes, callback: FrameCallback, handle_key_proofs: Callable[[bytes], None]) -> None:
        super().__init__(key)
        self.unfilled: memoryview | None = None
        self._incomplete_frame: memoryview | None = None
        self._callback = callback
        self._handle_key_proofs = handle_key_proofs

    def feed_bytes(self, data: memoryview) -> None:
        while data:
            if self.unfilled is None:
                size = self._decode_frame(data)
            else:
                size = min(len(data), len(self.unfilled))
                self.unfilled[:size] = data[:size]
                self.commit_bytes(size)
            if size == len(data):
                return
            data = data[size:]

    def commit_bytes(self, size: int) -> None:
        """Record that the first `size` bytes of `unfilled` have been written."""
        frame, unfilled = self._incomplete_frame, self.unfilled
        assert frame is not None and unfilled is not None
        if size < len(unfilled):
            self.unfilled = unfilled[size:]
        else:
            self._incomplete_frame = self.unfilled = None
            self._decode_frame(frame)

    def _decode_frame(self, data: memoryview) -> int:
        """Deliver or store the frame at the start of `data`, and return the number of bytes consumed."""
        if len(data) < _PREFIX_BYTES:
            return self._store_fragment(data, _PREFIX_BYTES)
        size, payload_size, complement = FRAME_PREFIX.unpack_from(data)
        if complement != ~size or not KEY_PROOFS <= payload_size <= size:
            raise ProtocolError(RejectionReason.CORRUPT_FRAME, "the sizes in a frame's prefix are inconsistent")
        if size > MAX_FRAME_BYTES:
            raise ProtocolError(RejectionReason.FRAME_TOO_LARGE, f"a frame exceeds {MAX_FRAME_BYTES} bytes")
        frame_size: int = size + _OVERHEAD_BYTES
        if len(data) < frame_size:
            return self._store_fragment(data, frame_size)
        nonce = self._take_nonce(frame_size)
        prefix, ciphertext = data[:_PREFIX_BYTES], data[_PREFIX_BYTES:frame_size]
        try:
            if payload_size < 0:
                payload, header = None, self._cipher.decrypt(nonce, ciphertext, prefix)
            else:
                payload = allocate_buffer(size)
                self._cipher.decrypt_into(nonce, ciphertext, prefix, payload)
                payload, header = split_buffer(payload, payload_size)
        except InvalidTag:
            raise ProtocolError(RejectionReason.CORRUPT_FRAME, "a frame was changed, replayed or reordered") from None
        if payload_size == KEY_PROOFS:
            self._handle_key_proofs(bytes(header))
        else:
            self._callback(header, payload)
        return frame_size

    def _store_fragment(self, fragment: memoryview, total_size: int) -> int:
        buffer = self._incomplete_frame = allocate_buffer(total_size)
        buffer[: len(fragment)] = fragment
        self.unfilled = buffer[len(fragment) :]
        return len(fragment)
