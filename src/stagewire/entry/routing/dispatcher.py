"""The entry node's actor that runs streams as attempts on pipelines, and follows the state of each pipeline."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from stagewire.actor import CONTROL_LANE, Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import RequestRecord
from stagewire.entry.routing.attempts import CREDIT_TOKENS, AttemptTable
from stagewire.entry.routing.detached import schedule_detached
from stagewire.entry.routing.estimate import estimate_next_token
from stagewire.entry.routing.failover import FailoverPolicy
from stagewire.entry.routing.intake import Intake
from stagewire.entry.routing.migration import MigrationPolicy
from stagewire.entry.routing.pipeline_report import summarize_pipelines
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.reasons import AttemptReason
from stagewire.entry.routing.router import Router
from stagewire.entry.routing.stream import Demand, Stream, StreamListener
from stagewire.entry.stall_timer import StallTimer
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import (
    AttemptEnded,
    EndReason,
    PipelineStatus,
    PrefixReused,
    Tokens,
    WiringAnnouncement,
    count_blocks,
)
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID
from stagewire.pipeline.summary import PipelineSummary
from stagewire.registry import Registry

CHECK_INTERVAL_S = NOTICEABLE_DELAY_S
SILENT_TICK_INTERVAL_S = NOTICEABLE_DELAY_S / 10  # While a silent pipeline has attempts that are not yet hedged.
CREDIT_INTERVAL_S = 1.0
STATUS_TIMEOUT_S = 5.0  # A pipeline whose first stage sends nothing for this long is no longer ready.

_ATTEMPT_REASONS = {
    EndReason.NOT_READY: AttemptReason.PIPELINE_BROKEN,
    EndReason.EXPIRED: AttemptReason.EXPIRED,
    EndReason.PREEMPTED: AttemptReason.PREEMPTED,
}


class Dispatcher(Actor):
    message_types = (Tokens, PipelineStatus, WiringAnnouncement, PrefixReused, AttemptEnded)

    def __init__(self, system: ActorSystem, registry: Registry, backend: ModelBackend, config: Config) -> None:
        super().__init__(system, DISPATCHER_ACTOR_ID)
        self.fingerprints = [backend.fingerprint]  # Of the models that this entry node serves.
        self.stall_timeout_s = config.entry.stall_timeout_s
        self.streams: dict[Stream, None] = {}
        self.router = Router(system.environment.random, system.membership.local_record.site)
        self._clock = system.environment.clock
        self._registry = registry
        self._stage_count = config.model.stage_count
        self._table = AttemptTable(self, config.entry)
        self.attempts = self._table.attempts
        self.recent_failovers = self._table.recent_failovers
        self._intake = Intake(self, self.router, self.streams, config.entry, backend.activation_bytes)
        self.reserve_capacity = self._intake.reserve_capacity
        self.check_admission = self._intake.check_admission
        self._failover = FailoverPolicy(self.router, self._table, config.entry, self._clock)
        self._migration = MigrationPolicy(self.router, self._table, self._failover)
        self._unchecked_s = 0.0
        self._ticked_at = self._tick_due_at = self._clock.now()
        self.call_later(0, self._handle_tick)
        self.call_every(CREDIT_INTERVAL_S, self._renew_attempts)

    def start_stream(
        self,
        record: RequestRecord,
        token_ids: Sequence[int],
        checkpoint: Checkpoint,
        stall_timer: StallTimer,
        listener: StreamListener,
    ) -> Stream:
        stream = Stream(record, token_ids, checkpoint, stall_timer, listener, self._remove_stream, self._clock.now())
        if len(token_ids) >= record.sampling.max_tokens:
            self.call_later(0, stream.check_length)
        else:
            target = self._intake.add_stream(stream, checkpoint)
            self.streams[stream] = None
            self._failover.route_stream(stream, target)
        return stream

    def has_usable_pipeline(self) -> bool:
        """Return whether a ready pipeline is neither silent nor draining."""
        return any(map(self.router.list_usable, self.fingerprints))

    def has_ready_pipeline(self, fingerprint: str | None = None) -> bool:
        fingerprints = self.fingerprints if fingerprint is None else [fingerprint]
        return any(view.can_serve(each) for view in self.router.views.values() for each in fingerprints)

    def estimate_first_token(self, fingerprint: str, position_count: int) -> float | None:
        """Return the seconds until a prompt that overtakes nothing would have a token, or None with no pipeline."""
        now = self._clock.now()
        demand = Demand(position_count, count_blocks(position_count), now, math.inf)
        views = self.router.list_usable(fingerprint)
        return min((estimate_next_token(view, demand, now).total_s for view in views), default=None)

    def count_streams(self, fingerprint: str) -> int:
        return sum(stream.record.fingerprint == fingerprint for stream in self.streams)

    def describe_pipelines(self) -> list[PipelineSummary]:
        return summarize_pipelines(self._registry, self.router.views, self._stage_count, self.fingerprints)

    def get_statistics(self) -> dict[str, float]:
        return {
            **self._table.counters,
            "requests_overloaded_total": self._intake.refused_count,
            "pipelines_ready": sum(view.is_ready for view in self.router.views.values()),
        }

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case Tokens():
                self._handle_tokens(sender, message)
            case PipelineStatus():
                self._handle_status(self._get_view(sender, message.pipeline), message)
            case WiringAnnouncement():
                view = self._get_view(sender, message.pipeline)
                view.record_wiring(message)
                self._intake.record_wiring(view)
            case PrefixReused():
                if (attempt := self.attempts.get(message.attempt_id)) and attempt.reason is AttemptReason.NEW:
                    attempt.stream.cached_token_count = message.position_count
            case AttemptEnded():
                self._handle_attempt_end(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if view := self.router.views.get(address):
            self._abandon_pipeline(view, AttemptReason.LINK_LOST)

    def _get_view(self, head: ActorAddress, pipeline: int) -> PipelineView:
        view = self.router.views.get(head)
        if view is None:
            wiring, now = WiringAnnouncement(pipeline, -1, "", "", []), self._clock.now()
            view = self.router.views[head] = PipelineView(head, PipelineStatus(pipeline, 0), wiring, now, now)
            self.monitor(head)
            self.open_lane(head.node_id, CONTROL_LANE)
        return view

    def _handle_tokens(self, head: ActorAddress, message: Tokens) -> None:
        now = self._clock.now()
        if view := self.router.views.get(head):
            view.record_progress(now)
        for attempt_id, index, token_id, logprobs in message.tokens:
            attempt = self.attempts.get(attempt_id)
            if attempt is None:
                continue
            stream = attempt.stream
            if index > len(stream.token_ids):
                self._handle_attempt_end(AttemptEnded(attempt_id, EndReason.GAP))
                continue
            if attempt.token_limit - index < CREDIT_TOKENS // 2:
                self._table.send_credits(attempt.view)
            if stream.hedge is not None and index == len(stream.token_ids):  # The first new token decides.
                if attempt is stream.hedge:
                    self._table.promote_attempt(attempt)
                else:
                    self._table.close_attempt(stream.hedge)
            attempt.has_token = True
            stream.accept_token(index, token_id, logprobs, now)
            if attempt is stream.attempt:
                if not index:
                    self._intake.update_usage(stream)
                if attempt.move_reason is not None:
                    self._migration.handle_token(attempt)

    def _handle_status(self, view: PipelineView, status: PipelineStatus) -> None:
        was_ready = view.is_ready
        if status.epoch != view.status.epoch or not status.is_ready:
            self._abandon_pipeline(view, AttemptReason.PIPELINE_BROKEN)
        view.record_status(status, self._clock.now())
        self._intake.record_status(view)
        if view.is_ready and not was_ready:
            self._failover.route_streams(self.streams)

    def _handle_attempt_end(self, message: AttemptEnded) -> None:
        if (attempt := self.attempts.get(message.attempt_id)) is None:
            return
        if message.reason is EndReason.NOT_READY:
            self._abandon_pipeline(attempt.view, AttemptReason.PIPELINE_BROKEN)
            return
        if (reason := _ATTEMPT_REASONS.get(message.reason)) is None:
            attempt.stream.record_failure(attempt.view, message.reason, message.position_count)
        self._failover.replace_attempts([attempt], reason or AttemptReason.ATTEMPT_FAILED)

    def _handle_tick(self) -> None:
        now = self._clock.now()
        # While this process was suspended or busy, it could not have heard a pipeline.
        late_s, delay_s = max(0.0, now - self._tick_due_at), CHECK_INTERVAL_S
        self._unchecked_s += now - self._ticked_at - max(0.0, late_s - CHECK_INTERVAL_S)
        self._ticked_at = now
        try:
            for view in self.router.views.values():
                view.progress_at, view.received_at = (
                    min(now, view.progress_at + late_s),
                    min(now, view.received_at + late_s),
                )
                if view.is_ready and now - view.progress_at >= NOTICEABLE_DELAY_S - delay_s:
                    remaining_s = view.progress_at + view.get_silence_timeout(now) - now
                    view.is_late |= remaining_s <= 0
                    if view.attempt_ids and not view.is_late:
                        delay_s = min(delay_s, max(remaining_s, SILENT_TICK_INTERVAL_S))
            for view in [view for view in self.router.views.values() if view.is_late and view.is_ready]:
                delay_s = min(delay_s, self._handle_silence(view, now))
            if self._unchecked_s >= CHECK_INTERVAL_S * 0.9:
                elapsed_s, self._unchecked_s = self._unchecked_s, 0.0
                self._check_streams(now, elapsed_s)
        finally:
            self._tick_due_at = self._clock.now() + delay_s
            self.call_later(delay_s, self._handle_tick)

    def _handle_silence(self, view: PipelineView, now: float) -> float:
        """Return when to look at `view` again."""
        if now - view.progress_at > STATUS_TIMEOUT_S and now - view.received_at > STATUS_TIMEOUT_S:
            self._abandon_pipeline(view, AttemptReason.SILENCE)
        self._failover.hedge_attempts(view, now)
        is_recent = now - view.progress_at < view.get_silence_timeout(now) + 2 * view.token_time_s
        is_unhedged = any(attempt.stream.hedge is None for attempt in self._table.list_attempts(view))
        return max(SILENT_TICK_INTERVAL_S, view.token_time_s / 10) if is_recent and is_unhedged else CHECK_INTERVAL_S

    def _check_streams(self, now: float, elapsed_s: float) -> None:
        detached: defaultdict[str, list[Stream]] = defaultdict(list)
        for stream in list(self.streams):
            if stream.needs_priority != (stream.detached_since is None):
                stream.detached_since, stream.is_parked = None if stream.needs_priority else now, False
                self._intake.update_usage(stream)
                if stream.attempt is not None:
                    self._table.send_credits(stream.attempt.view)
            if stream.detached_since is not None:
                detached[stream.record.fingerprint].append(stream)
        for streams in detached.values():
            schedule_detached(streams, self.router, self._table, self._failover, now)
        self._failover.route_streams(self.streams)
        self._migration.check_attempts(now)
        for stream in list(self.streams):
            stream.advance_timers(now, elapsed_s, self._is_stalled(stream))

    def _is_stalled(self, stream: Stream) -> bool:
        """Return whether no pipeline advances the stream or the work ahead of it (I9)."""
        if stream.is_parked:
            return not self.router.list_alternatives(stream)
        attempt, hedge = stream.attempt, stream.hedge
        if attempt is not None and not attempt.view.is_late and attempt.is_confirmed:
            return False
        return hedge is None or hedge.view.is_late or not hedge.is_confirmed

    def _renew_attempts(self) -> None:
        """Send credits, and forget the first stages that have gone."""
        now = self._clock.now()
        for view in list(self.router.views.values()):
            self._table.send_credits(view)
            is_unused = not view.attempt_ids and now - view.received_at > STATUS_TIMEOUT_S
            if is_unused and not self.system.membership.get_member(view.head.node_id):
                del self.router.views[view.head]
                self.demonitor(view.head)

    def _abandon_pipeline(self, view: PipelineView, reason: AttemptReason) -> None:
        view.status.is_ready = False
        self._failover.replace_attempts(self._table.list_attempts(view), reason)

    def _remove_stream(self, stream: Stream) -> None:
        if stream in self.streams:
            del self.streams[stream]
            self._intake.update_usage(stream)
        for attempt in (stream.attempt, stream.hedge):
            if attempt is not None:
                self._table.close_attempt(attempt)
