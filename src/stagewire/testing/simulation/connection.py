"""One end of a simulated TCP connection, including the authentication handshake."""

import math
from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from stagewire.testing.simulation.fabric import Fabric
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.scheduler import VirtualEventLoop
from stagewire.transport.interface import (
    MAX_FRAME_BYTES,
    Address,
    Buffer,
    CloseReason,
    ConnectionAcceptor,
    ConnectionHandler,
    NodeId,
)

HANDSHAKE_ROUND_TRIPS = 3  # TCP, TLS 1.3, and the exchange of node ids.
HANDSHAKE_TIMEOUT_S = 6.0
ACKNOWLEDGEMENT_TIMEOUT_S = 10.0
SOCKET_BUFFER_BYTES = 4 * 2**20
FRAME_OVERHEAD_BYTES = 76  # IP and TCP headers, length prefix and authentication tag.
HANDSHAKE_BYTES = 1500  # In each direction.
_SYN_RETRANSMISSION_S = 1.0
_MIN_RETRANSMISSION_S = 0.2

_Segment = tuple[int, Callable[..., None], tuple[Any, ...]]  # Size in bytes, the peer's method, its arguments.


class TcpEndpoint:
    """The state that the connections of one process share."""

    def __init__(
        self,
        network: Fabric,
        listeners: Mapping[Address, "TcpEndpoint"],
        loop: VirtualEventLoop,
        node_id: NodeId,
        host: str,
        port: int,
    ) -> None:
        self.network = network
        self.listeners = listeners
        self.loop = loop
        self.node_id = node_id
        self.host = host
        self.listen_address = f"{host}:{port}"
        self.address, self.alternative_addresses = network.routers.get_advertised_addresses(self.listen_address)
        self.is_open = True
        self.is_powered_off = False
        self.acceptors: dict[str, ConnectionAcceptor] = {}
        self.connections: dict[SimulatedConnection, None] = {}
        self.sent_stream_bytes = 0
        self.uplink_idle_at = 0.0


class SimulatedConnection:
    """Retransmissions and resets belong to the kernel, so they continue while the process is paused."""

    def __init__(self, endpoint: TcpEndpoint, peer_address: Address, peer_id: NodeId | None, service: str) -> None:
        self.peer_id = peer_id
        self.peer_address = peer_address
        self.source_host = ""
        self.frame_wait_s = 0.0
        self.service = service
        self._endpoint = endpoint
        self._network = endpoint.network
        self._scheduler = endpoint.network.scheduler
        self._handler: ConnectionHandler | None = None
        self._peer: SimulatedConnection | None = None  # Set once the handshake ends.
        self._is_closed = False
        self._unsent_segments: list[_Segment] = []
        self._unread_bytes = 0
        self._is_pulled = False
        self._waiting_input: deque[tuple[float, Callable[[], None]]] = deque()  # With the time of its arrival.
        self._unacknowledged_since: float | None = None
        self._link_idle_at = 0.0
        self._last_arrival_at = 0.0
        self._transmissions: deque[tuple[float, float, int]] = deque()  # Start, end and size, on a limited link.
        endpoint.connections[self] = None

    def send_frame(self, header: bytes, payload: Buffer | None = None) -> None:
        if self._is_closed:
            return
        size = len(header) + (0 if payload is None else memoryview(payload).nbytes)
        if size > MAX_FRAME_BYTES:
            raise ValueError(f"the frame has {size} bytes; the limit is {MAX_FRAME_BYTES}")
        self._unread_bytes += size
        # The payload is copied on arrival, so a sender that modifies it too early corrupts the frame.
        self._send_segment((size, SimulatedConnection._receive_frame, (header, payload, size)))

    def get_buffered_bytes(self) -> int:
        return self._unread_bytes if self._peer is None else max(0, self._unread_bytes - SOCKET_BUFFER_BYTES)

    def get_unacknowledged_bytes(self) -> int:
        """Connections share a real uplink packet by packet, so a frame counts as sent evenly while it waits."""
        now = self._scheduler.now
        sizes = (size * min(1, (end - now) / (end - start)) for start, end, size in self._transmissions if end > now)
        return int(sum(sizes)) + sum(size for size, _, _ in self._unsent_segments)

    def set_pulled(self, is_pulled: bool) -> None:
        self._is_pulled = is_pulled
        if self._waiting_input and not is_pulled:
            self._endpoint.loop.call_soon(self.pull_frames)

    def pull_frames(self) -> None:
        while self._waiting_input:
            arrived_at, deliver_input = self._waiting_input.popleft()
            self.frame_wait_s = self._endpoint.loop.time() - arrived_at
            deliver_input()
        self.frame_wait_s = 0.0

    def close(self) -> None:
        if not self._is_closed:
            self._mark_closed()
            self._send_segment((0, SimulatedConnection._fail, (CloseReason.RESET,)))

    def abort(self) -> None:
        if not self._is_closed:
            self._unsent_segments.clear()
            self.close()

    def reset(self) -> None:
        """Break the connection from outside, as a firewall does. Both handlers are told."""
        for end in (self, self._peer):
            if end is not None:
                self._scheduler.schedule(self._scheduler.now, end._endpoint.loop, end._fail, (CloseReason.RESET,))

    def check_keepalive(self, is_link_down: Callable[[TcpEndpoint, TcpEndpoint], bool]) -> None:
        """End an idle connection whose keepalive probes all went unanswered, or whose other end is gone."""
        peer, endpoint = self._peer, self._endpoint
        if peer is None:
            return
        if is_link_down(endpoint, peer._endpoint):
            self._scheduler.schedule(self._scheduler.now, endpoint.loop, self._fail, (CloseReason.TIMEOUT,))
        elif peer._is_closed and not peer._unsent_segments:
            reset_at = max(self._scheduler.now, peer._last_arrival_at)
            self._scheduler.schedule(reset_at, endpoint.loop, self._fail, (CloseReason.RESET,))

    def start_handshake(self, handler: ConnectionHandler) -> None:
        self._handler = handler
        deadline = self._scheduler.now + HANDSHAKE_TIMEOUT_S
        self._handshake_timer = self._scheduler.schedule(
            deadline, self._endpoint.loop, self._fail, (CloseReason.TIMEOUT,)
        )
        self._send_syn(_SYN_RETRANSMISSION_S, deadline)

    def _send_syn(self, backoff_s: float, deadline: float) -> None:
        network, endpoint, now = self._network, self._endpoint, self._scheduler.now
        if now >= deadline or not endpoint.is_open:
            return
        address = network.resolve_address(self.peer_address, endpoint.host)
        if address is None:
            return
        host = address.rpartition(":")[0]
        forward, backward = network.get_conditions(endpoint.host, host), network.get_conditions(host, endpoint.host)
        is_lost = forward.blocks_dials or (forward.loss_rate > 0 and network.random.random() < forward.loss_rate)
        if is_lost or forward.blocks_tcp or backward.blocks_tcp or address in network.silent_addresses:
            self._scheduler.schedule(now + backoff_s, None, self._send_syn, (2 * backoff_s, deadline))
            return
        round_trip_s = network.sample_delay(forward) + network.sample_delay(backward)
        listener = endpoint.listeners.get(address)
        if listener is None or forward.rejects_tcp:
            self._scheduler.schedule(now + round_trip_s, endpoint.loop, self._fail, (CloseReason.REFUSED,))
            return
        endpoint.sent_stream_bytes += HANDSHAKE_BYTES
        accepted = SimulatedConnection(listener, endpoint.address, endpoint.node_id, self.service)
        accepted._peer, accepted.source_host = self, network.routers.get_source_host(endpoint.host, listener.host)
        hello_arrival_at = now + (HANDSHAKE_ROUND_TRIPS - 0.5) * round_trip_s
        self._scheduler.schedule(hello_arrival_at, listener.loop, accepted._receive_hello, (self.peer_id, deadline))

    def _receive_hello(self, recipient_id: NodeId | None, deadline: float) -> None:
        node_id, acceptor = self._endpoint.node_id, self._endpoint.acceptors.get(self.service)
        if self._is_closed or self._scheduler.now >= deadline:
            self._mark_closed()
        elif recipient_id not in (None, node_id):
            self._reject_handshake(CloseReason.WRONG_RECIPIENT)
        elif acceptor is None:
            self._reject_handshake(CloseReason.PROTOCOL_ERROR)
        else:
            self._send_segment((HANDSHAKE_BYTES, SimulatedConnection._finish_handshake, (self,)))
            self._handler = acceptor(self)

    def _reject_handshake(self, reason: CloseReason) -> None:
        self._mark_closed()
        self._send_segment((HANDSHAKE_BYTES, SimulatedConnection._fail, (reason,)))

    def _finish_handshake(self, peer: "SimulatedConnection") -> None:
        self._handshake_timer.cancel()
        self._peer = peer
        self.peer_id = peer._endpoint.node_id
        if self._is_closed and not self._unsent_segments:  # The handshake timed out.
            self._unsent_segments.append((0, SimulatedConnection._fail, (CloseReason.RESET,)))
        self._flush_segments()

    def _flush_segments(self) -> None:
        segments, self._unsent_segments = self._unsent_segments, []
        for segment in segments:
            self._send_segment(segment)

    def _send_segment(self, segment: _Segment) -> None:
        peer, network, now = self._peer, self._network, self._scheduler.now
        if self._endpoint.is_powered_off:
            return
        if peer is None:
            self._unsent_segments.append(segment)
            return
        forward = network.get_conditions(self._endpoint.host, peer._endpoint.host)
        if forward.rejects_tcp:
            self._scheduler.schedule(now, self._endpoint.loop, self._fail, (CloseReason.RESET,))
            return
        is_blocked = _is_blocked(segment, forward)
        if self._unacknowledged_since is None:
            if not is_blocked and self._can_acknowledge(peer):
                self._transmit_segment(peer, forward, segment)
                return
            self._unacknowledged_since = now
            backoff_s = _MIN_RETRANSMISSION_S + 2 * forward.delay_s
            self._scheduler.schedule(now + backoff_s, None, self._retransmit_segments, (peer, now, backoff_s))
        # If only the acknowledgements are lost, data still arrives until the first retransmission timeout.
        is_retransmitting = now > self._unacknowledged_since + _MIN_RETRANSMISSION_S
        if is_blocked or peer._endpoint.is_powered_off or self._unsent_segments or is_retransmitting:
            self._unsent_segments.append(segment)
        else:
            self._transmit_segment(peer, forward, segment)

    def _can_acknowledge(self, peer: "SimulatedConnection") -> bool:
        network, remote = self._network, peer._endpoint
        return not (
            network.get_conditions(remote.host, self._endpoint.host).blocks_tcp
            or remote.listen_address in network.silent_addresses
        )

    def _retransmit_segments(self, peer: "SimulatedConnection", first_sent_at: float, backoff_s: float) -> None:
        now, deadline = self._scheduler.now, first_sent_at + ACKNOWLEDGEMENT_TIMEOUT_S
        forward = self._network.get_conditions(self._endpoint.host, peer._endpoint.host)
        is_blocked = forward.blocks_tcp or any(_is_blocked(segment, forward) for segment in self._unsent_segments[:1])
        if now >= deadline:
            self._scheduler.schedule(now, self._endpoint.loop, self._fail, (CloseReason.TIMEOUT,))
        elif not is_blocked and self._can_acknowledge(peer):
            self._unacknowledged_since = None
            self._flush_segments()
        else:
            retry_at = min(now + 2 * backoff_s, deadline)
            self._scheduler.schedule(retry_at, None, self._retransmit_segments, (peer, first_sent_at, 2 * backoff_s))

    def _transmit_segment(self, peer: "SimulatedConnection", link: LinkConditions, segment: _Segment) -> None:
        size, method, arguments = segment
        network, scheduler, endpoint = self._network, self._scheduler, self._endpoint
        endpoint.sent_stream_bytes += size + FRAME_OVERHEAD_BYTES
        queued_until = max(self._link_idle_at, scheduler.now)
        self._link_idle_at = queued_until + size / link.bytes_per_s
        if link.payload_bytes_per_s < math.inf and (payload_bytes := _count_payload_bytes(segment)):
            started_at = max(endpoint.uplink_idle_at, scheduler.now)
            endpoint.uplink_idle_at = started_at + payload_bytes / link.payload_bytes_per_s
            self._link_idle_at = max(self._link_idle_at, endpoint.uplink_idle_at)
        if self._link_idle_at > queued_until:
            while self._transmissions and self._transmissions[0][1] <= scheduler.now:
                self._transmissions.popleft()
            self._transmissions.append((queued_until, self._link_idle_at, size))
        arrival_at = self._link_idle_at + network.sample_delay(link)
        if link.loss_rate and network.random.random() < link.loss_rate:
            arrival_at += _MIN_RETRANSMISSION_S + 2 * link.delay_s
        self._last_arrival_at = arrival_at = max(arrival_at, self._last_arrival_at)
        if peer._is_closed and (peer._peer is not None or not peer._endpoint.is_open):
            reset_at = max(arrival_at + link.delay_s, peer._last_arrival_at)
            scheduler.schedule(reset_at, self._endpoint.loop, self._fail, (CloseReason.RESET,))
        else:
            scheduler.schedule(arrival_at, peer._endpoint.loop, method.__get__(peer), arguments)

    def _accept_input(self, deliver_input: Callable[..., None], *arguments: Any) -> None:
        if self._is_pulled or self._waiting_input:
            self._waiting_input.append((self._endpoint.loop.time(), partial(deliver_input, *arguments)))
        else:
            deliver_input(*arguments)

    def _receive_frame(self, header: bytes, payload: Buffer | None, size: int) -> None:
        self._accept_input(self._deliver_frame, header, payload, size)

    def _deliver_frame(self, header: bytes, payload: Buffer | None, size: int) -> None:
        if self._is_closed:
            return
        assert self._peer is not None and self._handler is not None
        self._peer._unread_bytes -= size
        self._handler.handle_frame(header, memoryview(bytearray(payload)) if payload else None)

    def _fail(self, reason: CloseReason) -> None:
        self._unsent_segments.clear()
        self._accept_input(self._deliver_close, reason)

    def _deliver_close(self, reason: CloseReason) -> None:
        if not self._is_closed:
            self._mark_closed()
            if self._handler is not None:
                self._handler.handle_close(reason)

    def _mark_closed(self) -> None:
        self._is_closed = True
        self._endpoint.connections.pop(self, None)


def _count_payload_bytes(segment: _Segment) -> int:
    size, method, arguments = segment
    return size - len(arguments[0]) if method is SimulatedConnection._receive_frame else 0


def _is_blocked(segment: _Segment, link: LinkConditions) -> bool:
    return link.blocks_tcp or (link.blocks_payloads and _count_payload_bytes(segment) > 0)
