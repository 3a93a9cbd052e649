"""The frame headers of a link (msgpack)."""

import enum

import msgspec

from stagewire.transport.interface import Address, NodeId


class _Tagged(msgspec.Struct, array_like=True):
    pass


class Welcome(_Tagged, tag=0):
    """The acceptor's first frame. `observed_host` is the source address of the connection."""

    link_number: int
    is_relay: bool
    observed_host: str


class AttachBulk(_Tagged, tag=1):
    """The first frame in each direction of a link's bulk connection."""

    link_number: int


class RequestBulk(_Tagged, tag=10):
    """Asks the dialer of the link for `connection_count` bulk connections."""

    connection_count: int


class LinkPing(_Tagged, tag=2):
    """The answer to a ping with a payload has one too."""

    is_bulk: bool = False  # It and its answer use a bulk connection.


class LinkPong(_Tagged, tag=3):
    is_bulk: bool = False


class Goodbye(_Tagged, tag=4):
    """The sender closes the link and keeps running."""


class CheckRequest(_Tagged, tag=5):
    """Asks the recipient to send datagrams and to open a connection to the sender's advertised address."""

    address: Address  # The recipient may have dialed the link at another one.
    has_mapped_port: bool


class CheckResult(_Tagged, tag=6):
    failure: str | None  # The `CloseReason` of the connection.
    is_conclusive: bool = True  # False if the link was as slow as the connection.
    is_port_open: bool = False
    is_neighbor: bool = False  # Both nodes are behind one router, so nothing was tried.


class NoRoute(_Tagged, tag=7):
    """A relay has no link to `destination_id`. `was_reset` means that the other end closed it without `Goodbye`."""

    destination_id: NodeId
    was_reset: bool


class Packet(_Tagged):
    """The base of the messages that a relay forwards."""

    source_id: NodeId
    destination_id: NodeId


class LinkDatagram(Packet, tag=8):
    source_address: Address
    number: int  # Equal in the copies that pass through different relays.
    payload: bytes
    is_fallback: bool = False  # UDP has failed between the two nodes, so the recipient should use this link too.


class SegmentKind(enum.IntEnum):
    DATA = 0
    KEEPALIVE = 1
    FINISH = 2
    ACK = 3  # This kind and the later ones have no index.
    RESET = 4
    LOSS_ACK = 5  # A resent segment has arrived before its first transmission.
    DELAY_ACK = 6  # A first transmission has arrived after its resent copy.


class Segment(Packet, tag=9):
    """One unit of a circuit. The data is the frame's payload."""

    circuit_number: int  # Positive from the end that opened the circuit, and negated from the other.
    kind: SegmentKind
    index: int
    received_count: int  # Acknowledges the segments with lower indexes.
    is_resent: bool = False


LinkMessage = (
    Welcome
    | AttachBulk
    | RequestBulk
    | LinkPing
    | LinkPong
    | Goodbye
    | CheckRequest
    | CheckResult
    | NoRoute
    | LinkDatagram
    | Segment
)

encode_message = msgspec.msgpack.Encoder().encode
decode_message = msgspec.msgpack.Decoder[LinkMessage](LinkMessage).decode
