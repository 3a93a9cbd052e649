"""Whether this node has joined its groups, and whether another entry node may stop now."""

import math
from collections.abc import Collection

from stagewire.entry.request_log.directory import Peer
from stagewire.entry.request_log.interface import MIN_STORE_COUNT
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.transfer import RowTransfer
from stagewire.entry.request_log.views import Member, View, choose_members

JOIN_TIMEOUT_S = 10.0  # If no group has added a node for this long, and it has nothing to copy, it has joined.


class ReadinessMonitor:
    def __init__(self, context: LogContext, transfer: RowTransfer) -> None:
        self._clock, self._transfer = context.clock, transfer
        self._stores, self._views, self._groups = context.stores, context.views, context.groups
        self._has_joined = self._is_repairing = False
        self._added_at = -math.inf  # When this node last learned of a view that includes it.
        self._views.subscribers.append(self._handle_view)
        self._stores.subscribers.append(self._update_repair_state)

    def has_joined(self) -> bool:
        """A store that has not answered yet may know other groups, or complete the majority that adds this one."""
        if not self._has_joined:
            stores = self._stores
            is_recent = self._clock.now() - max(stores.first_contact_at, self._added_at) < JOIN_TIMEOUT_S
            is_waiting = stores.is_discovering or self._has_unreached_store()
            may_join = is_recent and (is_waiting or any(map(self._may_join, self._views.active_views.values())))
            self._has_joined = not (may_join or self._transfer.fetching_count)
        return self._has_joined

    def reports_repair(self) -> bool:
        """Return whether a group is about to survive more losses, and this is the node that says so.

        It is the one that started last, on which all agree, so a load balancer keeps the others. That is also the
        replacement for which a rolling update waits. While a group cannot even add that node, its members say so.
        """
        peers = self._stores.list_writable_stores()
        if any(self._blocks_replacement(view, peers) for view in self._views.active_views.values()):
            return True
        if max(peers, key=_get_start_order, default=None) is not self._stores.local_peer:
            return False
        self._update_repair_state()
        return self._is_repairing

    def _blocks_replacement(self, view: View, peers: Collection[Peer]) -> bool:
        """Return whether this store is a member of `view`, which cannot add one of `peers` that has started since."""
        if not view.get_member(self._stores.local_peer.store_id) or self._groups.can_change_view(view):
            return False
        return any(self._is_newer(peer, view) for peer in peers if not view.get_member(peer.store_id))

    def _is_newer(self, peer: Peer, view: View) -> bool:
        """A member that has rebooted has seen no loss. But `view` would include an older store that it prefers."""
        if any(self._stores.has_lost_store(each.store_id, peer.discovered_at) for each in view.members):
            return True
        member = peer.create_member()
        has_rebooted_majority = len(view.members) - len(self._groups.list_missing_members(view)) >= view.majority
        return has_rebooted_majority and member in choose_members(view.shard, (*view.members, member))

    def _update_repair_state(self) -> None:
        """A store that is alive but late, as behind a saturated link, interrupts a repair and does not end it."""
        is_interrupted = self._is_repairing and self._has_unreached_store()
        self._is_repairing = is_interrupted or any(map(self._needs_repair, self._views.active_views.values()))

    def _needs_repair(self, view: View) -> bool:
        chosen_members = self._groups.choose_members(view)
        if view.members == chosen_members or not self._groups.can_change_view(view):
            return False
        spare_count = sum(map(self._is_lasting, view.members)) - view.majority
        return len(chosen_members) >= MIN_STORE_COUNT and spare_count < _count_tolerated_losses(chosen_members)

    def _is_lasting(self, member: Member) -> bool:
        if (peer := self._stores.get_peer(member.store_id)) is None:
            return False
        return peer.is_writable and not peer.is_draining and peer.status.incarnation == member.incarnation

    def _has_unreached_store(self) -> bool:
        """Return whether membership reports an entry node as alive whose store does not answer."""
        stores = self._stores
        silent_peers = (peer for peer in stores.peers.values() if stores.get_peer(peer.store_id) is None)
        return any(stores.is_reported_alive(peer.create_member()) for peer in silent_peers)

    def _may_join(self, view: View) -> bool:
        member = self._stores.local_peer.create_member()
        is_chosen = member in self._groups.choose_members(view)
        return is_chosen and member not in view.members and self._groups.can_change_view(view)

    def _handle_view(self, view: View) -> None:
        if view.get_member(self._stores.local_peer.store_id):
            self._added_at = self._clock.now()


def _get_start_order(peer: Peer) -> tuple[float, str]:
    return peer.started_at, peer.node_id


def _count_tolerated_losses(members: Collection[Member]) -> int:
    return (len(members) - 1) // 2
