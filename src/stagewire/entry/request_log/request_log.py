"""The replicated log of accepted requests, as the rest of an entry node uses it. docs/request-log.md has the rules."""

from collections.abc import Callable, Collection
from typing import TypeVar

from stagewire.actor import ActorSystem
from stagewire.entry.request_log.directory import Peer, StoreDirectory
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.interface import (
    BlockedGroup,
    Content,
    KeyLookup,
    Location,
    RowChange,
    StoredRequest,
    StoreId,
)

T = TypeVar("T")


class RequestLog:
    """A method that needs a majority raises `UnavailableError` without one. Its message names the remedy.

    It waits for a view change that is in progress, and fails at once if the members are known to be unreachable.
    A write that raised may still take effect.
    """

    stores: StoreDirectory

    def __init__(self, system: ActorSystem, disk: Disk, retention_s: float) -> None:
        raise NotImplementedError

    @property
    def store_id(self) -> StoreId:
        raise NotImplementedError

    @property
    def unfinished_ids(self) -> Collection[str]:
        """The requests without a decided outcome that this store holds as a member. `subscribe` reports changes."""
        raise NotImplementedError

    async def start(self) -> None:
        """Open the store, after `Membership.start`. Raise `UsageError` if that is impossible."""
        raise NotImplementedError

    def subscribe(self, callback: Callable[[RowChange], None]) -> None:
        """Call `callback` after this store has recorded a request, its decided outcome or its tombstone, or has
        stopped holding an unfinished one. The rows that exist at `start` are not reported."""
        raise NotImplementedError

    async def locate_request(self, key: str, *, is_idempotent: bool) -> Location:
        """Choose the group, and so the id, of a new request. Create a group if none of the shard is available.

        With `is_idempotent`, first search the shard's groups for `key`. Otherwise `key` must be random, and no
        message is sent. Raise `UnavailableError` if fewer than two stores are writable and `key` was not found.
        """
        raise NotImplementedError

    async def create_request(self, location: Location, record: bytes) -> StoredRequest:
        """Return once a majority has fsynced `record`, or return the request that a concurrent retry created."""
        raise NotImplementedError

    async def read_request(self, request_id: str) -> StoredRequest | None:
        """Return the request or its tombstone, or None if it certainly does not exist. Complete a pending decision.

        An id without a group is looked up in every group of its shard.
        """
        raise NotImplementedError

    async def look_up_key(self, key: str) -> KeyLookup:
        """Read `key` in every group of its shard that answers. It never raises `UnavailableError`."""
        raise NotImplementedError

    async def decide_request(self, request: StoredRequest, content: Content, lifetime_s: float) -> StoredRequest | None:
        """Propose `content`, which has an outcome, and which replaces the record. Return the decided request.

        That has another outcome if one was chosen first, and is None if the request no longer exists.
        With the object that `create_request` returned, it takes one round trip, and otherwise two.
        """
        raise NotImplementedError

    async def erase_request(self, request: StoredRequest) -> None:
        """Return once a majority has fsynced the tombstone of `request`, which must be decided."""
        raise NotImplementedError

    def list_members(self, request_id: str) -> list[Peer]:
        """Return the members of the request's group that answer, in the same order on every node.

        It includes `stores.local_peer` if this store is a member. It changes with the view, so do not cache it.
        """
        raise NotImplementedError

    def has_majority(self, request_id: str) -> bool:
        """Estimate, without a message, whether the request's group can answer."""
        raise NotImplementedError

    def check_health(self) -> str | None:
        """Return `insufficient_entry_nodes` or `entry_node_syncing` if this node should receive no prompts."""
        raise NotImplementedError

    def list_blocked_groups(self) -> list[BlockedGroup]:
        raise NotImplementedError

    async def forget_store(self, address: str) -> int:
        """Declare the members at `address` gone for good, and return the number of groups that had one.

        Wait a few seconds for their view changes. Raise `UsageError` if that member answers.
        """
        raise NotImplementedError

    def begin_drain(self) -> None:
        """Leave every group that has another store to continue it. Until then, this store serves as before."""
        raise NotImplementedError

    async def describe_handover(self) -> str | None:
        """Return why this store is still needed, with the remedy, or None. It may be called before `begin_drain`."""
        raise NotImplementedError

    def can_hand_over(self) -> bool:
        """Return whether a view change that lets this store leave is possible now, so that waiting is useful."""
        raise NotImplementedError

    def pop_metadata(self, key: str, value_type: type[T]) -> T:
        """Return the value that `key` had at `start`, or an empty `value_type` if it was missing or damaged."""
        raise NotImplementedError

    async def write_metadata(self, key: str, value: object) -> None:
        """Save `value` in this store only. None deletes it, also on a full disk. Raise `DiskError` on a failure."""
        raise NotImplementedError

    def get_statistics(self) -> dict[str, float]:
        raise NotImplementedError
