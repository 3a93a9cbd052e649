"""Forwards packets between two links. It keeps no state for circuits, whose ends repeat what it drops."""

import math
from collections import deque

from stagewire.membership.routing.link import MIN_BULK_BYTES, Link
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.messages import LinkDatagram, NoRoute, Segment
from stagewire.transport.interface import Clock

MAX_BUFFERED_BYTES = 128 * 2**20
MAX_LINK_BUFFERED_BYTES = 32 * 2**20  # So that one slow destination leaves room for the others.
SMALL_PACKET_RESERVE = 1.25  # Probes and control messages may exceed both limits by this factor.
MAX_BURST_S = 0.005  # Of a limited rate.
MAX_QUEUE_TIME_S = 0.5


class Relay:
    """Forwards large payloads at up to `bytes_per_s`. The windows of the circuits pass that limit on to the senders."""

    def __init__(self, clock: Clock, links: LinkTable, bytes_per_s: float = math.inf) -> None:
        self.forwarded_bytes = self.dropped_count = 0
        self._clock = clock
        self._links = links
        self._bytes_per_s = bytes_per_s
        self._backlogs: dict[Link, int] = {}  # The buffered bytes of each link, as last read.
        self._backlog_bytes = 0
        self._queue: deque[tuple[Link, LinkDatagram | Segment, memoryview]] = deque()  # Waits for the rate limit.
        self._queued_bytes = 0
        self._idle_at = -math.inf  # When the forwarded bytes are paid for at the limited rate.

    def forward_packet(self, source: Link, packet: LinkDatagram | Segment, payload: memoryview | None) -> None:
        destination = self._links.get_link(packet.destination_id)
        if destination is None:
            was_reset = self._links.get_history(packet.destination_id).was_reset
            source.send_message(NoRoute(packet.destination_id, was_reset))
        elif payload is None or len(payload) < MIN_BULK_BYTES or self._bytes_per_s == math.inf:
            self._send_packet(destination, packet, payload)
        elif self._queued_bytes > MAX_QUEUE_TIME_S * self._bytes_per_s:
            self.dropped_count += 1
        else:
            self._queue.append((destination, packet, payload))
            self._queued_bytes += len(payload)
            if len(self._queue) == 1:
                self._send_queued_packets()

    def get_buffered_bytes(self) -> int:
        self._backlogs = {link: size for link in self._backlogs if link.is_open and (size := link.get_buffered_bytes())}
        self._backlog_bytes = sum(self._backlogs.values())
        return self._backlog_bytes + self._queued_bytes

    def _send_queued_packets(self) -> None:
        now = self._clock.now()
        while self._queue and self._idle_at <= now + MAX_BURST_S:
            destination, packet, payload = self._queue.popleft()
            self._queued_bytes -= len(payload)
            self._idle_at = max(self._idle_at, now) + len(payload) / self._bytes_per_s
            self._send_packet(destination, packet, payload)
        if self._queue:
            self._clock.call_later(self._idle_at - now - MAX_BURST_S / 2, self._send_queued_packets)

    def _send_packet(self, destination: Link, packet: LinkDatagram | Segment, payload: memoryview | None) -> None:
        size = 0 if payload is None else len(payload)
        factor = SMALL_PACKET_RESERVE if size < MIN_BULK_BYTES else 1
        if backlog_bytes := destination.get_buffered_bytes():
            self._backlog_bytes += backlog_bytes - self._backlogs.get(destination, 0)
            self._backlogs[destination] = backlog_bytes
            limit_bytes = factor * MAX_BUFFERED_BYTES
            is_full = self._backlog_bytes > limit_bytes and self.get_buffered_bytes() > limit_bytes
            if is_full or backlog_bytes > factor * MAX_LINK_BUFFERED_BYTES:
                self.dropped_count += 1
                return
        destination.send_message(packet, payload)
        self.forwarded_bytes += size
