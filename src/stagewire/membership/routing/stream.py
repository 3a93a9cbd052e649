"""A reliable stream of segments between two nodes. It survives the loss of its path by retransmitting on another."""

from collections import deque
from dataclasses import dataclass
from typing import Protocol

from stagewire.membership.routing.link import DEFAULT_ROUND_TRIP_S, TICK_S
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.messages import Segment, SegmentKind
from stagewire.membership.routing.paths import PathTable
from stagewire.transport.interface import Buffer, CloseReason, NodeId

MAX_SEGMENT_BYTES = 2**17
WINDOW_BYTES = 8 * 2**20  # Unacknowledged. It also bounds what the receiver keeps out of order.
WINDOW_SEGMENT_COUNT = 4096
ACK_THRESHOLD_BYTES = WINDOW_BYTES // 16  # Less is acknowledged at the next tick.
ACK_THRESHOLD_SEGMENT_COUNT = WINDOW_SEGMENT_COUNT // 16
MIN_RETRANSMISSION_TIMEOUT_S = 0.5  # Plus one round trip.
# The next two equal those of a TCP connection.
KEEPALIVE_INTERVAL_S = 5.0
ACKNOWLEDGEMENT_TIMEOUT_S = 10.0


class StreamHandler(Protocol):
    def handle_data(self, data: memoryview) -> None: ...

    def handle_end(self, reason: CloseReason) -> None: ...


@dataclass(slots=True)
class _SentSegment:
    kind: SegmentKind
    data: Buffer
    hop_id: NodeId | None
    sent_at: float | None  # None after a retransmission, whose ack measures no round trip.


class ReliableStream:
    def __init__(
        self, links: LinkTable, paths: PathTable, peer_id: NodeId, number: int, handler: StreamHandler
    ) -> None:
        self.is_open = True
        self.unsent_bytes = 0
        self.hop_id: NodeId | None = None
        self._links = links
        self._paths = paths
        self._clock = links.environment.clock
        self._node_id = links.environment.node_id
        self._peer_id = peer_id
        self._number = number
        self._handler = handler
        self._unsent: deque[tuple[SegmentKind, Buffer]] = deque()
        self._unacknowledged: deque[_SentSegment] = deque()
        self._unacknowledged_bytes = self._acknowledged_count = 0
        self._is_path_stale = False  # An idle stream chooses its path at its next segment.
        self._round_trip_s = 2 * DEFAULT_ROUND_TRIP_S
        self._stalled_s = self._retransmitted_at_s = self._silence_s = 0.0
        self._received_count = self._reported_count = self._unreported_bytes = 0
        self._early_segments: dict[int, tuple[SegmentKind, memoryview]] = {}
        self._reply_hop_id: NodeId | None = None  # That of the last received segment.
        self.review_path()

    def send_data(self, data: Buffer) -> None:
        view = memoryview(data)
        for offset in range(0, len(view), MAX_SEGMENT_BYTES):
            self._queue_segment(SegmentKind.DATA, view[offset : offset + MAX_SEGMENT_BYTES])

    def probe_peer(self) -> None:
        if not self._unacknowledged:
            self._queue_segment(SegmentKind.KEEPALIVE, b"")

    def finish(self) -> None:
        """The peer receives the queued data, and then resets the stream."""
        self._queue_segment(SegmentKind.FINISH, b"")

    def abort(self) -> None:
        if self.is_open:
            self._transmit_segment(self._reply_hop_id or self.hop_id, SegmentKind.RESET)
            self.is_open, self.unsent_bytes = False, 0
            for container in (self._unsent, self._unacknowledged, self._early_segments):
                container.clear()

    def review_path(self, lossy_hop_id: NodeId | None = None) -> None:
        """Move to the best path, and retransmit what went through `lossy_hop_id` or through a silent link."""
        self.hop_id, self._is_path_stale = next(iter(self._paths.list_hops(self._peer_id)), None), False
        for index, segment in enumerate(self._unacknowledged, self._acknowledged_count):
            is_lost = segment.hop_id == lossy_hop_id
            if not is_lost and segment.hop_id != self.hop_id:
                link = self._links.get_link(segment.hop_id or "")
                is_lost = link is None or not link.is_responsive
            if is_lost:
                segment.hop_id, segment.sent_at, self._retransmitted_at_s = self.hop_id, None, self._stalled_s
                self._transmit_segment(self.hop_id, segment.kind, index, segment.data)

    def run_tick(self) -> None:
        self._silence_s += TICK_S
        if self._reported_count < self._received_count:
            self._send_ack()
        if self._unacknowledged:
            self._stalled_s += TICK_S
        elif self._silence_s >= KEEPALIVE_INTERVAL_S:
            self.probe_peer()
        if self._stalled_s > ACKNOWLEDGEMENT_TIMEOUT_S:
            self.fail(CloseReason.TIMEOUT)
            return
        timeout_s = max(MIN_RETRANSMISSION_TIMEOUT_S + self._round_trip_s, self._retransmitted_at_s / 2)
        if not self._unacknowledged:
            self._is_path_stale = True
        elif (hop_id := self._unacknowledged[0].hop_id) and self._stalled_s - self._retransmitted_at_s > timeout_s:
            self._paths.record_failure(self._peer_id, hop_id)
            self.review_path(hop_id)
        else:
            self.review_path()

    def handle_segment(self, hop_id: NodeId, segment: Segment, payload: memoryview | None) -> None:
        self._silence_s, self._reply_hop_id = 0.0, hop_id
        if segment.kind is SegmentKind.RESET:
            self.fail(CloseReason.RESET)
            return
        if segment.received_count > self._acknowledged_count:
            self._handle_ack(segment.received_count)
        if segment.kind is SegmentKind.ACK:
            return
        if segment.index < self._received_count:
            self._reported_count = -1  # An ack was lost.
        elif segment.index < self._received_count + WINDOW_SEGMENT_COUNT:
            self._early_segments[segment.index] = segment.kind, payload or memoryview(b"")
            self._deliver_segments()

    def fail(self, reason: CloseReason) -> None:
        if self.is_open:
            self.abort()
            self._handler.handle_end(reason)

    def _deliver_segments(self) -> None:
        while self._received_count in self._early_segments:
            kind, data = self._early_segments.pop(self._received_count)
            self._received_count += 1
            self._unreported_bytes += len(data)
            if kind is SegmentKind.DATA:
                self._handler.handle_data(data)
            elif kind is SegmentKind.FINISH:
                self.fail(CloseReason.RESET)
        unreported_count = self._received_count - self._reported_count
        if self._unreported_bytes >= ACK_THRESHOLD_BYTES or unreported_count >= ACK_THRESHOLD_SEGMENT_COUNT:
            self._send_ack()

    def _handle_ack(self, received_count: int) -> None:
        if self._unacknowledged and (sent_at := self._unacknowledged[0].sent_at) is not None:
            sample_s = self._clock.now() - sent_at
            self._round_trip_s += (sample_s - self._round_trip_s) / (2 if sample_s > self._round_trip_s else 8)
        while self._unacknowledged and self._acknowledged_count < received_count:
            self._unacknowledged_bytes -= len(self._unacknowledged.popleft().data)
            self._acknowledged_count += 1
        self._stalled_s = self._retransmitted_at_s = 0.0
        self._send_unsent_segments()

    def _queue_segment(self, kind: SegmentKind, data: Buffer) -> None:
        if self.is_open:
            if self._is_path_stale:
                self.review_path()
            self._unsent.append((kind, data))
            self.unsent_bytes += len(data)
            self._send_unsent_segments()

    def _send_unsent_segments(self) -> None:
        sent = self._unacknowledged
        while self._unsent and self._unacknowledged_bytes < WINDOW_BYTES and len(sent) < WINDOW_SEGMENT_COUNT:
            kind, data = self._unsent.popleft()
            self.unsent_bytes -= len(data)
            self._unacknowledged_bytes += len(data)
            self._transmit_segment(self.hop_id, kind, self._acknowledged_count + len(sent), data)
            sent.append(_SentSegment(kind, data, self.hop_id, self._clock.now()))

    def _send_ack(self) -> None:
        """It returns on the path of the data, whose failure the peer detects."""
        self._reported_count, self._unreported_bytes = self._received_count, 0
        self._transmit_segment(self._reply_hop_id, SegmentKind.ACK)

    def _transmit_segment(self, hop_id: NodeId | None, kind: SegmentKind, index: int = 0, data: Buffer = b"") -> None:
        if self.is_open and hop_id is not None and (link := self._links.get_link(hop_id)):
            if kind is SegmentKind.DATA:
                link.mark_active()
            segment = Segment(self._node_id, self._peer_id, self._number, kind, index, self._received_count)
            link.send_message(segment, data or None)
