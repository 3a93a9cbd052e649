"""Runs one request on this entry node, from its acceptance or takeover to its outcome (I8, I9)."""

import asyncio
import enum
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any, Protocol

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import ABANDONED, STAGE_UNAVAILABLE, UnavailableError
from stagewire.entry.records import Outcome, RequestRecord, create_cancel_outcome, create_mismatch_outcome, load_record
from stagewire.entry.request_log.interface import StoredRequest
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.follower import is_advancing
from stagewire.entry.requests.messages import DriverStatus, Progress
from stagewire.entry.requests.progress_query import KnownProgress, QueryTable
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.timeline_recorder import TimelineRecorder
from stagewire.entry.scheduler import Dispatcher, Stream
from stagewire.entry.scheduler.stream import Attempt
from stagewire.entry.stall_timer import StallTimer
from stagewire.entry.token_range import TokenRange
from stagewire.model.interface import FinishReason

MAX_TOKEN_LAG = 32  # A driver that is further behind another adopts its tokens.
SUBSCRIBE_TIMEOUT_S = 1.0  # A client that was given the state counts as attached for this long.
TOKEN_MEMORY_S = 0.5  # A token shows for this long that a node reaches a pipeline.
REFUSAL_TIMEOUT_S = 1.0  # Then a client gets `stage_unavailable` as a provisional end.
RETRY_INTERVAL_S = 1.0  # Between calls to a group that has no majority.


class Phase(enum.Enum):
    """What the driver knows of the request's row. A proposal waits for `RECORDED`."""

    ACCEPTING = enum.auto()  # This node is writing it. No client and no member gets a token yet.
    UNCONFIRMED = enum.auto()  # The group has not answered, so the driver keeps asking.
    RECORDED = enum.auto()
    REMOVED = enum.auto()


class DriverOwner(Protocol):
    context: RequestContext
    dispatcher: Dispatcher
    queries: QueryTable
    token_times: dict[str, float]
    received_token_count: int

    def schedule_progress(self, driver: "Driver") -> None: ...

    def announce_driver(self, driver: "Driver") -> None: ...

    def remove_driver(self, driver: "Driver") -> None: ...

    async def read_request(self, request_id: str) -> StoredRequest | None: ...

    async def decide_request(
        self, stored: StoredRequest, record: RequestRecord, outcome: Outcome, tokens: TokenRange, timeline: bytes = b""
    ) -> StoredRequest | None: ...


class Driver:
    """Two nodes may drive one request. One without a client yields to the other, and the log takes one outcome."""

    def __init__(
        self, table: DriverOwner, record: RequestRecord, state: RequestState, checkpoint: Checkpoint, phase: Phase
    ) -> None:
        self.state = state
        self.request_id = record.request_id
        self.phase = phase
        self.proposal: Outcome | None = None  # Once the stream has stopped. Another outcome may be decided.
        self.has_ended = asyncio.Event()  # It was removed, or has failed to decide.
        self._table = table
        self._context = table.context
        self.record = record  # `state.record` has no fingerprint if this node lacks the model.
        self._stored: StoredRequest | None = None
        self._is_awaiting_read = False  # A majority answers, so no proposal ends provisionally yet.
        self._tokens = TokenRange(state.digest, 0, state.token_ids, state.logprobs)  # Shares the lists.
        self._sent_token_count = len(state.token_ids)
        self._stall_timer = StallTimer(table.context.clock, table.dispatcher.stall_timeout_s, checkpoint)
        self._stalled_s_at_heartbeat = checkpoint.stalled_s
        self._is_stall_timer_running = False
        self._delivered_count = checkpoint.delivered_count
        self._remote_client_until = 0.0
        self._subscribe_deadline = 0.0
        self._waiting_client_count = 0
        self._first_token_at: float | None = None  # Unix seconds.
        self.timeline = TimelineRecorder(table.context.actor.system.membership, record, state.timeline)
        self._stream = self._start_stream(checkpoint)
        self.update_state()

    @property
    def has_client(self) -> bool:
        """Whether a client waits here, or at another driver that may relay this one's tokens."""
        return self._has_local_client or self._context.clock.now() < self._remote_client_until

    @property
    def _has_local_client(self) -> bool:
        return (
            bool(self.state.subscribers or self._waiting_client_count)
            or self._context.clock.now() < self._subscribe_deadline
        )

    @property
    def is_recently_orphaned(self) -> bool:
        return self._stream.is_recently_orphaned(self._context.clock.now())

    @property
    def client_token_count(self) -> int:
        return self.state.client_token_count

    @property
    def is_node_stalled(self) -> bool:
        """Whether the request is stalled, and no other shows that this node reaches a pipeline of its model."""
        token_at = self._table.token_times.get(self.state.record.fingerprint, -math.inf)
        return self._is_stalled() and self._context.clock.now() - token_at > TOKEN_MEMORY_S

    @property
    def uncached_count(self) -> int:
        return self._stream.uncached_count

    def handle_attempt(self, attempt: Attempt) -> None:
        self.timeline.record_attempt(attempt)

    def handle_token(self, token_id: int, logprobs: bytes) -> None:
        state, timeline = self.state, self.timeline
        now = self._table.token_times[state.record.fingerprint] = self._context.clock.now()
        if now - timeline.token_at > timeline.max_wait_s and timeline.record_token(len(state.token_ids), now):
            self._table.announce_driver(self)  # The next driver would otherwise inherit this token without its gap.
        timeline.token_at = now
        if state.pipeline != self._stream.pipeline:  # The next driver must know where to attach.
            self._table.announce_driver(self)
        if state.status != "running":
            self.update_state()
        if not state.token_ids:
            self._first_token_at = self._context.clock.get_unix_time()
        state.append_token(token_id, logprobs)
        self._record_delivery()
        self._table.received_token_count += 1
        self._table.schedule_progress(self)
        if state.output_text.is_stopped:
            self.handle_finish("stop")

    def handle_finish(self, finish_reason: FinishReason) -> None:
        self.update_state()
        outcome = Outcome("completed", finish_reason, finished_at=self._context.clock.get_unix_time())
        self.end_request(self.state.check_completion(outcome))

    def finish_if_complete(self, tokens: TokenRange) -> bool:
        """Propose the completion, which needs no pipeline, if the tokens adopted from `tokens` end the request."""
        if self.state.output_text.is_stopped:
            self.handle_finish("stop")
        elif tokens.finish_reason and tokens.end_index == len(self.state.token_ids):
            self.handle_finish(tokens.finish_reason)
        return self.proposal is not None

    def handle_error(self, code: str, message: str) -> None:
        self.end_request(Outcome("failed", None, code, message, self._context.clock.get_unix_time()))

    def end_request(self, outcome: Outcome, delay_s: float = 0.0) -> None:
        """Stop the stream, so that no client gets a further token, and propose `outcome` after `delay_s`."""
        if self.proposal is None and self.phase is not Phase.REMOVED:
            cached_count = self.state.cached_token_count
            self.proposal = replace(outcome, cached_token_count=cached_count, first_token_at=self._first_token_at)
            self._tokens.finish_reason = outcome.finish_reason
            self.timeline.finish_timeline(len(self.state.token_ids), is_completed=outcome.status == "completed")
            self._stream.stop()
            if outcome.status == "cancelled":  # Whoever completes the cancel then has every delivered token.
                self._table.announce_driver(self)
            self._advance_proposal(delay_s)

    def abandon_request(self, message: str) -> None:
        """End with `abandoned` unless a client has resumed. The caller knows that none is about to subscribe here."""
        if not self.is_recently_orphaned:
            self._subscribe_deadline = 0.0
            if not self.has_client:
                self.handle_error(ABANDONED, message)

    def confirm_request(self, stored: StoredRequest) -> None:
        """Continue with a request that a majority has recorded."""
        if self.phase is Phase.ACCEPTING:  # The stall timer starts at the acceptance.
            self._stall_timer.restore(Checkpoint(is_stalled=self._stall_timer.is_running))
            self.timeline.record_acceptance()
        if self.phase in (Phase.ACCEPTING, Phase.UNCONFIRMED):
            self.phase, self._stored, self.state.recorded_on = Phase.RECORDED, stored, list(stored.recorded_on)
            self._table.announce_driver(self)
            self._advance_proposal()

    def withdraw_request(self, error: UnavailableError) -> None:
        """Fail a request whose acceptance failed, in case its write takes effect later."""
        if self.phase is Phase.ACCEPTING:
            self.phase, self.proposal = Phase.UNCONFIRMED, None
            self.handle_error(error.code, error.message)
            self._context.actor.spawn_task(self.poll_log())

    def release_request(self) -> None:
        """Stop without an outcome, because another node drives the request or will take it over."""
        if self.phase is not Phase.REMOVED:
            self._stream.stop(is_finished=False)
            self._remove_driver()
            self.state.detach_clients()

    def hand_over_request(self) -> None:
        """Release the request, and leave its attempt running for the next driver."""
        self._stream.hand_over()
        self.release_request()

    @contextmanager
    def expect_client(self) -> Iterator[None]:
        """A client counts as attached while it waits for its response, however slow the other stores are."""
        self._waiting_client_count += 1
        self._record_delivery()
        try:
            yield
        finally:
            self._waiting_client_count -= 1
            self._subscribe_deadline = self._context.clock.now() + SUBSCRIBE_TIMEOUT_S

    def update_state(self) -> Checkpoint:
        """Copy the stream's status to `state`, and return its checkpoint."""
        state, checkpoint = self.state, self._stream.get_checkpoint()
        if self.proposal is None and state.outcome is None:
            if not self._stream.is_stopped:
                state.status = self._stream.status
            state.pipeline, state.epoch = checkpoint.pipeline, checkpoint.epoch
            state.cached_token_count = checkpoint.cached_token_count or 0
        timer = self._stall_timer
        return replace(
            checkpoint, stalled_s=timer.stalled_s, is_stalled=timer.is_running, delivered_count=self._delivered_count
        )

    def get_status(self) -> DriverStatus:
        is_stalled = self.is_node_stalled or self.has_ended.is_set() or self._is_refusing()
        status = "running" if self.state.outcome else self.state.status
        fingerprint, recorded_on = self.state.record.fingerprint, tuple(self.state.recorded_on)
        has_client, timeline = self._has_local_client, self.timeline.encode_timeline()
        return DriverStatus(self._context.node_id, status, is_stalled, has_client, fingerprint, recorded_on, timeline)

    def resend_tokens(self) -> None:
        self._sent_token_count = 0
        self._table.announce_driver(self)

    def sample_stall_timer(self) -> None:
        if self.phase is Phase.ACCEPTING:
            self._stall_timer.reset()
        self._record_delivery()
        stalled_s = self._stall_timer.recorded_s
        self._is_stall_timer_running = stalled_s > self._stalled_s_at_heartbeat
        self._stalled_s_at_heartbeat = stalled_s
        if self.proposal is None:
            self.timeline.update_timeline(len(self.state.token_ids))

    def pop_progress(self, *, is_heartbeat: bool = False) -> Progress:
        """Return what the members have not been sent."""
        start_index, end_index = self._sent_token_count, len(self.state.token_ids)
        if self.proposal is not None and self.proposal.error_code == "generation_failed":
            end_index -= 1  # It may have been a completion, after which another driver would not know to stop.
        tokens = TokenRange(self.state.digest)
        if self.phase is not Phase.ACCEPTING:
            self._sent_token_count = max(start_index, end_index)
            tokens = self._tokens.copy_range(start_index, self._sent_token_count)
        return Progress(self.request_id, tokens, self.update_state(), self.get_status() if is_heartbeat else None)

    def await_read(self, read: asyncio.Future[Any]) -> None:
        """Keep a proposal waiting while `read` may still confirm the request, and then poll the log if it has not."""

        async def poll_after_read() -> None:
            await asyncio.wait([read])
            self._is_awaiting_read = False
            if self.phase is Phase.UNCONFIRMED:
                self._advance_proposal()
                await self.poll_log()

        self._is_awaiting_read = True
        self._context.actor.spawn_task(poll_after_read())

    async def poll_log(self) -> None:
        """Read the request until its group answers, or until no client and no proposal needs this driver."""
        while self.phase is Phase.UNCONFIRMED:
            await asyncio.sleep(RETRY_INTERVAL_S)
            if self.phase is Phase.UNCONFIRMED and self.proposal is None and not self.has_client:
                self.release_request()
            elif self.phase is Phase.UNCONFIRMED:
                with suppress(UnavailableError):
                    if await self._table.read_request(self.request_id) is None:
                        self._handle_absence()

    async def adopt_known_tokens(self) -> None:
        """Ask again after a takeover that could not wait for the members."""
        known = await self._table.queries.query_progress(self.request_id, self.state.digest)
        is_running = self.proposal is None and self.phase is not Phase.REMOVED
        if is_running and (known.tokens.end_index > len(self.state.token_ids) or known.tokens.finish_reason):
            self._restart_stream(known.tokens, known.checkpoint)

    def handle_stored_request(self, stored: StoredRequest) -> None:
        """Apply what a majority has recorded."""
        content = stored.content
        if self.phase is Phase.ACCEPTING:  # The result of the write follows.
            return
        if self.phase is Phase.UNCONFIRMED and content.record:
            self._adopt_record(load_record(content.record))
        if content.outcome is not None:
            self._handle_outcome(content.outcome, TokenRange(self.state.digest, 0, content.token_ids, content.logprobs))
        self.confirm_request(stored)

    def handle_progress(self, progress: Progress) -> None:
        """Process what a member has forwarded."""
        tokens, other, checkpoint = progress.tokens, progress.driver, progress.checkpoint
        if self.phase is Phase.ACCEPTING or tokens.start_index > len(self.state.token_ids):
            return
        if progress.outcome is not None:
            self._handle_outcome(progress.outcome, tokens)
        elif other is None:  # A part of the outcome's tokens.
            if self.proposal is None:
                self._restart_stream(tokens, self.update_state())
            else:
                self._append_tokens(tokens)
        elif self.proposal is None and not self._tokens.conflicts_with(tokens):
            now, token_lag = self._context.clock.now(), tokens.end_index - len(self.state.token_ids)
            if other.has_client:
                self._remote_client_until = now + 2 * SUBSCRIBE_TIMEOUT_S
            is_current = token_lag >= 0 and checkpoint.delivered_count >= self._delivered_count
            is_advanced = (is_current or not checkpoint.is_stalled) and not other.is_stalled
            if is_advanced and checkpoint.stalled_s < self._stall_timer.stalled_s:
                self._stall_timer.restore(checkpoint)
            self._delivered_count = max(self._delivered_count, checkpoint.delivered_count)
            if self._should_yield(other, checkpoint) and token_lag >= -MAX_TOKEN_LAG:
                self.release_request()
            else:
                self.adopt_tokens(tokens, checkpoint)

    def adopt_tokens(self, tokens: TokenRange, checkpoint: Checkpoint) -> None:
        """Continue after another driver's `tokens`, unless the present attempt will soon have them."""
        token_lag = tokens.end_index - len(self.state.token_ids)
        is_behind = token_lag > MAX_TOKEN_LAG or (self._is_stalled() and (token_lag > 0 or tokens.finish_reason))
        is_running = self.proposal is None and self.phase in (Phase.UNCONFIRMED, Phase.RECORDED)
        if is_behind and is_running and not self._tokens.conflicts_with(tokens):
            self._restart_stream(tokens, checkpoint)

    def _adopt_record(self, record: RequestRecord) -> None:
        """Propose the outcome with the stored `record`: a retry's own has another time, and another cache namespace."""
        if record.compute_digest() == self.state.digest:
            self.record = replace(record, prompt_ids=self.record.prompt_ids, dropped_prompt_count=0)
        else:  # A reused key.
            self._finish_request(create_mismatch_outcome(self._context.clock.get_unix_time()))

    def _should_yield(self, other: DriverStatus, checkpoint: Checkpoint) -> bool:
        status = self.get_status()
        rank, other_rank = ((not each.is_stalled, each.has_client, each.node_id) for each in (status, other))
        has_newer_timer = not status.is_stalled and self._stall_timer.is_exceeded_by(checkpoint)
        return rank < other_rank and not (status.has_client or has_newer_timer)

    def _restart_stream(self, tokens: TokenRange, checkpoint: Checkpoint) -> None:
        """Continue after another driver's tokens, which serve this node's clients while it reaches no pipeline."""
        self._stream.stop(is_finished=False)
        self._append_tokens(tokens)
        if self.finish_if_complete(tokens):
            return
        self._stall_timer.restore(checkpoint)
        self._record_delivery()
        self._stream = self._start_stream(checkpoint)

    def _append_tokens(self, tokens: TokenRange) -> None:
        is_longer = tokens.end_index > len(self.state.token_ids)
        if is_longer and self.state.outcome is None and not self._tokens.conflicts_with(tokens):
            new_tokens = tokens.copy_range(len(self.state.token_ids))
            self.state.append_tokens(new_tokens.token_ids, new_tokens.logprobs)
            self.timeline.record_adoption(new_tokens.start_index)

    def _is_stalled(self) -> bool:
        return self.proposal is None and (self._is_stall_timer_running or self._stream.status == "paused")

    def _is_refusing(self) -> bool:
        return self.proposal is not None and self.proposal.error_code == STAGE_UNAVAILABLE

    def _start_stream(self, checkpoint: Checkpoint) -> Stream:
        state, timer = self.state, self._stall_timer
        stream = self._table.dispatcher.start_stream(state.record, state.token_ids, checkpoint, timer, self)
        if stream.status == "paused":  # It may be taken over again before the dispatcher's next check.
            self.timeline.record_outage(self._table.dispatcher.describe_pipelines)
            timer.record_interval(0.0, True)
        return stream

    def _record_delivery(self) -> None:
        """Restart the stall timer if a client has tokens that none had. A reconnection alone defers nothing."""
        state = self.state
        client_count = state.client_token_count if state.client_token_count <= state.record.sampling.max_tokens else 0
        delivered_count = max(client_count, len(state.token_ids) if self._has_local_client else 0)
        if delivered_count > self._delivered_count:
            self._delivered_count = delivered_count
            self._stall_timer.reset()

    def _advance_proposal(self, delay_s: float = 0.0) -> None:
        if self.proposal is not None and self.phase is Phase.UNCONFIRMED and not self._is_awaiting_read:
            self._end_provisionally(self.proposal)
        elif self.proposal is not None and self.phase is Phase.RECORDED:
            self._context.actor.spawn_task(
                self._decide_proposal(self.proposal, delay_s), lambda _: self.release_request()
            )

    async def _decide_proposal(self, proposal: Outcome, delay_s: float) -> None:
        if delay_s:
            await asyncio.sleep(delay_s)
        clock, timer = self._context.clock, None
        if self._is_refusing():
            timer = clock.call_later(REFUSAL_TIMEOUT_S, self._publish_provisional, proposal)
        try:
            if _is_refutable(proposal) and not await self._consult_members(proposal):
                return
            while self.phase is Phase.RECORDED:
                assert self._stored is not None
                try:
                    tokens, timeline = self._tokens.copy_range(0), self.timeline.encode_timeline()
                    if await self._table.decide_request(self._stored, self.record, proposal, tokens, timeline) is None:
                        self._publish_provisional(proposal)
                        self._handle_absence()
                    return
                except UnavailableError:
                    self._end_provisionally(proposal)
                await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            if timer is not None:
                timer.cancel()

    async def _consult_members(self, proposal: Outcome) -> bool:
        """Return whether `proposal` stands. Another driver may have later tokens, a pipeline or a client."""
        known = await self._table.queries.query_progress(self.request_id, self.state.digest)
        if self.phase is Phase.REMOVED:
            return False
        if not self._is_refuted(known):
            if not known.has_majority:
                self._end_provisionally(proposal)
            return known.has_majority
        if self.state.outcome is None:
            self.proposal = None
            self._restart_stream(known.tokens, known.checkpoint)
        else:
            self.release_request()
        return False

    def _is_refuted(self, known: KnownProgress) -> bool:
        others = [report for report in known.live_reports if report.driver.node_id != self._context.node_id]
        if not self._is_refusing():
            is_resuming = any(self.record.belongs_to(owner) for _, owner in known.clients)
            return is_resuming or self.has_client or any(report.driver.has_client for report in others)
        if known.tokens.finish_reason is not None and known.tokens.end_index >= len(self.state.token_ids):
            return True
        known_count = max(len(self.state.token_ids), self._delivered_count)
        has_time_left = known.checkpoint.stalled_s < self._table.dispatcher.stall_timeout_s
        return has_time_left and (
            max(known.tokens.end_index, known.checkpoint.delivered_count) > known_count
            or any(map(is_advancing, others))
        )

    def _end_provisionally(self, proposal: Outcome) -> None:
        """Answer the clients without a majority. The request may advance elsewhere, so a refusal is not kept."""
        self._table.announce_driver(self)  # The members can then record a completion that the client has received.
        if proposal.error_code != ABANDONED:
            self._publish_provisional(proposal)
        self.has_ended.set()
        if _is_refutable(proposal):
            self.release_request()

    def _publish_provisional(self, proposal: Outcome) -> None:
        if self.state.outcome is None and not self.state.is_detached:
            self.state.set_outcome(proposal, is_provisional=True)

    def _handle_outcome(self, outcome: Outcome, tokens: TokenRange) -> None:
        """A client's stream outlasts an expiry, and a refusal that does not hold here. Its end is then provisional."""
        if outcome.erasure_reason == "deleted" and self.phase is Phase.UNCONFIRMED:  # It may predate this driver.
            self._handle_absence()
            return
        is_outlasted = outcome.erasure_reason == "expired" or _is_refutable(outcome)
        if is_outlasted and self._has_local_client and self.proposal is None:
            return
        if is_outlasted and self.proposal and (outcome.erasure_reason or self.proposal.status == "completed"):
            self._publish_provisional(self.proposal)
        if outcome.erasure_reason is not None:
            outcome = create_cancel_outcome(self._context.clock.get_unix_time())
        elif self._tokens.conflicts_with(tokens) or (
            outcome.status == "completed" and len(self.state.token_ids) > tokens.end_index
        ):
            mismatch = create_mismatch_outcome(outcome.finished_at)
            if outcome.error_code != mismatch.error_code:  # The status keeps `outcome`.
                self._publish_provisional(mismatch)
            outcome = mismatch
        self._append_tokens(tokens)
        self._finish_request(outcome)

    def _handle_absence(self) -> None:
        message, unix_time = f"no request has the id {self.request_id!r}", self._context.clock.get_unix_time()
        self._finish_request(Outcome("failed", None, "request_not_found", message, unix_time))

    def _finish_request(self, outcome: Outcome) -> None:
        if self.phase is not Phase.REMOVED:
            self._stream.stop()
            self.proposal = self.proposal or outcome
            self._remove_driver()
            if self.state.outcome is None:
                self.state.set_outcome(outcome)

    def _remove_driver(self) -> None:
        self._table.remove_driver(self)
        self.state.timeline = self.timeline.encode_timeline()
        self.timeline.release_attempt()
        self.phase = Phase.REMOVED
        self.has_ended.set()


def _is_refutable(proposal: Outcome) -> bool:
    """Return whether `proposal` rests on the absence of a pipeline or of a client, which another node may have."""
    return proposal.error_code in (STAGE_UNAVAILABLE, ABANDONED)
