"""Replaces the copies of lost stores, and retires those stores from the roster.

Repair only adds a store to a request's holders. That store then fetches the copy through the change feed.
"""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from msgspec.structs import replace

from stagewire.entry.request_log.copies import QUORUM_SIZE, REPLICA_COUNT, StoreId, StoreSet
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import StoreStatus, SyncNotice
from stagewire.entry.request_log.replication import choose_replacements
from stagewire.entry.request_log.retention import MAX_ABSENCE_S
from stagewire.entry.request_log.roster import StoreState
from stagewire.entry.request_log.stores import Peer

REPAIR_DELAY_S = 1.5  # A store that is silent for less time is not replaced.
REPAIR_ROWS_PER_S = 10_000


class Repairer:
    def __init__(self, context: LogContext, retirement_timeout_s: float) -> None:
        self.repaired_copy_count = 0
        self._context = context
        self._log, self._stores = context.log, context.stores
        self._retirement_timeout_s = retirement_timeout_s
        self._repaired_stores: set[StoreId] = set()
        self._status, self._status_expires_at = StoreStatus(), 0.0
        self._task: asyncio.Task[None] | None = None

    def check_stores(self) -> None:
        """Start a repair if a request lacks holders, and retire the stores that are no longer needed."""
        for holders in self._log.holder_sets:
            for store_id in holders:
                self._stores.roster.add_store(store_id)
        if (self._task is None or self._task.done()) and self._plan_repairs():
            self._task = self._context.actor.spawn_task(self._repair_copies())
        self._mark_lost_stores()
        self._retire_stores()

    def get_status(self) -> StoreStatus:
        is_repairing = bool(self._plan_repairs(delay_s=0))
        replica_stores = self.find_replica_stores()
        former_holders = self._find_former_holders()
        if len(replica_stores) < QUORUM_SIZE:
            former_holders &= self._stores.covered_stores
        self._stores.covered_stores = former_holders.difference(replica_stores)
        replicated_on = () if self._stores.list_unsynced_stores(includes_stale=False) else replica_stores
        writable_stores = tuple(self._stores.list_writable_stores())
        awaits_syncs = not replica_stores and len(set(self._list_silent_stores()) - self._repaired_stores) == 1
        self._status = StoreStatus(
            writable_stores,
            self._stores.is_draining,
            is_repairing,
            replicated_on,
            awaits_syncs,
            self._stores.has_backlog,
            self._stores.list_unsynced_stores(),
            self._stores.has_moved,
            self._stores.started_at,
            self._stores.list_outlived_stores(),
            self._context.clock.now() - self._stores.monotonic_started_at,
            None if self._log.is_new else tuple(sorted(self._stores.saved_outlived_stores)),
        )
        self._status_expires_at = self._context.clock.now() + REPAIR_DELAY_S
        return self._status

    def find_replica_stores(self) -> StoreSet:
        """Return the writable stores if they have fsynced all the copies that this log requires of them, else ()."""
        writable_stores = self._stores.list_writable_stores()
        return tuple(writable_stores) if self._have_enough_copies(writable_stores) else ()

    def is_log_dispensable(self) -> bool:
        """Return whether the peers that remain, including those with a full disk, hold enough copies of every row."""
        if self._log.has_dormant_outcomes and self._log.is_readable:
            return False
        store_ids = [peer.store_id for peer in self._stores.responsive_peers.values() if not peer.status.is_draining]
        return self._have_enough_copies(store_ids) or (not self._log.is_readable and self._have_peers_repaired())

    def request_verification(self) -> None:
        """Rewind each peer's feed once. A peer verifies its copies of the rows in a draining store's feed."""
        log = self._log
        for peer in self._stores.responsive_peers.values():
            if peer.rewound_cursor is None:
                change_number = log.resolve_cursor(peer.acknowledged_cursor, peer.store_id)
                log.rewind_feeds([peer.store_id])
                peer.rewound_cursor = replace(log.get_cursor(peer.store_id), change_number=change_number)

    def _get_confirmed_change_number(self, peer: Peer) -> int:
        """A full store acknowledges no row again, so its earlier acknowledgement counts as far as it has verified."""
        acknowledged, rewound, verified = (
            self._log.resolve_cursor(cursor, peer.store_id) if cursor else 0
            for cursor in (peer.acknowledged_cursor, peer.rewound_cursor, peer.verified_cursor)
        )
        return max(acknowledged, min(rewound, verified))

    def _find_former_holders(self) -> set[StoreId]:
        return (
            set[StoreId]()
            .union(*self._log.holder_sets)
            .difference(self._stores.roster.active_stores, [self._log.store_id])
        )

    def _have_peers_repaired(self) -> bool:
        """If each request is on another active store too, the repairs of all other stores cover this one's."""
        stores = self._stores
        if self._list_silent_stores() or not stores.responsive_peers:
            return False
        return self._find_former_holders() <= stores.covered_stores and all(
            peer.status_requested_at >= stores.drain_started_at
            and len(peer.status.replicated_on) >= QUORUM_SIZE
            and self._log.store_id not in peer.status.replicated_on
            for peer in stores.responsive_peers.values()
        )

    def _have_enough_copies(self, store_ids: Collection[StoreId]) -> bool:
        """Return whether each row is on `REPLICA_COUNT` of `store_ids` at two sites, as far as there are that many.

        A row that is at one site, even with this store, needs a second one only if a store there is writable.
        """
        stores, log = self._stores, self._log
        # Under load the peers always trail the feed, so only the rows that name another store must be acknowledged.
        is_available = set(store_ids).issuperset
        last_number = max(
            (number for holders, number in log.holder_sets.items() if not is_available(holders)), default=0
        )
        current_stores = {log.store_id} | {
            peer.store_id
            for peer in stores.responsive_peers.values()
            if self._get_confirmed_change_number(peer) >= last_number
            # An earlier status does not show that the peer began to drain at the same time.
            and (not stores.is_draining or peer.status_requested_at >= stores.drain_started_at)
        }
        current_stores.intersection_update(store_ids)
        copy_count = min(max(len(store_ids), 1), REPLICA_COUNT)
        has_sites, candidates = self._spans_sites(store_ids), {log.store_id, *stores.list_writable_stores()}
        return all(
            len(holders) >= copy_count
            and (self._spans_sites(holders) or not (has_sites and self._spans_sites(holders | candidates)))
            for holders in map(current_stores.intersection, map(log.get_all_holders, log.holder_sets))
        )

    def _spans_sites(self, store_ids: Collection[StoreId]) -> bool:
        return len(set(map(self._stores.get_site, store_ids))) > 1

    def _get_silence_s(self, store_id: StoreId) -> float:
        if store_id == self._log.store_id or store_id in self._stores.responsive_peers:
            return 0.0
        now = self._context.clock.now()
        return now - self._stores.last_reply_times.setdefault(store_id, now)

    def _list_silent_stores(self) -> list[StoreId]:
        return [
            store_id
            for store_id in self._stores.roster.active_stores
            if store_id != self._log.store_id and store_id not in self._stores.responsive_peers
        ]

    def _plan_repairs(self, delay_s: float = REPAIR_DELAY_S) -> dict[StoreSet, list[StoreId]]:
        """Return the stores to add to each holder set. Holders with the same view choose the same stores."""
        writable_stores = self._stores.list_writable_stores()
        counted_stores = {
            store_id for store_id in self._list_silent_stores() if self._get_silence_s(store_id) < delay_s
        }
        counted_stores.update(writable_stores)
        plan = {}
        for holders in self._log.holder_sets:
            all_holders = self._log.get_all_holders(holders)
            store_ids = choose_replacements(all_holders, counted_stores, writable_stores, self._stores.get_site)
            if store_ids or (self._log.is_writable and all_holders != holders):
                plan[holders] = store_ids
        return plan

    async def _repair_copies(self) -> None:
        with suppress(DiskError):
            while plan := self._plan_repairs():
                for holders, store_ids in plan.items():
                    row_count = 0
                    if self._log.is_writable:
                        row_count = await self._log.add_holders(holders, store_ids)
                    else:
                        self._log.add_unwritten_holders(holders, store_ids)
                    self.repaired_copy_count += row_count
                    for peer in filter(None, map(self._stores.responsive_peers.get, store_ids)):
                        self._context.actor.send(peer.address, SyncNotice())
                    await asyncio.sleep(row_count / REPAIR_ROWS_PER_S)

    def _mark_lost_stores(self) -> None:
        """Two silent stores may hold the only copies of a request, so a repair covers one store at a time."""
        silent_stores = self._list_silent_stores()
        self._repaired_stores.intersection_update(silent_stores)
        unrepaired_stores = [store_id for store_id in silent_stores if store_id not in self._repaired_stores]
        if (
            len(unrepaired_stores) == 1
            and not self._stores.may_have_last_copies(unrepaired_stores[0])
            and self._is_repair_complete(unrepaired_stores[0])
        ):
            self._repaired_stores.update(unrepaired_stores)
        for store_id in silent_stores:
            if store_id in self._repaired_stores:
                self._mark_store_lost(store_id)

    def _mark_store_lost(self, store_id: StoreId) -> None:
        """A store stays active while membership has a live process for it, which may accept requests."""
        is_live = any(peer.store_id == store_id for peer in self._stores.peers.values())
        if not is_live and store_id in self._stores.roster.active_stores:
            self._stores.roster.set_state(store_id, StoreState.LOST)
            self._context.environment.log.write_event("store_lost", store_id=store_id)

    def _retire_stores(self) -> None:
        """A stopped store stays lost while another store may be alive, and hold a request that the two accepted.

        A drained store has handed such requests over. Two silent stores may go on accepting requests across a
        partition, so they stay lost for `MAX_ABSENCE_S`.
        """
        roster = self._stores.roster
        store_ids = [*self._list_silent_stores(), *roster.lost_stores]
        have_all_stopped = all(map(self._stores.has_store_stopped, store_ids))
        for store_id in self._stores.drained_stores.keys() - roster.lost_stores:
            del self._stores.drained_stores[store_id]
        for store_id in store_ids:
            can_retire = have_all_stopped or self._stores.has_store_handed_over(store_id)
            if can_retire and store_id in roster.lost_stores and self._is_repair_complete(store_id):
                reason = "stopped"
            elif self._get_silence_s(store_id) > self._retirement_timeout_s:
                reason = "retention_elapsed"
                if (
                    len(store_ids) >= QUORUM_SIZE
                    and not have_all_stopped
                    and self._get_silence_s(store_id) < MAX_ABSENCE_S
                ):
                    self._mark_store_lost(store_id)
                    continue
            else:
                continue
            roster.set_state(store_id, StoreState.RETIRED)
            self._context.environment.log.write_event("store_retired", store_id=store_id, reason=reason)
            for peer in self._stores.responsive_peers.values():
                self._context.actor.send(peer.address, SyncNotice())

    def _is_repair_complete(self, store_id: StoreId) -> bool:
        """Under load the peers trail the feed between their syncs, so this uses the status from the latest sync."""
        status = self._status if self._context.clock.now() < self._status_expires_at else self.get_status()
        statuses = [status, *(peer.status for peer in self._stores.responsive_peers.values())]
        return self._get_silence_s(store_id) > REPAIR_DELAY_S and all(
            len(status.replicated_on) >= QUORUM_SIZE and store_id not in status.replicated_on for status in statuses
        )
