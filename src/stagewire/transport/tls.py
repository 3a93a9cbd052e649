"""The mutual TLS session that opens a connection, without I/O.

Each side sends one record: its version range, its frame key, its key proofs and its hello. Later bytes are frames.
"""

import ssl
from collections.abc import Callable

from stagewire.transport.frames import FRAME_KEY_BYTES
from stagewire.transport.key_proofs import PROOF_BYTES, KeyProofs
from stagewire.transport.keys import MAX_CLUSTER_KEYS
from stagewire.transport.protocol import VERSION_RANGE, ProtocolError, RejectionReason, check_version_range

_MAX_RECORD_BYTES = 16 * 2**10
_KEY_OFFSET = len(VERSION_RANGE)
_PROOFS_OFFSET = _KEY_OFFSET + FRAME_KEY_BYTES
_HELLO_OFFSET = _PROOFS_OFFSET + MAX_CLUSTER_KEYS * PROOF_BYTES


class TlsSession:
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

    def create_key_proofs(self) -> KeyProofs:
        channel_binding = self._session.get_channel_binding()  # A Finished message, which covers the key exchange.
        assert channel_binding
        return KeyProofs(channel_binding, is_server=self._session.server_side)

    def write_hello(self, frame_key: bytes, proofs: bytes, encoded_hello: bytes) -> None:
        self._session.write((VERSION_RANGE + frame_key + proofs).ljust(_HELLO_OFFSET, b"\0") + encoded_hello)
        self._write_ciphertext(self._outgoing.read())

    def read_hello(self) -> tuple[bytes, bytes, bytes] | None:
        """Return the peer's frame key, key proofs and encoded hello, or None while its record is incomplete."""
        try:
            record = self._session.read(_MAX_RECORD_BYTES)
        except ssl.SSLWantReadError:
            return None
        except ssl.SSLError as error:
            self.is_established = False  # OpenSSL refuses writes after a fatal error.
            raise _convert_error(error) from None
        check_version_range(record[:_KEY_OFFSET])
        if len(record) < _HELLO_OFFSET:
            raise ProtocolError(RejectionReason.MALFORMED, "the hello has no frame key")
        return record[_KEY_OFFSET:_PROOFS_OFFSET], record[_PROOFS_OFFSET:_HELLO_OFFSET], record[_HELLO_OFFSET:]

    def take_unread_bytes(self) -> bytes:
        """Return the bytes that followed the peer's hello. OpenSSL reads no further than the record that it needs."""
        return self._incoming.read()


def _convert_error(error: ssl.SSLError) -> ProtocolError:
    if isinstance(error, ssl.SSLCertVerificationError):
        return ProtocolError(RejectionReason.WRONG_CLUSTER_KEY, "this node does not accept the peer's cluster key")
    if error.reason == "TLSV1_ALERT_UNKNOWN_CA":
        return ProtocolError(RejectionReason.WRONG_CLUSTER_KEY, "the peer does not accept this node's cluster key")
    return ProtocolError(RejectionReason.TLS_ERROR, error.reason or type(error).__name__)
