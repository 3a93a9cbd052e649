"""Tells whether entry nodes that this one does not reach may have a group that shares no history with its own."""

from typing import NamedTuple

from stagewire.entry.request_log.ids import get_shard
from stagewire.entry.request_log.interface import MIN_STORE_COUNT
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.request_log.views import View
from stagewire.membership import MemberRecord, Membership, MemberStatus


class CompetingNodes(NamedTuple):
    message: str  # With the remedy.
    is_tie: bool = False  # They are as many as the nodes that answer, and no group decides between the two sides.


class EntryCensus:
    """A shard gets its first group on demand, so each side of a partition can create one that the other never sees.

    The groups of other shards decide which side may do so. At most one side has a majority of each, and their views
    are durable and drop lost nodes. Until a group exists, the number of nodes decides.
    """

    def __init__(self, membership: Membership, log: RequestLog) -> None:
        self._membership = membership
        self._stores, self._views, self._groups = log.stores, log.context.views, log.context.groups
        self._entry_count = 1  # The most nodes that have answered at once, less those that have left since.
        self._shared_shards: set[int] = set()  # Each has had a group while no other nodes competed.
        membership.subscribe(self._handle_member_change)
        self._stores.subscribers.append(self._handle_store_change)
        self._views.subscribers.insert(0, self._handle_view)  # A later subscriber clears `forgotten_members`.

    def find_competing_nodes(self, key: str) -> CompetingNodes | None:
        """Describe the silent entry nodes if they may accept `key` in a group that this node does not know."""
        return None if get_shard(key) in self._shared_shards else self._find_blocking_nodes()

    def has_unmet_seeds(self) -> bool:
        """Return whether enough seeds to form a group have never answered, and no other entry node replaces them."""
        discovery = self._membership.discovery
        missing_count = len(set(discovery.configured_seeds) - discovery.other_role_seeds) - self._entry_count
        return min(len(discovery.list_unanswered_seeds()), missing_count) >= MIN_STORE_COUNT

    def _count_responsive_nodes(self) -> int:
        """Include this node."""
        records = (self._membership.get_member(peer.node_id) for peer in self._stores.responsive_peers.values())
        return 1 + sum(record is None or record.status is not MemberStatus.LEFT for record in records)

    def _count_blocking_nodes(self) -> int:
        """Return the number of silent entry nodes if they can form a group and are at least half, and otherwise 0."""
        responsive_count = self._count_responsive_nodes()
        member_count = max((len(view.members) for view in self._views.active_views.values()), default=0)
        silent_count = max(self._entry_count, member_count) - responsive_count
        return silent_count if silent_count >= max(MIN_STORE_COUNT, responsive_count) else 0

    def _find_blocking_nodes(self) -> CompetingNodes | None:
        groups, views = self._groups, self._views.active_views.values()
        if view := groups.find_silent_majority():
            silent_count = groups.count_silent_members(view)
            return CompetingNodes(f"{silent_count} entry nodes are silent: {groups.describe_group(view).message}")
        if any(view.shard in self._shared_shards for view in views) or not (count := self._count_blocking_nodes()):
            return None
        message = f"{count} entry nodes are silent; use one of them, or restart or replace them"
        return CompetingNodes(message, count == self._count_responsive_nodes())

    def _update_shared_shards(self) -> None:
        views = [view for view in self._views.active_views.values() if view.shard not in self._shared_shards]
        if views and self._find_blocking_nodes():
            if self._count_blocking_nodes():
                return
            # One blocked group must not stop the shards whose first group was created while none was blocked.
            views = [view for view in self._views.views.values() if view.generation == 0]
        self._shared_shards.update(view.shard for view in views)

    def _handle_store_change(self) -> None:
        self._entry_count = max(self._entry_count, self._count_responsive_nodes())
        self._update_shared_shards()

    def _handle_view(self, view: View) -> None:
        if self._stores.forgotten_members:
            self._entry_count = self._count_responsive_nodes()
        self._update_shared_shards()

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        has_left = old is not None and old.is_live and new is not None and new.status is MemberStatus.LEFT
        if has_left and new is not None and new.node_id in self._stores.peers:
            self._entry_count = max(self._entry_count - 1, self._count_responsive_nodes())
