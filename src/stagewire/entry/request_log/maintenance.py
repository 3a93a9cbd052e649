"""The periodic work on one store: expiry, erasure, recovery from write errors, and the repair of damaged rows."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress

from stagewire.entry.request_log.copies import StoreId
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.lookup import LookupResult
from stagewire.entry.request_log.queries import DormantRow
from stagewire.entry.request_log.retention import REQUEST_KINDS

MAINTENANCE_INTERVAL_S = 1.0
TRUNCATION_INTERVAL_S = 10.0  # The write-ahead log keeps overwritten content at most this long.
VERIFICATION_PAUSE_S = 60.0  # Between two passes over all rows.
MAX_REPAIR_COUNT = 64


class Maintenance:
    def __init__(self, context: LogContext, look_up_request: Callable[[str], Awaitable[LookupResult]]) -> None:
        self.restored_row_count = 0
        self._context = context
        self._log = context.log
        self._look_up_request = look_up_request
        self._truncated_at = context.clock.now()

    def start(self, save_state: Callable[[], Awaitable[None]], reload_state: Callable[[], Awaitable[None]]) -> None:
        """`save_state` writes metadata once in each interval. `reload_state` runs when the disk is writable again."""
        self._context.actor.spawn_task(self._maintain_log(save_state, reload_state))
        self._context.actor.spawn_task(self._verify_log())
        self._context.actor.spawn_task(self._log.watchdog.monitor_disk())
        if self._log.has_dormant_outcomes:
            self._context.actor.spawn_task(self._resolve_dormant_outcomes())

    async def _maintain_log(
        self, save_state: Callable[[], Awaitable[None]], reload_state: Callable[[], Awaitable[None]]
    ) -> None:
        log = self._log
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            with suppress(DiskError):
                for tombstone in list(log.unwritten_tombstones.values()):  # The reserve may have room for only one.
                    await self._context.write_copies([tombstone])
            with suppress(DiskError):
                await log.delete_expired_requests(self._list_present_stores())
            with suppress(DiskError):
                if not log.is_writable:
                    await log.probe_disk()
                    if log.is_writable:
                        await reload_state()
                    else:  # They cannot be updated, and would keep the tokens of erased requests.
                        await log.delete_metadata("checkpoints")
                await log.save_clock()
                await save_state()
                if log.has_erased_content or self._context.clock.now() > self._truncated_at + TRUNCATION_INTERVAL_S:
                    self._truncated_at = self._context.clock.now()
                    await log.truncate_wal()

    def _list_present_stores(self) -> list[StoreId]:
        """Holders with equal disks fill together, and must not then keep long tombstones for each other."""
        stores = self._context.stores
        return (
            stores.list_writable_stores() if self._log.is_writable else [self._log.store_id, *stores.responsive_peers]
        )

    async def _verify_log(self) -> None:
        change_number, resume_at = 0, 0.0
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            with suppress(DiskError):
                if change_number or self._context.clock.now() >= resume_at:
                    change_number = await self._log.verify_rows(change_number) or 0
                    resume_at = self._context.clock.now() + VERIFICATION_PAUSE_S
                    if not change_number:
                        await self._log.refresh_holder_sets()
            request_ids = list(itertools.islice(self._log.damaged_ids, MAX_REPAIR_COUNT))
            await asyncio.gather(*map(self._restore_row, request_ids))

    async def _resolve_dormant_outcomes(self) -> None:
        log, delay_s = self._log, MAINTENANCE_INTERVAL_S
        while log.has_dormant_outcomes:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, VERIFICATION_PAUSE_S)
            with suppress(DiskError):
                for kind in REQUEST_KINDS:
                    rows = [DormantRow()]
                    while rows := await log.list_dormant_outcomes(kind, rows[-1], MAX_REPAIR_COUNT):
                        await asyncio.gather(*map(self._resolve_dormant_outcome, rows))
                        while self._context.stores.has_backlog:  # This node's health depends on the feeds.
                            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
                await log.check_dormant_outcomes()

    async def _resolve_dormant_outcome(self, row: DormantRow) -> None:
        """Make a confirmed outcome an ordinary row, which other stores can fetch, and delete a denied one."""
        result = await self._look_up_request(row.request_id)
        with suppress(DiskError):
            if result.copy and result.copy.outcome and self._log.store_id in result.copy.holders:
                if not result.may_be_stale:
                    await self._context.write_copies([result.copy])
            elif self._log.store_id in result.answering_stores and not result.awaits_holder:
                await self._log.delete_row(row.change_number)

    async def _restore_row(self, request_id: str) -> None:
        """The lookup also reads the local row, which marks it again if it is still damaged.

        The row may have been one of the two with an outcome or a tombstone, so the other one must have answered.
        If that one is damaged too, the intact copy's store must have synced with them.
        """
        self._log.damaged_ids.pop(request_id, None)
        result = await self._look_up_request(request_id)
        if self._log.store_id not in result.answering_stores:  # The read may have failed.
            self._log.damaged_ids[request_id] = None
        damaged_stores = () if result.is_unsynced or result.may_be_stale else result.damaged_stores
        have_all_answered = self._context.stores.have_all_answered(result.answering_stores + damaged_stores)
        if (copy := result.copy) and (have_all_answered or copy.is_tombstone) and request_id in self._log.damaged_ids:
            with suppress(DiskError):
                await self._context.write_copies([copy])
                self.restored_row_count += 1
                self._context.environment.log.write_event("request_log_row_restored", request_id=request_id)
