"""Encryption and decryption of datagrams, without I/O.

A sender picks a random salt and derives an AES-256-GCM key from it and the cluster key. The nonce is a counter, and the
sender picks a new salt long before the key's data limit.
"""

import os
import struct
from collections import OrderedDict
from dataclasses import dataclass

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from stagewire.transport.interface import MAX_DATAGRAM_PAYLOAD_BYTES, Address, NodeId
from stagewire.transport.keys import ClusterKeys, derive_key
from stagewire.transport.protocol import VERSION_RANGE, ProtocolError, RejectionReason, check_version_range

MAX_DATAGRAM_BYTES = 1400
MAX_ADVERTISED_ADDRESS_BYTES = 128  # Keeps a datagram with the largest payload under MAX_DATAGRAM_BYTES.
MAX_DATAGRAMS_PER_KEY = 2**22
MAX_CACHED_SENDERS = 4096
REPLAY_WINDOW_SIZE = 4096

_MAGIC = b"SW"
_SALT_BYTES = 16
_NONCE_BYTES = 12
_HEADER = struct.Struct(f"<2s2s{_SALT_BYTES}sI")  # Magic, version range, salt, counter. All are associated data.
_REPLAY_WINDOW_MASK = (1 << REPLAY_WINDOW_SIZE) - 1


class Datagram(msgspec.Struct, array_like=True, frozen=True):
    sender_id: NodeId
    sender_address: Address
    payload: bytes


def _derive_cipher(cluster_key: bytes, salt: bytes) -> AESGCM:
    return AESGCM(derive_key(cluster_key, b"datagram key", salt))


class DatagramEncoder:
    def __init__(self, keys: ClusterKeys, sender_id: NodeId, sender_address: Address) -> None:
        self._keys = keys
        self._sender_id = sender_id
        self._sender_address = sender_address
        self._replace_key()

    def encode_datagram(self, payload: bytes) -> bytes:
        if len(payload) > MAX_DATAGRAM_PAYLOAD_BYTES:
            raise ValueError(f"a payload of {len(payload)} bytes exceeds the limit of {MAX_DATAGRAM_PAYLOAD_BYTES}")
        if self._counter >= MAX_DATAGRAMS_PER_KEY:
            self._replace_key()
        self._counter += 1
        header = _HEADER.pack(_MAGIC, VERSION_RANGE, self._salt, self._counter)
        plaintext = msgspec.msgpack.encode(Datagram(self._sender_id, self._sender_address, payload))
        return header + self._cipher.encrypt(self._counter.to_bytes(_NONCE_BYTES), plaintext, header)

    def _replace_key(self) -> None:
        self._salt = os.urandom(_SALT_BYTES)
        self._cipher = _derive_cipher(self._keys.primary_key, self._salt)
        self._counter: int = 0


@dataclass(slots=True)
class _SenderState:
    cipher: AESGCM
    highest_counter: int = 0
    received_bitmap: int = 0  # Bit N is set if `highest_counter - N` was received.

    def record_counter(self, counter: int) -> bool:
        """Return whether `counter` is new and inside the replay window."""
        if counter > self.highest_counter:
            shift = min(counter - self.highest_counter, REPLAY_WINDOW_SIZE)
            self.received_bitmap = (self.received_bitmap << shift) & _REPLAY_WINDOW_MASK
            self.highest_counter = counter
        bit_index = self.highest_counter - counter
        if bit_index >= REPLAY_WINDOW_SIZE or (self.received_bitmap >> bit_index) & 1:
            return False
        self.received_bitmap |= 1 << bit_index
        return True


class DatagramDecoder:
    def __init__(self, keys: ClusterKeys) -> None:
        self._keys = keys
        self._senders: OrderedDict[bytes, _SenderState] = OrderedDict()  # By salt, least recently used first.

    def decode_datagram(self, data: bytes) -> Datagram | None:
        """Return the authenticated datagram, or None for a duplicate. Raises `ProtocolError` for anything else."""
        if len(data) <= _HEADER.size or not data.startswith(_MAGIC):
            raise ProtocolError(RejectionReason.MALFORMED, "not a stagewire datagram")
        _, version_range, salt, counter = _HEADER.unpack_from(data)
        check_version_range(version_range)
        sender, plaintext = self._decrypt_datagram(data, salt, counter)
        self._senders[salt] = sender
        self._senders.move_to_end(salt)
        if len(self._senders) > MAX_CACHED_SENDERS:
            self._senders.popitem(last=False)
        if not sender.record_counter(counter):
            return None
        try:
            return msgspec.msgpack.decode(plaintext, type=Datagram)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise ProtocolError(RejectionReason.MALFORMED, "invalid datagram content") from None

    def _decrypt_datagram(self, data: bytes, salt: bytes, counter: int) -> tuple[_SenderState, bytes]:
        if salt in self._senders:
            candidates = [self._senders[salt]]
        else:
            candidates = [_SenderState(_derive_cipher(key, salt)) for key in self._keys.accepted_keys]
        header, ciphertext = data[: _HEADER.size], data[_HEADER.size :]
        for sender in candidates:
            try:
                return sender, sender.cipher.decrypt(counter.to_bytes(_NONCE_BYTES), ciphertext, header)
            except InvalidTag:
                continue
        raise ProtocolError(RejectionReason.WRONG_CLUSTER_KEY, "no cluster key of this node authenticates the datagram")
