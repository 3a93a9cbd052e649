"""Copies decided rows between stores. The receiver compares digests, and fetches what it lacks."""

import asyncio
import math
from collections.abc import Sequence
from functools import partial

from stagewire.actor import CallError
from stagewire.entry.request_log import tables
from stagewire.entry.request_log.directory import Peer
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.disk_space import DECISION_RESERVE_FRACTION, ERASURE_RESERVE_FRACTION
from stagewire.entry.request_log.large_calls import FETCH_LANE
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
    Done,
    FetchRows,
    ListRows,
    PullRows,
    Replies,
    RowCursor,
    RowsReply,
    StageRows,
    SummariesReply,
)
from stagewire.entry.request_log.registers import Register
from stagewire.entry.request_log.store_calls import QuorumError
from stagewire.entry.request_log.views import View

MAX_CONCURRENT_FETCHES = 4
FULL_STORE_DELAY_S = 600.0  # A store that a copy has filled keeps the rows, or it would at once copy them again.
PULL_TIMEOUT_S = 600.0  # The call fails earlier if its peer stops answering. A retry copies only the remainder.


class RowTransfer:
    def __init__(self, context: LogContext) -> None:
        self.fetched_row_count = 0
        self.fetching_count = 0  # Of the pulls that have found missing rows.
        self.invitation_times: dict[str, float] = {}  # When a group last had this store copy its rows.
        self._context = context
        self._fetch_semaphore = asyncio.Semaphore(MAX_CONCURRENT_FETCHES)

    async def pull_rows(self, view: View, source: Peer, incarnation: int, *, adds_rows: bool = True) -> bool:
        """Return whether this store now has every decided row that `source` had in `view` when this was called.

        Without `adds_rows`, it only updates the rows that it has. A store that is not writable uses its reserve.
        """
        if source is self._context.stores.local_peer:
            return True
        reserve_fraction = 0.0 if self._context.store.is_writable else DECISION_RESERVE_FRACTION
        cursor: RowCursor | None = (0, 0, "")
        try:
            while cursor is not None:
                cursor = await self._pull_page(view, source, incarnation, cursor, adds_rows, reserve_fraction)
        except (QuorumError, DiskError):
            return False
        return True

    async def push_rows(
        self, view: View, peer: Peer, incarnation: int, stage: StageRows | None = None, *, must_verify: bool = False
    ) -> bool:
        """Return whether `peer` has performed `stage`, and has every decided row of this store's `incarnation`."""
        context = self._context
        message = PullRows(context.views.get_timed_view(view.group_id), incarnation, stage, must_verify)
        if message.view.view.view_id != view.view_id:
            return False
        try:
            if peer is context.stores.local_peer:
                reply = await self.answer_pull(peer, message)
            else:
                reply = await context.actor.call(peer.log_address, message, Replies, PULL_TIMEOUT_S, FETCH_LANE)
        except CallError:
            return False
        context.views.learn_views(reply.views, peer.store_id)
        return reply.replies == [Done()]

    async def answer_pull(self, source: Peer | None, message: PullRows) -> Replies:
        """Staging comes first, because a former member deletes rows only while it has none staged."""
        context, view = self._context, message.view.view
        context.views.learn_views([message.view], source.store_id if source else "")
        is_done = (
            source is not None
            and context.views.views[view.group_id].view_id == view.view_id
            and (message.stage is None or await context.rows.run_operations([message.stage]) == [Done()])
        )
        if source is not None and is_done:
            self.invitation_times[view.group_id] = math.inf
            try:
                is_intact = not message.must_verify or await self._verify_rows(view.group_id)
                is_done = is_intact and await self.pull_rows(view, source, message.incarnation)
            finally:
                delay_s = 0.0 if context.store.is_writable else FULL_STORE_DELAY_S
                self.invitation_times[view.group_id] = context.clock.now() + delay_s
        return Replies(context.views.list_corrections([message.view]), [Done() if is_done else None])

    async def _verify_rows(self, group_id: str) -> bool:
        store, key = self._context.store, ""
        try:
            while key := await store.run_transaction(
                partial(tables.verify_group_rows, group_id=group_id, after_key=key)
            ):
                pass
        except DiskError:
            return False
        return True

    async def _pull_page(
        self, view: View, source: Peer, incarnation: int, cursor: RowCursor, adds_rows: bool, reserve_fraction: float
    ) -> RowCursor | None:
        group_id, rows, calls = view.group_id, self._context.rows, self._context.calls
        digests = await rows.run_transaction([group_id], lambda each: tables.read_digests(each.connection, view))
        page = await calls.call_store(
            source, ListRows(group_id, view.view_id, incarnation, digests, cursor), SummariesReply
        )
        if page.summaries == "[]":
            return page.cursor
        async with self._fetch_semaphore:
            keys = await rows.run_transaction(
                [group_id], lambda each: tables.find_outdated_keys(each.connection, group_id, page.summaries, adds_rows)
            )
            self.fetching_count += bool(keys)
            try:
                remaining_keys = keys
                while remaining_keys:
                    fetch = FetchRows(group_id, view.view_id, incarnation, remaining_keys[: tables.PAGE_ROW_COUNT])
                    reply = await calls.call_store(source, fetch, RowsReply)
                    await self._store_rows(group_id, reply.registers, reserve_fraction)
                    is_full_page = reply.byte_count >= tables.PAGE_BYTES
                    key_count = fetch.keys.index(reply.registers[-1].key) + 1 if is_full_page else len(fetch.keys)
                    remaining_keys = remaining_keys[key_count:]
            finally:
                self.fetching_count -= bool(keys)
        return page.cursor

    async def _store_rows(self, group_id: str, registers: Sequence[Register], reserve_fraction: float) -> None:
        if reserve_fraction and all(register.value and register.value.erasure_reason for register in registers):
            reserve_fraction = ERASURE_RESERVE_FRACTION
        await self._context.rows.run_transaction(
            [group_id], lambda acceptor: acceptor.store_decided_rows(group_id, registers), reserve_fraction
        )
        self.fetched_row_count += len(registers)
