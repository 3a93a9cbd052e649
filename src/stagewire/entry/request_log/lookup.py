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
    create_attempt_tombstone,
    merge_copies,
)
from stagewire.entry.request_log.dormancy import is_outcome_confirmed, is_outcome_denied
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Downtime, DriverStatus, LookupReply
from stagewire.entry.request_log.retention import MAX_ABSENCE_S
from stagewire.entry.request_log.rows import has_dormant_outcome
from stagewire.entry.request_log.stores import CALL_TIMEOUT_S
from stagewire.entry.stall_timer import advance_checkpoint

STRAGGLER_TIMEOUT_S = 0.1  # For further replies, once the answer no longer depends on them.
SILENT_STORE_TIMEOUT_S = 1.0  # Plus two round trips and the stall allowance.


class LookupMode(enum.Enum):
    SUBMIT = enum.auto()  # The request is probably new, and must be accepted while stores are silent.
    RESUME = enum.auto()  # A client is waiting for its next token.
    INSPECT = enum.auto()  # The result should include the driver's tokens and every holder.


@dataclasses.dataclass(frozen=True, slots=True)
class LookupResult:
    copy: RequestCopy | None
    checkpoint: Checkpoint
    driver: DriverStatus | None
    is_conclusive: bool  # The replies include everything that was ever fsynced on two stores of the roster.
    is_complete: bool  # Every store answered. Only then is a missing request absent.
    is_unsynced: bool  # Each copy is on a restarted store that may have missed the request's end.
    answering_stores: StoreSet
    damaged_stores: StoreSet  # They answered too, but cannot read their rows.
    may_be_stale: bool  # Two stores have not answered, and one of them is only late, or no other has answered.
    has_duplicate: bool  # Two nodes have accepted the request, or another node drives it or proposes its outcome.
    has_remote_client: bool  # A client is attached to another entry node.
    awaits_holder: bool  # `copy` omits a dormant outcome that the holders have neither confirmed nor denied.
    has_advancing_driver: bool  # A driver reaches a pipeline, although possibly only another holder reaches it.
    client_owners: frozenset[str]  # See `LookupReply`. Not all of them need own the request.

    @property
    def may_miss_driver(self) -> bool:
        """No refusal may rest on such a result, although links may return in time for two stores to record one."""
        return self.may_be_stale or len(self.answering_stores) < QUORUM_SIZE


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
        self._copies: dict[StoreId, RequestCopy | Downtime | None] = {}  # As received.
        self._unconfirmed_copies: dict[StoreId, RequestCopy] = {}  # The dormant outcomes that `_replies` omits.
        self._started_at = context.clock.now()
        self._reply_times: dict[StoreId, float] = {}  # When each store created its reply.
        self._pending_stores: list[StoreId] = []
        self._timed_out_stores: list[StoreId] = []
        self._damaged_stores: set[StoreId] = set()
        self._has_changed = asyncio.Event()
        for peer in (None, *context.stores.peers.values()):
            store_id = context.log.store_id if peer is None else peer.store_id
            self._pending_stores.append(store_id)
            batcher.submit_item(peer, request_id, partial(self._handle_reply, store_id))

    async def wait_for_result(self, mode: LookupMode, has_lease: bool) -> LookupResult:
        """`has_lease` means that a delete would wait for this node. A resume may then overlook slow stores."""
        stores, clock = self._context.stores, self._context.clock
        network_time_s = 2 * stores.get_max_round_trip_s(stores.responsive_peers)
        base_time = clock.now() + network_time_s + stores.get_stall_allowance_s()
        deadline = base_time + network_time_s + CALL_TIMEOUT_S
        may_overlook_stores = has_lease and mode is not LookupMode.INSPECT
        while self._pending_stores and (remaining_s := deadline - clock.now()) > 0.002:
            await self._context.wait_for_event(self._has_changed, remaining_s)
            is_found = any(reply.copy for reply in self._replies.values())
            are_all_silent = all(map(self._context.is_store_silent, set(self._pending_stores) - self._replies.keys()))
            if self._has_enough_replies(mode, is_found, are_all_silent):
                break
            if are_all_silent:
                deadline = min(deadline, base_time + SILENT_STORE_TIMEOUT_S)
            if is_found and not self._may_miss_change(may_overlook_stores):
                has_tokens = any(reply.copy and reply.copy.token_ids for reply in self._replies.values())
                is_urgent = has_tokens and mode is not LookupMode.INSPECT and not self._may_miss_change(False)
                straggler_timeout_s = STRAGGLER_TIMEOUT_S + (0 if is_urgent else network_time_s)
                deadline = min(deadline, clock.now() + straggler_timeout_s)
                if mode is LookupMode.RESUME and self._can_take_over():
                    deadline = min(deadline, self._get_reply_deadline())
        return self._merge_replies(self._may_miss_change(may_overlook_stores) and self._lacks_replies())

    def _can_take_over(self) -> bool:
        """Return whether the last store could add only the tokens of one progress interval, which are recomputed."""
        replies = self._replies.values()
        return is_conclusive(self._roster, replies) and any(reply.checkpoint for reply in replies)

    def _get_reply_deadline(self) -> float:
        """Allow the pending stores twice their round trip, or twice the time that the other stores took."""
        round_trip_s = self._context.stores.get_max_round_trip_s(self._pending_stores)
        elapsed_s = self._context.clock.now() - self._started_at
        return self._started_at + 2 * max(round_trip_s, elapsed_s)

    def _has_enough_replies(self, mode: LookupMode, is_found: bool, are_all_silent: bool) -> bool:
        if mode is LookupMode.SUBMIT and not is_found:
            return are_all_silent or (is_conclusive(self._roster, self._replies.values()) and not self._awaits_holder())
        return (
            is_found and are_all_silent and len(self._replies) >= QUORUM_SIZE and not self._lacks_replies()
        ) or self._is_complete()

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
            and not self._awaits_holder()
        )

    def _may_miss_change(self, may_overlook_stores: bool) -> bool:
        """Return whether two stores that have not answered may have accepted, ended or deleted the request."""
        replies = self._replies.values()
        copies = [reply.copy for reply in replies if reply.copy]
        if any(copy.is_tombstone and not copy.is_expiry_tombstone for copy in copies):
            return False
        if may_overlook_stores and copies and not any(copy.outcome for copy in copies):
            return False
        return not is_conclusive(self._roster, replies) or (bool(copies) and self._is_alone())

    def _is_alone(self) -> bool:
        roster = self._context.stores.roster  # A lost store may have become active since the lookup started.
        missing_stores = {*self._roster, *roster.active_stores, *roster.lost_stores} - self._replies.keys()
        reply_count = sum(not self._context.is_store_silent(store_id) for store_id in self._replies)
        return reply_count < QUORUM_SIZE <= len(missing_stores) and not missing_stores <= self._damaged_stores

    def _lacks_replies(self) -> bool:
        """Two stores continue without the silent ones, unless those are only late, or a peer reaches them."""
        late_stores = {*self._pending_stores, *self._timed_out_stores} - self._replies.keys()
        return self._is_alone() or not all(map(self._context.is_store_silent, late_stores)) or self._has_hidden_holder()

    def _has_hidden_holder(self) -> bool:
        """Return whether a holder and a second store are alive, and no store that has sent a copy reaches them."""
        store_ids, holders = self._context.find_hidden_stores() - self._replies.keys(), set[StoreId]()
        for reply in self._replies.values():
            if reply.copy is not None:
                holders.update(reply.copy.holders)
                if peer := self._context.stores.responsive_peers.get(reply.store_id):
                    store_ids.difference_update(peer.status.writable_stores)
        return len(store_ids) >= QUORUM_SIZE and not store_ids.isdisjoint(holders)

    def _handle_reply(self, store_id: StoreId, reply: LookupReply | None) -> None:
        if reply is not None and reply.is_damaged:
            self._damaged_stores.add(store_id)
        elif reply is not None:
            self._add_reply(store_id, reply)
            latency_s = self._context.stores.get_latency_s(store_id)
            self._reply_times[store_id] = max(self._context.clock.now() - latency_s, self._started_at)
        elif self._context.clock.now() - self._started_at >= CALL_TIMEOUT_S:
            self._timed_out_stores.append(store_id)
        self._confirm_outcomes()
        self._pending_stores.remove(store_id)
        self._has_changed.set()

    def _add_reply(self, store_id: StoreId, reply: LookupReply) -> None:
        self._copies[store_id] = reply.copy or reply.downtime
        if reply.copy and has_dormant_outcome(reply.copy):
            self._unconfirmed_copies[store_id] = reply.copy
            reply = replace(reply, copy=None)
        self._replies[store_id] = reply

    def _confirm_outcomes(self) -> None:
        """A damaged row counts like a lost store: the tombstone of a delete would be on a second store."""
        log = self._context.log
        has_tombstones = log.store_id in self._unconfirmed_copies and log.long_downtime_s < MAX_ABSENCE_S
        for holder, copy in list(self._unconfirmed_copies.items()):
            active_stores = set(self._roster) - self._damaged_stores if has_tombstones else None
            if is_outcome_confirmed(copy, self._copies, active_stores):
                self._replies[holder].copy = replace(self._unconfirmed_copies.pop(holder), is_dormant=False)

    def _awaits_holder(self) -> bool:
        return not all(is_outcome_denied(copy, self._copies) for copy in self._unconfirmed_copies.values())

    def _merge_replies(self, may_be_stale: bool) -> LookupResult:
        replies = sorted(self._replies.values(), key=self._get_progress, reverse=True)
        copies = [reply.copy for reply in replies if reply.copy]
        copy = reduce(merge_copies, copies) if copies else None
        if copy is not None and copy.is_expiry_tombstone:  # Two silent stores may hold a later request with its id.
            may_be_stale = self._may_miss_change(False)
        checkpoint = self._choose_checkpoint(replies, len(copy.token_ids) if copy else 0)
        driver = next((reply.driver for reply in replies if reply.driver), None)
        is_unsynced = bool(copies) and all(self._is_unsynced(reply, len(copies)) for reply in replies if reply.copy)
        if copy and not (copy.is_accepted or driver) and any(each.is_tombstone for each in copies):
            # Only a wall clock says that the copy is a later request, and not a refused attempt of the expired one.
            if not is_conclusive(self._roster, replies, max_silent_count=0):
                is_unsynced = True
            elif self._replies.keys() >= set(copy.holders):
                copy = create_attempt_tombstone(copy)
        has_duplicate = len({each.record for each in copies}) > 1 or any(
            each.driver or (each.copy and each.copy.proposal)
            for each in replies
            if each.store_id != self._context.log.store_id
        )
        client_node_ids = {node_id for reply in replies for node_id in reply.client_node_ids}
        return LookupResult(
            copy,
            checkpoint,
            driver,
            is_conclusive(self._roster, replies),
            self._is_complete(),
            is_unsynced,
            tuple(sorted(self._replies)),
            tuple(sorted(self._damaged_stores)),
            may_be_stale,
            has_duplicate,
            bool(client_node_ids - {self._context.environment.node_id}),
            self._awaits_holder(),
            any(map(self._shows_advancing_driver, replies)),
            frozenset(owner for reply in replies for owner in reply.client_owners),
        )

    def _is_unsynced(self, reply: LookupReply, copy_count: int) -> bool:
        if reply.copy is None or reply.copy.is_tombstone or reply.driver is not None:
            return False
        silent_stores = set(reply.unsynced_stores) - self._replies.keys()
        if len(silent_stores) >= QUORUM_SIZE and not silent_stores.isdisjoint(reply.copy.holders):
            return True
        other_holders = set(reply.copy.holders).intersection(reply.roster) - {reply.store_id}
        return copy_count == 1 and bool(other_holders) and other_holders.issubset(reply.unsynced_stores)

    def _choose_checkpoint(self, replies: list[LookupReply], token_count: int) -> Checkpoint:
        """Return the first checkpoint, with a stall timer that started after the last token and delivery.

        The timer of a driver that reaches a pipeline applies if it is shorter, even if that driver lacks tokens.
        """
        checkpoints = [reply.checkpoint for reply in replies if reply.checkpoint] or [Checkpoint()]
        first = replace(checkpoints[0], delivered_count=max(each.delivered_count for each in checkpoints))
        current, advancing = [], []
        for reply in replies:
            if reply.checkpoint and reply.copy:
                age_s = self._context.clock.now() - self._reply_times[reply.store_id]
                checkpoint = advance_checkpoint(reply.checkpoint, age_s)
                if (len(reply.copy.token_ids), checkpoint.delivered_count) == (token_count, first.delivered_count):
                    current.append(checkpoint)
                if self._shows_advancing_driver(reply) and not checkpoint.is_stalled:
                    advancing.append(checkpoint)
        timer = min([next(iter(current), Checkpoint()), *advancing], key=lambda each: each.stalled_s)
        return replace(first, stalled_s=timer.stalled_s, is_stalled=timer.is_stalled)

    def _shows_advancing_driver(self, reply: LookupReply) -> bool:
        """A holder's report of a driver counts only if that driver has not answered."""
        if reply.driver is not None:
            return not reply.driver.is_stalled
        peer = self._context.stores.peers.get(reply.advancing_node_id)
        is_remote = reply.advancing_node_id not in ("", self._context.environment.node_id)
        return is_remote and (peer is None or peer.store_id not in self._replies)

    def _get_progress(self, reply: LookupReply) -> tuple[int, int, float]:
        rank = 2 if self._shows_advancing_driver(reply) else int(reply.driver is not None)
        stalled_s = reply.checkpoint.stalled_s if reply.checkpoint else 0.0
        # Of two drivers that reach a pipeline, the one with the longer stall may only just have regained it.
        return rank, len(reply.copy.token_ids) if reply.copy else 0, -stalled_s if rank == 2 else stalled_s
