"""A group's view, and the choice of its members."""

from collections import Counter
from collections.abc import Iterable

import msgspec
import xxhash

from stagewire.entry.request_log.ids import GROUP_ID_LENGTH
from stagewire.entry.request_log.interface import StoreId

MAX_MEMBER_COUNT = 5
MIN_BUCKET_S = 60.0
BUCKETS_PER_RETENTION = 64


class Member(msgspec.Struct, frozen=True, array_like=True, gc=False):
    store_id: StoreId
    incarnation: int
    address: str
    site: str


class View(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It is part of the storage format. Its times are group times."""

    group_id: str
    shard: int
    generation: int  # The shard's groups are preferred in the order of `rank`.
    bucket_ms: int  # The range of expiry times that one digest covers.
    view_id: int
    members: tuple[Member, ...]  # Empty once the group has retired.
    epoch: int = 0
    parent_ids: tuple[int, ...] = ()  # The id of the view that it succeeds. Format 4 also listed earlier ones.
    floor_s: float = 0.0  # When the view was proposed.
    horizon_ms: int = 0  # A row that expired earlier counts as absent. It is a multiple of `bucket_ms`.
    doubt_until_s: float = 0.0  # Until then, an absent request may have been lost.
    former_stores: tuple[StoreId, ...] = ()  # Of the last view with several members, if this one has only one.
    has_single_copy: bool = False  # Its only member may have inherited a failed write, which no other store had.
    clock_id: int = 0  # The id of the last view in its history that was chosen without a proven majority, if any.
    complete_epoch: int = 0  # Its history has every write that an open view of a lower epoch acknowledged.
    watermark_ms: int = 0  # The latest creation time of a request whose tombstone its history has dropped.
    complete_until_ms: int = 0  # When it was first closed, unless its history has lost a majority of its disks.
    origin_ids: tuple[int, ...] = ()  # The `lineage_ids` of its parent. Empty in a first view, and if format 4 made it.
    closed_epochs: tuple[tuple[int, int], ...] = ()  # The `clock_id` and last epoch of recent closed ancestors.

    @property
    def lineage_ids(self) -> tuple[int, ...]:
        """The last view in its history that format 4 made, or else the first view, and that view's known ancestors."""
        return self.origin_ids or (self.view_id, *self.parent_ids)

    @property
    def history_id(self) -> tuple[int, int]:
        """The views that share it form one chain, because proven majorities chose them, and so they share a clock."""
        return self.clock_id, self.lineage_ids[0]

    @property
    def is_closed(self) -> bool:
        """Whether the group may have another history, in which case it leaves new requests to another group."""
        return self.clock_id != 0

    @property
    def dropped_until_ms(self) -> int:
        """Its history had every request that an open view created until then, so it has erased one that it lacks."""
        return max(min(self.watermark_ms, self.complete_until_ms - 1), 0) if self.is_closed else self.watermark_ms

    @property
    def precedence(self) -> tuple[bool, int, int]:
        """Of two views of one group, the higher one wins, whether or not it descends from the other."""
        return self.is_closed, self.epoch, self.view_id

    @property
    def majority(self) -> int:
        return len(self.members) // 2 + 1

    @property
    def rank(self) -> tuple[int, str]:
        return self.generation, self.group_id

    def get_member(self, store_id: StoreId) -> Member | None:
        for member in self.members:
            if member.store_id == store_id:
                return member
        return None

    def shares_lineage(self, earlier: "View") -> bool:
        """Return whether format 4, which closed no view, cannot have separated this view from `earlier`."""
        if earlier.origin_ids:
            return earlier.origin_ids[0] == self.lineage_ids[0]
        return earlier.view_id in self.lineage_ids

    def follows_successor_of(self, earlier: "View") -> bool:
        """Return whether it descends from a later view of the history of `earlier`, which is closed."""
        return any(clock_id == earlier.clock_id and earlier.epoch < epoch for clock_id, epoch in self.closed_epochs)

    def continues_history(self, earlier: "View") -> bool:
        """Return whether this view is `earlier` or has its writes, given that `earlier` has no higher precedence."""
        if not self.shares_lineage(earlier):
            return False
        if self.clock_id != earlier.clock_id:
            return not earlier.is_closed and earlier.epoch < self.complete_epoch
        return True


class TimedView(msgspec.Struct, frozen=True, array_like=True, gc=False):
    view: View
    time_s: float  # A lower bound on the group time.


def compute_hash(value: object) -> int:
    """Return 62 bits, so that the sum of two hashes fits in an SQLite integer."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(value)) >> 2


def get_closed_view_id(view_id: int) -> int:
    """Return the id that an accepted successor gets if a quorum without a proven majority completes its choice."""
    return compute_hash(("closed", view_id))


def create_first_view(shard: int, generation: int, members: tuple[Member, ...], retention_s: float) -> View:
    """Nodes that know the same stores derive the same group, so its creation needs no message."""
    bucket_ms = 1000 * round(max(MIN_BUCKET_S, retention_s / BUCKETS_PER_RETENTION))
    view_id = compute_hash((shard, generation, members, bucket_ms))
    return View(f"{view_id:016x}"[-GROUP_ID_LENGTH:], shard, generation, bucket_ms, view_id, members)


def choose_members(shard: int, candidates: Iterable[Member]) -> tuple[Member, ...]:
    """Return five candidates, or else up to three, by rendezvous hashing and from each site in turn."""
    site_counts: Counter[str] = Counter()
    turns = {}
    for member in sorted(candidates, key=lambda candidate: compute_hash((shard, candidate.store_id))):
        turns[member] = site_counts[member.site]
        site_counts[member.site] += 1
    members = tuple(sorted(turns, key=turns.__getitem__)[:MAX_MEMBER_COUNT])
    has_majority_site = any(turns[member] >= MAX_MEMBER_COUNT // 2 for member in members)
    if len(members) < MAX_MEMBER_COUNT or (has_majority_site and len(site_counts) >= 3):
        return members[:3]
    return members
