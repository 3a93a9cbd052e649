"""The TLS record layer of one connection, without I/O."""

import ssl
from collections.abc import Callable

from stagewire.transport.frames import FrameDecoder
from stagewire.transport.protocol import ProtocolError, RejectionReason

_MAX_RECORD_BYTES = 16 * 2**10
_WRITE_CHUNK_BYTES = 128 * 2**10  # A MemoryBIO never shrinks, so a large payload passes through it in chunks.


class TlsRecordLayer:
    """Encrypts frames to `write_ciphertext`, and decrypts received bytes into a frame decoder.

    `write_ciphertext` receives immutable bytes, because uvloop keeps a reference to what it has not yet sent.
    """

    def __init__(self, context: ssl.SSLContext, write_ciphertext: Callable[[bytes], None]) -> None:
        self.is_established = False
        self._write_ciphertext = write_ciphertext
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)

    def feed_ciphertext(self, data: memoryview) -> None:
        self._incoming.write(data)

    def advance_handshake(self) -> None:
        try:
            self._session.do_handshake()
            self.is_established = True
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise _convert_error(error) from None
        finally:
            self._write_ciphertext(self._outgoing.read())  # After a failure, the alert that tells the peer the cause.

    def write_frame(self, frame_start: bytes, payload: memoryview | None) -> None:
        self._session.write(frame_start)
        if not payload:
            self._write_ciphertext(self._outgoing.read())
            return
        for offset in range(0, len(payload), _WRITE_CHUNK_BYTES):
            self._session.write(payload[offset : offset + _WRITE_CHUNK_BYTES])
            self._write_ciphertext(self._outgoing.read())

    def read_frames(self, decoder: FrameDecoder) -> None:
        """Decrypt every complete record into `decoder`."""
        session = self._session
        try:
            while self._incoming.pending or session.pending():
                if (unfilled := decoder.unfilled) is None:
                    plaintext = session.read(_MAX_RECORD_BYTES)
                    size = len(plaintext)
                    decoder.feed_bytes(memoryview(plaintext))
                else:
                    size = session.read(len(unfilled), unfilled)  # type: ignore[assignment]
                    decoder.commit_bytes(size)
                if not size:
                    raise ProtocolError(RejectionReason.TLS_ERROR, "unexpected close_notify alert")
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self.is_established = False  # OpenSSL refuses writes after a fatal error.
            raise _convert_error(error) from None


def _convert_error(error: ssl.SSLError) -> ProtocolError:
    if isinstance(error, ssl.SSLCertVerificationError):
        return ProtocolError(RejectionReason.WRONG_CLUSTER_KEY, "this node does not accept the peer's cluster key")
    if error.reason == "TLSV1_ALERT_UNKNOWN_CA":
        return ProtocolError(RejectionReason.WRONG_CLUSTER_KEY, "the peer does not accept this node's cluster key")
    return ProtocolError(RejectionReason.TLS_ERROR, error.reason or type(error).__name__)
