"""One request on the entry node that drives it, and its attempts. Only this module assigns their fields (I8, I9)."""

import enum
import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Literal, Protocol

import msgspec

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import STAGE_UNAVAILABLE
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.attempt_history import AttemptHistory, PipelineLoss
from stagewire.entry.scheduler.locations import list_successors
from stagewire.entry.scheduler.model_pool import ModelPool
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.prefix_index import PrefixMatch, match_running_prefixes, select_rendezvous
from stagewire.entry.stall_timer import StallTimer
from stagewire.entry.tenancy.abandonment import FAULT_RECONNECT_TIME_S
from stagewire.entry.tenancy.fair_share import Usage
from stagewire.membership import Membership
from stagewire.model.interface import BLOCK_POSITIONS, FinishReason, SamplingParams
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import (
    MAX_SEQUENCE_POSITIONS,
    MIN_COSTLY_POSITIONS,
    AttemptAttached,
    EndReason,
    Location,
    PositionRange,
    Prefill,
    PrefixReused,
    Token,
    count_reserved_blocks,
    is_private_namespace,
    pack_token_ids,
)
from stagewire.pipeline.priority import Priority


class StreamState(enum.Enum):
    RESERVING = enum.auto()  # Not yet accepted. Its attempt, if any, is the reservation.
    WAITING = enum.auto()  # For a usable pipeline.
    DEFERRED = enum.auto()  # An outage has just ended, and requests with fewer crashes run first.
    RUNNING = enum.auto()  # It has an attempt, and possibly a hedge.
    PREEMPTED = enum.auto()  # It has no client, and waits for idle stages.
    RELEASED = enum.auto()  # Another stream may continue the request, so the stages keep its KV blocks.
    FINISHED = enum.auto()


class AttemptReason(enum.StrEnum):
    """Why an attempt was opened. The values appear in the `attempt_started` event."""

    NEW = "new"
    TAKEOVER = "takeover"  # Another entry node drove the request.
    PIPELINE_BROKEN = "pipeline_broken"
    LINK_LOST = "link_lost"  # To the pipeline's first stage.
    SILENCE = "silence"  # The pipeline shows no progress.
    DRAIN = "drain"
    REBALANCE = "rebalance"  # Another pipeline is much faster for the request.
    ATTEMPT_FAILED = "attempt_failed"
    EXPIRED = "expired"
    PREEMPTED = "preempted"  # The request had yielded its KV capacity or its time slice.


_FAULT_REASONS = (AttemptReason.TAKEOVER, AttemptReason.PIPELINE_BROKEN, AttemptReason.LINK_LOST, AttemptReason.SILENCE)


class StreamListener(Protocol):
    @property
    def has_client(self) -> bool: ...

    @property
    def client_token_count(self) -> int: ...

    def handle_attempt(self, attempt: "Attempt") -> None: ...

    def handle_token(self, token_id: int, logprobs: bytes) -> None: ...

    def handle_finish(self, finish_reason: FinishReason) -> None: ...

    def handle_error(self, code: str, message: str) -> None: ...


@dataclass(slots=True, eq=False)
class Attempt:
    attempt_id: str
    number: int
    stream: "Stream"
    view: PipelineView
    reason: AttemptReason
    opened_at: float
    slow_since: float  # Another pipeline has seemed much faster for it at every check since then.
    running_id: str  # In statuses. It differs from `attempt_id` if another entry node opened the attempt.
    token_limit: int = 0
    standbys: dict[PipelineView, Location] = field(default_factory=dict)
    copy_targets: list[Location] = field(default_factory=list)  # Empty until its standbys are chosen.
    standbys_since: float = -math.inf
    checked_standbys_since: float = -math.inf  # Of the standbys that were last seen to have complete copies.
    wrong_site_since: float = math.inf
    move_target: PipelineView | None = None  # If set, the stream moves once its copies are complete.
    start_position: int | None = None  # None until every stage has opened it.
    has_token: bool = False
    is_overlapping: bool = False  # As in `PrefixReused`.
    has_queried_tokens: bool = False
    queued_s: float = 0.0  # For which statuses showed its input behind other inputs, or without KV capacity.

    @property
    def prefill(self) -> Prefill | None:
        return next((item for item in self.view.status.prefills if item.attempt_id == self.running_id), None)

    @property
    def is_received(self) -> bool:
        return self.view.status.attempt_number >= self.number

    @property
    def is_idle(self) -> bool:
        """Whether its pipeline works neither on it nor on what precedes it."""
        is_unknown = self.start_position is None and self.prefill is None
        return is_unknown or self.running_id in self.view.status.idle_attempt_ids

    @property
    def is_advancing(self) -> bool:
        """Whether the pipeline is not silent, and has shown progress since it received the attempt."""
        has_progress = self.has_token or (self.is_received and self.view.progress_at > self.opened_at)
        return has_progress and not self.view.is_unresponsive

    @property
    def has_complete_copies(self) -> bool:
        view = self.view
        is_reported = view.received_at - self.standbys_since > view.heartbeat_time_s + view.status.ring_time_s
        return self.has_token and is_reported and self.stream.record.request_id not in view.status.uncopied_request_ids

    @property
    def is_fetching(self) -> bool:
        prefill = self.prefill if self.stream.stored_count else None
        return prefill is not None and not (prefill.is_opened or prefill.is_waiting_for_kv)

    def renew_credit(self) -> int:
        self.token_limit = len(self.stream.token_ids) + self.stream.pool.node.backpressure.credit_count
        return self.token_limit

    def prepare_move(self, target: PipelineView) -> None:
        self.move_target = target

    def cancel_move(self, now: float) -> None:
        self.slow_since, self.move_target = now, None

    def record_prefill(self, prefill: Prefill, now: float) -> None:
        """Call it before `view` records the status that has `prefill`."""
        if prefill.preceding_count or prefill.is_waiting_for_kv:
            self.queued_s += now - max(self.opened_at, self.view.received_at)

    def record_query(self) -> None:
        self.has_queried_tokens = True

    def record_site_check(self, is_wrong: bool, now: float) -> bool:
        """Return True once for each `REBALANCE_DELAY_S` in which its copy was always at the wrong site.

        A site that lacks the room is left at once, because the copies there evict each other, and nothing resends them.
        """
        is_remote = any(view.wiring.site != self.view.wiring.site for view in self.standbys)
        is_due = is_wrong and (is_remote or now - self.wrong_site_since >= settings.REBALANCE_DELAY_S)
        self.wrong_site_since = min(self.wrong_site_since, now) if is_wrong and not is_due else math.inf
        return is_due

    def estimate_running_positions(self) -> PositionRange | None:
        """Return the positions that a stage may be computing, if any, given the age of the latest status."""
        view, stop = self.view, self.stream.position_count
        if self.has_token or (prefill := self.prefill) is None:
            return stop - 1, stop
        start = stop - max(1, prefill.position_count) if prefill.is_opened else self.start_position or 0
        cost = view.status.cost
        window_count = 2 * cost.stage_count * cost.choose_chunk_size(stop)
        unreported_count = (2 * view.heartbeat_time_s + NOTICEABLE_DELAY_S) / cost.predict_position_time()
        if prefill.preceding_count > window_count + unreported_count:
            return None
        return start, min(stop, start + window_count + int(unreported_count))


def get_cache_namespace(record: RequestRecord) -> str:
    return record.cache_namespace or json.dumps([record.principal, record.user])


class Stream:
    """It exists from the request's arrival, and gets its listener and its stall timer at the acceptance."""

    stall_timer: StallTimer

    def __init__(
        self,
        pool: ModelPool,
        record: RequestRecord,
        token_ids: Sequence[int],
        checkpoint: Checkpoint,
        handle_stop: Callable[["Stream"], None],
        now: float,
    ) -> None:
        self.state = StreamState.RESERVING
        self.pool, self.record, self.token_ids = pool, record, list(token_ids)
        self.packed_prompt = pack_token_ids(record.prompt_ids)
        self.cache_namespace = get_cache_namespace(record)
        # The fields that differ from their defaults. A stage that does not know one would ignore it.
        self.sampling_fields: frozenset[str] = frozenset(msgspec.to_builtins(record.sampling))
        self.waiting_since = now - checkpoint.waited_s  # Its arrival, and then its latest token.
        self.admission_deadline = now + settings.MAX_ADMISSION_WAIT_S - settings.CHECK_INTERVAL_S
        self.postponement_s = 0.0  # For which the prompts of lighter users that arrive later overtake its prompt.
        self.attempt: Attempt | None = None
        self.hedge: Attempt | None = None
        self.pipeline = checkpoint.pipeline
        self.is_taken_over = bool(token_ids) or checkpoint.pipeline is not None
        self.reason = AttemptReason.TAKEOVER if self.is_taken_over else AttemptReason.NEW  # For the next attempt.
        self.history = AttemptHistory.from_summary(checkpoint.attempts, len(token_ids))
        self.was_interrupted = False  # A fault has caused one of its attempts.
        self.hedge_count = self.move_count = self._bypass_count = 0
        self.detached_since = math.inf  # Since when it has had no client.
        self.is_preemptible = False  # It has no client, and yields its KV capacity.
        self.is_handed_over = False  # It was released for another entry node, which may attach to its attempt.
        self._orphaned_at = now if self.is_taken_over else -math.inf  # A fault may have cost it its client.
        self._early_tokens: list[Token] = []  # Received before the listener could take them.
        self._checkpoint, self._checked_at, self._handle_stop = checkpoint, now, handle_stop
        self._listener: StreamListener | None = None
        # Where its KV state may be, most recent last. True means that each of those nodes had all of it.
        self.locations: dict[Location, bool] = {}
        self._stored_count = max(0, self.position_count - BLOCK_POSITIONS) if token_ids else 0
        self.prefix = PrefixMatch(unmatched_cause="no_namespace")  # Of its prompt, at its arrival.
        self.shared_prefix = PrefixMatch()  # That it has in common with a running request, at its admission.
        self.preferred_location: Location | None = None  # Where the requests that start with it go too.
        has_locations = bool(token_ids) and checkpoint.standby is not None  # A client names only the pipeline.
        if not has_locations and not is_private_namespace(self.cache_namespace, record.request_id):
            self.prefix = pool.locations.prefixes.find_prefix(self.cache_namespace, self.packed_prompt, now)
            sources = pool.list_located(self.prefix.locations[:1])
            is_copied = not any(self.prefix.request_id in view.status.uncopied_request_ids for view in sources)
            self.locations.update(pool.locations.iterate_prefix_locations(self.prefix, is_copied=is_copied))
            self._stored_count = max(self._stored_count, self.prefix.position_count)
        for location, is_complete in pool.locations.iterate_locations(checkpoint):
            self._add_location(location, is_complete)

    @property
    def status(self) -> Literal["queued", "running", "paused"]:
        if self.attempt is None:
            return "queued" if self.is_withheld else "paused"
        return "running" if self.token_ids else "queued"

    @property
    def is_reserving(self) -> bool:
        return self.state is StreamState.RESERVING

    @property
    def is_stopped(self) -> bool:
        return self.state in (StreamState.RELEASED, StreamState.FINISHED)

    @property
    def is_withheld(self) -> bool:
        """Whether it gets no attempt at present, even if a pipeline is usable."""
        return self.state in (StreamState.PREEMPTED, StreamState.DEFERRED) or self.history.is_suspended

    @property
    def is_detached(self) -> bool:
        return self.detached_since < math.inf

    @property
    def is_encodable(self) -> bool:
        """Whether stage 0 can receive the request. A frame that it rejects would end the link's other attempts."""
        try:
            msgspec.msgpack.decode(msgspec.msgpack.encode(self.record.sampling), type=SamplingParams)
        except (msgspec.MsgspecError, ValueError, OverflowError):
            return False
        return self.position_count <= MAX_SEQUENCE_POSITIONS

    @property
    def position_count(self) -> int:
        return len(self.record.prompt_ids) + len(self.token_ids)

    @property
    def block_count(self) -> int:
        """The KV blocks that an attempt would reserve."""
        return count_reserved_blocks(len(self.record.prompt_ids), len(self.token_ids), self.record.sampling.max_tokens)

    @property
    def missing_token_count(self) -> int:
        """The tokens that its client has received from another entry node, and that this one lacks."""
        return 0 if self._listener is None else max(0, self._listener.client_token_count - len(self.token_ids))

    @property
    def stored_count(self) -> int:
        """The positions whose KV state some node is believed to store."""
        if (attempt := self.attempt) and attempt.has_token:
            return max(0, self.position_count - BLOCK_POSITIONS // 2)
        prefill = attempt and attempt.prefill
        return self.position_count - prefill.position_count if prefill and prefill.is_opened else self._stored_count

    @property
    def uncached_count(self) -> int:
        return self.position_count - self.stored_count

    @property
    def is_replay(self) -> bool:
        return bool(self.token_ids)

    @property
    def due_at(self) -> float:
        """Its position in a queue, before `compute_queue_offset` is added."""
        return self.waiting_since + NOTICEABLE_DELAY_S + (0.0 if self.token_ids else self.postponement_s)

    @property
    def priority(self) -> Priority:
        return Priority.BATCH if self.is_detached else self.record.priority

    @property
    def is_awaited(self) -> bool:
        return self.record.is_background or (self._listener is not None and self._listener.has_client)

    @property
    def can_share_prefix(self) -> bool:
        is_long = len(self.record.prompt_ids) > MIN_COSTLY_POSITIONS
        return is_long and not is_private_namespace(self.cache_namespace, self.record.request_id)

    def get_stored_count(self, view: PipelineView) -> int:
        """Return `stored_count`, without the positions that another pipeline than `view` has yet to compute."""
        shared, count = self.shared_prefix, self.stored_count
        is_pending = count == shared.position_count and view.location not in shared.locations
        return min(count, self.prefix.position_count) if is_pending else count

    def count_free_blocks(self, view: PipelineView) -> int:
        """Return the KV blocks of `view` that this request may reserve."""
        status, max_tokens = view.status, self.record.sampling.max_tokens
        backfill_count = status.detached_reservation.count_backfill_blocks(self.block_count, max_tokens, self.priority)
        return status.free_block_count + backfill_count

    def count_new_blocks(self, view: PipelineView) -> int:
        """Return what an attempt would add to the KV blocks that `view` has reserved."""
        is_shared = self.is_reserving and view.location in self.shared_prefix.locations
        return self.block_count - is_shared * self.shared_prefix.position_count // BLOCK_POSITIONS

    def is_steady(self, now: float) -> bool:
        """Return whether it has a recent token and complete copies, so that its check can wait."""
        attempt = self.attempt
        return (
            attempt is not None
            and attempt.checked_standbys_since >= attempt.standbys_since > -math.inf
            and now - self.waiting_since < settings.STEADY_CHECK_INTERVAL_S
            and self.hedge is None
            and attempt.move_target is None
        )

    def is_recently_orphaned(self, now: float) -> bool:
        """Return whether a fault may have cost the request its client within `FAULT_RECONNECT_TIME_S`."""
        return now - self._orphaned_at <= FAULT_RECONNECT_TIME_S

    def list_alternatives(self) -> list[PipelineView]:
        """Return the usable pipelines other than that of its attempt."""
        views = self.pool.list_usable(self.sampling_fields)
        return [view for view in views if view is not self.attempt.view] if self.attempt else views

    def find_running_view(self) -> PipelineView | None:
        """Return the pipeline on which the previous driver's attempt may still run, until this stream has had one."""
        if (epoch := self._checkpoint.epoch) is None:
            return None
        wiring = self._checkpoint.pipeline, epoch
        return next((view for view in self.pool.views if (view.status.pipeline, view.status.epoch) == wiring), None)

    def is_awaiting_status(self, now: float) -> bool:
        """Return whether this node is so new that the previous driver's pipeline has yet to send its first status."""
        pipeline, node = self._checkpoint.pipeline, self.pool.node
        if pipeline is None or self._checkpoint.epoch is None or now - node.first_view_at > settings.DISCOVERY_TIME_S:
            return False
        has_status = any(view.status.pipeline == pipeline and view.status.epoch for view in node.views.values())
        return not has_status and self.pool.locations.has_first_stage(pipeline)

    def get_checkpoint(self) -> Checkpoint:
        return msgspec.structs.replace(
            self._checkpoint,
            pipeline=self.pipeline,
            epoch=self.attempt.view.status.epoch if self.attempt else self._checkpoint.epoch,
            is_preempted=self.state is StreamState.PREEMPTED,
            stalled_s=self.stall_timer.stalled_s,
            waited_s=max(0.0, self._checked_at - self.waiting_since),
            attempts=self.history.create_summary(len(self.token_ids)),
        )

    def accept(self, listener: StreamListener, stall_timer: StallTimer) -> None:
        self.state = StreamState.RUNNING if self.attempt else StreamState.WAITING
        self._listener, self.stall_timer = listener, stall_timer
        if self.attempt is not None:
            listener.handle_attempt(self.attempt)
        self.update_usage()

    def wait(self, *, is_deferred: bool) -> None:
        self.state = StreamState.DEFERRED if is_deferred else StreamState.WAITING

    def record_opening(self, reason: AttemptReason) -> None:
        self.was_interrupted |= reason in _FAULT_REASONS

    def set_attempt(self, attempt: Attempt) -> None:
        self.state = StreamState.RESERVING if self.is_reserving else StreamState.RUNNING
        self.hedge_count -= attempt is self.hedge  # Only a hedge that was not needed uses the budget.
        self.attempt, self.hedge, self.pipeline = attempt, None, attempt.view.status.pipeline
        self._add_location(attempt.view.location)
        if self._listener is not None:
            self._listener.handle_attempt(attempt)
        if self._checkpoint.epoch is not None:
            self._checkpoint = msgspec.structs.replace(self._checkpoint, epoch=None)

    def set_hedge(self, hedge: Attempt) -> None:
        self.hedge, self.hedge_count = hedge, self.hedge_count + 1

    def remove_attempt(self, attempt: Attempt) -> None:
        if attempt is self.hedge:
            self.hedge = None
            return
        self._stored_count = self.stored_count
        self.state, self.attempt = StreamState.WAITING if self.state is StreamState.RUNNING else self.state, None

    def preempt(self) -> None:
        self.state, self.reason = StreamState.PREEMPTED, AttemptReason.PREEMPTED

    def keep_blocks(self) -> None:
        """It keeps its KV capacity, as the rest of its class does, until a client has come and gone."""
        self.is_preemptible = False

    def resume(self, now: float) -> None:
        self.state, self.waiting_since = StreamState.WAITING, now

    def hand_over(self) -> None:
        self.is_handed_over = not self.is_stopped
        self.stop(is_finished=False)

    def stop(self, *, is_finished: bool = True) -> None:
        if not self.is_stopped:
            self.state = StreamState.FINISHED if is_finished else StreamState.RELEASED
            self._listener = None  # A reference cycle would keep the prompt in memory until a full garbage collection.
            self.update_usage(is_counted=False)
            self._handle_stop(self)

    def check_client(self, now: float) -> bool:
        """Return whether its client has left or returned since the last call."""
        if has_changed := not self.is_stopped and self.is_awaited == self.is_detached:
            self.is_preemptible, self.detached_since = (False, math.inf) if self.is_detached else (True, now)
            self.state = StreamState.WAITING if self.state is StreamState.PREEMPTED else self.state
            self.update_usage()
        if not self.is_detached and now - self._orphaned_at > settings.RECONNECT_TIME_S:
            self._orphaned_at = -math.inf  # Its client has resumed.
        return has_changed

    def update_usage(self, *, is_counted: bool = True) -> None:
        waiting_count = 0 if self.token_ids or self.is_detached else self.uncached_count
        usage = Usage(int(not self.is_detached), int(self.is_detached), waiting_count, len(self.record.prompt_ids))
        for table in (self.pool.usage, self.pool.node.usage):
            table.set_usage(self, self.record, usage if is_counted and not self.is_stopped else Usage())

    def set_postponement(self, postponement_s: float) -> None:
        self.postponement_s = postponement_s

    def set_next_reason(self, reason: AttemptReason) -> None:
        if not self.is_reserving:
            self.reason, self.move_count = reason, self.move_count + (reason is AttemptReason.REBALANCE)

    def set_stored_count(self, stored_count: int) -> None:
        self._stored_count = stored_count

    def find_shared_prefix(self, views: list[PipelineView]) -> None:
        """Count on a prefix that one of `views` is computing. Without one, expect other requests with this prefix."""
        if self.shared_prefix.locations or not self.can_share_prefix:
            return
        prefixes = ((prefix, view.location) for view in views for prefix in view.status.running_prefixes)
        match = match_running_prefixes(self.cache_namespace, self.packed_prompt, prefixes)
        self.preferred_location = None
        if match.position_count >= MIN_COSTLY_POSITIONS:
            self.shared_prefix = match
            self._add_location(match.locations[0], match.position_count >= self._stored_count or None)
            self._stored_count = max(self._stored_count, match.position_count)
        elif self.uncached_count > max(self._stored_count, MIN_COSTLY_POSITIONS):
            local = [view for view in views if view.wiring.site == self.pool.node.site] or views
            locations = (view.location for view in local)
            self.preferred_location = select_rendezvous(self.cache_namespace, self.packed_prompt, locations)

    def reset_placement(self, locations: dict[Location, bool]) -> None:
        """Forget a reservation that was not confirmed."""
        self.pipeline, self.locations = None, locations.copy()
        self._checkpoint = msgspec.structs.replace(self._checkpoint, standby=None, former_pipelines=())

    def record_standbys(self, attempt: Attempt, standbys: list[PipelineView], now: float) -> None:
        """With no standby, each stage copies to its successor."""
        attempt.standbys, attempt.standbys_since = {view: view.location for view in standbys}, now
        attempt.copy_targets = list(attempt.standbys.values()) or [list_successors(attempt.view.location)]
        for location in attempt.copy_targets:
            self._add_location(location)
        if standbys:
            standby, *others = (view.status.pipeline for view in standbys)
            self._checkpoint = msgspec.structs.replace(self._checkpoint, standby=standby, former_pipelines=(*others,))

    def check_copies(self, attempt: Attempt) -> None:
        """Forget the older locations once the standbys of `attempt` have complete copies."""
        if attempt.standbys_since > attempt.checked_standbys_since and attempt.has_complete_copies:
            attempt.checked_standbys_since = attempt.standbys_since
            self.locations = dict.fromkeys((*attempt.copy_targets, attempt.view.location), True)

    def hold_token(self, token: Token) -> bool:
        """Keep `token` for `pop_early_tokens` and return True, if it arrived before the listener."""
        if is_early := self.is_reserving or bool(self._early_tokens):
            self._early_tokens.append(token)
        return is_early

    def pop_early_tokens(self) -> list[Token]:
        tokens, self._early_tokens = self._early_tokens, []
        return tokens

    def accept_token(self, attempt: Attempt, index: int, token_id: int | None, logprobs: bytes, now: float) -> None:
        """Append the next token, or compare an earlier one. `token_id` None is the end of the sequence."""
        attempt.has_token = True
        if index < len(self.token_ids):
            if token_id != self.token_ids[index]:
                self.fail("token_mismatch", f"two attempts produced different tokens at index {index}")
        elif token_id is None:
            self._finish("stop")
        elif self._listener is not None:
            self.token_ids.append(token_id)
            self.waiting_since, self.history = now, self.history.record_token()
            if not index:
                self.update_usage()
            self.stall_timer.reset()
            self._listener.handle_token(token_id, logprobs)
            self.check_length()

    def check_length(self) -> None:
        if len(self.token_ids) >= self.record.sampling.max_tokens:
            self._finish("length")

    def record_start(self, attempt: Attempt, message: PrefixReused) -> None:
        """An attempt that starts no later than the previous one shows that the work in between was lost.

        The first fault only sets the position to compare with, and a planned move is no fault.
        """
        history, position, own_count = self.history, message.position_count, message.own_count
        attempt.start_position, attempt.is_overlapping = position, message.is_overlapping
        if attempt is self.attempt and not self.token_ids:
            self._add_location(attempt.view.location, True)
        if attempt.reason is AttemptReason.NEW:
            self._checkpoint = msgspec.structs.replace(self._checkpoint, cached_token_count=position - own_count)
            return
        if self._checkpoint.cached_token_count is None and not self.is_taken_over:  # No earlier attempt had opened.
            cached_count = min(position - own_count, self.prefix.position_count)
            self._checkpoint = msgspec.structs.replace(self._checkpoint, cached_token_count=cached_count)
        if attempt.reason in (AttemptReason.DRAIN, AttemptReason.REBALANCE, AttemptReason.PREEMPTED):
            history.attempt_s = 0.0
        elif attempt is self.attempt:
            if position > history.start_position >= 0:
                self.stall_timer.wasted_s, history.failed_views = 0.0, history.failed_views[-1:]
            elif position <= history.start_position:
                self.stall_timer.wasted_s += min(
                    history.attempt_s, settings.MAX_LOST_ATTEMPT_SHARE * self.stall_timer.timeout_s
                )
            history.start_position, history.attempt_s = position, 0.0

    def record_attachment(self, attempt: Attempt, message: AttemptAttached, now: float) -> None:
        """No work was lost, and the copies stay where they are."""
        attempt.running_id, attempt.start_position = message.running_id, message.start_position
        attempt.is_overlapping = message.is_overlapping
        views = {view.location: view for view in self.pool.views if view is not attempt.view}
        self.record_standbys(attempt, [views[item] for item in message.copy_targets if item in views], now)
        if attempt.copy_targets != message.copy_targets:  # The next check of its standbys then sends them.
            attempt.copy_targets = []

    def record_failure(self, view: PipelineView, reason: EndReason, positions: PositionRange) -> None:
        """The next attempt shares no pass, so that its result shows whether this request was the cause."""
        history = self.history
        history.is_isolated = True
        if reason is EndReason.BATCH_ERROR:
            return
        history.failed_views.append(view)
        history.failures = history.failures.add_fault(positions)
        if (fault_count := history.failures.fault_count) == settings.CACHE_BYPASS_FAILURE_COUNT:
            self._bypass_count += 1
            names = get_cache_namespace(self.record), self.record.request_id
            self.cache_namespace = json.dumps([*names, len(self.token_ids), self._bypass_count])
            self.locations.clear()
        if fault_count >= settings.MAX_FAILURE_COUNT:
            self.fail(
                "generation_failed", f"{settings.MAX_FAILURE_COUNT} attempts failed, the last with reason {reason}"
            )
        elif len(history.failed_views) >= settings.MAX_SCATTERED_FAILURE_COUNT:
            self.fail(
                "generation_failed", f"{len(history.failed_views)} attempts failed, the last with reason {reason}"
            )

    def record_loss(self, attempt: Attempt, now: float) -> None:
        """Call it before `attempt` is closed because its pipeline broke."""
        if attempt.is_overlapping and not attempt.has_token:
            return
        if attempt.start_position is not None and (positions := attempt.estimate_running_positions()):
            view = attempt.view
            self.history.losses.append(PipelineLoss(view.location, positions, now, view.status.pipeline))

    def check_crashes(self, membership: Membership, mass_loss_times: Sequence[float], now: float) -> None:
        if not self.history.losses:
            return
        self.history.confirm_crashes(membership, mass_loss_times, now)
        if self.history.stage_crash_count >= settings.MAX_CRASH_COUNT:
            self.fail(
                "generation_failed", f"{settings.MAX_CRASH_COUNT} stage processes ended at one position of this request"
            )

    def advance_timers(self, now: float, elapsed_s: float) -> None:
        """The stream is stalled while no pipeline advances it or the work ahead of it (I9)."""
        timer, self._checked_at = self.stall_timer, now
        if self.attempt is None and self.is_withheld:
            is_stalled = not self.list_alternatives()
        else:
            is_stalled = not any(attempt and attempt.is_advancing for attempt in (self.attempt, self.hedge))
        if is_stalled and self.attempt is not None and self.attempt.has_token:
            timer.backdate_stall(self.attempt.view.progress_at)
        timer.record_interval(elapsed_s, is_stalled)
        if not is_stalled and self.attempt is not None:
            if self.attempt.is_idle and (self.hedge is None or self.hedge.is_idle):
                timer.wasted_s += min(elapsed_s, now - self.waiting_since)
            else:
                self.history.attempt_s += min(elapsed_s, now - self.waiting_since)
        elif not is_stalled and self.history.is_suspended:  # This bounds the retries after losses that are no crashes.
            self.history.attempt_s += elapsed_s
        if timer.has_expired:
            cause = "advanced the request" if timer.wasted_s > timer.recorded_s else "had all of its stages available"
            self.fail(STAGE_UNAVAILABLE, f"no pipeline {cause} for {timer.timeout_s:g} s")

    def _add_location(self, location: Location, is_complete: bool | None = None) -> None:
        """By default a new location is complete only if it receives the blocks from near the request's start."""
        was_complete = self.locations.pop(location, not self.token_ids and self.stored_count < MIN_COSTLY_POSITIONS)
        self.locations[location] = was_complete if is_complete is None else is_complete
        if len(self.locations) > settings.MAX_LOCATION_COUNT:
            del self.locations[next(iter(self.locations))]

    def _finish(self, finish_reason: FinishReason) -> None:
        if (listener := self._listener) is not None:
            self.stop()
            listener.handle_finish(finish_reason)

    def fail(self, code: str, message: str) -> None:
        if (listener := self._listener) is not None:
            self.stop()
            listener.handle_error(code, message)
