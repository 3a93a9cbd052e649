"""Sends a plan to the nodes, and tracks each suggestion until the node's record answers it."""

from collections.abc import Mapping

from stagewire.actor import Actor, ActorAddress
from stagewire.placement.layout import Candidate
from stagewire.placement.messages import CLAIMANT_ACTOR_ID, Suggestion, list_dependent_names
from stagewire.placement.plan import Plan
from stagewire.placement.reachability import SpareChecker
from stagewire.placement.view import ClusterView
from stagewire.transport.interface import NodeId, Timer

SUGGESTION_TIMEOUT_S = 3.0  # Covers a connection handshake and a reply over a 400 ms link.


class SuggestionTracker:
    """A holder keeps its name until its successor has loaded, unless the moves form a cycle, which has no spare."""

    def __init__(self, actor: Actor, view: ClusterView, stage_count: int) -> None:
        self.sent_count = 0
        self._actor = actor
        self._membership = actor.system.membership
        self._view = view
        self._stage_count = stage_count
        self._pending: dict[NodeId, tuple[Suggestion, Timer]] = {}
        self._spare_checker = SpareChecker(actor, view)

    @property
    def pending_count(self) -> int:
        """Of the suggestions that change a name."""
        return sum(suggestion.preloaded_stage is None for suggestion, _ in self._pending.values())

    def submit_plan(self, plan: Plan, candidates: Mapping[NodeId, Candidate]) -> None:
        nodes = sorted(candidates.values(), key=lambda node: node.precedence)
        members = {node.name: node.node_id for node in nodes if node.name and node.node_id not in plan}
        members |= {name: node_id for node_id, name in plan.items() if name}
        held_names = {node_id: name for node_id in plan if (name := candidates[node_id].held_name)}
        successor_ids = {node_id: members[name] for node_id, name in held_names.items() if name in members}
        replaced_ids = {successor_id: node_id for node_id, successor_id in successor_ids.items()}
        # A holder that becomes a spare is told by its successor's record. That successor may be a pinned spare.
        moves = dict(plan)
        for node_id, successor_id in successor_ids.items():
            if plan[node_id] is None:
                del moves[node_id]
                moves[successor_id] = held_names[node_id]
        for node_id, name in moves.items():
            names = [*(list_dependent_names(name, self._stage_count) if name else ()), candidates[node_id].name]
            notify_ids = [members[other] for other in names if other in members]
            suggestion = Suggestion(name, 0, [], notify_ids, replaced_ids.get(node_id))
            suggestion.awaits_successor = successor_ids.get(node_id) in moves and not _is_in_cycle(
                node_id, successor_ids
            )
            self._send_suggestion(node_id, suggestion)

    def submit_preloads(self, stage_indexes: Mapping[NodeId, int]) -> None:
        for node_id, stage_index in stage_indexes.items():
            self._send_suggestion(node_id, Suggestion(None, 0, [], [], preloaded_stage=stage_index))

    def handle_member_change(self, node_id: NodeId) -> None:
        if node_id in self._pending:
            record = self._membership.get_member(node_id)
            if record is None or not record.is_live or record.incarnation > self._pending[node_id][0].incarnation:
                self._finish_move(node_id)

    def fail_move(self, node_id: NodeId) -> None:
        if node_id in self._pending:
            self._view.mark_unresponsive(node_id)
            self._spare_checker.handle_failed_suggestion(node_id)
            self._finish_move(node_id)

    def _send_suggestion(self, node_id: NodeId, suggestion: Suggestion) -> None:
        record, address = self._membership.get_member(node_id), ActorAddress(node_id, CLAIMANT_ACTOR_ID)
        assert record is not None
        holder_ids = self._view.list_recent_holders(suggestion.name) if suggestion.name else []
        shareable_ids = filter(self._membership.is_shareable, [*suggestion.notify_ids, *holder_ids])
        suggestion.records = [other for other_id in shareable_ids if (other := self._membership.get_member(other_id))]
        suggestion.incarnation = record.incarnation
        timer = self._actor.call_later(SUGGESTION_TIMEOUT_S, self.fail_move, node_id)
        self._pending[node_id] = suggestion, timer
        self._view.set_pending_suggestion(node_id, suggestion)
        self.sent_count += 1
        self._actor.monitor(address)
        self._actor.send(address, suggestion)

    def _finish_move(self, node_id: NodeId) -> None:
        self._pending.pop(node_id)[1].cancel()
        self._actor.demonitor(ActorAddress(node_id, CLAIMANT_ACTOR_ID))
        self._view.clear_pending_suggestion(node_id)


def _is_in_cycle(node_id: NodeId, successor_ids: Mapping[NodeId, NodeId]) -> bool:
    other_id = successor_ids.get(node_id)
    while other_id is not None and other_id != node_id:
        other_id = successor_ids.get(other_id)
    return other_id == node_id
