"""Writes a copy to its holders, and waits for two fsyncs (I7)."""

import asyncio

from msgspec.structs import replace

from stagewire.actor import CallError
from stagewire.entry.copies import (
    QUORUM_SIZE,
    REPLICA_COUNT,
    RequestCopy,
    StoreId,
    StoreSet,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.disk import DiskError
from stagewire.entry.errors import UnavailableError
from stagewire.entry.log_context import LogContext
from stagewire.entry.log_messages import StoreCopy, StoreReply

HEDGE_DELAY_S = 0.1  # Plus two round trips. After this time without a quorum, one more store is written.
WRITE_TIMEOUT_S = 6.0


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


async def store_local_copy(context: LogContext, copy: RequestCopy) -> StoreReply:
    if context.stores.is_draining:
        return StoreReply(False)
    try:
        (merged,) = await context.log.write_copies([copy])
    except DiskError:
        context.handle_copy(copy)  # A cancel must stop this node's driver, even if only other stores record it.
        return StoreReply(False)
    context.handle_copy(merged)
    return StoreReply(True, merged if merged.precedence > copy.precedence else None)


class QuorumWrite:
    def __init__(self, context: LogContext, copy: RequestCopy) -> None:
        self._context = context
        self._copy = copy
        self._recorded_on: StoreSet = ()
        self._targets: list[StoreId] = []
        self._pending_count = 0
        self._has_changed = asyncio.Event()

    async def wait_for_quorum(self) -> RequestCopy:
        """Return the copy as two stores fsynced it. The write to a slower holder continues in the background."""
        context, clock = self._context, self._context.clock
        for store_id in self._copy.holders:
            if store_id == context.log.store_id or store_id in context.stores.responsive_peers:
                self._start_write(store_id)
        hedge_delay_s = HEDGE_DELAY_S + 2 * context.stores.get_max_round_trip_s(self._copy.holders)
        hedge_at, deadline = clock.now() + hedge_delay_s, clock.now() + WRITE_TIMEOUT_S
        while len(self._recorded_on) < QUORUM_SIZE:
            now = clock.now()
            if now >= deadline:
                raise create_quorum_error(len(self._recorded_on))
            while len(self._recorded_on) + self._pending_count < QUORUM_SIZE:
                if not self._add_holder():
                    raise create_quorum_error(len(self._recorded_on) + self._pending_count)
            if now >= hedge_at:
                self._add_holder()
                hedge_delay_s *= 2
                hedge_at = now + hedge_delay_s
            await context.wait_for_event(self._has_changed, min(hedge_at, deadline) - now + 0.002)
        return self._copy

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
        self._context.actor.spawn_task(self._write_copy(store_id))

    async def _write_copy(self, store_id: StoreId) -> None:
        try:
            reply = await self._send_copy(store_id)
            if reply.is_stored:
                self._recorded_on = merge_store_sets(self._recorded_on, [store_id])
                self._copy = replace(self._copy, recorded_on=merge_store_sets(self._copy.recorded_on, [store_id]))
                if reply.superseding_copy is not None:
                    self._copy = merge_copies(self._copy, reply.superseding_copy, self._context.clock.get_unix_time())
                self._context.handle_copy(self._copy)
        finally:
            self._pending_count -= 1
            self._has_changed.set()

    async def _send_copy(self, store_id: StoreId) -> StoreReply:
        context = self._context
        if store_id == context.log.store_id:
            return await store_local_copy(context, self._copy)
        if peer := context.stores.responsive_peers.get(store_id):
            try:
                return await context.actor.call(peer.address, StoreCopy(self._copy), StoreReply, peer.timeout_s)
            except CallError:
                peer.sync_requested.set()
        return StoreReply(False)
