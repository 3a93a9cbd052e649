"""Tells whether another planner may be at work behind a partition."""

from functools import partial

from stagewire.membership import MemberRecord, Membership, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.transport.interface import Address, NodeId

ANSWER_TIMEOUT_S = 0.6  # Above a 400 ms round trip, and below the time from a suspicion to a death.


class PartitionDetector:
    """Pings the other entry nodes when a holder becomes a suspect, since it may be declared dead before they are."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._environment = membership.environment
        self._entry_ids: dict[Address, NodeId] = {}  # Of the others that have not left. A dead one may only be cut off.
        self._pinged_at: dict[NodeId, float] = {}  # The time of the oldest unanswered ping.

    @property
    def is_partition_possible(self) -> bool:
        now, get_member = self._environment.clock.now(), self._membership.get_member
        return any(now - pinged_at > ANSWER_TIMEOUT_S for pinged_at in self._pinged_at.values()) or any(
            record and not record.is_live for record in map(get_member, self._entry_ids.values())
        )

    def get_number_sequence(self) -> tuple[int, int]:
        """Return the start and the step of the pipeline numbers that no planner behind a partition chooses."""
        if not self.is_partition_possible:
            return 0, 1
        return sum(address < self._environment.network.address for address in self._entry_ids), len(self._entry_ids) + 1

    def handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if (record := new or old) is None or record.address == self._environment.network.address:
            return
        if record.role == ENTRY_ROLE:
            if new and new.is_live:
                self._entry_ids[record.address] = record.node_id
                return
            self._pinged_at.pop(record.node_id, None)
            has_gone = new is None or new.status is MemberStatus.LEFT
            if not has_gone:  # A node that starts during a partition knows the other side only as dead.
                self._entry_ids.setdefault(record.address, record.node_id)
            elif self._entry_ids.get(record.address) == record.node_id:
                del self._entry_ids[record.address]
        elif record.claims and record.status is MemberStatus.SUSPECT:
            for entry in map(self._membership.get_member, self._entry_ids.values()):
                if entry and entry.is_live and entry.node_id not in self._pinged_at:
                    self._pinged_at[entry.node_id] = self._environment.clock.now()
                    self._ping_entry(entry.node_id)

    def repeat_pings(self) -> None:
        for node_id in self._pinged_at:
            self._ping_entry(node_id)

    def _ping_entry(self, node_id: NodeId) -> None:
        self._membership.measure_round_trip(node_id, partial(self._record_answer, node_id), sample_count=1)

    def _record_answer(self, node_id: NodeId, _round_trip_s: float) -> None:
        self._pinged_at.pop(node_id, None)
