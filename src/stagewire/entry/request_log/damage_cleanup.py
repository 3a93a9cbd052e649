"""Erases the databases that a reset has set aside, once no request depends on them."""

import asyncio
from contextlib import suppress

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.disk import Disk, DiskError
from stagewire.entry.request_log.locator import Locator
from stagewire.entry.request_log.log_context import LogContext

CHECK_INTERVAL_S = 1.0


class DamagedFileCleaner:
    def __init__(self, context: LogContext, locator: Locator, disk: Disk) -> None:
        self.file_count = 0
        self._context, self._store = context, context.store
        self._locator = locator
        self._disk = disk

    async def monitor_files(self) -> None:
        store = self._store
        while True:
            store.database_reset.clear()
            with suppress(DiskError):
                names = await self._disk.list_damaged_files()
                self.file_count = len(names)
                if not names:
                    await store.database_reset.wait()
                elif self._is_content_replicated():
                    await self._disk.erase_damaged_files(names)
                    self._context.environment.log.write_event("request_log_damaged_files_erased", names=names)
                    self.file_count = 0
            await asyncio.sleep(CHECK_INTERVAL_S)

    def _is_content_replicated(self) -> bool:
        """Return whether every request of the damaged files is on all members of its group, or has expired."""
        context, views = self._context, self._context.views.active_views
        if context.stores.is_discovering or context.old_roster.pending_stores:
            return False
        for group_id, view in views.items():
            if context.groups.count_proven_members(view) < len(view.members):
                return False
            try:
                self._locator.check_absence(group_id)
            except UnavailableError:
                return False
        # If every store was reset at its start, none knows the earlier groups, and so none reports their loss.
        age_s = self._store.get_time_s() - self._store.reset_time_s
        return age_s > context.retention_s or any(context.views.get_time_s(group_id) > age_s for group_id in views)
