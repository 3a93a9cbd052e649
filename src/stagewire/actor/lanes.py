"""The two ends of a lane, which is one connection at a time from a sender to a peer."""

from collections.abc import Callable
from typing import Protocol

import msgspec

from stagewire.actor.mailbox import Mailbox
from stagewire.actor.messages import MAILBOX_CAPACITY_BYTES, encode_body
from stagewire.membership.routing.router import Router
from stagewire.transport.interface import (
    Address,
    Buffer,
    CloseReason,
    Connection,
    Environment,
    FrameInput,
    NodeId,
    Timer,
)

ACTOR_SERVICE = "actor"
REDIAL_INTERVAL_S = 0.05  # Also bounds the delay of a loss report for a message to a crashed node.
REJECTED_REDIAL_INTERVAL_S = 1.0  # After a failed handshake, which costs CPU time at both ends.


class LaneHello(msgspec.Struct, array_like=True):
    """The first frame of a connection. `dial_number` increases with each connection that the sender opens."""

    lane: int
    dial_number: int


class LossNotice(msgspec.Struct, array_like=True):
    """The only frame from the receiver to the sender: `actor_id` missed a message or has stopped."""

    actor_id: str | None  # None stands for every actor of the node.
    reason: str


class LaneOwner(Protocol):
    environment: Environment
    router: Router

    def get_peer_address(self, node_id: NodeId) -> Address | None: ...

    def allocate_dial_number(self) -> int: ...

    def handle_connection_failure(self, node_id: NodeId, reason: CloseReason) -> None: ...

    def schedule_loss(self, node_id: NodeId, actor_id: str | None, reason: str) -> None: ...


class OutboundLane:
    """Dials on demand. Frames are never retransmitted: a closed connection is reported as a loss."""

    def __init__(self, owner: LaneOwner, node_id: NodeId, lane: int) -> None:
        self.was_used = True
        self._owner = owner
        self._clock = owner.environment.clock
        self._node_id = node_id
        self._lane = lane
        self._connection: Connection | None = None
        self._backlog = Mailbox()
        self._dial_timer: Timer | None = None
        self._next_dial_at = float("-inf")

    @property
    def is_open(self) -> bool:
        return self._connection is not None or self._dial_timer is not None

    def open(self) -> None:
        if self.is_open:
            return
        delay_s = self._next_dial_at - self._clock.now()
        if delay_s > 0:
            self._dial_timer = self._clock.call_later(delay_s, self._dial_peer)
        else:
            self._dial_peer()

    def send_frame(self, header: bytes, payload: Buffer | None) -> None:
        self.was_used = True
        if self._connection is None:
            self.open()
        if (connection := self._connection) is not None:
            connection.send_frame(header, payload)
            if connection.get_buffered_bytes() > MAILBOX_CAPACITY_BYTES:
                self.abort("overflow")
        elif self._dial_timer is not None and not self._backlog.append_frame(header, payload):
            self.abort("overflow")

    def get_buffered_bytes(self) -> int:
        return self._backlog.byte_count if self._connection is None else self._connection.get_buffered_bytes()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._reset_state()

    def abort(self, reason: str) -> None:
        if self._connection is not None:
            self._connection.abort()
        self._reset_state()
        self._owner.schedule_loss(self._node_id, None, reason)

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        try:
            notice = msgspec.msgpack.decode(header, type=LossNotice)
        except (msgspec.DecodeError, UnicodeDecodeError):
            self.abort(CloseReason.PROTOCOL_ERROR.value)
        else:
            self._owner.schedule_loss(self._node_id, notice.actor_id, notice.reason)

    def handle_close(self, reason: CloseReason) -> None:
        self._reset_state()
        if reason in (CloseReason.WRONG_RECIPIENT, CloseReason.MISDIRECTED, CloseReason.PROTOCOL_ERROR):
            self._next_dial_at = self._clock.now() + REJECTED_REDIAL_INTERVAL_S
        self._owner.handle_connection_failure(self._node_id, reason)

    def _dial_peer(self) -> None:
        self._dial_timer = None
        self._next_dial_at = self._clock.now() + REDIAL_INTERVAL_S
        address = self._owner.get_peer_address(self._node_id)
        if address is None:
            self.abort("unknown_node")
            return
        self._connection = self._owner.router.connect(address, self._node_id, ACTOR_SERVICE, self)
        self._connection.send_frame(encode_body(LaneHello(self._lane, self._owner.allocate_dial_number())))
        for header, payload in self._backlog.take_frames():
            self._connection.send_frame(header, payload)

    def _reset_state(self) -> None:
        if self._dial_timer is not None:
            self._dial_timer.cancel()
        self._connection = self._dial_timer = None
        self._backlog.take_frames()


FrameHandler = Callable[[Buffer, memoryview | None], None]


class InboundLane:
    """One accepted connection. `accept_lane` returns the handler of its frames, or None if it is superseded."""

    def __init__(
        self,
        owner: LaneOwner,
        connection: Connection,
        accept_lane: Callable[["InboundLane", LaneHello], FrameHandler | None],
    ) -> None:
        assert connection.peer_id is not None
        self.node_id: NodeId = connection.peer_id
        self.peer_address = connection.peer_address
        self.dial_number = 0
        self.was_used = True
        self._owner = owner
        self._connection: Connection | None = connection
        self._accept_lane = accept_lane
        self._deliver_frame: FrameHandler = self._handle_hello

    @property
    def is_open(self) -> bool:
        return self._connection is not None

    @property
    def input(self) -> FrameInput | None:
        return self._connection

    def send_loss_notice(self, actor_id: str | None, reason: str) -> None:
        if self._connection is not None:
            self._connection.send_frame(encode_body(LossNotice(actor_id, reason)))
            if self._connection.get_buffered_bytes() > MAILBOX_CAPACITY_BYTES:
                self.abort("overflow")

    def close(self) -> None:
        if self._connection is not None:
            self._connection.abort()
            self._connection = None

    def abort(self, reason: str) -> None:
        self.close()
        self._owner.schedule_loss(self.node_id, None, reason)

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self.was_used = True
        self._deliver_frame(header, payload)

    def handle_close(self, reason: CloseReason) -> None:
        self._connection = None
        self._owner.handle_connection_failure(self.node_id, reason)

    def _handle_hello(self, header: Buffer, payload: memoryview | None) -> None:
        try:
            hello = msgspec.msgpack.decode(header, type=LaneHello)
        except msgspec.DecodeError:
            self.abort(CloseReason.PROTOCOL_ERROR.value)
            return
        self.dial_number = hello.dial_number
        if (handler := self._accept_lane(self, hello)) is None:
            self.close()
        else:
            self._deliver_frame = handler
