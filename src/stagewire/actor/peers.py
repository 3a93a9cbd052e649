"""The lanes of one node, grouped by peer."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field

from stagewire.actor.lanes import ACTOR_SERVICE, FrameHandler, InboundLane, LaneHello, OutboundLane
from stagewire.actor.messages import LANE_COUNT
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord
from stagewire.transport.interface import Address, CloseReason, Connection, FrameInput, NodeId

COLLECTION_INTERVAL_S = 10.0
PEER_RETENTION_S = 600.0  # Far above the handshake timeout, so no superseded connection outlives its dial number.

LossHandler = Callable[[NodeId, str | None, str], None]  # Node id, actor id (None for all of its actors), reason.


@dataclass(slots=True)
class _Peer:
    last_used_at: float
    outbound: dict[int, OutboundLane] = field(default_factory=dict)
    inbound: dict[int, InboundLane] = field(default_factory=dict)  # A closed lane stays, for its dial number.

    def get_lanes(self) -> list[OutboundLane | InboundLane]:
        return [*self.outbound.values(), *self.inbound.values()]


class PeerTable:
    """Creates lanes, admits only the newest connection of each, and collects those of dead peers."""

    def __init__(
        self,
        membership: Membership,
        create_frame_handler: Callable[[InboundLane, int], FrameHandler],
        report_loss: LossHandler,
    ) -> None:
        self.environment = membership.environment
        self.router = membership.router
        self._clock = self.environment.clock
        self._membership = membership
        self._create_frame_handler = create_frame_handler
        self._report_loss = report_loss
        self._peers: dict[NodeId, _Peer] = {}
        self._scheduled_losses: dict[tuple[NodeId, str | None], str] = {}
        self._dial_numbers = itertools.count(1)
        self._is_closed = False
        self._collection_timer = self._clock.call_later(COLLECTION_INTERVAL_S, self._collect_peers)
        self.router.register_service(ACTOR_SERVICE, self._accept_connection)
        membership.subscribe(self._handle_member_change)

    def get_outbound_lane(self, node_id: NodeId, lane: int) -> OutboundLane:
        try:
            return self._peers[node_id].outbound[lane]
        except KeyError:
            if not 0 <= lane < LANE_COUNT:
                raise ValueError(f"lane must be between 0 and {LANE_COUNT - 1}, got {lane}") from None
            return self._get_peer(node_id).outbound.setdefault(lane, OutboundLane(self, node_id, lane))

    def get_lane_input(self, node_id: NodeId, lane: int) -> FrameInput | None:
        inbound = peer.inbound.get(lane) if (peer := self._peers.get(node_id)) else None
        return inbound.input if inbound else None

    def get_peer_address(self, node_id: NodeId) -> Address | None:
        if (record := self._membership.get_member(node_id)) is not None:
            return record.address
        return next((lane.peer_address for lane in self._get_peer(node_id).inbound.values()), None)

    def count_open_lanes(self) -> int:
        return sum(lane.is_open for peer in self._peers.values() for lane in peer.get_lanes())

    def allocate_dial_number(self) -> int:
        return next(self._dial_numbers)

    def broadcast_loss_notice(self, actor_id: str, reason: str) -> None:
        for peer in self._peers.values():
            if lane := next((lane for lane in peer.inbound.values() if lane.is_open), None):
                lane.send_loss_notice(actor_id, reason)

    def handle_connection_failure(self, node_id: NodeId, reason: CloseReason) -> None:
        if not self._is_closed:
            self._report_loss(node_id, None, reason.value)
            self._membership.report_connection_failure(node_id, reason)

    def schedule_loss(self, node_id: NodeId, actor_id: str | None, reason: str) -> None:
        """Report a loss in the next iteration of the event loop, once for each address."""
        if not self._scheduled_losses:
            self._clock.call_soon(self._report_scheduled_losses)
        self._scheduled_losses.setdefault((node_id, actor_id), reason)

    def close(self) -> None:
        self._is_closed = True
        self._collection_timer.cancel()
        for peer in self._peers.values():
            for lane in peer.get_lanes():
                lane.close()

    def _get_peer(self, node_id: NodeId) -> _Peer:
        if node_id not in self._peers:
            self._peers[node_id] = _Peer(self._clock.now())
        return self._peers[node_id]

    def _report_scheduled_losses(self) -> None:
        losses, self._scheduled_losses = self._scheduled_losses, {}
        for (node_id, actor_id), reason in losses.items():
            self._report_loss(node_id, actor_id, reason)

    def _accept_connection(self, connection: Connection) -> InboundLane:
        return InboundLane(self, connection, self._accept_lane)

    def _accept_lane(self, inbound: InboundLane, hello: LaneHello) -> FrameHandler | None:
        if self._is_closed or not 0 <= hello.lane < LANE_COUNT:
            return None
        lanes = self._get_peer(inbound.node_id).inbound
        previous = lanes.get(hello.lane)
        if previous is not None and previous.dial_number >= hello.dial_number:
            return None
        lanes[hello.lane] = inbound
        if previous is not None and previous.is_open:
            previous.close()
            self._report_loss(inbound.node_id, None, "superseded")
        return self._create_frame_handler(inbound, hello.lane)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        """Report a death only if no connection can: a false death must not interrupt a working lane."""
        if old is not None and old.is_live and new is not None and not new.is_live:
            peer = self._peers.get(new.node_id)
            if peer is None or not any(lane.is_open for lane in peer.get_lanes()):
                self.schedule_loss(new.node_id, None, "node_dead")
        was_dialed = old is None or old.routes.accepts_connections
        if was_dialed and new is not None and not new.routes.accepts_connections and new.node_id in self._peers:
            for lane in self._peers[new.node_id].outbound.values():
                if lane.is_open:  # It would wait for the handshake timeout.
                    lane.abort("route_changed")

    def _collect_peers(self) -> None:
        self._collection_timer = self._clock.call_later(COLLECTION_INTERVAL_S, self._collect_peers)
        now = self._clock.now()
        for node_id, peer in list(self._peers.items()):
            record = self._membership.get_member(node_id)
            if record is not None and record.is_live:
                peer.last_used_at = now
                continue
            lanes = peer.get_lanes()
            was_used = any(lane.was_used for lane in lanes)
            for lane in lanes:
                lane.was_used = False
                if lane.is_open and not was_used:
                    lane.abort("node_dead")
            if was_used:
                peer.last_used_at = now
            elif now - peer.last_used_at > PEER_RETENTION_S:
                del self._peers[node_id]
