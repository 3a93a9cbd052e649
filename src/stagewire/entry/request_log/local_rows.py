"""Runs the acceptor on this node's store, and mirrors in memory what the rest of the node needs to know."""

import asyncio
import sqlite3
from collections import deque
from collections.abc import Callable, Collection, Sequence
from typing import TypeVar

from msgspec.structs import replace

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.acceptor import Acceptor, AcceptorContext, RegisterChange
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.disk_space import ERASURE_RESERVE_FRACTION
from stagewire.entry.request_log.interface import RowChange
from stagewire.entry.request_log.log_messages import AnyOperation, AnyReply, Publish, RegisterReply
from stagewire.entry.request_log.registers import Register, RowState
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.tables import GroupState
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import TimedView, View

MAX_UNWRITTEN_TOMBSTONE_COUNT = 10_000  # Older ones are copied from the other members.

T = TypeVar("T")


class LocalRows:
    def __init__(self, store: Store, views: ViewTable) -> None:
        self.groups: dict[str, GroupState] = {}  # As of the last transaction.
        self.unfinished_groups: dict[str, str] = {}  # The group id of each unfinished request of a member.
        self.is_draining = False  # The store then joins no further group.
        self.subscribers: list[Callable[[RowChange], None]] = []
        # That an outcome is decided needs no fsync of its own. The next transaction records it, before anything else.
        self.publications: list[Publish] = []
        self.publication_added = asyncio.Event()
        self._unwritten_tombstones: deque[Publish] = deque(maxlen=MAX_UNWRITTEN_TOMBSTONE_COUNT)
        self._running_ids: set[str] = set()  # Those of `unfinished_groups` whose row has no proposed outcome.
        self._store = store
        self._views = views
        views.subscribers.append(self._handle_view)

    async def load_rows(self) -> None:
        """Call it at the start, and after a disk error, because a transaction may commit after its timeout."""

        def read_rows(connection: sqlite3.Connection) -> tuple[dict[str, GroupState], list[tables.Row]]:
            groups = tables.read_groups(connection)
            states = [state for state in groups.values() if state.view.get_member(self._store.store_id)]
            return groups, [row for each in states for row in tables.read_undecided_rows(connection, each.segment_id)]

        self.groups, rows = await self._store.run_transaction(read_rows)
        self._learn_views(self.groups.values())
        changes = [RegisterChange(row.group_id, Register(row.key), row.decode_register()) for row in rows]
        request_ids = {new.value.format_request_id(new.key, group_id) for group_id, _, new in changes if new.value}
        for request_id in [request_id for request_id in self.unfinished_groups if request_id not in request_ids]:
            self._remove_unfinished(request_id)
        for change in changes:
            self._handle_change(change)
        views = self._views.views
        tombstones = [replace(each, view_id=views[each.group_id].view_id) for each in self._unwritten_tombstones]
        self._unwritten_tombstones.clear()
        await self.run_operations(tombstones)

    async def run_transaction(
        self,
        group_ids: Collection[str],
        function: Callable[[Acceptor], T],
        reserve_fraction: float = ERASURE_RESERVE_FRACTION,
    ) -> T:
        store = self._store
        if reserve_fraction:
            await store.prepare_transaction()
        publications, self.publications = self.publications, []
        group_ids = [*group_ids, *(each.group_id for each in publications)]
        views = {group_id: self._views.get_timed_view(group_id) for group_id in group_ids}
        context = AcceptorContext(
            store.store_id, store.incarnation, store.get_time_s(), store.is_writable, self.is_draining, views
        )

        def run_function(connection: sqlite3.Connection) -> tuple[T, Acceptor]:
            acceptor = Acceptor(connection, context)
            if publications:
                acceptor.run_operations(publications)
                acceptor.write_registers()
            result = function(acceptor)
            acceptor.flush()
            return result, acceptor

        result, acceptor = await store.run_transaction(run_function, reserve_fraction)
        self.groups |= acceptor.groups
        self._learn_views(acceptor.groups.values())
        for change in acceptor.changes:
            self._handle_change(change)
        return result

    async def run_operations(self, operations: Sequence[AnyOperation]) -> list[AnyReply | None]:
        """Operations with different claims on the reserve fail separately."""
        replies: list[AnyReply | None] = [None] * len(operations)
        index_lists: dict[float, list[int]] = {}
        store_id = self._store.store_id
        for index, operation in enumerate(operations):
            if operation.group_id not in self._views.views:
                continue
            if isinstance(operation, Publish) and operation.may_be_deferred and self._store.is_writable:
                self.publications.append(operation)
                self.publication_added.set()
            else:
                index_lists.setdefault(operation.reserve_fraction, []).append(index)

        async def run_part(reserve_fraction: float, indexes: list[int]) -> None:
            part = [operations[index] for index in indexes]
            group_ids = dict.fromkeys(operation.group_id for operation in part)
            try:
                results = await self.run_transaction(
                    group_ids, lambda each: each.run_operations(part), reserve_fraction
                )
            except DiskError:
                self._unwritten_tombstones += (op for op in part if isinstance(op, Publish) and op.value.erasure_reason)
            else:
                for index, result in zip(indexes, results, strict=True):
                    # In a view of two, one reply with a decided row suffices.
                    is_decided = isinstance(result, RegisterReply) and result.register.is_decided
                    if not (is_decided and self._views.may_be_superseded(operations[index].group_id, store_id)):
                        replies[index] = result

        if len(index_lists) == 1:
            await run_part(*index_lists.popitem())
        elif index_lists:
            await asyncio.gather(*(run_part(*item) for item in index_lists.items()))
        return replies

    def find_running_view(self, request_id: str) -> View | None:
        """Return this member's view, if its row has no outcome and it has accepted no successor of that view.

        Once a majority of one view has returned it, no outcome had been chosen: that or a successor needs one of them.
        It reads only memory, which every transaction updates before its replies, so a sealed view delays nothing.
        """
        if request_id not in self._running_ids or (group_id := self.unfinished_groups.get(request_id)) is None:
            return None
        store, state, view = self._store, self.groups[group_id], self._views.views[group_id]
        member = view.get_member(store.store_id)
        is_proven = member is not None and member.incarnation == store.incarnation and store.is_writable
        is_current = state.installed_id == view.view_id and state.successor is None
        return view if is_proven and is_current else None

    def _learn_views(self, states: Collection[GroupState]) -> None:
        store_id, store_time_s = self._store.store_id, self._store.get_time_s()
        self._views.learn_views(TimedView(state.view, state.get_time_s(store_id, store_time_s)) for state in states)

    def _handle_view(self, view: View) -> None:
        if self.unfinished_groups and not view.get_member(self._store.store_id):
            for request_id in [key for key, group_id in self.unfinished_groups.items() if group_id == view.group_id]:
                self._remove_unfinished(request_id)

    def _remove_unfinished(self, request_id: str) -> None:
        self._running_ids.discard(request_id)
        if self.unfinished_groups.pop(request_id, None):
            self._notify_subscribers(RowChange(request_id, None))

    def _handle_change(self, change: RegisterChange) -> None:
        group_id, old, new = change
        if (value := new.value or old.value) is None:
            return
        request_id = value.format_request_id(new.key, group_id)
        self._running_ids.discard(request_id)
        if new.state == RowState.RUNNING and self._views.views[group_id].get_member(self._store.store_id):
            self._running_ids.add(request_id)
        if new.value is None:
            self._remove_unfinished(request_id)
        elif new.is_decided:
            self.unfinished_groups.pop(request_id, None)
            if old.value and value.erasure_reason and (value.erasure_reason == "deleted" or old.value.is_ephemeral):
                self._store.has_erased_content = True
            self._notify_subscribers(RowChange(request_id, value.decode_request(new.key, group_id)))
        elif request_id not in self.unfinished_groups and self._views.views[group_id].get_member(self._store.store_id):
            self.unfinished_groups[request_id] = group_id
            self._notify_subscribers(RowChange(request_id, new.decode_request(group_id)))

    def _notify_subscribers(self, change: RowChange) -> None:
        for callback in self.subscribers:
            callback(change)
