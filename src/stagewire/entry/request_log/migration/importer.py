"""Imports old requests, on demand and in the background."""

import asyncio
import zlib
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome, load_record
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.ids import get_shard
from stagewire.entry.request_log.interface import OLD_REQUESTS_GROUP_ID, BlockedGroup, Content, StoreId
from stagewire.entry.request_log.locator import GROUP_TIMEOUT_S, POLL_INTERVAL_S, Locator
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Announcement
from stagewire.entry.request_log.migration import old_rows
from stagewire.entry.request_log.migration.group_choice import GroupChooser
from stagewire.entry.request_log.migration.merge import (
    EXPIRED_REQUEST,
    Evidence,
    MergedRequest,
    list_outcomes,
    merge_copies,
)
from stagewire.entry.request_log.migration.old_rows import MIN_DELETION_LIFETIME_S, OldCopy
from stagewire.entry.request_log.migration.old_stores import OldStores
from stagewire.entry.request_log.old_roster import LOST, RETIRED, RosterState, list_stores
from stagewire.entry.request_log.proposer import Proposer, create_unavailable_error
from stagewire.entry.request_log.registers import Value
from stagewire.entry.request_log.views import Member, View
from stagewire.errors import UsageError

ROSTER_KEY = "import_roster"
RETRY_INTERVAL_S = 1.0
QUORUM_POLL_INTERVAL_S = 0.1


class Importer:
    def __init__(self, context: LogContext, locator: Locator, proposer: Proposer) -> None:
        self._context = context
        self._store, self._stores, self._roster = context.store, context.stores, context.old_roster
        self._locator, self._proposer = locator, proposer
        self._old_stores = OldStores(context)
        self._chooser = GroupChooser(context, locator, self._old_stores)
        self._has_rows = False  # Or it cannot tell yet.
        self._is_saving = False

    async def start(self) -> None:
        """Call it before the store answers its peers."""
        self._roster.merge_state(self._store.pop_metadata(ROSTER_KEY, RosterState))
        self._roster.handle_change = self._start_saving
        if self._store.has_old_data:
            await self._old_stores.open_old_data()
            self._has_rows = True
            if self._store.store_id in self._roster.state.excluded_stores:
                with suppress(DiskError):
                    self._has_rows = await self._store.run_transaction(old_rows.has_rows)
        self._roster.handle_change = self._handle_roster_change
        self._update_own_state()
        if self._has_rows:
            self._context.actor.spawn_critical_task(self._import_local_rows())

    def get_group_id(self, key: str) -> str | None:
        """Return the group that imports the old request with the id `key`."""
        if not (views := self._roster.state.views):
            return None
        group_id, table = views[shard := get_shard(key)].group_id, self._context.views
        if group_id in table.active_views:
            return group_id
        return next((view.group_id for view in table.list_shard_views(shard)), group_id)  # It retired after the import.

    async def import_request(self, key: str, *, may_use_reserve: bool = True) -> str | None:
        """Move the old request with the id `key`, if any, into its register. Otherwise return why it may still exist.

        Raise `UnavailableError` if it exists, and cannot be imported yet.
        """
        roster = self._roster
        if not roster.pending_stores:
            return None
        state = roster.state
        replies = await self._old_stores.read_copies(key, sorted(roster.pending_stores))
        copies = {store_id: reply[0] for store_id, reply in replies.items() if reply}
        silent_stores = roster.pending_stores - replies.keys()
        if not copies:
            return self._describe_missing_stores(silent_stores) if silent_stores else None
        damaged_stores = {store_id for store_id, copy in copies.items() if copy.output is None}
        outcomes, retention_s, merged = list_outcomes(copies), self._context.retention_s, None
        deletions = (outcome for outcome in outcomes if outcome.erasure_reason == "deleted")
        deletion = max(deletions, key=lambda outcome: outcome.finished_at, default=None)
        if deletion and not await self._is_key_reused(key, deletion, copies):
            merged = MergedRequest(Content(outcome=deletion), retention_s)
        elif len(damaged_stores) < len(copies) and roster.is_conclusive(silent_stores | damaged_stores):
            empty_stores, retired_stores = replies.keys() - copies.keys(), list_stores(state.versions, RETIRED)
            is_late, finish_times = self._may_have_dropped_tombstone(key), self._get_finish_times(state, copies)
            if not is_late and not state.finished_stores.isdisjoint(copies):
                # A restored store's row has no register if it ended before the upgrade, or if the group has lost that.
                view = await self._read_view(key)
                has_one_old_disk = len(roster.state.restored_stores) == 1
                if view is None or (view.is_closed and (view.doubt_until_s or not has_one_old_disk)):
                    finish_times = {}
                elif has_one_old_disk and not view.is_closed:
                    is_late = copies.keys() <= state.finished_stores
            unread_stores, lost_stores = silent_stores | damaged_stores, list_stores(state.versions, LOST)
            evidence = Evidence(copies, empty_stores, unread_stores, retired_stores, lost_stores, finish_times, is_late)
            merged = merge_copies(evidence, retention_s, self._context.clock.get_unix_time())
        if merged is None and damaged_stores and not silent_stores and self._store.get_time_s() > retention_s:
            # A damaged row cannot tell when it expires, but its request ended before the upgrade or never will.
            merged = EXPIRED_REQUEST
        if (value := await self._write_register(key, merged, bool(outcomes), may_use_reserve)) is None:
            if silent_stores:
                raise create_unavailable_error(self._describe_missing_stores(silent_stores))
            reason = "its stored copies are damaged" if damaged_stores else "the import has not begun; retry"
            raise create_unavailable_error(f"request {key!r} is from before the upgrade, and {reason}")
        if merged or value.expires_at_ms or not outcomes:  # Otherwise the register may still need a copy's outcome.
            await self._old_stores.delete_copies(key, copies)
        return None

    async def wait_for_discovery(self) -> None:
        """A store that was created after the upgrade learns of the old ones from its peers."""
        deadline = self._context.clock.now() + GROUP_TIMEOUT_S
        while self._stores.is_discovering and not self._stores.responsive_peers:
            if self._context.clock.now() > deadline:
                raise create_unavailable_error("this entry node has not reached the others yet; retry")
            await asyncio.sleep(POLL_INTERVAL_S)

    def list_blocked_groups(self) -> list[BlockedGroup]:
        missing_stores = self._list_missing_stores()
        if not missing_stores or self._stores.uptime_s < GROUP_TIMEOUT_S:
            return []
        addresses = sorted(map(self._roster.get_address, missing_stores))
        return [BlockedGroup(OLD_REQUESTS_GROUP_ID, -1, addresses, self._describe_missing_stores(missing_stores))]

    def forget_stores(self, address: str) -> int:
        """Return the number of silent old stores at `address`, which may also be a store id."""
        store_ids = [each for each in self._list_missing_stores() if address in (each, self._roster.get_address(each))]
        members = (Member(each, 0, address, "") for each in store_ids if each not in self._roster.emptied_stores)
        if any(map(self._stores.is_reported_alive, members)):
            raise UsageError(f"the entry node at {address} is running; forget only a machine that is gone for good")
        if store_ids:
            claims = self._roster.state.select_claims(store_ids)
            self._publish_state(RosterState(forgotten_stores=frozenset(store_ids), closed_claims=claims))
        return len(store_ids)

    def describe_handover(self) -> str | None:
        """A peer must also know that this store has finished, or it would wait for it."""
        state = self._roster.shared_state if self._stores.responsive_peers else self._roster.state
        if not self._store.has_old_data or (not self._has_rows and self._store.store_id in state.excluded_stores):
            return None
        if not self._roster.is_conclusive(missing_stores := self._list_missing_stores()):
            return self._describe_missing_stores(missing_stores)
        return "its requests from before the upgrade have not been imported yet, which needs two writable entry nodes"

    def _list_missing_stores(self) -> set[StoreId]:
        roster, get_peer = self._roster, self._stores.get_peer
        return {each for each in roster.pending_stores if get_peer(each) is None or each in roster.emptied_stores}

    def _describe_missing_stores(self, store_ids: Iterable[StoreId]) -> str:
        addresses = {store_id: self._roster.get_address(store_id) for store_id in sorted(store_ids)}
        stores = ", ".join(
            f"store {key}" + (f" at {value}" if value != key else "") for key, value in addresses.items()
        )
        return (
            f"requests from before the upgrade may be on {stores}; restart those entry nodes with their data "
            f"directories, or, only for machines that are gone for good, run `stagewire forget "
            f"{' '.join(addresses.values())}`"
        )

    def _get_finish_times(self, state: RosterState, copies: dict[StoreId, OldCopy]) -> dict[StoreId, float]:
        """A store that saved no time is assumed to have seen the rows that have expired by the wall clock."""
        default_time = self._context.clock.get_unix_time() - self._context.retention_s
        return dict.fromkeys(state.finished_stores - copies.keys(), default_time) | state.finish_times

    async def _read_view(self, key: str) -> View | None:
        """Return the view of the import group once a majority has answered, since a restore first closes it."""
        if (group_id := self.get_group_id(key)) is None:
            return None
        await self._proposer.read_register(group_id, key)
        return self._context.views.views[group_id]

    async def _is_key_reused(self, key: str, deletion: Outcome, copies: dict[StoreId, OldCopy]) -> bool:
        """Return whether a request with the id `key` was created after the tombstone of `deletion` had ended."""
        if not deletion.finished_at:
            return False
        ended_at = deletion.finished_at + MIN_DELETION_LIFETIME_S
        records = [copy.record for copy in copies.values()]
        if self._stores.get_latest_unix_time() > ended_at:
            lookup = await self._locator.look_up_key(key)
            if lookup.error_message is not None:
                raise create_unavailable_error(lookup.error_message)
            records += (request.content.record for request in lookup.requests)
        return any(load_record(record).created_at > ended_at for record in records if record)

    def _may_have_dropped_tombstone(self, key: str) -> bool:
        """Every imported request expires after the time of its group's early view."""
        if not (views := self._roster.state.views):
            return False
        early_view = views[get_shard(key)]
        view = self._context.views.views[early_view.group_id]
        return not view.members or view.horizon_ms > 1000 * early_view.floor_s

    async def _write_register(
        self, key: str, merged: MergedRequest | None, has_outcome: bool, may_use_reserve: bool
    ) -> Value | None:
        """Create the register, or add the outcome or the DELETE that its first import missed. Return its value.

        `has_outcome` tells that an old store has recorded an outcome, and not only a proposal.
        """
        deadline = self._context.clock.now() + 2 * GROUP_TIMEOUT_S
        while (group_id := self.get_group_id(key)) is None:
            if not self._has_quorum() or self._context.clock.now() > deadline:
                return None
            await asyncio.sleep(POLL_INTERVAL_S)
        if merged is None:
            return (await self._proposer.read_register(group_id, key)).value
        if group_id not in self._context.views.active_views:  # A closed group retires without a successor.
            await self._locator.choose_group(get_shard(key))
            group_id = self.get_group_id(key) or group_id
        value, record = self._create_value(group_id, merged), merged.content.record
        is_deletion = value.erasure_reason == "deleted"

        def merge_value(known: Value | None) -> Value:
            if known is None or not known.has_bare_id:
                return known or value
            if is_deletion or (has_outcome and value.expires_at_ms and record and is_same_request(known)):
                return replace(value, nonce=known.nonce)
            return known

        def is_same_request(known: Value) -> bool:
            known_record = known.decode_request(key, group_id).content.record
            return load_record(known_record).created_at == load_record(record).created_at

        result = await self._proposer.update_register(group_id, key, merge_value, is_creation=not may_use_reserve)
        if is_deletion and (known := result.value) and known.has_bare_id and not known.erasure_reason:
            await self._proposer.write_tombstone(group_id, key, known.erase("deleted"))
        return result.value

    def _create_value(self, group_id: str, merged: MergedRequest) -> Value:
        content, lifetime_s = merged
        nonce = self._context.create_random_id()
        value = self._context.create_value(group_id, nonce, content, lifetime_s if content.outcome else None)
        if content.outcome and (content.outcome.erasure_reason or lifetime_s <= 0):
            value = value.erase("deleted" if content.outcome.erasure_reason == "deleted" else "expired")
        return replace(value, has_bare_id=True)

    def _has_quorum(self) -> bool:
        return self._chooser.is_quorum(self._roster.pending_stores - self._list_missing_stores())

    def _publish_state(self, state: RosterState) -> None:
        self._roster.merge_state(state)
        self._stores.announce(Announcement(has_new_status=True))

    def _handle_roster_change(self) -> None:
        self._start_saving()
        self._update_own_state()

    def _update_own_state(self) -> None:
        """Only this store knows whether it has old rows. The roster may describe an earlier directory with its id."""
        roster, store_id = self._roster, self._store.store_id
        store_ids, claims = frozenset([store_id]), roster.state.select_claims([store_id])
        if self._has_rows:
            if store_id not in roster.state.claiming_stores:
                self._publish_state(RosterState(claims=frozenset([(store_id, self._context.create_random_id())])))
        elif store_id in roster.pending_stores:
            if self._store.has_old_data:
                self._publish_state(RosterState(finished_stores=store_ids, closed_claims=claims))
            elif store_id not in roster.emptied_stores:
                self._publish_state(RosterState(emptied_stores=store_ids, closed_claims=claims))
            elif roster.pending_stores == {store_id} and roster.is_conclusive({store_id}):  # The others had every row.
                self._publish_state(RosterState(forgotten_stores=store_ids))

    def _start_saving(self) -> None:
        if not self._is_saving:
            self._is_saving = True
            self._context.actor.spawn_critical_task(self._save_roster())

    async def _save_roster(self) -> None:
        saved_state = None
        while saved_state is not (state := self._roster.state):
            try:
                await self._store.write_metadata(ROSTER_KEY, state)
                saved_state = state
            except DiskError:
                await asyncio.sleep(RETRY_INTERVAL_S)
        self._is_saving = False

    async def _import_local_rows(self) -> None:
        store, clock = self._store, self._context.clock
        expiry_task = self._context.actor.spawn_critical_task(self._erase_expired_rows())
        await self._wait_for_groups()
        is_first_pass = True
        while store.has_old_data:
            started_at = clock.now()
            with suppress(DiskError):
                await self._old_stores.prepare_rows()
                for only_unfinished in (True, False):
                    await self._import_pass(only_unfinished, only_own_share=is_first_pass)
                is_first_pass = False
                if not await store.run_transaction(old_rows.has_rows) and store.has_old_data:
                    self._roster.merge_state(RosterState(finish_times={store.store_id: clock.get_unix_time()}))
                    self._context.environment.log.write_event("request_log_import_finished", store_id=store.store_id)
                    break
            # A pass that must wait for a store is repeated at half the load at most.
            await asyncio.sleep(RETRY_INTERVAL_S + (clock.now() - started_at if self._list_missing_stores() else 0.0))
        self._has_rows = False
        self._update_own_state()
        expiry_task.cancel()

    async def _wait_for_groups(self) -> None:
        roster, clock = self._roster, self._context.clock
        waiting_since = clock.now()
        while not roster.state.views and self._store.has_old_data:
            store_ids = sorted(roster.pending_stores - self._list_missing_stores())
            # A store that has not answered yet may know stores that the outdated ones do not.
            if self._stores.is_discovering or not self._has_quorum():
                waiting_since = clock.now()
            elif clock.now() - waiting_since >= store_ids.index(self._store.store_id) * RETRY_INTERVAL_S:
                with suppress(UnavailableError):
                    await self._chooser.choose_groups()
                waiting_since = clock.now() + RETRY_INTERVAL_S * self._context.environment.random.random()
            await asyncio.sleep(QUORUM_POLL_INTERVAL_S)

    async def _import_pass(self, only_unfinished: bool, only_own_share: bool) -> None:
        async def import_row(request_id: str) -> None:
            with suppress(UnavailableError):
                await self.import_request(request_id, may_use_reserve=False)

        list_rows, after_number = partial(old_rows.list_rows, only_unfinished=only_unfinished), 0
        while page := await self._store.run_transaction(partial(list_rows, after_number=after_number)):
            after_number = page[-1][0]
            request_ids = [key for _, key, holders in page if not only_own_share or self._is_own_share(key, holders)]
            await asyncio.gather(*map(import_row, request_ids))

    def _is_own_share(self, request_id: str, holders: str) -> bool:
        """The holders divide their rows, so that they rarely compete for a register."""
        store_ids = [store_id for store_id in holders.split(",") if self._stores.get_peer(store_id)]
        return not store_ids or store_ids[zlib.adler32(request_id.encode()) % len(store_ids)] == self._store.store_id

    async def _erase_expired_rows(self) -> None:
        """The import may wait for longer than `retention_s`."""
        while True:
            with suppress(DiskError):
                await self._old_stores.prepare_rows()
                erase_rows = partial(old_rows.erase_expired_rows, clock=self._old_stores.get_old_clock())
                while await self._store.run_transaction(erase_rows):
                    self._store.has_erased_content = True
            await asyncio.sleep(RETRY_INTERVAL_S)
