"""Max-min fair shares of the cluster's streams, from the stream counts of all entry nodes (S3)."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from stagewire.entry.records import RequestRecord
from stagewire.entry.tenancy.fair_share import UsageTable, compute_fair_share


class KeyStreams(msgspec.Struct, array_like=True):
    principal: str
    weight: float
    user_counts: dict[int, int]  # By a hash of the user, which may have 512 characters.


class Shares(NamedTuple):
    """The streams that one API key and one of its users hold, and their fair shares."""

    key_count: float
    user_count: float
    key_share: float
    user_share: float
    known_fraction: float  # Of the cluster's streams: those whose callers are known. The shares divide only this part.


class StreamShares:
    def __init__(self, usage: UsageTable) -> None:
        # Returns the latest `count_local_streams` of each other entry node.
        self.list_peer_reports: Callable[[], Iterable[list[KeyStreams]]] = tuple
        self._usage = usage

    def count_local_streams(self) -> list[KeyStreams]:
        return [
            KeyStreams(principal, key.weight, {_hash_user(user): item.stream_count for user, item in key.users.items()})
            for principal, key in self._usage.list_keys()
        ]

    def compute_shares(self, record: RequestRecord, stream_count: int, capacity: int) -> Shares:
        """Divide `capacity` for the caller of `record`. The cluster has `stream_count` streams, at least one."""
        peer_keys = [key for report in self.list_peer_reports() for key in report]
        reported_count = sum(sum(key.user_counts.values()) for key in peer_keys)
        local_count = self._usage.total.stream_count
        peer_count = min(reported_count, stream_count - local_count)  # Streams may have ended since the reports.
        weights = {}
        counts: defaultdict[str, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
        for keys, scale in ((peer_keys, peer_count / max(1, reported_count)), (self.count_local_streams(), 1.0)):
            for key in keys:
                weights[key.principal] = key.weight
                for user_hash, count in key.user_counts.items():
                    counts[key.principal][user_hash] += scale * count
        user_counts: dict[int, float] = counts.pop(record.principal, {})
        key_count, user_count = sum(user_counts.values()), user_counts.pop(_hash_user(record.user), 0.0)
        known_fraction = (local_count + peer_count) / stream_count
        other_keys = ((sum(users.values()), weights[principal]) for principal, users in counts.items())
        key_share = compute_fair_share(capacity * known_fraction, other_keys, record.weight)
        user_share = compute_fair_share(key_share, ((count, 1.0) for count in user_counts.values()))
        return Shares(key_count, user_count, key_share, user_share, known_fraction)


def _hash_user(user: str) -> int:
    return xxh3_64_intdigest(user.encode())
