"""Sends operations to stores, including this one, and collects the replies of a quorum."""

import asyncio
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import TypeVar

from stagewire.actor import Actor, CallError
from stagewire.actor.messages import CONTROL_LANE
from stagewire.entry.request_log.batching import Batcher, split_items
from stagewire.entry.request_log.directory import Peer, StoreDirectory, wait_for_event
from stagewire.entry.request_log.disk_timeout import DISK_TIMEOUT_S
from stagewire.entry.request_log.interface import StoreId
from stagewire.entry.request_log.large_calls import FETCH_LANE, PART_TIMEOUT_S
from stagewire.entry.request_log.local_rows import LocalRows
from stagewire.entry.request_log.log_messages import (
    AnyOperation,
    AnyReply,
    Operations,
    RegisterOperation,
    Rejection,
    Replies,
)
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import View

MIN_BANDWIDTH_BYTES_PER_S = 2**20
REPLY_TIME_HALF_LIFE_S = 10.0

R = TypeVar("R", bound=AnyReply)


class QuorumError(Exception):
    """Too few stores performed an operation."""

    def __init__(self, ballot_counter: int = 0) -> None:
        self.ballot_counter = ballot_counter  # Of the highest promise that a store reported.


class StoreCalls:
    def __init__(self, actor: Actor, stores: StoreDirectory, views: ViewTable, rows: LocalRows) -> None:
        self._actor = actor
        self._stores = stores
        self._views = views
        self._rows = rows
        self._clock = actor.system.environment.clock
        self._view_events: dict[asyncio.Event, str] = {}  # Each is set when the group with that id has a new view.
        self._reply_times: dict[StoreId, tuple[float, float]] = {}  # Each store's longest recent one, and its end.
        views.subscribers.append(self._handle_view)
        self._batchers = {
            lane: Batcher[Peer, AnyOperation, AnyReply](actor, partial(self._send_operations, lane))
            for lane in (CONTROL_LANE, FETCH_LANE)
        }

    def submit_operation(
        self, peer: Peer, operation: AnyOperation, callback: Callable[[AnyReply | None], None]
    ) -> None:
        lane = CONTROL_LANE if isinstance(operation, RegisterOperation) else FETCH_LANE
        self._batchers[lane].submit_item(peer, operation, callback, operation.byte_count)

    def get_reply_time_s(self, peer: Peer) -> float:
        """Return how long the store's recent operations took. Unlike a status call, they wait for its disk."""
        duration_s, ended_at = self._reply_times.get(peer.store_id, (0.0, self._clock.now()))
        return duration_s * math.exp2((ended_at - self._clock.now()) / REPLY_TIME_HALF_LIFE_S)

    @contextmanager
    def _measure_reply_time(self, peer: Peer) -> Iterator[None]:
        """A call to a store that has answered no status call meanwhile may have waited for a lost node instead."""
        sent_at, has_replied = self._clock.now(), False
        try:
            yield
            has_replied = True
        finally:
            duration_s = min(self._clock.now() - sent_at, DISK_TIMEOUT_S)
            if (has_replied or peer.status_asked_at > sent_at) and duration_s > self.get_reply_time_s(peer):
                self._reply_times[peer.store_id] = duration_s, self._clock.now()

    async def call_store(self, peer: Peer, operation: AnyOperation, reply_type: type[R]) -> R:
        future: asyncio.Future[AnyReply | None] = asyncio.get_running_loop().create_future()
        self.submit_operation(peer, operation, lambda reply: None if future.done() else future.set_result(reply))
        if not isinstance(reply := await future, reply_type):
            raise QuorumError
        return reply

    async def call_members(
        self,
        view: View,
        operation: AnyOperation,
        get_delay_s: Callable[[dict[StoreId, AnyReply]], float],
        min_count: int = 0,
    ) -> dict[StoreId, AnyReply]:
        """Return the replies once `get_delay_s`, the time to wait for further ones, is not positive.

        Raise `QuorumError` if it stays infinite, if a higher ballot exists, if the view is superseded, or if refusals
        leave fewer than `min_count` members. None of the last three waits for a silent member.
        """
        replies: dict[StoreId, AnyReply] = {}
        pending: set[StoreId] = set()
        ballot_counters: list[int] = []
        event = asyncio.Event()

        def handle_reply(store_id: StoreId, reply: AnyReply | None) -> None:
            pending.remove(store_id)
            if isinstance(reply, Rejection):
                ballot_counters.append(reply.promise[0])
            elif reply is not None:
                replies[store_id] = reply
            event.set()

        for member in view.members:
            if peer := self._stores.get_peer(member.store_id):
                pending.add(member.store_id)
                self.submit_operation(peer, operation, partial(handle_reply, member.store_id))
        sent_count = len(pending)
        with self._watch_view(view, event):
            while (delay_s := get_delay_s(replies)) > 0:
                is_hopeless = not pending or len(replies) + len(pending) < min(min_count, sent_count)
                if delay_s < math.inf:
                    await wait_for_event(self._clock, event, delay_s)
                elif ballot_counters or is_hopeless or self._views.views[view.group_id].view_id != view.view_id:
                    raise QuorumError(max(ballot_counters, default=0))
                else:
                    await event.wait()
                    event.clear()
        return dict(replies)

    async def wait_for_successor(self, view: View, timeout_s: float) -> None:
        """Return once `view` is superseded, or after `timeout_s`."""
        if self._views.views[view.group_id].view_id == view.view_id:
            with self._watch_view(view, event := asyncio.Event()):
                await wait_for_event(self._clock, event, timeout_s)

    @contextmanager
    def _watch_view(self, view: View, event: asyncio.Event) -> Iterator[None]:
        self._view_events[event] = view.group_id
        try:
            yield
        finally:
            del self._view_events[event]

    def _handle_view(self, view: View) -> None:
        for event, group_id in self._view_events.items():
            if group_id == view.group_id:
                event.set()

    async def answer_operations(self, sender: StoreId, message: Operations) -> Replies:
        self._views.learn_views(message.views, sender)
        replies = await self._rows.run_operations(message.operations)
        prefix = next(split_items(replies, lambda reply: reply.byte_count if reply else 0))
        return Replies(self._views.list_corrections(message.views), prefix)

    async def _send_operations(
        self, lane: int, peer: Peer, operations: list[AnyOperation]
    ) -> Sequence[AnyReply | None]:
        if peer is self._stores.local_peer:
            with self._measure_reply_time(peer):
                return await self._rows.run_operations(operations)
        message = Operations(self._views.list_related_views(each.group_id for each in operations), operations)
        timeout_s = self._stores.get_call_timeout_s(peer) + (PART_TIMEOUT_S if lane == FETCH_LANE else 0.0)
        timeout_s += sum(operation.byte_count for operation in operations) / MIN_BANDWIDTH_BYTES_PER_S
        timeout_s += 2 * self.get_reply_time_s(peer)  # A failed status call ends this one earlier.
        sent_at = self._clock.now()
        try:
            with self._measure_reply_time(peer):
                reply = await self._actor.call(peer.log_address, message, Replies, timeout_s, lane)
        except CallError:
            if lane == CONTROL_LANE:
                self._stores.report_failed_call(peer, sent_at)
            raise
        self._views.learn_views(reply.views, peer.store_id)
        return reply.replies
