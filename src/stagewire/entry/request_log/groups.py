"""What a node can tell about a group without a message. These estimates choose what to try, and never an answer."""

from collections.abc import Collection

from stagewire.entry.request_log.directory import StoreDirectory
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, BlockedGroup, StoreId
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import Member, View

RECONNECT_TIME_S = 0.5  # A store that failed a call this recently may only have been late.
MAX_CLOSED_GROUP_COUNT = 8  # Of one shard. Each costs a keyed prompt a read, and a reboot a view change.


class GroupMonitor:
    def __init__(self, stores: StoreDirectory, views: ViewTable) -> None:
        self._stores = stores
        self._views = views

    def list_missing_members(self, view: View) -> list[Member]:
        return [member for member in view.members if self._stores.get_peer(member.store_id) is None]

    def count_proven_members(self, view: View, *, must_write: bool = False) -> int:
        return sum(
            (peer := self._stores.get_peer(member.store_id)) is not None
            and peer.status.incarnation == member.incarnation
            and (peer.status.is_writable or not must_write)
            for member in view.members
        )

    def has_majority(self, view: View) -> bool:
        return self.count_proven_members(view) >= view.majority

    def has_writable_majority(self, view: View) -> bool:
        return self.count_proven_members(view, must_write=True) >= max(view.majority, MIN_STORE_COUNT)

    def admits_new_requests(self, view: View) -> bool:
        """A closed group admits none, except the newest one of a shard that has too many, as in a crash loop."""
        if not view.is_closed:
            return True
        views = self._views.list_shard_views(view.shard)
        return sum(each.is_closed for each in views) >= MAX_CLOSED_GROUP_COUNT and views[-1].group_id == view.group_id

    def can_accept_requests(self, view: View) -> bool:
        return self.admits_new_requests(view) and self.has_writable_majority(view)

    def is_forgotten(self, view: View, member: Member) -> bool:
        return (view.view_id, member.store_id) in self._stores.forgotten_members

    def count_silent_members(self, view: View) -> int:
        return sum(not self.is_forgotten(view, each) for each in self.list_missing_members(view))

    def find_silent_majority(self) -> View | None:
        """Return a view whose silent members are a majority of it, and enough to form another group."""
        views = self._views.active_views.values()
        return next(
            (view for view in views if self.count_silent_members(view) >= max(MIN_STORE_COUNT, view.majority)), None
        )

    def is_change_quorum(self, view: View, voters: Collection[StoreId], proven_count: int) -> bool:
        """Return whether `voters` may choose the successor of `view`: a proven majority, or else every member.

        A replaced member need not vote as long as every majority includes a voter. Otherwise an acknowledged write
        may be lost, which only `forget` permits.
        """
        if proven_count >= view.majority:
            return True
        if len(view.members) == 1 and not self._stores.responsive_peers:  # Its disk may predate the next view.
            return False
        missing = [member for member in view.members if member.store_id not in voters]
        may_replace = len(missing) < view.majority
        return all(
            self._stores.get_peer(member.store_id) is None
            and (self.is_forgotten(view, member) or (may_replace and self._stores.is_replaced(view, member)))
            for member in missing
        )

    def can_change_view(self, view: View) -> bool:
        voters = [member.store_id for member in view.members if self._stores.get_peer(member.store_id)]
        return self.is_change_quorum(view, voters, self.count_proven_members(view))

    def may_answer_soon(self, view: View, wait_s: float = RECONNECT_TIME_S) -> bool:
        """Return whether the view can serve or change, if the members that failed within `wait_s` return."""
        stores = self._stores
        voters = [member.store_id for member in view.members if stores.get_peer(member.store_id)]
        returning = [
            member.store_id
            for member in self.list_missing_members(view)
            if stores.get_failure_duration_s(member.store_id) < wait_s
            or any(peer.is_new and peer.address == member.address for peer in stores.peers.values())
        ]
        return self.is_change_quorum(view, voters + returning, self.count_proven_members(view) + len(returning))

    def awaits_space(self, view: View) -> bool:
        """Return whether the group lacks a third copy or a second site, which a store that is full could give it."""
        stores, sites = self._stores, {member.site for member in view.members}
        peers = [peer for peer in stores.responsive_peers.values() if not peer.is_draining]
        is_second_site = len(sites) == 1 and stores.local_peer.site not in sites
        return len(view.members) < min(len(peers), 3) or (is_second_site and any(p.site not in sites for p in peers))

    def describe_group(self, view: View) -> BlockedGroup:
        """Describe why the group does not answer."""
        name = f"group {view.group_id} of the request log"
        missing = [member for member in self.list_missing_members(view) if not self.is_forgotten(view, member)]
        if missing:
            stores = ", ".join(f"store {member.store_id} at {member.address}" for member in missing)
            message = (
                f"{name} has no majority without {stores}; restart those entry nodes with their data directories, "
                "or, only for machines that are gone for good, run `stagewire forget ADDRESS`"
            )
        elif len(view.members) == 1 and not self._stores.responsive_peers:
            message = f"{name} has only this store, whose disk may have been restored; start another entry node"
        else:
            addresses = [member.address for member in view.members]
            message = (
                f"{name} has no majority that can write in time; retry, and check the disks and the load of the "
                f"entry nodes at {', '.join(addresses)}"
            )
        return BlockedGroup(view.group_id, view.shard, [member.address for member in missing], message)

    def list_blocked_groups(self) -> list[BlockedGroup]:
        return [
            self.describe_group(view)
            for view in self._views.active_views.values()
            if not self.has_majority(view) and not self.may_answer_soon(view)
        ]
