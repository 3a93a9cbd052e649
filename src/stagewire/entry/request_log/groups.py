"""What a node can tell about a group without a message. These estimates choose what to try, and never an answer."""

import math
from collections.abc import Callable, Collection

from stagewire.entry.request_log.directory import Peer, StoreDirectory
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, BlockedGroup, StoreId
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import Member, View, choose_members

RECONNECT_TIME_S = 0.5  # A store that failed a call this recently may only have been late.
MAX_OUTAGE_S = 5.0  # Then a group that waits for a view change is blocked, because its calls have timed out.
MAX_CLOSED_GROUP_COUNT = 8  # Of one shard. Each costs a keyed prompt a read, and a reboot a view change.


class GroupMonitor:
    def __init__(self, stores: StoreDirectory, views: ViewTable) -> None:
        self._stores = stores
        self._views = views
        self._outage_times_s: dict[int, float] = {}  # The uptime since which each view, by its id, has not served.

    def update_outages(self, is_sealed: Callable[[View], bool]) -> None:
        """A voter that answers may still be unable to vote, which only the duration of the outage shows."""
        self._outage_times_s = {
            view.view_id: self._outage_times_s.get(view.view_id, self._stores.uptime_s)
            for view in self._views.active_views.values()
            if is_sealed(view) or not self.has_majority(view) or self._awaits_unwritable_voter(view)
        }

    def _awaits_unwritable_voter(self, view: View) -> bool:
        """Return whether a rebooted member makes the view change, which needs the vote of a store that cannot write."""
        has_unproven_member = self.count_proven_members(view) + len(self.list_missing_members(view)) < len(view.members)
        return has_unproven_member and self.count_proven_members(view, must_write=True) < view.majority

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

    def add_witness(self, shard: int, members: tuple[Member, ...]) -> tuple[Member, ...]:
        """Give a first view of two a third member from a majority that this node does not reach, as in a partition.

        The two are still a majority. Once the third answers, the group survives the loss of either.
        """
        candidates = {
            member
            for view in (self._views.active_views.values() if len(members) == MIN_STORE_COUNT else ())
            if len(missing := self.list_missing_members(view)) >= view.majority
            for member in missing
            if not self.is_forgotten(view, member)
        }
        return members + choose_members(shard, sorted(candidates, key=repr))[:1]

    def is_witness(self, view: View, member: Member) -> bool:
        """Return whether `member` has been silent since before the group's creation."""
        silence_s = self._stores.get_failure_duration_s(member.store_id)
        return view.epoch == 0 and silence_s >= self._views.get_time_s(view.group_id)

    def choose_members(self, view: View) -> tuple[Member, ...]:
        """Return the members that the group should have among the writable stores.

        A shard's further group keeps its members while a node reaches a majority of them, but none of the shard's
        preferred stores. That node would otherwise create another group after each change.
        """
        members = self._stores.choose_members(view.shard)
        if members == view.members or len(view.members) <= MIN_STORE_COUNT:
            return members
        peers = [peer for each in view.members if (peer := self._stores.get_peer(each.store_id))]
        is_intact = sum(peer.is_writable and not peer.is_draining for peer in peers) == len(view.members)
        is_further = any(
            other.rank < view.rank and self.can_accept_requests(other)
            for other in self._views.list_shard_views(view.shard)
        )
        if is_intact and is_further and not view.is_closed:
            for peer in self._stores.responsive_peers.values():
                if _reaches_majority(peer, view.members) and not _reaches_majority(peer, members):
                    return tuple(map(Peer.create_member, peers))
        return members

    def is_forgotten(self, view: View, member: Member) -> bool:
        return (view.view_id, member.store_id) in self._stores.forgotten_members

    def is_starved(self, view: View) -> bool:
        """Return whether a lack of CPU time, and no loss or partition, explains why the group does not answer."""
        missing = self.list_missing_members(view)
        return bool(missing) and all(self._stores.is_reported_alive(each, must_stall=True) for each in missing)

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

    def _list_lost_members(self, view: View, missing: list[Member]) -> list[Member]:
        """Return the `missing` members that may not be running, unless the group can continue without them."""
        stores = self._stores
        lost = [each for each in missing if stores.is_isolated or not stores.is_reported_alive(each)]
        late = [each.store_id for each in missing if each not in lost]
        voters = [each.store_id for each in view.members if stores.get_peer(each.store_id)]
        return [] if self.is_change_quorum(view, voters + late, self.count_proven_members(view) + len(late)) else lost

    def describe_group(self, view: View) -> BlockedGroup:
        """Describe why the group does not answer."""
        name, late_addresses = f"group {view.group_id} of the request log", []
        missing = [member for member in self.list_missing_members(view) if not self.is_forgotten(view, member)]
        if lost := self._list_lost_members(view, missing):
            stores = ", ".join(f"store {member.store_id} at {member.address}" for member in lost)
            message = (
                f"{name} has no majority without {stores}; restart those entry nodes with their data directories, "
                "or, only for machines that are gone for good, run `stagewire forget ADDRESS`"
            )
        elif len(view.members) == 1 and not (missing or self._stores.responsive_peers):
            message = f"{name} has only this store, whose disk may have been restored; start another entry node"
        else:
            late_addresses = [member.address for member in view.members]
            message = (
                f"{name} has no majority that can write in time; retry, and check the disks, the load and the network "
                f"of the entry nodes at {', '.join(late_addresses)}"
            )
        addresses = [] if self.can_change_view(view) else [member.address for member in missing]
        return BlockedGroup(view.group_id, view.shard, addresses, message, late_addresses)

    def list_blocked_groups(self) -> list[BlockedGroup]:
        return [
            self.describe_group(view)
            for view in self._views.active_views.values()
            if not (self.has_majority(view) or self.may_answer_soon(view))
            or self._stores.uptime_s - self._outage_times_s.get(view.view_id, math.inf) > MAX_OUTAGE_S
        ]


def _reaches_majority(peer: Peer, members: Collection[Member]) -> bool:
    count = sum(each.store_id == peer.store_id or each.store_id in peer.reached_stores for each in members)
    return count > len(members) // 2
