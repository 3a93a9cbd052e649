"""What each API key and each of its users demands, and their max-min fair shares within a priority class (S3)."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from stagewire.entry.records import RequestRecord
from stagewire.pipeline.priority import Priority


class Usage(NamedTuple):
    stream_count: int = 0  # With a client, or in the background.
    detached_count: int = 0
    waiting_count: int = 0  # Prompt positions of requests that have no token.
    prompt_count: int = 0

    def add_usage(self, other: "Usage", sign: int) -> "Usage":
        return Usage(*(own + sign * value for own, value in zip(self, other, strict=True)))


class KeyStreams(msgspec.Struct, array_like=True):
    tenant: str
    weight: float
    user_counts: dict[int, int]  # By a hash of the user, which may have 512 characters.
    priority: Priority = Priority.DEFAULT


class Shares(NamedTuple):
    """The streams that one API key and one of its users hold, and their fair shares."""

    key_count: float
    user_count: float
    key_share: float
    user_share: float
    known_fraction: float  # Of the class's streams: those whose callers are known. The shares divide only this part.


@dataclass(slots=True)
class _KeyUsage:
    weight: float
    total: Usage = field(default_factory=Usage)
    users: dict[str, Usage] = field(default_factory=dict)


def compute_fair_share(capacity: float, others: Iterable[tuple[float, float]], weight: float = 1.0) -> float:
    """Return the share of a caller with unlimited demand, beside `others`, which are pairs of demand and weight."""
    ordered = sorted(others, key=lambda other: other[0] / other[1])
    total_weight = weight + sum(other_weight for _, other_weight in ordered)
    for demand, other_weight in ordered:
        if demand * total_weight >= capacity * other_weight:
            break
        capacity -= demand
        total_weight -= other_weight
    return capacity * weight / total_weight


class UsageTable:
    def __init__(self, list_peer_streams: Callable[[], list[KeyStreams]] = list) -> None:
        self.total = Usage()
        self.stream_counts = [0] * len(Priority)
        self._list_peer_streams = list_peer_streams  # The latest `count_streams` of all other entry nodes.
        self._classes: list[dict[str, _KeyUsage]] = [{} for _ in Priority]  # Each by tenant.
        self._requests: dict[object, Usage] = {}

    def set_usage(self, owner: object, record: RequestRecord, usage: Usage) -> None:
        """Replace what `owner` counts for the caller of `record`. An empty `usage` removes it."""
        previous = self._requests.pop(owner, Usage())
        if any(usage):
            self._requests[owner] = usage
        if usage == previous:
            return
        change, keys = usage.add_usage(previous, -1), self._classes[record.priority]
        key = keys.setdefault(record.tenant, _KeyUsage(record.weight))
        self.stream_counts[record.priority] += change.stream_count
        self.total, key.total = self.total.add_usage(change, 1), key.total.add_usage(change, 1)
        key.weight = record.weight
        key.users[record.user] = key.users.get(record.user, Usage()).add_usage(change, 1)
        if not any(key.users[record.user]):
            del key.users[record.user]
            if not key.users:
                del keys[record.tenant]

    def get_user_usage(self, record: RequestRecord, priorities: Iterable[Priority] = tuple(Priority)) -> Usage:
        usage = Usage()
        for priority in priorities:
            if (key := self._classes[priority].get(record.tenant)) and record.user in key.users:
                usage = usage.add_usage(key.users[record.user], 1)
        return usage

    def count_streams(self) -> list[KeyStreams]:
        return [
            KeyStreams(
                name, key.weight, {_hash_user(user): item.stream_count for user, item in key.users.items()}, priority
            )
            for priority in Priority
            for name, key in self._classes[priority].items()
        ]

    def compute_shares(self, record: RequestRecord, stream_count: int, capacity: int) -> Shares:
        """Divide `capacity` for the caller of `record`. Its class has `stream_count` streams, at least one."""
        peer_keys, local_keys = (
            [key for key in keys if key.priority is record.priority]
            for keys in (self._list_peer_streams(), self.count_streams())
        )
        reported_count = sum(sum(key.user_counts.values()) for key in peer_keys)
        local_count = self.stream_counts[record.priority]
        peer_count = min(reported_count, stream_count - local_count)  # Streams may have ended since the reports.
        weights = {}
        counts: defaultdict[str, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
        for keys, scale in ((peer_keys, peer_count / max(1, reported_count)), (local_keys, 1.0)):
            for key in keys:
                weights[key.tenant] = key.weight
                for user_hash, count in key.user_counts.items():
                    counts[key.tenant][user_hash] += scale * count
        user_counts: dict[int, float] = counts.pop(record.tenant, {})
        key_count, user_count = sum(user_counts.values()), user_counts.pop(_hash_user(record.user), 0.0)
        known_fraction = (local_count + peer_count) / stream_count
        other_keys = ((sum(users.values()), weights[tenant]) for tenant, users in counts.items())
        key_share = compute_fair_share(capacity * known_fraction, other_keys, record.weight)
        user_share = compute_fair_share(key_share, ((count, 1.0) for count in user_counts.values()))
        return Shares(key_count, user_count, key_share, user_share, known_fraction)

    def count_preceding_positions(self, record: RequestRecord) -> float:
        """Return the waiting positions that fair queueing would serve until this user's waiting prompts are done."""
        if not (own_count := self.get_user_usage(record, [record.priority]).waiting_count):
            return 0.0
        keys = self._classes[record.priority]
        key_count = sum(min(usage.waiting_count, own_count) for usage in keys[record.tenant].users.values())
        other_keys = (key for tenant, key in keys.items() if tenant != record.tenant)
        return key_count + sum(
            min(key.total.waiting_count, key_count * key.weight / record.weight) for key in other_keys
        )


def _hash_user(user: str) -> int:
    return xxh3_64_intdigest(user.encode())
