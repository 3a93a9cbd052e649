"""The replicated log of accepted requests, as the rest of an entry node uses it. docs/request-log.md has the rules."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from typing import Any, TypeVar

import msgspec

from stagewire.actor import ActorAddress, ActorSystem, Message
from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.absent_stores import AbsentStores
from stagewire.entry.request_log.damage_cleanup import DamagedFileCleaner
from stagewire.entry.request_log.directory import Peer
from stagewire.entry.request_log.disk import Disk, DiskError
from stagewire.entry.request_log.duplicates import DuplicateFinder
from stagewire.entry.request_log.ids import get_shard, parse_request_id
from stagewire.entry.request_log.interface import (
    MIN_STORE_COUNT,
    BlockedGroup,
    Content,
    KeyLookup,
    Location,
    RowChange,
    StoredRequest,
    StoreId,
)
from stagewire.entry.request_log.large_calls import LargeCallActor
from stagewire.entry.request_log.locator import POLL_INTERVAL_S, Locator, decode_result
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import LOG_ACTOR_ID, Announcement, Operations, PullRows, StatusRequest
from stagewire.entry.request_log.maintenance import Maintenance
from stagewire.entry.request_log.migration.importer import Importer
from stagewire.entry.request_log.proposer import Proposer, check_copy_count, create_unavailable_error
from stagewire.entry.request_log.readiness import ReadinessMonitor
from stagewire.entry.request_log.registers import RowState, Value
from stagewire.entry.request_log.segment_import import SegmentImporter
from stagewire.entry.request_log.transfer import RowTransfer
from stagewire.entry.request_log.view_change import ViewChanger
from stagewire.entry.request_log.views import View
from stagewire.errors import UsageError

FORGET_TIMEOUT_S = 10.0

T = TypeVar("T")
# Returns whether a key may exist, given its ids in the groups that have no majority.
GroupSearch = Callable[[list[str]], Awaitable[bool]]


class _LogActor(LargeCallActor):
    message_types = (*LargeCallActor.message_types, Operations, PullRows, StatusRequest, Announcement)

    def __init__(self, system: ActorSystem, disk: Disk, retention_s: float) -> None:
        super().__init__(system, LOG_ACTOR_ID)
        self.context = LogContext(self, disk, retention_s)
        self.transfer = RowTransfer(self.context)
        self.absent_stores = AbsentStores(self.context)  # It sees each view before `view_changer` does.
        self.view_changer = ViewChanger(self.context, self.transfer)
        self.started = asyncio.Event()

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        stores = self.context.stores
        if self.started.is_set():
            self.context.views.learn_views(message.views, stores.get_store_id(sender.node_id))
            if message.forgotten_members:
                stores.forgotten_members.update(message.forgotten_members)
                self.view_changer.check_requested.set()
            for each in message.views if message.import_duration_s is not None else ():
                self.context.pending_imports.expect_import(
                    each.view.group_id, sender.node_id, message.import_duration_s
                )
            if message.absent_members:
                self.absent_stores.add_members(message.absent_members)
            if message.has_new_status:
                stores.request_status(sender.node_id)

    async def answer_call(self, sender: ActorAddress, message: Any) -> Message:
        await self.started.wait()
        stores = self.context.stores
        match message:
            case Operations():
                return await self.context.calls.answer_operations(stores.get_store_id(sender.node_id), message)
            case PullRows():
                return await self.transfer.answer_pull(stores.peers.get(sender.node_id), message)
            case _:
                return stores.answer_status_request(sender.node_id, message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if peer := self.context.stores.peers.get(address.node_id):
            self.context.stores.mark_unresponsive(peer)


class RequestLog:
    """A method that needs a majority raises `UnavailableError` without one. Its message names the remedy.

    It waits for a view change that is in progress, and fails at once if the members are known to be unreachable.
    A write that raised may still take effect.
    """

    def __init__(self, system: ActorSystem, disk: Disk, retention_s: float) -> None:
        self._actor = _LogActor(system, disk, retention_s)
        self.context = context = self._actor.context
        self.stores = context.stores
        self._views, self._groups = context.views, context.groups
        self._proposer = Proposer(context)
        self._locator = Locator(context, self._proposer)
        self._importer = Importer(context, self._locator, self._proposer)
        self._maintenance = Maintenance(context, self._actor.transfer)
        self._segment_importer = SegmentImporter(context, self._proposer, self._actor.view_changer)
        self._file_cleaner = DamagedFileCleaner(context, self._locator, disk)
        self.duplicate_finder = DuplicateFinder(context, self._locator)
        self.subscribe(self.duplicate_finder.handle_row_change)
        self.readiness = ReadinessMonitor(context, self._actor.transfer)

    @property
    def store_id(self) -> StoreId:
        return self.context.store.store_id

    @property
    def unfinished_ids(self) -> Collection[str]:
        """The requests without a decided outcome that this store holds as a member. `subscribe` reports changes."""
        return self.context.rows.unfinished_groups.keys()

    async def start(self) -> None:
        """Open the store, after `Membership.start`. Raise `UsageError` if that is impossible."""
        context = self.context
        await context.store.open()
        subscribers, context.rows.subscribers = context.rows.subscribers, []
        with suppress(DiskError):  # A full disk can still be read.
            await context.rows.load_rows()
        with suppress(DiskError):
            await self._maintenance.recover_store()
        await self._importer.start()
        context.rows.subscribers = subscribers
        self.stores.start()
        self._actor.absent_stores.start()
        self._actor.started.set()
        self._maintenance.start()
        self._actor.spawn_critical_task(self._segment_importer.import_segments())
        self._actor.spawn_critical_task(self._file_cleaner.monitor_files())
        self._actor.spawn_critical_task(self._actor.view_changer.monitor_groups())

    def subscribe(self, callback: Callable[[RowChange], None]) -> None:
        """Call `callback` for each change of this store's rows after `start`."""
        self.context.rows.subscribers.append(callback)

    async def locate_request(self, key: str, *, is_idempotent: bool) -> Location:
        """Choose the group, and so the id, of a new request. Create a group if none of the shard is available.

        With `is_idempotent`, first search the shard's groups for `key`. Otherwise `key` must be random, and no
        message is sent. Raise `UnavailableError` if fewer than two stores are writable and `key` was not found,
        or may have only one copy.
        """
        error_message = await self._importer.import_request(key) if is_idempotent else None
        location = await self._locator.locate_request(key, is_idempotent)
        existing = location.existing
        if existing and existing.status != "erased" and self._views.views[existing.group_id].has_single_copy:
            raise create_unavailable_error(
                f"the request may be recorded on fewer than {MIN_STORE_COUNT} entry nodes; start another entry node"
            )
        location.may_exist |= error_message is not None
        return location

    async def create_request(
        self, location: Location, record: bytes, search_groups: GroupSearch | None = None
    ) -> StoredRequest:
        """Return once a majority has fsynced `record`, or return the request that a concurrent retry created.

        An idempotent key needs `search_groups`. If its ballot was lost, the shard's other groups are searched again.
        """
        key, group_id = parse_request_id(location.request_id)[0], location.group_id
        value = self.context.create_value(group_id, self.context.create_nonce(group_id), Content(record))
        ballot, location.owned_ballot = location.owned_ballot, None

        def add_request(known: Value | None) -> Value | None:
            view = self._views.views[group_id]
            is_admitted = self._groups.admits_new_requests(view) and value.is_from_closed_group == view.is_closed
            return known or (value if is_admitted else None)

        async def confirm_absence() -> None:
            if search_groups:
                lookup = await self._locator.look_up_key(key, group_id, must_fence=True)
                if lookup.requests or await search_groups(lookup.unread_ids):
                    raise create_unavailable_error("another entry node may just have accepted the same key; retry")

        owned = (ballot, None) if ballot else None
        result = await self._proposer.update_register(
            group_id, key, add_request, is_creation=True, owned=owned, confirm_absence=confirm_absence
        )
        if (request := decode_result(result, key, group_id)) is None:
            raise create_unavailable_error(f"group {group_id} of the request log has just closed or retired; retry")
        request.is_created_here = request.nonce == value.nonce
        return request

    async def fence_key(self, key: str, view: View) -> bool:
        """As `Proposer.fence_register`."""
        return await self._proposer.fence_register(view, key)

    async def read_request(self, request_id: str) -> StoredRequest | None:
        """Return the request or its tombstone, or None if it certainly does not exist. Complete a pending decision.

        An id without a group is looked up in every group of its shard.
        """
        key, group_id = parse_request_id(request_id)
        if group_id is not None:
            return await self._locator.read_request(key, group_id)
        await self._importer.wait_for_discovery()
        lookup = await self.look_up_key(key)
        may_be_old = self._importer.get_group_id(key) is not None or bool(self.context.old_roster.pending_stores)
        is_final = bool(lookup.requests) and (lookup.requests[0].request_id == key or not may_be_old)
        if not is_final and lookup.error_message is not None:
            raise create_unavailable_error(lookup.error_message)
        return next(iter(lookup.requests), None)

    def find_running_view(self, request_id: str) -> View | None:
        """As `LocalRows.find_running_view`."""
        return self.context.rows.find_running_view(request_id)

    async def read_local_request(self, request_id: str) -> StoredRequest | None:
        """Return this store's row of one of `unfinished_ids`, as a `RowChange` would, or None if it cannot."""
        if (group_id := self.context.rows.unfinished_groups.get(request_id)) is None:
            return None
        keys = [(group_id, parse_request_id(request_id)[0])]
        try:
            registers = await self.context.rows.run_transaction([group_id], lambda each: each.load_registers(keys))
        except DiskError:
            return None
        return registers[0].decode_request(group_id)

    async def look_up_key(self, key: str, excluded_group_id: str = "") -> KeyLookup:
        """Read `key` in every other group of its shard that answers. It never raises `UnavailableError`."""
        try:
            error_message = await self._importer.import_request(key)
        except UnavailableError as error:
            return KeyLookup([], error.message)
        lookup = await self._locator.look_up_key(key, excluded_group_id)
        requests = sorted(lookup.requests, key=lambda request: request.request_id != key)  # An old request first.
        return KeyLookup(requests, lookup.error_message or error_message, lookup.unread_ids)

    async def decide_request(self, request: StoredRequest, content: Content, lifetime_s: float) -> StoredRequest | None:
        """Propose `content`, which has an outcome, and which replaces the record. Return the decided request.

        That has another outcome if one was chosen first, and is None if the request no longer exists.
        With the object that `create_request` returned, it takes one round trip, and otherwise two.
        """
        key, group_id = parse_request_id(request.request_id)[0], request.group_id

        def add_outcome(value: Value | None) -> Value | None:
            if value is None or value.nonce != request.nonce:
                return value
            ended_value = self.context.create_value(group_id, value.nonce, content, lifetime_s)
            return msgspec.structs.replace(ended_value, has_bare_id=key == request.request_id)

        await self._locator.wait_for_imports(group_id)
        ballot, request.owned_ballot = request.owned_ballot, None
        owned = (ballot, Value(request.nonce, b"")) if ballot else None
        is_cancel = content.outcome is not None and content.outcome.status == "cancelled"
        result = await self._proposer.update_register(group_id, key, add_outcome, owned=owned, needs_copy=is_cancel)
        if result.value is None or result.value.nonce != request.nonce:
            self._locator.check_absence(group_id)
            return None
        return decode_result(result, key, group_id)

    def check_copy_count(self, request: StoredRequest) -> None:
        """Raise `UnavailableError` if a cancel or an erasure of `request` would be recorded on one disk."""
        check_copy_count(self._views.views[request.group_id])

    async def erase_request(self, request: StoredRequest) -> None:
        """Return once a majority has fsynced the tombstone of `request`, which must be decided."""
        if not request.expires_at_ms:
            raise ValueError(f"request {request.request_id!r} has no outcome")
        key = parse_request_id(request.request_id)[0]
        tombstone = Value(request.nonce, b"", request.expires_at_ms, "deleted", has_bare_id=key == request.request_id)
        await self._proposer.write_tombstone(request.group_id, key, tombstone)

    async def write_tombstone(self, request_id: str, min_lifetime_s: float = 0.0) -> None:
        """Erase an id that `locate_request` returned, and with which no request is created.

        The tombstone lasts at least for the greater of `min_lifetime_s` and this node's retention.
        """
        key, group_id = parse_request_id(request_id)
        if group_id is None:
            raise ValueError(f"request id {request_id!r} names no group")
        await self._locator.wait_for_group(key, group_id)
        lifetime_s = max(self.context.retention_s, min_lifetime_s)
        value = self.context.create_value(group_id, self.context.create_nonce(group_id), Content(), lifetime_s)
        await self._proposer.write_tombstone(group_id, key, value.erase("deleted"))

    def list_members(self, request_id: str) -> list[Peer]:
        """Return the members of the request's group that answer, in the same order on every node.

        It includes `stores.local_peer` if this store is a member. It changes with the view, so do not cache it.
        """
        view = self._find_view(request_id)
        return [peer for each in (view.members if view else ()) if (peer := self.stores.get_peer(each.store_id))]

    def count_members(self, request_id: str) -> int:
        """Return the size of the request's group, including the silent members, or 0 if the group is unknown."""
        return len(view.members) if (view := self._find_view(request_id)) else 0

    def has_majority(self, request_id: str) -> bool:
        """Estimate, without a message, whether the request's group can answer."""
        return (view := self._find_view(request_id)) is not None and self._groups.has_majority(view)

    def can_read_request(self, request_id: str) -> bool:
        """As `has_majority`, except that one member of a view of two can answer for an ended request."""
        return self.has_majority(request_id) or self.count_members(request_id) == 2

    def check_health(self) -> str | None:
        """Return `insufficient_entry_nodes` or `entry_node_syncing` if this node should receive no prompts."""
        if len(self.stores.list_writable_stores()) < MIN_STORE_COUNT:
            return "insufficient_entry_nodes"
        return None if self.readiness.has_joined() else "entry_node_syncing"

    def list_blocked_groups(self) -> list[BlockedGroup]:
        return self._groups.list_blocked_groups() + self._importer.list_blocked_groups()

    async def forget_store(self, address: str) -> int:
        """Declare the members at `address` gone for good, and return the number of groups that had one.

        Wait a few seconds for their view changes. Raise `UsageError` if that member answers.
        """
        old_store_count = self._importer.forget_stores(address)
        pairs = [
            (view, member)
            for view in self._views.active_views.values()
            for member in view.members
            if address in (member.address, member.store_id)
        ]
        missing = [(view, member) for view, member in pairs if self.stores.get_peer(member.store_id) is None]
        if (pairs and not missing and not old_store_count) or any(
            self.stores.is_reported_alive(member) for _, member in missing
        ):
            raise UsageError(f"the entry node at {address} is running; forget only a machine that is gone for good")
        self.stores.forgotten_members.update((view.view_id, member.store_id) for view, member in missing)
        self.stores.announce(Announcement(forgotten_members=tuple(sorted(self.stores.forgotten_members))))
        self._actor.view_changer.check_requested.set()
        absent_count = self._actor.absent_stores.forget_stores(address)
        deadline = self.context.clock.now() + FORGET_TIMEOUT_S
        while self.context.clock.now() < deadline and any(
            self._views.views[view.group_id] is view and self._groups.can_change_view(view) for view, _ in missing
        ):
            await asyncio.sleep(POLL_INTERVAL_S)
        return len(missing) or old_store_count or absent_count

    def begin_drain(self, *, may_return: bool = False) -> None:
        """Leave every group that has another store to continue it. Until then, this store serves as before.

        If it `may_return`, it stays in the groups that would otherwise shrink, and that have a majority without it.
        """
        self.context.rows.is_draining = True
        self.stores.begin_drain(may_return)

    def is_needed_by_request(self, request_id: str) -> bool:
        return (view := self._find_view(request_id)) is not None and self._is_needed(view)

    async def describe_handover(self) -> str | None:
        """Return why this store is still needed, with the remedy, or None. It may be called before `begin_drain`."""
        if reason := self._importer.describe_handover():
            return reason
        content_groups = set(self._views.active_views)
        with suppress(DiskError):
            states = RowState.RUNNING, RowState.PROPOSED, RowState.DECIDED
            content_groups = await self._maintenance.list_groups_with_rows(states)
        views = self._views.active_views.values()
        if self.can_hand_over():
            return "other entry nodes have not copied all of its stored requests yet"
        for view in views:
            has_content = view.group_id in content_groups
            # A member's vote is needed even without content. If it left, the others might need `forget`.
            is_awaited = self._is_needed(view) and (has_content or view.get_member(self.store_id) is not None)
            is_awaited |= self._may_be_chosen(view)
            if is_awaited and not self._groups.can_change_view(view):
                return self._groups.describe_group(view).message
            if has_content and (is_awaited or self._groups.awaits_space(view)):
                return "too few other entry nodes can store its requests; start one, or free space on their disks"
        if any(peer is not self.stores.local_peer for peer in self.stores.list_writable_stores()):
            return None
        return await self._actor.absent_stores.describe_missed_deletes()

    def can_hand_over(self) -> bool:
        """Return whether a view change that lets this store leave is possible now, so that waiting is useful."""
        return any(self._can_leave(view) for view in self._views.active_views.values() if self._is_needed(view))

    def pop_metadata(self, key: str, value_type: type[T]) -> T:
        """Return the value that `key` had at `start`, or an empty `value_type` if it was missing or damaged."""
        return self.context.store.pop_metadata(key, value_type)

    def list_metadata_keys(self, prefix: str) -> list[str]:
        """Return the keys with `prefix` that `pop_metadata` has a value for."""
        return self.context.store.list_metadata_keys(prefix)

    async def write_metadata(self, key: str, value: object) -> None:
        """Save `value` in this store only. None deletes it, also on a full disk. Raise `DiskError` on a failure."""
        await self.context.store.write_metadata(key, value)

    async def update_metadata(self, values: dict[str, object], deleted_keys: list[str]) -> None:
        """Change this store only, atomically. Without `values`, it works on a full disk. Raises `DiskError`."""
        await self.context.store.update_metadata(values, deleted_keys)

    async def truncate_wal(self) -> None:
        """Remove the earlier values of the metadata from this store's files. Raise `DiskError` on a failure."""
        await self.context.store.truncate_wal()

    def get_statistics(self) -> dict[str, float]:
        transfer, store = self._actor.transfer, self.context.store
        return {
            "request_copies_fetched_total": transfer.fetched_row_count,
            "request_log_damaged_files": self._file_cleaner.file_count,
            "request_log_groups": len(self._views.active_views),
            "request_log_has_backlog": float(transfer.fetching_count > 0 or self.readiness.reports_repair()),
            "request_log_rows_damaged_total": store.damaged_row_count,
            "request_log_rows_withheld": self._segment_importer.count_withheld_rows(),
            "request_log_view_changes_total": self._actor.view_changer.change_count,
            "request_log_writable": float(store.is_writable),
            "stores_writable": len(self.stores.list_writable_stores()),
        }

    def _find_view(self, request_id: str) -> View | None:
        key, group_id = parse_request_id(request_id)
        if group_id := group_id or self._importer.get_group_id(key):
            return self._views.views.get(group_id)
        return next(iter(self._views.list_shard_views(get_shard(key))), None)

    def _may_be_chosen(self, view: View) -> bool:
        """Return whether this store has staged the rows of a successor of `view`, and so has agreed to be a member."""
        state = self.context.rows.groups.get(view.group_id)
        return state is not None and state.view.view_id == view.view_id and bool(state.staged_offsets)

    def _is_needed(self, view: View) -> bool:
        if self._may_be_chosen(view):
            return True
        if view.get_member(self.store_id) is None:
            return self._maintenance.has_rows_to_offer(view)
        # Of two members that start to drain together, at least one learns of the other's drain.
        peers = filter(None, (self.stores.responsive_peers.get(member.store_id) for member in view.members))
        is_confirmed = all(peer.status_asked_at >= self.stores.drain_started_at for peer in peers)
        return not (is_confirmed and self._actor.view_changer.stays_member(view, self.stores.local_peer))

    def _can_leave(self, view: View) -> bool:
        if view.get_member(self.store_id) is None:
            return self._groups.has_majority(view) or (self._may_be_chosen(view) and self._groups.can_change_view(view))
        members = self._actor.view_changer.choose_successor_members(view, [self.store_id])
        return bool(members) and self._groups.can_change_view(view)
