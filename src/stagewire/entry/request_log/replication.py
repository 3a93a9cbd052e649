"""Writes a copy to its holders, and waits for two fsyncs (I7)."""

import asyncio
import statistics
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from functools import partial

import xxhash
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.batching import Batcher, split_items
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
from stagewire.entry.request_log.stores import CALL_TIMEOUT_S, Peer
from stagewire.entry.request_log.synchronizer import SYNC_INTERVAL_S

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
        # A store that refuses new requests still takes decisions and tombstones, so each kind has its own batches.
        self._batchers: dict[tuple[bool, bool], Batcher[RequestCopy, StoreReply]] = defaultdict(
            lambda: Batcher(context.actor, self._send_copies)
        )
        self._quorum_times_s = deque([0.0], maxlen=QUORUM_SAMPLE_COUNT)

    async def replicate_copy(self, copy: RequestCopy) -> RequestCopy:
        """Return the copy once two stores have fsynced it, or raise `UnavailableError`.

        The write to a slower holder continues in the background.
        """
        write, started_at = self.start_write(copy, copy.holders), self._context.clock.now()
        copy = await write.wait_for_quorum(statistics.median_low(self._quorum_times_s))
        self._quorum_times_s.append(self._context.clock.now() - started_at)
        return copy

    def replicate_in_background(self, copy: RequestCopy) -> None:
        self.start_write(copy, copy.holders)

    async def replicate_tombstone(self, tombstone: RequestCopy) -> None:
        """Wait for every responsive holder too, because a resume does not wait for every store."""
        write = self.start_write(tombstone, tombstone.holders)
        confirmed = await write.wait_for_quorum(statistics.median_low(self._quorum_times_s))
        write = self.start_write(confirmed, confirmed.holders)  # Its `recorded_on` lets one store answer 404 alone.
        timeout_s = WRITE_TIMEOUT_S + self._context.stores.get_stall_allowance_s()
        await write.wait_for_replies(self._context.clock.now() + timeout_s)
        await self._wait_for_leases(set(confirmed.holders).difference(write.copy.recorded_on))

    async def _wait_for_leases(self, store_ids: set[StoreId]) -> None:
        """A reset fails a call at once, although the store may be alive, and its `ResumeLease` valid."""
        stores = self._context.stores
        if reply_times := [time for store_id, time in stores.last_reply_times.items() if store_id in store_ids]:
            # The store may also have received the sync that followed its last reply.
            expires_at = max(reply_times) + SYNC_INTERVAL_S + CALL_TIMEOUT_S + stores.get_stall_allowance_s(())
            if (remaining_s := expires_at - self._context.clock.now()) > 0:
                await asyncio.sleep(remaining_s)

    def start_write(self, copy: RequestCopy, store_ids: StoreSet) -> "QuorumWrite":
        write = QuorumWrite(self._context, self._batchers[copy.has_decision, copy.is_tombstone], copy)
        for store_id in store_ids:
            write.write_to_store(store_id)
        return write

    async def store_local_copies(self, copies: list[RequestCopy]) -> list[StoreReply]:
        """A promise includes the tokens and the completion that this node has only in memory."""
        context = self._context
        if context.stores.is_draining and not all(copy.has_decision for copy in copies):
            return []
        try:
            merged_copies = await context.write_copies(
                [context.merge_unstored_progress(copy) if copy.ballot[0] > 0 else copy for copy in copies]
            )
        except DiskError:
            return []
        replies = map(_create_reply, copies, merged_copies)
        return next(split_items(replies, lambda reply: copy.byte_count if (copy := reply.superseding_copy) else 0))

    async def _send_copies(self, peer: Peer | None, copies: list[RequestCopy]) -> list[StoreReply]:
        if peer is None:
            return await self.store_local_copies(copies)
        timeout_s = self._context.stores.get_call_timeout_s(peer)
        return (await self._context.actor.call(peer.address, StoreCopies(copies), StoreReplies, timeout_s)).replies


def _create_reply(copy: RequestCopy, merged: RequestCopy) -> StoreReply:
    has_news = replace(merged, recorded_on=copy.recorded_on, age_s=copy.age_s) != copy
    return StoreReply(merged if has_news else None)


class QuorumWrite:
    def __init__(self, context: LogContext, batcher: Batcher[RequestCopy, StoreReply], copy: RequestCopy) -> None:
        self.copy = copy  # Merged with every reply.
        self.acknowledging_stores: list[StoreId] = []
        self._context = context
        self._batcher = batcher
        self._targets: list[StoreId] = []  # Distinct.
        self._pending_count = 0
        self._has_changed = asyncio.Event()

    def write_to_store(self, store_id: StoreId) -> None:
        """A silent store is not awaited. It still gets an outcome, because possibly only its disk hangs."""
        context, copy = self._context, self.copy
        peers = [peer for peer in context.stores.peers.values() if peer.store_id == store_id]
        if context.is_store_silent(store_id):
            if copy.outcome is not None and peers:
                self._batcher.submit_item(peers[-1], copy, lambda reply: None, copy.byte_count)
            return
        self._targets.append(store_id)
        self._pending_count += 1
        peer = None if store_id == context.log.store_id else context.stores.responsive_peers.get(store_id) or peers[-1]
        self._batcher.submit_item(peer, copy, partial(self._handle_reply, store_id, copy), copy.byte_count)

    async def wait_for_quorum(self, usual_time_s: float) -> RequestCopy:
        context, clock = self._context, self._context.clock
        allowance_s = context.stores.get_stall_allowance_s(())
        usual_time_s = max(usual_time_s, context.stores.get_max_round_trip_s(self.copy.holders))
        hedge_delay_s = HEDGE_DELAY_S + 2 * usual_time_s + allowance_s
        hedge_at = clock.now() + hedge_delay_s
        deadline = clock.now() + WRITE_TIMEOUT_S + context.stores.get_stall_allowance_s()
        while len(self.acknowledging_stores) < QUORUM_SIZE:
            now = clock.now()
            if now >= deadline:
                raise create_quorum_error(len(self.acknowledging_stores))
            while len(self.acknowledging_stores) + self._pending_count < QUORUM_SIZE:
                if not self._add_holder():
                    raise create_quorum_error(len(self.acknowledging_stores) + self._pending_count)
            if now >= hedge_at:
                self._add_holder()
                hedge_delay_s *= 2
                hedge_at = now + hedge_delay_s
            await context.wait_for_event(self._has_changed, min(hedge_at, deadline) - now + 0.002)
        return self.copy

    async def wait_for_replies(self, deadline: float, is_decided: Callable[[], bool] = lambda: False) -> bool:
        """Wait until `is_decided`, or until each store has replied or failed. Return False if `deadline` is earlier."""
        while self._pending_count and not is_decided():
            if (remaining_s := deadline - self._context.clock.now()) <= 0:
                return False
            await self._context.wait_for_event(self._has_changed, remaining_s + 0.002)
        return True

    def _add_holder(self) -> bool:
        candidates = [store for store in self._context.stores.list_writable_stores() if store not in self._targets]
        if candidates:
            store_id = self._context.environment.random.choice(candidates)
            self.copy = replace(self.copy, holders=merge_store_sets(self.copy.holders, [store_id]))
            self.write_to_store(store_id)
        return bool(candidates)

    def _handle_reply(self, store_id: StoreId, sent_copy: RequestCopy, reply: StoreReply | None) -> None:
        self._pending_count -= 1
        if reply is not None:
            self.acknowledging_stores.append(store_id)
            if sent_copy.is_tombstone == self.copy.is_tombstone:  # An earlier reply may have changed that.
                self.copy = replace(self.copy, recorded_on=merge_store_sets(self.copy.recorded_on, [store_id]))
            if reply.superseding_copy is not None:  # In a tie, the stored record wins, and reveals a second acceptance.
                self.copy = merge_copies(reply.superseding_copy, self.copy)
            self._context.handle_peer_copy(self.copy)
        self._has_changed.set()
