"""The latest view and the time of every group, as far as this node knows them."""

from collections.abc import Callable, Iterable, Sequence

from stagewire.entry.request_log.ids import SHARD_COUNT
from stagewire.entry.request_log.interface import StoreId
from stagewire.entry.request_log.views import TimedView, View
from stagewire.transport.interface import Clock

MAX_TIME_LAG_S = 0.1


class ViewTable:
    """Every time that a node sends is a lower bound, so the highest one of a view is the most exact."""

    def __init__(self, clock: Clock, get_store_id: Callable[[], StoreId]) -> None:
        self.views: dict[str, View] = {}
        self.active_views: dict[str, View] = {}  # Of the groups that have not retired.
        self.shard_digests = [0] * SHARD_COUNT
        self.subscribers: list[Callable[[View], None]] = []
        self._clock = clock
        self._get_store_id = get_store_id
        self._offsets_s: dict[str, float] = {}
        self._shard_views: list[list[View]] = [[] for _ in range(SHARD_COUNT)]
        self._generations = [0] * SHARD_COUNT
        self._received_times_s: dict[str, float] = {}  # Of the groups of which this store is no member.
        self._senders: set[StoreId] = set()  # The stores whose views this process has received.

    def get_time_s(self, group_id: str) -> float:
        """Return a lower bound. It advances only on a member, since all members' machines may be off."""
        time_s = self._received_times_s.get(group_id)
        return self.estimate_time_s(group_id) if time_s is None else time_s

    def estimate_time_s(self, group_id: str) -> float:
        """Return the time for a new value. It is too high only if no member has run, and the view then ends."""
        return self._clock.now() + self._offsets_s[group_id]

    def get_timed_view(self, group_id: str) -> TimedView:
        return TimedView(self.views[group_id], self.get_time_s(group_id))

    def get_next_generation(self, shard: int) -> int:
        return self._generations[shard]

    def list_shard_views(self, shard: int) -> list[View]:
        """Return the shard's active views, the preferred one first."""
        return self._shard_views[shard]

    def list_related_views(self, group_ids: Iterable[str]) -> list[TimedView]:
        """Return the views of `group_ids`, and the active views of their shards."""
        views = {group_id: self.views[group_id] for group_id in group_ids if group_id in self.views}
        views |= {other.group_id: other for view in views.values() for other in self._shard_views[view.shard]}
        return list(map(self.get_timed_view, views))

    def list_corrections(self, other_views: Sequence[TimedView]) -> list[TimedView]:
        """Return the related views that the sender of `other_views` lacks, or whose time it underestimates."""
        times_s = {each.view.view_id: each.time_s + MAX_TIME_LAG_S for each in other_views}
        own_views = self.list_related_views(each.view.group_id for each in other_views)
        return [each for each in own_views if each.time_s > times_s.get(each.view.view_id, -1.0)]

    def list_differing_views(self, other_digests: list[int]) -> list[TimedView]:
        if other_digests == self.shard_digests:
            return []
        return [
            self.get_timed_view(group_id)
            for group_id, view in self.views.items()
            if not other_digests or other_digests[view.shard] != self.shard_digests[view.shard]
        ]

    def may_be_superseded(self, group_id: str, store_id: StoreId) -> bool:
        """Return whether the other member of a view of two may have replaced `store_id` before this process started."""
        members = self.views[group_id].members
        return len(members) == 2 and self._senders.isdisjoint({each.store_id for each in members} - {store_id})

    def learn_views(self, timed_views: Iterable[TimedView], sender: StoreId = "") -> None:
        self._senders.add(sender)
        for timed_view in timed_views:
            view, time_s = timed_view.view, timed_view.time_s
            known = self.views.get(group_id := view.group_id)
            if known is not None and known.view_id == view.view_id:
                self._offsets_s[group_id] = max(self._offsets_s[group_id], time_s - self._clock.now())
                if time_s > self._received_times_s.get(group_id, time_s):
                    self._received_times_s[group_id] = time_s
            elif known is None or view.precedence > known.precedence:
                self._replace_view(known, view, time_s)

    def _replace_view(self, known: View | None, view: View, time_s: float) -> None:
        group_id, shard = view.group_id, view.shard
        self.views[group_id], self._offsets_s[group_id] = view, time_s - self._clock.now()
        if view.get_member(self._get_store_id()):
            self._received_times_s.pop(group_id, None)
        else:
            self._received_times_s[group_id] = time_s
        self.shard_digests[shard] ^= view.view_id ^ (known.view_id if known else 0)
        self._generations[shard] = max(self._generations[shard], view.generation + 1)
        views = [other for other in self._shard_views[shard] if other.group_id != group_id]
        if view.members:
            self.active_views[group_id] = view
            views.append(view)
        else:
            self.active_views.pop(group_id, None)
        self._shard_views[shard] = sorted(views, key=lambda each: each.rank)
        for callback in self.subscribers:
            callback(view)
