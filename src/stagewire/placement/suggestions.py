"""Sends a plan to the nodes, and tracks each suggestion until the node's record answers it."""

from collections.abc import Mapping
from dataclasses import dataclass

from stagewire.actor import Actor, ActorAddress
from stagewire.pipeline.names import StageName
from stagewire.placement.advertisement import parse_advertisement
from stagewire.placement.layout import Candidate
from stagewire.placement.messages import CLAIMANT_ACTOR_ID, Suggestion, list_dependent_names
from stagewire.placement.plan import Plan
from stagewire.placement.view import ClusterView
from stagewire.transport.interface import NodeId, Timer

SUGGESTION_TIMEOUT_S = 3.0  # Covers a connection handshake and a reply over a 400 ms link.


@dataclass(slots=True)
class _Move:
    name: StageName | None
    notify_ids: list[NodeId]
    incarnation: int
    timer: Timer | None = None  # None until the suggestion is sent.


class SuggestionTracker:
    """A holder that a spare replaces is told only once the spare has loaded its weights, so the gap is one rewiring."""

    def __init__(self, actor: Actor, view: ClusterView, stage_count: int) -> None:
        self.sent_count = 0
        self._actor = actor
        self._membership = actor.system.membership
        self._view = view
        self._stage_count = stage_count
        self._moves: dict[NodeId, _Move] = {}
        self._handovers: dict[NodeId, tuple[NodeId, StageName]] = {}  # Spare to the holder and name that it takes.

    @property
    def pending_count(self) -> int:
        return len(self._moves)

    def submit_plan(self, plan: Plan, candidates: Mapping[NodeId, Candidate]) -> None:
        nodes = sorted(candidates.values(), key=lambda node: node.precedence)
        members = {node.name: node.node_id for node in nodes if node.node_id not in plan}
        members |= {name: node_id for node_id, name in plan.items()}
        for node_id, name in plan.items():
            old_name = candidates[node_id].name
            names = list_dependent_names(name, self._stage_count) if name else []
            notify_ids = [members[other] for other in (*names, old_name) if other and other in members]
            record = self._membership.get_member(node_id)
            assert record is not None
            self._moves[node_id] = _Move(name, notify_ids, record.incarnation)
            self._view.set_pending_name(node_id, name)
            if old_name and (successor_id := members.get(old_name)) in plan and candidates[successor_id].name is None:
                self._handovers[successor_id] = node_id, old_name
            else:
                self._send_suggestion(node_id)

    def handle_member_change(self, node_id: NodeId) -> None:
        if move := self._moves.get(node_id):
            record = self._membership.get_member(node_id)
            if record is None or not record.is_live or record.incarnation > move.incarnation:
                self._finish_move(node_id)
        else:
            self._advance_handover(node_id)

    def fail_move(self, node_id: NodeId) -> None:
        if node_id in self._moves:
            self._view.mark_unresponsive(node_id)
            self._finish_move(node_id)

    def _send_suggestion(self, node_id: NodeId) -> None:
        move, address = self._moves[node_id], ActorAddress(node_id, CLAIMANT_ACTOR_ID)
        record_ids = [*move.notify_ids, *(self._view.list_recent_holders(move.name) if move.name else ())]
        shareable_ids = filter(self._membership.is_shareable, record_ids)
        records = [record for other_id in shareable_ids if (record := self._membership.get_member(other_id))]
        move.timer = self._actor.call_later(SUGGESTION_TIMEOUT_S, self.fail_move, node_id)
        self.sent_count += 1
        self._actor.monitor(address)
        self._actor.send(address, Suggestion(move.name, move.incarnation, records, move.notify_ids))

    def _finish_move(self, node_id: NodeId) -> None:
        if timer := self._moves.pop(node_id).timer:
            timer.cancel()
        else:
            self._handovers = {spare_id: entry for spare_id, entry in self._handovers.items() if entry[0] != node_id}
        self._actor.demonitor(ActorAddress(node_id, CLAIMANT_ACTOR_ID))
        self._view.clear_pending_name(node_id)
        self._advance_handover(node_id)

    def _advance_handover(self, spare_id: NodeId) -> None:
        if spare_id not in self._handovers:
            return
        holder_id, name = self._handovers[spare_id]
        record = self._membership.get_member(spare_id)
        advertisement = parse_advertisement(record.tags) if record and record.is_live else None
        if advertisement is None or advertisement.target_name != name:
            self._finish_move(holder_id)
        elif advertisement.loaded_stage == name.stage:
            del self._handovers[spare_id]
            self._send_suggestion(holder_id)
