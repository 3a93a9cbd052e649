"""Imports the rows that this store has from another history of a group into the history that has won."""

import asyncio
import enum
import itertools
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import load_record
from stagewire.entry.request_log import tables, view_change
from stagewire.entry.request_log.acceptor import Acceptor
from stagewire.entry.request_log.directory import wait_for_event
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, get_lifetime_s
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Announcement, ListRequests, RowsReply
from stagewire.entry.request_log.proposer import RETRY_TIMEOUT_S, Proposer
from stagewire.entry.request_log.registers import Register, RowState, Value
from stagewire.entry.request_log.store_calls import QuorumError
from stagewire.entry.request_log.tables import Row, Segment
from stagewire.entry.request_log.view_change import ViewChanger
from stagewire.entry.request_log.views import View

CHECK_INTERVAL_S = 1.0
RETRY_DELAY_S = 0.1
REVISIT_INTERVAL_S = 10.0  # For a segment whose remaining rows are withheld, or have only one other copy.
MAX_CONCURRENT_PAGE_COUNT = 8


class _Verdict(enum.Enum):
    HELD = enum.auto()  # A majority has the row, or a value that outranks it.
    OBSOLETE = enum.auto()  # The row has no content that a client may still read.
    WITHHELD = enum.auto()  # The group may have erased this request, and dropped its tombstone.


class SegmentImporter:
    def __init__(self, context: LogContext, proposer: Proposer, view_changer: ViewChanger) -> None:
        self._context, self._proposer, self._view_changer = context, proposer, view_changer
        self._views, self._rows, self._pending_imports = context.views, context.rows, context.pending_imports
        self._check_requested = asyncio.Event()
        self._running_groups: set[str] = set()
        self._withheld_keys: dict[str, set[str]] = {}  # By segment id.
        self._page_semaphore = asyncio.Semaphore(MAX_CONCURRENT_PAGE_COUNT)
        self._views.subscribers.append(self._handle_view)

    def count_withheld_rows(self) -> int:
        return sum(map(len, self._withheld_keys.values()))

    async def import_segments(self) -> None:
        while True:
            for group_id, state in self._rows.groups.items():
                has_rows = state.old_segments or self._pending_imports.has_local_rows(group_id)
                if has_rows and group_id not in self._running_groups:
                    self._running_groups.add(group_id)
                    self._context.actor.spawn_critical_task(self._import_group(group_id))
            await wait_for_event(self._context.clock, self._check_requested, CHECK_INTERVAL_S)

    def _handle_view(self, view: View) -> None:
        if self._pending_imports.has_local_rows(view.group_id):
            self._check_requested.set()

    async def _import_group(self, group_id: str) -> None:
        delay_s = RETRY_DELAY_S
        while True:
            view = self._views.views[group_id]
            with suppress(DiskError, QuorumError, UnavailableError):
                await self._rows.run_transaction([group_id], lambda acceptor: None)  # It adopts the view.
                await self._import_all_segments(view)
            if not self._pending_imports.has_local_rows(group_id):
                state = self._rows.groups.get(group_id)  # A repair or a reset of the database may have dropped it.
                if state is None or not state.old_segments:
                    break
                delay_s = REVISIT_INTERVAL_S
            await self._context.calls.wait_for_successor(view, delay_s)
            delay_s = min(2 * delay_s, CHECK_INTERVAL_S)
        self._running_groups.remove(group_id)

    async def _import_all_segments(self, view: View) -> None:
        group_id = view.group_id
        is_announced = self._context.store.is_writable and bool(self._pending_imports.list_local_segments(group_id))

        def begin_page() -> None:
            if is_announced:
                self._announce_import(group_id, RETRY_TIMEOUT_S)
            if view.members and not self._context.groups.has_majority(view):
                raise QuorumError

        for segment in self._rows.groups[group_id].old_segments:
            if segment.dropped_until_ms:
                await self._erase_dropped_requests(view, segment, begin_page)
            after_key: str | None = ""
            while after_key is not None:
                begin_page()
                async with self._page_semaphore:
                    after_key = await self._import_page(view, segment, after_key)
            self._pending_imports.offered_segments[segment.segment_id] = view.history_id
        if is_announced:
            self._announce_import(group_id, 0.0)

    async def _erase_dropped_requests(self, view: View, segment: Segment, begin_page: Callable[[], None]) -> None:
        """Erase the requests of `view` whose tombstones the segment's history has dropped, and so cannot import."""
        context, listed_count = self._context, 0
        for member in view.members:
            peer = context.stores.get_peer(member.store_id)
            if listed_count < view.majority and peer and peer.status.incarnation == member.incarnation:
                listing = ListRequests(view.group_id, view.view_id, "")
                begin_page()
                while registers := (await context.calls.call_store(peer, listing, RowsReply)).registers:
                    async with self._page_semaphore:
                        await self._erase_dropped_page(view, segment, registers)
                    listing = replace(listing, after_key=registers[-1].key)
                    begin_page()
                listed_count += 1
        if view.members and listed_count < view.majority:
            raise QuorumError
        release_segment = partial(Acceptor.release_segment, group_id=view.group_id, segment=segment)
        await self._rows.run_transaction([view.group_id], release_segment)

    async def _erase_dropped_page(self, view: View, segment: Segment, registers: list[Register]) -> None:
        values = {
            each.key: value
            for each in registers
            if (value := each.value)
            and not (value.erasure_reason or value.is_from_closed_group)
            and 0 < value.created_at_ms <= segment.dropped_until_ms
        }

        def list_dropped_keys(acceptor: Acceptor) -> set[str]:
            if segment not in acceptor.groups[view.group_id].old_segments:  # A repair has dropped some of its rows.
                return set()
            keys = [(segment.segment_id, key) for key in values]
            return values.keys() - {
                row.key for row in tables.read_rows(acceptor.connection, keys, includes_staged=True)
            }

        async def erase_request(key: str) -> bool:
            time_ms = max(values[key].expires_at_ms, int(1000 * self._views.get_time_s(view.group_id)), 1)
            with suppress(QuorumError):
                tombstone = replace(values[key], expires_at_ms=time_ms).erase("expired")
                await self._proposer.write_decided_value(view, key, tombstone)
                return True
            return False

        keys = sorted(await self._rows.run_transaction([view.group_id], list_dropped_keys))
        if not all(await asyncio.gather(*map(erase_request, keys))):
            raise QuorumError

    def _announce_import(self, group_id: str, duration_s: float) -> None:
        timed_views = (self._views.get_timed_view(group_id),)
        self._context.stores.announce(Announcement(timed_views, import_duration_s=duration_s))

    async def _import_page(self, view: View, segment: Segment, after_key: str) -> str | None:
        """Return the page's last key, or None if it was empty. Delete the rows that the group no longer needs."""
        group_id, store = view.group_id, self._context.store
        page = await store.run_transaction(
            partial(tables.read_segment_rows, segment_id=segment.segment_id, after_key=after_key)
        )
        registers = [_choose_register(list(rows)) for _, rows in itertools.groupby(page, lambda row: row.key)]
        verdicts = await asyncio.gather(*(self._try_import(view, segment, each) for each in registers))
        if self._views.views[group_id].view_id != view.view_id:
            raise QuorumError
        keys = []
        for register, verdict in zip(registers, verdicts, strict=True):
            self._report_row(group_id, segment, register, verdict is _Verdict.WITHHELD)
            if verdict is _Verdict.OBSOLETE or (verdict is _Verdict.HELD and len(view.members) >= MIN_STORE_COUNT):
                keys.append(register.key)
        drop_rows = partial(Acceptor.drop_imported_rows, group_id=group_id, segment=segment, keys=keys)
        with suppress(DiskError):  # The next pass deletes them.
            while await self._rows.run_transaction([group_id], drop_rows):
                store.has_erased_content = True
        if None in verdicts:
            raise QuorumError
        return page[-1].key if page else None

    def _report_row(self, group_id: str, segment: Segment, register: Register, is_withheld: bool) -> None:
        keys = self._withheld_keys.setdefault(segment.segment_id, set())
        if not is_withheld:
            keys.discard(register.key)
        elif register.key not in keys and register.value:
            keys.add(register.key)
            request_id = register.value.format_request_id(register.key, group_id)
            self._context.environment.log.write_event("request_log_row_withheld", request_id=request_id)

    async def _try_import(self, view: View, segment: Segment, register: Register) -> _Verdict | None:
        with suppress(QuorumError, UnavailableError):
            return await self._import_register(view, segment, register)
        return None

    async def _import_register(self, view: View, segment: Segment, register: Register) -> _Verdict:
        """Its verdict holds only if `view` is still the latest one afterwards."""
        if register.value is None:
            return _Verdict.OBSOLETE
        group_id, key = view.group_id, register.key
        known = (await self._proposer.read_register(group_id, key)).value
        if self._views.views[group_id].view_id != view.view_id:
            raise QuorumError
        value = self._translate_value(view, segment, register.value, register.is_decided)
        may_be_dropped = _may_be_dropped(view, segment, register) and (
            segment.shares_lineage or not self._is_recent(view, register)
        )

        def may_be_reused(current: Value | None) -> bool:
            return may_be_dropped and current is not None and _may_be_later_request(current, value)

        if may_be_dropped and known is None and value.erasure_reason == "deleted":
            if await self._may_exist_in_other_group(view, key):  # An imported DELETE would erase that request.
                return _Verdict.OBSOLETE
        elif may_be_dropped and known is None:
            # Intact disks that had a later request also had this one, so the group has erased it.
            is_erased = value.created_at_ms < view.complete_until_ms and segment.shares_lineage
            return _Verdict.OBSOLETE if is_erased else self._withhold_row(segment, register)
        if not view.members:
            self._view_changer.reopen_group(view)
            raise QuorumError

        def change_value(current: Value | None) -> Value | None:
            is_same_view = self._views.views[group_id].view_id == view.view_id
            is_allowed = is_same_view and not may_be_reused(current)
            return value if is_allowed and self._supersedes(value, register.is_decided, current) else current

        if known is None or (not known.expires_at_ms and change_value(known) is value):
            # Paxos orders this value, the other stores' imports, and an outcome that a node is proposing.
            known = (await self._proposer.update_register(group_id, key, change_value)).value
        if known is None:
            raise QuorumError
        if may_be_reused(known):
            return self._withhold_row(segment, register)
        if not known.expires_at_ms:
            return _Verdict.HELD
        if self._supersedes(value, register.is_decided, known):
            if not register.is_decided:  # The key's earlier request still has a row, which no running one can replace.
                return self._withhold_row(segment, register)
            expires_at_ms = max(value.expires_at_ms, known.expires_at_ms + 1)
            known = replace(value, nonce=max(value.nonce, known.nonce), expires_at_ms=expires_at_ms)  # It outranks it.
        await self._proposer.write_decided_value(view, key, known)  # A read does not wait for these copies.
        return _Verdict.HELD

    async def _may_exist_in_other_group(self, view: View, key: str) -> bool:
        with suppress(UnavailableError):
            other_ids = [each.group_id for each in self._views.list_shard_views(view.shard)]
            for group_id in (each for each in other_ids if each != view.group_id):
                if (value := (await self._proposer.read_register(group_id, key)).value) and not value.erasure_reason:
                    return True
            return False
        return True

    def _is_recent(self, view: View, register: Register) -> bool:
        """Return whether the request was created after the horizon of `view`, by the wall clock.

        After a rollback to format 4, the two group clocks differ by the duration of the first upgrade. A group's clock
        is no faster than the wall clock. The horizon, unlike `retention_s`, reflects all earlier settings.
        """
        if register.value and register.value.body:
            with suppress(msgspec.DecodeError):
                record = load_record(register.value.decode_request("", "").content.record)
                age_s = self._context.stores.get_latest_unix_time() - record.created_at
                return 0 <= age_s < self._views.get_time_s(view.group_id) - view.horizon_ms / 1000
        return False

    def _translate_value(self, view: View, segment: Segment, value: Value, is_decided: bool) -> Value:
        """An answer keeps its remaining retention, which starts only once its outcome is decided."""
        if not value.expires_at_ms:
            return value
        remaining_s = value.expires_at_ms / 1000 - segment.time_s
        if not is_decided:
            remaining_s = get_lifetime_s(self._context.retention_s, not value.is_ephemeral)
        time_s = self._views.estimate_time_s(view.group_id) + max(remaining_s, 0.0)
        value = replace(value, expires_at_ms=max(round(1000 * time_s), 1))
        return value if remaining_s > 0 else value.erase("expired")

    def _supersedes(self, value: Value, is_decided: bool, known: Value | None) -> bool:
        if known is None:
            return True
        # A key is used again only after its tombstone is dropped. Two closer creations were concurrent retries.
        if abs(age_ms := value.created_at_ms - known.created_at_ms) > 1000 * self._context.retention_s:
            return age_ms > 0
        if not known.expires_at_ms:
            return is_decided or (value.nonce == known.nonce and value.expires_at_ms > 0)
        return is_decided and _get_rank(value) > _get_rank(known)

    def _withhold_row(self, segment: Segment, register: Register) -> _Verdict:
        """The row stays on this store for the rest of its retention, in case it is the request's only copy."""
        assert register.value is not None
        remaining_s = self._context.retention_s
        if register.is_decided:
            remaining_s = 0.0 if register.value.erasure_reason else register.value.expires_at_ms / 1000 - segment.time_s
        is_retained = self._context.store.get_time_s() - segment.store_time_s < remaining_s
        return _Verdict.WITHHELD if is_retained else _Verdict.OBSOLETE


def _choose_register(rows: list[Row]) -> Register:
    """Return the most advanced of one key's rows. A staged running row has no body, and counts for nothing."""
    registers = [row.decode_register() for row in rows if row.body or row.state == RowState.ERASED]
    return max(registers, key=lambda each: (each.state, each.ballot), default=Register(rows[0].key))


def _may_be_dropped(view: View, segment: Segment, register: Register) -> bool:
    """Return whether the history of `view` may have dropped a tombstone of the request."""
    assert register.value is not None
    if created_at_ms := register.value.created_at_ms:
        return created_at_ms <= view.watermark_ms
    if not (register.is_decided or segment.shares_lineage):  # The segment's clock may have run on in a stale view.
        return view.horizon_ms > 0
    # An earlier format accepted it. Its outcome, in any history that continues this row, expired no earlier than this.
    return (register.value.expires_at_ms if register.is_decided else 1000 * segment.time_s) < view.horizon_ms


def _may_be_later_request(known: Value, value: Value) -> bool:
    """Return whether `known` may have reused the key of `value`, given that its tombstone may have been dropped."""
    if known.nonce == value.nonce or known.has_bare_id:  # Each history gives an imported request another nonce.
        return False
    if known.created_at_ms and value.created_at_ms:
        return known.created_at_ms - value.created_at_ms > 1000 * view_change.TOMBSTONE_MARGIN_S
    return True


def _get_rank(value: Value) -> int:
    """Two histories may have ended one request differently. What a client asked for outranks the rest."""
    if value.erasure_reason:
        return 3 if value.erasure_reason == "deleted" else 2
    outcome = value.decode_request("", "").content.outcome
    return int(outcome is not None and outcome.status == "cancelled")
