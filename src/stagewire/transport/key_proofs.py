"""Proofs of the cluster keys that the ends of a connection hold, so that a removed key keeps no connection open."""

import hmac

from stagewire.transport.keys import ClusterKeys, derive_key
from stagewire.transport.protocol import ProtocolError, RejectionReason

PROOF_BYTES = 32


def derive_proof_keys(keys: ClusterKeys) -> list[bytes]:
    return [derive_key(key, b"connection proof") for key in keys.accepted_keys]


class KeyProofs:
    """A proof covers the TLS handshake and the sender's side, so it can be neither replayed nor reflected."""

    __slots__ = ("_local_context", "_peer_context", "peer_proofs")

    def __init__(self, channel_binding: bytes, *, is_server: bool) -> None:
        self.peer_proofs = b""  # The peer's latest result of `create_proofs`.
        self._local_context = bytes([is_server]) + channel_binding
        self._peer_context = bytes([not is_server]) + channel_binding

    def create_proofs(self, proof_keys: list[bytes]) -> bytes:
        return b"".join(hmac.digest(key, self._local_context, "sha256") for key in proof_keys)

    def check_peer(self, proof_keys: list[bytes]) -> None:
        """Raise `ProtocolError` unless the peer has proved that it holds one of `proof_keys`."""
        for key in proof_keys:
            expected = hmac.digest(key, self._peer_context, "sha256")
            for offset in range(0, len(self.peer_proofs), PROOF_BYTES):
                if hmac.compare_digest(expected, self.peer_proofs[offset : offset + PROOF_BYTES]):
                    return
        raise ProtocolError(RejectionReason.WRONG_CLUSTER_KEY, "this node no longer accepts any of the peer's keys")
