"""The member table with its incremental digest and its tombstones."""

import bisect
from collections.abc import Callable, Iterable

import msgspec
import xxhash

from stagewire.membership.records import MemberRecord
from stagewire.membership.settings import MembershipSettings
from stagewire.transport.interface import Environment, NodeId

BUCKET_COUNT = 256

ChangeCallback = Callable[[MemberRecord | None, MemberRecord | None], None]


class Tombstone(msgspec.Struct, frozen=True, array_like=True):
    """A dead or left member as anti-entropy transfers it. The age is kept, so copying never extends retention."""

    record: MemberRecord
    age_s: float
    is_provisional: bool  # Declared by an isolated node.


def compute_bucket_index(node_id: NodeId) -> int:
    return xxhash.xxh3_64_intdigest(node_id.encode()) % BUCKET_COUNT


def compute_record_hash(record: MemberRecord | None) -> int:
    """Suspicions and tombstones expire at different times on different nodes, so the digest ignores both."""
    if record is None or not record.is_live:
        return 0
    return xxhash.xxh3_64_intdigest(record.node_id.encode(), seed=record.incarnation + 1)


class MemberTable:
    def __init__(self, environment: Environment, settings: MembershipSettings, local_record: MemberRecord) -> None:
        self._environment = environment
        self._settings = settings
        self.records: dict[NodeId, MemberRecord] = {}
        self.records_by_role: dict[str, dict[NodeId, MemberRecord]] = {}
        self.live_ids: list[NodeId] = []  # Sorted. Includes the local node.
        self.digest = 0
        self.bucket_digests = [0] * BUCKET_COUNT
        self._bucket_ids: list[tuple[NodeId, ...]] = [()] * BUCKET_COUNT
        self._death_times: dict[NodeId, float] = {}
        self._deaths_by_time: list[tuple[float, NodeId]] = []
        self._provisional_ids: set[NodeId] = set()
        self._callbacks: list[ChangeCallback] = []
        self.store_record(local_record)

    @property
    def local_record(self) -> MemberRecord:
        return self.records[self._environment.node_id]

    def subscribe(self, callback: ChangeCallback) -> None:
        self._callbacks.append(callback)

    def get_live_peer(self, node_id: NodeId) -> MemberRecord | None:
        record = self.records.get(node_id)
        return record if record and record.is_live and node_id != self._environment.node_id else None

    def sample_live_peers(self, count: int) -> list[MemberRecord]:
        node_ids = self._environment.random.sample(self.live_ids, min(count + 1, len(self.live_ids)))
        return [self.records[node_id] for node_id in node_ids if node_id != self._environment.node_id][:count]

    def get_bucket_records(self, bucket_indexes: Iterable[int]) -> list[MemberRecord]:
        return [self.records[node_id] for index in bucket_indexes for node_id in self._bucket_ids[index]]

    def is_provisional(self, node_id: NodeId) -> bool:
        return node_id in self._provisional_ids

    def get_death_time(self, node_id: NodeId) -> float:
        return self._death_times[node_id]

    def get_tombstone(self, node_id: NodeId) -> Tombstone:
        age_s = self._environment.clock.now() - self._death_times[node_id]
        return Tombstone(self.records[node_id], age_s, self.is_provisional(node_id))

    def store_record(self, record: MemberRecord, *, age_s: float = 0.0, is_provisional: bool = False) -> None:
        """Replace the member's record and notify subscribers. The keyword arguments describe a tombstone."""
        node_id = record.node_id
        old = self.records.get(node_id)
        self.records[node_id] = self.records_by_role.setdefault(record.role, {})[node_id] = record
        bucket_index = compute_bucket_index(node_id)
        hash_change = compute_record_hash(old) ^ compute_record_hash(record)
        self.digest ^= hash_change
        self.bucket_digests[bucket_index] ^= hash_change
        was_live = old is not None and old.is_live
        if old is None:
            self._bucket_ids[bucket_index] += (node_id,)
        elif not was_live:
            self._remove_death(node_id)
        if not record.is_live:
            self._add_death(node_id, age_s, is_provisional)
            if was_live:
                del self.live_ids[bisect.bisect_left(self.live_ids, node_id)]
        elif not was_live:
            bisect.insort(self.live_ids, node_id)
        self._notify_subscribers(old, record)

    def collect_tombstones(self) -> None:
        expiry_time = self._environment.clock.now() - self._settings.tombstone_retention_s
        deaths = self._deaths_by_time
        while deaths and (deaths[0][0] <= expiry_time or len(deaths) > self._settings.max_tombstone_count):
            node_id = deaths[0][1]
            self._remove_death(node_id)
            index = compute_bucket_index(node_id)
            self._bucket_ids[index] = tuple(other_id for other_id in self._bucket_ids[index] if other_id != node_id)
            for records in self.records_by_role.values():
                records.pop(node_id, None)
            self._notify_subscribers(self.records.pop(node_id), None)

    def _add_death(self, node_id: NodeId, age_s: float, is_provisional: bool) -> None:
        death_time = self._death_times[node_id] = self._environment.clock.now() - age_s
        bisect.insort(self._deaths_by_time, (death_time, node_id))
        if is_provisional:
            self._provisional_ids.add(node_id)

    def _remove_death(self, node_id: NodeId) -> None:
        del self._deaths_by_time[bisect.bisect_left(self._deaths_by_time, (self._death_times.pop(node_id), node_id))]
        self._provisional_ids.discard(node_id)

    def _notify_subscribers(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        for callback in self._callbacks:
            callback(old, new)
