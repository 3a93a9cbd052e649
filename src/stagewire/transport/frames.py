"""Framing of a plaintext byte stream, independent of the record layer that encrypts it."""

import struct
from collections.abc import Callable

from stagewire.transport.interface import MAX_FRAME_BYTES
from stagewire.transport.protocol import PROTOCOL_VERSION, ProtocolError, RejectionReason, VersionError

FRAME_PREFIX = struct.Struct("<BBII")  # Protocol version, frame type, header size, payload size.
HELLO_FRAME = 1
HEADER_FRAME = 2
PAYLOAD_FRAME = 3  # A header and a payload, which may be empty.

_PREFIX_BYTES = FRAME_PREFIX.size
_PAYLOAD_ALIGNMENT = 16

FrameCallback = Callable[[int, memoryview, memoryview | None], None]  # Frame type, header, payload.


def encode_frame_start(frame_type: int, header: bytes, payload_size: int = 0) -> bytes:
    """Return the bytes of a frame that precede its payload."""
    if len(header) + payload_size > MAX_FRAME_BYTES:
        raise ValueError(f"a frame of {len(header) + payload_size} bytes exceeds the limit of {MAX_FRAME_BYTES}")
    return FRAME_PREFIX.pack(PROTOCOL_VERSION, frame_type, len(header), payload_size) + header


class FrameDecoder:
    """Splits a byte stream into frames, each in a new buffer.

    Pass bytes to `feed_bytes`. While `unfilled` is not None, a record layer can avoid that copy: it decrypts into
    `unfilled`, the rest of the current frame, and calls `commit_bytes`.
    """

    def __init__(self, callback: FrameCallback, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self.callback = callback
        self.max_frame_bytes = max_frame_bytes
        self.unfilled: memoryview | None = None
        self._prefix = b""
        self._frame: tuple[int, memoryview, memoryview | None] | None = None

    def feed_bytes(self, data: memoryview) -> None:
        while data:
            if self.unfilled is None:
                size = _PREFIX_BYTES - len(self._prefix)
                self._prefix += data[:size]
                if len(self._prefix) == _PREFIX_BYTES:
                    self._start_frame()
            else:
                size = min(len(data), len(self.unfilled))
                self.unfilled[:size] = data[:size]
                self.commit_bytes(size)
            data = data[size:]

    def commit_bytes(self, size: int) -> None:
        """Record that the first `size` bytes of `unfilled` have been written."""
        assert self.unfilled is not None and self._frame is not None
        if size < len(self.unfilled):
            self.unfilled = self.unfilled[size:]
            return
        frame = self._frame
        self._frame = self.unfilled = None
        self.callback(*frame)

    def _start_frame(self) -> None:
        version, frame_type, header_size, payload_size = FRAME_PREFIX.unpack(self._prefix)
        frame_size = header_size + payload_size
        if version != PROTOCOL_VERSION:
            raise VersionError(version)
        if frame_type != PAYLOAD_FRAME and (payload_size or frame_type not in (HEADER_FRAME, HELLO_FRAME)):
            raise ProtocolError(RejectionReason.MALFORMED, f"frame type {frame_type} with {payload_size} payload bytes")
        if frame_size > self.max_frame_bytes:
            raise ProtocolError(
                RejectionReason.FRAME_TOO_LARGE, f"a frame exceeds the limit of {self.max_frame_bytes} bytes"
            )
        padding_size = -header_size % _PAYLOAD_ALIGNMENT
        body = memoryview(bytearray(padding_size + frame_size))[padding_size:]
        self._frame = (frame_type, body[:header_size], body[header_size:] if frame_type == PAYLOAD_FRAME else None)
        self._prefix = b""
        self.unfilled = body
        if not frame_size:
            self.commit_bytes(0)
