"""The actors of one node, and their lanes to other nodes."""

import asyncio
from functools import partial

from stagewire.actor.calls import CallTable
from stagewire.actor.cell import ActorCell, ActorHandlers
from stagewire.actor.lanes import FrameHandler, InboundLane
from stagewire.actor.mailbox import LocalLane
from stagewire.actor.messages import CONTROL_LANE, check_actor_id
from stagewire.actor.peers import PeerTable
from stagewire.actor.receiver import FrameReceiver
from stagewire.membership import Membership
from stagewire.transport.event_log import RateLimitedLog
from stagewire.transport.interface import Buffer, FrameInput, NodeId


class ActorSystem:
    """`failure` raises `ActorFailureError` once supervision cannot recover an actor."""

    def __init__(self, membership: Membership) -> None:
        self.membership = membership
        self.environment = membership.environment
        self.failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.cells: dict[str, ActorCell] = {}
        self.calls = CallTable(self.environment.clock, self.send_frame)
        self.timer_delay_s = 0.0  # Added to the interval of each deferrable timer.
        self._node_id = self.environment.node_id
        self._log = RateLimitedLog(self.environment)
        self._is_stopped = False
        self._loss_count = 0
        self._undecodable_count = 0
        self._peers = PeerTable(membership, self._create_frame_handler, self.report_loss)
        schedule_local_loss = partial(self._peers.schedule_loss, self._node_id)
        self._local_lane = LocalLane(
            self.environment.clock,
            FrameReceiver(self, self._node_id, CONTROL_LANE, schedule_local_loss).handle_frame,
            partial(schedule_local_loss, None, "overflow"),
        )

    def set_timer_delay(self, delay_s: float) -> None:
        """Peers extend their timeouts by twice this node's published stall, so the delay grows only with that."""
        self.membership.report_stall(delay_s)
        self.timer_delay_s = min(delay_s, self.membership.local_record.stall_s)

    def register_actor(self, actor: ActorHandlers) -> ActorCell:
        actor_id = actor.address.actor_id
        check_actor_id(actor_id)
        if actor_id in self.cells:
            raise ValueError(f"actor_id {actor_id!r} is already registered on this node")
        self.cells[actor_id] = ActorCell(actor, self.environment, self.send_frame, self.failure)
        return self.cells[actor_id]

    def unregister_actor(self, cell: ActorCell) -> None:
        if cell.supervisor.is_stopped:
            return
        del self.cells[cell.actor_id]
        cell.supervisor.stop()
        if not self._is_stopped:
            self._peers.schedule_loss(self._node_id, cell.actor_id, "actor_stopped")
            self._peers.broadcast_loss_notice(cell.actor_id, "actor_stopped")

    def send_frame(self, node_id: NodeId, lane: int, header: bytes, payload: Buffer | None) -> None:
        if self._is_stopped:
            return
        if node_id == self._node_id:
            self._local_lane.send_frame(header, payload)
        else:
            self._peers.get_outbound_lane(node_id, lane).send_frame(header, payload)

    def open_lane(self, node_id: NodeId, lane: int) -> None:
        if node_id != self._node_id and not self._is_stopped:
            self._peers.get_outbound_lane(node_id, lane).open()

    def get_buffered_bytes(self, node_id: NodeId, lane: int) -> int:
        if node_id == self._node_id:
            return self._local_lane.get_buffered_bytes()
        return self._peers.get_outbound_lane(node_id, lane).get_buffered_bytes()

    def get_lane_input(self, node_id: NodeId, lane: int) -> FrameInput | None:
        """Return the present connection of a lane from `node_id`. Never pull it from a handler, which it re-enters."""
        return self._peers.get_lane_input(node_id, lane)

    def report_loss(self, node_id: NodeId, actor_id: str | None, reason: str) -> None:
        """Notify the callers and monitors of `actor_id`, or of every actor of the node if it is None."""
        self._loss_count += 1
        self.calls.fail_calls(node_id, actor_id, reason)
        for cell in list(self.cells.values()):
            cell.report_loss(node_id, actor_id, reason)

    def record_undecodable_message(self, peer_id: NodeId, actor_id: str | None, error: Exception) -> None:
        self._undecodable_count += 1
        self._log.count_event(
            "message_undecodable", peer_id=peer_id, actor_id=actor_id, error_type=type(error).__name__
        )

    def record_unknown_message(self, peer_id: NodeId, actor_id: str, tag: str) -> None:
        self._log.count_event("message_ignored", peer_id=peer_id, actor_id=actor_id, tag=tag)

    def get_statistics(self) -> dict[str, float]:
        return {
            "actor_lanes_open": self._peers.count_open_lanes(),
            "actor_losses_total": self._loss_count,
            "actor_undecodable_messages_total": self._undecodable_count,
        }

    def stop(self) -> None:
        """Stop every actor, and close each connection after its queued frames."""
        if self._is_stopped:
            return
        self._is_stopped = True
        for cell in list(self.cells.values()):
            cell.supervisor.run_callback(cell.actor.stop)
        self.calls.fail_all_calls("system_stopped")
        self._peers.close()
        self._log.flush()

    def _create_frame_handler(self, inbound: InboundLane, lane: int) -> FrameHandler:
        return FrameReceiver(self, inbound.node_id, lane, inbound.send_loss_notice).handle_frame
