"""What each API key and each of its users demands of this entry node, and their max-min fair shares (S3)."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from stagewire.entry.records import RequestRecord


class Usage(NamedTuple):
    stream_count: int = 0  # With a client, or in the background.
    detached_count: int = 0
    waiting_count: int = 0  # Prompt positions of requests that have no token.
    prompt_count: int = 0

    def add_usage(self, other: "Usage", sign: int) -> "Usage":
        return Usage(*(own + sign * value for own, value in zip(self, other, strict=True)))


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
    def __init__(self) -> None:
        self.total = Usage()
        self._keys: dict[str, _KeyUsage] = {}  # By principal.
        self._requests: dict[object, Usage] = {}

    def set_usage(self, owner: object, record: RequestRecord, usage: Usage) -> None:
        """Replace what `owner` counts for the caller of `record`. An empty `usage` removes it."""
        previous = self._requests.pop(owner, Usage())
        if any(usage):
            self._requests[owner] = usage
        if usage == previous:
            return
        change, key = usage.add_usage(previous, -1), self._keys.setdefault(record.principal, _KeyUsage(record.weight))
        self.total, key.total, key.weight = (
            self.total.add_usage(change, 1),
            key.total.add_usage(change, 1),
            record.weight,
        )
        key.users[record.user] = key.users.get(record.user, Usage()).add_usage(change, 1)
        if not any(key.users[record.user]):
            del key.users[record.user]
            if not key.users:
                del self._keys[record.principal]

    def get_key_usage(self, record: RequestRecord) -> Usage:
        return self._keys[record.principal].total if record.principal in self._keys else Usage()

    def get_user_usage(self, record: RequestRecord) -> Usage:
        return (
            self._keys[record.principal].users.get(record.user, Usage()) if record.principal in self._keys else Usage()
        )

    def list_keys(self) -> Iterable[tuple[str, _KeyUsage]]:
        """Return the principal and the usage of each API key."""
        return self._keys.items()

    def count_preceding_positions(self, record: RequestRecord) -> float:
        """Return the waiting positions that fair queueing would serve until this user's waiting prompts are done."""
        if not (own_count := self.get_user_usage(record).waiting_count):
            return 0.0
        key_count = sum(min(usage.waiting_count, own_count) for usage in self._keys[record.principal].users.values())
        other_keys = self._list_other_keys(record)
        return key_count + sum(
            min(key.total.waiting_count, key_count * key.weight / record.weight) for key in other_keys
        )

    def _list_other_keys(self, record: RequestRecord) -> list[_KeyUsage]:
        return [key for principal, key in self._keys.items() if principal != record.principal]
