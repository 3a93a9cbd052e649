"""Runs one request on this entry node, from its acceptance or takeover to its outcome (I8, I9)."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Protocol

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.agreement import Agreement
from stagewire.entry.request_log.copies import (
    ABANDONED,
    NO_BALLOT,
    QUORUM_SIZE,
    STAGE_UNAVAILABLE,
    Proposal,
    RequestCopy,
    StoreId,
    StoreSet,
    are_copies_conflicting,
    compact_logprobs,
    compute_content_hash,
    create_mismatch_outcome,
    has_same_content,
    has_token_mismatch,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import DriverStatus, Progress
from stagewire.entry.request_log.lookup import LookupResult
from stagewire.entry.request_log.replication import Replicator, choose_replacements
from stagewire.entry.requests.finish_reporter import FinishReporter
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.unreachable_stages import UnreachableStages
from stagewire.entry.scheduler import Dispatcher, Stream
from stagewire.entry.stall_timer import StallTimer
from stagewire.model.interface import FinishReason
from stagewire.transport.interface import NodeId

MAX_TOKEN_LAG = 32  # A driver that is further behind another adopts its tokens.
SUBSCRIBE_TIMEOUT_S = 1.0  # A client that was given the state counts as attached for this long.
TOKEN_MEMORY_S = 0.5  # A token shows for this long that a node reaches a pipeline.
REFUSAL_TIMEOUT_S = 1.0  # A client's `stage_unavailable` waits at most this long for the other stores.
PROPOSAL_TIMEOUT_S = 2.0  # Then the driver completes the decision that another node began.


class DriverOwner(Protocol):
    context: LogContext
    dispatcher: Dispatcher
    replicator: Replicator
    unreachable_stages: UnreachableStages
    look_up_request: Callable[[str], Awaitable[LookupResult]]
    finish_reporter: FinishReporter
    token_times: dict[str, float]
    received_token_count: int

    def schedule_progress(self, driver: "Driver") -> None: ...

    def announce_acceptance(self, driver: "Driver") -> None: ...

    def announce_completion(self, driver: "Driver") -> None: ...

    def remove_driver(self, driver: "Driver") -> None: ...


class Driver:
    """Two nodes may drive one request. They compare tokens, and one without a client yields to the other."""

    def __init__(self, table: DriverOwner, state: RequestState, copy: RequestCopy, checkpoint: Checkpoint) -> None:
        self.state = state
        self.request_id = copy.request_id
        self.content_hash = compute_content_hash(copy.record)
        self.holders = copy.holders
        self.recorded_on = copy.recorded_on
        self.outcome: Outcome | None = None  # Once the stream has stopped. Another outcome may become final.
        self.final_copy: RequestCopy | None = None
        self.acceptance: Awaitable[object] | None = None  # No outcome is proposed before it has ended.
        self.first_holders = () if copy.recorded_on else copy.holders  # See `Agreement.decide_outcome`.
        self.is_takeover_unconfirmed = bool(copy.recorded_on)  # The previous driver may still run.
        self._table = table
        self._context = table.context
        self._encoded_record = copy.record
        self._sent_token_count = 0
        self._is_heartbeat_due = True
        self._stall_timer = StallTimer(table.context.clock, table.dispatcher.stall_timeout_s, checkpoint)
        self._stalled_s_at_heartbeat = checkpoint.stalled_s
        self._is_stall_timer_running = False
        self._is_new_request = not copy.recorded_on
        self._delivered_count = checkpoint.delivered_count
        self._ended_token_count = 0  # The most tokens that this driver knew of when it reached `outcome`.
        self._may_run_elsewhere = False  # It stays set, because stages may return from a partition before a holder.
        self._remote_client_until = 0.0
        self._proposal: Proposal | None = None  # Of another node.
        self._proposal_deadline = math.inf
        self._subscribe_deadline = 0.0
        self._waiting_client_count = 0
        self._first_token_at: float | None = None  # Unix seconds.
        self._update_stall_timeout()
        self._stream = self._start_stream(checkpoint)
        state.recorded_on = list(copy.recorded_on)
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

    def handle_token(self, token_id: int, logprobs: bytes) -> None:
        state = self.state
        self._table.token_times[state.record.fingerprint] = self._context.clock.now()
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
        unix_time = self._context.clock.get_unix_time()
        outcome = Outcome("completed", finish_reason, None, None, unix_time, self.state.cached_token_count)
        self.end_request(self.state.check_completion(outcome))

    def handle_error(self, code: str, message: str) -> None:
        unix_time = self._context.clock.get_unix_time()
        self.end_request(Outcome("failed", None, code, message, unix_time, self.state.cached_token_count))

    def end_request(self, outcome: Outcome) -> None:
        if self.outcome is None:
            if not outcome.outcome_id:
                outcome = self._table.finish_reporter.register_outcome(self.request_id, outcome, self._report_request)
            self.outcome, self._ended_token_count = outcome, max(len(self.state.token_ids), self._delivered_count)
            self._stream.stop()
            self._context.actor.spawn_task(self._decide_outcome(outcome))

    def abandon_request(self, message: str) -> None:
        """End with `abandoned` unless a client has resumed. The caller knows that none is about to subscribe here."""
        if not self.is_recently_orphaned:
            self._subscribe_deadline = 0.0
            if not self.has_client:
                self.handle_error(ABANDONED, message)

    def withdraw_request(self) -> None:
        """Release a request that was not accepted, even if its stream has already ended."""
        if self.final_copy is None:
            self.outcome = None
            self.release_request()

    def release_request(self) -> None:
        """Stop without an outcome, because another node drives the request or will take it over."""
        if self.outcome is None and not self.state.is_detached:
            self._stream.stop(is_finished=False)
            self._table.remove_driver(self)
            self.state.detach_clients()

    @contextmanager
    def expect_client(self) -> Iterator[None]:
        """A client counts as attached while it waits for its response, however slow the other stores are."""
        self._waiting_client_count += 1
        self._record_delivery()
        self._update_stall_timeout()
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
        return replace(
            checkpoint, stalled_s=timer.stalled_s, is_stalled=timer.is_running, delivered_count=self._delivered_count
        )

    def build_copy(self) -> RequestCopy:
        token_ids, logprobs = list(self.state.token_ids), compact_logprobs(self.state.logprobs)
        copy = RequestCopy(self.request_id, self._encoded_record, self.holders, self.recorded_on, token_ids)
        return replace(copy, logprobs=logprobs, proposal=self.get_completion())

    def get_completion(self) -> Proposal | None:
        return Proposal(NO_BALLOT, self.outcome) if self.outcome and self.outcome.status == "completed" else None

    def get_status(self) -> DriverStatus:
        return DriverStatus(
            self.state.status,
            self.is_node_stalled,
            self._has_local_client,
            self.holders,
            self.recorded_on,
            self.state.record.fingerprint,
        )

    def schedule_heartbeat(self, *, resend_tokens: bool = False) -> None:
        if resend_tokens:
            self._sent_token_count = 0
        self._is_heartbeat_due = True
        self._table.schedule_progress(self)

    def replace_lost_holders(self, writable_stores: set[StoreId]) -> None:
        """Keep the tokens on two live peers, without the delay of a repair."""
        if store_ids := choose_replacements(
            self.holders, writable_stores, writable_stores, self._context.stores.get_site
        ):
            self.holders = merge_store_sets(self.holders, store_ids)
            self._table.replicator.replicate_in_background(self.build_copy())
            self.schedule_heartbeat(resend_tokens=True)

    def check_proposal(self) -> None:
        if self._proposal is not None and self._context.clock.now() > self._proposal_deadline:
            self.end_request(self._proposal.outcome)

    def sample_stall_timer(self) -> None:
        if self._is_new_request and len(self.recorded_on) < QUORUM_SIZE:
            self._stall_timer.reset()  # It starts at the acceptance.
        self._record_delivery()
        self._update_stall_timeout()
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
        if copy.record != self._encoded_record:  # Another node has accepted the id too, and may skip the promises.
            self.first_holders = ()
        if copy.outcome is not None:
            # After an expiry on another store, this node's client has still not received its answer.
            if copy.outcome.erasure_reason in (None, "deleted") or not self._has_local_client:
                self._finish_request(copy, copy.outcome)
        elif copy.has_conflict or not has_same_content(copy.record, self._encoded_record):
            self.end_request(create_mismatch_outcome(self._context.clock.get_unix_time()))
        elif copy.proposal is not None and copy.proposal.outcome.status != "completed" and self._proposal is None:
            self._proposal, self._proposal_deadline = copy.proposal, self._context.clock.now() + PROPOSAL_TIMEOUT_S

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
        other, checkpoint = progress.driver, progress.checkpoint
        is_current = token_lag >= 0 and checkpoint.delivered_count >= self._delivered_count
        is_advancing = (is_current or not checkpoint.is_stalled) and not (other and other.is_stalled)
        if is_advancing and checkpoint.stalled_s < self._stall_timer.stalled_s:
            self._stall_timer.restore(checkpoint)  # The request advances there.
        if other:
            self._delivered_count = max(self._delivered_count, checkpoint.delivered_count)
            self._merge_stores(other.holders, other.recorded_on)
            if other.has_client:
                self._remote_client_until = self._context.clock.now() + 2 * SUBSCRIBE_TIMEOUT_S
            status, local_id = self.get_status(), self._context.environment.node_id
            is_outranked = (not status.is_stalled, False, local_id) < (not other.is_stalled, other.has_client, node_id)
            has_newer_timer = not status.is_stalled and self._stall_timer.is_exceeded_by(checkpoint)
            if is_outranked and not (status.has_client or has_newer_timer) and token_lag >= -MAX_TOKEN_LAG:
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
        self._stall_timer.restore(checkpoint)
        self._record_delivery()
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

    async def _decide_outcome(self, outcome: Outcome) -> None:
        refusal = None
        if outcome.error_code == STAGE_UNAVAILABLE:
            refusal = self._context.clock.call_later(REFUSAL_TIMEOUT_S, lambda: self._publish_undecided(outcome))
        copy, checkpoint = self.build_copy(), None
        try:
            if self.acceptance is not None:
                await self.acceptance
            if self.state.is_detached:
                return
            if refusal is not None:
                checkpoint = await self._find_advancing_driver()
            elif outcome.error_code == ABANDONED and self._proposal is None:
                checkpoint = await self._find_resumed_client()
            if checkpoint is None:
                latest = self.final_copy or self.build_copy()
                agreement = Agreement(self._context, self._table.replicator, latest, asks_all=refusal is not None)
                copy = await agreement.decide_outcome(self._choose_outcome, self.first_holders)
        except UnavailableError:
            pass  # The request stays undecided, and is taken over again.
        finally:
            if refusal is not None:
                refusal.cancel()
        if self.final_copy is not None:
            return
        if self.state.outcome is None and (checkpoint or self._choose_outcome(copy) is None):
            self.outcome, token_count = None, len(self.state.token_ids)
            self._stall_timer.restore(checkpoint or Checkpoint())
            self._relay_tokens(copy.token_ids[token_count:], copy.logprobs[token_count:], self.update_state())
            return
        if outcome.status == "completed":
            self._table.announce_completion(self)
        self._table.remove_driver(self)
        self._publish_undecided(outcome)

    async def _find_advancing_driver(self) -> Checkpoint | None:
        """Return the checkpoint of another driver that reaches a pipeline, and whose stall timer has not expired."""
        result = await self._table.look_up_request(self.request_id)
        if result.may_miss_driver:
            raise UnavailableError("insufficient_entry_nodes", "too few stores answered to rule out another driver")
        has_time_left = result.checkpoint.stalled_s < self._table.dispatcher.stall_timeout_s
        return result.checkpoint if result.has_advancing_driver and has_time_left else None

    async def _find_resumed_client(self) -> Checkpoint | None:
        """Return the checkpoint to continue from if a client has resumed, possibly since the last heartbeat."""
        result = await self._table.look_up_request(self.request_id)
        if any(peer.store_id not in result.answering_stores for peer in self._context.stores.peers.values()):
            await asyncio.sleep(SUBSCRIBE_TIMEOUT_S)  # By then, that peer has reported its client to the other holders.
            result = await self._table.look_up_request(self.request_id)
        is_resuming = any(map(self.state.record.belongs_to, result.client_owners))
        return result.checkpoint if is_resuming or result.has_remote_client or self.has_client else None

    def _choose_outcome(self, copy: RequestCopy) -> Outcome | None:
        """A later token disproves `stage_unavailable`."""
        has_advanced = max(len(copy.token_ids), self._delivered_count) > self._ended_token_count
        return None if has_advanced and self.outcome and self.outcome.error_code == STAGE_UNAVAILABLE else self.outcome

    def _record_delivery(self) -> None:
        """Restart the stall timer if a client has tokens that none had. A reconnection alone defers nothing."""
        state = self.state
        client_count = state.client_token_count if state.client_token_count <= state.record.sampling.max_tokens else 0
        delivered_count = max(client_count, len(state.token_ids) if self._has_local_client else 0)
        if delivered_count > self._delivered_count:
            self._delivered_count = delivered_count
            self._stall_timer.reset()

    def _update_stall_timeout(self) -> None:
        """The previous driver may advance the request across a partition, so only a client's refusal is then due."""
        store_ids = set[StoreId]()
        if self.is_takeover_unconfirmed and not self.has_client:
            store_ids = self._context.find_cut_off_stores().intersection(self.holders)
        self._may_run_elsewhere = bool(store_ids) and (
            self._may_run_elsewhere or self._table.unreachable_stages.can_form_pipeline()
        )
        is_deferred = self._may_run_elsewhere or not all(map(self._context.stores.is_store_dead, store_ids))
        self._stall_timer.timeout_s = math.inf if is_deferred else self._table.dispatcher.stall_timeout_s

    def _publish_undecided(self, outcome: Outcome) -> None:
        """An attached client gets its finish or its refusal, even if no second store can confirm it."""
        if self.state.outcome is None and self._choose_outcome(self.build_copy()) is not None:
            self.state.set_outcome(outcome)

    def _finish_request(self, copy: RequestCopy, outcome: Outcome) -> None:
        state, own_copy = self.state, replace(self.build_copy(), proposal=None)
        self.outcome, self.final_copy = outcome, copy
        self._stream.stop()
        self._table.remove_driver(self)
        if state.outcome is not None:
            return
        if are_copies_conflicting(own_copy, copy):
            outcome = create_mismatch_outcome(outcome.finished_at)
        elif len(copy.token_ids) >= (token_count := len(state.token_ids)):
            state.append_tokens(copy.token_ids[token_count:], copy.logprobs[token_count:])
        elif not copy.is_tombstone and not copy.has_conflict:  # A client may have received the later tokens.
            self._table.replicator.replicate_in_background(merge_copies(copy, own_copy))
        state.set_outcome(outcome)

    def _report_request(self, outcome: Outcome) -> None:
        if self.state.outcome is None:  # Another node completed the decision after this one had released the request.
            self.state.set_outcome(outcome)
        self._table.finish_reporter.report_request(self.state, self._first_token_at)
