"""Writes a copy to its holders, and waits for two fsyncs (I7)."""

import asyncio
import statistics
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

import xxhash
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.batching import Batcher
from stagewire.entry.request_log.copies import (
    QUORUM_SIZE,
    REPLICA_COUNT,
    RequestCopy,
    StoreId,
    StoreSet,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import StoreCopies, StoreReplies, StoreReply
from stagewire.entry.request_log.stores import Peer

HEDGE_DELAY_S = 0.1  # Plus twice the usual time to a quorum. After this time without one, one more store is written.
WRITE_TIMEOUT_S = 6.0
QUORUM_SAMPLE_COUNT = 7


def create_quorum_error(store_count: int) -> UnavailableError:
    return UnavailableError(
        "insufficient_entry_nodes",
        f"a request must be recorded on {QUORUM_SIZE} entry nodes, but only {store_count} can record it",
    )


def choose_holders(context: LogContext) -> StoreSet:
    """Return this store, one at the same site for a fast quorum, and one at another site to survive its loss."""
    stores, local_store = context.stores, context.log.store_id
    candidates = stores.list_writable_stores()
    if len(candidates) > REPLICA_COUNT:
        local_site = stores.get_site(local_store)
        context.environment.random.shuffle(candidates)
        candidates.sort(key=lambda store_id: (store_id != local_store, stores.get_site(store_id) != local_site))
        del candidates[REPLICA_COUNT - 1 : -1]
    return tuple(sorted(candidates))


def choose_replacements(
    holders: StoreSet,
    counted_stores: set[StoreId],
    candidates: Iterable[StoreId],
    get_site: Callable[[StoreId], str | None] = lambda store_id: None,
) -> list[StoreId]:
    """Return the stores to add, so that `REPLICA_COUNT` holders at two sites count. Equal views give equal results."""
    counted_holders = counted_stores.intersection(holders)
    sites = set(map(get_site, counted_holders))
    missing_count = max(REPLICA_COUNT - len(counted_holders), 0)
    store_ids = [each for each in candidates if each not in holders and (missing_count or get_site(each) not in sites)]
    store_ids.sort(key=lambda store_id: xxhash.xxh3_64_intdigest("".join((*holders, store_id)).encode()))
    replacements = store_ids[:missing_count]
    sites.update(map(get_site, replacements))
    if len(sites) == 1 and (remote_store := next((each for each in store_ids if get_site(each) not in sites), None)):
        return [*replacements[:-1], remote_store]
    return replacements


class Replicator:
    def __init__(self, context: LogContext) -> None:
        self._context = context
        self._batcher = Batcher(context.actor, self._send_copies)
        self._tombstone_batcher = Batcher(context.actor, self._send_copies)  # A full disk takes only such batches.
        self._quorum_times_s = deque([0.0], maxlen=QUORUM_SAMPLE_COUNT)

    async def replicate_copy(self, copy: RequestCopy) -> RequestCopy:
        """Return the copy once two stores have fsynced it, or raise `UnavailableError`.

        The write to a slower holder continues in the background.
        """
        write, started_at = self._start_write(copy), self._context.clock.now()
        copy = await write.wait_for_quorum(statistics.median_low(self._quorum_times_s))
        self._quorum_times_s.append(self._context.clock.now() - started_at)
        return copy

    def replicate_in_background(self, copy: RequestCopy) -> None:
        self._start_write(copy)

    async def replicate_tombstone(self, tombstone: RequestCopy) -> None:
        """Wait for every responsive holder too, because a driver serves a resume without asking another store."""
        write = self._start_write(tombstone)
        await write.wait_for_quorum(statistics.median_low(self._quorum_times_s))
        await write.wait_for_replies()

    def _start_write(self, copy: RequestCopy) -> "QuorumWrite":
        write = QuorumWrite(self._context, self._tombstone_batcher if copy.is_tombstone else self._batcher, copy)
        write.write_to_holders()
        return write

    async def store_local_copies(self, copies: list[RequestCopy]) -> list[StoreReply]:
        context, merged_copies = self._context, []
        if not context.stores.is_draining:
            with suppress(DiskError):
                merged_copies = await context.write_copies(copies)
        if not merged_copies:
            for copy in copies:
                context.handle_unstored_copy(copy)
        return [
            StoreReply(None if (merged.precedence, merged.outcome) == (copy.precedence, copy.outcome) else merged)
            for copy, merged in zip(copies, merged_copies, strict=False)
        ]

    async def _send_copies(self, peer: Peer | None, copies: list[RequestCopy]) -> list[StoreReply]:
        if peer is None:
            return await self.store_local_copies(copies)
        timeout_s = self._context.stores.get_call_timeout_s(peer)
        return (await self._context.actor.call(peer.address, StoreCopies(copies), StoreReplies, timeout_s)).replies


class QuorumWrite:
    def __init__(self, context: LogContext, batcher: Batcher[RequestCopy, StoreReply], copy: RequestCopy) -> None:
        self._context = context
        self._batcher = batcher
        self._copy = copy
        self._acknowledgement_count = 0
        self._targets: list[StoreId] = []  # Distinct.
        self._pending_count = 0
        self._has_changed = asyncio.Event()

    def write_to_holders(self) -> None:
        for store_id in self._copy.holders:
            if store_id == self._context.log.store_id or store_id in self._context.stores.responsive_peers:
                self._start_write(store_id)

    async def wait_for_quorum(self, usual_time_s: float) -> RequestCopy:
        context, clock = self._context, self._context.clock
        allowance_s = context.stores.get_stall_allowance_s(())
        usual_time_s = max(usual_time_s, context.stores.get_max_round_trip_s(self._copy.holders))
        hedge_delay_s = HEDGE_DELAY_S + 2 * usual_time_s + allowance_s
        hedge_at = clock.now() + hedge_delay_s
        deadline = clock.now() + WRITE_TIMEOUT_S + context.stores.get_stall_allowance_s()
        while self._acknowledgement_count < QUORUM_SIZE:
            now = clock.now()
            if now >= deadline:
                raise create_quorum_error(self._acknowledgement_count)
            while self._acknowledgement_count + self._pending_count < QUORUM_SIZE:
                if not self._add_holder():
                    raise create_quorum_error(self._acknowledgement_count + self._pending_count)
            if now >= hedge_at:
                self._add_holder()
                hedge_delay_s *= 2
                hedge_at = now + hedge_delay_s
            await context.wait_for_event(self._has_changed, min(hedge_at, deadline) - now + 0.002)
        return self._copy

    async def wait_for_replies(self) -> None:
        """Each call to a peer has a timeout. The local disk has none, so `WRITE_TIMEOUT_S` applies."""
        clock = self._context.clock
        deadline = clock.now() + WRITE_TIMEOUT_S + self._context.stores.get_stall_allowance_s()
        while self._pending_count and (remaining_s := deadline - clock.now()) > 0:
            await self._context.wait_for_event(self._has_changed, remaining_s + 0.002)

    def _add_holder(self) -> bool:
        candidates = [store for store in self._context.stores.list_writable_stores() if store not in self._targets]
        if candidates:
            store_id = self._context.environment.random.choice(candidates)
            self._copy = replace(self._copy, holders=merge_store_sets(self._copy.holders, [store_id]))
            self._start_write(store_id)
        return bool(candidates)

    def _start_write(self, store_id: StoreId) -> None:
        self._targets.append(store_id)
        self._pending_count += 1
        peer = None if store_id == self._context.log.store_id else self._context.stores.responsive_peers[store_id]
        self._batcher.submit_item(peer, self._copy, partial(self._handle_reply, store_id), len(self._copy.record))

    def _handle_reply(self, store_id: StoreId, reply: StoreReply | None) -> None:
        self._pending_count -= 1
        if reply is not None:
            self._acknowledgement_count += 1
            self._copy = replace(self._copy, recorded_on=merge_store_sets(self._copy.recorded_on, [store_id]))
            if reply.superseding_copy is not None:
                self._copy = merge_copies(self._copy, reply.superseding_copy, self._context.clock.get_unix_time())
            self._context.handle_copy(self._copy)
        if reply is None or self._acknowledgement_count >= QUORUM_SIZE:
            self._has_changed.set()
