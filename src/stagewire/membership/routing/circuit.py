"""A circuit: a `Connection` on a reliable stream, encrypted with keys that no relay has."""

import itertools
from collections.abc import Callable

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from stagewire.membership.routing.link import Link
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.messages import Segment, SegmentKind
from stagewire.membership.routing.paths import PathTable
from stagewire.membership.routing.stream import ReliableStream
from stagewire.transport.frames import FrameDecoder, FrameEncoder
from stagewire.transport.interface import Address, Buffer, CloseReason, ConnectionAcceptor, ConnectionHandler, NodeId
from stagewire.transport.keys import derive_key
from stagewire.transport.protocol import ProtocolError

MAX_CLOSED_CIRCUIT_COUNT = 16384  # Remembered, so that a delayed duplicate does not open one again.


class CircuitHello(msgspec.Struct, array_like=True):
    """The first segment in each direction."""

    public_key: bytes
    key_proofs: bytes  # They bind `public_key` and both node ids to the cluster key.
    sender_address: Address
    service: str


class Circuit:
    """Implements `Connection`. `number` is positive at the end that opened it."""

    source_host = ""
    frame_wait_s = 0.0

    def __init__(self, table: "CircuitTable", peer_id: NodeId, number: int) -> None:
        self.peer_id = peer_id
        self.peer_address: Address = ""
        self.stream = ReliableStream(table.links, table.paths, peer_id, number, self)
        self._table = table
        self._network, node_id = table.links.environment.network, table.links.environment.node_id
        self._outbound_label = f"circuit from {node_id} to {peer_id}".encode()
        self._inbound_label = f"circuit from {peer_id} to {node_id}".encode()
        self._number = number
        self._handler: ConnectionHandler | None = None
        self._private_key = X25519PrivateKey.generate()
        self._encoder: FrameEncoder | None = None
        self._decoder: FrameDecoder | None = None
        self._queued_frames: list[tuple[bytes, Buffer | None]] = []  # They wait for the peer's hello.
        self._queued_bytes = 0
        self._is_closed = False

    def start_handshake(self, address: Address, service: str, handler: ConnectionHandler) -> None:
        self.peer_address, self._handler = address, handler
        self._send_hello(service)

    def send_frame(self, header: bytes, payload: Buffer | None = None) -> None:
        if self._is_closed:
            return
        if self._encoder is None:
            self._queued_frames.append((header, payload))
            self._queued_bytes += len(header) + (0 if payload is None else len(payload))
        else:
            self.stream.send_data(self._encoder.encode_frame(header, payload))

    def get_buffered_bytes(self) -> int:
        return self._queued_bytes + self.stream.unsent_bytes

    def get_unacknowledged_bytes(self) -> int:
        return self.get_buffered_bytes() + self.stream.unacknowledged_bytes

    def set_pulled(self, is_pulled: bool) -> None:
        """Its link also carries other circuits, so its frames are always delivered as they arrive."""

    def pull_frames(self) -> None:
        """No frame waits."""

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed, self._handler = True, None
            if self._encoder is not None:
                self.stream.finish()

    def abort(self) -> None:
        self._is_closed, self._handler, self._decoder = True, None, None
        self._queued_frames.clear()
        self._queued_bytes = 0
        self.stream.abort()
        self._table.remove_circuit(self.peer_id, self._number)

    def handle_data(self, data: memoryview) -> None:
        if self._decoder is not None:
            try:
                self._decoder.feed_bytes(data)
            except ProtocolError:
                self.stream.fail(CloseReason.PROTOCOL_ERROR)
            return
        try:
            hello = msgspec.msgpack.decode(data, type=CircuitHello)
            secret = self._private_key.exchange(X25519PublicKey.from_public_bytes(hello.public_key))
        except (msgspec.DecodeError, ValueError):
            self.stream.fail(CloseReason.PROTOCOL_ERROR)
        else:
            self._finish_handshake(hello, secret)

    def handle_end(self, reason: CloseReason) -> None:
        handler = self._handler
        self.abort()
        if handler is not None:
            handler.handle_close(reason)

    def _send_hello(self, service: str) -> None:
        public_key, address = self._private_key.public_key().public_bytes_raw(), self._network.address
        proofs = self._network.create_key_proofs(self._outbound_label + public_key)
        self.stream.send_data(msgspec.msgpack.encode(CircuitHello(public_key, proofs, address, service)))

    def _finish_handshake(self, hello: CircuitHello, secret: bytes) -> None:
        if not self._network.check_key_proofs(self._inbound_label + hello.public_key, hello.key_proofs):
            self.stream.fail(CloseReason.PROTOCOL_ERROR)
            return
        acceptor = self._table.acceptors.get(hello.service)
        self._encoder = FrameEncoder(derive_key(secret, self._outbound_label))
        self._decoder = FrameDecoder(derive_key(secret, self._inbound_label), self._handle_frame, lambda proofs: None)
        if self._number > 0:
            for header, payload in self._queued_frames:
                self.stream.send_data(self._encoder.encode_frame(header, payload))
            self._queued_frames.clear()
            self._queued_bytes = 0
            if self._is_closed:
                self.stream.finish()
        elif acceptor is None:
            self.abort()
        else:
            self.peer_address = hello.sender_address
            self._send_hello("")
            handler = acceptor(self)
            self._handler = None if self._is_closed else handler

    def _handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        if self._handler is not None:
            self._handler.handle_frame(header, payload)


class CircuitTable:
    """`handle_new_peer(node_id)` runs when a peer opens a circuit."""

    def __init__(self, links: LinkTable, paths: PathTable, handle_new_peer: Callable[[NodeId], None]) -> None:
        self.links = links
        self.paths = paths
        self.acceptors: dict[str, ConnectionAcceptor] = {}
        self._handle_new_peer = handle_new_peer
        self._circuits: dict[tuple[NodeId, int], Circuit] = {}
        self._closed_keys: dict[tuple[NodeId, int], None] = {}
        self._numbers = itertools.count(1)

    def list_circuits(self) -> list[Circuit]:
        return list(self._circuits.values())

    def open_circuit(self, address: Address, peer_id: NodeId, service: str, handler: ConnectionHandler) -> Circuit:
        number = next(self._numbers)
        circuit = self._circuits[peer_id, number] = Circuit(self, peer_id, number)
        circuit.start_handshake(address, service, handler)
        return circuit

    def handle_segment(self, link: Link, segment: Segment, payload: memoryview | None) -> None:
        key = peer_id, number = segment.source_id, -segment.circuit_number
        circuit = self._circuits.get(key)
        if circuit is None:
            if segment.kind is SegmentKind.RESET:
                return
            if number > 0 or segment.received_count or key in self._closed_keys:
                link.send_message(Segment(segment.destination_id, peer_id, number, SegmentKind.RESET, 0, 0))
                return
            circuit = self._circuits[key] = Circuit(self, peer_id, number)
            self._handle_new_peer(peer_id)
        if segment.kind is SegmentKind.DATA:
            link.mark_active()
        circuit.stream.handle_segment(link.peer_id, segment, payload)

    def remove_circuit(self, peer_id: NodeId, number: int) -> None:
        if self._circuits.pop((peer_id, number), None):
            self._closed_keys[peer_id, number] = None
            if len(self._closed_keys) > MAX_CLOSED_CIRCUIT_COUNT:
                del self._closed_keys[next(iter(self._closed_keys))]

    def review_paths(self, node_id: NodeId, has_loss: bool = False) -> None:
        """Handle a change of the paths to or through `node_id`."""
        for circuit in self.list_circuits():
            if circuit.peer_id == node_id and self.paths.has_exited(node_id):
                circuit.stream.fail(CloseReason.RESET)
            elif circuit.peer_id == node_id or circuit.stream.hop_id in (None, node_id):
                circuit.stream.review_path()
                if has_loss and circuit.peer_id == node_id:  # Its relays then report whether the peer has exited.
                    circuit.stream.probe_peer()

    def handle_missing_route(self, peer_id: NodeId, hop_id: NodeId, was_reset: bool) -> None:
        """Only a relay's first report causes a retransmission, because each retransmission causes another report."""
        is_new = not self.paths.is_failing(peer_id, hop_id)
        self.paths.record_failure(peer_id, hop_id, was_reset)
        if self.paths.has_exited(peer_id):
            self.review_paths(peer_id)
        elif is_new:
            for circuit in self.list_circuits():
                if circuit.peer_id == peer_id:
                    circuit.stream.review_path(hop_id)
