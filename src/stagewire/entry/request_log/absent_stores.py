"""The stopped stores that groups have replaced. Their disks still have the content that was deleted afterwards."""

import asyncio
import sqlite3
from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import AbsentMember, Announcement
from stagewire.entry.request_log.views import View

METADATA_KEY = "absent_members"
SAVE_DELAY_S = 0.5  # The groups of one store change their views together.


class AbsentStores:
    """A draining node passes its list on, so the last store knows whether one of them needs its tombstones."""

    def __init__(self, context: LogContext) -> None:
        self._context = context
        self._stores, self._views = context.stores, context.views
        self._members: dict[tuple[str, str], AbsentMember] = {}  # By group id and store id.
        self._previous_views: dict[str, View] = {}
        self._is_save_pending = False
        self._views.subscribers.append(self._handle_view)

    def start(self) -> None:
        """Call it once the store's views are loaded."""
        self.add_members(self._context.store.pop_metadata(METADATA_KEY, list[AbsentMember]))
        self._stores.subscribers.append(self._handle_store_change)

    def add_members(self, members: Iterable[AbsentMember]) -> None:
        self._replace_members(self._select_members(members) | self._members)

    def forget_stores(self, address: str) -> int:
        """Return the number of groups that had a store at `address`, which may be a store id."""
        members = list(self._members.values())
        others = (each for each in members if address not in (each.member.address, each.member.store_id))
        self._replace_members({(each.group_id, each.member.store_id): each for each in others})
        return len(members) - len(self._members)

    async def describe_missed_deletes(self) -> str | None:
        """Return which stores may still have a deleted request that has not expired, with the remedy, or None."""
        members = [each for each in self._members.values() if self._is_absent(each)]
        times_ms = {each.group_id: self._get_time_ms(each.group_id) for each in members}

        def list_outdated_members(connection: sqlite3.Connection) -> list[AbsentMember]:
            group_ids = {each for each in times_ms if tables.list_deleted_keys(connection, each, times_ms[each])}
            return [each for each in members if each.group_id in group_ids]

        with suppress(DiskError):
            members = await self._context.store.run_transaction(list_outdated_members) if members else []
        if not (addresses := sorted({each.member.address for each in members})):
            return None
        return (
            f"the stopped entry nodes at {', '.join(addresses)} may still have deleted requests; restart them with "
            "their data directories, start another entry node, or, only for machines that are gone for good, run "
            "`stagewire forget ADDRESS`"
        )

    def _handle_view(self, view: View) -> None:
        previous, self._previous_views[view.group_id] = self._previous_views.get(view.group_id, view), view
        if dropped := [each for each in previous.members if view.get_member(each.store_id) is None]:
            members = (each for each in dropped if not self._context.groups.is_forgotten(previous, each))
            self.add_members(AbsentMember(view.group_id, each, self._get_time_ms(view.group_id)) for each in members)

    def _handle_store_change(self) -> None:
        self._replace_members(self._select_members(self._members.values()))
        if self._members and self._stores.local_peer.is_draining:
            self._stores.announce(Announcement(absent_members=tuple(self._members.values())))

    def _get_time_ms(self, group_id: str) -> int:
        return int(1000 * self._views.get_time_s(group_id))

    def _is_absent(self, absent: AbsentMember) -> bool:
        """A store that answers fetches the tombstones. One that `stagewire drain` removes is not meant to return."""
        if (view := self._views.active_views.get(absent.group_id)) is None:
            return False
        if peer := self._stores.get_peer(absent.member.store_id):
            return peer.status.may_return and peer is not self._stores.local_peer
        is_replaced = self._stores.is_replaced(replace(view, members=()), absent.member)
        # The horizon passes that time over an hour after every request that had ended by then has expired.
        return view.horizon_ms <= absent.dropped_at_ms and not is_replaced

    def _select_members(self, members: Iterable[AbsentMember]) -> dict[tuple[str, str], AbsentMember]:
        return {(each.group_id, each.member.store_id): each for each in members if self._is_absent(each)}

    def _replace_members(self, members: dict[tuple[str, str], AbsentMember]) -> None:
        previous, self._members = self._members, members
        if self._members != previous and not self._is_save_pending:
            self._is_save_pending = True
            self._context.actor.spawn_task(self._save_members())

    async def _save_members(self) -> None:
        await asyncio.sleep(SAVE_DELAY_S)
        self._is_save_pending = False
        with suppress(DiskError):
            await self._context.store.write_metadata(METADATA_KEY, list(self._members.values()) or None)
