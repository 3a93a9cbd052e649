"""Finds the requests that a DELETE missed, because their key also ran in a group that did not answer."""

from contextlib import suppress
from functools import partial

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.ids import SHARD_COUNT, get_shard, parse_request_id
from stagewire.entry.request_log.interface import RowChange, StoredRequest
from stagewire.entry.request_log.locator import Locator
from stagewire.entry.request_log.log_context import LogContext


class DuplicateFinder:
    """Each member looks up its deleted keys in the shard's other groups, again after each of their view changes."""

    def __init__(self, context: LogContext, locator: Locator) -> None:
        self._context = context
        self._locator = locator
        self._scanned_views: dict[int, list[int]] = {}  # By shard: the view ids at the last scan of its tombstones.
        self._unchecked_keys: dict[str, set[str]] = {}  # With the groups that have been found to have no other run.

    def handle_row_change(self, change: RowChange) -> None:
        key = parse_request_id(change.request_id)[0]
        if change.request and change.request.is_deleted and self._has_several_groups(get_shard(key)):
            self._unchecked_keys[key] = set()

    async def list_duplicates(self) -> list[StoredRequest]:
        """Return the requests whose key was deleted in another group. Later calls return them until their erasure."""
        for shard in filter(self._has_several_groups, range(SHARD_COUNT)):
            with suppress(DiskError):
                await self._scan_tombstones(shard)
        duplicates: list[StoredRequest] = []
        for key, checked_ids in list(self._unchecked_keys.items()):
            views = self._context.views.list_shard_views(get_shard(key))
            available_ids = {view.group_id for view in views if self._context.groups.has_majority(view)}
            if available_ids - checked_ids or len(available_ids) == len(views):
                lookup = await self._locator.look_up_key(key)
                requests = [request for request in lookup.requests if request.status != "erased"]
                if requests and lookup.requests[0].is_deleted:
                    duplicates += requests
                elif lookup.error_message is None:
                    del self._unchecked_keys[key]
                elif not requests:
                    checked_ids |= available_ids.difference(parse_request_id(each)[1] for each in lookup.unread_ids)
        return duplicates

    def _has_several_groups(self, shard: int) -> bool:
        return len(self._context.views.list_shard_views(shard)) > 1

    async def _scan_tombstones(self, shard: int) -> None:
        store, views = self._context.store, self._context.views.list_shard_views(shard)
        if self._scanned_views.get(shard) != (view_ids := [view.view_id for view in views]):
            for view in (view for view in views if view.get_member(store.store_id)):
                keys = await store.run_transaction(partial(tables.list_deleted_keys, group_id=view.group_id))
                self._unchecked_keys |= {key: set() for key in keys}
            self._scanned_views[shard] = view_ids
