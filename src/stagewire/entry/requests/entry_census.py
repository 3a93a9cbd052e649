"""Tells whether entry nodes that this one does not reach may have a group that shares no history with its own."""

from stagewire.entry.request_log.ids import get_shard
from stagewire.entry.request_log.interface import MIN_STORE_COUNT
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.request_log.views import View
from stagewire.membership import MemberRecord, Membership, MemberStatus


class EntryCensus:
    """A shard gets its first group on demand, so each side of a partition can create one that the other never sees.

    It compares counts and not addresses, so a node that has been replaced is not missing.
    """

    def __init__(self, membership: Membership, log: RequestLog) -> None:
        self._membership = membership
        self._stores, self._views = log.stores, log.context.views
        self._entry_count = 1  # The most nodes that have answered at once, less those that have left since.
        self._shared_shards: set[int] = set()  # Each has had a group while this node reached most entry nodes.
        membership.subscribe(self._handle_member_change)
        self._stores.subscribers.append(self._handle_store_change)
        self._views.subscribers.insert(0, self._handle_view)  # A later subscriber clears `forgotten_members`.

    def count_competing_nodes(self, key: str) -> int:
        """Return the number of silent entry nodes if they may know no group of the shard of `key`, and otherwise 0.

        It is 0 too if they are fewer than `count_responsive_nodes`, because they then refuse the key.
        """
        if get_shard(key) in self._shared_shards:
            return 0
        return self._count_blocking_nodes()

    def count_responsive_nodes(self) -> int:
        """Include this node."""
        records = (self._membership.get_member(peer.node_id) for peer in self._stores.responsive_peers.values())
        return 1 + sum(record is None or record.status is not MemberStatus.LEFT for record in records)

    def has_unmet_seeds(self) -> bool:
        """Return whether enough seeds to form a group have never answered, and no other entry node replaces them."""
        discovery = self._membership.discovery
        missing_count = len(set(discovery.configured_seeds)) - self._entry_count
        return min(len(discovery.list_unanswered_seeds()), missing_count) >= MIN_STORE_COUNT

    def _count_blocking_nodes(self) -> int:
        """Return the number of silent entry nodes if they can form a group and are at least half, and otherwise 0."""
        responsive_count = self.count_responsive_nodes()
        member_count = max((len(view.members) for view in self._views.active_views.values()), default=0)
        silent_count = max(self._entry_count, member_count) - responsive_count
        return silent_count if silent_count >= max(MIN_STORE_COUNT, responsive_count) else 0

    def _handle_store_change(self) -> None:
        self._entry_count = max(self._entry_count, self.count_responsive_nodes())
        if not self._count_blocking_nodes():
            self._shared_shards.update(view.shard for view in self._views.active_views.values())

    def _handle_view(self, view: View) -> None:
        if self._stores.forgotten_members:
            self._entry_count = self.count_responsive_nodes()
        if view.shard not in self._shared_shards and not self._count_blocking_nodes():
            self._shared_shards.add(view.shard)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        has_left = old is not None and old.is_live and new is not None and new.status is MemberStatus.LEFT
        if has_left and new is not None and new.node_id in self._stores.peers:
            self._entry_count = max(self._entry_count - 1, self.count_responsive_nodes())
