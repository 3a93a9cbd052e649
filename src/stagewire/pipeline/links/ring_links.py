"""The links of a stage to its neighbours in the ring. Heartbeats may pass where activations do not (S6)."""

import math
from dataclasses import dataclass

from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import EFFICIENT_FRAME_BYTES, NOTICEABLE_DELAY_S
from stagewire.pipeline.links.bulk import BulkLink, BulkLinks
from stagewire.pipeline.links.decode_input import DecodeInput
from stagewire.pipeline.links.window import STALE_TIME_S
from stagewire.pipeline.messages import DECODE_LANE, RingReport
from stagewire.pipeline.stage_messages import Batch, LinkProbe
from stagewire.pipeline.wiring.fence import Wiring

RATE_PROBE_FRAMES = 12  # Enough for the window to double twice, and then to fill.
RATE_PROBE_POSITIONS = 4  # In each frame.
OVERDUE_DELAY_FACTOR = 4  # Multiples of the time within which a frame should arrive.
BLOCKED_DELAY_FACTOR = 20  # Covers several retransmissions on a lossy link.
MIN_BLOCKED_TIME_S = 2.0
MAX_PROBE_INTERVAL_S = 1024.0


@dataclass(slots=True)
class _InboundLane:
    received_count: int = 0
    checked_count: int = -1  # `received_count` at the previous heartbeat, if frames were then missing.
    waited_s: float = 0.0


class RingLinks:
    """Each stage counts the frames that it sends in an epoch, and its successor compares the count with its own."""

    def __init__(self, context: StageContext, bulk_links: BulkLinks) -> None:
        self.backlog_time_s = 0.0  # While the window to the successor is full. Each heartbeat takes one sample.
        self.decode_input = DecodeInput(context)
        self._actor = context.actor
        self._membership = context.membership
        self._clock = context.environment.clock
        self._bulk_links = bulk_links
        self._activation_bytes = context.backend.activation_bytes
        self._link: BulkLink | None = None  # To the successor. The last stage sends only small messages.
        self._probe: LinkProbe | None = None
        self._unsent_probe_count = 0
        self._probe_interval_s = STALE_TIME_S
        self._probed_byte_time_s = math.inf  # The estimate when the previous probe began.
        self._chunk_sent_at = -math.inf
        self._decode_count = self._bulk_count = self._reported_decode_count = 0
        self._decode_frame_bytes = 0
        self._inbound_epoch = 0
        self._inbound = _InboundLane(), _InboundLane()  # The decode lane, then the bulk lanes.
        self._checked_at = self._reported_at = 0.0

    def end_epoch(self) -> None:
        self.decode_input.check_input(None)
        if self._link is not None:
            self._link.discard_queue()
        self._link, self._unsent_probe_count = None, 0

    def send_batch(self, wiring: Wiring, batch: Batch, payload: memoryview | None) -> None:
        if batch.prefill_share:
            assert self._link is not None
            self._bulk_count += 1
            now = self._clock.now()
            if now - self._chunk_sent_at > STALE_TIME_S:
                self._link.window.restart_measurement()
            self._chunk_sent_at = now
            self._link.send_frame(batch, payload)
        else:
            self._decode_count += 1
            self._decode_frame_bytes = len(payload) if payload else 0
            if self._link is not None:
                self._link.window.record_bypass(self._decode_frame_bytes, self._clock.now())
            self._actor.send(wiring.successor, batch, payload, DECODE_LANE)

    def send_probes(self) -> None:
        """Measure a new link with whatever room the window has."""
        while self._unsent_probe_count and self._link and self._probe and self._link.has_room:
            self._unsent_probe_count -= 1
            self._bulk_count += 1
            size = self._activation_bytes
            self._link.send_frame(
                self._probe, bytes(max(size, min(RATE_PROBE_POSITIONS * size, EFFICIENT_FRAME_BYTES)))
            )

    def record_arrival(self, epoch: int, is_bulk: bool) -> None:
        """A probe can overtake the commit of its epoch."""
        inbound = self._inbound if epoch == self._inbound_epoch else self._get_inbound(epoch)
        if inbound is not None:
            inbound[is_bulk].received_count += 1

    def record_bulk_progress(self) -> None:
        """KV blocks from the predecessor share the window with the activations that follow them."""
        self._inbound[1].waited_s = 0.0

    def get_activation_time(self) -> float:
        return self._activation_bytes * self._link.window.get_byte_time(self._clock.now()) if self._link else 0.0

    def check_inbound(self, wiring: Wiring, report: RingReport, interval_s: float) -> None:
        """Add the state of the link from the predecessor to `report`."""
        self.decode_input.check_input(wiring)
        now = self._clock.now()
        elapsed_s, self._checked_at = min(now - self._checked_at, 2 * interval_s), now  # Less any suspension.
        delay_s = max(report.link_delay_s, report.cost.ring_time_s / len(wiring.members))
        for lane, sent_count in zip(self._get_inbound(wiring.epoch) or self._inbound, report.sent_counts, strict=True):
            report.are_links_verified &= lane.received_count > 0
            lane.waited_s = lane.waited_s + elapsed_s if lane.received_count == lane.checked_count else 0.0
            lane.checked_count = lane.received_count if lane.received_count < sent_count else -1
            report.is_stalled |= lane.waited_s > max(NOTICEABLE_DELAY_S / 2, OVERDUE_DELAY_FACTOR * delay_s)
            if lane.waited_s > max(MIN_BLOCKED_TIME_S, BLOCKED_DELAY_FACTOR * delay_s):
                link = wiring.predecessor.node_id, wiring.members[wiring.stage].node_id
                if not any(record and record.stall_s for record in map(self._membership.get_member, link)):
                    report.blocked_link = link

    def report_outbound(self, wiring: Wiring, report: RingReport) -> None:
        now = self._clock.now()
        if self._link is not None and not self._link.has_room:
            self.backlog_time_s += now - self._reported_at
        self._reported_at = now
        if self._link is None and wiring.stage + 1 < len(wiring.members):  # The first heartbeat of the epoch.
            self._verify_successor(wiring)
        if (link := self._link) is not None:
            if self._decode_count == self._reported_decode_count:
                self._schedule_probes(link)
            self._reported_decode_count = self._decode_count
            report.sent_counts = self._decode_count, self._bulk_count
            transfer_s = self._decode_frame_bytes * link.window.byte_time_s
            report.link_delay_s = max(link.window.base_delay_s or 0.0, link.window.round_trip_s) + transfer_s

    def _schedule_probes(self, link: BulkLink) -> None:
        """Measure an idle link again, ever more rarely. A link that was once slow would otherwise attract nothing."""
        window = link.window
        if window.byte_time_s > 2 * self._probed_byte_time_s:
            self._probe_interval_s = STALE_TIME_S
        if window.waiting_since is None and self._clock.now() - window.acknowledged_at > self._probe_interval_s:
            self._probe_interval_s = min(2 * self._probe_interval_s, MAX_PROBE_INTERVAL_S)
            self._probed_byte_time_s, self._unsent_probe_count = window.byte_time_s, RATE_PROBE_FRAMES
            self.send_probes()

    def _verify_successor(self, wiring: Wiring) -> None:
        link = self._link = self._bulk_links.get_link(wiring.successor.node_id)
        link.is_successor = True
        self._bulk_links.connect_link(link)
        payload, self._probe = bytes(self._activation_bytes), LinkProbe(wiring.pipeline, wiring.epoch, True)
        self._decode_count = self._bulk_count = 1
        self._unsent_probe_count = 0 if link.window.is_measured else RATE_PROBE_FRAMES
        self._actor.send(wiring.successor, LinkProbe(wiring.pipeline, wiring.epoch, False), payload, DECODE_LANE)
        link.send_frame(self._probe, payload)

    def _get_inbound(self, epoch: int) -> tuple[_InboundLane, _InboundLane] | None:
        """The epochs that one stage prepares only increase."""
        if epoch > self._inbound_epoch:
            self._inbound_epoch, self._inbound = epoch, (_InboundLane(), _InboundLane())
        return self._inbound if epoch == self._inbound_epoch else None
