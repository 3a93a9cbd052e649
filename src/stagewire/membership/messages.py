"""The datagram format (msgpack)."""

import enum

import msgspec

from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.transport.interface import Address, NodeId


class _Tagged(msgspec.Struct, frozen=True, array_like=True):
    pass


class Cause(enum.IntEnum):
    PROBE_FAILED = 0
    TIMED_OUT = 1  # A suspicion timeout expired.
    REPLACED = 2  # Another process answered at the member's address, which proves the death.


class StatusChange(_Tagged, frozen=True, tag=0):
    """A change of status. It applies only to the record of the same incarnation, whose content it never alters."""

    node_id: NodeId
    incarnation: int
    cause: Cause
    reporter_ids: tuple[NodeId, ...] = ()  # The nodes whose own probes failed.
    is_unreachable: bool = False  # No node is known to have found the member's TCP port open.


class Announcement(_Tagged, frozen=True, tag=1):
    record: MemberRecord


Update = StatusChange | Announcement


def encode_update(update: Update) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(update))


# The precedence of the sender's record of the recipient, or None if it has none. The recipient corrects it.
RecipientView = tuple[int, MemberStatus] | None


class Ping(_Tagged, frozen=True, tag=2):
    sequence: int
    recipient_view: RecipientView
    is_periodic: bool = False  # Only periodic probes have random targets, so only they create gossip contacts.


class Ack(_Tagged, frozen=True, tag=3):
    sequence: int
    recipient_view: RecipientView
    digest: int
    wait_s: float = 0.0  # For which the ping waited in the sender's socket.


class PingRequest(_Tagged, frozen=True, tag=4):
    sequence: int
    target_id: NodeId
    target_address: Address
    nack_timeout_s: float


class IndirectAck(_Tagged, frozen=True, tag=5):
    sequence: int
    target_id: NodeId


class Nack(_Tagged, frozen=True, tag=6):
    sequence: int
    target_id: NodeId


class WrongRecipient(_Tagged, frozen=True, tag=7):
    """The answer to a ping for `expected_id` from another process at that address."""

    expected_id: NodeId


class Gossip(_Tagged, frozen=True, tag=8):
    updates: list[msgspec.Raw]  # Each is decoded by itself, so that an unknown type does not discard the others.


class ConnectionTimeout(_Tagged, frozen=True, tag=9):
    """A connection of the sender to the recipient has timed out."""


Body = Ping | Ack | PingRequest | IndirectAck | Nack | WrongRecipient | Gossip | ConnectionTimeout


class Datagram(msgspec.Struct, frozen=True, array_like=True):
    recipient_id: NodeId | None  # None only in a ping to a seed address.
    body: Body
