"""One request's token list on the entry node that drives it, and the rules for appending to it (I8, I9)."""

import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Literal, Protocol

import msgspec

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import STAGE_UNAVAILABLE
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler.attempt_history import MAX_CRASH_COUNT, AttemptHistory, PipelineLoss
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.reasons import PLANNED_REASONS, AttemptReason
from stagewire.entry.stall_timer import StallTimer
from stagewire.entry.tenancy.abandonment import FAULT_RECONNECT_TIME_S
from stagewire.membership import Membership
from stagewire.model.interface import BLOCK_POSITIONS, FinishReason, SamplingParams
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import (
    MAX_SEQUENCE_POSITIONS,
    MAX_TOKEN_WAIT_S,
    EndReason,
    Location,
    PositionRange,
    Token,
    count_reserved_blocks,
    pack_token_ids,
)

CACHE_BYPASS_FAILURE_COUNT = 3
MAX_FAILURE_COUNT = 5  # Consecutive attempts that failed at one position.
MAX_SCATTERED_FAILURE_COUNT = 20  # At any positions, while no attempt starts later than the previous one.
MAX_LOST_ATTEMPT_SHARE = 1 / 4  # Of the stall timeout, so that only repeated losses end a long input.
MAX_LOCATION_COUNT = 5  # A pipeline, two standbys, and the most recent of those before them.


class StreamListener(Protocol):
    @property
    def has_client(self) -> bool: ...

    @property
    def client_token_count(self) -> int: ...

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
    token_limit: int
    opened_at: float
    stayed_at: float  # When no other pipeline last seemed much faster for it.
    standbys: dict[PipelineView, Location] = field(default_factory=dict)
    copy_targets: list[Location] = field(default_factory=list)
    standbys_since: float = -math.inf
    checked_standbys_since: float = -math.inf  # Of the standbys that were last seen to have complete copies.
    move_target: PipelineView | None = None  # If set, the stream moves once its copies are complete.
    start_position: int | None = None  # None until every stage has opened it.
    has_token: bool = False
    has_queried_tokens: bool = False

    @property
    def is_idle(self) -> bool:
        """Whether its pipeline works neither on it nor on what precedes it."""
        is_unknown = self.start_position is None and self.view.find_prefill(self.attempt_id) is None
        return is_unknown or self.attempt_id in self.view.status.idle_attempt_ids

    @property
    def is_advancing(self) -> bool:
        """Whether the pipeline is not silent, and has shown progress since it received the attempt."""
        view = self.view
        is_received = view.status.attempt_number >= self.number and view.progress_at > self.opened_at
        return not view.is_late and (self.has_token or is_received)

    @property
    def has_complete_copies(self) -> bool:
        view = self.view
        is_reported = view.received_at - self.standbys_since > view.heartbeat_time_s + view.status.ring_time_s
        return self.has_token and is_reported and self.stream.record.request_id not in view.status.uncopied_request_ids

    @property
    def is_fetching(self) -> bool:
        prefill = self.view.find_prefill(self.attempt_id) if self.stream.stored_count else None
        return prefill is not None and not (prefill.is_opened or prefill.is_waiting_for_kv)

    def estimate_running_positions(self) -> PositionRange | None:
        """Return the positions that a stage may be computing, if any, given the age of the latest status."""
        view, stop = self.view, self.stream.position_count
        if self.has_token or (prefill := view.find_prefill(self.attempt_id)) is None:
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


def list_used_fields(sampling: SamplingParams) -> frozenset[str]:
    """Return the fields that differ from their defaults. A stage that does not know one would ignore it."""
    return frozenset(msgspec.to_builtins(sampling))


class Stream:
    """It exists from the request's arrival, and gets its listener and its stall timer at the acceptance."""

    stall_timer: StallTimer

    def __init__(
        self,
        record: RequestRecord,
        token_ids: Sequence[int],
        checkpoint: Checkpoint,
        handle_stop: Callable[["Stream"], None],
        now: float,
    ) -> None:
        self.record = record
        self.token_ids = list(token_ids)
        self.packed_prompt = pack_token_ids(record.prompt_ids)
        self.cache_namespace = get_cache_namespace(record)
        self.sampling_fields = list_used_fields(record.sampling)
        self.waiting_since = now - checkpoint.waited_s  # Its arrival, and then its latest token.
        self.postponement_s = 0.0  # For which the prompts of lighter users that arrive later overtake its prompt.
        self.stored_count = 0  # Positions whose KV state some node is believed to store.
        # Where that state may be, most recent last. True means that each of those nodes had all of it.
        self.locations: dict[Location, bool] = {}
        self.is_reserving = True  # The request is not yet accepted.
        self.early_tokens: list[Token] = []  # Received before the listener could take them.
        self.attempt: Attempt | None = None
        self.hedge: Attempt | None = None
        self.pipeline = checkpoint.pipeline
        self.cached_token_count = checkpoint.cached_token_count
        is_new = not token_ids and checkpoint.pipeline is None
        self.reason = AttemptReason.NEW if is_new else AttemptReason.TAKEOVER  # For the next attempt.
        self.failed_views: list[PipelineView] = []  # One for each failed attempt since the latest progress.
        self.history = AttemptHistory.from_summary(checkpoint.attempts, len(token_ids))
        self.is_taken_over = not is_new
        self.is_isolated = False
        self.hedge_count = 0
        self.move_count = 0
        self.orphaned_at = -math.inf if is_new else now  # A takeover means that a fault may have cost it its client.
        self.detached_since: float | None = None  # Since when it has had no client.
        self.is_preemptible = False  # It has no client, and yields its KV capacity.
        self.is_parked = False  # It has no client, and waits for its turn.
        self.is_stopped = False
        self.is_finished = False  # The request needs no further attempt on any entry node.
        self._bypass_count = 0
        self._checkpoint = checkpoint
        self._checked_at = now
        self._listener: StreamListener | None = None
        self._handle_stop = handle_stop

    @property
    def status(self) -> Literal["queued", "running", "paused"]:
        if self.attempt is None:
            return "queued" if self.is_withheld else "paused"
        return "running" if self.token_ids else "queued"

    @property
    def is_withheld(self) -> bool:
        """Whether it gets no attempt at present, even if a pipeline is usable."""
        return self.is_parked or self.history.is_suspended or self.history.is_deferred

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
    def uncached_count(self) -> int:
        return self.position_count - self.stored_count

    @property
    def is_replay(self) -> bool:
        return bool(self.token_ids)

    @property
    def due_at(self) -> float:
        """Its position in a queue, before `compute_queue_offset` is added."""
        if self.is_replay and self.detached_since is not None:  # This cancels the offset, so it overtakes nothing.
            return self._checked_at + MAX_TOKEN_WAIT_S
        return self.waiting_since + NOTICEABLE_DELAY_S + (0.0 if self.token_ids else self.postponement_s)

    @property
    def needs_priority(self) -> bool:
        return self.record.is_background or (self._listener is not None and self._listener.has_client)

    def is_recently_orphaned(self, now: float) -> bool:
        """Return whether a fault may have cost the request its client within `FAULT_RECONNECT_TIME_S`."""
        return now - self.orphaned_at <= FAULT_RECONNECT_TIME_S

    def attach_listener(self, listener: StreamListener, stall_timer: StallTimer) -> None:
        self._listener, self.stall_timer, self.is_reserving = listener, stall_timer, False

    def add_location(self, location: Location, *, is_complete: bool | None = None) -> None:
        """By default a new location is complete only if it receives the blocks from the request's start."""
        was_complete = self.locations.pop(location, not self.token_ids)
        self.locations[location] = was_complete if is_complete is None else is_complete
        if len(self.locations) > MAX_LOCATION_COUNT:
            del self.locations[next(iter(self.locations))]

    def update_stored_count(self) -> None:
        if (attempt := self.attempt) is None:
            return
        if attempt.has_token:
            self.stored_count = max(0, self.position_count - BLOCK_POSITIONS // 2)
        elif (prefill := attempt.view.find_prefill(attempt.attempt_id)) and prefill.is_opened:
            self.stored_count = self.position_count - prefill.position_count

    def get_checkpoint(self) -> Checkpoint:
        standby, former_pipelines = self._checkpoint.standby, self._checkpoint.former_pipelines
        if self.attempt is not None and self.attempt.standbys:
            standby, *others = (view.status.pipeline for view in self.attempt.standbys)
            former_pipelines = tuple(others)
        self._checkpoint = msgspec.structs.replace(
            self._checkpoint,
            pipeline=self.pipeline,
            standby=standby,
            stalled_s=self.stall_timer.stalled_s,
            cached_token_count=self.cached_token_count,
            waited_s=max(0.0, self._checked_at - self.waiting_since),
            former_pipelines=former_pipelines,
            attempts=self.history.create_summary(len(self.token_ids)),
        )
        return self._checkpoint

    def stop(self, *, is_finished: bool = True) -> None:
        """Unless `is_finished`, stages keep the request's KV blocks for another stream."""
        if not self.is_stopped:
            self.is_stopped, self.is_finished = True, is_finished
            self._listener = None  # A reference cycle would keep the prompt in memory until a full garbage collection.
            self._handle_stop(self)

    def accept_token(self, index: int, token_id: int | None, logprobs: bytes, now: float) -> None:
        """Append the next token, or compare an earlier one. `token_id` None is the end of the sequence."""
        if index < len(self.token_ids):
            if token_id != self.token_ids[index]:
                self.fail("token_mismatch", f"two attempts produced different tokens at index {index}")
        elif token_id is None:
            self._finish("stop")
        elif self._listener is not None:
            self.token_ids.append(token_id)
            self.waiting_since, self.history = now, AttemptHistory()
            if self.is_isolated:
                self.failed_views, self.is_isolated = [], False
            self.stall_timer.reset()
            self._listener.handle_token(token_id, logprobs)
            self.check_length()

    def check_length(self) -> None:
        if len(self.token_ids) >= self.record.sampling.max_tokens:
            self._finish("length")

    def record_start(self, attempt: Attempt, position: int) -> None:
        """An attempt that starts no later than the previous one shows that the work in between was lost.

        The first fault only sets the position to compare with, and a planned move is no fault.
        """
        history, attempt.start_position = self.history, position
        if attempt.reason is AttemptReason.NEW:
            self.cached_token_count = position
        elif attempt.reason in PLANNED_REASONS:
            history.attempt_s = 0.0
        elif attempt is self.attempt:
            if position > history.start_position >= 0:
                self.stall_timer.wasted_s, self.failed_views = 0.0, self.failed_views[-1:]
            elif position <= history.start_position:
                self.stall_timer.wasted_s += min(history.attempt_s, MAX_LOST_ATTEMPT_SHARE * self.stall_timer.timeout_s)
            history.start_position, history.attempt_s = position, 0.0

    def record_failure(self, view: PipelineView, reason: EndReason, positions: PositionRange) -> None:
        """The next attempt shares no pass, so that its result shows whether this request was the cause."""
        self.is_isolated = True
        if reason is EndReason.BATCH_ERROR:
            return
        self.failed_views.append(view)
        failures = self.history.failures = self.history.failures.add_fault(positions)
        if failures.fault_count == CACHE_BYPASS_FAILURE_COUNT:
            self._bypass_count += 1
            names = get_cache_namespace(self.record), self.record.request_id
            self.cache_namespace = json.dumps([*names, len(self.token_ids), self._bypass_count])
            self.locations.clear()
        if failures.fault_count >= MAX_FAILURE_COUNT:
            self.fail("generation_failed", f"{MAX_FAILURE_COUNT} attempts failed, the last with reason {reason}")
        elif len(self.failed_views) >= MAX_SCATTERED_FAILURE_COUNT:
            self.fail("generation_failed", f"{len(self.failed_views)} attempts failed, the last with reason {reason}")

    def count_failures(self, view: PipelineView) -> int:
        """The next attempt prefers the pipelines with the lowest count."""
        return self.failed_views.count(view) + self.history.should_avoid_pipeline(view.status.pipeline)

    def record_loss(self, attempt: Attempt, now: float) -> None:
        """Call it before `attempt` is closed because its pipeline broke."""
        if attempt.start_position is not None and (positions := attempt.estimate_running_positions()):
            view = attempt.view
            self.history.losses.append(PipelineLoss(view.location, positions, now, view.status.pipeline))

    def check_crashes(self, membership: Membership, now: float) -> None:
        self.history.confirm_crashes(membership, now)
        if self.history.stage_crash_count >= MAX_CRASH_COUNT:
            self.fail("generation_failed", f"{MAX_CRASH_COUNT} stage processes ended at one position of this request")

    def advance_timers(self, now: float, elapsed_s: float, is_stalled: bool) -> None:
        timer, self._checked_at = self.stall_timer, now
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

    def _finish(self, finish_reason: FinishReason) -> None:
        if (listener := self._listener) is not None:
            self.stop()
            listener.handle_finish(finish_reason)

    def fail(self, code: str, message: str) -> None:
        if (listener := self._listener) is not None:
            self.stop()
            listener.handle_error(code, message)
