"""The entry node's actor that runs streams as attempts on pipelines, and moves them when a pipeline fails."""

from collections.abc import Sequence
from typing import Any

from stagewire.actor import CONTROL_LANE, Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import RequestRecord
from stagewire.entry.routing.admission import AdmissionController, ClusterLoad
from stagewire.entry.routing.attempts import CREDIT_TOKENS, AttemptTable
from stagewire.entry.routing.failover import FailoverPolicy
from stagewire.entry.routing.pipeline_report import summarize_pipelines
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.router import Router, compute_stream_limit
from stagewire.entry.routing.stream import Stream, StreamListener
from stagewire.entry.stall_timer import StallTimer
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.messages import (
    AttemptEnded,
    EndReason,
    PipelineStatus,
    PrefixReused,
    Tokens,
    WiringAnnouncement,
)
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID
from stagewire.pipeline.summary import PipelineSummary
from stagewire.registry import Registry

TICK_INTERVAL_S = 0.05
CHECK_INTERVAL_S = 0.25
CREDIT_INTERVAL_S = 1.0
PROGRESS_TIMEOUT_S = 20.0


class Dispatcher(Actor):
    message_types = (Tokens, PipelineStatus, WiringAnnouncement, PrefixReused, AttemptEnded)

    def __init__(self, system: ActorSystem, registry: Registry, backend: ModelBackend, config: Config) -> None:
        super().__init__(system, DISPATCHER_ACTOR_ID)
        self.router = Router(config, system.environment.random)
        self.stall_timeout_s = config.entry.stall_timeout_s
        self.streams: dict[Stream, None] = {}
        self._table = AttemptTable(self)
        self.attempts = self._table.attempts
        self.recent_failovers = self._table.recent_failovers
        self._policy = FailoverPolicy(self.router, self._table)
        self._environment = system.environment
        self._registry = registry
        self._backend = backend
        self._config = config
        self._stream_limit = compute_stream_limit(config)
        self._pending_position_count = 0
        self._admission = AdmissionController()
        self._unchecked_s = 0.0
        self._ticked_at = self._environment.clock.now()
        self.call_every(TICK_INTERVAL_S, self._handle_tick)
        self.call_every(CREDIT_INTERVAL_S, self._renew_attempts)

    def start_stream(
        self,
        spec: RequestRecord,
        token_ids: Sequence[int],
        checkpoint: Checkpoint,
        stall_timer: StallTimer,
        listener: StreamListener,
    ) -> Stream:
        stream = Stream(spec, token_ids, checkpoint, stall_timer, listener, self._remove_stream)
        if len(token_ids) >= spec.sampling.max_tokens:
            self.call_later(0, stream.check_length)
        else:
            self.streams[stream] = None
            self._admission.add_request(spec)
            self._pending_position_count += stream.position_count
            self._policy.route_stream(stream)
        return stream

    def check_admission(self, record: RequestRecord, entry_count: int) -> None:
        """Raise `OverloadedError` unless a stream may start for `record`, on one of `entry_count` entry nodes."""
        self._admission.check_request(record, self.estimate_load(len(record.prompt_ids), entry_count))

    def estimate_load(self, position_count: int = 0, entry_count: int = 1) -> ClusterLoad:
        """Return the load that a new prompt of `position_count` meets.

        Each of the `entry_count` entry nodes is assumed to queue as much as this one, so a burst on all of them at
        once cannot exceed the limit.
        """
        views = [view for view in self.router.views.values() if view.status.is_ready]
        queued_count = self._pending_position_count * entry_count
        stream_count = len(self.streams) + sum(view.status.other_sequence_count for view in views)
        times = self.router.estimate_first_token(self._backend.fingerprint, position_count, queued_count)
        return ClusterLoad(stream_count, self._stream_limit * max(1, len(views)), *times)

    def has_usable_pipeline(self) -> bool:
        """Return whether a ready pipeline is neither late nor draining."""
        return bool(self.router.list_usable(self._backend.fingerprint, None))

    def has_ready_pipeline(self) -> bool:
        return any(view.can_serve(self._backend.fingerprint) for view in self.router.views.values())

    def describe_pipelines(self) -> list[PipelineSummary]:
        return summarize_pipelines(
            self._registry, self.router.views, self._config.model.stage_count, self._backend.fingerprint
        )

    def get_statistics(self) -> dict[str, float]:
        return {
            **self._table.counters,
            "requests_overloaded_total": self._admission.refused_count,
            "pipelines_ready": sum(view.is_ready for view in self.router.views.values()),
        }

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case Tokens():
                self._handle_tokens(message)
            case PipelineStatus():
                self._handle_status(self._get_view(sender, message.pipeline), message)
            case WiringAnnouncement():
                self._get_view(sender, message.pipeline).wiring = message
            case PrefixReused():
                if (attempt := self.attempts.get(message.attempt_id)) and attempt.reason == "new":
                    attempt.stream.cached_token_count = message.position_count
            case AttemptEnded():
                self._handle_attempt_end(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if view := self.router.views.get(address):
            self._abandon_pipeline(view, "link_lost")

    def _get_view(self, head: ActorAddress, pipeline: int) -> PipelineView:
        view = self.router.views.get(head)
        if view is None:
            wiring = WiringAnnouncement(pipeline, -1, "", "", [])
            view = PipelineView(head, PipelineStatus(pipeline, 0), wiring, self._environment.clock.now())
            self.router.views[head] = view
            self.monitor(head)
            self.open_lane(head.node_id, CONTROL_LANE)
        return view

    def _handle_tokens(self, message: Tokens) -> None:
        now = self._environment.clock.now()
        for attempt_id, index, token_id in message.tokens:
            attempt = self.attempts.get(attempt_id)
            if attempt is None:
                continue
            stream = attempt.stream
            if index > len(stream.token_ids):
                self._handle_attempt_end(AttemptEnded(attempt_id, EndReason.GAP))
                continue
            attempt.progress_at = now
            if is_first_token := not attempt.has_token:
                attempt.has_token = attempt.is_confirmed = True
            if attempt.token_limit - index < CREDIT_TOKENS // 2:
                self._table.send_credits(attempt.view)
            if stream.hedge is not None and index == len(stream.token_ids):  # The first new token decides.
                if attempt is stream.hedge:
                    self._table.promote_attempt(attempt)
                else:
                    self._table.close_attempt(stream.hedge)
            stream.accept_token(index, token_id)
            if attempt.move_reason is not None and not is_first_token:  # Copies of a prompt trail its first token.
                self._policy.replace_attempt(attempt, attempt.move_reason)

    def _handle_status(self, view: PipelineView, status: PipelineStatus) -> None:
        was_ready = view.is_ready
        if status.epoch != view.status.epoch or not status.is_ready:
            self._abandon_pipeline(view, "pipeline_broken")
        view.record_status(status, self._environment.clock.now())
        view.token_time_s = self.router.estimate_token_time(view)
        for attempt_id, remaining_count in status.remaining_counts.items():
            if attempt := self.attempts.get(attempt_id):
                attempt.progress_at, attempt.is_confirmed = view.received_at, True
                attempt.remaining_count = remaining_count
        if view.is_ready and not was_ready:
            self._policy.route_streams(self.streams)

    def _handle_attempt_end(self, message: AttemptEnded) -> None:
        attempt = self.attempts.get(message.attempt_id)
        if attempt is None:
            return
        if message.reason == EndReason.DECLINED:
            status, stream, checkpoint = attempt.view.status, attempt.stream, attempt.previous_checkpoint
            status.backlog_positions, status.longest_positions = message.backlog_positions, 0
            if attempt is stream.attempt:
                stream.pipeline, stream.standby = checkpoint.pipeline, checkpoint.standby
            self._policy.replace_attempt(attempt, attempt.reason)
            return
        if message.reason == EndReason.NOT_READY:
            attempt.view.status.is_ready = False
        elif message.reason != EndReason.EXPIRED:
            attempt.stream.record_failure(message.reason)
        self._policy.replace_attempt(attempt, message.reason)

    def _handle_tick(self) -> None:
        now = self._environment.clock.now()
        suspended_s = max(0.0, now - self._ticked_at - 3 * TICK_INTERVAL_S)  # Not the fault of any pipeline.
        self._unchecked_s += now - self._ticked_at - suspended_s
        self._ticked_at = now
        is_check_due = self._unchecked_s >= CHECK_INTERVAL_S
        for view in self.router.views.values():
            view.received_at = min(now, view.received_at + suspended_s)
            if view.is_late:
                is_check_due |= bool(view.attempt_ids)
                if view.status.is_ready and view.has_expired(now):
                    self._abandon_pipeline(view, "lease_expired")
            elif (lateness_s := view.get_lateness(now)) > 0 and lateness_s > view.tolerance_s:
                view.is_late = is_check_due = True
        if is_check_due or suspended_s:
            for attempt in list(self.attempts.values()):
                attempt.progress_at = min(now, attempt.progress_at + suspended_s)
                if now - attempt.progress_at > PROGRESS_TIMEOUT_S:
                    self._handle_attempt_end(AttemptEnded(attempt.attempt_id, EndReason.STALLED))
            self.router.update_typical_position_time()
            elapsed_s, self._unchecked_s = self._unchecked_s, 0.0
            self._policy.check_streams(self.streams, now, elapsed_s)
        else:
            self._policy.route_streams(stream for stream in self.streams if stream.is_queued)
        self._pending_position_count = sum(stream.position_count for stream in self.streams if stream.is_pending)

    def _renew_attempts(self) -> None:
        """Send credits, and forget the first stages that have gone."""
        now = self._environment.clock.now()
        for view in list(self.router.views.values()):
            self._table.send_credits(view)
            if (
                view.has_expired(now)
                and not view.attempt_ids
                and not self.system.membership.get_member(view.head.node_id)
            ):
                del self.router.views[view.head]
                self.demonitor(view.head)

    def _abandon_pipeline(self, view: PipelineView, reason: str) -> None:
        view.status.is_ready = False
        for attempt in self._table.list_attempts(view):
            self._policy.replace_attempt(attempt, reason)

    def _remove_stream(self, stream: Stream) -> None:
        if stream in self.streams:
            del self.streams[stream]
            self._admission.remove_request(stream.spec)
        for attempt in (stream.attempt, stream.hedge):
            if attempt is not None:
                self._table.close_attempt(attempt)
