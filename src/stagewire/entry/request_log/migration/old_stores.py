"""This store's old rows, and the calls through which the stores read and delete each other's."""

import asyncio
import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from stagewire.actor import ActorAddress, CallError, Message
from stagewire.entry.request_log import log_schema
from stagewire.entry.request_log.batching import MAX_MESSAGE_BYTES, Batcher
from stagewire.entry.request_log.directory import Peer
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.interface import Ballot, StoreId
from stagewire.entry.request_log.large_calls import FETCH_LANE, LargeCallActor
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.migration import old_rows
from stagewire.entry.request_log.migration.old_rows import OldClock, OldCopy
from stagewire.entry.request_log.old_roster import ACTIVE, RosterState, list_stores
from stagewire.entry.request_log.registers import NO_BALLOT
from stagewire.entry.request_log.store_calls import MIN_BANDWIDTH_BYTES_PER_S
from stagewire.entry.request_log.views import View

MIGRATION_ACTOR_ID = "request-log-migration"
VOTE_KEY = "import_vote"
TRANSFER_TIMEOUT_S = 2 * MAX_MESSAGE_BYTES / MIN_BANDWIDTH_BYTES_PER_S

R = TypeVar("R", bound=Message)


class AccessOldRows(Message, tag="log_access_old_rows"):
    request_ids: list[str]
    is_deletion: bool


class OldRows(Message, tag="log_old_rows"):
    copies: list[OldCopy | None]  # For a prefix of the ids. Empty after a disk error.


class ImportVote(Message, tag="log_import_vote"):
    """A step of the Paxos round that chooses `RosterState.views`, and its reply: the state that the store has saved."""

    promise: Ballot = NO_BALLOT
    ballot: Ballot = NO_BALLOT  # Of `views`.
    views: tuple[View, ...] = ()


class OldStores(LargeCallActor):
    message_types = (*LargeCallActor.message_types, AccessOldRows, ImportVote)

    def __init__(self, context: LogContext) -> None:
        super().__init__(context.actor.system, MIGRATION_ACTOR_ID)
        self._context, self._store = context, context.store
        self._old_clock = OldClock(0.0, 0.0, 0.0, context.retention_s)
        self._is_prepared = self._has_agreed_outcomes = False
        self._versions: dict[StoreId, int] = {}
        self._readers, self._deleters = (
            Batcher[Peer, str, list[OldCopy]](self, partial(self._access_rows, is_deletion))
            for is_deletion in (False, True)
        )

    async def open_old_data(self) -> None:
        """Add what the old format knew of the stores to the roster."""
        store = self._store
        self._versions = store.pop_metadata("roster", dict[StoreId, int])
        self._has_agreed_outcomes = store.pop_metadata("previous_version", int) >= old_rows.FIRST_VERSION_WITH_AGREEMENT
        _, saved_time, *_ = [*store.pop_metadata("clock", list[float]), 0.0, 0.0]
        resumed_at, long_downtime_s = (store.pop_metadata(key, float) for key in ("resumed_at", "long_downtime_s"))
        self._old_clock = OldClock(saved_time, resumed_at, long_downtime_s, self._context.retention_s)
        addresses = store.pop_metadata("addresses", dict[StoreId, str])
        started_stores = {store.store_id: self._context.stores.local_peer.address}
        self._context.old_roster.merge_state(RosterState(self._versions, addresses, started_stores))
        with suppress(DiskError):
            await self.prepare_rows()

    async def prepare_rows(self) -> None:
        """Until it succeeds, the rows lack their saved tokens and their ages, and the roster may lack stores."""
        store = self._store
        if not store.has_old_data:
            raise DiskError("the database has been reset since the upgrade")
        if self._is_prepared:
            return
        written_at = await store.run_transaction(old_rows.read_last_write_time)
        versions = dict.fromkeys(sorted(await store.run_transaction(old_rows.list_holders)), ACTIVE) | self._versions
        await store.run_transaction(old_rows.merge_saved_progress)
        self._old_clock = self._old_clock._replace(stopped_at=max(self._old_clock.stopped_at, written_at))
        is_last = list_stores(versions, ACTIVE) == {store.store_id}
        last_stores = frozenset([store.store_id] if is_last else [])
        self._context.old_roster.merge_state(RosterState(versions, last_stores=last_stores))
        self._is_prepared = True

    def get_old_clock(self) -> OldClock:
        return self._old_clock._replace(elapsed_s=self._store.get_time_s())

    async def read_copies(self, request_id: str, store_ids: Sequence[StoreId]) -> dict[StoreId, list[OldCopy]]:
        """Return a list of at most one copy for each store that answers."""
        return await self._submit_item(self._readers, request_id, dict.fromkeys(store_ids, 0))

    async def delete_copies(self, request_id: str, copies: dict[StoreId, OldCopy]) -> None:
        byte_counts = {store_id: copy.byte_count for store_id, copy in copies.items()}
        await self._submit_item(self._deleters, request_id, byte_counts)

    async def call_store(self, peer: Peer, message: Message, reply_type: type[R]) -> R:
        stores = self._context.stores
        if peer is stores.local_peer:
            reply = await self.answer_call(self.address, message)
            assert isinstance(reply, reply_type)
            return reply
        address, timeout_s = ActorAddress(peer.node_id, MIGRATION_ACTOR_ID), stores.get_call_timeout_s(peer)
        return await self.call(address, message, reply_type, timeout_s + TRANSFER_TIMEOUT_S, FETCH_LANE)

    async def answer_call(self, sender: ActorAddress, message: Any) -> Message:
        store = self._store
        try:
            await store.prepare_transaction()
            await self.prepare_rows()
            if isinstance(message, ImportVote):
                return await store.run_transaction(partial(_save_vote, vote=message))
            request_ids = message.request_ids
            if not message.is_deletion:
                read_copies = partial(old_rows.read_copies, request_ids=request_ids, clock=self.get_old_clock())
                copies, is_agreed = await store.run_transaction(read_copies), self._has_agreed_outcomes
                return OldRows([copy and replace(copy, has_agreed_outcomes=is_agreed) for copy in copies])
            await store.run_transaction(partial(old_rows.delete_rows, request_ids=request_ids))
            store.has_erased_content = True
            return OldRows([None] * len(request_ids))
        except DiskError:
            return ImportVote() if isinstance(message, ImportVote) else OldRows([])

    async def _submit_item(
        self, batcher: Batcher[Peer, str, list[OldCopy]], request_id: str, byte_counts: dict[StoreId, int]
    ) -> dict[StoreId, list[OldCopy]]:
        replies: dict[StoreId, list[OldCopy] | None] = {}
        peers = {store_id: peer for store_id in byte_counts if (peer := self._context.stores.get_peer(store_id))}
        has_all_replies = asyncio.Event()

        def handle_reply(store_id: StoreId, reply: list[OldCopy] | None) -> None:
            replies[store_id] = reply
            if len(replies) == len(peers):
                has_all_replies.set()

        for store_id, peer in peers.items():
            batcher.submit_item(peer, request_id, partial(handle_reply, store_id), byte_counts[store_id])
        if peers:
            await has_all_replies.wait()
        return {store_id: reply for store_id, reply in replies.items() if reply is not None}

    async def _access_rows(self, is_deletion: bool, peer: Peer, request_ids: list[str]) -> list[list[OldCopy]]:
        try:
            reply = await self.call_store(peer, AccessOldRows(request_ids, is_deletion), OldRows)
        except CallError:
            self._context.stores.request_status(peer.node_id)
            raise
        return [[copy] if copy else [] for copy in reply.copies]


def _save_vote(connection: sqlite3.Connection, vote: ImportVote) -> ImportVote:
    data = log_schema.read_metadata(connection).get(VOTE_KEY)
    saved = msgspec.msgpack.decode(data, type=ImportVote) if data else ImportVote()
    if vote.promise >= saved.promise:
        saved = vote if vote.views else replace(saved, promise=vote.promise)
        log_schema.write_metadata(connection, {VOTE_KEY: msgspec.msgpack.encode(saved)})
    return saved
