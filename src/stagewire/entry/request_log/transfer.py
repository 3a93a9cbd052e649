"""Copies rows between stores. The receiver compares digests, and fetches what it lacks."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import nullcontext, suppress
from functools import partial

from stagewire.actor import CallError
from stagewire.entry.request_log import tables
from stagewire.entry.request_log.acceptor import Acceptor
from stagewire.entry.request_log.batching import ByteSemaphore, split_items
from stagewire.entry.request_log.directory import Peer
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.disk_space import DECISION_RESERVE_FRACTION, ERASURE_RESERVE_FRACTION
from stagewire.entry.request_log.large_calls import FETCH_LANE
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
    CopyMode,
    Digests,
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

MAX_FETCH_BYTES = 8 * 2**20  # In flight, for all groups. It exceeds the default window of one TCP connection.
MAX_PAGE_BYTES = 2**20
MIN_ROW_BYTES = 2048  # A smaller row counts as this size, which bounds the time that a page takes on the disk's thread.
FULL_STORE_DELAY_S = 600.0  # A store that a copy has filled keeps the rows, or it would at once copy them again.
PULL_TIMEOUT_S = 600.0  # The call fails earlier if its peer stops answering. A retry copies only the remainder.
FIRST_CURSOR: RowCursor = (0, 0, "")


class RowTransfer:
    def __init__(self, context: LogContext) -> None:
        self.fetched_row_count = 0
        self.fetching_count = 0  # Of the pulls that have found missing rows.
        self.invitation_counts: Counter[str] = Counter()  # The `PullRows` in progress for each group.
        self.invitation_times: dict[str, float] = {}  # When the last one ended.
        self._context = context
        self._fetch_semaphore = ByteSemaphore(MAX_FETCH_BYTES)
        self._group_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # Or each source sends each row.

    async def pull_rows(self, view: View, source: Peer, incarnation: int, mode: CopyMode) -> bool:
        """Return whether this store now has the rows that `source` had in `view` when this was called.

        A store that is not writable uses its reserve.
        """
        if source is self._context.stores.local_peer:
            return True
        reserve_fraction = 0.0 if self._context.store.is_writable else DECISION_RESERVE_FRACTION
        cursor: RowCursor | None = FIRST_CURSOR
        try:
            while cursor is not None:
                cursor = await self._pull_page(view, source, incarnation, cursor, mode, reserve_fraction)
        except (QuorumError, DiskError):
            return False
        return True

    async def push_rows(
        self,
        view: View,
        peer: Peer,
        incarnation: int,
        mode: CopyMode,
        stage: StageRows | None = None,
        *,
        must_verify: bool = False,
    ) -> bool:
        """Return whether `peer` has the rows of this store's `incarnation`, and has performed `stage`."""
        context = self._context
        if mode is not CopyMode.ALL and not await self._verify_digests(view.group_id):  # No vote follows this copy.
            return False
        message = PullRows(context.views.get_timed_view(view.group_id), incarnation, mode, stage, must_verify)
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
        """A former member deletes no rows meanwhile, and none while it has staged ones."""
        context, view, is_done = self._context, message.view.view, False
        context.views.learn_views([message.view], source.store_id if source else "")
        if source is not None and context.views.views[view.group_id].view_id == view.view_id:
            self.invitation_counts[view.group_id] += 1
            try:
                is_done = (
                    (not message.must_verify or await self._verify_rows(view.group_id))
                    and await self.pull_rows(view, source, message.incarnation, message.mode)
                    and (message.stage is None or await self.stage_rows(context.stores.local_peer, message.stage))
                )
            finally:
                self.invitation_counts[view.group_id] -= 1
                delay_s = 0.0 if context.store.is_writable else FULL_STORE_DELAY_S
                self.invitation_times[view.group_id] = context.clock.now() + delay_s
        return Replies(context.views.list_corrections([message.view]), [Done() if is_done else None])

    async def stage_rows(self, peer: Peer, stage: StageRows) -> bool:
        with suppress(QuorumError):
            await self._context.calls.call_store(peer, stage, Done)
            return True
        return False

    async def _verify_digests(self, group_id: str) -> bool:
        """A copy lists only the rows that they count."""
        with suppress(DiskError):
            await self._context.rows.run_transaction(
                [group_id],
                lambda each: tables.read_digests(each.connection, each.groups[group_id], must_cover_rows=True),
            )
            return True
        return False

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
        self, view: View, source: Peer, incarnation: int, cursor: RowCursor, mode: CopyMode, reserve_fraction: float
    ) -> RowCursor | None:
        """The first page lists the running rows, so one that is decided meanwhile is not missed."""
        group_id, rows, calls = view.group_id, self._context.rows, self._context.calls
        is_sealed, includes_running = mode is CopyMode.SEALED, mode >= CopyMode.ALL and cursor == FIRST_CURSOR

        def read_digests(acceptor: Acceptor) -> Digests:
            return tables.read_digests(acceptor.connection, acceptor.groups[group_id])

        digests = await rows.run_transaction([group_id], read_digests)
        listing = ListRows(group_id, view.view_id, incarnation, digests, cursor, includes_running)
        page = await calls.call_store(source, listing, SummariesReply)

        def count_bytes(key: str) -> int:
            return max(sizes[key], MIN_ROW_BYTES)

        async def fetch_rows(keys: list[str]) -> bool:
            fetch = FetchRows(group_id, view.view_id, incarnation, keys, sum(map(count_bytes, keys)))
            async with nullcontext() if is_sealed else self._fetch_semaphore.reserve_bytes(fetch.byte_count):
                with suppress(QuorumError, DiskError):
                    reply = await calls.call_store(source, fetch, RowsReply)
                    await self._store_rows(view, reply.registers, reserve_fraction)
                    return True
            return False

        if page.summaries == "[]" and not page.running_sizes:
            return page.cursor
        async with nullcontext() if is_sealed else self._group_locks[group_id]:
            find_rows = partial(
                Acceptor.find_missing_rows, group_id=group_id, page=page, adds_rows=mode > CopyMode.UPDATE
            )
            if sizes := await rows.run_transaction([group_id], find_rows):
                self.fetching_count += 1
                try:
                    if not all(await asyncio.gather(*map(fetch_rows, split_items(sizes, count_bytes, MAX_PAGE_BYTES)))):
                        raise QuorumError
                finally:
                    self.fetching_count -= 1
        return page.cursor

    async def _store_rows(self, view: View, registers: Sequence[Register], reserve_fraction: float) -> None:
        if reserve_fraction and all(register.value and register.value.erasure_reason for register in registers):
            reserve_fraction = ERASURE_RESERVE_FRACTION
        await self._context.rows.run_transaction(
            [view.group_id], lambda acceptor: acceptor.store_rows(view, registers), reserve_fraction
        )
        self.fetched_row_count += len(registers)
