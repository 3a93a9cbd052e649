"""The periodic work on one store: erasure, recovery from disk errors, anti-entropy, and the handover of old rows."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

from stagewire.entry.request_log import integrity, tables
from stagewire.entry.request_log.acceptor import Acceptor
from stagewire.entry.request_log.directory import wait_for_event
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.disk_space import DECISION_RESERVE_FRACTION, VIEW_CHANGE_RESERVE_FRACTION
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, StoreId
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import CopyMode
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.request_log.transfer import RowTransfer
from stagewire.entry.request_log.views import View

MAINTENANCE_INTERVAL_S = 1.0
PUBLICATION_DELAY_S = 0.1  # For which a `Publish` waits for another transaction, at least.
TRUNCATION_INTERVAL_S = 10.0  # The write-ahead log keeps overwritten content at most this long.
VERIFICATION_PAUSE_S = 60.0  # Between two passes over all rows.
ANTI_ENTROPY_INTERVAL_S = 10.0
REJOIN_TIME_S = 5.0  # A former member keeps its rows this long after its start, or after a group has had it copy them.


class Maintenance:
    def __init__(self, context: LogContext, transfer: RowTransfer) -> None:
        self._context = context
        self._store, self._views, self._rows, self._stores = context.store, context.views, context.rows, context.stores
        self._transfer = transfer
        self._is_readable = True
        self._groups_with_rows: set[str] = set()
        self._offered_views: dict[str, int] = {}  # The members of each of these views have this store's rows.
        self._handover_requested = asyncio.Event()
        self._unsaved_groups: dict[str, None] = {}
        self._save_requested, self._pull_requested = asyncio.Event(), asyncio.Event()
        self._synced_stores: set[StoreId] = set()  # They have answered ever since this store last pulled from them.
        self._tasks: dict[tuple[str, StoreId], None] = {}
        self._views.subscribers.append(self._handle_view)
        self._stores.subscribers.append(self._handle_store_change)

    def start(self) -> None:
        for coroutine in (
            self._store.watchdog.monitor_disk(),
            self._maintain_store(),
            self._save_views(),
            self._write_publications(),
            self._verify_rows(),
            self._pull_rows(),
            self._hand_over_rows(),
        ):
            self._context.actor.spawn_critical_task(coroutine)

    async def list_groups_with_rows(self, states: Iterable[RowState] = RowState) -> set[str]:
        try:
            group_ids = await self._store.run_transaction(partial(tables.list_groups_with_rows, states=states))
        except DiskError:
            self._is_readable = False
            raise
        self._is_readable = True
        return group_ids

    def has_rows_to_offer(self, view: View) -> bool:
        """Return whether the members of `view` may lack a decided row of this store, or `view` itself.

        They have every acknowledged row unless a majority was lost, so only then does an unreadable disk count.
        """
        if not self._is_readable and view.doubt_until_s <= self._views.get_time_s(view.group_id):
            return False
        if self._context.pending_imports.has_local_rows(view.group_id):
            return True
        return self._has_rows(view.group_id) and self._offered_views.get(view.group_id) != view.view_id

    def _has_rows(self, group_id: str) -> bool:
        state = self._rows.groups.get(group_id)
        return group_id in self._groups_with_rows or (state is not None and state.installed_id != 0)

    def _handle_view(self, view: View) -> None:
        self._unsaved_groups[view.group_id] = None
        self._save_requested.set()

    def _handle_store_change(self) -> None:
        self._synced_stores.intersection_update(self._stores.responsive_peers)
        if len(self._synced_stores) < len(self._stores.responsive_peers):
            self._pull_requested.set()

    def _start_task(self, key: tuple[str, StoreId], create_coroutine: Callable[[], Coroutine[Any, Any, Any]]) -> None:
        """Do nothing if the task with `key` still runs."""
        if key not in self._tasks:
            self._tasks[key] = None
            self._context.actor.spawn_task(create_coroutine()).add_done_callback(lambda _: self._tasks.pop(key))

    async def _maintain_store(self) -> None:
        store, clock = self._store, self._context.clock
        truncated_at = clock.now()
        while True:
            await wait_for_event(clock, store.damage_detected, MAINTENANCE_INTERVAL_S)
            for skips_large in (False, True):  # A full disk may lack the space to erase a large row.
                with suppress(DiskError):
                    await self._erase_expired_rows(skips_large)
                    break
            with suppress(DiskError):
                if not store.is_writable:
                    await self.recover_store()
                await store.save_time()
                if store.has_erased_content or clock.now() > truncated_at + TRUNCATION_INTERVAL_S:
                    truncated_at = clock.now()
                    await store.truncate_wal()

    async def recover_store(self) -> None:
        await self._store.probe_disk()
        if self._store.is_writable:
            await self._rows.load_rows()
            self._synced_stores.clear()
            self._handle_store_change()
            for view in self._views.views.values():
                if (state := self._rows.groups.get(view.group_id)) is None or state.view.view_id != view.view_id:
                    self._handle_view(view)

    async def _erase_expired_rows(self, skips_large: bool) -> None:
        previous_keys: list[tuple[str, str]] = []
        while self._views.active_views:
            times_ms = {
                state.segment_id: int(1000 * self._views.get_time_s(group_id))
                for group_id, view in self._views.active_views.items()
                if (state := self._rows.groups.get(group_id)) and state.view.history_id == view.history_id
            }
            keys = await self._store.run_transaction(
                partial(tables.list_expired_keys, times_ms=times_ms, skips_large=skips_large)
            )
            if not keys or keys == previous_keys:  # A page that cannot be erased must not delay the other work.
                return
            previous_keys = keys
            group_ids = dict.fromkeys(group_id for group_id, _ in keys)
            await self._rows.run_transaction(group_ids, partial(Acceptor.load_registers, keys=keys))

    async def _save_views(self) -> None:
        """Adopting a view installs its staged rows, and ends the tombstones below its horizon."""
        while True:
            await self._save_requested.wait()
            self._save_requested.clear()
            group_ids, self._unsaved_groups = list(self._unsaved_groups), {}
            try:
                drop_rows = partial(Acceptor.drop_old_rows, group_ids=group_ids)
                while await self._rows.run_transaction(group_ids, drop_rows, VIEW_CHANGE_RESERVE_FRACTION):
                    pass
                self._handover_requested.set()
            except DiskError:
                self._unsaved_groups |= dict.fromkeys(group_ids)
                await asyncio.sleep(MAINTENANCE_INTERVAL_S)
                self._save_requested.set()

    async def _write_publications(self) -> None:
        rows = self._rows
        while True:
            await rows.publication_added.wait()
            rows.publication_added.clear()
            publications = rows.publications
            await asyncio.sleep(PUBLICATION_DELAY_S)
            if publications and rows.publications is publications:  # No transaction has started meanwhile.
                with suppress(DiskError):
                    await rows.run_transaction([], lambda acceptor: None, DECISION_RESERVE_FRACTION)

    async def _verify_rows(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            for verify_page in integrity.VERIFICATION_STEPS:
                cursor = 0
                while True:
                    with suppress(DiskError):
                        if not (cursor := await self._store.run_transaction(partial(verify_page, cursor=cursor))):
                            break
                    await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            await asyncio.sleep(VERIFICATION_PAUSE_S)

    async def _pull_rows(self) -> None:
        """Pull from each member in turn, and at once from one that has been silent."""
        clock, stores = self._context.clock, self._stores
        turn, turn_at = 0, clock.now() + ANTI_ENTROPY_INTERVAL_S
        while True:
            await wait_for_event(clock, self._pull_requested, max(turn_at - clock.now(), 0.0))
            new_stores = stores.responsive_peers.keys() - self._synced_stores
            self._synced_stores |= new_stores
            if is_due := clock.now() >= turn_at - MAINTENANCE_INTERVAL_S:
                turn, turn_at = turn + 1, clock.now() + ANTI_ENTROPY_INTERVAL_S
            for view in self._views.active_views.values():
                is_member = view.get_member(self._store.store_id) is not None
                if not (is_member or view.group_id in self._groups_with_rows):
                    continue
                peers = [peer for each in view.members if (peer := stores.responsive_peers.get(each.store_id))]
                for index, peer in enumerate(peers):
                    if peer.store_id in new_stores or (is_due and index == turn % len(peers)):
                        mode = CopyMode.DECIDED if is_member and self._store.is_writable else CopyMode.UPDATE
                        pull_rows = partial(self._transfer.pull_rows, view, peer, peer.status.incarnation, mode)
                        self._start_task((view.group_id, peer.store_id), pull_rows)

    async def _hand_over_rows(self) -> None:
        while True:
            with suppress(DiskError):
                self._groups_with_rows = await self.list_groups_with_rows()
                for group_id in filter(self._has_rows, self._rows.groups):
                    if not (view := self._views.views[group_id]).get_member(self._store.store_id):
                        self._start_task((group_id, ""), partial(self._hand_over_group, view))
            await wait_for_event(self._context.clock, self._handover_requested, MAINTENANCE_INTERVAL_S)

    async def _hand_over_group(self, view: View) -> None:
        """A former member offers its decided rows to the members, and then deletes its rows."""
        group_id, stores, clock = view.group_id, self._stores, self._context.clock
        if self._offered_views.get(group_id) != view.view_id:
            peers = [peer for each in view.members if (peer := stores.get_peer(each.store_id))]
            if view.members:
                if len(peers) < view.majority:
                    return
                incarnation = self._store.incarnation
                copies = [self._transfer.push_rows(view, peer, incarnation, CopyMode.DECIDED) for peer in peers]
                if sum(await asyncio.gather(*copies)) < view.majority:
                    return
            self._offered_views[group_id] = view.view_id

        def may_delete_rows() -> bool:
            invited_at = self._transfer.invitation_times.get(group_id, clock.now() - stores.uptime_s)
            is_copy_needed = stores.local_peer.is_draining or 0 < len(view.members) < MIN_STORE_COUNT
            may_join = bool(view.members) and stores.local_peer.create_member() in stores.choose_members(view.shard)
            return clock.now() - invited_at > REJOIN_TIME_S and not (is_copy_needed or may_join)

        def drop_rows(acceptor: Acceptor) -> bool:
            return not self._transfer.invitation_counts[group_id] and acceptor.drop_group_rows(view)

        with suppress(DiskError):
            while may_delete_rows() and await self._rows.run_transaction([group_id], drop_rows):
                self._store.has_erased_content = True
