"""Addresses, messages and their wire format.

A frame header is one length byte, a MessagePack `Envelope` and a MessagePack body. The envelope is identical for all
messages between two actors, so both sides cache it and a message costs one encode and one decode.
"""

import enum
import functools
import operator
from typing import Any

import msgspec

from stagewire.transport.interface import Buffer, NodeId

CONTROL_LANE = 0
LANE_COUNT = 32
MAILBOX_CAPACITY_BYTES = 64 * 2**20
MAX_ACTOR_ID_BYTES = 100
MAX_CACHED_ENVELOPES = 1024


class ActorAddress(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    node_id: NodeId
    actor_id: str


class Message(msgspec.Struct, tag=True, array_like=True):
    """The base class of all messages. The type tag on the wire is the `tag` argument, or else the class name."""


class CallError(Exception):
    """A call timed out, or its request or reply may have been lost. The recipient may have processed the request."""


class FrameKind(enum.IntEnum):
    MESSAGE = 0
    CALL = 1
    REPLY = 2
    CALL_FAILURE = 3  # The body is the reason.


class Envelope(msgspec.Struct, array_like=True):
    kind: FrameKind
    sender_id: str
    recipient_id: str
    call_id: int


encode_body = msgspec.msgpack.Encoder().encode
_envelope_decoder = msgspec.msgpack.Decoder(Envelope)


def check_actor_id(actor_id: str) -> None:
    byte_count = len(actor_id.encode())
    if not 0 < byte_count <= MAX_ACTOR_ID_BYTES:
        raise ValueError(f"actor_id must have 1 to {MAX_ACTOR_ID_BYTES} bytes, got {byte_count}")


def encode_envelope(kind: FrameKind, sender_id: str, recipient_id: str, call_id: int = 0) -> bytes:
    """Return the start of a header. Its first byte is the offset of the body."""
    check_actor_id(recipient_id)
    envelope = encode_body(Envelope(kind, sender_id, recipient_id, call_id))
    return bytes((len(envelope) + 1,)) + envelope


def decode_envelope(prefix: Buffer) -> Envelope:
    return _envelope_decoder.decode(prefix[1:])


class _AnyMessage(msgspec.Struct, array_like=True):
    tag: str


def find_unknown_tag(body: Buffer) -> str | None:
    """Return the tag of `body` if no message class of this process has it, which means that a later release sent it."""
    try:
        tag = msgspec.msgpack.decode(body, type=_AnyMessage).tag
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    return None if any(each.__struct_config__.tag == tag for each in list_message_types()) else tag


def list_message_types(base: type[Message] = Message) -> list[type[Message]]:
    return [each for subclass in base.__subclasses__() for each in (subclass, *list_message_types(subclass))]


@functools.cache
def get_decoder(message_types: tuple[type[Message], ...]) -> "msgspec.msgpack.Decoder[Any]":
    """Return a decoder that accepts `message_types` only."""
    union: Any = functools.reduce(operator.or_, message_types or (Message,))
    return msgspec.msgpack.Decoder(union)
