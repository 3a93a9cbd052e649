"""Tries the advertised address of a peer that has asked for it."""

from stagewire.membership.routing.link import TICK_S, Link
from stagewire.membership.routing.messages import CheckRequest, CheckResult
from stagewire.transport.interface import Buffer, CloseReason, Connection, Environment, Timer

CHECK_SERVICE = "reachability"
CHECK_DATAGRAM = b"\xc1check"  # No msgpack message starts with this byte.
DATAGRAM_COUNT = 5
DATAGRAM_INTERVAL_S = 0.2
PORT_TIMEOUT_S = 1.5
PORT_CHECK_COUNT = 6  # One at each tick, so that packet loss does not resemble a closed port.
# Congestion and busy CPUs delay the link as they delay the new connection. So a timeout counts only after this many
# successive round trips on the link.
PORT_ROUND_TRIP_COUNT = 2  # After `PORT_TIMEOUT_S`.
HANDSHAKE_ROUND_TRIP_COUNT = 8  # A handshake needs three.


class ConnectionAnswer:
    def __init__(self, connection: Connection) -> None:
        connection.send_frame(b"")
        connection.close()

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None: ...

    def handle_close(self, reason: CloseReason) -> None: ...


class PeerCheck:
    """Serves one `CheckRequest`. A peer whose port is open gets the whole handshake timeout, since it may be busy."""

    def __init__(self, environment: Environment, link: Link, request: CheckRequest) -> None:
        self._environment = environment
        self._link = link
        self._address = request.address
        self._is_port_open = self._is_finished = False
        self._round_trip_count = 0
        self._connection = environment.network.connect(self._address, link.peer_id, CHECK_SERVICE, self)
        self._timers: list[Timer] = [environment.clock.call_later(TICK_S, self._run_tick, 1)]
        self._send_datagram(DATAGRAM_COUNT)

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._send_result(CheckResult(None))

    def handle_close(self, reason: CloseReason) -> None:
        is_conclusive = reason is not CloseReason.TIMEOUT or self._round_trip_count >= HANDSHAKE_ROUND_TRIP_COUNT
        self._send_result(CheckResult(reason.value, is_conclusive, self._is_port_open))

    def _send_datagram(self, remaining_count: int) -> None:
        if remaining_count and self._link.is_open:
            self._environment.network.send_unsolicited_datagram(self._address, CHECK_DATAGRAM)
            self._environment.clock.call_later(DATAGRAM_INTERVAL_S, self._send_datagram, remaining_count - 1)

    def _run_tick(self, tick_count: int) -> None:
        if tick_count * TICK_S >= PORT_TIMEOUT_S:
            self._link.request_pong(self._handle_pong)
            return
        if tick_count <= PORT_CHECK_COUNT and not self._is_port_open:
            self._timers.append(self._environment.network.check_port(self._address, self._record_port_state))
        self._timers.append(self._environment.clock.call_later(TICK_S, self._run_tick, tick_count + 1))

    def _record_port_state(self, is_open: bool) -> None:
        self._is_port_open |= is_open

    def _handle_pong(self) -> None:
        self._round_trip_count += 1
        if self._is_finished or self._round_trip_count >= HANDSHAKE_ROUND_TRIP_COUNT:
            return
        if self._round_trip_count >= PORT_ROUND_TRIP_COUNT and not self._is_port_open:
            self._send_result(CheckResult(CloseReason.TIMEOUT.value))
        else:
            self._link.request_pong(self._handle_pong)

    def _send_result(self, result: CheckResult) -> None:
        self._is_finished = True
        self._connection.abort()
        for timer in self._timers:
            timer.cancel()
        if result.is_conclusive:
            self._link.is_dial_blocked = result.failure is not None and not result.is_port_open
        self._link.send_message(result)
