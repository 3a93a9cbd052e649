"""Asks every store for a request, and decides whether its absence is proven (I7)."""

import asyncio
import dataclasses
import enum
from collections.abc import Collection
from functools import partial, reduce

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.request_log.batching import Batcher
from stagewire.entry.request_log.copies import (
    QUORUM_SIZE,
    RequestCopy,
    StoreId,
    StoreSet,
    is_recoverable_failure,
    is_stale_failure,
    merge_copies,
)
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import DriverStatus, LookupReply
from stagewire.entry.stall_timer import advance_checkpoint

STRAGGLER_TIMEOUT_S = 0.1  # For further replies, once the answer no longer depends on them.
LOOKUP_TIMEOUT_S = 1.0  # Plus two round trips and the stall allowance.


class LookupMode(enum.Enum):
    SUBMIT = enum.auto()  # The request is probably new, and missing it only repeats work.
    RESUME = enum.auto()  # A client is waiting for its next token.
    INSPECT = enum.auto()  # The result should include the driver's tokens and every holder.


@dataclasses.dataclass(frozen=True, slots=True)
class LookupResult:
    copy: RequestCopy | None
    checkpoint: Checkpoint
    driver: DriverStatus | None
    is_conclusive: bool  # The replies include everything that was ever fsynced on two stores of the roster.
    is_complete: bool  # Every store answered. Only then is a missing request absent.
    is_unsynced: bool  # The only copy is on a store that has not synced with another holder since its restart.
    answering_stores: StoreSet = ()

    def discard_stale_failure(self, client_token_count: int) -> "LookupResult":
        """Remove a `stage_unavailable` outcome if the client received a later token from another driver."""
        if self.copy is None or not is_stale_failure(self.copy, client_token_count):
            return self
        checkpoint = replace(self.checkpoint, stalled_s=0.0)
        return dataclasses.replace(self, copy=replace(self.copy, outcome=None), checkpoint=checkpoint)


def is_conclusive(roster: StoreSet, replies: Collection[LookupReply], max_silent_count: int = QUORUM_SIZE - 1) -> bool:
    """All stores but `max_silent_count` must answer, and each of them must have synced with the silent ones."""
    store_ids = set(roster).union(*(reply.roster for reply in replies))
    silent_stores = store_ids.difference(reply.store_id for reply in replies)
    return (
        len(store_ids) >= QUORUM_SIZE
        and len(silent_stores) <= max_silent_count
        and all(silent_stores.isdisjoint(reply.unsynced_stores) for reply in replies)
    )


class Lookup:
    def __init__(self, context: LogContext, batcher: Batcher[str, LookupReply], request_id: str) -> None:
        self._context = context
        self._roster = context.stores.roster.active_stores
        self._replies: dict[StoreId, LookupReply] = {}
        self._started_at = context.clock.now()
        self._reply_times: dict[StoreId, float] = {}  # When each store created its reply.
        self._pending_stores: list[StoreId] = []
        self._has_changed = asyncio.Event()
        for peer in (None, *context.stores.peers.values()):
            store_id = context.log.store_id if peer is None else peer.store_id
            self._pending_stores.append(store_id)
            batcher.submit_item(peer, request_id, partial(self._handle_reply, store_id))

    async def wait_for_result(self, mode: LookupMode) -> LookupResult:
        stores, clock = self._context.stores, self._context.clock
        network_time_s = 2 * stores.get_max_round_trip_s(stores.responsive_peers)
        deadline = clock.now() + network_time_s
        deadline += (
            STRAGGLER_TIMEOUT_S if mode is LookupMode.SUBMIT else LOOKUP_TIMEOUT_S + stores.get_stall_allowance_s()
        )
        while self._pending_stores and (remaining_s := deadline - clock.now()) > 0.002:
            await self._context.wait_for_event(self._has_changed, remaining_s)
            is_found = any(reply.copy and not reply.copy.is_dormant for reply in self._replies.values())
            if self._has_enough_replies(mode, is_found):
                break
            if is_found and not self._may_miss_change(mode):
                has_tokens = any(reply.copy and reply.copy.token_ids for reply in self._replies.values())
                is_urgent = has_tokens and mode is not LookupMode.INSPECT
                straggler_timeout_s = STRAGGLER_TIMEOUT_S + (0 if is_urgent else network_time_s)
                deadline = min(deadline, clock.now() + straggler_timeout_s)
                if mode is LookupMode.RESUME and self._can_take_over():
                    deadline = min(deadline, self._get_reply_deadline())
        return self._merge_replies()

    def _can_take_over(self) -> bool:
        """Return whether the last store could add only the tokens of one progress interval, which are recomputed."""
        replies = self._replies.values()
        return (
            is_conclusive(self._roster, replies)
            and any(reply.checkpoint for reply in replies)
            and not any(reply.copy and is_recoverable_failure(reply.copy.outcome) for reply in replies)
        )

    def _get_reply_deadline(self) -> float:
        """Allow the pending stores twice their round trip, or twice the time that the other stores took."""
        round_trip_s = self._context.stores.get_max_round_trip_s(self._pending_stores)
        elapsed_s = self._context.clock.now() - self._started_at
        return self._started_at + 2 * max(round_trip_s, elapsed_s)

    def _has_enough_replies(self, mode: LookupMode, is_found: bool) -> bool:
        responsive_stores = {self._context.log.store_id, *self._context.stores.responsive_peers}
        if (is_found or mode is LookupMode.SUBMIT) and responsive_stores.intersection(
            self._pending_stores
        ) <= self._replies.keys():
            return True
        if mode is LookupMode.SUBMIT and not is_found:
            return is_conclusive(self._roster, self._replies.values())
        return self._is_complete()

    def _is_complete(self) -> bool:
        """Even one silent store may share a request with a store that joined after it fell silent.

        Only one lost store is tolerated, because two may have accepted a request together since their repair.
        """
        stores, replies = self._context.stores, self._replies.values()
        lost_stores = set(stores.list_lost_stores()).union(*(reply.lost_stores for reply in replies))
        # A peer's store may be inactive in a roster that was merged after it had returned.
        roster = (*self._roster, *stores.roster.active_stores, *(peer.store_id for peer in stores.peers.values()))
        return (
            len(lost_stores.difference(self._replies)) < QUORUM_SIZE
            and stores.is_roster_complete()
            and all(reply.is_roster_complete for reply in replies)
            and is_conclusive(roster, replies, max_silent_count=0)
        )

    def _may_miss_change(self, mode: LookupMode) -> bool:
        """Return whether two stores that have not answered may have acknowledged a cancel or a delete.

        The resume of an unfinished request does not wait for them, because its driver learns of either later.
        """
        replies = self._replies.values()
        is_finished = any(reply.copy and reply.copy.outcome for reply in replies)
        return (mode is LookupMode.INSPECT or is_finished) and not is_conclusive(self._roster, replies)

    def _handle_reply(self, store_id: StoreId, reply: LookupReply | None) -> None:
        if reply is not None:
            self._replies[store_id] = reply
            latency_s = self._context.stores.get_latency_s(store_id)
            self._reply_times[store_id] = max(self._context.clock.now() - latency_s, self._started_at)
        self._pending_stores.remove(store_id)
        self._has_changed.set()

    def _merge_replies(self) -> LookupResult:
        replies = sorted(self._replies.values(), key=_get_progress, reverse=True)
        copies = [reply.copy for reply in replies if reply.copy]
        is_denied = any(reply.can_have_expired_requests and not reply.copy for reply in replies)
        if len(copies) == 1 and copies[0].is_dormant and is_denied:  # It has expired, unless a silent store has it.
            return LookupResult(None, Checkpoint(), None, self._is_complete(), self._is_complete(), False)
        merge = partial(merge_copies, unix_time=self._context.clock.get_unix_time())
        copy = reduce(merge, copies) if copies else None
        checkpoint = self._choose_checkpoint(replies, len(copy.token_ids) if copy else 0)
        driver = replies[0].driver if replies else None
        if copy and is_recoverable_failure(copy.outcome) and driver:
            copy = replace(copy, outcome=None)
        is_unsynced = len(copies) == 1 and any(map(_is_unsynced, replies))
        has_conclusion, store_ids = is_conclusive(self._roster, replies), tuple(sorted(self._replies))
        return LookupResult(copy, checkpoint, driver, has_conclusion, self._is_complete(), is_unsynced, store_ids)

    def _choose_checkpoint(self, replies: list[LookupReply], token_count: int) -> Checkpoint:
        """Return the first checkpoint, with a stall timer only if it started after the last of `token_count` tokens."""
        first = next((reply.checkpoint for reply in replies if reply.checkpoint), Checkpoint())
        for reply in replies:
            if (checkpoint := reply.checkpoint) and reply.copy and len(reply.copy.token_ids) == token_count:
                checkpoint = advance_checkpoint(
                    checkpoint, self._context.clock.now() - self._reply_times[reply.store_id]
                )
                return replace(first, stalled_s=checkpoint.stalled_s, is_stalled=checkpoint.is_stalled)
        return replace(first, stalled_s=0.0, is_stalled=False)


def _is_unsynced(reply: LookupReply) -> bool:
    if reply.copy is None or reply.copy.is_tombstone or reply.driver is not None:
        return False
    other_holders = set(reply.copy.holders).intersection(reply.roster) - {reply.store_id}
    return bool(other_holders) and other_holders.issubset(reply.unsynced_stores)


def _get_progress(reply: LookupReply) -> tuple[int, int, float]:
    driver_rank = 0 if reply.driver is None else 1 if reply.driver.is_stalled else 2
    return (
        driver_rank,
        len(reply.copy.token_ids) if reply.copy else 0,
        reply.checkpoint.stalled_s if reply.checkpoint else 0.0,
    )
