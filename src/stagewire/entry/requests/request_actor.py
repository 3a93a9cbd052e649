"""The actor through which an entry node follows, takes over and cancels requests together with its peers."""

import asyncio
import math
from contextlib import suppress
from functools import partial
from typing import Any

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import (
    INVALID_FINGERPRINT,
    Outcome,
    RequestRecord,
    create_mismatch_outcome,
    load_record,
)
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.interface import RowChange, StoredRequest
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.requests.canceller import Canceller
from stagewire.entry.requests.context import TICK_INTERVAL_S, RequestContext
from stagewire.entry.requests.driver import Driver, Phase
from stagewire.entry.requests.driver_table import DriverTable
from stagewire.entry.requests.follower import HEARTBEAT_INTERVAL_S, Follower
from stagewire.entry.requests.follower_table import RANK_DELAY_S, FollowerTable
from stagewire.entry.requests.messages import (
    REQUEST_ACTOR_ID,
    CancelRequest,
    ForwardedProgress,
    Progress,
    ProgressBatch,
    QueryBatch,
    QueryReplyBatch,
    ResendTokens,
    split_batch,
)
from stagewire.entry.requests.progress_query import KnownProgress
from stagewire.entry.requests.progress_store import ProgressStore
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.scheduler import Dispatcher
from stagewire.entry.stall_timer import advance_checkpoint
from stagewire.entry.token_range import TokenRange

SAVE_INTERVAL_S = 1.0


class RequestActor(Actor):
    message_types = (
        ProgressBatch,
        ForwardedProgress,
        ResendTokens,
        QueryBatch,
        QueryReplyBatch,
        CancelRequest,
    )

    def __init__(
        self, system: ActorSystem, log: RequestLog, dispatcher: Dispatcher, state_factory: StateFactory, config: Config
    ) -> None:
        super().__init__(system, REQUEST_ACTOR_ID)
        self.log = log
        self.context = RequestContext(self, log)
        self.follower_table = FollowerTable(self.context)
        self.driver_table = DriverTable(self.context, dispatcher, config.entry.retention_s, self.follower_table)
        self.queries = self.driver_table.queries
        self.canceller = Canceller(self.driver_table)
        self.takeover_count = 0
        self.is_draining = False
        self._drivers, self._followers = self.driver_table.drivers, self.follower_table.followers
        self._state_factory = state_factory
        self._clock = self.context.clock
        self._progress_store = ProgressStore(log, self.follower_table.build_saved_progress)
        self._has_saved_deleted_tokens = False

    def start(self) -> None:
        """Call it directly after `RequestLog.start`."""
        saved = self._progress_store.load_progress()
        self._has_saved_deleted_tokens = not self._progress_store.saved_ids.issubset(self.log.unfinished_ids)
        for request_id in self.log.unfinished_ids:
            self.follower_table.restore_follower(request_id, saved.get(request_id))
        self.log.subscribe(self._handle_row_change)
        self.call_every(TICK_INTERVAL_S, self._handle_tick, is_deferrable=True)
        self.spawn_critical_task(self._save_periodically())

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case ProgressBatch():
                self.monitor(sender)
                self.follower_table.handle_batch(sender.node_id, message)
            case ForwardedProgress():
                latency_s = self.context.get_round_trip_s(sender.node_id) / 2
                for progress in message.items:
                    if driver := self._drivers.get(progress.request_id):
                        progress.checkpoint = advance_checkpoint(progress.checkpoint, latency_s)
                        driver.handle_progress(progress)
            case ResendTokens():
                for driver in filter(None, map(self._drivers.get, message.request_ids)):
                    driver.resend_tokens()
            case QueryBatch():
                self.driver_table.report_locally(query.request_id for query in message.items)
                replies = (
                    reply
                    for query in message.items
                    for reply in self.follower_table.answer_query(sender.node_id, query)
                )
                for batch in split_batch(replies, lambda reply: reply.tokens):
                    self.send(sender, QueryReplyBatch(batch))
            case QueryReplyBatch():
                self.queries.handle_replies(sender.node_id, message.items)

    async def handle_call(self, sender: ActorAddress, message: CancelRequest) -> Message:
        return await self.canceller.stop_request(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        self.demonitor(address)
        self.follower_table.handle_driver_loss(address.node_id)
        self.queries.handle_loss(address.node_id)

    def check_serving(self) -> None:
        if self.is_draining:
            raise UnavailableError("draining", "this entry node is shutting down; use another entry node")

    def take_over_request(
        self,
        record: RequestRecord,
        stored: StoredRequest | None,
        known: KnownProgress,
        reason: str,
        read: asyncio.Future[Any] | None = None,
    ) -> Driver:
        """Without `stored`, the driver runs for its client until the group answers, which `read` is about to show."""
        state = self._state_factory.create_state(record)
        if stored and stored.status == "running" and len(stored.content.token_ids) > len(known.tokens.token_ids):
            state.append_tokens(stored.content.token_ids, stored.content.logprobs)  # From before an upgrade.
        else:
            state.append_tokens(known.tokens.token_ids, known.tokens.logprobs)
        state.timeline = known.timeline
        driver = self.driver_table.start_driver(record, state, known.checkpoint, Phase.UNCONFIRMED)
        driver.timeline.record_takeover(known.silence_s, known.unreported_count)
        if stored is None:
            self.driver_table.announce_driver(driver)
            if read is None:
                self.spawn_task(driver.poll_log())
            else:
                driver.await_read(read)
        else:
            driver.confirm_request(stored)
        if not driver.finish_if_complete(known.tokens) and not known.has_majority:
            self.spawn_task(driver.adopt_known_tokens())
        self.takeover_count += 1
        self.system.environment.log.write_event(
            "request_taken_over", request_id=record.request_id, token_count=len(state.token_ids), reason=reason
        )
        return driver

    async def fail_if_invalid(self, stored: StoredRequest, record: RequestRecord) -> StoredRequest | None:
        """Return `stored`, after failing it if an earlier release stored a record that no model can run."""
        if stored.status != "running" or record.fingerprint != INVALID_FINGERPRINT:
            return stored
        message = 'the stored request has a parameter of the wrong type, such as the string "null"; send it again'
        outcome = Outcome("failed", None, "generation_failed", message, self._clock.get_unix_time())
        return await self.driver_table.decide_request(stored, record, outcome, TokenRange(record.compute_digest()))

    async def save_progress(self) -> None:
        """The saved tokens of a request are gone within `SAVE_INTERVAL_S` of its end, also on a full disk."""
        must_truncate, self._has_saved_deleted_tokens = self._has_saved_deleted_tokens, False
        await self._progress_store.write_progress()
        if must_truncate:  # The truncation for the tombstone may have copied those tokens into the database file.
            with suppress(DiskError):
                await self.log.truncate_wal()

    async def _save_periodically(self) -> None:
        while True:
            await asyncio.sleep(SAVE_INTERVAL_S + self.system.timer_delay_s)
            await self.save_progress()

    def _handle_row_change(self, change: RowChange) -> None:
        if change.request is None:
            self._followers.pop(change.request_id, None)
        elif change.request.status == "running":
            self.follower_table.add_follower(change.request_id)
        else:
            is_saved = change.request_id in self._progress_store.saved_ids
            self._has_saved_deleted_tokens |= change.request.is_deleted and is_saved
            if driver := self._drivers.get(change.request_id):
                driver.handle_stored_request(change.request)
            if (follower := self._followers.pop(change.request_id, None)) and len(follower.drivers) > 1:
                self._forward_outcome(follower, change.request)

    def _forward_outcome(self, follower: Follower, stored: StoredRequest) -> None:
        """A driver that is no member, or that reaches no majority, learns the outcome only so."""
        content = stored.content
        digest = load_record(content.record).compute_digest() if content.record else ""
        tokens = TokenRange(digest, 0, content.token_ids, content.logprobs)
        for report in self.follower_table.list_reports(follower):
            if report.is_live:
                progress = Progress(stored.request_id, tokens, Checkpoint(), None, content.outcome)
                self.context.send_progress(report.driver.node_id, [progress], ForwardedProgress)

    def _handle_tick(self) -> None:
        elapsed_s = self.context.record_tick()
        if not self._followers:
            return
        now, unfinished_ids = self.context.get_running_time(), self.log.unfinished_ids
        self.follower_table.advance_timers(elapsed_s, self.driver_table.list_advancing_models())
        for follower in list(self._followers.values()):
            # Without an unfinished row here, its driver has probably missed the outcome.
            lacks_row = follower.request_id not in unfinished_ids and now - follower.created_at > HEARTBEAT_INTERVAL_S
            if now < follower.check_at or not (lacks_row or follower.has_mismatch or self._is_orphan(follower, now)):
                continue
            if self.log.can_read_request(follower.request_id):  # On a partition's smaller side, most reads would fail.
                follower.check_at = math.inf
                self.spawn_task(self._check_follower(follower), partial(self._schedule_check, follower))
            elif lacks_row and self.follower_table.is_obsolete(follower):
                del self._followers[follower.request_id]

    def _is_orphan(self, follower: Follower, now: float) -> bool:
        return follower.request_id not in self._drivers and self.follower_table.is_orphan(follower, now)

    async def _check_follower(self, follower: Follower) -> None:
        """Only a majority can tell that a request is unfinished, and that it has no driver that advances."""
        request_id, is_needed = follower.request_id, True
        with suppress(UnavailableError), self.queries.start_query(request_id) as query:
            stored = await self.driver_table.read_request(request_id)
            if stored is not None and stored.status == "running":
                record = load_record(stored.content.record)
                await query.wait_for_replies()
                known = query.merge_replies(record.compute_digest())
                stored = await self._recover_request(follower, stored, record, known)
            if stored is not None and stored.status != "running":
                self._forward_outcome(follower, stored)
            is_needed = stored is not None and stored.status == "running"
            if self.context.node_id not in self.context.list_members(request_id):  # The members now serve the request.
                is_needed &= any(report.is_live for report in self.follower_table.list_reports(follower))
        if request_id not in self.log.unfinished_ids:  # Then it only serves the drivers that send to it.
            is_needed = is_needed and not self.follower_table.is_obsolete(follower)
        if not is_needed and self._followers.get(request_id) is follower:
            del self._followers[request_id]
        self._schedule_check(follower)

    def _schedule_check(self, follower: Follower, error: Exception | None = None) -> None:
        follower.check_at = self.context.get_running_time() + RANK_DELAY_S

    async def _recover_request(
        self, follower: Follower, stored: StoredRequest, record: RequestRecord, known: KnownProgress
    ) -> StoredRequest | None:
        if follower.has_mismatch:
            outcome = create_mismatch_outcome(self._clock.get_unix_time())
            return await self.driver_table.decide_request(stored, record, outcome, TokenRange(known.tokens.digest))
        if record.fingerprint == INVALID_FINGERPRINT:
            return await self.fail_if_invalid(stored, record)
        is_needed = all(report.driver.is_stalled and follower.avoidable_stall_s for report in known.live_reports)
        now = self.context.get_running_time()
        is_current = self._followers.get(follower.request_id) is follower and self._is_orphan(follower, now)
        if known.has_majority and is_needed and is_current and not self.is_draining:
            self.take_over_request(record, stored, known, "driver_stalled" if known.live_reports else "orphan")
        return stored
