"""Tells whether the stage nodes that this node has lost could form a pipeline across a partition."""

from stagewire.membership import MemberRecord, Membership, MemberStatus
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.transport.interface import NodeId


class UnreachableStages:
    def __init__(self, membership: Membership, stage_count: int) -> None:
        self._stage_count = stage_count
        self._addresses: dict[NodeId, str] = {}
        for record in membership.get_members():
            self._handle_change(None, record)
        membership.subscribe(self._handle_change)

    def can_form_pipeline(self) -> bool:
        """At most one process is alive at each address, however often a node has crashed there."""
        return len(set(self._addresses.values())) >= self._stage_count

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old is not None:
            self._addresses.pop(old.node_id, None)
        if new is not None and new.role == STAGE_ROLE and new.status in (MemberStatus.SUSPECT, MemberStatus.DEAD):
            self._addresses[new.node_id] = new.address
