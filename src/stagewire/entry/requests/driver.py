"""Runs one request on this entry node, from its acceptance or takeover to its outcome (I8, I9)."""

import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Protocol

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import (
    QUORUM_SIZE,
    RequestCopy,
    StoreId,
    StoreSet,
    compact_logprobs,
    compute_content_hash,
    create_mismatch_outcome,
    create_tombstone,
    get_outcome_rank,
    has_same_content,
    has_token_mismatch,
    is_client_ahead,
    is_recoverable_failure,
    is_stale_failure,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import DriverStatus, Progress
from stagewire.entry.request_log.replication import Replicator, choose_replacements
from stagewire.entry.requests.finish_reporter import FinishReporter
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.routing.dispatcher import Dispatcher
from stagewire.entry.routing.stream import Stream
from stagewire.entry.stall_timer import StallTimer
from stagewire.model.interface import FinishReason
from stagewire.transport.interface import NodeId

MAX_TOKEN_LAG = 32  # A driver that is further behind another adopts its tokens.
SUBSCRIBE_TIMEOUT_S = 1.0  # A client that was given the state counts as attached for this long.
TOKEN_MEMORY_S = 0.5  # A token shows for this long that a node reaches a pipeline.


class DriverOwner(Protocol):
    context: LogContext
    dispatcher: Dispatcher
    replicator: Replicator
    finish_reporter: FinishReporter
    token_times: dict[str, float]
    received_token_count: int

    def schedule_progress(self, driver: "Driver") -> None: ...

    def announce_acceptance(self, driver: "Driver") -> None: ...

    def remove_driver(self, driver: "Driver", *, is_finished: bool) -> None: ...


class Driver:
    """Two nodes may drive one request. They compare tokens, and one without a client yields to the other."""

    def __init__(self, table: DriverOwner, state: RequestState, copy: RequestCopy, checkpoint: Checkpoint) -> None:
        self.state = state
        self.request_id = copy.request_id
        self.content_hash = compute_content_hash(copy.record)
        self.holders = copy.holders
        self.recorded_on = copy.recorded_on
        self.outcome: Outcome | None = None  # Clients see it only after it was written.
        self._table = table
        self._context = table.context
        self._encoded_record = copy.record
        self._sent_token_count = 0
        self._is_heartbeat_due = True
        self._stall_timer = StallTimer(table.context.clock, table.dispatcher.stall_timeout_s, checkpoint)
        self._stalled_s_at_heartbeat = checkpoint.stalled_s
        self._is_stall_timer_running = False
        self._is_new_request = not copy.recorded_on
        self._client_token_count = 0  # At the last reset of the stall timer for a client that was ahead.
        self._subscribe_deadline = 0.0
        self._waiting_client_count = 0
        self._first_token_at: float | None = None  # Unix seconds.
        self._stream = self._start_stream(checkpoint)
        state.recorded_on = list(copy.recorded_on)
        self.update_state()

    @property
    def has_client(self) -> bool:
        return (
            bool(self.state.subscribers or self._waiting_client_count)
            or self._context.clock.now() < self._subscribe_deadline
        )

    @property
    def is_node_stalled(self) -> bool:
        """Whether the request is stalled, and no other shows that this node reaches a pipeline of its model."""
        token_at = self._table.token_times.get(self.state.record.fingerprint, -math.inf)
        return self._is_stalled() and self._context.clock.now() - token_at > TOKEN_MEMORY_S

    def handle_token(self, token_id: int, logprobs: bytes) -> None:
        state = self.state
        self._table.token_times[state.record.fingerprint] = self._context.clock.now()
        if state.status != "running":
            self.update_state()
        if not state.token_ids:
            self._first_token_at = self._context.clock.get_unix_time()
        state.append_token(token_id, logprobs)
        self._table.received_token_count += 1
        self._table.schedule_progress(self)
        if state.output_text.is_stopped:
            self.handle_finish("stop")

    def handle_finish(self, finish_reason: FinishReason) -> None:
        self.update_state()
        unix_time = self._context.clock.get_unix_time()
        outcome = Outcome("completed", finish_reason, None, None, unix_time, self.state.cached_token_count)
        self.end_request(self.state.check_completion(outcome))

    def handle_error(self, code: str, message: str) -> None:
        unix_time = self._context.clock.get_unix_time()
        token_counts = self.state.cached_token_count, self._client_token_count
        self.end_request(Outcome("failed", None, code, message, unix_time, *token_counts))

    def end_request(self, outcome: Outcome, *, is_adopted: bool = False) -> None:
        """`is_adopted` means that `outcome` came from a store, so the node that created it reports it."""
        if self.outcome is None:
            self._stream.stop()
            self._context.actor.spawn_task(self._record_outcome(None if is_adopted else outcome))
        if get_outcome_rank(outcome) > get_outcome_rank(self.outcome):
            self.outcome = outcome

    def release_request(self) -> None:
        """Stop without an outcome, because another node drives the request or will take it over."""
        if self.outcome is None:
            self._stream.stop(is_finished=False)
            self._table.remove_driver(self, is_finished=False)
            self.state.detach_clients()

    @contextmanager
    def expect_client(self) -> Iterator[None]:
        """A client counts as attached while it waits for its response, however slow the other stores are."""
        self._waiting_client_count += 1
        try:
            yield
        finally:
            self._waiting_client_count -= 1
            self._subscribe_deadline = self._context.clock.now() + SUBSCRIBE_TIMEOUT_S

    def update_state(self) -> Checkpoint:
        """Copy the stream's status to `state`, and return its checkpoint."""
        state, checkpoint = self.state, self._stream.get_checkpoint()
        if self.outcome is None:
            if not self._stream.is_stopped:
                state.status = self._stream.status
            state.pipeline = checkpoint.pipeline
            state.cached_token_count = checkpoint.cached_token_count or 0
        timer = self._stall_timer
        return replace(checkpoint, stalled_s=timer.stalled_s, is_stalled=True) if timer.is_running else checkpoint

    def build_copy(self, outcome: Outcome | None = None) -> RequestCopy:
        token_ids, logprobs = list(self.state.token_ids), compact_logprobs(self.state.logprobs)
        copy = RequestCopy(
            self.request_id, self._encoded_record, self.holders, self.recorded_on, token_ids, outcome, logprobs
        )
        if outcome is not None and outcome.erasure_reason is not None:
            return create_tombstone(copy, outcome.erasure_reason, outcome.finished_at)
        return copy

    def get_status(self) -> DriverStatus:
        return DriverStatus(self.state.status, self.is_node_stalled, self.has_client, self.holders, self.recorded_on)

    def schedule_heartbeat(self, *, resend_tokens: bool = False) -> None:
        if resend_tokens:
            self._sent_token_count = 0
        self._is_heartbeat_due = True
        self._table.schedule_progress(self)

    def replace_lost_holders(self, writable_stores: set[StoreId]) -> None:
        """Keep the tokens on two live peers, without the delay of a repair."""
        if store_ids := choose_replacements(self.holders, writable_stores, writable_stores):
            self.holders = merge_store_sets(self.holders, store_ids)
            self._table.replicator.replicate_in_background(self.build_copy())
            self.schedule_heartbeat(resend_tokens=True)

    def sample_stall_timer(self) -> None:
        state = self.state
        known_count = max(len(state.token_ids), self._client_token_count)
        if self._is_new_request and len(self.recorded_on) < QUORUM_SIZE:
            self._stall_timer.reset()  # It starts at the acceptance, which a retry may reach much later.
        elif is_client_ahead(state.client_token_count, known_count, state.record):
            # The client has newer tokens from another driver. Each count resets once, so a reconnect defers nothing.
            self._client_token_count = state.client_token_count
            self._stall_timer.reset()
        stalled_s = self._stall_timer.recorded_s
        self._is_stall_timer_running = stalled_s > self._stalled_s_at_heartbeat
        self._stalled_s_at_heartbeat = stalled_s

    def pop_progress(self) -> Progress:
        """Return what the other holders have not been sent."""
        start_index, token_ids = self._sent_token_count, self.state.token_ids
        progress = Progress(self.request_id, start_index, token_ids[start_index:], self.update_state())
        progress.logprobs = compact_logprobs(self.state.logprobs[start_index:])
        progress.content_hash = self.content_hash
        self._sent_token_count = len(token_ids)
        if self._is_heartbeat_due:
            progress.driver, self._is_heartbeat_due = self.get_status(), False
        return progress

    def handle_copy(self, copy: RequestCopy) -> None:
        self._merge_stores(copy.holders, copy.recorded_on)
        is_outranked = get_outcome_rank(copy.outcome) > get_outcome_rank(self.outcome)
        if not is_outranked and (copy.is_tombstone or has_same_content(copy.record, self._encoded_record)):
            return
        if copy.outcome and copy.outcome.erasure_reason == "not_stored" and self.has_client:
            return  # Another store's outcome has expired, but this node's client has not received its answer.
        merged = merge_copies(self.build_copy(), copy, self._context.clock.get_unix_time())
        if merged.outcome is not None and not is_recoverable_failure(merged.outcome):
            self.end_request(merged.outcome, is_adopted=merged.outcome == copy.outcome)
            token_count = len(self.state.token_ids)
            self.state.append_tokens(merged.token_ids[token_count:], merged.logprobs[token_count:])

    def handle_progress(self, node_id: NodeId, progress: Progress) -> bool:
        """Process another driver's progress. Return False if that driver should resend its tokens."""
        token_count = len(self.state.token_ids)
        if progress.content_hash != self.content_hash or has_token_mismatch(
            self.state.token_ids, progress.token_ids, progress.start_index
        ):
            self.end_request(create_mismatch_outcome(self._context.clock.get_unix_time()))
        if self.outcome is not None:
            return True
        token_lag = progress.start_index + len(progress.token_ids) - token_count
        if other := progress.driver:
            self._merge_stores(other.holders, other.recorded_on)
            status, local_id = self.get_status(), self._context.environment.node_id
            is_outranked = (not status.is_stalled, False, local_id) < (not other.is_stalled, other.has_client, node_id)
            if is_outranked and not status.has_client and token_lag >= -MAX_TOKEN_LAG:
                self.release_request()
                return True
        if not self._is_stalled() and token_lag <= MAX_TOKEN_LAG:
            return True
        if progress.start_index > token_count:
            return False
        overlap_count = token_count - progress.start_index
        if new_token_ids := progress.token_ids[overlap_count:]:
            self._relay_tokens(new_token_ids, progress.logprobs[overlap_count:], progress.checkpoint)
        return True

    def _relay_tokens(self, token_ids: list[int], logprobs: list[bytes], checkpoint: Checkpoint) -> None:
        """Serve this node's clients from the other driver, while this node reaches no pipeline or lags."""
        self._stream.stop(is_finished=False)
        self.state.append_tokens(token_ids, logprobs)
        if self.state.output_text.is_stopped:
            self.handle_finish("stop")
            return
        if self.state.subscribers:  # The tokens are new to a client, however long the other driver has been stalled.
            self._stall_timer.reset()
        else:
            self._stall_timer.restore(checkpoint)
        self._stream = self._start_stream(checkpoint)

    def _is_stalled(self) -> bool:
        return self.outcome is None and (self._is_stall_timer_running or self._stream.status == "paused")

    def _start_stream(self, checkpoint: Checkpoint) -> Stream:
        state, timer = self.state, self._stall_timer
        stream = self._table.dispatcher.start_stream(state.record, state.token_ids, checkpoint, timer, self)
        if stream.status == "paused":  # It may be taken over again before the dispatcher's next check.
            timer.record_interval(0.0, True)
        return stream

    def _merge_stores(self, holders: StoreSet, recorded_on: StoreSet) -> None:
        was_accepted = len(self.recorded_on) >= QUORUM_SIZE
        self.holders = merge_store_sets(self.holders, holders)
        self.recorded_on = merge_store_sets(self.recorded_on, recorded_on)
        self.state.recorded_on = list(self.recorded_on)
        if not was_accepted and len(self.recorded_on) >= QUORUM_SIZE:
            if self._is_new_request:
                self._stall_timer.restore(Checkpoint(is_stalled=self._stall_timer.is_running))
            self._is_heartbeat_due = True
            self._table.announce_acceptance(self)

    async def _record_outcome(self, own_outcome: Outcome | None) -> None:
        is_replicated = is_stale = False
        try:
            # Without a quorum, peers fetch it later from this store. If no store has it, a takeover recomputes it.
            with suppress(UnavailableError):
                copy = await self._table.replicator.replicate_copy(self.build_copy(self.outcome))
                is_replicated = copy.outcome is not None
                if copy.outcome != own_outcome:
                    own_outcome = None
            is_stale = is_stale_failure(self.build_copy(self.outcome), self.state.client_token_count)
        finally:
            assert self.outcome is not None
            if is_stale:  # A client with newer tokens has attached since the last heartbeat.
                self.outcome, self._client_token_count = None, self.state.client_token_count
                self._stall_timer.reset()
                self._stream = self._start_stream(self._stream.get_checkpoint())
            else:
                self._table.remove_driver(self, is_finished=is_replicated)
                self.state.set_outcome(self.outcome)
                if self.outcome == own_outcome:
                    self._table.finish_reporter.report_request(self.state, self._first_token_at)
