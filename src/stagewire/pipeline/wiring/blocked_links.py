"""Tells a blocked link from a dead or frozen member, which makes a wiring fail in the same way."""

from collections.abc import Iterable
from functools import partial

from stagewire.membership import Membership, MemberStatus
from stagewire.transport.interface import NodeId

Link = tuple[NodeId, NodeId]


class BlockedLinkDetector:
    """A link is blocked if both of its ends answer a probe after its failure, and did so after the previous failure."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._link: Link | None = None
        self._responsive_ids: set[NodeId] = set()  # Since the latest failure.
        self._reset_count = 0

    @property
    def has_failure(self) -> bool:
        return bool(self._responsive_ids)

    def get_blocked_link(self) -> Link | None:
        """An end that is a suspect, or that reports stalls, explains the failures."""
        records = map(self._membership.get_member, self._link or ())
        is_blocked = all(record and record.status is MemberStatus.ALIVE and not record.stall_s for record in records)
        return self._link if is_blocked else None

    def clear_failures(self) -> None:
        self._link, self._responsive_ids = None, set()
        self._reset_count += 1

    def record_failure(self, member_ids: Iterable[NodeId], link: Link | None) -> None:
        """`link` is where the wiring of `member_ids` failed, if that is known."""
        previous_ids, responsive_ids = self._responsive_ids, {self._membership.environment.node_id}
        self._responsive_ids, reset_count = responsive_ids, self._reset_count

        def handle_answer(node_id: NodeId) -> None:
            responsive_ids.add(node_id)
            if link and reset_count == self._reset_count and set(link) <= previous_ids & responsive_ids:
                self._link = link

        for node_id in member_ids:
            self._membership.probe_member(node_id, partial(handle_answer, node_id))
