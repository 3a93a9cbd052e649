"""A reliable stream of segments between two nodes. It survives the loss of its path by retransmitting on another.

A link is TCP, so a segment without an ack is usually only queued. Segments are resent at once only if their connection
has closed, or their relay has no route. After a timeout the oldest ones are resent, and the others only while the
receiver reports that the copies arrive first.
"""

from collections import deque
from dataclasses import dataclass
from typing import Protocol

from stagewire.membership.routing.link import DEFAULT_ROUND_TRIP_S, MIN_BULK_BYTES, TICK_S, SendPosition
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
RESEND_BYTES_PER_LOSS = 4 * MAX_SEGMENT_BYTES  # For each segment whose loss the receiver confirms.
# The next two equal those of a TCP connection.
KEEPALIVE_INTERVAL_S = 5.0
ACKNOWLEDGEMENT_TIMEOUT_S = 10.0
MAX_QUEUE_TIME_S = 60.0  # Replaces that timeout while the link delivers the segments of other circuits.


class StreamHandler(Protocol):
    def handle_data(self, data: memoryview) -> None: ...

    def handle_end(self, reason: CloseReason) -> None: ...


@dataclass(slots=True)
class _SentSegment:
    kind: SegmentKind
    data: Buffer
    hop_id: NodeId | None
    sent_at: float | None  # None once it is known to be lost, because its ack then measures no round trip.
    is_overdue: bool = False  # Its path has timed out, and it has not been resent since.
    position: SendPosition | None = None  # None if no link was open.
    pending_bytes: int | None = None  # Up to `position`, at the last tick.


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
        self.unacknowledged_bytes = self._acknowledged_count = 0
        self._is_path_stale = False  # An idle stream chooses its path at its next segment.
        self._round_trip_s = 2 * DEFAULT_ROUND_TRIP_S
        self._stalled_s = self._retransmitted_at_s = self._silence_s = 0.0
        self._burst_bytes = 0  # The most that one recent ack has covered. The path delivers that within about a tick.
        self._timed_out_at = 0.0
        self._is_loss_confirmed = False  # Of the segments that were in transit at `_timed_out_at`.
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
        """Move to the best path, and retransmit what went through `lossy_hop_id` or through a closed connection."""
        self.hop_id, self._is_path_stale = next(iter(self._paths.list_hops(self._peer_id)), None), False
        silent_hop_id = None
        for index, segment in enumerate(self._unacknowledged, self._acknowledged_count):
            if segment.position is None or not segment.position.is_open or segment.hop_id == lossy_hop_id:
                segment.sent_at = None
                self._resend_segment(index, segment)
            elif segment.hop_id != self.hop_id and not (segment.is_overdue or segment.position.link.is_responsive):
                silent_hop_id = segment.hop_id
        if silent_hop_id is not None:
            self._handle_timeout(silent_hop_id)

    def run_tick(self) -> None:
        self._silence_s += TICK_S
        if self._reported_count < self._received_count:
            self._send_ack()
        if self._unacknowledged:
            self._stalled_s += TICK_S
            self._track_send_queue(self._unacknowledged[0])
        elif self._silence_s >= KEEPALIVE_INTERVAL_S:
            self.probe_peer()
        if self._stalled_s > ACKNOWLEDGEMENT_TIMEOUT_S and not self._is_queued_behind_others():
            self.fail(CloseReason.TIMEOUT)
            return
        if not self._unacknowledged:
            self._is_path_stale = True
        elif (hop_id := self._unacknowledged[0].hop_id) and self._is_retransmission_due():
            self._paths.record_failure(self._peer_id, hop_id)
            self.hop_id = next(iter(self._paths.list_hops(self._peer_id)), None)
            self._handle_timeout(hop_id)
        else:
            self.review_path()

    def handle_segment(self, hop_id: NodeId, segment: Segment, payload: memoryview | None) -> None:
        self._silence_s, self._reply_hop_id = 0.0, hop_id
        if segment.kind is SegmentKind.RESET:
            self.fail(CloseReason.RESET)
            return
        if segment.kind is SegmentKind.LOSS_ACK:
            self._is_loss_confirmed = True
        if segment.received_count > self._acknowledged_count:
            self._handle_ack(segment.received_count)
        if segment.kind is SegmentKind.LOSS_ACK:
            self._resend_overdue_segments(RESEND_BYTES_PER_LOSS)
        elif segment.kind is SegmentKind.DELAY_ACK:
            self._is_loss_confirmed = False
            for each in self._unacknowledged:
                each.is_overdue = False
        elif segment.kind is not SegmentKind.ACK:
            self._receive_segment(hop_id, segment, payload)

    def fail(self, reason: CloseReason) -> None:
        if self.is_open:
            self.abort()
            self._handler.handle_end(reason)

    def _track_send_queue(self, segment: _SentSegment) -> None:
        """The timeouts start only once `segment` has left this node, unless the queue before it stops moving."""
        position, previous_bytes = segment.position, segment.pending_bytes
        if position is None or not position.offset or previous_bytes == 0:
            return
        segment.pending_bytes = position.link.count_pending_bytes(position)
        if previous_bytes is not None and segment.pending_bytes < previous_bytes:
            self._stalled_s = min(self._stalled_s, position.link.round_trip_s, self._round_trip_s)
            self._retransmitted_at_s = min(self._retransmitted_at_s, self._stalled_s)
            if segment.pending_bytes:
                position.link.record_send_progress()

    def _is_retransmission_due(self) -> bool:
        """A large copy lengthens the queue in which the segment may wait, so it is repeated less often."""
        is_large = len(self._unacknowledged[0].data) >= MIN_BULK_BYTES
        backoff_s = self._retransmitted_at_s if is_large else self._retransmitted_at_s / 2
        return self._stalled_s - self._retransmitted_at_s > max(
            MIN_RETRANSMISSION_TIMEOUT_S + self._round_trip_s, backoff_s
        )

    def _is_queued_behind_others(self) -> bool:
        """Return whether the peer is alive, and the path has delivered large segments of other circuits meanwhile."""
        link = self._links.get_link(self._unacknowledged[0].hop_id or "")
        is_busy = link is not None and self._clock.now() - link.bulk_acknowledged_at < ACKNOWLEDGEMENT_TIMEOUT_S
        return is_busy and self._silence_s < ACKNOWLEDGEMENT_TIMEOUT_S and self._stalled_s < MAX_QUEUE_TIME_S

    def _handle_timeout(self, hop_id: NodeId) -> None:
        self._is_loss_confirmed, self._timed_out_at = False, self._clock.now()
        for segment in self._unacknowledged:
            segment.is_overdue |= segment.hop_id == hop_id
        self._resend_overdue_segments(max(MAX_SEGMENT_BYTES, 2 * self._burst_bytes))

    def _resend_overdue_segments(self, byte_count: int) -> None:
        for index, segment in enumerate(self._unacknowledged, self._acknowledged_count):
            if segment.is_overdue:
                if (byte_count := byte_count - len(segment.data)) < 0:
                    return
                self._resend_segment(index, segment)

    def _resend_segment(self, index: int, segment: _SentSegment) -> None:
        segment.hop_id, segment.is_overdue, self._retransmitted_at_s = self.hop_id, False, self._stalled_s
        segment.position = self._transmit_segment(self.hop_id, segment.kind, index, segment.data, is_resent=True)
        segment.pending_bytes = None

    def _receive_segment(self, hop_id: NodeId, segment: Segment, payload: memoryview | None) -> None:
        if segment.index < self._received_count or segment.index in self._early_segments:
            self._reported_count = -1  # An ack may have been lost.
            if not segment.is_resent:
                self._transmit_segment(hop_id, SegmentKind.DELAY_ACK)
        elif segment.index < self._received_count + WINDOW_SEGMENT_COUNT:
            if segment.is_resent:
                self._transmit_segment(hop_id, SegmentKind.LOSS_ACK)
            self._early_segments[segment.index] = segment.kind, payload or memoryview(b"")
            self._deliver_segments()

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
        now, sent = self._clock.now(), self._unacknowledged
        if sent and (sent_at := sent[0].sent_at) is not None and not self._is_loss_confirmed:
            sample_s = now - sent_at
            self._round_trip_s += (sample_s - self._round_trip_s) / (2 if sample_s > self._round_trip_s else 8)
        byte_count = 0
        while sent and self._acknowledged_count < received_count:
            segment = sent.popleft()
            byte_count += len(segment.data)
            self._acknowledged_count += 1
            if len(segment.data) >= MIN_BULK_BYTES and segment.position:
                segment.position.link.bulk_acknowledged_at = now
        self.unacknowledged_bytes -= byte_count
        if not self._is_loss_confirmed:
            self._burst_bytes = max(min(byte_count, ACK_THRESHOLD_BYTES), self._burst_bytes * 7 // 8)
        elif sent and sent[0].is_overdue:
            self._resend_segment(self._acknowledged_count, sent[0])
        elif not sent or (sent[0].sent_at is not None and sent[0].sent_at > self._timed_out_at):
            self._is_loss_confirmed = False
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
        while self._unsent and self.unacknowledged_bytes < WINDOW_BYTES and len(sent) < WINDOW_SEGMENT_COUNT:
            kind, data = self._unsent.popleft()
            self.unsent_bytes -= len(data)
            self.unacknowledged_bytes += len(data)
            position = self._transmit_segment(self.hop_id, kind, self._acknowledged_count + len(sent), data)
            sent.append(_SentSegment(kind, data, self.hop_id, self._clock.now(), position=position))

    def _send_ack(self) -> None:
        """It returns on the path of the data, whose failure the peer detects."""
        self._reported_count, self._unreported_bytes = self._received_count, 0
        self._transmit_segment(self._reply_hop_id, SegmentKind.ACK)

    def _transmit_segment(
        self, hop_id: NodeId | None, kind: SegmentKind, index: int = 0, data: Buffer = b"", is_resent: bool = False
    ) -> SendPosition | None:
        if self.is_open and hop_id is not None and (link := self._links.get_link(hop_id)):
            if kind is SegmentKind.DATA:
                link.mark_active()
            segment = Segment(self._node_id, self._peer_id, self._number, kind, index, self._received_count, is_resent)
            return link.send_message(segment, data or None)
        return None
