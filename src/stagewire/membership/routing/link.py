"""A link: standing connections between two nodes, which either end uses, whichever dialed."""

import math
from collections import Counter, deque
from collections.abc import Callable
from functools import cached_property, partial
from typing import NamedTuple, Protocol

import msgspec

from stagewire.membership.routing.bulk import BULK_SERVICE, BulkConnections
from stagewire.membership.routing.messages import (
    Goodbye,
    LinkMessage,
    LinkPing,
    LinkPong,
    RequestBulk,
    Segment,
    Welcome,
    decode_message,
    encode_message,
)
from stagewire.transport.interface import (
    FULL_PACKET_PADDING,
    Address,
    Buffer,
    CloseReason,
    Connection,
    Environment,
    NodeId,
)

LINK_SERVICE = "link"
# Timeouts count ticks instead of reading the clock, so a pause of this process makes no peer appear silent.
TICK_S = 0.2
MIN_BULK_BYTES = 4096
ACTIVE_TIME_S = 5.0  # For this long after a circuit's data, a link is pinged at every tick.
PING_INTERVAL_S = 5.0  # Of any other link that is needed.
BULK_DIAL_INTERVAL_S = 0.5
BULK_REDIAL_INTERVAL_S = 5.0  # After a failure.
IDLE_TIMEOUT_S = 3 * PING_INTERVAL_S
SILENCE_TIMEOUT_S = 0.3  # Plus one round trip. A mistake costs only a retransmission through another relay.
DEFAULT_ROUND_TRIP_S = 0.4


class SendPosition(NamedTuple):
    """Where a segment was sent. `offset` is its end among the large segments of `connection`, or 0 for a small one."""

    link: "Link"
    connection: Connection
    offset: int

    @property
    def is_open(self) -> bool:
        link = self.link
        return link.is_open and (self.connection is link.connection or self.connection in link.bulk.established)


class LinkOwner(Protocol):
    environment: Environment

    def handle_welcome(self, link: "Link") -> None: ...

    def handle_message(self, link: "Link", message: LinkMessage, payload: memoryview | None) -> None: ...

    def record_round_trip(self, node_id: NodeId, sample_s: float) -> None: ...

    def record_packet_size_result(self, node_id: NodeId, drops_large_packets: bool) -> None: ...

    def handle_loss(self, link: "Link") -> None:
        """One of the bulk connections has closed."""

    def remove_link(self, link: "Link", reason: CloseReason | None) -> None:
        """`reason` is None after `Goodbye`."""


class Link:
    """The handler of the first connection, for small messages. `dial_address` is None at the accepting end."""

    connection: Connection

    def __init__(self, owner: LinkOwner, dial_address: Address | None) -> None:
        self.dial_address = dial_address
        self.welcome: Welcome | None = None
        self.bulk = BulkConnections(self.handle_frame, self._handle_bulk_loss)
        self.is_used = False  # For more than a check of reachability.
        self.is_open = True
        self.is_dial_blocked = False  # This node's last attempt to open a further connection to the peer has failed.
        self.round_trip_s = DEFAULT_ROUND_TRIP_S
        self.fallback_received_at = -math.inf  # The time of the last `LinkDatagram` with `is_fallback`.
        self.bulk_acknowledged_at = -math.inf  # When a circuit's peer last acknowledged a large segment of this link.
        self._sent_bytes: Counter[Connection] = Counter()  # Of large segments.
        self._owner = owner
        self._clock = owner.environment.clock
        self.received_at = self._clock.now()
        self._age_s = self._silence_s = self._idle_s = 0.0
        self._active_until_s = self._next_ping_s = self._next_bulk_dial_s = 0.0  # Values of `_age_s`.
        self._next_port_check_s = self._next_padded_ping_s = 0.0
        self._padded_ping_s: float | None = None  # Of the one that is unanswered.
        # The age, the time and the callback of each unanswered ping.
        self._pings: deque[tuple[float, float, Callable[[], None] | None]] = deque()

    @property
    def peer_id(self) -> NodeId:
        return self.connection.peer_id or ""

    @property
    def is_responsive(self) -> bool:
        waited_s = self._age_s - self._pings[0][0] if self._pings else 0.0
        return self._silence_s <= SILENCE_TIMEOUT_S or waited_s <= self.round_trip_s + SILENCE_TIMEOUT_S

    @cached_property
    def _small_position(self) -> SendPosition:
        return SendPosition(self, self.connection, 0)

    def send_message(self, message: LinkMessage, payload: Buffer | None = None) -> SendPosition:
        self._idle_s = 0.0
        if payload is None or len(payload) < MIN_BULK_BYTES or type(message) is not Segment:
            self.connection.send_frame(encode_message(message), payload)
            return self._small_position
        flow = message.source_id, message.destination_id, message.circuit_number
        connection = self.bulk.choose_connection(flow) or self.connection
        connection.send_frame(encode_message(message), payload)
        self._sent_bytes[connection] += len(payload)
        return SendPosition(self, connection, self._sent_bytes[connection])

    def count_pending_bytes(self, position: SendPosition) -> int:
        """Return how many bytes up to `position` have not reached the other end of this link."""
        later_bytes = self._sent_bytes.get(position.connection, position.offset) - position.offset
        return max(0, position.connection.get_unacknowledged_bytes() - later_bytes)

    def record_send_progress(self) -> None:
        """The other end acknowledges a backlog, which explains late pongs."""
        self._silence_s = 0.0

    def get_buffered_bytes(self) -> int:
        return sum(each.get_buffered_bytes() for each in (self.connection, *self.bulk.established))

    def mark_active(self) -> None:
        self._active_until_s = self._age_s + ACTIVE_TIME_S
        self.is_used = True

    def keep_open(self) -> None:
        self.is_used = True
        if self._age_s >= self._next_ping_s:
            self._send_ping()

    def check_large_packets(self) -> None:
        """Keep testing that full-size packets pass in both directions. Handshakes and other pings need none."""
        if self._age_s < self._next_padded_ping_s or not (self.bulk.established or self.bulk.has_failed_dial):
            return
        self._next_padded_ping_s = self._age_s + PING_INTERVAL_S
        if self._padded_ping_s is None:
            self._padded_ping_s = self._age_s
            self._send_padded_probe(LinkPing(is_bulk=True))
        else:
            self._send_probe(LinkPing(is_bulk=True))  # It gets a reset if the other end has given up the connection.

    def request_pong(self, callback: Callable[[], None]) -> None:
        """Run `callback` after one round trip, unless the link closes first."""
        self._send_ping(callback)

    def recheck_port(self, address: Address) -> None:
        """Reset `is_dial_blocked` if `address` accepts a connection."""

        def handle_result(is_open: bool) -> None:
            self.is_dial_blocked &= not is_open

        if self._age_s >= self._next_port_check_s:
            self._next_port_check_s = self._age_s + PING_INTERVAL_S
            port_check = self._owner.environment.network.check_port(address, handle_result)
            self._clock.call_later(PING_INTERVAL_S, port_check.cancel)

    def run_tick(self) -> None:
        self._age_s += TICK_S
        self._silence_s += TICK_S
        self._idle_s += TICK_S
        if self._idle_s > IDLE_TIMEOUT_S:
            self.close()
            return
        if self._age_s < self._active_until_s:
            self._send_ping()
            self._send_probe(LinkPing(is_bulk=True))  # So that one lost packet does not make the link silent.
        if (self.is_used or self.bulk.required_count > 1) and self._age_s >= self._next_bulk_dial_s:
            interval_s = BULK_REDIAL_INTERVAL_S if self.bulk.has_failed_dial else BULK_DIAL_INTERVAL_S
            self._next_bulk_dial_s = self._age_s + interval_s
            self._open_bulk_connections(self.bulk.required_count)

    def close(self) -> None:
        if self.welcome is not None:
            self.send_message(Goodbye())
            self.connection.close()
        self._remove(None)

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        try:
            message = decode_message(header)
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._remove(CloseReason.PROTOCOL_ERROR)
            return
        previous_time, self.received_at = self.received_at, self._clock.now()
        self._silence_s = self._idle_s = 0.0
        match message:
            case LinkPing() if payload:
                self._send_padded_probe(LinkPong(is_bulk=True))
            case LinkPong() if payload:
                self._padded_ping_s = None
                self._owner.record_packet_size_result(self.peer_id, False)
            case LinkPing():
                self._send_probe(LinkPong(message.is_bulk))
            case RequestBulk() if not self.bulk.has_failed_dial:
                self._open_bulk_connections(message.connection_count)
            case LinkPong() if self._pings and not message.is_bulk:
                _, sent_at, callback = self._pings.popleft()
                sample_s = self.received_at - sent_at
                self.round_trip_s += (sample_s - self.round_trip_s) / 8
                self._owner.record_round_trip(self.peer_id, sample_s)
                if callback:
                    callback()
            case Welcome() if self.welcome is None:
                self.welcome, self.round_trip_s = message, (self.received_at - previous_time) / 3  # The handshake.
                self._owner.handle_welcome(self)
            case Goodbye():
                self._remove(None)
            case _:
                self._owner.handle_message(self, message, payload)

    def handle_close(self, reason: CloseReason) -> None:
        self._remove(reason)

    def _send_probe(self, message: LinkPing | LinkPong) -> None:
        if not message.is_bulk:
            self.send_message(message)
        elif self.bulk.established:
            self.bulk.established[0].send_frame(encode_message(message))

    def _send_padded_probe(self, message: LinkPing | LinkPong) -> None:
        next(iter(self.bulk.established), self.connection).send_frame(encode_message(message), FULL_PACKET_PADDING)

    def _handle_bulk_loss(self) -> None:
        self._sent_bytes = Counter({each: self._sent_bytes[each] for each in (self.connection, *self.bulk.established)})
        self._fail_padded_ping()
        self._owner.handle_loss(self)

    def _fail_padded_ping(self) -> None:
        """A ping may wait in a queue for long, so it fails only once TCP has given up a connection."""
        if self._padded_ping_s is not None and self._age_s - self._padded_ping_s > PING_INTERVAL_S:
            self._owner.record_packet_size_result(self.peer_id, True)
        self._padded_ping_s = None

    def _open_bulk_connections(self, count: int) -> None:
        if self.welcome is None or not self.is_open:
            return
        if self.dial_address is not None:
            connect = partial(self._owner.environment.network.connect, has_large_window=True)
            dial = partial(connect, self.dial_address, self.peer_id, BULK_SERVICE)
            self.bulk.dial_connections(count, self.welcome.link_number, dial)
        elif count > len(self.bulk.established):
            self.send_message(RequestBulk(count))

    def _send_ping(self, callback: Callable[[], None] | None = None) -> None:
        self._next_ping_s = self._age_s + PING_INTERVAL_S
        if len(self._pings) * TICK_S < IDLE_TIMEOUT_S:
            self._pings.append((self._age_s, self._clock.now(), callback))
            self.send_message(LinkPing())

    def _remove(self, reason: CloseReason | None) -> None:
        if self.is_open:
            self.is_open = False
            if reason is not None or self.welcome is None:
                self.connection.abort()
            else:
                self.connection.close()
            self.bulk.close()
            self._fail_padded_ping()
            self._owner.remove_link(self, reason)
